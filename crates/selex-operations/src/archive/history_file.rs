//! One file of an archive: a header, then the records from its base up to its checkpoint.
//!
//! The checkpoint certifies the running hash after the last record. Since the hash is a chain, that
//! also authenticates every record and the base.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use selex_types::{CheckpointHeader, HistoryPosition, HistoryRecord, Sequence};

use crate::error::{OperationError, Result};
use crate::file::{ValueReader, list_files};

pub(super) const FORMAT: &str = "selex history 2";
const EXTENSION: &str = "history";

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct HistoryHeader {
    pub base: HistoryPosition,
    pub checkpoint: CheckpointHeader,
}

impl HistoryHeader {
    pub fn get_end(&self) -> HistoryPosition {
        HistoryPosition::from_manifest(&self.checkpoint.manifest)
    }
}

/// Returns the path of the file whose last request is `sequence`.
pub(super) fn get_file_path(directory: &Path, sequence: Sequence) -> PathBuf {
    directory.join(format!("{:020}.{EXTENSION}", sequence.0))
}

/// The inverse of [`get_file_path`].
pub(super) fn get_last_sequence(path: &Path) -> Result<Sequence> {
    let sequence = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok());
    let directory = path.parent().unwrap_or(path);
    let sequence = sequence.filter(|&sequence| get_file_path(directory, sequence) == path);
    sequence.ok_or_else(|| {
        OperationError::invalid_file(path, "its name is not a sequence number of 20 digits")
    })
}

pub(super) fn list_history_files(directory: &Path) -> Result<Vec<PathBuf>> {
    list_files(directory, EXTENSION)
}

/// The caller verifies `header.checkpoint`.
pub(super) struct HistoryReader {
    pub header: HistoryHeader,
    file: ValueReader,
    position: HistoryPosition,
}

impl HistoryReader {
    pub fn open(path: &Path) -> Result<Self> {
        let mut file = ValueReader::open(path, &[FORMAT])?;
        let header: HistoryHeader = file.read_value()?;
        let last = header.get_end().sequence;
        if get_last_sequence(path)? != last {
            return Err(file.reject_file(format!("it ends at request {last}, unlike its name")));
        }
        Ok(Self { position: header.base, header, file })
    }

    /// The position after the last record that was read.
    pub fn position(&self) -> HistoryPosition {
        self.position
    }

    /// Returns the next record. The records are verified only once this has returned `None`.
    pub fn read_record(&mut self) -> Result<Option<HistoryRecord>> {
        let end = self.header.get_end();
        if self.position == end {
            return self.file.check_end().map(|()| None);
        }
        if self.position.sequence >= end.sequence {
            return Err(self
                .file
                .reject_file("its records do not match the certified running hash"));
        }
        let record: HistoryRecord = self.file.read_value()?;
        self.position = self.position.append_record(&record).ok_or_else(|| {
            let (actual, expected) = (record.sequence, self.position.sequence.next());
            self.file.reject_file(format!("it has request {actual} where {expected} is expected"))
        })?;
        Ok(Some(record))
    }
}

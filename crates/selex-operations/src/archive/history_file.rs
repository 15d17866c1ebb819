//! One file of an archive: a header, then the links of the history from its base up to its checkpoint.
//!
//! The checkpoint certifies the running hash after the last record. Since the hash is a chain, that
//! also authenticates every record and the base.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use selex_types::{
    CheckpointHeader, HistoryChunk, HistoryPosition, HistoryRecord, Sequence, encode,
};

use crate::error::{OperationError, Result};
use crate::file::{ValueReader, list_files};

pub(super) const FORMAT: &str = "selex history 3";
/// It has bare records, each of which is a link.
const EARLIER_FORMAT: &str = "selex history 2";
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

pub(crate) fn list_history_files(directory: &Path) -> Result<Vec<PathBuf>> {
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
        let reader = Self::open_unpublished(path)?;
        let last = reader.header.get_end().sequence;
        if get_last_sequence(path)? != last {
            return Err(reader
                .file
                .reject_file(format!("it ends at request {last}, unlike its name")));
        }
        Ok(reader)
    }

    /// Opens a complete file that has a temporary name.
    pub fn open_unpublished(path: &Path) -> Result<Self> {
        let mut file = ValueReader::open(path, &[FORMAT, EARLIER_FORMAT])?;
        let header: HistoryHeader = file.read_value()?;
        Ok(Self { position: header.base, header, file })
    }

    /// The position after the last record that was read.
    pub fn position(&self) -> HistoryPosition {
        self.position
    }

    /// Returns the next link. It is verified only once this has returned `None`.
    pub fn read_encoded_link(&mut self) -> Result<Option<HistoryChunk>> {
        let end = self.header.get_end();
        if self.position == end {
            return self.file.check_end().map(|()| None);
        }
        if self.position.sequence >= end.sequence {
            return Err(self
                .file
                .reject_file("its records do not match the certified running hash"));
        }
        let encoded = match self.file.has_current_format {
            true => self.file.read_value()?,
            false => encode(&encode(&self.file.read_value::<HistoryRecord>()?)),
        };
        let link = HistoryChunk::from_records(self.position, encoded);
        let link = link.ok_or_else(|| self.file.reject_file("it has a malformed record"))?;
        self.position = link.range.end;
        Ok(Some(link))
    }

    /// Like [`Self::read_encoded_link`], but decodes the records.
    pub fn read_link(&mut self) -> Result<Option<Vec<HistoryRecord>>> {
        let Some(link) = self.read_encoded_link()? else { return Ok(None) };
        let records: Vec<_> = (link.iter_records().collect::<Result<_, _>>()).map_err(|error| {
            self.file.reject_file(format!("it has a malformed record ({error})"))
        })?;
        for (&HistoryRecord { sequence, .. }, (expected, _)) in
            records.iter().zip(link.iter_encoded())
        {
            if sequence != expected {
                let cause = format!("it has request {sequence} where {expected} is expected");
                return Err(self.file.reject_file(cause));
            }
        }
        Ok(Some(records))
    }
}

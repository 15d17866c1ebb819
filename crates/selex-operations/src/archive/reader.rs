//! Reads and verifies an archive without the cluster.

use std::path::{Path, PathBuf};

use selex_config::ClusterConfig;
use selex_types::{
    ClusterId, Digest, Failure, HistoryPosition, HistoryRecord, Parameters, Sequence,
};

use super::history_file::{HistoryReader, get_last_sequence, list_history_files};
use crate::error::{OperationError, Result};
use crate::trust::{TrustAnchor, select_trusted_cluster};

/// An archive's files, which are verified as they are read.
///
/// The first file is verified against a trusted membership, and each later one against the
/// membership of the file before it.
pub struct Archive {
    trusted: ClusterConfig,
    /// Each file with its last request, in order. There is at least one.
    files: Vec<(Sequence, PathBuf)>,
    base_sequence: Sequence,
}

/// What an archive proves: the requests after `base_sequence` up to `last_sequence`, without a gap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuditSummary {
    pub cluster: ClusterId,
    pub base_sequence: Sequence,
    pub last_sequence: Sequence,
    /// The running hash after `last_sequence`.
    pub history_digest: Digest,
    pub file_count: usize,
    /// The membership epoch of the last checkpoint.
    pub last_epoch: u64,
    /// The outcomes that no execution gave, so that none can check them.
    pub imposed_failures: Vec<(Sequence, Failure)>,
}

/// The end of the files that have been verified so far.
struct Cursor {
    anchor: TrustAnchor,
    position: Option<HistoryPosition>,
}

impl Archive {
    /// Lists the archive in `directory`. It will be verified against `trusted`, or else against the
    /// cluster file within it, which detects damage but not forgery.
    pub fn open(directory: &Path, trusted: Option<&ClusterConfig>) -> Result<Self> {
        let paths = list_history_files(directory)?.into_iter();
        let files = paths.map(|path| Ok((get_last_sequence(&path)?, path)));
        let files: Vec<_> = files.collect::<Result<_>>()?;
        let Some((_, first_path)) = files.first() else {
            return Err(OperationError::invalid_file(directory, "it has no history files"));
        };
        let base_sequence = HistoryReader::open(first_path)?.header.base.sequence;
        Ok(Self { trusted: select_trusted_cluster(directory, trusted)?, files, base_sequence })
    }

    /// The cluster that wrote the archive.
    pub fn cluster(&self) -> ClusterId {
        self.trusted.id
    }

    /// That cluster's parameters.
    pub fn parameters(&self) -> &Parameters {
        &self.trusted.parameters
    }

    /// The last request before the archive.
    pub fn base_sequence(&self) -> Sequence {
        self.base_sequence
    }

    /// The last request in the archive.
    pub fn last_sequence(&self) -> Sequence {
        self.files.last().map_or(self.base_sequence, |&(last, _)| last)
    }

    /// Verifies every certificate and record, and that each file continues the one before it.
    /// `report_progress` receives the files done and their total.
    pub fn audit_files(&self, mut report_progress: impl FnMut(u64, u64)) -> Result<AuditSummary> {
        let mut cursor = Cursor { anchor: TrustAnchor::from_config(&self.trusted), position: None };
        let mut imposed_failures = Vec::new();
        for (done_count, (_, path)) in (1..).zip(&self.files) {
            self.verify_file(path, &mut cursor, |record| {
                let failure = record.outcome.result.err().filter(Failure::is_imposed);
                imposed_failures.extend(failure.map(|failure| (record.sequence, failure)));
            })?;
            report_progress(done_count, self.files.len() as u64);
        }
        let end = cursor.position.expect("an archive has a file");
        Ok(AuditSummary {
            cluster: self.trusted.id,
            base_sequence: self.base_sequence,
            last_sequence: end.sequence,
            history_digest: end.digest,
            file_count: self.files.len(),
            last_epoch: cursor.anchor.epoch(),
            imposed_failures,
        })
    }

    /// Passes each record after `after` up to `through` to `handle_record`, once its file is
    /// verified, with the position before the record. Files outside that range may be damaged.
    pub fn read_records<E: From<OperationError>>(
        &self,
        after: Sequence,
        through: Sequence,
        mut handle_record: impl FnMut(HistoryPosition, HistoryRecord) -> Result<(), E>,
    ) -> Result<(), E> {
        let first_index = self.files.partition_point(|&(last, _)| last <= after);
        if first_index == self.files.len() || after >= through {
            return Ok(());
        }
        let mut cursor = Cursor { anchor: self.find_anchor(first_index)?, position: None };
        for (last, path) in &self.files[first_index..] {
            let is_first = cursor.position.is_none();
            let (base, end) = self.verify_file(path, &mut cursor, drop)?;
            if is_first && base.sequence > after {
                return Err(create_gap_error(after, base.sequence, path).into());
            }
            // Reading twice keeps a file of any size out of memory. The hash covers this pass too.
            let mut reader = HistoryReader::open(path)?;
            let mut position = reader.position();
            while let Some(record) = reader.read_record()? {
                if position.sequence >= after && record.sequence <= through {
                    handle_record(position, record)?;
                }
                position = reader.position();
            }
            if position != end {
                return Err(
                    OperationError::invalid_file(path, "it changed while it was read").into()
                );
            }
            if *last >= through {
                break;
            }
        }
        Ok(())
    }

    /// Returns the positions before and after the file's records.
    fn verify_file(
        &self,
        path: &Path,
        cursor: &mut Cursor,
        mut inspect_record: impl FnMut(HistoryRecord),
    ) -> Result<(HistoryPosition, HistoryPosition)> {
        let mut reader = HistoryReader::open(path)?;
        let result = cursor.anchor.verify_checkpoint(&reader.header.checkpoint);
        result.map_err(|error| OperationError::invalid_file(path, error))?;
        while let Some(record) = reader.read_record()? {
            inspect_record(record);
        }
        let (base, end) = (reader.header.base, reader.position());
        match cursor.position.replace(end) {
            Some(expected) if base.sequence > expected.sequence => {
                return Err(create_gap_error(expected.sequence, base.sequence, path));
            }
            Some(expected) if base != expected => {
                let cause =
                    format!("it does not continue the history after request {}", expected.sequence);
                return Err(OperationError::invalid_file(path, cause));
            }
            _ => {}
        }
        cursor.anchor = TrustAnchor::from_checkpoint(self.trusted.id, &reader.header.checkpoint);
        Ok((base, end))
    }

    /// Returns an anchor with which to verify the file at `index`. Earlier files are needed only
    /// if it is more than f replacements away from the trusted one.
    fn find_anchor(&self, index: usize) -> Result<TrustAnchor> {
        let mut anchor = TrustAnchor::from_config(&self.trusted);
        let target = HistoryReader::open(&self.files[index].1)?.header.checkpoint;
        if anchor.verify_checkpoint(&target).is_ok() {
            return Ok(anchor);
        }
        for reader in self.files[..index].iter().flat_map(|(_, path)| HistoryReader::open(path)) {
            let checkpoint = reader.header.checkpoint;
            if anchor.is_older_than(&checkpoint) && anchor.verify_checkpoint(&checkpoint).is_ok() {
                anchor = TrustAnchor::from_checkpoint(self.trusted.id, &checkpoint);
            }
        }
        Ok(anchor)
    }
}

fn create_gap_error(after: Sequence, last: Sequence, path: &Path) -> OperationError {
    OperationError::MissingRecords { first: after.next(), last, path: path.into() }
}

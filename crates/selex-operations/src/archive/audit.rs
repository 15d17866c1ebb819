//! Verifies an archive without the cluster.

use std::path::Path;

use selex_config::ClusterConfig;
use selex_types::{ClusterId, Digest, HistoryPosition, Sequence};

use super::history_file::{HistoryReader, list_history_files};
use crate::error::{OperationError, Result};
use crate::trust::{select_trusted_cluster, verify_trust};

/// What an archive proves: the requests after `base_sequence` up to `last_sequence`, without a gap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AuditSummary {
    pub cluster: ClusterId,
    pub base_sequence: Sequence,
    pub last_sequence: Sequence,
    /// The running hash after `last_sequence`.
    pub history_digest: Digest,
    pub file_count: usize,
    /// The membership epoch of the last checkpoint.
    pub last_epoch: u64,
}

/// Verifies every certificate and record, and that each file continues the one before it.
///
/// The first file is verified against `trusted`, or else against the cluster file within the
/// archive, which detects damage but not forgery. Each later file is verified against the
/// membership of the file before it. `report_progress` receives the files done and their total.
pub fn audit_archive(
    directory: &Path,
    trusted: Option<&ClusterConfig>,
    mut report_progress: impl FnMut(u64, u64),
) -> Result<AuditSummary> {
    let paths = list_history_files(directory)?;
    let Some(first_path) = paths.first() else {
        return Err(OperationError::invalid_file(directory, "it has no history files"));
    };
    let ClusterConfig { id, mut membership, .. } = select_trusted_cluster(directory, trusted)?;
    let base = HistoryReader::open(first_path)?.header.base;
    let mut position = base;
    for (done_count, path) in (1..).zip(&paths) {
        let mut reader = HistoryReader::open(path)?;
        let result = verify_trust(&reader.header.checkpoint, id, &membership);
        result.map_err(|error| OperationError::invalid_file(path, error))?;
        while reader.read_record()?.is_some() {}
        check_continuity(position, reader.header.base, path)?;
        membership = reader.header.checkpoint.membership().clone();
        position = reader.position();
        report_progress(done_count, paths.len() as u64);
    }
    Ok(AuditSummary {
        cluster: id,
        base_sequence: base.sequence,
        last_sequence: position.sequence,
        history_digest: position.digest,
        file_count: paths.len(),
        last_epoch: membership.epoch,
    })
}

fn check_continuity(expected: HistoryPosition, base: HistoryPosition, path: &Path) -> Result<()> {
    if base.sequence > expected.sequence {
        let (first, last) = (expected.sequence.next(), base.sequence);
        return Err(OperationError::MissingRecords { first, last, path: path.into() });
    }
    if base != expected {
        let cause = format!("it does not continue the history after request {}", expected.sequence);
        return Err(OperationError::invalid_file(path, cause));
    }
    Ok(())
}

//! The errors of all operations.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use selex_config::ConfigError;
use selex_store::StoreError;
use selex_types::{ObjectId, ObjectVersion, Sequence, TrustError};

#[derive(Debug, thiserror::Error)]
pub enum OperationError {
    #[error("the replicas refuse this key; use the key of a client that is an administrator")]
    Unauthorized,
    #[error(
        "this build cannot read the replicas' checkpoints; install their release of selex: {0}"
    )]
    UnreadableCheckpoint(selex_types::DecodeError),
    #[error(
        "no certified checkpoint through request {min_sequence} was obtained in {timeout:?}: \
         {cause}; check that the cluster is running and that its cluster.toml is current"
    )]
    CheckpointUnavailable { min_sequence: Sequence, timeout: Duration, cause: String },
    #[error(
        "no replica delivered version {} of object {} in {timeout:?}; try again once all \
         replicas run and have finished repairing", key.version, key.object
    )]
    ObjectUnavailable {
        key: ObjectVersion,
        timeout: Duration,
        /// 2f + 1 replicas have answered without it. Only the search of all proves a loss.
        is_denied: bool,
    },
    #[error(
        "{cause}. {} has all but {missing_count} objects, for use only if those stay unavailable",
        directory.display()
    )]
    PartialBackup { directory: PathBuf, missing_count: usize, cause: Box<OperationError> },
    #[error(
        "object {} is lost: all replicas searched, and none has version {} of it",
        key.object, key.version
    )]
    ObjectLost { key: ObjectVersion },
    #[error(
        "the backup lacks the objects {}, which no replica delivered. If the source cluster has \
         them, take a new backup. Otherwise use an earlier backup with the archive, which rebuilds \
         them, or pass --omit-lost-objects",
        format_objects(objects)
    )]
    IncompleteBackup { objects: Vec<ObjectId> },
    #[error(
        "no replica has the current versions of the objects {}, so the backup is not updated; with \
         the archive it rebuilds them. Back up the other objects to a new directory",
        format_objects(objects)
    )]
    LossAfterBackup { objects: Vec<ObjectId> },
    #[error("cannot update the backup {path}: {cause}; use a new directory")]
    NotUpdatable { path: PathBuf, cause: String },
    #[error(
        "this backup and archive reach the requests from {first} to {last}, and not request {until}"
    )]
    UnreachableSequence { until: Sequence, first: Sequence, last: Sequence },
    #[error(
        "GAP IN THE ARCHIVE: the replicas no longer retain request {first_missing}; start a new \
         archive in another directory, then take a new backup"
    )]
    HistoryDiscarded { first_missing: Sequence },
    #[error(
        "no replica delivered the history from request {first_missing} on; {discarded_count} say \
         that they have discarded it"
    )]
    HistoryUnavailable { first_missing: Sequence, discarded_count: usize },
    #[error(
        "no replica offered a certificate after request {after} that the members of epoch {epoch}, \
         the archive's last, have signed"
    )]
    CertificateUnavailable { after: Sequence, epoch: u64 },
    #[error(
        "no replica delivered the dataset with the digest {} in {timeout:?}; check that the \
         replicas run, and upload it again only if it is still the active version", content.digest
    )]
    DatasetUnavailable { content: selex_types::DatasetContent, timeout: Duration },
    #[error("{path} is locked by another archiver; stop that one or use another directory")]
    ArchiveLocked { path: PathBuf },
    #[error(
        "cannot continue the archive {path}: it is of cluster {actual}, not {expected}; use a new \
         directory"
    )]
    ForeignArchive {
        path: PathBuf,
        actual: selex_types::ClusterId,
        expected: selex_types::ClusterId,
    },
    #[error("GAP IN THE ARCHIVE: requests {first} to {last} are missing before {path}")]
    MissingRecords { first: Sequence, last: Sequence, path: PathBuf },
    #[error(
        "the backup is at request {backup}, but the archive can be re-executed only from a \
         request from {first} to {last}; use a backup that was taken while the archive ran, or omit \
         --archive if the backup is newer"
    )]
    BackupOutsideArchive { backup: Sequence, first: Sequence, last: Sequence },
    #[error("re-executing request {sequence} contradicts the archive: {cause}")]
    OutcomeMismatch { sequence: Sequence, cause: String },
    #[error("no proof of request {sequence}: {cause}")]
    NoProof { sequence: Sequence, cause: String },
    #[error("{path} is invalid: {cause}")]
    InvalidFile { path: PathBuf, cause: String },
    #[error(
        "{path} is not authentic under the trusted cluster.toml: {cause}; if replicas were replaced \
         in between, use a cluster.toml from the time at which it was written"
    )]
    UntrustedFile { path: PathBuf, cause: TrustError },
    #[error(
        "the archive revokes every administrator after request {sequence}; restore to a later \
         request, or pass --omit-later-access-changes"
    )]
    NoAdministrator { sequence: Sequence },
    #[error("cannot {action} {path}: {cause}")]
    Io { action: &'static str, path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Dataset(#[from] selex_dataset::DatasetError),
    /// A cluster's or a backup's directory could not be created.
    #[error(transparent)]
    Creation(#[from] anyhow::Error),
}

/// Lists `objects` for a message.
pub fn format_objects(objects: &[ObjectId]) -> String {
    objects.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
}

pub(crate) type Result<T, E = OperationError> = std::result::Result<T, E>;

impl OperationError {
    pub(crate) fn from_io(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Io { action, path: path.into(), cause }
    }

    pub(crate) fn history_unavailable(after: Sequence, discarded_count: usize) -> Self {
        Self::HistoryUnavailable { first_missing: after.next(), discarded_count }
    }

    pub(crate) fn invalid_file(path: &Path, cause: impl ToString) -> Self {
        Self::InvalidFile { path: path.into(), cause: cause.to_string() }
    }
}

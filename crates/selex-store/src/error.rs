//! The errors of the stores.

use std::io;
use std::path::{Path, PathBuf};

use selex_types::ClusterId;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("no space is left to write {path}; free disk space and restart")]
    DiskFull { path: PathBuf },
    #[error("cannot {action} {path}: {cause}")]
    Io { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("{path} is locked by another process; stop that process or use another directory")]
    Locked { path: PathBuf },
    #[error(
        "{path} has the format {actual:?}, but this release reads {expected:?}; run the release \
         that wrote it, or empty the directory so that the replica recovers from its peers"
    )]
    UnsupportedFormat { path: PathBuf, expected: &'static str, actual: String },
    #[error(
        "{path} has data of the cluster {actual}, but cluster.toml is that of {expected}; use the \
         data directory of this cluster, or empty this one"
    )]
    ForeignCluster { path: PathBuf, expected: ClusterId, actual: String },
    #[error("{path} already has objects; load initial state into an empty directory")]
    NotEmpty { path: PathBuf },
    #[error("the checkpoint in {path} is damaged: {cause}")]
    DamagedCheckpoint { path: PathBuf, cause: String },
    #[error("the store accepts no changes until it is opened again, after this error: {cause}")]
    Failed { cause: String },
}

pub(crate) type Result<T> = std::result::Result<T, StoreError>;

pub(crate) trait IoContext<T> {
    /// Names the failed `action` and its `path` in an error.
    fn add_context(self, action: &'static str, path: &Path) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, action: &'static str, path: &Path) -> Result<T> {
        self.map_err(|cause| match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                StoreError::DiskFull { path: path.into() }
            }
            _ => StoreError::Io { action, path: path.into(), cause },
        })
    }
}

/// State that becomes inaccessible once a change to it fails. A repeated `fsync` may report
/// success for data that the kernel has already dropped, so no failed change is retried.
pub(crate) struct FailStop<T> {
    state: T,
    failure: Option<String>,
}

impl<T> FailStop<T> {
    pub fn new(state: T) -> Self {
        Self { state, failure: None }
    }

    pub fn apply_change<R>(&mut self, change: impl FnOnce(&mut T) -> Result<R>) -> Result<R> {
        if let Some(cause) = self.failure.clone() {
            return Err(StoreError::Failed { cause });
        }
        change(&mut self.state).inspect_err(|error| self.failure = Some(error.to_string()))
    }
}

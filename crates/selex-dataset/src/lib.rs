//! The files of datasets, and their transfer between workers and administrators.
//!
//! A file has the dataset's bytes and nothing else. It is transferred in chunks, each of which is
//! verified against the dataset's digest before it is written. So any source will do, and an
//! interrupted transfer or a damaged file needs only the chunks that differ.

mod connection;
mod file;
mod hashing;
mod space;

use std::io;
use std::path::{Path, PathBuf};

pub use connection::{
    CONNECTION_LIMITS, DatasetConnection, DatasetRequest, DatasetResponse, TRANSFER_TIMEOUT,
};
pub use file::{DatasetFile, load_dataset};
pub use hashing::{CHUNK_BYTES, PrefixHasher, get_chunk_range};
use selex_types::DatasetContent;

/// Why a dataset was not read, written or transferred.
#[derive(Debug, thiserror::Error)]
pub enum DatasetError {
    #[error("cannot {action} {}: {cause}", path.display())]
    Io { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("{}: {cause}", path.display())]
    InvalidSize { path: PathBuf, cause: String },
    #[error(
        "{} is truncated or has changed; expected {} bytes with the digest {}",
        path.display(), expected.byte_count, expected.digest
    )]
    DamagedFile { path: PathBuf, expected: DatasetContent },
    #[error("the peer sent data that does not match the dataset's digest")]
    WrongBytes,
    #[error("the worker refused: {0}")]
    Refused(String),
    #[error("the replica announced no worker")]
    NoWorker,
    #[error("the worker sent an unexpected message")]
    UnexpectedResponse,
    #[error(transparent)]
    Transport(#[from] selex_transport::TransportError),
}

impl DatasetError {
    fn from_io(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Io { action, path: path.into(), cause }
    }
}

/// Runs a file operation on one of the runtime's blocking threads.
pub async fn run_blocking<T: Send + 'static>(operation: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(operation).await.map_err(|error| error.try_into_panic()) {
        Ok(output) => output,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and drops the caller next.
        Err(Err(_)) => std::future::pending().await,
    }
}

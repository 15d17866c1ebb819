use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

/// Why a server did not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("Api::EXAMPLES is invalid: {0}")]
    InvalidExamples(serde_json::Error),
    #[error("cannot listen on {address}: {cause}; choose another address with --listen")]
    Bind { address: SocketAddr, cause: io::Error },
    #[error("cannot access {}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
}

impl StartError {
    pub(crate) fn from_io(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::File { path: path.into(), cause }
    }
}

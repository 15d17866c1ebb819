//! Why an import or export failed.

use std::io;
use std::path::{Path, PathBuf};

use selex_margin::MarginError;
use selex_types::{DecodeError, ObjectId};

#[derive(Debug, thiserror::Error)]
pub enum CsvError {
    #[error("cannot access {path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    /// `row` is the line number, from 1.
    #[error("{path}, row {row}: {cause}")]
    InvalidRow { path: PathBuf, row: u64, cause: String },
    #[error("{path}: {cause}")]
    InvalidFile { path: PathBuf, cause: String },
    #[error("object {object} is not of the margin service: {cause}")]
    InvalidObject { object: ObjectId, cause: MarginError },
    #[error("the checkpoint's client table is invalid")]
    InvalidClients(#[from] DecodeError),
    #[error("the checkpoint has no market data, so it is not of the margin service")]
    MissingMarketData,
    #[error("cannot start threads")]
    Threads(#[from] rayon::ThreadPoolBuildError),
}

impl CsvError {
    /// Returns a function that attributes an I/O error to `path`.
    pub(crate) fn for_io<E: Into<io::Error>>(path: &Path) -> impl Fn(E) -> Self {
        move |cause| Self::Io { path: path.into(), cause: cause.into() }
    }

    pub(crate) fn for_file(path: &Path, cause: impl ToString) -> Self {
        Self::InvalidFile { path: path.into(), cause: cause.to_string() }
    }
}

//! Why an import or export failed.

use std::io;
use std::path::{Path, PathBuf};

use selex_margin::MarginError;
use selex_types::{DecodeError, ObjectId};

use crate::ErrorReport;

/// Why an import or export failed.
#[derive(Debug, thiserror::Error)]
pub enum CsvError {
    #[error("cannot access {path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    InvalidFiles(#[from] ErrorReport),
    #[error("object {object} is not of the margin service: {cause}")]
    InvalidObject { object: ObjectId, cause: MarginError },
    #[error("an owner has too many portfolios: {0}")]
    OwnerIndex(MarginError),
    #[error("the checkpoint's client table is invalid")]
    InvalidClients(#[from] DecodeError),
    #[error("cannot start threads")]
    Threads(#[from] rayon::ThreadPoolBuildError),
}

impl CsvError {
    /// Returns a function that attributes an I/O error to `path`.
    pub(crate) fn for_io<E: Into<io::Error>>(path: &Path) -> impl Fn(E) -> Self {
        move |cause| Self::Io { path: path.into(), cause: cause.into() }
    }

    pub(crate) fn for_object(object: ObjectId) -> impl Fn(MarginError) -> Self {
        move |cause| Self::InvalidObject { object, cause }
    }
}

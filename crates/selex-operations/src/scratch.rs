//! The temporary directories of replays, which a program must also remove when a signal ends it.

use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tempfile::TempDir;

use crate::error::{OperationError, Result};

static SCRATCH_PATHS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// It is removed on drop.
pub(crate) struct ScratchDirectory(TempDir);

impl ScratchDirectory {
    pub fn create(parent: &Path) -> Result<Self> {
        let mut paths = SCRATCH_PATHS.lock();
        let directory = TempDir::with_prefix_in("selex-replay-", parent)
            .map_err(OperationError::from_io("create a directory in", parent))?;
        paths.retain(|path| path.exists());
        paths.push(directory.path().into());
        Ok(Self(directory))
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

/// Removes the scratch directories of all replays in this process. Each running replay then fails.
pub fn remove_scratch_directories() {
    for path in SCRATCH_PATHS.lock().iter() {
        // A running replay may create a file during the removal.
        while std::fs::remove_dir_all(path)
            .is_err_and(|error| error.kind() == std::io::ErrorKind::DirectoryNotEmpty)
        {}
    }
}

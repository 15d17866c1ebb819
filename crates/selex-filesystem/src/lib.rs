//! The file operations that every log and store needs to survive a crash.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

/// The mode of a directory that only the umask restricts.
pub const DEFAULT_MODE: u32 = 0o777;

/// Creates `path` and its missing ancestors with `mode`, durably, and locks `path` until the
/// returned handle is dropped.
pub fn lock_directory(path: &Path, mode: u32) -> Result<File, TryLockError> {
    let handle = create_directory(path, mode).map_err(TryLockError::Error)?;
    handle.try_lock()?;
    Ok(handle)
}

fn create_directory(path: &Path, mode: u32) -> io::Result<File> {
    let path = std::path::absolute(path)?;
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    DirBuilder::new().recursive(true).mode(mode).create(&path)?;
    path.ancestors().skip(1).take(missing_count).try_for_each(sync_directory)?;
    File::open(path)
}

/// Makes the creation, renaming and removal of the entries of `path` durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Returns contents that a power loss cannot remove. A killed process may have left data that is
/// readable but not yet durable.
pub fn read_durable_file(path: &Path) -> io::Result<Vec<u8>> {
    File::open(path)?.sync_all()?;
    fs::read(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_is_created_and_has_one_lock_at_a_time() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("a/b");
        let lock = lock_directory(&path, DEFAULT_MODE).unwrap();
        assert!(matches!(lock_directory(&path, DEFAULT_MODE), Err(TryLockError::WouldBlock)));
        drop(lock);
        lock_directory(&path, DEFAULT_MODE).unwrap();
    }
}

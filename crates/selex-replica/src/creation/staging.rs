//! Creates a directory so that it appears complete or not at all.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use selex_config::ClusterDirectory;
use selex_filesystem::sync_directory;

/// `PATH.partial`, locked while it is written. It is deleted on drop, or by the next attempt if
/// this process is killed.
pub struct StagingDirectory {
    directory: ClusterDirectory,
    final_path: PathBuf,
    lock: File,
}

impl StagingDirectory {
    const MARKER_FILE_NAME: &str = "INCOMPLETE";

    /// `path` must be absent, or an empty directory that is no mount point.
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let final_path = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
        ensure!(
            is_absent_or_empty(&final_path),
            "{} exists and is not an empty directory; it is never overwritten",
            path.display()
        );
        ensure!(
            !is_mount_point(&final_path),
            "{} is a mount point, which a finished directory cannot replace; name a directory in it, such as {}",
            path.display(),
            path.join("selex").display()
        );
        let staging_path = final_path.with_added_extension("partial");
        let lock = Self::prepare_directory(&staging_path)
            .with_context(|| format!("cannot create {}", staging_path.display()))?;
        Ok(Self { directory: ClusterDirectory::new(staging_path), final_path, lock })
    }

    fn prepare_directory(path: &Path) -> anyhow::Result<File> {
        let marker_path = path.join(Self::MARKER_FILE_NAME);
        if marker_path.exists() {
            File::open(path)?.try_lock().context("another process is creating it")?;
            Self::remove_directory(path)?;
        }
        ensure!(is_absent_or_empty(path), "it exists, and is not left from an interrupted attempt");
        fs::create_dir_all(path)?;
        let lock = File::open(path)?;
        lock.try_lock().context("another process is creating it")?;
        File::create(marker_path)?;
        Ok(lock)
    }

    /// Removes the marker last, so that the next attempt recognizes what a kill leaves.
    fn remove_directory(path: &Path) -> io::Result<()> {
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                fs::remove_dir_all(entry.path())?;
            } else if entry.file_name() != Self::MARKER_FILE_NAME {
                fs::remove_file(entry.path())?;
            }
        }
        fs::remove_dir_all(path)
    }

    pub fn directory(&self) -> &ClusterDirectory {
        &self.directory
    }

    /// Changes the final path to `PATH.EXTENSION`.
    pub fn with_added_extension(mut self, extension: &str) -> Self {
        self.final_path.add_extension(extension);
        self
    }

    /// Makes all files durable, and renames the directory to its final path.
    pub fn publish(self) -> anyhow::Result<ClusterDirectory> {
        self.rename_directory()
            .with_context(|| format!("cannot create {}", self.final_path.display()))?;
        Ok(ClusterDirectory::new(&self.final_path))
    }

    /// The marker stays until after the rename. Nothing reads one that a kill leaves in the final path.
    fn rename_directory(&self) -> io::Result<()> {
        rustix::fs::syncfs(&self.lock)?;
        // This fails if the final path has become a directory with contents.
        fs::rename(self.directory.path(), &self.final_path)?;
        self.final_path.parent().map_or(Ok(()), sync_directory)?;
        fs::remove_file(self.final_path.join(Self::MARKER_FILE_NAME))
    }
}

impl Drop for StagingDirectory {
    fn drop(&mut self) {
        // After `publish` the path no longer exists.
        drop(Self::remove_directory(self.directory.path()));
    }
}

pub(super) fn is_absent_or_empty(path: &Path) -> bool {
    !path.exists() || fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_none())
}

fn is_mount_point(path: &Path) -> bool {
    statx(CWD, path, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|status| status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attempt_that_is_killed_just_before_its_rename_can_be_repeated() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("output");
        let staging = StagingDirectory::create(&path).unwrap();
        fs::write(staging.directory().path().join("first"), "").unwrap();
        // A file at the final path stops the attempt at its rename.
        fs::write(&path, "").unwrap();
        staging.rename_directory().unwrap_err();
        staging.lock.unlock().unwrap();
        std::mem::forget(staging);
        fs::remove_file(&path).unwrap();

        StagingDirectory::create(&path).unwrap().publish().unwrap();
        assert_eq!(fs::read_dir(&path).unwrap().count(), 0);
    }
}

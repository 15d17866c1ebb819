//! Creates a directory so that it appears complete or not at all.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use selex_config::ClusterDirectory;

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
            fs::remove_dir_all(path)?;
        }
        ensure!(is_absent_or_empty(path), "it exists, and is not left from an interrupted attempt");
        fs::create_dir_all(path)?;
        let lock = File::open(path)?;
        lock.try_lock().context("another process is creating it")?;
        File::create(marker_path)?;
        Ok(lock)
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
        let rename_directory = || {
            rustix::fs::syncfs(&self.lock)?;
            fs::remove_file(self.directory.path().join(Self::MARKER_FILE_NAME))?;
            // This fails if the final path has become a directory with contents.
            fs::rename(self.directory.path(), &self.final_path)?;
            self.final_path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
        };
        rename_directory()
            .with_context(|| format!("cannot create {}", self.final_path.display()))?;
        Ok(ClusterDirectory::new(&self.final_path))
    }
}

impl Drop for StagingDirectory {
    fn drop(&mut self) {
        // After `publish` the path no longer exists.
        drop(fs::remove_dir_all(self.directory.path()));
    }
}

pub(super) fn is_absent_or_empty(path: &Path) -> bool {
    !path.exists() || fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_none())
}

fn is_mount_point(path: &Path) -> bool {
    statx(CWD, path, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|status| status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

//! Creates a directory so that it appears complete or not at all.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rustix::fs::Access;
use selex_config::ClusterDirectory;
use selex_filesystem::{
    copy_owner, create_directories, create_private_file, is_mount_point, sync_directory,
};

/// The name of the staging directory within a final path that cannot be replaced.
const INNER_NAME: &str = "selex-partial";
/// An entry with one of these prefixes belongs to the file system or to an unfinished command, so a
/// directory with no other counts as empty.
const IGNORED_PREFIXES: [&str; 4] = ["lost+found", ".snapshot", INNER_NAME, "selex-replay-"];

/// `PATH.partial`, locked while it is written. It is deleted on drop, or by the next attempt if
/// this process is killed. If no rename can replace `PATH`, as on a mount point, it is
/// `PATH/selex-partial`, whose entries are moved up.
pub struct StagingDirectory {
    directory: ClusterDirectory,
    final_path: PathBuf,
    lock: File,
}

impl StagingDirectory {
    /// While entries are moved up, it has their names in that order, each followed by a zero byte.
    const MARKER_FILE_NAME: &str = "INCOMPLETE";

    /// `path` must be absent, or an empty directory.
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let final_path = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
        let staging_path = match is_replaceable(&final_path) {
            true => final_path.with_added_extension("partial"),
            false => final_path.join(INNER_NAME),
        };
        let describe_error = || format!("cannot create {}", staging_path.display());
        if staging_path.join(Self::MARKER_FILE_NAME).exists() {
            let _lock = Self::lock_directory(&staging_path).with_context(describe_error)?;
            Self::remove_directory(&staging_path).with_context(describe_error)?;
        }
        ensure!(
            is_absent_or_empty(&final_path),
            "{} exists and is not an empty directory; it is never overwritten",
            path.display()
        );
        let lock = Self::prepare_directory(&staging_path).with_context(describe_error)?;
        if let Ok(replaced) = final_path.metadata() {
            copy_owner(&lock, &replaced).with_context(describe_error)?;
        }
        Ok(Self { directory: ClusterDirectory::new(staging_path), final_path, lock })
    }

    /// Returns an existing directory on the file system that will have `path`, whose scratch
    /// directories do not keep [`Self::create`] from accepting `path`.
    pub fn find_scratch_parent(path: &Path) -> io::Result<PathBuf> {
        let path = std::path::absolute(path)?;
        let is_staged_inside = !is_replaceable(&path) && is_absent_or_empty(&path);
        let mut ancestors = path.ancestors().skip((!is_staged_inside).into());
        Ok(ancestors.find(|ancestor| ancestor.is_dir()).unwrap_or(&path).into())
    }

    fn prepare_directory(path: &Path) -> anyhow::Result<File> {
        ensure!(is_absent_or_empty(path), "it exists, and is not left from an interrupted attempt");
        create_directories(path)?;
        let lock = Self::lock_directory(path)?;
        create_private_file(&path.join(Self::MARKER_FILE_NAME))?;
        Ok(lock)
    }

    fn lock_directory(path: &Path) -> anyhow::Result<File> {
        let lock = File::open(path)?;
        lock.try_lock().context("another process is creating it")?;
        Ok(lock)
    }

    /// Takes back the entries that an unfinished [`Self::move_entries`] has moved out of `path`.
    fn reclaim_entries(path: &Path) -> io::Result<()> {
        let marker_path = path.join(Self::MARKER_FILE_NAME);
        let marker = fs::read(&marker_path)?;
        // No other marker is this program's, so it must not select files for deletion.
        if !path.ends_with(INNER_NAME) || marker.contains(&b'/') {
            return Ok(());
        }
        let names = marker.split_inclusive(|&byte| byte == 0);
        let names = names.filter_map(|name| name.strip_suffix(&[0])).map(OsStr::from_bytes);
        let is_staged = |name: &&OsStr| path.join(name).symlink_metadata().is_ok();
        if names.clone().next_back().as_ref().is_some_and(is_staged) {
            for name in names.filter(|name| !is_staged(name) && path.with_file_name(name).exists())
            {
                fs::rename(path.with_file_name(name), path.join(name))?;
            }
            path.parent().map_or(Ok(()), sync_directory)?;
            File::create(marker_path)?.sync_all()?;
        }
        Ok(())
    }

    /// Removes the marker last, so that the next attempt recognizes what a kill leaves.
    fn remove_directory(path: &Path) -> io::Result<()> {
        Self::reclaim_entries(path)?;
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

    fn is_inside_final_path(&self) -> bool {
        self.directory.path().parent() == Some(&self.final_path)
    }

    /// Changes the final path to `PATH.EXTENSION`, or to `PATH/selex-partial.EXTENSION`.
    pub fn with_added_extension(mut self, extension: &str) -> Self {
        if self.is_inside_final_path() {
            self.final_path.push(INNER_NAME);
        }
        self.final_path.add_extension(extension);
        self
    }

    /// Makes all files durable at the final path. Readers must refuse a directory without the entry
    /// `required_name`, which never appears before another.
    pub fn publish(self, required_name: impl AsRef<OsStr>) -> anyhow::Result<ClusterDirectory> {
        let result = match self.is_inside_final_path() {
            true => self.move_entries(required_name.as_ref()),
            false => self.rename_directory(),
        };
        result.with_context(|| format!("cannot create {}", self.final_path.display()))?;
        Ok(ClusterDirectory::new(&self.final_path))
    }

    fn move_entries(&self, required_name: &OsStr) -> io::Result<()> {
        if !is_absent_or_empty(&self.final_path) {
            return Err(io::ErrorKind::DirectoryNotEmpty.into());
        }
        let path = self.directory.path();
        let mut names = fs::read_dir(path)?
            .map(|entry| Ok(entry?.file_name()))
            .collect::<io::Result<Vec<_>>>()?;
        names.retain(|name| name != Self::MARKER_FILE_NAME && name != required_name);
        names.push(required_name.into());
        let mut marker = File::create(path.join(Self::MARKER_FILE_NAME))?;
        names.iter().try_for_each(|name| marker.write_all(&[name.as_bytes(), &[0]].concat()))?;
        marker.sync_all()?;
        rustix::fs::syncfs(&self.lock)?;
        let (other_names, last_name) = names.split_at(names.len() - 1);
        for names in [other_names, last_name] {
            names.iter().try_for_each(|it| fs::rename(path.join(it), self.final_path.join(it)))?;
            [&self.final_path, path].into_iter().try_for_each(sync_directory)?;
        }
        Ok(())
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
        // After `publish` the path has only the marker, or no longer exists.
        drop(Self::remove_directory(self.directory.path()));
    }
}

pub(super) fn is_absent_or_empty(path: &Path) -> bool {
    let is_ignored = |entry: io::Result<fs::DirEntry>| {
        let name = entry.map(|entry| entry.file_name()).unwrap_or_default();
        IGNORED_PREFIXES.iter().any(|prefix| name.as_bytes().starts_with(prefix.as_bytes()))
    };
    !path.exists() || fs::read_dir(path).is_ok_and(|mut entries| entries.all(is_ignored))
}

/// Returns false for a directory onto which no other can be renamed.
fn is_replaceable(path: &Path) -> bool {
    let Ok(mut entries) = fs::read_dir(path) else { return true };
    let is_parent_writable = rustix::fs::access(path.join(".."), Access::WRITE_OK).is_ok();
    entries.next().is_none() && is_parent_writable && !is_mount_point(path)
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

        StagingDirectory::create(&path).unwrap().publish("first").unwrap();
        assert_eq!(fs::read_dir(&path).unwrap().count(), 0);
    }

    #[test]
    fn attempt_on_a_volume_is_undone_unless_it_has_moved_its_required_entry() {
        for is_complete in [false, true] {
            let volume = tempfile::tempdir().unwrap();
            let path = volume.path();
            fs::create_dir(path.join("lost+found")).unwrap();
            let staging = StagingDirectory::create(path).unwrap();
            assert!(StagingDirectory::create(path).is_err());
            fs::create_dir(staging.directory().path().join("objects")).unwrap();
            let required_path = staging.directory().path().join("required");
            fs::write(&required_path, "").unwrap();
            staging.move_entries("required".as_ref()).unwrap();
            if !is_complete {
                fs::rename(path.join("required"), required_path).unwrap();
            }
            staging.lock.unlock().unwrap();
            std::mem::forget(staging);

            assert_eq!(StagingDirectory::create(path).is_err(), is_complete);
            assert_eq!(fs::read_dir(path).unwrap().count(), if is_complete { 3 } else { 1 });
        }
    }
}

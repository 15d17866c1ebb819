//! The file operations that every log and store needs to survive a crash.

mod direct;
mod extents;
mod ownership;
mod temporary;
mod writing;

use std::fs::{File, Permissions, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

pub use direct::{DIRECT_ALIGNMENT, DeviceReader, get_aligned_slice, open_direct};
pub use ownership::{copy_owner, create_directories, inherit_owner};
use rustix::fs::{AtFlags, CWD, OFlags, StatxAttributes, StatxFlags, statx};
use rustix::io::Errno;
pub use temporary::TemporaryFile;
pub use writing::{
    FileKind, PRIVATE_MODE, PendingFile, WriteOptions, is_standard_output, write_file,
};

/// Creates `path` and its missing ancestors, durably and private to this user, and locks `path` until
/// the returned handle is dropped. A directory that exists keeps only its owner's and group's access.
pub fn lock_directory(path: &Path) -> Result<File, TryLockError> {
    let handle = open_private_directory(path).map_err(TryLockError::Error)?;
    handle.try_lock()?;
    Ok(handle)
}

fn open_private_directory(path: &Path) -> io::Result<File> {
    create_directories(path)?;
    let handle = File::open(path)?;
    let mode = handle.metadata()?.permissions().mode();
    match handle.set_permissions(Permissions::from_mode(mode & !0o007)) {
        // Only its owner can change the mode of a mounted volume.
        Err(error) if error.kind() != io::ErrorKind::PermissionDenied => Err(error),
        _ => Ok(handle),
    }
}

/// Makes the creation, renaming and removal of the entries of `path` durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    sync_open_directory(&File::open(path)?)
}

/// Like [`sync_directory`]. Some network file systems cannot sync a single directory, so there it
/// syncs the whole file system.
pub fn sync_open_directory(handle: &File) -> io::Result<()> {
    match handle.sync_all() {
        Err(error)
            if matches!(Errno::from_io_error(&error), Some(Errno::INVAL | Errno::NOTSUP)) =>
        {
            Ok(rustix::fs::syncfs(handle)?)
        }
        result => result,
    }
}

/// Returns contents that a power loss cannot remove. See [`DeviceReader::open_synced`].
pub fn read_durable_file(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; path.metadata()?.len() as usize];
    DeviceReader::open_synced(path)?.read_exact(&mut bytes)?;
    Ok(bytes)
}

/// Fails unless `path` still names `file`. Writes and syncs of a removed file succeed, although no
/// later process can read it.
pub fn verify_file_path(file: &File, path: &Path) -> io::Result<()> {
    // A query of the timestamps would make each following write update the inode.
    let [expected, actual] = [
        statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::INO),
        statx(CWD, path, AtFlags::empty(), StatxFlags::INO),
    ]
    .map(|result| result.map(|inode| (inode.stx_dev_major, inode.stx_dev_minor, inode.stx_ino)));
    if actual == Err(Errno::NOENT) || actual? != expected? {
        return Err(io::Error::other("it was removed or replaced while this process was using it"));
    }
    Ok(())
}

/// Replaces the contents of `path`, which has one writer at a time. The file is private to this user.
pub fn replace_durable_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    write_file(path, bytes, WriteOptions::private(FileKind::LockedState))
}

/// Creates a private file for the owner of its directory, in which no reader looks yet. The caller syncs it.
pub fn create_private_file(path: &Path) -> io::Result<File> {
    let file = File::options().write(true).create_new(true).mode(PRIVATE_MODE).open(path)?;
    inherit_owner(&file, path).map(|()| file)
}

/// Creates the empty file `path` if needed, and waits for its lock, which lasts until the handle is dropped.
/// The users who may write its directory may take the lock.
pub fn lock_file(path: &Path) -> io::Result<File> {
    // NFS grants an exclusive lock only to a writable descriptor.
    let file = match create_private_file(path) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            File::options().write(true).custom_flags(OFlags::NOFOLLOW.bits() as i32).open(path)?
        }
        result => result.and_then(|file| ownership::inherit_writers(&file, path).map(|()| file))?,
    };
    file.lock().map(|()| file)
}

/// Sets the times of `path` to the present, which needs write access but not its ownership.
pub fn touch_file(path: &Path) -> io::Result<()> {
    use rustix::fs::{Timespec, Timestamps, UTIME_NOW, utimensat};
    let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    let times = Timestamps { last_access: now, last_modification: now };
    Ok(utimensat(CWD, path, &times, AtFlags::empty())?)
}

/// Returns whether a file system is mounted at `path`, which no rename can then replace.
pub fn is_mount_point(path: &Path) -> bool {
    statx(CWD, path, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|status| status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

/// Raises the process's soft limit on open files to its hard limit.
pub fn raise_open_file_limit() -> io::Result<()> {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

/// Returns `max_count`, or the limit on open files divided by `divisor` if that is less. Everything
/// that holds many descriptors takes such a share, so that opening a file never fails for lack of one.
pub fn limit_by_open_files(max_count: usize, divisor: u64) -> usize {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    limit.map_or(max_count, |limit| (limit / divisor).clamp(1, max_count as u64) as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_is_private_and_has_one_lock_at_a_time() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("a/b");
        let lock = lock_directory(&path).unwrap();
        assert!(matches!(lock_directory(&path), Err(TryLockError::WouldBlock)));
        drop(lock);
        let get_mode = || path.metadata().unwrap().permissions().mode() & 0o777;
        assert_eq!(get_mode(), 0o700);
        std::fs::set_permissions(&path, Permissions::from_mode(0o755)).unwrap();
        lock_directory(&path).unwrap();
        assert_eq!(get_mode(), 0o750);
    }

    #[test]
    fn user_touches_a_writable_file_of_another_owner() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_permissions(Permissions::from_mode(0o666)).unwrap();
        file.as_file().set_modified(std::time::UNIX_EPOCH).unwrap();
        let touch_as_other_user = || {
            // This changes only the thread's user, and only for root.
            _ = rustix::thread::set_thread_uid(rustix::thread::Uid::from_raw(65534));
            touch_file(file.path()).unwrap();
        };
        std::thread::scope(|scope| scope.spawn(touch_as_other_user).join().unwrap());
        assert!(file.path().metadata().unwrap().modified().unwrap() > std::time::UNIX_EPOCH);
    }

    #[test]
    fn lock_file_is_for_the_users_who_may_write_its_directory() {
        for (directory_mode, expected) in [(0o755, 0o600), (0o775, 0o660), (0o777, 0o666)] {
            let directory = tempfile::tempdir().unwrap();
            std::fs::set_permissions(&directory, Permissions::from_mode(directory_mode)).unwrap();
            for _ in 0..2 {
                let file = lock_file(&directory.path().join("lock")).unwrap();
                assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, expected);
            }
        }
    }
}

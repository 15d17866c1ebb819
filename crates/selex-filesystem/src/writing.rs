//! Writes a whole file: atomically, durably, and for the owner of its directory.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, OFlags, linkat};
use tempfile::{Builder, NamedTempFile, TempPath};

use crate::ownership::inherit_directory_owner;
use crate::temporary::get_descriptor_path;
use crate::{copy_owner, is_mount_point, sync_directory};

/// The mode of a file that only its owner may use.
pub const PRIVATE_MODE: u32 = 0o600;

/// What a file is for, which decides what happens to an existing entry at its path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    /// A user has named it. A symbolic link is followed. A character device, a FIFO, standard output and
    /// a mount point cannot be replaced, and are written in place.
    Output,
    /// The program reads it again. A symbolic link is replaced, and what cannot be replaced is refused.
    State,
    /// Like `State`, with one writer at a time, which also removes what a killed one has left.
    LockedState,
    /// An existing entry gives [`ErrorKind::AlreadyExists`].
    New,
}

#[derive(Clone, Copy, Debug)]
pub struct WriteOptions {
    pub kind: FileKind,
    /// The widest mode. Unless it is [`PRIVATE_MODE`], a replaced file keeps its owner and a narrower mode.
    pub mode: u32,
    /// If it is false, the caller syncs the file system after it has written many files.
    pub is_synced: bool,
}

impl WriteOptions {
    pub const OUTPUT: Self = Self::private(FileKind::Output);

    pub const fn private(kind: FileKind) -> Self {
        Self { kind, mode: PRIVATE_MODE, is_synced: true }
    }
}

/// Gives `path` the contents `bytes`. See [`PendingFile`].
pub fn write_file(path: &Path, bytes: &[u8], options: WriteOptions) -> io::Result<()> {
    let mut file = PendingFile::create(path, options)?;
    file.write_all(bytes)?;
    file.commit()
}

/// The next contents of a path. Unless they are written in place, no reader sees them before
/// [`Self::commit`], and a drop leaves the path unchanged.
pub struct PendingFile {
    file: File,
    path: PathBuf,
    options: WriteOptions,
    location: Location,
}

enum Location {
    InPlace,
    /// A kill leaves nothing of it.
    Unnamed,
    Named(TempPath),
}

impl PendingFile {
    pub fn create(path: &Path, options: WriteOptions) -> io::Result<Self> {
        let mut path = std::path::absolute(path)?;
        let mut entry = path.symlink_metadata().ok();
        if options.kind == FileKind::Output && entry.as_ref().is_some_and(is_trusted_link) {
            match path.canonicalize() {
                Ok(target) if !is_standard_output(&path) => {
                    (entry, path) = (Some(target.symlink_metadata()?), target);
                }
                // The target is absent, or a descriptor without a name, such as a pipe.
                _ => return Self::open_in_place(path, options, OFlags::CREATE),
            }
        }
        let is_replaceable =
            |entry: &Metadata| entry.is_symlink() || (entry.is_file() && !is_mount_point(&path));
        match (options.kind, &entry) {
            (FileKind::New, Some(_)) => Err(ErrorKind::AlreadyExists.into()),
            (FileKind::Output, Some(entry)) if !is_replaceable(entry) => {
                Self::open_in_place(path, options, OFlags::NOFOLLOW)
            }
            (_, Some(entry)) if !is_replaceable(entry) => Err(io::Error::other(
                "it is a mount point or not a regular file, so it cannot be replaced atomically",
            )),
            _ => Self::create_replacement(path, options),
        }
    }

    fn open_in_place(path: PathBuf, options: WriteOptions, flags: OFlags) -> io::Result<Self> {
        if path.metadata().is_ok_and(|target| target.file_type().is_block_device()) {
            return Err(io::Error::other("it is a block device"));
        }
        // Opening it again would truncate a file to which the shell appends.
        if is_standard_output(&path) {
            let file = io::stdout().as_fd().try_clone_to_owned()?.into();
            return Ok(Self { file, path, options, location: Location::InPlace });
        }
        let flags = (flags | OFlags::NOCTTY).bits() as i32;
        let mut open_options = File::options();
        open_options.write(true).truncate(true).mode(options.mode).custom_flags(flags);
        Ok(Self { file: open_options.open(&path)?, path, options, location: Location::InPlace })
    }

    fn create_replacement(path: PathBuf, options: WriteOptions) -> io::Result<Self> {
        let directory = path.with_file_name("");
        let mut open_options = File::options();
        open_options.write(true).mode(options.mode);
        // Only outputs are large. Network file systems have no unnamed files.
        let unnamed = (options.kind == FileKind::Output).then(|| {
            let flags = OFlags::TMPFILE.bits() as i32;
            open_options.clone().custom_flags(flags).open(&directory).ok()
        });
        let (file, location) = match unnamed.flatten() {
            Some(file) if get_descriptor_path(&file).exists() => (file, Location::Unnamed),
            _ => {
                let create = |name: &Path| open_options.create_new(true).open(name);
                let (file, name) = create_temporary_name(&path, options.kind, create)?.into_parts();
                (file, Location::Named(name))
            }
        };
        // Whoever has put a file at `path` must not gain a secret by that.
        match path.metadata().ok().filter(|_| options.mode != PRIVATE_MODE) {
            Some(replaced) => {
                file.set_permissions(Permissions::from_mode(replaced.mode() & options.mode))?;
                copy_owner(&file, &replaced)?;
            }
            None => inherit_directory_owner(&file, &directory)?,
        }
        Ok(Self { file, path, options, location })
    }

    /// Makes the written bytes the contents of the path.
    pub fn commit(self) -> io::Result<()> {
        let Self { file, path, options, location } = self;
        let sync_file = || match options.is_synced && file.metadata()?.is_file() {
            true => file.sync_all(),
            false => Ok(()),
        };
        sync_file()?;
        let name = match location {
            Location::InPlace => return Ok(()),
            Location::Named(name) => name,
            Location::Unnamed => {
                let source = get_descriptor_path(&file);
                let link =
                    |name: &Path| Ok(linkat(CWD, &source, CWD, name, AtFlags::SYMLINK_FOLLOW)?);
                let name = create_temporary_name(&path, options.kind, link)?.into_temp_path();
                // The link count has changed.
                sync_file().map(|()| name)?
            }
        };
        match options.kind {
            FileKind::New => name.persist_noclobber(&path)?,
            _ => name.persist(&path)?,
        }
        match options.is_synced.then(|| sync_directory(&path.with_file_name(""))) {
            // A directory may be writable, but not readable.
            Some(Err(error)) if error.kind() == ErrorKind::PermissionDenied => {
                Ok(rustix::fs::syncfs(&file)?)
            }
            result => result.unwrap_or(Ok(())),
        }
    }
}

impl Write for PendingFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Calls `create` with an unused name beside `path`.
fn create_temporary_name<T>(
    path: &Path,
    kind: FileKind,
    create: impl FnMut(&Path) -> io::Result<T>,
) -> io::Result<NamedTempFile<T>> {
    let (mut builder, fixed_path) = (Builder::new(), path.with_extension("tmp"));
    if kind == FileKind::LockedState {
        // Any other failure recurs in `create`.
        drop(fs::remove_file(&fixed_path));
        builder.prefix(fixed_path.file_name().unwrap_or_default()).rand_bytes(0);
    }
    builder.make_in(path.with_file_name(""), create)
}

/// Another user's link must not direct root to a file that this user cannot write.
fn is_trusted_link(entry: &Metadata) -> bool {
    entry.is_symlink() && (entry.uid() == 0 || !rustix::process::geteuid().is_root())
}

/// Returns whether `path` leads to this process's standard output, where a message would corrupt its contents.
pub fn is_standard_output(path: &Path) -> bool {
    let (output, target) = (rustix::fs::fstat(io::stdout().as_fd()), rustix::fs::stat(path));
    (output.ok().zip(target.ok())).is_some_and(|(output, target)| {
        (output.st_dev, output.st_ino) == (target.st_dev, target.st_ino)
    })
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::unix::fs::{chown, lchown, symlink};

    use rustix::fs::{FileType, Mode, mknodat};

    use super::*;

    const KINDS: [FileKind; 4] =
        [FileKind::Output, FileKind::State, FileKind::LockedState, FileKind::New];
    const SERVICE_USER_ID: u32 = 65534;

    #[test]
    fn file_appears_only_at_its_commit_and_leaves_no_other_entry() {
        for kind in KINDS {
            let directory = tempfile::tempdir().unwrap();
            let (path, options) = (directory.path().join("file"), WriteOptions::private(kind));
            let mut file = PendingFile::create(&path, options).unwrap();
            file.write_all(b"dropped").unwrap();
            assert!(!path.exists());
            drop(file);
            write_file(&path, b"first", options).unwrap();
            let is_replaced = write_file(&path, b"second", options).is_ok();
            assert_eq!(is_replaced, kind != FileKind::New);
            let expected = if is_replaced { "second" } else { "first" };
            assert_eq!(fs::read_to_string(&path).unwrap(), expected);
            assert_eq!(directory.path().read_dir().unwrap().count(), 1, "{kind:?}");
        }
    }

    #[test]
    fn locked_state_replaces_the_temporary_file_of_a_killed_writer() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("votes.bin");
        let options = WriteOptions::private(FileKind::LockedState);
        std::mem::forget(PendingFile::create(&path, options).unwrap());
        write_file(&path, b"votes", options).unwrap();
        assert_eq!(directory.path().read_dir().unwrap().count(), 1);
    }

    #[test]
    fn fifo_receives_an_output_and_refuses_any_other_file() {
        let directory = tempfile::tempdir().unwrap();
        let [fifo, link] = ["fifo", "link"].map(|name| directory.path().join(name));
        mknodat(CWD, &fifo, FileType::Fifo, Mode::RUSR | Mode::WUSR, 0).unwrap();
        symlink(&fifo, &link).unwrap();
        let flags = OFlags::NONBLOCK.bits() as i32;
        let mut reader = File::options().read(true).custom_flags(flags).open(&fifo).unwrap();
        for kind in KINDS {
            let result = write_file(&fifo, b"1", WriteOptions::private(kind));
            assert_eq!(result.is_ok(), kind == FileKind::Output, "{kind:?}");
        }
        write_file(&link, b"2", WriteOptions::OUTPUT).unwrap();
        let mut bytes = [0; 2];
        reader.read_exact(&mut bytes).unwrap();
        assert_eq!(&bytes, b"12");
        assert!(link.is_symlink() && fifo.metadata().unwrap().file_type().is_fifo());
    }

    #[test]
    fn root_writes_for_the_owner_of_the_directory_and_follows_no_link_of_another_user() {
        let [service, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        if chown(service.path(), Some(SERVICE_USER_ID), None).is_err() {
            return eprintln!("skipped: only root can change a file's owner");
        }
        for kind in KINDS {
            let path = service.path().join(format!("{kind:?}"));
            write_file(&path, b"", WriteOptions::private(kind)).unwrap();
            let metadata = path.metadata().unwrap();
            assert_eq!((metadata.uid(), metadata.mode() & 0o777), (SERVICE_USER_ID, 0o600));
        }
        let (link, target) = (service.path().join("link"), other.path().join("target"));
        symlink(&target, &link).unwrap();
        for contents in ["created", "replaced"] {
            write_file(&link, contents.as_bytes(), WriteOptions::OUTPUT).unwrap();
        }
        lchown(&link, Some(SERVICE_USER_ID), None).unwrap();
        write_file(&link, b"diverted", WriteOptions::OUTPUT).unwrap();
        assert_eq!(fs::read_to_string(target).unwrap(), "replaced");
    }
}

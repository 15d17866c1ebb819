//! Gives what root creates to the owner of its directory, so that a service user can still use it.

use std::fs::{DirBuilder, File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use crate::sync_directory;

/// Creates `path` and its missing ancestors, durably, each private to the owner of its parent.
pub fn create_directories(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = Vec::from_iter(path.ancestors().take_while(|ancestor| !ancestor.exists()));
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    for directory in missing.iter().rev() {
        inherit_owner(&File::open(directory)?, directory)?;
    }
    path.ancestors().skip(1).take(missing.len()).try_for_each(sync_directory)
}

/// If this process is root, gives `file`, which it opened at `path`, the owner of its directory.
pub fn inherit_owner(file: &File, path: &Path) -> io::Result<()> {
    if !rustix::process::geteuid().is_root() {
        return Ok(());
    }
    // The directory's owner must not gain another file by linking to it.
    let (opened, entry) = (file.metadata()?, path.symlink_metadata()?);
    let is_link = (opened.dev(), opened.ino()) != (entry.dev(), entry.ino())
        || (!opened.is_dir() && opened.nlink() > 1);
    if is_link { Ok(()) } else { inherit_directory_owner(file, &path.with_file_name(".")) }
}

/// If this process is root, gives `file`, which it has created in `directory`, the owner of that.
pub(crate) fn inherit_directory_owner(file: &File, directory: &Path) -> io::Result<()> {
    let directory = directory.metadata()?;
    if !rustix::process::geteuid().is_root() || directory.uid() == file.metadata()?.uid() {
        return Ok(());
    }
    copy_owner(file, &directory)
}

/// Lets the group and the others that may write the directory of the new `file` at `path` use it.
pub(crate) fn inherit_writers(file: &File, path: &Path) -> io::Result<()> {
    let directory = path.with_file_name(".").metadata()?;
    // This fails for a user outside that group, and the file's own group then gets no access.
    let has_group = fchown(file, None, Some(directory.gid())).is_ok();
    match directory.mode() & if has_group { 0o022 } else { 0o002 } {
        0 => Ok(()),
        bits => {
            file.set_permissions(Permissions::from_mode(crate::PRIVATE_MODE | bits | bits << 1))
        }
    }
}

/// Gives `file` the user and group of `source`. It keeps its own if this process may not change them,
/// or if the file system or the user namespace cannot represent them.
pub fn copy_owner(file: &File, source: &Metadata) -> io::Result<()> {
    let ignored = [ErrorKind::PermissionDenied, ErrorKind::InvalidInput, ErrorKind::Unsupported];
    match fchown(file, Some(source.uid()), Some(source.gid())) {
        Err(error) if ignored.contains(&error.kind()) => Ok(()),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{chown, symlink};

    use super::*;

    #[test]
    fn file_inherits_an_owner_unless_it_was_opened_through_a_link() {
        let [service, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        if chown(service.path(), Some(65534), None).is_err() {
            return eprintln!("skipped: only root can change a file's owner");
        }
        let create_file = |name| {
            let path = service.path().join(name);
            let file = File::create(&path).unwrap();
            inherit_owner(&file, &path).unwrap();
            file.metadata().unwrap().uid()
        };
        let target = other.path().join("target");
        symlink(&target, service.path().join("symbolic")).unwrap();
        assert_eq!(create_file("symbolic"), 0);
        std::fs::hard_link(&target, service.path().join("hard")).unwrap();
        assert_eq!(create_file("hard"), 0);
        assert_eq!(create_file("new"), 65534);
    }
}

//! Gives an archive an identity that a restart or a renaming keeps, and that a copy does not share.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use borsh::{BorshDeserialize, BorshSerialize};
use selex_filesystem::replace_durable_file;
use selex_types::limits::MAX_TEXT_BYTES;
use selex_types::{ArchiverId, Digest, decode, encode};

use crate::error::{OperationError, Result};

const FILE_NAME: &str = "archiver.id";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct ArchiveIdentity {
    pub id: ArchiverId,
    /// See [`selex_types::ArchiverEntry::location`].
    pub location: String,
    /// The directory's inode number, and its creation time in nanoseconds if the file system has one.
    /// They outlast a container's host name, and the location outlasts a network file system's numbers.
    inode: (u64, Option<u128>),
}

impl ArchiveIdentity {
    /// Returns the identity that `directory` has saved, if any. It is another's if `directory` is a copy.
    pub fn load(directory: &Path) -> Result<Option<Self>> {
        let path = get_identity_path(directory);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.map_err(OperationError::from_io("read", &path))?,
        };
        let describe = |error| format!("{error}; delete it, and detach any former identity");
        decode(&bytes)
            .map(Some)
            .map_err(|error| OperationError::invalid_file(&path, describe(error)))
    }

    /// Returns the identity of `directory`, which has `saved`.
    pub fn resolve(directory: &Path, saved: Option<&Self>) -> Result<Self> {
        let path = directory.canonicalize().map_err(OperationError::from_io("open", directory))?;
        let metadata = path.metadata().map_err(OperationError::from_io("open", directory))?;
        let created = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let inode = (metadata.ino(), created.map(|time| time.as_nanos()));
        let system = rustix::system::uname();
        let location = format!("{}:{}", system.nodename().to_string_lossy(), path.display());
        let mut location = location.replace(char::is_control, "?");
        // It is derived, so that the same directory gets it again if the file is deleted.
        let digest = Digest::of_value("selex archiver", &(&location, inode));
        location.truncate(location.floor_char_boundary(MAX_TEXT_BYTES));
        let id = match saved {
            Some(saved) if saved.is_same_directory(&location, inode, metadata.dev()) => saved.id,
            _ => truncate_digest(digest),
        };
        Ok(Self { id, location, inode })
    }

    /// A block-level copy has the same `inode`. So that counts only after a change of the host name alone,
    /// or of the path alone if no other archive is at the earlier one, which may be a link to this one.
    fn is_same_directory(&self, location: &str, inode: (u64, Option<u128>), device: u64) -> bool {
        let [(saved_host, saved_path), (host, path)] =
            [&self.location, location].map(|it| it.split_once(':').unwrap_or_default());
        let saved_directory = Path::new(saved_path);
        let has_other_archive = get_identity_path(saved_directory).exists()
            && saved_directory.metadata().is_ok_and(|it| (it.dev(), it.ino()) != (device, inode.0));
        let is_renamed = host == saved_host && !has_other_archive;
        self.location == location || (self.inode == inode && (path == saved_path || is_renamed))
    }

    /// Returns the identity of this directory once another copy has taken `self.id`.
    pub fn derive_separate(&self) -> Self {
        let digest = Digest::of_value("selex archiver copy", self);
        Self { id: truncate_digest(digest), ..self.clone() }
    }

    pub fn save(&self, directory: &Path) -> Result<()> {
        let path = get_identity_path(directory);
        replace_durable_file(&path, &encode(self)).map_err(OperationError::from_io("write", &path))
    }
}

fn truncate_digest(digest: Digest) -> ArchiverId {
    ArchiverId(*digest.0.first_chunk().expect("a digest is longer"))
}

pub(super) fn get_identity_path(directory: &Path) -> PathBuf {
    directory.join(FILE_NAME)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn resolve_id(directory: &Path) -> ArchiverId {
        let saved = ArchiveIdentity::load(directory).unwrap();
        let identity = ArchiveIdentity::resolve(directory, saved.as_ref()).unwrap();
        identity.save(directory).unwrap();
        identity.id
    }

    #[test]
    fn renamed_archive_keeps_its_identity_and_a_copy_gets_another() {
        let parent = tempfile::tempdir().unwrap();
        let [first, renamed, copy] = ["first", "renamed", "copy"].map(|it| parent.path().join(it));
        [&first, &copy].into_iter().for_each(|path| fs::create_dir(path).unwrap());
        let id = resolve_id(&first);
        fs::remove_file(get_identity_path(&first)).unwrap();
        assert_eq!(resolve_id(&first), id);
        fs::rename(&first, &renamed).unwrap();
        assert_eq!(resolve_id(&renamed), id);
        let link_target = parent.path().join("target");
        fs::rename(&renamed, &link_target).unwrap();
        std::os::unix::fs::symlink(&link_target, &renamed).unwrap();
        assert_eq!(resolve_id(&renamed), id);
        fs::copy(get_identity_path(&renamed), get_identity_path(&copy)).unwrap();
        assert_ne!(resolve_id(&copy), id);
    }

    /// Only the original's next acknowledgement separates the two (journal/bugs/runbooks3-4-clones-of-an-archive.md).
    #[test]
    #[should_panic(expected = "the clone has its original's identifier")]
    fn block_level_clone_at_the_same_path_on_another_host_gets_another_identity() {
        let clone = tempfile::tempdir().unwrap();
        let own = ArchiveIdentity::resolve(clone.path(), None).unwrap();
        let location = format!("other-{}", own.location);
        let original = ArchiveIdentity { id: ArchiverId([7; 8]), location, ..own };
        original.save(clone.path()).unwrap();
        assert!(resolve_id(clone.path()) != original.id, "the clone has its original's identifier");
    }

    #[test]
    fn equal_inode_keeps_the_identity_only_under_another_host_name_or_after_a_renaming() {
        let [original, directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        resolve_id(original.path());
        let own = ArchiveIdentity::resolve(directory.path(), None).unwrap();
        let (host, path) = own.location.split_once(':').unwrap();
        for (location, is_kept) in [
            (format!("other-{host}:{path}"), true),
            (format!("{host}:{path}-before"), true),
            (format!("{host}:{}", original.path().display()), false),
            (format!("other-{host}:{path}-before"), false),
        ] {
            let saved = ArchiveIdentity { id: ArchiverId([7; 8]), location, ..own.clone() };
            let id = ArchiveIdentity::resolve(directory.path(), Some(&saved)).unwrap().id;
            assert_eq!(id == saved.id, is_kept, "{}", saved.location);
        }
    }
}

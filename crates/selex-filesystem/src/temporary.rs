//! Temporary files that no kill can leave behind.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

/// A private file without a name in its directory. The kernel frees it on drop, or when the process ends.
pub struct TemporaryFile {
    file: File,
    path: PathBuf,
}

impl TemporaryFile {
    /// Creates a file with the contents `bytes` on the file system of `directory`.
    pub fn create(directory: &Path, bytes: &[u8]) -> io::Result<Self> {
        let mut file = tempfile::tempfile_in(directory)?;
        file.write_all(bytes)?;
        Ok(Self { path: get_descriptor_path(&file), file })
    }

    /// Its handle, whose offset is after the initial contents.
    pub fn file(&self) -> &File {
        &self.file
    }

    /// A path that opens the file, only in this process and until the drop.
    pub fn path(&self) -> &Path {
        &self.path
    }
}

pub(crate) fn get_descriptor_path(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn temporary_file_is_readable_and_has_no_directory_entry() {
        let directory = tempfile::tempdir().unwrap();
        let file = TemporaryFile::create(directory.path(), b"rates").unwrap();
        assert_eq!(std::fs::read(file.path()).unwrap(), b"rates");
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    }
}

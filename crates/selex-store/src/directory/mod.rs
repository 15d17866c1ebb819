//! A locked directory of numbered, append-only files.

mod markers;
mod reading;

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

pub(crate) use markers::Format;
pub use markers::LoadMarker;
use parking_lot::Mutex;
use reading::read_with_retries;
use selex_filesystem::{lock_directory, sync_directory, sync_open_directory, verify_file_path};

use crate::error::{IoContext, Result, StoreError};

/// The most that one file has in the device's queue, unless its mode is [`WriteMode::Buffered`].
const WRITEBACK_BYTES: u64 = if cfg!(test) { 16 << 10 } else { 512 << 10 };
const TRUNCATION_BYTES: u64 = if cfg!(test) { 16 << 10 } else { 8 << 20 };

pub(crate) struct Directory {
    path: PathBuf,
    /// Holds the lock.
    handle: File,
    format: Format,
    written_bytes: AtomicU64,
    /// The expected text of each marker file that the next start needs, by its name.
    markers: Mutex<BTreeMap<&'static str, String>>,
}

impl Directory {
    /// Creates `path` if it is absent, locks it, and checks that its files have `format`.
    pub fn open(path: &Path, format: Format) -> Result<Arc<Self>> {
        let handle = match lock_directory(path) {
            Ok(handle) => handle,
            Err(TryLockError::WouldBlock) => return Err(StoreError::Locked { path: path.into() }),
            Err(TryLockError::Error(error)) => return Err(error).add_context("open", path),
        };
        let (written_bytes, markers) = Default::default();
        let directory = Self { path: path.into(), handle, format, written_bytes, markers };
        directory.check_format()?;
        directory.sync()?;
        Ok(Arc::new(directory))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes.load(Ordering::Relaxed)
    }

    /// Returns the space that this process may still use on the directory's file system.
    pub fn get_free_bytes(&self) -> Result<u64> {
        #[cfg(test)]
        if let Some(free_bytes) = crate::tests::disk::get_free_bytes(&self.path) {
            return Ok(free_bytes);
        }
        let statistics = rustix::fs::fstatvfs(&self.handle).map_err(io::Error::from);
        let statistics = statistics.add_context("inspect", &self.path)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    pub fn get_file_path(&self, number: u32, extension: &str) -> PathBuf {
        self.path.join(format!("{number:010}.{extension}"))
    }

    /// Returns the number and the length of each file with `extension`, in ascending order.
    pub fn list_files(&self, extension: &str) -> Result<Vec<(u32, u64)>> {
        let mut files = Vec::new();
        for (number, path) in self.list_numbered_paths()? {
            if path.extension() == Some(extension.as_ref()) {
                files.push((number, path.metadata().add_context("inspect", &path)?.len()));
            }
        }
        files.sort_unstable();
        Ok(files)
    }

    fn list_numbered_paths(&self) -> Result<Vec<(u32, PathBuf)>> {
        let parse_number = |path: &Path| {
            let number = path.file_stem()?.to_str()?.parse().ok()?;
            (path == self.get_file_path(number, path.extension()?.to_str()?)).then_some(number)
        };
        let mut paths = Vec::new();
        for entry in fs::read_dir(&self.path).add_context("list", &self.path)? {
            let path = entry.add_context("list", &self.path)?.path();
            paths.extend(parse_number(&path).map(|number| (number, path)));
        }
        Ok(paths)
    }

    /// Calls [`read_with_retries`] on a numbered file.
    pub fn read_with_retries<T>(
        &self,
        number: u32,
        extension: &str,
        mut read_file: impl FnMut(&Path) -> io::Result<T>,
    ) -> Result<Option<T>> {
        let path = self.get_file_path(number, extension);
        read_with_retries(&path, || read_file(&path)).add_context("read", &path)
    }

    pub fn create_file(
        self: &Arc<Self>,
        number: u32,
        extension: &str,
        mode: WriteMode,
    ) -> Result<AppendFile> {
        let path = self.get_file_path(number, extension);
        let file = File::create_new(&path).add_context("create", &path)?;
        selex_filesystem::inherit_owner(&file, &path).add_context("create", &path)?;
        Ok(AppendFile { directory: self.clone(), path, file, mode, length: 0, synced_length: 0 })
    }

    pub fn remove_file(&self, number: u32, extension: &str) -> Result<()> {
        let path = self.get_file_path(number, extension);
        let file = File::options().write(true).open(&path);
        match fs::remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result.add_context("remove", &path)?,
        }
        // After a failure, closing the file frees its blocks at once.
        let _ = file.and_then(|file| self.truncate_removed_file(&file));
        Ok(())
    }

    /// Frees the blocks of `file` in steps, since one large discard delays the device's other writes.
    fn truncate_removed_file(&self, file: &File) -> io::Result<()> {
        let metadata = file.metadata()?;
        if metadata.nlink() > 0 || metadata.len() <= TRUNCATION_BYTES {
            return Ok(());
        }
        // Otherwise a power loss could undo the removal but not the truncation.
        sync_directory(&self.path)?;
        let step_count = metadata.len().div_ceil(TRUNCATION_BYTES);
        (1..step_count).rev().try_for_each(|index| file.set_len(index * TRUNCATION_BYTES))
    }

    fn sync(&self) -> Result<()> {
        sync_open_directory(&self.handle).add_context("sync", &self.path)
    }
}

/// Closing `handle` is not enough: a child process has a copy of it until it calls `exec`.
impl Drop for Directory {
    fn drop(&mut self) {
        let _ = self.handle.unlock();
    }
}

/// When appended bytes reach the device. In every mode, only a sync makes them durable.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteMode {
    /// All at once at the next sync, which delays the device's other writes.
    Buffered,
    /// In chunks of `WRITEBACK_BYTES`, one at a time, so that a sync of the agreement log waits for
    /// at most one (journal/incremental-writeback.md).
    Incremental,
    /// Like `Incremental`, and each written chunk leaves the page cache, so the next reuses its memory.
    Uncached,
}

pub(crate) struct AppendFile {
    directory: Arc<Directory>,
    path: PathBuf,
    file: File,
    mode: WriteMode,
    length: u64,
    synced_length: u64,
}

impl AppendFile {
    pub fn get_length(&self) -> u64 {
        self.length
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.write_all(bytes).add_context("write", &self.path)
    }

    /// Waits for the file's earlier writeback, and asks the kernel to start writing the rest.
    pub fn start_writeback(&self) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        {
            let descriptor = std::os::fd::AsRawFd::as_raw_fd(&self.file);
            let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE;
            #[allow(unsafe_code)]
            // SAFETY: the descriptor is open, and the call accesses no memory.
            if unsafe { libc::sync_file_range(descriptor, 0, 0, flags) } != 0 {
                // The kernel reports a failed writeback only once, so a later sync would succeed.
                let error = io::Error::last_os_error();
                if error.raw_os_error() != Some(libc::ENOSYS) {
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    /// Asks the kernel to drop the written pages before `end_offset` from its cache.
    pub fn evict_cached_pages(&self, end_offset: u64) {
        #[cfg(target_os = "linux")]
        if let length @ Some(_) = std::num::NonZero::new(end_offset) {
            // A failure only leaves the pages cached.
            let _ = rustix::fs::fadvise(&self.file, 0, length, rustix::fs::Advice::DontNeed);
        }
    }

    /// Makes the file's contents and its directory entry durable.
    pub fn sync(&mut self) -> Result<()> {
        if self.synced_length == self.length {
            return Ok(());
        }
        #[cfg(test)]
        crate::tests::disk::record_sync(&self.path, self.length).add_context("sync", &self.path)?;
        self.file.sync_data().add_context("sync", &self.path)?;
        verify_file_path(&self.file, &self.path).add_context("sync", &self.path)?;
        if self.synced_length == 0 {
            self.directory.verify_path()?;
            self.directory.sync()?;
        }
        self.synced_length = self.length;
        Ok(())
    }
}

impl Write for AppendFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let max_byte_count = match self.mode {
            WriteMode::Buffered => usize::MAX,
            _ => (WRITEBACK_BYTES - self.length % WRITEBACK_BYTES) as usize,
        };
        let bytes = &bytes[..bytes.len().min(max_byte_count)];
        #[cfg(test)]
        crate::tests::disk::consume_space(&self.file, bytes)?;
        self.file.write_all(bytes)?;
        self.length += bytes.len() as u64;
        self.directory.written_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        if bytes.len() == max_byte_count {
            self.start_writeback()?;
            if self.mode == WriteMode::Uncached {
                self.evict_cached_pages(self.length - WRITEBACK_BYTES);
            }
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

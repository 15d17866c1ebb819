//! Segment files in a directory, written by a dedicated thread with `O_DIRECT | O_DSYNC`.

use std::fs::{File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread::{self, JoinHandle};

use futures::future::BoxFuture;
use rustix::fs::OFlags;
use selex_filesystem::{lock_directory, read_durable_file, sync_directory};
use tokio::sync::oneshot;

use super::format::ALIGNMENT;
use super::{Disk, SEGMENT_BYTES, Segments, Write};
use crate::Error;

/// Preallocation writes this much at a time, so that it delays no vote for long.
const PREALLOCATION_CHUNK_BYTES: usize = 256 << 10;

type Job = (Write, oneshot::Sender<Result<(), Error>>);

pub struct FileDisk {
    directory: PathBuf,
    /// Present until the drop.
    writer: Option<(mpsc::Sender<Job>, JoinHandle<()>)>,
    /// Holds the directory's lock.
    _lock: File,
}

impl FileDisk {
    /// Creates `directory` if it is absent, and locks it.
    pub fn open(directory: &Path) -> Result<Self, Error> {
        let lock = lock_directory(directory).map_err(|error| match error {
            TryLockError::WouldBlock => Error::DirectoryLocked { path: directory.to_owned() },
            TryLockError::Error(cause) => describe_failure("open", directory)(cause),
        })?;
        let (sender, jobs) = mpsc::channel::<Job>();
        let mut writer = Writer { directory: directory.to_owned(), ..Writer::default() };
        let thread = thread::Builder::new()
            .name("agreement-log".to_owned())
            .spawn(move || {
                for (write, completion) in jobs {
                    let _ = completion.send(writer.write(&write));
                }
                let _ = writer.finish_preallocation();
            })
            .map_err(describe_failure("start the thread of", directory))?;
        Ok(Self { directory: directory.to_owned(), writer: Some((sender, thread)), _lock: lock })
    }
}

impl Segments for FileDisk {
    fn read_file(&mut self, file_index: usize) -> Result<Option<Vec<u8>>, Error> {
        let path = get_file_path(&self.directory, file_index);
        match read_durable_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some).map_err(describe_failure("read", &path)),
        }
    }
}

impl Disk for FileDisk {
    fn write(&mut self, write: Write) -> BoxFuture<'static, Result<(), Error>> {
        let (completion, result) = oneshot::channel();
        let (jobs, _) = self.writer.as_ref().expect("the writer is present until the drop");
        jobs.send((write, completion)).expect("the log thread runs until the drop");
        Box::pin(async { result.await.expect("the log thread answers every write") })
    }
}

/// Waits for the write in progress, so that the lock outlasts it.
impl Drop for FileDisk {
    fn drop(&mut self) {
        if let Some((jobs, thread)) = self.writer.take() {
            drop(jobs);
            let _ = thread.join();
        }
    }
}

#[derive(Default)]
struct Writer {
    directory: PathBuf,
    /// The file of the latest write, and its index.
    current: Option<(usize, File)>,
    /// The files below this index exist, or are being preallocated.
    file_count: usize,
    preallocation: Option<JoinHandle<Result<(), Error>>>,
    buffer: Vec<u8>,
}

impl Writer {
    fn write(&mut self, write: &Write) -> Result<(), Error> {
        let path = get_file_path(&self.directory, write.file_index);
        self.start_preallocation(write.file_count)?;
        let file = match self.current.take() {
            Some((index, file)) if index == write.file_index => file,
            _ => {
                self.finish_preallocation()?;
                open_file(&path, OFlags::DSYNC).map_err(describe_failure("open", &path))?
            }
        };
        let aligned = get_aligned_slice(&mut self.buffer, write.bytes.len());
        aligned.copy_from_slice(&write.bytes);
        file.write_all_at(aligned, write.offset as u64)
            .map_err(describe_failure("write", &path))?;
        self.current = Some((write.file_index, file));
        Ok(())
    }

    fn start_preallocation(&mut self, file_count: usize) -> Result<(), Error> {
        if file_count <= self.file_count {
            return Ok(());
        }
        self.finish_preallocation()?;
        let mut indices = std::mem::replace(&mut self.file_count, file_count)..file_count;
        let directory = self.directory.clone();
        let preallocate = move || {
            indices.try_for_each(|index| {
                let path = get_file_path(&directory, index);
                preallocate_file(&path).map_err(describe_failure("preallocate", &path))
            })?;
            sync_directory(&directory).map_err(describe_failure("sync", &directory))
        };
        let thread = thread::Builder::new().name("agreement-zero".to_owned()).spawn(preallocate);
        let thread = thread.map_err(describe_failure("extend", &self.directory))?;
        self.preallocation = Some(thread);
        Ok(())
    }

    fn finish_preallocation(&mut self) -> Result<(), Error> {
        let Some(thread) = self.preallocation.take() else { return Ok(()) };
        thread.join().expect("preallocation does not panic")
    }
}

/// Creates a file of zeros, unless it exists. `fallocate` would not do: the first write to each of
/// its blocks still commits the file system's journal.
fn preallocate_file(path: &Path) -> io::Result<()> {
    if path.try_exists()? {
        return Ok(());
    }
    let file = open_file(path, OFlags::CREATE)?;
    let mut buffer = Vec::new();
    let zeros = get_aligned_slice(&mut buffer, PREALLOCATION_CHUNK_BYTES);
    for offset in (0..SEGMENT_BYTES).step_by(PREALLOCATION_CHUNK_BYTES) {
        file.write_all_at(zeros, offset as u64)?;
    }
    file.sync_all()
}

/// Opens a file for writing, with `O_DIRECT` if its file system supports that.
fn open_file(path: &Path, flags: OFlags) -> io::Result<File> {
    let open =
        |flags: OFlags| OpenOptions::new().write(true).custom_flags(flags.bits() as i32).open(path);
    match open(flags | OFlags::DIRECT) {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => open(flags),
        result => result,
    }
}

fn get_aligned_slice(buffer: &mut Vec<u8>, length: usize) -> &mut [u8] {
    buffer.resize(buffer.len().max(length + ALIGNMENT), 0);
    let start = buffer.as_ptr().align_offset(ALIGNMENT);
    &mut buffer[start..start + length]
}

fn get_file_path(directory: &Path, file_index: usize) -> PathBuf {
    directory.join(format!("segment-{file_index}"))
}

fn describe_failure(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::Disk { operation, path: path.to_owned(), cause }
}

//! Segment files in a directory, written by a dedicated thread with `O_DIRECT | O_DSYNC`.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread::{self, JoinHandle};

use futures::future::BoxFuture;
use rustix::fs::OFlags;
use selex_filesystem::{
    get_aligned_slice, lock_directory, open_direct, read_durable_file, sync_directory,
    verify_file_path,
};
use tokio::sync::oneshot;

use super::{Disk, LogScrubber, SEGMENT_BYTES, Segments, Write};
use crate::Error;

/// Preallocation writes this much at a time, so that it delays no vote for long.
const PREALLOCATION_CHUNK_BYTES: usize = 256 << 10;

type Job = (Write, oneshot::Sender<Result<(), Error>>);

pub struct FileDisk {
    directory: PathBuf,
    scrubber: LogScrubber,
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
        renumber_files(directory).map_err(describe_failure("list the segments in", directory))?;
        let (sender, jobs) = mpsc::channel::<Job>();
        let scrubber = LogScrubber::default();
        let mut writer = Writer {
            directory: directory.to_owned(),
            scrubber: scrubber.clone(),
            ..Writer::default()
        };
        let thread = thread::Builder::new()
            .name("agreement-log".to_owned())
            .spawn(move || {
                for (write, completion) in jobs {
                    let _ = completion.send(writer.write(&write));
                }
                let _ = writer.finish_preallocation();
            })
            .map_err(describe_failure("start the thread of", directory))?;
        Ok(Self {
            directory: directory.to_owned(),
            scrubber,
            writer: Some((sender, thread)),
            _lock: lock,
        })
    }

    pub fn get_scrubber(&self) -> LogScrubber {
        self.scrubber.clone()
    }
}

/// Closes the gaps that missing files have left in the numbering. The replay would stop at a gap,
/// and a later start would take a segment after it for the newest. A file's number has no meaning.
fn renumber_files(directory: &Path) -> io::Result<()> {
    let parse_index = |path: PathBuf| {
        let index = path.to_string_lossy().rsplit('-').next()?.parse().ok()?;
        (path == get_file_path(directory, index)).then_some(index)
    };
    let mut indices = Vec::new();
    for entry in fs::read_dir(directory)? {
        indices.extend(parse_index(entry?.path()));
    }
    indices.sort_unstable();
    for (new_index, old_index) in indices.into_iter().enumerate().filter(|(new, old)| new != old) {
        let [old, new] = [old_index, new_index].map(|index| get_file_path(directory, index));
        tracing::warn!(
            "a file of the log is missing; renaming {} to {}",
            old.display(),
            new.display()
        );
        fs::rename(old, new)?;
    }
    sync_directory(directory)
}

impl Segments for FileDisk {
    fn read_file(&mut self, file_index: usize) -> Result<Option<Vec<u8>>, Error> {
        let path = get_file_path(&self.directory, file_index);
        match read_durable_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(describe_failure("read", &path)(error)),
            Ok(bytes) => {
                self.scrubber.record_replay(&path, &bytes);
                Ok(Some(bytes))
            }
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
    scrubber: LogScrubber,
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
                self.replace_unreadable_files(&[write.file_index])?;
                open_file(&path, OFlags::DSYNC).map_err(describe_failure("open", &path))?
            }
        };
        let aligned = get_aligned_slice(&mut self.buffer, write.bytes.len());
        aligned.copy_from_slice(&write.bytes);
        if write.offset == 0 {
            self.scrubber.record_empty_file(&path);
        }
        file.write_all_at(aligned, write.offset as u64)
            .and_then(|()| verify_file_path(&file, &path))
            .map_err(describe_failure("write", &path))?;
        self.scrubber.record_write(&path, write);
        self.current = Some((write.file_index, file));
        self.replace_unreadable_files(&write.free_file_indices)
    }

    /// Replaces those of `free_indices` that a scrub could not read with empty files.
    fn replace_unreadable_files(&mut self, free_indices: &[usize]) -> Result<(), Error> {
        if !self.scrubber.has_unreadable_files() {
            return Ok(());
        }
        for &index in free_indices {
            let path = get_file_path(&self.directory, index);
            if self.scrubber.is_unreadable(&path) {
                self.finish_preallocation()?;
                self.scrubber.record_empty_file(&path);
                replace_file(&path)
                    .and_then(|()| sync_directory(&self.directory))
                    .map_err(describe_failure("replace", &path))?;
                self.scrubber.record_replacement(&path);
            }
        }
        Ok(())
    }

    fn start_preallocation(&mut self, file_count: usize) -> Result<(), Error> {
        if file_count <= self.file_count {
            return Ok(());
        }
        self.finish_preallocation()?;
        let mut indices = std::mem::replace(&mut self.file_count, file_count)..file_count;
        let (directory, scrubber) = (self.directory.clone(), self.scrubber.clone());
        let preallocate = move || {
            indices.try_for_each(|index| {
                let path = get_file_path(&directory, index);
                if !path.try_exists().map_err(describe_failure("preallocate", &path))? {
                    preallocate_file(&path).map_err(describe_failure("preallocate", &path))?;
                    scrubber.record_empty_file(&path);
                }
                Ok::<_, Error>(())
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

fn replace_file(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => preallocate_file(path),
    }
}

/// Creates a file of zeros. `fallocate` would not do: the first write to each of
/// its blocks still commits the file system's journal.
fn preallocate_file(path: &Path) -> io::Result<()> {
    let file = open_file(path, OFlags::CREATE)?;
    selex_filesystem::inherit_owner(&file, path)?;
    let mut buffer = Vec::new();
    let zeros = get_aligned_slice(&mut buffer, PREALLOCATION_CHUNK_BYTES);
    for offset in (0..SEGMENT_BYTES).step_by(PREALLOCATION_CHUNK_BYTES) {
        file.write_all_at(zeros, offset as u64)?;
    }
    file.sync_all()
}

fn open_file(path: &Path, flags: OFlags) -> io::Result<File> {
    open_direct(path, File::options().write(true), flags)
}

fn get_file_path(directory: &Path, file_index: usize) -> PathBuf {
    directory.join(format!("segment-{file_index}"))
}

fn describe_failure(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::Disk { operation, path: path.to_owned(), cause }
}

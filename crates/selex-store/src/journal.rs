//! A log of checksummed frames that is compacted incrementally.
//!
//! Later frames supersede earlier ones. When the log has grown to twice its live size, a *rewrite*
//! begins in a new file: the owner adds a part of its live state to each frame, and once it has
//! added all of it, the older files are removed.

use std::ops::Range;
use std::sync::Arc;

use borsh::BorshSerialize;
use bytes::Bytes;
use rayon::ThreadPoolBuilder;

use crate::directory::{AppendFile, Directory, WriteMode};
use crate::error::{IoContext, Result};
use crate::frame::{HEADER_BYTES, append_frame, load_file, verify_frames};

const EXTENSION: &str = "journal";
/// The least growth that starts a rewrite, and the least that a frame adds to one.
const MIN_REWRITE_BYTES: u64 = if cfg!(test) { 1 << 10 } else { 256 << 10 };
/// Bytes rewritten per byte of changes. It bounds the log's growth during a rewrite.
const REWRITE_RATE: u64 = 2;
/// A [`FrameRange`] of this length gets no further frames.
const RANGE_BYTES: u64 = if cfg!(test) { 1 << 10 } else { 512 << 10 };
/// A replay has one thread for each such part of the journal, up to one per core.
const REPLAY_BYTES_PER_THREAD: u64 = 8 << 20;

/// Consecutive frames that the next replay needs.
#[derive(Clone, Debug)]
pub(crate) struct FrameRange {
    file_number: u32,
    offsets: Range<u64>,
}

impl FrameRange {
    pub fn get_byte_count(&self) -> u64 {
        self.offsets.end - self.offsets.start
    }

    /// Returns whether the device has the frames. It may also be false after a rewrite.
    pub fn verify_frames(&self, directory: &Directory) -> Result<bool> {
        let is_intact = directory.read_with_retries(self.file_number, EXTENSION, |path| {
            verify_frames(path, &self.offsets)
        })?;
        Ok(is_intact == Some(true))
    }
}

fn record_frame(ranges: &mut Vec<FrameRange>, file_number: u32, offsets: Range<u64>) {
    match ranges.last_mut() {
        Some(last)
            if (last.file_number, last.offsets.end) == (file_number, offsets.start)
                && last.get_byte_count() < RANGE_BYTES =>
        {
            last.offsets.end = offsets.end
        }
        _ => ranges.push(FrameRange { file_number, offsets }),
    }
}

pub(crate) struct Journal {
    directory: Arc<Directory>,
    /// The number and the length of each file, oldest first.
    files: Vec<(u32, u64)>,
    /// The frames that were replayed or appended, oldest first.
    ranges: Vec<FrameRange>,
    active_file: Option<AppendFile>,
    /// During a rewrite, how many of `files` it replaces.
    replaced_file_count: Option<usize>,
}

impl Journal {
    pub fn open(directory: Arc<Directory>) -> Result<Self> {
        let files = directory.list_files(EXTENSION)?;
        Ok(Self {
            directory,
            files,
            ranges: Vec::new(),
            active_file: None,
            replaced_file_count: None,
        })
    }

    /// Calls `replay` with the payloads of the intact frames, oldest first, and the number of frames
    /// that were incomplete or damaged.
    ///
    /// It runs in a thread pool that ends afterwards, since the allocator would not reuse the freed
    /// memory of idle threads.
    pub fn replay_frames<T: Send>(
        &mut self,
        replay: impl FnOnce(Vec<Bytes>, usize) -> T + Send,
    ) -> Result<T> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let thread_count = 1 + (self.get_byte_count() / REPLAY_BYTES_PER_THREAD) as usize;
        let pool = ThreadPoolBuilder::new().num_threads(thread_count.min(core_count)).build();
        let pool =
            pool.map_err(std::io::Error::other).add_context("read", self.directory.path())?;
        self.ranges.clear();
        let (mut payloads, mut skipped_count) = (Vec::new(), 0);
        for &(number, length) in &self.files {
            let path = self.directory.get_file_path(number, EXTENSION);
            skipped_count += load_file(&pool, &path, length, |offset, payload| {
                let end = offset + (HEADER_BYTES + payload.len()) as u64;
                record_frame(&mut self.ranges, number, offset..end);
                payloads.push(payload);
            })?;
        }
        Ok(pool.install(|| replay(payloads, skipped_count)))
    }

    pub fn list_ranges(&self) -> Vec<FrameRange> {
        self.ranges.clone()
    }

    /// Returns whether `range`, whose verification failed, is still a part of the journal. The owner
    /// must then rewrite the journal.
    pub fn confirm_damage(&self, range: &FrameRange) -> bool {
        let is_damaged = self.files.iter().any(|&(number, _)| number == range.file_number);
        if is_damaged {
            let path = self.directory.get_file_path(range.file_number, EXTENSION);
            tracing::warn!("{} is damaged; rewriting the journal from memory", path.display());
        }
        is_damaged
    }

    pub fn is_rewriting(&self) -> bool {
        self.replaced_file_count.is_some()
    }

    pub fn get_byte_count(&self) -> u64 {
        self.files.iter().map(|(_, length)| length).sum()
    }

    /// Appends one frame, atomically and durably.
    pub fn append_frame(&mut self, payload: &impl BorshSerialize) -> Result<()> {
        let file = match &mut self.active_file {
            Some(file) => file,
            None => {
                let number = self.files.last().map_or(0, |(number, _)| number + 1);
                let file = self.directory.create_file(number, EXTENSION, WriteMode::Uncached)?;
                self.files.push((number, 0));
                self.active_file.insert(file)
            }
        };
        let frame_bytes = append_frame(file, payload)?;
        file.sync()?;
        let (number, length) = self.files.last_mut().expect("the active file is listed");
        record_frame(&mut self.ranges, *number, *length..*length + frame_bytes);
        *length += frame_bytes;
        Ok(())
    }

    /// Returns how many bytes of live state the next frame should add to its `change_bytes`, if a
    /// rewrite is in progress or due. The whole state takes `live_bytes`.
    pub fn plan_rewrite(&mut self, live_bytes: u64, change_bytes: u64) -> Option<u64> {
        if self.replaced_file_count.is_none() {
            if self.get_byte_count() < 2 * live_bytes + MIN_REWRITE_BYTES {
                return None;
            }
            self.begin_rewrite();
        }
        Some(MIN_REWRITE_BYTES.max(REWRITE_RATE * change_bytes))
    }

    pub fn begin_rewrite(&mut self) {
        self.active_file = None;
        self.replaced_file_count = Some(self.files.len());
    }

    /// Removes the files from before the rewrite, all of whose frames have been appended.
    pub fn finish_rewrite(&mut self) -> Result<()> {
        let mut replaced = self.files.drain(..self.replaced_file_count.take().unwrap_or(0));
        replaced.try_for_each(|(number, _)| {
            self.ranges.retain(|range| range.file_number != number);
            self.directory.remove_file(number, EXTENSION)
        })
    }
}

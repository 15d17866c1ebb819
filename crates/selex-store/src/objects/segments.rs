//! Segments: append-only files of raw pages. The index says where each page is.

use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::io::{self, IoSliceMut, Read};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};
use rustix::io::{ReadWriteFlags, preadv2};
use selex_filesystem::DeviceReader;
use selex_types::limits::PAGE_BYTES;

use super::pacing::WritePacer;
use crate::directory::{AppendFile, Directory, WriteMode};
use crate::error::{IoContext, Result};

pub(super) const EXTENSION: &str = "pages";
pub(super) const SEGMENT_BYTES: u32 = if cfg!(test) { 64 << 10 } else { 32 << 20 };
const WRITE_BUFFER_BYTES: usize = 1 << 20;
const MAX_UNSYNCED_SEGMENT_COUNT: usize = 8;
/// Reading across a gap of this size, such as a page that a later version replaced, is cheaper than
/// another request to the device.
const MAX_GAP_BYTES: u64 = 2 * PAGE_BYTES as u64;
const MAX_OPEN_SEGMENT_COUNT: usize = 2048;

/// A segment's file number. Numbers that the index may refer to are never reused.
pub(super) type SegmentId = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Extent {
    pub segment: SegmentId,
    pub offset: u32,
    pub length: u16,
}

impl Extent {
    pub fn get_end(self) -> u64 {
        u64::from(self.offset) + u64::from(self.length)
    }
}

pub(super) struct SegmentWriter {
    directory: Arc<Directory>,
    active_segment: SegmentId,
    /// The length of the active segment, including `buffer`.
    active_length: u32,
    /// Created by the first flush, so that a store opens on a full disk.
    active_file: Option<AppendFile>,
    buffer: Vec<u8>,
    /// Full segments that are not yet durable, oldest first.
    unsynced_files: VecDeque<AppendFile>,
    pacer: WritePacer,
    pub write_mode: WriteMode,
    /// Whether each full segment leaves the page cache once the next one is full.
    pub evicts_full_segments: bool,
}

impl SegmentWriter {
    pub fn new(directory: Arc<Directory>, active_segment: SegmentId) -> Self {
        let (buffer, unsynced_files) = Default::default();
        Self {
            directory,
            active_segment,
            active_length: 0,
            active_file: None,
            buffer,
            unsynced_files,
            pacer: WritePacer::new(Instant::now()),
            write_mode: WriteMode::Incremental,
            evicts_full_segments: false,
        }
    }

    pub fn active_segment(&self) -> SegmentId {
        self.active_segment
    }

    /// Appends one page, which is readable after the next flush.
    pub fn append_page(&mut self, page: &[u8]) -> Result<Extent> {
        let length = u16::try_from(page.len()).expect("a page has at most PAGE_BYTES bytes");
        if self.active_length + u32::from(length) > SEGMENT_BYTES {
            self.seal_segment()?;
        } else if self.buffer.len() >= WRITE_BUFFER_BYTES {
            self.flush()?;
        }
        let extent = Extent { segment: self.active_segment, offset: self.active_length, length };
        self.buffer.extend_from_slice(page);
        self.pacer.record_bytes(page.len());
        self.active_length += u32::from(length);
        Ok(extent)
    }

    pub fn flush(&mut self) -> Result<()> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        let file = match &mut self.active_file {
            Some(file) => file,
            empty => empty.insert(self.directory.create_file(
                self.active_segment,
                EXTENSION,
                self.write_mode,
            )?),
        };
        file.append(&self.buffer)?;
        self.buffer.clear();
        Ok(())
    }

    /// Syncs each full chunk of pages, and sleeps as long as the rate limit requires.
    pub fn pace_writes(&mut self) -> Result<()> {
        if self.pacer.is_chunk_full() {
            self.sync()?;
            std::thread::sleep(self.pacer.finish_chunk(Instant::now()));
        }
        Ok(())
    }

    pub fn sync(&mut self) -> Result<()> {
        self.flush()?;
        self.unsynced_files.drain(..).try_for_each(|mut file| file.sync())?;
        self.active_file.as_mut().map_or(Ok(()), AppendFile::sync)
    }

    /// Continues in a new segment.
    pub fn seal_segment(&mut self) -> Result<()> {
        self.flush()?;
        if let Some(file) = self.active_file.take() {
            file.start_writeback().add_context("write", file.path())?;
            self.unsynced_files.push_back(file);
        }
        (self.active_segment, self.active_length) = (self.active_segment + 1, 0);
        let max_count = if self.evicts_full_segments { 1 } else { MAX_UNSYNCED_SEGMENT_COUNT };
        let excess_count = self.unsynced_files.len().saturating_sub(max_count);
        for mut file in self.unsynced_files.drain(..excess_count) {
            file.sync()?;
            if self.evicts_full_segments {
                file.evict_cached_pages(file.get_length());
            }
        }
        Ok(())
    }
}

/// Reads pages through a bounded cache of open files.
pub(super) struct SegmentReader {
    directory: Arc<Directory>,
    open_files: Mutex<HashMap<SegmentId, Arc<File>>>,
    max_open_count: usize,
}

impl SegmentReader {
    pub fn new(directory: Arc<Directory>) -> Self {
        let max_open_count = selex_filesystem::limit_by_open_files(MAX_OPEN_SEGMENT_COUNT, 8);
        Self { directory, open_files: Mutex::default(), max_open_count }
    }

    /// Returns the bytes at each of `extents`, with one call for each run of neighbors. An unreadable
    /// page is empty, and so are those after it on disk, since each failure takes long.
    /// Each page has its own allocation, since versions share pages one by one.
    pub fn read_pages(&self, extents: &[Extent]) -> Result<Vec<Vec<u8>>> {
        let mut pages = vec![Vec::new(); extents.len()];
        for run in sort_extents(extents).chunk_by(are_neighbors) {
            let file = self.open_segment(run[0].1.segment);
            if !file.is_ok_and(|file| read_run(&file, run, ReadWriteFlags::empty(), &mut pages)) {
                // Single reads tell where the failure begins.
                run.iter().for_each(|&(index, _)| pages[index].clear());
                for &(index, extent) in run {
                    let Some(bytes) = self.read_page(extent)? else { return Ok(pages) };
                    pages[index] = bytes;
                }
            }
        }
        Ok(pages)
    }

    /// Returns the bytes at each of `extents`, if all are in the page cache and their files are open.
    pub fn read_cached_pages(&self, extents: &[Extent]) -> Option<Vec<Vec<u8>>> {
        let mut pages = vec![Vec::new(); extents.len()];
        let is_complete = sort_extents(extents).chunk_by(are_neighbors).all(|run| {
            let file = self.find_open_segment(run[0].1.segment);
            file.is_some_and(|file| read_run(&file, run, ReadWriteFlags::NOWAIT, &mut pages))
        });
        is_complete.then_some(pages)
    }

    /// Returns the bytes at `extent`, if they are in the page cache.
    pub fn read_cached_page(&self, extent: Extent) -> Option<Vec<u8>> {
        let (file, mut bytes) =
            (self.open_segment(extent.segment).ok()?, vec![0; extent.length.into()]);
        let buffers = &mut [IoSliceMut::new(&mut bytes)];
        let byte_count = preadv2(&file, buffers, extent.offset.into(), ReadWriteFlags::NOWAIT);
        (byte_count == Ok(bytes.len())).then_some(bytes)
    }

    /// Returns the bytes at `extent`, or `None` if they are missing or the device cannot read them.
    pub fn read_page(&self, extent: Extent) -> Result<Option<Vec<u8>>> {
        self.directory.read_with_retries(extent.segment, EXTENSION, |_| {
            let mut bytes = vec![0; extent.length.into()];
            self.open_segment(extent.segment)?.read_exact_at(&mut bytes, extent.offset.into())?;
            Ok(bytes)
        })
    }

    /// Like [`Self::read_pages`], but returns what a process would read after a reboot: it opens each
    /// file by its path, and bypasses the page cache.
    pub fn read_device_pages(&self, extents: &[Extent]) -> Result<Vec<Vec<u8>>> {
        let mut pages = vec![Vec::new(); extents.len()];
        for run in sort_extents(extents).chunk_by(are_neighbors) {
            let (first, last) = (run[0].1, run[run.len() - 1].1);
            let mut bytes = vec![0; (last.get_end() - u64::from(first.offset)) as usize];
            let result = self.directory.read_with_retries(first.segment, EXTENSION, |path| {
                DeviceReader::open(path, first.offset.into())?.read_exact(&mut bytes)
            });
            let Some(()) = result? else { break };
            for &(index, extent) in run {
                let start = (extent.offset - first.offset) as usize;
                pages[index] = bytes[start..][..extent.length.into()].to_vec();
            }
        }
        Ok(pages)
    }

    /// Returns whether the file of `extent` is known to be removed, or truncated before its end.
    pub fn is_page_missing(&self, extent: Extent) -> bool {
        match self.directory.get_file_path(extent.segment, EXTENSION).metadata() {
            Ok(metadata) => metadata.len() < extent.get_end(),
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        }
    }

    pub fn remove_segment(&self, segment: SegmentId) -> Result<()> {
        self.directory.remove_file(segment, EXTENSION)?;
        // Closing the last handle frees the file's blocks, which is too slow to do under the lock.
        let file = self.open_files.lock().remove(&segment);
        drop(file);
        Ok(())
    }

    fn find_open_segment(&self, segment: SegmentId) -> Option<Arc<File>> {
        self.open_files.try_lock()?.get(&segment).cloned()
    }

    fn open_segment(&self, segment: SegmentId) -> io::Result<Arc<File>> {
        #[cfg(test)]
        crate::tests::disk::inject_read_error(&self.directory.get_file_path(segment, EXTENSION))?;
        let mut open_files = self.open_files.lock();
        if let Some(file) = open_files.get(&segment) {
            return Ok(file.clone());
        }
        if open_files.len() >= self.max_open_count {
            open_files.extract_if(|_, _| true).next();
        }
        let file = Arc::new(File::open(self.directory.get_file_path(segment, EXTENSION))?);
        // The bytes after an object belong to an unrelated one, so readahead only wastes bandwidth.
        fadvise(&file, 0, None, Advice::Random)?;
        open_files.insert(segment, file.clone());
        Ok(file)
    }
}

/// Returns `extents` in their order on disk, each with its index.
fn sort_extents(extents: &[Extent]) -> Vec<(usize, Extent)> {
    let mut sorted = Vec::from_iter(extents.iter().copied().enumerate());
    sorted.sort_unstable_by_key(|(_, extent)| (extent.segment, extent.offset));
    sorted
}

fn are_neighbors((_, left): &(usize, Extent), (_, right): &(usize, Extent)) -> bool {
    let gap_bytes = u64::from(right.offset).checked_sub(left.get_end());
    left.segment == right.segment && gap_bytes.is_some_and(|gap| gap <= MAX_GAP_BYTES)
}

/// Reads each extent of `run` into `pages` at its index. Returns whether one call read all of them.
fn read_run(
    file: &File,
    run: &[(usize, Extent)],
    flags: ReadWriteFlags,
    pages: &mut [Vec<u8>],
) -> bool {
    let start = u64::from(run[0].1.offset);
    let (mut buffers, mut end) = (Vec::with_capacity(run.len()), start);
    for &(index, extent) in run {
        if u64::from(extent.offset) > end {
            buffers.push((None, vec![0; (u64::from(extent.offset) - end) as usize]));
        }
        buffers.push((Some(index), vec![0; extent.length.into()]));
        end = extent.get_end();
    }
    let mut slices: Vec<_> = buffers.iter_mut().map(|(_, bytes)| IoSliceMut::new(bytes)).collect();
    let byte_count = preadv2(file, &mut slices, start, flags);
    for (index, bytes) in buffers.into_iter().filter_map(|(index, bytes)| Some((index?, bytes))) {
        pages[index] = bytes;
    }
    byte_count == Ok((end - start) as usize)
}

//! The history's items, in segments with one frame per item.
//!
//! The store only appends, reads and removes. Its caller keeps the index, and decides what to
//! retain. A closed segment gets an index file, so that opening the store does not read it.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use selex_filesystem::DeviceReader;
use selex_types::{
    ClusterId, HistoryEntry, HistoryItem, HistoryLocation, HistoryWrite, HistoryWritten,
    StoredHistory, decode,
};

use crate::directory::{AppendFile, Directory, WriteMode};
use crate::error::{FailStop, Result};
use crate::fingerprints::FingerprintLog;
use crate::frame::{HEADER_BYTES, append_frame, extract_payload, replay_file};

const FORMAT: &str = "selex history store 1";
const SEGMENT_EXTENSION: &str = "history";
const INDEX_EXTENSION: &str = "index";
/// Keeps every offset within 32 bits.
const MAX_SEGMENT_BYTES: u32 = 1 << 30;

/// A replica's history on disk.
pub struct HistoryStore {
    directory: Arc<Directory>,
    writer: Mutex<FailStop<Writer>>,
}

struct Writer {
    directory: Arc<Directory>,
    fingerprint_log: FingerprintLog,
    next_segment: u32,
    /// One for each list of items in a [`HistoryWrite`].
    active_segments: [Option<ActiveSegment>; 3],
}

struct ActiveSegment {
    number: u32,
    file: AppendFile,
    entries: Vec<HistoryEntry>,
}

impl HistoryStore {
    /// Opens and locks the store in `directory`, which is created if it is absent.
    pub fn open(directory: &Path) -> Result<(Self, StoredHistory)> {
        let directory = Directory::open(directory, FORMAT)?;
        let segments = directory.list_files(SEGMENT_EXTENSION)?;
        let mut entries = Vec::new();
        for &(number, length) in &segments {
            let is_in_file = |entry: &HistoryEntry| {
                u64::from(entry.location.offset) + u64::from(entry.location.byte_count) <= length
            };
            let indexed =
                read_index(&directory, number).filter(|entries| entries.iter().all(is_in_file));
            entries.extend(indexed.map_or_else(|| rebuild_index(&directory, number, length), Ok)?);
        }
        // A power loss may have undone the removal of an index file, but not that of its segment.
        for (number, _) in directory.list_files(INDEX_EXTENSION)? {
            if segments.binary_search_by_key(&number, |&(number, _)| number).is_err() {
                directory.remove_file(number, INDEX_EXTENSION)?;
            }
        }
        let (fingerprint_log, fingerprints) = FingerprintLog::open(directory.clone())?;
        let stored =
            StoredHistory { entries, fingerprints, free_bytes: directory.get_free_bytes()? };
        let writer = Writer {
            fingerprint_log,
            directory: directory.clone(),
            next_segment: segments.last().map_or(0, |(number, _)| number + 1),
            active_segments: [None, None, None],
        };
        Ok((Self { directory, writer: Mutex::new(FailStop::new(writer)) }, stored))
    }

    /// Performs `write`. Its items are durable once this returns.
    pub fn write(&self, write: &HistoryWrite) -> Result<HistoryWritten> {
        let entries = self.writer.lock().apply_change(|writer| writer.write(write))?;
        Ok(HistoryWritten { entries, free_bytes: self.directory.get_free_bytes()? })
    }

    pub fn has_data(&self) -> Result<bool> {
        self.directory.has_data()
    }

    /// See [`crate::CheckpointStore::has_unbound_data`].
    pub fn has_unbound_data(&self) -> Result<bool> {
        self.directory.has_unbound_data()
    }

    /// Records that the store belongs to `cluster`. Fails if it has data of another cluster.
    pub fn bind_cluster(&self, cluster: ClusterId) -> Result<()> {
        self.directory.bind_cluster(cluster)
    }

    /// Fails if the store's directory was emptied, removed or replaced.
    pub fn verify_directory(&self) -> Result<()> {
        self.directory.verify_path()
    }

    /// Writes the store's damaged marker files again, and returns whether there was one.
    pub fn scrub_markers(&self) -> Result<bool> {
        self.directory.scrub_markers()
    }

    /// Returns the item at `location`, or `None` if it is damaged or has been removed. No later
    /// [`Self::open`] lists such an item.
    pub fn read_item(&self, location: HistoryLocation) -> Result<Option<HistoryItem>> {
        let offset = location.offset.into();
        self.decode_item(location, |path, frame| File::open(path)?.read_exact_at(frame, offset))
    }

    /// Like [`Self::read_item`], but reads the device instead of the page cache.
    pub fn scrub_item(&self, location: HistoryLocation) -> Result<Option<HistoryItem>> {
        let offset = location.offset.into();
        self.decode_item(location, |path, frame| {
            DeviceReader::open(path, offset)?.read_exact(frame)
        })
    }

    fn decode_item(
        &self,
        location: HistoryLocation,
        read_frame: impl Fn(&Path, &mut [u8]) -> io::Result<()>,
    ) -> Result<Option<HistoryItem>> {
        let mut frame = vec![0; location.byte_count as usize];
        let read_file = |path: &Path| read_frame(path, &mut frame);
        let result =
            self.directory.read_with_retries(location.segment, SEGMENT_EXTENSION, read_file)?;
        let item = result.and_then(|()| decode(extract_payload(&frame)?).ok());
        if item.is_none() {
            self.writer.lock().apply_change(|writer| writer.remove_entry(location))?;
        }
        Ok(item)
    }

    /// Returns the bytes written since the store was opened.
    pub fn get_written_bytes(&self) -> u64 {
        self.directory.get_written_bytes()
    }
}

impl Writer {
    fn write(&mut self, write: &HistoryWrite) -> Result<Vec<HistoryEntry>> {
        for &number in &write.removed_segments {
            for segment in &mut self.active_segments {
                segment.take_if(|segment| segment.number == number);
            }
            remove_segment(&self.directory, number)?;
        }
        self.fingerprint_log.append(&write.fingerprints, write.restart_sequence)?;
        let segment_bytes = write.segment_bytes.min(MAX_SEGMENT_BYTES).into();
        let mut entries = Vec::new();
        let item_lists = [&write.items, &write.fetched_items, &write.permanent_items];
        for (index, items) in item_lists.into_iter().enumerate() {
            let mut active = self.active_segments[index].take();
            for item in items {
                let mut segment = active.take().map_or_else(|| self.create_segment(), Ok)?;
                entries.push(segment.append_item(item)?);
                if segment.file.get_length() < segment_bytes {
                    active = Some(segment);
                } else {
                    segment.close(&self.directory)?;
                }
            }
            active.as_mut().map_or(Ok(()), |segment| segment.file.sync())?;
            self.active_segments[index] = active;
        }
        Ok(entries)
    }

    /// Removes a damaged item from its segment's index. Otherwise the next start would list it, and
    /// could prefer it to the copy that has replaced it.
    fn remove_entry(&mut self, location: HistoryLocation) -> Result<()> {
        let number = location.segment;
        // This closes an active segment, since a replay would end at a damaged header.
        let active = (self.active_segments.iter_mut())
            .find_map(|active| active.take_if(|segment| segment.number == number));
        let entries =
            active.map(|segment| segment.entries).or_else(|| read_index(&self.directory, number));
        let Some(mut entries) = entries else { return Ok(()) };
        if entries.extract_if(.., |entry| entry.location == location).count() > 0 {
            replace_index(&self.directory, number, &entries)?;
        }
        Ok(())
    }

    fn create_segment(&mut self) -> Result<ActiveSegment> {
        let number = self.next_segment;
        self.next_segment += 1;
        let file = self.directory.create_file(number, SEGMENT_EXTENSION, WriteMode::Uncached)?;
        Ok(ActiveSegment { number, file, entries: Vec::new() })
    }
}

impl ActiveSegment {
    fn append_item(&mut self, item: &HistoryItem) -> Result<HistoryEntry> {
        let offset = self.file.get_length();
        let payload_bytes = append_frame(&mut self.file, item)? as usize - HEADER_BYTES;
        let entry = create_entry(item, self.number, offset, payload_bytes);
        self.entries.push(entry);
        Ok(entry)
    }

    fn close(mut self, directory: &Arc<Directory>) -> Result<()> {
        self.file.sync()?;
        // Few records are read again, and the page cache is better spent on objects.
        self.file.evict_cached_pages(self.file.get_length());
        write_index(directory, self.number, &self.entries).map(drop)
    }
}

fn create_entry(
    item: &HistoryItem,
    segment: u32,
    offset: u64,
    payload_bytes: usize,
) -> HistoryEntry {
    let (offset, byte_count) = (offset as u32, (HEADER_BYTES + payload_bytes) as u32);
    let location = HistoryLocation { segment, offset, byte_count };
    HistoryEntry { summary: item.summarize(), location }
}

/// The file needs no sync: if it is lost or torn, the next start rebuilds it.
fn write_index(
    directory: &Arc<Directory>,
    number: u32,
    entries: &[HistoryEntry],
) -> Result<AppendFile> {
    let mut file = directory.create_file(number, INDEX_EXTENSION, WriteMode::Uncached)?;
    append_frame(&mut file, &entries).map(|_| file)
}

fn read_index(directory: &Directory, number: u32) -> Option<Vec<HistoryEntry>> {
    let frame = std::fs::read(directory.get_file_path(number, INDEX_EXTENSION)).ok()?;
    decode(extract_payload(&frame)?).ok().filter(|entries: &Vec<_>| !entries.is_empty())
}

/// Reads a segment that was not closed, was truncated, or whose index file is damaged.
fn rebuild_index(
    directory: &Arc<Directory>,
    number: u32,
    length: u64,
) -> Result<Vec<HistoryEntry>> {
    let mut entries = Vec::new();
    replay_file(&directory.get_file_path(number, SEGMENT_EXTENSION), length, |offset, payload| {
        let item = decode(payload).ok();
        entries.extend(item.map(|item| create_entry(&item, number, offset, payload.len())));
    })?;
    if entries.is_empty() {
        return remove_segment(directory, number).map(|()| entries);
    }
    replace_index(directory, number, &entries).map(|()| entries)
}

/// The new file is synced, so that a power loss cannot bring back the previous one.
fn replace_index(directory: &Arc<Directory>, number: u32, entries: &[HistoryEntry]) -> Result<()> {
    directory.remove_file(number, INDEX_EXTENSION)?;
    // The store must open on a full disk, since removing its segments is what frees space.
    if let Err(error) = write_index(directory, number, entries).and_then(|mut file| file.sync()) {
        tracing::warn!("{error}; the next start reads segment {number} again");
    }
    Ok(())
}

fn remove_segment(directory: &Directory, number: u32) -> Result<()> {
    directory.remove_file(number, INDEX_EXTENSION)?;
    directory.remove_file(number, SEGMENT_EXTENSION)
}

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
    OutcomeFingerprint, StoredHistory, decode,
};

use crate::directory::{AppendFile, Directory, Format, WriteMode};
use crate::error::{FailStop, IoContext, Result, StoreError};
use crate::fingerprints::FingerprintLog;
use crate::frame::{HEADER_BYTES, append_frame, extract_payload, replay_file};

const FORMAT: Format =
    Format { current: "selex history store 2", earlier: &["selex history store 1"] };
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
            entries.extend(match read_index(&directory, number) {
                Ok(Some(indexed)) if indexed.iter().all(is_in_file) => indexed,
                result => rebuild_index(&directory, number, length, result.err())?,
            });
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

    /// Returns the fingerprints of the store in `directory`. Unlike [`Self::open`], it repairs no index.
    pub fn read_fingerprints(directory: &Path) -> Result<Vec<OutcomeFingerprint>> {
        Ok(FingerprintLog::open(Directory::open(directory, FORMAT)?)?.1)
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

    /// Returns the item at `location`, or `None` if it is damaged, unreadable or removed. A later
    /// [`Self::open`] lists no damaged item, and an unreadable one before all that are written later.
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

    /// Returns whether the bytes at `location` are known to be wrong or missing. After any other read
    /// error, they may be intact.
    pub fn is_item_lost(&self, location: HistoryLocation) -> bool {
        let path = self.directory.get_file_path(location.segment, SEGMENT_EXTENSION);
        let mut frame = vec![0; location.byte_count as usize];
        let reader = DeviceReader::open(&path, location.offset.into());
        match reader.and_then(|mut reader| reader.read_exact(&mut frame)) {
            Ok(()) => extract_payload(&frame).is_none(),
            Err(error) => {
                matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
            }
        }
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
            self.writer.lock().apply_change(|writer| {
                writer.close_segments_through(location.segment)?;
                result.map_or(Ok(()), |()| writer.remove_entry(location))
            })?;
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

    /// Closes the active segments up to `number`, in which a read has failed. The next start then does
    /// not replay that segment, and prefers a replacement of the item, which is in a later one.
    fn close_segments_through(&mut self, number: u32) -> Result<()> {
        for active in &mut self.active_segments {
            // Each write has synced the segment.
            if let Some(segment) = active.take_if(|segment| segment.number <= number) {
                replace_index(&self.directory, segment.number, &segment.entries)?;
            }
        }
        Ok(())
    }

    /// Removes an item with wrong bytes from the index of its closed segment.
    fn remove_entry(&mut self, location: HistoryLocation) -> Result<()> {
        let number = location.segment;
        let Ok(Some(mut entries)) = read_index(&self.directory, number) else { return Ok(()) };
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

/// Returns `None` if the file is missing or damaged.
fn read_index(directory: &Directory, number: u32) -> Result<Option<Vec<HistoryEntry>>> {
    let path = directory.get_file_path(number, INDEX_EXTENSION);
    #[cfg(test)]
    crate::tests::disk::inject_read_error(&path).add_context("read", &path)?;
    let frame = match std::fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.add_context("read", &path)?,
    };
    let entries = extract_payload(&frame).and_then(|payload| decode(payload).ok());
    Ok(entries.filter(|entries: &Vec<_>| !entries.is_empty()))
}

/// Reads a segment that was not closed, was truncated, or whose index file is damaged or failed with
/// `index_error`. An unreadable index is replaced only if the whole segment is intact, since it may
/// list items after a damaged header.
fn rebuild_index(
    directory: &Arc<Directory>,
    number: u32,
    length: u64,
    index_error: Option<StoreError>,
) -> Result<Vec<HistoryEntry>> {
    let mut entries = Vec::new();
    let path = directory.get_file_path(number, SEGMENT_EXTENSION);
    let skipped_count = replay_file(&path, length, |offset, payload| {
        let item = decode(payload).ok();
        entries.extend(item.map(|item| create_entry(&item, number, offset, payload.len())));
    })?;
    if let Some(error) = index_error.filter(|_| skipped_count > 0) {
        return Err(error);
    }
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

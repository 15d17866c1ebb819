//! Every change to an object store. One thread at a time holds the writer, and it locks the index
//! for writing only between I/O operations.
//!
//! A sync has three steps, each durable before the next: the pages, the records that refer to
//! them, and the removal of the segments that no record refers to any more.

use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;

use selex_types::{BucketId, Digest, DiskSpace, Object, ObjectId, ObjectVersion, Page, Sequence};

use super::Shared;
use super::compaction::{Compaction, is_seal_due};
use super::index::Index;
use super::segments::{Extent, SegmentId, SegmentWriter};
use super::version::{
    PageList, StoredPage, StoredVersion, encode_addition, encode_pruning, encode_record,
};
use crate::diff::compute_page_diff;
use crate::directory::WriteMode;
use crate::error::Result;
use crate::frame::EncodedPayload;
use crate::journal::{FrameRange, Journal};

/// Bounds the memory for one frame, and the records that one damaged frame loses.
const MAX_FRAME_BYTES: usize = 8 << 20;
/// A diff has all changes since its base. Beyond the page's size divided by this, a new base costs
/// fewer bytes in the long run.
const DIFF_SIZE_DIVISOR: usize = 4;
/// A diff from a smaller base is not worth the base's read.
const MIN_DIFF_BASE_BYTES: u16 = 256;

/// The most versions whose pages are written with one system call.
const MAX_BATCH_LENGTH: usize = 64;

/// A page's digest, and the page unless a stored version is expected to have it.
pub(super) type NewPage<'a> = (Digest, Option<&'a Page>);

pub(super) struct NewVersion<Pages> {
    pub key: ObjectVersion,
    pub digest: Digest,
    pub pages: Pages,
    /// A stored page is reused only if a read returns the new page's bytes.
    pub verifies_stored_pages: bool,
}

pub(super) fn describe_version(
    key: ObjectVersion,
    object: &Object,
) -> NewVersion<impl Iterator<Item = NewPage<'_>>> {
    let pages = object.pages().iter().map(|page| (page.digest(), Some(page)));
    NewVersion { key, digest: object.digest(), pages, verifies_stored_pages: false }
}

/// Returns the last of `frames`, after it has added one if that is full.
fn select_frame(frames: &mut Vec<Vec<u8>>) -> &mut Vec<u8> {
    if frames.last().is_none_or(|last| last.len() >= MAX_FRAME_BYTES) {
        frames.push(Vec::new());
    }
    frames.last_mut().expect("there is a frame")
}

pub(super) struct Writer {
    shared: Arc<Shared>,
    segments: SegmentWriter,
    journal: Journal,
    /// Objects that need a record of all their versions. It may have duplicates.
    changed_objects: Vec<ObjectId>,
    /// The next frames, with a record for each other change since the last sync.
    pending_frames: Vec<Vec<u8>>,
    /// The newest version at the start. No addition rests on one up to it, since the next start may
    /// read other frames of earlier processes than this one did.
    inherited_sequence: Sequence,
    /// The last object that the journal's rewrite has covered.
    rewrite_cursor: Option<ObjectId>,
    compaction: Compaction,
    /// The durable record of a stored version may name other pages than the index does.
    has_unrecorded_moves: bool,
}

impl Writer {
    pub fn new(shared: Arc<Shared>, journal: Journal, next_segment: SegmentId) -> Self {
        let segments = SegmentWriter::new(shared.directory.clone(), next_segment);
        let inherited_sequence = shared.index.read().find_newest_sequence();
        let (changed_objects, pending_frames, rewrite_cursor, compaction) = Default::default();
        Self {
            shared,
            segments,
            journal,
            changed_objects,
            pending_frames,
            inherited_sequence,
            rewrite_cursor,
            compaction,
            has_unrecorded_moves: false,
        }
    }

    pub fn active_segment(&self) -> SegmentId {
        self.segments.active_segment()
    }

    pub fn set_write_mode(&mut self, mode: WriteMode) {
        self.segments.write_mode = mode;
    }

    pub fn bypass_page_cache(&mut self) {
        self.segments.evicts_full_segments = true;
    }

    /// Adds versions that concurrent readers may load on return. Their pages share system calls.
    /// Returns false for each one that lacks a page.
    pub fn write_versions<'a>(
        &mut self,
        versions: impl IntoIterator<Item = NewVersion<impl Iterator<Item = NewPage<'a>>>>,
    ) -> Result<Vec<bool>> {
        let (mut results, mut batch) = (Vec::new(), Vec::<(ObjectId, StoredVersion)>::new());
        for new in versions {
            let object = new.key.object;
            // A version shares pages with the earlier ones of its object, which the index must have.
            if batch.len() >= MAX_BATCH_LENGTH || batch.iter().any(|&(other, _)| other == object) {
                self.publish_versions(&mut batch)?;
            }
            let version = self.append_pages(new)?;
            results.push(version.is_some());
            batch.extend(version.map(|version| (object, version)));
            self.segments.pace_writes()?;
        }
        self.publish_versions(&mut batch)?;
        Ok(results)
    }

    fn publish_versions(&mut self, batch: &mut Vec<(ObjectId, StoredVersion)>) -> Result<()> {
        self.segments.flush()?;
        let shared = self.shared.clone();
        let index = &mut *shared.index.write();
        for (object, version) in batch.drain(..) {
            let key = ObjectVersion { object, version: version.sequence };
            if !index.get_versions(object).contains(&version) {
                self.record_version(index, object, version);
            }
            index.confirm_version(key);
        }
        Ok(())
    }

    /// Writes a version again that was removed for damage, without confirming it.
    pub fn restore_version(&mut self, key: ObjectVersion, object: &Object) -> Result<()> {
        let version = self.append_pages(describe_version(key, object))?;
        self.segments.flush()?;
        self.insert_version(key.object, version.expect("the object has all its pages"));
        Ok(())
    }

    /// Appends the pages that no stored version has. Returns `None` if one of them has no bytes.
    pub fn append_pages<'a>(
        &mut self,
        new: NewVersion<impl Iterator<Item = NewPage<'a>>>,
    ) -> Result<Option<StoredVersion>> {
        let NewVersion { key, digest, pages, verifies_stored_pages } = new;
        let new_pages: Vec<NewPage> = pages.collect();
        let mut stored_pages = self.find_stored_pages(key, &new_pages);
        if verifies_stored_pages {
            self.discard_damaged_pages(&new_pages, &mut stored_pages)?;
        }
        let mut pages = PageList::with_capacity(new_pages.len());
        for (page_index, ((_, page), stored)) in new_pages.into_iter().zip(stored_pages).enumerate()
        {
            pages.push(match (stored, page) {
                (Some(stored), _) => stored,
                (None, Some(page)) if verifies_stored_pages => self.append_page(page, None)?,
                (None, Some(page)) => {
                    self.append_page(page, self.find_base(key.object, page_index))?
                }
                (None, None) => return Ok(None),
            });
        }
        Ok(Some(StoredVersion { sequence: key.version, digest, pages }))
    }

    /// Appends `page`, or its diff from `base` if that is small. It never waits for a read of `base`.
    fn append_page(&mut self, page: &Page, base: Option<Extent>) -> Result<StoredPage> {
        let (digest, bytes) = (page.digest(), page.bytes());
        if let Some(extent) = base
            && let Some(base_bytes) = self.shared.reader.read_cached_page(extent)
            && let diff = compute_page_diff(&base_bytes, bytes)
            && diff.len() <= bytes.len() / DIFF_SIZE_DIVISOR
        {
            return Ok(StoredPage {
                digest,
                extent,
                diff: Some(self.segments.append_page(&diff)?),
            });
        }
        Ok(StoredPage { digest, extent: self.segments.append_page(bytes)?, diff: None })
    }

    /// Returns the whole page on which that of the newest stored version rests.
    fn find_base(&self, object: ObjectId, page_index: usize) -> Option<Extent> {
        let index = self.shared.index.read();
        let extent = index.get_versions(object).last()?.pages.get(page_index)?.extent;
        (extent.length >= MIN_DIFF_BASE_BYTES && !index.unreadable_pages.contains(extent))
            .then_some(extent)
    }

    /// Returns where each of `pages` is stored: in the version `key`, or else in the newest that has it.
    fn find_stored_pages(&self, key: ObjectVersion, pages: &[NewPage]) -> Vec<Option<StoredPage>> {
        let index = self.shared.index.read();
        let versions = index.get_versions(key.object);
        let same_version = versions.iter().find(|stored| stored.sequence == key.version);
        let find_page = |(page_index, &(digest, _)): (usize, &NewPage)| {
            let versions = same_version.into_iter().chain(versions.iter().rev());
            let mut candidates =
                versions.filter_map(|stored| stored.pages.get(page_index).copied());
            candidates.find(|stored| {
                stored.digest == digest
                    && !stored.iter_extents().any(|extent| index.unreadable_pages.contains(extent))
            })
        };
        pages.iter().enumerate().map(find_page).collect()
    }

    /// Sets each of `stored_pages` to `None` whose bytes differ from its page's. The versions that have
    /// such a page remain, so that a load or the scrubber reports them.
    fn discard_damaged_pages(
        &self,
        pages: &[NewPage],
        stored_pages: &mut [Option<StoredPage>],
    ) -> Result<()> {
        let extents = stored_pages.iter().flatten().flat_map(StoredPage::iter_extents);
        let contents = &mut self.shared.reader.read_pages(&Vec::from_iter(extents))?.into_iter();
        for (stored, (_, page)) in stored_pages.iter_mut().zip(pages) {
            stored.take_if(|stored| {
                let bytes = stored.assemble_bytes(contents);
                page.is_none_or(|page| page.bytes()[..] != bytes[..])
            });
        }
        Ok(())
    }

    pub fn insert_version(&mut self, object: ObjectId, version: StoredVersion) {
        self.record_version(&mut self.shared.clone().index.write(), object, version);
    }

    fn record_version(&mut self, index: &mut Index, object: ObjectId, version: StoredVersion) {
        match index.get_versions(object).last() {
            Some(base)
                if self.inherited_sequence < base.sequence && base.sequence < version.sequence =>
            {
                encode_addition(select_frame(&mut self.pending_frames), object, base, &version)
            }
            _ => self.changed_objects.push(object),
        }
        self.has_unrecorded_moves |= index.insert_version(object, version);
    }

    /// Removes the versions that match `predicate`, and returns the page bytes that this frees.
    pub fn remove_versions(
        &mut self,
        object: ObjectId,
        predicate: impl Fn(&StoredVersion) -> bool,
    ) -> u64 {
        let freed_bytes = self.shared.index.write().remove_versions(object, predicate);
        self.changed_objects.extend(freed_bytes.map(|_| object));
        freed_bytes.unwrap_or(0)
    }

    /// Removes the versions of an object before `key`, and returns the page bytes that this frees.
    pub fn prune_versions(&mut self, key: ObjectVersion) -> u64 {
        let is_older = |stored: &StoredVersion| stored.sequence < key.version;
        let mut index = self.shared.index.write();
        let Some(freed_bytes) = index.remove_versions(key.object, is_older) else { return 0 };
        match index.get_versions(key.object).first() {
            Some(oldest) => {
                encode_pruning(select_frame(&mut self.pending_frames), key.object, oldest.sequence)
            }
            None => self.changed_objects.push(key.object),
        }
        freed_bytes
    }

    /// Removes the versions up to `sequence` in `bucket`, and returns the page bytes that this frees.
    pub fn remove_bucket(&mut self, bucket: BucketId, sequence: Sequence) -> u64 {
        let objects = self.shared.index.read().list_bucket(bucket);
        let remove_covered =
            |object| self.remove_versions(object, |stored| stored.sequence <= sequence);
        objects.into_iter().map(remove_covered).sum()
    }

    /// Makes the garbage of the active segment collectable, if `space` requires that.
    pub fn seal_sparse_segment(&mut self, space: DiskSpace) -> Result<()> {
        if is_seal_due(&self.shared.index.read(), self.segments.active_segment(), space) {
            self.segments.seal_segment()?;
            // A later sync would fail if the file were removed first.
            self.segments.sync()?;
        }
        Ok(())
    }

    /// Moves about `budget` bytes of pages out of sparse segments. Returns the bytes moved.
    pub fn compact_segments(&mut self, budget: u64, space: DiskSpace) -> Result<u64> {
        let (mut moved, mut moved_bytes) = (Vec::new(), 0);
        while moved_bytes < budget {
            // The next segment is selected from an index that reflects all moves so far.
            if self.compaction.is_segment_finished() {
                self.publish_moves(&mut moved)?;
            }
            let active_segment = self.segments.active_segment();
            let source =
                self.compaction.select_object(&self.shared.index.read(), active_segment, space);
            let Some((object, segment)) = source else { break };
            let (versions, copied_bytes) = self.copy_pages(object, segment)?;
            moved.push((object, versions));
            self.segments.pace_writes()?;
            moved_bytes += copied_bytes;
        }
        self.publish_moves(&mut moved)?;
        Ok(moved_bytes)
    }

    /// Copies an object's pages out of `segment`. Returns its new versions and the bytes copied.
    /// An object with an unreadable page stays where it is.
    fn copy_pages(
        &mut self,
        object: ObjectId,
        segment: SegmentId,
    ) -> Result<(Vec<StoredVersion>, u64)> {
        let mut versions = self.shared.index.read().get_versions(object).to_vec();
        let mut copies = HashMap::new();
        let mut copied_bytes = 0;
        let pages = versions.iter_mut().flat_map(|version| &mut version.pages);
        let extents = pages.flat_map(|page| [&mut page.extent].into_iter().chain(&mut page.diff));
        for extent in extents.filter(|extent| extent.segment == segment) {
            if let Entry::Vacant(entry) = copies.entry(extent.offset) {
                let Some(bytes) = self.shared.reader.read_page(*extent)? else {
                    self.shared.index.write().unreadable_pages.insert(object, *extent);
                    self.shared.damaged_objects.lock().insert(object);
                    return Ok((Vec::new(), copied_bytes));
                };
                entry.insert(self.segments.append_page(&bytes)?);
                copied_bytes += bytes.len() as u64;
            }
            *extent = copies[&extent.offset];
        }
        Ok((versions, copied_bytes))
    }

    fn publish_moves(&mut self, moved: &mut Vec<(ObjectId, Vec<StoredVersion>)>) -> Result<()> {
        self.segments.flush()?;
        for (object, versions) in moved.drain(..) {
            versions.into_iter().for_each(|version| self.insert_version(object, version));
        }
        Ok(())
    }

    pub fn sync(&mut self) -> Result<()> {
        self.segments.sync()?;
        if !self.changed_objects.is_empty() || !self.pending_frames.is_empty() {
            self.append_records(0)?;
        }
        self.has_unrecorded_moves = false;
        self.remove_unused_segments()
    }

    /// Removes the segments that deletions have emptied, without a write, which a full disk would
    /// refuse. After a crash, opening the store leaves out the versions that were in them.
    pub fn remove_deleted_segments(&mut self) -> Result<()> {
        if self.has_unrecorded_moves { Ok(()) } else { self.remove_unused_segments() }
    }

    /// Removes the segments without live pages. No durable record of a stored version may refer to them.
    pub fn remove_unused_segments(&mut self) -> Result<()> {
        let active_segment = self.segments.active_segment();
        let unused = self.shared.index.write().take_unused_segments(active_segment);
        unused.into_iter().try_for_each(|segment| self.shared.reader.remove_segment(segment))
    }

    pub fn list_journal_ranges(&self) -> Vec<FrameRange> {
        self.journal.list_ranges()
    }

    /// Rewrites the whole journal from the index, if it still has the `damaged` range. Returns
    /// whether it did.
    pub fn repair_journal(&mut self, damaged: &FrameRange) -> Result<bool> {
        if !self.journal.confirm_damage(damaged) {
            return Ok(false);
        }
        self.segments.sync()?;
        self.journal.begin_rewrite();
        self.rewrite_cursor = None;
        while self.journal.is_rewriting() {
            self.append_records(MAX_FRAME_BYTES)?;
        }
        Ok(true)
    }

    /// Appends the records of the changed objects, and the next part of a rewrite, which has at least
    /// `min_rewrite_bytes`.
    fn append_records(&mut self, min_rewrite_bytes: usize) -> Result<()> {
        let index = self.shared.index.read();
        let mut objects = std::mem::take(&mut self.changed_objects);
        objects.sort_unstable();
        objects.dedup();
        // These come first, so that a record of all versions replaces what they say of its object.
        let mut frame = self.pending_frames.pop().unwrap_or_default();
        for full_frame in self.pending_frames.drain(..) {
            self.journal.append_frame(&EncodedPayload(&full_frame))?;
        }
        for object in objects {
            if frame.len() >= MAX_FRAME_BYTES {
                self.journal.append_frame(&EncodedPayload(&frame))?;
                frame.clear();
            }
            encode_record(&mut frame, object, index.get_versions(object));
        }
        let Some(budget) = self.journal.plan_rewrite(index.record_bytes(), frame.len() as u64)
        else {
            return self.journal.append_frame(&EncodedPayload(&frame));
        };
        let frame_limit = frame.len() + min_rewrite_bytes.max(budget as usize);
        let mut remaining = index.iter_after(self.rewrite_cursor).peekable();
        while let Some((object, versions)) = remaining.next_if(|_| frame.len() < frame_limit) {
            encode_record(&mut frame, object, versions);
            self.rewrite_cursor = Some(object);
        }
        self.journal.append_frame(&EncodedPayload(&frame))?;
        if remaining.peek().is_none() {
            self.rewrite_cursor = None;
            self.journal.finish_rewrite()?;
        }
        Ok(())
    }
}

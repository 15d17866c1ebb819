//! Every change to an object store. One thread at a time holds the writer, and it locks the index
//! for writing only between I/O operations.
//!
//! A sync has three steps, each durable before the next: the pages, the records that refer to
//! them, and the removal of the segments that no record refers to any more.

use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;

use selex_types::{Object, ObjectId, ObjectVersion};

use super::Shared;
use super::compaction::Compaction;
use super::segments::{SegmentId, SegmentWriter};
use super::version::{StoredPage, StoredVersion, encode_record};
use crate::error::Result;
use crate::journal::Journal;

/// Bounds the memory for one frame, and the records that one damaged frame loses.
const MAX_FRAME_BYTES: usize = 8 << 20;

pub(super) struct Writer {
    shared: Arc<Shared>,
    segments: SegmentWriter,
    journal: Journal,
    /// Objects whose versions differ from their last record. It may have duplicates.
    changed_objects: Vec<ObjectId>,
    /// The last object that the journal's rewrite has covered.
    rewrite_cursor: Option<ObjectId>,
    compaction: Compaction,
}

impl Writer {
    pub fn new(shared: Arc<Shared>, journal: Journal, next_segment: SegmentId) -> Self {
        let segments = SegmentWriter::new(shared.directory.clone(), next_segment);
        let (changed_objects, rewrite_cursor, compaction) = Default::default();
        Self { shared, segments, journal, changed_objects, rewrite_cursor, compaction }
    }

    pub fn bypass_page_cache(&mut self) {
        self.segments.evicts_full_segments = true;
    }

    /// Adds a version that concurrent readers may load at once.
    pub fn write_version(&mut self, key: ObjectVersion, object: &Object) -> Result<()> {
        if let Some(version) = self.append_pages(key, object)? {
            self.segments.flush()?;
            self.insert_version(key.object, version);
        }
        self.segments.pace_writes()
    }

    /// Appends the pages that no stored version has. Returns `None` if the version is stored.
    pub fn append_pages(
        &mut self,
        key: ObjectVersion,
        object: &Object,
    ) -> Result<Option<StoredVersion>> {
        let (sequence, digest) = (key.version, object.digest());
        let index = self.shared.index.read();
        let versions = index.get_versions(key.object);
        if versions.iter().any(|stored| (stored.sequence, stored.digest) == (sequence, digest)) {
            return Ok(None);
        }
        let mut pages = Vec::with_capacity(object.pages().len());
        for (position, page) in object.pages().iter().enumerate() {
            let mut candidates = versions.iter().rev().filter_map(|old| old.pages.get(position));
            let extent = match candidates.find(|stored| stored.digest == page.digest()) {
                Some(stored) => stored.extent,
                None => self.segments.append_page(page.bytes())?,
            };
            pages.push(StoredPage { digest: page.digest(), extent });
        }
        Ok(Some(StoredVersion { sequence, digest, pages: pages.into() }))
    }

    pub fn insert_version(&mut self, object: ObjectId, version: StoredVersion) {
        self.shared.index.write().insert_version(object, version);
        self.changed_objects.push(object);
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

    /// Moves pages out of sparse segments, in proportion to the `freed_bytes` of a deletion.
    pub fn compact_segments(&mut self, freed_bytes: u64) -> Result<()> {
        let mut budget = Compaction::compute_budget(freed_bytes);
        let mut moved = Vec::new();
        while budget > 0 {
            // The next segment is selected from an index that reflects all moves so far.
            if self.compaction.is_segment_finished() {
                self.publish_moves(&mut moved)?;
            }
            let active_segment = self.segments.active_segment();
            let source = self.compaction.select_object(&self.shared.index.read(), active_segment);
            let Some((object, segment)) = source else { break };
            let (versions, copied_bytes) = self.copy_pages(object, segment)?;
            moved.push((object, versions));
            self.segments.pace_writes()?;
            budget = budget.saturating_sub(copied_bytes);
        }
        self.publish_moves(&mut moved)
    }

    /// Copies an object's pages out of `segment`. Returns its new versions and the bytes copied.
    fn copy_pages(
        &mut self,
        object: ObjectId,
        segment: SegmentId,
    ) -> Result<(Vec<StoredVersion>, u64)> {
        let mut versions = self.shared.index.read().get_versions(object).to_vec();
        let mut copies = HashMap::new();
        let mut copied_bytes = 0;
        let pages = versions.iter_mut().flat_map(|version| &mut version.pages);
        for StoredPage { extent, .. } in pages.filter(|page| page.extent.segment == segment) {
            if let Entry::Vacant(entry) = copies.entry(extent.offset) {
                // An unreadable page becomes zeros, which the next load or scrub reports as damage.
                let bytes = self.shared.reader.read_page(*extent)?;
                let bytes = bytes.unwrap_or_else(|| vec![0; extent.length.into()]);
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
        if !self.changed_objects.is_empty() {
            self.append_records()?;
        }
        let active_segment = self.segments.active_segment();
        let unused = self.shared.index.write().take_unused_segments(active_segment);
        unused.into_iter().try_for_each(|segment| self.shared.reader.remove_segment(segment))
    }

    /// Appends the records of the changed objects, and the next part of a rewrite.
    fn append_records(&mut self) -> Result<()> {
        let index = self.shared.index.read();
        let mut objects = std::mem::take(&mut self.changed_objects);
        objects.sort_unstable();
        objects.dedup();
        let mut frame = Vec::new();
        for object in objects {
            if frame.len() >= MAX_FRAME_BYTES {
                self.journal.append_frame(&frame)?;
                frame.clear();
            }
            encode_record(&mut frame, object, index.get_versions(object));
        }
        let Some(budget) = self.journal.plan_rewrite(index.record_bytes(), frame.len() as u64)
        else {
            return self.journal.append_frame(&frame);
        };
        let frame_limit = frame.len() + budget as usize;
        let mut remaining = index.iter_after(self.rewrite_cursor).peekable();
        while let Some((object, versions)) = remaining.next_if(|_| frame.len() < frame_limit) {
            encode_record(&mut frame, object, versions);
            self.rewrite_cursor = Some(object);
        }
        self.journal.append_frame(&frame)?;
        if remaining.peek().is_none() {
            self.rewrite_cursor = None;
            self.journal.finish_rewrite()?;
        }
        Ok(())
    }
}

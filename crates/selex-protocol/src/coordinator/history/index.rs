//! Which items are on disk, and which chunks the running hash links to a certified checkpoint.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

use selex_types::limits::SYNC_CHUNK_BYTES;
use selex_types::{
    ChunkRange, HistoryEntry, HistoryLocation, HistoryPosition, HistorySummary, Sequence,
};

/// The most chunks in one read for a client.
pub(super) const MAX_BATCH_CHUNK_COUNT: usize = 64;

#[derive(Clone, Copy, Debug)]
pub(super) struct StoredChunk {
    pub range: ChunkRange,
    pub location: HistoryLocation,
}

/// Missing records, from `first` up to the trusted position `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Gap {
    pub first: Sequence,
    pub end: HistoryPosition,
}

impl Gap {
    pub fn is_empty(self) -> bool {
        self.end.is_origin() || self.end.sequence < self.first
    }
}

#[derive(Default)]
pub(super) struct HistoryIndex {
    /// Disjoint chunks, by their last sequence number.
    chunks: BTreeMap<Sequence, StoredChunk>,
    /// Disjoint ranges whose chunks are all on disk and lead to a certified running hash: the base
    /// of each, by its last sequence number. A range may be empty.
    verified_ranges: BTreeMap<Sequence, HistoryPosition>,
    checkpoints: BTreeMap<Sequence, HistoryLocation>,
    epoch_checkpoints: BTreeMap<u64, (Sequence, HistoryEntry)>,
    /// The latest [`HistorySummary::Archived`].
    archive_mark: Option<HistoryEntry>,
    /// The latest [`HistorySummary::Metadata`].
    metadata_entry: Option<HistoryEntry>,
    archived_sequence: Option<Sequence>,
    /// Chunks up to this one have left the retention.
    released_sequence: Sequence,
    segment_item_counts: BTreeMap<u32, usize>,
    unused_segments: BTreeSet<u32>,
    byte_count: u64,
    unarchived_bytes: u64,
}

impl HistoryIndex {
    /// Adds an item. It replaces the items that it overlaps.
    pub fn insert_entry(&mut self, HistoryEntry { summary, location }: HistoryEntry) {
        self.retain_segment(location.segment);
        self.byte_count += u64::from(location.byte_count);
        let replaced = match summary {
            HistorySummary::Chunk(range) => {
                while let Some(other) = self.find_overlapping_chunk(range) {
                    self.remove_chunk(other);
                }
                let chunk = StoredChunk { range, location };
                self.unarchived_bytes += self.get_unarchived_bytes_of(chunk);
                self.chunks.insert(range.end.sequence, chunk);
                None
            }
            HistorySummary::Checkpoint(sequence) => self.checkpoints.insert(sequence, location),
            HistorySummary::EpochCheckpoint { epoch, sequence } => {
                let entry = HistoryEntry { summary, location };
                self.epoch_checkpoints.insert(epoch, (sequence, entry)).map(|(_, old)| old.location)
            }
            HistorySummary::Archived(_) => self
                .archive_mark
                .replace(HistoryEntry { summary, location })
                .map(|old| old.location),
            HistorySummary::Metadata(_) => self
                .metadata_entry
                .replace(HistoryEntry { summary, location })
                .map(|old| old.location),
        };
        replaced.into_iter().for_each(|location| self.free_location(location));
    }

    /// Forgets a damaged item, unless it has been replaced meanwhile. Returns whether it did.
    pub fn remove_entry(&mut self, HistoryEntry { summary, location }: HistoryEntry) -> bool {
        let is_removed = match summary {
            HistorySummary::Chunk(range) => {
                let chunk = self.chunks.get(&range.end.sequence).copied();
                let chunk = chunk.filter(|chunk| chunk.location == location);
                return chunk.map(|chunk| self.remove_chunk(chunk)).is_some();
            }
            HistorySummary::Checkpoint(sequence) => {
                self.checkpoints.extract_if(sequence..=sequence, |_, old| *old == location).count()
                    > 0
            }
            HistorySummary::EpochCheckpoint { epoch, .. } => {
                let checkpoints = &mut self.epoch_checkpoints;
                checkpoints
                    .extract_if(epoch..=epoch, |_, (_, old)| old.location == location)
                    .count()
                    > 0
            }
            HistorySummary::Archived(_) => {
                self.archive_mark.take_if(|old| old.location == location).is_some()
            }
            HistorySummary::Metadata(_) => {
                self.metadata_entry.take_if(|old| old.location == location).is_some()
            }
        };
        if is_removed {
            self.free_location(location);
        }
        is_removed
    }

    /// Returns whether an item that is not in the index has been replaced or has left the retention.
    pub fn is_obsolete(&self, summary: HistorySummary) -> bool {
        match summary {
            HistorySummary::Chunk(ChunkRange { base, end, .. }) => {
                let verified = self.find_verified_range(end.sequence);
                end.sequence <= self.released_sequence
                    || verified.is_some_and(|(verified_base, _)| verified_base <= base.sequence)
            }
            HistorySummary::Checkpoint(sequence) => {
                sequence <= self.released_sequence || self.checkpoints.contains_key(&sequence)
            }
            HistorySummary::EpochCheckpoint { epoch, .. } => self.has_epoch(epoch),
            HistorySummary::Archived(_) | HistorySummary::Metadata(_) => true,
        }
    }

    /// Returns the first stored chunk that shares a record with `range`.
    pub fn find_overlapping_chunk(&self, range: ChunkRange) -> Option<StoredChunk> {
        let chunk = self.find_chunk_after(range.base.sequence);
        chunk.filter(|chunk| chunk.range.base.sequence < range.end.sequence)
    }

    pub fn list_entries(&self) -> Vec<HistoryEntry> {
        let chunks = self.chunks.values();
        let chunks = chunks.map(|chunk| (HistorySummary::Chunk(chunk.range), chunk.location));
        let checkpoints = self.checkpoints.iter();
        let checkpoints =
            checkpoints.map(|(&last, &location)| (HistorySummary::Checkpoint(last), location));
        let entries =
            chunks.chain(checkpoints).map(|(summary, location)| HistoryEntry { summary, location });
        let epoch_entries = self.epoch_checkpoints.values().map(|&(_, entry)| entry);
        entries.chain(epoch_entries).chain(self.archive_mark).chain(self.metadata_entry).collect()
    }

    /// Trusts `position`, which is not before any earlier one.
    pub fn add_certified_position(&mut self, position: HistoryPosition) {
        self.verified_ranges.entry(position.sequence).or_insert(position);
    }

    /// Extends each verified range backwards over the chunks that lead to its base.
    pub fn extend_verified_ranges(&mut self) {
        let mut ranges = std::mem::take(&mut self.verified_ranges);
        while let Some((last, mut base)) = ranges.pop_last() {
            loop {
                if let Some(older) =
                    ranges.last_entry().filter(|older| *older.key() >= base.sequence)
                {
                    base = std::cmp::min_by_key(base, older.remove(), |base| base.sequence);
                } else if let Some(chunk) = self.chunks.get(&base.sequence)
                    && chunk.range.end == base
                {
                    base = chunk.range.base;
                } else {
                    break;
                }
            }
            self.verified_ranges.insert(last, base);
        }
    }

    /// Returns the unreleased records that are missing before `end`, the base of a verified range.
    pub fn find_gap_before(&self, end: HistoryPosition) -> Option<Gap> {
        let first = self.find_chunk_end_before(end.sequence).max(self.released_sequence).next();
        Some(Gap { first, end }).filter(|gap| !gap.is_empty())
    }

    /// Returns the first of the consecutive records up to `base` that no chunk has, verified or not.
    /// `base` is the base of a verified range.
    pub fn find_first_missing(&self, base: Sequence) -> Sequence {
        if base <= self.released_sequence {
            Sequence(1)
        } else if self.find_chunk_after(base).is_some_and(|chunk| chunk.range.base.sequence < base)
        {
            base.next()
        } else {
            self.find_chunk_end_before(base).next()
        }
    }

    pub fn has_archive_mark(&self) -> bool {
        self.archive_mark.is_some()
    }

    /// Returns the base and the last record of the latest verified range whose base is at most
    /// `sequence`, or else of the oldest one.
    pub fn find_range_up_to(&self, sequence: Sequence) -> Option<(HistoryPosition, Sequence)> {
        let mut ranges = self.verified_ranges.iter().map(|(&last, &base)| (base, last));
        ranges.clone().rfind(|(base, _)| base.sequence <= sequence).or_else(|| ranges.next())
    }

    /// Returns the first record from `first` on that is verified or not yet certified.
    pub fn find_next_available(&self, first: Sequence) -> Sequence {
        let range = self.verified_ranges.range(first..).next();
        range.map_or(first, |(_, base)| first.max(base.sequence.next()))
    }

    /// Returns the first chunk with a record after `sequence`, verified or not.
    pub fn find_chunk_after(&self, sequence: Sequence) -> Option<StoredChunk> {
        self.chunks.range((Excluded(sequence), Unbounded)).next().map(|(_, &chunk)| chunk)
    }

    /// Iterates over the chunks whose running hash continues from `base`, verified or not.
    pub fn iter_chunks_after(&self, base: HistoryPosition) -> impl Iterator<Item = StoredChunk> {
        let find_next = |base: HistoryPosition| {
            self.find_chunk_after(base.sequence).filter(|chunk| chunk.range.base == base)
        };
        std::iter::successors(find_next(base), move |chunk| find_next(chunk.range.end))
    }

    /// Iterates over consecutive verified chunks, from the one that has `first` on.
    pub fn iter_chunks_from(&self, first: Sequence) -> impl Iterator<Item = StoredChunk> {
        let range = self.find_verified_range(first);
        range
            .into_iter()
            .flat_map(move |(_, last)| self.chunks.range(first..=last).map(|(_, &c)| c))
    }

    /// Iterates backwards over consecutive verified chunks, from the one that has `last` on.
    pub fn iter_chunks_back_from(&self, last: Sequence) -> impl Iterator<Item = StoredChunk> {
        let bounds = self.find_verified_range(last).zip(self.iter_chunks_from(last).next());
        bounds.into_iter().flat_map(|((base, _), newest)| {
            let chunks = self.chunks.range((Excluded(base), Included(newest.range.end.sequence)));
            chunks.rev().map(|(_, &chunk)| chunk)
        })
    }

    /// Returns the first stored checkpoint that covers a record after `sequence`.
    pub fn find_checkpoint_after(&self, sequence: Sequence) -> Option<HistoryEntry> {
        let of_epoch = self.epoch_checkpoints.values().copied().find(|&(last, _)| last > sequence);
        let periodic = self.checkpoints.range((Excluded(sequence), Unbounded)).next();
        let periodic = periodic.map(|(&last, &location)| {
            (last, HistoryEntry { summary: HistorySummary::Checkpoint(last), location })
        });
        // Of two at one sequence number, the periodic one may belong to a later epoch.
        of_epoch.into_iter().chain(periodic).min_by_key(|&(last, _)| last).map(|(_, entry)| entry)
    }

    /// Returns the checkpoint of `epoch`, or else that of the next later epoch that has one.
    pub fn find_epoch_checkpoint_from(&self, epoch: u64) -> Option<HistoryEntry> {
        self.epoch_checkpoints.range(epoch..).next().map(|(_, &(_, entry))| entry)
    }

    /// Returns the request that precedes the cluster's first record, while that record is stored.
    pub fn find_origin_sequence(&self) -> Option<Sequence> {
        let base = self.chunks.values().next()?.range.base;
        base.is_origin().then_some(base.sequence)
    }

    /// Returns whether `epoch` has its checkpoint. The first epoch needs none.
    pub fn has_epoch(&self, epoch: u64) -> bool {
        epoch == 0 || self.epoch_checkpoints.contains_key(&epoch)
    }

    pub fn iter_epochs(&self) -> impl DoubleEndedIterator<Item = u64> {
        self.epoch_checkpoints.keys().copied()
    }

    /// Releases and returns the oldest chunk, if `is_expired` holds for it.
    pub fn release_oldest_chunk(
        &mut self,
        is_expired: impl Fn(ChunkRange) -> bool,
    ) -> Option<StoredChunk> {
        let chunk = self.chunks.values().next().copied().filter(|chunk| is_expired(chunk.range))?;
        let last = chunk.range.end.sequence;
        self.remove_chunk(chunk);
        self.released_sequence = self.released_sequence.max(last);
        self.verified_ranges = self.verified_ranges.split_off(&last);
        while let Some(checkpoint) = self.checkpoints.first_entry().filter(|c| *c.key() <= last) {
            let location = checkpoint.remove();
            self.free_location(location);
        }
        Some(chunk)
    }

    /// Makes the released records after `sequence` a gap.
    pub fn reset_released_sequence(&mut self, sequence: Sequence) {
        self.released_sequence = sequence;
    }

    /// Returns the segments without items. The caller removes them before it writes more.
    pub fn take_unused_segments(&mut self) -> Vec<u32> {
        std::mem::take(&mut self.unused_segments).into_iter().collect()
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    pub fn get_released_sequence(&self) -> Sequence {
        self.released_sequence
    }

    pub fn get_archived_sequence(&self) -> Option<Sequence> {
        self.archived_sequence
    }

    /// Returns the bytes of the chunks that the archiver lacks, or 0 without an archiver.
    pub fn get_unarchived_bytes(&self) -> u64 {
        self.unarchived_bytes
    }

    pub fn set_archived_sequence(&mut self, sequence: Option<Sequence>) {
        let sum_bytes = |after, end| -> u64 {
            let chunks = self.chunks.range((Excluded(after), end));
            chunks.map(|(_, chunk)| u64::from(chunk.location.byte_count)).sum()
        };
        self.unarchived_bytes = match (self.archived_sequence, sequence) {
            (Some(old), Some(new)) if new < old => {
                self.unarchived_bytes + sum_bytes(new, Included(old))
            }
            (Some(old), Some(new)) => self.unarchived_bytes - sum_bytes(old, Included(new)),
            (None, Some(new)) => sum_bytes(new, Unbounded),
            (_, None) => 0,
        };
        self.archived_sequence = sequence;
    }

    /// Returns the sequence numbers before and at the end of the verified range that has `sequence`.
    fn find_verified_range(&self, sequence: Sequence) -> Option<(Sequence, Sequence)> {
        let (&last, base) = self.verified_ranges.range(sequence..).next()?;
        (base.sequence < sequence).then_some((base.sequence, last))
    }

    pub fn find_chunk_end_before(&self, sequence: Sequence) -> Sequence {
        self.chunks.range(..sequence).next_back().map_or(Sequence(0), |(&last, _)| last)
    }

    fn remove_chunk(&mut self, chunk: StoredChunk) {
        let ChunkRange { base, end, .. } = chunk.range;
        if let Some((_, last)) = self.find_verified_range(end.sequence)
            && let Some(older_base) = self.verified_ranges.insert(last, end)
            && older_base.sequence < base.sequence
        {
            self.verified_ranges.insert(base.sequence, older_base);
        }
        self.chunks.remove(&end.sequence);
        self.unarchived_bytes -= self.get_unarchived_bytes_of(chunk);
        self.free_location(chunk.location);
    }

    fn get_unarchived_bytes_of(&self, chunk: StoredChunk) -> u64 {
        let is_unarchived =
            self.archived_sequence.is_some_and(|last| last < chunk.range.end.sequence);
        if is_unarchived { chunk.location.byte_count.into() } else { 0 }
    }

    fn free_location(&mut self, HistoryLocation { segment, byte_count, .. }: HistoryLocation) {
        self.byte_count -= u64::from(byte_count);
        self.release_segment(segment);
    }

    /// Keeps `segment` on disk until a matching [`Self::release_segment`].
    pub fn retain_segment(&mut self, segment: u32) {
        *self.segment_item_counts.entry(segment).or_default() += 1;
        self.unused_segments.remove(&segment);
    }

    pub fn release_segment(&mut self, segment: u32) {
        let item_count = self.segment_item_counts.get_mut(&segment).expect("the item is counted");
        *item_count -= 1;
        if *item_count == 0 {
            self.segment_item_counts.remove(&segment);
            self.unused_segments.insert(segment);
        }
    }
}

/// Returns the entries of as many of `chunks` as make one response, and at least one if any.
pub(super) fn take_batch(chunks: impl Iterator<Item = StoredChunk>) -> Vec<HistoryEntry> {
    take_bytes(chunks.take(MAX_BATCH_CHUNK_COUNT), SYNC_CHUNK_BYTES)
}

/// Returns the entries of as many of `chunks` as fit in `max_bytes`, and at least one if any.
pub(super) fn take_bytes(
    chunks: impl Iterator<Item = StoredChunk>,
    max_bytes: usize,
) -> Vec<HistoryEntry> {
    let mut byte_count = 0;
    let batch = chunks.map_while(|StoredChunk { range, location }| {
        let is_first = byte_count == 0;
        byte_count += location.byte_count as usize;
        let entry = HistoryEntry { summary: HistorySummary::Chunk(range), location };
        (is_first || byte_count <= max_bytes).then_some(entry)
    });
    batch.collect()
}

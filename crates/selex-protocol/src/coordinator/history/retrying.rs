//! Reads items again whose read has failed. After a read error, such an item may be intact, and the
//! last copy. Its segment therefore stays on disk until the item is replaced or leaves the retention.

use std::collections::VecDeque;

use selex_types::timing::REFRESH_INTERVAL;
use selex_types::{HistoryEntry, HistorySummary, LocalTime, Sequence};

use super::index::HistoryIndex;
use super::reading::{HistoryRead, Reader};
use crate::coordinator::{Action, Outbox};

#[derive(Clone, Copy)]
pub(super) struct RetryEntry {
    pub entry: HistoryEntry,
    /// The latest retry found wrong or missing bytes, as opposed to a read error.
    pub is_lost: bool,
}

#[derive(Default)]
pub(super) struct ReadRetries {
    /// Each retains its segment, as does the one that is being read.
    entries: VecDeque<RetryEntry>,
    active_read: Option<RetryEntry>,
    next_read_at: LocalTime,
}

impl ReadRetries {
    /// Takes an entry that has just been removed from `index`.
    pub fn add_entry(&mut self, index: &mut HistoryIndex, entry: HistoryEntry) {
        index.retain_segment(entry.location.segment);
        self.entries.push_back(RetryEntry { entry, is_lost: false });
    }

    /// Returns the sequence number before the first record that a retry may still restore.
    pub fn find_recoverable_base(&self) -> Option<Sequence> {
        let retries = self.entries.iter().chain(&self.active_read);
        let bases = retries.filter_map(|retry| match retry.entry.summary {
            HistorySummary::Chunk(range) if !retry.is_lost => Some(range.base.sequence),
            _ => None,
        });
        bases.min()
    }

    pub fn start_read(&mut self, outbox: &mut Outbox, index: &mut HistoryIndex, now: LocalTime) {
        while self.active_read.is_none()
            && now >= self.next_read_at
            && let Some(retry @ RetryEntry { entry, .. }) = self.entries.pop_front()
        {
            if index.is_obsolete(entry.summary) {
                index.release_segment(entry.location.segment);
            } else {
                self.active_read = Some(retry);
                let read = HistoryRead { entries: vec![entry], reader: Reader::Retry(entry) };
                outbox.push(Action::ReadHistory(read));
            }
        }
    }

    /// Returns an intact item to `index`, unless that would remove a chunk that was fetched meanwhile.
    pub fn finish_read(
        &mut self,
        index: &mut HistoryIndex,
        retry @ RetryEntry { entry, .. }: RetryEntry,
        is_intact: bool,
        now: LocalTime,
    ) {
        self.active_read = None;
        let has_overlap = matches!(
            entry.summary,
            HistorySummary::Chunk(range) if index.find_overlapping_chunk(range).is_some()
        );
        if is_intact && !has_overlap && !index.is_obsolete(entry.summary) {
            index.insert_entry(entry);
            index.release_segment(entry.location.segment);
            index.extend_verified_ranges();
        } else {
            self.entries.push_back(retry);
            self.next_read_at = now + REFRESH_INTERVAL;
        }
    }
}

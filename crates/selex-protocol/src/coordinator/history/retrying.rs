//! Reads items again whose read has failed. After a read error, such an item may be intact, and the
//! last copy. Its segment therefore stays on disk until the item is replaced or leaves the retention.

use std::collections::VecDeque;
use std::time::Duration;

use selex_types::{HistoryEntry, HistorySummary, LocalTime};

use super::index::HistoryIndex;
use super::reading::{HistoryRead, Reader};
use crate::coordinator::{Action, Outbox};

/// The delay after a retry that did not restore its item.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ReadRetries {
    /// Each retains its segment, as does the one that is being read.
    entries: VecDeque<HistoryEntry>,
    is_reading: bool,
    next_read_at: LocalTime,
}

impl ReadRetries {
    /// Takes an entry that has just been removed from `index`.
    pub fn add_entry(&mut self, index: &mut HistoryIndex, entry: HistoryEntry) {
        index.retain_segment(entry.location.segment);
        self.entries.push_back(entry);
    }

    pub fn start_read(&mut self, outbox: &mut Outbox, index: &mut HistoryIndex, now: LocalTime) {
        while !self.is_reading
            && now >= self.next_read_at
            && let Some(entry) = self.entries.pop_front()
        {
            if index.is_obsolete(entry.summary) {
                index.release_segment(entry.location.segment);
            } else {
                self.is_reading = true;
                let read = HistoryRead { entries: vec![entry], reader: Reader::Retry(entry) };
                outbox.push(Action::ReadHistory(read));
            }
        }
    }

    /// Returns an intact item to `index`, unless that would remove a chunk that was fetched meanwhile.
    pub fn finish_read(
        &mut self,
        index: &mut HistoryIndex,
        entry: HistoryEntry,
        is_intact: bool,
        now: LocalTime,
    ) {
        self.is_reading = false;
        let has_overlap = matches!(
            entry.summary,
            HistorySummary::Chunk(range) if index.find_overlapping_chunk(range).is_some()
        );
        if is_intact && !has_overlap && !index.is_obsolete(entry.summary) {
            index.insert_entry(entry);
            index.release_segment(entry.location.segment);
            index.extend_verified_ranges();
        } else {
            self.entries.push_back(entry);
            self.next_read_at = now + RETRY_INTERVAL;
        }
    }
}

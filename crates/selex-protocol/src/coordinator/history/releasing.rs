//! Releases the oldest records for their age or for space, and takes back a release for space.
//!
//! Records that an archiver lacks are kept beyond the size limit. Only a replica whose disk is about
//! to fill, while the others go on ordering, releases its copy, and only if a correct peer keeps one.

use std::time::Duration;

use selex_types::timing::PROGRESS_TIMEOUT;
use selex_types::{ChunkRange, LocalTime, Sequence};

use super::History;

/// A disk is about to fill if its free space is less than one part in this many of the history.
const OVERFLOW_DIVISOR: u64 = 4;
/// Replicas that share a disk overflow at once. After this time, their earlier inventories have expired.
const OVERFLOW_TIMEOUT: Duration = PROGRESS_TIMEOUT.saturating_mul(2);
/// Records are fetched again once one part in this many of the size limit is unused. The limit
/// follows the disk's free space, whose small changes must not start a refill each.
const REFILL_SPACE_DIVISOR: u64 = 32;

#[derive(Default)]
pub(super) struct Releases {
    /// The last record that was released for its age.
    expired_sequence: Sequence,
    /// The size of the last released chunk, if only the size limit has released it.
    evicted_bytes: Option<u64>,
    overflow_started_at: Option<LocalTime>,
    has_lasting_overflow: bool,
}

impl History {
    pub(super) fn release_expired_chunks(&mut self) {
        self.update_metadata();
        let Some(position) = self.get_certified_position() else { return };
        let (max_bytes, max_age) = (self.get_max_bytes(), self.retention.max_age);
        let last_expirable = self.get_last_expirable_sequence();
        let is_expired = |range: ChunkRange| {
            position.time.duration_since(range.time) > max_age
                && range.end.sequence <= last_expirable
        };
        loop {
            let is_too_large = self.index.get_byte_count() > max_bytes;
            let archived = self.index.get_archived_sequence();
            let may_release_copy = self.releases.has_lasting_overflow && self.is_overflowing();
            let is_evictable = |range: ChunkRange| {
                archived.is_none_or(|last| range.end.sequence <= last)
                    || (may_release_copy && self.inventories.is_kept_by_correct_peer(range))
            };
            let released = self.index.release_oldest_chunk(|range| {
                range.end.sequence <= position.sequence
                    && ((is_too_large && is_evictable(range)) || is_expired(range))
            });
            let Some(chunk) = released else { break };
            if is_expired(chunk.range) {
                self.releases.expired_sequence = chunk.range.end.sequence;
                self.releases.evicted_bytes = None;
            } else {
                self.releases.evicted_bytes = Some(chunk.location.byte_count.into());
            }
        }
        let released = self.index.get_released_sequence();
        if let Some(archived) = self.index.get_archived_sequence().filter(|&last| last < released) {
            tracing::error!(%archived, %released, "the disk is nearly full; released unarchived records that peers keep");
            self.set_archived_sequence(Some(archived));
        }
    }

    /// Returns whether the history exceeds its limit, and unarchived records are about to fill the disk.
    pub(super) fn is_overflowing(&self) -> bool {
        self.index.get_byte_count() > self.get_max_bytes()
            && self.free_bytes < self.index.get_unarchived_bytes() / OVERFLOW_DIVISOR
    }

    pub(super) fn review_overflow(&mut self, now: LocalTime) {
        let started_at = self.releases.overflow_started_at.unwrap_or(now);
        self.releases.overflow_started_at = self.is_overflowing().then_some(started_at);
        self.releases.has_lasting_overflow = now >= started_at + OVERFLOW_TIMEOUT;
        if self.releases.has_lasting_overflow {
            self.release_expired_chunks();
        }
    }

    /// Makes the records that were released for space a gap, once they fit and a peer has them.
    pub(super) fn review_evictions(&mut self) {
        let Some(evicted_bytes) = self.releases.evicted_bytes else { return };
        let (max_bytes, released) = (self.get_max_bytes(), self.index.get_released_sequence());
        let required_bytes = self.index.get_byte_count() + evicted_bytes;
        if required_bytes <= max_bytes - max_bytes / REFILL_SPACE_DIVISOR
            && !self.inventories.find_peers(|peer| peer.may_have_record(released)).is_empty()
        {
            tracing::info!(%released, max_bytes, "fetching records again that were released for space");
            self.releases.evicted_bytes = None;
            self.index.reset_released_sequence(self.releases.expired_sequence);
            if self.passed_archived_sequence.is_some() {
                self.set_archived_sequence(self.passed_archived_sequence);
            }
        }
    }
}

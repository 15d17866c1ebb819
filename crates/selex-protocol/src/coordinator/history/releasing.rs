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
        let last_releasable = self.get_last_releasable_sequence();
        let is_expired = |range: ChunkRange| {
            position.time.duration_since(range.time) > max_age
                && range.end.sequence <= last_releasable
        };
        // A release also ends the refill of all earlier records, so the peers must keep those too.
        let kept_base = last_releasable.max(self.backfill.get_absent_sequence());
        let is_replicated = !self.get_archivers().entries.is_empty()
            && self.get_unnamed_sequence().is_none()
            && !self.is_attachment_unknown();
        let previous = self.index.get_released_sequence();
        loop {
            let is_too_large = self.index.get_byte_count() > max_bytes;
            let may_release_copy = self.releases.has_lasting_overflow && self.is_overflowing();
            let is_evictable = |ChunkRange { base, end, .. }| {
                let base = kept_base.min(base.sequence);
                end.sequence <= last_releasable
                    || (may_release_copy
                        && self.inventories.is_kept_by_correct_peer(
                            base,
                            end.sequence,
                            is_replicated,
                        ))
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
        if previous <= last_releasable && last_releasable < released {
            tracing::error!(archived = %last_releasable, %released, "the disk is nearly full; released unarchived records that peers keep");
        }
    }

    /// Returns whether the history exceeds its limit, and protected records are about to fill the disk.
    pub(super) fn is_overflowing(&self) -> bool {
        self.index.get_byte_count() > self.get_max_bytes()
            && self.free_bytes < self.get_protected_bytes() / OVERFLOW_DIVISOR
    }

    fn get_protected_bytes(&self) -> u64 {
        match self.is_attachment_unknown() {
            true => self.index.get_byte_count(),
            false => self.index.get_unarchived_bytes(),
        }
    }

    /// Returns the archiver's position if this replica has released a later record.
    pub(super) fn find_passed_position(&self) -> Option<Sequence> {
        self.get_archived_sequence().filter(|&last| last < self.index.get_released_sequence())
    }

    pub(super) fn review_overflow(&mut self, now: LocalTime) {
        let started_at = self.releases.overflow_started_at.unwrap_or(now);
        self.releases.overflow_started_at = self.is_overflowing().then_some(started_at);
        self.releases.has_lasting_overflow = now >= started_at + OVERFLOW_TIMEOUT;
        if self.releases.has_lasting_overflow {
            self.release_expired_chunks();
        }
    }

    /// Makes released records a gap once a peer has them, if the archiver lacks them and the disk has
    /// space, or if they were released for space and fit the limit.
    pub(super) fn review_evictions(&mut self) {
        let (max_bytes, released) = (self.get_max_bytes(), self.index.get_released_sequence());
        // Twice the space of an overflow, so that the next write does not cause one.
        let has_space = self.free_bytes > 2 * self.get_protected_bytes() / OVERFLOW_DIVISOR;
        let passed = self.find_passed_position().filter(|_| has_space);
        let is_fitting = self.releases.evicted_bytes.is_some_and(|evicted_bytes| {
            self.index.get_byte_count() + evicted_bytes
                <= max_bytes - max_bytes / REFILL_SPACE_DIVISOR
        });
        let expired = is_fitting.then_some(self.releases.expired_sequence);
        if let Some(base) = passed.into_iter().chain(expired).min()
            && !self.inventories.find_peers(|peer| peer.may_have_record(released)).is_empty()
        {
            tracing::info!(%released, max_bytes, "fetching released records again");
            self.releases.evicted_bytes.take_if(|_| is_fitting);
            self.releases.expired_sequence = self.releases.expired_sequence.min(base);
            self.index.reset_released_sequence(base);
        }
    }
}

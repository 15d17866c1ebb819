//! Releases the oldest records for their age or for space, and takes back a release for space.

use selex_types::{ChunkRange, Sequence};

use super::History;

/// Records are fetched again once one part in this many of the size limit is unused. The limit
/// follows the disk's free space, whose small changes must not start a refill each.
const REFILL_SPACE_DIVISOR: u64 = 32;

#[derive(Default)]
pub(super) struct Releases {
    /// The last record that was released for its age.
    expired_sequence: Sequence,
    /// The size of the last released chunk, if only the size limit has released it.
    evicted_bytes: Option<u64>,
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
            let released = self.index.release_oldest_chunk(|range| {
                range.end.sequence <= position.sequence && (is_too_large || is_expired(range))
            });
            let Some(chunk) = released else { break };
            if is_expired(chunk.range) {
                self.releases =
                    Releases { expired_sequence: chunk.range.end.sequence, evicted_bytes: None };
            } else {
                self.releases.evicted_bytes = Some(chunk.location.byte_count.into());
            }
        }
        let released = self.index.get_released_sequence();
        if let Some(archived) = self.index.get_archived_sequence().filter(|&last| last < released) {
            tracing::error!(%archived, %released, "released records that no archiver has fetched");
            self.set_archived_sequence(Some(archived));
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

//! Fetches missing records from peers, newest first.
//!
//! The position after a gap is trusted, so going backwards lets the running hash verify each
//! response on its own. A faulty peer can thus waste one request, but put nothing on the disk.

use std::time::Duration;

use selex_types::{HistoryChunk, HistoryPosition, LocalTime, ReplicaId, ReplicaSet, Sequence};

use super::index::MAX_BATCH_CHUNK_COUNT;

/// Limits the rate to 20 chunks per second. No request waits for these records.
const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
/// A peer that takes longer is skipped until all others have failed too.
const SLOW_RESPONSE_TIME: Duration = Duration::from_secs(1);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
/// The pause after all peers were asked in vain.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Chooses when to ask which peer.
#[derive(Default)]
pub(super) struct Backfill {
    /// Peers whose response is accepted, also after its timeout, so that a slow link makes progress.
    asked: ReplicaSet,
    /// Peers that were silent or slow, lacked the records, or sent wrong ones.
    skipped: ReplicaSet,
    last_peer: ReplicaId,
    asked_at: LocalTime,
    next_request_at: LocalTime,
}

impl Backfill {
    /// Returns the peer to ask now, if any. Peers take turns, so that each has little influence.
    pub fn select_peer(&mut self, peers: ReplicaSet, now: LocalTime) -> Option<ReplicaId> {
        if now < self.next_request_at {
            return None;
        }
        let candidates = peers.difference(self.skipped);
        let later = candidates.iter().find(|&peer| peer > self.last_peer);
        let Some(peer) = later.or_else(|| candidates.iter().next()) else {
            self.skipped = ReplicaSet::EMPTY;
            self.next_request_at = now + RETRY_DELAY;
            return None;
        };
        self.asked.insert(peer);
        self.skipped.insert(peer);
        (self.last_peer, self.asked_at) = (peer, now);
        self.next_request_at = now + RESPONSE_TIMEOUT;
        Some(peer)
    }

    /// Returns whether `sender` was asked.
    pub fn accept_response(&mut self, sender: ReplicaId, now: LocalTime) -> bool {
        let was_asked = self.asked.contains(sender);
        self.asked.remove(sender);
        if was_asked && sender == self.last_peer {
            self.next_request_at = now + REQUEST_INTERVAL;
        }
        was_asked
    }

    /// Records that the response of `sender` had missing records.
    pub fn record_progress(&mut self, sender: ReplicaId, now: LocalTime) {
        if sender == self.last_peer && now <= self.asked_at + SLOW_RESPONSE_TIME {
            self.skipped.remove(sender);
        }
    }
}

/// Returns the part of `chunks`, which are newest first, that lies before `end`. Returns `None` if
/// the running hash does not lead there.
pub(super) fn verify_chunks(
    chunks: &[HistoryChunk],
    mut end: HistoryPosition,
    first_missing: Sequence,
) -> Option<Vec<HistoryChunk>> {
    let mut verified = Vec::new();
    for chunk in chunks.iter().take(MAX_BATCH_CHUNK_COUNT) {
        if end.sequence < first_missing {
            break;
        }
        let chunk = chunk.verify_through(end)?;
        end = chunk.range.base;
        verified.push(chunk);
    }
    Some(verified)
}

//! Fetches missing records from peers, newest first.
//!
//! The position after a gap is trusted, so going backwards lets the running hash verify each
//! response on its own. A faulty peer can thus waste one request, but put nothing on the disk.

use std::time::Duration;

use selex_types::limits::SYNC_CHUNK_BYTES;
use selex_types::{
    HistoryChunk, HistoryPosition, LocalTime, PeerMessage, Quorums, RateLimiter, ReplicaId,
    ReplicaSet, Sequence,
};

use super::count_bytes;
use super::index::Gap;
use super::inventories::{AbsenceDetector, PeerInventories};
use super::serving::compute_read_cost;
use super::sources::SourceSelector;
use crate::PeerError;
use crate::coordinator::TICK_INTERVAL;
use crate::coordinator::job::Output;
use crate::coordinator::{Action, Job, Outbox};

/// The limits of one response. A smaller one would cost the peer's rate limit just as much.
pub(super) const MAX_RESPONSE_BYTES: usize = 2 * SYNC_CHUNK_BYTES;
pub(super) const MAX_RESPONSE_CHUNK_COUNT: usize = 512;

/// Chunks from a peer, after the check of their running hash.
#[derive(Debug)]
pub(in crate::coordinator) struct FetchedHistory {
    sender: ReplicaId,
    first_missing: Sequence,
    /// `None` if they were wrong.
    chunks: Option<Vec<HistoryChunk>>,
}

pub(super) struct Backfill {
    quorums: Quorums,
    sources: SourceSelector,
    bytes_per_second: u64,
    rate_limiter: RateLimiter,

    is_verifying: bool,
    /// What remains of the gap once the fetched chunks are written.
    remaining_gap: Option<Gap>,
    absence: AbsenceDetector,
    /// The cluster does not retain this record, so no earlier one can be verified.
    absent_sequence: Sequence,
}

impl Backfill {
    pub fn new(quorums: Quorums, peers: ReplicaSet, bytes_per_second: u64) -> Self {
        Self {
            quorums,
            sources: SourceSelector::new(peers),
            bytes_per_second,
            rate_limiter: RateLimiter::new(TICK_INTERVAL),

            is_verifying: false,
            remaining_gap: None,
            absence: AbsenceDetector::default(),
            absent_sequence: Sequence(0),
        }
    }

    pub fn get_absent_sequence(&self) -> Sequence {
        self.absent_sequence
    }

    /// Finds out whether the cluster retains the last record of `gap`. One after `last_releasable` is
    /// absent only if all peers lack it, since 2f replicas may have released it while others keep it.
    pub fn review_gap(
        &mut self,
        inventories: &PeerInventories,
        gap: Option<Gap>,
        last_releasable: Sequence,
        now: LocalTime,
    ) {
        let last = gap.map_or(Sequence(0), |gap| gap.end.sequence);
        let lacking = inventories.find_peers(|inventory| inventory.lacks_record(last));
        let is_absent = self.absence.check_absence(self.quorums, lacking, now)
            && (last <= last_releasable || lacking.len() + 1 == self.quorums.replica_count);
        if is_absent || last < self.absent_sequence {
            self.absent_sequence = last;
        }
    }

    /// Requests the next part of `stored_gap`, the gap on the disk, if the budget allows.
    pub fn request_chunks(
        &mut self,
        outbox: &mut Outbox,
        inventories: &PeerInventories,
        stored_gap: Gap,
        now: LocalTime,
    ) {
        let Some(gap) = self.get_next_gap(stored_gap) else { return };
        let last = gap.end.sequence;
        let holders = inventories.find_peers(|inventory| inventory.may_have_record(last));
        if self.rate_limiter.has_capacity(now)
            && let Some(peer) = self.sources.select_source(holders, now)
        {
            let max_bytes = (MAX_RESPONSE_BYTES as u64).min(self.bytes_per_second) as u32;
            outbox.send_to_peer(peer, PeerMessage::HistoryRequest { last, max_bytes });
        }
    }

    /// Starts to verify a peer's response to a request for the records through `last`.
    pub fn handle_response(
        &mut self,
        outbox: &mut Outbox,
        sender: ReplicaId,
        (last, chunks): (Sequence, Vec<HistoryChunk>),
        stored_gap: Option<Gap>,
    ) {
        if self.sources.accept_response(sender)
            && !chunks.is_empty()
            && let Some(gap) = stored_gap.and_then(|gap| self.get_next_gap(gap))
            && gap.end.sequence == last
        {
            self.is_verifying = true;
            outbox.push(Action::RunJob(Job::new(move || {
                let chunks = verify_chunks(&chunks, gap.end, gap.first);
                Output::HistoryFetched(FetchedHistory { sender, first_missing: gap.first, chunks })
            })));
        }
    }

    /// Returns the chunks to write. [`Self::finish_writes`] follows once all of them are written.
    pub fn handle_fetched(
        &mut self,
        outbox: &mut Outbox,
        FetchedHistory { sender, first_missing, chunks }: FetchedHistory,
        now: LocalTime,
    ) -> Vec<HistoryChunk> {
        self.is_verifying = false;
        let Some(chunks) = chunks else {
            outbox.reject_input(sender, PeerError::WrongBytes);
            return Vec::new();
        };
        let byte_count = count_bytes(&chunks);
        outbox.counters.fetched_history_bytes += byte_count as u64;
        // The peer also charges for checkpoints and receipts, so a part of its limit stays unused.
        let elapsed =
            self.sources.record_success(sender, compute_read_cost(byte_count) * 5 / 4, now);
        let cost = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second as f64);
        self.rate_limiter.charge_cost(now - elapsed, cost);

        self.remaining_gap =
            chunks.last().map(|oldest| Gap { first: first_missing, end: oldest.range.base });
        chunks
    }

    pub fn finish_writes(&mut self) {
        self.remaining_gap = None;
    }

    fn get_next_gap(&self, stored_gap: Gap) -> Option<Gap> {
        let gap = self.remaining_gap.unwrap_or(stored_gap);
        (!self.is_verifying && !gap.is_empty()).then_some(gap)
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
    for chunk in chunks.iter().take(MAX_RESPONSE_CHUNK_COUNT) {
        if end.sequence < first_missing {
            break;
        }
        let chunk = chunk.verify_through(end)?;
        end = chunk.range.base;
        verified.push(chunk);
    }
    Some(verified)
}

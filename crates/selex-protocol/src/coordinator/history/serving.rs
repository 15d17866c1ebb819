//! Answers administrators, clients and peers from the verified part of the history.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selex_types::limits::SYNC_CHUNK_BYTES;
use selex_types::timing::POLL_INTERVAL;
use selex_types::{
    CheckpointHeader, HistoryEntry, HistoryPosition, HistorySummary, LocalTime, PeerMessage,
    QueryResponse, RateLimiter, ReplicaId, Sequence,
};

use super::backfill::{MAX_RESPONSE_BYTES, MAX_RESPONSE_CHUNK_COUNT};
use super::index::{MAX_BATCH_CHUNK_COUNT, take_batch, take_bytes};
use super::reading::{HistoryRead, HistoryReadOutput, Reader, Response};
use super::retrying::RetryEntry;
use super::{ChangeQuery, History};
use crate::PeerError;
use crate::coordinator::peers::PEER_LIMIT;
use crate::coordinator::{Action, Event, Outbox, Requester};

/// Administrators' reads that may run at once. A further one gets an empty response.
const MAX_CLIENT_READ_COUNT: usize = 8;
/// About 60 ms of the history at 200,000 requests per second.
const MAX_RECORDS_RESPONSE_BYTES: usize = 4 * SYNC_CHUNK_BYTES;
/// One peer's reads that may run at once: for records, for a checkpoint and for receipts.
const MAX_PEER_READ_COUNT: usize = 3;

/// Returns how much of a peer's rate limit a read of `byte_count` bytes takes.
pub(super) fn compute_read_cost(byte_count: usize) -> Duration {
    PEER_LIMIT.compute_cost(1, 0, 0).max(PEER_LIMIT.compute_cost(0, 0, byte_count))
}

/// Bounds the reads that administrators and peers cause.
#[derive(Default)]
pub(super) struct ReadLimits {
    client_read_count: usize,
    peers: BTreeMap<ReplicaId, PeerLimits>,
}

struct PeerLimits {
    rate_limiter: RateLimiter,
    read_count: usize,
}

impl ReadLimits {
    fn get_peer_limits(&mut self, peer: ReplicaId) -> &mut PeerLimits {
        let limits = PeerLimits { rate_limiter: PEER_LIMIT.create_limiter(), read_count: 0 };
        self.peers.entry(peer).or_insert(limits)
    }
}

impl History {
    /// Answers a query for the records from `first` on. `None` means that the answer follows.
    pub fn serve_records(
        &mut self,
        outbox: &mut Outbox,
        requester: Requester,
        first: Sequence,
    ) -> Option<QueryResponse> {
        // An archiver has one query at a time, so a response must exceed a round trip's records.
        let rate_bytes = self.limiter.get_write_rate() * POLL_INTERVAL.as_secs_f64();
        let max_bytes = (rate_bytes as usize).clamp(SYNC_CHUNK_BYTES, MAX_RECORDS_RESPONSE_BYTES);
        let entries =
            take_bytes(self.index.iter_chunks_from(first).take(MAX_BATCH_CHUNK_COUNT), max_bytes);
        if self.start_client_read(outbox, entries, Reader::Records { requester, first }) {
            return None;
        }
        let oldest_retained = self.find_next_available(first);
        Some(QueryResponse::History { oldest_retained, chunks: Vec::new() })
    }

    /// Answers with the nearest checkpoint that certifies a record after `after`. `None` means that
    /// the answer follows.
    pub fn serve_checkpoint(
        &mut self,
        outbox: &mut Outbox,
        requester: Requester,
        after: Sequence,
    ) -> Option<QueryResponse> {
        let entries = self.index.find_checkpoint_after(after).into_iter().collect();
        if self.start_client_read(outbox, entries, Reader::Checkpoint { requester, after }) {
            return None;
        }
        let latest = self.certified.as_ref().filter(|header| header.sequence() > after);
        Some(QueryResponse::HistoryCheckpoint(latest.cloned()))
    }

    /// Answers an authenticated client's query for its changes, now or after a read.
    pub fn serve_changes(&mut self, outbox: &mut Outbox, query: ChangeQuery, now: LocalTime) {
        // A restore reuses sequence numbers. Without the origin, one cannot be ruled out.
        let is_original = self.metadata.origin_sequence == Some(Sequence(0));
        if !query.is_cluster_known && query.after > Sequence(0) && !is_original {
            return query.send_refusal(outbox, QueryResponse::ChangesAmbiguous);
        }
        let first = Sequence(query.after.0.saturating_add(1));
        match &self.certified {
            Some(header) if self.find_next_available(first) == first => {
                self.feed.handle_query(outbox, &self.index, (query, header.sequence()), now);
            }
            _ => query.send_refusal(outbox, QueryResponse::ChangesDiscarded),
        }
    }

    /// Sends `peer` the chunks that end with the record `last`, newest first, and a checkpoint among
    /// them if one is stored.
    pub fn serve_backfill(
        &mut self,
        outbox: &mut Outbox,
        peer: ReplicaId,
        (last, max_bytes): (Sequence, u32),
        now: LocalTime,
    ) -> Result<(), PeerError> {
        let chunks = self.index.iter_chunks_back_from(last).take(MAX_RESPONSE_CHUNK_COUNT);
        let mut entries = take_bytes(chunks, MAX_RESPONSE_BYTES.min(max_bytes as usize));
        if let Some(&HistoryEntry { summary: HistorySummary::Chunk(oldest), .. }) = entries.last() {
            let checkpoint = self.index.find_checkpoint_after(oldest.base.sequence);
            entries.extend(checkpoint.filter(
                |entry| matches!(entry.summary, HistorySummary::Checkpoint(end) if end <= last),
            ));
        }
        let reader = Reader::Backfill { peer, last: Some(last) };
        let result = self.start_peer_read(outbox, peer, entries, reader, now);
        if result != Ok(true) {
            outbox.send_to_peer(peer, PeerMessage::HistoryResponse { last, chunks: Vec::new() });
        }
        result.map(drop)
    }

    /// Sends `peer` the checkpoint of `epoch`.
    pub fn serve_epoch_checkpoint(
        &mut self,
        outbox: &mut Outbox,
        peer: ReplicaId,
        epoch: u64,
        now: LocalTime,
    ) -> Result<(), PeerError> {
        let entries = self.index.find_epoch_checkpoint_from(epoch).into_iter().collect();
        let reader = Reader::Backfill { peer, last: None };
        self.start_peer_read(outbox, peer, entries, reader, now).map(drop)
    }

    /// Sends `peer` the first stored checkpoint that covers a record after `after`.
    pub fn serve_periodic_checkpoint(
        &mut self,
        outbox: &mut Outbox,
        peer: ReplicaId,
        after: Sequence,
        now: LocalTime,
    ) -> Result<(), PeerError> {
        let entries = self.index.find_checkpoint_after(after).into_iter().collect();
        let reader = Reader::Backfill { peer, last: None };
        self.start_peer_read(outbox, peer, entries, reader, now).map(drop)
    }

    /// Sends `peer` the receipts for the oldest of `sequences`. It asks again for the others.
    pub fn serve_receipts(
        &mut self,
        outbox: &mut Outbox,
        peer: ReplicaId,
        sequences: BTreeSet<Sequence>,
        now: LocalTime,
    ) -> Result<(), PeerError> {
        let (Some(&first), Some(&last)) = (sequences.first(), sequences.last()) else {
            return Ok(());
        };
        let chunks = self.index.iter_chunks_from(first);
        let entries = take_batch(chunks.take_while(|chunk| chunk.range.base.sequence < last));
        self.start_peer_read(outbox, peer, entries, Reader::Receipts { peer, sequences }, now)
            .map(drop)
    }

    /// Reads the outcomes of the stored records after `base` for [`Event::RecordsRead`].
    pub fn read_outcomes(&self, outbox: &mut Outbox, base: HistoryPosition) {
        let entries = take_bytes(self.index.iter_chunks_after(base), usize::MAX);
        outbox.push(Action::ReadHistory(HistoryRead { entries, reader: Reader::Outcomes(base) }));
    }

    pub fn handle_read(&mut self, outbox: &mut Outbox, output: HistoryReadOutput, now: LocalTime) {
        if let Some(entry) = output.damaged_entry {
            self.remove_damaged_entry(outbox, entry);
        }
        match output.response {
            Response::Client(requester, response) => {
                self.read_limits.client_read_count -= 1;
                outbox.respond_to_query(requester, response);
            }
            Response::Checkpoint { requester, after, header, entry } => {
                self.read_limits.client_read_count -= 1;
                let response = if self.is_checkpoint_superseded(entry, &header) {
                    self.index.remove_entry(entry);
                    self.serve_checkpoint(outbox, requester, after)
                } else {
                    Some(QueryResponse::HistoryCheckpoint(Some(header)))
                };
                if let Some(response) = response {
                    outbox.respond_to_query(requester, response);
                }
            }
            Response::Retried { entry, is_lost } => {
                let is_intact = output.damaged_entry.is_none();
                self.read_retries.finish_read(
                    &mut self.index,
                    RetryEntry { entry, is_lost },
                    is_intact,
                    now,
                )
            }
            // Another chunk may have replaced an unreadable one meanwhile.
            Response::Outcomes(base, records) => outbox
                .emit(Event::RecordsRead(base, output.damaged_entry.is_none().then_some(records))),
            Response::Calls { base, last, calls } => self.finish_call_read(base, last, calls),
            Response::Changes(chunks) => self.feed.handle_read(outbox, &self.index, chunks, now),
            Response::Proof(progress) => self.proofs.finish_read(outbox, progress),
            Response::Peer(peer, messages) => {
                self.read_limits.get_peer_limits(peer).read_count -= 1;
                messages.into_iter().for_each(|message| outbox.send_to_peer(peer, message));
            }
            Response::Verified { fetched, is_trusted } => {
                self.store_fetched_checkpoint(outbox, fetched, is_trusted, now)
            }
            Response::Receipts(peer, receipts) => {
                self.read_limits.get_peer_limits(peer).read_count -= 1;
                outbox.send_receipts(peer, &receipts);
            }
        }
    }

    /// Returns whether `entry` is a periodic checkpoint whose `header` certifies other records than the
    /// verified ones. That takes more than f faults: a restart after an object loss has certified them again.
    fn is_checkpoint_superseded(&self, entry: HistoryEntry, header: &CheckpointHeader) -> bool {
        let position = HistoryPosition::from_manifest(&header.manifest);
        let end =
            self.index.iter_chunks_from(position.sequence).next().map(|chunk| chunk.range.end);
        matches!(entry.summary, HistorySummary::Checkpoint(_))
            && end.is_some_and(|end| end.sequence == position.sequence && end != position)
    }

    /// Returns the first record from `first` on that this replica has, or may still get.
    fn find_next_available(&self, first: Sequence) -> Sequence {
        let first_retained = first.max(self.get_discarded_sequence().next());
        self.index.find_next_available(first).min(first_retained)
    }

    /// Returns whether a read has started.
    fn start_client_read(
        &mut self,
        outbox: &mut Outbox,
        entries: Vec<HistoryEntry>,
        reader: Reader,
    ) -> bool {
        if entries.is_empty() || self.read_limits.client_read_count == MAX_CLIENT_READ_COUNT {
            return false;
        }
        self.read_limits.client_read_count += 1;
        outbox.push(Action::ReadHistory(HistoryRead { entries, reader }));
        true
    }

    /// Returns whether a read has started.
    fn start_peer_read(
        &mut self,
        outbox: &mut Outbox,
        peer: ReplicaId,
        entries: Vec<HistoryEntry>,
        reader: Reader,
        now: LocalTime,
    ) -> Result<bool, PeerError> {
        if entries.is_empty() {
            return Ok(false);
        }
        let (limits, read) =
            (self.read_limits.get_peer_limits(peer), HistoryRead { entries, reader });
        let cost = compute_read_cost(read.get_byte_count());
        if limits.read_count == MAX_PEER_READ_COUNT || !limits.rate_limiter.try_charge(now, cost) {
            return Err(PeerError::OverBudget);
        }
        limits.read_count += 1;
        outbox.push(Action::ReadHistory(read));
        Ok(true)
    }
}

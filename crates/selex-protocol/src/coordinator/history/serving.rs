//! Answers administrators, clients and peers from the verified part of the history.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selex_types::{
    HistoryEntry, LocalTime, PeerMessage, QueryResponse, RateLimiter, ReplicaId, ReplicaSet,
    Sequence,
};

use super::index::take_batch;
use super::reading::{HistoryRead, HistoryReadOutput, Reader, Response};
use super::{ChangeQuery, History};
use crate::PeerError;
use crate::coordinator::{Action, Asker, Outbox};

/// Administrators' reads that may run at once. A further one gets an empty response.
const MAX_CLIENT_READ_COUNT: usize = 8;
/// A peer may start one read in this time, of at most one chunk's size.
const PEER_READ_COST: Duration = Duration::from_millis(20);

/// Bounds the reads that administrators and peers cause.
#[derive(Default)]
pub(super) struct ReadLimits {
    client_read_count: usize,
    reading_peers: ReplicaSet,
    peer_limiters: BTreeMap<ReplicaId, RateLimiter>,
}

impl History {
    /// Answers a query for the records from `first` on. `None` means that the answer follows.
    pub fn serve_records(
        &mut self,
        outbox: &mut Outbox,
        asker: Asker,
        first: Sequence,
    ) -> Option<QueryResponse> {
        let entries = take_batch(self.index.iter_chunks_from(first));
        if self.start_client_read(outbox, entries, Reader::Records { asker, first }) {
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
        asker: Asker,
        after: Sequence,
    ) -> Option<QueryResponse> {
        let entries = self.index.find_checkpoint_after(after).into_iter().collect();
        if self.start_client_read(outbox, entries, Reader::Checkpoint(asker)) {
            return None;
        }
        let latest = self.certified.as_ref().filter(|header| header.sequence() > after);
        Some(QueryResponse::HistoryCheckpoint(latest.cloned()))
    }

    /// Answers an authenticated client's query for its changes, now or after a read.
    pub fn serve_changes(&mut self, outbox: &mut Outbox, query: ChangeQuery, now: LocalTime) {
        let first = Sequence(query.after.0.saturating_add(1));
        match &self.certified {
            Some(header) if self.find_next_available(first) == first => {
                self.feed.handle_query(outbox, &self.index, (query, header.manifest.position), now);
            }
            _ => outbox.respond_to_query(query.asker, QueryResponse::ChangesDiscarded),
        }
    }

    /// Sends `peer` the chunks that end with the record `last`, newest first.
    pub fn serve_backfill(
        &mut self,
        outbox: &mut Outbox,
        peer: ReplicaId,
        last: Sequence,
        now: LocalTime,
    ) -> Result<(), PeerError> {
        let entries = take_batch(self.index.iter_chunks_back_from(last));
        let result =
            self.start_peer_read(outbox, peer, entries, Reader::Backfill { peer, last }, now);
        if result != Ok(true) {
            outbox.send_to_peer(peer, PeerMessage::HistoryResponse { last, chunks: Vec::new() });
        }
        result.map(drop)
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

    pub fn handle_read(&mut self, outbox: &mut Outbox, output: HistoryReadOutput, now: LocalTime) {
        if let Some(entry) = output.damaged_entry
            && self.index.remove_entry(entry)
        {
            tracing::warn!(?entry.location, "a part of the history is damaged; fetching it again");
            outbox.counters.damaged_history_count += 1;
        }
        match output.response {
            Response::Client(asker, response) => {
                self.read_limits.client_read_count -= 1;
                outbox.respond_to_query(asker, response);
            }
            Response::Changes(query, chunks) => {
                self.feed.handle_read(outbox, &self.index, (query, chunks), now)
            }
            Response::Peer(peer, message) => {
                self.read_limits.reading_peers.remove(peer);
                outbox.send_to_peer(peer, message);
            }
            Response::Receipts(peer, receipts) => {
                self.read_limits.reading_peers.remove(peer);
                outbox.send_receipts(ReplicaSet::single(peer), receipts, true);
            }
        }
    }

    /// Returns the first record from `first` on that this replica has, or is about to have.
    fn find_next_available(&self, first: Sequence) -> Sequence {
        let is_unsynced = self.get_synced_sequence() < first;
        if is_unsynced { first } else { self.index.find_next_available(first) }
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
        let limits = &mut self.read_limits;
        if entries.is_empty() {
            return Ok(false);
        }
        let limiter = limits.peer_limiters.entry(peer).or_insert(RateLimiter::new(PEER_READ_COST));
        if !limiter.try_charge(now, PEER_READ_COST) || !limits.reading_peers.insert(peer) {
            return Err(PeerError::OverBudget);
        }
        outbox.push(Action::ReadHistory(HistoryRead { entries, reader }));
        Ok(true)
    }
}

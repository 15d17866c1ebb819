//! Answers administrators and peers from the verified part of the history.

use std::collections::BTreeSet;
use std::time::Duration;

use selex_types::{HistoryEntry, PeerMessage, QueryResponse, ReplicaId, ReplicaSet, Sequence};

use super::History;
use super::index::take_batch;
use super::reading::{HistoryRead, HistoryReadOutput, Reader, Response};
use crate::PeerError;
use crate::coordinator::{Action, Asker, Outbox};

/// Administrators' reads that may run at once. A further one gets an empty response.
const MAX_CLIENT_READ_COUNT: usize = 8;
/// A peer may start one read in this time, of at most one chunk's size.
pub(super) const PEER_READ_INTERVAL: Duration = Duration::from_millis(20);

/// The reads that are running, and the peers that have used up their interval.
#[derive(Default)]
pub(super) struct ReadLimits {
    client_read_count: usize,
    reading_peers: ReplicaSet,
    recent_peers: ReplicaSet,
}

impl ReadLimits {
    /// Call it once per [`PEER_READ_INTERVAL`].
    pub fn begin_interval(&mut self) {
        self.recent_peers = ReplicaSet::EMPTY;
    }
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
        let is_pending = self.get_unsynced_base().is_some_and(|base| base < first);
        let oldest_retained =
            if is_pending { first } else { self.index.find_next_available(first) };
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

    /// Sends `peer` the chunks that end with the record `last`, newest first.
    pub fn serve_backfill(
        &mut self,
        outbox: &mut Outbox,
        peer: ReplicaId,
        last: Sequence,
    ) -> Result<(), PeerError> {
        let entries = take_batch(self.index.iter_chunks_back_from(last));
        let result = self.start_peer_read(outbox, peer, entries, Reader::Backfill { peer, last });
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
    ) -> Result<(), PeerError> {
        let (Some(&first), Some(&last)) = (sequences.first(), sequences.last()) else {
            return Ok(());
        };
        let chunks = self.index.iter_chunks_from(first);
        let entries = take_batch(chunks.take_while(|chunk| chunk.range.base.sequence < last));
        self.start_peer_read(outbox, peer, entries, Reader::Receipts { peer, sequences }).map(drop)
    }

    pub fn handle_read(&mut self, outbox: &mut Outbox, output: HistoryReadOutput) {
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
    ) -> Result<bool, PeerError> {
        let limits = &mut self.read_limits;
        if entries.is_empty() {
            return Ok(false);
        }
        if !limits.recent_peers.insert(peer) || !limits.reading_peers.insert(peer) {
            return Err(PeerError::OverBudget);
        }
        outbox.push(Action::ReadHistory(HistoryRead { entries, reader }));
        Ok(true)
    }
}

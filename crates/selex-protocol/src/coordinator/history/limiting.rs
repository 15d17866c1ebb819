//! Decides whose requests are refused because their records would displace those of others.

use selex_types::{ClientId, HistoryChunk, HistoryEntry, HistorySummary, Sequence, Snapshot};

use super::dominance::LatestCalls;
use super::reading::{HistoryRead, Reader};
use super::{History, count_bytes};
use crate::coordinator::{Action, Outbox};

/// A read of skipped calls ends after this many bytes. One starts per tick at most.
const CALL_READ_BYTES: u32 = 4 << 20;

impl History {
    /// Records an ordered request for the service.
    pub fn record_call(&mut self, client: ClientId, sequence: Sequence) {
        self.dominance.record_call(client, sequence);
    }

    /// Reads the latest records whose calls this process has not seen, if a refusal depends on them.
    pub(super) fn start_call_read(&mut self, outbox: &mut Outbox) {
        if self.is_reading_calls
            || self.index.get_archived_sequence().is_some()
            || !(self.dominance)
                .needs_unread_records(self.get_max_bytes(), self.index.get_released_sequence())
        {
            return;
        }
        let (last, mut byte_count) = (self.dominance.unread_sequence, 0);
        let mut entries = Vec::new();
        for chunk in self.index.iter_chunks_back_from(last) {
            let summary = HistorySummary::Chunk(chunk.range);
            entries.push(HistoryEntry { summary, location: chunk.location });
            byte_count += chunk.location.byte_count;
            if byte_count >= CALL_READ_BYTES {
                break;
            }
        }
        if !entries.is_empty() {
            self.is_reading_calls = true;
            outbox
                .push(Action::ReadHistory(HistoryRead { entries, reader: Reader::Calls { last } }));
        } else if self.is_complete() {
            // No replica has that record.
            self.dominance.unread_sequence = self.index.find_chunk_end_before(last);
        }
    }

    /// Takes the latest `calls` among the records after `base` through `last`.
    pub(super) fn finish_call_read(&mut self, base: Sequence, last: Sequence, calls: LatestCalls) {
        self.is_reading_calls = false;
        calls.iter_calls().for_each(|(client, sequence)| self.record_call(client, sequence));
        // A state sync may have skipped further records meanwhile.
        if self.dominance.unread_sequence == last {
            self.dominance.unread_sequence = base;
        }
    }

    /// Counts `chunks`, which end at `snapshot` and are about to be appended, against their clients.
    pub fn charge_chunks(&mut self, chunks: &[HistoryChunk], snapshot: &Snapshot) {
        let (max_bytes, time) = (self.get_max_bytes(), snapshot.control().rules.running_time);
        let get_weight =
            |client| snapshot.decode_client(client).map_or(1, |record| record.profile.weight);
        if let Some(client) = self.inventories.find_dominant_client() {
            self.dominance.adopt_client(client, max_bytes);
        }
        let records = chunks.iter().flat_map(HistoryChunk::iter_sizes);
        self.dominance.add_records(records, time, max_bytes, get_weight);
        let byte_count = self.index.get_byte_count()
            + count_bytes(self.queued_chunks.iter().chain(chunks)) as u64;
        let released = self.index.get_released_sequence();
        let has_archiver = self.index.get_archived_sequence().is_some();
        let client =
            self.dominance.update_dominant_client(has_archiver, byte_count, max_bytes, released);
        if std::mem::replace(&mut self.dominant_client, client) != client
            && let Some(client) = client
        {
            tracing::warn!(
                %client, byte_count, max_bytes,
                "refusing a client's requests, since its records displace the others' history; \
                 if its traffic is legitimate, raise its weight or start `selex archive`"
            );
        }
    }

    /// Lists the clients that have used up their share of the history.
    pub fn list_over_share_clients(&self) -> Vec<ClientId> {
        if self.index.get_archived_sequence().is_some() {
            return self.shares.get_over_share_clients().to_vec();
        }
        // A replica that has restarted or skipped records has not counted them.
        Vec::from_iter(self.dominant_client.or_else(|| self.inventories.find_dominant_client()))
    }
}

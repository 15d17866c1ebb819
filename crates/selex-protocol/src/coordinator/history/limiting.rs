//! Decides whose requests are refused because their records would displace those of others.

use selex_types::{ClientId, HistoryChunk, Sequence, Snapshot};

use super::{History, count_bytes};

impl History {
    /// Records an ordered request for the service.
    pub fn record_call(&mut self, client: ClientId, sequence: Sequence) {
        self.dominance.record_call(client, sequence);
    }

    /// Counts `chunks`, which end at `snapshot` and are about to be appended, against their clients.
    pub fn charge_chunks(&mut self, chunks: &[HistoryChunk], snapshot: &Snapshot) {
        let (max_bytes, time) = (self.get_max_bytes(), snapshot.control().rules.running_time);
        let get_weight =
            |client| snapshot.decode_client(client).map_or(1, |record| record.profile.weight);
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

//! Keeps one client from displacing the records that an archiver has not yet fetched.
//!
//! The running hash covers whole records, so the history can only be released oldest first. The only
//! way to protect the others' records is therefore to stop admitting the client's requests.

use selex_types::{ClientId, HistoryChunk};

use crate::HashMap;

/// A client's unarchived records may fill one part in this many of the history's size limit.
const SHARE_DIVISOR: u64 = 4;
/// Records are not counted while the archiver lags by less than one part in this many.
const COUNTING_DIVISOR: u64 = 64;

/// An estimate of each client's bytes among the unarchived records.
#[derive(Default)]
pub(super) struct ClientShares {
    client_bytes: HashMap<ClientId, u64>,
    over_share_clients: Vec<ClientId>,
}

impl ClientShares {
    fn is_over_share(&self, client: &ClientId) -> bool {
        self.over_share_clients.contains(client)
    }

    pub fn get_over_share_clients(&self) -> &[ClientId] {
        &self.over_share_clients
    }

    /// Counts new `chunks`, with which the archiver lacks `unarchived_bytes`.
    pub fn add_chunks(&mut self, chunks: &[HistoryChunk], unarchived_bytes: u64, max_bytes: u64) {
        if unarchived_bytes > max_bytes / COUNTING_DIVISOR {
            for (client, byte_count) in chunks.iter().flat_map(HistoryChunk::iter_sizes) {
                *self.client_bytes.entry(client).or_default() += byte_count as u64;
            }
        }
        self.update_shares(unarchived_bytes, max_bytes);
    }

    /// Assumes that the archiver's progress has reduced all clients' bytes in proportion.
    pub fn update_shares(&mut self, unarchived_bytes: u64, max_bytes: u64) {
        let total_bytes: u64 = self.client_bytes.values().sum();
        if total_bytes > unarchived_bytes {
            let factor = unarchived_bytes as f64 / total_bytes as f64;
            self.client_bytes
                .values_mut()
                .for_each(|bytes| *bytes = (*bytes as f64 * factor) as u64);
            self.client_bytes.retain(|_, bytes| *bytes > 0);
        }
        let clients =
            self.client_bytes.iter().filter(|(_, bytes)| **bytes > max_bytes / SHARE_DIVISOR);
        let clients: Vec<_> = clients.map(|(&client, _)| client).collect();
        for client in clients.iter().filter(|client| !self.is_over_share(client)) {
            tracing::warn!(
                %client, unarchived_bytes, max_bytes,
                "refusing a client's requests until the archiver fetches its records; \
                 start `selex archive`, or run `selex archive --detach`"
            );
        }
        for client in self.over_share_clients.iter().filter(|client| !clients.contains(client)) {
            tracing::info!(%client, "the archiver's lag no longer blocks a client's requests");
        }
        self.over_share_clients = clients;
    }
}

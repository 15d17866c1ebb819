//! Collects a driver's messages to clients, in one batch for each shard. Injected faults apply here.

use selex_faults::Delivery;
use selex_protocol::coordinator::ConnectionId;
use selex_types::ServerMessage;

use super::client_shard::{Replies, get_shard_index};
use super::clients::Shards;
use super::peers::PeerLinks;

pub(super) struct ClientTable {
    shards: Shards,
    batches: Vec<Replies>,
    peers: PeerLinks,
}

impl ClientTable {
    pub fn new(shards: Shards, peers: PeerLinks) -> Self {
        Self { batches: vec![Vec::new(); shards.len()], shards, peers }
    }

    pub fn count_connections(&self) -> usize {
        self.shards.iter().map(|shard| shard.count_connections()).sum()
    }

    /// The message leaves with the next [`Self::flush`], unless its connection has closed.
    pub fn send_message(&mut self, connection: ConnectionId, message: ServerMessage) {
        let index = get_shard_index(connection);
        let Some(batch) = self.batches.get_mut(index) else { return };
        let Some(context) = self.peers.get_fault_context() else {
            return batch.push((connection, message));
        };
        match context.rewrite_client_message(connection.0, message) {
            Some(Delivery { message, delay }) if delay.is_zero() => {
                batch.push((connection, message))
            }
            Some(Delivery { message, delay }) => {
                let shard = self.shards[index].clone();
                let send = move || shard.send_replies(&mut vec![(connection, message)]);
                self.peers.delay_line.send_after(delay, send);
            }
            None => {}
        }
    }

    pub fn flush(&mut self) {
        for (shard, batch) in self.shards.iter().zip(&mut self.batches) {
            shard.send_replies(batch);
        }
    }
}

//! A driver's table of open client connections. Injected faults apply here.

use std::collections::HashMap;
use std::sync::Arc;

use selex_faults::Delivery;
use selex_protocol::coordinator::ConnectionId;
use selex_types::ServerMessage;

use super::clients::ClientConnection;
use super::peers::PeerLinks;

/// Beyond this many unsent bytes in all, the connection that has the most is closed.
const MAX_UNSENT_BYTES: usize = 256 << 20;

pub(super) struct ClientTable {
    connections: HashMap<ConnectionId, Arc<ClientConnection>>,
    peers: PeerLinks,
}

impl ClientTable {
    pub fn new(peers: PeerLinks) -> Self {
        Self { connections: HashMap::new(), peers }
    }

    pub fn count_connections(&self) -> usize {
        self.connections.len()
    }

    pub fn insert_connection(&mut self, client: Arc<ClientConnection>) {
        self.connections.insert(client.id, client);
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.connections.remove(&connection);
    }

    pub fn send_message(&self, connection: ConnectionId, message: ServerMessage) {
        let Some(client) = self.connections.get(&connection) else { return };
        let Some(context) = self.peers.get_fault_context() else {
            return client.send_message(&message);
        };
        if let Some(Delivery { message, delay }) =
            context.rewrite_client_message(connection.0, message)
        {
            let client = client.clone();
            self.peers.delay_line.send_after(delay, move || client.send_message(&message));
        }
    }

    pub fn enforce_unsent_limit(&self) {
        let get_unsent_bytes = |client: &&Arc<ClientConnection>| client.get_unsent_bytes();
        let mut total_bytes: usize =
            self.connections.values().map(|client| get_unsent_bytes(&client)).sum();
        if total_bytes <= MAX_UNSENT_BYTES {
            return;
        }
        let mut clients: Vec<_> = self.connections.values().collect();
        clients.sort_by_cached_key(get_unsent_bytes);
        while let Some(client) = clients.pop().filter(|_| total_bytes > MAX_UNSENT_BYTES) {
            total_bytes = total_bytes.saturating_sub(get_unsent_bytes(&client));
            client.close();
        }
    }
}

//! Asks the replicas whether they accept a client's key, without ordering a request.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use selex_types::{ClientId, Query};

use crate::{Client, Identity, QueryError};

/// Connections that are authenticated with one client's key.
pub struct KeyProbe {
    connections: Client,
    client: ClientId,
}

impl KeyProbe {
    /// Starts to connect to the replicas of `client`. Must be called within a Tokio runtime.
    pub fn connect(client: &Client, identity: &Identity) -> Self {
        let connections = client.connect_as(identity);
        Self { connections, client: identity.client_id() }
    }

    /// Returns whether the key is registered and not revoked, by the first f + 1 replicas that agree.
    /// Returns `None` if too few have within `timeout`.
    pub async fn check_key(&self, timeout: Duration) -> Option<bool> {
        let quorums = self.connections.watch_membership().borrow().quorums();
        let query = Query::KeyAccess { client: self.client };
        let mut responses: FuturesUnordered<_> = (quorums.all().iter())
            .map(|replica| self.connections.query_replica(replica, query.clone(), timeout))
            .collect();
        let mut counts = [0, 0];
        while let Some(response) = responses.next().await {
            let is_accepted = match response {
                Ok(_) => true,
                Err(QueryError::Unauthorized { .. }) => false,
                Err(_) => continue,
            };
            counts[usize::from(is_accepted)] += 1;
            if counts.contains(&quorums.weak()) {
                return Some(is_accepted);
            }
        }
        None
    }
}

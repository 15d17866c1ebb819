//! Bounds a listener's open connections.
//!
//! Dialers may be anonymous. So that a few hosts cannot lock all others out, a full listener makes
//! room by closing the newest connection of the host that has the most.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::oneshot;

#[derive(Clone)]
pub(crate) struct ConnectionLimit {
    max_count: usize,
    connections: Arc<Mutex<Connections>>,
}

#[derive(Default)]
struct Connections {
    total_count: usize,
    next_id: u64,
    /// No map is empty. Dropping a sender evicts its connection.
    by_host: HashMap<IpAddr, BTreeMap<u64, oneshot::Sender<()>>>,
}

/// Counts one connection until it is dropped or evicted.
pub(crate) struct ConnectionPermit {
    limit: ConnectionLimit,
    host: IpAddr,
    id: u64,
    eviction: Option<oneshot::Receiver<()>>,
    /// See [`crate::Endpoint::find_oldest_client_version`].
    pub client_token: Option<Arc<()>>,
}

impl ConnectionLimit {
    pub fn new(max_count: usize) -> Self {
        Self { max_count, connections: Arc::default() }
    }

    /// Returns the reason for a refusal if a limit is reached.
    pub fn acquire_permit(&self, host: IpAddr) -> Result<ConnectionPermit, String> {
        let mut connections = self.connections.lock();
        let host_count = connections.by_host.get(&host).map_or(0, BTreeMap::len);
        if connections.total_count == self.max_count {
            let (evicted_host, id) =
                connections.select_eviction(host_count + 1).ok_or_else(|| {
                    format!("the listener has its limit of {} connections", self.max_count)
                })?;
            connections.remove_connection(evicted_host, id);
        }
        let (id, (sender, eviction)) = (connections.next_id, oneshot::channel());
        connections.by_host.entry(host).or_default().insert(id, sender);
        connections.next_id += 1;
        connections.total_count += 1;
        Ok(ConnectionPermit {
            limit: self.clone(),
            host,
            id,
            eviction: Some(eviction),
            client_token: None,
        })
    }
}

impl Connections {
    /// Returns the newest connection of the host with the most, if it has over `retained_count`.
    fn select_eviction(&self, retained_count: usize) -> Option<(IpAddr, u64)> {
        let (&host, senders) = self.by_host.iter().max_by_key(|(_, senders)| senders.len())?;
        let (&id, _) = senders.last_key_value()?;
        (senders.len() > retained_count).then_some((host, id))
    }

    fn remove_connection(&mut self, host: IpAddr, id: u64) {
        let Some(senders) = self.by_host.get_mut(&host) else { return };
        self.total_count -= usize::from(senders.remove(&id).is_some());
        if senders.is_empty() {
            self.by_host.remove(&host);
        }
    }
}

impl ConnectionPermit {
    /// Returns a future that completes when the permit is evicted or dropped. Call it once.
    pub fn take_eviction(&mut self) -> impl Future<Output = ()> + use<> {
        self.eviction.take().expect("a connection is started once").map(drop)
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        self.limit.connections.lock().remove_connection(self.host, self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_CONNECTION_COUNT: usize = 4096;

    #[test]
    fn hosts_share_a_full_listener_equally() {
        let limit = ConnectionLimit::new(MAX_CONNECTION_COUNT);
        let acquire_all = |host: u8| -> Vec<_> {
            std::iter::from_fn(|| limit.acquire_permit([127, 0, 0, host].into()).ok()).collect()
        };
        let mut permits = [1, 2, 3, 4, 5].map(acquire_all);
        assert_eq!(permits.each_ref().map(Vec::len), [4096, 2048, 1365, 1024, 819]);
        for host_permits in &mut permits {
            host_permits.retain_mut(|permit| permit.take_eviction().now_or_never().is_none());
            assert!((819..=820).contains(&host_permits.len()));
        }
        assert_eq!(permits.iter().flatten().count(), MAX_CONNECTION_COUNT);
        drop(permits);
        assert!(limit.connections.lock().by_host.is_empty());
        assert_eq!(acquire_all(5).len(), MAX_CONNECTION_COUNT);
    }
}

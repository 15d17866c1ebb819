//! Bounds a listener's open connections, in all and for each remote host.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;

const MAX_CONNECTION_COUNT: usize = 4096;
/// Dialers may be anonymous, so without this limit one host could take every connection.
const MAX_CONNECTION_COUNT_PER_HOST: usize = MAX_CONNECTION_COUNT / 4;

#[derive(Clone, Default)]
pub(crate) struct ConnectionLimit(Arc<Mutex<Counts>>);

#[derive(Default)]
struct Counts {
    total: usize,
    /// No count is zero.
    by_host: HashMap<IpAddr, usize>,
}

/// Counts one connection until it is dropped.
pub(crate) struct ConnectionPermit {
    limit: ConnectionLimit,
    host: IpAddr,
}

impl ConnectionLimit {
    /// Returns the reason for a refusal if a limit is reached.
    pub fn acquire_permit(&self, host: IpAddr) -> Result<ConnectionPermit, String> {
        let mut counts = self.0.lock();
        if counts.total == MAX_CONNECTION_COUNT {
            return Err(format!(
                "the listener has its limit of {MAX_CONNECTION_COUNT} connections"
            ));
        }
        let host_count = counts.by_host.entry(host).or_default();
        if *host_count == MAX_CONNECTION_COUNT_PER_HOST {
            return Err(format!(
                "{host} has its limit of {host_count} connections to the listener"
            ));
        }
        *host_count += 1;
        counts.total += 1;
        Ok(ConnectionPermit { limit: self.clone(), host })
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let mut counts = self.limit.0.lock();
        counts.total -= 1;
        match counts.by_host.get_mut(&self.host) {
            Some(count) if *count > 1 => *count -= 1,
            _ => drop(counts.by_host.remove(&self.host)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_host_cannot_take_every_connection() {
        let limit = ConnectionLimit::default();
        let acquire_all = |host: u8| -> Vec<_> {
            std::iter::from_fn(|| limit.acquire_permit([127, 0, 0, host].into()).ok()).collect()
        };
        let permits = [1, 2, 3, 4, 5].map(acquire_all);
        assert_eq!(permits.each_ref().map(Vec::len), [1024, 1024, 1024, 1024, 0]);
        drop(permits);
        assert!(limit.0.lock().by_host.is_empty());
        assert_eq!(acquire_all(5).len(), 1024);
    }
}

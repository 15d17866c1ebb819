//! Keeps one checkpoint's object versions on the replicas' disks while they are read.

use std::time::Duration;

use selex_types::{Height, Query, QueryResponse, ReplicaId, ReplicaSet};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::{RETRY_DELAY, RemoteCluster};

/// A replica that is behind may still grant a lease within this time. One that is ahead never will.
const GRANT_TIMEOUT: Duration = Duration::from_secs(1);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);

/// Renews the lease on every replica until it is dropped.
pub(super) struct Lease {
    _renewals: JoinSet<()>,
}

impl Lease {
    /// Asks all replicas at once, and waits until `required_count` have granted the lease.
    pub async fn acquire(
        cluster: &RemoteCluster,
        height: Height,
        required_count: usize,
    ) -> Result<Self, String> {
        let (sender, mut grantors) = watch::channel(ReplicaSet::EMPTY);
        let replicas = cluster.get_quorums().all().iter();
        let renew = |replica| renew_lease(cluster.clone(), replica, height, sender.clone());
        let lease = Self { _renewals: replicas.map(renew).collect() };
        let is_granted = |grantors: &ReplicaSet| grantors.len() >= required_count;
        if timeout(GRANT_TIMEOUT, grantors.wait_for(is_granted)).await.is_ok() {
            return Ok(lease);
        }
        let count = grantors.borrow().len();
        Err(format!("{count} replicas leased height {height}; {required_count} are required"))
    }
}

async fn renew_lease(
    cluster: RemoteCluster,
    replica: ReplicaId,
    height: Height,
    grantors: watch::Sender<ReplicaSet>,
) {
    let mut delay = RETRY_DELAY;
    loop {
        let response = cluster.send_query(replica, Query::LeaseObjects(height)).await;
        if response == Some(QueryResponse::LeaseObjects { is_granted: true }) {
            grantors.send_if_modified(|grantors| grantors.insert(replica));
            delay = RENEWAL_INTERVAL;
        }
        sleep(delay).await;
        delay = RENEWAL_INTERVAL.min(2 * delay);
    }
}

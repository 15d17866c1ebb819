//! Keeps one checkpoint's object versions on the replicas' disks while they are read.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use selex_types::timing::{LEASE_RENEWAL_INTERVAL, POLL_INTERVAL};
use selex_types::{Height, Query, QueryResponse, ReplicaId};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::RemoteCluster;

/// Renews the lease on every replica until it is dropped.
pub(crate) struct Lease {
    cluster: RemoteCluster,
    height: Height,
    renewals: JoinSet<()>,
    /// Each replica's latest answer.
    grants: watch::Receiver<BTreeMap<ReplicaId, Grant>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Grant {
    Refused,
    Granted,
    Expiring,
}

impl Lease {
    /// Returns whether f + 1 replicas have announced that they will soon end the lease.
    pub fn is_expiring(&self) -> bool {
        let count = self.grants.borrow().values().filter(|&&it| it == Grant::Expiring).count();
        count >= self.cluster.get_quorums().weak()
    }

    /// Tells the replicas in the background, so that they need not wait for the lease to expire.
    pub fn release(mut self) {
        self.renewals.abort_all();
        for replica in self.cluster.get_quorums().all().iter() {
            let (cluster, query) = (self.cluster.clone(), Query::ReleaseObjects(self.height));
            tokio::spawn(async move { cluster.send_query(replica, query).await });
        }
    }

    /// Like [`Self::acquire`], for one of several attempts that share `last_refused_height`.
    ///
    /// Over a slow link, each offered checkpoint is pruned before its lease arrives. So a repeated
    /// refusal leases the estimated height of the next offer, which keeps all later checkpoints too.
    pub async fn acquire_offered(
        cluster: &RemoteCluster,
        height: Height,
        required_count: usize,
        last_refused_height: &Mutex<Option<Height>>,
    ) -> Result<Self, String> {
        let result = Self::acquire(cluster, height, required_count).await;
        if result.is_ok() || Some(height) <= *last_refused_height.lock() {
            return result;
        }
        let earlier_height = last_refused_height.lock().replace(height);
        if let Some(earlier_height) = earlier_height {
            // It lasts for a minute without a renewal.
            let next_height = Height(height.0.saturating_add(height.0 - earlier_height.0));
            _ = Self::acquire(cluster, next_height, required_count).await;
        }
        result
    }

    /// Asks all replicas at once, and waits until `required_count` have granted the lease, or too
    /// many have not.
    async fn acquire(
        cluster: &RemoteCluster,
        height: Height,
        required_count: usize,
    ) -> Result<Self, String> {
        let (sender, mut receiver) = watch::channel(BTreeMap::new());
        let replicas = cluster.get_quorums().all();
        let renew = |replica| renew_lease(cluster.clone(), replica, height, sender.clone());
        let (renewals, grants) = (replicas.iter().map(renew).collect(), receiver.clone());
        let lease = Self { cluster: cluster.clone(), height, renewals, grants };
        let count_grants = |grants: &BTreeMap<_, Grant>| {
            grants.values().filter(|&&it| it != Grant::Refused).count()
        };
        let is_decided = |grants: &BTreeMap<_, _>| {
            let count = count_grants(grants);
            count >= required_count || count + replicas.len() - grants.len() < required_count
        };
        let count = receiver.wait_for(is_decided).await.map_or(0, |grants| count_grants(&grants));
        if count >= required_count {
            return Ok(lease);
        }
        Err(format!("{count} replicas leased height {height}; {required_count} are required"))
    }
}

async fn renew_lease(
    cluster: RemoteCluster,
    replica: ReplicaId,
    height: Height,
    grants: watch::Sender<BTreeMap<ReplicaId, Grant>>,
) {
    let mut delay = POLL_INTERVAL;
    loop {
        let grant = match cluster.send_query(replica, Query::LeaseObjects(height)).await {
            Some(QueryResponse::LeaseObjects { is_granted: true }) => Grant::Granted,
            Some(QueryResponse::LeaseExpiring) => Grant::Expiring,
            _ => Grant::Refused,
        };
        grants.send_modify(|grants| _ = grants.insert(replica, grant));
        if grant != Grant::Refused {
            delay = LEASE_RENEWAL_INTERVAL;
        }
        sleep(delay).await;
        delay = LEASE_RENEWAL_INTERVAL.min(2 * delay);
    }
}

//! Keeps one checkpoint's object versions on the replicas' disks while they are read.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use selex_types::{Height, Query, QueryResponse, ReplicaId};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{RETRY_DELAY, RemoteCluster};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);

/// Renews the lease on every replica until it is dropped.
pub(super) struct Lease {
    _renewals: JoinSet<()>,
}

impl Lease {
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
        let lease = Self { _renewals: replicas.iter().map(renew).collect() };
        let count_grants = |grants: &BTreeMap<_, bool>| grants.values().filter(|&&it| it).count();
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
    grants: watch::Sender<BTreeMap<ReplicaId, bool>>,
) {
    let mut delay = RETRY_DELAY;
    loop {
        let response = cluster.send_query(replica, Query::LeaseObjects(height)).await;
        let is_granted = response == Some(QueryResponse::LeaseObjects { is_granted: true });
        grants.send_modify(|grants| _ = grants.insert(replica, is_granted));
        if is_granted {
            delay = RENEWAL_INTERVAL;
        }
        sleep(delay).await;
        delay = RENEWAL_INTERVAL.min(2 * delay);
    }
}

//! Keeps one checkpoint's object versions on the replicas' disks while they are read.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use parking_lot::Mutex;
use selex_types::timing::{LEASE_RENEWAL_INTERVAL, POLL_INTERVAL};
use selex_types::{Height, Query, QueryResponse, ReplicaId};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::task::TaskTracker;

use super::{HEDGE_DELAY, RemoteCluster};

/// The tasks that tell the replicas of dropped leases.
static RELEASES: LazyLock<TaskTracker> = LazyLock::new(TaskTracker::new);

/// Waits until the replicas know of each [`crate::CheckpointReader`] that was dropped, or for a quarter
/// of a second. Call it before the runtime ends, or they keep its versions for a minute.
pub async fn wait_for_lease_releases() {
    RELEASES.close();
    RELEASES.wait().await;
}

/// Renews the lease on every replica until it is dropped, and then releases it.
pub(crate) struct Lease {
    cluster: RemoteCluster,
    height: Height,
    renewals: JoinSet<()>,
    is_released_on_drop: bool,
    /// Each replica's latest answer.
    grants: watch::Receiver<BTreeMap<ReplicaId, Grant>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Grant {
    Unanswered,
    Refused,
    Granted,
    Expiring,
}

impl Grant {
    fn is_held(self) -> bool {
        matches!(self, Self::Granted | Self::Expiring)
    }
}

impl Lease {
    /// Returns whether f + 1 replicas have announced that they will soon end the lease, or have ended it.
    pub fn is_expiring(&self) -> bool {
        let is_ending = |grant: &&Grant| matches!(grant, Grant::Expiring | Grant::Refused);
        let count = self.grants.borrow().values().filter(is_ending).count();
        count >= self.cluster.get_quorums().weak()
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
            if let Ok(mut lease) = Self::acquire(cluster, next_height, required_count).await {
                lease.is_released_on_drop = false;
            }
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
        cluster.leased_heights.lock().push(height);
        let lease =
            Self { cluster: cluster.clone(), height, renewals, is_released_on_drop: true, grants };
        let count_grants =
            |grants: &BTreeMap<_, Grant>| grants.values().filter(|it| it.is_held()).count();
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

impl Drop for Lease {
    fn drop(&mut self) {
        self.renewals.abort_all();
        let (height, mut heights) = (self.height, self.cluster.leased_heights.lock());
        let index = heights.iter().position(|&leased| leased == height);
        heights.swap_remove(index.expect("each lease has an element"));
        let runtime = tokio::runtime::Handle::try_current().ok();
        let Some(runtime) = runtime.filter(|_| self.is_released_on_drop) else { return };
        for replica in self.cluster.get_quorums().all().iter() {
            let cluster = self.cluster.clone();
            let release = async move {
                // A connection has only one lease of each height.
                if !cluster.leased_heights.lock().contains(&height) {
                    let query = cluster.send_query(replica, Query::ReleaseObjects(height));
                    _ = timeout(HEDGE_DELAY, query).await;
                }
            };
            RELEASES.spawn_on(release, &runtime);
        }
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
            Some(QueryResponse::LeaseObjects { is_granted: false }) => Grant::Refused,
            _ => Grant::Unanswered,
        };
        grants.send_modify(|grants| _ = grants.insert(replica, grant));
        if grant.is_held() {
            delay = LEASE_RENEWAL_INTERVAL;
        }
        sleep(delay).await;
        delay = LEASE_RENEWAL_INTERVAL.min(2 * delay);
    }
}

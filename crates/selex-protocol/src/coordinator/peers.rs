//! What each peer has announced, and its budget of work.

use std::collections::BTreeSet;
use std::time::Duration;

use selex_types::limits::{MAX_TEXT_BYTES, MAX_WORKER_COUNT};
use selex_types::timing::{GRACE_PERIOD, STALL_TIMEOUT};
use selex_types::{
    ClusterId, Heartbeat, Height, LocalTime, Membership, Quorums, RateLimit, RateLimiter,
    ReplicaId, WorkerInfo, get_encoded_length,
};

use crate::PeerError;

/// The responses that a peer may cause. Its queries and signatures count as bytes too, and only its
/// reads of the history as messages.
pub(super) const PEER_LIMIT: RateLimit =
    RateLimit { messages_per_s: 50, items_per_s: 0, bytes_per_s: 100_000_000, burst_ms: 100 };
/// After a change of a peer's workers, each bucket's owner is computed again, with one hash per
/// worker. So each worker is an item. A later announcement repeats a refused one.
const CHANGE_LIMIT: RateLimit =
    RateLimit { messages_per_s: 0, items_per_s: 50, bytes_per_s: 0, burst_ms: 2000 };
pub(super) const SIGNATURE_COST_BYTES: usize = 128 << 10;
/// The quorum delay is rounded down to this, so that it is a constant zero on a fast cluster.
const QUORUM_DELAY_STEP: Duration = Duration::from_millis(100);

struct Peer {
    heartbeat: Heartbeat,
    running_until: LocalTime,
    membership: Option<Membership>,
    workers: Vec<WorkerInfo>,
    work_limiter: RateLimiter,
    change_limiter: RateLimiter,
}

impl Default for Peer {
    fn default() -> Self {
        Self {
            heartbeat: Heartbeat::default(),
            running_until: LocalTime(0),
            membership: None,
            workers: Vec::new(),
            work_limiter: PEER_LIMIT.create_limiter(),
            change_limiter: CHANGE_LIMIT.create_limiter(),
        }
    }
}

/// One entry per replica. This replica's own entry has its workers and nothing else.
pub(crate) struct Peers {
    quorums: Quorums,
    peers: Vec<Peer>,
    quorum_height: Height,
    median_thread_count: u64,
}

impl Peers {
    pub fn new(quorums: Quorums) -> Self {
        let peers = quorums.all().iter().map(|_| Peer::default()).collect();
        Self { quorums, peers, quorum_height: Height(0), median_thread_count: 1 }
    }

    pub fn remove_peer(&mut self, peer: ReplicaId) {
        self.peers[peer.index()] = Peer::default();
    }

    pub fn get_heartbeat(&self, peer: ReplicaId) -> Heartbeat {
        self.peers[peer.index()].heartbeat
    }

    pub fn set_heartbeat(&mut self, peer: ReplicaId, heartbeat: Heartbeat, now: LocalTime) {
        self.peers[peer.index()].heartbeat = heartbeat;
        self.peers[peer.index()].running_until = now + GRACE_PERIOD;
        let mut heights: Vec<_> =
            self.peers.iter().map(|peer| peer.heartbeat.applied_height).collect();
        heights.sort_unstable();
        self.quorum_height = heights[self.quorums.replica_count - self.quorums.weak()];
    }

    pub fn is_running(&self, peer: ReplicaId, now: LocalTime) -> bool {
        now < self.peers[peer.index()].running_until
    }

    /// Returns whether f + 1 peers claim that `revision` or a newer one is in force.
    pub fn is_revision_confirmed(&self, revision: u8) -> bool {
        let peers = self.peers.iter().filter(|peer| peer.heartbeat.revision >= revision);
        peers.count() >= self.quorums.weak()
    }

    /// Returns the highest height that f + 1 peers claim to have applied.
    pub fn get_quorum_height(&self) -> Height {
        self.quorum_height
    }

    /// Returns whether a running peer claims a stable checkpoint below `height`.
    pub fn is_any_stable_below(&self, height: Height, now: LocalTime) -> bool {
        self.peers
            .iter()
            .any(|peer| now < peer.running_until && peer.heartbeat.stable_height < height)
    }

    /// Returns the ordering delay of the slowest among the fastest 2f + 1 running replicas, or zero
    /// if fewer run. Those set the pace of the cluster, and apply a block at most this far apart.
    ///
    /// While at most f replicas are silent or faulty, it does not exceed every correct one's delay.
    pub fn compute_quorum_delay(&self, own_delay: Duration, now: LocalTime) -> Duration {
        let running = self.peers.iter().filter(|peer| now < peer.running_until);
        let reported =
            running.map(|peer| Duration::from_millis(peer.heartbeat.ordering_delay_ms.into()));
        let mut delays: Vec<_> = reported.chain([own_delay]).collect();
        delays.sort_unstable();
        let delay = delays.get(self.quorums.strong() - 1).copied().unwrap_or_default();
        QUORUM_DELAY_STEP * delay.min(STALL_TIMEOUT).div_duration_f64(QUORUM_DELAY_STEP) as u32
    }

    /// Replaces a peer's workers if each has proved that it belongs to that peer.
    pub fn verify_and_set_workers(
        &mut self,
        cluster: ClusterId,
        peer: ReplicaId,
        workers: Vec<WorkerInfo>,
        now: LocalTime,
    ) -> Result<(), PeerError> {
        PeerError::check_limit("the count of workers", workers.len(), MAX_WORKER_COUNT)?;
        let known = &self.peers[peer.index()].workers;
        if *known == workers {
            return Ok(());
        }
        if !self.peers[peer.index()].change_limiter.has_capacity(now) {
            return Err(PeerError::OverBudget);
        }
        // Every change costs a signature's worth, because it also causes a new directory.
        let new_workers: Vec<_> = workers.iter().filter(|info| !known.contains(info)).collect();
        self.charge_budget(peer, (new_workers.len() * 2 + 1) * SIGNATURE_COST_BYTES, now)?;
        let mut ids = BTreeSet::new();
        for info in &workers {
            PeerError::check_limit("the length of an address", info.address.len(), MAX_TEXT_BYTES)?;
            if !ids.insert(info.id) {
                return Err(PeerError::ForeignWorker(info.id));
            }
        }
        if let Some(info) = new_workers.iter().find(|info| !info.is_worker_of(cluster, peer)) {
            return Err(PeerError::ForeignWorker(info.id));
        }
        let cost = CHANGE_LIMIT.compute_cost(0, workers.len(), 0);
        self.peers[peer.index()].change_limiter.charge_cost(now, cost);
        self.set_workers(peer, workers);
        Ok(())
    }

    pub fn set_workers(&mut self, replica: ReplicaId, workers: Vec<WorkerInfo>) {
        self.peers[replica.index()].workers = workers;
        let count_threads = |peer: &Peer| -> u64 {
            peer.workers.iter().map(|worker| u64::from(worker.thread_count)).sum()
        };
        let mut thread_counts: Vec<_> = self.peers.iter().map(count_threads).collect();
        thread_counts.sort_unstable();
        self.median_thread_count = thread_counts[thread_counts.len() / 2].max(1);
    }

    pub fn get_workers(&self, replica: ReplicaId) -> &[WorkerInfo] {
        &self.peers[replica.index()].workers
    }

    pub fn iter_workers(&self) -> impl Iterator<Item = &Vec<WorkerInfo>> {
        self.peers.iter().map(|peer| &peer.workers)
    }

    /// Returns the execution threads of a typical replica, which f faulty ones cannot distort.
    pub fn get_median_thread_count(&self) -> u64 {
        self.median_thread_count
    }

    /// Records a peer's membership, and returns whether f + 1 peers now announce the same one.
    pub fn record_membership(&mut self, peer: ReplicaId, membership: &Membership) -> bool {
        let max_bytes = self.quorums.replica_count * 3 * MAX_TEXT_BYTES;
        if membership.quorums() != self.quorums || get_encoded_length(membership) > max_bytes {
            return false;
        }
        self.peers[peer.index()].membership = Some(membership.clone());
        let announcers =
            self.peers.iter().filter(|peer| peer.membership.as_ref() == Some(membership));
        announcers.count() >= self.quorums.weak()
    }

    /// Returns the highest epoch that any peer has announced to [`Self::record_membership`].
    pub fn find_newest_epoch(&self) -> Option<u64> {
        self.peers.iter().filter_map(|peer| Some(peer.membership.as_ref()?.epoch)).max()
    }

    /// Charges the peer's budget for work worth `byte_count`, unless the budget is used up.
    pub fn charge_budget(
        &mut self,
        peer: ReplicaId,
        byte_count: usize,
        now: LocalTime,
    ) -> Result<(), PeerError> {
        let cost = PEER_LIMIT.compute_cost(0, 0, byte_count);
        let is_admitted = self.peers[peer.index()].work_limiter.try_charge(now, cost);
        is_admitted.then_some(()).ok_or(PeerError::OverBudget)
    }
}

#[cfg(test)]
mod tests {
    use selex_types::{SecretKey, WorkerAddress, WorkerId};

    use super::*;

    const CLUSTER: ClusterId = ClusterId([1; 16]);

    fn create_worker(replica: u8, id: u16) -> WorkerInfo {
        let worker = WorkerAddress { replica: ReplicaId(replica), worker: WorkerId(id) };
        WorkerInfo::create_signed(
            CLUSTER,
            &SecretKey::generate(),
            worker,
            "host:1",
            4,
            selex_types::LogicVersion::INITIAL,
        )
    }

    #[test]
    fn quorum_delay_is_that_of_the_slowest_replica_that_a_quorum_needs() {
        let compute_delay_ms = |reports: &[u32]| {
            let (mut peers, now) = (Peers::new(Quorums { replica_count: 4 }), LocalTime(0));
            let stale = Heartbeat::default();
            (1..4).for_each(|peer| peers.set_heartbeat(ReplicaId(peer), stale, now));
            let now = now + GRACE_PERIOD;
            for (peer, &ordering_delay_ms) in (1..).zip(reports) {
                peers.set_heartbeat(ReplicaId(peer), Heartbeat { ordering_delay_ms, ..stale }, now);
            }
            peers.compute_quorum_delay(Duration::from_millis(5), now).as_millis()
        };
        assert_eq!(compute_delay_ms(&[4, 250, u32::MAX]), 200);
        assert_eq!(compute_delay_ms(&[4, 3000, 4000]), 3000);
        assert_eq!(compute_delay_ms(&[4, 3000]), 3000);
        assert_eq!(compute_delay_ms(&[4, u32::MAX]), STALL_TIMEOUT.as_millis());
        assert_eq!(compute_delay_ms(&[u32::MAX]), 0);
    }

    #[test]
    fn peer_with_many_workers_can_change_them_only_rarely() {
        let mut peers = Peers::new(Quorums { replica_count: 4 });
        let mut workers: Vec<_> =
            (0..MAX_WORKER_COUNT as u16).map(|id| create_worker(3, id)).collect();
        let mut change_count = 0;
        for tick in 0..2000 {
            let now = LocalTime(0) + crate::coordinator::TICK_INTERVAL * tick;
            if peers.verify_and_set_workers(CLUSTER, ReplicaId(3), workers.clone(), now).is_ok() {
                change_count += 1;
                workers.rotate_left(1);
            }
        }
        assert!((2..=5).contains(&change_count), "{change_count} changes in 2000 ticks");
    }

    #[test]
    fn peer_can_announce_only_workers_that_signed_for_it() {
        let (mut peers, own) = (Peers::new(Quorums { replica_count: 4 }), create_worker(3, 1));
        let mut announce =
            |workers| peers.verify_and_set_workers(CLUSTER, ReplicaId(3), workers, LocalTime(0));
        assert_eq!(announce(vec![own.clone()]), Ok(()));
        let mut identity = [0; 64];
        identity[0] = 1;
        let small_order_key = selex_types::PublicKey(identity[..32].try_into().unwrap());
        for info in [
            create_worker(0, 2),
            create_worker(3, 1),
            WorkerInfo { key: create_worker(0, 2).key, ..create_worker(3, 2) },
            WorkerInfo { address: "other:1".into(), ..create_worker(3, 2) },
            WorkerInfo {
                key: small_order_key,
                proof: selex_types::Signature(identity),
                ..create_worker(3, 2)
            },
        ] {
            let expected = Err(PeerError::ForeignWorker(info.id));
            assert_eq!(announce(vec![own.clone(), info]), expected);
        }
        assert_eq!(peers.iter_workers().last(), Some(&vec![own]));
    }
}

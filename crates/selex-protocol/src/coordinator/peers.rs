//! What each peer has announced, and its budget of work.

use selex_types::limits::{MAX_TEXT_BYTES, MAX_WORKER_COUNT};
use selex_types::{
    Heartbeat, Height, Membership, Quorums, ReplicaId, WorkerInfo, get_encoded_length,
};

use crate::PeerError;

/// A peer's queries and signatures are charged in bytes of response, against this much per tick.
const BUDGET_BYTES_PER_TICK: usize = 1 << 20;
const MAX_BUDGET_BYTES: usize = 8 << 20;

#[derive(Default)]
struct Peer {
    heartbeat: Heartbeat,
    membership: Option<Membership>,
    workers: Vec<WorkerInfo>,
    spent_bytes: usize,
}

/// One entry per replica. This replica's own entry has its workers and nothing else.
pub(crate) struct Peers {
    quorums: Quorums,
    peers: Vec<Peer>,
    vouched_height: Height,
    median_thread_count: u64,
}

impl Peers {
    pub fn new(quorums: Quorums) -> Self {
        let peers = quorums.all().iter().map(|_| Peer::default()).collect();
        Self { quorums, peers, vouched_height: Height(0), median_thread_count: 1 }
    }

    pub fn forget_peer(&mut self, peer: ReplicaId) {
        self.peers[peer.index()] = Peer::default();
    }

    pub fn get_heartbeat(&self, peer: ReplicaId) -> Heartbeat {
        self.peers[peer.index()].heartbeat
    }

    pub fn set_heartbeat(&mut self, peer: ReplicaId, heartbeat: Heartbeat) {
        self.peers[peer.index()].heartbeat = heartbeat;
        let mut heights: Vec<_> =
            self.peers.iter().map(|peer| peer.heartbeat.applied_height).collect();
        heights.sort_unstable();
        self.vouched_height = heights[self.quorums.replica_count - self.quorums.weak()];
    }

    /// Returns the highest height that f + 1 peers claim to have applied.
    pub fn get_vouched_height(&self) -> Height {
        self.vouched_height
    }

    pub fn set_workers(&mut self, replica: ReplicaId, workers: Vec<WorkerInfo>) {
        if workers.len() > MAX_WORKER_COUNT
            || workers.iter().any(|worker| worker.address.len() > MAX_TEXT_BYTES)
        {
            return;
        }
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
    pub fn vouch_for_membership(&mut self, peer: ReplicaId, membership: &Membership) -> bool {
        let max_bytes = self.quorums.replica_count * 3 * MAX_TEXT_BYTES;
        if membership.quorums() != self.quorums || get_encoded_length(membership) > max_bytes {
            return false;
        }
        self.peers[peer.index()].membership = Some(membership.clone());
        let vouchers =
            self.peers.iter().filter(|peer| peer.membership.as_ref() == Some(membership));
        vouchers.count() >= self.quorums.weak()
    }

    /// Charges the peer's budget for work worth `byte_count`, unless the budget is used up.
    pub fn charge_budget(&mut self, peer: ReplicaId, byte_count: usize) -> Result<(), PeerError> {
        let spent_bytes = &mut self.peers[peer.index()].spent_bytes;
        if *spent_bytes >= MAX_BUDGET_BYTES {
            return Err(PeerError::OverBudget);
        }
        *spent_bytes += byte_count;
        Ok(())
    }

    pub fn refill_budgets(&mut self) {
        for peer in &mut self.peers {
            peer.spent_bytes = peer.spent_bytes.saturating_sub(BUDGET_BYTES_PER_TICK);
        }
    }
}

//! What each peer has announced, the receipts that it sent early, and its budget of work.

use std::collections::BTreeMap;

use selex_types::limits::{MAX_TEXT_BYTES, MAX_WORKER_COUNT};
use selex_types::{
    Heartbeat, Height, Membership, Quorums, Receipt, ReplicaId, Sequence, WorkerInfo,
    get_encoded_length,
};

/// A peer's queries and signatures are charged in bytes of response, against this much per tick.
const BUDGET_BYTES_PER_TICK: usize = 1 << 20;
const MAX_BUDGET_BYTES: usize = 8 << 20;
pub(super) const SIGNATURE_COST_BYTES: usize = 128 << 10;
const MAX_EARLY_RECEIPT_BYTES: usize = 16 << 20;

#[derive(Default)]
struct Peer {
    heartbeat: Heartbeat,
    membership: Option<Membership>,
    workers: Vec<WorkerInfo>,
    /// Receipts for requests whose blocks have not been applied here.
    early_receipts: BTreeMap<Sequence, Receipt>,
    early_receipt_bytes: usize,
    spent_bytes: usize,
}

/// One entry per replica. This replica's own entry has its workers and nothing else.
pub(super) struct Peers {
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

    /// Keeps a receipt until its block is applied. A dropped one is asked for later.
    pub fn buffer_receipt(&mut self, sender: ReplicaId, receipt: Receipt) {
        let peer = &mut self.peers[sender.index()];
        let byte_count = get_buffered_bytes(&receipt);
        if peer.early_receipt_bytes + byte_count <= MAX_EARLY_RECEIPT_BYTES {
            let replaced = peer.early_receipts.insert(receipt.sequence, receipt);
            peer.early_receipt_bytes += byte_count;
            peer.early_receipt_bytes -= replaced.as_ref().map_or(0, get_buffered_bytes);
        }
    }

    /// Removes and returns the sender's oldest buffered receipt if it is at or before `last`.
    pub fn pop_receipt(&mut self, sender: ReplicaId, last: Sequence) -> Option<Receipt> {
        let peer = &mut self.peers[sender.index()];
        let receipt =
            peer.early_receipts.first_entry().filter(|entry| *entry.key() <= last)?.remove();
        peer.early_receipt_bytes -= get_buffered_bytes(&receipt);
        Some(receipt)
    }

    /// Returns whether the peer's budget allows work worth `byte_count`, and charges it if so.
    pub fn charge_budget(&mut self, peer: ReplicaId, byte_count: usize) -> bool {
        let spent_bytes = &mut self.peers[peer.index()].spent_bytes;
        let is_allowed = *spent_bytes < MAX_BUDGET_BYTES;
        if is_allowed {
            *spent_bytes += byte_count;
        }
        is_allowed
    }

    pub fn refill_budgets(&mut self) {
        for peer in &mut self.peers {
            peer.spent_bytes = peer.spent_bytes.saturating_sub(BUDGET_BYTES_PER_TICK);
        }
    }
}

fn get_buffered_bytes(receipt: &Receipt) -> usize {
    size_of::<Receipt>() + get_encoded_length(receipt)
}

//! Proves that a checkpoint is from after this replica's latest start.
//!
//! A disk may be old, a clock wrong, and the peers that answer first may lag or lie. So the replica
//! sends a new nonce in its heartbeats until it applies a final block that has it, and every proposer
//! includes the nonces that it has received. Faulty peers can delay that block, but cannot predate it.

use std::collections::BTreeMap;
use std::time::Duration;

use selex_types::{
    Digest, Height, LocalTime, RecoveryStatus, ReplicaId, ReplicaSet, StartNonce,
    find_unrecovered_replicas,
};

use crate::coordinator::Context;

/// A block with a payload is proposed at once, so this bounds the block rate that nonces can cause.
const PROPOSAL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_RECOGNIZED_NONCE_COUNT: usize = 256;

#[derive(Clone, Copy)]
enum Start {
    Unordered(StartNonce),
    Ordered(Height),
}

pub(crate) struct RecoveryMonitor {
    start: Start,
    start_count: u64,
    /// The nonces in the heartbeats since the last proposal, so none is from a peer that has stopped.
    peer_nonces: BTreeMap<ReplicaId, Option<StartNonce>>,
    next_proposal_at: LocalTime,
}

impl RecoveryMonitor {
    pub fn new(context: &Context) -> Self {
        Self {
            start: Start::Unordered(create_nonce(context, 0)),
            start_count: 0,
            peer_nonces: BTreeMap::new(),
            // The first proposal then has the nonces of all replicas that started together.
            next_proposal_at: context.now + PROPOSAL_INTERVAL,
        }
    }

    /// Records that a disk may no longer have what this replica has claimed so far.
    pub fn restart_recovery(&mut self, context: &Context) {
        self.start_count += 1;
        self.start = Start::Unordered(create_nonce(context, self.start_count));
    }

    /// Returns this replica's nonce, unless an applied block has had it.
    pub fn get_unordered_nonce(&self) -> Option<StartNonce> {
        match self.start {
            Start::Unordered(nonce) => Some(nonce),
            Start::Ordered(_) => None,
        }
    }

    pub fn record_heartbeat(&mut self, peer: ReplicaId, nonce: Option<StartNonce>) {
        self.peer_nonces.insert(peer, nonce);
    }

    /// Returns the nonces for this replica's next proposal.
    pub fn select_nonces(&mut self, context: &Context) -> Vec<StartNonce> {
        if context.now < self.next_proposal_at {
            return Vec::new();
        }
        let nonces = std::mem::take(&mut self.peer_nonces).into_values().flatten();
        let nonces: Vec<_> = nonces.chain(self.get_unordered_nonce()).collect();
        if !nonces.is_empty() {
            self.next_proposal_at = context.now + PROPOSAL_INTERVAL;
        }
        nonces
    }

    /// Records the `nonces` of the final block at `height`.
    pub fn record_block(&mut self, height: Height, nonces: &[StartNonce]) {
        if self.get_unordered_nonce().is_some_and(|nonce| nonces.contains(&nonce)) {
            self.start = Start::Ordered(height);
        }
    }

    /// Returns whether `nonces` has one of this process, even if a worker's change has replaced it.
    pub fn has_own_nonce(&self, context: &Context, nonces: &[StartNonce]) -> bool {
        let mut counts = (0..=self.start_count).rev().take(MAX_RECOGNIZED_NONCE_COUNT);
        !nonces.is_empty() && counts.any(|count| nonces.contains(&create_nonce(context, count)))
    }

    pub fn get_start_height(&self) -> Option<Height> {
        match self.start {
            Start::Unordered(_) => None,
            Start::Ordered(height) => Some(height),
        }
    }
}

fn create_nonce(context: &Context, start_count: u64) -> StartNonce {
    StartNonce(Digest::of_value("start nonce", &(context.config.nonce_seed, start_count)))
}

/// Returns the replicas that have not recovered, by this replica's `own_status` and the heartbeats.
pub(crate) fn list_unrecovered_replicas(
    context: &Context,
    own_status: RecoveryStatus,
) -> ReplicaSet {
    let peers = context.get_peer_ids().iter();
    let reports = peers.map(|peer| (peer, context.peers.get_heartbeat(peer).recovery));
    let reports: Vec<_> = reports.chain([(context.config.replica, own_status)]).collect();
    find_unrecovered_replicas(&reports)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::testing::create_context;

    #[test]
    fn nonce_of_an_earlier_start_proves_nothing() {
        let context = create_context(1);
        let mut monitor = RecoveryMonitor::new(&context);
        let earlier_nonces = Vec::from_iter(monitor.get_unordered_nonce());
        monitor.record_block(Height(5), &earlier_nonces);
        assert_eq!(monitor.get_start_height(), Some(Height(5)));
        monitor.restart_recovery(&context);
        monitor.record_block(Height(6), &earlier_nonces);
        assert_eq!(monitor.get_start_height(), None);
    }

    #[test]
    fn peer_nonce_is_proposed_at_most_once_per_heartbeat_and_interval() {
        let mut context = create_context(1);
        let mut monitor = RecoveryMonitor::new(&context);
        monitor.record_block(Height(1), monitor.get_unordered_nonce().as_slice());
        let nonce = StartNonce(Digest::ZERO);
        for _ in 0..2 {
            context.now = context.now + PROPOSAL_INTERVAL;
            monitor.record_heartbeat(ReplicaId(3), Some(nonce));
            assert_eq!(monitor.select_nonces(&context), [nonce]);
        }
        monitor.record_heartbeat(ReplicaId(3), Some(nonce));
        for expected in [&[][..], &[nonce], &[]] {
            assert_eq!(monitor.select_nonces(&context), expected);
            context.now = context.now + PROPOSAL_INTERVAL;
        }
    }
}

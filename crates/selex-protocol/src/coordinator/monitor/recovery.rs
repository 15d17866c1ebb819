//! Proves that a checkpoint is from after this replica's latest start.
//!
//! A disk may be old, a clock wrong, and the peers that answer first may lag or lie. So the replica
//! sends a new nonce in its heartbeats until it applies a final block that has it, and every proposer
//! includes the nonces that it has received. Faulty peers can delay that block, but cannot predate it.

use std::collections::{BTreeMap, VecDeque};

use selex_types::timing::REPEAT_INTERVAL;
use selex_types::{
    BucketSet, Digest, Heartbeat, Height, LocalTime, RecoveryStatus, ReplicaId, ReplicaSet,
    StartNonce, find_unrecovered_replicas,
};

use super::continuity::ContinuityMonitor;
use crate::coordinator::Context;

const MAX_RECOGNIZED_NONCE_COUNT: usize = 256;

#[derive(Clone, Copy)]
enum Start {
    Unordered(StartNonce),
    Ordered(Height),
}

struct PeerStart {
    nonce: StartNonce,
    /// The last final block that had `nonce`.
    ordered_height: Height,
    /// A heartbeat since the last proposal needs a block with `nonce`, so its peer has not stopped.
    is_due: bool,
}

pub(crate) struct RecoveryMonitor {
    start: Start,
    /// The buckets of which a claimed version may have been lost since the last complete recovery.
    /// `None` if anything may have been, including the coordinator's data.
    affected_buckets: Option<BucketSet>,
    start_count: u64,
    nonce_seed: u128,
    /// This process's latest nonces, newest first.
    own_nonces: VecDeque<StartNonce>,
    continuity: ContinuityMonitor,
    /// The peers whose last heartbeat had a nonce.
    peer_starts: BTreeMap<ReplicaId, PeerStart>,
    next_proposal_at: LocalTime,
}

impl RecoveryMonitor {
    pub fn new(context: &Context) -> Self {
        let nonce_seed = context.config.nonce_seed;
        let nonce = create_nonce(nonce_seed, 0);
        Self {
            start: Start::Unordered(nonce),
            affected_buckets: None,
            start_count: 0,
            nonce_seed,
            own_nonces: [nonce].into(),
            continuity: ContinuityMonitor::default(),
            peer_starts: BTreeMap::new(),
            // The first proposal then has the nonces of all replicas that started together.
            next_proposal_at: context.now + REPEAT_INTERVAL,
        }
    }

    /// Records that a disk may no longer have what this replica has claimed so far.
    pub fn restart_recovery(&mut self) {
        self.restart_bucket_recovery(None);
    }

    /// Records that the replica is complete after its latest start.
    pub fn finish_recovery(&mut self) {
        self.affected_buckets = Some(BucketSet::default());
    }

    pub fn get_affected_buckets(&self) -> Option<&BucketSet> {
        self.affected_buckets.as_ref()
    }

    /// Like [`Self::restart_recovery`], if only `affected_buckets` may lack anything.
    pub fn restart_bucket_recovery(&mut self, affected_buckets: Option<BucketSet>) {
        self.affected_buckets = affected_buckets;
        self.start_count += 1;
        let nonce = create_nonce(self.nonce_seed, self.start_count);
        self.start = Start::Unordered(nonce);
        self.own_nonces.push_front(nonce);
        self.own_nonces.truncate(MAX_RECOGNIZED_NONCE_COUNT);
    }

    /// Later nonces derive from `nonce_seed`, since a process that was rolled back would repeat its own.
    pub fn record_connection(&mut self, context: &Context, peer: ReplicaId, nonce_seed: u128) {
        self.nonce_seed = nonce_seed;
        self.continuity.record_connection(peer, context.now);
        self.check_continuity(context);
    }

    fn check_continuity(&mut self, context: &Context) {
        if self.continuity.detect_rollback(context) {
            self.restart_recovery();
        }
    }

    pub fn record_echo(&mut self, context: &Context, peer: ReplicaId, heartbeat: &Heartbeat) {
        let echoed_at = LocalTime(heartbeat.echo_us);
        // A later time is that of another process.
        if echoed_at <= context.now {
            self.continuity.record_echo(context, peer, echoed_at);
        }
        self.check_continuity(context);
    }

    /// Returns this replica's nonce, unless an applied block has had it.
    pub fn get_unordered_nonce(&self) -> Option<StartNonce> {
        match self.start {
            Start::Unordered(nonce) => Some(nonce),
            Start::Ordered(_) => None,
        }
    }

    /// A nonce is ordered again only if `peer` has skipped its block. Each payload raises the block
    /// rate for a while, so repeats would keep a peer behind a slow link from ever reaching that block.
    pub fn record_heartbeat(&mut self, peer: ReplicaId, heartbeat: &Heartbeat) {
        let previous = self.peer_starts.remove(&peer);
        if let Some(nonce) = heartbeat.start_nonce {
            let previous = previous.filter(|previous| previous.nonce == nonce);
            let ordered_height = previous.map_or(Height(0), |previous| previous.ordered_height);
            let is_due = heartbeat.applied_height >= ordered_height;
            self.peer_starts.insert(peer, PeerStart { nonce, ordered_height, is_due });
        }
    }

    /// Returns the nonces for this replica's next proposal.
    pub fn select_nonces(&mut self, context: &Context) -> Vec<StartNonce> {
        if context.now < self.next_proposal_at {
            return Vec::new();
        }
        let own_nonce = self.get_unordered_nonce();
        let starts = self.peer_starts.values_mut();
        let nonces =
            starts.filter_map(|start| std::mem::take(&mut start.is_due).then_some(start.nonce));
        let nonces: Vec<_> = nonces.chain(own_nonce).collect();
        if !nonces.is_empty() {
            // A block with a payload is proposed at once, so this bounds the block rate of nonces.
            self.next_proposal_at = context.now + REPEAT_INTERVAL;
        }
        nonces
    }

    /// Records the `nonces` of the final block at `height`.
    pub fn record_block(&mut self, height: Height, nonces: &[StartNonce]) {
        if self.get_unordered_nonce().is_some_and(|nonce| nonces.contains(&nonce)) {
            self.start = Start::Ordered(height);
        }
        for start in self.peer_starts.values_mut().filter(|start| nonces.contains(&start.nonce)) {
            (start.ordered_height, start.is_due) = (height, false);
        }
    }

    /// Returns whether `nonces` has one of this process, even if a worker's change has replaced it.
    pub fn has_own_nonce(&self, nonces: &[StartNonce]) -> bool {
        nonces.iter().any(|nonce| self.own_nonces.contains(nonce))
    }

    pub fn get_start_height(&self) -> Option<Height> {
        match self.start {
            Start::Unordered(_) => None,
            Start::Ordered(height) => Some(height),
        }
    }
}

fn create_nonce(nonce_seed: u128, start_count: u64) -> StartNonce {
    StartNonce(Digest::of_value("start nonce", &(nonce_seed, start_count)))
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
    use std::ops::Range;

    use super::*;
    use crate::coordinator::testing::create_context;

    #[test]
    fn nonce_of_an_earlier_start_proves_nothing() {
        let context = create_context(1);
        let mut monitor = RecoveryMonitor::new(&context);
        let earlier_nonces = Vec::from_iter(monitor.get_unordered_nonce());
        monitor.record_block(Height(5), &earlier_nonces);
        assert_eq!(monitor.get_start_height(), Some(Height(5)));
        monitor.restart_recovery();
        monitor.record_block(Height(6), &earlier_nonces);
        assert_eq!(monitor.get_start_height(), None);
    }

    /// Replica 0 of ten, whose nonce is ordered after its connections have opened.
    struct ConnectedReplica {
        context: Context,
        monitor: RecoveryMonitor,
    }

    impl ConnectedReplica {
        fn new() -> Self {
            let context = create_context(1);
            let mut replica = Self { monitor: RecoveryMonitor::new(&context), context };
            (1..10).for_each(|peer| replica.connect_peer(peer, 1));
            replica.receive_echoes(1..10);
            let nonce = replica.monitor.get_unordered_nonce();
            replica.monitor.record_block(Height(1), nonce.as_slice());
            replica
        }

        fn connect_peer(&mut self, peer: u8, nonce_seed: u128) {
            self.monitor.record_connection(&self.context, ReplicaId(peer), nonce_seed);
        }

        fn receive_echoes(&mut self, peers: Range<u8>) {
            self.context.now = self.context.now + REPEAT_INTERVAL;
            self.receive_echoes_of(self.context.now, peers);
        }

        fn receive_echoes_of(&mut self, sent_at: LocalTime, peers: Range<u8>) {
            let heartbeat = Heartbeat { echo_us: sent_at.0, ..Heartbeat::default() };
            for peer in peers {
                self.monitor.record_echo(&self.context, ReplicaId(peer), &heartbeat);
            }
        }
    }

    #[test]
    fn new_connections_restart_the_recovery_despite_buffered_and_false_echoes() {
        let mut replica = ConnectedReplica::new();
        let snapshot_at = replica.context.now;
        for peer in 4..8 {
            replica.connect_peer(peer, 2);
            // Replicas 1 to 3 were paused too, so their connections have survived the rollback.
            replica.receive_echoes(1..peer + 1);
            replica.receive_echoes_of(snapshot_at, peer + 1..10);
            replica.receive_echoes_of(LocalTime(u64::MAX), peer + 1..10);
        }
        assert_eq!(replica.monitor.get_start_height(), None);
    }

    #[test]
    fn one_new_connection_restarts_the_recovery_once_the_older_ones_are_silent() {
        let mut replica = ConnectedReplica::new();
        replica.connect_peer(1, 2);
        replica.context.now = replica.context.now + replica.context.config.tuning.suspicion_silence;
        replica.receive_echoes(1..5);
        assert_eq!(replica.monitor.get_start_height(), None);
    }

    #[test]
    fn each_rollback_to_one_snapshot_has_a_new_nonce() {
        let [first, second] = [2, 3].map(|nonce_seed| {
            let mut replica = ConnectedReplica::new();
            (1..5).for_each(|peer| replica.connect_peer(peer, nonce_seed));
            replica.monitor.get_unordered_nonce().unwrap()
        });
        assert_ne!(first, second);
    }

    #[test]
    fn new_connections_of_f_peers_at_a_time_restart_no_recovery() {
        let mut replica = ConnectedReplica::new();
        for peers in [1..4, 4..7, 7..10, 1..4] {
            peers.cycle().take(30).for_each(|peer| replica.connect_peer(peer, 2));
            replica.receive_echoes(1..10);
        }
        assert_eq!(replica.monitor.get_start_height(), Some(Height(1)));
    }

    #[test]
    fn peer_nonce_is_proposed_at_most_once_per_heartbeat_and_interval() {
        let mut context = create_context(1);
        let mut monitor = RecoveryMonitor::new(&context);
        monitor.record_block(Height(1), monitor.get_unordered_nonce().as_slice());
        let nonce = StartNonce(Digest::ZERO);
        let heartbeat = Heartbeat { start_nonce: Some(nonce), ..Heartbeat::default() };
        for _ in 0..2 {
            context.now = context.now + REPEAT_INTERVAL;
            monitor.record_heartbeat(ReplicaId(3), &heartbeat);
            assert_eq!(monitor.select_nonces(&context), [nonce]);
        }
        monitor.record_heartbeat(ReplicaId(3), &heartbeat);
        for expected in [&[][..], &[nonce], &[]] {
            assert_eq!(monitor.select_nonces(&context), expected);
            context.now = context.now + REPEAT_INTERVAL;
        }
    }

    #[test]
    fn ordered_nonce_is_proposed_again_only_if_its_peer_has_skipped_the_block() {
        let mut context = create_context(1);
        let mut monitor = RecoveryMonitor::new(&context);
        monitor.record_block(Height(1), monitor.get_unordered_nonce().as_slice());
        let nonce = StartNonce(Digest::ZERO);
        let heartbeat = Heartbeat { start_nonce: Some(nonce), ..Heartbeat::default() };
        monitor.record_heartbeat(ReplicaId(3), &heartbeat);
        monitor.record_block(Height(5), &[nonce]);
        for (height, expected) in [(4, &[][..]), (5, &[nonce])] {
            context.now = context.now + REPEAT_INTERVAL;
            let heartbeat = Heartbeat { applied_height: Height(height), ..heartbeat };
            monitor.record_heartbeat(ReplicaId(3), &heartbeat);
            assert_eq!(monitor.select_nonces(&context), expected);
        }
    }
}

//! What every component of the tracking half may read. Only the [`TrackingHalf`](super::TrackingHalf) changes it.

use std::sync::Arc;
use std::time::Duration;

use selex_types::timing::STALL_TIMEOUT;
use selex_types::{
    BucketId, ControlState, LocalTime, LogicVersion, Now, Placement, Position, PublicKey, Quorums,
    ReplicaSet, Sequence, Snapshot, Timestamp,
};

use super::CoordinatorConfig;
use super::detector::Suspicion;
use super::monitor::Blocked;
use super::peers::Peers;
use super::tracker::IdleCapacity;
use super::workers::Workers;

/// The ordering half's replicated state after the last block that it has reported.
pub(crate) struct TrackedState {
    pub position: Position,
    pub control: ControlState,
    pub placement: Placement,
    /// The stable checkpoint.
    pub base: Arc<Snapshot>,
}

impl TrackedState {
    pub fn new(base: Arc<Snapshot>) -> Self {
        Self {
            position: base.position(),
            control: base.control().clone(),
            placement: base.control().create_placement(),
            base,
        }
    }
}

pub(crate) struct Context {
    /// Its membership is kept current.
    pub config: CoordinatorConfig,
    pub quorums: Quorums,
    /// The newest version that this build of the service implements.
    pub max_logic_version: LogicVersion,
    pub started_at: Now,
    /// An estimate of the time that a block proposed now would have. See [`Now::block`].
    pub block_clock: Timestamp,
    /// Monotonic, and without this replica's pauses. All local timers use it.
    pub now: LocalTime,
    /// `false` from an empty disk until a checkpoint is installed; `state` is a placeholder.
    pub has_state: bool,
    pub is_voting: bool,
    /// The coordinator is about to stop, so it leads no term, forwards no request and is no executor.
    pub is_draining: bool,
    /// See [`selex_types::Heartbeat::relays_replies`].
    pub relays_replies: bool,
    /// When a worker last sent [`selex_types::WorkerEvent::Congested`].
    pub congested_at: Option<LocalTime>,
    /// The mean cost of the tasks inside this replica's workers.
    pub mean_load_us: u32,
    pub idle_capacity: Option<IdleCapacity>,
    /// The last applied block was recent, and this process's start nonce is ordered.
    pub is_caught_up: bool,
    pub state: TrackedState,
    pub administrator_keys: Vec<PublicKey>,
    pub peers: Peers,
    pub workers: Workers,
    pub suspicion: Suspicion,
    pub blocked: Arc<Blocked>,
    /// See [`Peers::compute_quorum_delay`].
    pub quorum_delay: Duration,
    /// The work that no stable checkpoint covers, where 1 is its limit. It is the only way in which
    /// disks slow down admission.
    pub checkpoint_backlog: f64,
    /// See [`selex_types::Heartbeat::maintained_sequence`].
    pub maintained_sequence: Sequence,
}

impl Context {
    pub fn new(
        config: CoordinatorConfig,
        max_logic_version: LogicVersion,
        state: TrackedState,
        now: Now,
    ) -> Self {
        let quorums = config.membership.quorums();
        Self {
            config,
            quorums,
            max_logic_version,
            started_at: now,
            block_clock: now.block,
            now: now.local,
            has_state: true,
            is_voting: false,
            is_draining: false,
            relays_replies: false,
            congested_at: None,
            mean_load_us: 0,
            idle_capacity: None,
            is_caught_up: false,
            state,
            administrator_keys: Vec::new(),
            peers: Peers::new(quorums),
            workers: Workers::default(),
            suspicion: Suspicion::default(),
            blocked: Arc::default(),
            quorum_delay: Duration::ZERO,
            checkpoint_backlog: 0.0,
            maintained_sequence: Sequence(0),
        }
    }

    pub fn is_ready(&self) -> bool {
        self.is_voting && self.is_caught_up
    }

    /// Returns the newest logic version that the coordinator and all expected workers implement.
    pub fn find_common_logic_version(&self) -> LogicVersion {
        // The build of a worker that is not connected is unknown.
        let in_force = self.state.control.rules.logic_version.max(LogicVersion::INITIAL);
        let infos =
            self.config.expected_workers.iter().map(|&worker| self.workers.get_info(worker));
        let versions = infos.map(|info| info.map_or(in_force, |info| info.max_logic_version));
        versions.fold(self.max_logic_version, Ord::min)
    }

    pub fn has_all_workers(&self) -> bool {
        self.config.expected_workers.iter().all(|&worker| self.workers.contains(worker))
    }

    /// Returns whether this replica's buckets change faster than its link carries the pages.
    pub fn is_congested(&self) -> bool {
        self.congested_at.is_some_and(|time| self.now < time + STALL_TIMEOUT)
    }

    /// Returns whether proposers should avoid this replica.
    pub fn declines_tasks(&self) -> bool {
        self.is_draining || self.is_congested()
    }

    /// Returns every replica but this one.
    pub fn get_peer_ids(&self) -> ReplicaSet {
        self.quorums.all().without(self.config.replica)
    }

    /// Returns whether this replica is among the first `count` of `candidates` in a bucket's ranking.
    pub fn is_substitute(&self, bucket: BucketId, candidates: ReplicaSet, count: usize) -> bool {
        self.select_substitutes(bucket, candidates, count).contains(self.config.replica)
    }

    /// Returns the first `count` of `candidates` in the ranking of `bucket`.
    pub fn select_substitutes(
        &self,
        bucket: BucketId,
        candidates: ReplicaSet,
        count: usize,
    ) -> ReplicaSet {
        let ranking = self.state.placement.rank_replicas(bucket, self.state.control.get_demoted());
        ranking.filter(|&replica| candidates.contains(replica)).take(count).collect()
    }
}

//! Judges peers by what the other components observe of them.
//!
//! Its [`Suspicion`] is local, and takes effect at once. Its reports are ordered, and f + 1 of them
//! demote or restore a replica. Neither affects what a replica accepts as true.

mod health;
mod reporting;

use std::collections::BTreeMap;
use std::time::Duration;

use selex_types::{FaultKind, LocalTime, ReplicaId, ReplicaSet, Report, Sequence, Signed};

use super::Context;
use health::Health;

/// What a component has seen of one replica.
#[derive(Debug, PartialEq)]
pub(crate) enum Observation {
    /// Its heartbeat says that it is ready.
    Ready,
    /// Its receipt was not overdue. The `latency` is known once the request's timer runs.
    Delivery { sequence: Sequence, latency: Option<Duration> },
    /// Its receipt is overdue.
    Miss(Sequence),
    /// It sent something that is provably wrong.
    Fault(FaultKind),
    /// Its vote for a stable checkpoint. A complete one matched, and claimed the replica's buckets.
    CheckpointVote { is_complete: bool, incomplete_bucket_count: usize },
    /// It was restored or replaced, and has yet to show that it works.
    Returned,
}

/// The detector's conclusions, for the other components.
#[derive(Clone, Copy, Default)]
pub(crate) struct Suspicion {
    /// At most f replicas, never this one.
    pub suspected: ReplicaSet,
    pub receipt_timeout: Duration,
}

pub(super) struct FailureDetector {
    health: Health,
    /// The latest report of each reporter on each subject.
    reports: BTreeMap<(ReplicaId, ReplicaId), Signed<Report>>,
    /// When this replica was last not ready.
    not_ready_at: LocalTime,
}

impl FailureDetector {
    pub fn new(context: &Context) -> Self {
        let (config, now) = (&context.config, context.now);
        let health =
            Health::new(config.replica, context.quorums, config.tuning.min_receipt_timeout, now);
        Self { health, reports: BTreeMap::new(), not_ready_at: now }
    }

    pub fn get_suspicion(&self) -> Suspicion {
        Suspicion {
            suspected: self.health.get_suspected(),
            receipt_timeout: self.health.get_receipt_timeout(),
        }
    }

    pub fn iter_reports(&self) -> impl Iterator<Item = &Signed<Report>> {
        self.reports.values()
    }

    pub fn is_responsive(&self, peer: ReplicaId, now: LocalTime) -> bool {
        self.health.is_responsive(peer, now)
    }

    /// Returns the replicas that lack buckets and are making progress in repairing them.
    pub fn find_refilling(&self, context: &Context) -> ReplicaSet {
        context
            .quorums
            .all()
            .iter()
            .filter(|&peer| self.health.is_refilling(peer, context.now))
            .collect()
    }

    pub fn update_suspicion(&mut self, context: &Context) {
        self.health.update_suspicion(context.state.control.get_demoted(), context.now);
    }

    pub fn record_observation(
        &mut self,
        peer: ReplicaId,
        observation: Observation,
        now: LocalTime,
    ) {
        let health = &mut self.health;
        match observation {
            Observation::Ready => health.record_ready(peer, now),
            Observation::Delivery { sequence, latency } => {
                health.record_delivery(peer, sequence, latency)
            }
            Observation::Miss(sequence) => health.record_miss(peer, sequence, now),
            Observation::Fault(kind) => health.record_fault(peer, kind, now),
            Observation::CheckpointVote { is_complete, incomplete_bucket_count } => {
                health.record_checkpoint_vote(peer, is_complete);
                health.record_incomplete_buckets(peer, incomplete_bucket_count, now);
            }
            Observation::Returned => health.begin_probation(peer, now),
        }
    }
}

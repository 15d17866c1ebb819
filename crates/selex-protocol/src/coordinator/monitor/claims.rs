//! Finds the replicas that vote for checkpoints without claiming their own buckets' changes.
//!
//! Their object disks hang, are full or are very slow, or they lie. Substitutes write in their place, and
//! a demotion would idle their cores, so only the status uses this.

use std::ops::Range;
use std::time::Duration;

use selex_types::timing::STALL_TIMEOUT;
use selex_types::{BucketSet, CheckpointVote, LocalTime, ReplicaSet};

use crate::coordinator::Context;

pub(crate) struct ClaimMonitor {
    /// For each replica, the first and the last vote since one that claimed all its buckets.
    unclaimed_votes: Vec<Option<Range<LocalTime>>>,
}

/// A replica without a vote for this long is silent, which says nothing of its disks.
fn get_vote_timeout(context: &Context) -> Duration {
    STALL_TIMEOUT + Duration::from_millis(context.config.parameters.checkpoint_interval_ms.into())
}

impl ClaimMonitor {
    pub fn new(context: &Context) -> Self {
        Self { unclaimed_votes: vec![None; context.quorums.replica_count] }
    }

    /// Records a verified vote of a replica that maintains the buckets `maintained`.
    pub fn record_vote(
        &mut self,
        context: &Context,
        vote: &CheckpointVote,
        maintained: &BucketSet,
    ) {
        let (times, now) = (&mut self.unclaimed_votes[vote.voter.index()], context.now);
        times.take_if(|times| now > times.end + get_vote_timeout(context));
        match vote.holds_changes.is_superset(maintained) {
            true => *times = None,
            false => times.get_or_insert(now..now).end = now,
        }
    }

    /// Lists the peers whose votes have lacked claims for over [`STALL_TIMEOUT`].
    pub fn list_overdue_writers(&self, context: &Context) -> ReplicaSet {
        let is_overdue = |times: &Range<LocalTime>| {
            times.end > times.start + STALL_TIMEOUT
                && context.now <= times.end + get_vote_timeout(context)
        };
        let peers = context.get_peer_ids().iter();
        peers
            .filter(|peer| self.unclaimed_votes[peer.index()].as_ref().is_some_and(is_overdue))
            .collect()
    }
}

//! Judges each replica by its votes for a stable checkpoint, once it has had the time to send them.
//!
//! Replicas apply a block up to [`Context::quorum_delay`] apart. One that applies several at once votes
//! only for the last of their checkpoints, so a vote also counts for all earlier ones.

use std::collections::{BTreeMap, VecDeque};

use selex_types::{CheckpointVote, Digest, LocalTime, ReplicaId, ReplicaSet};

use super::Observation;
use crate::coordinator::checkpointer::{PendingCheckpoint, is_newer_vote};
use crate::coordinator::{Context, Outbox};

struct Review {
    root: Digest,
    superseded_at: LocalTime,
    votes: BTreeMap<ReplicaId, CheckpointVote>,
}

#[derive(Default)]
pub(crate) struct VoteReviewer {
    /// In order of height.
    reviews: VecDeque<Review>,
    repairing: ReplicaSet,
}

impl VoteReviewer {
    /// Returns the replicas whose votes do not show all their buckets as complete.
    pub fn get_repairing(&self) -> ReplicaSet {
        self.repairing
    }

    /// Schedules the review of a stable `checkpoint` that the next one has just superseded.
    pub fn schedule_review(&mut self, context: &Context, checkpoint: &PendingCheckpoint) {
        self.reviews.push_back(Review {
            root: checkpoint.snapshot.root(),
            superseded_at: context.now,
            votes: checkpoint.iter_votes().map(|vote| (vote.voter, vote.clone())).collect(),
        });
    }

    pub fn is_under_review(&self, root: Digest) -> bool {
        self.reviews.iter().any(|review| review.root == root)
    }

    /// Counts a vote whose signature is verified, if its checkpoint awaits its review.
    pub fn count_vote(&mut self, vote: &CheckpointVote) {
        if let Some(review) = self.reviews.iter_mut().find(|review| review.root == vote.root)
            && is_newer_vote(vote, review.votes.get(&vote.voter))
        {
            review.votes.insert(vote.voter, vote.clone());
        }
    }

    /// Concludes the reviews that are due. `pending` has the checkpoints after those under review.
    pub fn conclude_reviews(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        pending: &[PendingCheckpoint],
    ) {
        let is_due = |review: &Review| context.now >= review.superseded_at + context.quorum_delay;
        while self.reviews.front().is_some_and(is_due) {
            let mut votes = vec![Vec::new(); context.quorums.replica_count];
            let reviewed = self.reviews.iter().flat_map(|review| review.votes.values());
            for vote in reviewed.chain(pending.iter().flat_map(PendingCheckpoint::iter_votes)) {
                votes[vote.voter.index()].push(vote);
            }
            self.repairing = judge_votes(context, outbox, &votes);
            self.reviews.pop_front();
        }
    }
}

/// Reports each peer's `votes` to the detector, and returns the replicas that lack a bucket.
fn judge_votes(
    context: &Context,
    outbox: &mut Outbox,
    votes: &[Vec<&CheckpointVote>],
) -> ReplicaSet {
    let placement = &context.state.placement;
    let mut incomplete_counts = vec![0; votes.len()];
    for bucket in placement.iter_buckets() {
        for replica in placement.get_maintainers(bucket, ReplicaSet::EMPTY).iter() {
            let is_held = votes[replica.index()].iter().any(|vote| vote.holds_all.contains(bucket));
            incomplete_counts[replica.index()] += usize::from(!is_held);
        }
    }
    // Late claims are no fault: demoting a replica for one slow disk would idle all its cores.
    for peer in context.get_peer_ids().iter() {
        let has_voted = !votes[peer.index()].is_empty();
        let observation = Observation::CheckpointVote {
            is_complete: has_voted,
            incomplete_bucket_count: if has_voted { incomplete_counts[peer.index()] } else { 0 },
        };
        outbox.observe(peer, observation);
    }
    context.quorums.all().iter().filter(|replica| incomplete_counts[replica.index()] > 0).collect()
}

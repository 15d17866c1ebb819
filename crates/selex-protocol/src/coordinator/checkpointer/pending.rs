//! A checkpoint that this replica has built, and the votes for it.

use std::sync::Arc;
use std::time::Duration;

use selex_types::{
    BucketId, BucketSet, Certificate, CheckpointVote, Height, Position, ReplicaId, ReplicaSet,
    Signed, Snapshot,
};

use crate::coordinator::Context;

/// A checkpoint is kept for this many times its alignment, and at least for `MIN_RETENTION`. The
/// number of pending checkpoints thus grows with the logarithm of the stable one's age.
const RETENTION_FACTOR: u32 = 4;
const MIN_RETENTION: Duration = Duration::from_secs(4);

/// What a replica has on disk of one checkpoint: the bitmaps of its [`CheckpointVote`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Claims {
    pub holds_changes: BucketSet,
    pub holds_all: BucketSet,
}

pub(crate) struct PendingCheckpoint {
    pub snapshot: Arc<Snapshot>,
    /// See [`compute_alignment`].
    pub alignment: Duration,
    /// The size of the client tables that changed since the previous checkpoint.
    pub(super) session_bytes: usize,
    /// This replica's next vote, if one is due.
    pub(super) unsent_claims: Option<Claims>,
    /// Each replica's vote for this root.
    votes: Vec<Option<Signed<CheckpointVote>>>,
    /// The replicas that have voted for another root.
    pub(super) dissenters: ReplicaSet,
    /// It has 2f + 1 votes.
    pub(super) is_certified: bool,
    /// Votes that also have f + 1 holders for every bucket.
    pub(super) stable_certificate: Option<Certificate>,
}

/// Returns the largest power of two, in microseconds, that has a multiple between the block times of
/// two consecutive checkpoints.
///
/// Replicas that cannot write every checkpoint must choose the same ones without a message. One
/// checkpoint in each 2^k µs has at least that alignment, and those of a slower replica are a subset
/// of those of a faster one.
fn compute_alignment(previous: Position, position: Position) -> Duration {
    Duration::from_micros(1 << (previous.time.0 ^ position.time.0).checked_ilog2().unwrap_or(0))
}

impl PendingCheckpoint {
    pub fn new(previous: Position, snapshot: Arc<Snapshot>, session_bytes: usize) -> Self {
        Self {
            alignment: compute_alignment(previous, snapshot.position()),
            session_bytes,
            unsent_claims: Some(Claims::default()),
            votes: vec![None; snapshot.control().membership.members.len()],
            dissenters: ReplicaSet::EMPTY,
            is_certified: false,
            stable_certificate: None,
            snapshot,
        }
    }

    pub fn get_height(&self) -> Height {
        self.snapshot.position().height
    }

    pub fn is_certified(&self) -> bool {
        self.is_certified
    }

    pub fn has_enough_holders(&self) -> bool {
        self.stable_certificate.is_some()
    }

    pub fn iter_votes(&self) -> impl Iterator<Item = &CheckpointVote> {
        self.votes.iter().flatten().map(|vote| &vote.body)
    }

    pub fn get_voters(&self) -> ReplicaSet {
        self.iter_votes().map(|vote| vote.voter).collect()
    }

    /// Returns the voters that claim the changes of `bucket`.
    pub fn get_change_holders(&self, bucket: BucketId) -> ReplicaSet {
        let votes = self.iter_votes().filter(|vote| vote.holds_changes.contains(bucket));
        votes.map(|vote| vote.voter).collect()
    }

    /// Returns the voters that claim all of `bucket`.
    pub fn get_complete_holders(&self, bucket: BucketId) -> ReplicaSet {
        let votes = self.iter_votes().filter(|vote| vote.holds_all.contains(bucket));
        votes.map(|vote| vote.voter).collect()
    }

    pub(super) fn is_expired(&self, latest: Position) -> bool {
        let age = latest.time.duration_since(self.snapshot.position().time);
        age > self.alignment.saturating_mul(RETENTION_FACTOR).max(MIN_RETENTION)
    }

    pub(super) fn remove_voter(&mut self, voter: ReplicaId) {
        self.votes[voter.index()] = None;
        self.dissenters.remove(voter);
    }

    /// Counts a verified vote for this height.
    pub(super) fn count_vote(&mut self, context: &Context, vote: Signed<CheckpointVote>) {
        let known = &mut self.votes[vote.body.voter.index()];
        if vote.body.root != self.snapshot.root() {
            self.dissenters.insert(vote.body.voter);
            return;
        }
        if !is_newer_vote(&vote.body, known.as_ref().map(|known| &known.body)) {
            return;
        }
        *known = Some(vote);
        if self.stable_certificate.is_none() {
            let (certificate, bucket_count) =
                (self.create_certificate(context), self.snapshot.bucket_count());
            if certificate.check_votes(context.quorums).is_ok() {
                self.is_certified = true;
                let has_holders = certificate.check_holders(context.quorums, bucket_count).is_ok();
                self.stable_certificate = has_holders.then_some(certificate);
            }
        }
    }

    pub(super) fn create_certificate(&self, context: &Context) -> Certificate {
        // Votes have present members' signatures, and a certificate needs those of its own epoch.
        let signers =
            context.config.membership.find_common_replicas(&self.snapshot.control().membership);
        let votes = self.votes.iter().flatten().filter(|vote| signers.contains(vote.body.voter));
        Certificate {
            height: self.get_height(),
            root: self.snapshot.root(),
            votes: votes.cloned().collect(),
        }
    }
}

/// A reordered message must not take back the claims of a later vote for the same root.
pub(crate) fn is_newer_vote(vote: &CheckpointVote, known: Option<&CheckpointVote>) -> bool {
    let count_claims =
        |vote: &CheckpointVote| vote.holds_changes.count_members() + vote.holds_all.count_members();
    known.is_none_or(|known| known.root != vote.root || count_claims(vote) >= count_claims(known))
}

#[cfg(test)]
mod tests {
    use selex_types::{Digest, Sequence, Timestamp};

    use super::*;

    #[test]
    fn each_period_of_a_power_of_two_has_one_checkpoint_with_that_alignment() {
        let create_position = |index: u64| Position {
            height: Height(index),
            block_digest: Digest::ZERO,
            time: Timestamp((1 << 50) + index * 1_003_000),
            sequence: Sequence(0),
        };
        for exponent in 20..27 {
            let aligned = (1..1000).filter(|&index| {
                let alignment =
                    compute_alignment(create_position(index - 1), create_position(index));
                alignment >= Duration::from_micros(1 << exponent)
            });
            let periods: Vec<u64> =
                aligned.map(|index| create_position(index).time.0 >> exponent).collect();
            assert!(periods.len() > 10 && periods.windows(2).all(|pair| pair[1] == pair[0] + 1));
        }
    }
}

//! The vote on one checkpoint that this replica has built.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use selex_types::{
    BucketId, BucketSet, Certificate, CheckpointVote, Height, LocalTime, ReplicaId, ReplicaSet,
    Signed, Snapshot,
};

use crate::coordinator::job::Changes;

const MAX_VOTES_PER_VOTER: usize = 16;
const MIN_SUBSTITUTION_INTERVAL: Duration = Duration::from_millis(400);

/// Distinguishes a round from an earlier one at the same height.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RoundId(pub u64);

/// This replica has a bucket's changes at a round's checkpoint on disk.
pub(crate) struct Claim {
    pub round: RoundId,
    pub bucket: BucketId,
    /// It also has the bucket's older versions.
    pub holds_all: bool,
}

pub(crate) struct Round {
    pub id: RoundId,
    pub snapshot: Arc<Snapshot>,
    pub changes: Arc<Changes>,
    pub built_at: LocalTime,
    /// When this replica's own writes ended. The peers' writes take about as long.
    pub written_at: LocalTime,
    /// Buckets whose changes this replica holds or is getting.
    pub requested: BucketSet,
    pub open_job_count: usize,
    /// This replica's vote as it stands.
    pub vote: CheckpointVote,
    pub has_unsent_claims: bool,
    pub voted_at: LocalTime,
    pub substitution_count: u32,
    pub certificate: Option<Certificate>,
}

impl Round {
    pub fn height(&self) -> Height {
        self.vote.height
    }

    pub fn claim_bucket(&mut self, bucket: BucketId, holds_all: bool) {
        self.vote.holds_changes.insert(bucket);
        if holds_all {
            self.vote.holds_all.insert(bucket);
        }
        self.has_unsent_claims = true;
    }

    /// Returns when round `number` of substitution for missing holders is due. The rounds slow down
    /// with this replica's own writes, or slow disks would get more to write the slower they are.
    pub fn get_substitution_time(&self, number: u32) -> LocalTime {
        let write_time = self.written_at.duration_since(self.built_at);
        self.written_at + MIN_SUBSTITUTION_INTERVAL.max(write_time / 2) * number
    }
}

/// Each replica's latest verified votes, one per height. They are kept in order of arrival, so that
/// votes for false heights do not displace the voter's later ones.
pub(crate) struct Votes(Vec<VecDeque<Signed<CheckpointVote>>>);

impl Votes {
    pub fn new(replica_count: usize) -> Self {
        Self(vec![VecDeque::new(); replica_count])
    }

    pub fn insert(&mut self, vote: Signed<CheckpointVote>) {
        let votes = &mut self.0[vote.body.voter.index()];
        // A reordered message must not take back a later vote's claims.
        let count_claims = |vote: &CheckpointVote| {
            vote.holds_changes.count_members() + vote.holds_all.count_members()
        };
        match votes.iter_mut().find(|known| known.body.height == vote.body.height) {
            Some(known)
                if known.body.root == vote.body.root
                    && count_claims(&known.body) > count_claims(&vote.body) => {}
            Some(known) => *known = vote,
            None => votes.push_back(vote),
        }
        if votes.len() > MAX_VOTES_PER_VOTER {
            votes.pop_front();
        }
    }

    pub fn forget_voter(&mut self, voter: ReplicaId) {
        self.0[voter.index()].clear();
    }

    /// Iterates over the votes for the same root as this replica's.
    pub fn iter_matching<'a>(
        &'a self,
        round: &'a Round,
    ) -> impl Iterator<Item = &'a Signed<CheckpointVote>> {
        let votes = self.0.iter().flatten();
        votes.filter(|vote| (vote.body.height, vote.body.root) == (round.height(), round.vote.root))
    }

    /// Returns, for each bucket, the matching voters whose bitmap from `select` has it.
    pub fn list_holders(
        &self,
        round: &Round,
        select: impl Fn(&CheckpointVote) -> &BucketSet,
    ) -> Vec<ReplicaSet> {
        let mut holders = vec![ReplicaSet::EMPTY; round.snapshot.bucket_count().into()];
        for Signed { body: vote, .. } in self.iter_matching(round) {
            for (index, holders) in holders.iter_mut().enumerate() {
                if select(vote).contains(BucketId(index as u16)) {
                    holders.insert(vote.voter);
                }
            }
        }
        holders
    }
}

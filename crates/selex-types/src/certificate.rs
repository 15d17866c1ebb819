//! Checkpoint votes, and the certificates that they form.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BucketId, ClusterId, Digest, Height, Membership, Quorums, ReplicaId, ReplicaSet, Signable,
    Signed, Snapshot, verify_batch,
};

/// A bit set of buckets.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketSet(Vec<u8>);

impl BucketSet {
    /// Adds `bucket`, and returns whether it was absent.
    pub fn insert(&mut self, bucket: BucketId) -> bool {
        let was_absent = !self.contains(bucket);
        self.0.resize(self.0.len().max(bucket.index() / 8 + 1), 0);
        self.0[bucket.index() / 8] |= 1 << (bucket.0 % 8);
        was_absent
    }

    pub fn contains(&self, bucket: BucketId) -> bool {
        self.0.get(bucket.index() / 8).is_some_and(|byte| byte >> (bucket.0 % 8) & 1 == 1)
    }

    /// Removes `bucket`, and returns whether it was present.
    pub fn remove(&mut self, bucket: BucketId) -> bool {
        let was_present = self.contains(bucket);
        if was_present {
            self.0[bucket.index() / 8] &= !(1 << (bucket.0 % 8));
        }
        was_present
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&byte| byte == 0)
    }

    pub fn is_superset(&self, other: &Self) -> bool {
        let bytes = self.0.iter().chain(std::iter::repeat(&0));
        other.0.iter().zip(bytes).all(|(other, own)| other & !own == 0)
    }

    pub fn count_members(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }
}

/// A replica's root for one checkpoint, and which of the checkpoint's objects are on its disk.
/// A replica may vote again for the same root with more buckets.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointVote {
    pub voter: ReplicaId,
    pub height: Height,
    pub root: Digest,
    /// Buckets of which the voter holds every version that is newer than a stable checkpoint.
    /// This includes every bucket that has no such version.
    pub holds_changes: BucketSet,
    /// Buckets of which the voter holds every object.
    pub holds_all: BucketSet,
}

impl CheckpointVote {
    /// Returns the limit on the encoded length of a signed vote.
    pub fn compute_max_bytes(bucket_count: u16) -> usize {
        256 + usize::from(bucket_count) / 4
    }
}

impl Signable for CheckpointVote {
    const DOMAIN: &'static str = "selex checkpoint vote";
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("the certificate has votes of {actual} distinct members; {required} are required")]
    TooFewVotes { actual: usize, required: usize },
    #[error(
        "the vote of replica {0} is repeated, too long, from no member, or for another checkpoint"
    )]
    UnexpectedVote(ReplicaId),
    #[error("the changes of bucket {0} have fewer than f + 1 holders")]
    TooFewHolders(BucketId),
    #[error("a vote is not signed by its member's key in epoch {epoch}")]
    InvalidSignature { epoch: u64 },
}

/// At least 2f + 1 votes for one root, which make the checkpoint *certified*. It is also *stable* if
/// the changes of each bucket have f + 1 holders among them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub height: Height,
    pub root: Digest,
    #[borsh(
        deserialize_with = "crate::deserialize_list::<{ crate::limits::MAX_REPLICA_COUNT }, _>"
    )]
    pub votes: Vec<Signed<CheckpointVote>>,
}

impl Certificate {
    /// Checks that 2f + 1 distinct members vote for the root, but not their signatures.
    pub fn check_votes(&self, quorums: Quorums) -> Result<(), CertificateError> {
        let mut voters = ReplicaSet::EMPTY;
        for signed @ Signed { body: vote, .. } in &self.votes {
            let is_expected = (vote.height, vote.root) == (self.height, self.root)
                && quorums.all().contains(vote.voter)
                && crate::get_encoded_length(signed)
                    <= CheckpointVote::compute_max_bytes(crate::limits::MAX_BUCKET_COUNT);
            if !is_expected || !voters.insert(vote.voter) {
                return Err(CertificateError::UnexpectedVote(vote.voter));
            }
        }
        if voters.len() < quorums.strong() {
            let (actual, required) = (voters.len(), quorums.strong());
            return Err(CertificateError::TooFewVotes { actual, required });
        }
        Ok(())
    }

    /// Checks that f + 1 votes claim the changes of each bucket.
    pub fn check_holders(
        &self,
        quorums: Quorums,
        bucket_count: u16,
    ) -> Result<(), CertificateError> {
        let lacks_holders = |&bucket: &BucketId| {
            let holders = self.votes.iter().filter(|vote| vote.body.holds_changes.contains(bucket));
            holders.count() < quorums.weak()
        };
        match (0..bucket_count).map(BucketId).find(lacks_holders) {
            Some(bucket) => Err(CertificateError::TooFewHolders(bucket)),
            None => Ok(()),
        }
    }

    /// Checks that the checkpoint is stable.
    pub fn verify(
        &self,
        cluster: ClusterId,
        membership: &Membership,
        bucket_count: u16,
    ) -> Result<(), CertificateError> {
        self.verify_root(cluster, membership)?;
        self.check_holders(membership.quorums(), bucket_count)
    }

    /// Checks that the checkpoint is certified. That proves its state and its history, but not that
    /// its objects are on any disk.
    pub fn verify_root(
        &self,
        cluster: ClusterId,
        membership: &Membership,
    ) -> Result<(), CertificateError> {
        self.check_votes(membership.quorums())?;
        let votes = self.votes.iter();
        let items = votes.map(|vote| (vote, membership.members[vote.body.voter.index()].key));
        if verify_batch(cluster, items) {
            Ok(())
        } else {
            Err(CertificateError::InvalidSignature { epoch: membership.epoch })
        }
    }
}

/// A snapshot with its certificate. The initial state is stable by definition and has no votes.
#[derive(Clone, Debug)]
pub struct StableCheckpoint {
    pub snapshot: Arc<Snapshot>,
    pub certificate: Arc<Certificate>,
}

impl StableCheckpoint {
    pub fn from_genesis(snapshot: Snapshot) -> Self {
        let certificate = Certificate { height: Height(0), root: snapshot.root(), votes: vec![] };
        Self { snapshot: Arc::new(snapshot), certificate: Arc::new(certificate) }
    }
}

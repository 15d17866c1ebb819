use std::collections::BTreeSet;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, subsequence};
use selex_types::{
    BucketId, BucketSet, Certificate, CheckpointVote, ClusterId, Digest, Height, ReplicaId, Signed,
};

use crate::{CLUSTER, create_config, create_key, create_membership};

const BUCKET_COUNT: u16 = 3;
const REPLICA_COUNT: u8 = 7;

pub fn create_vote(voter: u8, holds_changes: &[bool]) -> Signed<CheckpointVote> {
    let mut buckets = BucketSet::default();
    for (bucket, _) in (0..).zip(holds_changes).filter(|(_, is_held)| **is_held) {
        buckets.insert(BucketId(bucket));
    }
    let vote = CheckpointVote {
        voter: ReplicaId(voter),
        height: Height(9),
        root: Digest([9; 32]),
        holds_changes: buckets,
        holds_all: BucketSet::default(),
    };
    create_key(voter).sign(CLUSTER, vote)
}

pub fn create_certificate(votes: Vec<Signed<CheckpointVote>>) -> Certificate {
    Certificate { height: Height(9), root: Digest([9; 32]), votes }
}

fn is_valid(certificate: &Certificate) -> bool {
    certificate.verify(CLUSTER, &create_membership(REPLICA_COUNT), BUCKET_COUNT).is_ok()
}

proptest! {
    #![proptest_config(create_config())]

    #[test]
    fn certificate_needs_2f_plus_1_members_and_f_plus_1_holders(
        // Replica 7 is no member, and replica 0 may vote twice.
        voters in subsequence(vec![0, 0, 1, 2, 3, 4, 5, 6, 7], 3..=7),
        claims in vec(vec(proptest::bool::weighted(0.7), usize::from(BUCKET_COUNT)), 7),
    ) {
        let votes = voters.iter().zip(&claims).map(|(&voter, claim)| create_vote(voter, claim));
        let members: BTreeSet<_> = voters.iter().filter(|&&voter| voter < REPLICA_COUNT).collect();
        let has_holders = (0..usize::from(BUCKET_COUNT))
            .all(|bucket| claims[..voters.len()].iter().filter(|claim| claim[bucket]).count() >= 3);
        let expected = members.len() == voters.len() && members.len() >= 5 && has_holders;
        prop_assert_eq!(is_valid(&create_certificate(votes.collect())), expected);
    }

    #[test]
    fn any_change_to_one_vote_invalidates_the_certificate(index: Index, change in 0..5u8) {
        let votes = (0..5).map(|voter| create_vote(voter, &[true; 3]));
        let mut certificate = create_certificate(votes.collect());
        prop_assert!(is_valid(&certificate));
        let vote = index.get_mut(&mut certificate.votes);
        let (key, body) = (create_key(vote.body.voter.0), vote.body.clone());
        match change {
            0 => drop(vote.body.holds_all.insert(BucketId(1))),
            1 => *vote = create_key(6).sign(CLUSTER, body),
            2 => *vote = key.sign(ClusterId([8; 16]), body),
            3 => *vote = key.sign(CLUSTER, CheckpointVote { root: Digest::ZERO, ..body }),
            _ => *vote = key.sign(CLUSTER, CheckpointVote { height: Height(8), ..body }),
        }
        prop_assert!(!is_valid(&certificate));
    }
}

#[test]
fn vote_with_an_oversized_bitmap_invalidates_the_certificate() {
    let votes = (0..4).map(|voter| create_vote(voter, &[true; 3]));
    let certificate = create_certificate(votes.chain([create_vote(4, &[true; 40_000])]).collect());
    assert!(!is_valid(&certificate));
}

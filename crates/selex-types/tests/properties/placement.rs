use bytes::Bytes;
use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use selex_types::{
    BucketId, ExecutionMode, ObjectId, Parameters, Placement, PublicKey, Quorums, ReplicaId,
    ReplicaSet, WorkerId, WorkerInfo, find_bucket_owner, get_bucket,
};

use crate::create_config;

proptest! {
    #![proptest_config(create_config())]

    #[test]
    fn only_shared_objects_are_in_the_shared_bucket(object: u64, bucket_count in 2..=16_384u16) {
        let bucket = get_bucket(ObjectId(object), bucket_count);
        prop_assert!(bucket.0 < bucket_count);
        prop_assert_eq!(bucket == BucketId::SHARED, ObjectId(object).is_shared());
    }

    #[test]
    fn bucket_has_f_plus_1_maintainers_that_are_not_demoted(
        max_faults in 1..4usize,
        demoted in vec(0..10u8, 3),
    ) {
        let demoted: ReplicaSet = demoted[..max_faults].iter().copied().map(ReplicaId).collect();
        let parameters = Parameters::new(ExecutionMode::Selective, 0, Bytes::new());
        let placement = Placement::new(&parameters, Quorums { replica_count: 3 * max_faults + 1 });
        for bucket in placement.iter_buckets().filter(|&bucket| bucket != BucketId::SHARED) {
            let maintainers = placement.get_maintainers(bucket, demoted);
            prop_assert_eq!(maintainers.len(), max_faults + 1);
            prop_assert!(maintainers.intersection(demoted).is_empty());
            let natural = placement.get_maintainers(bucket, ReplicaSet::EMPTY);
            prop_assert!(natural.difference(maintainers).difference(demoted).is_empty());
        }
    }

    #[test]
    fn standbys_are_the_first_substitutes(max_faults in 1..4usize, max_count in 0..5u8) {
        let parameters = Parameters::new(ExecutionMode::Selective, 0, Bytes::new());
        let quorums = Quorums { replica_count: 3 * max_faults + 1 };
        let placement = Placement::new(&parameters, quorums).with_standbys(max_count);
        prop_assert!(placement.get_standbys(BucketId::SHARED).is_empty());
        for bucket in placement.iter_buckets().filter(|&bucket| bucket != BucketId::SHARED) {
            let natural = placement.get_maintainers(bucket, ReplicaSet::EMPTY);
            let demoted = natural.iter().take(max_faults.min(max_count.into())).collect();
            let substitutes = placement.get_maintainers(bucket, demoted).difference(natural);
            prop_assert_eq!(placement.get_standbys(bucket), substitutes);
        }
    }

    #[test]
    fn removing_a_worker_moves_only_its_buckets(ids in btree_set(any::<u16>(), 2..6), bucket: u16) {
        let mut workers: Vec<_> = ids.into_iter().map(create_worker).collect();
        let (replica, bucket) = (ReplicaId(0), BucketId(bucket));
        let owner = find_bucket_owner(replica, bucket, &workers);
        let successor = find_bucket_owner(replica, bucket, &workers[1..]);
        prop_assert!(owner == successor || owner == Some(workers[0].id));
        workers[0].is_draining = true;
        prop_assert_eq!(find_bucket_owner(replica, bucket, &workers), successor);
    }

    #[test]
    fn replica_set_matches_an_ordered_set(replicas in vec(any::<u8>(), 0..40)) {
        let set: ReplicaSet = replicas.iter().copied().map(ReplicaId).collect();
        let expected = (0..64).filter(|replica| replicas.contains(replica)).map(ReplicaId);
        prop_assert_eq!(set.len(), expected.clone().count());
        prop_assert!(set.iter().eq(expected));
    }
}

fn create_worker(id: u16) -> WorkerInfo {
    WorkerInfo {
        id: WorkerId(id),
        key: PublicKey([0; 32]),
        address: String::new(),
        thread_count: id % 8 + 1,
        proof: selex_types::Signature([0; 64]),
        max_logic_version: selex_types::LogicVersion::INITIAL,
        is_draining: false,
    }
}

#[test]
fn workers_with_equal_identifiers_share_few_buckets() {
    let workers: Vec<_> = (0..10).map(|index| create_worker(index * 8)).collect();
    let is_shared = |&bucket: &BucketId| {
        let [first, second] =
            [0, 1].map(|replica| find_bucket_owner(ReplicaId(replica), bucket, &workers));
        first == second
    };
    let shared_count = (0..1000).map(BucketId).filter(is_shared).count();
    assert!((50..150).contains(&shared_count), "{shared_count} of 1000 buckets");
}

#[test]
fn companions_are_distinct_and_in_the_bucket_of_their_parent() {
    let parents = (0..2000).chain(u64::MAX / 2 - 2000..=u64::MAX / 2).map(ObjectId);
    let mut companions = std::collections::BTreeSet::new();
    for parent in parents {
        for companion in (0..16).map(|index| ObjectId::companion(parent, index)) {
            assert_eq!(get_bucket(companion, 16_384), get_bucket(parent, 16_384));
            assert!(companion.is_companion_of(parent) && companions.insert(companion));
            assert!(!companion.is_shared() && !companion.is_key_table());
        }
    }
}

#[test]
fn table_nodes_form_a_path_in_the_bucket_of_their_parent() {
    for parent in (0..10_000).map(ObjectId) {
        let key = selex_types::Digest::of_value("key", &parent);
        let table = ObjectId::table(parent, key);
        assert_eq!(ObjectId::table(ObjectId::companion(parent, 15), key), table);
        let mut previous = None;
        for node in table.iter_table_path() {
            assert_eq!(get_bucket(node, 16_384), get_bucket(parent, 16_384));
            assert!(
                node.is_table_node_of(parent) && !node.is_table_node_of(ObjectId(parent.0 + 1))
            );
            assert!(node.exists_implicitly() && !node.is_shared() && !node.is_companion());
            assert_eq!(
                (ObjectId::table(node, key), node.is_deepest_node()),
                (table, node == table)
            );
            assert_eq!(node.get_parent_node(), previous.replace(node));
        }
        assert_eq!(previous, Some(table));
    }
}

//! A node of the key index is lost together with the receipts of its keys' requests. The oracle
//! compares every outcome and checkpoint with a serial execution.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use selex_sim::byzantine::{Behavior, Rewritten, Sender, send_at_once};
use selex_sim::{Conditions, Ending, Operation, SHARED_OBJECT};
use selex_types::{AccessMode, CertifiedResult, Failure, LossEvidence, PeerMessage, Revision};

use crate::lost_outcomes::{
    OTHER_OBJECT, find_index_root, lose_key_index_after_writes, replace_evidence,
    restart_all_workers, start_cluster_with_key_index, start_revision_with_key_index,
};
use crate::*;

fn assert_intact(cluster: &mut Cluster, objects: impl IntoIterator<Item = ObjectId>) {
    cluster.wait_for_checkpoint();
    for object in objects {
        let result = cluster.call_operation(CLIENT, Operation::write(object));
        assert!(result.is_ok(), "the intact object gives {result:?}");
    }
    cluster.wait_for_checkpoint();
}

/// The coordinator with `rank` may exit, and is started once.
fn restart_all_but_one_coordinator(cluster: &mut Cluster, rank: usize) {
    let survivor = cluster.rank_replicas(OBJECT)[rank];
    cluster.allow_overruling(survivor);
    restart_all_workers(cluster);
    let restarted = cluster.get_replicas().without(survivor);
    restart_replicas(cluster, restarted, DataLoss::None);
    cluster.run_for(15 * SECOND);
    cluster.wait_until_ready(restarted);
    cluster.resume_replica(survivor);
}

#[test]
fn object_survives_the_loss_of_a_key_index_and_of_all_receipts() {
    for object in [OBJECT, SHARED_OBJECT] {
        let mut cluster = lose_key_index_after_writes(&[object]);
        cut_power(&mut cluster);
        assert_intact(&mut cluster, [object]);
        let repeat = cluster.submit_with_key(CLIENT, Operation::write(object), "key");
        let result = cluster.wait_for_answer(repeat).get_result();
        assert!(
            matches!(result, Err(Failure::ObjectLost(node)) if node.is_key_table()),
            "{result:?}"
        );
    }
}

#[test]
fn objects_of_a_repeat_and_a_conflict_survive_the_loss_of_a_key_index_and_of_all_receipts() {
    let (mut cluster, index_node) = start_cluster_with_key_index("key");
    for object in [OBJECT, OBJECT, OTHER_OBJECT] {
        let request = cluster.submit_with_key(CLIENT, Operation::write(object), "key");
        if cluster.wait_for_answer(request).get_result().is_ok() {
            cluster.wait_for_checkpoint();
        }
    }
    cluster.run_for(SECOND);
    cluster.lose_object(index_node);
    cut_power(&mut cluster);
    assert_intact(&mut cluster, [OBJECT, OTHER_OBJECT]);
}

#[test]
fn object_survives_the_loss_of_an_ancestor_of_its_node_in_the_key_index() {
    let mut cluster = Cluster::start(Options { checkpoint_interval_ms: 10_000, ..Options::new(1) });
    let root = find_index_root("key");
    let mut keys =
        (0..).map(|index: u32| index.to_string()).filter(|key| find_index_root(key) == root);
    let has_child = |cluster: &Cluster| {
        let mut objects = cluster.get_stable_snapshot().iter_objects().map(|entry| entry.object);
        objects.any(|object| object.is_key_index_node() && object != root)
    };
    while !has_child(&cluster) {
        for key in keys.by_ref().take(400) {
            cluster.submit_with_key(CLIENT, Operation::write(OTHER_OBJECT), &key);
        }
        cluster.wait_for_all_answers();
        cluster.wait_for_checkpoint();
    }
    for key in keys.take(4) {
        let request = cluster.submit_with_key(CLIENT, Operation::write(OBJECT), &key);
        assert!(cluster.wait_for_answer(request).get_result().is_ok());
    }
    cluster.run_for(SECOND);
    cluster.lose_object(root);
    cut_power(&mut cluster);
    assert_intact(&mut cluster, [OBJECT]);
}

#[test]
fn replica_that_alone_has_its_receipts_exits_and_the_object_survives() {
    for rank in 0..4 {
        let mut cluster = lose_key_index_after_writes(&[OBJECT]);
        restart_all_but_one_coordinator(&mut cluster, rank);
        assert_intact(&mut cluster, [OBJECT]);
        cluster.wait_until_ready(cluster.get_replicas());
    }
}

/// Shows the open part of journal/bugs/objects-2-lost-key-index.md.
#[test]
#[should_panic(expected = "the intact object gives Err(ObjectLost")]
fn object_survives_the_loss_of_a_key_index_and_of_all_fingerprints() {
    let (mut cluster, index_node) = start_cluster_with_key_index("key");
    let request = cluster.submit_with_key(CLIENT, Operation::write(OBJECT), "key");
    cluster.wait_for_answer(request);
    cluster.lose_object(index_node);
    cut_power(&mut cluster);
    assert_intact(&mut cluster, [OBJECT]);
}

#[test]
fn replica_that_alone_has_a_recovered_success_exits_after_the_loss_of_its_object() {
    for rank in 0..4 {
        let mut cluster = lose_key_index_after_writes(&[OBJECT]);
        let stable_sequence = cluster.get_stable_snapshot().position().sequence;
        // The slow disks delay the checkpoint that follows the decision.
        cluster.set_conditions(Conditions { max_disk_delay: SECOND / 2, ..Conditions::default() });
        cut_power(&mut cluster);
        let is_recovered = |cluster: &mut Cluster| {
            cluster.run_for(10 * MILLISECOND);
            cluster.sum_statuses(|status| status.lost_object_count) == 4
                && cluster.sum_statuses(|status| status.uncertified_request_count) == 0
        };
        assert!((0..3000).any(|_| is_recovered(&mut cluster)));
        cluster.set_conditions(Conditions::default());
        assert_eq!(cluster.get_stable_snapshot().position().sequence, stable_sequence);
        cluster.lose_object(OBJECT);
        restart_all_but_one_coordinator(&mut cluster, rank);
        assert_intact(&mut cluster, [OTHER_OBJECT]);
        cluster.wait_until_ready(cluster.get_replicas());
    }
}

/// Gives each vote a random evidence, or leaves it true.
#[derive(Debug)]
struct RandomFingerprints;

impl Behavior for RandomFingerprints {
    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        _: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        use LossEvidence::*;
        let results = [CertifiedResult::Failure, CertifiedResult::Success { checksum: 0 }];
        let all = [Unexecuted, Unanswered, Answered, Certified(results[0]), Certified(results[1])];
        if sender.random.random_bool(0.7) {
            let stated = *all.choose(sender.random).unwrap();
            replace_evidence(sender, &mut message, stated);
        }
        send_at_once(message)
    }
}

/// Keyed successes, rejections, repeats and conflicts precede the loss of some nodes of the key index.
/// With `has_fingerprints`, all that are certified are on disk, and no object may be lost.
fn run_random_loss(seed: u64, has_fingerprints: bool) {
    let mut random = rand::rngs::StdRng::seed_from_u64(seed);
    let (max_faults, worker_count) = (random.random_range(1..=2), random.random_range(1..=2));
    let options =
        Options { seed, worker_count, checkpoint_interval_ms: 10_000, ..Options::new(max_faults) };
    let mut cluster = Cluster::start(options);
    let mut submit_requests = |cluster: &mut Cluster, key_count: u32| {
        for _ in 0..20 {
            let first = random.random_range(0..6);
            let objects = [first, first + random.random_range(1..3)].map(ObjectId);
            let ending =
                *[Ending::Reply, Ending::Reply, Ending::Error].choose(&mut random).unwrap();
            let operation = Operation { ending, ..Operation::new(AccessMode::Write, objects) };
            let key = random.random_range(0..key_count).to_string();
            for _ in 0..random.random_range(1..=2) {
                cluster.submit_with_key(CLIENT, operation.clone(), &key);
            }
            cluster.run_for(5 * MILLISECOND);
        }
        cluster.wait_for_all_answers();
    };
    submit_requests(&mut cluster, 20);
    cluster.wait_for_checkpoint();
    submit_requests(&mut cluster, 40);
    if has_fingerprints {
        cluster.run_for(SECOND);
    }
    let entries = cluster.get_stable_snapshot().iter_objects().map(|entry| entry.object);
    let mut nodes: Vec<_> = entries.filter(|object| object.is_key_index_node()).collect();
    nodes.retain(|_| random.random_bool(0.7));
    nodes.into_iter().for_each(|node| cluster.lose_object(node));
    for liar in get_ranked(&cluster, 0..random.random_range(0..=max_faults)).iter() {
        cluster.add_behavior(liar, RandomFingerprints);
    }
    cut_power(&mut cluster);
    for _ in 0..2 {
        cluster.run_for(random.random_range(0..4000) * MILLISECOND);
        let replicas = cluster.get_replicas().iter().filter(|_| random.random_bool(0.7)).collect();
        restart_replicas(&mut cluster, replicas, DataLoss::UnsyncedWrites);
    }
    cluster.wait_for_checkpoint();
    if has_fingerprints {
        assert_intact(&mut cluster, (0..8).map(ObjectId));
    }
}

#[test]
fn objects_survive_the_loss_of_a_key_index_despite_false_fingerprints_and_restarts() {
    (0..12).for_each(|seed| run_random_loss(seed, seed % 3 != 0));
}

/// Returns a cluster with backups in which a block has given an accepted keyed write `OutcomeLost`, and
/// the node of its key index. No checkpoint covers the write.
fn lose_keyed_outcome(revision: Revision, is_index_lost: bool) -> (Cluster, ObjectId) {
    let (mut cluster, index_node) = start_revision_with_key_index(revision, "key");
    cluster.run_for(SECOND);
    cluster.get_replicas().iter().for_each(|replica| cluster.back_up(replica));
    let request = cluster.submit_with_key(CLIENT, Operation::write(OBJECT), "key");
    assert!(cluster.wait_for_answer(request).get_result().is_ok());
    cluster.lose_object(OBJECT);
    if is_index_lost {
        cluster.lose_object(index_node);
    }
    cut_power(&mut cluster);
    cluster.run_for(8 * SECOND);
    assert_eq!(cluster.sum_statuses(|status| status.uncertified_request_count), 0);
    (cluster, index_node)
}

#[test]
fn lost_outcome_keeps_its_digests_after_the_return_of_its_key_index() {
    for (is_returned, restarted_count) in [(false, 4), (true, 4), (true, 3), (true, 2), (true, 1)] {
        let (mut cluster, index_node) = lose_keyed_outcome(Revision::NEWEST, true);
        let replicas = cluster.get_replicas();
        if is_returned {
            replicas.iter().for_each(|replica| cluster.restore_object(replica, index_node));
        }
        let restarted = get_ranked(&cluster, 0..restarted_count);
        restart_replicas(&mut cluster, restarted, DataLoss::None);
        cluster.wait_for_checkpoint();
    }
}

#[test]
fn replica_that_alone_has_marked_a_key_exits_after_the_loss_of_its_key_index() {
    for rank in 0..4 {
        let (mut cluster, index_node) = lose_keyed_outcome(Revision::NEWEST, false);
        cluster.lose_object(index_node);
        restart_all_but_one_coordinator(&mut cluster, rank);
        assert_intact(&mut cluster, [OTHER_OBJECT]);
        cluster.wait_until_ready(cluster.get_replicas());
    }
}

/// Replicas of release 0.5 mark the key in a node that has returned, so this release must too. It shows the
/// open part of journal/bugs/K70-returned-key-index.md.
#[test]
#[should_panic(expected = "contradiction about Sequence(1001)")]
fn lost_outcome_of_revision_4_keeps_its_digests_after_the_return_of_its_key_index() {
    let (mut cluster, index_node) = lose_keyed_outcome(Revision::R4, true);
    let replicas = cluster.get_replicas();
    replicas.iter().for_each(|replica| cluster.restore_object(replica, index_node));
    restart_replicas(&mut cluster, replicas, DataLoss::None);
    cluster.wait_for_checkpoint();
}

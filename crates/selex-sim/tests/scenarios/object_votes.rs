//! The listing of lost objects, and the copies that return with old stores.

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use selex_sim::byzantine::{Behavior, Rewritten, Sender, send_at_once};
use selex_sim::{Ending, Operation};
use selex_types::ObjectStatement::{Lost, Returned};
use selex_types::{AccessMode, BlockPayload, Failure, LossEvidence, ObjectStatement, PeerMessage};

use crate::aborts::start_cluster_after_checkpoint;
use crate::lost_outcomes::{OTHER_OBJECT, assert_only_lost, replace_evidence};
use crate::*;

fn restore_objects(cluster: &mut Cluster, replica: ReplicaId, objects: &[ObjectId]) {
    objects.iter().for_each(|&object| cluster.restore_object(replica, object));
    restart_replicas(cluster, ReplicaSet::single(replica), DataLoss::None);
    cluster.wait_until_ready(ReplicaSet::single(replica));
}

/// Every replica has a backup from before the loss of [`OBJECT`], which rejects `operation`.
fn start_cluster_with_listed_object(max_faults: usize, operation: Operation) -> Cluster {
    let mut cluster = Cluster::start(Options { max_standby_count: 0, ..Options::new(max_faults) });
    cluster.wait_for_checkpoint();
    cluster.get_replicas().iter().for_each(|replica| cluster.back_up(replica));
    cluster.lose_object(OBJECT);
    cluster.call_operation(CLIENT, operation).unwrap_err();
    cluster.run_for(SECOND);
    cluster.wait_for_checkpoint();
    cluster
}

#[test]
fn request_is_answered_with_one_returned_copy_while_f_replicas_are_down() {
    for max_faults in [1, 2] {
        for operation in [Operation::read(OBJECT), Operation::write(OBJECT)] {
            let mut cluster = start_cluster_with_listed_object(max_faults, Operation::read(OBJECT));
            let ranking = cluster.rank_replicas(OBJECT);
            restore_objects(&mut cluster, ranking[0], &[OBJECT]);
            for &replica in &ranking[2 * max_faults + 1..] {
                restore_objects(&mut cluster, replica, &[]);
            }
            let stopped = get_ranked(&cluster, 1..max_faults + 1);
            crash_replicas(&mut cluster, stopped, DataLoss::None);
            cluster.wait_for_checkpoint();
            for _ in 0..3 {
                let result = cluster.call_operation(CLIENT, operation.clone());
                // A standby may have fetched the copy by now.
                assert!(matches!(result, Ok(_) | Err(Failure::ObjectLost(OBJECT))), "{result:?}");
                cluster.wait_for_checkpoint();
            }
        }
    }
}

#[test]
fn copies_return_after_a_rejected_write_and_a_checkpoint() {
    let mut cluster = start_cluster_with_listed_object(1, Operation::write(OBJECT));
    for replica in cluster.get_replicas().iter() {
        restore_objects(&mut cluster, replica, &[OBJECT]);
    }
    let result = cluster.call_operation(CLIENT, Operation::read(OBJECT));
    assert!(result.is_ok(), "the returned object gives {result:?}");
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cut_power(&mut cluster);
    assert_only_lost(&mut cluster, &[]);
}

fn is_listed(cluster: &Cluster) -> bool {
    cluster.get_stable_snapshot().control().ordered_losses.find_listing(OBJECT).is_some()
}

/// Proposes the votes of the first block with a matching statement again, and states that it has a
/// receipt of each request.
#[derive(Debug)]
struct ReplayedVotes(fn(&ObjectStatement) -> bool);

impl Behavior for ReplayedVotes {
    fn rewrite_proposal(&self, sender: &mut Sender, payload: Bytes) -> Bytes {
        let has_statement = |payload: &BlockPayload| {
            payload.abort_votes.iter().flat_map(|vote| &vote.body.object_statements).any(self.0)
        };
        let mut payloads =
            sender.chain.iter().flat_map(|block| BlockPayload::decode(&block.payload));
        let abort_votes = payloads.find(has_statement).unwrap().abort_votes;
        BlockPayload { abort_votes, ..BlockPayload::decode(&payload).unwrap() }.encode()
    }

    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        _: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        replace_evidence(sender, &mut message, LossEvidence::ReceiptSeen);
        send_at_once(message)
    }
}

#[test]
fn replayed_return_loses_no_intact_object_after_a_second_loss_without_a_request() {
    let mut cluster = start_cluster_with_listed_object(1, Operation::read(OBJECT));
    for replica in cluster.get_maintainers(OBJECT).iter() {
        restore_objects(&mut cluster, replica, &[OBJECT]);
    }
    cluster.run_for(3 * SECOND);
    assert!(!is_listed(&cluster));
    cluster.lose_object(OBJECT);
    cut_power(&mut cluster);
    let liar = cluster.rank_replicas(OBJECT)[3];
    cluster.add_behavior(liar, ReplayedVotes(|statement| matches!(statement, Lost(_))));
    cluster.run_for(20 * SECOND);
    assert!(is_listed(&cluster));
    cluster.add_behavior(liar, ReplayedVotes(|statement| matches!(statement, Returned(..))));
    for _ in 0..10 {
        cluster.run_for(SECOND);
        if !is_listed(&cluster) {
            break;
        }
    }
    let transfer = Operation::new(AccessMode::Write, [OTHER_OBJECT, OBJECT]);
    assert_eq!(cluster.call_operation(CLIENT, transfer), Err(Failure::ObjectLost(OBJECT)));
    assert_only_lost(&mut cluster, &[OBJECT]);
}

/// Every replica has a backup from before a failed write of [`OBJECT`], which a checkpoint covers.
fn start_cluster_after_failed_write(max_faults: usize, checkpoint_interval_ms: u32) -> Cluster {
    let mut cluster = Cluster::start(Options {
        max_standby_count: 0,
        checkpoint_interval_ms,
        ..Options::new(max_faults)
    });
    cluster.wait_for_checkpoint();
    cluster.get_replicas().iter().for_each(|replica| cluster.back_up(replica));
    let operation = Operation { ending: Ending::Error, ..Operation::write(OBJECT) };
    cluster.call_operation(CLIENT, operation).unwrap_err();
    cluster.wait_for_checkpoint();
    cluster.run_for(SECOND);
    cluster
}

#[test]
fn copies_from_before_a_failed_write_return_before_a_checkpoint_covers_the_listing() {
    let mut cluster = start_cluster_after_failed_write(1, 10_000);
    cluster.lose_object(OBJECT);
    cut_power(&mut cluster);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap_err();
    for replica in cluster.get_maintainers(OBJECT).iter() {
        restore_objects(&mut cluster, replica, &[OBJECT]);
    }
    cluster.submit_operation(CLIENT, Operation::read(OBJECT));
    cluster.wait_for_all_answers();
    assert!(!is_listed(&cluster));
    cluster.wait_for_checkpoint();
    assert_only_lost(&mut cluster, &[]);
}

#[test]
fn copies_return_with_workers_whose_coordinators_know_the_loss() {
    let mut cluster = start_cluster_with_listed_object(1, Operation::write(OBJECT));
    cluster.run_for(3 * SECOND);
    cluster.get_replicas().iter().for_each(|replica| cluster.restore_object(replica, OBJECT));
    crate::lost_outcomes::restart_all_workers(&mut cluster);
    cluster.run_for(3 * SECOND);
    assert_only_lost(&mut cluster, &[]);
}

#[test]
fn damaged_copies_do_not_remove_a_listing() {
    // After the write, the copies have an older version.
    for operation in [Operation::write(OBJECT), Operation::read(OBJECT)] {
        let mut cluster = start_cluster(1);
        cluster.wait_for_checkpoint();
        cluster.lose_object(OBJECT);
        cluster.get_replicas().iter().for_each(|replica| cluster.back_up(replica));
        cluster.call_operation(CLIENT, operation).unwrap_err();
        cluster.run_for(3 * SECOND);
        let expected = cluster.get_stable_snapshot().control().ordered_losses.clone();
        cluster.call_operation(CLIENT, Operation::read(OTHER_OBJECT)).unwrap();
        cluster.get_replicas().iter().for_each(|replica| cluster.restore_object(replica, OBJECT));
        cut_power(&mut cluster);
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.get_stable_snapshot().control().ordered_losses, expected);
    }
}

/// Gives one maintainer of [`OBJECT`] the store of its backup. Stops and returns the f others.
fn roll_back_only_running_maintainer(cluster: &mut Cluster) -> ReplicaSet {
    let restored = cluster.rank_replicas(OBJECT)[0];
    let stopped = cluster.get_maintainers(OBJECT).without(restored);
    // Each replica saves the stable checkpoint, so that no log rebuilds its versions.
    cluster.run_for(SECOND);
    cluster.lose_worker_disk(restored, cluster.get_workers(restored)[0], DataLoss::Rollback);
    cut_power(cluster);
    crash_replicas(cluster, stopped, DataLoss::None);
    stopped
}

#[test]
fn store_from_before_a_failed_write_suffices_while_the_other_maintainers_are_down() {
    for max_faults in [1, 2] {
        let mut cluster = start_cluster_after_failed_write(max_faults, 1000);
        roll_back_only_running_maintainer(&mut cluster);
        cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
        cluster.wait_for_checkpoint();
    }
}

#[test]
fn more_copies_from_before_failed_writes_are_found_than_one_query_can_name() {
    let mut cluster = Cluster::start(Options { object_count: 600, ..Options::new(1) });
    let (replicas, objects) = (cluster.get_replicas(), (0..600).map(ObjectId));
    cluster.wait_for_checkpoint();
    replicas.iter().for_each(|replica| cluster.back_up(replica));
    for object in objects.clone() {
        let operation = Operation { ending: Ending::Error, ..Operation::write(object) };
        cluster.submit_operation(CLIENT, operation);
    }
    cluster.wait_for_all_answers();
    cluster.wait_for_checkpoint();
    cluster.run_for(SECOND);
    for object in objects.clone() {
        cluster.lose_object(object);
        replicas.iter().for_each(|replica| cluster.restore_object(replica, object));
    }
    cut_power(&mut cluster);
    let reads = objects.map(|object| cluster.submit_operation(CLIENT, Operation::read(object)));
    for read in Vec::from_iter(reads) {
        cluster.wait_for_answer(read).get_result().as_ref().unwrap();
    }
    cluster.wait_for_checkpoint();
}

/// The first rejection creates the object's key table, which stays empty.
#[test]
fn store_from_before_a_rejected_keyed_write_suffices_while_the_other_maintainer_is_down() {
    let mut cluster = start_cluster_with_listed_object(1, Operation::read(OBJECT));
    cluster.submit_with_key(CLIENT, Operation::write(OBJECT), "first");
    cluster.wait_for_all_answers();
    cluster.wait_for_checkpoint();
    roll_back_only_running_maintainer(&mut cluster);
    cluster.submit_with_key(CLIENT, Operation::write(OBJECT), "second");
    cluster.wait_for_all_answers();
    cluster.wait_for_checkpoint();
}

#[test]
fn request_waits_for_the_only_replica_that_has_an_accepted_write() {
    let mut cluster = start_cluster_after_failed_write(1, 1000);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.wait_for_checkpoint();
    let stopped = roll_back_only_running_maintainer(&mut cluster);
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_submission(request).get_latency(), None);
    restart_replicas(&mut cluster, stopped, DataLoss::None);
    assert!(cluster.wait_for_answer(request).get_result().is_ok());
}

fn back_up_and_lose_objects(cluster: &mut Cluster, objects: &[ObjectId]) {
    cluster.get_replicas().iter().for_each(|replica| cluster.back_up(replica));
    objects.iter().for_each(|&object| cluster.lose_object(object));
}

/// The oracle compares the outcomes of the requests that no checkpoint has covered yet.
fn execute_again_after_return(cluster: &mut Cluster, object: ObjectId) {
    let stable_sequence = cluster.get_stable_snapshot().position().sequence;
    assert!(stable_sequence < cluster.get_status(ReplicaId(0)).applied_sequence);
    cluster.get_replicas().iter().for_each(|replica| cluster.restore_object(replica, object));
    cut_power(cluster);
    cluster.wait_for_checkpoint();
}

#[test]
fn request_from_before_a_listing_keeps_its_outcome_after_a_return() {
    let lost = [OBJECT, OTHER_OBJECT];
    for mode in [AccessMode::Read, AccessMode::Write] {
        for returned in lost {
            let mut cluster = start_cluster_after_checkpoint(10_000);
            back_up_and_lose_objects(&mut cluster, &lost);
            cluster.call_operation(CLIENT, Operation::new(mode, lost)).unwrap_err();
            execute_again_after_return(&mut cluster, returned);
        }
    }
}

#[test]
fn rejection_of_a_suspended_request_names_the_same_object_after_an_unlisted_one_returns() {
    let (mut cluster, lost) = (start_cluster_after_checkpoint(10_000), [OBJECT, OTHER_OBJECT]);
    back_up_and_lose_objects(&mut cluster, &[OTHER_OBJECT]);
    cluster.call_operation(CLIENT, Operation::read(OTHER_OBJECT)).unwrap_err();
    cluster.run_for(SECOND);
    cluster.lose_object(OBJECT);
    let result = cluster.call_operation(CLIENT, Operation::new(AccessMode::Read, lost));
    execute_again_after_return(&mut cluster, OBJECT);
    assert_eq!(result, Err(Failure::ObjectLost(OTHER_OBJECT)));
}

fn start_cluster_with_key_table() -> (Cluster, ObjectId) {
    store_key_table(start_cluster_after_checkpoint(10_000))
}

/// Also returns the key table of [`OBJECT`], which has one key and is only on disk.
fn store_key_table(mut cluster: Cluster) -> (Cluster, ObjectId) {
    cluster.submit_with_key(CLIENT, Operation::write(OBJECT), "first");
    cluster.wait_for_all_answers();
    cluster.wait_for_checkpoint();
    // The restart empties the caches, and the saved checkpoint prevents a rebuild from the log.
    cluster.run_for(SECOND);
    cut_power(&mut cluster);
    cluster.wait_for_checkpoint();
    (cluster, ObjectId::table(OBJECT, selex_types::Digest::ZERO).get_root_node())
}

#[test]
fn rejections_from_before_the_listing_of_a_key_table_are_repeated_while_a_replica_is_down() {
    let (mut cluster, table) = start_cluster_with_key_table();
    cluster.lose_object(table);
    for key in ["second", "third"] {
        cluster.submit_with_key(CLIENT, Operation::write(OBJECT), key);
    }
    cluster.wait_for_all_answers();
    cluster.run_for(SECOND);
    cut_power(&mut cluster);
    cluster.crash_replica(ReplicaId(3), DataLoss::None);
    cluster.wait_for_checkpoint();
}

/// Loses [`OBJECT`] and its key table, lets a keyed write fail, and restores the table.
fn restore_key_table_after_failure(is_object_listed: bool) {
    let (mut cluster, table) = start_cluster_with_key_table();
    back_up_and_lose_objects(&mut cluster, &[OBJECT]);
    if is_object_listed {
        cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap_err();
        cluster.run_for(SECOND);
    }
    cluster.lose_object(table);
    let request = cluster.submit_with_key(CLIENT, Operation::write(OBJECT), "second");
    assert_eq!(*cluster.wait_for_answer(request).get_result(), Err(Failure::InputLost));
    execute_again_after_return(&mut cluster, table);
}

#[test]
fn request_from_before_a_listing_keeps_its_outcome_after_the_return_of_its_key_table() {
    restore_key_table_after_failure(false);
}

#[test]
fn suspended_request_keeps_its_outcome_after_the_return_of_an_unlisted_key_table() {
    restore_key_table_after_failure(true);
}

/// Answers each replica's search only for the object at that replica's index.
#[derive(Debug)]
struct PartialSearchAnswers([ObjectId; 4]);

impl Behavior for PartialSearchAnswers {
    fn rewrite_peer_message(
        &self,
        _: &mut Sender,
        recipient: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        if let PeerMessage::Missing { versions, .. } = &mut message {
            versions.retain(|key| key.object == self.0[recipient.index()]);
        }
        send_at_once(message)
    }
}

#[test]
fn request_with_votes_for_different_inputs_keeps_its_outcome_after_a_return() {
    for mode in [AccessMode::Read, AccessMode::Write] {
        let mut cluster = start_cluster_after_checkpoint(10_000);
        let lost = [7, 8, 9, 10].map(ObjectId);
        back_up_and_lose_objects(&mut cluster, &lost);
        cluster.add_behavior(ReplicaId(0), PartialSearchAnswers(lost));
        let request = cluster.submit_operation(CLIENT, Operation::new(mode, lost));
        cluster.run_for(5 * SECOND);
        cluster.make_correct(ReplicaId(0));
        let result = cluster.wait_for_answer(request).get_result();
        assert_eq!(*result, Err(Failure::InputLost));
        execute_again_after_return(&mut cluster, lost[0]);
    }
}

/// Known issue: journal/bugs/rejections-2-backlog-on-a-lost-object.md.
#[test]
#[should_panic(expected = "a write has no answer")]
fn backlog_on_a_lost_object_is_rejected_although_a_replica_fails_meanwhile() {
    let (mut cluster, table) = start_cluster_with_key_table();
    cluster.lose_object(table);
    let submit_write =
        |index| cluster.submit_with_key(CLIENT, Operation::write(OBJECT), &format!("{index}"));
    let requests = Vec::from_iter((0..100).map(submit_write));
    // The writes are ordered in any order, and those after the listing need no search.
    while requests.iter().all(|&request| cluster.get_submission(request).get_answer().is_none()) {
        cluster.run_for(MILLISECOND / 10);
    }
    cluster.crash_replica(ReplicaId(3), DataLoss::None);
    cluster.run_for(30 * SECOND);
    assert!(
        requests.iter().all(|&request| cluster.get_submission(request).get_answer().is_some()),
        "a write has no answer"
    );
}

/// The oracle compares the outcomes of each request and each key, and a replica's exit fails the test.
#[test]
fn repeated_keys_get_no_wrong_answer_while_an_object_and_its_table_are_lost_and_return() {
    for seed in 36..52 {
        let mut random = rand::rngs::StdRng::seed_from_u64(seed);
        let options = Options { seed, checkpoint_interval_ms: 10_000, ..Options::new(1) };
        let (mut cluster, table) = store_key_table(Cluster::start(options));
        back_up_and_lose_objects(&mut cluster, &[OBJECT]);
        let [loss_index, restart_index, return_index] =
            [0..60, 0..80, 60..100].map(|indexes| random.random_range(indexes));
        for index in 0..100 {
            if index == loss_index {
                cluster.lose_object(table);
            }
            if index == return_index {
                for replica in cluster.get_replicas().iter() {
                    let returned = &[table, OBJECT][..2 - seed as usize % 2];
                    returned.iter().for_each(|&object| cluster.restore_object(replica, object));
                }
            }
            if [restart_index, return_index].contains(&index) {
                cut_power(&mut cluster);
            }
            let transfer = Operation::new(AccessMode::Write, [OBJECT, OTHER_OBJECT]);
            cluster.submit_with_key(CLIENT, transfer, &random.random_range(0..40).to_string());
            cluster.run_for(random.random_range(0..200) * MILLISECOND);
        }
        cluster.wait_for_all_answers();
        cluster.wait_for_checkpoint();
    }
}

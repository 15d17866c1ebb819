//! Objects that are lost after a request on them was accepted, and false reports of losses.

use std::cell::Cell;
use std::rc::Rc;

use selex_service::add_key_tables;
use selex_sim::byzantine::{Behavior, FalseMissing, Rewritten, Sender, send_at_once};
use selex_sim::{Conditions, Ending, Operation, RequestHandle};
use selex_types::{
    AccessMode, AdminCommand, Digest, Failure, IdempotencyKey, LossEvidence, NoResultCause,
    PeerMessage, Plan, Revision, Sequence,
};

use crate::stalls::{expire_watchdogs, set_stalling};
use crate::*;

pub const OTHER_OBJECT: ObjectId = ObjectId(8);
const DEPENDENT_OBJECT: ObjectId = ObjectId(9);

/// No checkpoint covers the requests of the first seconds.
fn start_cluster_after_checkpoint(max_faults: usize) -> Cluster {
    let options = Options { checkpoint_interval_ms: 10_000, ..Options::new(max_faults) };
    let mut cluster = Cluster::start(options);
    cluster.wait_for_checkpoint();
    cluster
}

pub fn assert_only_lost(cluster: &mut Cluster, lost: &[ObjectId]) {
    cluster.wait_for_checkpoint();
    for object in (5..12).map(ObjectId) {
        let result = cluster.call_operation(CLIENT, Operation::write(object));
        assert_eq!(result.err(), lost.contains(&object).then_some(Failure::ObjectLost(object)));
    }
    cluster.wait_for_checkpoint();
    assert_eq!(cluster.get_status(ReplicaId(0)).lost_objects, lost);
}

#[test]
fn accepted_request_that_cannot_be_executed_again_loses_its_objects_and_nothing_else() {
    for max_faults in [1, 3] {
        let mut cluster = start_cluster_after_checkpoint(max_faults);
        for objects in [[OBJECT, OTHER_OBJECT], [OTHER_OBJECT, DEPENDENT_OBJECT]].repeat(5) {
            cluster.call_operation(CLIENT, Operation::new(AccessMode::Write, objects)).unwrap();
        }
        cluster.run_for(SECOND);
        cluster.lose_object(OBJECT);
        cut_power(&mut cluster);
        for _ in 0..2 {
            assert_only_lost(&mut cluster, &[OBJECT, OTHER_OBJECT, DEPENDENT_OBJECT]);
            cut_power(&mut cluster);
        }
    }
}

#[test]
fn request_without_a_fingerprint_is_not_rejected_after_its_acceptance() {
    let mut cluster = start_cluster_after_checkpoint(1);
    let transfer = Operation::new(AccessMode::Write, [OBJECT, OTHER_OBJECT]);
    cluster.call_operation(CLIENT, transfer).unwrap();
    cluster.lose_object(OBJECT);
    cut_power(&mut cluster);
    assert_only_lost(&mut cluster, &[OBJECT, OTHER_OBJECT]);
}

#[test]
fn certified_request_keeps_its_outcome_when_its_input_and_its_output_are_lost() {
    let mut cluster = start_cluster_after_checkpoint(1);
    (0..3).for_each(|_| drop(cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap()));
    cluster.run_for(SECOND);
    cluster.lose_object(OBJECT);
    let maintainers = cluster.get_maintainers(OBJECT);
    restart_replicas(&mut cluster, maintainers, DataLoss::None);
    assert_only_lost(&mut cluster, &[OBJECT]);
    assert_ne!(cluster.get_stable_snapshot().find_object(OBJECT).unwrap().digest, Digest::LOST);
}

#[test]
fn failures_for_a_lost_object_are_repeated_after_a_restart() {
    let mut cluster = start_cluster_after_checkpoint(1);
    cluster.lose_object(OBJECT);
    let transfer = Operation::new(AccessMode::Write, [OTHER_OBJECT, OBJECT]);
    // Only the repeat is ordered after the listing.
    for expected in [Failure::InputLost, Failure::ObjectLost(OBJECT)] {
        let handle = cluster.submit_with_key(CLIENT, transfer.clone(), "key");
        assert_eq!(*cluster.wait_for_answer(handle).get_result(), Err(expected));
    }
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_stable_snapshot().position().sequence.0, 0);
    cut_power(&mut cluster);
    assert_only_lost(&mut cluster, &[OBJECT]);
}

#[test]
fn requests_for_a_known_loss_lose_nothing_else_across_an_immediate_power_loss() {
    for checkpoint_interval_ms in [200, 10_000] {
        let mut cluster = Cluster::start(Options { checkpoint_interval_ms, ..Options::new(1) });
        cluster.wait_for_checkpoint();
        cluster.lose_object(OBJECT);
        let transfer = Operation::new(AccessMode::Write, [OTHER_OBJECT, OBJECT]);
        for expected in [Failure::InputLost, Failure::ObjectLost(OBJECT)] {
            assert_eq!(cluster.call_operation(CLIENT, transfer.clone()), Err(expected));
        }
        for _ in 0..2 {
            for _ in 0..100 {
                cluster.submit_operation(CLIENT, transfer.clone());
                cluster.run_for(3 * MILLISECOND);
            }
            cut_power(&mut cluster);
            cluster.wait_for_all_answers();
            assert_only_lost(&mut cluster, &[OBJECT]);
        }
    }
}

#[test]
fn lost_version_does_not_return_through_an_older_one_with_its_digest() {
    for worker_count in 1..=2 {
        let options = Options { checkpoint_interval_ms: 10_000, worker_count, ..Options::new(1) };
        let mut cluster = Cluster::start(options);
        cluster.wait_for_checkpoint();
        let maintainers = cluster.get_maintainers(OBJECT);
        let is_neighbor =
            |&object: &ObjectId| object != OBJECT && cluster.get_maintainers(object) == maintainers;
        let neighbor = (0..40).map(ObjectId).find(is_neighbor).unwrap();
        let reset = Operation { ending: Ending::ReplyAfterReset, ..Operation::write(neighbor) };
        cluster.call_operation(CLIENT, reset.clone()).unwrap();
        cluster.wait_for_checkpoint();
        let transfer = Operation::new(AccessMode::Write, [OBJECT, neighbor]);
        cluster.call_operation(CLIENT, transfer).unwrap();
        cluster.call_operation(CLIENT, reset).unwrap();
        cluster.run_for(SECOND);
        cluster.lose_object(OBJECT);
        restart_replicas(&mut cluster, maintainers, DataLoss::None);
        cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap_err();
        cluster.run_for(SECOND);
        // They forget the loss of the transfer's outputs, which the others know.
        restart_replicas(&mut cluster, maintainers, DataLoss::None);
        cluster.wait_until_ready(maintainers);
        let result = cluster.call_operation(CLIENT, Operation::write(neighbor));
        assert_eq!(result, Err(Failure::ObjectLost(neighbor)));
        cluster.wait_for_checkpoint();
    }
}

#[test]
fn cluster_serves_again_after_losing_objects_under_load() {
    for (seed, is_restarted) in (1..=6).zip([true, false].into_iter().cycle()) {
        let options = Options { seed, checkpoint_interval_ms: 10_000, ..Options::new(1) };
        let mut cluster = Cluster::start(Options { object_count: 200, worker_count: 2, ..options });
        cluster.wait_for_checkpoint();
        cluster.run_workload(2 * SECOND, 100);
        cluster.wait_for_all_answers();
        cluster.run_for(SECOND);
        (0..200).step_by(6).for_each(|object| cluster.lose_object(ObjectId(object)));
        let replicas =
            if is_restarted { cluster.get_replicas() } else { get_ranked(&cluster, 0..2) };
        restart_replicas(&mut cluster, replicas, DataLoss::UnsyncedWrites);
        cluster.run_workload(10 * SECOND, 50);
        cluster.wait_for_all_answers();
        cluster.wait_for_checkpoint();
    }
}

/// Changes nothing, and counts the messages about missing versions to replica 1.
#[derive(Debug)]
struct MissingCounter(Rc<Cell<u64>>);

impl Behavior for MissingCounter {
    fn rewrite_peer_message(
        &self,
        _: &mut Sender,
        recipient: ReplicaId,
        message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        let is_counted = recipient == ReplicaId(1)
            && matches!(message, PeerMessage::Missing { .. } | PeerMessage::MissingQuery(_));
        self.0.set(self.0.get() + u64::from(is_counted));
        send_at_once(message)
    }
}

#[test]
fn false_missing_statements_are_not_amplified() {
    let object_count = 8000;
    let options = Options { object_count, checkpoint_interval_ms: 10_000, ..Options::new(3) };
    let (mut cluster, faulty) = (Cluster::start(options), ReplicaId(9));
    cluster.wait_for_checkpoint();
    cluster.add_behavior(faulty, FalseMissing::new(object_count));
    let message_count = Rc::new(Cell::new(0));
    cluster.add_behavior(ReplicaId(0), MissingCounter(message_count.clone()));
    cluster.run_for(5 * SECOND);
    let error_count = cluster.sum_statuses(|status| {
        let errors = status.peer_errors.iter().filter(|error| error.peer != faulty);
        u64::from(status.replica != faulty) * errors.map(|error| error.count).sum::<u64>()
    });
    assert_eq!(cluster.sum_statuses(|status| status.lost_object_count), 0);
    assert_eq!((message_count.get(), error_count), (0, 0));
}

#[test]
fn lost_outcome_does_not_spread_through_the_key_index() {
    let mut cluster = start_cluster_after_checkpoint(1);
    let rejected = Operation { ending: Ending::Error, ..Operation::write(OBJECT) };
    let operations = [
        Operation::write(OBJECT),
        rejected,
        Operation::write(OTHER_OBJECT),
        Operation::write(selex_sim::SHARED_OBJECT),
    ];
    for (index, operation) in operations.iter().cycle().take(160).enumerate() {
        cluster.submit_with_key(CLIENT, operation.clone(), &index.to_string());
    }
    cluster.wait_for_all_answers();
    cluster.run_for(SECOND);
    cluster.lose_object(OBJECT);
    let table = ObjectId::table(OBJECT, Digest::ZERO).get_root_node();
    for _ in 0..2 {
        cut_power(&mut cluster);
        cluster.wait_for_checkpoint();
        let entries = Vec::from_iter(cluster.get_stable_snapshot().iter_objects());
        let lost = entries.iter().filter(|entry| entry.digest == Digest::LOST);
        assert_eq!(Vec::from_iter(lost.map(|entry| entry.object)), [OBJECT, table]);
        cluster.call_operation(CLIENT, Operation::write(OTHER_OBJECT)).unwrap();
    }
    let reuse = cluster.submit_with_key(CLIENT, Operation::write(OTHER_OBJECT), "0");
    let result = cluster.wait_for_answer(reuse).get_result();
    assert!(matches!(result, Err(Failure::IdempotencyKeyConflict { .. })), "{result:?}");
}

#[test]
fn loss_of_certified_versions_does_not_spread_through_the_key_index() {
    let mut cluster = start_cluster_after_checkpoint(1);
    let maintainers = cluster.get_maintainers(OBJECT);
    let other_object = (10..40)
        .map(ObjectId)
        .find(|&object| cluster.get_maintainers(object) == maintainers)
        .unwrap();
    for index in 0..80 {
        let object = if index < 40 { OBJECT } else { other_object };
        let handle = cluster.submit_with_key(CLIENT, Operation::write(object), &index.to_string());
        assert!(cluster.wait_for_answer(handle).get_result().is_ok());
    }
    cluster.run_for(SECOND);
    cluster.lose_object(OBJECT);
    restart_replicas(&mut cluster, maintainers, DataLoss::None);
    cluster.wait_for_checkpoint();
    let result = cluster.call_operation(CLIENT, Operation::write(other_object));
    assert!(result.is_ok(), "the loss has spread: {result:?}");
}

#[test]
fn key_index_is_rebuilt_for_each_kind_of_certified_result() {
    for (max_faults, worker_count) in [(1, 1), (1, 2), (3, 1)] {
        let options = Options { checkpoint_interval_ms: 10_000, ..Options::new(max_faults) };
        let mut cluster = Cluster::start(Options { worker_count, ..options });
        cluster.wait_for_checkpoint();
        let write = Operation::write(OBJECT);
        let rejected = Operation { ending: Ending::Error, ..write.clone() };
        let operations = [write, rejected, Operation::read(OBJECT)];
        // The second round repeats each key, and the third reuses it for another operation.
        for offset in [0, 0, 1] {
            for index in 0..15 {
                let operation = operations[(index + offset) % 3].clone();
                let handle = cluster.submit_with_key(CLIENT, operation, &index.to_string());
                cluster.wait_for_answer(handle);
            }
        }
        cluster.run_for(SECOND);
        cluster.lose_object(OBJECT);
        let maintainers = cluster.get_maintainers(OBJECT);
        restart_replicas(&mut cluster, maintainers, DataLoss::None);
        cluster.wait_for_checkpoint();
        for index in 0..15 {
            let operation = Operation::write(OTHER_OBJECT);
            let reuse = cluster.submit_with_key(CLIENT, operation, &index.to_string());
            let result = cluster.wait_for_answer(reuse).get_result();
            assert!(matches!(result, Err(Failure::IdempotencyKeyConflict { .. })), "{result:?}");
        }
        cluster.wait_for_checkpoint();
    }
}

#[test]
fn key_index_survives_the_loss_of_objects_under_keyed_load() {
    for (seed, is_restarted) in (1..=6).zip([true, false].into_iter().cycle()) {
        let options = Options { seed, checkpoint_interval_ms: 10_000, ..Options::new(1) };
        let mut cluster = Cluster::start(Options { worker_count: 2, ..options });
        cluster.wait_for_checkpoint();
        let submit_transfers = |cluster: &mut Cluster, first_index: u64| {
            for index in first_index..first_index + 150 {
                let objects = [index % 20, 20 + index % 17].map(ObjectId);
                let transfer = Operation::new(AccessMode::Write, objects);
                cluster.submit_with_key(CLIENT, transfer, &index.to_string());
                cluster.run_for(10 * MILLISECOND);
            }
            cluster.wait_for_all_answers();
        };
        submit_transfers(&mut cluster, 0);
        cluster.run_for(SECOND);
        cluster.lose_object(OBJECT);
        let replicas =
            if is_restarted { cluster.get_replicas() } else { cluster.get_maintainers(OBJECT) };
        restart_replicas(&mut cluster, replicas, DataLoss::UnsyncedWrites);
        submit_transfers(&mut cluster, 150);
        cluster.wait_for_checkpoint();
        for replica in cluster.get_replicas().iter() {
            let lost_objects = cluster.get_status(replica).lost_objects;
            assert!(!lost_objects.iter().any(|object| object.is_key_index_node()), "seed {seed}");
        }
    }
}

/// Every replica restarts, and learns the certified outcomes from the others.
fn restart_in_two_halves(cluster: &mut Cluster) {
    for ranks in [0..2, 2..4] {
        let replicas = get_ranked(cluster, ranks);
        restart_replicas(cluster, replicas, DataLoss::None);
        cluster.run_for(SECOND);
    }
}

pub fn find_index_root(key: &str) -> ObjectId {
    let mut plan = Plan { accesses: Vec::new(), cost_us: 1, max_reply_bytes: 1 };
    add_key_tables(&mut plan, CLIENT, IdempotencyKey::from_text(key), Revision::CURRENT).unwrap();
    plan.iter_writes().next().unwrap().get_root_node()
}

/// Also returns the node of the key index for the new `key`. It has other keys in the stable checkpoint.
pub fn start_cluster_with_key_index(key: &str) -> (Cluster, ObjectId) {
    start_revision_with_key_index(selex_types::Revision::NEWEST, key)
}

/// Like [`start_cluster_with_key_index`], with `revision` in force.
pub fn start_revision_with_key_index(
    revision: selex_types::Revision,
    key: &str,
) -> (Cluster, ObjectId) {
    let mut cluster =
        Cluster::start(Options { revision, checkpoint_interval_ms: 20_000, ..Options::new(1) });
    for index in 0..1000 {
        cluster.submit_with_key(CLIENT, Operation::write(ObjectId(3)), &format!("earlier {index}"));
    }
    cluster.wait_for_all_answers();
    cluster.wait_for_checkpoint();
    let index_node = find_index_root(key);
    assert!(cluster.get_stable_snapshot().find_object(index_node).is_some());
    (cluster, index_node)
}

#[test]
fn lost_outcome_does_not_replace_a_lost_node_of_the_key_index_by_an_empty_one() {
    let (mut cluster, index_node) = start_cluster_with_key_index("key");
    let handle = cluster.submit_with_key(CLIENT, Operation::write(OBJECT), "key");
    assert!(cluster.wait_for_answer(handle).get_result().is_ok());
    cluster.run_for(SECOND);
    cluster.lose_object(index_node);
    cut_power(&mut cluster);
    cluster.wait_for_checkpoint();
    assert_eq!(cluster.get_stable_snapshot().find_object(index_node).unwrap().digest, Digest::LOST);
}

#[test]
fn certified_failure_is_unchanged_after_the_loss_of_another_input() {
    let cases = [(false, false), (true, false), (true, true)];
    for ((is_keyed, is_index_lost), is_listed) in
        cases.into_iter().flat_map(|case| [(case, false), (case, true)])
    {
        let (mut cluster, index_node) = start_cluster_with_key_index("key");
        cluster.lose_object(OBJECT);
        if is_listed {
            cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap_err();
        }
        let transfer = Operation::new(AccessMode::Write, [OTHER_OBJECT, OBJECT, DEPENDENT_OBJECT]);
        let handle = match is_keyed {
            true => cluster.submit_with_key(CLIENT, transfer, "key"),
            false => cluster.submit_operation(CLIENT, transfer),
        };
        let expected = if is_listed { Failure::ObjectLost(OBJECT) } else { Failure::InputLost };
        assert_eq!(*cluster.wait_for_answer(handle).get_result(), Err(expected));
        cluster.run_for(SECOND);
        cluster.lose_object(if is_index_lost { index_node } else { OTHER_OBJECT });
        restart_in_two_halves(&mut cluster);
        cluster.call_operation(CLIENT, Operation::write(DEPENDENT_OBJECT)).unwrap();
        cluster.wait_for_checkpoint();
    }
}

/// Gives each statement of a lost input in `message` the `stated` evidence.
pub fn replace_evidence(sender: &Sender, message: &mut PeerMessage, stated: LossEvidence) {
    let PeerMessage::AbortVote(vote) = message else { return };
    let mut body = vote.body.clone();
    for (_, cause) in &mut body.statements {
        if let NoResultCause::InputLost(_, evidence) = cause {
            *evidence = stated;
        }
    }
    *vote = sender.sign(body);
}

/// Sends no receipt. If it is lying, it also states that it never had a result.
#[derive(Debug)]
pub struct HiddenResults {
    pub is_lying: bool,
}

impl Behavior for HiddenResults {
    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        _: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        match &mut message {
            PeerMessage::Receipts(_) => return None,
            _ if self.is_lying => replace_evidence(sender, &mut message, LossEvidence::Unanswered),
            _ => {}
        }
        send_at_once(message)
    }
}

/// Lets only the maintainers of [`OBJECT`] execute requests, and returns the other replicas.
pub fn crash_other_workers(cluster: &mut Cluster) -> ReplicaSet {
    let others = cluster.get_replicas().difference(cluster.get_maintainers(OBJECT));
    others.iter().for_each(|other| cluster.crash_worker(other, cluster.get_workers(other)[0]));
    others
}

/// Returns the result of a repeat of an accepted keyed write, whose executors have lost
/// their receipts and [`OBJECT`], and have restarted. With `is_lying`, one denies its result.
fn repeat_after_loss_of_receipts(
    has_second_object: bool,
    is_lying: bool,
) -> Result<bytes::Bytes, Failure> {
    let mut cluster = start_cluster_after_checkpoint(1);
    let maintainers = cluster.get_maintainers(OBJECT);
    let second_object = (10..40)
        .map(ObjectId)
        .find(|&object| has_second_object && cluster.get_maintainers(object) == maintainers);
    let write = Operation::new(AccessMode::Write, [OBJECT].into_iter().chain(second_object));
    let faulty = cluster.rank_replicas(OBJECT)[0];
    cluster.add_behavior(faulty, HiddenResults { is_lying });
    let others = crash_other_workers(&mut cluster);
    let first = cluster.submit_with_key(CLIENT, write.clone(), "key");
    // The correct executor gets the block, but its receipt reaches no other correct replica.
    let correct = cluster.rank_replicas(OBJECT)[1];
    while cluster.get_status(correct).applied_sequence == Sequence(0) {
        cluster.run_for(MILLISECOND / 100);
    }
    cluster.cut_links(ReplicaSet::single(correct), others);
    assert!(cluster.wait_for_answer(first).get_result().is_ok());
    cluster.lose_object(OBJECT);
    restart_replicas(&mut cluster, maintainers, DataLoss::None);
    others.iter().for_each(|replica| cluster.resume_replica(replica));
    cluster.restore_links();
    let repeat = cluster.submit_with_key(CLIENT, write, "key");
    cluster.wait_for_answer(repeat).get_result().clone()
}

#[test]
fn repeat_has_an_unknown_outcome_after_the_loss_of_all_receipts() {
    for (has_second_object, is_lying) in
        [(false, false), (true, false), (false, true), (true, true)]
    {
        let result = repeat_after_loss_of_receipts(has_second_object, is_lying);
        let is_unknown = matches!(result, Err(Failure::OutcomeLost | Failure::InputLost))
            || matches!(result, Err(Failure::ObjectLost(table)) if table.is_key_table());
        assert!(is_unknown, "{result:?}");
    }
}

/// A block has rejected the request, so it keeps its objects. The key may have retained that rejection.
#[test]
fn rejected_key_is_never_executed_after_the_loss_and_the_return_of_its_tables() {
    for is_index_lost in [false, true] {
        let (mut cluster, index_node) = start_cluster_with_key_index("key");
        let first = cluster.submit_with_key(CLIENT, Operation::write(OBJECT), "first");
        assert!(cluster.wait_for_answer(first).get_result().is_ok());
        cluster.wait_for_checkpoint();
        cluster.run_for(SECOND);
        let replicas = cluster.get_replicas();
        replicas.iter().for_each(|replica| cluster.back_up(replica));
        cluster.lose_object(OBJECT);
        cut_power(&mut cluster);
        cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap_err();
        let transfer = Operation::new(AccessMode::Write, [OBJECT, OTHER_OBJECT]);
        let rejected = cluster.submit_with_key(CLIENT, transfer.clone(), "key");
        assert_eq!(
            *cluster.wait_for_answer(rejected).get_result(),
            Err(Failure::ObjectLost(OBJECT))
        );
        let table = match is_index_lost {
            true => index_node,
            false => ObjectId::table(OBJECT, Digest::ZERO).get_root_node(),
        };
        cluster.lose_object(table);
        cut_power(&mut cluster);
        cluster.wait_for_checkpoint();
        for replica in replicas.iter() {
            [OBJECT, table].into_iter().for_each(|object| cluster.restore_object(replica, object));
        }
        cut_power(&mut cluster);
        cluster.wait_for_checkpoint();
        let repeat = cluster.submit_with_key(CLIENT, transfer.clone(), "key");
        match cluster.wait_for_answer(repeat).get_result() {
            Err(Failure::IdempotencyKeyUnresolved { .. }) if !is_index_lost => {}
            Err(Failure::ObjectLost(node)) if is_index_lost && *node == index_node => {}
            result => panic!("the repeat gives {result:?} after the loss of {table}"),
        }
        cluster.call_operation(CLIENT, transfer).unwrap();
    }
}

/// Returns the repeat of a keyed write, which has stalled on all replicas and has the sequence number
/// that is returned with it. The stable checkpoint covers the first use, and not the repeat.
fn stall_repeat(cluster: &mut Cluster, write: Operation) -> (RequestHandle, Sequence) {
    let first = cluster.submit_with_key(CLIENT, write.clone(), "key");
    assert!(cluster.wait_for_answer(first).get_result().is_ok());
    cluster.wait_for_checkpoint();
    let replicas = cluster.get_replicas();
    set_stalling(cluster, replicas, true);
    let repeat = cluster.submit_with_key(CLIENT, write, "key");
    expire_watchdogs(cluster, replicas);
    set_stalling(cluster, replicas, false);
    (repeat, cluster.get_stable_snapshot().position().sequence.next())
}

#[test]
fn aborted_repeat_keeps_its_certified_reply_after_the_loss_of_its_key_table() {
    for is_index_lost in [false, true] {
        let (mut cluster, index_node) = start_cluster_with_key_index("key");
        let (repeat, sequence) = stall_repeat(&mut cluster, Operation::write(OBJECT));
        cluster.submit_admin(ADMINISTRATOR, AdminCommand::AbortRequest { sequence });
        let result = cluster.wait_for_answer(repeat).get_result();
        assert!(matches!(result, Err(Failure::Repeated { .. })), "{result:?}");
        cluster.run_for(SECOND);
        let table = ObjectId::table(OBJECT, Digest::ZERO).get_root_node();
        cluster.lose_object(if is_index_lost { index_node } else { table });
        restart_in_two_halves(&mut cluster);
        assert!(cluster.get_stable_snapshot().position().sequence < sequence);
        cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
        cluster.wait_for_checkpoint();
    }
}

#[test]
fn aborted_repeat_is_not_rejected_if_its_key_table_is_lost() {
    for object in [selex_sim::SHARED_OBJECT, OBJECT] {
        let (mut cluster, index_node) = start_cluster_with_key_index("key");
        let (repeat, sequence) = stall_repeat(&mut cluster, Operation::write(object));
        let table = match object.is_shared() {
            true => index_node,
            false => ObjectId::table(OBJECT, Digest::ZERO).get_root_node(),
        };
        cluster.lose_object(table);
        cut_power(&mut cluster);
        cluster.submit_admin(ADMINISTRATOR, AdminCommand::AbortRequest { sequence });
        assert_eq!(*cluster.wait_for_answer(repeat).get_result(), Err(Failure::InputLost));
        cluster.wait_for_checkpoint();
    }
}

/// Sends a write of each of `objects` with one key, of which the first is accepted. Then the key's index
/// node is lost.
pub fn lose_key_index_after_writes(objects: &[ObjectId]) -> Cluster {
    let (mut cluster, index_node) = start_cluster_with_key_index("key");
    for (index, &object) in objects.iter().enumerate() {
        let handle = cluster.submit_with_key(CLIENT, Operation::write(object), "key");
        assert_eq!(cluster.wait_for_answer(handle).get_result().is_ok(), index == 0);
    }
    cluster.run_for(SECOND);
    cluster.lose_object(index_node);
    cluster
}

/// The coordinators keep the receipts.
pub fn restart_all_workers(cluster: &mut Cluster) {
    for replica in cluster.get_replicas().iter() {
        for worker in cluster.get_workers(replica) {
            cluster.crash_worker(replica, worker);
        }
        cluster.resume_replica(replica);
    }
}

/// Sends writes of [`OBJECT`] and [`OTHER_OBJECT`] that change nothing, between writes that change
/// only the latter. Then [`OBJECT`] is lost.
fn assert_unchanged_objects_survive(ending: Ending) {
    for (max_faults, worker_count) in [(1, 1), (1, 2), (3, 1)] {
        for is_keyed in [false, true] {
            let options = Options { checkpoint_interval_ms: 10_000, ..Options::new(max_faults) };
            let mut cluster = Cluster::start(Options { worker_count, ..options });
            cluster.wait_for_checkpoint();
            // The second round repeats each key.
            for index in (0..4).cycle().take(8) {
                let mut objects = [OBJECT, OTHER_OBJECT];
                objects.rotate_left(index % 2);
                let transfer = Operation { ending, ..Operation::new(AccessMode::Write, objects) };
                let handle = match is_keyed {
                    true => cluster.submit_with_key(CLIENT, transfer, &index.to_string()),
                    false => cluster.submit_operation(CLIENT, transfer),
                };
                cluster.wait_for_answer(handle);
                cluster.call_operation(CLIENT, Operation::write(OTHER_OBJECT)).unwrap();
            }
            cluster.run_for(SECOND);
            cluster.lose_object(OBJECT);
            restart_all_workers(&mut cluster);
            cluster.wait_for_checkpoint();
            cluster.call_operation(CLIENT, Operation::write(OTHER_OBJECT)).unwrap();
            // A keyed success has also changed the table of its first object, which is lost.
            if !(is_keyed && matches!(ending, Ending::ReplyWithoutWrites)) {
                assert_only_lost(&mut cluster, &[OBJECT]);
            }
        }
    }
}

#[test]
fn other_objects_of_a_certified_rejection_survive_the_loss_of_an_input() {
    assert_unchanged_objects_survive(Ending::Error);
}

#[test]
fn unchanged_objects_of_a_certified_success_survive_the_loss_of_an_input() {
    assert_unchanged_objects_survive(Ending::ReplyWithoutWrites);
}

#[test]
fn objects_of_certified_requests_survive_the_loss_of_their_key_index() {
    let mut cluster = lose_key_index_after_writes(&[OBJECT, OBJECT, OTHER_OBJECT]);
    restart_all_workers(&mut cluster);
    cluster.wait_for_checkpoint();
    let transfer = Operation::new(AccessMode::Write, [OBJECT, OTHER_OBJECT]);
    cluster.call_operation(CLIENT, transfer).unwrap();
    cluster.wait_for_checkpoint();
}

#[test]
fn request_loses_nothing_else_across_a_power_loss_once_its_input_is_unavailable() {
    for (seed, delay_ms) in (1..=10).flat_map(|seed| [50, 200, 900].map(|delay| (seed, delay))) {
        let options = Options { seed, checkpoint_interval_ms: 10_000, ..Options::new(1) };
        let mut cluster = Cluster::start(options);
        cluster.wait_for_checkpoint();
        cluster.lose_object(OBJECT);
        cluster.submit_operation(CLIENT, Operation::new(AccessMode::Write, [OTHER_OBJECT, OBJECT]));
        cluster.run_for(delay_ms * MILLISECOND);
        cut_power(&mut cluster);
        cluster.wait_for_checkpoint();
        let result = cluster.call_operation(CLIENT, Operation::write(OTHER_OBJECT));
        assert!(result.is_ok(), "after {delay_ms} ms, the intact object gives {result:?}");
    }
}

/// While a bucket has no holder, the other holders store the outputs of transfers that no checkpoint
/// covers. After the loss of an input and a restart, those versions get other digests.
/// Also returns the number of versions that the loss has damaged on each holder.
pub(crate) fn replace_outcomes_of_stored_outputs(
    seed: u64,
    is_keyed: bool,
    omits_fetch_digests: ReplicaSet,
) -> (Cluster, u64) {
    let mut cluster = Cluster::start(Options { seed, max_standby_count: 0, ..Options::new(1) });
    cluster.set_conditions(Conditions { omits_fetch_digests, ..Conditions::default() });
    cluster.wait_for_checkpoint();
    let holders = cluster.get_maintainers(OBJECT);
    let is_distant =
        |&object: &ObjectId| cluster.get_maintainers(object).intersection(holders).is_empty();
    let objects = Vec::from_iter((0..40).map(ObjectId).filter(is_distant));
    let (&lost, intact_objects) = objects.split_first().unwrap();
    holders.iter().for_each(|id| cluster.crash_worker(id, cluster.get_workers(id)[0]));
    cluster.submit_operation(OTHER_CLIENT, Operation::write(OBJECT));
    for &object in intact_objects {
        let transfer = Operation::new(AccessMode::Write, [lost, object]);
        match is_keyed {
            true => cluster.submit_with_key(CLIENT, transfer, &object.to_string()),
            false => cluster.submit_operation(CLIENT, transfer),
        };
    }
    cluster.run_for(5 * SECOND);
    let holder = cluster.rank_replicas(lost)[0];
    assert!(cluster.list_stored_versions(holder, intact_objects[0]).len() > 1);
    let damaged_count = cluster.list_stored_versions(holder, lost).len() as u64;
    cluster.lose_object(lost);
    cut_power(&mut cluster);
    for _ in 0..5 {
        for &object in intact_objects {
            cluster.submit_operation(CLIENT, Operation::write(object));
        }
        cluster.run_for(3 * SECOND);
    }
    cluster.wait_for_all_answers();
    cluster.wait_for_checkpoint();
    for replica in cluster.get_replicas().iter() {
        assert!(cluster.get_status(replica).lost_objects.contains(&intact_objects[0]));
    }
    (cluster, damaged_count)
}

#[test]
fn stored_outputs_of_a_replaced_outcome_count_as_neither_wrong_bytes_nor_damage() {
    for (seed, is_keyed) in (1..=4).zip([false, true].into_iter().cycle()) {
        let (cluster, damaged_count) =
            replace_outcomes_of_stored_outputs(seed, is_keyed, ReplicaSet::EMPTY);
        for replica in cluster.get_replicas().iter() {
            let status = cluster.get_status(replica);
            assert_eq!(status.peer_errors, [], "seed {seed}");
            assert!(status.worker_counters.damaged_object_count <= damaged_count, "seed {seed}");
        }
    }
}

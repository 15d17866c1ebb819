//! An idempotency key has one outcome.

use std::time::Duration;

use selex_client::CallError;
use selex_service::add_key_tables;
use selex_sim::byzantine::FixedProposal;
use selex_sim::{ADMINISTRATOR, Cluster, Operation, Options, SHARED_OBJECT};
use selex_types::limits::MAX_KEYED_REPLY_BYTES;
use selex_types::{
    AccessMode, AdminCommand, Answer, BlockPayload, Command, Digest, Failure, IdempotencyKey,
    ObjectId, Plan, ReplicaId, RequestOptions, RequestResult, Revision, SelectionHints,
};

use crate::slow_disks::set_disk_speeds;
use crate::table_space::STALLED_DISK;
use crate::{CLIENT, OBJECT, SECOND, cut_power, start_cluster};

const ABSENT_OBJECT: ObjectId = ObjectId(1000);
const ROOT_NODE: ObjectId = ObjectId::table(OBJECT, Digest::ZERO).get_root_node();
const RAISE_QUOTA: AdminCommand = AdminCommand::UpdateClient {
    client: CLIENT,
    roles: None,
    weight: None,
    object_quota: Some(100),
};

fn create_weight_update(weight: u16) -> AdminCommand {
    AdminCommand::UpdateClient {
        client: CLIENT,
        roles: None,
        weight: Some(weight),
        object_quota: None,
    }
}

fn call_with_key(cluster: &mut Cluster, operation: Operation, key: &str) -> RequestResult {
    let handle = cluster.submit_with_key(CLIENT, operation, key);
    let handle = cluster.wait_for_answer(handle).successor.unwrap_or(handle);
    cluster.wait_for_answer(handle).get_result().clone()
}

/// Leaves out the clients' key indexes.
fn list_key_tables(cluster: &mut Cluster) -> Vec<ObjectId> {
    cluster.wait_until_settled();
    let objects = cluster.get_stable_snapshot().iter_objects().map(|entry| entry.object);
    objects.filter(|object| object.is_key_table() && !object.is_key_index_node()).collect()
}

#[test]
fn key_keeps_the_rejection_for_an_object_that_was_absent() {
    let mut cluster = start_cluster(1);
    let expected = Err(Failure::UnknownObject(ABSENT_OBJECT));
    assert_eq!(call_with_key(&mut cluster, Operation::write(ABSENT_OBJECT), "a"), expected);
    cluster.call_operation(CLIENT, Operation::new(AccessMode::Create, [ABSENT_OBJECT])).unwrap();
    cut_power(&mut cluster);
    assert_eq!(call_with_key(&mut cluster, Operation::write(ABSENT_OBJECT), "a"), expected);
    call_with_key(&mut cluster, Operation::write(ABSENT_OBJECT), "b").unwrap();
}

#[test]
fn key_keeps_the_rejection_for_the_object_quota_and_creates_nothing() {
    let mut cluster = start_cluster(1);
    let creation = Operation::new(AccessMode::Create, (1000..1005).map(ObjectId));
    let expected = Err(Failure::ObjectQuotaExceeded { quota: 4 });
    assert_eq!(call_with_key(&mut cluster, creation.clone(), "a"), expected);
    let result = cluster.call_operation(CLIENT, Operation::read(ABSENT_OBJECT));
    assert_eq!(result, Err(Failure::UnknownObject(ABSENT_OBJECT)));
    let handle = cluster.submit_admin(ADMINISTRATOR, RAISE_QUOTA);
    assert!(cluster.wait_for_answer(handle).get_result().is_ok());
    assert_eq!(call_with_key(&mut cluster, creation.clone(), "a"), expected);
    call_with_key(&mut cluster, creation, "b").unwrap();
}

#[test]
fn used_key_conflicts_with_an_operation_that_the_order_rejects() {
    let mut cluster = start_cluster(1);
    call_with_key(&mut cluster, Operation::write(OBJECT), "a").unwrap();
    let operation = Operation::new(AccessMode::Write, [OBJECT, ABSENT_OBJECT]);
    let result = call_with_key(&mut cluster, operation, "a");
    assert!(matches!(result, Err(Failure::IdempotencyKeyConflict { .. })), "{result:?}");
}

#[test]
fn key_of_a_shared_write_conflicts_with_an_ordinary_operation() {
    let mut cluster = start_cluster(1);
    call_with_key(&mut cluster, Operation::write(SHARED_OBJECT), "a").unwrap();
    for operation in [Operation::write(OBJECT), Operation::read(OBJECT)] {
        let result = call_with_key(&mut cluster, operation, "a");
        assert!(matches!(result, Err(Failure::IdempotencyKeyConflict { .. })), "{result:?}");
    }
}

#[test]
fn key_keeps_its_reply_after_the_loss_of_the_object() {
    let mut cluster = start_cluster(1);
    let reply = call_with_key(&mut cluster, Operation::write(OBJECT), "a").unwrap();
    cluster.wait_until_settled();
    cluster.lose_object(OBJECT);
    cut_power(&mut cluster);
    for expected in [Failure::InputLost, Failure::ObjectLost(OBJECT)] {
        assert_eq!(call_with_key(&mut cluster, Operation::write(OBJECT), "b"), Err(expected));
    }
    let result = call_with_key(&mut cluster, Operation::write(OBJECT), "a");
    assert!(
        matches!(&result, Err(Failure::Repeated { reply: actual, .. }) if *actual == reply),
        "{result:?}"
    );
}

#[test]
fn outcome_of_a_key_is_unknown_after_the_loss_of_its_table() {
    let mut cluster = start_cluster(1);
    call_with_key(&mut cluster, Operation::write(OBJECT), "a").unwrap();
    let table = list_key_tables(&mut cluster)[0];
    cluster.lose_object(OBJECT);
    cluster.lose_object(table);
    cut_power(&mut cluster);
    let handle = cluster.submit_with_key(CLIENT, Operation::write(OBJECT), "a");
    let error = cluster.wait_for_answer(handle).get_error();
    assert!(matches!(error, Some(CallError::OutcomeUnknown(_))), "{error:?}");
}

#[test]
fn keyed_reads_create_no_table_of_an_object() {
    let mut cluster = start_cluster(1);
    for index in 0..200 {
        cluster.submit_with_key(CLIENT, Operation::read(OBJECT), &index.to_string());
    }
    cluster.wait_for_all_answers();
    assert!(cluster.get_submissions().iter().all(|submission| submission.get_result().is_ok()));
    for object in (1000..1020).map(ObjectId) {
        let result = call_with_key(&mut cluster, Operation::read(object), "absent");
        assert_eq!(result, Err(Failure::UnknownObject(object)));
    }
    assert_eq!(list_key_tables(&mut cluster), []);
    call_with_key(&mut cluster, Operation::write(OBJECT), "a").unwrap();
    let result = call_with_key(&mut cluster, Operation::write(OBJECT), "a");
    assert!(matches!(result, Err(Failure::Repeated { .. })), "{result:?}");
}

#[test]
fn administrative_command_with_a_key_is_invalid() {
    let mut cluster = start_cluster(1);
    let idempotency_key = Some(IdempotencyKey::from_text("a"));
    let options = RequestOptions { idempotency_key, ..RequestOptions::default() };
    let request =
        cluster.prepare_command(ADMINISTRATOR, Command::Admin(RAISE_QUOTA.into()), options);
    let handle = cluster.send_request(&request, Duration::MAX);
    assert!(matches!(cluster.wait_for_answer(handle).get_answer(), Some(Answer::Invalid(_))));
}

#[test]
fn keys_have_one_outcome_under_load_and_power_losses() {
    let mut cluster =
        Cluster::start(Options { keyed_share: 1.0, worker_count: 2, ..Options::new(1) });
    for _ in 0..3 {
        cluster.run_workload(2 * SECOND, 100);
        cut_power(&mut cluster);
    }
    cluster.wait_for_all_answers();
    cluster.wait_until_settled();
    let results = cluster.get_submissions().iter().map(|submission| submission.get_result());
    let repeat_count =
        results.filter(|result| matches!(result, Err(Failure::Repeated { .. }))).count();
    assert!(repeat_count > 100, "{repeat_count} repeats");
}

#[test]
fn key_of_an_ordinary_write_conflicts_with_a_write_of_another_object() {
    let mut cluster = Cluster::start(Options { worker_count: 2, ..Options::new(1) });
    call_with_key(&mut cluster, Operation::write(ObjectId(1)), "a").unwrap();
    cut_power(&mut cluster);
    for object in [ObjectId(2), SHARED_OBJECT, ABSENT_OBJECT] {
        let result = call_with_key(&mut cluster, Operation::write(object), "a");
        assert!(matches!(result, Err(Failure::IdempotencyKeyConflict { .. })), "{result:?}");
    }
}

#[test]
fn quota_refuses_new_keys_without_an_effect_and_answers_repeats() {
    let mut cluster = Cluster::start(Options { key_quota_per_weight: 3, ..Options::new(1) });
    let call = |cluster: &mut Cluster, key| call_with_key(cluster, Operation::write(OBJECT), key);
    ["a", "b", "c"].into_iter().for_each(|key| drop(call(&mut cluster, key).unwrap()));
    cluster.wait_until_settled();
    cut_power(&mut cluster);
    assert_eq!(call(&mut cluster, "d"), Err(Failure::IdempotencyKeyQuotaExceeded));
    assert!(matches!(call(&mut cluster, "a"), Err(Failure::Repeated { .. })));
    let handle = cluster.submit_admin(ADMINISTRATOR, create_weight_update(1024));
    assert!(cluster.wait_for_answer(handle).get_result().is_ok());
    cluster.run_for(40 * SECOND);
    call(&mut cluster, "d").unwrap();
}

#[test]
fn key_adds_only_fetches_of_its_index_to_a_request_on_one_object() {
    let mut options = Options { worker_count: 2, max_standby_count: 0, ..Options::new(3) };
    // A hedge fetches its inputs with or without a key.
    options.tuning.hedge_percent = 0;
    options.tuning.hedge_burst = std::time::Duration::ZERO;
    let mut cluster = Cluster::start(options);
    cluster.wait_until_settled();
    cluster.take_fetches();
    for index in 0..600 {
        call_with_key(&mut cluster, Operation::write(ObjectId(index % 40)), &index.to_string())
            .unwrap();
    }
    let mut fetches = cluster.take_fetches();
    fetches.retain(|(_, key)| !key.object.is_key_index_node());
    assert_eq!(fetches, []);
    assert_eq!(list_key_tables(&mut cluster).len(), 40);
}

#[test]
fn keys_keep_their_replies_while_their_table_grows_through_power_losses() {
    let mut cluster = Cluster::start(Options { cache_bytes: 16 << 20, ..Options::new(1) });
    // Replies alone do not fill a table, so each request also inserts an entry.
    let create_operation = |index: usize| {
        let table = ObjectId::table(OBJECT, selex_types::Digest::of_value("entry", &index));
        let operation = Operation::new(selex_types::AccessMode::Write, [OBJECT, table]);
        Operation { max_reply_bytes: MAX_KEYED_REPLY_BYTES as u32, ..operation }
    };
    let mut replies = Vec::new();
    for index in 0..1200 {
        let result = call_with_key(&mut cluster, create_operation(index), &index.to_string());
        replies.push(result.unwrap());
        if index % 150 == 0 {
            cut_power(&mut cluster);
        }
    }
    assert_eq!(list_key_tables(&mut cluster).len(), 17);
    for (index, expected) in replies.into_iter().enumerate() {
        let result = call_with_key(&mut cluster, create_operation(index), &index.to_string());
        assert!(
            matches!(&result, Err(Failure::Repeated { reply, .. }) if *reply == expected),
            "{result:?}"
        );
    }
}

fn find_index_table(key: &str) -> ObjectId {
    let mut plan = Plan { accesses: Vec::new(), cost_us: 1, max_reply_bytes: 1 };
    add_key_tables(&mut plan, CLIENT, IdempotencyKey::from_text(key), Revision::CURRENT).unwrap();
    plan.iter_writes().next().unwrap().get_root_node()
}

fn list_keys_of_one_index_table(key_count: usize) -> Vec<String> {
    let table = find_index_table("0");
    let keys = (0..).map(|index: u32| index.to_string());
    keys.filter(|key| find_index_table(key) == table).take(key_count).collect()
}

#[test]
fn key_index_grows_only_to_the_depth_that_the_quota_needs() {
    let mut cluster = Cluster::start(Options { key_quota_per_weight: 30_000, ..Options::new(1) });
    let operation =
        Operation { max_reply_bytes: MAX_KEYED_REPLY_BYTES as u32, ..Operation::read(OBJECT) };
    let keys = list_keys_of_one_index_table(300);
    let mut replies = Vec::new();
    for (weight, keys, expected_node_count) in [(1, &keys[..150], 1), (2, &keys[150..], 17)] {
        let handle = cluster.submit_admin(ADMINISTRATOR, create_weight_update(weight));
        assert!(cluster.wait_for_answer(handle).get_result().is_ok());
        for keys in keys.chunks(50) {
            let call = |key: &String| call_with_key(&mut cluster, operation.clone(), key).unwrap();
            replies.extend(keys.iter().map(call));
            cut_power(&mut cluster);
            cluster.wait_until_settled();
        }
        let objects = cluster.get_stable_snapshot().iter_objects();
        let nodes = objects.filter(|entry| entry.object.is_key_index_node());
        assert_eq!(nodes.count(), expected_node_count, "weight {weight}");
    }
    for (key, expected) in keys.iter().zip(replies) {
        let result = call_with_key(&mut cluster, operation.clone(), key);
        assert!(
            matches!(&result, Err(Failure::Repeated { reply, .. }) if *reply == expected),
            "{result:?}"
        );
    }
}

#[test]
fn leader_cannot_declare_a_small_table_node_full() {
    let mut cluster = start_cluster(1);
    call_with_key(&mut cluster, Operation::write(OBJECT), "first").unwrap();
    cluster.wait_until_settled();
    let hints = SelectionHints { full_nodes: vec![ROOT_NODE], ..SelectionHints::default() };
    let payload = BlockPayload { hints, ..BlockPayload::default() }.encode();
    cluster.add_behavior(ReplicaId(0), FixedProposal(payload.clone()));
    for index in 0..100 {
        call_with_key(&mut cluster, Operation::write(OBJECT), &index.to_string()).unwrap();
    }
    assert!(cluster.get_final_blocks().iter().all(|block| block.payload != payload));
}

#[test]
fn voters_accept_a_full_node_that_their_stable_checkpoint_lacks() {
    let mut cluster = start_cluster(1);
    let all = cluster.get_replicas();
    set_disk_speeds(&mut cluster, all, STALLED_DISK);
    let operation =
        Operation { max_reply_bytes: MAX_KEYED_REPLY_BYTES as u32, ..Operation::read(OBJECT) };
    let keys = list_keys_of_one_index_table(90);
    for key in &keys {
        call_with_key(&mut cluster, operation.clone(), key).unwrap();
    }
    // A correct leader proposes this if it has saved a checkpoint long before its peers.
    let full_nodes = vec![find_index_table(&keys[0])];
    let hints = SelectionHints { full_nodes, ..SelectionHints::default() };
    let payload = BlockPayload { hints, ..BlockPayload::default() }.encode();
    cluster.add_behavior(ReplicaId(0), FixedProposal(payload.clone()));
    cluster.run_for(SECOND);
    assert_eq!(cluster.sum_statuses(|status| status.stable_sequence.0), 0);
    assert!(cluster.get_final_blocks().iter().any(|block| block.payload == payload));
}

fn create_objects(ids: std::ops::Range<u64>) -> Operation {
    Operation::new(AccessMode::Create, ids.map(ObjectId))
}

#[test]
fn creation_that_its_key_rejects_uses_no_quota() {
    let forbidden = Operation { is_forbidden: true, ..create_objects(100..103) };
    for first_use in [forbidden, create_objects(300..301), Operation::write(OBJECT)] {
        let mut cluster = start_cluster(1);
        drop(call_with_key(&mut cluster, first_use, "a"));
        assert!(call_with_key(&mut cluster, create_objects(100..103), "a").is_err());
        let result = cluster.call_operation(CLIENT, create_objects(200..203));
        assert!(result.is_ok(), "the rejected creation has used quota: {result:?}");
        let result = cluster.call_operation(CLIENT, Operation::read(ObjectId(100)));
        assert_eq!(result, Err(Failure::UnknownObject(ObjectId(100))));
    }
}

#[test]
fn concurrent_creations_with_one_key_use_the_quota_of_one() {
    let mut cluster = start_cluster(1);
    for id in 100..104 {
        cluster.submit_with_key(CLIENT, create_objects(id..id + 1), "a");
    }
    cluster.wait_for_all_answers();
    let results = cluster.get_submissions().iter().map(|submission| submission.get_result());
    assert_eq!(results.filter(|result| result.is_ok()).count(), 1);
    cut_power(&mut cluster);
    let result = cluster.call_operation(CLIENT, create_objects(200..203));
    assert!(result.is_ok(), "the rejected creations have used quota: {result:?}");
}

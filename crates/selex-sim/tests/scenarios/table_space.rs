//! A write of a growing table waits for space, instead of being rejected.

use selex_client::PreparedRequest;
use selex_sim::byzantine::ForcedProposal;
use selex_sim::{DiskSpeed, Operation, RequestHandle};
use selex_types::limits::{MAX_ACCESS_COUNT, MAX_OBJECT_BYTES, PAGE_BYTES};
use selex_types::{
    AccessMode, Digest, Failure, IdempotencyKey, Outage, Refusal, RequestOptions, Sequence,
};

use crate::slow_disks::set_disk_speeds;
use crate::*;

const ENTRIES_PER_REQUEST: usize = 4;
/// These requests exceed one node, whose pages hold at most three of the service's entries.
const REQUEST_COUNT: usize = 3 * MAX_OBJECT_BYTES / PAGE_BYTES / ENTRIES_PER_REQUEST;
pub(crate) const STALLED_DISK: DiskSpeed =
    DiskSpeed { sync_delay: SECOND.saturating_mul(40), ..DiskSpeed::UNLIMITED };

fn create_options() -> Options {
    Options { cache_bytes: 1 << 30, ..Options::new(1) }
}

fn submit_insertion(
    cluster: &mut Cluster,
    client: ClientId,
    object: ObjectId,
    index: usize,
) -> RequestHandle {
    cluster.submit_operation(client, create_insertion(object, index))
}

fn create_insertion(object: ObjectId, index: usize) -> Operation {
    let keys = (0..ENTRIES_PER_REQUEST).map(|entry| Digest::of_value("entry", &(index, entry)));
    create_insertion_of_keys(object, keys)
}

fn create_insertion_of_keys(object: ObjectId, keys: impl Iterator<Item = Digest>) -> Operation {
    let objects = std::iter::once(object).chain(keys.map(|key| ObjectId::table(object, key)));
    Operation { cost_us: 1, ..Operation::new(AccessMode::Write, objects) }
}

/// Sends `request` and its successors, as `Client` does, and returns how many found a node full.
fn send_until_accepted(cluster: &mut Cluster, request: &PreparedRequest) -> usize {
    let is_accepted = |_| {
        let handle = cluster.send_request(request.get_current(), Duration::MAX);
        let result = cluster.wait_for_answer(handle).get_result();
        assert!(matches!(result, Ok(_) | Err(Failure::TableNodeFull(_))), "{result:?}");
        result.is_ok()
    };
    (0..5).position(is_accepted).expect("the node gets a child")
}

fn assert_all_succeed(cluster: &mut Cluster) {
    cluster.wait_for_all_answers();
    for submission in cluster.get_submissions() {
        assert!(submission.get_result().is_ok(), "{:?}", submission.get_result());
    }
}

#[test]
fn writes_of_a_table_that_cannot_grow_wait_for_a_stable_checkpoint() {
    for has_power_loss in [false, true] {
        let mut cluster = Cluster::start(create_options());
        let all = cluster.get_replicas();
        set_disk_speeds(&mut cluster, all, STALLED_DISK);
        for index in 0..REQUEST_COUNT {
            submit_insertion(&mut cluster, [CLIENT, OTHER_CLIENT][index % 2], OBJECT, index);
            cluster.run_for(10 * MILLISECOND);
            if has_power_loss && index == REQUEST_COUNT * 3 / 4 {
                cut_power(&mut cluster);
            }
        }
        cluster.run_for(15 * SECOND);
        let unaffected = [
            submit_insertion(&mut cluster, CLIENT, ObjectId(8), 0),
            cluster.submit_operation(CLIENT, Operation::write(OBJECT)),
        ];
        for handle in unaffected {
            assert!(cluster.wait_for_answer(handle).get_latency().unwrap() < SECOND);
        }
        assert_eq!(cluster.get_status(ReplicaId(0)).stable_sequence, Sequence(0));
        cluster.restore_disk_speeds();
        cluster.run_for(20 * SECOND);
        assert_all_succeed(&mut cluster);
    }
}

#[test]
fn writes_that_wait_for_one_table_are_no_outage() {
    let mut cluster = Cluster::start(create_options());
    let all = cluster.get_replicas();
    set_disk_speeds(&mut cluster, all, STALLED_DISK);
    for index in 0..REQUEST_COUNT {
        submit_insertion(&mut cluster, CLIENT, OBJECT, index);
        cluster.run_for(MILLISECOND);
    }
    for _ in 0..200 {
        cluster.run_for(SECOND / 10);
        assert_eq!(cluster.get_status(ReplicaId(0)).progress.outage, None);
    }
    // A request that executes for this long is an outage, also beside the refused writes.
    let slow = Operation { undeclared_cost_us: 4_000_000, ..Operation::write(ObjectId(8)) };
    cluster.submit_operation(OTHER_CLIENT, slow);
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.get_status(ReplicaId(0)).progress.outage, Some(Outage::NotFinishing));
    cluster.restore_disk_speeds();
    cluster.run_for(20 * SECOND);
    assert_all_succeed(&mut cluster);
}

#[test]
fn burst_of_writes_does_not_fill_a_node_before_its_size_is_certified() {
    let mut options = create_options();
    options.tuning.window = SECOND / 2;
    options.tuning.heavy_client_window = SECOND / 2;
    let mut cluster = Cluster::start(options);
    let slow = Operation { undeclared_cost_us: 2_000_000, ..Operation::write(OBJECT) };
    cluster.submit_operation(OTHER_CLIENT, slow);
    cluster.run_for(100 * MILLISECOND);
    for index in 0..REQUEST_COUNT {
        submit_insertion(&mut cluster, CLIENT, OBJECT, index);
    }
    assert_all_succeed(&mut cluster);
}

#[test]
fn table_grows_without_delays_while_checkpoints_become_stable() {
    let mut cluster = Cluster::start(create_options());
    for index in 0..REQUEST_COUNT {
        submit_insertion(&mut cluster, CLIENT, OBJECT, index);
        cluster.run_for(10 * MILLISECOND);
    }
    assert_all_succeed(&mut cluster);
    let latency = cluster.get_submissions().iter().filter_map(Submission::get_latency).max();
    assert!(latency < Some(100 * MILLISECOND), "{latency:?}");
    assert_eq!(cluster.sum_statuses(|status| status.counters.refused_request_count), 0);
}

#[test]
fn leader_that_overfills_a_node_cannot_get_another_clients_write_rejected() {
    for idempotency_key in [None, Some(IdempotencyKey::from_text("trade"))] {
        let mut cluster = Cluster::start(create_options());
        cluster.run_for(SECOND);
        let create_request = |index| {
            let command = cluster.create_command(create_insertion(OBJECT, index));
            cluster.create_request(OTHER_CLIENT, command)
        };
        let mut requests: Vec<_> = (0..REQUEST_COUNT).map(create_request).collect();
        let options = RequestOptions { idempotency_key, ..RequestOptions::default() };
        let operation = create_insertion(OBJECT, REQUEST_COUNT);
        let request = cluster.prepare_operation(CLIENT, operation.clone(), options);
        request.sign_attempt(cluster.now(), 2 * SECOND);
        requests.extend(request.get_attempt());
        cluster.add_behavior(ReplicaId(0), ForcedProposal(requests));
        cluster.run_for(SECOND / 2);
        assert!(send_until_accepted(&mut cluster, &request) > 0);
        cut_power(&mut cluster);
        if idempotency_key.is_some() {
            let repeat = cluster.submit_with_key(CLIENT, operation, "trade");
            let result = cluster.wait_for_answer(repeat).get_result();
            assert!(matches!(result, Err(Failure::Repeated { .. })), "{result:?}");
        }
        cluster.wait_until_settled();
    }
}

/// Admission expects a child for each write of a full node, but a request adds only one.
#[test]
fn writes_that_get_no_child_of_a_full_node_are_not_rejected() {
    // The entries' digests depend on the seed. With about a fifth of the seeds, they all fit in the node.
    let mut retry_counts = (create_options().seed..).take(8).map(count_retries_of_a_full_node);
    assert_eq!(retry_counts.find(|&count| count > 0), Some(1));
}

fn count_retries_of_a_full_node(seed: u64) -> usize {
    let mut cluster = Cluster::start(Options { seed, ..create_options() });
    let all = cluster.get_replicas();
    set_disk_speeds(&mut cluster, all, STALLED_DISK);
    // The first key belongs to `first_child` of the root, and the others to child 15.
    let create_operation = |index: usize, first_child: u8| {
        let keys = (0..MAX_ACCESS_COUNT - 1).map(|entry| {
            let mut key = Digest::of_value("entry", &(index, entry));
            key.0[8] = if entry == 0 { first_child } else { 15 } << 4;
            key
        });
        create_insertion_of_keys(OBJECT, keys)
    };
    for index in 15.. {
        let handle = cluster.submit_operation(OTHER_CLIENT, create_operation(index, 0));
        cluster.run_for(100 * MILLISECOND);
        let refusals = &cluster.get_submission(handle).refusals;
        if refusals.iter().any(|&(_, reason)| reason == Refusal::Throttled) {
            break;
        }
    }
    cluster.restore_disk_speeds();
    cluster.run_for(STALLED_DISK.sync_delay);
    assert_all_succeed(&mut cluster);
    let count_retries = |child: u8| {
        let operation = create_operation(child.into(), child);
        let request = cluster.prepare_operation(CLIENT, operation, RequestOptions::default());
        send_until_accepted(&mut cluster, &request)
    };
    let retry_count = (1..15).map(count_retries).sum();
    cluster.wait_until_settled();
    retry_count
}

//! A write of a growing table waits for space, instead of being rejected.

use selex_sim::{DiskSpeed, Operation, RequestHandle};
use selex_types::limits::{MAX_OBJECT_BYTES, PAGE_BYTES};
use selex_types::{AccessMode, Digest, Outage, Sequence};

use crate::slow_disks::set_disk_speeds;
use crate::*;

const ENTRIES_PER_REQUEST: usize = 4;
/// These requests exceed one node, whose pages hold at most three of the service's entries.
const REQUEST_COUNT: usize = 3 * MAX_OBJECT_BYTES / PAGE_BYTES / ENTRIES_PER_REQUEST;
const STALLED_DISK: DiskSpeed =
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
    let tables = (0..ENTRIES_PER_REQUEST)
        .map(|entry| ObjectId::table(object, Digest::of_value("entry", &(index, entry))));
    let operation = Operation::new(AccessMode::Write, std::iter::once(object).chain(tables));
    cluster.submit_operation(client, Operation { cost_us: 1, ..operation })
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

//! Where requests run, and what objects' sizes change.

use selex_sim::byzantine::{Traffic, Withhold};
use selex_sim::{Load, Operation};
use selex_types::AccessMode;

use crate::*;

const LARGE_BYTES: u32 = 1 << 20;

fn enlarge_object(cluster: &mut Cluster, object: ObjectId) {
    let operation = Operation { resize_to: Some(LARGE_BYTES), ..Operation::write(object) };
    cluster.call_operation(CLIENT, operation).unwrap();
}

#[test]
fn read_of_two_objects_fetches_the_smaller_one_after_a_restart_and_a_state_sync() {
    for large_index in 0..2 {
        let mut options = Options { max_standby_count: 0, ..Options::new(3) };
        options.tuning.hedge_percent = 0;
        let mut cluster = Cluster::start(options);
        let objects = [OBJECT, find_distant_object(&cluster)];
        enlarge_object(&mut cluster, objects[large_index]);
        cluster.call_operation(CLIENT, Operation::write(objects[1 - large_index])).unwrap();
        cluster.run_for(3 * SECOND);
        cut_power(&mut cluster);
        cluster.run_for(3 * SECOND);
        let wiped = get_ranked(&cluster, 4..7);
        restart_replicas(&mut cluster, wiped, DataLoss::Wipe);
        cluster.run_for(20 * SECOND);
        cluster.take_fetches();
        // Their total cost is less than the difference between the penalties, so none moves.
        for _ in 0..12 {
            cluster.call_operation(CLIENT, Operation::new(AccessMode::Read, objects)).unwrap();
        }
        let fetches = cluster.take_fetches();
        assert!(!fetches.is_empty());
        assert!(fetches.iter().all(|(_, key)| key.object != objects[large_index]), "{fetches:?}");
    }
}

#[test]
fn replica_with_a_long_round_trip_and_no_queue_keeps_its_share() {
    let mut options = Options {
        object_count: 4000,
        bucket_count: 101,
        thread_count: 4,
        cache_bytes: 1 << 30,
        ..Options::new(3)
    };
    options.tuning.hedge_percent = 0;
    let (mut cluster, distant) = (Cluster::start(options), ReplicaId(4));
    let delay = Some(8 * MILLISECOND);
    cluster.add_behavior(distant, Withhold { delay, ..Withhold::drop_all(Traffic::Receipts) });
    let load = Load { zipf_exponent: 0.0, ..Load::new(1000) };
    let [before, after] = [(); 2].map(|()| {
        cluster.run_load(&load, 3 * SECOND);
        let total_count = cluster.sum_statuses(|status| status.counters.execution_count);
        (cluster.get_status(distant).counters.execution_count, total_count)
    });
    let share = (after.0 - before.0) as f64 / (after.1 - before.1) as f64;
    assert!(share > 0.09, "the replica has {share} of the executions");
}

#[test]
fn group_reads_of_large_objects_between_cheap_reads_do_not_delay_other_clients() {
    let mut cluster = Cluster::start(Options { cache_bytes: 1 << 30, ..Options::new(1) });
    let large_objects = (8..40).map(ObjectId);
    large_objects.clone().for_each(|object| enlarge_object(&mut cluster, object));
    cluster.run_for(3 * SECOND);
    // A service cannot declare the time that depends on its objects' sizes.
    let group_read = Operation {
        cost_us: 100,
        undeclared_cost_us: 30_000,
        ..Operation::new(AccessMode::Read, large_objects)
    };
    for _ in 0..3 {
        for index in 0..1000 {
            cluster.submit_operation(CLIENT, Operation::read(ObjectId(index % 7)));
            cluster.run_for(2 * MILLISECOND);
        }
        for _ in 0..200 {
            cluster.submit_operation(CLIENT, group_read.clone());
        }
        for _ in 0..10 {
            cluster.run_for(50 * MILLISECOND);
            let request = cluster.submit_operation(OTHER_CLIENT, Operation::read(OBJECT));
            let latency = cluster.wait_for_answer(request).get_latency().unwrap();
            assert!(latency < 200 * MILLISECOND, "{latency:?}");
        }
        cluster.wait_for_all_answers();
    }
}

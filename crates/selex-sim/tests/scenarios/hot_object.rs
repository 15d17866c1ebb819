//! A chain of keyed writes to one object, on ten replicas with three threads each. Executed serially,
//! it would reach 250 requests a second, and on the threads of f + 1 replicas 750.

use selex_faults::Faults;
use selex_sim::{Conditions, Hardware, Operation, Predictor, SHARED_OBJECT};

use crate::*;

const SERIAL_RATE: f64 = 250.0;

struct ChainReport {
    accepted_per_second: f64,
    p99_latency: Duration,
    executions_per_request: f64,
}

fn start_predicting_cluster(predictor: Predictor, worker_count: u16, thread_count: u16) -> Cluster {
    let options =
        Options { predictor, worker_count, thread_count, bucket_count: 256, ..Options::new(3) };
    Cluster::start(Options { cache_bytes: 64 << 20, client_weights: vec![64; 4], ..options })
}

fn count_executions(cluster: &Cluster) -> u64 {
    cluster.sum_statuses(|status| {
        status.counters.execution_count + status.worker_counters.discarded_early_execution_count
    })
}

/// Measures the second of two seconds.
fn measure_chain(cluster: &mut Cluster, rate: u32, failing_percent: u32) -> ChainReport {
    cluster.run_chain(CLIENT, OBJECT, rate, SECOND, failing_percent);
    let (start, initial_count) = (cluster.now(), count_executions(cluster));
    cluster.run_chain(CLIENT, OBJECT, rate, SECOND, failing_percent);
    let accepted = cluster.get_submissions().iter().filter_map(|submission| {
        submission.get_latency().filter(|&latency| submission.sent_at + latency > start)
    });
    let mut latencies = Vec::from_iter(accepted);
    latencies.sort_unstable();
    let accepted_count = latencies.len() as f64;
    let report = ChainReport {
        accepted_per_second: accepted_count,
        p99_latency: latencies[latencies.len() * 99 / 100],
        executions_per_request: (count_executions(cluster) - initial_count) as f64 / accepted_count,
    };
    println!(
        "{accepted_count}/s, p99 {:?}, {:.2} executions",
        report.p99_latency, report.executions_per_request
    );
    report
}

#[test]
fn chain_is_spread_over_all_replicas_and_executed_f_plus_1_times() {
    let mut cluster = start_predicting_cluster(Predictor::AssumingSuccess, 1, 3);
    let report = measure_chain(&mut cluster, 1200, 0);
    assert!(report.accepted_per_second > 1150.0);
    assert!(report.p99_latency < 50 * MILLISECOND);
    assert!((3.9..4.3).contains(&report.executions_per_request));
    for replica in cluster.get_replicas().iter() {
        assert!(cluster.get_status(replica).worker_counters.early_execution_count > 400);
    }
    cluster.wait_until_settled();
}

#[test]
fn chain_is_spread_over_the_workers_of_a_replica() {
    // One worker of each replica could execute 2,500 requests a second.
    let mut cluster = start_predicting_cluster(Predictor::AssumingSuccess, 4, 4);
    assert!(measure_chain(&mut cluster, 3000, 0).accepted_per_second > 2850.0);
}

/// Another client's requests keep the window of the chain's client short, as price updates do.
#[test]
fn new_chain_beside_another_client_reaches_its_rate_within_a_second() {
    let hardware = Hardware { one_way_delay: Duration::from_micros(600), ..Hardware::UNLIMITED };
    let predictor = Predictor::AssumingSuccess;
    let options = Options { predictor, worker_count: 2, thread_count: 8, ..Options::new(3) };
    let mut cluster =
        Cluster::start(Options { hardware, bucket_count: 256, cache_bytes: 64 << 20, ..options });
    cluster.run_for(SECOND);
    for key in ["first", "second"] {
        cluster.submit_with_key(OTHER_CLIENT, Operation::write(ObjectId(9)), key);
        cluster.run_chain(CLIENT, OBJECT, 5000, SECOND / 2, 0);
    }
    let submissions = cluster.get_submissions().iter();
    let waiting_count = submissions.filter(|it| it.get_latency().is_none()).count();
    assert!(waiting_count < 800, "{waiting_count} requests wait");
}

#[test]
fn repeats_in_a_spread_chain_are_not_executed_early() {
    let mut cluster = start_predicting_cluster(Predictor::AssumingSuccess, 1, 3);
    let mut count_early_executions = || {
        for index in 0..400 {
            let write = Operation { cost_us: 4000, ..Operation::write(OBJECT) };
            cluster.submit_with_key(CLIENT, write, &index.to_string());
            cluster.run_for(MILLISECOND / 2);
        }
        cluster.wait_for_all_answers();
        cluster.sum_statuses(|status| status.worker_counters.early_execution_count)
    };
    let first_count = count_early_executions();
    assert!(first_count > 400, "{first_count} early executions");
    assert_eq!(count_early_executions(), first_count);
}

#[test]
fn chain_without_predictions_stays_on_its_maintainers() {
    let mut cluster = start_predicting_cluster(Predictor::Absent, 1, 3);
    let report = measure_chain(&mut cluster, 400, 0);
    assert!(report.accepted_per_second > 0.9 * SERIAL_RATE);
    assert_eq!(cluster.sum_statuses(|status| status.worker_counters.early_execution_count), 0);
    for replica in get_ranked(&cluster, 7..10).iter() {
        assert!(cluster.get_status(replica).counters.execution_count < 20);
    }
}

#[test]
fn wrong_predictions_keep_the_serial_rate_and_at_most_double_the_work() {
    let cases = [
        (Predictor::AssumingSuccess, 50),
        (Predictor::AssumingSuccess, 4),
        (Predictor::Faulty { percent: 100 }, 0),
        (Predictor::Faulty { percent: 10 }, 0),
        (Predictor::Hanging, 0),
    ];
    for (predictor, failing_percent) in cases {
        for thread_count in [1, 3].into_iter().skip(usize::from(predictor == Predictor::Hanging)) {
            println!("{predictor:?}, {failing_percent}% fail, {thread_count} threads");
            let mut cluster = start_predicting_cluster(Predictor::Absent, 1, thread_count);
            let serial_rate = measure_chain(&mut cluster, 700, failing_percent).accepted_per_second;
            let mut cluster = start_predicting_cluster(predictor, 1, thread_count);
            let report = measure_chain(&mut cluster, 700, failing_percent);
            assert!(report.accepted_per_second > 0.95 * serial_rate);
            assert!(report.executions_per_request < 8.5);
            cluster.wait_until_settled();
        }
    }
}

/// Applies `inject_fault` to three replicas in the middle of a spread chain.
fn check_fault_within_chain(inject_fault: impl Fn(&mut Cluster, ReplicaId)) {
    let mut cluster = start_predicting_cluster(Predictor::AssumingSuccess, 2, 3);
    measure_chain(&mut cluster, 900, 0);
    for rank in [0, 3, 6] {
        let replica = cluster.rank_replicas(OBJECT)[rank];
        inject_fault(&mut cluster, replica);
    }
    cluster.run_chain(CLIENT, OBJECT, 900, 2 * SECOND, 0);
    assert!(measure_chain(&mut cluster, 900, 0).accepted_per_second > 3.0 * SERIAL_RATE);
    cluster.wait_for_all_answers();
    cluster.wait_for_checkpoint();
}

#[test]
fn chain_stays_parallel_after_crashes() {
    check_fault_within_chain(|cluster, replica| {
        cluster.crash_replica(replica, DataLoss::UnsyncedWrites);
    });
}

#[test]
fn chain_stays_parallel_after_crashes_of_workers() {
    check_fault_within_chain(|cluster, replica| {
        cluster.crash_worker(replica, cluster.get_workers(replica)[0]);
    });
}

#[test]
fn chain_stays_parallel_with_wrong_results_and_objects() {
    check_fault_within_chain(|cluster, replica| {
        let faults = Faults { wrong_result: true, wrong_object: true, ..Faults::default() };
        cluster.add_behavior(replica, faults);
    });
}

#[test]
fn power_loss_within_a_chain_loses_no_accepted_write() {
    let mut cluster = start_predicting_cluster(Predictor::Faulty { percent: 1 }, 1, 3);
    cluster.run_chain(CLIENT, OBJECT, 900, 1500 * MILLISECOND, 1);
    cut_power(&mut cluster);
    cluster.wait_for_all_answers();
    cluster.wait_until_settled();
}

#[test]
fn chain_continues_while_a_third_of_its_blocks_are_abandoned() {
    let mut cluster = start_predicting_cluster(Predictor::AssumingSuccess, 2, 3);
    cluster.set_conditions(Conditions { abandonment_probability: 0.3, ..Conditions::default() });
    for _ in 0..6 {
        cluster.submit_operation(OTHER_CLIENT, Operation::write(SHARED_OBJECT));
        cluster.run_chain(CLIENT, OBJECT, 800, SECOND / 2, 2);
    }
    cluster.set_conditions(Conditions::default());
    cluster.wait_until_settled();
    assert!(cluster.sum_statuses(|status| status.counters.discarded_speculation_count) > 0);
}

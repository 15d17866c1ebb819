//! Load on links with a long delay, after faults that make acknowledgements late.

use selex_sim::{AgreementKind, Hardware, Operation};

use crate::slow_ordering::{
    count_errors, send_calls, start_calls, start_cluster_with_short_attempts,
};
use crate::*;

const CALLS_PER_SECOND: u32 = 400;
const LONG_DELAY: Duration = Duration::from_millis(300);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

fn run_load(cluster: &mut Cluster, second_count: u32) {
    let call_count = u64::from(CALLS_PER_SECOND * second_count);
    start_calls(cluster, call_count, SECOND / CALLS_PER_SECOND, CALL_TIMEOUT);
}

pub(crate) fn start_loaded_cluster(seed: u64, one_way_delay: Duration) -> Cluster {
    let hardware = Hardware { one_way_delay, ..Hardware::UNLIMITED };
    let agreement = AgreementKind::Simplex;
    let mut cluster = Cluster::start(Options {
        seed,
        agreement,
        hardware,
        object_count: 1000,
        ..Options::new(1)
    });
    cluster.run_for(10 * SECOND);
    cluster.shorten_attempts(CLIENT);
    run_load(&mut cluster, 10);
    cluster
}

/// Asserts that no call fails that starts 5 to 20 s from now.
fn assert_load_is_accepted_again(cluster: &mut Cluster) {
    run_load(cluster, 5);
    let first_index = cluster.get_submissions().len();
    run_load(cluster, 15);
    cluster.run_for(CALL_TIMEOUT);
    let calls = &cluster.get_submissions()[first_index..];
    let failure_count = count_errors(calls);
    assert!(failure_count == 0, "{failure_count} of {} calls failed", calls.len());
}

#[test]
fn load_is_accepted_after_a_congestion_of_long_links() {
    for seed in 1..=3 {
        let mut cluster = start_loaded_cluster(seed, LONG_DELAY);
        cluster.get_replicas().iter().for_each(|replica| cluster.set_link_speed(replica, 20_000));
        run_load(&mut cluster, 4);
        cluster.restore_link_speeds();
        assert_load_is_accepted_again(&mut cluster);
    }
}

#[test]
fn load_is_accepted_after_pauses_on_long_links() {
    let mut cluster = start_loaded_cluster(1, LONG_DELAY);
    let replicas = cluster.get_replicas();
    for _ in 0..3 {
        replicas.iter().for_each(|replica| cluster.pause_replica(replica));
        run_load(&mut cluster, 2);
        replicas.iter().for_each(|replica| cluster.resume_replica(replica));
        run_load(&mut cluster, 3);
    }
    assert_load_is_accepted_again(&mut cluster);
}

#[test]
fn load_is_accepted_after_the_link_delay_rises() {
    let mut cluster = start_loaded_cluster(Options::new(1).seed, MILLISECOND);
    cluster.set_one_way_delay(LONG_DELAY);
    assert_load_is_accepted_again(&mut cluster);
}

#[test]
fn load_is_accepted_after_the_round_trip_rises_by_a_second() {
    let mut cluster = start_loaded_cluster(1, MILLISECOND);
    cluster.set_one_way_delay(500 * MILLISECOND);
    run_load(&mut cluster, 5);
    // A call takes about 6 s of its 10 s, so a few miss their timeout with a constant delay too.
    let (calls, _) = send_calls(&mut cluster, 6000, SECOND / CALLS_PER_SECOND, CALL_TIMEOUT);
    let failure_count = count_errors(calls);
    assert!(failure_count <= 300, "{failure_count} of 6000 calls failed");
}

#[test]
fn long_links_do_not_shrink_the_admission_window() {
    let hardware = Hardware { one_way_delay: 700 * MILLISECOND, ..Hardware::UNLIMITED };
    let mut cluster = start_cluster_with_short_attempts(hardware);
    cluster.run_for(20 * SECOND);
    for index in 0..1500 {
        let operation = Operation { cost_us: 4000, ..Operation::write(ObjectId(index % 1000)) };
        let request = cluster.prepare_operation(CLIENT, operation, Default::default());
        cluster.send_request(&request, 2 * CALL_TIMEOUT);
        cluster.run_for(SECOND / 50);
    }
    cluster.run_for(2 * CALL_TIMEOUT);
    assert_eq!(count_errors(cluster.get_submissions()), 0);
}

/// Writes lost objects `rate` times per second, from when the one-way delay changes from `initial_delay`
/// to 400 ms. Returns how many of the writes from 20 to 30 s have no answer within 10 s.
pub(crate) fn count_timeouts_on_lost_objects(initial_delay: Duration, rate: u32) -> usize {
    const LOST_COUNT: u64 = 100;
    const TIMEOUT: Duration = Duration::from_secs(10);
    let hardware = Hardware { one_way_delay: initial_delay, ..Hardware::UNLIMITED };
    let agreement = AgreementKind::Simplex;
    let mut cluster =
        Cluster::start(Options { agreement, hardware, object_count: 200, ..Options::new(1) });
    cluster.run_for(10 * SECOND);
    (0..LOST_COUNT).for_each(|index| cluster.lose_object(ObjectId(index)));
    cut_power(&mut cluster);
    cluster.run_for(5 * SECOND);
    cluster.set_one_way_delay(400 * MILLISECOND);
    let submit_write = |index| {
        cluster.run_for(SECOND / rate);
        cluster.submit_operation(CLIENT, Operation::write(ObjectId(index % LOST_COUNT)))
    };
    let requests: Vec<_> = (0..30 * u64::from(rate)).map(submit_write).collect();
    cluster.run_for(TIMEOUT);
    let latencies = requests[20 * rate as usize..]
        .iter()
        .map(|&request| cluster.get_submission(request).get_latency());
    latencies.filter(|latency| latency.is_none_or(|latency| latency > TIMEOUT)).count()
}

/// See journal/bugs/drain-1-lost-objects-after-a-longer-round-trip.md.
#[test]
fn calls_on_lost_objects_are_answered_in_time_20_s_after_a_rise_of_the_round_trip() {
    assert_eq!(count_timeouts_on_lost_objects(400 * MILLISECOND, 10), 0, "with a constant delay");
    let timeout_count = count_timeouts_on_lost_objects(MILLISECOND, 10);
    assert!(timeout_count == 0, "{timeout_count} of 100 calls timed out after the rise");
}

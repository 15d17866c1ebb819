//! Load on links with a long delay, after faults that make acknowledgements late.

use selex_sim::{AgreementKind, Hardware};

use crate::slow_ordering::{count_errors, start_calls};
use crate::*;

const CALLS_PER_SECOND: u32 = 400;
const LONG_DELAY: Duration = Duration::from_millis(300);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

fn run_load(cluster: &mut Cluster, second_count: u32) {
    let call_count = u64::from(CALLS_PER_SECOND * second_count);
    start_calls(cluster, call_count, SECOND / CALLS_PER_SECOND, CALL_TIMEOUT);
}

fn start_loaded_cluster(seed: u64, one_way_delay: Duration) -> Cluster {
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
    let mut cluster = start_loaded_cluster(1, MILLISECOND);
    cluster.set_one_way_delay(LONG_DELAY);
    assert_load_is_accepted_again(&mut cluster);
}

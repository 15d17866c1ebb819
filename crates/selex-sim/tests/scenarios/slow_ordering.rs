//! Slow logs and links under the production agreement.

use selex_client::Health;
use selex_sim::{AgreementKind, Conditions, Hardware, Operation};

use crate::distant_clients::assert_attempts_stay_short;
use crate::*;

pub(crate) fn start_cluster_with_short_attempts(hardware: Hardware) -> Cluster {
    let agreement = AgreementKind::Simplex;
    let mut cluster =
        Cluster::start(Options { agreement, hardware, object_count: 1000, ..Options::new(1) });
    cluster.run_for(3 * SECOND);
    cluster.shorten_attempts(CLIENT);
    cluster
}

/// Gives the view timeout 30 log writes to adapt.
pub(crate) fn delay_log_writes(cluster: &mut Cluster, log_write_delay: Duration) {
    cluster.set_conditions(Conditions { log_write_delay, ..Conditions::default() });
    cluster.run_for(30 * log_write_delay);
}

/// Sends `call_count` writes, one per `interval`. Returns the first sampled status that was not serving.
pub(crate) fn start_calls(
    cluster: &mut Cluster,
    call_count: u64,
    interval: Duration,
    timeout: Duration,
) -> Option<Health> {
    let mut outage = None;
    for index in 0..call_count {
        let operation = Operation { cost_us: 100, ..Operation::write(ObjectId(index % 1000)) };
        let request = cluster.prepare_operation(CLIENT, operation, Default::default());
        cluster.send_request(&request, timeout);
        cluster.run_for(interval);
        if index % call_count.div_ceil(100) == 0 {
            let health = cluster.get_cluster_status().health;
            outage = outage.or((!health.is_serving()).then_some(health));
        }
    }
    outage
}

/// Runs [`start_calls`] and waits for `timeout`. Returns the calls, and that function's result.
pub(crate) fn send_calls(
    cluster: &mut Cluster,
    call_count: u64,
    interval: Duration,
    timeout: Duration,
) -> (&[Submission], Option<Health>) {
    let first = cluster.get_submissions().len();
    let outage = start_calls(cluster, call_count, interval, timeout);
    cluster.run_for(timeout);
    (&cluster.get_submissions()[first..], outage)
}

pub(crate) fn count_errors(calls: &[Submission]) -> usize {
    calls.iter().filter_map(Submission::get_error).count()
}

/// Returns how many of the calls of [`send_calls`] failed. The status must show no outage meanwhile.
fn count_failed_calls(
    cluster: &mut Cluster,
    call_count: u64,
    interval: Duration,
    timeout: Duration,
) -> usize {
    let (calls, outage) = send_calls(cluster, call_count, interval, timeout);
    assert_eq!(outage, None);
    count_errors(calls)
}

#[test]
fn load_is_accepted_while_every_log_write_takes_400_ms() {
    let mut cluster = start_cluster_with_short_attempts(Hardware::UNLIMITED);
    delay_log_writes(&mut cluster, 400 * MILLISECOND);
    assert_eq!(count_failed_calls(&mut cluster, 6000, SECOND / 400, 10 * SECOND), 0);
}

#[test]
fn cluster_with_slow_links_serves_without_an_outage() {
    let hardware = Hardware { one_way_delay: 800 * MILLISECOND, ..Hardware::UNLIMITED };
    let mut cluster = start_cluster_with_short_attempts(hardware);
    cluster.run_for(40 * SECOND);
    // The client measures its link with the first calls.
    assert_eq!(count_failed_calls(&mut cluster, 100, 500 * MILLISECOND, 30 * SECOND), 0);
    assert_eq!(count_failed_calls(&mut cluster, 100, 500 * MILLISECOND, 30 * SECOND), 0);
}

#[test]
fn first_calls_on_slow_links_meet_the_default_timeout() {
    let hardware = Hardware { one_way_delay: 800 * MILLISECOND, ..Hardware::UNLIMITED };
    let mut cluster = start_cluster_with_short_attempts(hardware);
    cluster.run_for(40 * SECOND);
    let failure_count =
        count_errors(send_calls(&mut cluster, 10, 500 * MILLISECOND, 10 * SECOND).0);
    assert!(failure_count == 0, "{failure_count} of the first 10 calls failed");
}

/// The client takes late reports of the time for a sign of a slow link.
#[test]
fn stalled_log_writes_lengthen_no_attempt() {
    let mut cluster = start_cluster_with_short_attempts(Hardware::UNLIMITED);
    delay_log_writes(&mut cluster, SECOND);
    cluster.set_conditions(Conditions { log_write_delay: 20 * SECOND, ..Conditions::default() });
    cluster.run_for(5 * SECOND);
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    assert_attempts_stay_short(&mut cluster, request, 15 * SECOND);
}

#[test]
fn outage_after_slow_logs_is_reported_after_2_s_again() {
    let mut cluster = start_cluster_with_short_attempts(Hardware::UNLIMITED);
    delay_log_writes(&mut cluster, SECOND);
    cluster.set_conditions(Conditions::default());
    cluster.run_for(10 * SECOND);
    for _ in 0..2 {
        assert!(cluster.get_cluster_status().health.is_serving());
        [0, 1].into_iter().for_each(|replica| cluster.pause_replica(ReplicaId(replica)));
        cluster.run_for(2200 * MILLISECOND);
        assert!(matches!(cluster.get_cluster_status().health, Health::Outage(_)));
        cluster.run_for(5 * SECOND);
        [0, 1].into_iter().for_each(|replica| cluster.resume_replica(ReplicaId(replica)));
        cluster.run_for(2 * SECOND);
    }
}

#[test]
fn slow_cluster_that_answers_every_call_reports_no_outage() {
    let mut cluster =
        Cluster::start(Options { agreement: AgreementKind::Simplex, ..Options::new(1) });
    cluster.wait_until_healthy();
    cluster.set_conditions(Conditions { max_disk_delay: SECOND, ..Conditions::default() });
    // The view timeout adapts.
    cluster.run_for(30 * SECOND);
    let mut outage = None;
    for _ in 0..120 {
        cluster.submit_operation(CLIENT, Operation::write(OBJECT));
        cluster.run_for(250 * MILLISECOND);
        let health = cluster.get_cluster_status().health;
        outage = outage.or(matches!(health, Health::Outage(_)).then_some(health));
    }
    cluster.wait_for_all_answers();
    assert!(cluster.get_submissions().iter().all(|submission| submission.get_result().is_ok()));
    assert!(outage.is_none(), "every call succeeded, but the status was {outage:?}");
}

/// Returns whether a wiped replica is ready after 120 s, if its links share `bytes_per_second`.
fn is_ready_behind_limited_link(bytes_per_second: u64) -> bool {
    let options = Options { agreement: AgreementKind::Simplex, ..Options::new(1) };
    let (mut cluster, replica) = (Cluster::start(options), ReplicaId(1));
    cluster.wait_until_healthy();
    cluster.crash_replica(replica, DataLoss::Wipe);
    cluster.run_for(15 * SECOND);
    cluster.set_link_speed(replica, bytes_per_second);
    cluster.resume_replica(replica);
    cluster.run_for(120 * SECOND);
    cluster.get_status(replica).is_ready
}

#[test]
fn wiped_replica_becomes_ready_behind_a_very_slow_link() {
    assert!(is_ready_behind_limited_link(128_000));
    assert!(is_ready_behind_limited_link(32_000), "the replica is not ready at 32 KB/s");
}

#[test]
fn hang_after_stalled_log_writes_is_reported_within_5_s() {
    for stall_count in [2, 6] {
        let mut cluster = start_cluster_with_short_attempts(Hardware::UNLIMITED);
        cluster.set_conditions(Conditions { log_write_delay: 5 * SECOND, ..Conditions::default() });
        cluster.run_for(stall_count * 5 * SECOND + SECOND);
        let log_write_delay = 600 * SECOND;
        cluster.set_conditions(Conditions { log_write_delay, ..Conditions::default() });
        let get_height = |cluster: &Cluster| cluster.get_status(ReplicaId(0)).applied_height;
        let (mut height, mut ordered_at) = (get_height(&cluster), cluster.now());
        let mut was_serving = cluster.get_cluster_status().health.is_serving();
        for _ in 0..120 {
            cluster.run_for(500 * MILLISECOND);
            let is_serving = cluster.get_cluster_status().health.is_serving();
            if get_height(&cluster) != height {
                (height, ordered_at) = (get_height(&cluster), cluster.now());
            }
            let silence = cluster.now().duration_since(ordered_at);
            assert!(!is_serving || silence <= 5 * SECOND, "serving {silence:?} after a block");
            assert!(!is_serving || was_serving || silence < SECOND, "serving without a new block");
            was_serving = is_serving;
        }
    }
}

/// Returns for how much of 20 s calls fail after `write_count` log writes of `log_write_delay` have ended.
fn measure_halt_after_slow_writes(log_write_delay: Duration, write_count: u32) -> Duration {
    let mut cluster = start_cluster_with_short_attempts(Hardware::UNLIMITED);
    cluster.set_conditions(Conditions { log_write_delay, ..Conditions::default() });
    cluster.run_for(log_write_delay * write_count - SECOND);
    cluster.set_conditions(Conditions::default());
    cluster.run_for(SECOND);
    let (calls, _) = send_calls(&mut cluster, 80, 250 * MILLISECOND, SECOND);
    250 * MILLISECOND * count_errors(calls) as u32
}

#[test]
fn calls_are_accepted_directly_after_a_few_slow_log_writes() {
    for (log_write_delay, write_count) in [(5 * SECOND, 6), (8 * SECOND, 3), (8 * SECOND, 7)] {
        assert_eq!(measure_halt_after_slow_writes(log_write_delay, write_count), Duration::ZERO);
    }
}

#[test]
fn calls_are_accepted_directly_after_many_slow_log_writes() {
    for write_count in 20..24 {
        assert_eq!(measure_halt_after_slow_writes(8 * SECOND, write_count), Duration::ZERO);
    }
}

#[test]
fn short_attempts_are_ordered_while_every_log_write_takes_seconds() {
    let mut cluster = start_cluster_with_short_attempts(Hardware::UNLIMITED);
    delay_log_writes(&mut cluster, 3 * SECOND);
    let failure_count = count_errors(send_calls(&mut cluster, 40, 2 * SECOND, 90 * SECOND).0);
    assert!(failure_count == 0, "{failure_count} of 40 calls failed");
}

#[test]
fn most_calls_meet_a_timeout_of_5_s_while_every_log_write_takes_400_ms() {
    let mut cluster = start_cluster_with_short_attempts(Hardware::UNLIMITED);
    delay_log_writes(&mut cluster, 400 * MILLISECOND);
    let failure_count = count_failed_calls(&mut cluster, 6000, SECOND / 400, 5 * SECOND);
    assert!(failure_count < 120, "{failure_count} of 6000 calls failed");
}

#[test]
fn results_continue_while_links_of_1_mbit_are_overloaded() {
    assert_results_continue_on_overloaded_links(Duration::ZERO);
}

pub(crate) fn assert_results_continue_on_overloaded_links(log_write_delay: Duration) {
    let hardware = Hardware { link_bytes_per_second: 125_000, ..Hardware::UNLIMITED };
    let mut cluster = start_cluster_with_short_attempts(hardware);
    delay_log_writes(&mut cluster, log_write_delay);
    let (calls, _) = send_calls(&mut cluster, 30_000, MILLISECOND, 5 * SECOND);
    let failure_runs = calls.split(|call| call.accepted.is_some());
    let failure_count = failure_runs.map(<[_]>::len).max().unwrap();
    assert!(failure_count < 3000, "{failure_count} calls in a row failed, at 1,000 per second");
}

#[test]
fn blocks_that_wait_for_log_writes_leave_the_byte_window_open() {
    for seed in 2..=4 {
        let agreement = AgreementKind::Simplex;
        let mut cluster =
            Cluster::start(Options { seed, agreement, object_count: 1000, ..Options::new(1) });
        cluster.run_for(3 * SECOND);
        cluster.shorten_attempts(CLIENT);
        delay_log_writes(&mut cluster, 400 * MILLISECOND);
        let failure_count = count_failed_calls(&mut cluster, 6000, SECOND / 400, 5 * SECOND);
        assert!(failure_count < 300, "{failure_count} of 6000 calls failed");
    }
}

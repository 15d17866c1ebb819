//! Requests that crash or hang the service.

use std::time::{Duration, Instant};

use selex_client::{CallError, Rejection};
use selex_config::ProcessId;
use selex_types::{Failure, IdempotencyKey, ReplicaId, RequestOptions};

use crate::cluster::{REPLICAS, TIMEOUT, TestCluster};
use crate::service::*;

/// No checkpoint is cut during a test.
const LONG_CHECKPOINT_INTERVAL_MS: u32 = 60_000;

fn assert_aborted(cluster: &mut TestCluster, operation: u8) {
    let error = cluster.call([operation, 0], TIMEOUT).unwrap_err();
    let CallError::Rejected(Rejection::Failed { sequence, failure: Failure::Aborted }) = error
    else {
        panic!("operation {operation} ended with {error:?}");
    };
    let message = format!("crashed or hung the service sequence={sequence} client=0");
    let count = cluster.read_logs().iter().filter(|log| log.contains(&message)).count();
    assert!(count >= 3, "{count} replicas name request {sequence}");
}

pub fn request_that_crashes_the_service_ends_each_replica_at_most_once() {
    let mut cluster = TestCluster::start(1000);
    for (count, operation) in (1..).zip([SEGFAULT, OVERFLOW_STACK, EXIT]) {
        assert_aborted(&mut cluster, operation);
        assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), count);
    }
    // A restart may execute the aborted request again.
    REPLICAS.iter().for_each(|&replica| cluster.install_build(replica, ""));
    assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), 4);
    assert!(cluster.restart_count <= 3 * REPLICAS.len(), "{} restarts", cluster.restart_count);
}

pub fn request_that_hangs_the_service_is_aborted() {
    let mut cluster = TestCluster::start(1000);
    assert_aborted(&mut cluster, HANG);
    assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), 1);
    assert!(cluster.restart_count <= REPLICAS.len(), "{} restarts", cluster.restart_count);
}

pub fn request_that_hangs_is_aborted_although_it_is_ordered_with_a_crash() {
    let mut cluster = TestCluster::start(1000);
    assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), 1);
    cluster.start_call([HANG, 0]);
    cluster.start_call([SEGFAULT, 1]);
    std::thread::sleep(Duration::from_millis(500));
    assert_eq!(cluster.call([INCREMENT, 0], 2 * TIMEOUT).unwrap(), 2);
}

pub fn request_that_hangs_is_aborted_although_a_crash_follows_it() {
    let mut cluster = TestCluster::start(1000);
    assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), 1);
    cluster.start_call([HANG, 0]);
    // The hang is ordered by then, and not yet listed on disk.
    std::thread::sleep(Duration::from_millis(300));
    cluster.start_call([SEGFAULT, 1]);
    assert_eq!(cluster.call([INCREMENT, 0], 2 * TIMEOUT).unwrap(), 2);
}

pub fn crash_on_one_replica_aborts_nothing() {
    let mut cluster = TestCluster::start(1000);
    cluster.install_build(ReplicaId(0), BROKEN_BUILD);
    cluster.processes.wait_until_ready(TIMEOUT).unwrap();
    let mut request_count = 0;
    while cluster.restart_count < 2 {
        let counter = (request_count % 16) as u8;
        assert_eq!(cluster.call([INCREMENT, counter], TIMEOUT).unwrap(), request_count / 16 + 1);
        request_count += 1;
    }
}

pub fn idempotency_key_retains_an_abort() {
    let mut cluster = TestCluster::start(1000);
    let idempotency_key = Some(IdempotencyKey::from_text("a"));
    let options = RequestOptions { idempotency_key, ..RequestOptions::default() };
    let [first, repeat, other] = [EXIT, EXIT, INCREMENT].map(|operation| {
        match cluster.call_with([operation, 0], options, TIMEOUT) {
            Err(CallError::Rejected(Rejection::Failed { sequence, failure })) => {
                (sequence, failure)
            }
            result => panic!("operation {operation} ended with {result:?}"),
        }
    });
    let conflict = Failure::IdempotencyKeyConflict { sequence: first.0 };
    assert_eq!([first.1, repeat.1, other.1], [Failure::Aborted, Failure::Aborted, conflict]);
    assert!(cluster.restart_count <= REPLICAS.len(), "{} restarts", cluster.restart_count);
}

pub fn request_finishes_after_two_replicas_were_slow_while_one_is_down() {
    assert_eq!(count_restarts_with_two_slow_replicas(SLEEPING_BUILD), 0);
}

pub fn request_that_exceeds_the_cpu_limit_is_retried_with_twice_the_limit() {
    assert!(count_restarts_with_two_slow_replicas(SPINNING_BUILD) >= 1);
}

/// The request needs one of the two replicas that run `build`.
fn count_restarts_with_two_slow_replicas(build: &str) -> usize {
    let mut cluster = TestCluster::start(1000);
    REPLICAS[..2].iter().for_each(|&replica| cluster.install_build(replica, build));
    cluster.processes.wait_until_ready(TIMEOUT).unwrap();
    cluster.processes.kill(ReplicaId(3)).unwrap();
    assert_eq!(cluster.call([INCREMENT, 0], 3 * TIMEOUT).unwrap(), 1);
    cluster.restart_count
}

pub fn administrator_aborts_a_hang_while_one_replica_is_down() {
    let mut cluster = TestCluster::start(1000);
    cluster.processes.kill(ReplicaId(3)).unwrap();
    let error = cluster.call([HANG, 0], Duration::from_secs(40)).unwrap_err();
    assert!(!error.is_final(), "{error:?}");
    let message = "crashed or hung the service sequence=1 ";
    assert!(cluster.read_logs()[..3].iter().all(|log| log.contains(message)));
    let error = cluster.run_abort_command("2").unwrap_err();
    assert!(error.contains("0 replicas report that request 2 hung"), "{error}");
    cluster.run_abort_command("1").unwrap();
    assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), 1);
}

/// Returns how many replicas have reported that the first request did not return.
fn count_reports(cluster: &TestCluster) -> usize {
    let message = "crashed or hung the service sequence=1 ";
    cluster.read_logs().iter().filter(|log| log.contains(message)).count()
}

pub fn crash_on_another_thread_an_immediate_exit_and_a_huge_allocation_are_aborted() {
    let mut cluster = TestCluster::start(1000);
    for (count, operation) in
        (1..).zip([SEGFAULT_ON_OWN_THREAD, EXIT_IMMEDIATELY, ALLOCATE_TOO_MUCH])
    {
        assert_aborted(&mut cluster, operation);
        assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), count);
    }
}

pub fn signals_from_another_process_abort_no_accepted_request() {
    check_result_survives_crashes(SIGNALED_BUILD);
}

pub fn lack_of_memory_on_all_replicas_aborts_no_accepted_request() {
    check_result_survives_crashes(OUT_OF_MEMORY_BUILD);
}

/// Each replica crashes about twice in the second execution of an accepted request.
fn check_result_survives_crashes(build: &str) {
    let mut cluster = TestCluster::start(LONG_CHECKPOINT_INTERVAL_MS);
    assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), 1);
    cluster.cut_power(build);
    cluster.supervise_until(build, |cluster| cluster.restart_count >= 2 * REPLICAS.len());
    cluster.cut_power("");
    assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), 2);
}

pub fn abort_command_refuses_a_request_that_may_have_been_answered() {
    let mut cluster = TestCluster::start(LONG_CHECKPOINT_INTERVAL_MS);
    assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), 1);
    cluster.cut_power(STALLED_BUILD);
    cluster.supervise_until(STALLED_BUILD, |cluster| count_reports(cluster) == REPLICAS.len());
    let error = cluster.run_abort_command("1").unwrap_err();
    assert!(error.contains("a client may have accepted a result of request 1"), "{error}");
    cluster.cut_power("");
    assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), 2);
}

pub fn paused_log_reader_on_all_replicas_aborts_no_accepted_request() {
    let mut cluster = TestCluster::start(LONG_CHECKPOINT_INTERVAL_MS);
    assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), 1);
    cluster.cut_power(BLOCKED_LOG_BUILD);
    // Two failures of the service itself would be evidence for an abort.
    for timeout_count in 1..=2 {
        let expected_count = timeout_count * REPLICAS.len();
        cluster.supervise_until(BLOCKED_LOG_BUILD, |it| it.restart_count >= expected_count);
    }
    assert_write_outlasts_votes(cluster, BLOCKED_LOG_BUILD);
}

pub fn forced_abort_spares_a_request_whose_fingerprint_one_replica_has() {
    let mut cluster = TestCluster::start(LONG_CHECKPOINT_INTERVAL_MS);
    assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), 1);
    cluster.supervise_until("", |cluster| {
        let paths = cluster.list_fingerprint_files(ReplicaId(0));
        paths.iter().any(|path| path.metadata().is_ok_and(|metadata| metadata.len() > 0))
    });
    cluster.cut_power_with_lost_fingerprints(STALLED_BUILD, &REPLICAS[1..]);
    cluster.supervise_until(STALLED_BUILD, |cluster| count_reports(cluster) == REPLICAS.len());
    cluster.run_abort_command("1 --force").unwrap();
    assert_write_outlasts_votes(cluster, STALLED_BUILD);
}

/// Runs `build` for the duration of a vote, and checks that the first increment is not aborted.
fn assert_write_outlasts_votes(mut cluster: TestCluster, build: &str) {
    let end = Instant::now() + Duration::from_secs(10);
    cluster.supervise_until(build, |_| Instant::now() > end);
    cluster.cut_power_with_lost_fingerprints("", &[]);
    assert_eq!(cluster.call([INCREMENT, 0], 2 * TIMEOUT).unwrap(), 2);
}

pub fn request_that_gets_its_process_killed_is_reported_and_can_be_aborted() {
    let mut cluster = TestCluster::start(1000);
    cluster.start_call([KILL, 0]);
    cluster.supervise_until("", |cluster| count_reports(cluster) == REPLICAS.len());
    cluster.supervise_until("", |cluster| cluster.run_abort_command("1 --force").is_ok());
    let call = cluster.start_call([INCREMENT, 0]);
    cluster.supervise_until("", |_| call.is_finished());
    assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), 2);
}

pub fn crashes_of_separate_workers_are_aborted() {
    let mut cluster = TestCluster::start_with_workers(1000, 2);
    assert_aborted(&mut cluster, SEGFAULT_ON_OWN_THREAD);
    cluster.processes.kill(ReplicaId(3)).unwrap();
    assert_aborted(&mut cluster, SEGFAULT);
    assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), 1);
}

pub fn request_that_runs_during_a_crash_on_another_thread_is_not_aborted() {
    let mut cluster = TestCluster::start_with_workers(1000, 1);
    cluster.start_call([DELAYED_SEGFAULT_ON_OWN_THREAD, 0]);
    assert_eq!(cluster.call([DELAYED_INCREMENT, 1], TIMEOUT).unwrap(), 1);
    assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), 1);
}

pub fn hung_worker_ends_although_its_coordinator_is_gone() {
    let mut cluster = TestCluster::start_with_workers(1000, 1);
    assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), 1);
    cluster.call([HANG, 0], Duration::from_secs(10)).unwrap_err();
    for replica in REPLICAS {
        cluster.processes.kill(ProcessId::coordinator(replica)).unwrap();
    }
    let report = cluster.wait_for_exit();
    assert!(report.contains("SIGABRT"), "{report}");
}

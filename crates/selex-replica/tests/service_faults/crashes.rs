//! Requests that crash or hang the service.

use std::time::Duration;

use selex_client::{CallError, Rejection};
use selex_types::{Failure, IdempotencyKey, ReplicaId, RequestOptions, Sequence};

use crate::cluster::{REPLICAS, TIMEOUT, TestCluster};
use crate::service::{
    BROKEN_BUILD, EXIT, HANG, INCREMENT, OVERFLOW_STACK, SEGFAULT, SLEEPING_BUILD, SPINNING_BUILD,
};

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
    let error = cluster.run_abort_command(Sequence(2)).unwrap_err();
    assert!(error.contains("0 replicas report that request 2 hung"), "{error}");
    cluster.run_abort_command(Sequence(1)).unwrap();
    assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), 1);
}

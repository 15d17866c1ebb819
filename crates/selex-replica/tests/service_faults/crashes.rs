//! Requests that crash or hang the service.

use selex_client::{CallError, Rejection};
use selex_types::{Failure, IdempotencyKey, ReplicaId, RequestOptions};

use crate::cluster::{REPLICAS, TIMEOUT, TestCluster};
use crate::service::{BROKEN_BUILD, EXIT, HANG, INCREMENT, OVERFLOW_STACK, SEGFAULT};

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

//! Requests that crash or hang the service.

use selex_client::{CallError, Rejection};
use selex_types::{Failure, ReplicaId};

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

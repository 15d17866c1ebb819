//! Changes of the service's logic.

use std::time::Duration;

use selex_config::ProcessId;
use selex_types::ReplicaId;

use crate::cluster::{REPLICAS, TIMEOUT, TestCluster};
use crate::service::{BUILD_WITH_UNVERSIONED_CHANGE, BUILD_WITH_VERSION_2, INCREMENT, READ};

/// For requests that must not be ordered.
const SHORT_TIMEOUT: Duration = Duration::from_secs(1);
/// No checkpoint covers a test's requests, so a restart executes them again.
const LONG_CHECKPOINT_INTERVAL_MS: u32 = 60_000;

pub fn rolling_upgrade_changes_the_logic_at_one_position() {
    let mut cluster = TestCluster::start(LONG_CHECKPOINT_INTERVAL_MS);
    for (count, replica) in (1..).zip(REPLICAS) {
        if count <= 3 {
            assert!(cluster.set_logic_version(2, SHORT_TIMEOUT).is_err());
        }
        cluster.install_build(replica, BUILD_WITH_VERSION_2);
        assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), count);
        cluster.processes.wait_until_ready(TIMEOUT).unwrap();
        assert!(cluster.call([READ, 0], SHORT_TIMEOUT).is_err());
    }
    assert!(cluster.set_logic_version(3, SHORT_TIMEOUT).is_err());
    cluster.set_logic_version(2, TIMEOUT).unwrap();
    assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), 104);

    REPLICAS.iter().for_each(|&replica| cluster.install_build(replica, BUILD_WITH_VERSION_2));
    assert_eq!(cluster.call([READ, 0], TIMEOUT).unwrap(), 104);
    cluster.processes.check_processes().unwrap();
}

pub fn build_without_the_version_in_force_refuses_to_run() {
    let mut cluster = TestCluster::start(1000);
    REPLICAS[1..].iter().for_each(|&replica| cluster.install_build(replica, BUILD_WITH_VERSION_2));
    cluster.set_logic_version(2, TIMEOUT).unwrap();
    for count in 1..=2 {
        let message = cluster.wait_for_exit();
        assert!(message.starts_with("replica-0 "), "{message}");
        let first_line = message.lines().next().unwrap();
        assert!(first_line.contains("logic version 2 is in force"), "{message}");
        assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), 100 * count);
        cluster.install_build(ReplicaId(0), "");
    }
    cluster.install_build(ReplicaId(0), BUILD_WITH_VERSION_2);
    cluster.processes.wait_until_ready(TIMEOUT).unwrap();
}

pub fn unversioned_change_stops_the_replicas_instead_of_changing_a_result() {
    let mut cluster = TestCluster::start(LONG_CHECKPOINT_INTERVAL_MS);
    (1..=20).for_each(|count| assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), count));
    for build in [BUILD_WITH_UNVERSIONED_CHANGE, ""] {
        REPLICAS.iter().for_each(|&replica| cluster.processes.kill(replica).unwrap());
        REPLICAS.iter().for_each(|&replica| cluster.install_build(replica, build));
        if build == BUILD_WITH_UNVERSIONED_CHANGE {
            let message = cluster.wait_for_exit();
            assert!(message.contains("another outcome than before the restart"), "{message}");
            assert!(cluster.call([INCREMENT, 1], SHORT_TIMEOUT).is_err());
        }
    }
    assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), 21);
}

pub fn version_is_not_ordered_while_separate_workers_lack_it() {
    let mut cluster = TestCluster::start_with_workers(1000, 1);
    for replica in REPLICAS {
        cluster.write_build(replica, BUILD_WITH_VERSION_2);
        cluster.processes.restart(ProcessId::coordinator(replica)).unwrap();
    }
    cluster.processes.wait_until_ready(TIMEOUT).unwrap();
    assert!(cluster.set_logic_version(2, SHORT_TIMEOUT).is_err());
    assert_eq!((cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), cluster.restart_count), (1, 0));

    REPLICAS.iter().for_each(|&replica| cluster.install_build(replica, BUILD_WITH_VERSION_2));
    cluster.set_logic_version(2, TIMEOUT).unwrap();
    assert_eq!(cluster.call([INCREMENT, 0], TIMEOUT).unwrap(), 101);
}

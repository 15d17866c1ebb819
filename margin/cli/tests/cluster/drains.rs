//! What ends a drain, and commands that would exceed the tolerated faults together.

use selex_types::ReplicaId;
use serde_json::json;

use crate::common::{ChildGuard, Workspace};
use crate::workers::{get_worker, wait_for_worker_counts};

#[test]
fn drain_of_a_worker_outlasts_its_link_and_ends_with_its_process() {
    let workspace = Workspace::with_cluster("--replicas 4 --workers 2");
    let mut cluster = workspace.start_cluster();
    let (worker, removal) = (get_worker(0, 1), "remove-worker --replica 0 --worker 1");
    let count_workers =
        || workspace.get_directory().load_replica(ReplicaId(0)).unwrap().workers.len();
    workspace.wait_until_healthy();
    workspace.run_command("drain --replica 0 --worker 1 --timeout 60");
    let assert_still_draining = || {
        wait_for_worker_counts(&workspace, [2]);
        let status = workspace.get_status();
        assert_eq!(status["replicas"][0]["status"]["draining_workers"][0][0], 1);
    };
    cluster.pause(worker).unwrap();
    wait_for_worker_counts(&workspace, [1]);
    cluster.resume(worker).unwrap();
    assert_still_draining();
    cluster.restart(selex_config::ProcessId::coordinator(ReplicaId(0))).unwrap();
    assert_still_draining();

    cluster.kill(worker).unwrap();
    wait_for_worker_counts(&workspace, [1]);
    workspace.assert_error("drain --replica 0 --worker 1 --cancel", "is not connected");
    cluster.restart(worker).unwrap();
    wait_for_worker_counts(&workspace, [2]);
    assert_eq!(workspace.get_status()["replicas"][0]["status"]["draining_workers"], json!([]));
    workspace.assert_error(removal, "it is not draining");
    assert_eq!(count_workers(), 2);
    workspace.run_command("drain --replica 0 --worker 1 --timeout 60");
    workspace.run_command(removal);
    assert_eq!(count_workers(), 1);
    assert_eq!(workspace.get_status()["replicas"][0]["status"]["worker_count"], 1);
}

#[test]
fn replica_whose_only_worker_is_drained_uses_a_tolerated_fault() {
    let workspace = Workspace::with_cluster("--replicas 4 --workers 2");
    let mut cluster = workspace.start_cluster();
    workspace.wait_until_healthy();
    workspace.run_command("drain --replica 0 --worker 1 --timeout 60");
    cluster.kill(get_worker(0, 2)).unwrap();
    wait_for_worker_counts(&workspace, [1]);
    workspace.wait_until_healthy();
    workspace.assert_error("drain --replica 1", "replicas [0] are draining");
}

#[test]
fn replacement_and_forced_activation_count_a_drained_replica() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    workspace.wait_until_healthy();
    workspace.run_command("drain --replica 2");
    workspace.assert_error("replace --replica 1 --output new", "replicas [2] are draining");
    assert_eq!(workspace.get_status()["tolerated_fault_count"], 0);
    cluster.kill(ReplicaId(0)).unwrap();
    workspace.assert_error("logic set 1 --force", "replicas [2] are draining");
}

#[test]
fn at_most_one_of_concurrent_commands_succeeds_and_the_others_leave_no_drain() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let drains = [0, 1, 2].map(|replica| format!("drain --replica {replica}"));
    let run_concurrently = |commands: &[String]| {
        workspace.wait_until_healthy();
        let spawn =
            |command: &String| ChildGuard(workspace.create_command(command).spawn().unwrap());
        let children = Vec::from_iter(commands.iter().map(spawn));
        let results = children.into_iter().map(|mut child| child.0.wait().unwrap().success());
        let results = Vec::from_iter(results);
        assert!(results.iter().filter(|&&is_success| is_success).count() <= 1, "{results:?}");
        let status = workspace.get_status();
        for (replica, drain) in drains.iter().enumerate() {
            assert_eq!(status["replicas"][replica]["status"]["is_draining"], results[replica]);
            workspace.run_command(&format!("{drain} --cancel"));
        }
    };
    (0..5).for_each(|_| run_concurrently(&drains));
    run_concurrently(&[&drains[..], &["replace --replica 3 --output new".into()]].concat());
}

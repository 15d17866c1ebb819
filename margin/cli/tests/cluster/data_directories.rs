//! Data directories that belong to another cluster, are emptied while in use, or are in unusual locations.

use std::fs;

use selex_replica::allocate_ports;

use crate::common::{ChildGuard, Workspace, wait_until};

fn assert_exit(workspace: &Workspace, mut process: ChildGuard, expected_message: &str) {
    wait_until("the process's exit", || process.0.try_wait().unwrap().is_some());
    let log = fs::read_to_string(workspace.get_path("cluster/unsupervised/process.log")).unwrap();
    assert!(log.contains(expected_message), "{log}");
}

#[test]
fn replica_refuses_the_objects_of_another_cluster() {
    let workspaces = [(); 2].map(|()| Workspace::with_cluster("--replicas 4"));
    let [own, foreign] =
        workspaces.each_ref().map(|workspace| workspace.get_path("cluster/replica-0/data/objects"));
    fs::remove_dir_all(&own).unwrap();
    fs::rename(foreign, own).unwrap();
    let process = workspaces[0].start_process("replica --replica 0");
    assert_exit(&workspaces[0], process, "objects has data of the cluster");
}

#[test]
fn idle_replica_exits_when_one_of_its_stores_is_removed() {
    for store in ["objects", "checkpoints", "history"] {
        let workspace = Workspace::with_cluster("--replicas 4");
        let data = workspace.get_path("cluster/replica-0/data");
        let process = workspace.start_process("replica --replica 0");
        wait_until("the start of agreement", || data.join("agreement").exists());
        fs::rename(data.join(store), workspace.get_path("removed")).unwrap();
        assert_exit(&workspace, process, &format!("data/{store}"));
    }
}

#[test]
fn replica_keeps_its_log_in_the_agreement_directory_and_does_not_start_without_it() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let device = workspace.get_path("device");
    let command = format!("replica --replica 0 --agreement-directory {}", device.display());
    let process = workspace.start_process(&command);
    wait_until("the log's first file", || device.join("agreement/segment-0").exists());
    drop(process);
    fs::rename(&device, workspace.get_path("unmounted")).unwrap();
    assert_exit(&workspace, workspace.start_process(&command), "mount its device");
}

#[test]
fn replica_starts_with_an_old_history_and_no_checkpoint() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let data = workspace.get_path("cluster/replica-0/data");
    fs::remove_dir_all(&data).unwrap();
    fs::create_dir_all(data.join("history")).unwrap();
    fs::write(data.join("history/FORMAT"), "selex history store 1\n").unwrap();
    fs::write(data.join("history/0000000000.fingerprints"), "old").unwrap();
    let _cluster = workspace.start_cluster();
    wait_until("the start of agreement", || data.join("agreement").exists());
    assert!(data.join("history.unverified/0000000000.fingerprints").exists());
}

#[test]
fn replica_without_a_checkpoint_refuses_a_foreign_log_before_it_binds_a_store() {
    let [own, foreign] = [(); 2].map(|()| Workspace::with_cluster("--replicas 4"));
    let log = foreign.get_path("cluster/replica-0/data/agreement");
    let cluster = foreign.start_cluster();
    foreign.wait_until_healthy();
    drop(cluster);
    let data = own.get_path("cluster/replica-0/data");
    fs::remove_dir_all(&data).unwrap();
    fs::create_dir(&data).unwrap();
    fs::rename(log, data.join("agreement")).unwrap();
    assert_exit(&own, own.start_process("replica --replica 0"), "belongs to another cluster");
    assert!(!data.join("checkpoints/CLUSTER").exists());
}

#[test]
fn migrate_refuses_the_checkpoint_of_another_cluster() {
    let [own, foreign] = [(); 2].map(|()| Workspace::with_cluster("--replicas 4"));
    let data = foreign.get_path("cluster/replica-0/data");
    let command = format!("migrate --replica 0 --data-directory {}", data.display());
    own.assert_error(&command, "differ from those of the checkpoint");
}

#[test]
fn load_refuses_an_old_history() {
    let workspace = Workspace::new();
    let replicas = "[[replicas]]\ncoordinator = '127.0.0.1'\n".repeat(4);
    let host_list = format!("[defaults]\nfirst_port = {}\n{replicas}", allocate_ports(24).unwrap());
    fs::write(workspace.get_path("hosts.toml"), host_list).unwrap();
    workspace.run_command("init --hosts hosts.toml");
    let data = workspace.get_path("cluster/replica-0/data");
    fs::create_dir_all(data.join("history")).unwrap();
    fs::write(data.join("history/0000000000.fingerprints"), "old").unwrap();
    workspace.assert_error("load --replica 0", "already has a history");
    fs::remove_dir_all(data.join("history")).unwrap();
    workspace.run_command("load --replica 0");
}

#[test]
fn migrate_checks_the_data_directory_of_the_command_line() {
    let workspace = Workspace::with_cluster("--replicas 4");
    fs::rename(workspace.get_path("cluster/replica-0/data"), workspace.get_path("moved")).unwrap();
    let process = workspace.start_process("replica --replica 0 --data-directory moved");
    wait_until("the start of agreement", || workspace.get_path("moved/agreement").exists());
    assert!(workspace.run_command("migrate").contains("replica-0: no data in"));
    workspace.assert_error("migrate --data-directory moved", "select one with --replica");
    let command = "migrate --replica 0 --data-directory moved";
    workspace.assert_error(command, "locked by another process");
    drop(process);
    assert!(workspace.run_command(command).starts_with("replica-0: ready, with a checkpoint"));
}

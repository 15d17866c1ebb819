//! Data directories that belong to another cluster, or are emptied while in use.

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

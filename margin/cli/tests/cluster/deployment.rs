//! A cluster from a host list, with one directory standing in for each machine.

use std::collections::BTreeSet;
use std::fs;

use selex_replica::{allocate_ports, get_metrics};

use crate::common::deposits::Deposits;
use crate::common::{Workspace, wait_until};

/// Gives the process a directory with only its own files and the public ones. Returns the
/// arguments that select it.
fn install_process(workspace: &Workspace, replica: u8, worker: Option<u16>) -> String {
    let suffix = worker.map(|worker| format!("-worker-{worker}")).unwrap_or_default();
    let name = format!("replica-{replica}{suffix}");
    let (source, machine) = (workspace.get_path("cluster"), workspace.get_path(&name));
    fs::create_dir(&machine).unwrap();
    fs::rename(source.join(&name), machine.join(&name)).unwrap();
    for file_name in ["cluster.toml", "genesis.toml", "generated_state.toml"] {
        fs::copy(source.join(file_name), machine.join(file_name)).unwrap();
    }
    let worker_argument = worker.map(|worker| format!("--worker {worker}")).unwrap_or_default();
    format!("--cluster {name} --replica {replica} {worker_argument}")
}

#[test]
fn each_machine_loads_only_its_own_share() {
    let workspace = Workspace::new();
    let replica = "[[replicas]]\ncoordinator = '127.0.0.1'\n";
    let host_list = format!(
        "[defaults]\nfirst_port = {}\n{}workers = ['127.0.0.1', '127.0.0.1']",
        allocate_ports(24).unwrap(),
        replica.repeat(4)
    );
    fs::write(workspace.get_path("hosts.toml"), host_list).unwrap();
    workspace.run_command("init --hosts hosts.toml");
    assert!(!workspace.get_path("cluster/replica-0/data").exists());

    let (mut roots, mut processes) = (BTreeSet::new(), Vec::new());
    for (replica, worker) in
        [(0, None), (1, None), (2, None), (3, None), (3, Some(1)), (3, Some(2))]
    {
        let arguments = install_process(&workspace, replica, worker);
        let output = workspace.run_command(&format!("load {arguments}"));
        roots.extend(output.lines().filter(|line| line.contains("root")).map(String::from));
        workspace.assert_error(&format!("load {arguments}"), "already has");
        let command = if worker.is_some() { "worker" } else { "replica" };
        processes.push(format!("{command} {arguments}"));
    }
    assert_eq!(roots.len(), 1);
    assert!(!workspace.get_path("replica-3/replica-3/data/objects").exists());

    let _processes: Vec<_> =
        processes.iter().map(|command| workspace.start_process(command)).collect();
    workspace.wait_until_healthy();
    Deposits::start(&workspace).finish();
}

#[test]
fn monitoring_listens_on_loopback_unless_it_has_its_own_listen_host() {
    // 127.0.0.2 stands for an address that other machines reach.
    for (setting, expected_host, closed_host) in [
        ("", "127.0.0.1", "127.0.0.2"),
        ("metrics_listen_host = '127.0.0.2'", "127.0.0.2", "127.0.0.1"),
    ] {
        let (workspace, first_port) = (Workspace::new(), allocate_ports(16).unwrap());
        let host_list = format!(
            "[defaults]\nfirst_port = {first_port}\nlisten_host = '127.0.0.2'\n{setting}\n{}",
            "[[replicas]]\ncoordinator = 'localhost'\n".repeat(4)
        );
        fs::write(workspace.get_path("hosts.toml"), host_list).unwrap();
        workspace.run_command("init --hosts hosts.toml");
        workspace.run_command("load --replica 0");
        let _replica = workspace.start_process("replica --replica 0");
        let has_metrics = |host| get_metrics(&format!("{host}:{}", first_port + 3)).is_ok();
        wait_until("the metrics", || has_metrics(expected_host) || has_metrics(closed_host));
        assert!(!has_metrics(closed_host), "{setting}");
    }
}

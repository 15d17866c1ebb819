//! Replicas that fail under load, and return.

use std::io::Read;
use std::process::{Command, Stdio};

use selex_replica::{Faults, set_faults};
use selex_types::{ReplicaId, ReplicaSet};

use crate::common::deposits::Deposits;
use crate::common::{ChildGuard, PROGRAM, Workspace, wait_until};

#[test]
fn all_replicas_restart_from_disk() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    let deposits = Deposits::start(&workspace);
    workspace
        .wait_for_status("a checkpoint", |status| status["stable_sequence"].as_u64() > Some(0));
    deposits.wait_for_progress();
    drop(cluster);
    let _cluster = workspace.start_cluster();
    deposits.finish();
    workspace.wait_until_healthy();
}

#[test]
fn wiped_replica_is_repaired_and_covers_for_another() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    let deposits = Deposits::start(&workspace);
    deposits.wait_for_progress();
    cluster.wipe(ReplicaId(0)).unwrap();
    cluster.restart(ReplicaId(0)).unwrap();
    workspace.wait_for_repair(0);
    cluster.kill(ReplicaId(1)).unwrap();
    deposits.finish();
    cluster.check_processes().unwrap();
}

#[test]
fn injected_faults_change_no_accepted_result() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    let deposits = Deposits::start(&workspace);
    let (replica, none) = (ReplicaId(2), Faults::default());
    let inject = |faults| set_faults(&workspace.get_directory(), replica, faults).unwrap();
    inject(Faults { wrong_result: true, ..none });
    workspace
        .wait_for_status("the demotion", |status| !status["replicas"][2]["demotion"].is_null());
    for faults in [
        Faults { wrong_object: true, withhold: true, ..none },
        Faults { equivocate: true, ..none },
        Faults { slow: true, ..none },
        Faults { unreachable: ReplicaSet::all(4).without(replica), ..none },
        none,
    ] {
        inject(faults);
        deposits.wait_for_progress();
    }
    workspace.wait_until_healthy();
    deposits.finish();
    cluster.check_processes().unwrap();
}

/// A limit on file sizes makes writes fail as a full disk does, and needs no privileges.
#[test]
fn replica_with_a_full_disk_stops_and_recovers() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    let deposits = Deposits::start(&workspace);
    cluster.kill(ReplicaId(3)).unwrap();
    let script = "trap '' XFSZ; ulimit -f 32; exec \"$0\" replica --replica 3 --cluster \"$1\"";
    let mut command = Command::new("sh");
    command.args(["-c", script, PROGRAM]).arg(workspace.get_path("cluster"));
    let mut limited = ChildGuard(command.stderr(Stdio::piped()).spawn().unwrap());
    wait_until("the replica to stop", || limited.0.try_wait().unwrap().is_some());
    let mut log = String::new();
    limited.0.stderr.take().unwrap().read_to_string(&mut log).unwrap();
    let message = log.lines().last().unwrap();
    assert!(message.contains("replica-3/data/") && message.contains("File too large"), "{log}");
    deposits.wait_for_progress();
    cluster.restart(ReplicaId(3)).unwrap();
    workspace.wait_until_healthy();
    deposits.finish();
}

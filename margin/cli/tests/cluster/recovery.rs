//! Replicas that fail under load, and return.

use std::io::Read;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use selex_config::ProcessId;
use selex_replica::{Faults, ProcessSelection, set_faults};
use selex_types::{ReplicaId, ReplicaSet, WorkerId};
use serde_json::{Value, json};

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

fn get_stable_height(status: &Value, replica: usize) -> u64 {
    status["replicas"][replica]["status"]["stable_height"].as_u64().unwrap()
}

fn copy_data(source: &Path, target: &Path) {
    assert!(Command::new("cp").arg("-a").args([source, target]).status().unwrap().success());
}

/// Restarts `selection`, which is part of replica 0, on an old copy of its data. As soon as status
/// shows all replicas as healthy, it wipes each other replica in turn.
fn roll_back_and_wipe_when_healthy(workspace: &Workspace, selection: impl ProcessSelection) {
    let mut cluster = workspace.start_cluster();
    workspace.wait_until_healthy();
    let data_directory = cluster.list_data_directories(selection).unwrap().remove(0);
    let copy_directory = workspace.get_path("copy");
    cluster.pause(selection).unwrap();
    copy_data(&data_directory, &copy_directory);
    cluster.resume(selection).unwrap();
    let deposits = Deposits::start(workspace);
    deposits.wait_for_progress();
    let sequence = workspace.get_status()["applied_sequence"].as_u64();
    workspace.wait_for_status("a checkpoint of the deposits", |status| {
        status["stable_sequence"].as_u64() >= sequence && status["faulty_count"] == 0
    });

    let status = workspace.get_status();
    let start_height = status["replicas"][0]["status"]["applied_height"].as_u64().unwrap();
    cluster.wipe(selection).unwrap();
    std::fs::rename(copy_directory, data_directory).unwrap();
    cluster.restart(selection).unwrap();
    workspace.wait_for_status("no faulty replica", |status| {
        let is_healthy = status["faulty_count"] == 0;
        assert!(
            !is_healthy || get_stable_height(status, 0) > start_height,
            "replica 0 is healthy without a checkpoint after height {start_height}"
        );
        is_healthy
    });
    for replica in [1, 2, 3].map(ReplicaId) {
        cluster.wipe(replica).unwrap();
        cluster.restart(replica).unwrap();
        workspace.wait_until_healthy();
    }
    deposits.finish();
    cluster.check_processes().unwrap();
}

#[test]
fn replica_on_an_old_disk_is_healthy_only_once_another_may_be_wiped() {
    roll_back_and_wipe_when_healthy(&Workspace::with_cluster("--replicas 4"), ReplicaId(0));
}

#[test]
fn worker_on_an_old_disk_is_healthy_only_once_another_replica_may_be_wiped() {
    let workspace = Workspace::with_cluster("--replicas 4 --workers 1");
    roll_back_and_wipe_when_healthy(&workspace, ProcessId::worker(ReplicaId(0), WorkerId(1)));
}

/// The paused process is the snapshot of replica 3, and a second process does what the rollback undoes.
/// Replica 3 dials all its peers, so that process does not need the configured ports.
#[test]
fn replica_that_is_rolled_back_with_its_memory_is_healthy_only_once_another_may_be_wiped() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let (wiped, rolled_back) = (ReplicaId(0), ReplicaId(3));
    copy_data(&workspace.get_path("cluster/replica-3/data"), &workspace.get_path("copy"));
    let mut cluster = workspace.start_cluster();
    workspace.wait_until_healthy();
    cluster.pause(rolled_back).unwrap();
    let membership = workspace.get_directory().load_cluster().unwrap().membership;
    let (_, port) = membership.members[3].peer_address.rsplit_once(':').unwrap();
    let second_process = workspace.start_process(&format!(
        "replica --replica 3 --data-directory copy --peer-listen-address 127.0.0.2:{port} \
         --client-listen-address 127.0.0.3:{port} --fetch-listen-address 127.0.0.4:{port} \
         --metrics-listen-address 127.0.0.5:{port}"
    ));
    let deposits = Deposits::start(&workspace);
    deposits.wait_for_progress();
    let sequence = workspace.get_status()["applied_sequence"].as_u64();
    workspace.wait_for_status("a checkpoint of the deposits", |status| {
        status["stable_sequence"].as_u64() >= sequence
    });

    let claimed_height = get_stable_height(&workspace.get_status(), 1);
    drop(second_process);
    workspace.wait_for_status("the end of the second process", |status| {
        (0..3).all(|peer| status["replicas"][peer]["status"]["suspected"] == json!([3]))
    });
    cluster.resume(rolled_back).unwrap();
    workspace.wait_for_status("the health of replica 3", |status| {
        let report = &status["replicas"][3];
        let (is_healthy, recovery) = (report["state"] == "healthy", &report["status"]["recovery"]);
        assert!(
            !is_healthy || recovery["start_height"].as_u64() > Some(claimed_height),
            "replica 3 may have lost claims up to height {claimed_height}: {recovery}"
        );
        is_healthy
    });
    cluster.wipe(wiped).unwrap();
    cluster.restart(wiped).unwrap();
    workspace.wait_until_healthy();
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

/// Each departure of a worker restarts its replica's recovery, which takes two checkpoints.
#[test]
fn replica_recovers_while_its_worker_keeps_stalling_beyond_the_configured_timeout() {
    let workspace = Workspace::with_cluster("--replicas 4 --workers 2");
    let cluster = workspace.start_cluster();
    let deposits = Deposits::start(&workspace);
    workspace.wait_until_healthy();
    let worker = ProcessId::worker(ReplicaId(0), WorkerId(1));
    let settings = workspace.get_directory().load_replica(ReplicaId(0)).unwrap();
    let timeout = Duration::from_millis(settings.worker_timeout_ms.into());
    wait_until("a stall that leaves no replica faulty", || {
        cluster.pause(worker).unwrap();
        std::thread::sleep(2 * timeout);
        cluster.resume(worker).unwrap();
        std::thread::sleep(timeout);
        let status = workspace.get_status();
        status["faulty_count"] == 0 && status["replicas"][0]["status"]["worker_count"] == 2
    });
    deposits.finish();
}

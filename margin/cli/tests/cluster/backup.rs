//! Backup, restore, archive and audit on running clusters.

use std::fs;
use std::time::Duration;

use selex_config::ProcessId;
use selex_replica::{Faults, allocate_ports, set_faults};
use selex_types::{ObjectId, ObjectVersion, ReplicaId, Sequence};
use serde_json::Value;

use crate::common::deposits::Deposits;
use crate::common::{ChildGuard, Workspace, wait_until};

/// Deposits into a portfolio that the background load does not use.
fn make_deposit(workspace: &Workspace) -> Value {
    workspace.call_operation("adjust_collateral 50 --amount 7")
}

/// Deletes the cluster, except for its public file and its client keys, which move to `source`.
pub fn destroy_replicas(workspace: &Workspace) {
    fs::create_dir(workspace.get_path("source")).unwrap();
    for name in ["cluster.toml", "clients"] {
        let [from, to] = ["cluster", "source"].map(|parent| workspace.get_path(parent).join(name));
        fs::rename(from, to).unwrap();
    }
    fs::remove_dir_all(workspace.get_path("cluster")).unwrap();
}

/// Deletes every copy of `object` from four stopped replicas.
pub fn delete_object(workspace: &Workspace, object: ObjectId) {
    for replica in (0..4).map(ReplicaId) {
        delete_copy(workspace, ProcessId::coordinator(replica), object);
    }
}

/// Deletes every version of `object` from the store of the stopped `process`.
pub fn delete_copy(workspace: &Workspace, process: ProcessId, object: ObjectId) {
    let store = workspace.open_process_store(process);
    store.prune_older_versions(&[ObjectVersion { object, version: Sequence(u64::MAX) }]).unwrap();
    store.sync().unwrap();
}

pub fn write_host_list(workspace: &Workspace) {
    let replicas = "[[replicas]]\ncoordinator = '127.0.0.1'\n".repeat(4);
    let host_list = format!("[defaults]\nfirst_port = {}\n{replicas}", allocate_ports(16).unwrap());
    fs::write(workspace.get_path("hosts.toml"), host_list).unwrap();
}

fn assert_state_continues(workspace: &Workspace, deposit: &Value) {
    let reply = workspace.call_operation("get_margin 50");
    assert!(deposit["margin"].is_object(), "{deposit}");
    assert_eq!(reply["margin"], deposit["margin"]);
    assert!(reply["sequence"].as_u64() > deposit["sequence"].as_u64());
    Deposits::start(workspace).finish();
}

pub fn start_archiver(workspace: &Workspace) -> ChildGuard {
    let archiver =
        ChildGuard(workspace.create_command("archive --output archive").spawn().unwrap());
    wait_until("the attachment", || workspace.get_path("archive/archiver.id").exists());
    archiver
}

/// Starts a one-off run, which orders no acknowledgement, so that a test can count sequence numbers.
pub fn start_unattached_archiver(workspace: &Workspace) -> ChildGuard {
    let mut command = workspace.create_command("archive --output archive --until-sequence 1000000");
    let archiver = ChildGuard(command.spawn().unwrap());
    let mut audit = workspace.create_command("audit --archive archive");
    wait_until("the archive's first file", || audit.output().unwrap().status.success());
    archiver
}

/// Archives up to a new request.
pub fn complete_archive(workspace: &Workspace) {
    let sequence = &make_deposit(workspace)["sequence"];
    workspace.run_command(&format!("archive --output archive --until-sequence {sequence}"));
}

#[test]
fn backup_and_archive_taken_among_three_faulty_replicas_restore_and_reexecute() {
    let workspace = Workspace::with_cluster("--replicas 10");
    let cluster = workspace.start_cluster();
    let faults = Faults { wrong_result: true, wrong_object: true, ..Faults::default() };
    for replica in (0..3).map(ReplicaId) {
        set_faults(cluster.directory(), replica, faults).unwrap();
    }
    let archiver = start_archiver(&workspace);
    let deposits = Deposits::start(&workspace);
    let deposit = make_deposit(&workspace);
    workspace
        .run_command(&format!("backup --output backup --min-sequence {}", deposit["sequence"]));
    workspace.assert_error("backup --output backup", "never overwritten");
    workspace.assert_error(
        "backup --output other --key-file cluster/clients/prices.key",
        "administrator",
    );
    drop(archiver);
    deposits.finish();
    complete_archive(&workspace);
    drop(cluster);
    destroy_replicas(&workspace);

    let output =
        workspace.run_command("audit --archive archive --backup backup --source-cluster source");
    assert!(output.contains("every outcome matches") && !output.contains("Executed 0"), "{output}");
    workspace.run_command(
        "restore --backup backup --source-cluster source --replicas 4 --accept-loss-after 0",
    );
    let _cluster = workspace.start_cluster();
    assert_state_continues(&workspace, &deposit);
    workspace.assert_error(
        "archive --output archive",
        "cannot continue the archive archive: it is of cluster",
    );
}

#[test]
fn backup_reports_a_loss_only_after_every_replica_has_searched() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let object = selex_margin::get_portfolio_object(&"50".parse().unwrap());
    delete_object(&workspace, object);
    let mut cluster = workspace.start_cluster();
    cluster.kill(ReplicaId(3)).unwrap();
    workspace.assert_error("backup --output backup --timeout 8", "no replica delivered version");
    assert!(!workspace.get_path("backup").exists());

    cluster.restart(ReplicaId(3)).unwrap();
    let deposits = Deposits::start(&workspace);
    workspace.assert_error("backup --output backup", &format!("lacks the objects {object},"));
    deposits.finish();
}

#[test]
fn backup_saves_the_other_objects_if_some_are_missing_while_a_replica_is_away() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let get_key = |number: u32| ObjectVersion {
        object: selex_margin::get_portfolio_object(&number.to_string().parse().unwrap()),
        version: Sequence(u64::MAX),
    };
    for store in (0..4).map(|replica| workspace.open_object_store(replica)) {
        store.prune_older_versions(&(10..90).map(get_key).collect::<Vec<_>>()).unwrap();
        store.sync().unwrap();
    }
    let cluster = workspace.start_cluster();
    cluster.pause(ReplicaId(3)).unwrap();
    workspace.assert_error("backup --output backup --timeout 8", "all but 80 objects");
    assert!(!workspace.get_path("backup").exists());
    let entries = std::fs::read_dir(workspace.get_path("")).unwrap();
    let mut names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let name = names.find(|name| name.starts_with("backup.incomplete-")).unwrap();
    let restore = format!(
        "restore --backup {name} --cluster restored --replicas 4 --accept-loss-after 0 --skip-origin-check --allow-running-source"
    );
    workspace.assert_error(&restore, "--omit-lost-objects");
    workspace.run_command(&format!("{restore} --omit-lost-objects"));
}

#[test]
fn restore_omits_no_market_data() {
    let workspace = Workspace::with_cluster("--replicas 4");
    delete_object(&workspace, selex_margin::MARKET_OBJECT);
    let _cluster = workspace.start_cluster();
    workspace.assert_error("backup --output backup", "lacks the objects");
    let restore = "restore --backup backup --cluster restored --replicas 4 --omit-lost-objects --accept-loss-after 0 --skip-origin-check --allow-running-source";
    workspace.assert_error(restore, "lacks the market data");
    assert!(!workspace.get_path("restored").exists());
}

#[test]
fn backup_without_a_quorum_needs_an_explicit_sequence() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    [0, 1].map(ReplicaId).into_iter().for_each(|replica| cluster.kill(replica).unwrap());
    workspace.assert_error("backup --output backup", "--min-sequence 0");
    assert!(!workspace.get_path("backup").exists());
}

#[test]
fn backup_waits_for_paused_replicas_until_its_timeout() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    let paused_replicas = [0, 1].map(ReplicaId);
    paused_replicas.into_iter().for_each(|replica| cluster.pause(replica).unwrap());
    workspace.assert_error("backup --output backup --timeout 2", "--min-sequence 0");
    let mut backup =
        ChildGuard(workspace.create_command("backup --output backup").spawn().unwrap());
    std::thread::sleep(Duration::from_secs(4));
    paused_replicas.into_iter().for_each(|replica| cluster.resume(replica).unwrap());
    assert!(backup.0.wait().unwrap().success());
}

#[test]
fn backup_of_separate_workers_is_restored_onto_a_host_list() {
    let workspace = Workspace::with_cluster("--replicas 4 --workers 2");
    let cluster = workspace.start_cluster();
    drop(start_unattached_archiver(&workspace));
    make_deposit(&workspace);
    workspace.run_command("backup --output backup");
    let deposit = make_deposit(&workspace);
    complete_archive(&workspace);
    drop(cluster);
    destroy_replicas(&workspace);

    write_host_list(&workspace);
    let sources = "--backup backup --archive archive --source-cluster source";
    workspace.run_command(&format!(
        "restore {sources} --until-sequence 3 --hosts hosts.toml --accept-loss-after 0"
    ));
    workspace.assert_error("load --replica 0 --backup backup", "restored to request 3");
    for replica in 0..4 {
        workspace.run_command(&format!("load --replica {replica} {sources}"));
    }
    let _cluster = workspace.start_cluster();
    assert_state_continues(&workspace, &deposit);
}

#[test]
fn archive_spans_a_replacement_and_a_restart_of_all_replicas() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    let archiver = start_unattached_archiver(&workspace);
    workspace.run_command("backup --output backup");
    make_deposit(&workspace);
    workspace.assert_error("call get_margin 9999", "does not exist");
    workspace.wait_until_healthy();
    workspace.run_command("replace --replica 1 --output new");
    cluster.kill(ReplicaId(1)).unwrap();
    workspace.wait_for_status("the new epoch", |status| status["epoch"] == 1);
    drop(archiver);
    complete_archive(&workspace);
    let output = workspace.run_command("audit --archive archive --backup backup");
    assert!(output.contains("Verified 5 requests") && output.contains("Executed 2"), "{output}");

    let sequence = &make_deposit(&workspace)["sequence"];
    wait_until("a later checkpoint on every replica", || {
        let status = workspace.get_status();
        let has_checkpoint = |replica: &&Value| replica["status"]["stable_sequence"] == *sequence;
        status["replicas"].as_array().unwrap().iter().filter(has_checkpoint).count() == 3
    });
    let remaining = [0, 2, 3].map(ReplicaId);
    remaining.iter().for_each(|&replica| cluster.kill(replica).unwrap());
    remaining.iter().for_each(|&replica| cluster.restart(replica).unwrap());
    complete_archive(&workspace);
    let output = workspace.run_command("audit --archive archive --backup backup");
    assert!(output.contains("Verified 7 requests"), "{output}");

    let path = workspace.get_path(format!("archive/{:020}.history", 7));
    fs::write(&path, [fs::read(&path).unwrap(), b"more".into()].concat()).unwrap();
    workspace.assert_error("audit --archive archive", "bytes after its certified contents");
}

#[test]
fn archive_continues_after_every_replica_was_replaced_while_the_archiver_was_away() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    workspace.run_command("archive --output archive --until-sequence 0");
    let _replacements = workspace.replace_all_replicas();
    complete_archive(&workspace);
    let output = workspace.run_command("audit --archive archive");
    assert!(output.contains("after request 0 up"), "{output}");
    workspace.assert_error("archive --output late --until-sequence 1", "is not in the archive");
}

#[test]
fn archive_has_no_gap_after_all_replicas_are_killed_under_load_and_lose_their_history_in_turn() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    drop(start_archiver(&workspace));
    workspace.run_command("backup --output backup");
    let (deposits, replicas) = (Deposits::start(&workspace), [0, 1, 2, 3].map(ReplicaId));
    let get_stable_sequence = || workspace.get_status()["stable_sequence"].as_u64();
    for _ in 0..2 {
        deposits.wait_for_progress();
        let previous = get_stable_sequence();
        wait_until("a later checkpoint", || get_stable_sequence() > previous);
        replicas.iter().for_each(|&replica| cluster.kill(replica).unwrap());
        replicas.iter().for_each(|&replica| cluster.restart(replica).unwrap());
    }
    deposits.finish();

    // In the end, every disk that had the first records is gone.
    for replica in replicas {
        cluster.kill(replica).unwrap();
        fs::remove_dir_all(workspace.get_path(format!("cluster/replica-{replica}/data/history")))
            .unwrap();
        cluster.restart(replica).unwrap();
        workspace.wait_for_status("a complete history", |status| {
            let status = &status["replicas"][replica.index()]["status"];
            status["history"]["first_sequence"] == 1 && status["is_ready"] == true
        });
    }
    complete_archive(&workspace);
    let output = workspace.run_command("audit --archive archive --backup backup");
    assert!(output.contains("after request 0 up") && output.contains("every outcome"), "{output}");
}

#[test]
fn client_with_a_stored_membership_trusts_only_the_restored_cluster() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    let deposit = make_deposit(&workspace);
    workspace.wait_until_healthy();
    workspace.run_command("replace --replica 1 --output new");
    let path = workspace.get_path("cluster/membership.toml");
    // A client stores nothing once `replace` has updated `cluster.toml`.
    let directory = workspace.get_directory();
    let config = directory.load_cluster().unwrap();
    assert_eq!(config.membership.epoch, 1);
    directory.save_client_membership(config.id, &config.membership).unwrap();
    let stored = fs::read_to_string(&path).unwrap();
    workspace.run_command("backup --output backup");
    drop(cluster);
    destroy_replicas(&workspace);

    workspace.run_command("restore --backup backup --source-cluster source --accept-loss-after 0");
    assert_eq!(workspace.get_directory().load_cluster().unwrap().membership.members.len(), 4);
    let _cluster = workspace.start_cluster();
    let as_of_release_0_1: String =
        stored.split_inclusive('\n').filter(|line| !line.starts_with("cluster = ")).collect();
    assert_ne!(stored, as_of_release_0_1);
    for contents in [stored, as_of_release_0_1] {
        fs::write(&path, contents).unwrap();
        assert_eq!(workspace.call_operation("get_margin 50")["margin"], deposit["margin"]);
    }
}
fn read_history(workspace: &Workspace, filters: &str) -> Vec<Value> {
    let output = workspace
        .run_command(&format!("history --archive archive --source-cluster source {filters}"));
    output.lines().map(|line| line.parse().unwrap()).collect()
}

#[test]
fn restore_applies_the_archive_up_to_any_request_and_history_prints_it() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    drop(start_unattached_archiver(&workspace));
    workspace.run_command("backup --output backup");
    let keyed_deposit = "adjust_collateral 50 --amount 7 --idempotency-key first";
    let deposit = workspace.call_operation(keyed_deposit);
    workspace.call_operation(keyed_deposit);
    workspace.run_command("client add 5000 --new-key-file new.key");
    workspace.call_operation("--key-file new.key open_portfolio 700");
    workspace.run_command("client revoke 100");
    workspace.run_command("logic set 2");
    let last = workspace.call_operation("get_margin 50");
    complete_archive(&workspace);
    drop(cluster);
    destroy_replicas(&workspace);

    let mut lines = read_history(&workspace, "");
    assert_eq!(lines.remove(0)["command"]["command"], "barrier", "the backup's request");
    assert_eq!(lines.len(), 8);
    assert_eq!(lines[0]["reply"]["margin"], deposit["margin"]);
    assert_eq!(lines[1]["repeats_sequence"], deposit["sequence"]);
    assert_eq!(lines[4]["command"], serde_json::json!({"command": "revoke_client", "client": 100}));
    let select =
        |indexes: &[usize]| indexes.iter().map(|&index| lines[index].clone()).collect::<Vec<_>>();
    assert_eq!(read_history(&workspace, "--portfolio 50"), select(&[0, 1, 6, 7]));
    assert_eq!(read_history(&workspace, "--client 5000"), select(&[3]));
    let filters = "--client administrator --from-sequence 5 --until-sequence 6";
    assert_eq!(read_history(&workspace, filters), select(&[4]));
    for range in ["--sequence 10", "--from-sequence 10", "--until-sequence 0"] {
        workspace.assert_error(
            &format!("history --archive archive --source-cluster source {range}"),
            "from 1 to 9",
        );
    }
    workspace.assert_error(
        "history --archive archive --source-cluster source --from-sequence 5 --until-sequence 4",
        "is after",
    );

    let restore = "restore --backup backup --archive archive --source-cluster source --replicas 4 --accept-loss-after 0";
    workspace.assert_error(&format!("{restore} --until-sequence 10"), "not request 10");
    workspace.run_command(&format!("{restore} --until-sequence {}", last["sequence"]));
    let _cluster = workspace.start_cluster();
    let reply = workspace.call_operation("get_margin 50");
    assert_eq!((&reply["margin"], &reply["sequence"]), (&last["margin"], &9.into()));
    assert_eq!(reply["logic_version"], 2);
    assert_eq!(workspace.call_operation(keyed_deposit), deposit);
    assert_eq!(workspace.call_operation("get_margin 50")["margin"], last["margin"]);
    workspace.call_operation("--key-file new.key get_margin 700");
    workspace.assert_error("call --as firm-100 get_margin 0", "unauthorized");
}

#[test]
fn archiver_serves_its_health_and_is_attached_until_it_is_detached() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let address = format!("127.0.0.1:{}", allocate_ports(1).unwrap());
    let mut command =
        workspace.create_command(&format!("archive --output archive --metrics-address {address}"));
    let archiver = ChildGuard(command.spawn().unwrap());
    let fetch_page = |path: &str| -> std::io::Result<String> {
        let mut stream = std::net::TcpStream::connect(&address)?;
        std::io::Write::write_all(&mut stream, format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
        std::io::read_to_string(stream)
    };
    wait_until("readiness", || fetch_page("/readyz").is_ok_and(|page| page.contains("200 OK")));
    let sequence = make_deposit(&workspace)["sequence"].clone();
    let sample = format!("selex_archiver_sequence {sequence}\n");
    wait_until("the metric", || fetch_page("/metrics").unwrap().contains(&sample));
    let wait_for_archived_sequence = |expected: &Value| {
        workspace.wait_for_status("the archiver's position", |status| {
            (0..4).all(|index| {
                status["replicas"][index]["status"]["history"]["archived_sequence"] == *expected
            })
        });
    };
    wait_for_archived_sequence(&sequence);
    drop(archiver);
    workspace.run_command("archive --detach");
    wait_for_archived_sequence(&Value::Null);
}

//! How archivers attach, report their positions and detach.

use std::path::Path;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::backup::{destroy_replicas, start_archiver};
use crate::common::{ChildGuard, PROGRAM, Workspace};

fn make_deposit(workspace: &Workspace) -> u64 {
    workspace.call_operation("adjust_collateral 50 --amount 7")["sequence"].as_u64().unwrap()
}

/// Waits until `count` archivers are attached, and returns them, slowest first.
fn wait_for_archivers(workspace: &Workspace, count: usize) -> Vec<Value> {
    let mut archivers = Vec::new();
    crate::common::wait_until("the archivers", || {
        archivers.clone_from(workspace.get_status()["archivers"].as_array().unwrap());
        archivers.len() == count
    });
    archivers
}

#[test]
fn each_archiver_is_listed_and_detached_alone_and_a_one_off_run_attaches_none() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    workspace.run_command("archive --output first --until-sequence 0");
    let mut copy = Command::new("cp");
    copy.arg("-a").args(["first", "second"].map(|name| workspace.get_path(name)));
    assert!(copy.status().unwrap().success());
    workspace.run_command("archive --output second --until-sequence 0");
    let sequence = make_deposit(&workspace);
    workspace.run_command(&format!("archive --output second --until-sequence {sequence}"));
    workspace.wait_for_status("the position", |status| {
        status["archivers"][1]["archived_sequence"] == sequence
    });
    let archivers = wait_for_archivers(&workspace, 2);
    let id = archivers[0]["id"].as_str().unwrap();
    assert!(workspace.run_command("status").contains("/first has the requests up to 0."));

    workspace.assert_error("archive --detach", id);
    workspace.assert_error("archive --detach 0000000000000000", "is not attached");
    workspace.run_command(&format!("archive --detach {id}"));
    let sequence = make_deposit(&workspace);
    workspace.run_command(&format!("archive --output first --until-sequence {sequence}"));
    assert_eq!(wait_for_archivers(&workspace, 1)[0], archivers[1]);
}

#[test]
fn acknowledgements_of_two_archivers_cause_no_further_ones() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let _archivers = ["first", "second"].map(|name| {
        ChildGuard(workspace.create_command(&format!("archive --output {name}")).spawn().unwrap())
    });
    wait_for_archivers(&workspace, 2);
    let sequence = make_deposit(&workspace);
    workspace.wait_for_status("current archivers", |status| {
        let is_current = |index: usize| {
            let archiver = &status["archivers"][index];
            archiver["archived_sequence"].as_u64() >= Some(sequence)
                && archiver["current_sequence"] == status["applied_sequence"]
        };
        is_current(0) && is_current(1)
    });
    // An acknowledgement follows a checkpoint, of which there is one per second. Each archiver may
    // have one on its way.
    let previous = workspace.get_status()["applied_sequence"].as_u64().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(6));
    assert!(workspace.get_status()["applied_sequence"].as_u64().unwrap() <= previous + 2);
}

#[test]
fn archive_with_a_gap_is_not_attached() {
    let workspace = Workspace::with_cluster("--replicas 4");
    workspace.set_history_retention(10);
    let _cluster = workspace.start_cluster();
    workspace.run_command("archive --output archive --until-sequence 0");
    workspace.run_command("archive --detach");
    crate::common::wait_until("the release of the archive's next records", || {
        make_deposit(&workspace);
        let status = workspace.get_status();
        let get_first =
            |index: usize| &status["replicas"][index]["status"]["history"]["first_sequence"];
        (0..4).all(|index| get_first(index).as_u64() > Some(3))
    });
    workspace.assert_error("archive --output archive --until-sequence 0", "GAP IN THE ARCHIVE");
    assert_eq!(workspace.get_status()["archivers"], Value::Array(Vec::new()));
}

#[test]
fn attached_archive_without_history_files_continues_only_with_them_or_after_a_detachment() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let [archive, storage] = ["archive", "storage"].map(|name| workspace.get_path(name));
    let move_history_files = |source: &Path, target: &Path| {
        std::fs::create_dir_all(target).unwrap();
        for path in Vec::from_iter(source.read_dir().unwrap().map(|it| it.unwrap().path())) {
            if path.extension() == Some("history".as_ref()) {
                std::fs::rename(&path, target.join(path.file_name().unwrap())).unwrap();
            }
        }
    };
    let command = "archive --output archive --until-sequence 0";
    workspace.run_command(command);
    move_history_files(&archive, &storage);
    let sequence = make_deposit(&workspace);
    wait_for_checkpoint(&workspace);
    workspace.assert_error(command, "has no history file");
    move_history_files(&storage, &archive);
    workspace.run_command(&format!("archive --output archive --until-sequence {sequence}"));

    move_history_files(&archive, &storage);
    workspace.run_command("archive --detach");
    wait_for_checkpoint(&workspace);
    workspace.run_command(command);
    wait_for_archivers(&workspace, 1);
}

#[test]
fn new_archive_warns_of_an_earlier_one_only_while_that_is_attached() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let start_archive = |name: &str| {
        let command = format!("archive --output {name} --until-sequence 0");
        String::from_utf8(workspace.create_command(&command).output().unwrap().stderr).unwrap()
    };
    start_archive("first");
    let id = wait_for_archivers(&workspace, 1)[0]["id"].as_str().unwrap().to_owned();
    wait_for_checkpoint(&workspace);
    assert!(start_archive("second").contains(&id));
    // Checkpoints follow each other by a second, so the next one usually precedes the detachment.
    wait_for_checkpoint(&workspace);
    workspace.run_command(&format!("archive --detach {id}"));
    workspace
        .wait_for_status("the detachment", |status| !status["replicas"].to_string().contains(&id));
    assert!(!start_archive("third").contains(&id));
}

/// Waits until every replica has a stable checkpoint after a new request.
fn wait_for_checkpoint(workspace: &Workspace) {
    let sequence = make_deposit(workspace);
    workspace.wait_for_status("a stable checkpoint", |status| {
        let get_stable = |index: usize| &status["replicas"][index]["status"]["stable_sequence"];
        (0..4).all(|index| get_stable(index).as_u64() >= Some(sequence))
    });
}

#[test]
fn archive_keeps_what_later_requests_need_if_its_files_are_deleted_by_age() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    workspace.run_command("archive --output archive --until-sequence 0");
    let archive_deposit = || {
        let sequence = make_deposit(&workspace);
        workspace.run_command(&format!("archive --output archive --until-sequence {sequence}"));
    };
    let upload_dataset = |contents: &str| {
        std::fs::write(workspace.get_path("rates.bin"), contents).unwrap();
        workspace.run_command("dataset upload rates rates.bin");
        archive_deposit();
    };
    let run_find = |arguments: &str| {
        let mut find = Command::new("find");
        find.arg(workspace.get_path("archive")).args(["-type", "f"]).args(arguments.split(' '));
        assert!(find.status().unwrap().success());
    };
    ["first", "second"].into_iter().for_each(upload_dataset);
    run_find("-exec touch -d 2020-01-01 {} +");
    upload_dataset("first");
    run_find("-mtime +1 -delete");
    assert!(workspace.get_path("archive/archiver.id").exists());
    std::fs::remove_file(workspace.get_path("archive/cluster.toml")).unwrap();
    archive_deposit();
    let datasets = workspace.get_path("archive/datasets").read_dir().unwrap();
    let contents = Vec::from_iter(datasets.map(|it| std::fs::read(it.unwrap().path()).unwrap()));
    assert_eq!(contents, [b"first"]);
}

fn list_dataset_files(workspace: &Workspace) -> Vec<std::path::PathBuf> {
    let directories = (0..4).flat_map(|index| {
        let process = selex_config::ProcessId::coordinator(selex_types::ReplicaId(index));
        workspace.get_directory().list_data_directories(process).unwrap()
    });
    let entries =
        directories.flat_map(|path| path.join("datasets").read_dir().into_iter().flatten());
    entries.map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn archive_that_needs_a_deleted_dataset_fails_and_is_not_attached() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    workspace.run_command("archive --output archive --until-sequence 0");
    workspace.run_command("archive --detach");
    for contents in ["first", "second"] {
        std::fs::write(workspace.get_path("rates.bin"), contents).unwrap();
        workspace.run_command("dataset upload rates rates.bin");
    }
    crate::common::wait_until("the deletion of the first version", || {
        list_dataset_files(&workspace)
            .iter()
            .all(|it| !it.to_string_lossy().contains("datasets/1-"))
    });
    let command = "archive --output archive --until-sequence 0 --timeout 5";
    workspace.assert_error(command, "no replica delivered the dataset");
    assert_eq!(workspace.get_status()["archivers"], Value::Array(Vec::new()));
}

/// Runs the archiver of `archive` under `host_name`, as in a container or on another host.
/// Returns whether it has succeeded.
fn archive_on_host(workspace: &Workspace, host_name: &str, until_sequence: u64) -> bool {
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--uts", "sh", "-c"]).current_dir(workspace.get_path(""));
    command.arg(format!(
        "hostname {host_name} && {PROGRAM} archive --cluster cluster --output archive --until-sequence {until_sequence}"
    ));
    command.status().unwrap().success()
}

/// Exchanges the files of two directories. The first keeps its path and its inode, as a block-level copy does.
fn exchange_files(workspace: &Workspace, names: [&str; 2]) {
    let [first, second] = names.map(|name| workspace.get_path(name));
    let between = workspace.get_path("between");
    std::fs::create_dir_all(&between).unwrap();
    for (source, target) in [(&first, &between), (&second, &first), (&between, &second)] {
        for entry in Vec::from_iter(source.read_dir().unwrap().map(Result::unwrap)) {
            std::fs::rename(entry.path(), target.join(entry.file_name())).unwrap();
        }
    }
}

#[test]
fn block_level_clone_on_another_host_gets_its_own_position() {
    check_block_level_clone(false);
}

#[test]
fn one_off_run_of_a_block_level_clone_fails_since_it_attaches_none() {
    check_block_level_clone(true);
}

fn check_block_level_clone(has_one_off_run: bool) {
    if !crate::containers::can_start_containers() {
        return;
    }
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    assert!(archive_on_host(&workspace, "first", 0));
    let id = wait_for_archivers(&workspace, 1)[0]["id"].take();
    let mut copy = Command::new("cp");
    copy.arg("-a").args(["archive", "clone"].map(|name| workspace.get_path(name)));
    assert!(copy.status().unwrap().success());
    let sequence = make_deposit(&workspace);
    assert!(archive_on_host(&workspace, "restarted", sequence));
    workspace.wait_for_status("the position", |status| {
        status["archivers"][0]["archived_sequence"].as_u64() >= Some(sequence)
    });
    assert_eq!(wait_for_archivers(&workspace, 1)[0]["id"], id);

    exchange_files(&workspace, ["archive", "clone"]);
    let sequence = make_deposit(&workspace);
    if has_one_off_run {
        assert!(!archive_on_host(&workspace, "second", sequence));
    }
    assert!(archive_on_host(&workspace, "second", 0));
    let archivers = wait_for_archivers(&workspace, 2);
    assert_eq!(archivers[0]["id"], id);
    assert!(archivers[0]["location"].as_str().unwrap().starts_with("restarted:"));
}

#[test]
fn interrupted_attachment_fails() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut replicas: Vec<_> = (0..4)
        .map(|index| workspace.start_process(&format!("replica --replica {index}")))
        .collect();
    workspace.wait_until_healthy();
    // The others offer a checkpoint, but cannot order the attachment.
    replicas.truncate(2);
    let mut command = workspace.create_command("archive --output archive --until-sequence 0");
    let mut archiver = ChildGuard(command.spawn().unwrap());
    let first_path = workspace.get_path(format!("archive/{:020}.history", 0));
    crate::common::wait_until("the archive's first file", || first_path.exists());
    kill_process(Pid::from_child(&archiver.0), Signal::TERM).unwrap();
    assert_eq!(archiver.0.wait().unwrap().code(), Some(1));
}

#[test]
fn restored_cluster_has_no_archiver() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    drop(start_archiver(&workspace));
    workspace.run_command("backup --output backup");
    drop(cluster);
    destroy_replicas(&workspace);
    workspace.run_command(
        "restore --backup backup --source-cluster source --replicas 4 --accept-loss-after 0",
    );
    let _cluster = workspace.start_cluster();
    workspace.wait_until_healthy();
    let status = workspace.get_status();
    assert_eq!(
        (&status["archivers"], &status["has_archiver"]),
        (&Value::Array(vec![]), &false.into())
    );
}

#[test]
fn archive_and_backup_refuse_to_share_a_directory() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    workspace.run_command("backup --output backup");
    workspace.assert_error("archive --output backup --until-sequence 0", "it has a backup");
    // Release 0.5 has allowed it.
    std::fs::write(workspace.get_path(format!("backup/{:020}.history", 1)), "").unwrap();
    workspace.assert_error("backup --output backup --update", "it also has an archive");
}

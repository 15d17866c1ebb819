//! Commands that are repeated, interrupted or concurrent complete their work or refuse it.

use std::fs;
use std::process::Stdio;

use rustix::fs::{CWD, FileType, Mode, mknodat};
use rustix::process::{Pid, Signal, kill_process};
use selex_config::{ClientKey, ClusterDirectory};
use selex_types::{ReplicaId, WorkerId};

use crate::backup::complete_archive;
use crate::common::{ChildGuard, Workspace, wait_until};

fn count_workers(workspace: &Workspace) -> usize {
    workspace.get_directory().load_replica(ReplicaId(1)).unwrap().workers.len()
}

#[test]
fn concurrent_commands_add_all_their_workers() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let start_command = |port| {
        let arguments = format!("add-worker --replica 1 --address 127.0.0.1:{port}");
        ChildGuard(workspace.create_command(&arguments).stdout(Stdio::null()).spawn().unwrap())
    };
    let mut commands: Vec<_> = (7500..7516).map(start_command).collect();
    assert!(commands.iter_mut().all(|command| command.0.wait().unwrap().success()));
    assert_eq!(count_workers(&workspace), 16);
}

#[test]
fn repeated_command_adds_no_second_worker_with_the_address() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let arguments = "add-worker --replica 1 --address 127.0.0.1:7600";
    workspace.run_command(arguments);
    workspace.assert_error(arguments, "worker 1 already has the address");
    assert_eq!(count_workers(&workspace), 1);
}

#[test]
fn added_worker_gets_the_defaults_of_the_host_list() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let host_list = "replicas = []\n[defaults]\nlisten_host = '127.0.0.2'\n\
                     data_directory = '/var/lib/selex'\ncache_bytes = 2000000";
    fs::write(workspace.get_path("hosts.toml"), host_list).unwrap();
    workspace.run_command("add-worker --replica 1 --address 127.0.0.1:7600 --hosts hosts.toml");
    let settings = workspace.get_directory().load_worker(ReplicaId(1), WorkerId(1)).unwrap();
    assert_eq!(settings.listen_address.as_deref(), Some("127.0.0.2:7600"));
    assert_eq!(settings.data_directory.to_str(), Some("/var/lib/selex/replica-1-worker-1"));
    assert_eq!(settings.cache_bytes, 2_000_000);
}

#[test]
fn repeated_key_generation_reports_the_public_key_of_the_existing_file() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    workspace.run_command("keygen firm.key --client 5000");
    let key = ClientKey::load(&workspace.get_path("firm.key")).unwrap().key.public_key();
    for arguments in ["keygen firm.key --client 5000", "client add 5000 --new-key-file firm.key"] {
        workspace.assert_error(arguments, &format!("--public-key {key}"));
    }
}

#[test]
fn archive_fails_if_the_file_with_the_last_requested_record_is_missing() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    drop(crate::backup::start_unattached_archiver(&workspace));
    (0..3).for_each(|_| complete_archive(&workspace));
    let arguments = "archive --output archive --until-sequence 2";
    workspace.run_command(arguments);
    fs::remove_file(workspace.get_path(format!("archive/{:020}.history", 2))).unwrap();
    assert!(!workspace.create_command(arguments).output().unwrap().status.success());
}

#[test]
fn replacement_completes_its_output_if_the_cluster_file_cannot_be_replaced() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    workspace.wait_until_healthy();
    // Without replica 0 and 1, nothing is ordered until the test has changed the directory.
    [0, 1].into_iter().for_each(|replica| cluster.pause(ReplicaId(replica)).unwrap());
    let copy = ClusterDirectory::new(workspace.get_path("copy"));
    copy.save_cluster(&workspace.get_directory().load_cluster().unwrap()).unwrap();
    let mut command = workspace.create_command(
        "replace --cluster copy --key-file cluster/clients/administrator.key --replica 3 \
         --output new --force",
    );
    let mut command = ChildGuard(command.spawn().unwrap());
    wait_until("the new key", || workspace.get_path("new/member.toml").exists());
    // Unlike a file mode, a directory at the path also fails the write for root.
    fs::remove_file(copy.get_cluster_path()).unwrap();
    fs::create_dir(copy.get_cluster_path()).unwrap();
    [0, 1].into_iter().for_each(|replica| cluster.resume(ReplicaId(replica)).unwrap());
    assert!(command.0.wait().unwrap().success());
    let output = ClusterDirectory::new(workspace.get_path("new"));
    assert_eq!(output.load_cluster().unwrap().membership.epoch, 1);
}

#[test]
fn second_up_does_not_report_the_readiness_of_the_first() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let mut up = workspace.create_command("up");
    // The second command's processes fail on their addresses, which takes longer than a probe.
    for _ in 0..10 {
        let output = up.output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        assert!(!output.status.success() && !text.contains("is ready"), "{text}");
    }
}

#[test]
fn interrupted_restore_removes_its_scratch_directory() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    workspace.run_command("archive --output archive --until-sequence 0");
    workspace.run_command("backup --output backup");
    (0..3).for_each(|_| complete_archive(&workspace));
    // The replay blocks when it opens the last file.
    let paths =
        fs::read_dir(workspace.get_path("archive")).unwrap().map(|entry| entry.unwrap().path());
    let last_path =
        paths.filter(|path| path.extension().is_some_and(|name| name == "history")).max().unwrap();
    fs::remove_file(&last_path).unwrap();
    mknodat(CWD, &last_path, FileType::Fifo, Mode::RWXU, 0).unwrap();
    let has_scratch_directory = || {
        let mut entries = fs::read_dir(workspace.get_path("")).unwrap();
        entries.any(|entry| {
            entry.unwrap().file_name().as_encoded_bytes().starts_with(b"selex-replay-")
        })
    };
    let arguments = "restore --backup backup --archive archive --cluster restored \
                     --replicas 4 --accept-loss-after 0 --skip-origin-check --allow-running-source";
    let mut restore = ChildGuard(workspace.create_command(arguments).spawn().unwrap());
    wait_until("the scratch directory", has_scratch_directory);
    kill_process(Pid::from_child(&restore.0), Signal::INT).unwrap();
    assert!(!restore.0.wait().unwrap().success());
    assert!(!has_scratch_directory());
}

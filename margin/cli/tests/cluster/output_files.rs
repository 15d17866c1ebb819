//! The files and directories that commands write: on FIFOs, on volumes, on NFS, and for another user.

use std::fs::{self, File};
use std::os::unix::fs::{FileTypeExt, MetadataExt, chown, symlink};
use std::path::Path;
use std::process::Command;

use rustix::fs::{CWD, FileType, Mode, OFlags, mknodat};

use crate::common::{ChildGuard, PROGRAM, Workspace, wait_until};

const SERVICE_USER_ID: u32 = 65534;
const CONVERSION: &str = "convert-arrays arrays.csv --output";

fn create_workspace() -> Workspace {
    let workspace = Workspace::with_cluster("--replicas 4");
    let arrays = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/options/risk_arrays.csv");
    fs::copy(arrays, workspace.get_path("arrays.csv")).unwrap();
    workspace
}

fn assert_owner(path: &Path) {
    assert_eq!(path.metadata().unwrap().uid(), SERVICE_USER_ID, "{}", path.display());
    for entry in path.read_dir().into_iter().flatten() {
        assert_owner(&entry.unwrap().path());
    }
}

#[test]
fn output_does_not_replace_a_key_file() {
    let workspace = create_workspace();
    let name = "cluster/clients/administrator.key";
    let expected = fs::read(workspace.get_path(name)).unwrap();
    workspace.assert_error(&format!("{CONVERSION} {name}"), "is a key file");
    assert_eq!(fs::read(workspace.get_path(name)).unwrap(), expected);
}

#[test]
fn fifo_and_standard_output_receive_exactly_the_bytes_of_an_output() {
    let workspace = create_workspace();
    workspace.run_command(&format!("{CONVERSION} arrays.bin"));
    let expected = fs::read(workspace.get_path("arrays.bin")).unwrap();
    let fifo = workspace.get_path("fifo");
    mknodat(CWD, &fifo, FileType::Fifo, Mode::RUSR | Mode::WUSR, 0).unwrap();
    let reader = rustix::fs::open(&fifo, OFlags::RDONLY | OFlags::NONBLOCK, Mode::empty()).unwrap();
    workspace.run_command(&format!("{CONVERSION} fifo"));
    assert!(fifo.metadata().unwrap().file_type().is_fifo());
    let mut buffer = vec![0; 2 * expected.len()];
    let byte_count = rustix::io::read(reader, &mut buffer).unwrap();
    assert_eq!(buffer[..byte_count], expected);

    symlink("/proc/self/fd/1", workspace.get_path("stdout")).unwrap();
    let mut command = workspace.create_command(&format!("{CONVERSION} stdout"));
    assert_eq!(command.output().unwrap().stdout, expected);
    let redirected_path = workspace.get_path("redirected");
    assert!(command.stdout(File::create(&redirected_path).unwrap()).status().unwrap().success());
    assert_eq!(fs::read(&redirected_path).unwrap(), expected);
    let appended = File::options().append(true).open(&redirected_path).unwrap();
    assert!(command.stdout(appended).status().unwrap().success());
    assert_eq!(fs::read(redirected_path).unwrap(), expected.repeat(2));
}

#[test]
fn prepared_directory_keeps_its_owner() {
    let workspace = Workspace::new();
    let directory = workspace.get_path("cluster");
    fs::create_dir(&directory).unwrap();
    if chown(&directory, Some(SERVICE_USER_ID), None).is_err() {
        return eprintln!("skipped: only root can change a file's owner");
    }
    workspace.run_command("init --replicas 4");
    assert_owner(&directory);
}

#[test]
fn all_that_root_writes_belongs_to_the_owner_of_the_directory() {
    let workspace = create_workspace();
    let directory = workspace.get_path("service");
    fs::create_dir(&directory).unwrap();
    if chown(&directory, Some(SERVICE_USER_ID), None).is_err() {
        return eprintln!("skipped: only root can change a file's owner");
    }
    let cluster = workspace.start_cluster();
    let sequence = &workspace.call_operation("get_margin 0")["sequence"];
    workspace.run_command(&format!("proof fetch {sequence} --timeout 60 --output service/proof"));
    workspace.run_command(&format!("{CONVERSION} service/arrays.bin"));
    workspace.run_command("export --output service/new/export");
    workspace.run_command("backup --output service/backup");
    drop(cluster);
    workspace.run_command(&format!(
        "restore --backup service/backup --cluster service/restored --replicas 4 \
         --accept-loss-after {sequence} --source-cluster cluster"
    ));
    assert_owner(&directory);
}

#[test]
fn volume_with_only_lost_and_found_receives_each_kind_of_directory() {
    let workspace = create_workspace();
    for volume in ["export", "backup", "restored", "imported"] {
        fs::create_dir_all(workspace.get_path(volume).join("lost+found")).unwrap();
    }
    let cluster = workspace.start_cluster();
    workspace.run_command("export --output export");
    workspace.run_command("backup --output backup");
    workspace.run_command("backup --output backup --update --verify");
    drop(cluster);
    let restore = "restore --backup backup --cluster restored --replicas 4 --accept-loss-after 0 --skip-origin-check";
    workspace.run_command(restore);
    workspace.assert_error(restore, "is not an empty directory");
    workspace.run_command("init --replicas 4 --import export --cluster imported");
    for volume in ["restored", "imported"].map(|name| workspace.get_path(name)) {
        assert!(volume.join("cluster.toml").exists() && volume.join("lost+found").exists());
        assert!(!volume.join("selex-partial").exists());
    }
    // An interrupted export lacks this file.
    fs::remove_file(workspace.get_path("export/prices.csv")).unwrap();
    workspace.assert_error("init --replicas 4 --import export --cluster other", "prices.csv");
}

#[test]
fn output_directory_and_output_file_may_be_mount_points() {
    let workspace = create_workspace();
    let script = format!(
        "mkdir volume && mount -t tmpfs tmpfs volume && touch source target && \
         mount --bind source target && echo mounted && \"$0\" {CONVERSION} target && test -s source && \
         \"$0\" init --replicas 4 --cluster volume && test -f volume/cluster.toml"
    );
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", &script, PROGRAM]);
    let output = command.current_dir(workspace.get_path("")).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    if !output.stdout.starts_with(b"mounted") {
        return eprintln!("skipped: cannot mount a file system: {message}");
    }
    assert!(output.status.success(), "{message}");
}

#[test]
fn client_on_nfs_stores_a_new_membership() {
    let workspace = create_workspace();
    let library = crate::clocks::build_library(&workspace, "nfs_locks");
    let client_directory = workspace.get_path("client");
    fs::create_dir(&client_directory).unwrap();
    fs::copy(workspace.get_path("cluster/cluster.toml"), client_directory.join("cluster.toml"))
        .unwrap();
    let _cluster = workspace.start_cluster();
    workspace.wait_until_healthy();
    let mut command = workspace.create_command("dashboard --cluster client --listen 127.0.0.1:0");
    let _client = ChildGuard(command.env("LD_PRELOAD", library).spawn().unwrap());
    workspace.run_command("replace --replica 3 --output new");
    wait_until("the stored membership", || client_directory.join("membership.toml").exists());
}

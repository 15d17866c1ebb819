//! Processes in containers and under service users.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::process::Command;

use rustix::process::{Pid, Signal, geteuid, kill_process};

use crate::common::{ChildGuard, PROGRAM, Workspace, wait_until};

const SERVICE_USER_ID: u32 = 65534;

/// Starts `selex` as PID 1 of a namespace in which the directory `cluster` is read-only.
fn start_container(workspace: &Workspace, arguments: &str) -> ChildGuard {
    let script = format!("mount -o bind,ro cluster cluster && exec \"$0\" {arguments}");
    let mut command = Command::new("unshare");
    command.current_dir(workspace.get_path("")).env("SELEX_CLUSTER", "cluster");
    command.args(["--map-root-user", "--pid", "--mount-proc", "--kill-child"]);
    ChildGuard(command.args(["sh", "-c", &script, PROGRAM]).spawn().unwrap())
}

pub fn can_start_containers() -> bool {
    let arguments = ["--map-root-user", "--pid", "--mount-proc", "--fork", "true"];
    let is_permitted = Command::new("unshare").args(arguments).status().unwrap().success();
    if !is_permitted {
        eprintln!("skipped: this user cannot create namespaces");
    }
    is_permitted
}

fn start_replica(workspace: &Workspace, replica: u8) -> ChildGuard {
    let flags = format!("--replica {replica} --data-directory data-{replica} --core-count 1");
    start_container(workspace, &format!("replica {flags}"))
}

fn start_replicas(workspace: &Workspace) -> [ChildGuard; 4] {
    let replicas = [0, 1, 2, 3].map(|replica| {
        let source = workspace.get_path(format!("cluster/replica-{replica}/data"));
        fs::rename(source, workspace.get_path(format!("data-{replica}"))).unwrap();
        start_replica(workspace, replica)
    });
    workspace.wait_until_healthy();
    replicas
}

fn wait_for_exit(container: &mut ChildGuard) -> Option<i32> {
    wait_until("the container to exit", || container.0.try_wait().unwrap().is_some());
    container.0.wait().unwrap().code()
}

#[test]
fn replicas_with_a_read_only_configuration_store_a_new_membership() {
    if !can_start_containers() {
        return;
    }
    let workspace = Workspace::with_cluster("--replicas 4");
    let original_cluster = workspace.get_directory().load_cluster().unwrap();
    let mut replicas = start_replicas(&workspace);
    workspace.run_command("replace --replica 3 --output new");
    workspace.call_operation("get_margin 0");
    assert!(replicas[..3].iter_mut().all(|replica| replica.0.try_wait().unwrap().is_none()));

    // Only its data directory tells the replaced replica of the new epoch.
    wait_until("the stored membership", || workspace.get_path("data-3/membership.toml").exists());
    drop(replicas);
    workspace.get_directory().save_cluster(&original_cluster).unwrap();
    let arguments = "replica --replica 3 --data-directory data-3";
    workspace.assert_error(arguments, "is not the key of replica 3 in epoch 1");
}

#[test]
fn pid_1_exits_on_a_signal_and_reports_the_exit_status() {
    if !can_start_containers() {
        return;
    }
    let workspace = Workspace::with_cluster("--replicas 4");
    let signals = [Signal::TERM, Signal::INT, Signal::HUP];
    for (mut container, signal) in start_replicas(&workspace).into_iter().zip(signals) {
        let children = format!("/proc/{0}/task/{0}/children", container.0.id());
        let pid = fs::read_to_string(children).unwrap().trim().parse().unwrap();
        kill_process(Pid::from_raw(pid).unwrap(), signal).unwrap();
        assert_eq!(wait_for_exit(&mut container), Some(128 + signal.as_raw()));
    }
    assert_eq!(wait_for_exit(&mut start_container(&workspace, "--version")), Some(0));
    assert_eq!(wait_for_exit(&mut start_container(&workspace, "--unknown-flag")), Some(2));
}

fn assert_service_owner(path: &Path) {
    let metadata = path.metadata().unwrap();
    assert_eq!([metadata.uid(), metadata.gid()], [SERVICE_USER_ID; 2], "{}", path.display());
    for entry in fs::read_dir(path).into_iter().flatten() {
        assert_service_owner(&entry.unwrap().path());
    }
}

/// Returns a workspace whose cluster directory belongs to the service user.
fn create_service_workspace() -> Option<Workspace> {
    if !geteuid().is_root() {
        eprintln!("skipped: only root can change a file's owner");
        return None;
    }
    let workspace = Workspace::with_cluster("--replicas 4");
    let directory = workspace.get_path("cluster");
    let owner = format!("{SERVICE_USER_ID}:{SERVICE_USER_ID}");
    assert!(Command::new("chown").args(["-R", &owner]).arg(&directory).status().unwrap().success());
    Some(workspace)
}

#[test]
fn configuration_that_root_changes_stays_readable_by_the_service_user() {
    let Some(workspace) = create_service_workspace() else { return };
    let directory = workspace.get_path("cluster");
    let settings_path = directory.join("replica-0/replica.toml");
    fs::set_permissions(&settings_path, Permissions::from_mode(0o640)).unwrap();
    workspace.run_command("add-worker --replica 0");
    assert_service_owner(&directory);
    assert_eq!(settings_path.metadata().unwrap().mode() & 0o777, 0o640);
}

#[test]
fn data_that_root_writes_stays_usable_by_the_service_user() {
    let Some(workspace) = create_service_workspace() else { return };
    fs::remove_dir_all(workspace.get_path("cluster/replica-3/data")).unwrap();
    workspace.run_command("migrate");
    let cluster = workspace.start_cluster();
    workspace.call_operation("adjust_collateral 0 --amount 1");
    workspace.run_command("archive --output cluster/archive --until-sequence 0");
    drop(cluster);
    assert_service_owner(&workspace.get_path("cluster"));
}

/// The expected failure of owner-1. `should_panic` would fail where the test is skipped.
#[test]
fn killed_root_process_leaves_a_file_that_the_service_user_does_not_own() {
    let Some(workspace) = create_service_workspace() else { return };
    let (library, directory) =
        (crate::clocks::build_library(&workspace, "kill_at_chown"), workspace.get_path("cluster"));
    assert_service_owner(&directory);
    let mut command = workspace.create_command("add-worker --replica 0");
    assert_eq!(command.env("LD_PRELOAD", library).output().unwrap().status.code(), None);
    assert!(std::panic::catch_unwind(|| assert_service_owner(&directory)).is_err());
}

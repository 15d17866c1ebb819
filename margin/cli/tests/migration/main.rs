//! Data that a released version wrote opens whole. The scripts beside this file describe the data.

#[path = "../common/mod.rs"]
mod common;
mod earlier_keys;
mod owner_index;
mod release_0_1;
mod release_0_2;
mod release_0_3;
mod release_0_4;
mod release_0_5;
mod rounds;

use std::fs::File;
use std::process::Command;

use common::Workspace;
use serde_json::Value;

/// Another test may be running its copy of the source cluster.
const RESTORE: &str = "restore --replicas 4 --accept-loss-after 0 --allow-running-source";
const IMPORT: &str = "init --replicas 4 --discard idempotency-keys,reservations --import";

fn unpack_fixture(release: &str) -> Workspace {
    let workspace = Workspace::new();
    let path = format!("{}/tests/migration/release-{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let status =
        Command::new("tar").args(["-xzf", &path, "-C"]).arg(workspace.get_path("")).status();
    assert!(status.unwrap().success());
    workspace
}

/// Renames the fixture's cluster directory to `old`, so that a command can create a new cluster.
fn unpack_without_cluster(release: &str) -> Workspace {
    let workspace = unpack_fixture(release);
    std::fs::rename(workspace.get_path("cluster"), workspace.get_path("old")).unwrap();
    workspace
}

/// The members' addresses are replicated state, so only one copy of the cluster can run at a time.
fn lock_addresses(release: &str) -> File {
    let file =
        File::create(std::env::temp_dir().join(format!("selex-migration-{release}.lock"))).unwrap();
    file.lock().unwrap();
    file
}

fn read_old_reply(workspace: &Workspace, name: &str) -> Value {
    let path = workspace.get_path(format!("replies/{name}.json"));
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

fn assert_audit_counts(workspace: &Workspace, verified_count: u64, executed_count: u64) {
    let output =
        workspace.run_command("audit --archive archive --backup backup --source-cluster cluster");
    assert!(output.contains(&format!("Verified {verified_count} requests")), "{output}");
    assert!(output.contains(&format!("Executed {executed_count} requests")), "{output}");
}

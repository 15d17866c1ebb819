//! Replicas whose system clocks are wrong.

use std::path::PathBuf;
use std::process::{Command, Stdio};

use crate::common::{ChildGuard, Workspace};

pub fn build_clock_library(workspace: &Workspace) -> PathBuf {
    build_library(workspace, "clock_step")
}

/// Compiles `NAME.c`, and returns the path for `LD_PRELOAD`.
pub fn build_library(workspace: &Workspace, name: &str) -> PathBuf {
    let source = &format!("{}/tests/cluster/{name}.c", env!("CARGO_MANIFEST_DIR"));
    let library = workspace.get_path(format!("{name}.so"));
    let status = Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
    assert!(status.unwrap().success());
    library
}

#[test]
fn start_of_all_replicas_with_clocks_ahead_expires_no_key() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let library = build_clock_library(&workspace);
    let start_replica = |replica| {
        let arguments = format!("replica --replica {replica} --core-count 1");
        let mut command = workspace.create_command(&arguments);
        ChildGuard(command.env("LD_PRELOAD", &library).stderr(Stdio::null()).spawn().unwrap())
    };
    let start_and_deposit = || {
        let _processes = [0, 1, 2, 3].map(start_replica);
        workspace.wait_until_healthy();
        let deposit = "adjust_collateral 50 --amount 7 --idempotency-key deposit-17";
        (workspace.call_operation(deposit), workspace.call_operation("get_margin 50"))
    };
    let (first_reply, before) = start_and_deposit();
    std::fs::write(workspace.get_path("stepped"), "").unwrap();
    let (second_reply, after) = start_and_deposit();
    let [start_us, end_us] = [&before, &after].map(|reply| reply["time"].as_u64().unwrap());
    assert!(end_us - start_us > 29 * 3_600_000_000, "block time did not follow the clocks");
    assert_eq!(after["margin"]["collateral"], before["margin"]["collateral"]);
    assert_eq!(second_reply, first_reply);
}

//! Processes that can create no further thread.

use std::process::Stdio;

use crate::clocks::build_library;
use crate::common::{ChildGuard, Workspace};

#[test]
fn replicas_store_their_first_dataset_without_a_new_thread() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let (library, limit_path) =
        (build_library(&workspace, "thread_limit"), workspace.get_path("limit"));
    let _processes = [0, 1, 2, 3].map(|replica| {
        let mut command =
            workspace.create_command(&format!("replica --replica {replica} --core-count 1"));
        command.env("LD_PRELOAD", &library).env("THREAD_LIMIT_FILE", &limit_path);
        ChildGuard(command.stderr(Stdio::null()).spawn().unwrap())
    });
    workspace.wait_until_healthy();
    std::fs::write(&limit_path, "").unwrap();
    std::fs::write(workspace.get_path("rates"), "1").unwrap();
    workspace.run_command("dataset upload rates rates");
    workspace.wait_until_healthy();
}

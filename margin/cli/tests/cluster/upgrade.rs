//! Revisions that this build lacks. `benchmarks/rolling_upgrade.py` runs two builds.

use selex_config::ProcessId;
use selex_types::{ReplicaId, Revision, WorkerId};

use crate::common::Workspace;

const NEWEST: u8 = Revision::NEWEST as u8;

#[test]
fn versions_are_shown_and_only_an_implemented_revision_is_activated() {
    let workspace = Workspace::with_cluster("--replicas 4 --workers 1");
    let _cluster = workspace.start_cluster();
    workspace.wait_until_healthy();
    let text = workspace.run_command("upgrade show");
    assert_eq!(text.matches("worker 1").count(), 4, "{text}");
    let summary = format!("Revision {NEWEST} is in force. The oldest connected client has wire");
    assert!(text.contains(&summary) && workspace.run_command("status").contains(&summary));

    let command = format!("upgrade activate {} --force", NEWEST + 1);
    workspace.assert_error(&command, "replica 3 needs an upgrade");
    workspace
        .assert_error(&format!("upgrade activate {}", NEWEST - 1), "cannot read what it wrote");
    let text = workspace.run_command(&format!("upgrade activate {NEWEST}"));
    assert!(text.contains("already in force"), "{text}");
}

#[test]
fn data_of_a_later_revision_is_refused() {
    let workspace = Workspace::with_cluster("--replicas 4 --workers 1");
    let (directory, replica) = (workspace.get_directory(), ReplicaId(0));
    let worker = ProcessId::worker(replica, WorkerId(1));
    let expected = format!("revision {} is in force, and this build", NEWEST + 1);
    for (process, arguments) in [
        (ProcessId::coordinator(replica), "replica --replica 0"),
        (worker, "worker --replica 0 --worker 1"),
    ] {
        let path = directory.resolve_path(process, "data/revision".as_ref());
        std::fs::write(&path, format!("{}\n", NEWEST + 1)).unwrap();
        workspace.assert_error(arguments, &expected);
        workspace.assert_error("migrate", &expected);
        std::fs::remove_file(path).unwrap();
    }
}

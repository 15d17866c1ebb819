//! Commands that would undo accepted requests, or trust unverified files, refuse by default.

use std::fs;

use selex_types::ReplicaId;

use crate::backup::{complete_archive, destroy_replicas};
use crate::common::Workspace;

const RESTORE: &str = "restore --backup backup --replicas 4";

/// Returns a cluster that has stopped at request 4. Its backup ends at request 1, and its archive
/// at request 3, before a revocation.
fn create_outdated_copies() -> Workspace {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    drop(crate::backup::start_unattached_archiver(&workspace));
    workspace.run_command("backup --output backup");
    complete_archive(&workspace);
    complete_archive(&workspace);
    workspace.run_command("client revoke 100");
    drop(cluster);
    destroy_replicas(&workspace);
    workspace
}

#[track_caller]
fn assert_refused(workspace: &Workspace, command: &str, expected_message: &str) {
    workspace.assert_error(command, expected_message);
    assert!(!workspace.get_path("cluster").exists(), "{command}");
}

#[test]
fn restore_needs_the_sequence_after_which_requests_may_be_lost() {
    let workspace = create_outdated_copies();
    let restore = format!("{RESTORE} --source-cluster source");
    for (flags, expected_message) in [
        ("", "the backup ends at request 1 ("),
        ("--accept-loss-after 2", "pass --accept-loss-after 1"),
        ("--archive archive", "the archive ends at request 3 ("),
        ("--archive archive --accept-loss-after 4", "pass --accept-loss-after 3"),
        // It would keep the later revocations, but the archive lacks one.
        ("--archive archive --until-sequence 2", "pass --accept-loss-after 3"),
    ] {
        assert_refused(&workspace, &format!("{restore} {flags}"), expected_message);
    }
    for (index, (flags, sequence)) in [
        ("--accept-loss-after 1", 1),
        ("--archive archive --accept-loss-after 1", 3),
        ("--archive archive --accept-loss-after 3", 3),
        ("--archive archive --until-sequence 2 --accept-loss-after 3", 2),
        ("--archive archive --until-sequence 2 --omit-later-access-changes", 2),
    ]
    .into_iter()
    .enumerate()
    {
        let output = workspace.run_command(&format!("{restore} {flags} --cluster new-{index}"));
        assert!(output.contains(&format!("at position {}@", sequence + 1)), "{flags}: {output}");
    }

    fs::write(workspace.get_path(format!("archive/{:020}.history", 3)), "damaged").unwrap();
    let command = format!("{restore} --archive archive --until-sequence 2 --accept-loss-after 3");
    assert_refused(&workspace, &command, "after request 2 is unreadable");
}

#[test]
fn restore_reports_a_backup_after_the_archive_before_it_asks_to_accept_a_loss() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    workspace.run_command("archive --output archive --until-sequence 0");
    complete_archive(&workspace);
    workspace.run_command("backup --output backup");
    drop(cluster);
    destroy_replicas(&workspace);
    let command = format!("{RESTORE} --source-cluster source --archive archive");
    assert_refused(&workspace, &command, "use a backup that was taken while the archive ran");
}

#[test]
fn restore_is_refused_while_a_replica_of_its_source_runs() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    workspace.run_command("backup --output backup");
    let restore = format!("{RESTORE} --cluster new");
    workspace.assert_error(&format!("{restore} --source-cluster cluster"), "answer: 0, 1, 2, 3)");
    (0..3).for_each(|replica| cluster.kill(ReplicaId(replica)).unwrap());
    let restore = format!("{restore} --skip-origin-check --accept-loss-after 1");
    workspace.assert_error(&restore, "answer: 3)");
    assert!(!workspace.get_path("new").exists());
    workspace.run_command(&format!("{restore} --allow-running-source"));
}

#[test]
fn backup_and_archive_are_read_only_with_a_verified_origin_or_the_flag_that_skips_it() {
    let workspace = create_outdated_copies();
    assert_refused(&workspace, RESTORE, "origin of backup cannot be verified");
    for flags in ["--source-cluster backup", "--source-cluster backup --archive archive"] {
        assert_refused(&workspace, &format!("{RESTORE} {flags}"), "cannot be verified");
    }
    workspace.run_command("init --replicas 4");
    workspace.assert_error("audit --archive archive", "the cluster that wrote it");
    // The archive is now a forgery of that cluster's.
    let [trusted, own] =
        ["cluster", "archive"].map(|name| workspace.get_path(name).join("cluster.toml"));
    fs::copy(trusted, &own).unwrap();
    for command in ["audit --archive archive", "history --archive archive"] {
        workspace.assert_error(command, "0 votes of the certificate are signed by members");
    }
    fs::copy(workspace.get_path("source/cluster.toml"), own).unwrap();
    for command in ["audit --archive archive", "history --archive archive"] {
        let output =
            workspace.create_command(command).env_remove("SELEX_CLUSTER").output().unwrap();
        assert!(
            String::from_utf8_lossy(&output.stderr).contains("cannot be verified"),
            "{output:?}"
        );
        workspace
            .assert_error(&format!("{command} --source-cluster archive"), "cannot be verified");
        workspace.run_command(&format!("{command} --source-cluster source"));
        workspace.run_command(&format!("{command} --skip-origin-check"));
    }
}

#[test]
fn export_is_imported_only_if_each_omission_is_named() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let import_export = |name: &str| {
        workspace.run_command(&format!("export --output {name}"));
        format!("init --replicas 4 --cluster {name}-cluster --import {name}")
    };
    let reserve_margin = "reserve_margin 50 --instrument 0 --quantity 1 --duration-ms";
    workspace.call_operation(&format!("{reserve_margin} 1 --order-id 1"));
    workspace.run_command(&import_export("complete"));

    workspace.call_operation("adjust_collateral 50 --amount 7 --idempotency-key deposit");
    let import = import_export("keyed");
    workspace.assert_error(&import, "pass --discard idempotency-keys\n");
    assert!(!workspace.get_path("keyed-cluster").exists());
    workspace.run_command(&format!("{import} --discard idempotency-keys"));

    workspace.call_operation(&format!("{reserve_margin} 3600000 --order-id 2"));
    let import = import_export("reserved");
    workspace
        .assert_error(&format!("{import} --discard idempotency-keys"), "cluster's reservations");
    workspace.run_command(&format!("{import} --discard idempotency-keys,reservations"));
}

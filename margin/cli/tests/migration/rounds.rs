//! Checks of a fixture that has three rounds of operations. Its archive ends after round 2, and only
//! the agreement logs have round 3.

use selex_types::ReplicaId;
use serde_json::Value;

use crate::common::Workspace;
use crate::{
    IMPORT, RESTORE, assert_audit_counts, lock_addresses, read_old_reply, unpack_fixture,
    unpack_without_cluster,
};

fn read_old_sequence(workspace: &Workspace, name: &str) -> u64 {
    read_old_reply(workspace, name)["sequence"].as_u64().unwrap()
}

/// A later release may add fields to a reply.
#[track_caller]
fn assert_has_fields(actual: &Value, expected: &Value, path: &str) {
    match expected {
        Value::Object(fields) => fields.iter().for_each(|(name, expected)| {
            assert_has_fields(&actual[name], expected, &format!("{path}.{name}"));
        }),
        Value::Array(items) => {
            assert_eq!(actual.as_array().map(Vec::len), Some(items.len()), "{path}: {actual}");
            for (index, expected) in items.iter().enumerate() {
                assert_has_fields(&actual[index], expected, &format!("{path}[{index}]"));
            }
        }
        _ => assert_eq!(actual, expected, "{path}"),
    }
}

/// Compares the portfolios of `round`, which must be the last one. Reservations are left out, since
/// they expire.
pub fn assert_same_portfolios(workspace: &Workspace, round: u32) {
    // The release removed a cancelled trade's identifier from its lot, so only a table has it.
    for round in 1..=round {
        let reply = workspace.call_operation(&format!("get_trade B{round} --trade-id T-5"));
        let expected = read_old_reply(workspace, &format!("trade_{round}"));
        assert_has_fields(&reply["trade"], &expected["trade"], "trade");
    }
    for portfolio in ["A", "B", "C", "D", "E"] {
        let expected = read_old_reply(workspace, &format!("positions_{portfolio}_{round}"));
        let actual = workspace.call_operation(&format!("get_positions {portfolio}{round}"));
        for field in ["owner", "lots"] {
            assert_has_fields(&actual[field], &expected[field], &format!("{portfolio}.{field}"));
        }
        let expected = &read_old_reply(workspace, &format!("margin_{portfolio}_{round}"))["margin"];
        let actual = &workspace.call_operation(&format!("get_margin {portfolio}{round}"))["margin"];
        for field in ["collateral", "unrealized_profit", "pending_credit", "requirement"] {
            assert_eq!(actual[field], expected[field], "{portfolio}.{field}");
        }
    }
}

/// Repeats the keyed requests and a trade of `round`, and expects their first outcomes.
pub fn assert_repeats_have_no_effect(workspace: &Workspace, round: u32) {
    let call_with_key = |key: &str, arguments: &str| {
        let command = format!("call --json --timeout 60 --idempotency-key {key}-{round}");
        workspace.create_command(&format!("{command} {arguments}")).output().unwrap()
    };
    for (key, arguments) in [
        ("prices", format!("update_prices ES=60{round}0")),
        ("deposit", format!("adjust_collateral A{round} --amount 500.00")),
        ("rejection", format!("--as GSI adjust_collateral A{round} --amount -2000000.00")),
        ("opening", format!("--as NTC open_portfolio E{round}")),
    ] {
        let output = call_with_key(key, &arguments);
        let actual =
            serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
        assert_has_fields(
            &actual,
            &read_old_reply(workspace, &format!("keyed_{key}_{round}")),
            key,
        );
    }
    let other_payload = format!("adjust_collateral A{round} --amount 501.00");
    assert!(!call_with_key("deposit", &other_payload).status.success());
    let terms = "--trade-id T-5 --instrument ES --quantity 1 --price 9000";
    workspace.run_command("finish-upgrade");
    let output = call_with_key("new", &format!("clear_trade B{round} C{round} {terms}"));
    assert!(String::from_utf8_lossy(&output.stdout).contains("cancelled_trade"), "{output:?}");
}

/// Defines the tests of the fixture `$release`. The counts are those of [`check_archive`].
macro_rules! define_tests {
    ($release:expr, $verified_count:expr, $operation_count:expr, $executed_count:expr) => {
        #[test]
        fn stopped_cluster_continues_with_everything_that_it_accepted_and_exports_it() {
            $crate::rounds::check_stopped_cluster($release);
        }

        #[test]
        fn archive_is_audited_and_executed_again() {
            $crate::rounds::check_archive(
                $release,
                $verified_count,
                $operation_count,
                $executed_count,
            );
        }

        #[test]
        fn backup_is_restored_alone_and_with_the_archive() {
            $crate::rounds::check_backups($release);
        }

        #[test]
        fn export_is_imported_under_its_margin_model() {
            $crate::rounds::check_export($release);
        }
    };
}
pub(crate) use define_tests;

/// Both archives of `release` began without identities, and get theirs after the activation.
pub fn check_carried_over_archivers(release: &str) {
    let (workspace, _lock) = (unpack_fixture(release), lock_addresses(release));
    let _cluster = workspace.start_cluster();
    workspace.wait_until_healthy();
    let continue_archive = |archive: &str| {
        let sequence = &workspace.call_operation("get_market")["sequence"];
        workspace.run_command(&format!("archive --output {archive} --until-sequence {sequence}"));
    };
    continue_archive("archive");
    workspace.run_command("archive --output periodic-archive --until-sequence 0");
    workspace.run_command("upgrade activate 5");
    workspace
        .wait_for_status("the unnamed archiver", |it| it["unnamed_archived_sequence"].is_u64());
    ["archive", "first-archive"].into_iter().for_each(continue_archive);
    workspace.wait_for_status("two named archivers", |status| {
        status["unnamed_archived_sequence"].is_null() && status["archivers"][1].is_object()
    });
    workspace.run_command("archive --output periodic-archive --until-sequence 0");
    workspace.wait_for_status("a third archiver", |status| status["archivers"][2].is_object());
    workspace.run_command("audit --archive archive --backup backup");
}

pub fn check_stopped_cluster(release: &str) {
    let (workspace, _lock) = (unpack_fixture(release), lock_addresses(release));
    let output = workspace.run_command("migrate");
    let checkpoint = format!("at sequence {}\n", read_old_sequence(&workspace, "first_3"));
    assert_eq!(output.matches(&checkpoint).count(), 4, "{output}");

    let mut cluster = workspace.start_cluster();
    let last_sequence = read_old_sequence(&workspace, "positions_E_3");
    assert_eq!(workspace.call_operation("get_market")["sequence"], last_sequence + 1);
    (1..=3).for_each(|round| assert_repeats_have_no_effect(&workspace, round));
    assert_same_portfolios(&workspace, 3);
    workspace.assert_error("call --key-file firm-500.key open_portfolio 9", "unauthorized");
    workspace.wait_until_healthy();

    // The old history stores serve what an archive lacks, so both continue across the upgrade.
    let sequence = workspace.call_operation("get_market")["sequence"].as_u64().unwrap();
    for archive in ["first-archive", "archive"] {
        workspace.run_command(&format!("archive --output {archive} --until-sequence {sequence}"));
        let output = workspace.run_command(&format!("audit --archive {archive} --backup backup"));
        let request_count = sequence - read_old_sequence(&workspace, "first_0");
        assert!(output.contains(&format!("Verified {request_count} requests")), "{output}");
    }

    cluster.kill(ReplicaId(0)).unwrap();
    workspace.run_command("export --output new-export");
    drop(cluster);
    let cluster = workspace.start_cluster();
    assert_same_portfolios(&workspace, 3);
    drop(cluster);

    std::fs::rename(workspace.get_path("cluster"), workspace.get_path("old")).unwrap();
    workspace.run_command(&format!("{IMPORT} new-export"));
    let _cluster = workspace.start_cluster();
    assert_same_portfolios(&workspace, 3);
}

pub fn check_archive(
    release: &str,
    verified_count: u64,
    operation_count: u64,
    executed_count: u64,
) {
    let workspace = unpack_fixture(release);
    assert_audit_counts(&workspace, verified_count, executed_count);
    let history = workspace.run_command("history --archive archive");
    assert_eq!(
        history.lines().filter(|line| line.contains("\"operation\":")).count() as u64,
        operation_count,
        "{history}"
    );
}

pub fn check_backups(release: &str) {
    for source in ["--backup last-backup", "--backup backup --archive archive"] {
        let workspace = unpack_without_cluster(release);
        workspace.run_command(&format!("{RESTORE} {source} --source-cluster old"));
        let _cluster = workspace.start_cluster();
        assert_repeats_have_no_effect(&workspace, 2);
        assert_same_portfolios(&workspace, 2);
    }
}

pub fn check_export(release: &str) {
    let workspace = unpack_without_cluster(release);
    workspace
        .assert_error("init --import export --replicas 4", "omits the cluster's idempotency keys");
    workspace.run_command(&format!("{IMPORT} export"));
    let _cluster = workspace.start_cluster();
    assert_same_portfolios(&workspace, 2);
}

/// Checks the keys of portfolio G, which the fixtures have from release 0.3 on.
pub fn check_grown_table(release: &str, other_keys: &[(&str, &str, &str)]) {
    let workspace = unpack_without_cluster(release);
    workspace.run_command(&format!("{RESTORE} --backup last-backup --source-cluster old"));
    let _cluster = workspace.start_cluster();
    let first_new_sequence = workspace.call_operation("get_market")["sequence"].as_u64().unwrap();
    let keys = [("grown-1", "G", "1.00"), ("grown-7000", "G", "1.00")];
    for (key, portfolio, amount) in keys.iter().chain(other_keys) {
        let reply = workspace.call_operation(&format!(
            "--idempotency-key {key} adjust_collateral {portfolio} --amount {amount}"
        ));
        assert!(reply["sequence"].as_u64().unwrap() < first_new_sequence, "{key}: {reply}");
    }
    assert_eq!(workspace.call_operation("get_margin G")["margin"]["collateral"], "7000.00");
}

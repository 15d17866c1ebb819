//! The data that `create_release_0_3.sh` wrote.

use crate::{rounds, unpack_without_cluster};

const RELEASE: &str = "0.3";

#[test]
fn stopped_cluster_continues_with_everything_that_it_accepted_and_exports_it() {
    rounds::check_stopped_cluster(RELEASE);
}

#[test]
fn archive_is_audited_and_executed_again() {
    rounds::check_archive(RELEASE, 92, 89, 87);
}

#[test]
fn backup_is_restored_alone_and_with_the_archive() {
    rounds::check_backups(RELEASE);
}

#[test]
fn export_is_imported_under_its_margin_model() {
    rounds::check_export(RELEASE);
}

#[test]
fn keys_are_found_in_every_node_of_a_grown_table_and_for_each_portfolio_that_used_them() {
    let workspace = unpack_without_cluster(RELEASE);
    workspace.run_command("restore --backup last-backup --source-cluster old --replicas 4");
    let _cluster = workspace.start_cluster();
    let first_new_sequence = workspace.call_operation("get_market")["sequence"].as_u64().unwrap();
    for (key, portfolio, amount) in [
        ("grown-1", "G", "1.00"),
        ("grown-7000", "G", "1.00"),
        ("deposit-1", "A1", "500.00"),
        ("deposit-1", "B1", "500.00"),
    ] {
        let reply = workspace.call_operation(&format!(
            "--idempotency-key {key} adjust_collateral {portfolio} --amount {amount}"
        ));
        assert!(reply["sequence"].as_u64().unwrap() < first_new_sequence, "{key}: {reply}");
    }
    assert_eq!(workspace.call_operation("get_margin G")["margin"]["collateral"], "7000.00");
}

//! After an upgrade from a release before 0.4, a key that is not found has no effect until `finish-upgrade`.

use selex_client::{CallError, Client, ClientOptions, Uncertainty};
use selex_margin::Operation;
use selex_types::{IdempotencyKey, RequestOptions};
use serde_json::{Value, json};

use crate::common::gateway::Gateway;
use crate::common::{TIMEOUT, Workspace};
use crate::{RESTORE, lock_addresses, read_old_reply, unpack_fixture, unpack_without_cluster};

fn get_collateral(workspace: &Workspace, portfolio: &str) -> Value {
    workspace.call_operation(&format!("get_margin {portfolio}"))["margin"]["collateral"].clone()
}

#[track_caller]
fn assert_unresolved(workspace: &Workspace, arguments: &str) {
    let output =
        workspace.create_command(&format!("call --timeout 60 {arguments}")).output().unwrap();
    assert_eq!(output.status.code(), Some(5), "{arguments}: {output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("finish-upgrade"), "{output:?}");
}

fn is_upgrade_unfinished(workspace: &Workspace) -> bool {
    workspace.wait_until_healthy();
    workspace.run_command("status").contains("finish-upgrade")
}

#[test]
fn key_that_is_not_found_has_no_effect_until_the_upgrade_is_finished() {
    for release in ["0.2", "0.3"] {
        let (workspace, _lock) = (unpack_fixture(release), lock_addresses(release));
        workspace.run_command("migrate");
        let cluster = workspace.start_cluster();
        assert!(is_upgrade_unfinished(&workspace));
        let collateral = get_collateral(&workspace, "C1");
        let deposit = "--idempotency-key new adjust_collateral C1 --amount 1.00";
        assert_unresolved(&workspace, deposit);
        assert_unresolved(&workspace, "--idempotency-key \"\" adjust_collateral C1 --amount 1.00");
        assert_unresolved(&workspace, "--idempotency-key new update_prices ES=6000");
        assert_unresolved(&workspace, "--idempotency-key new --as GSI open_portfolio NEW");
        assert_unresolved(&workspace, "--idempotency-key new get_margin C1");
        workspace.assert_error("call get_margin NEW", "does not exist");
        workspace.assert_error("finish-upgrade --as GSI", "administrator");
        drop(cluster);

        let cluster = workspace.start_cluster();
        let reuse = "--idempotency-key deposit-1 adjust_collateral C1 --amount 1.00";
        workspace.assert_error(&format!("call --timeout 60 {reuse}"), "outcome unknown");
        assert_eq!(get_collateral(&workspace, "C1"), collateral);
        workspace.run_command("finish-upgrade");
        drop(cluster);

        let _cluster = workspace.start_cluster();
        assert_eq!(workspace.call_operation(deposit)["status"], "applied");
        assert!(!is_upgrade_unfinished(&workspace));
        let repeat = "--idempotency-key deposit-1 adjust_collateral A1 --amount 500.00";
        let expected = read_old_reply(&workspace, "keyed_deposit_1");
        assert_eq!(workspace.call_operation(repeat)["sequence"], expected["sequence"]);
    }
}

#[test]
fn cluster_of_release_0_4_accepts_a_new_key_at_once() {
    let (workspace, _lock) = (unpack_fixture("0.4"), lock_addresses("0.4"));
    workspace.run_command("migrate");
    let _cluster = workspace.start_cluster();
    assert!(!is_upgrade_unfinished(&workspace));
    let reply =
        workspace.call_operation("--idempotency-key new adjust_collateral C1 --amount 1.00");
    assert_eq!(reply["status"], "applied");
}

#[test]
fn key_that_a_gateway_of_release_0_1_stored_has_no_second_effect() {
    let (workspace, _lock) = (unpack_fixture("0.1"), lock_addresses("0.1"));
    workspace.run_command("migrate");
    let _cluster = workspace.start_cluster();
    let gateway = Gateway::start(&workspace, "clearing-house-1", "--timeout 60");
    let deposit = json!({"operation": "adjust_collateral", "portfolio": 3, "amount": 1000});
    let (status, body) = gateway.post_operation(&deposit, &[("Idempotency-Key", "deposit-17")]);
    assert!(status == 504 && body.to_string().contains("finish-upgrade"), "{status}: {body}");
    let expected = read_old_reply(&workspace, "keyed_deposit");
    assert_eq!(get_collateral(&workspace, "3"), expected["margin"]["collateral"]);
}

#[tokio::test]
async fn prepared_request_applies_once_the_upgrade_of_a_restored_cluster_is_finished() {
    let workspace = unpack_without_cluster("0.1");
    workspace
        .run_command(&format!("{RESTORE} --backup backup --archive archive --source-cluster old"));
    let _cluster = workspace.start_cluster();
    let client = Client::open(&workspace.get_path("cluster"), ClientOptions::default()).unwrap();
    let key_path = workspace.get_path("cluster/clients/clearing-house-1.key");
    let payload = Operation::AdjustCollateral { portfolio: 3.into(), amount: 1.into() }.encode();
    let idempotency_key = Some(IdempotencyKey::from_text("new"));
    let options = RequestOptions { idempotency_key, ..Default::default() };
    let request = client.load_identity(&key_path).unwrap().prepare_request_with(payload, options);
    let error = client.send_request(&request, TIMEOUT).await.unwrap_err();
    assert_eq!(error, CallError::OutcomeUnknown(Uncertainty::EarlierCallsUnresolved));
    workspace.run_command("finish-upgrade");
    client.send_request(&request, TIMEOUT).await.unwrap();
}

//! The owner of a portfolio is always the registered client that its creator meant.

use serde_json::json;

use crate::common::Workspace;
use crate::common::gateway::Gateway;

/// Release 0.4 wrote it after `open_portfolio ORPHAN --owner id:500` and a deposit.
const EXPORT_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/unregistered_owner");

#[test]
fn unregistered_owner_is_rejected() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    for owner in ["5000", "id:5000", "id:x", "4294967396", "NEWCO", "0100"] {
        let arguments = format!("call open_portfolio A --owner {owner}");
        workspace.assert_error(&arguments, "is not a registered client");
    }
    let assert_rejections = || {
        for owner in ["id:5000", "NEWCO"] {
            let keyed = format!("call open_portfolio A --owner {owner} --idempotency-key {owner}");
            workspace.assert_error(&keyed, "is not a registered client");
        }
    };
    assert_rejections();
    workspace.run_command("client add 5000 --name NEWCO --new-key-file firm.key");
    assert_rejections();
    assert_eq!(workspace.call_operation("open_portfolio A --owner 5000")["owner"], 5000);
}

#[test]
fn owner_is_resolved_in_the_registry_and_again_in_an_audit() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    workspace.run_command("archive --output archive --until-sequence 0");
    workspace.run_command("backup --output backup");
    let open_portfolio =
        |arguments| workspace.call_operation(&format!("open_portfolio {arguments}"));
    let first = open_portfolio("A --owner 101 --idempotency-key a");
    workspace.run_command("client add 5000 --name 101 --new-key-file numeric.key");
    workspace.run_command("client add 5001 --name NEWCO --new-key-file cluster/clients/OTHER.key");
    workspace.assert_error("call open_portfolio B --owner 101", "id:101 or id:5000");
    workspace.assert_error("call open_portfolio B --owner OTHER", "is not a registered client");
    assert_eq!(open_portfolio("A --owner 101 --idempotency-key a"), first);
    assert_eq!(open_portfolio("A --owner firm-101 --idempotency-key a"), first);
    assert_eq!(open_portfolio("B --owner id:101")["owner"], 101);
    assert_eq!(open_portfolio("C --owner 101 --as firm-101")["owner"], 101);
    assert_eq!(open_portfolio("D --owner NEWCO --as OTHER")["owner"], 5001);
    for owner in ["NEWCO", "ABSENT", "5001", "5002"] {
        let arguments = format!("call open_portfolio E --owner {owner} --as firm-100");
        workspace.assert_error(&arguments, "clearing_house");
    }
    let gateway = Gateway::start(&workspace, "clearing-house-0", "");
    let operation = json!({"operation": "open_portfolio", "portfolio": "E", "owner": "NEWCO"});
    let (_, reply) = gateway.post_operation(&operation, &[]);
    assert_eq!(reply["owner"], 5001);

    workspace
        .run_command(&format!("archive --output archive --until-sequence {}", reply["sequence"]));
    workspace.run_command("audit --archive archive --backup backup --source-cluster cluster");
}

#[test]
fn new_client_gets_a_portfolio_of_an_earlier_release_only_on_request() {
    let workspace = Workspace::with_cluster(&format!(
        "--replicas 4 --import {EXPORT_PATH} --discard idempotency-keys,reservations"
    ));
    let _cluster = workspace.start_cluster();
    let arguments = "client add 500 --new-key-file firm.key";
    workspace.assert_error(arguments, "already owns 1 portfolio");
    workspace.run_command("client add 501 --new-key-file other.key");
    workspace.assert_error(arguments, "already owns 1 portfolio");
    workspace.run_command(&format!("{arguments} --adopt"));
    assert_eq!(workspace.call_operation("--key-file firm.key get_margin ORPHAN")["owner"], 500);

    for (id, is_scan_expected) in [(502, true), (503, false)] {
        let arguments = format!("client add {id} --new-key-file {id}.key");
        let output = workspace.create_command(&arguments).output().unwrap();
        let has_scanned = String::from_utf8_lossy(&output.stderr).contains("Reading each");
        assert_eq!((output.status.success(), has_scanned), (true, is_scan_expected), "{output:?}");
    }
}

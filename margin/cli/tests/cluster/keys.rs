//! Several keys of one firm: their roles, their rotation, and their restore.

use std::fs;
use std::process::Output;

use selex_config::ClientKey;
use serde_json::{Value, json};

use crate::common::gateway::Gateway;
use crate::common::{Workspace, wait_until};

const WITHDRAWAL: &str = "adjust_collateral 0 --amount -1";

fn read_public_key(workspace: &Workspace, path: &str) -> String {
    ClientKey::load(&workspace.get_path(path)).unwrap().key.public_key().to_string()
}

fn assert_limits(workspace: &Workspace) {
    workspace.call_operation("--key-file reader.key get_margin 0");
    workspace.assert_error("call --key-file reader.key get_margin 1", "may not access");
    workspace.assert_error(&format!("call --key-file reader.key {WITHDRAWAL}"), "read-only");
    workspace.call_operation(&format!("--key-file desk.key {WITHDRAWAL}"));
    let trade = "book_trade 0 --trade-id T --instrument 0 --quantity 1 --price 1";
    workspace.assert_error(&format!("call --key-file desk.key {trade}"), "trade_source");
}

#[test]
fn keys_have_their_own_roles_also_after_an_audit_and_a_restore() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    workspace.run_command("archive --output archive --until-sequence 0");
    workspace.run_command("client add-key 100 --new-key-file reader.key --read-only");
    workspace.run_command("backup --output backup");
    workspace.run_command("client add-key firm-100 --new-key-file desk.key --roles firm");
    workspace.run_command("client add-key 100 --new-key-file none.key --roles=");
    let arguments = "client add-key 100 --new-key-file unused.key --roles clearing_house";
    workspace.assert_error(arguments, "its client lacks");
    assert!(!workspace.get_path("unused.key").exists());
    workspace.assert_error("client revoke firm-x", "no client has the name firm-x");
    assert_eq!(
        workspace.run_command("client keys firm-100"),
        workspace.run_command("client keys 100")
    );
    assert_limits(&workspace);
    let output = workspace.create_command("watch --key-file none.key --from-sequence 1").output();
    let Output { status, stderr, .. } = output.unwrap();
    let message = String::from_utf8(stderr).unwrap();
    assert!(!status.success() && message.starts_with("error: "), "{message}");
    assert!(message.contains("unauthorized"), "{message}");
    workspace.run_command("client update 100 --roles firm,suspended");
    workspace.assert_error("call --key-file desk.key get_margin 0", "suspended");
    workspace.run_command("client update 100 --roles firm,trade_source");

    let first_key = read_public_key(&workspace, "cluster/clients/firm-100.key");
    let removal = format!("client remove-key 100 --public-key {first_key}");
    workspace.assert_error(&removal, "last key");
    let first_reply =
        workspace.call_operation(&format!("--as firm-100 {WITHDRAWAL} --idempotency-key a"));
    workspace.run_command("client add-key 100 --new-key-file second.key");
    workspace.run_command(&removal);
    let keys = workspace.run_command("client keys 100 --json");
    let keys = Vec::from_iter(keys.lines().map(|line| line.parse::<Value>().unwrap()));
    assert_eq!(keys[0]["public_key"], read_public_key(&workspace, "second.key"));
    assert_eq!([&keys[1]["read_only"], &keys[2]["roles"]], [&json!(true), &json!(["firm"])]);

    let last_sequence = &workspace.call_operation("get_market")["sequence"];
    workspace.run_command(&format!("archive --output archive --until-sequence {last_sequence}"));
    drop(cluster);
    fs::rename(workspace.get_path("cluster"), workspace.get_path("source")).unwrap();
    let sources = "--archive archive --backup backup --source-cluster source";
    workspace.run_command(&format!("audit {sources}"));
    // The rotation follows the last restored request.
    let sequence = &first_reply["sequence"];
    workspace.run_command(&format!(
        "restore {sources} --replicas 4 --until-sequence {sequence} --accept-loss-after {sequence}"
    ));
    let _cluster = workspace.start_cluster();
    assert_limits(&workspace);
    workspace
        .assert_error("call --key-file source/clients/firm-100.key get_margin 0", "unauthorized");
    let repeat = format!("--key-file second.key {WITHDRAWAL} --idempotency-key a");
    assert_eq!(workspace.call_operation(&repeat), first_reply);
    workspace.run_command("client rekey 100 --new-key-file only.key");
    workspace.assert_error("call --key-file reader.key get_margin 0", "unauthorized");
}

#[test]
fn gateway_reloads_its_key_without_a_failed_call() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let (path, log_path) = ("cluster/clients/firm-100.key", workspace.get_path("gateway.log"));
    let mut command = workspace
        .create_command(&format!("gateway --key-file {path} --listen 127.0.0.1:0 --timeout 60"));
    command.stderr(fs::File::create(&log_path).unwrap());
    let gateway = Gateway::from_command(command);
    let old_key = read_public_key(&workspace, path);
    let new_key = workspace.run_command("keygen new.key --client 100").trim().to_owned();
    let is_key_in_use = |key: &str| gateway.get_page("/metrics").1.contains(key);
    let withdraw = |key: &str| {
        let operation = json!({"operation": "adjust_collateral", "portfolio": 0, "amount": -1});
        let (status, reply) = gateway.post_operation(&operation, &[("Idempotency-Key", key)]);
        assert_eq!(status, 200, "{reply}");
        reply
    };
    let first_reply = withdraw("first");
    let replace_key = || {
        let read_file = |path| fs::read(workspace.get_path(path)).unwrap();
        for (contents, expected) in [
            (read_file("new.key")[..40].to_vec(), "firm-100.key is invalid"),
            (read_file("cluster/clients/firm-101.key"), "is for client 101"),
            (read_file("new.key"), "has not accepted"),
        ] {
            fs::write(workspace.get_path(path), contents).unwrap();
            wait_until(expected, || fs::read_to_string(&log_path).unwrap().contains(expected));
            assert!(is_key_in_use(&old_key));
        }
        workspace.run_command(&format!("client add-key 100 --public-key {new_key}"));
        wait_until("the reload", || is_key_in_use(&new_key));
    };
    std::thread::scope(|scope| {
        let replacement = scope.spawn(replace_key);
        for index in (0..).take_while(|_| !replacement.is_finished()) {
            withdraw(&format!("key-{index}"));
        }
    });
    workspace.run_command(&format!("client remove-key 100 --public-key {old_key}"));
    assert_eq!(withdraw("first"), first_reply);
    assert_eq!(gateway.get_page("/readyz").0, 200);
    let (_, changes) = gateway.get_page("/v1/changes?from_sequence=1");
    assert!(changes.contains("adjust_collateral"), "{changes}");
}

#[test]
fn number_that_is_another_clients_name_selects_no_client() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    workspace.run_command("client add 300 --name 101 --new-key-file old.key");
    let remove_key = format!("remove-key --public-key {}", read_public_key(&workspace, "old.key"));
    let with_key = ["rekey", "add-key"].map(|action| format!("{action} --new-key-file new.key"));
    for action in ["revoke", "keys", "update --weight 2", &remove_key, &with_key[0], &with_key[1]] {
        workspace.assert_error(&format!("client {action} 101"), "write id:101 or id:300");
    }
    assert!(workspace.run_command("client update 100 --weight 2").starts_with("Client 100 "));
    workspace.run_command("client rekey id:300 --new-key-file new.key");
    workspace.call_operation("--as firm-101 get_margin 1");
    workspace.assert_error("call --key-file new.key get_margin 1", "client 300 may not access");
}

//! Changes to the client registry and the membership.

use selex_types::{ReplicaId, SecretKey};

use crate::common::deposits::Deposits;
use crate::common::{Workspace, wait_until};

#[test]
fn clients_are_added_revoked_and_rekeyed() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    workspace.run_command("client add 5000 --new-key-file first.key");
    assert_eq!(workspace.call_operation("--key-file first.key open_portfolio 700")["owner"], 5000);
    workspace.assert_error("client add 5000 --new-key-file unused.key", "already registered");
    assert!(!workspace.get_path("unused.key").exists());
    workspace.assert_error("client revoke 5000 --as firm-100", "error");
    workspace.call_operation("--key-file first.key get_margin 700");

    workspace.run_command("client revoke 5000");
    workspace.assert_error("call --key-file first.key get_margin 700", "unauthorized");
    let public_key = workspace.run_command("keygen second.key --client 5000");
    workspace.run_command(&format!("client rekey 5000 --public-key {public_key}"));
    workspace.call_operation("--key-file second.key get_margin 700");
    workspace.assert_error("call --key-file first.key get_margin 700", "unauthorized");
}

#[test]
fn changed_roles_and_weight_are_listed_and_in_force() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    workspace.assert_error("call --as firm-100 get_margin 1", "portfolio 1");
    workspace.assert_error("client update 100 --roles house", "expected one of");
    workspace.run_command("client update 100 --roles firm,clearing_house --weight 7");
    workspace.call_operation("--as firm-100 get_margin 1");

    let listing = workspace.run_command("client list --json");
    let clients = listing.lines().map(|line| line.parse::<serde_json::Value>().unwrap());
    let firm = { clients }.find(|client| client["name"] == "firm-100").unwrap();
    assert_eq!(firm["roles"], serde_json::json!(["firm", "clearing_house"]));
    assert_eq!([&firm["id"], &firm["weight"], &firm["object_quota"]], [100, 7, 10_000]);
    assert!(workspace.run_command("client list").contains("firm,clearing_house"));
}

#[test]
fn replacement_does_not_overwrite_the_directory_of_another_cluster() {
    let [workspace, other] = [(); 2].map(|()| Workspace::with_cluster("--replicas 4"));
    let output = other.get_path("cluster");
    std::fs::write(output.join("member.toml"), "").unwrap();
    let command = format!("replace --replica 1 --output {}", output.display());
    workspace.assert_error(&command, "another cluster");
}

#[test]
fn replica_is_replaced_under_load() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    let deposits = Deposits::start(&workspace);
    deposits.wait_for_progress();
    workspace.wait_until_healthy();
    workspace.run_command("replace --replica 1 --output new");
    let _replacement = workspace.start_process("replica --cluster new --replica 1");
    deposits.wait_for_progress();
    workspace.wait_for_status("the new epoch", |status| {
        status["epoch"] == 1 && status["faulty_count"] == 0
    });
    cluster.kill(ReplicaId(1)).unwrap();
    workspace.assert_error("replica --replica 1", "is not the key of replica 1 in epoch 1");

    // The new replica is now needed for every quorum.
    cluster.kill(ReplicaId(2)).unwrap();
    deposits.wait_for_progress();
    cluster.restart(ReplicaId(2)).unwrap();
    wait_until("readiness", || cluster.check_readiness().is_ok());

    // A restart of the original directory leaves the slot to its replacement.
    drop(cluster);
    let cluster = workspace.start_cluster();
    assert!(cluster.list_processes(ReplicaId(1)).is_empty());
    deposits.finish();
}

#[test]
fn mistaken_replacements_are_refused_and_stop_nothing() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    let members = workspace.get_directory().load_cluster().unwrap().membership.members;
    let [mut repeated_address, mut mistyped_key] = [(); 2].map(|()| members[1].clone());
    repeated_address.key = SecretKey::generate().public_key();
    repeated_address.peer_address = members[3].peer_address.clone();
    mistyped_key.key = format!("02{:062}", 0).parse().unwrap();
    std::fs::create_dir(workspace.get_path("mistaken")).unwrap();
    for (member, expected) in [(repeated_address, "used twice"), (mistyped_key, "not a public key")]
    {
        std::fs::write(
            workspace.get_path("mistaken/member.toml"),
            toml::to_string(&member).unwrap(),
        )
        .unwrap();
        workspace.assert_error("replace --replica 1 --output mistaken", expected);
    }

    workspace.wait_until_healthy();
    cluster.kill(ReplicaId(2)).unwrap();
    workspace.assert_error("replace --replica 1 --output new", "replicas [2] are faulty");
    workspace.call_operation("get_margin 0");
    cluster.check_processes().unwrap();
    assert_eq!(workspace.get_status()["epoch"], 0);
}

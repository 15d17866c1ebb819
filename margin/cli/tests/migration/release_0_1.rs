//! The data that `create_release_0_1.sh` wrote.

use selex_margin::limits::MAX_INSTRUMENT_COUNT;
use selex_margin::{MARKET_OBJECT, Settings, list_standard_clients};
use selex_replica::{ClusterBuilder, Topology};
use selex_types::{
    ClientRecord, ExecutionMode, Object, ObjectId, Parameters, ReplicaId, SecretKey, Sequence,
};
use serde_json::Value;

use crate::common::Workspace;
use crate::{
    IMPORT, RESTORE, assert_audit_counts, lock_addresses, read_old_reply, unpack_fixture,
    unpack_without_cluster,
};

const RELEASE: &str = "0.1";

fn assert_same_positions(workspace: &Workspace) {
    for portfolio in 1..=3 {
        let expected = read_old_reply(workspace, &format!("positions_{portfolio}"));
        let actual = workspace.call_operation(&format!("get_positions {portfolio}"));
        for field in ["owner", "collateral", "lot_count", "lots"] {
            assert_eq!(actual[field], expected[field], "{field} of portfolio {portfolio}");
        }
    }
}

#[test]
fn stopped_cluster_continues_with_everything_that_it_accepted() {
    let (workspace, _lock) = (unpack_fixture(RELEASE), lock_addresses(RELEASE));
    let last_sequence = read_old_reply(&workspace, "positions_3")["sequence"].as_u64().unwrap();
    let output = workspace.run_command("migrate");
    assert_eq!(workspace.run_command("migrate"), output);
    let get_sequence = |line: &str| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap();
    let sequences: Vec<_> = output.lines().map(get_sequence).collect();
    let last_deposit = read_old_reply(&workspace, "last_deposit")["sequence"].as_u64().unwrap();
    assert!(sequences[3] < sequences[0] && sequences[0] < last_deposit, "{output}");

    let mut cluster = workspace.start_cluster();
    workspace.assert_error("migrate", "locked by another process");
    assert_eq!(workspace.call_operation("get_margin 1")["sequence"], last_sequence + 1);
    assert_same_positions(&workspace);
    workspace.assert_error("call --key-file firm-500.key open_portfolio 9", "unauthorized");

    // That release's replies name no owners, so a feed cannot describe its writes.
    let cluster_id = workspace.get_directory().load_cluster().unwrap().id;
    let range =
        format!("--from-position {last_deposit}@{cluster_id} --until-sequence {last_deposit}");
    workspace.assert_error(&format!("watch --as firm-100 {range}"), "no longer retain");

    // The old lots are marked at the prices in force now, and the new rules apply to what follows.
    let margin = &workspace.call_operation("get_margin 1")["margin"];
    let old_margin = &read_old_reply(&workspace, "margin_1")["margin"];
    assert_eq!(
        [&margin["excess"], &margin["unrealized_profit"]],
        [&old_margin["excess"], &0.into()]
    );
    workspace.assert_error("call --as firm-100 adjust_collateral 1 --amount 1", "clearing_house");
    let old_trade = "book_trade 1 --trade-id 9100 --instrument 0 --quantity 10 --price 9000";
    assert_eq!(workspace.call_operation(old_trade)["status"], "duplicate_trade");
    workspace.call_operation("update_prices 0=9802");
    assert_eq!(
        workspace.call_operation("get_margin 1")["margin"]["unrealized_profit"],
        -100 * 1210
    );

    // The replica with the oldest checkpoint is needed for a checkpoint in the new format.
    workspace.wait_until_healthy();
    cluster.kill(ReplicaId(0)).unwrap();
    let sequence = workspace.call_operation("get_margin 2")["sequence"].as_u64();
    workspace
        .wait_for_status("a checkpoint", |status| status["stable_sequence"].as_u64() >= sequence);
    drop(cluster);
    let _cluster = workspace.start_cluster();
    assert_same_positions(&workspace);
}

/// Release 0.1 starts on the stores whose `FORMAT` it wrote, and drops the blocks that it cannot decode.
#[test]
fn first_start_changes_the_formats_that_the_old_release_checks() {
    let (workspace, _lock) = (unpack_fixture(RELEASE), lock_addresses(RELEASE));
    let process = selex_config::ProcessId::coordinator(selex_types::ReplicaId(0));
    let data_directory =
        workspace.get_directory().list_data_directories(process).unwrap().remove(0);
    let read_formats = || {
        ["checkpoints/FORMAT", "objects/FORMAT"]
            .map(|name| std::fs::read_to_string(data_directory.join(name)).unwrap())
    };
    let old_formats = read_formats();
    workspace.run_command("migrate");
    assert_eq!(read_formats(), old_formats);
    let _cluster = workspace.start_cluster();
    for (actual, old) in read_formats().into_iter().zip(old_formats) {
        assert_ne!(actual, old);
    }
}

#[test]
fn archive_is_audited_and_executed_again() {
    let workspace = unpack_fixture(RELEASE);
    assert_audit_counts(&workspace, 7, 5);
}

#[test]
fn backup_is_restored() {
    let workspace = unpack_without_cluster(RELEASE);
    workspace.run_command(&format!("{RESTORE} --backup backup --source-cluster old"));
    let _cluster = workspace.start_cluster();
    let reply = workspace.call_operation("--as firm-100 get_margin 1");
    assert_eq!(reply["sequence"], 2);
    assert_eq!(
        reply["margin"]["collateral"],
        read_old_reply(&workspace, "first")["margin"]["collateral"]
    );
}

#[test]
fn backup_is_restored_with_the_archive() {
    let workspace = unpack_without_cluster(RELEASE);
    let history = workspace.run_command("history --archive archive --source-cluster old");
    assert_eq!(history.lines().count(), 7);
    let last: Value = history.lines().last().unwrap().parse().unwrap();
    workspace
        .run_command(&format!("{RESTORE} --backup backup --archive archive --source-cluster old"));
    let _cluster = workspace.start_cluster();
    let reply = workspace.call_operation("get_margin 1");
    assert_eq!(reply["sequence"], last["sequence"].as_u64().unwrap() + 1);
    workspace.assert_error("call --key-file firm-500.key open_portfolio 9", "unauthorized");
}

#[test]
fn export_is_imported() {
    let workspace = unpack_without_cluster(RELEASE);
    workspace.run_command(&format!("{IMPORT} export"));
    let _cluster = workspace.start_cluster();
    let reply = workspace.call_operation("--as firm-100 get_positions 2");
    let expected = read_old_reply(&workspace, "positions_2");
    assert_eq!(
        [&reply["collateral"], &reply["lots"]],
        [&expected["collateral"], &expected["lots"]]
    );
}

/// Creates a cluster with objects of format 1. Every instrument has `price` and shocks of 10%, and
/// portfolio 1 holds two contracts of the last one.
fn create_largest_cluster(price: i64) -> Workspace {
    let workspace = Workspace::new();
    let settings = Settings::without_filler(MAX_INSTRUMENT_COUNT).encode();
    let parameters = Parameters::new(ExecutionMode::Selective, 1, settings);
    let topology = Topology::create_local(4, 0, None).unwrap();
    let mut builder =
        ClusterBuilder::create(&workspace.get_path("cluster"), &topology, parameters).unwrap();
    for client in list_standard_clients(1) {
        let (id, key) = (client.id, SecretKey::generate());
        builder.add_client(id, ClientRecord::new(client.into_profile(key.public_key())), Some(key));
    }
    let mut market = [1_u64, 0].map(u64::to_le_bytes).concat();
    market.extend([1_000, -1_000].map(i16::to_le_bytes).concat().repeat(64 * 8));
    market.extend((price << 8).to_le_bytes().repeat(MAX_INSTRUMENT_COUNT as usize));
    let portfolio = [999_999, 2, 1, 0, 0, 100, 0, 1].map(i64::to_le_bytes).concat();
    for (id, bytes) in [(MARKET_OBJECT, market), (ObjectId(1), portfolio)] {
        builder.add_object(id, Sequence(0), &Object::from_bytes(bytes.into()).unwrap()).unwrap();
    }
    builder.finish(Sequence(0)).unwrap();
    workspace
}

#[test]
fn million_instruments_with_large_prices_are_updated_repaired_exported_and_restored() {
    let workspace = create_largest_cluster(1_000_000_000_000);
    let assert_margin = || {
        let margin = &workspace.call_operation("get_margin 1")["margin"];
        assert_eq!(margin["unrealized_profit"], -200_000_000_000_i64);
        assert_eq!(margin["requirement"], 180_000_000_000_i64);
    };
    workspace.run_command("migrate");
    let mut cluster = workspace.start_cluster();
    workspace.call_operation("update_prices 999999=900000000000");
    workspace
        .call_operation("list_instrument ES --type future --price 5 --multiplier 2 --risk-class 0");
    assert_margin();
    workspace.run_command("export --output export");
    workspace.run_command("backup --output backup");
    cluster.wipe(ReplicaId(0)).unwrap();
    cluster.restart(ReplicaId(0)).unwrap();
    workspace.wait_for_repair(0);
    drop(cluster);
    for (name, command) in [
        ("init", format!("{IMPORT} export")),
        ("restore", format!("{RESTORE} --backup backup --source-cluster old-init")),
    ] {
        let old_path = workspace.get_path(format!("old-{name}"));
        std::fs::rename(workspace.get_path("cluster"), old_path).unwrap();
        workspace.run_command(&command);
        let _cluster = workspace.start_cluster();
        assert_margin();
    }
}

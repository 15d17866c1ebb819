//! Risk arrays, expiry and trades of several legs, on real processes.

use std::fs;
use std::sync::{Arc, Once};

use selex_client::{CallContext, Client, ClientOptions, DatasetUpload};
use serde_json::{Value, json};

use crate::common::gateway::Gateway;
use crate::common::{TIMEOUT, Workspace};

const EXAMPLES_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");
const SPREAD: &str =
    "MRX-HOUSE-01 NTC-HOUSE-01 --trade-id S-1 ESZ35=500@6012.25 ESH36=-500@6068.50";

#[test]
fn calendar_spread_needs_only_its_net_margin() {
    let workspace =
        Workspace::with_cluster(&format!("--replicas 4 --import {EXAMPLES_DIRECTORY}/futures"));
    let _cluster = workspace.start_cluster();
    workspace.call_operation("open_portfolio SPREAD --owner GSI");
    workspace.call_operation("adjust_collateral SPREAD --amount 100000.00");
    let first_leg = workspace.call_operation("--as GSI check_trades SPREAD CLG7=1000");
    assert_eq!(first_leg["margin"]["requirement"], "10714500.00");
    let order =
        workspace.call_operation("--as GSI reserve_legs SPREAD --order-id 7 CLG7=1000 CLH7=-1000");
    assert_eq!(
        (&order["status"], &order["margin"]["reserved"]),
        (&json!("applied"), &json!("67500.00"))
    );
    let legs = json!([
        {"instrument": "CLG7", "quantity": 1000, "price": "71.43"},
        {"instrument": "CLH7", "quantity": -1000, "price": "70.98"},
    ]);
    let trade = json!({"operation": "clear_legs", "buyer": "SPREAD", "seller": "NTC-HOUSE-01", "trade_id": 1, "legs": legs, "buyer_order_id": 7});
    let gateway = Gateway::start(&workspace, "clearing-house-1", "");
    let (status, reply) = gateway.post_operation(&trade, &[("Idempotency-Key", "spread")]);
    assert_eq!((status, &reply["status"]), (200, &json!("applied")));
    assert_eq!(reply["buyer_margin"]["requirement"], "67500.00");
    assert_eq!(reply["buyer_margin"]["reserved"], "0.00");
    let other_notation = trade.to_string().replace("71.43", "71.430");
    assert_eq!(gateway.post_operation(&other_notation, &[("Idempotency-Key", "spread")]).1, reply);
}

#[test]
fn gateway_converts_risk_arrays_and_a_bad_file_changes_nothing() {
    let workspace =
        Workspace::with_cluster(&format!("--replicas 4 --import {EXAMPLES_DIRECTORY}/options"));
    let _cluster = workspace.start_cluster();
    let gateway = Gateway::start(&workspace, "administrator", "");
    let upload_text = |query: &str, text: &str| {
        let path = format!("/v1/datasets/risk_arrays?{query}");
        let (status, body) = gateway.send_bytes("PUT", &path, "text/csv", text.as_bytes());
        (status, String::from_utf8(body).unwrap())
    };
    let text = fs::read_to_string(format!("{EXAMPLES_DIRECTORY}/options/risk_arrays.csv")).unwrap();
    let without_last_row = &text[..=text.trim_end().rfind('\n').unwrap()];
    for (query, text, expected) in [
        ("", &text[..text.len() - 40], "the body"),
        ("row_count=7", without_last_row, "rows"),
        ("", &text.replace("USD", "EUR"), "EUR"),
        ("tail=1", &text, "unknown parameter"),
        ("", without_last_row, "option CLZ35-C75 needs a row"),
        ("", &negate_profits(&text), "but the option is worth only"),
        ("confirm=true", &text.replace("USD", "EUR"), "EUR"),
    ] {
        let (status, body) = upload_text(query, text);
        assert!(status == 400 && body.contains(expected), "{status} {body}");
    }
    assert_eq!(workspace.call_operation("get_margin GSI-HOUSE-01")["risk_array_version"], 1);
    assert_eq!(upload_text("tail_count=1&row_count=7", &text).0, 200);
    let reply = workspace.call_operation("get_margin GSI-HOUSE-01");
    assert_eq!(reply["margin"]["requirement"], "211179.00");
    let (status, body) = upload_text("confirm=true", without_last_row);
    assert!(status == 200 && body.contains("CLZ35-C75") && body.contains("the worst 1."), "{body}");
    let reply = workspace.call_operation("get_margin GSI-HOUSE-01");
    assert_eq!(reply["margin"]["requirement"], "211179.00");
}

/// Returns the arrays of `text` with the sign of a SPAN file.
fn negate_profits(text: &str) -> String {
    let negate_cell =
        |cell: &str| cell.parse::<f64>().map_or(cell.into(), |it| format!("{:.2}", -it));
    let negate_row = |row: &str| Vec::from_iter(row.split(',').map(negate_cell)).join(",") + "\n";
    text.lines().map(negate_row).collect()
}

#[test]
fn upload_keeps_the_tail_count_unless_it_names_one() {
    let source = format!("{EXAMPLES_DIRECTORY}/options");
    let workspace =
        Workspace::with_cluster(&format!("--replicas 4 --import {source} --tail-count 1"));
    let _cluster = workspace.start_cluster();
    for (flag, tail_count, requirement) in
        [("", 1, "211179.00"), ("--tail-count 2", 2, "205876.50")]
    {
        workspace.run_command(&format!(
            "convert-arrays {source}/risk_arrays.csv --output arrays.bin {flag}"
        ));
        let output = workspace.run_command("dataset upload risk_arrays arrays.bin");
        let reply = workspace.call_operation("get_margin GSI-HOUSE-01");
        assert_eq!(reply["margin"]["requirement"], requirement);
        assert!(output.contains(&format!("the mean of the worst {tail_count}.")), "{output}");
    }
    workspace.run_command("dataset remove risk_arrays");
    workspace.run_command(&format!("convert-arrays {source}/risk_arrays.csv --output default.bin"));
    workspace.assert_error("dataset upload risk_arrays default.bin", "name a tail_count");
    workspace.run_command("export --output export");
    let import = "init --cluster copy --replicas 4 --import export";
    workspace.assert_error(import, "--discard tail-count");
    workspace.run_command(&format!("{import} --discard tail-count"));
    workspace.run_command("dataset upload risk_arrays arrays.bin");
}

/// Writes the example's arrays without their last scenario to `cut.csv`.
fn write_cut_arrays(workspace: &Workspace) {
    let text = fs::read_to_string(format!("{EXAMPLES_DIRECTORY}/options/risk_arrays.csv")).unwrap();
    let rows = text.lines().map(|row| row.rsplit_once(',').unwrap().0.to_owned() + "\n");
    fs::write(workspace.get_path("cut.csv"), String::from_iter(rows)).unwrap();
}

#[tokio::test]
async fn file_that_is_replaced_during_its_upload_is_not_activated_unchecked() {
    let source = format!("{EXAMPLES_DIRECTORY}/options");
    let workspace = Workspace::with_cluster(&format!("--replicas 4 --import {source}"));
    write_cut_arrays(&workspace);
    let convert_arrays = |name: &str| {
        workspace.run_command(&format!("convert-arrays {name} --output arrays.bin --tail-count 3"))
    };
    convert_arrays(&format!("{source}/risk_arrays.csv"));
    let directory = workspace.get_directory();
    let client = Client::open(directory.path(), ClientOptions::default()).unwrap();
    let (key_path, path) =
        (directory.get_client_key_path("administrator"), workspace.get_path("arrays.bin"));
    let identity = client.load_identity(&key_path).unwrap();
    let mut upload = std::pin::pin!(selex_margin_upload::upload_dataset(DatasetUpload {
        client: &client,
        identity: &identity,
        name: "risk_arrays",
        path: &path,
        idle_timeout: 4 * TIMEOUT,
        context: CallContext::new(std::time::Duration::MAX),
        is_confirmed: false,
        report_progress: Box::new(|_, _, _| ()),
    }));
    // It reads the file, and then waits for the cluster.
    tokio::time::timeout(std::time::Duration::from_secs(1), &mut upload).await.unwrap_err();
    convert_arrays("cut.csv");
    let _cluster = workspace.start_cluster();
    let error = upload.await.unwrap_err().to_string();
    assert!(error.contains("has changed") || error.contains("only 79 scenarios"), "{error}");
}

#[test]
fn upload_with_fewer_scenarios_needs_confirmation() {
    let source = format!("{EXAMPLES_DIRECTORY}/options");
    let workspace = Workspace::with_cluster(&format!("--replicas 4 --import {source}"));
    let _cluster = workspace.start_cluster();
    write_cut_arrays(&workspace);
    for flag in ["", "--tail-count 2"] {
        workspace.run_command(&format!("convert-arrays cut.csv --output cut.bin {flag}"));
        workspace.assert_error("dataset upload risk_arrays cut.bin", "has only 79 scenarios");
    }
    workspace.run_command("dataset upload risk_arrays cut.bin --confirm");
}

#[tokio::test]
async fn upload_does_not_undo_the_tail_count_of_a_concurrent_one() {
    let source = format!("{EXAMPLES_DIRECTORY}/options");
    let arguments = format!("--replicas 4 --import {source} --tail-count 20");
    let workspace = Arc::new(Workspace::with_cluster(&arguments));
    let _cluster = workspace.start_cluster();
    let convert = format!("convert-arrays {source}/risk_arrays.csv --output");
    workspace.run_command(&format!("{convert} routine.bin"));
    workspace.run_command(&format!("{convert} named.bin --tail-count 2"));
    let directory = workspace.get_directory();
    let client = Client::open(directory.path(), ClientOptions::default()).unwrap();
    let (other, once) = (workspace.clone(), Once::new());
    let upload = DatasetUpload {
        client: &client,
        identity: &client.load_identity(&directory.get_client_key_path("administrator")).unwrap(),
        name: "risk_arrays",
        path: &workspace.get_path("routine.bin"),
        idle_timeout: TIMEOUT,
        context: CallContext::new(std::time::Duration::MAX),
        is_confirmed: false,
        // The first report is that of the hashing, between the review and the staging.
        report_progress: Box::new(move |_, _, _| {
            once.call_once(|| _ = other.run_command("dataset upload risk_arrays named.bin"));
        }),
    };
    let error = selex_margin_upload::upload_dataset(upload).await.unwrap_err().to_string();
    assert!(error.contains("another command has changed the active version"), "{error}");
    let reply = workspace.call_operation("get_margin GSI-HOUSE-01");
    assert_eq!(reply["margin"]["requirement"], "205876.50");
    let output = workspace.run_command("dataset upload risk_arrays routine.bin");
    assert!(output.contains("the mean of the worst 2."), "{output}");
}

#[test]
fn upload_in_another_unit_or_without_effect_is_refused() {
    let workspace =
        Workspace::with_cluster(&format!("--replicas 4 --import {EXAMPLES_DIRECTORY}/import"));
    let _cluster = workspace.start_cluster();
    fs::write(workspace.get_path("arrays.csv"), "instrument,profit_1,profit_2\n0,-900,900\n")
        .unwrap();
    workspace.run_command("convert-arrays arrays.csv --output usd.bin --currency USD");
    workspace.run_command("convert-arrays arrays.csv --output arrays.bin");
    workspace.assert_error("dataset upload risk_arrays usd.bin --confirm", "minor units");
    workspace.assert_error(
        "dataset upload risk_arrays arrays.bin",
        "logic version 1 uses no risk arrays",
    );
    workspace.assert_error("dataset upload risk_arrays /dev/zero", "not a regular file");
    workspace.run_command("logic set 3");
    for file in ["arrays.bin", "arrays.csv"] {
        workspace.assert_error(
            &format!("dataset upload risk-arrays {file}"),
            "only the dataset risk_arrays",
        );
    }
    assert_eq!(workspace.run_command("dataset list --json").trim(), "[]");
    workspace.run_command("dataset upload risk_arrays arrays.bin");
}

/// Returns what every copy of the cluster must answer alike.
fn read_book(workspace: &Workspace) -> Value {
    let get_field = |(call, field): (&str, &str)| workspace.call_operation(call)[field].take();
    let fields = [
        ("get_margin GSI-HOUSE-01", "margin"),
        ("get_margin MRX-HOUSE-01", "margin"),
        ("get_positions MRX-HOUSE-01", "lots"),
        ("get_trade NTC-HOUSE-01 --trade-id S-1", "trade"),
        ("get_instrument NEW", "is_expired"),
        ("get_instrument ESZ35-P5800", "expiry"),
        (&format!("clear_legs {SPREAD}"), "status"),
    ];
    fields.map(get_field).into()
}

#[test]
fn options_book_survives_new_arrays_a_restore_and_an_export() {
    let workspace =
        Workspace::with_cluster(&format!("--replicas 4 --import {EXAMPLES_DIRECTORY}/options"));
    let cluster = workspace.start_cluster();
    workspace.run_command("archive --output archive --until-sequence 0");
    workspace.run_command("backup --output backup");
    let read_requirement = || {
        let reply = workspace.call_operation("get_margin GSI-HOUSE-01");
        json!([reply["risk_array_version"], reply["margin"]["requirement"]])
    };
    assert_eq!(read_requirement(), json!([1, "205876.50"]));

    let convert = format!("convert-arrays {EXAMPLES_DIRECTORY}/options/risk_arrays.csv --output");
    workspace.run_command(&format!("{convert} arrays.bin --tail-count 1"));
    workspace.run_command("dataset upload risk_arrays arrays.bin");
    workspace.assert_error(&format!("{convert} arrays.bin --tail-count 80"), "from 1 to 79");
    let bytes = fs::read(workspace.get_path("arrays.bin")).unwrap();
    fs::write(workspace.get_path("truncated.bin"), &bytes[..bytes.len() - 1]).unwrap();
    workspace.assert_error("dataset upload risk_arrays truncated.bin", "and its header says");
    let upload = format!("dataset upload risk_arrays {EXAMPLES_DIRECTORY}/options/risk_arrays.csv");
    workspace.assert_error(&upload, "selex convert-arrays");
    assert_eq!(read_requirement(), json!([2, "211179.00"]));

    assert_eq!(workspace.call_operation(&format!("clear_legs {SPREAD}"))["status"], "applied");
    workspace.assert_error("call expire_instruments CLZ35-C75=0", "is traded until 2035-");
    workspace.call_operation("expire_instruments CLZ35-C75=0 --confirm");
    let rows = fs::read_to_string(format!("{EXAMPLES_DIRECTORY}/options/risk_arrays.csv")).unwrap();
    let rows = rows.split_inclusive('\n').filter(|row| !row.starts_with("CLZ35-C75,"));
    fs::write(workspace.get_path("unexpired.csv"), String::from_iter(rows)).unwrap();
    workspace.run_command("convert-arrays unexpired.csv --output unexpired.bin");
    workspace.run_command("dataset upload risk_arrays unexpired.bin");
    for id in 1..=8 {
        workspace.run_command(&format!("settle --id {id}"));
    }
    workspace.assert_error("call get_instrument CLZ35-C75", "CLZ35-C75");
    workspace.call_operation("list_instrument NEW --type future --currency USD --price 7.5 --multiplier 10 --risk-class OPTIONS");
    workspace.call_operation("clear_legs MRX-HOUSE-01 NTC-HOUSE-01 --trade-id N-1 NEW=3@7.4");
    workspace.call_operation("expire_instruments NEW=7.6");
    let expected = read_book(&workspace);
    assert_eq!((&expected[4], &expected[6]), (&json!(true), &json!("duplicate_trade")));
    let sequence = &workspace.call_operation("get_market")["sequence"];
    workspace.run_command(&format!("archive --output archive --until-sequence {sequence}"));
    workspace.run_command("export --output export");
    drop(cluster);

    fs::rename(workspace.get_path("cluster"), workspace.get_path("source")).unwrap();
    let sources = "--backup backup --archive archive --source-cluster source";
    workspace.run_command(&format!("audit {sources}"));
    for command in [
        format!("restore {sources} --until-sequence {sequence} --accept-loss-after {sequence}"),
        "init --import export --discard idempotency-keys".into(),
    ] {
        workspace.run_command(&format!("{command} --replicas 4"));
        let cluster = workspace.start_cluster();
        assert_eq!(read_book(&workspace), expected, "{command}");
        let reply = workspace
            .call_operation("cancel_trade MRX-HOUSE-01 --trade-id S-1 --counterparty NTC-HOUSE-01");
        assert_eq!(reply["status"], "applied");
        drop(cluster);
        fs::remove_dir_all(workspace.get_path("cluster")).unwrap();
    }
    fs::remove_file(workspace.get_path("export/risk_arrays.bin")).unwrap();
    workspace.assert_error("init --import export --discard idempotency-keys", "risk_arrays.bin");
    let manifest = fs::read_to_string(workspace.get_path("export/manifest.toml")).unwrap();
    assert!(manifest.contains("[risk_arrays_tail]\nnamed_count = 1\n"), "{manifest}");
}

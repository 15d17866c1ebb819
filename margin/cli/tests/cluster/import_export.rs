//! `init --import` and `export`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Instant;

use selex_replica::allocate_ports;
use selex_types::{ObjectVersion, ReplicaId, Sequence};
use serde_json::{Value, json};

use crate::common::Workspace;
use crate::common::gateway::Gateway;

const EXAMPLES_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");

/// Leaves out the clients' keys and the trades' remaining retention, which differ between clusters.
fn read_csv_files(directory: &Path) -> BTreeMap<String, String> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| path.extension().is_some_and(|extension| extension == "csv"));
    let read_file = |path: &Path| {
        let text = fs::read_to_string(path).unwrap();
        let remove_last_cell = |row: &str| format!("{},\n", row.rsplit_once(',').unwrap().0);
        if path.ends_with("clients.csv") || path.ends_with("retained_trades.csv") {
            text.lines().map(remove_last_cell).collect()
        } else {
            text
        }
    };
    paths.map(|path| (path.file_name().unwrap().display().to_string(), read_file(&path))).collect()
}

/// Returns the `retention_seconds` of each row of the workspace's exported `retained_trades.csv`.
fn read_retention_seconds(workspace: &Workspace) -> Vec<u64> {
    let text = fs::read_to_string(workspace.get_path("output/retained_trades.csv")).unwrap();
    text.lines().skip(1).map(|row| row.rsplit_once(',').unwrap().1.parse().unwrap()).collect()
}

/// Returns a workspace whose directory `input` has the CSV files of `source`, which may be relative
/// to the examples.
fn create_workspace(source: impl AsRef<Path>) -> Workspace {
    let workspace = Workspace::new();
    fs::create_dir(workspace.get_path("input")).unwrap();
    for entry in
        fs::read_dir(Path::new(EXAMPLES_DIRECTORY).join(source)).unwrap().map(Result::unwrap)
    {
        fs::copy(entry.path(), workspace.get_path("input").join(entry.file_name())).unwrap();
    }
    workspace
}

/// The commands of the README's quick start, with the margins that docs/margin.md works out by hand.
#[test]
fn firm_checks_and_books_a_trade_by_symbol_in_the_example_book() {
    let workspace = create_workspace("futures");
    let output = workspace.run_command("init --import input");
    assert!(
        output.contains("60550000.50") && output.contains("No portfolio starts in"),
        "{output}"
    );
    let _cluster = workspace.start_cluster();
    let call_as_firm = |arguments: &str| workspace.call_operation(&format!("--as GSI {arguments}"));
    let get_amounts = |reply: &Value| {
        json!(["requirement", "unrealized_profit", "excess"].map(|name| &reply["margin"][name]))
    };
    let reply = call_as_firm("get_margin GSI-HOUSE-01");
    assert_eq!(get_amounts(&reply), json!(["6100230.00", "264000.00", "19163770.00"]));

    let expected = json!(["6340720.00", "264000.00", "18923280.00"]);
    let order = "GSI-HOUSE-01 --instrument ESH7 --quantity 10";
    let reply = call_as_firm(&format!("check_order {order}"));
    assert_eq!((&reply["would_pass"], &get_amounts(&reply)), (&json!(true), &expected));
    let terms = "--trade-id T20270108-000010 --price 6012.25";
    workspace.assert_error(&format!("call --as GSI book_trade {order} {terms}"), "trade_source");
    let mut reply = workspace.call_operation(&format!("clear_trade {order} NTC-HOUSE-01 {terms}"));
    reply["margin"] = reply["buyer_margin"].take();
    assert_eq!((&reply["status"], &get_amounts(&reply)), (&json!("applied"), &expected));
}

#[test]
fn export_has_accepted_writes_and_imports_to_the_same_state() {
    let first = create_workspace("futures");
    let clients = "client,name\n100,GSI\n101,MRX\n102,NTC\n103,=1+1\n";
    fs::write(first.get_path("input/clients.csv"), clients).unwrap();
    first.run_command("init --replicas 4 --import input");
    let mut cluster = first.start_cluster();
    cluster.kill(ReplicaId(1)).unwrap();
    let trade =
        "book_trade NTC-HOUSE-01 --instrument 6JH7 --quantity -2 --price 0.0064330 --trade-id";
    for arguments in [
        "update_prices ESH7=5990.5",
        "settle_portfolio GSI-HOUSE-01",
        "update_prices ZNH7=110.0078125",
        "open_portfolio Total",
        "open_portfolio a;=1+1;b",
        &format!("{trade} 1,200"),
        &format!("{trade} T-2"),
        "cancel_trade NTC-HOUSE-01 --trade-id T-2",
    ] {
        first.call_operation(arguments);
    }
    let query = "get_group_margin GSI-HOUSE-01 MRX-CLIENT-07 NTC-HOUSE-01 Total a;=1+1;b";
    let expected_margin = first.call_operation(query)["margin"].take();
    first.run_command("export --output output");
    first.assert_error("export --output output", "never overwritten");
    drop(cluster);
    let files = read_csv_files(&first.get_path("output"));
    assert!(
        files["positions.csv"]
            .contains("\nNTC-HOUSE-01,6JH7,-2,0.006433,\"'1,200\",booked,,12.50,,5\n"),
        "{files:?}"
    );
    assert!(files["clients.csv"].contains("\n103,'=1+1,"), "{files:?}");
    assert!(files["portfolios.csv"].contains("\n'escaped:a;'=1+1;'b,"), "{files:?}");
    // 120 x 50 x 5990.50 x 8% + 300 x 1000 x 71.43 x 15%, after a settlement of 133500.00.
    let row = "\nGSI-HOUSE-01,100,25133500.00,133500,0,0.00,25133500.00,6089790.00,19043710.00,USD,0.00,0.00\n";
    assert!(files["portfolios.csv"].contains(row), "{files:?}");
    for entry in fs::read_dir(first.get_path("output")).unwrap().map(Result::unwrap) {
        assert_eq!(entry.metadata().unwrap().mode() & 0o077, 0, "{entry:?}");
    }

    let second = create_workspace(first.get_path("output"));
    // Each row gets its own retention, far from the default, so that a lost or exchanged cell shows.
    let imported_seconds = [3600, 7200];
    assert_eq!(read_retention_seconds(&first).len(), imported_seconds.len());
    let path = second.get_path("input/retained_trades.csv");
    let header = fs::read_to_string(&path).unwrap().lines().next().unwrap().to_owned();
    let rows = files["retained_trades.csv"].lines().skip(1).zip(&imported_seconds);
    let rows: String = rows.map(|(row, seconds)| format!("{row}{seconds}\n")).collect();
    fs::write(path, format!("{header}\n{rows}")).unwrap();
    let imported_at = Instant::now();
    second.run_command("init --replicas 4 --import input");
    let _cluster = second.start_cluster();
    assert_eq!(second.call_operation(query)["margin"], expected_margin);
    assert_eq!(second.call_operation(&format!("{trade} 1,200"))["status"], "duplicate_trade");
    let cancelled = second.call_operation("get_trade NTC-HOUSE-01 --trade-id T-2");
    assert_eq!(cancelled["trade"]["is_cancelled"], true);
    second.run_command("export --output output");
    assert_eq!(read_csv_files(&second.get_path("output")), files);
    // A table rounds each expiry up to the next minute, and an export to the next second.
    let elapsed_seconds = imported_at.elapsed().as_secs();
    for (actual, imported) in read_retention_seconds(&second).iter().zip(imported_seconds) {
        let expected = imported - elapsed_seconds..=imported + 61;
        assert!(expected.contains(actual), "retention_seconds is {actual}; expected {expected:?}");
    }

    let positions = files["positions.csv"].trim_end().rsplit_once('\n').unwrap().0;
    fs::write(second.get_path("input/positions.csv"), format!("{positions}\n")).unwrap();
    second.assert_error(
        "init --cluster third --import input",
        "has 20 rows, and the export wrote 21",
    );
}

/// Exports the running cluster of `first`, and returns a workspace with a cluster of that export.
fn copy_through_export(first: &Workspace) -> Workspace {
    first.run_command("export --output output");
    let second = create_workspace(first.get_path("output"));
    second.run_command("init --replicas 4 --import input");
    second
}

#[test]
fn export_carries_counterparties_roles_the_logic_version_and_the_remaining_retention() {
    let first = create_workspace("futures");
    first.run_command("init --replicas 4 --import input");
    let cluster = first.start_cluster();
    first.run_command("client update 100 --roles firm,trade_source --timeout 60");
    first.run_command("logic set 2 --timeout 60");
    let terms = "--instrument ESH7 --quantity 1 --price 6012.25 --trade-id";
    first.call_operation(&format!("--as GSI book_trade GSI-HOUSE-01 {terms} T-1"));
    first.call_operation(&format!("clear_trade GSI-HOUSE-01 NTC-HOUSE-01 {terms} T-2"));
    first.call_operation(&format!("clear_trade NTC-CLIENT-OMNI MRX-HOUSE-01 {terms} T-2"));
    let expected = first.call_operation("get_margin GSI-HOUSE-01");
    let second = copy_through_export(&first);
    drop(cluster);

    let _cluster = second.start_cluster();
    let actual = second.call_operation("get_margin GSI-HOUSE-01");
    assert_eq!((&actual["logic_version"], &actual["margin"]), (&json!(2), &expected["margin"]));
    second.run_command("export --output output");
    let seconds = read_retention_seconds(&second);
    let is_one_day = |seconds: &u64| seconds.abs_diff(86_400) < 600;
    assert!(seconds.len() == 5 && seconds.iter().all(is_one_day), "{seconds:?}");
    let cancel = "cancel_trade GSI-HOUSE-01 --trade-id";
    second.assert_error(&format!("call {cancel} T-2 --counterparty MRX-HOUSE-01"), "rejected");
    for arguments in [
        format!("{cancel} T-1"),
        format!("{cancel} T-2 --counterparty NTC-HOUSE-01"),
        format!("--as GSI book_trade GSI-HOUSE-01 {terms} T-3"),
    ] {
        assert_eq!(second.call_operation(&arguments)["status"], "applied", "{arguments}");
    }
}

#[test]
fn open_settlement_is_completed_in_the_imported_cluster() {
    let workspace = create_workspace("futures");
    workspace.run_command("init --replicas 4 --import input");
    let cluster = workspace.start_cluster();
    workspace.call_operation("start_settlement");
    workspace.call_operation("report_settlement GSI-HOUSE-01 --settlement-id 1");
    workspace.call_operation("update_prices ESH7=6013.25");
    let imported = copy_through_export(&workspace);
    let list_amounts = |workspace: &Workspace| {
        BTreeSet::from_iter(workspace.run_command("settle").lines().map(String::from))
    };
    let expected = list_amounts(&workspace);
    drop(cluster);
    let _cluster = imported.start_cluster();
    assert_eq!(list_amounts(&imported), expected);
    let portfolios = &read_csv_files(&workspace.get_path("output"))["portfolios.csv"];
    assert!(
        portfolios.contains("\nGSI-HOUSE-01,100,25264000.00,264000,0,6000.00,"),
        "{portfolios}"
    );
}

#[test]
fn state_that_a_new_book_may_not_have_is_exported_and_imported() {
    let first = create_workspace("import");
    let rows = (0..22).map(|index| format!("{},0,1000000000000,{index}\n", 1 + index / 21));
    let positions = format!("portfolio,instrument,quantity,trade_id\n{}", rows.collect::<String>());
    fs::write(first.get_path("input/positions.csv"), positions).unwrap();
    first.run_command("init --replicas 4 --import input");
    let cluster = first.start_cluster();
    first.call_operation("update_prices 0=1000000000000");
    first.assert_error("call get_margin 1", "too large to margin");
    first.call_operation("settle_portfolio 2");
    first.call_operation("open_portfolio 4 --owner 5");
    let second = copy_through_export(&first);
    drop(cluster);
    let expected = read_csv_files(&first.get_path("output"));
    for row in ["\n1,100,2500000,0,0,,,,,0,0\n", "\n2,100,999999989750000000400000,", "\n4,5,"] {
        assert!(expected["portfolios.csv"].contains(row), "{}", expected["portfolios.csv"]);
    }

    let _cluster = second.start_cluster();
    second.run_command("export --output output");
    let actual = read_csv_files(&second.get_path("output"));
    for name in ["portfolios.csv", "positions.csv", "prices.csv"] {
        assert_eq!(actual[name], expected[name]);
    }
}

#[test]
fn firm_that_is_imported_by_public_key_calls_with_its_own_key() {
    let workspace = create_workspace("futures");
    let output = workspace.run_command("keygen --client 100 gsi.key");
    let clients = format!("client,name,public_key\n100,GSI,{}\n,MRX,\n,NTC,\n", output.trim());
    fs::write(workspace.get_path("input/clients.csv"), clients).unwrap();
    workspace.run_command("init --replicas 4 --import input");
    let has_key_file = |name| workspace.get_path(format!("cluster/clients/{name}.key")).exists();
    assert_eq!(["GSI", "MRX"].map(has_key_file), [false, true]);
    let _cluster = workspace.start_cluster();
    assert_eq!(
        workspace.call_operation("--key-file gsi.key get_margin GSI-HOUSE-01")["owner"],
        100
    );
}

#[test]
fn failed_import_or_export_leaves_nothing() {
    let workspace = create_workspace("import");
    let count_entries = || fs::read_dir(workspace.get_path(".")).unwrap().count();
    let path = workspace.get_path("input/positions.csv");
    let positions = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("{positions}1,0,12.5,,\n")).unwrap();
    workspace.assert_error("init --import input", "positions.csv, row 8: quantity is \"12.5\"");
    assert_eq!(count_entries(), 1);

    fs::write(&path, positions).unwrap();
    workspace.run_command("init --replicas 4 --import input");
    assert!(
        !workspace.create_command("export --output output --timeout 1").status().unwrap().success()
    );
    assert_eq!(count_entries(), 2);
}

#[test]
fn flags_skip_a_row_confirm_prices_and_verify_totals() {
    let workspace = create_workspace("futures");
    let path = workspace.get_path("input/positions.csv");
    let positions = fs::read_to_string(&path).unwrap().replacen("6001.75", "300087.50", 1);
    fs::write(&path, format!("Open positions\nAccount,4711\n{positions}")).unwrap();
    let mut command = String::from("init --replicas 4 --import input");
    for flag in ["--skip-row positions.csv:2", "--confirm-lot-prices"] {
        workspace.assert_error(&command, flag);
        command = format!("{command} {flag}");
    }
    command += " --control-total portfolios.csv:collateral=60550000.50 --control-total";
    workspace.assert_error(&format!("{command} positions.csv:rows=19"), "has 18 data rows");
    let output =
        workspace.create_command(&format!("{command} positions.csv:rows=18")).output().unwrap();
    let warnings = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{warnings}");
    for expected in
        ["row 1: skipped the title \"Open positions\"", "row 2: skipped the row \"Account,4711\""]
    {
        assert!(warnings.contains(expected), "no {expected:?} in {warnings}");
    }
}

#[test]
fn machines_of_a_host_list_load_their_shares_from_the_files() {
    let workspace = create_workspace("import");
    let clients = "client,name,roles,weight,object_quota,created_object_count,is_revoked\n\
                   100,firm-100,1,1,5,5,false\n101,former,1,1,5,2,true\n";
    fs::write(workspace.get_path("input/clients.csv"), clients).unwrap();
    let replicas = "[[replicas]]\ncoordinator = '127.0.0.1'\n".repeat(4);
    let host_list = format!("[defaults]\nfirst_port = {}\n{replicas}", allocate_ports(16).unwrap());
    fs::write(workspace.get_path("hosts.toml"), host_list).unwrap();
    workspace.run_command("init --hosts hosts.toml --import input");
    for replica in 0..4 {
        workspace.run_command(&format!("load --replica {replica} --import input"));
    }
    let _cluster = workspace.start_cluster();
    let reply = workspace.call_operation("--as firm-100 get_margin 2");
    assert_eq!(reply["margin"]["requirement"], 5_000 * 402 * 16 / 100);
    workspace.assert_error("call --as firm-100 open_portfolio 40", "quota");
    workspace.run_command("export --output output");
    let clients = &read_csv_files(&workspace.get_path("output"))["clients.csv"];
    assert!(clients.contains("\n101,former,1,1,5,2,false,true,"), "{clients}");
}

#[test]
fn export_names_a_lost_portfolio_and_writes_nothing() {
    let workspace = create_workspace("futures");
    workspace.run_command("init --import input --replicas 4");
    let object = selex_margin::get_portfolio_object(&"GSI-HOUSE-01".parse().unwrap());
    for store in (0..4).map(|replica| workspace.open_object_store(replica)) {
        store
            .prune_older_versions(&[ObjectVersion { object, version: Sequence(u64::MAX) }])
            .unwrap();
        store.sync().unwrap();
    }
    let _cluster = workspace.start_cluster();
    let expected = format!("cannot read portfolio {}, so no export was written", object.0);
    workspace.assert_error("export --output book --timeout 5", &expected);
    assert!(!workspace.get_path("book").exists());
}

#[test]
fn load_refuses_another_book_than_that_of_init() {
    let workspace = create_workspace("futures");
    let replicas = "[[replicas]]\ncoordinator = '127.0.0.1'\nworkers = ['127.0.0.1']\n".repeat(4);
    fs::write(workspace.get_path("hosts.toml"), replicas).unwrap();
    workspace.run_command("init --hosts hosts.toml --import input");
    workspace.run_command("init --hosts hosts.toml --cluster generated");
    let expected_error = "is not the state that the cluster was created with";
    workspace.assert_error("load --cluster generated --replica 0 --import input", expected_error);

    let path = workspace.get_path("input/portfolios.csv");
    let original = fs::read_to_string(&path).unwrap();
    let mut rows: Vec<_> = original.split_inclusive('\n').collect();
    rows[1..].reverse();
    let commands = ["", "--worker 1"].map(|it| format!("load --replica 0 {it} --import input"));
    for text in [rows.concat(), original.replace(".50", ".51"), original.replace(",GSI,", ",GS,")] {
        fs::write(&path, text).unwrap();
        commands.iter().for_each(|command| workspace.assert_error(command, expected_error));
    }
    fs::write(&path, original.replace('\n', "\r\n")).unwrap();
    commands.iter().for_each(|command| drop(workspace.run_command(command)));
}

#[test]
fn name_of_several_clients_is_no_key_file() {
    let workspace = create_workspace("import");
    let clients = "client,name,roles\n50,A,clearing_house\n100,A,\n101,prices,\n";
    fs::write(workspace.get_path("input/clients.csv"), clients).unwrap();
    let output = workspace.create_command("init --replicas 4 --import input").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("client-100.key"), "{output:?}");
    let find_client = |name| Some(workspace.get_directory().load_client_key(name).ok()?.client.0);
    let actual = ["A", "client-50", "client-100", "client-101", "prices"].map(find_client);
    assert_eq!(actual, [None, Some(50), Some(100), Some(101), Some(1)]);
}

#[test]
fn json_number_is_booked_as_written_or_refused() {
    let workspace = create_workspace("futures");
    workspace.run_command("init --replicas 4 --import input");
    let _cluster = workspace.start_cluster();
    let gateway = Gateway::start(&workspace, "clearing-house-0", "");
    let post_deposit = |amount| {
        let fields = r#""operation": "adjust_collateral", "portfolio": "GSI-HOUSE-01""#;
        gateway.post_operation(&format!(r#"{{{fields}, "amount": {amount}}}"#), &[])
    };
    for (amount, expected) in [
        ("200000000000000.01", "more than 15 digits"),
        ("0.019999999999999999999", "more than 15 digits"),
        ("1.0e-400", "more than 15 digits"),
        ("5e2", "or in its minor unit"),
        ("1.5E+3", "or in its minor unit"),
    ] {
        let (status, body) = post_deposit(amount);
        assert!(status != 200 && body.to_string().contains(expected), "{amount}: {body}");
    }
    let replies = ["500.0", "1.0E7", "2.5e-1", "1.500000000000000000"].map(post_deposit);
    assert_eq!(replies[3].1["margin"]["collateral"], "35000501.75");
    let text = r#"{"name": "a\"5e2\\", "other": "0.019999999999999999999"}"#;
    assert_eq!(selex_margin::normalize_json_numbers(text).unwrap(), text);
}

#[test]
fn number_that_is_the_name_of_another_client_is_no_identifier() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let key = workspace.get_directory().load_client_key("prices").unwrap();
    workspace.get_directory().write_client_keys([("101", &key)]).unwrap();
    let _cluster = workspace.start_cluster();
    // An archive starts at the current checkpoint, which must precede the requests.
    drop(crate::backup::start_unattached_archiver(&workspace));
    workspace.call_operation("open_portfolio A --owner 101");
    workspace.call_operation("open_portfolio B --owner 100");

    workspace.run_command("archive --output archive --until-sequence 2");
    let source = workspace.get_directory().path().display().to_string();
    let command = format!("history --archive archive --source-cluster {source} --client");
    workspace.assert_error(&format!("{command} 101"), "id:101 or id:1");
    assert_eq!(workspace.run_command(&format!("{command} id:101")), "");
    fs::write(workspace.get_directory().get_client_key_path("101"), "damaged").unwrap();
    workspace.assert_error(&format!("{command} 101"), "101.key");
}

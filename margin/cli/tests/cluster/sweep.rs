//! `deficits` and `settle`.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read};
use std::process::{ChildStdout, Stdio};

use serde_json::{Value, json};

use crate::common::gateway::Gateway;
use crate::common::{ChildGuard, Workspace};

/// Their JSON lines exceed a pipe's buffer, so `settle` cannot finish until its output is read.
const PORTFOLIO_COUNT: usize = 400;

fn parse_replies(output: &str) -> Vec<Value> {
    let lines = output.lines().filter(|line| line.starts_with('{'));
    lines.map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn every_portfolio_is_examined_and_settled_once() {
    let workspace = Workspace::new();
    let book = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/futures");
    std::os::unix::fs::symlink(book, workspace.get_path("input")).unwrap();
    workspace.run_command("init --import input");
    let _cluster = workspace.start_cluster();
    assert_eq!(parse_replies(&workspace.run_command("deficits --json")), [] as [Value; 0]);

    // A portfolio that is newer than any checkpoint counts too.
    for operation in [
        "open_portfolio NEW --owner GSI",
        "adjust_collateral NEW --amount 20000.00",
        "book_trade NEW --trade-id 1 --instrument CLG7 --quantity 1 --price 71.43",
        "update_prices CLG7=-37.63 --confirm",
    ] {
        workspace.call_operation(operation);
    }
    let deficits = parse_replies(&workspace.run_command("deficits --json --concurrency 2"));
    let reply = deficits.iter().find(|reply| reply["portfolio"] == "NEW").unwrap();
    assert_eq!(reply["margin"]["excess"], "-94704.50");
    assert!(deficits.iter().all(|reply| reply["portfolio"] != "GSI-HOUSE-01"));
    assert!(workspace.run_command("deficits").contains("-94704.50"));
    workspace.assert_error("settle --as GSI", "does not have the clearing_house role");

    let settlements = parse_replies(&workspace.run_command("settle --json"));
    let reply = settlements.iter().find(|reply| reply["portfolio"] == "NEW").unwrap();
    assert_eq!(reply["amount"], "-109060.00");
    let repetitions = parse_replies(&workspace.run_command("settle --json --id 2"));
    // The new portfolio makes up for the header.
    let rows = std::fs::read_to_string(format!("{book}/portfolios.csv")).unwrap();
    assert_eq!(repetitions.len(), rows.lines().count());
    assert!(repetitions.iter().all(|reply| reply["status"] == "unchanged"));
}

/// Each even portfolio is long one contract, and each odd one is short. The price has risen by 10.
fn create_balanced_book() -> Workspace {
    let workspace = Workspace::new();
    let mut portfolios = String::from("portfolio,owner,collateral,currency\n");
    let mut positions = String::from("portfolio,instrument,quantity,price\n");
    for index in 0..PORTFOLIO_COUNT {
        portfolios += &format!("P{index},FIRM,1000000.00,USD\n");
        positions += &format!("P{index},ES,{},5990.00\n", [1, -1][index % 2]);
    }
    let prices =
        "instrument,type,price,multiplier,currency,risk_class\nES,future,6000.00,50,USD,EQ_INDEX\n";
    std::fs::create_dir(workspace.get_path("input")).unwrap();
    for (name, text) in [
        ("portfolios", portfolios.as_str()),
        ("positions", &positions),
        ("prices", prices),
        ("scenarios", include_str!("../../../../examples/futures/scenarios.csv")),
    ] {
        std::fs::write(workspace.get_path(format!("input/{name}.csv")), text).unwrap();
    }
    workspace.run_command("init --replicas 4 --import input");
    workspace
}

/// Returns once `settle` has printed an amount.
fn start_settlement(workspace: &Workspace) -> (ChildGuard, BufReader<ChildStdout>) {
    let mut command = workspace.create_command("settle --json --concurrency 32");
    let mut process = ChildGuard(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut reader = BufReader::new(process.0.stdout.take().unwrap());
    assert!(!reader.fill_buf().unwrap().is_empty());
    (process, reader)
}

/// Asserts that `output` has each amount of the first settlement of [`create_balanced_book`] once.
#[track_caller]
fn assert_first_settlement(output: &str) {
    let mut expected: BTreeMap<_, _> = (0..PORTFOLIO_COUNT)
        .map(|index| (format!("P{index}"), ["500.00", "-500.00"][index % 2]))
        .collect();
    for reply in parse_replies(output) {
        assert_eq!(reply["amount"].as_str(), expected.remove(reply["portfolio"].as_str().unwrap()));
        assert_eq!([&reply["settlement_id"], &reply["price_version"]], [1, 0]);
    }
    assert_eq!(expected, BTreeMap::new());
}

/// Raises the price, and trades between portfolios that are spread over the sweep's order.
fn send_live_traffic(workspace: &Workspace) {
    for index in 0..10 {
        workspace.call_operation(&format!("update_prices ES={}", 6_001 + index));
        workspace.call_operation(&format!(
            "clear_trade P{index} P{} --trade-id 1 --instrument ES --quantity 1 --price 6000",
            index + 100
        ));
    }
}

#[test]
fn settlement_beside_prices_and_trades_has_one_price_version_and_sums_to_zero() {
    let workspace = create_balanced_book();
    let _cluster = workspace.start_cluster();
    let (mut process, mut reader) = start_settlement(&workspace);
    send_live_traffic(&workspace);
    assert_eq!(process.0.try_wait().unwrap(), None);
    let mut output = String::new();
    reader.read_to_string(&mut output).unwrap();
    assert!(process.0.wait().unwrap().success());
    assert_first_settlement(&output);

    let table = workspace.run_command("settle --id 2");
    let rows: BTreeMap<_, _> = table.lines().filter_map(|row| row.split_once(' ')).collect();
    assert_eq!(["P0", "P1", "(sum)"].map(|name| rows[name].trim()), ["1000.00", "0.00", "0.00"]);
}

#[test]
fn dry_run_interrupted_settlement_and_repeat_print_the_same_amounts() {
    let workspace = create_balanced_book();
    let _cluster = workspace.start_cluster();
    let get_collateral =
        || workspace.call_operation("get_margin P0")["margin"]["collateral"].take();
    assert_first_settlement(&workspace.run_command("settle --json --dry-run"));
    assert_eq!(get_collateral(), "1000000.00");

    drop(start_settlement(&workspace));
    send_live_traffic(&workspace);
    workspace.assert_error("settle --id 2", "settlement 1 is open");
    for arguments in ["--dry-run", "", "--id 1"] {
        assert_first_settlement(&workspace.run_command(&format!("settle --json {arguments}")));
        assert_eq!(get_collateral(), "1000500.00");
    }

    let gateway = Gateway::start(&workspace, "clearing-house-0", "");
    workspace.assert_error("call start_settlement", "pass settlement_id 2");
    let start = json!({"operation": "start_settlement", "settlement_id": 2});
    let (status, reply) = gateway.post_operation(&start, &[]);
    assert_eq!((status, &reply["settlement_id"]), (200, &json!(2)));
    let report = workspace.call_operation("report_settlement P0 --settlement-id 2");
    assert_eq!(report["amount"], "1000.00");
    assert_eq!(
        workspace.call_operation("finish_settlement --settlement-id 2")["status"],
        "applied"
    );
}

#[test]
fn totals_and_a_nonzero_sum_are_printed_although_a_portfolio_overflows() {
    let workspace = create_balanced_book();
    let _cluster = workspace.start_cluster();
    workspace.call_operation(
        "list_instrument X --type future --currency USD --price 0.01 --multiplier 1 --risk-class ENERGY",
    );
    workspace.call_operation("adjust_collateral P0 --amount 100000000000.00");
    for trade_id in 0..21 {
        workspace.call_operation(&format!(
            "book_trade P0 --trade-id {trade_id} --instrument X --quantity 1000000000000 --price 0.01"
        ));
    }
    workspace.call_operation("update_prices X=10000000000.00 --confirm");
    let warning = "warning: the amounts sum to 209999999999790000000000.00 instead of 0";
    for (arguments, is_success, expected) in [
        ("deficits", false, ["too large to margin", "0 in deficit of 399 portfolios"]),
        ("settle --dry-run", true, ["Would settle 400 portfolios", warning]),
        ("settle", true, ["and 100000.00 of losses", warning]),
    ] {
        let output = workspace.create_command(arguments).output().unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.success(), is_success, "{message}");
        assert!(expected.iter().all(|text| message.contains(text)), "{message}");
    }
}

#[test]
fn right_to_left_override_in_a_name_is_escaped() {
    let workspace = create_balanced_book();
    let _cluster = workspace.start_cluster();
    let name = "A\u{202e}B";
    for operation in [
        format!("open_portfolio {name}"),
        format!("adjust_collateral {name} --amount 30000.00"),
        format!("book_trade {name} --trade-id 1 --instrument ES --quantity 1 --price 6000.00"),
        "update_prices ES=5000.00 --confirm".into(),
    ] {
        workspace.call_operation(&operation);
    }
    for arguments in ["deficits", "deficits --json", "settle", &format!("call get_margin {name}")] {
        let output = workspace.run_command(arguments);
        assert!(output.contains("A\\u202eB") && !output.contains(name), "{arguments}: {output}");
    }
    workspace.assert_error(&format!("call get_margin {name}2"), "A\\u202eB2");
}

#[test]
fn settlement_stays_open_if_its_reader_has_exited() {
    let workspace = create_balanced_book();
    let _cluster = workspace.start_cluster();
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let output = workspace.create_command("settle --json").stdout(writer).output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && message.contains("`selex settle --id 1`"), "{message}");
    assert_first_settlement(&workspace.run_command("settle --json"));
}

/// A request without an identifier would start the next settlement if it were delayed.
#[test]
fn settle_names_its_settlement_and_can_be_repeated_after_the_next() {
    let workspace = create_balanced_book();
    let _cluster = workspace.start_cluster();
    workspace.run_command("archive --output archive --until-sequence 0");
    let sequence = parse_replies(&workspace.run_command("settle --json"))[0]["sequence"].take();
    workspace.run_command(&format!("archive --output archive --until-sequence {sequence}"));
    let history = workspace.run_command("history --archive archive");
    let start = history.lines().find(|line| line.contains("start_settlement")).unwrap();
    assert_eq!(start.matches("\"settlement_id\":1").count(), 2, "{start}");

    workspace.call_operation("update_prices ES=6001");
    workspace.assert_error("settle", "settlement 1 is finished; pass --id 2");
    assert_eq!(workspace.call_operation("get_margin P0")["margin"]["collateral"], "1000500.00");
    workspace.run_command("settle --id 2");
    for arguments in ["--id 1", "--id 1 --dry-run"] {
        assert_first_settlement(&workspace.run_command(&format!("settle --json {arguments}")));
    }
}

#[test]
fn reservation_is_no_deficit() {
    let workspace = create_balanced_book();
    let _cluster = workspace.start_cluster();
    workspace.call_operation(
        "reserve_margin P0 --order-id 1 --instrument ES --quantity 40 --duration-ms 3600000",
    );
    workspace.call_operation("update_prices ES=6300.00");
    let reply = workspace.call_operation("get_margin P0");
    assert!(reply["margin"]["excess"].as_str().unwrap().starts_with('-'), "{reply}");
    assert_eq!(workspace.run_command("deficits"), "");
}

#[test]
fn unusable_portfolio_is_named_and_stops_neither_a_settlement_nor_an_export() {
    let workspace = create_balanced_book();
    let _cluster = workspace.start_cluster();
    for operation in [
        "list_instrument OLD --type future --currency USD --price 7.5 --multiplier 10 --risk-class EQ_INDEX",
        "book_trade P0 --trade-id 1 --instrument OLD --quantity 1 --price 7.5",
        "expire_instruments OLD=7.6",
    ] {
        workspace.call_operation(operation);
    }
    for id in 1..=8 {
        workspace.call_operation(&format!("start_settlement --settlement-id {id}"));
        workspace.call_operation(&format!("finish_settlement --settlement-id {id} --confirm"));
    }
    for command in ["settle --dry-run", "settle --id 9", "settle --id 10", "export --output export"]
    {
        let output = workspace.create_command(command).output().unwrap();
        let errors = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{command}: {errors}");
        assert!(errors.contains("portfolio P0 has a position in a removed instrument"), "{errors}");
    }
    let import = "init --replicas 4 --cluster copy --import export";
    workspace.assert_error(import, "--discard unusable-portfolios");
    workspace.run_command(&format!("{import} --discard unusable-portfolios"));
    let rows = std::fs::read_to_string(workspace.get_path("export/portfolios.csv")).unwrap();
    assert_eq!(rows.lines().skip(1).count(), PORTFOLIO_COUNT - 1);
}

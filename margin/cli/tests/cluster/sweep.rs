//! `deficits` and `settle`.

use serde_json::Value;

use crate::common::Workspace;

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
    let repetitions = parse_replies(&workspace.run_command("settle --json"));
    // The new portfolio makes up for the header.
    let rows = std::fs::read_to_string(format!("{book}/portfolios.csv")).unwrap();
    assert_eq!(repetitions.len(), rows.lines().count());
    assert!(repetitions.iter().all(|reply| reply["status"] == "unchanged"));
}

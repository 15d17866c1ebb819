//! A firm lists its own portfolios and deficits.

use serde_json::{Value, json};

use crate::common::Workspace;
use crate::common::gateway::Gateway;

const BOOK: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/futures");

fn list_deficit_names(gateway: &Gateway, query: &str) -> Vec<Value> {
    let (status, page) = gateway.get_page(&format!("/v1/deficits{query}"));
    assert_eq!(status, 200, "{page}");
    let page: Value = page.parse().unwrap();
    assert_eq!([&page["failures"], &page["next_cursor"]], [&json!([]), &Value::Null]);
    page["replies"].as_array().unwrap().iter().map(|reply| reply["portfolio"].clone()).collect()
}

#[test]
fn firm_lists_its_portfolios_and_deficits_also_after_a_restore() {
    let workspace = Workspace::with_cluster(&format!("--replicas 4 --import {BOOK}"));
    let cluster = workspace.start_cluster();
    workspace.run_command("archive --output archive --until-sequence 0");
    workspace.run_command("backup --output backup");
    workspace.run_command("call --as GSI open_portfolio OWN --idempotency-key a");
    workspace.run_command("call open_portfolio NAMED --owner GSI");
    workspace.run_command("call open_portfolio OTHER --owner MRX");
    workspace.assert_error("call --as GSI open_portfolio OTHER", "already exists");
    for (buyer, trade_id) in [("OWN", 1), ("OTHER", 2)] {
        workspace.run_command(&format!(
            "call clear_trade {buyer} NTC-HOUSE-01 --trade-id {trade_id} --instrument ESH7 \
             --quantity 1 --price 6012.25 --allow-deficit"
        ));
    }
    let expected = "GSI-CLIENT-OMNI\nGSI-HOUSE-01\nNAMED\nOWN\n";
    assert_eq!(workspace.run_command("portfolios --as GSI"), expected);
    assert_eq!(workspace.run_command("portfolios --owner GSI"), expected);
    workspace.assert_error("portfolios", "must name the owner");
    for owner in ["MRX", "101", "UNREGISTERED"] {
        workspace.assert_error(&format!("portfolios --as GSI --owner {owner}"), "clearing_house");
    }
    workspace.assert_error("call --as GSI list_portfolios --cursor 3", "not a next_cursor");

    let firm = Gateway::start(&workspace, "GSI", "--timeout 60");
    let house = Gateway::start(&workspace, "clearing-house-0", "--timeout 60");
    assert_eq!(list_deficit_names(&firm, ""), ["OWN"]);
    assert_eq!(list_deficit_names(&house, "?owner=MRX"), ["OTHER"]);
    for (query, status) in [("owner=MRX", 422), ("cursor=x", 400), ("ownr=GSI", 400)] {
        assert_eq!(firm.get_page(&format!("/v1/deficits?{query}")).0, status, "{query}");
    }
    assert_eq!(workspace.run_command("deficits --json").lines().count(), 2);

    let last_sequence = &workspace.call_operation("get_market")["sequence"];
    workspace.run_command(&format!("archive --output archive --until-sequence {last_sequence}"));
    drop(cluster);
    std::fs::rename(workspace.get_path("cluster"), workspace.get_path("source")).unwrap();
    let sources = "--archive archive --backup backup --source-cluster source";
    workspace.run_command(&format!("audit {sources}"));
    workspace.run_command(&format!("restore {sources} --replicas 4 --accept-loss-after 0"));
    let _cluster = workspace.start_cluster();
    assert_eq!(workspace.run_command("portfolios --as GSI"), expected);
    std::fs::remove_file(workspace.get_path("cluster/clients/administrator.key")).unwrap();
    let deficit: Value = workspace.run_command("deficits --as GSI --json").parse().unwrap();
    assert_eq!(deficit["portfolio"], "OWN");
}

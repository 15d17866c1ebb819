//! A firm follows the changes of its own portfolios.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use selex_client::{Client, ClientOptions, QueryError};
use selex_replica::{Faults, set_faults};
use selex_types::{ClientId, Query, ReplicaId, Sequence};
use serde_json::{Value, json};

use crate::common::{ChildGuard, TIMEOUT, Workspace};

fn read_changes(workspace: &Workspace, firm: u32, first: &Value, last: &Value) -> Vec<Value> {
    let command = format!("watch --as firm-{firm} --from-sequence {first} --until-sequence {last}");
    workspace.run_command(&command).lines().map(|line| line.parse().unwrap()).collect()
}

#[test]
fn firm_sees_its_own_side_of_each_change_once_while_a_replica_lies() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    let faults = Faults { wrong_result: true, ..Faults::default() };
    set_faults(cluster.directory(), ReplicaId(0), faults).unwrap();
    let mut command = workspace.create_command("watch --as firm-100");
    let mut watcher =
        ChildGuard(command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap());
    let mut messages = BufReader::new(watcher.0.stderr.take().unwrap()).lines();
    assert_eq!(messages.next().unwrap().unwrap(), "Watching as client 100 from request 1.");

    // Portfolio 0 belongs to firm 100, and portfolio 1 to firm 101.
    let keyed_deposit = "adjust_collateral 0 --amount 7 --idempotency-key first";
    let deposit = workspace.call_operation(keyed_deposit);
    workspace.call_operation(keyed_deposit);
    workspace.call_operation("adjust_collateral 1 --amount 8");
    workspace.call_operation("--as firm-100 get_margin 0");
    let withdrawal = "call adjust_collateral 0 --amount=-1000000000000000";
    assert_eq!(workspace.create_command(withdrawal).output().unwrap().status.code(), Some(3));
    let trade = workspace
        .call_operation("clear_trade 1 0 --trade-id T1 --instrument 3 --quantity 2 --price 100");

    let lines = BufReader::new(watcher.0.stdout.take().unwrap()).lines().take(2);
    let changes: Vec<Value> = lines.map(|line| line.unwrap().parse().unwrap()).collect();
    let create_line = |reply: &Value, change| json!({"sequence": reply["sequence"], "time_us": reply["time"], "change": change});
    let side = json!({"portfolio": 0, "amount": 7, "margin": deposit["margin"]});
    let expected_deposit =
        create_line(&deposit, json!({"operation": "adjust_collateral", "portfolios": [side]}));
    let create_trade = |side| {
        let change = json!({"operation": "clear_trade", "trade_id": "T1", "instrument": 3, "price": 100, "portfolios": [side]});
        create_line(&trade, change)
    };
    let sale =
        create_trade(json!({"portfolio": 0, "quantity": -2, "margin": trade["seller_margin"]}));
    assert_eq!(changes, [expected_deposit, sale]);

    // The records are now read from the disks.
    let replicas = [0, 1, 2, 3].map(ReplicaId);
    replicas.iter().for_each(|&replica| cluster.kill(replica).unwrap());
    replicas[1..].iter().for_each(|&replica| cluster.restart(replica).unwrap());
    let last = &trade["sequence"];
    assert_eq!(read_changes(&workspace, 100, &json!(1), last), changes);
    assert_eq!(read_changes(&workspace, 100, &json!(2), last), changes[1..]);
    let purchase =
        create_trade(json!({"portfolio": 1, "quantity": 2, "margin": trade["buyer_margin"]}));
    assert_eq!(read_changes(&workspace, 101, last, last), [purchase]);
    assert!(read_changes(&workspace, 102, &json!(1), last).is_empty());

    workspace.run_command("client revoke 101");
    workspace.assert_error("watch --as firm-101 --from-sequence 1", "unauthorized");
}

#[tokio::test]
async fn changes_of_another_firm_are_refused() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let key = workspace.get_directory().load_client_key("firm-101").unwrap().key;
    for administrator_key in [None, Some(key)] {
        let options = ClientOptions { administrator_key, ..ClientOptions::default() };
        let client = Client::open(&workspace.get_path("cluster"), options).unwrap();
        let query = Query::Changes { client: ClientId(100), after: Sequence(0) };
        let result = client.query_replica(ReplicaId(0), query, TIMEOUT).await;
        assert!(matches!(result, Err(QueryError::Unauthorized { .. })), "{result:?}");
    }
}

//! The gateway's documentation and its sessions.

use futures::StreamExt;
use selex_client::{Client, ClientOptions};
use selex_margin::Operation;
use serde_json::{Value, json};

use crate::common::Workspace;
use crate::common::gateway::Gateway;

#[test]
fn every_operation_has_a_working_example_in_the_document_and_on_the_page() {
    let workspace = Workspace::new();
    let book = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/futures");
    std::os::unix::fs::symlink(book, workspace.get_path("input")).unwrap();
    workspace.run_command("init --replicas 4 --import input");
    let _cluster = workspace.start_cluster();
    workspace.run_command("client update 2 --roles clearing_house,prices");
    let gateway = Gateway::start(&workspace, "clearing-house-0", "--timeout 60");
    let document: Value = gateway.get_page("/openapi.json").1.parse().unwrap();
    let call = &document["paths"]["/v1/call"]["post"];
    let [requests, replies] = [&call["requestBody"], &call["responses"]["200"]]
        .map(|body| &body["content"]["application/json"]["examples"]);
    let operations = document["components"]["schemas"]["Operation"]["oneOf"].as_array().unwrap();
    let mut names: Vec<_> = (operations.iter())
        .map(|schema| schema["properties"]["operation"]["enum"][0].as_str().unwrap())
        .collect();
    names.sort_by_key(|name| replies[name]["value"]["sequence"].as_u64());
    let (_, page) = gateway.get_page("/");
    for name in names {
        let (status, reply) = gateway.post_operation(&requests[name]["value"], &[]);
        assert_eq!(status, 200, "{name}: {reply}");
        for field in ["operation", "status", "margin"] {
            assert_eq!(reply[field], replies[name]["value"][field], "{name}");
        }
        assert!(page.contains(&format!("operation&quot;: &quot;{name}&quot;")), "{name}: {page}");
    }
    assert!(page.contains("<td>price<td>Decimal<td>no<td>Defaults to the market price."), "{page}");
}

#[tokio::test]
async fn call_after_the_eviction_of_the_session_takes_effect_once() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let gateway = Gateway::start(&workspace, "clearing-house-0", "--timeout 60");
    let deposit_collateral = || {
        let deposit = json!({"operation": "adjust_collateral", "portfolio": 0, "amount": 1});
        let (status, reply) = gateway.post_operation(&deposit, &[]);
        assert_eq!(status, 200, "{reply}");
        reply["margin"]["collateral"].as_i64().unwrap()
    };
    let collateral = deposit_collateral();
    let client = Client::open(&workspace.get_path("cluster"), ClientOptions::default()).unwrap();
    let key_path = workspace.get_path("cluster/clients/clearing-house-0.key");
    let call_in_new_session = async |_| {
        let payload = Operation::GetMargin { portfolio: 1.into() }.encode();
        client.call(&client.load_identity(&key_path).unwrap(), payload).await.unwrap();
    };
    // A client keeps at most 1,024 sessions.
    futures::stream::iter(0..1100).for_each_concurrent(32, call_in_new_session).await;
    assert_eq!(deposit_collateral(), collateral + 1);
}

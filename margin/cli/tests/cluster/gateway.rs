//! The gateway's documentation and its sessions.

use serde_json::Value;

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

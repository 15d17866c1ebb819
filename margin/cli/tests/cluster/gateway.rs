//! The gateway's documentation, sessions and connections.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::thread::sleep;
use std::time::Duration;

use futures::StreamExt;
use rustix::process::Signal;
use selex_client::{Client, ClientOptions};
use selex_margin::Operation;
use selex_types::ReplicaId;
use serde_json::{Value, json};

use crate::common::gateway::Gateway;
use crate::common::{Workspace, wait_until};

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

fn encode_deposit(headers: &str, amount: &str) -> String {
    let body =
        format!(r#"{{"operation": "adjust_collateral", "portfolio": 0, "amount": {amount}}}"#);
    format!(
        "POST /v1/call HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n{headers}\
         Content-Length: {}\r\n\r\n{body}",
        body.len()
    )
}

/// Returns the connection, on which `suffix` follows the request.
fn write_deposit(gateway: &Gateway, headers: &str, suffix: &str) -> TcpStream {
    write_request(gateway, &(encode_deposit(headers, "1") + suffix))
}

pub fn write_request(gateway: &Gateway, request: &str) -> TcpStream {
    let mut socket = TcpStream::connect(&gateway.address).unwrap();
    socket.write_all(gateway.authorize_request(request).as_bytes()).unwrap();
    socket
}

pub fn read_status(mut socket: TcpStream) -> u16 {
    let mut start = [0; "HTTP/1.1 200".len()];
    socket.read_exact(&mut start).unwrap();
    str::from_utf8(&start["HTTP/1.1 ".len()..]).unwrap().parse().unwrap()
}

fn get_collateral(gateway: &Gateway) -> i64 {
    let read = json!({"operation": "get_margin", "portfolio": 0});
    gateway.post_operation(&read, &[]).1["margin"]["collateral"].as_i64().unwrap()
}

#[test]
fn default_gateway_refuses_callers_without_its_generated_token() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let gateway = Gateway::start(&workspace, "clearing-house-0", "--timeout 60");
    let other_gateway = Gateway::start(&workspace, "firm-100", "");
    let collateral = get_collateral(&gateway);
    let reads = ["/v1/changes", "/metrics"]
        .map(|path| format!("GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n"));
    for request in reads.into_iter().chain([encode_deposit("", "1")]) {
        for request in [other_gateway.authorize_request(&request), request] {
            let mut socket = TcpStream::connect(&gateway.address).unwrap();
            socket.write_all(request.as_bytes()).unwrap();
            assert_eq!(read_status(socket), 401, "{request}");
        }
    }
    let token_path = workspace.get_path("cluster/clients/clearing-house-0.token");
    assert_eq!(token_path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let restarted = Gateway::start(&workspace, "clearing-house-0", "--timeout 60");
    assert_eq!(restarted.authorize_request("\r\n"), gateway.authorize_request("\r\n"));
    assert_eq!(get_collateral(&restarted), collateral);
}

#[test]
fn key_files_that_differ_only_in_their_extension_get_separate_tokens() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let [house, firm] = ["clearing-house-0", "firm-100"].map(|name| {
        let source = workspace.get_path(format!("cluster/clients/{name}.key"));
        std::fs::copy(source, workspace.get_path(format!("key.{name}"))).unwrap();
        let arguments = format!("gateway --key-file key.{name} --listen 127.0.0.1:0");
        Gateway::from_command(workspace.create_command(&arguments))
    });
    assert_ne!(house.authorize_request("\r\n"), firm.authorize_request("\r\n"));
}

#[test]
fn gateway_is_ready_only_while_the_cluster_accepts_its_key() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let key_path = "cluster/clients/new.key";
    let public_key = workspace.run_command(&format!("keygen --client 900 {key_path}"));
    let gateways = ["new", "firm-100", "firm-101"].map(|name| Gateway::start(&workspace, name, ""));
    let wait_for_readiness = |expected: [bool; 3]| {
        for (gateway, is_ready) in gateways.iter().zip(expected) {
            let text = if is_ready { "ok" } else { "the cluster refuses the gateway's key" };
            wait_until(text, || gateway.get_page("/readyz").1.starts_with(text));
            let metric = format!("selex_gateway_ready {}", u8::from(is_ready));
            wait_until(&metric, || gateway.get_page("/metrics").1.contains(&metric));
        }
    };
    wait_for_readiness([false, true, true]);
    workspace.run_command(&format!("client add 900 --public-key {public_key}"));
    workspace.run_command("client revoke 100");
    workspace.run_command("client rekey 101 --new-key-file other.key");
    wait_for_readiness([true, false, false]);
}

#[test]
fn paused_gateway_sends_nothing_for_a_caller_that_has_left_or_timed_out() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let gateway = Gateway::start(&workspace, "clearing-house-0", "--timeout 60");
    let collateral = get_collateral(&gateway);
    gateway.send_signal(Signal::STOP);
    sleep(Duration::from_millis(200));
    drop(write_deposit(&gateway, "", ""));
    let waiting = write_deposit(&gateway, "Request-Timeout: 1\r\n", "");
    sleep(Duration::from_millis(1300));
    gateway.send_signal(Signal::CONT);
    assert_eq!(read_status(waiting), 503);
    assert_eq!([get_collateral(&gateway), get_collateral(&gateway)], [collateral; 2]);
}

#[test]
fn disconnect_behind_unread_bytes_ends_the_call() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    let gateway = Gateway::start(&workspace, "clearing-house-0", "--timeout 600");
    let collateral = get_collateral(&gateway);
    (0..2).for_each(|replica| cluster.pause(ReplicaId(replica)).unwrap());
    (0..2).for_each(|replica| cluster.wait_until_paused(ReplicaId(replica)).unwrap());
    drop(write_deposit(&gateway, "", "\r\n"));
    wait_until("the disconnect", || {
        gateway.get_page("/metrics").1.contains("selex_gateway_abandoned_calls_total 1")
    });
    (0..2).for_each(|replica| cluster.resume(ReplicaId(replica)).unwrap());
    assert_eq!([get_collateral(&gateway), get_collateral(&gateway)], [collateral; 2]);
}

#[test]
fn caller_that_shuts_down_its_sending_side_gets_its_response() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let gateway = Gateway::start(&workspace, "clearing-house-0", "--timeout 60");
    // Such a call has one attempt, which may expire on a busy machine. Each must get a response.
    wait_until("an accepted deposit", || {
        let socket = write_deposit(&gateway, "", "");
        socket.shutdown(Shutdown::Write).unwrap();
        read_status(socket) == 200
    });
}

#[test]
fn request_timeout_shortens_a_poll_for_changes() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let gateway = Gateway::start(&workspace, "firm-100", "--timeout 600");
    let request = "GET /v1/changes HTTP/1.1\r\nHost: localhost\r\nRequest-Timeout: 0.1\r\n\r\n";
    let socket = write_request(&gateway, request);
    socket.set_read_timeout(Some(crate::common::TIMEOUT / 3)).unwrap();
    assert_eq!(read_status(socket), 504);
}

#[test]
fn keyed_call_with_a_number_that_release_0_3_accepted_has_an_unknown_outcome() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let gateway = Gateway::start(&workspace, "clearing-house-0", "--timeout 600");
    for (headers, amount, expected) in [
        ("Idempotency-Key: a\r\n", "19.989999999999998", 504),
        ("Idempotency-Key: a\r\n", "0.30000000000000004", 400),
        ("", "19.989999999999998", 400),
    ] {
        let socket = write_request(&gateway, &encode_deposit(headers, amount));
        assert_eq!(read_status(socket), expected, "{headers}{amount}");
    }
}

#[test]
fn keyed_call_that_may_have_applied_in_a_shorter_notation_has_an_unknown_outcome() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let gateway = Gateway::start(&workspace, "prices", "--timeout 60");
    let price = |index| serde_json::json!({"instrument": index, "price": "100.250000000000"});
    let prices = Vec::from_iter((0..6000).map(price));
    let update = serde_json::json!({"operation": "update_prices", "prices": prices}).to_string();
    for (headers, expected) in [(&[("Idempotency-Key", "a")][..], 504), (&[], 400)] {
        let (status, body) = gateway.post_operation(&update, headers);
        assert!(status == expected && body.to_string().contains("is 65536"), "{body}");
    }
}

#[test]
fn keyed_call_that_fails_for_its_headers_or_its_transfer_has_an_unknown_outcome() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let gateway = Gateway::start(&workspace, "clearing-house-0", "--timeout 600");
    for key in ["", "Idempotency-Key: a\r\n"] {
        let request = encode_deposit(key, "1");
        for (request, status_without_key) in [
            (encode_deposit(&format!("{key}Request-Timeout: 0\r\n"), "1"), 400),
            (encode_deposit(&format!("{key}Request-Timeout: -0.2\r\n"), "1"), 400),
            (request.replace("application/json", "text/plain"), 415),
            (request[..request.len() - 1].into(), 400),
        ] {
            let socket = write_request(&gateway, &request);
            socket.shutdown(Shutdown::Write).unwrap();
            let expected = if key.is_empty() { status_without_key } else { 504 };
            assert_eq!(read_status(socket), expected, "{request}");
        }
    }
}

#[test]
fn later_input_does_not_restart_the_timeout_of_a_request_to_a_paused_gateway() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let gateway = Gateway::start(&workspace, "clearing-house-0", "--timeout 60");
    let collateral = get_collateral(&gateway);
    gateway.send_signal(Signal::STOP);
    sleep(Duration::from_millis(200));
    let mut waiting = write_deposit(&gateway, "Request-Timeout: 1\r\n", "");
    sleep(Duration::from_millis(1300));
    waiting.write_all(b"GET /livez HTTP/1.1\r\n\r\n").unwrap();
    gateway.send_signal(Signal::CONT);
    assert_eq!(read_status(waiting), 503);
    assert_eq!([get_collateral(&gateway), get_collateral(&gateway)], [collateral; 2]);
}

#[test]
fn keyed_call_whose_body_is_not_json_has_an_unknown_outcome() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let gateway = Gateway::start(&workspace, "clearing-house-0", "--timeout 600");
    for body in ["", r#"{"operation": "adjust_coll"#, "{}{}"] {
        assert_eq!(gateway.post_operation(&body, &[("Idempotency-Key", "a")]).0, 504, "{body}");
        assert_eq!(gateway.post_operation(&body, &[]).0, 400, "{body}");
    }
}

fn create_batch_deposit(amount: i64, key: &str) -> Value {
    let request = json!({"operation": "adjust_collateral", "portfolio": 0, "amount": amount});
    json!({"request": request, "idempotency_key": key})
}

#[test]
fn each_call_of_a_batch_has_its_own_key_and_outcome() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let gateway = Gateway::start(&workspace, "clearing-house-0", "--timeout 60");
    let collateral = get_collateral(&gateway);
    let first_call = create_batch_deposit(1, "first");
    let (_, first_reply) =
        gateway.post_operation(&first_call["request"], &[("Idempotency-Key", "first")]);
    let mut calls = vec![
        first_call,
        create_batch_deposit(2, "first"),
        create_batch_deposit(4, ""),
        json!({"request": {"operation": "unknown"}}),
        json!({"request": {"operation": "get_margin", "portfolio": 1_000_000_000}}),
    ];
    // Each of these keys occurs twice.
    calls.extend((0..200).map(|index| create_batch_deposit(10, &format!("key-{}", index % 100))));
    let post_batch = || {
        let (status, mut response) = gateway.post_json("/v1/batch", &json!({"calls": calls}), &[]);
        assert_eq!(status, 200, "{response}");
        serde_json::from_value::<Vec<Value>>(response["results"].take()).unwrap()
    };
    let results = post_batch();
    let statuses = Vec::from_iter(results.iter().map(|result| result["status"].as_u64().unwrap()));
    assert_eq!(statuses, [&[200, 409, 400, 400, 422][..], &[200; 200]].concat(), "{results:?}");
    assert_eq!(results[0]["body"], first_reply);
    assert_eq!(results[5..105], results[105..]);
    assert_eq!(post_batch()[5..], results[5..]);
    assert_eq!(get_collateral(&gateway), collateral + 1001);
    assert!(gateway.get_page("/metrics").1.contains(r#"responses_total{status="409"} 2"#));
}

#[test]
fn malformed_or_oversized_batch_sends_no_call() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let gateway = Gateway::start(&workspace, "clearing-house-0", "--timeout 60");
    let (collateral, call) = (get_collateral(&gateway), create_batch_deposit(1, "key"));
    let misspelled_call = json!({"request": call["request"], "key": "other"});
    for (calls, headers, expected_status, expected_text) in [
        (json!([call, misspelled_call]), &[][..], 400, "unknown field `key`"),
        (json!([call]), &[("Idempotency-Key", "key")], 400, "give each call"),
        (json!([call]), &[("Request-Timeout", "-1")], 400, "Request-Timeout"),
        (json!(vec![&call; 1001]), &[], 413, "the limit is 1000"),
        (json!([]), &[], 200, r#"{"results":[]}"#),
    ] {
        let (status, body) = gateway.post_json("/v1/batch", &json!({"calls": calls}), headers);
        assert!(status == expected_status && body.to_string().contains(expected_text), "{body}");
    }
    assert_eq!(get_collateral(&gateway), collateral);
}

#[test]
fn stopped_gateway_has_acknowledged_its_replies() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let gateway = Gateway::start(&workspace, "clearing-house-0", "--timeout 60");
    let calls = Vec::from_iter((0..200).map(|index| create_batch_deposit(1, &index.to_string())));
    assert_eq!(gateway.post_json("/v1/batch", &json!({"calls": calls}), &[]).0, 200);
    gateway.send_signal(Signal::TERM);
    wait_until("the gateway's exit", || gateway.count_open_files() == 0);
    let sequence =
        workspace.call_operation("get_margin 0 --as clearing-house-1")["sequence"].as_u64();
    let directory = workspace.get_directory();
    let [administrator, house] =
        ["administrator", "clearing-house-0"].map(|name| directory.load_client_key(name).unwrap());
    let checkpoint = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let config = directory.load_cluster_for_client().unwrap();
        let cluster = selex_operations::RemoteCluster::connect(&config, &administrator.key);
        cluster.fetch_checkpoint(selex_types::Sequence(sequence.unwrap())).await.unwrap()
    });
    let record = checkpoint.snapshot.decode_client(house.client).unwrap();
    let reply_count: usize = record.sessions.iter().map(|(_, it)| it.replies.iter().count()).sum();
    assert!(reply_count <= 1, "{reply_count} replies are retained");
}

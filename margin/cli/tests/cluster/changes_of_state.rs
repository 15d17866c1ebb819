//! Routes and commands that change the cluster: their deadlines, bodies and reported outcomes.

use std::io::Write;
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixDatagram;
use std::time::Duration;

use selex_types::ReplicaId;
use serde_json::Value;

use crate::common::gateway::Gateway;
use crate::common::{TIMEOUT, Workspace};
use crate::gateway::{read_status, write_request};

/// `request_line` has the method and the path.
fn send_request(gateway: &Gateway, request_line: &str, header: &str, body: &str) -> TcpStream {
    let length = body.len();
    let request = format!(
        "{request_line} HTTP/1.1\r\nHost: localhost\r\n{header}\r\nContent-Length: {length}\r\n\r\n{body}"
    );
    let socket = write_request(gateway, &request);
    socket.set_read_timeout(Some(TIMEOUT / 3)).unwrap();
    socket
}

#[test]
fn partial_or_encoded_body_is_refused_on_every_route() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let gateway = Gateway::start(&workspace, "administrator", "");
    for route in ["PUT /v1/datasets/rates", "POST /v1/call", "POST /v1/batch"] {
        for (header, expected) in [
            ("Content-Range: bytes 6-7/8", 400),
            ("Content-Encoding: gzip", 415),
            ("Content-Encoding: identity\r\nContent-Encoding: br", 415),
            ("Transfer-Encoding: gzip, chunked", 415),
            ("Content-Type: Multipart/form-data; boundary=x", 415),
        ] {
            let socket = send_request(&gateway, route, header, "2\r\n{}\r\n0\r\n\r\n");
            assert_eq!(read_status(socket), expected, "{route} with {header}");
        }
    }
}

#[test]
fn dataset_routes_end_at_their_request_timeout_without_a_later_effect() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    let gateway = Gateway::start(&workspace, "administrator", "--timeout 600");
    let upload = send_request(&gateway, "PUT /v1/datasets/rates", "Request-Timeout: 60", "1");
    assert_eq!(read_status(upload), 200);
    let list_datasets = || workspace.run_command("dataset list");
    let expected = list_datasets();
    (0..4).for_each(|replica| cluster.pause(ReplicaId(replica)).unwrap());
    (0..4).for_each(|replica| cluster.wait_until_paused(ReplicaId(replica)).unwrap());
    let routes = [
        "DELETE /v1/datasets/rates",
        "PUT /v1/datasets/rates",
        "GET /v1/datasets",
        "GET /v1/wrong-results",
    ];
    for route in routes {
        let status = read_status(send_request(&gateway, route, "Request-Timeout: 0.2", "22"));
        assert!(matches!(status, 503 | 504), "{route}: {status}");
    }
    drop(send_request(&gateway, routes[0], "Request-Timeout: 600", ""));
    // A request outlives its caller by 1 s, and a block's time may lag by 2 s.
    std::thread::sleep(Duration::from_secs(4));
    (0..4).for_each(|replica| cluster.resume(ReplicaId(replica)).unwrap());
    assert_eq!([list_datasets(), list_datasets()], [&expected[..]; 2]);
}

#[test]
fn upload_has_no_named_temporary_file() {
    const SENT_BYTES: usize = 64 << 20;
    let workspace = Workspace::with_cluster("--replicas 4");
    let directory = workspace.get_path("temporary");
    std::fs::create_dir(&directory).unwrap();
    let mut command = workspace.create_command(
        "gateway --key-file cluster/clients/administrator.key --listen 127.0.0.1:0",
    );
    command.env("TMPDIR", &directory);
    let gateway = Gateway::from_command(command);
    let request = "PUT /v1/datasets/rates HTTP/1.1\r\nContent-Length: 1000000000\r\n\r\n";
    let mut socket = write_request(&gateway, request);
    // They exceed the socket buffers, so the gateway has stored some.
    socket.write_all(&vec![0; SENT_BYTES]).unwrap();
    assert_eq!(directory.read_dir().unwrap().count(), 0);
}

#[test]
fn body_of_a_proof_has_a_timeout_and_all_routes_are_documented() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let gateway = Gateway::start(&workspace, "administrator", "");
    let document: Value = gateway.get_page("/openapi.json").1.parse().unwrap();
    for path in ["/", "/openapi.json", "/livez", "/readyz", "/metrics"] {
        assert!(document["paths"][path]["get"].is_object(), "{path}");
    }
    let request = "POST /v1/verify-proof HTTP/1.1\r\nContent-Length: 9\r\n\r\n1";
    let socket = write_request(&gateway, request);
    socket.set_read_timeout(Some(2 * TIMEOUT)).unwrap();
    assert_eq!(read_status(socket), 408);
}

#[test]
fn command_that_cannot_print_its_change_does_not_deny_it() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    workspace.wait_until_healthy();
    std::fs::write(workspace.get_path("rates"), "1").unwrap();
    for (arguments, expected) in [
        ("logic set 2", 5),
        ("dataset upload rates rates", 5),
        ("dataset list", 1),
        ("dataset remove rates", 5),
        ("dataset remove rates", 1),
        ("drain --replica 0 --cancel", 5),
    ] {
        // Every write to an unconnected socket fails.
        let socket = OwnedFd::from(UnixDatagram::unbound().unwrap());
        let output = workspace.create_command(arguments).stdout(socket).output().unwrap();
        assert_eq!(output.status.code(), Some(expected), "{arguments}: {output:?}");
    }
}

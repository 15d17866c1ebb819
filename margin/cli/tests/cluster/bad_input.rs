//! Bad configuration and bad requests get a clear error and harm nothing.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;

use bytes::Bytes;
use selex_config::ClusterConfig;
use selex_margin::Operation;
use selex_transport::{Endpoint, Limits, Priority, Purpose};
use selex_types::limits::{MAX_CLIENT_MESSAGE_BYTES, MAX_PAYLOAD_BYTES};
use selex_types::{Answer, ClientMessage, SecretKey, ServerMessage, decode, encode};

use crate::common::{TIMEOUT, Workspace};

#[test]
fn init_refuses_bad_arguments_and_existing_clusters() {
    let workspace = Workspace::new();
    workspace.assert_error("init --replicas 5", "expected 3f + 1");
    workspace.assert_error("init --execution partial", "expected one of `selective`");
    workspace.assert_error("init --workload absent.toml", "absent.toml");
    workspace.assert_error("init --first-port 65530", "exceed 65535");
    workspace.assert_error("init --first-port 0", "expected host:port");
    workspace.assert_error("status", "has no cluster.toml");
    assert_eq!(fs::read_dir(workspace.get_path(".")).unwrap().count(), 0);
    workspace.run_command("init --replicas 4");
    let cluster = workspace.get_directory().load_cluster().unwrap();
    workspace.assert_error("init --replicas 4", "never overwritten");
    assert_eq!(workspace.get_directory().load_cluster().unwrap(), cluster);
}

#[test]
fn missing_default_key_names_the_flags_that_select_another() {
    let workspace = Workspace::with_cluster("--replicas 4");
    fs::remove_dir_all(workspace.get_path("cluster/clients")).unwrap();
    let expected = "without --as or --key-file, this command calls as `clearing-house-0`";
    workspace.assert_error("call get_market", expected);
    workspace.assert_error("drain --replica 0", "needs an administrator's key");
}

#[test]
fn replica_refuses_bad_configuration() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let assert_error_after_edit = |path: &str, old: &str, new: &str, expected_message: &str| {
        let path = workspace.get_path("cluster").join(path);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, text.replacen(old, new, 1)).unwrap();
        workspace.assert_error("replica --replica 0", expected_message);
        fs::write(&path, text).unwrap();
    };
    let settings = "replica-0/replica.toml";
    assert_error_after_edit(settings, "cache_bytes", "cache_size", "unknown field `cache_size`");
    assert_error_after_edit(settings, "_ms = 80", "_ms = 0", "receipt_timeout_ms is 0; expected");
    assert_error_after_edit(settings, "version = 1", "version = 2", "version is 2");
    assert_error_after_edit(
        "cluster.toml",
        "\"selective",
        "\"full",
        "differ from those of the checkpoint",
    );
    workspace.assert_error("replica --replica 4", "no replica 4");
    workspace.assert_error("replica --replica 0 --cache-bytes 5", "cache_bytes is 5");
    workspace.assert_error("replica --replica 0 --cache-bytes 1000000000000000", "memory limit");

    let key_path = workspace.get_path("cluster/replica-0/private.key");
    fs::copy(workspace.get_path("cluster/replica-1/private.key"), &key_path).unwrap();
    workspace.assert_error("replica --replica 0", "is not the key of replica 0");
    fs::set_permissions(&key_path, fs::Permissions::from_mode(0o644)).unwrap();
    workspace.assert_error("replica --replica 0", "chmod it 600");
}

#[test]
fn port_in_use_is_reported_with_its_address() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.get_directory().load_cluster().unwrap();
    let address = &cluster.membership.members[2].client_address;
    let _listener = TcpListener::bind(address).unwrap();
    workspace.assert_error("up", &format!("cannot listen on {address}"));
}

/// Sends `frame` to replica 0 on a new connection, and returns why it is invalid.
async fn get_rejection(cluster: &ClusterConfig, frame: Bytes) -> String {
    let (member, endpoint) = (&cluster.membership.members[0], Endpoint::new(cluster.id, None));
    let connection = endpoint.connect(&member.client_address, member.key, Purpose::Client).await;
    let (sender, mut receiver) = connection.unwrap().split(Limits::new(1 << 20, 1 << 20));
    sender.send(frame, Priority::Immediate).unwrap();
    let response = tokio::time::timeout(TIMEOUT, receiver.receive()).await.unwrap().unwrap();
    match decode(&response).unwrap() {
        ServerMessage::Reply { answer: Answer::Invalid(reason), .. } => reason,
        message => panic!("unexpected response {message:?}"),
    }
}

#[tokio::test]
async fn bad_requests_are_rejected_without_being_ordered() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut processes = workspace.start_cluster();
    let cluster = workspace.get_directory().load_cluster().unwrap();
    let key = workspace.get_directory().load_client_key("firm-100").unwrap();
    let identity = selex_client::Identity::new(cluster.id, key.client, key.key);
    let client = selex_client::Client::new(cluster.id, cluster.membership.clone());
    let time = loop {
        match client.get_cluster_time() {
            Some(time) => break time,
            None => tokio::time::sleep(std::time::Duration::from_millis(10)).await,
        }
    };
    let sign_request = |payload: Bytes| {
        let request = identity.prepare_request(payload);
        request.sign_attempt(time, std::time::Duration::from_secs(2));
        request.get_attempt().unwrap()
    };
    let mut unsigned = sign_request(Operation::GetMargin { portfolio: 0.into() }.encode());
    unsigned.signature.0 = [0; 64];
    let submit = |request| encode(&ClientMessage::Submit(request, Default::default()));
    for (frame, expected_reason) in [
        (submit(unsigned), "the signature is not valid"),
        (Bytes::from_static(b"\xff not a message"), "malformed"),
        (vec![0; MAX_CLIENT_MESSAGE_BYTES + 1].into(), "the limit is"),
        (submit(sign_request(vec![1; MAX_PAYLOAD_BYTES + 1].into())), "payload size"),
        (submit(sign_request(Bytes::from_static(b"\x01\xff"))), "malformed"),
    ] {
        let reason = get_rejection(&cluster, frame).await;
        assert!(reason.contains(expected_reason), "{reason}");
    }
    workspace.run_command("keygen unregistered.key --client 9999");
    workspace.assert_error("call --key-file unregistered.key get_margin 0", "unauthorized");
    workspace.assert_error("call get_group_margin 1 1", "invalid request");
    assert_eq!(workspace.call_operation("get_margin 0")["sequence"], 1);
    workspace.assert_error("call --as firm-101 get_margin 0", "rejected");
    workspace.assert_error("call get_margin 999999", "does not exist");
    processes.check_processes().unwrap();
}

#[test]
fn closed_standard_output_changes_no_exit_status() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let get_exit_code = |arguments| {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        workspace.create_command(arguments).stdout(writer).status().unwrap().code()
    };
    assert_eq!(get_exit_code("status"), Some(1));
    let _cluster = workspace.start_cluster();
    for arguments in ["status", "status --json", "call --timeout 60 get_positions 0"] {
        assert_eq!(get_exit_code(arguments), Some(0), "selex {arguments}");
    }
}

#[test]
fn removed_flags_are_refused() {
    for arguments in [
        "gateway --retention 1",
        "gateway --retention-memory 1",
        "replica --use-idle-priority true",
        "client add --portfolio-quota 1",
        "client update --portfolio-quota 1",
    ] {
        Workspace::new().assert_error(arguments, "unexpected argument");
    }
}

#[test]
fn new_client_name_with_an_invisible_end_or_a_leading_symbol_is_refused() {
    let workspace = Workspace::with_cluster("--replicas 4");
    for name in ["\u{feff}firm", "firm\u{a0}", "firm\u{3164}", "–firm"] {
        let mut command = workspace.create_command("client add 5000 --new-key-file added.key");
        let output = command.args(["--name", name]).output().unwrap();
        assert!(
            String::from_utf8_lossy(&output.stderr).contains("the client name is"),
            "{output:?}"
        );
        assert!(!workspace.get_path("added.key").exists());
    }
}

#[test]
fn new_process_needs_a_valid_host_and_key() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let write_host_list = |entry: String| {
        let text = format!("[[replicas]]\n{entry}\n").repeat(4);
        fs::write(workspace.get_path("hosts.toml"), text).unwrap();
    };
    let replacement = "replace --replica 3 --hosts hosts.toml --output new --force";
    for host in ["127.0.0.9:7400", "http://localhost", "a,b", "a..b", "127.0.0.256", "0.0.0.0"] {
        write_host_list(format!("coordinator = '{host}'"));
        let addition = format!("add-worker --replica 1 --address {host}:7402");
        for command in ["init --cluster other --hosts hosts.toml", replacement, &addition] {
            workspace.assert_error(command, "expected a machine's name or IP address");
        }
    }
    let (key, mistyped_key) = (SecretKey::generate().public_key(), format!("02{:062}", 0));
    let keys = format!("keys = ['{key}', '{mistyped_key}']");
    write_host_list(format!("coordinator = '127.0.0.9'\nworkers = ['127.0.0.9']\n{keys}"));
    for command in [replacement, &format!("add-worker --replica 1 --public-key {mistyped_key}")] {
        workspace.assert_error(command, "not a public key");
    }
    for path in ["new", "cluster/replica-1-worker-1"] {
        assert!(!workspace.get_path(path).exists(), "{path} exists");
    }
    write_host_list("coordinator = 'a_1.b-2.test.'\nworkers = ['::1', '[fe80::1%2]']".into());
    workspace.run_command("init --cluster other --hosts hosts.toml");
}

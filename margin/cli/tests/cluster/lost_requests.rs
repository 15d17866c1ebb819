//! Administrative commands whose requests are lost between the client and the replicas.

use std::process::Stdio;
use std::sync::mpsc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use selex_config::{ClusterDirectory, ProcessId};
use selex_transport::{Connection, Endpoint, Limits, Listener, Priority, Purpose};
use selex_types::{
    ClientMessage, ClusterId, Member, QueryResponse, ReplicaId, Sequence, ServerMessage, Timestamp,
    decode, encode,
};
use tokio::runtime::Runtime;

use crate::common::{ChildGuard, TIMEOUT, Workspace};

const PROXY_ARGUMENTS: &str = "--cluster proxied --key-file cluster/clients/administrator.key";

/// Writes the cluster directory `proxied`. Returns the deadlines of the requests that are dropped.
/// Each connection forwards nothing during `connection_delay`. Unless that is zero, the first one
/// fails after half of it, as a handshake that times out does.
async fn start_proxies(
    workspace: &Workspace,
    connection_delay: Duration,
) -> mpsc::Receiver<Timestamp> {
    let (directory, (sender, deadlines)) = (workspace.get_directory(), mpsc::channel());
    let mut config = directory.load_cluster().unwrap();
    for (replica, member) in (0..).map(ReplicaId).zip(&mut config.membership.members) {
        let key = directory.load_process_key(ProcessId::coordinator(replica)).unwrap();
        let endpoint = Endpoint::new(config.id, Some(&key));
        let mut listener = Listener::bind(&endpoint, "127.0.0.1:0").await.unwrap();
        let (cluster, target, sender) = (config.id, member.clone(), sender.clone());
        member.client_address = listener.local_address().to_string();
        tokio::spawn(async move {
            if !connection_delay.is_zero() {
                let _client = listener.accept().await;
                tokio::time::sleep(connection_delay / 2).await;
            }
            loop {
                let client = listener.accept().await;
                let forwarding = forward_queries(
                    client,
                    cluster,
                    target.clone(),
                    sender.clone(),
                    connection_delay,
                );
                tokio::spawn(forwarding);
            }
        });
    }
    ClusterDirectory::new(workspace.get_path("proxied")).save_cluster(&config).unwrap();
    deadlines
}

async fn forward_queries(
    client: Connection,
    cluster: ClusterId,
    target: Member,
    deadlines: mpsc::Sender<Timestamp>,
    connection_delay: Duration,
) -> anyhow::Result<()> {
    let (endpoint, limits) = (Endpoint::new(cluster, None), Limits::new(1 << 20, 1 << 20));
    let replica = endpoint.connect(&target.client_address, target.key, Purpose::Client).await?;
    let (client_sender, mut client_receiver) = client.split(limits);
    let (replica_sender, mut replica_receiver) = replica.split(limits);
    tokio::time::sleep(connection_delay).await;
    tokio::spawn(async move {
        while let Ok(frame) = replica_receiver.receive().await {
            _ = client_sender.send(
                add_interrupted_request(&frame).map_or(frame, |message| encode(&message)),
                Priority::Immediate,
            );
        }
    });
    loop {
        let frame = client_receiver.receive().await?;
        match decode(&frame)? {
            ClientMessage::Submit(request, _) => {
                deadlines.send(request.body.get_deadline().unwrap())?
            }
            ClientMessage::Poll { .. } => {}
            _ => _ = replica_sender.send(frame, Priority::Immediate),
        }
    }
}

/// If `frame` is a status, returns it with request 7 as interrupted, which `abort` requires.
fn add_interrupted_request(frame: &[u8]) -> Option<ServerMessage> {
    let mut message = decode(frame).ok()?;
    let ServerMessage::QueryResponse { response: QueryResponse::Status(status), .. } = &mut message
    else {
        return None;
    };
    status.interrupted_requests.push(Sequence(7));
    status.unanswered_requests.push(Sequence(7));
    Some(message)
}

#[test]
fn commands_wait_for_the_status_on_slow_connections() {
    let (workspace, runtime) = (Workspace::with_cluster("--replicas 4"), Runtime::new().unwrap());
    let _cluster = workspace.start_cluster();
    workspace.wait_until_healthy();
    for command in ["status", "logic show"] {
        let _deadlines = runtime.block_on(start_proxies(&workspace, Duration::from_secs(4)));
        let output =
            workspace.create_command(&format!("{command} --cluster proxied")).output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        assert!(text.lines().count() > 4, "{text}");
        assert!(!text.contains("unreachable") && !text.contains("unknown"), "{text}");
    }
}

#[test]
fn administrative_request_expires_within_a_second_of_an_interruption() {
    let (workspace, runtime) = (Workspace::with_cluster("--replicas 4"), Runtime::new().unwrap());
    let _cluster = workspace.start_cluster();
    workspace.wait_until_healthy();
    let deadlines = runtime.block_on(start_proxies(&workspace, Duration::ZERO));
    let arguments = format!("client revoke 101 --timeout 600 {PROXY_ARGUMENTS}");
    let started_at = Instant::now();
    let _command = ChildGuard(workspace.create_command(&arguments).spawn().unwrap());
    let deadline = Duration::from_micros(deadlines.recv_timeout(TIMEOUT).unwrap().0);
    let lifetime = deadline.saturating_sub(UNIX_EPOCH.elapsed().unwrap());
    // After a slow round trip, a request may last as long again as its call has.
    let limit = started_at.elapsed().max(Duration::from_secs(1));
    let clock_tolerance = Duration::from_millis(300);
    assert!(lifetime <= limit + clock_tolerance, "the lifetime is {lifetime:?}");
}

#[test]
fn administrative_command_with_an_unknown_outcome_exits_with_5() {
    let (workspace, runtime) = (Workspace::with_cluster("--replicas 4"), Runtime::new().unwrap());
    let _cluster = workspace.start_cluster();
    workspace.wait_until_healthy();
    let _deadlines = runtime.block_on(start_proxies(&workspace, Duration::ZERO));
    let commands = [
        "client add 5000 --new-key-file added.key",
        "client update 100 --weight 2",
        "client revoke 100",
        "client rekey 100 --new-key-file replaced.key",
        "logic set 2 --force",
        "abort 7",
        "abort 7 --force",
        "replace --replica 3 --output new --force",
    ];
    let start_command = |command| {
        let arguments = format!("{command} {PROXY_ARGUMENTS}");
        workspace.create_command(&arguments).stderr(Stdio::piped()).spawn().unwrap()
    };
    let outputs = commands.map(start_command).map(|child| child.wait_with_output().unwrap());
    for (command, output) in commands.iter().zip(outputs) {
        assert_eq!(output.status.code(), Some(5), "{command}: {output:?}");
    }
    let rejection = workspace.create_command("client revoke 5000").output().unwrap();
    assert_eq!(rejection.status.code(), Some(1));
}

//! Processes on a host that misbehaves: broken logs, few file descriptors, a permissive umask.

use std::fs::{self, File, Permissions};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use selex_config::ProcessId;
use selex_transport::{Endpoint, Limits, LinkEvent, LinkSet, Purpose};
use selex_types::{Member, ReplicaId};

use crate::common::deposits::Deposits;
use crate::common::gateway::Gateway;
use crate::common::{ChildGuard, PROGRAM, Workspace, wait_until};

/// Creates a command that runs `selex` after the shell statement `setup`.
fn create_shell_command(workspace: &Workspace, setup: &str, arguments: &str) -> Command {
    let mut command = Command::new("sh");
    command.current_dir(workspace.get_path("")).env("SELEX_CLUSTER", "cluster");
    command.args(["-c", &format!("{setup} && exec \"$0\" {arguments}"), PROGRAM]);
    command
}

#[test]
fn closed_blocked_or_full_log_stops_no_replica() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let full_device = File::options().write(true).open("/dev/full").unwrap();
    let outputs = [Stdio::piped(), Stdio::piped(), Stdio::piped(), full_device.into()];
    let start_replica = |(replica, output)| {
        let arguments = format!("replica --replica {replica} --core-count 1 --log-format json");
        let mut command = workspace.create_command(&arguments);
        ChildGuard(command.env("SELEX_LOG", "trace").stderr::<Stdio>(output).spawn().unwrap())
    };
    let mut processes: Vec<_> = (0..).zip(outputs).map(start_replica).collect();
    let mut lines = BufReader::new(processes[0].0.stderr.take().unwrap()).lines();
    let line: serde_json::Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
    assert!(line["message"].is_string() && line["level"].is_string(), "{line}");
    drop(lines);
    workspace.wait_until_healthy();
    // Each failed handshake logs a line.
    for member in workspace.get_directory().load_cluster().unwrap().membership.members {
        (0..700).for_each(|_| drop(TcpStream::connect(&member.client_address).unwrap()));
    }
    Deposits::start(&workspace).finish();
    workspace.wait_until_healthy();
}

fn create_command_with_full_output(workspace: &Workspace, arguments: &str) -> Command {
    let open_device = || File::options().write(true).open("/dev/full").unwrap();
    let mut command = workspace.create_command(arguments);
    command.stdout(open_device()).stderr(open_device());
    command
}

fn list_children(parent: &ChildGuard) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{}/task", parent.0.id())).unwrap();
    let lists = threads.flat_map(|thread| fs::read_to_string(thread?.path().join("children")));
    let list: String = lists.collect();
    list.split_whitespace().filter_map(|pid| Pid::from_raw(pid.parse().unwrap())).collect()
}

#[test]
fn full_output_ends_no_command() {
    let workspace = Workspace::new();
    let run_command = |arguments| {
        let status = create_command_with_full_output(&workspace, arguments).status().unwrap();
        assert!(status.success(), "{arguments}: {status}");
    };
    run_command("init --replicas 4");
    let mut up = ChildGuard(create_command_with_full_output(&workspace, "up").spawn().unwrap());
    workspace.wait_until_healthy();
    // A new archive starts at the stable checkpoint, which must precede the request.
    drop(crate::backup::start_unattached_archiver(&workspace));
    kill_process(list_children(&up)[0], Signal::KILL).unwrap();
    workspace.call_operation("get_margin 0");
    run_command("archive --output archive --until-sequence 1");
    run_command("export --output export");
    assert!(up.0.try_wait().unwrap().is_none());
}

#[test]
fn restore_whose_report_is_lost_completes_and_fails() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let up = ChildGuard(create_command_with_full_output(&workspace, "up").spawn().unwrap());
    workspace.wait_until_healthy();
    workspace.run_command("backup --output backup");
    drop(up);
    let arguments = "restore --backup backup --cluster restored --replicas 4 --accept-loss-after 0 --skip-origin-check";
    let mut command = create_command_with_full_output(&workspace, arguments);
    let output = command.stderr(std::process::Stdio::piped()).output().unwrap();
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && error.contains("its report is incomplete"), "{error}");
    workspace.assert_error(arguments, "is not an empty directory");
}

#[test]
fn up_restarts_processes_that_crash_together_or_before_the_cluster_is_ready() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut up = ChildGuard(create_command_with_full_output(&workspace, "up").spawn().unwrap());
    let mut crashed = Vec::new();
    for round in 0..16 {
        wait_until("four new processes", || {
            assert!(up.0.try_wait().unwrap().is_none(), "`up` has ended in round {round}");
            list_children(&up).iter().filter(|&pid| !crashed.contains(pid)).count() == 4
        });
        if round == 2 {
            workspace.wait_until_healthy();
        }
        crashed = list_children(&up);
        for &pid in &crashed {
            std::thread::sleep(std::time::Duration::from_millis(13));
            kill_process(pid, Signal::ABORT).unwrap();
        }
    }
    workspace.wait_until_healthy();
}

#[test]
fn up_does_not_limit_early_crashes_that_extend_the_crash_log() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut crash_logs = [0, 1, 2, 3].map(|replica| {
        let process = ProcessId::coordinator(ReplicaId(replica));
        let directories = workspace.get_directory().list_data_directories(process).unwrap();
        File::create(directories.last().unwrap().join("crashed-requests")).unwrap()
    });
    let mut up = ChildGuard(create_command_with_full_output(&workspace, "up").spawn().unwrap());
    let mut crashed = Vec::new();
    for round in 0..30u64 {
        wait_until("four new processes", || {
            assert!(up.0.try_wait().unwrap().is_none(), "`up` has ended in round {round}");
            list_children(&up).iter().filter(|&pid| !crashed.contains(pid)).count() == 4
        });
        crashed = list_children(&up);
        crash_logs.iter_mut().for_each(|log| log.write_all(&round.to_le_bytes()).unwrap());
        crashed.iter().for_each(|&pid| kill_process(pid, Signal::ABORT).unwrap());
    }
    workspace.wait_until_healthy();
}

#[test]
fn idle_connections_leave_file_descriptors_for_the_stores() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let start_replica = |replica| {
        let arguments = format!("replica --replica {replica} --core-count 1");
        let mut command = create_shell_command(&workspace, "ulimit -n 256", &arguments);
        ChildGuard(command.stderr(Stdio::null()).spawn().unwrap())
    };
    let mut processes = [0, 1, 2, 3].map(start_replica);
    workspace.wait_until_healthy();
    let cluster = workspace.get_directory().load_cluster().unwrap();
    let member = &cluster.membership.members[0];
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let connections = runtime.block_on(async {
        let (endpoint, mut connections) = (Endpoint::new(cluster.id, None), Vec::new());
        while let Ok(connection) =
            endpoint.connect(&member.client_address, member.key, Purpose::Client).await
        {
            connections.push(connection.split(Limits::new(1024, 1024)));
        }
        connections
    });
    assert!((8..=64).contains(&connections.len()), "{} connections", connections.len());
    let addresses = [&member.client_address, &member.peer_address];
    let connect = |index: usize| TcpStream::connect(addresses[index % 2]).unwrap();
    let _stalled_handshakes: Vec<_> = (0..400).map(connect).collect();
    drop(connections);
    Deposits::start(&workspace).finish();
    workspace.wait_until_healthy();
    assert!(processes.iter_mut().all(|process| process.0.try_wait().unwrap().is_none()));
}

/// Counts each connection of an anonymous client to `member`.
async fn count_connections(endpoint: Endpoint, member: Member, connection_count: Arc<AtomicUsize>) {
    let mut links = LinkSet::new(endpoint, &[member], Limits::new(1024, 1024));
    loop {
        std::future::poll_fn(|context| links.poll_ready(context)).await;
        links.receive_events(1, |_, event| {
            connection_count
                .fetch_add(matches!(event, LinkEvent::Connected).into(), Ordering::Relaxed);
        });
        links.write_frames(Instant::now());
    }
}

#[test]
fn ten_thousand_clients_of_one_host_connect_at_once_and_again_after_a_restart() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    // A replica accepts fewer under a lower limit on open files.
    let client_count =
        maximum.filter(|&limit| limit < 20_000).map_or(10_000, |limit| limit / 5) as usize;
    let workspace = Workspace::with_cluster("--replicas 4");
    let start_replica = |replica| workspace.start_process(&format!("replica --replica {replica}"));
    // With one replica down, every deposit needs the one to which the clients connect.
    let [first_replica, _second, _third] = [0, 1, 2].map(start_replica);
    let deposits = Deposits::start(&workspace);
    deposits.wait_for_progress();
    let cluster = workspace.get_directory().load_cluster().unwrap();
    let (endpoint, member) = (Endpoint::new(cluster.id, None), &cluster.membership.members[0]);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let counts = Vec::from_iter((0..client_count).map(|_| Arc::<AtomicUsize>::default()));
    for count in &counts {
        runtime.spawn(count_connections(endpoint.clone(), member.clone(), count.clone()));
    }
    let wait_for_connections = || {
        wait_until("all clients to connect", || {
            counts.iter().all(|count| count.load(Ordering::Relaxed) > 0)
        });
        deposits.wait_for_progress();
        assert!(
            counts.iter().all(|count| count.swap(0, Ordering::Relaxed) == 1),
            "a client was disconnected"
        );
    };
    wait_for_connections();
    drop(first_replica);
    let _restarted = start_replica(0);
    wait_for_connections();
    deposits.finish();
}

fn assert_private(path: &Path) {
    let mode = path.metadata().unwrap().permissions().mode();
    assert_eq!(mode & 0o077, 0, "{} has mode {mode:o}", path.display());
    fs::read_dir(path)
        .into_iter()
        .flatten()
        .for_each(|entry| assert_private(&entry.unwrap().path()));
}

#[test]
fn files_are_private_under_any_umask() {
    let workspace = Workspace::new();
    let mut command = create_shell_command(&workspace, "umask 000", "init --replicas 4");
    assert!(command.output().unwrap().status.success());
    assert_private(&workspace.get_path("cluster"));
}

#[test]
fn key_file_may_be_readable_by_its_group_and_is_never_printed() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let directory = workspace.get_directory();
    let path = directory.get_client_key_path("administrator");
    for (mode, is_accepted) in [(0o440, true), (0o660, false), (0o604, false), (0o600, true)] {
        fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
        assert_eq!(directory.load_client_key("administrator").is_ok(), is_accepted, "{mode:o}");
    }
    let text = fs::read_to_string(&path).unwrap();
    let seed = text.split('"').nth(1).unwrap();
    let error = selex_config::read_toml::<selex_types::Member>(&path).unwrap_err().to_string();
    assert!(!error.contains(&seed[..16]), "{error}");
    for line in ["seed = \"SEED", "seed = SEED", "SEED = 1", "client = 'SEED'", "seed = ['SEED']"] {
        fs::write(&path, format!("version = 1\n{}", line.replace("SEED", seed))).unwrap();
        let error = directory.load_client_key("administrator").unwrap_err().to_string();
        assert!(error.contains("administrator.key") && !error.contains(&seed[..16]), "{error}");
    }
}

#[test]
fn idle_http_connections_leave_file_descriptors_for_the_replicas() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let arguments =
        "gateway --key-file cluster/clients/clearing-house-0.key --listen 127.0.0.1:0 --timeout 20";
    let setup = "ulimit -n 128 && ulimit -S -n 48";
    let gateway = Gateway::from_command(create_shell_command(&workspace, setup, arguments));
    let _cluster = workspace.start_cluster();
    let mut connections: Vec<_> =
        (0..150).map(|_| TcpStream::connect(&gateway.address).unwrap()).collect();
    wait_until("connections up to half the hard limit", || gateway.count_open_files() > 64);
    let body = r#"{"operation": "get_market"}"#;
    let headers = format!("Content-Type: application/json\r\nContent-Length: {}", body.len());
    let request =
        format!("POST /v1/call HTTP/1.1\r\nHost: {}\r\n{headers}\r\n\r\n{body}", gateway.address);
    connections[0].write_all(gateway.authorize_request(&request).as_bytes()).unwrap();
    let status_line = BufReader::new(&connections[0]).lines().next().unwrap().unwrap();
    assert_eq!(status_line, "HTTP/1.1 200 OK");
    assert!(gateway.count_open_files() < 112, "{} open files", gateway.count_open_files());
}

#[test]
fn commands_and_replicas_write_to_a_file_system_that_cannot_sync_a_directory() {
    let workspace = Workspace::new();
    let library = crate::clocks::build_library(&workspace, "no_directory_sync");
    let create_command = |arguments: &str| {
        let mut command = workspace.create_command(arguments);
        command.env("LD_PRELOAD", &library);
        command
    };
    let run_command = |arguments| {
        let output = create_command(arguments).output().unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
    };
    run_command("init --replicas 4");
    let replicas = [0, 1, 2, 3].map(|replica| {
        let arguments = format!("replica --replica {replica} --core-count 1");
        ChildGuard(create_command(&arguments).spawn().unwrap())
    });
    workspace.wait_until_healthy();
    run_command("archive --output new/archive --until-sequence 0");
    run_command("backup --output new/backup");
    run_command("export --output export");
    run_command("client add 5000 --new-key-file keys/5000.key");
    run_command("archive --output new/archive --until-sequence 3");
    drop(replicas);
    run_command(
        "restore --backup new/backup --archive new/archive --source-cluster cluster \
         --accept-loss-after 3 --cluster restored --replicas 4",
    );
}

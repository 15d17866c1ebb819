//! Runs the commands against four replica processes.

mod datasets;

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use selex_config::ClusterDirectory;
use selex_replica::{LocalCluster, LocalClusterOptions};
use selex_types::ReplicaId;

const PROGRAM: &str = env!("CARGO_BIN_EXE_accounts");
const TIMEOUT: Duration = Duration::from_secs(60);

fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.current_dir(directory).env("SELEX_CLUSTER", "cluster").args(arguments.split(' '));
    command
}

/// Returns the standard output, or as the error the standard error.
fn run_command(directory: &Path, arguments: &str) -> Result<String, String> {
    let output = create_command(directory, arguments).output().unwrap();
    let convert = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(convert(output.stdout)) } else { Err(convert(output.stderr)) }
}

fn start_cluster(directory: &Path) -> LocalCluster {
    run_command(directory, "init --replicas 4").unwrap();
    start_processes(&directory.join("cluster"))
}

fn start_processes(cluster_directory: &Path) -> LocalCluster {
    let (program, enable_fault_injection) = (Some(PROGRAM.into()), true);
    let options = LocalClusterOptions { program, enable_fault_injection, ..Default::default() };
    let mut cluster =
        LocalCluster::start(ClusterDirectory::new(cluster_directory), options).unwrap();
    cluster.wait_until_ready(TIMEOUT).unwrap();
    cluster
}

struct ChildGuard(Child);

impl ChildGuard {
    /// Returns the process once it has printed its first line, and that line.
    fn start(directory: &Path, arguments: &str) -> (Self, String) {
        let mut child =
            Self(create_command(directory, arguments).stdout(Stdio::piped()).spawn().unwrap());
        let line = BufReader::new(child.0.stdout.as_mut().unwrap()).lines().next();
        (child, line.unwrap().unwrap())
    }
}

impl Drop for ChildGuard {
    fn drop(&mut self) {
        drop((self.0.kill(), self.0.wait()));
    }
}

struct Gateway {
    _process: ChildGuard,
    address: String,
    token: String,
}

impl Gateway {
    fn start(directory: &Path, client: &str) -> Self {
        let arguments =
            format!("gateway --key-file cluster/clients/{client}.key --listen 127.0.0.1:0");
        let (_process, line) = ChildGuard::start(directory, &arguments);
        let token =
            std::fs::read_to_string(directory.join(format!("cluster/clients/{client}.token")));
        let address = line.split('/').nth(2).unwrap().into();
        Self { _process, address, token: token.unwrap().trim().into() }
    }

    /// Sends the headers for a body of `byte_count` bytes.
    fn start_request(&self, target: &str, byte_count: u64) -> TcpStream {
        let mut socket = TcpStream::connect(&self.address).unwrap();
        let headers = format!(
            "{target} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Type: application/json\r\n\
             Authorization: Bearer {}\r\nContent-Length: {byte_count}\r\n\r\n",
            self.token
        );
        socket.write_all(headers.as_bytes()).map(|()| socket).unwrap()
    }

    /// Returns the response with its headers.
    fn send_request(&self, target: &str, body: &[u8]) -> String {
        let mut socket = self.start_request(target, body.len() as u64);
        socket.write_all(body).unwrap();
        std::io::read_to_string(socket).unwrap()
    }
}

#[track_caller]
fn wait_until(mut check_condition: impl FnMut() -> Result<(), String>) {
    let deadline = Instant::now() + TIMEOUT;
    while let Err(cause) = check_condition() {
        assert!(Instant::now() < deadline, "{cause}");
        std::thread::sleep(Duration::from_millis(200));
    }
}

/// Repeats a command until it succeeds and prints `expected`.
#[track_caller]
fn wait_for_output(directory: &Path, arguments: &str, expected: &str) {
    wait_until(|| {
        let output = run_command(directory, arguments)?;
        output.contains(expected).then_some(()).ok_or(output)
    });
}

#[test]
fn transfers_are_atomic_and_survive_crashes() {
    let directory = tempfile::tempdir().unwrap();
    let mut cluster = start_cluster(directory.path());
    let call = |arguments: &str| {
        let reply =
            run_command(directory.path(), &format!("call --json --timeout 60 --as {arguments}"))?;
        Ok::<_, String>(
            serde_json::from_str::<serde_json::Value>(&reply).unwrap()["balance"].as_u64().unwrap(),
        )
    };
    let assert_error = |arguments, expected| {
        let error = call(arguments).unwrap_err();
        assert!(error.contains(expected), "{error}");
    };

    assert_eq!([call("alice open 101"), call("bob open 102")], [Ok(0), Ok(0)]);
    assert_eq!(call("bank deposit 101 100"), Ok(100));
    assert_eq!(call("alice transfer 101 102 30"), Ok(70));
    assert_error("alice transfer 101 102 71", "amount 71 exceeds balance 70");
    assert_error("bob transfer 101 102 1", "does not own account 101");
    assert_error("bob deposit 102 1", "is not the bank");
    // 1,000,000 * (1 + 0.05 / 365) ^ 365 and 1,000,000 * e ^ 0.05
    assert_eq!(call("bank pay_interest 0 500 365"), Ok(1_051_267));
    assert_eq!(call("bob forecast_balance 1 500 365"), Ok(1_051_271));
    assert_error("bank pay_interest 101 65535 65535", "with interest exceeds");

    cluster.kill(ReplicaId(0)).unwrap();
    assert_eq!(call("bob open 103"), Ok(0));
    assert_eq!(call(&format!("bank deposit 103 {}", u64::MAX)), Ok(u64::MAX));
    assert_error("alice transfer 101 103 1", "account 103 would overflow");

    (0..4).for_each(|replica| cluster.restart(ReplicaId(replica)).unwrap());
    cluster.wait_until_ready(TIMEOUT).unwrap();
    assert_eq!([call("alice get_balance 101"), call("bob get_balance 102")], [Ok(70), Ok(30)]);
}

#[test]
fn request_through_the_gateway_is_archived_and_audited() {
    let directory = tempfile::tempdir().unwrap();
    let (path, _cluster) = (directory.path(), start_cluster(directory.path()));
    let _archiver = ChildGuard::start(path, "archive --output archive");
    run_command(path, "backup --output backup").unwrap();
    let gateway = Gateway::start(path, "bank");
    let send_request = |target, body: &str| gateway.send_request(target, body.as_bytes());
    assert!(send_request("GET /openapi.json", "").contains("forecast_balance"));
    let operation =
        r#"{"operation": "pay_interest", "account": 0, "rate_bp": 500, "day_count": 365}"#;
    assert!(send_request("POST /v1/call", operation).contains(r#""balance":1051267"#));

    wait_for_output(path, "audit --archive archive --backup backup", "Executed 1 requests");
}

#[test]
fn bench_checks_every_reply_under_faults() {
    let directory = tempfile::tempdir().unwrap();
    let workload = concat!(env!("CARGO_MANIFEST_DIR"), "/workload.toml");
    std::fs::copy(workload, directory.path().join("workload.toml")).unwrap();
    let arguments = "bench --workload workload.toml --report report.json --replicas 4 --no-pin";
    let output = run_command(directory.path(), arguments).unwrap();
    assert!(output.contains("100 final objects checked, 0 violations"), "{output}");
}

//! Four replicas of the counter service, and a client.

use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use selex_client::{CallError, Client, ClientOptions, Identity};
use selex_config::{ADMINISTRATOR_NAME, ProcessId};
use selex_replica::{ClusterBuilder, LocalCluster, LocalClusterOptions, Topology};
use selex_types::{
    AdminCommand, ClientId, ClientProfile, ClientRecord, ExecutionMode, LogicVersion, Parameters,
    ReplicaId, RequestOptions, SecretKey, Sequence,
};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::service::BUILD_FILE;

/// Only a failing test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(90);
pub const REPLICAS: [ReplicaId; 4] = [ReplicaId(0), ReplicaId(1), ReplicaId(2), ReplicaId(3)];

type Call = tokio::task::JoinHandle<Result<u64, CallError>>;

pub struct TestCluster {
    pub processes: LocalCluster,
    /// How often a process has ended by itself, and has been restarted.
    pub restart_count: usize,
    client: Client,
    identity: Identity,
    runtime: Runtime,
    _directory: TempDir,
}

impl TestCluster {
    pub fn start(checkpoint_interval_ms: u32) -> Self {
        Self::start_with_workers(checkpoint_interval_ms, 0)
    }

    /// `worker_count` is the number of separate workers per replica.
    pub fn start_with_workers(checkpoint_interval_ms: u32, worker_count: usize) -> Self {
        let directory = TempDir::new().unwrap();
        let path = directory.path().join("cluster");
        let topology = Topology::create_local(REPLICAS.len(), worker_count, None).unwrap();
        let parameters = Parameters::new(ExecutionMode::Selective, 0, Default::default());
        let parameters = Parameters { checkpoint_interval_ms, ..parameters };
        let mut builder = ClusterBuilder::create(&path, &topology, parameters).unwrap();
        let key = SecretKey::generate();
        let profile = ClientProfile {
            name: ADMINISTRATOR_NAME.into(),
            key: key.public_key(),
            roles: 0,
            is_administrator: true,
            weight: 1,
            object_quota: 256,
        };
        builder.add_client(ClientId(0), ClientRecord::new(profile), Some(key));
        let cluster_directory = builder.finish(Sequence(0)).unwrap();
        let key_path = cluster_directory.get_client_key_path(ADMINISTRATOR_NAME);
        let mut processes =
            LocalCluster::start(cluster_directory, LocalClusterOptions::default()).unwrap();
        processes.wait_until_ready(TIMEOUT).unwrap();
        let runtime = Runtime::new().unwrap();
        let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
        let client = runtime.block_on(async { Client::open(&path, options).unwrap() });
        let identity = client.load_identity(&key_path).unwrap();
        Self { processes, restart_count: 0, client, identity, runtime, _directory: directory }
    }

    /// Restarts `replica` as another build.
    pub fn install_build(&mut self, replica: ReplicaId, build: &str) {
        self.write_build(replica, build);
        self.processes.restart(replica).unwrap();
    }

    /// Sets the build as which each process of `replica` starts the next time.
    pub fn write_build(&self, replica: ReplicaId, build: &str) {
        let path = self.processes.directory().get_process_path(ProcessId::coordinator(replica));
        std::fs::write(path.join(BUILD_FILE), build).unwrap();
    }

    /// Sends a request, and meanwhile restarts each process that crashes, as a supervisor does.
    pub fn call(&mut self, payload: [u8; 2], timeout: Duration) -> Result<u64, CallError> {
        self.call_with(payload, RequestOptions::default(), timeout)
    }

    pub fn call_with(
        &mut self,
        payload: [u8; 2],
        options: RequestOptions,
        timeout: Duration,
    ) -> Result<u64, CallError> {
        let call = self.spawn_call(payload, options, timeout);
        self.wait_for_call(call)
    }

    /// Like [`Self::call`], for `count` requests at once.
    pub fn call_concurrently(
        &mut self,
        payload: [u8; 2],
        count: usize,
    ) -> Vec<Result<u64, CallError>> {
        let calls =
            (0..count).map(|_| self.spawn_call(payload, RequestOptions::default(), TIMEOUT));
        Vec::from_iter(calls).into_iter().map(|call| self.wait_for_call(call)).collect()
    }

    fn spawn_call(&self, payload: [u8; 2], options: RequestOptions, timeout: Duration) -> Call {
        let client = self.client.clone();
        let request = self.identity.prepare_request_with(payload.to_vec().into(), options);
        self.runtime.spawn(async move {
            let accepted = client.send_request(&request, timeout).await?;
            Ok(u64::from_le_bytes(accepted.reply[..].try_into().unwrap()))
        })
    }

    fn wait_for_call(&mut self, call: Call) -> Result<u64, CallError> {
        while !call.is_finished() {
            self.restart_count += self.processes.restart_crashed_processes().unwrap().len();
            std::thread::sleep(Duration::from_millis(10));
        }
        self.runtime.block_on(call).unwrap()
    }

    /// Sends a request in the background.
    pub fn start_call(&self, payload: [u8; 2]) -> Call {
        self.spawn_call(payload, RequestOptions::default(), TIMEOUT)
    }

    pub fn set_logic_version(&self, version: u32, timeout: Duration) -> Result<(), CallError> {
        let command = AdminCommand::SetLogicVersion { version: LogicVersion(version) };
        let request = self.identity.prepare_admin_request(command);
        self.runtime.block_on(self.client.send_request(&request, timeout)).map(drop)
    }

    /// Runs the command `abort`, and returns its error output if it fails.
    pub fn run_abort_command(&self, arguments: &str) -> Result<(), String> {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.env("SELEX_CLUSTER", self.processes.directory().path());
        let output = command.arg("abort").args(arguments.split(' ')).output().unwrap();
        if output.status.success() {
            Ok(())
        } else {
            Err(String::from_utf8(output.stderr).unwrap())
        }
    }

    /// Kills all replicas, deletes the fingerprints as a power loss may, and starts them as `build`.
    pub fn cut_power(&mut self, build: &str) {
        self.cut_power_with_lost_fingerprints(build, &REPLICAS);
    }

    /// Like [`Self::cut_power`], but deletes only the fingerprints of `affected_replicas`.
    pub fn cut_power_with_lost_fingerprints(
        &mut self,
        build: &str,
        affected_replicas: &[ReplicaId],
    ) {
        REPLICAS.iter().for_each(|&replica| self.processes.kill(replica).unwrap());
        for &replica in affected_replicas {
            for path in self.list_fingerprint_files(replica) {
                std::fs::remove_file(path).unwrap();
            }
        }
        REPLICAS.iter().for_each(|&replica| self.install_build(replica, build));
    }

    pub fn list_fingerprint_files(&self, replica: ReplicaId) -> Vec<PathBuf> {
        let data_directory = &self.processes.list_data_directories(replica).unwrap()[0];
        let entries = std::fs::read_dir(data_directory.join("history")).unwrap();
        let paths = entries.map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension().is_some_and(|it| it == "fingerprints")).collect()
    }

    /// Restarts each process that ends as `build`, until `condition` holds.
    pub fn supervise_until(&mut self, build: &str, condition: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        while !condition(self) {
            assert!(Instant::now() < deadline, "the condition does not hold");
            _ = self.processes.check_processes();
            for replica in REPLICAS {
                if self.processes.get_process_id(ProcessId::coordinator(replica)).is_none() {
                    self.restart_count += 1;
                    self.install_build(replica, build);
                }
            }
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    /// Waits until a process ends, and returns the error that reports it with its log's end.
    pub fn wait_for_exit(&mut self) -> String {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            if let Err(error) = self.processes.check_processes() {
                return error.to_string();
            }
            assert!(Instant::now() < deadline, "no process has ended");
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    pub fn read_logs(&self) -> [String; 4] {
        let get_path = |replica| self.processes.get_log_path(ProcessId::coordinator(replica));
        REPLICAS.map(|replica| std::fs::read_to_string(get_path(replica)).unwrap())
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.read_logs().join("---\n"));
        }
    }
}

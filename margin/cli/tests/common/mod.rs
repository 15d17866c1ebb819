//! Runs the `selex` binary, and small clusters of it, in temporary directories.

// Each test binary uses a different part of this module.
#![allow(dead_code)]

pub mod deposits;
pub mod gateway;

use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use selex_config::{ClusterDirectory, ProcessId};
use selex_replica::{LocalCluster, LocalClusterOptions};
use selex_store::ObjectStore;
use selex_types::ReplicaId;
use serde_json::Value;
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_selex");
/// Only a failing test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// A temporary working directory, whose subdirectory `cluster` is the default cluster directory.
pub struct Workspace(TempDir);

impl Workspace {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    /// Runs `selex init` with `arguments`.
    pub fn with_cluster(arguments: &str) -> Self {
        let workspace = Self::new();
        workspace.run_command(&format!("init {arguments}"));
        workspace
    }

    pub fn get_path(&self, relative_path: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(relative_path)
    }

    pub fn get_directory(&self) -> ClusterDirectory {
        ClusterDirectory::new(self.get_path("cluster"))
    }

    /// `arguments` are separated by spaces.
    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.current_dir(self.0.path()).env("SELEX_CLUSTER", "cluster");
        command.args(arguments.split_whitespace());
        command
    }

    /// Returns the standard output of a command that must succeed.
    pub fn run_command(&self, arguments: &str) -> String {
        let Output { status, stdout, stderr } = self.create_command(arguments).output().unwrap();
        assert!(status.success(), "selex {arguments}: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap()
    }

    pub fn assert_error(&self, arguments: &str, expected_message: &str) {
        let Output { status, stderr, .. } = self.create_command(arguments).output().unwrap();
        let message = String::from_utf8_lossy(&stderr);
        assert!(!status.success(), "selex {arguments} succeeded");
        assert!(message.contains(expected_message), "selex {arguments}: {message}");
        let causes: Vec<_> = message.trim().split(": ").collect();
        assert!(causes.windows(2).all(|pair| pair[0] != pair[1]), "a cause is repeated: {message}");
    }

    pub fn call_operation(&self, arguments: &str) -> Value {
        let arguments = format!("call --json --timeout {} {arguments}", TIMEOUT.as_secs());
        serde_json::from_str(&self.run_command(&arguments)).unwrap()
    }

    /// Opens the object store of a stopped replica that has no separate workers.
    pub fn open_object_store(&self, replica: u8) -> ObjectStore {
        self.open_process_store(ProcessId::coordinator(ReplicaId(replica)))
    }

    pub fn open_process_store(&self, process: ProcessId) -> ObjectStore {
        let directory = self.get_directory();
        let path = directory.list_data_directories(process).unwrap().remove(0).join("objects");
        ObjectStore::open(&path, directory.load_cluster().unwrap().parameters.bucket_count).unwrap()
    }

    /// Call it before the cluster starts.
    pub fn set_history_retention(&self, retention_s: u32) {
        let directory = self.get_directory();
        for replica in directory.load_cluster().unwrap().membership.quorums().all().iter() {
            let mut settings = directory.load_replica(replica).unwrap();
            settings.history_retention_s = retention_s;
            directory.save_replica(replica, &settings).unwrap();
        }
    }

    pub fn get_status(&self) -> Value {
        let output = self.create_command("status --json").output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap()
    }

    pub fn wait_for_status(&self, description: &str, condition: impl Fn(&Value) -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let status = self.get_status();
            if condition(&status) {
                return;
            }
            assert!(Instant::now() < deadline, "timed out waiting for {description}: {status:#}");
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    pub fn wait_until_healthy(&self) {
        self.wait_for_status("no faulty replica", |status| status["faulty_count"] == 0);
    }

    /// Waits until the wiped `replica` has fetched a checkpoint, and no replica is faulty.
    pub fn wait_for_repair(&self, replica: usize) {
        self.wait_for_status("the repair", |status| {
            let sync_count = &status["replicas"][replica]["status"]["counters"]["state_sync_count"];
            sync_count.as_u64() > Some(0) && status["faulty_count"] == 0
        });
    }

    /// Starts all processes with fault injection enabled, and waits until they are ready.
    pub fn start_cluster(&self) -> LocalCluster {
        let program = Some(PROGRAM.into());
        let options =
            LocalClusterOptions { program, enable_fault_injection: true, ..Default::default() };
        let mut cluster = LocalCluster::start(self.get_directory(), options).unwrap();
        cluster.wait_until_ready(TIMEOUT).unwrap();
        cluster
    }

    /// Replaces each of four replicas in turn, and returns the new processes.
    pub fn replace_all_replicas(&self) -> [ChildGuard; 4] {
        self.wait_until_healthy();
        [0, 1, 2, 3].map(|index| {
            self.run_command(&format!("replace --replica {index} --output new-{index}"));
            let process =
                self.start_process(&format!("replica --cluster new-{index} --replica {index}"));
            self.wait_for_status("a healthy new member", |status| {
                status["epoch"] == index + 1
                    && status["faulty_count"] == 0
                    && status["replicas"][index]["status"]["history"]["is_complete"] == true
            });
            process
        })
    }

    /// Starts a `replica` or `worker` command that the returned guard kills.
    pub fn start_process(&self, arguments: &str) -> ChildGuard {
        let log_path = self.get_path("cluster/unsupervised/process.log");
        std::fs::create_dir_all(log_path.parent().unwrap()).unwrap();
        let log = std::fs::File::options().create(true).append(true).open(log_path).unwrap();
        let mut command = self.create_command(&format!("{arguments} --core-count 1"));
        ChildGuard(command.stderr(log).spawn().unwrap())
    }
}

/// Prints the logs of a failed test's processes.
impl Drop for Workspace {
    fn drop(&mut self) {
        let entries = std::fs::read_dir(self.get_path("cluster")).into_iter().flatten().flatten();
        for entry in entries.filter(|_| std::thread::panicking()) {
            if let Ok(log) = std::fs::read_to_string(entry.path().join("process.log")) {
                eprintln!("--- {}\n{log}", entry.file_name().display());
            }
        }
    }
}

pub struct ChildGuard(pub std::process::Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        drop((self.0.kill(), self.0.wait()));
    }
}

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting for {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

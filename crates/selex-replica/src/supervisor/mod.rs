//! Runs a cluster's processes on this machine.
//!
//! Each process appends its output to `process.log` in its directory. All processes are killed
//! when the [`LocalCluster`] is dropped, and by the kernel if its process dies.

mod control;
mod log_tail;
mod spawner;

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use selex_config::{ClusterDirectory, ProcessId};
use selex_types::ReplicaId;

pub use control::{check_readiness, get_metrics, set_faults};
use spawner::Spawner;

use crate::layout::CRASH_LOG_FILE;
use crate::worker::FATAL_SIGNALS;
use crate::worker_link::HEARTBEAT_INTERVAL;

#[derive(Clone, Debug, Default)]
pub struct LocalClusterOptions {
    /// A program whose `replica` and `worker` commands take [`crate::ReplicaArguments`] and
    /// [`crate::WorkerArguments`]. Defaults to the current executable.
    pub program: Option<PathBuf>,
    pub enable_fault_injection: bool,
    /// The cores of each replica's processes. A replica without an entry is not pinned.
    pub cores: Vec<Vec<usize>>,
    /// Additional environment variables of every process.
    pub environment: Vec<(String, String)>,
}

/// What an operation applies to: one process, or all processes of a replica.
pub trait ProcessSelection: Copy {
    fn contains(self, process: ProcessId) -> bool;
}

impl ProcessSelection for ProcessId {
    fn contains(self, process: ProcessId) -> bool {
        self == process
    }
}

impl ProcessSelection for ReplicaId {
    fn contains(self, process: ProcessId) -> bool {
        self == process.replica
    }
}

impl ProcessSelection for &[ProcessId] {
    fn contains(self, process: ProcessId) -> bool {
        <[_]>::contains(self, &process)
    }
}

/// The processes of one cluster directory. All methods block.
pub struct LocalCluster {
    directory: ClusterDirectory,
    options: LocalClusterOptions,
    /// `None` while a process is killed.
    children: BTreeMap<ProcessId, Option<Child>>,
    spawner: Spawner,
}

impl LocalCluster {
    /// Starts the local processes of every replica that has not been replaced, without waiting
    /// until they are ready.
    pub fn start(
        directory: ClusterDirectory,
        options: LocalClusterOptions,
    ) -> anyhow::Result<Self> {
        let replicas = directory.load_cluster()?.membership.quorums().all();
        let mut cluster =
            Self { directory, options, children: BTreeMap::new(), spawner: Spawner::start()? };
        for replica in replicas.iter() {
            if is_replaced(&cluster.directory, replica)? {
                tracing::warn!(%replica, "not starting a replaced replica; start its replacement");
                continue;
            }
            for process in cluster.directory.list_processes(replica)? {
                if !cluster.directory.get_process_path(process).try_exists()? {
                    tracing::warn!(%process, "not starting a worker whose directory is absent; start it on its machine");
                    continue;
                }
                cluster.start_process(process)?;
            }
        }
        Ok(cluster)
    }

    pub fn directory(&self) -> &ClusterDirectory {
        &self.directory
    }

    /// Starts `process` unless it runs. It may have been added to the directory after the start.
    pub fn start_process(&mut self, process: ProcessId) -> anyhow::Result<()> {
        if self.get_process_id(process).is_none() {
            let cores = self.get_cores(process.replica).to_vec();
            let command = self.create_command(process)?;
            let child = self.spawner.spawn_process(command, cores);
            let child = child.with_context(|| format!("cannot start {process}"))?;
            self.children.insert(process, Some(child));
        }
        Ok(())
    }

    fn create_command(&self, process: ProcessId) -> anyhow::Result<Command> {
        let program = self.options.program.clone().map_or_else(std::env::current_exe, Ok)?;
        let log_path = self.get_log_path(process);
        let log = File::options().create(true).append(true).open(&log_path);
        let log =
            log.and_then(|log| selex_filesystem::inherit_owner(&log, &log_path).map(|()| log));
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        let mut command = Command::new(program);
        match process.worker {
            Some(worker) => command.args(["worker", "--worker", &worker.to_string()]),
            None => command.arg("replica"),
        };
        command
            .arg("--cluster")
            .arg(self.directory.path())
            .args(["--replica", &process.replica.to_string()])
            .args(["--core-count", &self.compute_core_share(process.replica)?.to_string()])
            .args(["--parent-process-id", &std::process::id().to_string()])
            .args(self.options.enable_fault_injection.then_some("--enable-fault-injection"))
            .envs(self.options.environment.iter().cloned())
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            // Ctrl-C reaches only the supervisor, which then ends its processes.
            .process_group(0);
        Ok(command)
    }

    /// Returns no cores for a replica that is not pinned.
    fn get_cores(&self, replica: ReplicaId) -> &[usize] {
        self.options.cores.get(replica.index()).map_or(&[], Vec::as_slice)
    }

    /// Divides the replica's cores, or its share of the machine, among its workers.
    fn compute_core_share(&self, replica: ReplicaId) -> anyhow::Result<usize> {
        let replica_count = self.directory.load_cluster()?.membership.members.len();
        let core_count = match self.get_cores(replica) {
            [] => self.spawner.get_core_count() / replica_count,
            cores => cores.len(),
        };
        let worker_count = self.directory.load_replica(replica)?.list_worker_ids().len();
        Ok((core_count / worker_count).max(1))
    }

    pub fn get_log_path(&self, process: ProcessId) -> PathBuf {
        self.directory.get_process_path(process).join("process.log")
    }

    /// Returns the operating system's identifier of `process`, unless it is killed.
    pub fn get_process_id(&self, process: ProcessId) -> Option<u32> {
        self.children.get(&process)?.as_ref().map(Child::id)
    }

    /// Lists the selected processes, running or not.
    pub fn list_processes(&self, selection: impl ProcessSelection) -> Vec<ProcessId> {
        self.children.keys().copied().filter(|&process| selection.contains(process)).collect()
    }

    pub fn list_running_processes(&self) -> Vec<ProcessId> {
        let running = self.children.iter().filter(|(_, child)| child.is_some());
        running.map(|(&process, _)| process).collect()
    }

    /// Fails, with its error and the end of its log, for one process that ended without being
    /// killed. That process then counts as killed.
    pub fn check_processes(&mut self) -> anyhow::Result<()> {
        self.check_exits(|_| true)
    }

    /// Like [`Self::check_processes`], but leaves crashed ones to [`Self::restart_crashed_processes`].
    pub fn check_uncrashed_processes(&mut self) -> anyhow::Result<()> {
        self.check_exits(|exit_status| !is_crash(exit_status))
    }

    fn check_exits(&mut self, is_selected: fn(ExitStatus) -> bool) -> anyhow::Result<()> {
        for process in self.list_running_processes() {
            let child = self.children.get_mut(&process).and_then(Option::as_mut);
            if let Some(exit_status) = child.map(Child::try_wait).transpose()?.flatten()
                && is_selected(exit_status)
            {
                self.children.insert(process, None);
                let path = self.get_log_path(process);
                let tail = log_tail::read_log_tail(&path).unwrap_or_default();
                let cause = tail.last().and_then(|line| line.strip_prefix("error: "));
                bail!(
                    "{process} ended ({exit_status}){}\n{} ends with:\n{}",
                    cause.map(|cause| format!(": {cause}")).unwrap_or_default(),
                    path.display(),
                    tail.join("\n"),
                );
            }
        }
        Ok(())
    }

    /// Starts again each process that a crash or hang of its service has ended, and returns them.
    pub fn restart_crashed_processes(&mut self) -> anyhow::Result<Vec<ProcessId>> {
        let mut crashed = Vec::new();
        for (&process, child) in &mut self.children {
            let exit_status = child.as_mut().map(Child::try_wait).transpose()?.flatten();
            if exit_status.is_some_and(is_crash) {
                *child = None;
                crashed.push(process);
            }
        }
        crashed.iter().try_for_each(|&process| self.start_process(process))?;
        Ok(crashed)
    }

    /// Returns the size of the crash log of `process`, which grows when a request crashes it.
    pub fn count_crash_log_bytes(&self, process: ProcessId) -> anyhow::Result<u64> {
        let directories = self.directory.list_data_directories(process)?;
        let logs = directories.iter().flat_map(|path| path.join(CRASH_LOG_FILE).metadata());
        Ok(logs.map(|metadata| metadata.len()).sum())
    }

    /// Fails unless `/readyz` succeeds on every running process that has a metrics address.
    pub fn check_readiness(&self) -> anyhow::Result<()> {
        for process in self.list_running_processes() {
            if let Some(address) = self.directory.load_metrics_listen_address(process)? {
                // Another program may be a wrapper, or a release that reports no process identifier.
                let process_id =
                    self.get_process_id(process).filter(|_| self.options.program.is_none());
                control::check_process_readiness(&address, process_id)
                    .with_context(|| format!("{process} is not ready"))?;
            }
        }
        Ok(())
    }

    pub fn wait_until_ready(&mut self, timeout: Duration) -> anyhow::Result<()> {
        let started_at = Instant::now();
        loop {
            let readiness = self.check_readiness();
            self.check_processes()?;
            if readiness.is_ok() || started_at.elapsed() > timeout {
                return readiness.with_context(|| format!("timed out after {timeout:?}"));
            }
            std::thread::sleep(HEARTBEAT_INTERVAL);
        }
    }

    /// Sends SIGSTOP. A process runs on until the thread that receives the signal is scheduled.
    pub fn pause(&self, selection: impl ProcessSelection) -> anyhow::Result<()> {
        self.send_signal(&selection, Signal::STOP)
    }

    /// Waits until all threads of the selected processes have stopped after [`Self::pause`].
    pub fn wait_until_paused(&self, selection: impl ProcessSelection) -> anyhow::Result<()> {
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        for (process, pid) in self.iter_pids(&selection) {
            rustix::io::retry_on_intr(|| waitid(WaitId::Pid(pid), options))
                .with_context(|| format!("cannot wait for {process} to stop"))?;
        }
        Ok(())
    }

    pub fn resume(&self, selection: impl ProcessSelection) -> anyhow::Result<()> {
        self.send_signal(&selection, Signal::CONT)
    }

    fn send_signal(&self, selection: &impl ProcessSelection, signal: Signal) -> anyhow::Result<()> {
        self.iter_pids(selection).try_for_each(|(process, pid)| {
            kill_process(pid, signal)
                .with_context(|| format!("cannot send {signal:?} to {process}"))
        })
    }

    fn iter_pids(
        &self,
        selection: &impl ProcessSelection,
    ) -> impl Iterator<Item = (ProcessId, Pid)> {
        let selected = self.children.iter().filter(|entry| selection.contains(*entry.0));
        selected.filter_map(|(&process, child)| Some((process, Pid::from_child(child.as_ref()?))))
    }

    /// Sends SIGKILL, and waits until the processes have ended.
    pub fn kill(&mut self, selection: impl ProcessSelection) -> anyhow::Result<()> {
        // `Child::kill` skips a process that is known to have ended, whose identifier may be reused.
        let selected = self.children.iter_mut().filter(|entry| selection.contains(*entry.0));
        selected.filter_map(|(_, child)| child.as_mut()).try_for_each(Child::kill)?;
        for (_, child) in self.children.iter_mut().filter(|entry| selection.contains(*entry.0)) {
            child.take().map(|mut child| child.wait()).transpose()?;
        }
        Ok(())
    }

    /// Kills the selected processes if they run, and starts them again.
    pub fn restart(&mut self, selection: impl ProcessSelection) -> anyhow::Result<()> {
        self.kill(selection)?;
        self.list_processes(selection).into_iter().try_for_each(|id| self.start_process(id))
    }

    /// Kills the selected processes and deletes their data directories.
    pub fn wipe(&mut self, selection: impl ProcessSelection) -> anyhow::Result<()> {
        self.kill(selection)?;
        for path in self.list_data_directories(selection)? {
            if path.exists() {
                std::fs::remove_dir_all(&path)
                    .with_context(|| format!("cannot delete {}", path.display()))?;
            }
        }
        Ok(())
    }

    pub fn list_data_directories(
        &self,
        selection: impl ProcessSelection,
    ) -> anyhow::Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for process in self.list_processes(selection) {
            paths.extend(self.directory.list_data_directories(process)?);
        }
        Ok(paths)
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        // Errors mean that the child has already ended.
        self.children.values_mut().flatten().for_each(|child| drop(child.kill()));
        self.children.values_mut().flatten().for_each(|child| drop(child.wait()));
    }
}

fn is_crash(exit_status: ExitStatus) -> bool {
    exit_status.signal().is_some_and(|signal| FATAL_SIGNALS.contains(&signal))
}

/// Returns whether a membership change has given the slot to a key that `directory` lacks.
fn is_replaced(directory: &ClusterDirectory, replica: ReplicaId) -> anyhow::Result<bool> {
    let cluster = directory.load_cluster_for_replica(replica)?;
    let key = directory.load_process_key(ProcessId::coordinator(replica))?.public_key();
    Ok(cluster.membership.epoch > 0 && cluster.get_member(replica)?.key != key)
}

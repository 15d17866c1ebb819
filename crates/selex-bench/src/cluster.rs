//! The cluster of a run: a temporary or an existing one, with its processes if this program runs them.

use std::net::{TcpStream, ToSocketAddrs};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use selex_config::{ClusterConfig, ClusterDirectory};
use selex_replica::{LocalCluster, LocalClusterOptions, Topology};
use selex_types::timing::PROGRESS_TIMEOUT;
use selex_types::{ExecutionMode, Quorums};
use tempfile::TempDir;

use crate::cores::{CoreAssignment, list_cores};
use crate::interrupt::InterruptGuard;
use crate::workload::Cost;
use crate::{
    Generator, GeneratorFactory, StateParameters, Workload, create_cluster, load_state_parameters,
};

const TMPFS_MAGIC: u64 = 0x0102_1994;

#[derive(Clone, Debug)]
pub enum ClusterSource {
    /// A new cluster that is deleted after the run.
    Temporary(TemporaryCluster),
    /// A cluster directory. Its processes are started unless one of them is running.
    Existing(PathBuf),
}

#[derive(Clone, Debug)]
pub struct TemporaryCluster {
    pub replica_count: usize,
    /// Separate worker processes per replica. 0 embeds one worker.
    pub worker_count: usize,
    /// The threads of each coordinator, instead of the default for its share of the cores.
    pub coordinator_thread_count: Option<NonZeroU16>,
    /// The execution threads of each worker, instead of its share of the cores.
    pub execution_thread_count: Option<NonZeroU16>,
    pub execution: ExecutionMode,
    /// The object cache of one replica, which its workers share equally.
    pub cache_bytes: Option<u64>,
    /// Defaults to a directory for temporary files that is on a disk.
    pub work_directory: Option<PathBuf>,
    /// Whether to leave the directory, with its logs and data, after the run.
    pub is_kept: bool,
}

pub struct Cluster {
    /// `None` if something else runs the processes. They end before the directory is deleted.
    pub processes: Option<LocalCluster>,
    pub directory: ClusterDirectory,
    pub config: ClusterConfig,
    pub state: StateParameters,
    pub generator: Arc<dyn Generator>,
    pub cores: CoreAssignment,
    _temporary_directory: Option<TempDir>,
    _guard: InterruptGuard,
}

impl Cluster {
    /// Creates or opens the cluster directory, and starts nothing.
    pub fn open(
        source: &ClusterSource,
        workload: &Workload,
        create_generator: GeneratorFactory,
        pins_cores: bool,
    ) -> anyhow::Result<Self> {
        let guard = InterruptGuard::acquire();
        let assign_cores = |replica_count| {
            let cores = CoreAssignment::divide_cores(&list_cores()?, replica_count);
            anyhow::Ok(if pins_cores { cores } else { cores.into_unpinned() })
        };
        let (directory, temporary_directory) = match source {
            ClusterSource::Existing(path) => (ClusterDirectory::new(path), None),
            ClusterSource::Temporary(options) => {
                selex_types::check_replica_count(options.replica_count)
                    .map_err(anyhow::Error::msg)?;
                workload.list_faults(options.replica_count)?;
                let topology = options.create_topology(&assign_cores(options.replica_count)?)?;
                let parent = options.create_directory()?;
                let (path, state) = (parent.path().join("cluster"), workload.describe_state());
                let generator = create_generator(&state)?;
                let directory = create_cluster(
                    &path,
                    &topology,
                    &state,
                    &*generator,
                    workload.cost,
                    options.execution,
                )?;
                (directory, Some(parent))
            }
        };
        let config = directory.load_cluster_for_client()?;
        let state = load_state_parameters(&directory)?;
        let cluster = Self {
            processes: None,
            generator: create_generator(&state)?,
            state,
            cores: assign_cores(config.membership.members.len())?,
            directory,
            config,
            _temporary_directory: temporary_directory,
            _guard: guard,
        };
        cluster.check_workload(workload)?;
        Ok(cluster)
    }

    /// The seed may differ: it then selects only the traffic.
    fn check_workload(&self, workload: &Workload) -> anyhow::Result<()> {
        let convert_to_us =
            |cost: Cost| ([cost.min_ms, cost.max_ms].map(|ms| (ms * 1e3).round()), cost.sleep);
        let cost = self.generator.get_simulated_cost(&self.config.parameters.service);
        let actual = (&self.state.table, convert_to_us(cost.unwrap_or(workload.cost)));
        let expected = (&workload.state, convert_to_us(workload.cost));
        ensure!(
            actual == expected,
            "the cluster has the state and the cost in microseconds, with `cost.sleep`, {}, but \
             the workload has {}; create the cluster from this workload",
            serde_json::to_string(&actual)?,
            serde_json::to_string(&expected)?,
        );
        Ok(())
    }

    pub fn quorums(&self) -> Quorums {
        self.config.membership.quorums()
    }

    fn iter_client_addresses(&self) -> impl Iterator<Item = std::net::SocketAddr> {
        let members = self.config.membership.members.iter();
        members.flat_map(|member| member.client_address.to_socket_addrs()).flatten()
    }

    pub fn is_running(&self) -> bool {
        let mut addresses = self.iter_client_addresses();
        addresses.any(|address| TcpStream::connect_timeout(&address, PROGRESS_TIMEOUT).is_ok())
    }

    pub fn is_on_loopback(&self) -> bool {
        self.iter_client_addresses().all(|address| address.ip().is_loopback())
    }

    pub fn start_processes(&mut self, cost: Cost) -> anyhow::Result<()> {
        let options = LocalClusterOptions {
            enable_fault_injection: true,
            cores: self.cores.replicas.clone(),
            environment: vec![("SELEX_SLEEPING_EXECUTIONS".into(), cost.sleep.to_string())],
            ..LocalClusterOptions::default()
        };
        self.processes = Some(LocalCluster::start(self.directory.clone(), options)?);
        Ok(())
    }

    /// Fails for a process that has ended without being killed.
    pub fn check_processes(&mut self) -> anyhow::Result<()> {
        self.processes.as_mut().map_or(Ok(()), LocalCluster::check_processes)
    }
}

impl TemporaryCluster {
    fn create_topology(&self, cores: &CoreAssignment) -> anyhow::Result<Topology> {
        let mut topology = Topology::create_local(self.replica_count, self.worker_count, None)?;
        let worker_count = self.worker_count.max(1);
        let thread_count = (cores.replica_core_count / self.replica_count / worker_count).max(1);
        for settings in topology.iter_worker_settings() {
            settings.execution_thread_count =
                Some(self.execution_thread_count.map_or(thread_count as u16, NonZeroU16::get));
            settings.cache_bytes =
                self.cache_bytes.unwrap_or(settings.cache_bytes) / worker_count as u64;
        }
        // The default follows the cores that a process may use, which it shares here.
        let default_count = (!cores.is_pinned() || self.worker_count > 0).then_some(1);
        for replica in &mut topology.replicas {
            replica.settings.protocol_thread_count =
                self.coordinator_thread_count.map(NonZeroU16::get).or(default_count);
        }
        Ok(topology)
    }

    fn create_directory(&self) -> anyhow::Result<TempDir> {
        let candidates = [std::env::temp_dir(), "/var/tmp".into()];
        let default = candidates.into_iter().find(|path| is_on_disk(path));
        let parent = self.work_directory.clone().or(default).unwrap_or(".".into());
        let mut builder = tempfile::Builder::new();
        builder.prefix("selex-").disable_cleanup(self.is_kept);
        let directory = std::fs::create_dir_all(&parent).and_then(|()| builder.tempdir_in(&parent));
        let directory = directory.with_context(|| {
            format!("cannot create a directory in {}; set --work-directory", parent.display())
        })?;
        if !is_on_disk(directory.path()) {
            tracing::warn!("{} is in memory, so disk syncs cost nothing", parent.display());
        }
        Ok(directory)
    }
}

fn is_on_disk(path: &Path) -> bool {
    rustix::fs::statfs(path).is_ok_and(|file_system| file_system.f_type as u64 != TMPFS_MAGIC)
}

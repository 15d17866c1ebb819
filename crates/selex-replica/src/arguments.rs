//! Command-line arguments of the two kinds of process. A flag overrides its environment variable,
//! which overrides the settings file.

use std::num::NonZeroU16;
use std::path::PathBuf;

use selex_config::{ClusterDirectory, ReplicaSettings, WorkerSettings};
use selex_types::{ReplicaId, WorkerId};

#[derive(Clone, Debug, clap::Args)]
pub struct ReplicaArguments {
    #[command(flatten)]
    pub(crate) process: ProcessArguments,
    /// Store the agreement log here, ideally on a device of its own
    #[arg(long, env = "SELEX_AGREEMENT_DIRECTORY", value_name = "DIR")]
    agreement_directory: Option<PathBuf>,
    /// Listen for replicas and workers here, instead of at the member's peer_address
    #[arg(long, env = "SELEX_PEER_LISTEN_ADDRESS", value_name = "HOST:PORT")]
    peer_listen_address: Option<String>,
    /// Listen for clients here, instead of at the member's client_address
    #[arg(long, env = "SELEX_CLIENT_LISTEN_ADDRESS", value_name = "HOST:PORT")]
    client_listen_address: Option<String>,
    /// Threads for agreement, networking and signature checks
    #[arg(long, env = "SELEX_PROTOCOL_THREAD_COUNT", value_name = "COUNT")]
    protocol_thread_count: Option<NonZeroU16>,
    /// The shortest wait for an executor's receipt before a substitute executes
    #[arg(long, env = "SELEX_RECEIPT_TIMEOUT_MS", value_name = "MILLISECONDS")]
    receipt_timeout_ms: Option<u32>,
}

#[derive(Clone, Debug, clap::Args)]
pub struct WorkerArguments {
    #[command(flatten)]
    pub(crate) process: ProcessArguments,
    /// The worker's identifier within its replica, from 1
    #[arg(long, env = "SELEX_WORKER", value_name = "ID")]
    pub(crate) worker: WorkerId,
}

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct ProcessArguments {
    /// The cluster directory
    #[arg(long, env = "SELEX_CLUSTER", value_name = "DIR")]
    cluster: PathBuf,
    /// The replica's slot, from 0
    #[arg(long, env = "SELEX_REPLICA", value_name = "ID")]
    pub replica: ReplicaId,
    /// Store all data of this process here
    #[arg(long, env = "SELEX_DATA_DIRECTORY", value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// Serve /metrics, /livez and /readyz here, instead of on loopback with the port of the metrics_address
    #[arg(long, env = "SELEX_METRICS_LISTEN_ADDRESS", value_name = "HOST:PORT")]
    metrics_listen_address: Option<String>,
    /// Listen for object fetches here, instead of at the worker's address
    #[arg(long, env = "SELEX_FETCH_LISTEN_ADDRESS", value_name = "HOST:PORT")]
    fetch_listen_address: Option<String>,
    /// Threads that execute requests
    #[arg(long, env = "SELEX_EXECUTION_THREAD_COUNT", value_name = "COUNT")]
    execution_thread_count: Option<NonZeroU16>,
    /// Memory for object versions that are also on disk
    #[arg(long, env = "SELEX_CACHE_BYTES", value_name = "BYTES")]
    cache_bytes: Option<u64>,
    /// Whether execution threads run at a lower priority than protocol threads
    #[arg(long, env = "SELEX_USE_LOW_PRIORITY", value_name = "BOOL")]
    use_low_priority: Option<bool>,
    /// Derive default thread counts from this many cores [default: all that the process may use]
    #[arg(long, env = "SELEX_CORE_COUNT", value_name = "COUNT")]
    core_count: Option<NonZeroU16>,
    /// Let anyone who reaches the metrics address make this process faulty. For tests only
    #[arg(long)]
    pub enable_fault_injection: bool,
    /// Make each execution sleep for the rest of its declared cost. Needs --enable-fault-injection
    #[arg(long, env = "SELEX_SLEEPING_EXECUTIONS")]
    pub sleeping_executions: bool,
    /// Exit when this process, which must be the parent, exits
    #[arg(long, hide = true)]
    pub parent_process_id: Option<i32>,
}

impl ProcessArguments {
    pub fn get_directory(&self) -> ClusterDirectory {
        ClusterDirectory::new(&self.cluster)
    }

    pub fn get_core_count(&self) -> u16 {
        let available = || std::thread::available_parallelism().map_or(1, |count| count.get());
        self.core_count.map_or_else(|| available().min(1024) as u16, NonZeroU16::get)
    }

    /// A relative path in a flag starts at the working directory, unlike one in a file.
    fn override_data_directory(&self, path: &mut PathBuf) -> std::io::Result<()> {
        if let Some(data_directory) = &self.data_directory {
            *path = std::path::absolute(data_directory)?;
        }
        Ok(())
    }

    pub fn override_worker_settings(&self, settings: &mut WorkerSettings) -> anyhow::Result<()> {
        self.override_data_directory(&mut settings.data_directory)?;
        override_option(&mut settings.metrics_listen_address, &self.metrics_listen_address);
        override_option(&mut settings.listen_address, &self.fetch_listen_address);
        let thread_count = self.execution_thread_count.map(NonZeroU16::get);
        override_option(&mut settings.execution_thread_count, &thread_count);
        settings.execution_thread_count.get_or_insert(self.get_core_count());
        settings.cache_bytes = self.cache_bytes.unwrap_or(settings.cache_bytes);
        settings.use_low_priority = self.use_low_priority.unwrap_or(settings.use_low_priority);
        Ok(settings.check_overrides()?)
    }
}

impl ReplicaArguments {
    pub(crate) fn override_settings(&self, settings: &mut ReplicaSettings) -> anyhow::Result<()> {
        let process = &self.process;
        process.override_data_directory(&mut settings.data_directory)?;
        let agreement_directory =
            self.agreement_directory.as_ref().map(std::path::absolute).transpose()?;
        override_option(&mut settings.agreement_directory, &agreement_directory);
        override_option(&mut settings.metrics_listen_address, &process.metrics_listen_address);
        override_option(&mut settings.peer_listen_address, &self.peer_listen_address);
        override_option(&mut settings.client_listen_address, &self.client_listen_address);
        let thread_count = self.protocol_thread_count.map(NonZeroU16::get);
        override_option(&mut settings.protocol_thread_count, &thread_count);
        settings.receipt_timeout_ms =
            self.receipt_timeout_ms.unwrap_or(settings.receipt_timeout_ms);
        if let Some(worker) = &mut settings.embedded_worker {
            process.override_worker_settings(worker)?;
        }
        Ok(settings.check_overrides()?)
    }
}

fn override_option<T: Clone>(setting: &mut Option<T>, argument: &Option<T>) {
    if argument.is_some() {
        setting.clone_from(argument);
    }
}

//! Runs a worker's state machine with a real store, execution threads and links to other workers.
//!
//! The state machine and all its links are one task on the ambient Tokio runtime. It talks to its
//! coordinator through a [`CoordinatorLink`], whether that is in this process or behind a connection.

mod coordinator_link;
mod crash_handlers;
mod crash_log;
pub(crate) mod datasets;
mod disk;
pub(crate) mod execution_cores;
mod executor;
mod faults;
mod fetch_frames;
mod inbound;
mod memory_limit;
mod outbound;
mod prefault;
pub(crate) mod priority;
mod running_tasks;
mod session;
#[cfg(test)]
mod tests;
mod watchdog;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use selex_config::{ClusterConfig, WorkerSettings};
use selex_faults::FaultSwitch;
use selex_protocol::worker::WorkerConfig;
use selex_service::{Service, ServiceFactory};
use selex_store::ObjectStore;
use selex_transport::{Endpoint, Listener};
use selex_types::{Directory, SecretKey, WorkerAddress, WorkerEvent, WorkerInfo};

use crate::listening::select_listen_address;
pub use coordinator_link::{CoordinatorLink, EmbeddedLink};
pub(crate) use crash_handlers::{FATAL_SIGNALS, abort_with_message};
use crash_log::CrashLog;
pub(crate) use crash_log::{is_aborted_by_earlier_release, read_crash_entries};
use datasets::DatasetStore;
use disk::DiskThreads;
use session::Session;

use crate::layout::{CRASH_LOG_FILE, DATASET_DIRECTORY};

pub struct WorkerOptions {
    pub cluster: ClusterConfig,
    pub address: WorkerAddress,
    pub key: SecretKey,
    pub settings: WorkerSettings,
    pub store_directory: PathBuf,
    pub service_factory: ServiceFactory,
    pub faults: FaultSwitch,
}

/// The resources of a worker that outlive one link to its coordinator.
pub struct WorkerDriver {
    info: WorkerInfo,
    config: WorkerConfig,
    use_low_priority: bool,
    data_directory: PathBuf,
    /// The revision that `data_directory` has recorded.
    revision: selex_types::Revision,
    service: Arc<dyn Service>,
    crash_log: CrashLog,
    faults: FaultSwitch,
    endpoint: Endpoint,
    listener: Listener,
    disk: DiskThreads,
    datasets: DatasetStore,
}

impl WorkerDriver {
    /// Opens the object store, and listens for fetches.
    pub async fn open(options: WorkerOptions) -> anyhow::Result<Self> {
        let WorkerOptions { cluster, address, key, settings, store_directory, faults, .. } =
            options;
        memory_limit::check_cache_size(settings.cache_bytes)?;
        let service = (options.service_factory)(&cluster.parameters.service)
            .map_err(|cause| anyhow!("cannot create the service from its settings: {cause}"))?;
        let endpoint = Endpoint::new(cluster.id, Some(&key));
        let listen_address =
            select_listen_address(settings.listen_address.as_deref(), &settings.address).await;
        let listener = Listener::bind(&endpoint, &listen_address).await?;
        let bucket_count = cluster.parameters.bucket_count;
        let data_directory = store_directory.with_file_name("");
        let revision = crate::revision_file::load_revision(&data_directory)?;
        let crash_log_path = store_directory.with_file_name(CRASH_LOG_FILE);
        let dataset_directory = store_directory.with_file_name(DATASET_DIRECTORY);
        let open_store = move || {
            let store = ObjectStore::open(&store_directory, bucket_count)?;
            store.bind_cluster(cluster.id).map(|()| store)
        };
        let store = tokio::task::spawn_blocking(open_store).await??;
        let thread_count = match settings.execution_thread_count {
            Some(thread_count) => thread_count,
            None => std::thread::available_parallelism()?.get().try_into()?,
        };
        let (cache_bytes, stored_bytes) = (settings.cache_bytes, store.get_statistics().live_bytes);
        let prefault_memory =
            move || prefault::prefault_memory(cache_bytes, stored_bytes, thread_count.into());
        tokio::task::spawn_blocking(prefault_memory).await?;
        let datasets = DatasetStore::open(
            dataset_directory,
            service.clone(),
            settings.repair_bytes_per_second,
            endpoint.clone(),
            faults::FaultInjector::new(faults.clone(), address.replica),
        );
        Ok(Self {
            info: WorkerInfo::create_signed(
                cluster.id,
                &key,
                address,
                &settings.address,
                thread_count,
                service.get_max_logic_version(),
            ),
            config: WorkerConfig {
                address,
                thread_count: thread_count.into(),
                cache_bytes: settings.cache_bytes,
                repair_bytes_per_second: settings.repair_bytes_per_second,
            },
            data_directory,
            revision,
            use_low_priority: settings.use_low_priority,
            service,
            crash_log: CrashLog::open(&crash_log_path)
                .with_context(|| format!("cannot open {}", crash_log_path.display()))?,
            faults,
            endpoint,
            listener,
            datasets: datasets.context("cannot open the directory of datasets")?,
            disk: DiskThreads::spawn(store, thread_count.into())
                .context("cannot start the disk threads")?,
        })
    }

    /// Fails if this build lacks the revision with `number`, which is in force.
    fn adopt_revision(&mut self, number: u8) -> anyhow::Result<()> {
        let revision = selex_types::Revision::from_number(number).map_err(anyhow::Error::msg)?;
        if revision > self.revision {
            crate::revision_file::record_revision(&self.data_directory, revision)?;
            self.revision = revision;
        }
        Ok(())
    }

    /// Keeps the drain for the next link, whose coordinator may have restarted. Returns the
    /// confirmation of a change.
    fn adopt_drain(&mut self, directory: &Directory) -> Option<WorkerEvent> {
        let is_draining = directory.find_worker(self.config.address)?.is_draining;
        (std::mem::replace(&mut self.info.is_draining, is_draining) != is_draining)
            .then_some(WorkerEvent::Draining(is_draining))
    }

    pub fn get_info(&self) -> WorkerInfo {
        self.info.clone()
    }

    /// Runs a worker without tasks, cache or persist jobs until `link` ends. It may be called
    /// again for a new link to the coordinator. After an error, the process must stop.
    pub async fn run(&mut self, link: &mut dyn CoordinatorLink) -> anyhow::Result<()> {
        let mut session = Session::new(self, link)?;
        std::future::poll_fn(|context| session.poll_step(context)).await
    }
}

//! A connection to a running cluster, for blocking callers.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use selex_checker::GeneratedDatasets;
use selex_client::{Client, ClientOptions, ClusterStatus};
use selex_config::ADMINISTRATOR_NAME;
use selex_filesystem::TemporaryFile;
use selex_types::timing::{POLL_INTERVAL, STALL_TIMEOUT};
use selex_types::{Dataset, Query, QueryResponse, ReplicaStatus, Sequence};
use tokio::runtime::Runtime;

use crate::cluster::Cluster;
use crate::cores::pin_thread;
use crate::interrupt::{check_interrupt, wait_for_interrupt};
use crate::sender::BATCH_WINDOW_US;

pub const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
const READINESS_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Connection {
    pub client: Client,
    pub runtime: Runtime,
}

/// Returns a runtime with one thread, which runs on `cores` unless that is empty.
pub(crate) fn create_runtime(cores: &[usize]) -> std::io::Result<Runtime> {
    let cores = cores.to_vec();
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder
        .worker_threads(1)
        .thread_name("generator")
        .on_thread_start(move || pin_thread(&cores))
        .on_thread_park(delay_next_wake);
    selex_client::build_runtime(builder.enable_all())
}

/// Makes a busy thread handle the packets of a whole batch window per wake-up, which costs more than a
/// packet. The delay counts as part of the waits. A thread that was idle for that long is not delayed.
fn delay_next_wake() {
    thread_local!(static LAST_WAKE_AT: Cell<Instant> = Cell::new(Instant::now()));
    let (now, window) = (Instant::now(), Duration::from_micros(BATCH_WINDOW_US));
    let wake_at = now.max(LAST_WAKE_AT.get() + window);
    std::thread::sleep(wake_at - now);
    LAST_WAKE_AT.set(wake_at);
}

impl Connection {
    pub fn open(cluster: &Cluster) -> anyhow::Result<Self> {
        let runtime = create_runtime(&cluster.cores.generator)?;
        let administrator_key = Some(cluster.directory.load_client_key(ADMINISTRATOR_NAME)?.key);
        let options = ClientOptions { administrator_key, ..ClientOptions::default() };
        let client = runtime.block_on(async { Client::open(cluster.directory.path(), options) })?;
        Ok(Self { client, runtime })
    }

    /// Runs `future` until it ends or a termination signal arrives.
    pub fn block_on<T>(
        &self,
        future: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        self.runtime.block_on(async {
            tokio::select! {
                result = future => result,
                error = wait_for_interrupt() => Err(error),
            }
        })
    }

    pub fn get_status(&self) -> ClusterStatus {
        self.runtime.block_on(self.client.get_cluster_status(QUERY_TIMEOUT))
    }

    /// Waits until every replica votes, answers and holds all its objects.
    pub fn wait_until_ready(&self, cluster: &mut Cluster) -> anyhow::Result<ClusterStatus> {
        let is_ready = |status: &ReplicaStatus| {
            status.is_ready && status.is_voting && status.incomplete_bucket_count == 0
        };
        let started_at = Instant::now();
        loop {
            check_interrupt()?;
            cluster.check_processes()?;
            let status = self.get_status();
            let reports = status.replicas.iter();
            let unready =
                Vec::from_iter(reports.filter(|r| !r.status.as_ref().is_some_and(is_ready)));
            let Some(first) = unready.first() else { return Ok(status) };
            let cause = first.error.clone().unwrap_or_else(|| format!("{:?}", first.status));
            let is_tolerable =
                cluster.processes.is_none() && unready.len() <= status.max_fault_count;
            if is_tolerable && started_at.elapsed() > STALL_TIMEOUT {
                tracing::warn!(
                    "starting although {} replicas are not ready: {cause}",
                    unready.len()
                );
                return Ok(status);
            }
            if started_at.elapsed() > READINESS_TIMEOUT {
                bail!(
                    "replica {} is not ready after {READINESS_TIMEOUT:?}: {cause}",
                    first.replica
                );
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Makes `datasets` the active versions, unless `status` has them. Returns the last request for that, or 0.
    pub fn upload_datasets(
        &self,
        cluster: &Cluster,
        status: &ClusterStatus,
        datasets: &GeneratedDatasets,
    ) -> anyhow::Result<Sequence> {
        let mut sequence = Sequence(0);
        for (name, Dataset { version, bytes }) in datasets.iter() {
            let statuses = status.replicas.iter().filter_map(|report| report.status.as_ref());
            let entries = statuses.filter_map(|it| it.datasets.iter().find(|it| it.name == name));
            let active = Vec::from_iter(entries.filter_map(|entry| entry.active));
            if active.iter().filter(|other| *other == version).count() > status.max_fault_count {
                continue;
            }
            let mismatch = format!(
                "the cluster has had other datasets than version {} of {name}, which the workload \
                 generates; create a new cluster",
                version.number
            );
            ensure!(active.len() <= status.max_fault_count, "{mismatch}");
            let file = TemporaryFile::create(&std::env::temp_dir(), bytes)
                .context("cannot write a generated dataset")?;
            let key_path = cluster.directory.get_client_key_path(ADMINISTRATOR_NAME);
            let (client, identity) = (&self.client, self.client.load_identity(&key_path)?);
            let upload = client.upload_dataset(
                &identity,
                name,
                file.path(),
                READINESS_TIMEOUT,
                |_, _, _| {},
            );
            let uploaded = self.block_on(async { Ok(upload.await?) })?;
            ensure!(uploaded.version == *version, "{mismatch}");
            sequence = uploaded.sequence;
        }
        Ok(sequence)
    }

    /// Returns the execution threads of all replicas. One that does not answer counts as the mean.
    pub fn count_execution_threads(&self, cluster: &Cluster) -> anyhow::Result<usize> {
        let mut counts = Vec::new();
        for replica in cluster.quorums().all().iter() {
            let query = self.client.query_replica(replica, Query::Workers, QUERY_TIMEOUT);
            if let Ok(QueryResponse::Workers(workers)) = self.runtime.block_on(query) {
                counts.push(workers.iter().map(|worker| usize::from(worker.thread_count)).sum());
            }
        }
        let total = counts.iter().sum::<usize>() * cluster.quorums().replica_count;
        total.checked_div(counts.len()).context("no replica lists its workers")
    }
}

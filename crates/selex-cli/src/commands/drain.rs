//! `selex drain`: moves a process's work to the others, and waits until it can be stopped.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use selex_client::{Client, ClusterStatus, ReplicaReport, Stop, StopRefusal};
use selex_types::timing::POLL_INTERVAL;
use selex_types::{Query, QueryResponse, ReplicaId, ReplicaSet, ReplicaStatus, WorkerId};

use crate::connection::{AdministratorArguments, measure_query_timeout};
use crate::outcome::record_change;
use crate::output::print_line;
use crate::progress::Progress;
use crate::runtime::block_on;
use crate::stop_reservation::StopReservation;

const REFUSAL: &str = "the drain is refused, and nothing was changed; see `selex status`";
const TIMEOUT_ADVICE: &str = "The drain continues; repeat the command, or add --cancel";

/// A drain lasts until its process stops, or until `--cancel`. It fails after `--timeout` without
/// progress, and can be repeated.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    administrator: AdministratorArguments,
    /// The replica's slot, from 0
    #[arg(long, value_name = "ID")]
    replica: ReplicaId,
    /// Move this worker's buckets to the replica's other workers [default: drain the coordinator]
    #[arg(long, value_name = "ID")]
    worker: Option<WorkerId>,
    /// End the drain, so that the process gets work again
    #[arg(long)]
    cancel: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    block_on(async {
        let Arguments { administrator, replica, worker, cancel } = &arguments;
        let client = administrator.create_client()?;
        let query_timeout = measure_query_timeout(&client, administrator.get_timeout()).await;
        let last_index = client.watch_membership().borrow().members.len() - 1;
        ensure!(
            replica.index() <= last_index,
            "--replica is {replica}; the cluster has replicas 0 to {last_index}"
        );
        let name = match worker {
            Some(worker) => format!("Worker {worker} of replica {replica}"),
            None => format!("The coordinator of replica {replica}"),
        };
        let drain = Drain { client: &client, arguments: &arguments, query_timeout };
        if *cancel {
            drain.cancel_drain().await?;
            record_change();
            return print_line(format_args!("{name} is not draining."));
        }
        match *worker {
            Some(worker) => drain.drain_worker(worker).await?,
            None => drain.drain_coordinator().await?,
        }
        record_change();
        print_line(format_args!("{name} is drained, and can be stopped."))
    })
}

struct Drain<'a> {
    client: &'a Client,
    arguments: &'a Arguments,
    query_timeout: Duration,
}

impl Drain<'_> {
    async fn cancel_drain(&self) -> anyhow::Result<()> {
        let query = Query::Drain { worker: self.arguments.worker, is_draining: false };
        let status = self.send_query(query).await?;
        let is_connected = |worker| status.versions.workers.iter().any(|(id, _)| *id == worker);
        if let Some(worker) = self.arguments.worker.filter(|&worker| !is_connected(worker)) {
            bail!(
                "worker {worker} is not connected to replica {}, so nothing was changed; restart it, \
                 which ends its drain, or repeat the command once it is connected",
                status.replica
            );
        }
        Ok(())
    }

    async fn drain_coordinator(&self) -> anyhow::Result<()> {
        let replica = self.arguments.replica;
        let mut reservation =
            StopReservation::new(self.client, ReplicaSet::single(replica), self.query_timeout);
        reservation.prepare_drains().await.context(REFUSAL)?;
        self.send_query(reservation.create_query(true)).await?;
        let mut timer = ProgressTimer::new("peers", self.arguments.administrator.get_timeout());
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let status = reservation.confirm_tolerance().await.context(REFUSAL)?;
            let own = status.replicas[replica.index()].status.as_ref();
            ensure!(
                own.is_none_or(|own| own.is_draining),
                "the drain has ended by --cancel or a restart; repeat the command"
            );
            let peer_count = count_dependent_peers(&status, replica);
            if own.is_some() && peer_count == 0 {
                return Ok(());
            }
            timer.record_count(peer_count);
            let cause = match own {
                Some(_) => "peers still give it requests, since they suspect f other replicas",
                None => "it does not answer",
            };
            ensure!(!timer.is_expired(), "no progress within --timeout: {cause}. {TIMEOUT_ADVICE}");
        }
    }

    async fn drain_worker(&self, worker: WorkerId) -> anyhow::Result<()> {
        let replica = self.arguments.replica;
        let is_draining =
            |own: &ReplicaStatus| own.draining_workers.iter().any(|(id, _)| *id == worker);
        let query = Query::Drain { worker: Some(worker), is_draining: true };
        ensure!(
            is_draining(&self.send_query(query).await?),
            "worker {worker} is not connected to replica {replica}, or no other worker can take its \
             buckets; start it, or add one with `selex add-worker`"
        );
        let mut timer = ProgressTimer::new("buckets", self.arguments.administrator.get_timeout());
        let mut transferred_bytes = 0;
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let status = self.client.get_cluster_status(self.query_timeout).await;
            let refusal = match status.check_stop(Stop::Worker(replica, worker)) {
                Ok(()) => return Ok(()),
                Err(refusal @ StopRefusal::NotDraining) => {
                    return Err(refusal).context("the drain has ended; repeat the command");
                }
                Err(refusal) => refusal,
            };
            if let StopRefusal::HasData(count) = refusal {
                timer.record_count(count);
            }
            // A large bucket or a dataset can take longer than the timeout.
            if let Some(own) = &status.replicas[replica.index()].status
                && std::mem::replace(&mut transferred_bytes, count_transferred_bytes(own))
                    < transferred_bytes
            {
                timer.progressed_at = Instant::now();
            }
            ensure!(
                !timer.is_expired(),
                "no progress within --timeout: {refusal}. A drain waits while a backup runs, a replica \
                 is down or a disk is full. {TIMEOUT_ADVICE}"
            );
        }
    }

    async fn send_query(&self, query: Query) -> anyhow::Result<ReplicaStatus> {
        let replica = self.arguments.replica;
        match self.client.query_replica(replica, query, self.query_timeout).await? {
            QueryResponse::Status(status) => Ok(*status),
            _ => bail!("replica {replica} is not ready; see `selex status`"),
        }
    }
}

/// Shows a count that falls to 0, and expires once that has had no new minimum for `timeout`.
struct ProgressTimer {
    progress: Progress,
    max_count: usize,
    min_count: usize,
    progressed_at: Instant,
    timeout: Duration,
}

impl ProgressTimer {
    fn new(unit: &'static str, timeout: Duration) -> Self {
        let (progress, progressed_at) = (Progress::new(unit), Instant::now());
        Self { progress, max_count: 0, min_count: usize::MAX, progressed_at, timeout }
    }

    fn record_count(&mut self, count: usize) {
        self.max_count = self.max_count.max(count);
        self.progress.set_counts((self.max_count - count) as u64, self.max_count as u64);
        if count < self.min_count {
            (self.min_count, self.progressed_at) = (count, Instant::now());
        }
    }

    fn is_expired(&self) -> bool {
        self.progressed_at.elapsed() >= self.timeout
    }
}

/// Returns a count that grows while the replica's workers fetch buckets or datasets.
fn count_transferred_bytes(own: &ReplicaStatus) -> u64 {
    let bucket_bytes =
        if own.incomplete_bucket_count > 0 { own.worker_counters.fetched_bytes } else { 0 };
    let dataset_bytes = own.dataset_progress.iter().map(|progress| progress.received_bytes);
    dataset_bytes.fold(bucket_bytes, u64::saturating_add)
}

/// Counts the peers that give requests to `replica`, beyond the f that may be faulty.
fn count_dependent_peers(status: &ClusterStatus, replica: ReplicaId) -> usize {
    let peers = status.replicas.iter().filter(|report| report.replica != replica);
    let is_dependent = |report: &&ReplicaReport| {
        report.status.as_ref().is_none_or(|peer| !peer.suspected.contains(replica))
    };
    peers.filter(is_dependent).count().saturating_sub(status.max_fault_count)
}

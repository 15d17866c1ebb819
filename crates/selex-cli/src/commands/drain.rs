//! `selex drain`: moves a process's work to the others, and waits until it can be stopped.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use selex_client::{Client, ClusterStatus, ReplicaReport};
use selex_types::timing::POLL_INTERVAL;
use selex_types::{Query, QueryResponse, ReplicaId, ReplicaStatus, WorkerId};

use crate::connection::{AdministratorArguments, measure_query_timeout};
use crate::output::print_line;
use crate::progress::Progress;
use crate::runtime::block_on;

const WORKER_DELAY_CAUSE: &str = "buckets still need this worker, which they do while a backup runs, \
                                  a replica is down or a disk is full";
const PEER_DELAY_CAUSE: &str = "peers still give it requests, since they suspect f other replicas";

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
        let status = client.get_cluster_status(query_timeout).await;
        let last_index = status.replicas.len() - 1;
        ensure!(
            replica.index() <= last_index,
            "--replica is {replica}; the cluster has replicas 0 to {last_index}"
        );
        let name = match worker {
            Some(worker) => format!("Worker {worker} of replica {replica}"),
            None => format!("The coordinator of replica {replica}"),
        };
        if *cancel {
            send_drain(&client, &arguments, query_timeout).await?;
            return print_line(format_args!("{name} is not draining."));
        }
        if worker.is_none() {
            check_tolerance(&status, *replica)?;
        }
        wait_until_drained(&client, &arguments, query_timeout).await?;
        print_line(format_args!("{name} is drained, and can be stopped."))
    })
}

/// Fails unless the cluster tolerates the stop of `replica`, and of the others that are draining.
fn check_tolerance(status: &ClusterStatus, replica: ReplicaId) -> anyhow::Result<()> {
    let is_counted = |report: &ReplicaReport| {
        report.state.is_faulty() && report.unrecovered_bucket_count.is_none()
    };
    let is_stopping = |report: &&ReplicaReport| {
        report.replica == replica || report.status.as_ref().is_some_and(|own| own.is_draining)
    };
    let stopping = status.replicas.iter().filter(is_stopping).filter(|report| !is_counted(report));
    ensure!(
        status.faulty_count + stopping.count() <= status.max_fault_count,
        "the cluster does not tolerate the stop of replica {replica} now, since others are faulty or \
         draining; nothing was changed, see `selex status`"
    );
    Ok(())
}

async fn wait_until_drained(
    client: &Client,
    arguments: &Arguments,
    query_timeout: Duration,
) -> anyhow::Result<()> {
    let progress = Progress::new(if arguments.worker.is_some() { "buckets" } else { "peers" });
    let (mut max_count, mut min_count, mut progressed_at) = (0, usize::MAX, Instant::now());
    let mut fetched_bytes = 0;
    loop {
        // Each repeat restarts a drain that a lost connection or a restart has ended.
        let status = send_drain(client, arguments, query_timeout).await?;
        tokio::time::sleep(POLL_INTERVAL).await;
        let (remaining_count, cause) = match arguments.worker {
            Some(worker) => (count_remaining_buckets(&status, worker)?, WORKER_DELAY_CAUSE),
            None => (
                count_dependent_peers(client, arguments.replica, query_timeout).await,
                PEER_DELAY_CAUSE,
            ),
        };
        if remaining_count == 0 {
            return Ok(());
        }
        max_count = max_count.max(remaining_count);
        progress.set_counts((max_count - remaining_count) as u64, max_count as u64);
        // A large bucket can take longer than the timeout.
        let is_fetching = status.incomplete_bucket_count > 0
            && std::mem::replace(&mut fetched_bytes, status.worker_counters.fetched_bytes)
                < fetched_bytes;
        if remaining_count < min_count || is_fetching {
            (min_count, progressed_at) = (min_count.min(remaining_count), Instant::now());
        }
        ensure!(
            progressed_at.elapsed() < arguments.administrator.get_timeout(),
            "no progress within --timeout: {remaining_count} {cause}. The drain continues; repeat the \
             command, or add --cancel"
        );
    }
}

async fn send_drain(
    client: &Client,
    arguments: &Arguments,
    query_timeout: Duration,
) -> anyhow::Result<ReplicaStatus> {
    let query = Query::Drain { worker: arguments.worker, is_draining: !arguments.cancel };
    match client.query_replica(arguments.replica, query, query_timeout).await? {
        QueryResponse::Status(status) => Ok(*status),
        QueryResponse::Unauthorized => bail!("the key is not an administrator's"),
        _ => bail!("replica {} is not ready; see `selex status`", arguments.replica),
    }
}

fn count_remaining_buckets(status: &ReplicaStatus, worker: WorkerId) -> anyhow::Result<usize> {
    let drain = status.draining_workers.iter().find(|(id, _)| *id == worker);
    drain.map(|&(_, bucket_count)| bucket_count as usize).with_context(|| {
        format!(
            "worker {worker} is not connected to replica {}, or no other worker can take its buckets; \
             start it, or add one with `selex add-worker`",
            status.replica
        )
    })
}

/// Counts the peers that give requests to `replica`, beyond the f that may be faulty.
async fn count_dependent_peers(
    client: &Client,
    replica: ReplicaId,
    query_timeout: Duration,
) -> usize {
    let status = client.get_cluster_status(query_timeout).await;
    let peers = status.replicas.iter().filter(|report| report.replica != replica);
    let is_dependent = |report: &&ReplicaReport| {
        report.status.as_ref().is_none_or(|peer| !peer.suspected.contains(replica))
    };
    peers.filter(is_dependent).count().saturating_sub(status.max_fault_count)
}

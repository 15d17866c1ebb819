//! `selex scrub`: verifies all stored data, and waits until the replica has recovered.

use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use selex_client::Client;
use selex_types::limits::{MAX_OBJECT_BYTES, MIN_SCRUB_BYTES};
use selex_types::timing::POLL_INTERVAL;
use selex_types::{
    LocalTime, Membership, ObjectId, Query, QueryResponse, ReplicaId, ReplicaSet, ReplicaStatus,
    Sequence, SizeClass,
};
use tokio::time::{Instant, timeout_at};

use crate::connection::AdministratorArguments;
use crate::connection::measure_query_timeout;
use crate::output::print_line;
use crate::progress::Progress;
use crate::runtime::block_on;

/// The last f replicas get this many times as long as the others took, or as `--timeout`.
const STRAGGLER_TIMEOUT_FACTOR: u32 = 10;
/// The rate of a worker's background pass. A requested pass of a working replica is faster.
const MIN_SCRUB_BYTES_PER_SECOND: u64 = 2_000_000;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    administrator: AdministratorArguments,
    /// Scrub only this replica; may be repeated [default: all]
    #[arg(long, value_name = "INDEX")]
    replica: Vec<u8>,
}

pub fn run_command(Arguments { administrator, replica: indexes }: Arguments) -> anyhow::Result<()> {
    block_on(async {
        let (client, timeout) = (administrator.create_client()?, administrator.get_timeout());
        let query_timeout = measure_query_timeout(&client, timeout).await;
        // It makes the client adopt the current members.
        client.get_cluster_status(query_timeout).await;
        let membership = client.watch_membership().borrow().clone();
        let quorums = membership.quorums();
        let all = quorums.all();
        if let Some(index) = indexes.iter().find(|&&index| usize::from(index) >= all.len()) {
            bail!("--replica is {index}; the cluster has replicas 0 to {}", all.len() - 1);
        }
        let replicas: ReplicaSet = all
            .iter()
            .filter(|replica| indexes.is_empty() || indexes.contains(&replica.0))
            .collect();
        let (progress, mut finished_count, mut failed_count) = (Progress::new("replicas"), 0, 0);
        let print_result = |replica, result: anyhow::Result<String>| {
            finished_count += 1;
            failed_count += usize::from(result.is_err());
            progress.set_counts(finished_count, replicas.len() as u64);
            let text = result.unwrap_or_else(|error| format!("not verified: {error:#}"));
            progress.suspend_bar(|| print_line(format_args!("replica {replica}: {text}")))
        };
        let expiry = wait_for_time_limit(timeout, || {
            estimate_stored_bytes(&administrator, &client, query_timeout)
        })
        .shared();
        let start_scrub = |replica| {
            limit_scrub(scrub_replica(&client, replica, timeout, query_timeout), expiry.clone())
        };
        run_scrubs(replicas, quorums.max_faults(), timeout, start_scrub, print_result).await?;
        ensure!(
            failed_count == 0,
            "{failed_count} of {} replicas are not verified",
            replicas.len()
        );
        let latest = confirm_membership(&client, timeout, query_timeout).await?;
        let is_replaced =
            |&replica: &ReplicaId| latest.get_member(replica) != membership.get_member(replica);
        let replaced: ReplicaSet = replicas.iter().filter(is_replaced).collect();
        ensure!(
            replaced.is_empty(),
            "replicas {replaced:?} were replaced during the scrub, and are not verified; repeat it"
        );
        Ok(())
    })
}

/// Returns the client's membership once f + 1 replicas have confirmed that it is current.
async fn confirm_membership(
    client: &Client,
    timeout: Duration,
    query_timeout: Duration,
) -> anyhow::Result<Membership> {
    let started_at = Instant::now();
    loop {
        let confirmed_epoch = client.get_cluster_status(query_timeout).await.epoch;
        let membership = client.watch_membership().borrow().clone();
        if confirmed_epoch == Some(membership.epoch) {
            return Ok(membership);
        }
        ensure!(
            started_at.elapsed() < timeout,
            "too few replicas confirmed the current members within --timeout; see `selex status`"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Passes each replica's result to `handle_result` as it arrives. Faulty replicas can report progress
/// without end, so the last `max_fault_count` get a deadline once a correct one has finished.
async fn run_scrubs<Scrub: Future<Output = anyhow::Result<String>>>(
    replicas: ReplicaSet,
    max_fault_count: usize,
    timeout: Duration,
    start_scrub: impl Fn(ReplicaId) -> Scrub,
    mut handle_result: impl FnMut(ReplicaId, anyhow::Result<String>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut scrubs: FuturesUnordered<_> =
        replicas.iter().map(async |replica| (replica, start_scrub(replica).await)).collect();
    let (started_at, mut pending, mut deadline) = (Instant::now(), replicas, None);
    while let Some((replica, result)) = match deadline {
        Some(deadline) => timeout_at(deadline, scrubs.next()).await.ok().flatten(),
        None => scrubs.next().await,
    } {
        pending.remove(replica);
        handle_result(replica, result)?;
        if pending.len() <= max_fault_count && replicas.len() - pending.len() > max_fault_count {
            deadline.get_or_insert(
                started_at + started_at.elapsed().max(timeout) * STRAGGLER_TIMEOUT_FACTOR,
            );
        }
    }
    pending.iter().try_for_each(|replica| {
        let error = anyhow!(
            "it has not finished in {:.0?}, unlike the others; `--replica {replica}` allows more time",
            started_at.elapsed()
        );
        handle_result(replica, Err(error))
    })
}

/// Ends `scrub` at `expiry`. With `--replica`, no other replica's result limits a faulty one.
async fn limit_scrub(
    scrub: impl Future<Output = anyhow::Result<String>>,
    expiry: impl Future<Output = String>,
) -> anyhow::Result<String> {
    tokio::select! {
        result = scrub => result,
        cause = expiry => bail!("{cause}; a larger `--timeout` allows more time"),
    }
}

/// Waits for ten timeouts, and then for as long as a slow pass over all of the cluster's data takes.
/// Returns the error message. A scrub that ends within those timeouts needs no call of `estimate_bytes`.
async fn wait_for_time_limit<Estimate: Future<Output = anyhow::Result<u64>>>(
    timeout: Duration,
    mut estimate_bytes: impl FnMut() -> Estimate,
) -> String {
    let started_at = Instant::now();
    tokio::time::sleep(timeout * STRAGGLER_TIMEOUT_FACTOR).await;
    // A failed estimate says nothing about the replicas that scrub.
    let byte_count = loop {
        match estimate_bytes().await {
            Ok(byte_count) => break byte_count,
            Err(_) => tokio::time::sleep(timeout).await,
        }
    };
    tokio::time::sleep(Duration::from_secs(byte_count / MIN_SCRUB_BYTES_PER_SECOND)).await;
    format!(
        "it has not finished in {:.0?}, and a pass over the cluster's data counts as about {byte_count} bytes",
        started_at.elapsed()
    )
}

/// Returns the size of all objects and of one history. No f replicas can raise it.
async fn estimate_stored_bytes(
    administrator: &AdministratorArguments,
    client: &Client,
    query_timeout: Duration,
) -> anyhow::Result<u64> {
    let checkpoint = administrator.connect()?.fetch_checkpoint(Sequence(0)).await?;
    let objects = checkpoint.snapshot.iter_objects();
    let object_sizes = objects.map(|entry| estimate_read_bytes(entry.object, entry.size_class));
    let quorums = client.watch_membership().borrow().quorums();
    let queries =
        quorums.all().iter().map(|replica| client.get_replica_status(replica, query_timeout));
    let statuses = futures::future::join_all(queries).await.into_iter().flatten();
    let mut history_sizes: Vec<_> = statuses.map(|status| status.history.byte_count).collect();
    history_sizes.sort_unstable();
    let history_bytes = history_sizes.into_iter().nth_back(quorums.max_faults()).unwrap_or(0);
    Ok(history_bytes.saturating_add(object_sizes.sum()))
}

/// Returns what the read of an object counts for in a worker's background pass.
fn estimate_read_bytes(object: ObjectId, size_class: SizeClass) -> u64 {
    match size_class {
        SizeClass::UNKNOWN if object.is_ordinary() => MAX_OBJECT_BYTES as u64,
        class => class.get_byte_count().max(MIN_SCRUB_BYTES),
    }
}

/// Returns the text of a success. Fails if the scrub or the recovery makes no progress for `timeout`.
async fn scrub_replica(
    client: &Client,
    replica: ReplicaId,
    timeout: Duration,
    query_timeout: Duration,
) -> anyhow::Result<String> {
    let initial = client.get_replica_status(replica, query_timeout).await?;
    let request_number = match client.query_replica(replica, Query::Scrub, query_timeout).await? {
        QueryResponse::ScrubStarted { request_number } => request_number,
        QueryResponse::Unauthorized => bail!("the key is not an administrator's"),
        _ => bail!("the replica sent an unexpected response"),
    };
    let (mut last_progress, mut progressed_at) = (None, LocalTime::now());
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let status: ReplicaStatus =
            client.get_replica_status(replica, query_timeout).await.context("no status")?;
        ensure!(status.started_at == initial.started_at, "the replica restarted");
        ensure!(status.worker_count > 0, "the replica has no worker");
        ensure!(
            status.lost_object_count == 0,
            "no replica has the objects {:?}",
            status.lost_objects
        );
        let is_scrubbed = status.scrub.finished_request_number >= request_number;
        if is_scrubbed && status.recovery.is_complete() {
            return Ok(describe_repairs(&initial, &status));
        }
        let bucket_count = status.incomplete_bucket_count;
        let fetched_bytes = status.counters.fetched_history_bytes;
        // Checkpoints advance the recovery's heights whether or not the scrub runs.
        let repair_progress = is_scrubbed.then_some((bucket_count, fetched_bytes, status.recovery));
        let progress = (status.scrub.progress_count, repair_progress);
        if last_progress.replace(progress) != Some(progress) {
            progressed_at = LocalTime::now();
        }
        if LocalTime::now() >= progressed_at + timeout {
            ensure!(is_scrubbed, "its scrub has made no progress for {timeout:?}");
            ensure!(
                bucket_count == 0,
                "{bucket_count} buckets have objects that no peer has delivered for {timeout:?}"
            );
            ensure!(
                status.history.is_complete,
                "no peer has delivered the missing history for {timeout:?}"
            );
            bail!("no checkpoint has become stable for {timeout:?}; run `selex status`");
        }
    }
}

fn describe_repairs(initial: &ReplicaStatus, latest: &ReplicaStatus) -> String {
    let [before, after] =
        [initial, latest].map(|ReplicaStatus { counters, worker_counters, .. }| {
            [
                ("objects", worker_counters.damaged_object_count),
                ("parts of the history", counters.damaged_history_count),
                (
                    "files",
                    counters.damaged_file_count.saturating_add(worker_counters.damaged_file_count),
                ),
            ]
        });
    let mut text = String::from("verified");
    for ((name, initial_count), (_, count)) in before.into_iter().zip(after) {
        if count > initial_count {
            text += &format!("; damaged {name} repaired: {}", count - initial_count);
        }
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_limit_allows_a_random_read_for_each_small_object() {
        let byte_count = estimate_read_bytes(ObjectId(1), SizeClass::from_byte_count(1000));
        let read_time = Duration::from_secs(byte_count) / MIN_SCRUB_BYTES_PER_SECOND as u32;
        assert!(read_time >= Duration::from_millis(8), "{read_time:?}");
    }

    #[tokio::test]
    async fn failed_estimate_is_repeated() {
        let mut results = [Err(anyhow!("timed out")), Ok(7)].into_iter();
        let estimate_bytes = || std::future::ready(results.next().unwrap());
        let message = wait_for_time_limit(Duration::from_millis(1), estimate_bytes).await;
        assert!(message.contains("about 7 bytes"), "{message}");
    }

    #[tokio::test]
    async fn only_selected_replica_fails_if_it_never_finishes() {
        let (timeout, started_at) = (Duration::from_millis(1), Instant::now());
        let expiry = wait_for_time_limit(timeout, async || Ok(MIN_SCRUB_BYTES_PER_SECOND)).shared();
        let start_scrub = |_| limit_scrub(std::future::pending(), expiry.clone());
        let replicas = ReplicaSet::single(ReplicaId(0));
        let scrubs = run_scrubs(replicas, 1, timeout, start_scrub, |_, result| result.map(drop));
        let error =
            tokio::time::timeout(Duration::from_secs(60), scrubs).await.unwrap().unwrap_err();
        assert!(error.to_string().contains("about 2000000 bytes"), "{error}");
        assert!(started_at.elapsed() >= Duration::from_secs(1));
    }

    #[tokio::test]
    async fn replica_that_never_finishes_fails_after_the_results_of_the_others() {
        let start_scrub = async |replica| match replica {
            ReplicaId(0) => std::future::pending().await,
            _ => Ok(String::new()),
        };
        let mut results = Vec::new();
        let record_result = |replica: ReplicaId, result: anyhow::Result<String>| {
            results.push((replica.0, result.is_ok()));
            Ok(())
        };
        let (replicas, timeout) = ((0..4).map(ReplicaId).collect(), Duration::from_millis(1));
        let scrubs = run_scrubs(replicas, 1, timeout, start_scrub, record_result);
        tokio::time::timeout(Duration::from_secs(60), scrubs).await.unwrap().unwrap();
        assert_eq!(results, [(1, true), (2, true), (3, true), (0, false)]);
    }
}

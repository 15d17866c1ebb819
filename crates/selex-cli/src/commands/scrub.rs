//! `selex scrub`: verifies every stored object, and waits until the replica has recovered.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use selex_client::Client;
use selex_types::{LocalTime, Query, QueryResponse, ReplicaId, ReplicaStatus};

use crate::connection::AdministratorArguments;
use crate::output::print_line;
use crate::progress::Progress;
use crate::runtime::block_on;

const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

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
        let all = client.watch_membership().borrow().quorums().all();
        if let Some(index) = indexes.iter().find(|&&index| usize::from(index) >= all.len()) {
            bail!("--replica is {index}; the cluster has replicas 0 to {}", all.len() - 1);
        }
        let replicas: Vec<_> = all
            .iter()
            .filter(|replica| indexes.is_empty() || indexes.contains(&replica.0))
            .collect();
        let (progress, finished_count) = (Progress::new("replicas"), std::cell::Cell::new(0));
        let results = futures::future::join_all(replicas.iter().map(async |&replica| {
            let result = scrub_replica(&client, replica, timeout).await;
            finished_count.set(finished_count.get() + 1);
            progress.set_counts(finished_count.get(), replicas.len() as u64);
            result
        }))
        .await;
        drop(progress);
        for (replica, result) in replicas.iter().zip(&results) {
            match result {
                Ok(0) => print_line(format_args!("replica {replica}: verified"))?,
                Ok(count) => print_line(format_args!(
                    "replica {replica}: verified; damaged objects repaired: {count}"
                ))?,
                Err(error) => {
                    print_line(format_args!("replica {replica}: not verified: {error:#}"))?
                }
            }
        }
        let failed_count = results.iter().filter(|result| result.is_err()).count();
        ensure!(
            failed_count == 0,
            "{failed_count} of {} replicas are not verified",
            replicas.len()
        );
        Ok(())
    })
}

/// Returns the number of damaged objects. Fails if the recovery makes no progress for `timeout`.
async fn scrub_replica(
    client: &Client,
    replica: ReplicaId,
    timeout: Duration,
) -> anyhow::Result<u64> {
    let initial = client.get_replica_status(replica, QUERY_TIMEOUT).await?;
    let request_number = match client.query_replica(replica, Query::Scrub, QUERY_TIMEOUT).await? {
        QueryResponse::ScrubStarted { request_number } => request_number,
        QueryResponse::Unauthorized => bail!("the key is not an administrator's"),
        _ => bail!("the replica sent an unexpected response"),
    };
    let (mut last_progress, mut progressed_at) = (None, LocalTime::now());
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let status: ReplicaStatus =
            client.get_replica_status(replica, QUERY_TIMEOUT).await.context("no status")?;
        ensure!(status.started_at == initial.started_at, "the replica restarted");
        ensure!(status.worker_count > 0, "the replica has no worker");
        ensure!(
            status.lost_object_count == 0,
            "no replica has the objects {:?}",
            status.lost_objects
        );
        let is_scrubbed = status.scrub.finished_request_number >= request_number;
        if is_scrubbed && status.recovery.is_complete() {
            let counts =
                [&status, &initial].map(|status| status.worker_counters.damaged_object_count);
            return Ok(counts[0].saturating_sub(counts[1]));
        }
        let bucket_count = status.incomplete_bucket_count;
        let progress = (bucket_count, status.counters.fetched_history_bytes, status.recovery);
        if last_progress.replace(progress) != Some(progress) || !is_scrubbed {
            progressed_at = LocalTime::now();
        }
        if LocalTime::now() >= progressed_at + timeout {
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

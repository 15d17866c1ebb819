//! `selex status`: compares the replicas' reports.

use std::time::Duration;

use anyhow::ensure;
use selex_client::{ClusterStatus, Health, ReplicaReport};
use selex_types::{Demotion, ReplicaStatus};

use crate::connection::{ClusterArgument, Connection, DEFAULT_TIMEOUT};
use crate::output::{print_line, print_table};
use crate::runtime::block_on;

const PRINTED_EVENT_COUNT: usize = 10;
const COLUMN_NAMES: [&str; 11] = [
    "REPLICA",
    "STATE",
    "WORKERS",
    "HEIGHT",
    "SEQUENCE",
    "STABLE",
    "ROOT",
    "STORED",
    "EXECUTED",
    "TO REPAIR",
    "VERIFIED",
];

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// Print the full reports as JSON
    #[arg(long)]
    json: bool,
}

/// Fails, after printing, unless the cluster serves all requests now.
pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    block_on(async {
        let connection = Connection::open(arguments.cluster.get_directory(), DEFAULT_TIMEOUT)?;
        let status = connection.fetch_status().await;
        if arguments.json {
            print_line(serde_json::to_string_pretty(&status)?)?;
        } else {
            print_status(&status)?;
        }
        let known_epoch = connection.client.watch_membership().borrow().epoch;
        if let Some(warning) = format_membership_warning(&status, known_epoch) {
            eprintln!("{warning}");
        }
        ensure!(status.health.is_serving(), "the cluster is not known to accept requests");
        ensure!(
            !matches!(status.health, Health::PartialOutage(_)),
            "the cluster does not answer some requests"
        );
        Ok(())
    })
}

fn print_status(status: &ClusterStatus) -> anyhow::Result<()> {
    print_table(&COLUMN_NAMES, status.replicas.iter().map(format_row))?;
    status.list_notices().into_iter().filter_map(|notice| notice.text).try_for_each(print_line)?;
    for event in &status.events[status.events.len().saturating_sub(PRINTED_EVENT_COUNT)..] {
        let time = jiff::Timestamp::from_microsecond(event.time.0 as i64)?;
        print_line(format_args!("{time:.0}  {event}"))?;
    }
    print_demotions(&status.wrong_results)?;
    if let (Some(sequence), Some(age_ms)) = (status.stable_sequence, status.checkpoint_age_ms) {
        let age = Duration::from_millis(age_ms);
        print_line(format_args!(
            "The stable checkpoint covers {sequence} requests, and is {age:.1?} old."
        ))?;
    }
    if let (Some(count @ 1..), Some(age_ms)) =
        (status.waiting_request_count, status.oldest_request_age_ms)
    {
        let age = Duration::from_millis(age_ms);
        print_line(format_args!(
            "{count} requests are waiting. The oldest ordered one is {age:.1?} old."
        ))?;
    }
    status.describe_tolerance().into_iter().try_for_each(print_line)?;
    print_line(status.describe_health())
}

/// Prints the evidence of `demotions`.
pub(super) fn print_demotions(demotions: &[Demotion]) -> anyhow::Result<()> {
    for demotion in demotions {
        let time = jiff::Timestamp::from_microsecond(demotion.time.0 as i64)?;
        format!("{time:.0}  {demotion}").lines().try_for_each(print_line)?;
    }
    Ok(())
}

/// With over f members replaced, too few may be left to confirm the new membership.
fn format_membership_warning(status: &ClusterStatus, known_epoch: u64) -> Option<String> {
    let mut epochs = status
        .replicas
        .iter()
        .filter_map(|report| Some((report.replica, report.status.as_ref()?.epoch)));
    let (replica, epoch) = epochs.find(|&(_, epoch)| epoch > known_epoch)?;
    (!status.health.is_serving()).then(|| {
        format!(
            "warning: replica {replica} reports epoch {epoch}, and this machine knows the members of \
             epoch {known_epoch}; if replicas were replaced, copy the current cluster.toml here"
        )
    })
}

fn format_row(report: &ReplicaReport) -> Vec<String> {
    let mut row = vec![report.replica.to_string(), report.describe_state()];
    if let Some(status) = &report.status {
        row.extend([
            format!("{}/{}", status.worker_count, status.progress.expected_worker_count),
            status.applied_height.to_string(),
            status.applied_sequence.to_string(),
            status.stable_height.to_string(),
            format!("{:.8}", status.stable_root),
            status.stored_request_count.to_string(),
            status.counters.execution_count.to_string(),
            describe_repair(status),
            (status.progress.verification_age_s)
                .map_or("not yet".into(), |age_s| format!("{age_s} s ago")),
        ]);
    }
    row
}

/// Returns the number of buckets to repair, or without any, what else the replica waits for.
fn describe_repair(status: &ReplicaStatus) -> String {
    if let Some(worker) = status.unreachable_workers.first() {
        return format!("address of worker {worker}");
    }
    match status.incomplete_bucket_count {
        0 if !status.history.is_complete => "history".into(),
        0 if !status.recovery.is_complete() => "checkpoint".into(),
        bucket_count => bucket_count.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn newer_epoch_of_the_only_reachable_member_is_reported() {
        let timeout = selex_client::QueryError::Timeout {
            replica: selex_types::ReplicaId(0),
            timeout: DEFAULT_TIMEOUT,
        };
        let mut reports = vec![Err(timeout); 3];
        reports.push(Ok(ReplicaStatus { epoch: 3, ..Default::default() }));
        let status = ClusterStatus::compare_reports(reports);
        assert!(format_membership_warning(&status, 0).unwrap().contains("cluster.toml"));
        assert_eq!(format_membership_warning(&status, 3), None);
    }
}

//! `selex status`: compares the replicas' reports.

use std::time::Duration;

use anyhow::ensure;
use comfy_table::{Table, presets};
use selex_client::{ClusterStatus, ReplicaReport};
use selex_types::{Height, Timestamp};

use crate::connection::{ClusterArgument, Connection};
use crate::output::print_line;
use crate::runtime::block_on;

const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
const COLUMN_NAMES: [&str; 10] = [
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
];

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// Print the full reports as JSON
    #[arg(long)]
    json: bool,
}

/// Fails, after printing, if the cluster has no quorum.
pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    block_on(async {
        let connection = Connection::open(arguments.cluster.get_directory(), QUERY_TIMEOUT)?;
        let status = connection.client.get_cluster_status(QUERY_TIMEOUT).await;
        if arguments.json {
            print_line(serde_json::to_string_pretty(&status)?)?;
        } else {
            print_status(&status)?;
        }
        let required_count = connection.cluster.membership.quorums().strong();
        ensure!(
            status.has_quorum,
            "fewer than {required_count} replicas vote, so no request is ordered"
        );
        Ok(())
    })
}

fn print_status(status: &ClusterStatus) -> anyhow::Result<()> {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(COLUMN_NAMES);
    table.add_rows(status.replicas.iter().map(format_row));
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    print_line(table.trim_fmt() + "\n")?;
    for error in status.replicas.iter().filter_map(|report| report.error.as_ref()) {
        print_line(error)?;
    }
    if status.stable_height > Height(0) {
        let (age, sequence) =
            (Timestamp::now().duration_since(status.stable_time), status.stable_sequence);
        print_line(format_args!(
            "The stable checkpoint covers {sequence} requests, and is {age:.1?} old."
        ))?;
    }
    print_line(format_args!(
        "Epoch {}. Faulty replicas: {}. Further faults tolerated: {} of {}.",
        status.epoch, status.faulty_count, status.tolerated_fault_count, status.max_fault_count
    ))
}

fn format_row(report: &ReplicaReport) -> Vec<String> {
    let mut row = vec![report.replica.to_string(), report.describe_state()];
    if let Some(status) = &report.status {
        row.extend([
            status.worker_count.to_string(),
            status.applied_height.to_string(),
            status.applied_sequence.to_string(),
            status.stable_height.to_string(),
            format!("{:.8}", status.stable_root),
            status.stored_request_count.to_string(),
            status.counters.execution_count.to_string(),
            status.incomplete_bucket_count.to_string(),
        ]);
    }
    row
}

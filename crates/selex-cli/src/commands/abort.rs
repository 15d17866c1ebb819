//! `selex abort`: ends a request that hangs the service, when the replicas cannot decide that alone.

use std::time::Duration;

use anyhow::ensure;
use selex_config::ADMINISTRATOR_NAME;
use selex_types::{AdminCommand, Sequence};

use crate::connection::{CallerArguments, ClusterArgument};
use crate::output::print_line;
use crate::runtime::block_on;

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Arguments {
    /// The request's sequence number, from a replica's log or `interrupted_requests` in its status
    sequence: u64,
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(flatten)]
    caller: CallerArguments,
}

pub fn run_command(Arguments { sequence, cluster, caller }: Arguments) -> anyhow::Result<()> {
    let sequence = Sequence(sequence);
    block_on(async {
        let (connection, identity) = caller.connect(cluster.get_directory(), ADMINISTRATOR_NAME)?;
        let status = connection.client.get_cluster_status(STATUS_TIMEOUT).await;
        let reports = status.replicas.iter().filter_map(|report| report.status.as_ref());
        let count =
            reports.filter(|report| report.interrupted_requests.contains(&sequence)).count();
        ensure!(
            count > status.max_fault_count,
            "{count} replicas report that request {sequence} hung and has no outcome; an abort needs \
             more than {}. See `interrupted_requests` in `selex status --json`",
            status.max_fault_count
        );
        connection.client.call_admin(&identity, AdminCommand::AbortRequest { sequence }).await?;
        print_line(format_args!(
            "The command is ordered. Request {sequence} is aborted once 2f + 1 replicas have stopped \
             it without a result."
        ))
    })
}

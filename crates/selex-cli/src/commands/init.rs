//! `selex init`: creates a cluster directory.

use std::path::PathBuf;

use selex_bench::workload::Cost;
use selex_bench::{Workload, create_cluster};
use selex_margin::StateDescription;
use selex_types::ExecutionMode;

use crate::connection::ClusterArgument;
use crate::topology::{TopologyArguments, print_next_steps};

/// The state of a cluster without a workload.
const SAMPLE_STATE: StateDescription = StateDescription {
    seed: 1,
    firm_count: 10,
    portfolio_count: 100,
    instrument_count: 1000,
    portfolio_bytes_mean: 4000,
    portfolio_bytes_sigma: 0.5,
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(flatten)]
    topology: TopologyArguments,
    /// Generate the state and request cost of this workload [default: 100 sample portfolios]
    #[arg(long, value_name = "FILE")]
    workload: Option<PathBuf>,
    /// `selective`, or one of the reference modes `full` and `replay`
    #[arg(long, default_value = "selective", value_name = "MODE")]
    execution: ExecutionMode,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let topology = arguments.topology.create_topology()?;
    let (state, cost) = match arguments.workload.as_deref().map(Workload::load).transpose()? {
        Some(workload) => (workload.describe_state(), workload.cost),
        None => (SAMPLE_STATE, Cost { min_ms: 0.0, max_ms: 0.0 }),
    };
    let directory = arguments.cluster.get_directory();
    create_cluster(directory.path(), &topology, state, cost, arguments.execution)?;
    let (path, replica_count) = (directory.path().display(), topology.replicas.len());
    println!(
        "Created {path}: {replica_count} replicas, {} firms, {} portfolios.",
        state.firm_count, state.portfolio_count
    );
    print_next_steps(&directory, &topology, "selex load");
    Ok(())
}

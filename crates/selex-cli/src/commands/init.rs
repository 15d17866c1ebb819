//! `selex init`: creates a cluster directory.

use std::path::PathBuf;

use selex_bench::workload::Cost;
use selex_bench::{Workload, create_cluster};
use selex_margin::StateDescription;
use selex_types::ExecutionMode;

use crate::connection::ClusterArgument;
use crate::topology::{TopologyArguments, print_next_steps};
use crate::{Application, Import};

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
pub struct Arguments<A: Application> {
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(flatten)]
    topology: TopologyArguments,
    /// Generate the state and request cost of this workload [default: 100 sample portfolios]
    #[arg(long = "workload", value_name = "FILE", id = "source")]
    workload: Option<PathBuf>,
    #[command(flatten)]
    import: Option<A::Import>,
    /// `selective`, or one of the reference modes `full` and `replay`
    #[arg(long, default_value = "selective", value_name = "MODE")]
    execution: ExecutionMode,
}

pub fn run_command<A: Application>(arguments: Arguments<A>) -> anyhow::Result<()> {
    let topology = arguments.topology.create_topology()?;
    let directory = arguments.cluster.get_directory();
    let (description, load_command) = if let Some(import) = arguments.import {
        let description =
            import.create_cluster(directory.path(), &topology, arguments.execution)?;
        (description, "selex load --import DIR")
    } else {
        let (state, cost) = match arguments.workload.as_deref().map(Workload::load).transpose()? {
            Some(workload) => (workload.describe_state(), workload.cost),
            None => (SAMPLE_STATE, Cost { min_ms: 0.0, max_ms: 0.0 }),
        };
        create_cluster(directory.path(), &topology, state, cost, arguments.execution)?;
        (format!("{} firms, {} portfolios", state.firm_count, state.portfolio_count), "selex load")
    };
    let (path, replica_count) = (directory.path().display(), topology.replicas.len());
    println!("Created {path}: {replica_count} replicas, {description}.");
    print_next_steps(&directory, &topology, load_command);
    Ok(())
}

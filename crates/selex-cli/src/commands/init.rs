//! `selex init`: creates a cluster directory.

use std::path::PathBuf;

use selex_bench::workload::Cost;
use selex_bench::{Workload, create_cluster};
use selex_margin::StateDescription;
use selex_replica::Topology;
use selex_types::ExecutionMode;

use crate::connection::ClusterArgument;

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
    /// Replicas on this machine: 3f + 1, to tolerate f faulty ones
    #[arg(long, default_value_t = 10, value_name = "N")]
    replicas: usize,
    /// Separate worker processes per replica; with 0, each replica is one process
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    workers: usize,
    /// Use consecutive ports from this one on [default: any that are free]
    #[arg(long, value_name = "PORT")]
    first_port: Option<u16>,
    /// Place the processes on the machines of this host list; each then runs `selex load`
    #[arg(long, value_name = "FILE", conflicts_with_all = ["replicas", "workers", "first_port"])]
    hosts: Option<PathBuf>,
    /// Generate the state and request cost of this workload [default: 100 sample portfolios]
    #[arg(long, value_name = "FILE")]
    workload: Option<PathBuf>,
    /// `selective`, or one of the reference modes `full` and `replay`
    #[arg(long, default_value = "selective", value_name = "MODE")]
    execution: ExecutionMode,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let topology = match &arguments.hosts {
        Some(path) => Topology::load_host_list(path)?,
        None => {
            Topology::create_local(arguments.replicas, arguments.workers, arguments.first_port)?
        }
    };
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
    if topology.is_local {
        println!("Run it with: selex up --cluster {path}");
    } else {
        println!("Copy {path}/*.toml and its own replica-* directory to each machine.");
        println!("There, run `selex load` and then `selex replica` or `selex worker`.");
    }
    Ok(())
}

//! `selex init`: creates a cluster directory.

use std::path::PathBuf;

use selex_bench::{Workload, create_cluster};
use selex_types::ExecutionMode;

use crate::connection::ClusterArgument;
use crate::topology::{TopologyArguments, print_next_steps};
use crate::{Application, Import};

#[derive(clap::Args)]
pub struct Arguments<A: Application> {
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(flatten)]
    topology: TopologyArguments,
    /// Generate the state and request cost of this workload [default: a small sample]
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
        (description, "load --import DIR")
    } else {
        let workload = match &arguments.workload {
            Some(path) => Workload::load(path, &[], A::GENERATOR)?,
            None => Workload::parse(A::SAMPLE_WORKLOAD, &[], A::GENERATOR)?,
        };
        let (state, execution) = (workload.describe_state(), arguments.execution);
        let generator = A::GENERATOR(&state)?;
        create_cluster(directory.path(), &topology, &state, &*generator, workload.cost, execution)?;
        (generator.describe_state(), "load")
    };
    let (path, replica_count) = (directory.path().display(), topology.replicas.len());
    println!("Created {path}: {replica_count} replicas, {description}.");
    print_next_steps(A::NAME, &directory, &topology, load_command);
    Ok(())
}

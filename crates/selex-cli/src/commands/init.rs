//! `selex init`: creates a cluster directory.

use std::path::PathBuf;

use selex_bench::{Workload, create_cluster};
use selex_types::ExecutionMode;
use selex_types::limits::MAX_BUCKET_COUNT;

use crate::connection::ClusterArgument;
use crate::topology::{TopologyArguments, print_next_steps};

const DEFAULT_REPLICA_COUNT: usize = 10;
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
    /// The units in which objects are placed on workers, for the cluster's lifetime [default: one
    /// per 256 objects, from 64 to 4,096, and at least 32 per worker]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(2..=i64::from(MAX_BUCKET_COUNT)))]
    buckets: Option<u16>,
}

pub fn run_command<A: Application>(arguments: Arguments<A>) -> anyhow::Result<()> {
    let mut topology = arguments.topology.create_topology(DEFAULT_REPLICA_COUNT)?;
    topology.bucket_count = arguments.buckets;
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

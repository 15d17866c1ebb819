//! `selex load`: generates one process's share of the initial state of a cluster from a host list.

use std::time::Instant;

use anyhow::Context;
use selex_bench::{generate_state, load_state_generator};
use selex_config::ProcessId;
use selex_replica::StateLoader;
use selex_types::{ClientRecord, ReplicaId, Sequence, WorkerId};

use crate::connection::ClusterArgument;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The replica's slot, from 0
    #[arg(long, env = "SELEX_REPLICA", value_name = "ID")]
    replica: ReplicaId,
    /// Load this worker's objects instead of the coordinator's state
    #[arg(long, env = "SELEX_WORKER", value_name = "ID")]
    worker: Option<WorkerId>,
}

pub fn run(Arguments { cluster, replica, worker }: Arguments) -> anyhow::Result<()> {
    let (directory, process) = (cluster.get_directory(), ProcessId { replica, worker });
    let started_at = Instant::now();
    directory.load_cluster()?.get_member(replica)?;
    let genesis = directory.load_genesis().context("only `selex init --hosts` needs a load")?;
    let generator = load_state_generator(&directory)?;
    let loader = StateLoader::open(&directory, &genesis.workers, &[process])?;
    generate_state(&loader, &generator)?;
    let clients = genesis.clients.into_iter();
    let clients = clients.map(|client| (client.id, ClientRecord::new(client.profile)));
    let root = loader.finish(Sequence(0), clients)?;
    println!("Loaded {process} in {:.1?}.", started_at.elapsed());
    if let Some(root) = root {
        println!("The genesis root, which is the same on every coordinator, is {root}.");
    }
    Ok(())
}

//! `selex remove-worker`: deletes a worker's key from `replica.toml`, unless the replica needs its data.

use std::time::Instant;

use anyhow::Context;
use selex_client::{Stop, StopRefusal};
use selex_types::timing::{OPERATION_TIMEOUT, POLL_INTERVAL};
use selex_types::{ReplicaId, WorkerId};

use super::add_worker::lock_settings;
use crate::connection::{ClusterArgument, Connection, DEFAULT_TIMEOUT};
use crate::outcome::record_change;
use crate::output::print_line;
use crate::runtime::block_on;

/// Run it in the coordinator's cluster directory, after `selex drain`. The coordinator needs no restart.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The replica's slot, from 0
    #[arg(long, value_name = "ID")]
    replica: ReplicaId,
    /// The worker to remove
    #[arg(long, value_name = "ID")]
    worker: WorkerId,
}

pub fn run_command(Arguments { cluster, replica, worker }: Arguments) -> anyhow::Result<()> {
    block_on(async {
        let (directory, stop) = (cluster.get_directory(), Stop::Worker(replica, worker));
        let _lock = lock_settings(&directory, replica)?;
        let previous = directory.load_replica(replica)?;
        let index = previous.workers.iter().position(|authorized| authorized.id == worker);
        let index =
            index.with_context(|| format!("{stop} is not among the `workers` of replica.toml"))?;
        let mut settings = previous.clone();
        settings.workers.remove(index);
        let connection = Connection::open(directory.clone(), DEFAULT_TIMEOUT)?;
        let describe_refusal = || {
            format!(
                "{stop} is not removed, so keep its disk; have it running, and repeat `selex drain`"
            )
        };
        wait_until_unneeded(&connection, stop).await.with_context(describe_refusal)?;
        directory.save_replica(replica, &settings)?;
        // Until its link is closed, the worker's drain can end, and it can take buckets again.
        let removal = Stop::RemovedWorker(replica, worker);
        if let Err(refusal) = wait_until_unneeded(&connection, removal).await {
            directory.save_replica(replica, &previous)?;
            return Err(refusal).with_context(describe_refusal);
        }
        record_change();
        print_line(format_args!(
            "Worker {worker} of replica {replica} is removed. It can be stopped, and its disk erased."
        ))
    })
}

/// Waits up to [`OPERATION_TIMEOUT`] for a refusal that may end by itself, as after a coordinator's start.
async fn wait_until_unneeded(connection: &Connection, stop: Stop) -> Result<(), StopRefusal> {
    let deadline = Instant::now() + OPERATION_TIMEOUT;
    loop {
        match connection.fetch_status().await.check_stop(stop) {
            Err(refusal) if refusal != StopRefusal::NotDraining && Instant::now() < deadline => {
                tokio::time::sleep(POLL_INTERVAL).await
            }
            result => return result,
        }
    }
}

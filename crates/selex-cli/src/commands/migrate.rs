//! `selex migrate`: brings the data of a cluster directory's stopped processes to the current format.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use selex_config::ProcessId;
use selex_replica::{MigratedData, check_stopped_processes, list_local_processes, migrate_process};
use selex_types::{ReplicaId, WorkerId};

use crate::Application;
use crate::connection::ClusterArgument;
use crate::output::print_message;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// Migrate only this replica's coordinator, or its --worker [default: all processes]
    #[arg(long, value_name = "ID")]
    replica: Option<ReplicaId>,
    /// Migrate only this worker of --replica
    #[arg(long, value_name = "ID", requires = "replica")]
    worker: Option<WorkerId>,
    /// The data is here, as with the same flag of `selex replica` and `selex worker`
    #[arg(long, env = "SELEX_DATA_DIRECTORY", value_name = "DIR")]
    data_directory: Option<PathBuf>,
}

pub fn run_command<A: Application>(
    Arguments { cluster, replica, worker, data_directory }: Arguments,
) -> anyhow::Result<()> {
    let directory = cluster.get_directory();
    let mut processes = list_local_processes(&directory)?;
    processes
        .retain(|&process| replica.is_none_or(|replica| process == ProcessId { replica, worker }));
    ensure!(
        !processes.is_empty(),
        "{} has no directory of a replica or worker to migrate",
        directory.path().display()
    );
    ensure!(
        data_directory.is_none() || processes.len() == 1,
        "--data-directory or SELEX_DATA_DIRECTORY is for one process, but {} has {}; select one with --replica",
        directory.path().display(),
        processes.len()
    );
    check_stopped_processes(&directory, &processes, data_directory.as_deref(), A::SERVICE)?;
    for process in processes {
        let data = migrate_process(&directory, process, data_directory.as_deref())
            .with_context(|| format!("cannot migrate {process}"))?;
        match data {
            MigratedData::Ready(Some(sequence)) => print_message(format_args!(
                "{process}: ready, with a checkpoint at sequence {sequence}"
            )),
            MigratedData::Absent(path) => print_message(format_args!(
                "{process}: no data in {}; if it is elsewhere, pass --data-directory",
                path.display()
            )),
            MigratedData::Ready(None) => print_message(format_args!("{process}: ready")),
        }
    }
    Ok(())
}

//! `selex migrate`: brings the data of a cluster directory's stopped processes to the current format.

use anyhow::{Context, ensure};
use selex_config::ProcessId;
use selex_replica::migrate_process;
use selex_types::WorkerId;
use selex_types::limits::MAX_WORKER_COUNT;

use crate::connection::ClusterArgument;
use crate::output::print_line;

pub fn run_command(cluster: ClusterArgument) -> anyhow::Result<()> {
    let directory = cluster.get_directory();
    let replicas = directory.load_cluster()?.membership.quorums().all();
    // A machine has the directories of its own processes only.
    let workers = (0..=MAX_WORKER_COUNT as u16).map(|worker| Some(WorkerId(worker)));
    let processes: Vec<_> = (replicas.iter())
        .flat_map(|replica| {
            [None]
                .into_iter()
                .chain(workers.clone())
                .map(move |worker| ProcessId { replica, worker })
        })
        .filter(|&process| directory.get_settings_path(process).exists())
        .collect();
    ensure!(
        !processes.is_empty(),
        "{} has no replica's or worker's directory",
        directory.path().display()
    );
    for process in processes {
        let sequence = migrate_process(&directory, process)
            .with_context(|| format!("cannot migrate {process}"))?;
        match sequence {
            Some(sequence) => print_line(format_args!(
                "{process}: ready, with a checkpoint at sequence {sequence}"
            ))?,
            None => print_line(format_args!("{process}: ready"))?,
        }
    }
    Ok(())
}

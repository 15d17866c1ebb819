//! `selex restore`: creates a new cluster from a backup, and from the archived requests after it.

use std::path::PathBuf;

use selex_operations::restore_cluster;
use selex_replica::StagingDirectory;
use selex_types::{FeedPosition, Sequence};

use super::recovery::RecoveryArguments;
use crate::Application;
use crate::connection::ClusterArgument;
use crate::progress::Progress;
use crate::topology::{TopologyArguments, print_next_steps};

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that `selex backup` wrote
    #[arg(long, value_name = "DIR")]
    backup: PathBuf,
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(flatten)]
    recovery: RecoveryArguments,
    /// The last request to apply [default: the last in the archive]
    #[arg(long, value_name = "SEQUENCE", requires = "archive")]
    until_sequence: Option<Sequence>,
    #[command(flatten)]
    topology: TopologyArguments,
}

pub fn run_command<A: Application>(
    Arguments { backup, cluster, recovery, until_sequence, topology }: Arguments,
) -> anyhow::Result<()> {
    let (backup, topology) = (recovery.source.open_backup(&backup)?, topology.create_topology()?);
    let (directory, key_source) = (cluster.get_directory(), recovery.source.get_directory());
    // An occupied directory must be reported before a replay that may take hours.
    drop(StagingDirectory::create(directory.path())?);
    let state = recovery.recover_state(backup, until_sequence, A::SERVICE, directory.path())?;
    let (progress, policy) = (Progress::new("objects"), recovery.get_lost_object_policy());
    let report_progress = |done, total| progress.set_counts(done, total);
    let restored = restore_cluster(
        &state,
        directory.path(),
        &topology,
        key_source.as_ref(),
        policy,
        report_progress,
    )?;
    drop(progress);

    let (path, snapshot) = (directory.path().display(), &state.backup().checkpoint().snapshot);
    let (sequence, root) = (snapshot.position().sequence, snapshot.root());
    println!("Created {path} from the state as of request {sequence}, with the root {root}.");
    let load_command = if recovery.archive.is_some() {
        let last = state.get_sequence();
        let count = last.0 - sequence.0;
        println!("Applied {count} archived requests, up to request {last}; every outcome matches.");
        "load --backup DIR --archive DIR"
    } else {
        println!("Later requests, including revocations, are not applied. --archive applies them.");
        "load --backup DIR"
    };
    println!("Clients keep their keys, and need the new {path}/cluster.toml.");
    let position = FeedPosition::new(restored.load_cluster()?.id, state.get_sequence());
    println!("Clients that follow changes undo any later ones, and resume at position {position}.");
    print_next_steps(A::NAME, &directory, &topology, load_command);
    Ok(())
}

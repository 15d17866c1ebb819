//! `selex load`: writes one process's share of the initial state of a cluster from a host list.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, ensure};
use selex_bench::{create_rules, generate_state, load_state_parameters};
use selex_config::ProcessId;
use selex_operations::Changes;
use selex_replica::StateLoader;
use selex_types::{ReplicaId, Sequence, WorkerId};

use super::recovery::RecoveryArguments;
use crate::connection::ClusterArgument;
use crate::progress::Progress;
use crate::{Application, Import};

#[derive(clap::Args)]
pub struct Arguments<A: Application> {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The replica's slot, from 0
    #[arg(long, env = "SELEX_REPLICA", value_name = "ID")]
    replica: ReplicaId,
    /// Load this worker's objects instead of the coordinator's state
    #[arg(long, env = "SELEX_WORKER", value_name = "ID")]
    worker: Option<WorkerId>,
    /// Store the data here, as the same flag of `selex replica` and `selex worker` does
    #[arg(long, env = "SELEX_DATA_DIRECTORY", value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// Load from this backup, after `selex restore --hosts`
    #[arg(long = "backup", value_name = "DIR", id = "source")]
    backup: Option<PathBuf>,
    /// The directory `changes` that `selex restore --archive` created, or a copy of it. Without it,
    /// --archive executes the requests again
    #[arg(long, value_name = "DIR", requires = "source", conflicts_with = "archive")]
    changes: Option<PathBuf>,
    #[command(flatten)]
    import: Option<A::Import>,
    #[command(flatten)]
    recovery: RecoveryArguments,
}

pub fn run_command<A: Application>(arguments: Arguments<A>) -> anyhow::Result<()> {
    let Arguments {
        cluster,
        replica,
        worker,
        data_directory,
        backup,
        changes,
        import,
        mut recovery,
    } = arguments;
    let (directory, process) = (cluster.get_directory(), ProcessId { replica, worker });
    let started_at = Instant::now();
    directory.load_cluster()?.get_member(replica)?;
    let genesis = directory.load_genesis().context("only `selex init --hosts` needs a load")?;
    // A process generates only its own share of a generated state.
    let state_digest = genesis.state_digest.filter(|_| backup.is_some() || import.is_some());
    let open_loader = || {
        StateLoader::open(
            &directory,
            &genesis.workers,
            genesis.standby_count,
            &[process],
            data_directory.as_deref(),
        )
        .map(|loader| loader.expect_state_digest(state_digest))
    };
    let clients = genesis.clients.into_iter().map(|client| (client.id, client.into_record()));
    let root = if let Some(path) = backup {
        // The digest binds the state to the one whose origin `restore` has checked.
        recovery.source.skip_origin_check |=
            state_digest.is_some() && recovery.source.get_directory().is_none();
        let (backup, archive) = recovery.open_sources(&path)?;
        // Release 0.1 did not record the sequence of a restored cluster.
        let until_sequence =
            Some(genesis.sequence).filter(|&last| last > Sequence(0) || recovery.archive.is_some());
        let state;
        let changes = match changes {
            Some(directory) => Changes::open(&backup, &directory)?,
            None => {
                let archive = archive.as_ref();
                state = recovery.recover_state(
                    backup,
                    archive,
                    until_sequence,
                    A::SERVICE,
                    directory.path(),
                )?;
                state.collect_changes(recovery.get_lost_object_policy())?
            }
        };
        let actual = changes.get_sequence();
        ensure!(
            until_sequence.is_none_or(|expected| expected == actual),
            "the backup is at request {actual}, but the cluster was restored to request {}; pass \
             the --backup that `restore` had, and the --changes that it created",
            genesis.sequence
        );
        let (progress, mut loader) = (Progress::new("buckets"), open_loader()?);
        changes.load_state(&mut loader, |done, total| progress.set_counts(done, total))?;
        loader.finish(actual, clients)?
    } else {
        ensure!(
            genesis.sequence == Sequence(0) && recovery.archive.is_none(),
            "a restored cluster is loaded from its backup; pass --backup"
        );
        let mut loader = open_loader()?;
        match import {
            Some(import) => import.load_objects(&mut loader, directory.path())?,
            None => {
                let parameters = load_state_parameters(&directory)
                    .context("if the cluster was created with --import, pass the same --import")?;
                let generator = A::GENERATOR(&parameters)?;
                loader.set_rules(create_rules(&*generator));
                generate_state(&loader, &*generator)?
            }
        }
        loader.finish(Sequence(0), clients)?
    };
    println!("Loaded {process} in {:.1?}.", started_at.elapsed());
    if let Some(root) = root {
        println!("The genesis root, which is the same on every coordinator, is {root}.");
    }
    Ok(())
}

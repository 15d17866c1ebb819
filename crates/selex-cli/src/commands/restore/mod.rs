//! `selex restore`: creates a new cluster from a backup, and from the archived requests after it.

mod rollback;

use std::path::PathBuf;

use rollback::{HistoryEnd, RollbackArguments};
use selex_config::ClusterDirectory;
use selex_operations::{
    CHANGES_DIRECTORY_NAME, LaterCommands, OmittedObject, RestoredClients, list_lost_objects,
    restore_cluster,
};
use selex_replica::StagingDirectory;
use selex_types::{AdminCommand, FeedPosition, Sequence};

use super::recovery::{RecoveryArguments, describe_outcomes};
use crate::Application;
use crate::connection::ClusterArgument;
use crate::output::print_message;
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
    /// Also undo the revocations and the changes of keys and roles after --until-sequence
    #[arg(long, requires = "until_sequence")]
    omit_later_access_changes: bool,
    #[command(flatten)]
    rollback: RollbackArguments,
    #[command(flatten)]
    topology: TopologyArguments,
}

pub fn run_command<A: Application>(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments {
        backup: backup_path,
        cluster,
        recovery,
        until_sequence,
        omit_later_access_changes,
        rollback,
        topology,
    } = arguments;
    let (backup, archive) = recovery.open_sources(&backup_path)?;
    let source_replica_count = backup.checkpoint().snapshot.control().membership.members.len();
    let topology = topology.create_topology(source_replica_count)?;
    let (directory, key_source) = (cluster.get_directory(), recovery.source.get_directory());
    // Every refusal must come before a replay that may take hours.
    drop(StagingDirectory::create(directory.path())?);
    if let Some(archive) = &archive {
        archive.select_last_sequence(&backup, until_sequence)?;
    }
    let read_later = |(archive, sequence)| LaterCommands::read(archive, sequence);
    let later = archive.as_ref().zip(until_sequence).map(read_later).unwrap_or_default();
    let source = key_source.clone().unwrap_or_else(|| ClusterDirectory::new(backup_path));
    rollback.check_source_is_stopped(&source, &backup, archive.as_ref())?;
    let end = match (&archive, until_sequence.zip(later.errors.first())) {
        (None, _) => HistoryEnd::Backup(&backup),
        (Some(archive), None) => HistoryEnd::Archive(archive),
        (Some(_), Some((restored_sequence, error))) => {
            HistoryEnd::Damage { restored_sequence, error }
        }
    };
    rollback.check_loss(&end, omit_later_access_changes)?;
    let state = recovery.recover_state(
        backup,
        archive.as_ref(),
        until_sequence,
        A::SERVICE,
        directory.path(),
    )?;
    let lost_objects = list_lost_objects(&state);
    for (object, name) in A::REQUIRED_OBJECTS {
        anyhow::ensure!(
            !lost_objects.contains(object),
            "the backup lacks the {name}, object {object}, without which the cluster is unusable; \
             use another backup, and the archive for the requests after it"
        );
    }
    let mut clients = RestoredClients::from_state(&state);
    let kept_sequences = if omit_later_access_changes {
        Vec::new()
    } else {
        clients.apply_access_changes(&later)?
    };
    let (progress, policy) = (Progress::new("buckets"), recovery.get_lost_object_policy());
    let report_progress = |done, total| progress.set_counts(done, total);
    let restored = restore_cluster(
        &state,
        clients,
        directory.path(),
        &topology,
        key_source.as_ref(),
        policy,
        report_progress,
    )?;
    drop(progress);

    let (path, snapshot) = (directory.path().display(), &state.backup().checkpoint().snapshot);
    let (sequence, root) = (snapshot.position().sequence, snapshot.root());
    print_message(format_args!(
        "Created {path} from the state as of request {sequence}, with the root {root}."
    ));
    let load_command = if recovery.archive.is_some() {
        let last = state.get_sequence();
        let count = last.0 - sequence.0;
        let outcomes = describe_outcomes(&state);
        print_message(format_args!(
            "Applied {count} archived requests, up to request {last}; {outcomes}."
        ));
        if !topology.is_local {
            print_message(format_args!(
                "Their changes are in {path}/{CHANGES_DIRECTORY_NAME}, which each machine needs beside the backup."
            ));
        }
        "load --backup DIR --changes DIR"
    } else {
        "load --backup DIR"
    };
    print_later_commands(&later, &kept_sequences)?;
    for &omitted in &restored.omitted_objects {
        print_message(format_args!(
            "Omitted the lost {}.",
            describe_omission(omitted, A::OBJECT_NOUN)
        ));
    }
    for (path, cause) in &restored.skipped_key_files {
        eprintln!("warning: {} is not copied: {cause}", path.display());
    }
    print_message(format_args!("Clients keep their keys, and need the new {path}/cluster.toml."));
    let position = FeedPosition::new(restored.directory.load_cluster()?.id, state.get_sequence());
    print_message(format_args!(
        "Clients that follow changes undo any later ones, and resume at position {position}."
    ));
    print_next_steps(A::NAME, &directory, &topology, load_command);
    Ok(())
}

fn print_later_commands(later: &LaterCommands, kept_sequences: &[Sequence]) -> anyhow::Result<()> {
    for (sequence, command) in &later.commands {
        let action = match kept_sequences.binary_search(sequence) {
            Ok(_) if matches!(command, AdminCommand::UpdateClient { .. }) => {
                "Kept only the roles of"
            }
            Ok(_) => "Kept",
            Err(_) => "Omitted",
        };
        let command = serde_json::to_string(command)?;
        print_message(format_args!("{action} the later request {sequence}: {command}"));
    }
    for error in &later.errors {
        eprintln!("warning: later revocations may be missing: {error}");
    }
    Ok(())
}

fn describe_omission(OmittedObject { object, parent }: OmittedObject, noun: &str) -> String {
    const CONSEQUENCE: &str = "until they expire, no request that may repeat one is executed";
    match parent {
        Some(parent) if object.is_companion() => {
            format!(
                "companion object {object} of {noun} {parent}, whose table counts as incomplete"
            )
        }
        Some(parent) => format!(
            "table {object}, with idempotency keys and retained identifiers of {noun} {parent}; {CONSEQUENCE}"
        ),
        None if object.is_key_table() => {
            format!("table {object}, with idempotency keys of a client; {CONSEQUENCE}")
        }
        None if object.is_ordinary() => format!("{noun} {object}"),
        None if object.is_owner_index() => format!("index {object} of an owner's {noun}s"),
        None if object.is_shared() => format!("shared object {object}"),
        None => format!("companion object {object}"),
    }
}

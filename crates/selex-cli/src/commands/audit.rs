//! `selex audit`: verifies an archive offline, and executes it again from a backup.

use std::path::PathBuf;

use selex_operations::{ReplayOptions, format_objects};
use selex_service::ServiceFactory;

use super::recovery::{
    SourceArgument, default_to_selected_cluster, describe_outcomes, replay_archive,
};
use crate::output::{print_line, print_message};
use crate::progress::Progress;

#[derive(clap::Args)]
#[command(mut_arg("source_cluster", default_to_selected_cluster))]
pub struct Arguments {
    /// The directory that `selex archive` wrote
    #[arg(long, value_name = "DIR")]
    archive: PathBuf,
    #[command(flatten)]
    source: SourceArgument,
    /// Also execute the requests after this backup again, and compare the outcomes
    #[arg(long, value_name = "DIR")]
    backup: Option<PathBuf>,
    /// Where to keep the objects that those requests write [default: TMPDIR]
    #[arg(long, value_name = "DIR", requires = "backup")]
    scratch_directory: Option<PathBuf>,
}

pub fn run_command(
    Arguments { archive, source, backup, scratch_directory }: Arguments,
    create_service: ServiceFactory,
) -> anyhow::Result<()> {
    let (backup, archive) = match backup {
        Some(backup) => {
            let (backup, archive) = source.open_archived_backup(&archive, &backup)?;
            (Some(backup), archive)
        }
        None => (None, source.open_archive(&archive)?),
    };
    let (archive, progress) = (&archive, Progress::new("files"));
    let audit = archive.audit_files(move |done, total| progress.set_counts(done, total))?;
    print_message(format_args!(
        "Verified {} requests, after request {} up to request {}, in {} files of cluster {}.",
        audit.last_sequence.0 - audit.base_sequence.0,
        audit.base_sequence,
        audit.last_sequence,
        audit.file_count,
        audit.cluster,
    ));
    if source.skip_origin_check {
        print_message("Their origin is not verified.");
    }
    for (sequence, failure) in &audit.imposed_failures {
        print_line(format_args!(
            "No execution gave the outcome of request {sequence}: {failure}."
        ))?;
    }
    super::status::print_demotions(&audit.wrong_results)?;
    let Some(backup) = backup else { return Ok(()) };
    backup.read_objects(|_, _| Ok(()))?;
    let lost_objects = Vec::from_iter(backup.iter_lost_entries().map(|entry| entry.object));
    backup.verify_datasets()?;
    if !lost_objects.is_empty() {
        eprintln!("warning: the backup lacks the lost objects {}", format_objects(&lost_objects));
    }
    let start = backup.checkpoint().snapshot.position().sequence;
    let scratch_directory = &scratch_directory.unwrap_or_else(std::env::temp_dir);
    let options =
        ReplayOptions { archive, until_sequence: None, create_service, scratch_directory };
    let state = replay_archive(backup, &options)?;
    let (count, outcomes) = (state.get_executed_count(), describe_outcomes(&state));
    print_message(format_args!(
        "Executed {count} requests after request {start} again; {outcomes}."
    ));
    Ok(())
}

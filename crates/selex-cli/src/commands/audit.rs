//! `selex audit`: verifies an archive offline, and executes it again from a backup.

use std::path::PathBuf;

use anyhow::Context;
use selex_operations::{audit_archive, reexecute_archive};
use selex_service::ServiceFactory;

use super::restore::SourceArgument;
use crate::progress::Progress;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that `selex archive` wrote
    #[arg(long, value_name = "DIR")]
    archive: PathBuf,
    #[command(flatten)]
    source: SourceArgument,
    /// Also execute the requests after this backup again, and compare the outcomes
    #[arg(long, value_name = "DIR")]
    backup: Option<PathBuf>,
    /// Where to keep a temporary copy of the backup's objects [default: TMPDIR]
    #[arg(long, value_name = "DIR", requires = "backup")]
    scratch_directory: Option<PathBuf>,
}

pub fn run_command(
    Arguments { archive, source, backup, scratch_directory }: Arguments,
    create_service: ServiceFactory,
) -> anyhow::Result<()> {
    let (trusted, progress) = (source.load_cluster()?, Progress::new("files"));
    let audit = audit_archive(&archive, trusted.as_ref(), move |done, total| {
        progress.set_counts(done, total)
    })?;
    println!(
        "Verified {} requests, after request {} up to request {}, in {} files of cluster {}.",
        audit.last_sequence.0 - audit.base_sequence.0,
        audit.base_sequence,
        audit.last_sequence,
        audit.file_count,
        audit.cluster,
    );
    let Some(backup) = backup else { return Ok(()) };
    let backup = source.open_backup(&backup)?;
    let parent = scratch_directory.unwrap_or_else(std::env::temp_dir);
    let scratch = tempfile::TempDir::with_prefix_in("selex-audit-", &parent)
        .with_context(|| format!("cannot create a directory in {}", parent.display()))?;
    let progress = Progress::new("requests");
    let report_progress = move |done, total| progress.set_counts(done, total);
    let count = reexecute_archive(
        &archive,
        &audit,
        &backup,
        create_service,
        scratch.path(),
        report_progress,
    )?;
    let start = backup.checkpoint().snapshot.position().sequence;
    println!("Executed {count} requests after request {start} again; every outcome matches.");
    Ok(())
}

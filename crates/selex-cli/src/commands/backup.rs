//! `selex backup`: writes one verified checkpoint of a running cluster to a directory, or keeps that
//! directory up to date.

use std::convert::Infallible;
use std::path::Path;
use std::time::{Duration, Instant};

use selex_operations::{
    BackupWriter, CreatedBackup, OperationError, ProgressMonitor, create_backup, format_objects,
};

use crate::connection::CheckpointArguments;
use crate::logging::queue_warning;
use crate::output::print_message;
use crate::progress::Progress;
use crate::runtime::block_on_until_signal;

/// A continuous backup is not ready once it is this many intervals old.
const MAX_LAG_INTERVAL_COUNT: u32 = 5;

#[derive(clap::Args)]
#[command(mut_arg("output", |output| output.help("The backup's directory")))]
pub struct Arguments {
    #[command(flatten)]
    checkpoint: CheckpointArguments,
    /// If the backup exists, replace its checkpoint, and fetch only the pages that have changed
    #[arg(long)]
    update: bool,
    /// Update the backup this often until Ctrl-C, also across outages of the cluster
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    interval: Option<u32>,
    /// In the first update, also read all stored objects, and fetch the damaged ones again
    #[arg(long)]
    verify: bool,
    /// Serve /metrics, /livez and /readyz at this address, without authentication
    #[arg(long, value_name = "HOST:PORT", requires = "interval")]
    metrics_address: Option<String>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    if let Some(interval_s) = arguments.interval {
        let interval = Duration::from_secs(interval_s.into());
        return block_on_until_signal(update_continuously(&arguments, interval)).map(drop);
    }
    let Arguments { checkpoint, update, verify, .. } = &arguments;
    let (output, started_at) = (&checkpoint.output, Instant::now());
    anyhow::ensure!(*update || !verify, "--verify needs --update or --interval");
    let backup = block_on_until_signal(async {
        let (cluster, progress) = (checkpoint.administrator.connect()?, Progress::new("buckets"));
        let min_sequence = checkpoint.resolve_min_sequence().await?;
        let report_progress = |done, total| progress.set_counts(done, total);
        if !update {
            return Ok(create_backup(&cluster, min_sequence, output, report_progress).await?);
        }
        let mut writer = BackupWriter::open(&cluster, output)?;
        Ok(writer.update_backup(min_sequence, *verify, report_progress).await?)
    })?;
    let Some(backup) = backup else { anyhow::bail!("interrupted; no backup was written") };
    report_backup(&backup, output, started_at)
}

/// Repeats a failed update after `interval`, unless only the operator can remove the cause.
async fn update_continuously(
    arguments: &Arguments,
    interval: Duration,
) -> anyhow::Result<Infallible> {
    let (checkpoint, mut verifies_objects) = (&arguments.checkpoint, arguments.verify);
    let mut writer = BackupWriter::open(&checkpoint.administrator.connect()?, &checkpoint.output)?;
    let monitor = ProgressMonitor::new("selex_backup", MAX_LAG_INTERVAL_COUNT * interval);
    monitor.serve_endpoints(&arguments.metrics_address).await?;
    loop {
        let started_at = Instant::now();
        let update = async {
            // The replicas refuse a query for a key that is no administrator's, which ends the command.
            writer.check_key().await?;
            let min_sequence = checkpoint.resolve_min_sequence().await?;
            let progress = Progress::new("buckets");
            let report_progress = |done, total| progress.set_counts(done, total);
            let backup =
                writer.update_backup(min_sequence, verifies_objects, report_progress).await?;
            drop(progress);
            verifies_objects = false;
            monitor.set_sequence(backup.checkpoint.snapshot.position().sequence);
            monitor.record_file();
            report_backup(&backup, &checkpoint.output, started_at)
        };
        match update.await {
            Ok(()) => monitor.record_up_to_date(started_at),
            Err(error) if is_permanent(&error) => return Err(error),
            Err(error) => {
                monitor.record_error(&error);
                queue_warning(format_args!("{error:#}; trying again"));
            }
        }
        tokio::time::sleep_until((started_at + interval).into()).await;
    }
}

fn is_permanent(error: &anyhow::Error) -> bool {
    use OperationError::{LossAfterBackup, NotUpdatable, Unauthorized, UnreadableCheckpoint};
    matches!(
        error.downcast_ref(),
        Some(Unauthorized | UnreadableCheckpoint(_) | LossAfterBackup { .. } | NotUpdatable { .. })
    )
}

/// Fails if the backup lacks objects.
fn report_backup(backup: &CreatedBackup, output: &Path, started_at: Instant) -> anyhow::Result<()> {
    let CreatedBackup { checkpoint, lost_objects, fetched_count, written_bytes, repaired_count } =
        backup;
    print_message(format_args!(
        "Wrote {} in {:.1?}: {} objects as of request {}, with the root {}. Fetched {fetched_count} \
         objects, and appended {:.1} MB.",
        output.display(),
        started_at.elapsed(),
        checkpoint.snapshot.iter_objects().count() - lost_objects.len(),
        checkpoint.snapshot.position().sequence,
        checkpoint.snapshot.root(),
        *written_bytes as f64 / 1e6,
    ));
    if *repaired_count > 0 {
        eprintln!(
            "warning: {repaired_count} files of the backup were damaged, and are repaired; check its disk"
        );
    }
    anyhow::ensure!(
        lost_objects.is_empty(),
        "the backup lacks the objects {}, which no replica has; keep the earlier backup and the \
         archive, from which `restore --archive` rebuilds them",
        format_objects(lost_objects)
    );
    Ok(())
}

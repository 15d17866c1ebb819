//! `selex backup`: writes one verified checkpoint of a running cluster to a directory.

use std::time::Instant;

use selex_operations::{CreatedBackup, create_backup, format_objects};

use crate::connection::CheckpointArguments;
use crate::progress::Progress;
use crate::runtime::block_on_until_signal;

pub fn run_command(arguments: CheckpointArguments) -> anyhow::Result<()> {
    let started_at = Instant::now();
    let backup = block_on_until_signal(async {
        let (cluster, progress) = (arguments.administrator.connect()?, Progress::new("objects"));
        let min_sequence = arguments.resolve_min_sequence().await?;
        let report_progress = |done, total| progress.set_counts(done, total);
        Ok(create_backup(&cluster, min_sequence, &arguments.output, report_progress).await?)
    })?;
    let Some(CreatedBackup { checkpoint, lost_objects }) = backup else {
        anyhow::bail!("interrupted; no backup was written")
    };
    println!(
        "Wrote {} in {:.1?}: {} objects as of request {}, with the root {}.",
        arguments.output.display(),
        started_at.elapsed(),
        checkpoint.snapshot.iter_objects().count() - lost_objects.len(),
        checkpoint.snapshot.position().sequence,
        checkpoint.snapshot.root(),
    );
    anyhow::ensure!(
        lost_objects.is_empty(),
        "the backup lacks the objects {}, which no replica has; keep the earlier backup and the \
         archive, from which `restore --archive` rebuilds them",
        format_objects(&lost_objects)
    );
    Ok(())
}

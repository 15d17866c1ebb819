//! `selex backup`: writes one verified checkpoint of a running cluster to a directory.

use std::time::Instant;

use selex_operations::create_backup;

use crate::connection::CheckpointArguments;
use crate::progress::Progress;
use crate::runtime::block_on_until_signal;

pub fn run_command(arguments: CheckpointArguments) -> anyhow::Result<()> {
    let started_at = Instant::now();
    let checkpoint = block_on_until_signal(async {
        let (cluster, progress) = (arguments.administrator.connect()?, Progress::new("objects"));
        let min_sequence = arguments.resolve_min_sequence().await?;
        let report_progress = |done, total| progress.set_counts(done, total);
        Ok(create_backup(&cluster, min_sequence, &arguments.output, report_progress).await?)
    })?;
    let Some(checkpoint) = checkpoint else { anyhow::bail!("interrupted; no backup was written") };
    println!(
        "Wrote {} in {:.1?}: {} objects as of request {}, with the root {}.",
        arguments.output.display(),
        started_at.elapsed(),
        checkpoint.snapshot.iter_objects().count(),
        checkpoint.snapshot.position().sequence,
        checkpoint.snapshot.root(),
    );
    Ok(())
}

//! `selex backup`: writes one verified checkpoint of a running cluster to a directory.

use std::path::PathBuf;
use std::time::Instant;

use selex_operations::create_backup;
use selex_types::Sequence;

use crate::connection::{AdministratorArguments, block_on_until_signal};
use crate::progress::Progress;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    administrator: AdministratorArguments,
    /// The directory to create
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Wait for a checkpoint that includes the request with this sequence number [default: the
    /// latest that the replicas report]
    #[arg(long, value_name = "SEQUENCE")]
    min_sequence: Option<Sequence>,
}

pub fn run(Arguments { administrator, output, min_sequence }: Arguments) -> anyhow::Result<()> {
    let started_at = Instant::now();
    let checkpoint = block_on_until_signal(async {
        let (cluster, progress) = (administrator.connect()?, Progress::new("objects"));
        let min_sequence = administrator.resolve_min_sequence(min_sequence).await?;
        let report_progress = |done, total| progress.set_counts(done, total);
        Ok(create_backup(&cluster, min_sequence, &output, report_progress).await?)
    })?;
    let Some(checkpoint) = checkpoint else { anyhow::bail!("interrupted; no backup was written") };
    println!(
        "Wrote {} in {:.1?}: {} objects as of request {}, with the root {}.",
        output.display(),
        started_at.elapsed(),
        checkpoint.snapshot.iter_objects().count(),
        checkpoint.snapshot.position().sequence,
        checkpoint.snapshot.root(),
    );
    Ok(())
}

//! `selex export`: writes the state at one verified checkpoint of a running cluster as CSV files.

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Instant;

use anyhow::Context;
use futures::StreamExt;
use selex_margin_csv::Exporter;
use selex_operations::CheckpointReader;
use selex_replica::StagingDirectory;
use selex_types::{Sequence, StableCheckpoint};

use crate::connection::{AdministratorArguments, block_on_until_signal};
use crate::progress::Progress;

/// Objects that are formatted in parallel. The reader fetches the next ones meanwhile.
const BATCH_OBJECT_COUNT: usize = 32;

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
    let checkpoint = block_on_until_signal(export_state(&administrator, &output, min_sequence))?;
    let snapshot = checkpoint.context("interrupted; no export was written")?.snapshot;
    println!(
        "Wrote {} in {:.1?}: the state as of request {}, verified against the root {}.",
        output.display(),
        started_at.elapsed(),
        snapshot.position().sequence,
        snapshot.root(),
    );
    Ok(())
}

async fn export_state(
    administrator: &AdministratorArguments,
    output_directory: &Path,
    min_sequence: Option<Sequence>,
) -> anyhow::Result<StableCheckpoint> {
    let cluster = administrator.connect()?;
    let staging = StagingDirectory::create(output_directory)?;
    let min_sequence = administrator.resolve_min_sequence(min_sequence).await?;
    let reader = CheckpointReader::open(&cluster, min_sequence).await?;
    let snapshot = &reader.checkpoint().snapshot;
    let mut entries: Vec<_> = snapshot.iter_objects().collect();
    entries.sort_unstable_by_key(|entry| entry.object);

    let mut exporter = Exporter::create(staging.directory().path())?;
    let (progress, total_count) = (Progress::new("objects"), entries.len() as u64);
    let mut batches = pin!(reader.read_objects(entries.into_iter()).chunks(BATCH_OBJECT_COUNT));
    let mut written_count = 0;
    while let Some(results) = batches.next().await {
        let objects = results.into_iter().collect::<Result<Vec<_>, _>>()?;
        exporter.write_objects(&objects)?;
        written_count += objects.len() as u64;
        progress.set_counts(written_count, total_count);
    }
    exporter.finish(snapshot)?;
    staging.publish()?;
    Ok(reader.checkpoint().clone())
}

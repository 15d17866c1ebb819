//! `selex export`: writes the state at one verified checkpoint of a running cluster as CSV files.

pub mod omissions;

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::pin::pin;
use std::time::Instant;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt};
use omissions::print_omissions;
use selex_cli::connection::CheckpointArguments;
use selex_cli::progress::Progress;
use selex_cli::runtime::block_on_until_signal;
use selex_margin::MARKET_OBJECT;
use selex_margin_csv::{Exporter, RISK_ARRAYS_DATASET_FILE_NAME};
use selex_operations::{CheckpointReader, OperationError};
use selex_replica::StagingDirectory;
use selex_types::{ObjectEntry, Snapshot, StableCheckpoint};

use crate::import::print_warnings;

/// Objects that are formatted in parallel. The reader fetches the next ones meanwhile.
const BATCH_OBJECT_COUNT: usize = 64;
/// An import refuses a directory without it.
const REQUIRED_FILE_NAME: &str = "prices.csv";

pub fn run_command(arguments: CheckpointArguments) -> anyhow::Result<()> {
    let started_at = Instant::now();
    let checkpoint = block_on_until_signal(export_state(&arguments))?;
    let snapshot = checkpoint.context("interrupted; no export was written")?.snapshot;
    println!(
        "Wrote {} in {:.1?}: the state as of request {}, verified against the root {}.",
        arguments.output.display(),
        started_at.elapsed(),
        snapshot.position().sequence,
        snapshot.root(),
    );
    Ok(())
}

async fn export_state(arguments: &CheckpointArguments) -> anyhow::Result<StableCheckpoint> {
    let cluster = arguments.administrator.connect()?;
    let staging = StagingDirectory::create(&arguments.output)?;
    let min_sequence = arguments.resolve_min_sequence().await?;
    let reader = CheckpointReader::open(&cluster, min_sequence).await?;
    let snapshot = &reader.checkpoint().snapshot;
    let market_entry = snapshot.find_object(MARKET_OBJECT);
    let market_entry = market_entry.context("the checkpoint is not of the margin service")?;
    let market = reader.read_objects([market_entry].into_iter()).try_collect::<Vec<_>>().await;
    let add_context = |error| describe_read_error(snapshot, error);
    let market = market.map_err(add_context)?;
    let is_needed = |entry: &ObjectEntry| Exporter::needs_object(entry.object);
    let mut entries: Vec<_> = snapshot.iter_objects().filter(is_needed).collect();
    entries.sort_unstable_by_key(|entry| entry.object);

    let directory = staging.directory().path();
    let mut risk_arrays = None;
    if let Some(content) = Exporter::find_risk_arrays(snapshot) {
        let path = directory.join(RISK_ARRAYS_DATASET_FILE_NAME);
        cluster.download_dataset_file(path.clone(), content, || {}).await?;
        std::fs::set_permissions(&path, Permissions::from_mode(0o600))?;
        risk_arrays = Some(std::fs::read(path)?);
    }
    let mut exporter = Exporter::create(directory, snapshot, &market[0].1, risk_arrays.as_deref())?;
    let (progress, total_count) = (Progress::new("objects"), entries.len() as u64);
    let mut batches = pin!(reader.read_objects(entries.into_iter()).chunks(BATCH_OBJECT_COUNT));
    let mut written_count = 0;
    while let Some(results) = batches.next().await {
        let objects = results.into_iter().collect::<Result<Vec<_>, _>>().map_err(add_context)?;
        exporter.write_objects(&objects)?;
        written_count += objects.len() as u64;
        progress.set_counts(written_count, total_count);
    }
    let (warnings, omissions) = exporter.finish()?;
    print_warnings(&warnings);
    print_omissions(omissions);
    staging.publish(REQUIRED_FILE_NAME)?;
    Ok(reader.checkpoint().clone())
}

/// Names the part of the book that a missing object holds. A portfolio's name is stored only in its
/// object, so the message has its number.
fn describe_read_error(snapshot: &Snapshot, error: OperationError) -> anyhow::Error {
    let (OperationError::ObjectLost { key } | OperationError::ObjectUnavailable { key, .. }) =
        &error
    else {
        return error.into();
    };
    let mut objects = snapshot.iter_objects().map(|entry| entry.object);
    let is_parent = |&id: &_| key.object.is_table_node_of(id) || key.object.is_companion_of(id);
    let subject = match objects.find(is_parent) {
        Some(portfolio) => format!("the trade identifiers of portfolio {}", portfolio.0),
        None if key.object == MARKET_OBJECT => "the market data".into(),
        None if key.object.is_table_node() => "a table of idempotency keys".into(),
        None => format!("portfolio {}", key.object.0),
    };
    anyhow::Error::new(error).context(format!("cannot read {subject}, so no export was written"))
}

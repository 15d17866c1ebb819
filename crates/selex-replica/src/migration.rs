//! Brings a stopped process's data from a released format to the current one.
//!
//! No released format needs rewriting: signatures cannot be made again offline, so each encoding is
//! only ever extended (docs/upgrades.md). What remains is to prove that the data opens, before a
//! start depends on it. Opening a store also takes away other users' access to it.

use anyhow::Context;
use selex_config::{ClusterDirectory, ProcessId};
use selex_store::{CheckpointStore, ObjectStore};
use selex_types::Sequence;

use crate::creation::find_data_directories;
use crate::layout::{CHECKPOINT_DIRECTORY, OBJECT_DIRECTORY};

/// Migrates the data of `process`, and returns its checkpoint's last request if it has a checkpoint.
/// It fails while the process runs, and can be repeated after any failure.
pub fn migrate_process(
    directory: &ClusterDirectory,
    process: ProcessId,
) -> anyhow::Result<Option<Sequence>> {
    let bucket_count = directory.load_cluster()?.parameters.bucket_count;
    directory.load_process_key(process)?;
    let [coordinator_path, worker_path] = find_data_directories(directory, process, None)?;
    let checkpoint_path = coordinator_path.map(|path| path.join(CHECKPOINT_DIRECTORY));
    let object_path = worker_path.map(|path| path.join(OBJECT_DIRECTORY));
    if let Some(path) = object_path.filter(|path| path.exists()) {
        ObjectStore::open(&path, bucket_count)?;
    }
    let Some(path) = checkpoint_path.filter(|path| path.exists()) else { return Ok(None) };
    let Some(checkpoint) = CheckpointStore::open(&path)?.load()? else { return Ok(None) };
    checkpoint.snapshot.decode_client_tables().context("cannot read the clients")?;
    Ok(Some(checkpoint.snapshot.position().sequence))
}

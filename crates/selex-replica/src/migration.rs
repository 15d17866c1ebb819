//! Brings a stopped process's data from a released format to the current one.
//!
//! No released format needs rewriting: signatures cannot be made again offline, so each encoding is
//! only ever extended (docs/upgrades.md). What remains is to prove that the data opens, before a
//! start depends on it. Opening a store also takes away other users' access to it.

use anyhow::Context;
use selex_config::{ClusterDirectory, ProcessId};
use selex_store::{CheckpointStore, Loaded, ObjectStore};
use selex_types::{Object, ObjectId, ObjectVersion, Sequence};

use crate::creation::find_data_directories;
use crate::layout::{CHECKPOINT_DIRECTORY, OBJECT_DIRECTORY};

/// Returns the newest version of an object, if the process stores an intact one.
pub type ObjectLoader<'a> = &'a dyn Fn(ObjectId) -> anyhow::Result<Option<Object>>;

/// Migrates the data of `process`, and returns its checkpoint's last request if it has a checkpoint.
/// It fails while the process runs, and can be repeated after any failure. `check_objects` may refuse
/// the objects of a process that has an object store.
pub fn migrate_process(
    directory: &ClusterDirectory,
    process: ProcessId,
    check_objects: fn(ObjectLoader) -> anyhow::Result<()>,
) -> anyhow::Result<Option<Sequence>> {
    let bucket_count = directory.load_cluster()?.parameters.bucket_count;
    directory.load_process_key(process)?;
    let [coordinator_path, worker_path] = find_data_directories(directory, process, None)?;
    let checkpoint_path = coordinator_path.map(|path| path.join(CHECKPOINT_DIRECTORY));
    let object_path = worker_path.map(|path| path.join(OBJECT_DIRECTORY));
    if let Some(path) = object_path.filter(|path| path.exists()) {
        let store = ObjectStore::open(&path, bucket_count)?;
        check_objects(&|object| match store
            .load_version(ObjectVersion { object, version: Sequence(u64::MAX) })?
        {
            Loaded::Found { object, .. } => Ok(Some(object)),
            _ => Ok(None),
        })?;
    }
    let Some(path) = checkpoint_path.filter(|path| path.exists()) else { return Ok(None) };
    let Some(checkpoint) = CheckpointStore::open(&path)?.load()? else { return Ok(None) };
    checkpoint.snapshot.decode_client_tables().context("cannot read the clients")?;
    Ok(Some(checkpoint.snapshot.position().sequence))
}

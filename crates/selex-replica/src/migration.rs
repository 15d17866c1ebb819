//! Brings a stopped process's data from a released format to the current one.
//!
//! No released format needs rewriting: signatures cannot be made again offline, so each encoding is
//! only ever extended (docs/upgrades.md). What remains is to prove that the data opens, before a
//! start depends on it. Opening a store also takes away other users' access to it.

use std::path::{Path, PathBuf};

use anyhow::Context;
use selex_config::{ClusterDirectory, ProcessId};
use selex_store::{CheckpointStore, ObjectStore};
use selex_types::limits::MAX_WORKER_COUNT;
use selex_types::{Sequence, WorkerId};

use crate::coordinator::check_cluster;
use crate::creation::find_data_directories;
use crate::layout::{CHECKPOINT_DIRECTORY, OBJECT_DIRECTORY};

/// What [`migrate_process`] has found.
pub enum MigratedData {
    /// The process has no such store, so nothing was checked there.
    Absent(PathBuf),
    /// The checkpoint's last request, if the process has a checkpoint.
    Ready(Option<Sequence>),
}

/// Returns the processes that have their settings in `directory`. A machine has only those of its own.
pub fn list_local_processes(directory: &ClusterDirectory) -> anyhow::Result<Vec<ProcessId>> {
    let replicas = directory.load_cluster()?.membership.quorums().all();
    let workers = (0..=MAX_WORKER_COUNT as u16).map(|worker| Some(WorkerId(worker)));
    let processes = replicas.iter().flat_map(|replica| {
        [None].into_iter().chain(workers.clone()).map(move |worker| ProcessId { replica, worker })
    });
    Ok(processes.filter(|&process| directory.get_settings_path(process).exists()).collect())
}

/// Migrates the data of `process`. `data_directory` overrides its setting. It fails while the process
/// runs, and can be repeated after any failure.
pub fn migrate_process(
    directory: &ClusterDirectory,
    process: ProcessId,
    data_directory: Option<&Path>,
) -> anyhow::Result<MigratedData> {
    let cluster = directory.load_cluster()?;
    directory.load_process_key(process)?;
    let [coordinator_path, worker_path] =
        find_data_directories(directory, process, data_directory)?;
    for path in coordinator_path.iter().chain(&worker_path) {
        crate::revision_file::load_revision(path)?;
    }
    let mut checkpoint_path = coordinator_path.map(|path| path.join(CHECKPOINT_DIRECTORY));
    let mut object_path = worker_path.map(|path| path.join(OBJECT_DIRECTORY));
    let absent_paths =
        [&mut checkpoint_path, &mut object_path].map(|path| path.take_if(|path| !path.exists()));
    if let Some(path) = object_path {
        ObjectStore::open(&path, cluster.parameters.bucket_count)?;
    }
    let mut sequence = None;
    if let Some(path) = checkpoint_path
        && let store = CheckpointStore::open(&path)?
        && let Some(checkpoint) = store.load()?
    {
        check_cluster(checkpoint.snapshot.control(), &cluster, store.has_unbound_data()?, &path)?;
        checkpoint.snapshot.decode_client_tables().context("cannot read the clients")?;
        sequence = Some(checkpoint.snapshot.position().sequence);
    }
    let absent_path = absent_paths.into_iter().flatten().next();
    Ok(absent_path.map_or(MigratedData::Ready(sequence), MigratedData::Absent))
}

//! Creates a new cluster from a backup, and from the archived requests after it.
//!
//! The new cluster has its own identifier and replica keys, so nothing that was signed for the old
//! one is valid in it. It has the old one's objects, clients and logic version, and continues its
//! sequence numbers.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use rayon::iter::{IntoParallelIterator, ParallelIterator};
use selex_config::{ClusterDirectory, ConfigError, SourceCluster};
use selex_replica::{ClusterBuilder, StateLoader, Topology};
use selex_types::{ClientId, ClientRecord, Digest, ObjectVersion, SecretKey};

use crate::RecoveredState;
use crate::error::{OperationError, Result};

/// What to do about objects that a backup lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LostObjectPolicy {
    Refuse,
    /// They do not exist in the new cluster.
    Omit,
}

/// Creates the cluster in `directory`, completely or not at all. It receives the private keys that
/// `key_source` has of registered clients. `report_progress` receives the objects done and their
/// total.
///
/// If `topology` is not local, each machine then loads its share with [`load_state`].
pub fn restore_cluster(
    state: &RecoveredState,
    directory: &Path,
    topology: &Topology,
    key_source: Option<&ClusterDirectory>,
    policy: LostObjectPolicy,
    report_progress: impl Fn(u64, u64) + Sync,
) -> Result<ClusterDirectory> {
    let parameters = state.backup.checkpoint().snapshot.control().parameters.clone();
    let mut builder = ClusterBuilder::create(directory, topology, parameters)?;
    let mut config = builder.directory().load_cluster()?;
    config.restored_from.clone_from(&state.backup.restored_from);
    config
        .restored_from
        .push(SourceCluster { id: state.backup.cluster(), sequence: state.get_sequence() });
    builder.directory().save_cluster(&config)?;
    builder.set_rules(state.replayer.get_rules().clone());
    for (client, record) in iter_clients(state) {
        let key = key_source.map(|source| find_client_key(source, &record)).transpose()?;
        builder.add_client(client, record, key.flatten());
    }
    add_objects(state, builder.loader(), policy, report_progress)?;
    Ok(builder.finish(state.get_sequence())?)
}

/// Loads one machine's share of a restored cluster. Returns what [`StateLoader::finish`] returns.
pub fn load_state(
    state: &RecoveredState,
    mut loader: StateLoader,
    policy: LostObjectPolicy,
    report_progress: impl Fn(u64, u64) + Sync,
) -> Result<Option<Digest>> {
    loader.set_rules(state.replayer.get_rules().clone());
    add_objects(state, &loader, policy, report_progress)?;
    Ok(loader.finish(state.get_sequence(), iter_clients(state))?)
}

fn add_objects(
    RecoveredState { backup, replayer, versions, .. }: &RecoveredState,
    loader: &StateLoader,
    policy: LostObjectPolicy,
    report_progress: impl Fn(u64, u64) + Sync,
) -> Result<()> {
    let changed = replayer.list_changed_versions();
    let total_count = (backup.checkpoint().snapshot.iter_objects().count() + changed.len()) as u64;
    let done_count = AtomicU64::new(0);
    let count_object =
        || report_progress(done_count.fetch_add(1, Ordering::Relaxed) + 1, total_count);
    let lost_objects = backup.read_objects(|entry, object| {
        count_object();
        if replayer.find_changed_version(entry.object).is_none() {
            loader.add_object(entry.object, entry.version, &object)?;
        }
        Ok(())
    })?;
    if policy == LostObjectPolicy::Refuse && !lost_objects.is_empty() {
        return Err(OperationError::IncompleteBackup { objects: lost_objects });
    }
    let Some(versions) = versions else { return Ok(()) };
    changed.into_par_iter().try_for_each(|(object, version)| {
        count_object();
        let contents = versions.load_version(ObjectVersion { object, version })?;
        Ok(loader.add_object(object, version, &contents)?)
    })
}

/// Iterates over the clients without their sessions. No request of those is valid in a new cluster.
fn iter_clients(state: &RecoveredState) -> impl Iterator<Item = (ClientId, ClientRecord)> {
    state.replayer.iter_clients().map(|(client, record)| {
        let ClientRecord { is_revoked, created_object_count, .. } = *record;
        let profile = record.profile.clone();
        (client, ClientRecord { is_revoked, created_object_count, ..ClientRecord::new(profile) })
    })
}

fn find_client_key(
    source: &ClusterDirectory,
    record: &ClientRecord,
) -> Result<Option<SecretKey>, ConfigError> {
    let name = &record.profile.name;
    if selex_config::check_client_name(name).is_err() || !source.get_client_key_path(name).exists()
    {
        return Ok(None);
    }
    let key = source.load_client_key(name)?.key;
    Ok((key.public_key() == record.profile.key).then_some(key))
}

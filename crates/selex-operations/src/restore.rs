//! Creates a new cluster from a backup, and from the archived requests after it.
//!
//! The new cluster has its own identifier and replica keys, so nothing that was signed for the old
//! one is valid in it. It has the old one's objects, clients and logic version, and continues its
//! sequence numbers.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use rayon::iter::{IntoParallelIterator, ParallelIterator};
use selex_config::{ClusterDirectory, SourceCluster};
use selex_replica::{ClusterBuilder, StateLoader, Topology};
use selex_service::TableLoss;
use selex_types::{ClientId, ClientRecord, Digest, Object, ObjectId, ObjectVersion, Timestamp};

use crate::error::{OperationError, Result};
use crate::{RecoveredState, RestoredClients};

/// What to do about objects that a backup lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LostObjectPolicy {
    Refuse,
    /// They do not exist in the new cluster. Their tables and companions are omitted too. A
    /// [`TableLoss`] replaces a table, and marks the table of a companion's parent.
    Omit,
}

/// A cluster that has been created, and what it lacks.
#[derive(Debug)]
pub struct RestoredCluster {
    pub directory: ClusterDirectory,
    pub omitted_objects: Vec<OmittedObject>,
    /// The source's key files that were not copied, each with the cause.
    pub skipped_key_files: Vec<(PathBuf, String)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OmittedObject {
    pub object: ObjectId,
    /// The ordinary object whose table node or companion this is.
    pub parent: Option<ObjectId>,
}

/// Creates the cluster in `directory`, completely or not at all. It receives the private keys that
/// `key_source` has of registered clients. `report_progress` receives the objects done and their
/// total.
///
/// If `topology` is not local, each machine then loads its share with [`load_state`].
pub fn restore_cluster(
    state: &RecoveredState,
    clients: RestoredClients,
    directory: &Path,
    topology: &Topology,
    key_source: Option<&ClusterDirectory>,
    policy: LostObjectPolicy,
    report_progress: impl Fn(u64, u64) + Sync,
) -> Result<RestoredCluster> {
    let parameters = state.backup.checkpoint().snapshot.control().parameters.clone();
    let mut builder = ClusterBuilder::create(directory, topology, parameters)?;
    let mut config = builder.directory().load_cluster()?;
    config.restored_from.clone_from(&state.backup.restored_from);
    config
        .restored_from
        .push(SourceCluster { id: state.backup.cluster(), sequence: state.get_sequence() });
    builder.directory().save_cluster(&config)?;
    builder.set_rules(state.replayer.get_rules().clone());
    let skipped_key_files =
        key_source.map(|source| clients.copy_key_files(source, builder.directory()));
    let skipped_key_files = skipped_key_files.transpose()?.unwrap_or_default();
    for (client, record) in clients.records {
        builder.add_client(client, record, None);
    }
    let omitted_objects = add_objects(state, builder.loader(), policy, report_progress)?;
    Ok(RestoredCluster {
        directory: builder.finish(state.get_sequence())?,
        omitted_objects,
        skipped_key_files,
    })
}

/// Loads one machine's share of a restored cluster, whose `genesis.toml` has `clients`. Returns what
/// [`StateLoader::finish`] returns.
pub fn load_state(
    state: &RecoveredState,
    clients: impl IntoIterator<Item = (ClientId, ClientRecord)>,
    mut loader: StateLoader,
    policy: LostObjectPolicy,
    report_progress: impl Fn(u64, u64) + Sync,
) -> Result<Option<Digest>> {
    loader.set_rules(state.replayer.get_rules().clone());
    add_objects(state, &loader, policy, report_progress)?;
    Ok(loader.finish(state.get_sequence(), clients)?)
}

/// Returns the objects of `state` whose contents are unknown, in ascending order.
pub fn list_lost_objects(
    RecoveredState { backup, replayer, losses, .. }: &RecoveredState,
) -> Result<Vec<ObjectId>> {
    let mut objects: Vec<_> =
        backup.index_objects()?.iter_lost_entries().map(|entry| entry.object).collect();
    objects.retain(|&object| replayer.find_changed_version(object).is_none());
    let is_latest =
        |key: &&ObjectVersion| replayer.find_changed_version(key.object) == Some(key.version);
    objects.extend(losses.digests.keys().filter(is_latest).map(|key| key.object));
    objects.sort_unstable();
    Ok(objects)
}

/// Returns the objects that are omitted, in ascending order.
fn add_objects(
    state @ RecoveredState { backup, replayer, versions, losses, .. }: &RecoveredState,
    loader: &StateLoader,
    policy: LostObjectPolicy,
    report_progress: impl Fn(u64, u64) + Sync,
) -> Result<Vec<OmittedObject>> {
    let changed = replayer.list_changed_versions().into_iter();
    let changed: Vec<_> = changed
        .map(|(object, version)| ObjectVersion { object, version })
        .filter(|key| !losses.digests.contains_key(key))
        .collect();
    let total_count = (backup.checkpoint().snapshot.iter_objects().count() + changed.len()) as u64;
    let done_count = AtomicU64::new(0);
    let count_object =
        || report_progress(done_count.fetch_add(1, Ordering::Relaxed) + 1, total_count);
    let is_unchanged = |object| replayer.find_changed_version(object).is_none();
    let lost_objects = list_lost_objects(state)?;
    if policy == LostObjectPolicy::Refuse && !lost_objects.is_empty() {
        return Err(OperationError::IncompleteBackup { objects: lost_objects });
    }
    for version in replayer.get_rules().datasets.iter_active_versions() {
        loader.add_dataset(version, state.get_dataset_path(version.content))?;
    }
    let omitted_ids = add_orphaned_tables(state, lost_objects);
    let omitted_objects = find_parents(state, omitted_ids.iter().copied().collect());
    // A companion has its service's own format, so the root of its parent's table takes the mark.
    let companions = omitted_ids.iter().filter(|object| object.is_companion());
    let marked_roots: HashMap<_, _> = companions
        .map(|&companion| get_table_root(companion))
        .filter(|root| !omitted_ids.contains(root))
        .map(|root| (root, OnceLock::new()))
        .collect();
    let add_intact_object = |key: ObjectVersion, object: Object| -> Result<()> {
        if let Some(contents) = marked_roots.get(&key.object) {
            contents.get_or_init(|| object);
        } else if !omitted_ids.contains(&key.object) {
            loader.add_object(key.object, key.version, &object)?;
        }
        Ok(())
    };
    backup.read_objects(|entry, object| {
        count_object();
        if is_unchanged(entry.object) {
            add_intact_object(entry.key(), object)?;
        }
        Ok(())
    })?;
    if let Some(versions) = versions {
        changed.into_par_iter().try_for_each(|key| {
            count_object();
            add_intact_object(key, versions.load_version(key)?)
        })?;
    }
    let (rules, sequence) = (replayer.get_rules(), replayer.get_sequence());
    let create_loss = |key_expiry| TableLoss { sequence, time: rules.running_time, key_expiry };
    for &table in omitted_ids.iter().filter(|object| object.is_key_table()) {
        // An intact key index shows whether a key of the current revision is new.
        let key_expiry = match table.is_key_index_node() {
            true => rules.compute_key_expiry(),
            false => rules.unindexed_key_expiry,
        };
        loader.add_object(table, sequence, &create_loss(key_expiry).create_object(table))?;
    }
    for (root, contents) in marked_roots {
        let object = create_loss(Timestamp(0))
            .add_mark(root, contents.into_inner().unwrap_or_default())
            .map_err(|_| anyhow::anyhow!("table {root} has no space to mark a lost companion"))?;
        loader.add_object(root, sequence, &object)?;
    }
    Ok(omitted_objects)
}

/// Extends `lost_objects` by their table nodes and companions. An object that is created again would
/// inherit those, and their entries would confirm changes that it lacks.
fn add_orphaned_tables(state: &RecoveredState, lost_objects: Vec<ObjectId>) -> BTreeSet<ObjectId> {
    let parents = lost_objects.iter().copied().filter(|object| object.is_ordinary());
    let groups: HashSet<_> = parents.flat_map(list_table_groups).collect();
    let tables = iter_object_ids(state).filter(|&object| groups.contains(&get_table_group(object)));
    tables.chain(lost_objects).collect()
}

fn find_parents(state: &RecoveredState, objects: Vec<ObjectId>) -> Vec<OmittedObject> {
    let mut parents: HashMap<_, _> =
        objects.iter().map(|&object| (get_table_group(object), None)).collect();
    for parent in iter_object_ids(state).filter(|object| object.is_ordinary()) {
        for group in list_table_groups(parent) {
            parents.entry(group).and_modify(|entry| *entry = Some(parent));
        }
    }
    let add_parent = |object| OmittedObject { object, parent: parents[&get_table_group(object)] };
    objects.into_iter().map(add_parent).collect()
}

/// Includes the lost objects, and repeats those that archived requests have changed.
fn iter_object_ids(state: &RecoveredState) -> impl Iterator<Item = ObjectId> {
    let stored = state.backup.checkpoint().snapshot.iter_objects().map(|entry| entry.object);
    stored.chain(state.replayer.list_changed_versions().into_iter().map(|(object, _)| object))
}

fn get_table_root(parent: ObjectId) -> ObjectId {
    ObjectId::table(parent, Digest::ZERO).get_root_node()
}

/// Returns the root node and the first companion of the ordinary object `parent`.
fn list_table_groups(parent: ObjectId) -> [ObjectId; 2] {
    [get_table_root(parent), ObjectId::companion(parent, 0)]
}

/// Maps a table node to its root, a companion to its parent's first, and any other object to itself.
fn get_table_group(object: ObjectId) -> ObjectId {
    if object.is_companion() {
        ObjectId::companion(object, 0)
    } else if object.is_table_node() {
        object.get_root_node()
    } else {
        object
    }
}

//! Creates a new cluster from a backup, and from the archived requests after it.
//!
//! The new cluster has its own identifier and replica keys, so nothing that was signed for the old
//! one is valid in it. It has the old one's objects, clients and logic version, and continues its
//! sequence numbers.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::{Path, PathBuf};

use selex_config::{ClusterDirectory, SourceCluster};
use selex_replica::{ClusterBuilder, Topology};
use selex_service::TableLoss;
use selex_types::{Digest, Object, ObjectId, ObjectVersion, Timestamp};

use crate::error::{OperationError, Result};
use crate::{CHANGES_DIRECTORY_NAME, Changes, RecoveredState, RestoredClients};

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
/// `key_source` has of registered clients. `report_progress` receives the buckets done and their
/// total.
///
/// If `topology` is not local, each machine then loads its share with [`Changes::load_state`]. The
/// cluster directory then has the changes of any archived requests.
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
    let skipped_key_files =
        key_source.map(|source| clients.copy_key_files(source, builder.directory()));
    let skipped_key_files = skipped_key_files.transpose()?.unwrap_or_default();
    for (client, record) in clients.records {
        builder.add_client(client, record, None);
    }
    let changes = state.collect_changes(policy)?;
    if !topology.is_local && state.versions.is_some() {
        changes.save_files(&builder.directory().path().join(CHANGES_DIRECTORY_NAME))?;
    }
    changes.load_state(builder.loader_mut(), report_progress)?;
    Ok(RestoredCluster {
        directory: builder.finish(state.get_sequence())?,
        omitted_objects: changes.omitted_objects,
        skipped_key_files,
    })
}

/// Returns the objects of `state` whose contents are unknown, in ascending order.
pub fn list_lost_objects(
    RecoveredState { backup, replayer, losses, .. }: &RecoveredState,
) -> Vec<ObjectId> {
    let mut objects: Vec<_> = backup.iter_lost_entries().map(|entry| entry.object).collect();
    objects.retain(|&object| replayer.find_changed_version(object).is_none());
    let is_latest =
        |key: &&ObjectVersion| replayer.find_changed_version(key.object) == Some(key.version);
    objects.extend(losses.digests.keys().filter(is_latest).map(|key| key.object));
    objects.sort_unstable();
    objects
}

impl RecoveredState {
    /// Returns how a cluster that is restored from this state differs from the backup.
    pub fn collect_changes(&self, policy: LostObjectPolicy) -> Result<Changes<'_>> {
        let lost_objects = list_lost_objects(self);
        if lost_objects.is_empty() {
            return Ok(Changes::from_state(self, Vec::new(), HashMap::new()));
        } else if policy == LostObjectPolicy::Refuse {
            return Err(OperationError::IncompleteBackup { objects: lost_objects });
        }
        let omitted_ids = add_orphaned_tables(self, lost_objects);
        let (rules, sequence) = (self.replayer.get_rules(), self.get_sequence());
        let create_loss = |key_expiry| TableLoss { sequence, time: rules.running_time, key_expiry };
        let mut replacements = HashMap::new();
        for &table in omitted_ids.iter().filter(|object| object.is_key_table()) {
            // An intact key index shows whether a key of the current revision is new.
            let key_expiry = match table.is_key_index_node() {
                true => rules.compute_key_expiry(),
                false => rules.unindexed_key_expiry,
            };
            replacements.insert(table, create_loss(key_expiry).create_object(table));
        }
        // A companion has its service's own format, so the root of its parent's table takes the mark.
        let companions = omitted_ids.iter().filter(|object| object.is_companion());
        let roots = BTreeSet::from_iter(companions.map(|&companion| get_table_root(companion)));
        for &root in roots.difference(&omitted_ids) {
            let object =
                create_loss(Timestamp(0)).add_mark(root, self.load_object(root)?).map_err(
                    |_| anyhow::anyhow!("table {root} has no space to mark a lost companion"),
                )?;
            replacements.insert(root, object);
        }
        let omitted_objects = find_parents(self, omitted_ids.into_iter().collect());
        Ok(Changes::from_state(self, omitted_objects, replacements))
    }

    /// Returns the empty object if `object` does not exist.
    fn load_object(&self, object: ObjectId) -> Result<Object> {
        if let Some((versions, version)) =
            self.versions.as_ref().zip(self.replayer.find_changed_version(object))
        {
            return versions.load_version(&self.backup, ObjectVersion { object, version });
        }
        let entry = self.backup.checkpoint().snapshot.find_object(object);
        entry.map_or(Ok(Object::default()), |entry| self.backup.read_object(entry))
    }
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
pub(crate) fn iter_object_ids(state: &RecoveredState) -> impl Iterator<Item = ObjectId> {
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

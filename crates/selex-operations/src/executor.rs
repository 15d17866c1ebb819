//! Executes a batch of archived requests, and compares the outcomes.
//!
//! Unchanged pages are read from the backup, and the others are kept in a temporary object
//! store, so memory does not grow with their bytes. A request waits only for the requests that
//! produce its inputs, and all others of a batch run in parallel.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::{Mutex, RwLock};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use rayon::Scope;
use selex_protocol::coordinator::{ReplayTask, check_outcome};
use selex_protocol::worker::keep_inputs;
use selex_service::{
    Service, abort_request, find_loss_failure, insert_unresolved_key, run_request,
};
use selex_store::{Loaded, ObjectStore};
use selex_types::{
    BasePage, Dataset, Digest, Failure, HistoryRecord, Object, ObjectDelta, ObjectEntry, ObjectId,
    ObjectVersion, Outcome, Rules, Sequence, create_absent_input, get_bucket,
};

use crate::changes::apply_delta;
use crate::error::{OperationError, Result};
use crate::scratch::ScratchDirectory;
use crate::{Archive, Backup};

const CACHE_BYTES: u64 = 256 << 20;

#[derive(Clone)]
struct ObjectWeighter;

impl Weighter<ObjectVersion, Object> for ObjectWeighter {
    fn weight(&self, _: &ObjectVersion, object: &Object) -> u64 {
        (size_of::<(ObjectVersion, Object)>() + object.len()) as u64
    }
}

struct WrittenVersion {
    entry: ObjectEntry,
    /// For each page, whether it differs from the backup's.
    is_page_changed: Vec<bool>,
}

/// The versions that the requests have written.
pub(crate) struct VersionStore {
    /// Has the changed pages of each version. It is dropped before `directory`.
    store: ObjectStore,
    /// Oldest first.
    versions: Mutex<HashMap<ObjectId, Vec<WrittenVersion>>>,
    cache: Cache<ObjectVersion, Object, ObjectWeighter>,
    directory: ScratchDirectory,
}

impl VersionStore {
    pub fn create(parent: &Path, bucket_count: u16) -> Result<Self> {
        let directory = ScratchDirectory::create(parent)?;
        // One shard, since a shard's capacity limits the size of a cached object.
        let options = quick_cache::OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(4096)
            .weight_capacity(CACHE_BYTES)
            .build();
        let options = options.expect("the cache's options are valid");
        let cache = Cache::with_options(options, ObjectWeighter, <_>::default(), <_>::default());
        let store = ObjectStore::open(directory.path(), bucket_count)?;
        Ok(Self { store, versions: Mutex::default(), cache, directory })
    }

    pub fn list_newest_entries(&self) -> Vec<ObjectEntry> {
        self.versions.lock().values().filter_map(|versions| Some(versions.last()?.entry)).collect()
    }

    /// Returns the difference of `key` from the backup's version. The caller verifies the result.
    pub fn load_delta(&self, key: ObjectVersion) -> Result<ObjectDelta> {
        self.find_delta(key)?.map(|(_, delta)| delta).ok_or_else(|| self.create_damage_error(key))
    }

    fn find_delta(&self, key: ObjectVersion) -> Result<Option<(ObjectEntry, ObjectDelta)>> {
        let Loaded::Found { object, .. } = self.store.load_version(key)? else { return Ok(None) };
        let (versions, mut pages) = (self.versions.lock(), object.pages().iter());
        let mut candidates = versions.get(&key.object).into_iter().flatten();
        Ok(candidates.find(|written| written.entry.key() == key).map(|written| {
            let take_page =
                |&is_changed: &bool| Some(is_changed.then(|| pages.next())??.bytes().clone());
            (
                written.entry,
                ObjectDelta {
                    pages: written
                        .is_page_changed
                        .iter()
                        .map(take_page)
                        .map(|it| it.map(Into::into))
                        .collect(),
                },
            )
        }))
    }

    pub fn load_version(&self, backup: &Backup, key: ObjectVersion) -> Result<Object> {
        let (entry, delta) = self.find_delta(key)?.ok_or_else(|| self.create_damage_error(key))?;
        let bucket = get_bucket(key.object, backup.checkpoint().snapshot.bucket_count());
        let object = apply_delta(backup, &mut backup.create_reader(bucket), entry, delta)?;
        object.ok_or_else(|| self.create_damage_error(key))
    }

    fn write_version(&self, backup: &Backup, key: ObjectVersion, object: Object) -> Result<()> {
        let delta =
            object.compute_delta(&BasePage::from_digests(&backup.get_page_digests(key.object)?));
        let is_page_changed = Vec::from_iter(delta.pages.iter().map(Option::is_some));
        let pages = object.pages().iter().zip(&is_page_changed).filter(|&(_, &it)| it);
        let pages = Object::from_pages(Vec::from_iter(pages.map(|(page, _)| page.clone())));
        self.store.write_version(key, &pages.expect("only the last page is short"))?;
        let entry = ObjectEntry::new(key.object, key.version, &object);
        let written = WrittenVersion { entry, is_page_changed };
        self.versions.lock().entry(key.object).or_default().push(written);
        self.cache.insert(key, object);
        Ok(())
    }

    /// Deletes the versions before each of `keys`.
    fn prune_versions(&self, keys: &[ObjectVersion]) -> Result<()> {
        let mut versions = self.versions.lock();
        for key in keys {
            let is_kept = |written: &WrittenVersion| written.entry.version >= key.version;
            versions.entry(key.object).and_modify(|versions| versions.retain(is_kept));
        }
        self.store.prune_older_versions(keys)?;
        // Only a sync returns the pruned versions' space.
        Ok(self.store.sync()?)
    }

    fn create_damage_error(&self, key: ObjectVersion) -> OperationError {
        let cause = format!("the temporary copy of object {} is damaged", key.object);
        OperationError::invalid_file(self.directory.path(), cause)
    }
}

/// What follows from the objects that the backup lacks.
#[derive(Default)]
pub(crate) struct Losses {
    /// The versions without bytes.
    pub digests: HashMap<ObjectVersion, Digest>,
    pub unchecked_sequences: BTreeSet<Sequence>,
}

/// The dependencies within a batch.
struct Graph<'a> {
    batch: &'a [(ReplayTask, HistoryRecord)],
    /// One per request.
    nodes: Vec<Node>,
    /// By the request's index.
    errors: Mutex<BTreeMap<usize, OperationError>>,
}

struct Node {
    /// The inputs that are not yet produced.
    pending_count: AtomicUsize,
    consumers: Vec<usize>,
}

pub(crate) struct Executor<'a> {
    pub service: Arc<dyn Service>,
    /// The versions that are active during the batch.
    pub datasets: Vec<Arc<Dataset>>,
    backup: &'a Backup,
    pub versions: VersionStore,
    pub losses: RwLock<Losses>,
}

impl<'a> Executor<'a> {
    pub fn new(service: Arc<dyn Service>, backup: &'a Backup, versions: VersionStore) -> Self {
        let digests = backup.iter_lost_entries().map(|entry| (entry.key(), entry.digest)).collect();
        Self {
            service,
            datasets: Vec::new(),
            backup,
            versions,
            losses: RwLock::new(Losses { digests, ..Losses::default() }),
        }
    }

    /// Loads the datasets that are active under `rules`, from the backup or else from `archive`.
    pub fn load_datasets(&mut self, rules: &Rules, archive: &Archive) -> Result<()> {
        let mut missing = Vec::from_iter(rules.datasets.iter_active_versions());
        self.datasets.retain(|dataset| missing.contains(&dataset.version));
        missing.retain(|&version| self.datasets.iter().all(|it| it.version != version));
        for version in missing {
            let path = self.backup.find_dataset_path(version.content, archive.path());
            self.datasets.push(selex_dataset::load_dataset(path, version)?);
        }
        Ok(())
    }

    pub fn execute_batch(&self, batch: &[(ReplayTask, HistoryRecord)]) -> Result<()> {
        let mut graph = Graph { batch, nodes: Vec::new(), errors: Mutex::default() };
        let mut last_writes: HashMap<ObjectId, (Sequence, usize)> = HashMap::new();
        let mut ready_indexes = Vec::new();
        for (index, (task, record)) in batch.iter().enumerate() {
            let producers = task.plan.accesses.iter().filter_map(|a| last_writes.get(&a.object));
            let producers = Vec::from_iter(producers.map(|&(_, producer)| producer));
            producers.iter().for_each(|&producer| graph.nodes[producer].consumers.push(index));
            ready_indexes.extend(producers.is_empty().then_some(index));
            graph.nodes.push(Node { pending_count: producers.len().into(), consumers: Vec::new() });
            last_writes.extend(task.plan.iter_writes().map(|id| (id, (record.sequence, index))));
        }
        // Requests with consumers start first, so that chains of writes overlap the other work.
        ready_indexes.sort_by_key(|&index| graph.nodes[index].consumers.is_empty());
        rayon::in_place_scope(|scope| {
            ready_indexes.into_iter().for_each(|index| self.spawn_task(scope, &graph, index))
        });
        graph.errors.into_inner().into_values().next().map_or(Ok(()), Err)?;
        let lost_digests = &mut self.losses.write().digests;
        lost_digests.retain(|key, _| {
            last_writes.get(&key.object).is_none_or(|&(version, _)| version == key.version)
        });
        let create_key = |(object, (version, _))| ObjectVersion { object, version };
        self.versions.prune_versions(&Vec::from_iter(last_writes.into_iter().map(create_key)))
    }

    /// Executes the request at `index`, and then each consumer that waits for no other.
    fn spawn_task<'s>(&'s self, scope: &Scope<'s>, graph: &'s Graph, index: usize) {
        scope.spawn(move |scope| {
            let (task, record) = &graph.batch[index];
            if let Err(error) = self.execute_task(task, record) {
                return drop(graph.errors.lock().insert(index, error));
            }
            for &consumer in &graph.nodes[index].consumers {
                if graph.nodes[consumer].pending_count.fetch_sub(1, Ordering::AcqRel) == 1 {
                    self.spawn_task(scope, graph, consumer);
                }
            }
        });
    }

    fn execute_task(&self, task: &ReplayTask, record: &HistoryRecord) -> Result<()> {
        let (ReplayTask { context, payload, plan, rejection, .. }, sequence) =
            (task, record.sequence);
        let (mut inputs, mut lost_inputs) = (Vec::new(), Vec::new());
        for (access, version) in plan.accesses.iter().zip(&task.inputs) {
            let key = version.map(|version| ObjectVersion { object: access.object, version });
            let lost_digest = key.and_then(|key| self.losses.read().digests.get(&key).copied());
            lost_inputs.extend(lost_digest.map(|digest| (access.object, digest)));
            // A replica also passes a lost input as empty.
            let input = key.filter(|_| lost_digest.is_none()).map(|key| self.load_input(key));
            let input = input.transpose()?;
            let input = input.or_else(|| create_absent_input(access.object, &self.datasets));
            inputs.push(input.expect("a batch has the active datasets"));
        }
        let find_lost_digest = |object| {
            lost_inputs.iter().find_map(|&(lost, digest)| (lost == object).then_some(digest))
        };
        let has_intact_output = || {
            let mut writes = plan.iter_writes().zip(&record.outcome.write_digests);
            writes.any(|(object, &digest)| !object.is_key_index_node() && digest != Digest::LOST)
        };
        let failure = match &record.outcome.result {
            Err(failure @ (Failure::Aborted | Failure::ObjectLost(_) | Failure::InputLost)) => {
                Some(failure.clone())
            }
            // The request had failed, and only its key index is lost.
            Err(Failure::OutcomeLost) if has_intact_output() => Some(Failure::OutcomeLost),
            _ => find_loss_failure(context, lost_inputs.iter().map(|&(object, _)| object))
                .or_else(|| rejection.as_deref().cloned()),
        };
        let service = &*self.service;
        let (mut outcome, mut outputs) = match failure {
            Some(Failure::InputLost) => keep_inputs(plan, &inputs, Failure::InputLost),
            Some(failure) => abort_request(service, context, payload, plan, &inputs, failure),
            None => run_request(service, context, payload, plan, &inputs),
        };
        let has_marked_key = record.outcome.result == Err(Failure::InputLost)
            && (plan.iter_writes().position(ObjectId::is_key_index_node)).is_some_and(|index| {
                record.outcome.write_digests.get(index) != outcome.write_digests.get(index)
            });
        if (has_marked_key || record.outcome.result == Err(Failure::OutcomeLost))
            && let Some((index, node)) =
                insert_unresolved_key(service, context, payload, plan, &inputs)
        {
            outcome.write_digests[index] = node.digest();
            outputs[index] = node;
        }
        for (object, digest) in plan.iter_writes().zip(&mut outcome.write_digests) {
            *digest = find_lost_digest(object).unwrap_or(*digest);
        }
        let is_complete = lost_inputs.is_empty();
        if is_complete {
            adopt_recorded_losses(&mut outcome, &record.outcome);
        }
        if let Err(cause) = check_outcome(Some(&outcome), record) {
            if is_complete || outputs.len() != record.outcome.write_digests.len() {
                return Err(OperationError::OutcomeMismatch { sequence, cause });
            }
            self.losses.write().unchecked_sequences.insert(sequence);
        }
        for ((object, output), &recorded) in
            plan.iter_writes().zip(outputs).zip(&record.outcome.write_digests)
        {
            let key = ObjectVersion { object, version: sequence };
            if is_complete || output.digest() == recorded {
                self.versions.write_version(self.backup, key, output)?;
            } else {
                self.losses.write().digests.insert(key, recorded);
            }
        }
        Ok(())
    }

    fn load_input(&self, key: ObjectVersion) -> Result<Object> {
        if let Some(object) = self.versions.cache.get(&key) {
            return Ok(object);
        }
        let object = match self.backup.checkpoint().snapshot.find_object(key.object) {
            Some(entry) if entry.key() == key => self.backup.read_object(entry)?,
            _ => self.versions.load_version(self.backup, key)?,
        };
        self.versions.cache.insert(key, object.clone());
        Ok(object)
    }
}

/// Marks in `outcome` what the cluster lost according to `recorded`, and an execution has just rebuilt.
fn adopt_recorded_losses(outcome: &mut Outcome, recorded: &Outcome) {
    if recorded.result == Err(Failure::OutcomeLost) {
        outcome.result = Err(Failure::OutcomeLost);
    }
    let is_recovered = recorded.result.is_ok() && recorded.has_lost_output();
    if matches!(recorded.result, Err(Failure::OutcomeLost | Failure::InputLost)) || is_recovered {
        outcome.size_classes = recorded.size_classes.clone();
    }
    for (digest, &recorded) in outcome.write_digests.iter_mut().zip(&recorded.write_digests) {
        if recorded == Digest::LOST {
            *digest = recorded;
        }
    }
}

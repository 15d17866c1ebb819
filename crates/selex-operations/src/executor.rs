//! Executes a batch of archived requests, and compares the outcomes.
//!
//! Unchanged objects are read from the backup, and new versions are kept in a temporary object
//! store, so memory does not grow with their bytes. A request waits only for the requests that
//! produce its inputs, and all others of a batch run in parallel.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;
use std::sync::Arc;

use parking_lot::RwLock;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use rayon::iter::{IntoParallelRefIterator, ParallelIterator};
use selex_protocol::coordinator::{ReplayTask, check_outcome};
use selex_protocol::worker::keep_inputs;
use selex_service::{
    Service, abort_request, find_loss_failure, insert_unresolved_key, run_request,
};
use selex_store::{Loaded, ObjectStore};
use selex_types::{
    Dataset, Digest, Failure, HistoryRecord, Object, ObjectId, ObjectVersion, Outcome, Sequence,
    create_absent_input,
};

use crate::backup::ObjectIndex;
use crate::error::{OperationError, Result};
use crate::scratch::ScratchDirectory;

const CACHE_BYTES: u64 = 256 << 20;

#[derive(Clone)]
struct ObjectWeighter;

impl Weighter<ObjectVersion, Object> for ObjectWeighter {
    fn weight(&self, _: &ObjectVersion, object: &Object) -> u64 {
        (size_of::<(ObjectVersion, Object)>() + object.len()) as u64
    }
}

/// The versions that the requests have written.
pub(crate) struct VersionStore {
    // Dropped before `directory`.
    store: ObjectStore,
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
        Ok(Self { store: ObjectStore::open(directory.path(), bucket_count)?, cache, directory })
    }

    pub fn load_version(&self, key: ObjectVersion) -> Result<Object> {
        match self.store.load_version(key)? {
            Loaded::Found { version, object } if version == key.version => Ok(object),
            _ => {
                let cause = format!("the temporary copy of object {} is damaged", key.object);
                Err(OperationError::invalid_file(self.directory.path(), cause))
            }
        }
    }
}

/// What follows from the objects that the backup lacks.
#[derive(Default)]
pub(crate) struct Losses {
    /// The versions without bytes.
    pub digests: HashMap<ObjectVersion, Digest>,
    pub unchecked_sequences: BTreeSet<Sequence>,
}

pub(crate) struct Executor {
    pub service: Arc<dyn Service>,
    /// The versions that are active during the batch.
    pub datasets: Vec<Arc<Dataset>>,
    backup: ObjectIndex,
    pub versions: VersionStore,
    pub losses: RwLock<Losses>,
}

impl Executor {
    pub fn new(service: Arc<dyn Service>, backup: ObjectIndex, versions: VersionStore) -> Self {
        let digests = backup.iter_lost_entries().map(|entry| (entry.key(), entry.digest)).collect();
        Self {
            service,
            datasets: Vec::new(),
            backup,
            versions,
            losses: RwLock::new(Losses { digests, ..Losses::default() }),
        }
    }

    pub fn execute_batch(&self, batch: &[(ReplayTask, HistoryRecord)]) -> Result<()> {
        // A request's depth exceeds that of each request of the batch that produces an input of it.
        let mut levels: BTreeMap<usize, Vec<_>> = BTreeMap::new();
        let mut last_writes: HashMap<ObjectId, (Sequence, usize)> = HashMap::new();
        for (task, record) in batch {
            let producers = task.plan.accesses.iter().filter_map(|a| last_writes.get(&a.object));
            let depth = producers.map(|&(_, depth)| depth + 1).max().unwrap_or(0);
            last_writes.extend(task.plan.iter_writes().map(|id| (id, (record.sequence, depth))));
            levels.entry(depth).or_default().push((task, record));
        }
        for level in levels.values() {
            let results: Vec<_> =
                level.par_iter().map(|(task, record)| self.execute_task(task, record)).collect();
            results.into_iter().collect::<Result<()>>()?;
        }
        let lost_digests = &mut self.losses.write().digests;
        lost_digests.retain(|key, _| {
            last_writes.get(&key.object).is_none_or(|&(version, _)| version == key.version)
        });
        let create_key = |(object, (version, _))| ObjectVersion { object, version };
        let newest_keys = last_writes.into_iter().map(create_key);
        let newest_keys: Vec<_> =
            newest_keys.filter(|key| !lost_digests.contains_key(key)).collect();
        self.versions.store.prune_older_versions(&newest_keys)?;
        // Only a sync returns the pruned versions' space.
        Ok(self.versions.store.sync()?)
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
                self.versions.store.write_version(key, &output)?;
                self.versions.cache.insert(key, output);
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
        let object = match self.backup.read_version(key)? {
            Some(object) => object,
            None => self.versions.load_version(key)?,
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

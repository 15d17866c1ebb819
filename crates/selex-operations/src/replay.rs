//! Executes an archive's requests again from a backup, and compares the outcomes. An audit stops
//! there, and a restore goes on to copy the resulting state.
//!
//! Unchanged objects are read from the backup, and new versions are kept in a temporary object
//! store, so memory does not grow with their bytes. A request waits only for the requests that
//! produce its inputs, and all others of a batch run in parallel.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;
use std::sync::Arc;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use rayon::iter::{IntoParallelRefIterator, ParallelIterator};
use selex_protocol::coordinator::{RecordReplayer, ReplayTask, check_outcome};
use selex_service::{Service, ServiceFactory, abort_request, run_request};
use selex_store::{Loaded, ObjectStore};
use selex_types::{
    Digest, Failure, HistoryPosition, HistoryRecord, Object, ObjectId, ObjectVersion, Sequence,
};
use tempfile::TempDir;

use crate::backup::ObjectIndex;
use crate::error::{OperationError, Result};
use crate::{Archive, Backup};

const BATCH_RECORD_COUNT: usize = 1024;
const CACHE_BYTES: u64 = 256 << 20;

/// How to bring a backup forward.
pub struct ReplayOptions<'a> {
    pub archive: &'a Archive,
    /// The last request to apply. `None` is the end of the archive.
    pub until_sequence: Option<Sequence>,
    pub create_service: ServiceFactory,
    /// Gets a temporary directory with the objects that the requests write.
    pub scratch_directory: &'a Path,
}

/// The state of a backup, after any archived requests that were applied to it.
pub struct RecoveredState {
    pub(crate) backup: Backup,
    pub(crate) replayer: RecordReplayer,
    /// `None` if no request was applied.
    pub(crate) versions: Option<VersionStore>,
    executed_count: u64,
}

impl RecoveredState {
    /// Returns the state of `backup` itself.
    pub fn from_backup(backup: Backup) -> Result<Self> {
        let mut state = Self::open_backup(backup)?;
        state.replayer.upgrade_rules();
        Ok(state)
    }

    fn open_backup(backup: Backup) -> Result<Self> {
        let replayer = RecordReplayer::new(backup.checkpoint().snapshot.clone());
        let replayer =
            replayer.map_err(|error| OperationError::invalid_file(backup.path(), error))?;
        Ok(Self { backup, replayer, versions: None, executed_count: 0 })
    }

    /// Applies the archived requests after `backup`, and fails unless each has its recorded outcome.
    /// `report_progress` receives the requests done and their total.
    pub fn replay_archive(
        backup: Backup,
        options: &ReplayOptions,
        mut report_progress: impl FnMut(u64, u64),
    ) -> Result<Self> {
        let snapshot = backup.checkpoint().snapshot.clone();
        let start = HistoryPosition::from_manifest(snapshot.manifest());
        let last = select_last_sequence(&backup, options)?;
        let service = (options.create_service)(&snapshot.control().parameters.service);
        let service =
            service.map_err(|cause| OperationError::invalid_file(backup.path(), cause))?;
        let versions = VersionStore::create(options.scratch_directory, snapshot.bucket_count())?;
        let executor = Executor { service, backup: backup.index_objects()?, versions };
        let (mut state, mut batch) = (Self::open_backup(backup)?, Vec::new());
        options.archive.read_records(start.sequence, last, |position, record| {
            if position.sequence == start.sequence && position != start {
                let cause = "the archive has another history before it";
                return Err(OperationError::invalid_file(state.backup.path(), cause));
            }
            let (sequence, task) =
                (record.sequence, state.replayer.apply_record(&*executor.service, &record));
            let task = task.map_err(|cause| OperationError::OutcomeMismatch { sequence, cause });
            // An earlier request's mismatch is the better explanation.
            if task.is_err() {
                executor.execute_batch(&batch)?;
            }
            batch.extend(task?.map(|task| (task, record)));
            if batch.len() == BATCH_RECORD_COUNT || sequence == last {
                executor.execute_batch(&batch)?;
                state.executed_count += std::mem::take(&mut batch).len() as u64;
                report_progress(sequence.0 - start.sequence.0, last.0 - start.sequence.0);
            }
            Ok(())
        })?;
        assert_eq!(state.get_sequence(), last, "the archive's last file ends at its name");
        state.replayer.upgrade_rules();
        state.versions = Some(executor.versions);
        Ok(state)
    }

    /// The backup that the state starts from.
    pub fn backup(&self) -> &Backup {
        &self.backup
    }

    /// The last request that the state includes.
    pub fn get_sequence(&self) -> Sequence {
        self.replayer.get_sequence()
    }

    /// How many requests were executed. The order alone decides the outcomes of the others.
    pub fn get_executed_count(&self) -> u64 {
        self.executed_count
    }
}

fn select_last_sequence(backup: &Backup, options: &ReplayOptions) -> Result<Sequence> {
    let (archive, start) = (options.archive, backup.checkpoint().snapshot.position().sequence);
    let (first, last) = (archive.base_sequence(), archive.last_sequence());
    if backup.cluster() != archive.cluster() {
        let cause =
            format!("it is of cluster {}; expected {}", backup.cluster(), archive.cluster());
        return Err(OperationError::invalid_file(backup.path(), cause));
    }
    if !(first..=last).contains(&start) {
        return Err(OperationError::BackupOutsideArchive { backup: start, first, last });
    }
    match options.until_sequence.unwrap_or(last) {
        until if (start..=last).contains(&until) => Ok(until),
        until => Err(OperationError::UnreachableSequence { until, first: start, last }),
    }
}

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
    directory: TempDir,
}

impl VersionStore {
    fn create(parent: &Path, bucket_count: u16) -> Result<Self> {
        let directory = TempDir::with_prefix_in("selex-replay-", parent);
        let directory =
            directory.map_err(OperationError::from_io("create a directory in", parent))?;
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

struct Executor {
    service: Arc<dyn Service>,
    backup: ObjectIndex,
    versions: VersionStore,
}

impl Executor {
    fn execute_batch(&self, batch: &[(ReplayTask, HistoryRecord)]) -> Result<()> {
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
        let create_key = |(object, (version, _))| ObjectVersion { object, version };
        let newest_keys: Vec<_> = last_writes.into_iter().map(create_key).collect();
        self.versions.store.prune_older_versions(&newest_keys)?;
        // Only a sync returns the pruned versions' space.
        Ok(self.versions.store.sync()?)
    }

    fn execute_task(&self, task: &ReplayTask, record: &HistoryRecord) -> Result<()> {
        let (ReplayTask { context, payload, plan, rejection, inputs }, sequence) =
            (task, record.sequence);
        let inputs = plan.accesses.iter().zip(inputs).map(|(access, version)| match *version {
            Some(version) => self.load_input(ObjectVersion { object: access.object, version }),
            None => Ok(Object::default()),
        });
        let inputs: Vec<Object> = inputs.collect::<Result<_>>()?;
        let failure = match &record.outcome.result {
            Err(failure @ (Failure::Aborted | Failure::ObjectLost(_))) => Some(failure),
            _ => rejection.as_deref(),
        };
        let service = &*self.service;
        let (mut outcome, outputs) = match failure.cloned() {
            Some(failure) => abort_request(service, context, payload, plan, &inputs, failure),
            None => run_request(service, context, payload, plan, &inputs),
        };
        // The cluster lost what these stand for, and this execution has just rebuilt it.
        if record.outcome.result == Err(Failure::OutcomeLost) {
            outcome.result = Err(Failure::OutcomeLost);
            outcome.size_classes.0.clear();
        }
        for (digest, &recorded) in
            outcome.write_digests.iter_mut().zip(&record.outcome.write_digests)
        {
            if recorded == Digest::LOST {
                *digest = recorded;
            }
        }
        check_outcome(Some(&outcome), record)
            .map_err(|cause| OperationError::OutcomeMismatch { sequence, cause })?;
        for (object, output) in plan.iter_writes().zip(outputs) {
            let key = ObjectVersion { object, version: sequence };
            self.versions.store.write_version(key, &output)?;
            self.versions.cache.insert(key, output);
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

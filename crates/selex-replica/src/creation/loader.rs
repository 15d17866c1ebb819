//! Writes initial objects to the workers that own them, and the genesis checkpoint to coordinators.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock};

use anyhow::{Context, ensure};
use rayon::iter::{ParallelBridge, ParallelIterator};
use selex_config::{ClusterDirectory, EMBEDDED_WORKER, InitialWorker, ProcessId};
use selex_store::{BulkLoader, CheckpointStore, HistoryStore, LoadMarker};
use selex_types::{
    BucketId, ClientId, ClientRecord, ControlState, DatasetVersion, Digest, Object, ObjectEntry,
    ObjectId, ObjectVersion, Placement, PublicKey, ReplicaSet, Rules, Sequence, Snapshot,
    StableCheckpoint, WorkerAddress, WorkerInfo, find_bucket_owner, get_bucket,
};

use super::staging::is_absent_or_empty;
use crate::layout::{
    AGREEMENT_DIRECTORY, CHECKPOINT_DIRECTORY, DATASET_DIRECTORY, HISTORY_DIRECTORY,
    OBJECT_DIRECTORY,
};
use crate::worker::datasets::get_dataset_path;

/// Loads the initial state of some processes of a cluster. A store that has state is never
/// overwritten, unless its load did not finish and no process has started on it.
pub struct StateLoader {
    control: ControlState,
    object_stores: Vec<BulkLoader>,
    dataset_directories: Vec<PathBuf>,
    /// For each bucket, the indexes of its owners in `object_stores`.
    bucket_stores: Vec<Vec<usize>>,
    checkpoint_stores: Vec<CheckpointStore>,
    /// In the order in which the stores were opened.
    markers: Vec<LoadMarker>,
    entries: Mutex<Vec<ObjectEntry>>,
    source_digest: OnceLock<Digest>,
    expected_state_digest: Option<Digest>,
}

impl StateLoader {
    /// `workers` lists the workers of each replica of the cluster. `standby_count` defaults to f.
    /// `data_directory` overrides the setting of a single process.
    pub fn open(
        directory: &ClusterDirectory,
        workers: &[Vec<InitialWorker>],
        standby_count: Option<u8>,
        processes: &[ProcessId],
        data_directory: Option<&Path>,
    ) -> anyhow::Result<Self> {
        let cluster = directory.load_cluster()?;
        let (expected, actual) = (cluster.membership.members.len(), workers.len());
        ensure!(
            expected == actual,
            "workers are listed for {actual} replicas; expected {expected}"
        );
        let mut control = ControlState::new(cluster.parameters, cluster.membership);
        if let Some(count) = standby_count {
            let limit = control.membership.quorums().weak() - 1;
            ensure!(
                usize::from(count) <= limit,
                "the standby count is {count}; the limit for {expected} replicas is {limit}"
            );
            control.rules.max_standby_count = count;
        }
        let placement = control.create_placement();
        let (mut object_stores, mut checkpoint_stores) = (Vec::new(), Vec::new());
        let (mut store_indexes, mut markers) = (BTreeMap::new(), Vec::new());
        let mut dataset_directories = Vec::new();
        for &process in processes {
            let [coordinator_path, worker_path] =
                find_data_directories(directory, process, data_directory)?;
            if let Some(path) = coordinator_path {
                let store = open_empty_store(&path)?;
                store.bind_cluster(cluster.id)?;
                markers.push(store.begin_load()?);
                checkpoint_stores.push(store);
            }
            if let Some(path) = worker_path {
                let worker = process.worker.unwrap_or(EMBEDDED_WORKER);
                let address = WorkerAddress { replica: process.replica, worker };
                store_indexes.insert(address, object_stores.len());
                dataset_directories.push(path.join(DATASET_DIRECTORY));
                let store =
                    BulkLoader::create(&path.join(OBJECT_DIRECTORY), placement.bucket_count())?;
                markers.push(store.begin_load(cluster.id)?);
                object_stores.push(
                    store.with_optional_buckets(placement.iter_standby_buckets(process.replica)),
                );
            }
        }
        let bucket_stores = assign_buckets(&placement, workers, &store_indexes);
        let entries = Mutex::default();
        Ok(Self {
            control,
            object_stores,
            dataset_directories,
            bucket_stores,
            checkpoint_stores,
            markers,
            entries,
            source_digest: OnceLock::new(),
            expected_state_digest: None,
        })
    }

    /// Replaces the rules of a new cluster by those of the state that is restored, except for the
    /// standby count and the source's archivers.
    pub fn set_rules(&mut self, rules: Rules) {
        let max_standby_count = self.control.rules.max_standby_count;
        self.control.rules = Rules { max_standby_count, archivers: Default::default(), ..rules };
    }

    /// Makes the state digest cover what the source has besides its objects, such as its clients.
    pub fn set_source_digest(&self, digest: Digest) {
        self.source_digest.set(digest).expect("a state has one source");
    }

    /// Makes [`Self::finish`] refuse a state with another digest than that in `genesis.toml`.
    pub fn expect_state_digest(mut self, digest: Option<Digest>) -> Self {
        self.expected_state_digest = digest;
        self
    }

    /// Covers the objects that were added, whether or not a process needs them.
    pub(super) fn compute_state_digest(&self) -> Digest {
        let entries = self.entries.lock().expect("no holder of the lock panics");
        let mut versions: Vec<_> =
            entries.iter().map(|entry| (entry.object, entry.version, entry.digest)).collect();
        versions.sort_unstable_by_key(|&(object, ..)| object);
        let state = (versions, self.control.rules.logic_version, self.source_digest.get());
        Digest::of_value("selex initial state", &state)
    }

    /// See [`BulkLoader::bypass_page_cache`].
    pub fn bypass_page_cache(&self) -> anyhow::Result<()> {
        Ok(self.object_stores.iter().try_for_each(BulkLoader::bypass_page_cache)?)
    }

    fn get_stores(&self, object: ObjectId) -> &[usize] {
        &self.bucket_stores[get_bucket(object, self.control.parameters.bucket_count).index()]
    }

    /// Returns whether a process needs the object: a worker its bytes, or a coordinator its digest.
    pub fn needs_object(&self, object: ObjectId) -> bool {
        !self.checkpoint_stores.is_empty() || !self.get_stores(object).is_empty()
    }

    /// Adds one object. Any number of threads may call it.
    pub fn add_object(
        &self,
        id: ObjectId,
        version: Sequence,
        object: &Object,
    ) -> anyhow::Result<()> {
        let entry = ObjectEntry::new(id, version, object);
        self.add_entries([entry]);
        self.store_object(entry.key(), object)
    }

    /// Returns whether a worker stores the objects of `bucket`.
    pub fn stores_bucket(&self, bucket: BucketId) -> bool {
        !self.bucket_stores[bucket.index()].is_empty()
    }

    /// Adds objects without their contents. Those of a stored bucket also need [`Self::store_object`].
    pub fn add_entries(&self, entries: impl IntoIterator<Item = ObjectEntry>) {
        self.entries.lock().expect("no holder of the lock panics").extend(entries);
    }

    /// Writes the contents of an entry to the workers that store it.
    pub fn store_object(&self, key: ObjectVersion, object: &Object) -> anyhow::Result<()> {
        let mut stores =
            self.get_stores(key.object).iter().map(|&index| &self.object_stores[index]);
        Ok(stores.try_for_each(|store| store.add_version(key, object))?)
    }

    /// Verifies the file of `version` at `source`, and copies it to each worker.
    pub fn add_dataset(&self, version: DatasetVersion, source: PathBuf) -> anyhow::Result<()> {
        let paths = self.dataset_directories.iter().map(|path| get_dataset_path(path, version));
        Ok(selex_dataset::DatasetFile::new(source, version.content).copy_to(paths)?)
    }

    /// Generates those of `ids` that are needed, on all cores, and adds them at version 0.
    pub fn generate_objects(
        &self,
        ids: impl Iterator<Item = ObjectId> + Send,
        generate_object: impl Fn(ObjectId) -> anyhow::Result<Object> + Sync,
    ) -> anyhow::Result<()> {
        // A store's index has one tree per bucket, which then stays in the processor's cache.
        let bucket_count = self.control.parameters.bucket_count;
        let mut buckets = vec![Vec::new(); bucket_count.into()];
        for id in ids.filter(|&id| self.needs_object(id)) {
            buckets[get_bucket(id, bucket_count).index()].push(id);
        }
        let add_object = |id| self.add_object(id, Sequence(0), &generate_object(id)?);
        buckets
            .into_iter()
            .par_bridge()
            .try_for_each(|ids| ids.into_iter().try_for_each(add_object))
    }

    /// Makes the state durable. The order continues after `sequence`, which is 0 unless the state
    /// is restored. Returns the genesis root if a coordinator was loaded.
    pub fn finish(
        self,
        sequence: Sequence,
        clients: impl IntoIterator<Item = (ClientId, ClientRecord)>,
    ) -> anyhow::Result<Option<Digest>> {
        ensure!(
            self.expected_state_digest.is_none_or(|digest| digest == self.compute_state_digest()),
            "this is not the state that the cluster was created with; pass the files that `init` \
             had, with their rows in the same order, or the backup and options that `restore` had"
        );
        let mut entries = self.entries.into_inner().expect("no holder of the lock panics");
        entries.sort_unstable_by_key(|entry| entry.object);
        if let Some(pair) = entries.windows(2).find(|pair| pair[0].object == pair[1].object) {
            anyhow::bail!("the initial state has object {} twice", pair[0].object);
        }
        self.object_stores.into_iter().par_bridge().try_for_each(BulkLoader::finish)?;
        let mut root = None;
        if !self.checkpoint_stores.is_empty() {
            let snapshot = Snapshot::create_genesis(self.control, sequence, clients, entries);
            let genesis = StableCheckpoint::from_genesis(snapshot);
            self.checkpoint_stores
                .iter()
                .par_bridge()
                .try_for_each(|store| store.save(&genesis))?;
            root = Some(genesis.snapshot.root());
        }
        // The first removal commits all: a further load stops at that store, and discards no other.
        self.markers.into_iter().try_for_each(LoadMarker::commit_load)?;
        Ok(root)
    }
}

/// Returns the data directories of the process's coordinator and worker, where it has them.
pub(crate) fn find_data_directories(
    directory: &ClusterDirectory,
    process: ProcessId,
    replacement: Option<&Path>,
) -> anyhow::Result<[Option<PathBuf>; 2]> {
    let paths = match process.worker {
        Some(worker) => {
            [None, Some(directory.load_worker(process.replica, worker)?.data_directory)]
        }
        None => {
            let settings = directory.load_replica(process.replica)?;
            let worker_path = settings.embedded_worker.map(|worker| worker.data_directory);
            [Some(settings.data_directory), worker_path]
        }
    };
    let resolve_path =
        |path: PathBuf| replacement.map_or(directory.resolve_path(process, &path), Into::into);
    Ok(paths.map(|path| path.map(resolve_path)))
}

/// Opens the checkpoint store of a coordinator, if none of its stores in `data_directory` has state.
fn open_empty_store(data_directory: &Path) -> anyhow::Result<CheckpointStore> {
    let advice = format!(
        "which is never overwritten; if it is no longer needed, empty {}",
        data_directory.display()
    );
    let [checkpoint_path, history_path, log_path] =
        [CHECKPOINT_DIRECTORY, HISTORY_DIRECTORY, AGREEMENT_DIRECTORY]
            .map(|name| data_directory.join(name));
    let store = CheckpointStore::open_for_load(&checkpoint_path)?;
    let is_empty = store.load().context("the coordinator already has state")?.is_none();
    ensure!(is_empty, "{} already has a checkpoint, {advice}", checkpoint_path.display());
    let is_empty = !history_path.exists() || !HistoryStore::open(&history_path)?.0.has_data()?;
    ensure!(is_empty, "{} already has a history, {advice}", history_path.display());
    let is_empty = is_absent_or_empty(&log_path);
    ensure!(is_empty, "{} already has an agreement log, {advice}", log_path.display());
    Ok(store)
}

/// Returns, for each bucket, the values of `store_indexes` whose workers own it.
fn assign_buckets(
    placement: &Placement,
    workers: &[Vec<InitialWorker>],
    store_indexes: &BTreeMap<WorkerAddress, usize>,
) -> Vec<Vec<usize>> {
    // Ownership depends only on identifiers and thread counts.
    let create_info = |&InitialWorker { id, thread_count }: &InitialWorker| WorkerInfo {
        id,
        key: PublicKey([0; 32]),
        address: String::new(),
        thread_count,
        proof: selex_types::Signature([0; 64]),
        max_logic_version: selex_types::LogicVersion::INITIAL,
        is_draining: false,
    };
    let workers: Vec<Vec<_>> =
        workers.iter().map(|workers| workers.iter().map(create_info).collect()).collect();
    let list_stores = |bucket: BucketId| {
        let maintainers = placement.get_maintainers(bucket, ReplicaSet::EMPTY);
        let owners =
            maintainers.union(placement.get_standbys(bucket)).iter().filter_map(|replica| {
                let worker = find_bucket_owner(replica, bucket, &workers[replica.index()])?;
                store_indexes.get(&WorkerAddress { replica, worker }).copied()
            });
        owners.collect()
    };
    placement.iter_buckets().map(list_stores).collect()
}

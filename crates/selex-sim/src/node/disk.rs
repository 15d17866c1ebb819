//! What survives a crash.

use std::collections::{BTreeMap, BTreeSet};

use selex_agreement::state_machine::MemoryFiles;
use selex_protocol::worker::{LoadResult, StoreOperation, StoreResult};
use selex_types::{
    BucketId, Digest, Height, Membership, Object, ObjectId, ObjectVersion, Page, ReplicaId,
    SecretKey, Sequence, StableCheckpoint, WorkerAddress, WorkerId, WorkerInfo, get_bucket,
};

use super::history::HistoryDisk;
use crate::Damage;
use crate::resources::get_page_bytes;

#[derive(Clone)]
pub(crate) struct Disks {
    pub membership: Membership,
    pub checkpoint: Option<StableCheckpoint>,
    pub history: HistoryDisk,
    /// The final blocks in the agreement log.
    pub block_heights: BTreeSet<Height>,
    /// Used only with [`crate::AgreementKind::Simplex`].
    pub agreement_log: MemoryFiles,
    pub stores: BTreeMap<WorkerId, ObjectStore>,
    next_worker: WorkerId,
}

impl Disks {
    pub fn new(membership: Membership) -> Self {
        Self {
            membership,
            checkpoint: None,
            history: HistoryDisk::default(),
            block_heights: BTreeSet::new(),
            agreement_log: MemoryFiles::default(),
            stores: BTreeMap::new(),
            next_worker: WorkerId(0),
        }
    }

    pub fn get_stable_height(&self) -> Height {
        self.checkpoint.as_ref().map_or(Height(0), |checkpoint| checkpoint.certificate.height)
    }

    /// Adds the empty disk of a new worker.
    pub fn add_store(&mut self, replica: ReplicaId, thread_count: u16) -> WorkerId {
        let id = self.next_worker;
        self.next_worker.0 += 1;
        let worker = WorkerAddress { replica, worker: id };
        let key = SecretKey::from_seed(selex_types::Digest::of_value("worker", &worker).0);
        let info = WorkerInfo::create_signed(
            crate::genesis::CLUSTER,
            &key,
            worker,
            "worker:1",
            thread_count,
        );
        let (versions, unsynced, buckets, uncached) = Default::default();
        self.stores.insert(id, ObjectStore { info, versions, unsynced, buckets, uncached });
        id
    }

    pub fn get_store(&mut self, worker: WorkerId) -> &mut ObjectStore {
        self.stores.get_mut(&worker).expect("every worker has a store")
    }

    /// Returns the copies of `key` that would survive a power loss.
    pub fn iter_durable_copies(&self, key: ObjectVersion) -> impl Iterator<Item = &StoredVersion> {
        let copies = self.stores.values().filter_map(move |store| store.versions.get(&key));
        copies.filter(|copy| copy.is_synced)
    }

    pub fn erase_all(&mut self) {
        self.checkpoint = None;
        self.history = HistoryDisk::default();
        self.block_heights.clear();
        self.agreement_log = MemoryFiles::default();
        self.stores.values_mut().for_each(|store| store.versions.clear());
    }
}

/// One worker's disk. A write is durable only after a sync, and a deletion at once.
#[derive(Clone)]
pub(crate) struct ObjectStore {
    pub info: WorkerInfo,
    pub versions: BTreeMap<ObjectVersion, StoredVersion>,
    /// The versions that were written since the last sync.
    unsynced: Vec<ObjectVersion>,
    /// Every bucket that has ever had a version here.
    buckets: BTreeSet<BucketId>,
    /// The objects that are not in the page cache.
    uncached: BTreeSet<ObjectId>,
}

#[derive(Clone)]
pub(crate) struct StoredVersion {
    pub object: Object,
    pub is_synced: bool,
    pub damage: Option<Damage>,
}

impl ObjectStore {
    pub fn insert_initial_object(
        &mut self,
        id: ObjectId,
        bucket: BucketId,
        object: Object,
        is_cached: bool,
    ) {
        self.buckets.insert(bucket);
        self.uncached.extend((!is_cached).then_some(id));
        let stored = StoredVersion { object, is_synced: true, damage: None };
        self.versions.insert(ObjectVersion { object: id, version: Sequence(0) }, stored);
    }

    /// Reads the version that a load of `key` finds into the page cache. Returns its size, and
    /// whether it was there already.
    pub fn cache_version(&mut self, key: ObjectVersion) -> (u64, bool) {
        let newest = self.iter_versions_through(key).next_back();
        let byte_count = get_page_bytes(newest.map_or(0, |stored| stored.object.pages().len()));
        (byte_count, !self.uncached.remove(&key.object))
    }

    /// Returns the size of the pages that `operation` writes because no stored version has them.
    pub fn count_new_bytes(&self, operation: &StoreOperation) -> u64 {
        let StoreOperation::Write(versions) = operation else { return 0 };
        let count_new_pages = |(key, object): &(ObjectVersion, Object)| {
            let stored =
                self.iter_versions_through(ObjectVersion { version: Sequence(u64::MAX), ..*key });
            let pages = object.pages().iter().enumerate();
            let is_new = |(index, page): &(usize, &Page)| {
                let mut others =
                    stored.clone().filter_map(|other| other.object.pages().get(*index));
                !others.any(|other| other.digest() == page.digest())
            };
            pages.filter(is_new).count()
        };
        get_page_bytes(versions.iter().map(count_new_pages).sum())
    }

    fn iter_versions_through(
        &self,
        key: ObjectVersion,
    ) -> impl DoubleEndedIterator<Item = &StoredVersion> + Clone {
        let oldest = ObjectVersion { version: Sequence(0), ..key };
        self.versions.range(oldest..=key).map(|(_, stored)| stored)
    }

    pub fn load_version(&mut self, key: ObjectVersion) -> LoadResult {
        let oldest = ObjectVersion { version: Sequence(0), ..key };
        let Some((&found, stored)) = self.versions.range(oldest..=key).next_back() else {
            return LoadResult::Absent;
        };
        if stored.damage == Some(Damage::Unreadable) {
            self.versions.remove(&found);
            return LoadResult::Damaged;
        }
        LoadResult::Found { version: found.version, object: stored.object.clone() }
    }

    /// Removes the damaged versions, and returns their keys.
    pub fn scrub_versions(&mut self) -> Vec<ObjectVersion> {
        let damaged = self.versions.extract_if(.., |_, stored| stored.damage.is_some());
        damaged.map(|(key, _)| key).collect()
    }

    fn has_version(&self, key: ObjectVersion, digest: Digest) -> bool {
        self.versions.get(&key).is_some_and(|stored| stored.object.digest() == digest)
    }

    pub fn run_operation(&mut self, operation: StoreOperation, bucket_count: u16) -> StoreResult {
        match operation {
            StoreOperation::CheckPresence(entries) => {
                let presence =
                    entries.iter().map(|entry| self.has_version(entry.key(), entry.digest));
                return StoreResult::Presence(presence.collect());
            }
            StoreOperation::Write(versions) => {
                for (key, object) in versions {
                    if !self.has_version(key, object.digest()) {
                        self.unsynced.push(key);
                        self.buckets.insert(get_bucket(key.object, bucket_count));
                        self.versions
                            .insert(key, StoredVersion { object, is_synced: false, damage: None });
                    }
                }
            }
            StoreOperation::Sync => {
                for key in self.unsynced.drain(..) {
                    self.versions.entry(key).and_modify(|stored| stored.is_synced = true);
                }
            }
            StoreOperation::Prune(keys) => {
                for key in keys {
                    let oldest = ObjectVersion { version: Sequence(0), ..key };
                    self.versions.extract_if(oldest..key, |_, _| true).for_each(drop);
                }
            }
            StoreOperation::Release { bucket, .. } if !self.buckets.contains(&bucket) => {}
            StoreOperation::Release { bucket, sequence } => self.versions.retain(|key, _| {
                key.version > sequence || get_bucket(key.object, bucket_count) != bucket
            }),
        }
        StoreResult::Done
    }
}

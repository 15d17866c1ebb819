//! What survives a crash.

use std::collections::{BTreeMap, BTreeSet};

use selex_protocol::worker::{LoadResult, StoreOperation, StoreResult};
use selex_types::{
    Digest, Height, Membership, Object, ObjectId, ObjectVersion, PublicKey, Sequence,
    StableCheckpoint, WorkerId, WorkerInfo, get_bucket,
};

use crate::Damage;

#[derive(Clone)]
pub(crate) struct Disks {
    pub membership: Membership,
    pub checkpoint: Option<StableCheckpoint>,
    /// The final blocks in the agreement log.
    pub block_heights: BTreeSet<Height>,
    pub stores: BTreeMap<WorkerId, ObjectStore>,
    next_worker: WorkerId,
}

impl Disks {
    pub fn new(membership: Membership) -> Self {
        Self {
            membership,
            checkpoint: None,
            block_heights: BTreeSet::new(),
            stores: BTreeMap::new(),
            next_worker: WorkerId(0),
        }
    }

    pub fn get_stable_height(&self) -> Height {
        self.checkpoint.as_ref().map_or(Height(0), |checkpoint| checkpoint.certificate.height)
    }

    /// Adds the empty disk of a new worker.
    pub fn add_store(&mut self, thread_count: u16) -> WorkerId {
        let id = self.next_worker;
        self.next_worker.0 += 1;
        let (key, address) = (PublicKey([id.0 as u8; 32]), format!("worker{id}:1"));
        let info = WorkerInfo { id, key, address, thread_count };
        self.stores.insert(id, ObjectStore { info, versions: BTreeMap::new() });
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
        self.block_heights.clear();
        self.stores.values_mut().for_each(|store| store.versions.clear());
    }
}

/// One worker's disk. A write is durable only after a sync, and a deletion at once.
#[derive(Clone)]
pub(crate) struct ObjectStore {
    pub info: WorkerInfo,
    pub versions: BTreeMap<ObjectVersion, StoredVersion>,
}

#[derive(Clone)]
pub(crate) struct StoredVersion {
    pub object: Object,
    pub is_synced: bool,
    pub damage: Option<Damage>,
}

impl ObjectStore {
    pub fn insert_initial_object(&mut self, id: ObjectId, object: Object) {
        let stored = StoredVersion { object, is_synced: true, damage: None };
        self.versions.insert(ObjectVersion { object: id, version: Sequence(0) }, stored);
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
                        self.versions
                            .insert(key, StoredVersion { object, is_synced: false, damage: None });
                    }
                }
            }
            StoreOperation::Sync => {
                self.versions.values_mut().for_each(|stored| stored.is_synced = true);
            }
            StoreOperation::Prune(keys) => {
                for key in keys {
                    let oldest = ObjectVersion { version: Sequence(0), ..key };
                    self.versions.extract_if(oldest..key, |_, _| true).for_each(drop);
                }
            }
            StoreOperation::Release { bucket, sequence } => self.versions.retain(|key, _| {
                key.version > sequence || get_bucket(key.object, bucket_count) != bucket
            }),
        }
        StoreResult::Done
    }
}

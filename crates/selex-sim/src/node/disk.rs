//! What survives a crash.

use std::collections::{BTreeMap, BTreeSet};

use selex_agreement::state_machine::MemoryFiles;
use selex_protocol::worker::{LoadResult, Presence, StoreOperation, StoreResult, VersionWrite};
use selex_types::{
    AbortVoteState, BucketId, Digest, DiskSpace, Height, Membership, Object, ObjectEntry, ObjectId,
    ObjectPatch, ObjectVersion, Page, PatchPage, Placement, ReplicaId, ReplicaSet, SecretKey,
    Sequence, StableCheckpoint, WorkerAddress, WorkerId, WorkerInfo,
};

use super::history::HistoryDisk;
use crate::Damage;
use crate::resources::get_page_bytes;

#[derive(Clone)]
pub(crate) struct Disks {
    pub membership: Membership,
    pub checkpoint: Option<StableCheckpoint>,
    pub history: HistoryDisk,
    pub abort_votes: AbortVoteState,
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
            abort_votes: AbortVoteState::default(),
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
            selex_types::LogicVersion::INITIAL,
        );
        let (versions, changed_objects, unsynced, buckets, uncached) = Default::default();
        self.stores.insert(
            id,
            ObjectStore {
                info,
                versions,
                changed_objects,
                unsynced,
                buckets,
                uncached,
                space: DiskSpace::Sufficient,
                datasets: Default::default(),
            },
        );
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
        self.abort_votes = AbortVoteState::default();
        self.block_heights.clear();
        self.agreement_log = MemoryFiles::default();
        self.stores.values_mut().for_each(ObjectStore::erase_all);
    }
}

/// One worker's disk. A write is durable only after a sync, and a deletion at once.
#[derive(Clone)]
pub(crate) struct ObjectStore {
    pub info: WorkerInfo,
    pub versions: BTreeMap<ObjectVersion, StoredVersion>,
    /// The objects of which a version was deleted or overwritten since the last durability check.
    pub changed_objects: Vec<ObjectId>,
    /// The versions that were written since the last sync.
    unsynced: Vec<ObjectVersion>,
    /// Every bucket that has ever had a version here.
    buckets: BTreeSet<BucketId>,
    /// The objects that are not in the page cache.
    uncached: BTreeSet<ObjectId>,
    pub space: DiskSpace,
    pub datasets: super::worker::datasets::DatasetDisk,
}

#[derive(Clone)]
pub(crate) struct StoredVersion {
    pub object: Object,
    pub is_synced: bool,
    pub damage: Option<Damage>,
    /// False for an outdated copy: a version that is neither a maintainer's nor has been verified for
    /// a claim. It makes its replica no holder, and its loss is no fault.
    pub is_held: bool,
}

impl StoredVersion {
    pub fn apply_damage(&mut self, damage: Damage) {
        self.damage = Some(damage);
        if damage == Damage::WrongBytes {
            self.object = Object::default();
        }
    }

    fn has_page(&self, index: usize, page: &Page) -> bool {
        self.object.pages().get(index).is_some_and(|own| own.digest() == page.digest())
    }
}

impl ObjectStore {
    pub fn erase_all(&mut self) {
        self.versions.clear();
        self.datasets.versions.clear();
    }

    pub fn insert_initial_object(
        &mut self,
        id: ObjectId,
        bucket: BucketId,
        object: Object,
        is_cached: bool,
        is_held: bool,
    ) {
        self.buckets.insert(bucket);
        self.uncached.extend((!is_cached).then_some(id));
        let stored = StoredVersion { object, is_synced: true, damage: None, is_held };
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
        let count_new_pages = |VersionWrite { key, object, .. }: &VersionWrite| {
            let is_new = |&(index, page): &(usize, &Page)| {
                !self.iter_versions(key.object).any(|other| other.has_page(index, page))
            };
            object.pages().iter().enumerate().filter(is_new).count()
        };
        get_page_bytes(match operation {
            StoreOperation::Write(writes) => writes.iter().map(count_new_pages).sum(),
            StoreOperation::Patch(patches) => patches
                .iter()
                .flat_map(|(_, patch)| patch.pages())
                .filter_map(PatchPage::as_changed)
                .count(),
            _ => 0,
        })
    }

    /// Reads the versions that `operation` verifies into the page cache, and returns the bytes that
    /// were not there.
    pub fn cache_verified_versions(&mut self, operation: &StoreOperation) -> u64 {
        let StoreOperation::Write(writes) = operation else { return 0 };
        let verified = writes.iter().filter(|write| write.verifies_stored_pages);
        let reads = verified.map(|write| self.cache_version(write.key));
        reads.filter(|(_, was_cached)| !was_cached).map(|(byte_count, _)| byte_count).sum()
    }

    pub fn iter_versions(&self, object: ObjectId) -> impl Iterator<Item = &StoredVersion> {
        self.iter_versions_through(ObjectVersion { object, version: Sequence(u64::MAX) })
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
        if stored.damage == Some(Damage::BadSector) {
            return LoadResult::Absent;
        }
        if stored.damage == Some(Damage::Unreadable) {
            self.remove_versions(&[found]);
            return LoadResult::Damaged;
        }
        LoadResult::Found { version: found.version, object: stored.object.clone() }
    }

    /// Removes the damaged versions, and returns their keys.
    pub fn scrub_versions(&mut self) -> Vec<ObjectVersion> {
        let damaged = self.versions.extract_if(.., |_, stored| {
            stored.damage.is_some_and(|damage| damage != Damage::BadSector)
        });
        damaged.map(|(key, _)| key).inspect(|key| self.changed_objects.push(key.object)).collect()
    }

    fn remove_versions(&mut self, keys: &[ObjectVersion]) {
        for key in keys {
            self.versions.remove(key);
            self.changed_objects.push(key.object);
        }
    }

    fn has_version(&self, key: ObjectVersion, digest: Digest) -> bool {
        self.versions.get(&key).is_some_and(|stored| stored.object.digest() == digest)
    }

    fn check_presence(&self, entry: &ObjectEntry) -> Presence {
        if self.has_version(entry.key(), entry.digest) {
            return match self.versions[&entry.key()].damage {
                Some(Damage::BadSector) => Presence::Unreadable,
                _ => Presence::Present,
            };
        }
        let oldest = ObjectVersion { version: Sequence(0), ..entry.key() };
        let base = self.versions.range(oldest..entry.key()).next_back();
        base.map_or(Presence::Absent, |(_, base)| {
            Presence::Outdated(base.object.get_page_digests())
        })
    }

    /// Without verification, the version inherits the damage of one with which it shares a page.
    fn write_version(&mut self, write: VersionWrite, placement: &Placement, replica: ReplicaId) {
        let VersionWrite { key, object, verifies_stored_pages } = write;
        let bucket = placement.get_bucket(key.object);
        if let Some(stored) = self.versions.get_mut(&key).filter(|stored| stored.object == object)
            && !(verifies_stored_pages && stored.damage.is_some())
        {
            stored.is_held |= verifies_stored_pages;
            return;
        }
        let shares_page = |other: &&StoredVersion| {
            object.pages().iter().enumerate().any(|(index, page)| other.has_page(index, page))
        };
        let damage =
            self.iter_versions(key.object).filter(shares_page).find_map(|other| other.damage);
        let damage = damage.filter(|_| !verifies_stored_pages);
        let is_held = verifies_stored_pages
            || placement.get_maintainers(bucket, ReplicaSet::EMPTY).contains(replica);
        self.unsynced.push(key);
        self.buckets.insert(bucket);
        let stored = StoredVersion { object, is_synced: false, damage, is_held };
        if self.versions.insert(key, stored).is_some() {
            self.changed_objects.push(key.object);
        }
    }

    /// `replica` is the one that has this store.
    pub fn run_operation(
        &mut self,
        operation: StoreOperation,
        placement: &Placement,
        replica: ReplicaId,
    ) -> StoreResult {
        match operation {
            StoreOperation::CheckPresence(entries) => {
                return StoreResult::Presence(
                    entries.iter().map(|entry| self.check_presence(entry)).collect(),
                );
            }
            StoreOperation::Write(writes) => {
                writes.into_iter().for_each(|write| self.write_version(write, placement, replica));
            }
            StoreOperation::Patch(patches) => {
                let write_patch = |(key, patch): (ObjectVersion, ObjectPatch)| {
                    let object = self
                        .iter_versions(key.object)
                        .find_map(|base| patch.apply_to(&base.object));
                    let write = object.map(|object| VersionWrite {
                        key,
                        object,
                        verifies_stored_pages: false,
                    });
                    write.map(|write| self.write_version(write, placement, replica)).is_some()
                };
                return StoreResult::Patched(patches.into_iter().map(write_patch).collect());
            }
            StoreOperation::Sync => {
                for key in self.unsynced.drain(..) {
                    self.versions.entry(key).and_modify(|stored| stored.is_synced = true);
                }
            }
            StoreOperation::Prune(sequence) => {
                let pairs = self.versions.keys().zip(self.versions.keys().skip(1));
                let superseded = pairs.filter(|(older, newer)| {
                    older.object == newer.object && newer.version <= sequence
                });
                let keys: Vec<_> = superseded.map(|(older, _)| *older).collect();
                self.remove_versions(&keys);
            }
            StoreOperation::Release { bucket, .. } if !self.buckets.contains(&bucket) => {}
            StoreOperation::Release { bucket, sequence } => {
                let is_released = |key: &ObjectVersion| {
                    key.version <= sequence && placement.get_bucket(key.object) == bucket
                };
                let keys: Vec<_> = self.versions.keys().copied().filter(is_released).collect();
                self.remove_versions(&keys);
            }
        }
        StoreResult::Done(self.space)
    }
}

//! This replica's live workers, and which of them owns each bucket.

use std::collections::BTreeMap;

use selex_types::{
    Activity, ActivityHistograms, BucketId, DurationHistogram, Placement, ReplicaId,
    SupportedVersions, WorkerCounters, WorkerId, WorkerInfo, find_bucket_owner,
};

struct Worker {
    info: WorkerInfo,
    counters: WorkerCounters,
    is_reachable: bool,
    versions: Option<SupportedVersions>,
}

#[derive(Default)]
pub(crate) struct Workers {
    workers: BTreeMap<WorkerId, Worker>,
    /// Empty until buckets are assigned, and while there are no workers.
    owners: Vec<WorkerId>,
    departed_counters: WorkerCounters,
    pub activities: ActivityHistograms,
}

impl Workers {
    pub fn len(&self) -> usize {
        self.workers.len()
    }

    pub fn contains(&self, worker: WorkerId) -> bool {
        self.workers.contains_key(&worker)
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = WorkerId> + '_ {
        self.workers.keys().copied()
    }

    pub fn get_info(&self, worker: WorkerId) -> Option<&WorkerInfo> {
        Some(&self.workers.get(&worker)?.info)
    }

    pub fn iter_infos(&self) -> impl Iterator<Item = &WorkerInfo> {
        self.workers.values().map(|worker| &worker.info)
    }

    /// Iterates over the workers that take tasks.
    pub fn iter_active_infos(&self) -> impl Iterator<Item = &WorkerInfo> {
        self.iter_infos().filter(|info| !info.is_draining)
    }

    /// Returns whether that changes anything. The last active worker does not drain.
    pub fn set_draining(&mut self, worker: WorkerId, is_draining: bool) -> bool {
        let has_successor = self.iter_active_infos().any(|info| info.id != worker);
        let worker = self.workers.get_mut(&worker).filter(|_| has_successor || !is_draining);
        worker.is_some_and(|worker| {
            std::mem::replace(&mut worker.info.is_draining, is_draining) != is_draining
        })
    }

    pub fn list_infos(&self) -> Vec<WorkerInfo> {
        self.iter_infos().cloned().collect()
    }

    pub fn count_threads(&self) -> u64 {
        self.workers.values().map(|worker| u64::from(worker.info.thread_count)).sum()
    }

    pub fn insert(&mut self, info: WorkerInfo) {
        let counters = WorkerCounters::default();
        self.workers.insert(info.id, Worker { info, counters, is_reachable: true, versions: None });
    }

    pub fn remove(&mut self, worker: WorkerId) {
        if let Some(departed) = self.workers.remove(&worker) {
            self.departed_counters += departed.counters;
        }
    }

    pub fn has_owners(&self) -> bool {
        !self.owners.is_empty()
    }

    pub fn get_owner(&self, bucket: BucketId) -> Option<WorkerId> {
        self.owners.get(bucket.index()).copied()
    }

    /// Assigns the buckets to the live workers, and returns those whose owner changed.
    pub fn assign_buckets(&mut self, replica: ReplicaId, placement: &Placement) -> Vec<BucketId> {
        let infos = self.list_infos();
        let owners = placement
            .iter_buckets()
            .filter_map(|bucket| find_bucket_owner(replica, bucket, &infos));
        let previous = std::mem::replace(&mut self.owners, owners.collect());
        let has_moved =
            |bucket: &BucketId| previous.get(bucket.index()) != self.owners.get(bucket.index());
        placement.iter_buckets().filter(has_moved).collect()
    }

    pub fn set_counters(&mut self, worker: WorkerId, counters: WorkerCounters) {
        self.workers.entry(worker).and_modify(|worker| worker.counters = counters);
    }

    pub fn set_reachable(&mut self, worker: WorkerId, is_reachable: bool) {
        self.workers.entry(worker).and_modify(|worker| worker.is_reachable = is_reachable);
    }

    pub fn set_versions(&mut self, worker: WorkerId, versions: SupportedVersions) {
        self.workers.entry(worker).and_modify(|worker| worker.versions = Some(versions));
    }

    /// Returns `None` until the worker is connected and has reported them.
    pub fn get_versions(&self, worker: WorkerId) -> Option<SupportedVersions> {
        self.workers.get(&worker)?.versions
    }

    /// Returns the workers whose copies other replicas may be unable to fetch.
    pub fn list_unreachable(&self) -> Vec<WorkerId> {
        let unreachable = self.workers.values().filter(|worker| !worker.is_reachable);
        unreachable.map(|worker| worker.info.id).collect()
    }

    pub fn add_step_durations(&mut self, durations: &DurationHistogram) {
        self.activities.add_durations(Activity::WorkerStep, durations);
    }

    pub fn sum_counters(&self) -> WorkerCounters {
        let mut sum = self.departed_counters;
        self.workers.values().for_each(|worker| sum += worker.counters);
        sum
    }
}

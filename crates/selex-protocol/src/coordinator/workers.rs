//! This replica's live workers: which owns each bucket, and which gets a task.

use std::collections::BTreeMap;

use selex_types::{BucketId, Placement, WorkerCounters, WorkerId, WorkerInfo, find_bucket_owner};

/// A task leaves its bucket's owner when that has this much more work pending per thread than the
/// least loaded worker. Slower machines thus shed work without moving data on disk. Pending work
/// includes tasks in transit, and a spill costs a whole fetch, so lower values add network load.
const READ_SPILL_THRESHOLD_US: u64 = 23_000;
const WRITE_SPILL_THRESHOLD_US: u64 = 28_000;

struct Worker {
    info: WorkerInfo,
    pending_cost_us: u64,
    counters: WorkerCounters,
}

impl Worker {
    fn get_wait_us(&self) -> u64 {
        self.pending_cost_us / u64::from(self.info.thread_count.max(1))
    }
}

#[derive(Default)]
pub(super) struct Workers {
    workers: BTreeMap<WorkerId, Worker>,
    /// Empty until buckets are assigned, and while there are no workers.
    owners: Vec<WorkerId>,
    departed_counters: WorkerCounters,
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

    pub fn list_infos(&self) -> Vec<WorkerInfo> {
        self.workers.values().map(|worker| worker.info.clone()).collect()
    }

    pub fn count_threads(&self) -> u64 {
        self.workers.values().map(|worker| u64::from(worker.info.thread_count)).sum()
    }

    pub fn insert(&mut self, info: WorkerInfo) {
        let counters = WorkerCounters::default();
        self.workers.insert(info.id, Worker { info, pending_cost_us: 0, counters });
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
    pub fn assign_buckets(&mut self, placement: &Placement) -> Vec<BucketId> {
        let infos = self.list_infos();
        let owners =
            placement.iter_buckets().filter_map(|bucket| find_bucket_owner(bucket, &infos));
        let previous = std::mem::replace(&mut self.owners, owners.collect());
        let has_moved =
            |bucket: &BucketId| previous.get(bucket.index()) != self.owners.get(bucket.index());
        placement.iter_buckets().filter(has_moved).collect()
    }

    pub fn choose_worker(&self, bucket: BucketId, is_write: bool) -> Option<WorkerId> {
        let owner = self.workers.get(&self.get_owner(bucket)?)?;
        let threshold_us =
            if is_write { WRITE_SPILL_THRESHOLD_US } else { READ_SPILL_THRESHOLD_US };
        if owner.get_wait_us() <= threshold_us {
            return Some(owner.info.id);
        }
        let idlest = self.workers.values().min_by_key(|worker| worker.get_wait_us())?;
        let is_overloaded = owner.get_wait_us() > idlest.get_wait_us() + threshold_us;
        Some(if is_overloaded { idlest.info.id } else { owner.info.id })
    }

    pub fn add_load(&mut self, worker: WorkerId, cost_us: u64) {
        self.workers.entry(worker).and_modify(|worker| worker.pending_cost_us += cost_us);
    }

    pub fn remove_load(&mut self, worker: WorkerId, cost_us: u64) {
        self.workers.entry(worker).and_modify(|worker| worker.pending_cost_us -= cost_us);
    }

    pub fn set_counters(&mut self, worker: WorkerId, counters: WorkerCounters) {
        self.workers.entry(worker).and_modify(|worker| worker.counters = counters);
    }

    pub fn sum_counters(&self) -> WorkerCounters {
        let mut sum = self.departed_counters;
        self.workers.values().for_each(|worker| sum += worker.counters);
        sum
    }
}

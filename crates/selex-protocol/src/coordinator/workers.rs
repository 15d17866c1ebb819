//! This replica's live workers, which of them take tasks, and which owns each bucket.

use std::collections::BTreeMap;

use selex_types::{
    Activity, ActivityHistograms, BucketId, DurationHistogram, LocalTime, Placement, ReplicaId,
    SupportedVersions, WorkerCounters, WorkerId, WorkerInfo, find_bucket_owner,
};

struct Worker {
    info: WorkerInfo,
    counters: WorkerCounters,
    is_reachable: bool,
    versions: Option<SupportedVersions>,
    /// It has reported every version of a dataset that a task may read.
    has_datasets: bool,
}

#[derive(Default)]
pub(crate) struct Workers {
    workers: BTreeMap<WorkerId, Worker>,
    /// Empty until buckets are assigned, and while there are no workers.
    owners: Vec<WorkerId>,
    departed_counters: WorkerCounters,
    /// Each start or end of a drain that the worker has not confirmed, with the versions of its build.
    /// It overrides the worker's value on its next link. A worker of release 0.5 confirms none.
    unconfirmed_drains: BTreeMap<WorkerId, (bool, Option<SupportedVersions>)>,
    /// When a worker that was not draining last left.
    pub successor_left_at: LocalTime,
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

    /// Iterates over the workers that take tasks: those that have the datasets, and of them, those
    /// that are not draining. A condition that no worker meets is dropped.
    pub fn iter_active_infos(&self) -> impl Iterator<Item = &WorkerInfo> + Clone {
        let get_rank = |worker: &Worker| (worker.has_datasets, !worker.info.is_draining);
        let max_rank = self.workers.values().map(get_rank).max();
        let active = self.workers.values().filter(move |worker| Some(get_rank(worker)) == max_rank);
        active.map(|worker| &worker.info)
    }

    /// Returns the owner of `bucket`, or if that takes no tasks, the active worker that replaces it.
    pub fn find_executor(&self, bucket: BucketId) -> Option<&WorkerInfo> {
        let owner = self.workers.get(&self.get_owner(bucket)?)?;
        if owner.has_datasets && !owner.info.is_draining {
            return Some(&owner.info);
        }
        let mut active = self.iter_active_infos();
        let index = bucket.index() % active.clone().count();
        active.clone().find(|info| info.id == owner.info.id).or_else(|| active.nth(index))
    }

    /// Iterates over the workers that are not draining.
    pub fn iter_successors(&self) -> impl Iterator<Item = WorkerId> + '_ {
        self.iter_infos().filter(|info| !info.is_draining).map(|info| info.id)
    }

    /// Returns whether that changes anything. A drain starts only if there is a successor.
    pub fn set_draining(&mut self, worker: WorkerId, is_draining: bool) -> bool {
        let has_successor = self.iter_successors().any(|successor| successor != worker);
        let entry = self.workers.get_mut(&worker).filter(|_| has_successor || !is_draining);
        let Some(entry) = entry.filter(|entry| entry.info.is_draining != is_draining) else {
            return false;
        };
        entry.info.is_draining = is_draining;
        self.unconfirmed_drains.insert(worker, (is_draining, entry.versions));
        true
    }

    /// Records that the process of `worker` keeps the value `is_draining`.
    pub fn confirm_drain(&mut self, worker: WorkerId, is_draining: bool) {
        if self.unconfirmed_drains.get(&worker).is_some_and(|&(sent, _)| sent == is_draining) {
            self.unconfirmed_drains.remove(&worker);
        }
    }

    /// Returns whether `worker` has changed its build, and so restarted, since an unconfirmed drain.
    pub fn has_drain_of_another_build(&self, worker: WorkerId) -> bool {
        matches!(self.unconfirmed_drains.get(&worker),
            Some(&(true, Some(versions))) if self.get_versions(worker) != Some(versions))
    }

    pub fn list_infos(&self) -> Vec<WorkerInfo> {
        self.iter_infos().cloned().collect()
    }

    pub fn count_threads(&self) -> u64 {
        self.workers.values().map(|worker| u64::from(worker.info.thread_count)).sum()
    }

    pub fn insert(&mut self, mut info: WorkerInfo) {
        self.confirm_drain(info.id, info.is_draining);
        if let Some(&(is_draining, _)) = self.unconfirmed_drains.get(&info.id) {
            info.is_draining = is_draining;
        }
        let counters = WorkerCounters::default();
        let worker =
            Worker { info, counters, is_reachable: true, versions: None, has_datasets: true };
        self.workers.insert(worker.info.id, worker);
    }

    pub fn remove(&mut self, worker: WorkerId, now: LocalTime) {
        if let Some(departed) = self.workers.remove(&worker) {
            self.departed_counters += departed.counters;
            if !departed.info.is_draining {
                self.successor_left_at = now;
            }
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

    /// Leaves all buckets without an owner, and returns those that had one.
    pub fn unassign_buckets(&mut self) -> Vec<BucketId> {
        (0..std::mem::take(&mut self.owners).len() as u16).map(BucketId).collect()
    }

    /// Returns whether that changes anything.
    pub fn set_has_datasets(&mut self, worker: WorkerId, has_datasets: bool) -> bool {
        self.workers.get_mut(&worker).is_some_and(|worker| {
            std::mem::replace(&mut worker.has_datasets, has_datasets) != has_datasets
        })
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::testing::create_context;

    const WORKER: WorkerId = WorkerId(0);

    /// Returns whether the worker drains on a new link, on which it has sent `is_draining`.
    fn reconnect_worker(workers: &mut Workers, is_draining: bool) -> bool {
        let info = WorkerInfo { is_draining, ..workers.get_info(WORKER).unwrap().clone() };
        workers.remove(WORKER, LocalTime::default());
        workers.insert(info);
        workers.get_info(WORKER).unwrap().is_draining
    }

    #[test]
    fn only_an_unconfirmed_change_overrides_the_drain_of_a_reconnecting_worker() {
        let mut workers = create_context(2).workers;
        for is_draining in [true, false] {
            assert!(workers.set_draining(WORKER, is_draining));
            assert_eq!(reconnect_worker(&mut workers, !is_draining), is_draining);
        }
        assert!(workers.set_draining(WORKER, true));
        workers.confirm_drain(WORKER, true);
        assert!(!reconnect_worker(&mut workers, false));
    }

    #[test]
    fn unconfirmed_drain_ends_with_the_build_of_its_worker() {
        let mut workers = create_context(2).workers;
        let older = SupportedVersions { max_revision: 4, ..SupportedVersions::BUILD };
        workers.set_versions(WORKER, older);
        assert!(workers.set_draining(WORKER, true));
        for (versions, expected) in [(older, false), (SupportedVersions::BUILD, true)] {
            assert!(reconnect_worker(&mut workers, false));
            workers.set_versions(WORKER, versions);
            assert_eq!(workers.has_drain_of_another_build(WORKER), expected);
        }
    }
}

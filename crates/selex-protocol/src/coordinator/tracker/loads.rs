//! Chooses the worker for a task.

use std::collections::BTreeMap;

use selex_types::{BucketId, WorkerId, WorkerInfo};

use crate::coordinator::workers::Workers;

/// A task leaves its bucket's owner when that has this much more work pending per thread than the
/// least loaded worker. Slower machines thus shed work without moving data on disk. Pending work
/// includes tasks in transit, and a spill costs a whole fetch, so lower values add network load.
const READ_SPILL_THRESHOLD_US: u64 = 23_000;
const WRITE_SPILL_THRESHOLD_US: u64 = 28_000;

/// The cost of each worker's unfinished tasks.
#[derive(Default)]
pub(super) struct WorkerLoads(BTreeMap<WorkerId, u64>);

impl WorkerLoads {
    pub fn choose_worker(
        &self,
        workers: &Workers,
        bucket: BucketId,
        is_write: bool,
    ) -> Option<WorkerId> {
        let owner = workers.get_info(workers.get_owner(bucket)?)?;
        let threshold_us =
            if is_write { WRITE_SPILL_THRESHOLD_US } else { READ_SPILL_THRESHOLD_US };
        if self.get_wait_us(owner) <= threshold_us {
            return Some(owner.id);
        }
        let idlest = workers.iter_infos().min_by_key(|worker| self.get_wait_us(worker))?;
        let is_overloaded = self.get_wait_us(owner) > self.get_wait_us(idlest) + threshold_us;
        Some(if is_overloaded { idlest.id } else { owner.id })
    }

    pub fn add_load(&mut self, worker: WorkerId, cost_us: u64) {
        *self.0.entry(worker).or_default() += cost_us;
    }

    pub fn remove_load(&mut self, worker: WorkerId, cost_us: u64) {
        *self.0.entry(worker).or_default() -= cost_us;
    }

    fn get_wait_us(&self, worker: &WorkerInfo) -> u64 {
        self.0.get(&worker.id).unwrap_or(&0) / u64::from(worker.thread_count.max(1))
    }
}

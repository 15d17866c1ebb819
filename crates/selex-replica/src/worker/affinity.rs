//! Pins a `SCHED_IDLE` execution thread to a core of its own while its executions are long.
//!
//! The kernel counts a core that runs such a thread as free, so without pinning it wakes a second
//! one there while another core idles. With short executions the protocol threads are busy instead,
//! and a pinned thread would hold its execution for as long as one of them occupies its core.

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const MIN_PINNED_COST_US: u64 = 500;
/// The number of executions that the mean cost follows.
const AVERAGED_COUNT: u64 = 256;

pub struct Affinity {
    all_cores: CpuSet,
    own_core: CpuSet,
    /// `AVERAGED_COUNT` times the mean cost.
    scaled_cost_us: u64,
    is_pinned: bool,
}

impl Affinity {
    /// Returns `None` unless the calling thread may use exactly `thread_count` cores.
    pub fn new(thread_index: usize, thread_count: usize) -> std::io::Result<Option<Self>> {
        let all_cores = sched_getaffinity(None)?;
        let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| all_cores.is_set(core)).collect();
        Ok((cores.len() == thread_count).then(|| {
            let mut own_core = CpuSet::new();
            own_core.set(cores[thread_index]);
            Self { all_cores, own_core, scaled_cost_us: 0, is_pinned: false }
        }))
    }

    /// Pins or unpins the calling thread, which is about to run an execution of `cost_us`.
    pub fn record_cost(&mut self, cost_us: u32) {
        self.scaled_cost_us -= self.scaled_cost_us / AVERAGED_COUNT;
        self.scaled_cost_us += u64::from(cost_us);
        let is_pinned = self.scaled_cost_us >= MIN_PINNED_COST_US * AVERAGED_COUNT;
        if std::mem::replace(&mut self.is_pinned, is_pinned) != is_pinned {
            let cores = if is_pinned { &self.own_core } else { &self.all_cores };
            if let Err(error) = sched_setaffinity(None, cores) {
                tracing::warn!(%error, "cannot set the cores of an execution thread");
            }
        }
    }
}

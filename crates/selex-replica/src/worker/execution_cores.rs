//! Which execution threads are idle, so that protocol threads and executions avoid each other's cores.
//!
//! A virtual machine's scheduler wakes a protocol thread on its previous core beside idle ones, where it
//! preempts an execution for each message. A request waits for the slowest of its executors, so one such
//! core delays it (journal/light-load-latency.md).

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use rustix::thread::sched_getcpu;

use crate::threads::{pin_thread_to_core, pin_thread_to_cores};

/// Those of the embedded worker, if its execution threads are pinned.
static EMBEDDED_CORES: OnceLock<Arc<ExecutionCores>> = OnceLock::new();

pub(super) struct ExecutionCores {
    /// The core of each thread, in ascending order. Empty if they are not pinned.
    pub cores: Vec<usize>,
    /// One per thread.
    pub is_parked: Vec<AtomicBool>,
    coordinator_core: AtomicUsize,
}

impl ExecutionCores {
    pub fn new(cores: Vec<usize>, thread_count: usize) -> Arc<Self> {
        let is_parked = (0..thread_count).map(|_| AtomicBool::new(false)).collect();
        Arc::new(Self { cores, is_parked, coordinator_core: AtomicUsize::new(usize::MAX) })
    }

    /// Makes [`record_coordinator_core`] and [`leave_busy_core`] effective, if the threads are pinned.
    pub fn share_with_coordinator(self: &Arc<Self>) {
        if !self.cores.is_empty() {
            EMBEDDED_CORES.get_or_init(|| self.clone());
        }
    }

    /// Marks each parked thread as running when it yields its index. The thread on the coordinator's core
    /// is the last choice, after that on `own_core`.
    pub fn take_parked_threads(&self, own_core: usize) -> impl Iterator<Item = usize> {
        let first = self.cores.partition_point(|&core| core <= own_core);
        let last = self.cores.binary_search(&self.coordinator_core.load(Relaxed)).ok();
        let indexes = (first..self.is_parked.len()).chain(0..first);
        let indexes = indexes.filter(move |&index| Some(index) != last).chain(last);
        indexes.filter(|&index| self.is_parked[index].swap(false, SeqCst))
    }

    /// Returns the core of a parked thread, if an execution runs on `own_core`.
    fn find_idle_core(&self, own_core: usize) -> Option<usize> {
        let is_idle = |index: usize| self.is_parked[index].load(Relaxed);
        self.cores.binary_search(&own_core).ok().filter(|&index| !is_idle(index))?;
        Some(self.cores[(0..self.cores.len()).find(|&index| is_idle(index))?])
    }
}

/// The coordinator calls it before it sends tasks.
pub(crate) fn record_coordinator_core() {
    if let Some(cores) = EMBEDDED_CORES.get() {
        cores.coordinator_core.store(sched_getcpu(), Relaxed);
    }
}

/// Moves the calling protocol thread to an idle core if it shares its own with an execution. It stays
/// unpinned. Call it when the thread has no more work, so that the move delays no message.
pub(crate) fn leave_busy_core() {
    if let Some(cores) = EMBEDDED_CORES.get()
        && let Some(core) = cores.find_idle_core(sched_getcpu())
    {
        pin_thread_to_core(core);
        pin_thread_to_cores(&cores.cores);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_parked_threads(cores: Vec<usize>) -> Arc<ExecutionCores> {
        let cores = ExecutionCores::new(cores, 3);
        cores.is_parked.iter().for_each(|is_parked| is_parked.store(true, SeqCst));
        cores
    }

    #[test]
    fn thread_on_the_core_of_the_coordinator_is_woken_last() {
        let cores = create_parked_threads(vec![3, 4, 5]);
        cores.coordinator_core.store(5, Relaxed);
        assert_eq!(Vec::from_iter(cores.take_parked_threads(4)), [0, 1, 2]);
        assert_eq!(cores.take_parked_threads(4).next(), None);
        let unpinned = create_parked_threads(Vec::new());
        assert_eq!(Vec::from_iter(unpinned.take_parked_threads(4)), [0, 1, 2]);
    }

    #[test]
    fn protocol_thread_moves_only_from_a_busy_core_to_an_idle_one() {
        let cores = create_parked_threads(vec![3, 4, 5]);
        let mut targets = vec![cores.find_idle_core(3)];
        targets.extend(cores.take_parked_threads(5).map(|_| cores.find_idle_core(3)));
        assert_eq!(targets, [None, Some(4), Some(5), None]);
    }
}

//! The division of this machine's cores between the replicas and the load generator.

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CoreAssignment {
    /// The cores of each replica. Empty if nothing is pinned.
    pub replicas: Vec<Vec<usize>>,
    /// Empty if nothing is pinned.
    pub generator: Vec<usize>,
    /// The cores of all replicas together, which determine the roofline.
    pub replica_core_count: usize,
}

impl CoreAssignment {
    /// Gives each replica an equal share of `cores`, and the generator the rest: at least one.
    /// With too few cores for that, nothing is pinned.
    pub fn divide_cores(cores: &[usize], replica_count: usize) -> Self {
        let share = cores.len().saturating_sub(1) / replica_count;
        if share == 0 {
            return Self::create_unpinned(cores.len());
        }
        let (replica_cores, generator) = cores.split_at(share * replica_count);
        Self {
            replicas: replica_cores.chunks(share).map(<[usize]>::to_vec).collect(),
            generator: generator.to_vec(),
            replica_core_count: replica_cores.len(),
        }
    }

    fn create_unpinned(replica_core_count: usize) -> Self {
        Self { replicas: Vec::new(), generator: Vec::new(), replica_core_count }
    }

    pub fn into_unpinned(self) -> Self {
        Self::create_unpinned(self.replica_core_count)
    }

    pub fn is_pinned(&self) -> bool {
        !self.replicas.is_empty()
    }
}

/// Lists the cores that this process may use, but no more than its CPU quota allows.
pub fn list_cores() -> std::io::Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    let cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
    Ok(cores.take(std::thread::available_parallelism()?.get()).collect())
}

/// Restricts the calling thread, and those that it starts later, to `cores` unless that is empty.
pub fn pin_thread(cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    if !cores.is_empty()
        && let Err(error) = sched_setaffinity(None, &set)
    {
        tracing::warn!("cannot pin a thread to cores {cores:?}: {error}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn divide_among_ten_replicas(core_count: usize) -> CoreAssignment {
        CoreAssignment::divide_cores(&Vec::from_iter(0..core_count), 10)
    }

    #[test]
    fn generator_gets_the_remaining_cores() {
        let assignment = divide_among_ten_replicas(32);
        assert_eq!(assignment.replicas[9], [27, 28, 29]);
        assert_eq!((assignment.generator, assignment.replica_core_count), (vec![30, 31], 30));
        assert_eq!(divide_among_ten_replicas(30).generator.len(), 10);
    }

    #[test]
    fn nothing_is_pinned_on_too_few_cores() {
        assert_eq!(divide_among_ten_replicas(10), CoreAssignment::create_unpinned(10));
    }
}

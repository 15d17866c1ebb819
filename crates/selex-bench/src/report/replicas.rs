//! The work and resource use of each replica over a whole run.

use std::collections::BTreeMap;

use selex_types::ReplicaId;
use serde::Serialize;

use super::WHOLE_RUN;
use super::counters::CounterTotals;
use crate::recording::{Recording, convert_to_s};

#[derive(Clone, Debug, Serialize)]
pub struct ReplicaReport {
    pub replica: ReplicaId,
    /// The CPU time of the replica's processes.
    pub cpu_s: f64,
    /// The part of `cpu_s` that `Service::execute` took.
    pub execution_cpu_s: f64,
    pub cpu_s_by_thread: BTreeMap<String, f64>,
    pub rss_bytes_max: u64,
    pub counters: CounterTotals,
}

impl ReplicaReport {
    pub(super) fn compute_all(recording: &Recording, replica_count: usize) -> Vec<Self> {
        (0..replica_count as u8).map(|index| Self::compute(recording, ReplicaId(index))).collect()
    }

    fn compute(recording: &Recording, replica: ReplicaId) -> Self {
        let samples = recording.resources.iter().filter(|sample| sample.replica == replica);
        let mut cpu_us_by_thread = BTreeMap::<&String, u64>::new();
        for (name, cpu_us) in samples.clone().flat_map(|sample| &sample.cpu_us_by_thread) {
            *cpu_us_by_thread.entry(name).or_default() += cpu_us;
        }
        let counters = CounterTotals::compute(&recording.statuses, WHOLE_RUN, Some(replica));
        Self {
            replica,
            cpu_s: convert_to_s(cpu_us_by_thread.values().sum()),
            execution_cpu_s: convert_to_s(counters.get_total("execution_cpu_us")),
            cpu_s_by_thread: BTreeMap::from_iter(
                cpu_us_by_thread.into_iter().map(|(name, us)| (name.clone(), convert_to_s(us))),
            ),
            rss_bytes_max: samples.map(|sample| sample.rss_bytes).max().unwrap_or(0),
            counters,
        }
    }
}

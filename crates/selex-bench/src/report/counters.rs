//! Totals of the replicas' counters, which restart from zero with their process.

use std::collections::BTreeMap;

use selex_types::{ReplicaId, ReplicaStatus};
use serde::Serialize;

use crate::recording::{Interval, StatusSample};

/// The growth of each counter. The names of workers' counters start with `worker_`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct CounterTotals(BTreeMap<String, u64>);

impl CounterTotals {
    /// Sums the growth that the samples within `interval` show over their predecessors, on
    /// `replica` or else on all replicas.
    pub fn compute(
        samples: &[StatusSample],
        interval: Interval,
        replica: Option<ReplicaId>,
    ) -> Self {
        let mut totals = BTreeMap::<(&str, &str), u64>::new();
        let mut previous_statuses = BTreeMap::new();
        for StatusSample { time_us, status } in samples {
            let Some(previous) = previous_statuses.insert(status.replica, status) else { continue };
            if !interval.contains(*time_us) || replica.is_some_and(|id| id != status.replica) {
                continue;
            }
            let has_restarted = previous.started_at != status.started_at;
            for ((name, value), (_, earlier)) in iter_counters(status).zip(iter_counters(previous))
            {
                let growth = if has_restarted { value } else { value.saturating_sub(earlier) };
                *totals.entry(name).or_default() += growth;
            }
        }
        Self(
            totals
                .into_iter()
                .map(|((prefix, name), total)| (format!("{prefix}{name}"), total))
                .collect(),
        )
    }

    pub fn get_total(&self, name: &str) -> u64 {
        debug_assert!(self.0.is_empty() || self.0.contains_key(name), "{name} is not a counter");
        self.0.get(name).copied().unwrap_or(0)
    }

    /// Returns the total of a counter that both coordinators and workers have.
    pub fn get_combined_total(&self, name: &str) -> u64 {
        self.get_total(name) + self.get_total(&format!("worker_{name}"))
    }
}

fn iter_counters(
    status: &ReplicaStatus,
) -> impl Iterator<Item = ((&'static str, &'static str), u64)> {
    let groups = [
        ("", status.counters.list_counters()),
        ("worker_", status.worker_counters.list_counters()),
    ];
    groups.into_iter().flat_map(|(prefix, counters)| {
        counters.into_iter().map(move |(name, _, value)| ((prefix, name), value))
    })
}

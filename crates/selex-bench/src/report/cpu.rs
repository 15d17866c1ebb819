//! The CPU time per request during a phase.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{Display, Formatter};

use serde::Serialize;

use crate::recording::{Interval, Recording};

/// Microseconds per accepted request. Those of replicas are the mean of all that were sampled.
#[derive(Clone, Debug, Default, Serialize)]
pub struct CpuReport {
    /// It includes an embedded worker.
    pub coordinator: f64,
    /// All separate workers of one replica.
    pub workers: f64,
    /// All load generators.
    pub generator: f64,
    /// The sum of `coordinator` and `workers`, by thread name.
    pub by_thread: BTreeMap<String, f64>,
}

impl CpuReport {
    /// A sample counts with the share of its period that lies in `phase`.
    pub(super) fn compute(recording: &Recording, phase: Interval, accepted_count: u64) -> Self {
        let mut report = Self::default();
        if accepted_count == 0 {
            return report;
        }
        let get_weight = |time_us: u64, period_us: u64| {
            let start_us = time_us.saturating_sub(period_us).max(phase.start_us);
            let overlap_us = time_us.min(phase.end_us).saturating_sub(start_us);
            overlap_us as f64 / period_us.max(1) as f64 / accepted_count as f64
        };
        let replicas = BTreeSet::from_iter(recording.resources.iter().map(|sample| sample.replica));
        for sample in &recording.resources {
            let weight = get_weight(sample.time_us, sample.period_us) / replicas.len() as f64;
            if weight > 0.0 {
                report.coordinator += weight * sample.coordinator_cpu_us as f64;
                report.workers += weight * sample.worker_cpu_us as f64;
                for (name, &cpu_us) in &sample.cpu_us_by_thread {
                    *report.by_thread.entry(name.clone()).or_default() += weight * cpu_us as f64;
                }
            }
        }
        for sample in &recording.generator_samples {
            report.generator += get_weight(sample.time_us, sample.period_us) * sample.cpu_us as f64;
        }
        report
    }
}

impl Display for CpuReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> std::fmt::Result {
        let Self { coordinator, workers, generator, .. } = self;
        write!(
            formatter,
            "coordinator {coordinator:.1}, workers {workers:.1}, generator {generator:.1}"
        )
    }
}

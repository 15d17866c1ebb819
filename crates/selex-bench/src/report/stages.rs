//! Where requests spend their time, from the replicas' histograms.

use std::collections::BTreeMap;
use std::fmt::{Display, Formatter};

use selex_types::StageHistograms;
use serde::{Serialize, Serializer};

use crate::recording::{Interval, StatusSample};

/// The p50 and the p99 of each stage in milliseconds, in the order in which a request passes them.
#[derive(Clone, Debug, Default)]
pub struct StageReport(Vec<(&'static str, [f64; 2])>);

impl StageReport {
    /// Covers the growth that the samples within `interval` show over their predecessors.
    pub(super) fn compute(samples: &[StatusSample], interval: Interval) -> Self {
        let (mut total, empty) = (StageHistograms::default(), StageHistograms::default());
        let mut previous_statuses = BTreeMap::new();
        for StatusSample { time_us, status } in samples {
            let previous = previous_statuses.insert(status.replica, status);
            let Some(previous) = previous.filter(|_| interval.contains(*time_us)) else { continue };
            let has_restarted = previous.started_at != status.started_at;
            total.add_growth(&status.stages, if has_restarted { &empty } else { &previous.stages });
        }
        Self(Vec::from_iter(total.iter().map(|(name, histogram)| {
            (
                name,
                [0.5, 0.99]
                    .map(|fraction| histogram.estimate_quantile(fraction).as_micros() as f64 / 1e3),
            )
        })))
    }
}

impl Serialize for StageReport {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().copied())
    }
}

impl Display for StageReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> std::fmt::Result {
        let stages = self.0.iter().map(|(name, [p50, p99])| format!("{name} {p50:.1}/{p99:.1}"));
        write!(formatter, "p50/p99 ms: {}", Vec::from_iter(stages).join(", "))
    }
}

//! Quantiles of the replicas' histograms: the stages of requests, and the activities of threads.

use std::collections::BTreeMap;
use std::fmt::{Display, Formatter};

use selex_types::{DurationHistogram, ReplicaStatus};
use serde::{Serialize, Serializer};

use crate::recording::{Interval, StatusSample};

/// `N` quantiles of each histogram, in milliseconds.
#[derive(Clone, Debug, Default)]
pub struct QuantileReport<const N: usize>(Vec<(&'static str, [f64; N])>);

/// The p50 and the p99 of each stage, in the order in which a request passes them.
pub type StageReport = QuantileReport<2>;
/// The p50, the p99 and the maximum of each activity. The maximum is its bucket's upper bound.
pub type ActivityReport = QuantileReport<3>;

impl StageReport {
    pub(super) fn compute(samples: &[StatusSample], interval: Interval) -> Self {
        Self::compute_quantiles(samples, interval, [0.5, 0.99], |status| status.stages.to_vec())
    }
}

impl ActivityReport {
    pub(super) fn compute(samples: &[StatusSample], interval: Interval) -> Self {
        Self::compute_quantiles(samples, interval, [0.5, 0.99, 1.0], |status| {
            status.activities.to_vec()
        })
    }
}

impl<const N: usize> QuantileReport<N> {
    /// Covers the growth that the samples within `interval` show over their predecessors.
    fn compute_quantiles(
        samples: &[StatusSample],
        interval: Interval,
        fractions: [f64; N],
        list_histograms: fn(&ReplicaStatus) -> Vec<(&'static str, DurationHistogram)>,
    ) -> Self {
        let initial = ReplicaStatus::default();
        let mut totals = list_histograms(&initial);
        let mut previous_statuses = BTreeMap::new();
        for StatusSample { time_us, status } in samples {
            let previous = previous_statuses.insert(status.replica, status);
            let Some(previous) = previous.filter(|_| interval.contains(*time_us)) else { continue };
            let previous =
                if previous.started_at == status.started_at { previous } else { &initial };
            let (later, earlier) = (list_histograms(status), list_histograms(previous));
            for (index, (_, total)) in totals.iter_mut().enumerate() {
                total.add_growth(&later[index].1, &earlier[index].1);
            }
        }
        Self(Vec::from_iter(totals.into_iter().map(|(name, total)| {
            let estimate_ms = |fraction| total.estimate_quantile(fraction).as_micros() as f64 / 1e3;
            (name, fractions.map(estimate_ms))
        })))
    }
}

impl<const N: usize> Serialize for QuantileReport<N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, quantiles)| (name, &quantiles[..])))
    }
}

impl<const N: usize> Display for QuantileReport<N> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> std::fmt::Result {
        let entries = self.0.iter().map(|(name, quantiles)| {
            format!("{name} {}", quantiles.map(|ms| format!("{ms:.1}")).join("/"))
        });
        formatter.write_str(&Vec::from_iter(entries).join(", "))
    }
}

//! Quantiles of the replicas' histograms: the stages of requests, and the activities of threads.

use std::collections::BTreeMap;
use std::fmt::{Display, Formatter};
use std::sync::LazyLock;

use selex_types::{Activity, DurationHistogram, ReplicaStatus};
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

static INITIAL_STATUS: LazyLock<ReplicaStatus> = LazyLock::new(ReplicaStatus::default);

/// Iterates over the time of each sample but a replica's first, its status, and the status that its
/// histograms have grown from.
fn iter_with_previous(
    samples: &[StatusSample],
) -> impl Iterator<Item = (u64, &ReplicaStatus, &ReplicaStatus)> {
    let mut previous_statuses = BTreeMap::new();
    samples.iter().filter_map(move |StatusSample { time_us, status }| {
        let previous = previous_statuses.insert(status.replica, status)?;
        let has_restarted = previous.started_at != status.started_at;
        Some((*time_us, status, if has_restarted { &*INITIAL_STATUS } else { previous }))
    })
}

/// Iterates over each sample's time, and the longest sync of the agreement log that it newly shows.
pub(super) fn iter_longest_syncs_ms(samples: &[StatusSample]) -> impl Iterator<Item = (u64, f64)> {
    let get_syncs = |status: &ReplicaStatus| {
        status.activities.to_vec().swap_remove(Activity::AgreementSync as usize).1
    };
    iter_with_previous(samples).map(move |(time_us, status, previous)| {
        let mut syncs = DurationHistogram::default();
        syncs.add_growth(&get_syncs(status), &get_syncs(previous));
        (time_us, syncs.estimate_quantile(1.0).as_micros() as f64 / 1e3)
    })
}

impl<const N: usize> QuantileReport<N> {
    /// Covers the growth that the samples within `interval` show over their predecessors.
    fn compute_quantiles(
        samples: &[StatusSample],
        interval: Interval,
        fractions: [f64; N],
        list_histograms: fn(&ReplicaStatus) -> Vec<(&'static str, DurationHistogram)>,
    ) -> Self {
        let mut totals = list_histograms(&INITIAL_STATUS);
        for (_, status, previous) in
            iter_with_previous(samples).filter(|(time_us, ..)| interval.contains(*time_us))
        {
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

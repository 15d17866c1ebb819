//! Derives the page's figures from consecutive samples. A lying replica can change only its own row.

use std::collections::VecDeque;

use selex_client::{ClusterStatus, ReplicaReport};
use selex_types::{CoordinatorCounters, Timestamp};
use serde::Serialize;

const HISTORY_LENGTH: usize = 120;

#[derive(Default, Serialize)]
pub(super) struct Overview {
    status: Option<ClusterStatus>,
    sampled_at: Timestamp,
    checkpoint_age_s: Option<f64>,
    rows: Vec<Row>,
    /// One point per sample, oldest first.
    history: VecDeque<Point>,
}

#[derive(Serialize)]
struct Row {
    description: String,
    /// The share of the ordered requests that the replica says it executed.
    executed_share: Option<f64>,
}

#[derive(Serialize)]
struct Point {
    requests_per_s: Option<f64>,
    /// The median over replicas of their mean time from ordering to certification.
    latency_ms: Option<f64>,
}

/// What one replica did between two samples.
struct Activity {
    ordered_count: u64,
    execution_count: u64,
    latency_ms: Option<f64>,
}

impl Overview {
    pub fn add_sample(&mut self, status: ClusterStatus, sampled_at: Timestamp) {
        let previous = self.status.as_ref().map_or(&[][..], |previous| &previous.replicas);
        let measure = |report: &ReplicaReport| {
            measure_activity(previous.get(report.replica.index())?, report)
        };
        let activities: Vec<_> = status.replicas.iter().map(measure).collect();
        let get_median = |get_value: fn(&Activity) -> Option<f64>| {
            let mut values: Vec<_> = activities.iter().flatten().filter_map(get_value).collect();
            values.sort_by(f64::total_cmp);
            // Of 2f + 1 or more values, the median lies between two correct ones.
            (values.len() > 2 * status.max_fault_count).then(|| values[values.len() / 2])
        };
        let ordered_count = get_median(|activity| Some(activity.ordered_count as f64));
        let interval_s = sampled_at.duration_since(self.sampled_at).as_secs_f64();
        let requests_per_s = ordered_count.map(|count| count / interval_s);
        if self.history.len() == HISTORY_LENGTH {
            self.history.pop_front();
        }
        self.history.push_back(Point {
            requests_per_s,
            latency_ms: get_median(|activity| activity.latency_ms),
        });
        let create_row = |(report, activity): (&ReplicaReport, &Option<Activity>)| Row {
            description: report.describe_state(),
            executed_share: activity
                .as_ref()
                .zip(ordered_count.filter(|&count| count > 0.0))
                .map(|(activity, count)| (activity.execution_count as f64 / count).min(1.0)),
        };
        self.rows = status.replicas.iter().zip(&activities).map(create_row).collect();
        self.checkpoint_age_s = (status.stable_height.0 > 0)
            .then(|| sampled_at.duration_since(status.stable_time).as_secs_f64());
        (self.status, self.sampled_at) = (Some(status), sampled_at);
    }
}

fn measure_activity(earlier: &ReplicaReport, later: &ReplicaReport) -> Option<Activity> {
    let (earlier, later) = (earlier.status.as_ref()?, later.status.as_ref()?);
    let get_increase = |get_counter: fn(&CoordinatorCounters) -> u64| {
        get_counter(&later.counters).saturating_sub(get_counter(&earlier.counters))
    };
    let certified_count = get_increase(|counters| counters.certified_request_count);
    let wait_ms = get_increase(|counters| counters.certification_wait_us) as f64 / 1e3;
    (earlier.started_at == later.started_at).then(|| Activity {
        ordered_count: get_increase(|counters| counters.ordered_request_count),
        execution_count: get_increase(|counters| counters.execution_count),
        latency_ms: (certified_count > 0).then(|| wait_ms / certified_count as f64),
    })
}

#[cfg(test)]
mod tests {
    use selex_types::ReplicaStatus;

    use super::*;

    fn create_sample(counts: [u64; 4]) -> ClusterStatus {
        let create_status = |count: u64| {
            let mut status = ReplicaStatus::default();
            let counters = &mut status.counters;
            (counters.ordered_request_count, counters.execution_count) = (count, count / 2);
            (counters.certified_request_count, counters.certification_wait_us) =
                (count, count * count);
            Ok(status)
        };
        ClusterStatus::compare_reports(counts.map(create_status).into())
    }

    #[test]
    fn faulty_replica_changes_only_its_own_row() {
        let mut overview = Overview::default();
        overview.add_sample(create_sample([0; 4]), Timestamp(1_000_000));
        overview.add_sample(create_sample([1000, 1000, 1000, 1 << 30]), Timestamp(3_000_000));
        let point = overview.history.back().unwrap();
        assert_eq!((point.requests_per_s, point.latency_ms), (Some(500.0), Some(1.0)));
        let shares: Vec<_> = overview.rows.iter().filter_map(|row| row.executed_share).collect();
        assert_eq!(shares, [0.5, 0.5, 0.5, 1.0]);
    }
}

//! Derives the page's figures from consecutive samples. A lying replica can change only its own row.

use std::collections::VecDeque;

use selex_client::{ClusterStatus, ReplicaReport};
use selex_types::{CoordinatorCounters, LocalTime, Stage, WallTime};
use serde::Serialize;

use super::events::EventLog;

const HISTORY_LENGTH: usize = 120;
/// A pause of this process fails the queries in progress, and the next ones if the replicas have
/// closed its connections. So a replica is unreachable only after this many further samples.
const MAX_DISCARDED_SAMPLE_COUNT: u32 = 2;

#[derive(Default, Serialize)]
pub(super) struct Overview {
    status: Option<ClusterStatus>,
    summary: String,
    #[serde(skip)]
    pub sampled_at: LocalTime,
    #[serde(skip)]
    discarded_sample_count: u32,
    rows: Vec<Row>,
    /// One point per sample, oldest first.
    history: VecDeque<Point>,
    #[serde(flatten)]
    pub events: EventLog,
}

#[derive(Serialize)]
struct Row {
    description: String,
    /// The share of the ordered requests that the replica says it executed.
    executed_share: Option<f64>,
    /// The most buckets that the replica has lacked in its current repair.
    repair_bucket_count: u32,
}

#[derive(Serialize)]
struct Point {
    requests_per_s: Option<f64>,
    refusals_per_s: Option<f64>,
    /// The median over replicas of their mean time from a request's call to its certification.
    latency_ms: Option<f64>,
    waiting_request_count: Option<u64>,
}

/// What one replica did between two samples.
struct Activity {
    ordered_count: u64,
    certified_count: u64,
    refused_count: u64,
    execution_count: u64,
    latency_ms: Option<f64>,
}

impl Overview {
    pub fn new(events: EventLog) -> Self {
        Self { events, ..Self::default() }
    }

    pub fn add_sample(&mut self, status: ClusterStatus, sampled_at: LocalTime) {
        let previous = self.status.as_ref().map_or(&[][..], |previous| &previous.replicas);
        let is_newly_unreachable = |report: &ReplicaReport| {
            let earlier = previous.get(report.replica.index());
            report.status.is_none() && earlier.is_none_or(|earlier| earlier.status.is_some())
        };
        if self.discarded_sample_count < MAX_DISCARDED_SAMPLE_COUNT
            && status.replicas.iter().any(is_newly_unreachable)
        {
            self.discarded_sample_count += 1;
            return;
        }
        self.discarded_sample_count = 0;
        self.events.record_changes(self.status.as_ref(), &status, WallTime::now());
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
        let get_rate = |get_count| get_median(get_count).map(|count| count / interval_s);
        if self.history.len() == HISTORY_LENGTH {
            self.history.pop_front();
        }
        self.history.push_back(Point {
            requests_per_s: get_rate(|activity| Some(activity.certified_count as f64)),
            refusals_per_s: get_rate(|activity| Some(activity.refused_count as f64)),
            waiting_request_count: status.waiting_request_count,
            latency_ms: get_median(|activity| activity.latency_ms),
        });
        let create_row = |(report, activity): (&ReplicaReport, &Option<Activity>)| Row {
            description: report.describe_state(),
            executed_share: activity
                .as_ref()
                .zip(ordered_count.filter(|&count| count > 0.0))
                .map(|(activity, count)| (activity.execution_count as f64 / count).min(1.0)),
            repair_bucket_count: match report
                .status
                .as_ref()
                .map(|status| status.incomplete_bucket_count)
            {
                Some(0) | None => 0,
                Some(count) => count.max(
                    self.rows.get(report.replica.index()).map_or(0, |row| row.repair_bucket_count),
                ),
            },
        };
        self.rows = status.replicas.iter().zip(&activities).map(create_row).collect();
        self.summary = status.describe_health();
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
    let get_mean_ms = |stage| {
        let mean = later
            .stages
            .get_histogram(stage)
            .compute_mean_since(earlier.stages.get_histogram(stage));
        mean.unwrap_or_default().as_secs_f64() * 1e3
    };
    let ordering_ms =
        get_mean_ms(Stage::Client) + get_mean_ms(Stage::Pool) + get_mean_ms(Stage::Agreement);
    (earlier.started_at == later.started_at).then(|| Activity {
        ordered_count: get_increase(|counters| counters.ordered_request_count),
        certified_count,
        refused_count: get_increase(|counters| counters.refused_request_count),
        execution_count: get_increase(|counters| counters.execution_count),
        latency_ms: (certified_count > 0).then(|| ordering_ms + wait_ms / certified_count as f64),
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use selex_client::QueryError;
    use selex_types::{ReplicaId, ReplicaStatus};

    use super::*;

    fn create_sample(counts: [u64; 4]) -> ClusterStatus {
        let create_status = |count: u64| {
            let mut status = ReplicaStatus::default();
            if count > 0 {
                status.stages.record_duration(Stage::Client, Duration::from_secs(15));
                status.stages.record_duration(Stage::Pool, Duration::from_secs(5));
            }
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
        overview.add_sample(create_sample([0; 4]), LocalTime(1_000_000));
        overview.add_sample(create_sample([1000, 1000, 1000, 1 << 30]), LocalTime(3_000_000));
        let point = overview.history.back().unwrap();
        assert_eq!((point.requests_per_s, point.latency_ms), (Some(500.0), Some(20_001.0)));
        let shares: Vec<_> = overview.rows.iter().filter_map(|row| row.executed_share).collect();
        assert_eq!(shares, [0.5, 0.5, 0.5, 1.0]);
    }

    #[test]
    fn queries_that_a_pause_has_failed_are_no_outage() {
        let error = QueryError::Timeout { replica: ReplicaId(0), timeout: Duration::ZERO };
        let failed_sample = ClusterStatus::compare_reports(vec![Err(error); 4]);
        for (failure_count, is_recorded) in [(2, false), (3, true)] {
            let mut overview = Overview::default();
            for _ in 0..2 {
                overview.add_sample(create_sample([0; 4]), LocalTime(0));
                for _ in 0..failure_count {
                    overview.add_sample(failed_sample.clone(), LocalTime(0));
                }
            }
            let events = serde_json::to_string(&overview.events).unwrap();
            assert_eq!(events.contains("UNKNOWN"), is_recorded, "{events}");
        }
    }
}

//! Derives the page's figures from consecutive samples. A lying replica can change only its own row.

use std::collections::VecDeque;
use std::time::Duration;

use selex_client::{ClusterStatus, Health, Notice, ReplicaReport, ReplicaState};
use selex_types::timing::PROGRESS_TIMEOUT;
use selex_types::{CoordinatorCounters, LocalTime, WallTime};
use serde::Serialize;

use super::events::EventLog;

const HISTORY_DURATION: Duration = Duration::from_secs(120);
/// Replicas report an overload for about this many samples.
const OVERLOAD_SAMPLE_COUNT: usize = 5;
/// A pause of this process fails the queries in progress, and the next ones if the replicas have
/// closed its connections. At most this many consecutive samples are discarded for that reason.
const MAX_DISCARDED_SAMPLE_COUNT: u32 = 2;

#[derive(Default, Serialize)]
pub(super) struct Overview {
    status: Option<ClusterStatus>,
    summary: String,
    /// The number of faulty replicas, in words.
    faults: String,
    notices: Vec<Notice>,
    #[serde(skip)]
    pub sampled_at: LocalTime,
    #[serde(skip)]
    discarded_sample_count: u32,
    rows: Vec<Row>,
    /// One point per sample and an empty one per gap, oldest first.
    history: VecDeque<Point>,
    #[serde(flatten)]
    pub events: EventLog,
}

#[derive(Serialize)]
struct Row {
    description: String,
    has_warning: bool,
    /// The share of the ordered requests that the replica says it executed.
    executed_share: Option<f64>,
    /// The most buckets that the replica has lacked in its current repair.
    repair_bucket_count: u32,
}

/// A figure is `None` if it is unknown.
#[derive(Default, Serialize)]
struct Point {
    /// On this process's monotonic clock.
    time_us: u64,
    /// Excludes the requests that finished after their caller's timeout.
    requests_per_s: Option<f64>,
    late_replies_per_s: Option<f64>,
    refusals_per_s: Option<f64>,
    /// Excludes the calls that clients end without sending them.
    replica_refusals_per_s: Option<f64>,
    /// The median over replicas of their mean time from a request's call to its certification.
    latency_ms: Option<f64>,
    waiting_request_count: Option<u64>,
}

/// What one replica did between two samples.
struct Activity {
    ordered_count: u64,
    timely_count: f64,
    late_count: f64,
    refused_count: u64,
    execution_count: u64,
    latency_ms: Option<f64>,
}

impl Overview {
    pub fn new(events: EventLog) -> Self {
        Self { events, ..Self::default() }
    }

    /// Returns the body of overview.json at `now`.
    pub fn to_json(&self, now: LocalTime) -> serde_json::Value {
        let age = now.duration_since(self.sampled_at);
        let is_stale = age > PROGRESS_TIMEOUT || self.discarded_sample_count > 0;
        let mut overview = serde_json::json!(self);
        if is_stale {
            overview["summary"] = "UNKNOWN: the dashboard has no current data.".into();
        }
        serde_json::json!({ "age_s": age.as_secs_f64(), "is_stale": is_stale, "overview": overview })
    }

    /// `was_paused` means that a pause of this process may have failed the queries of `status`.
    pub fn add_sample(&mut self, status: ClusterStatus, sampled_at: LocalTime, was_paused: bool) {
        let previous = self.status.as_ref().map_or(&[][..], |previous| &previous.replicas);
        let is_newly_unreachable = |report: &ReplicaReport| {
            let earlier = previous.get(report.replica.index());
            report.status.is_none() && earlier.is_none_or(|earlier| earlier.status.is_some())
        };
        if was_paused
            && self.discarded_sample_count < MAX_DISCARDED_SAMPLE_COUNT
            && status.replicas.iter().any(is_newly_unreachable)
        {
            self.discarded_sample_count += 1;
            return;
        }
        self.discarded_sample_count = 0;
        self.events.record_changes(self.status.as_ref(), &status, WallTime::now());
        let interval = sampled_at.duration_since(self.sampled_at);
        let is_consecutive = interval <= PROGRESS_TIMEOUT;
        let measure = |report: &ReplicaReport| {
            measure_activity(previous.get(report.replica.index())?, report)
                .filter(|_| is_consecutive)
        };
        let activities: Vec<_> = status.replicas.iter().map(measure).collect();
        let get_median = |get_value: fn(&Activity) -> Option<f64>| {
            let mut values: Vec<_> = activities.iter().flatten().filter_map(get_value).collect();
            values.sort_by(f64::total_cmp);
            // Of 2f + 1 or more values, the median lies between two correct ones.
            (values.len() > 2 * status.max_fault_count).then(|| values[values.len() / 2])
        };
        let ordered_count = get_median(|activity| Some(activity.ordered_count as f64));
        let get_rate =
            |get_count| get_median(get_count).map(|count| count / interval.as_secs_f64());
        if !is_consecutive && self.status.is_some() {
            self.history.push_back(Point { time_us: sampled_at.0, ..Point::default() });
        }
        self.history.retain(|point| LocalTime(point.time_us) + HISTORY_DURATION > sampled_at);
        // Clients queue and end calls themselves after refusals, and without 2f + 1 connections.
        let is_each_call_sent = status.health == Health::Serving;
        let replica_refusals_per_s = get_rate(|activity| Some(activity.refused_count as f64));
        self.history.push_back(Point {
            time_us: sampled_at.0,
            requests_per_s: get_rate(|activity| Some(activity.timely_count)),
            late_replies_per_s: get_rate(|activity| Some(activity.late_count)),
            refusals_per_s: replica_refusals_per_s.filter(|_| is_each_call_sent),
            replica_refusals_per_s,
            waiting_request_count: status.waiting_request_count.filter(|_| is_each_call_sent),
            latency_ms: get_median(|activity| activity.latency_ms),
        });
        self.notices = status.list_notices();
        let further_texts = status
            .describe_tolerance()
            .into_iter()
            .chain(status.wrong_results.iter().map(ToString::to_string));
        self.notices
            .extend(further_texts.map(|text| Notice { text: Some(text), ..Notice::default() }));
        let create_row = |(report, activity): (&ReplicaReport, &Option<Activity>)| Row {
            description: describe_replica(report, &self.notices),
            has_warning: report.has_overdue_writes
                || self.notices.iter().any(|it| it.is_warning && it.source == Some(report.replica)),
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
        if status.health == Health::Overloaded {
            self.summary += &self.describe_refusals().unwrap_or_default();
        }
        self.faults = status.describe_faulty_replicas();
        (self.status, self.sampled_at) = (Some(status), sampled_at);
    }

    /// Clients end further calls themselves after a refusal, so the replicas' rate is a lower bound.
    fn describe_refusals(&self) -> Option<String> {
        let points = self.history.iter().rev().take(OVERLOAD_SAMPLE_COUNT);
        let rates = Vec::from_iter(points.filter_map(|point| point.replica_refusals_per_s));
        let rate = rates.iter().sum::<f64>() / rates.len() as f64;
        (rate >= 1.0).then(|| format!(" At least {rate:.0} calls/s are refused."))
    }
}

/// Returns the replica's state with the labels of its notices. One that has any is not called healthy.
fn describe_replica(report: &ReplicaReport, notices: &[Notice]) -> String {
    let notices = notices.iter().filter(|notice| notice.source == Some(report.replica));
    let mut parts = Vec::from_iter(notices.filter_map(|notice| notice.label.clone()));
    if parts.is_empty() || report.state != ReplicaState::Healthy || report.demotion.is_some() {
        parts.insert(0, report.describe_state());
    }
    parts.join(", ")
}

fn measure_activity(earlier: &ReplicaReport, later: &ReplicaReport) -> Option<Activity> {
    let (earlier, later) = (earlier.status.as_ref()?, later.status.as_ref()?);
    let get_increase = |get_counter: fn(&CoordinatorCounters) -> u64| {
        get_counter(&later.counters).saturating_sub(get_counter(&earlier.counters))
    };
    let certified_count = get_increase(|counters| counters.certified_request_count) as f64;
    // A replica knows the timeouts only of the requests that it had pooled.
    let late_count = get_increase(|counters| counters.late_reply_count) as f64;
    let pooled_count = late_count + get_increase(|counters| counters.timely_reply_count) as f64;
    let late_share = late_count / pooled_count.max(1.0);
    let timed_call_count = get_increase(|counters| counters.timed_call_count);
    let wait_ms = get_increase(|counters| counters.call_wait_us) as f64 / 1e3;
    (earlier.started_at == later.started_at).then(|| Activity {
        ordered_count: get_increase(|counters| counters.ordered_request_count),
        timely_count: certified_count * (1.0 - late_share),
        late_count: certified_count * late_share,
        refused_count: get_increase(|counters| counters.refused_request_count),
        execution_count: get_increase(|counters| counters.execution_count),
        latency_ms: (timed_call_count > 0).then(|| wait_ms / timed_call_count as f64),
    })
}

#[cfg(test)]
mod tests {
    use selex_client::QueryError;
    use selex_types::{Outage, ReplicaId, ReplicaStatus};

    use super::*;

    fn create_sample(counts: [u64; 4]) -> ClusterStatus {
        let create_status = |count: u64| {
            let mut status = ReplicaStatus::default();
            let counters = &mut status.counters;
            (counters.ordered_request_count, counters.execution_count) = (count, count / 2);
            (counters.certified_request_count, counters.timed_call_count) = (count, count);
            counters.call_wait_us = count * (20_000_000 + count);
            Ok(status)
        };
        ClusterStatus::compare_reports(counts.map(create_status).into())
    }

    fn create_failed_sample() -> ClusterStatus {
        let error = QueryError::Timeout { replica: ReplicaId(0), timeout: Duration::ZERO };
        ClusterStatus::compare_reports(vec![Err(error); 4])
    }

    #[test]
    fn one_failed_sample_without_a_pause_is_an_event() {
        let mut overview = Overview::default();
        overview.add_sample(create_sample([0; 4]), LocalTime(0), false);
        overview.add_sample(create_failed_sample(), LocalTime(1_000_000), false);
        let events = serde_json::to_string(&overview.events).unwrap();
        assert!(overview.summary.starts_with("UNKNOWN") && events.contains("UNKNOWN"), "{events}");
    }

    #[test]
    fn summary_is_unknown_after_an_old_or_discarded_sample() {
        let is_unknown = |overview: &Overview, time_s: u64| {
            let body = overview.to_json(LocalTime(time_s * 1_000_000));
            let is_unknown = body["overview"]["summary"].as_str().unwrap().starts_with("UNKNOWN");
            assert_eq!(body["is_stale"], is_unknown);
            is_unknown
        };
        let mut overview = Overview::default();
        overview.add_sample(create_sample([0; 4]), LocalTime(0), false);
        assert_eq!([2, 4].map(|time_s| is_unknown(&overview, time_s)), [false, true]);
        overview.add_sample(create_failed_sample(), LocalTime(1_000_000), true);
        assert!(is_unknown(&overview, 2));
        overview.add_sample(create_sample([0; 4]), LocalTime(2_000_000), true);
        assert!(!is_unknown(&overview, 2));
    }

    #[test]
    fn history_has_the_times_and_gaps_of_the_last_two_minutes() {
        let mut overview = Overview::default();
        for time_s in [0, 1, 2, 121, 122] {
            let sample = create_sample([time_s * 10; 4]);
            overview.add_sample(sample, LocalTime(time_s * 1_000_000), false);
            if time_s == 121 {
                assert_eq!(overview.history[0].time_us, 2_000_000);
            }
        }
        let figures: Vec<_> = (overview.history.iter())
            .map(|point| (point.requests_per_s, point.waiting_request_count))
            .collect();
        assert_eq!(figures, [(None, None), (None, Some(0)), (Some(10.0), Some(0))]);
    }

    #[test]
    fn waiting_and_refused_counts_are_unknown_while_clients_may_queue_calls() {
        for (is_overloaded, outage, is_known) in
            [(false, None, true), (true, None, false), (false, Some(Outage::NotOrdering), false)]
        {
            let mut report = ReplicaStatus::default();
            (report.progress.is_overloaded, report.progress.outage) = (is_overloaded, outage);
            let sample = ClusterStatus::compare_reports(vec![Ok(report); 4]);
            let mut overview = Overview::default();
            overview.add_sample(sample.clone(), LocalTime(0), false);
            overview.add_sample(sample, LocalTime(1_000_000), false);
            let point = overview.history.back().unwrap();
            assert_eq!(point.waiting_request_count, is_known.then_some(0));
            assert_eq!(point.refusals_per_s, is_known.then_some(0.0));
        }
    }

    #[test]
    fn headline_of_an_overload_has_the_rate_of_refusals() {
        let mut overview = Overview::default();
        for time_s in [0, 1] {
            let mut report = ReplicaStatus::default();
            (report.progress.is_overloaded, report.progress.late_reply_percent) = (true, 3);
            report.counters.refused_request_count = 700 * time_s;
            let sample = ClusterStatus::compare_reports(vec![Ok(report); 4]);
            overview.add_sample(sample, LocalTime(time_s * 1_000_000), false);
        }
        assert!(
            overview.summary.contains("At least 700 calls/s are refused"),
            "{}",
            overview.summary
        );
    }

    #[test]
    fn faulty_replica_changes_only_its_own_row() {
        let mut overview = Overview::default();
        overview.add_sample(create_sample([0; 4]), LocalTime(1_000_000), false);
        overview.add_sample(
            create_sample([1000, 1000, 1000, 1 << 30]),
            LocalTime(3_000_000),
            false,
        );
        let point = overview.history.back().unwrap();
        assert_eq!((point.requests_per_s, point.latency_ms), (Some(500.0), Some(20_001.0)));
        let shares: Vec<_> = overview.rows.iter().filter_map(|row| row.executed_share).collect();
        assert_eq!(shares, [0.5, 0.5, 0.5, 1.0]);
    }

    #[test]
    fn throughput_excludes_late_replies() {
        let mut overview = Overview::default();
        for time_s in [0, 1] {
            let mut report = ReplicaStatus::default();
            let counters = &mut report.counters;
            counters.certified_request_count = 400 * time_s;
            (counters.timely_reply_count, counters.late_reply_count) = (50 * time_s, 150 * time_s);
            let sample = ClusterStatus::compare_reports(vec![Ok(report); 4]);
            overview.add_sample(sample, LocalTime(time_s * 1_000_000), false);
        }
        let point = overview.history.back().unwrap();
        assert_eq!((point.requests_per_s, point.late_replies_per_s), (Some(100.0), Some(300.0)));
    }

    #[test]
    fn queries_that_a_pause_has_failed_are_no_outage() {
        for (failure_count, is_recorded) in [(2, false), (3, true)] {
            let mut overview = Overview::default();
            for _ in 0..2 {
                overview.add_sample(create_sample([0; 4]), LocalTime(0), true);
                for _ in 0..failure_count {
                    overview.add_sample(create_failed_sample(), LocalTime(0), true);
                }
            }
            let events = serde_json::to_string(&overview.events).unwrap();
            assert_eq!(events.contains("UNKNOWN"), is_recorded, "{events}");
        }
    }
}

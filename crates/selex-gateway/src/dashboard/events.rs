//! The list of events, which is kept in a file so that it survives the dashboard's restart.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use selex_client::{ClusterStatus, NoticeEvents};
use selex_filesystem::{WriteOptions, write_file};
use selex_types::{ReplicaId, Timestamp, WallTime};
use serde::{Deserialize, Serialize};

const MAX_EVENT_COUNT: usize = 500;
/// For each replica, and for the cluster.
const MAX_NOTICE_COUNT: usize = 100;
/// A longer time between two samples is an event.
const MAX_SAMPLE_GAP: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Event {
    /// Microseconds since the Unix epoch.
    time: u64,
    text: String,
    /// The replica whose own reports have caused the event.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    source: Option<ReplicaId>,
}

/// Events from the replicas' records, and changes between the dashboard's own samples.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct EventLog {
    /// Oldest first.
    events: VecDeque<Event>,
    /// The time of the newest event from the replicas' records.
    last_demotion_time: Timestamp,
    /// Microseconds since the Unix epoch.
    last_sample_time: Option<u64>,
    /// Each replica's state according to the events.
    #[serde(skip)]
    listed_states: BTreeMap<ReplicaId, String>,
    /// The notices that have started according to the events, each with its source.
    #[serde(skip)]
    listed_notices: Vec<(NoticeEvents, Option<ReplicaId>)>,
}

impl EventLog {
    /// Returns an empty log if `path` does not exist, or is an empty or truncated file. Any other
    /// content is an error, because a save would overwrite it.
    pub fn load(path: &Path) -> io::Result<Self> {
        if path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
            return Err(io::Error::other("it is not a regular file"));
        }
        let bytes = match std::fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            result => result?,
        };
        match serde_json::from_slice(&bytes) {
            Err(error) if error.is_eof() => {
                tracing::warn!(path = %path.display(), "discarding the truncated event file");
                Ok(Self::default())
            }
            result => Ok(result?),
        }
    }

    pub fn save(&self, path: PathBuf) -> io::Result<()> {
        write_file(&path, &serde_json::to_vec(self)?, WriteOptions::OUTPUT)
    }

    /// Returns whether `saved` lacks an event, or would misdate the start of a gap after a crash.
    pub fn is_newer_than(&self, saved: &Self) -> bool {
        let max_gap_us = MAX_SAMPLE_GAP.as_micros() as u64;
        self.events != saved.events
            || self.last_sample_time > saved.last_sample_time.map(|time| time + max_gap_us)
    }

    pub fn record_changes(
        &mut self,
        previous: Option<&ClusterStatus>,
        status: &ClusterStatus,
        now: WallTime,
    ) {
        let known_through = self.last_demotion_time;
        for event in status.events.iter().filter(|event| event.time > known_through) {
            self.last_demotion_time = event.time;
            self.add_event(event.time.0, event.to_string());
        }
        let last_sample_time = self.last_sample_time.replace(now.0).unwrap_or(now.0);
        let gap = now.duration_since(WallTime(last_sample_time));
        if gap > MAX_SAMPLE_GAP {
            let cause = if previous.is_some() { "paused" } else { "not running" };
            let text = format!(
                "the dashboard was {cause} for {} s; only demotions are listed for that time",
                gap.as_secs()
            );
            self.add_event(last_sample_time, text);
        }
        if previous.is_none() {
            self.add_event(now.0, format!("The dashboard started. {}", status.describe_health()));
        } else if previous.is_some_and(|previous| previous.health != status.health) {
            self.add_event(now.0, status.describe_health());
        }
        self.record_notices(status, now);
        let Some(previous) = previous else { return };
        for (earlier, later) in previous.replicas.iter().zip(&status.replicas) {
            let replica = later.replica;
            if earlier
                .status
                .as_ref()
                .zip(later.status.as_ref())
                .is_some_and(|(earlier, later)| earlier.started_at != later.started_at)
            {
                self.insert_event(now.0, format!("replica {replica} has restarted"), Some(replica));
            }
            let state = later.describe_state();
            let listed =
                self.listed_states.entry(replica).or_insert_with(|| earlier.describe_state());
            // An outage changes the state of every replica, so only reachability shows its cause.
            let is_relevant =
                status.health.is_serving() || earlier.status.is_some() != later.status.is_some();
            if is_relevant && std::mem::replace(listed, state.clone()) != state {
                self.insert_event(now.0, format!("replica {replica}: {state}"), Some(replica));
            }
        }
    }

    /// A notice neither starts nor ends while its source is unknown.
    fn record_notices(&mut self, status: &ClusterStatus, now: WallTime) {
        let is_known = |(_, source): &(_, Option<ReplicaId>)| match source {
            Some(replica) => {
                status.replicas.get(replica.index()).is_some_and(|it| it.status.is_some())
            }
            None => status.health.is_serving(),
        };
        let notices = status.list_notices().into_iter();
        let mut notices =
            Vec::from_iter(notices.filter_map(|it| Some((it.events?, it.source))).filter(is_known));
        // A faulty replica may report any number of draining workers.
        let mut counts = BTreeMap::new();
        notices.retain(|(_, source)| {
            *counts.entry(*source).and_modify(|count| *count += 1).or_insert(1) <= MAX_NOTICE_COUNT
        });
        let (known, unknown): (Vec<_>, Vec<_>) = self.listed_notices.drain(..).partition(is_known);
        for (events, source) in &known {
            if !notices.iter().any(|(other, _)| other.end == events.end) {
                self.insert_event(now.0, events.end.clone(), *source);
            }
        }
        for (events, source) in notices.iter().filter(|notice| !known.contains(notice)) {
            self.insert_event(now.0, events.start.clone(), *source);
        }
        self.listed_notices = [notices, unknown].concat();
    }

    fn add_event(&mut self, time: u64, text: String) {
        self.insert_event(time, text, None);
    }

    fn insert_event(&mut self, time: u64, text: String, source: Option<ReplicaId>) {
        if self.events.len() >= MAX_EVENT_COUNT {
            self.evict_event();
        }
        let index = self.events.partition_point(|event| event.time <= time);
        self.events.insert(index, Event { time, text, source });
    }

    /// Removes the oldest event of the source that has the most, so that a faulty replica's flood
    /// replaces its own events.
    fn evict_event(&mut self) {
        let mut counts = BTreeMap::new();
        self.events.iter().for_each(|event| *counts.entry(event.source).or_insert(0) += 1);
        let max_count = counts.values().max();
        let oldest = self.events.iter().position(|event| counts.get(&event.source) == max_count);
        self.events.remove(oldest.unwrap_or(0));
    }
}

#[cfg(test)]
mod tests {
    use selex_client::{QueryError, ReplicaState};
    use selex_types::{DemotionEvent, FaultKind, Outage, ReplicaStatus, Sequence, WorkerId};

    use super::*;

    #[test]
    fn events_survive_a_restart_and_are_not_repeated() {
        let mut report = ReplicaStatus::default();
        let (time, fault) = (Timestamp(5), Some(FaultKind::WrongOutcome));
        report.progress.demotion_events.push(DemotionEvent { time, replica: ReplicaId(2), fault });
        let status = ClusterStatus::compare_reports(vec![Ok(report); 4]);
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("events.json");
        for _ in 0..2 {
            let mut log = EventLog::load(&path).unwrap();
            log.record_changes(None, &status, WallTime(9));
            let expected = Event {
                time: 5,
                text: "replica 2 was demoted (wrong results)".into(),
                source: None,
            };
            assert_eq!(log.events.iter().filter(|event| **event == expected).count(), 1);
            log.save(path.clone()).unwrap();
        }
    }

    #[test]
    fn truncated_event_file_is_discarded_and_another_file_is_refused() {
        let mut log = EventLog::default();
        log.add_event(1, "an event".into());
        let (bytes, file) =
            (serde_json::to_vec(&log).unwrap(), tempfile::NamedTempFile::new().unwrap());
        for byte_count in 0..bytes.len() {
            std::fs::write(&file, &bytes[..byte_count]).unwrap();
            assert_eq!(EventLog::load(file.path()).unwrap().events, []);
        }
        std::fs::write(&file, "version = 1\n").unwrap();
        assert!(EventLog::load(file.path()).is_err());
    }

    #[test]
    fn events_name_the_unreachable_replicas_of_an_outage() {
        let serving = ClusterStatus::compare_reports(vec![Ok(ReplicaStatus::default()); 4]);
        let mut stalled = ReplicaStatus::default();
        stalled.progress.outage = Some(Outage::NotOrdering);
        let error = QueryError::Timeout { replica: ReplicaId(2), timeout: Duration::ZERO };
        let outage =
            ClusterStatus::compare_reports([vec![Ok(stalled); 2], vec![Err(error); 2]].concat());
        let texts = list_later_events(&[serving, outage.clone(), outage.clone()]);
        let summary = outage.describe_health();
        assert_eq!(texts, [summary.as_str(), "replica 2: unreachable", "replica 3: unreachable"]);
    }

    /// Returns the events that follow the first sample.
    fn list_later_events(samples: &[ClusterStatus]) -> Vec<String> {
        let mut log = EventLog::default();
        log.record_changes(None, &samples[0], WallTime(0));
        log.events.clear();
        samples
            .windows(2)
            .for_each(|pair| log.record_changes(Some(&pair[0]), &pair[1], WallTime(1)));
        log.events.into_iter().map(|event| event.text).collect()
    }

    fn create_healthy_sample(change_report: fn(&mut ReplicaStatus)) -> ClusterStatus {
        let mut reports = vec![ReplicaStatus { worker_count: 2, ..Default::default() }; 4];
        change_report(&mut reports[1]);
        let mut status = ClusterStatus::compare_reports(reports.into_iter().map(Ok).collect());
        status.replicas.iter_mut().for_each(|report| report.state = ReplicaState::Healthy);
        status
    }

    #[test]
    fn each_state_on_the_way_to_a_recovery_is_an_event() {
        use ReplicaState::*;
        let samples = [Healthy, Unreachable, Suspected, Healthy, Draining, Healthy].map(|state| {
            let mut status = create_healthy_sample(|_| {});
            status.replicas[1].state = state;
            status
        });
        let expected = ["unreachable", "suspected", "healthy", "draining", "healthy"];
        assert_eq!(list_later_events(&samples), expected.map(|it| format!("replica 1: {it}")));
    }

    #[test]
    fn notice_has_one_event_per_change_and_none_while_its_source_is_unknown() {
        let healthy = create_healthy_sample(|_| {});
        let mut samples = vec![
            healthy.clone(),
            create_healthy_sample(|report| report.draining_workers.push((WorkerId(0), 7))),
            create_healthy_sample(|report| report.draining_workers.push((WorkerId(0), 6))),
            healthy.clone(),
            create_healthy_sample(|report| report.progress.expected_worker_count = 3),
        ];
        samples[3].replicas[1].status = None;
        samples.extend([1, 2].map(|sequence| ClusterStatus {
            unnamed_archived_sequence: Some(Sequence(sequence)),
            ..healthy.clone()
        }));
        samples.push(healthy);
        samples[7].replicas[2].has_overdue_writes = true;
        let expected = [
            "worker 0 of replica 1 is draining",
            "the drain of worker 0 of replica 1 has ended",
            "replica 1: 2 of 3 workers connected",
            "replica 1: no worker is missing",
            "archiver unnamed is attached",
            "archiver unnamed is no longer attached",
            "replica 2: healthy, writes overdue",
        ];
        assert_eq!(list_later_events(&samples), expected);
    }

    #[test]
    fn replica_that_reports_many_restarts_evicts_only_its_own_events() {
        let create_status = |time| {
            let mut reports = vec![Ok(ReplicaStatus::default()); 4];
            reports[3] = Ok(ReplicaStatus { started_at: Timestamp(time), ..Default::default() });
            ClusterStatus::compare_reports(reports)
        };
        let mut log = EventLog::default();
        log.record_changes(None, &create_status(0), WallTime(0));
        for time in 1..2 * MAX_EVENT_COUNT as u64 {
            log.record_changes(
                Some(&create_status(time - 1)),
                &create_status(time),
                WallTime(time),
            );
        }
        assert_eq!(log.events.len(), MAX_EVENT_COUNT);
        assert!(log.events[0].text.contains("The dashboard started"), "{:?}", log.events[0]);
    }

    #[test]
    fn time_without_samples_is_an_event() {
        let status = ClusterStatus::compare_reports(vec![Ok(ReplicaStatus::default()); 4]);
        let (mut log, mut saved) = (EventLog::default(), EventLog::default());
        for time_s in (0..=60).chain([100]) {
            log.record_changes(Some(&status), &status, WallTime(time_s * 1_000_000));
            if time_s <= 60 && log.is_newer_than(&saved) {
                saved = log.clone();
            }
        }
        saved.record_changes(None, &status, WallTime(100_000_000));
        for (log, expected) in [(log, "paused for 40 s"), (saved, "not running for 40 s")] {
            let event = log.events.iter().find(|event| event.time > 0).unwrap();
            assert!(event.time == 60_000_000 && event.text.contains(expected), "{event:?}");
        }
    }
}

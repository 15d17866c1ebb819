//! The figures of each whole minute, which show whether waits or resource use grow during a run.

use selex_types::Sequence;
use serde::Serialize;

use super::PhaseReport;
use crate::recording::{Interval, MICROSECONDS_PER_S, Recording, convert_to_s};

const MINUTE_US: u64 = 60 * MICROSECONDS_PER_S;

/// Each `_max` is the largest value of any replica during the minute.
#[derive(Clone, Debug, Serialize)]
pub struct MinuteReport {
    #[serde(flatten)]
    pub traffic: PhaseReport,
    /// The CPU time of all replicas.
    pub cpu_s: f64,
    pub rss_bytes_max: u64,
    pub disk_bytes_max: u64,
    /// The history is part of the disk use. It grows with the requests until its retention ends.
    pub history_bytes_max: u64,
    /// How many bytes the objects have gained since the start, in the checker's serial execution.
    pub state_growth_bytes: i64,
    pub last_sequence: Sequence,
}

impl MinuteReport {
    /// Computes every field except `state_growth_bytes`.
    pub(super) fn compute_all(recording: &Recording) -> Vec<Self> {
        let minute_count = recording.phases.last().map_or(0, |phase| phase.end_us / MINUTE_US);
        Vec::from_iter((0..minute_count).map(|index| {
            let start_us = index * MINUTE_US;
            Self::compute(recording, Interval { start_us, end_us: start_us + MINUTE_US })
        }))
    }

    fn compute(recording: &Recording, minute: Interval) -> Self {
        let resources = recording.resources.iter().filter(|sample| minute.contains(sample.time_us));
        let statuses = recording.statuses.iter().filter(|sample| minute.contains(sample.time_us));
        let statuses = statuses.map(|sample| &sample.status);
        Self {
            traffic: PhaseReport::compute(recording, minute),
            cpu_s: convert_to_s(resources.clone().flat_map(|s| s.cpu_us_by_thread.values()).sum()),
            rss_bytes_max: resources.clone().map(|sample| sample.rss_bytes).max().unwrap_or(0),
            disk_bytes_max: resources.map(|sample| sample.disk_bytes).max().unwrap_or(0),
            history_bytes_max: statuses.clone().map(|s| s.history.byte_count).max().unwrap_or(0),
            state_growth_bytes: 0,
            last_sequence: statuses.map(|status| status.applied_sequence).max().unwrap_or_default(),
        }
    }

    /// `samples` is [`selex_checker::Report::state_growth`].
    pub(crate) fn set_state_growth(&mut self, samples: &[(Sequence, i64)]) {
        let count = samples.partition_point(|&(sequence, _)| sequence <= self.last_sequence);
        self.state_growth_bytes = samples[..count].last().map_or(0, |&(_, byte_count)| byte_count);
    }
}

//! Runs the probes of a capacity search, each on an idle cluster.

use std::time::Instant;

use anyhow::ensure;
use selex_types::ReplicaStatus;
use selex_types::timing::{OPERATION_TIMEOUT, REPEAT_INTERVAL};

use super::{Measurement, STEP_INTERVAL};
use crate::capacity::{Probe, find_capacity};
use crate::progress::Progress;
use crate::report::PhaseReport;
use crate::workload::Phase;

/// The idle time before a probe, in which the slowest executors finish the previous one's work.
const PROBE_GAP_US: u64 = 200_000;

impl Measurement<'_> {
    /// Runs the traffic of `phase` at various rates. Unanswered requests end it without a result.
    pub fn run_capacity_search(
        &mut self,
        phase: &Phase,
        expected_limit_per_s: f64,
    ) -> anyhow::Result<()> {
        match find_capacity(expected_limit_per_s, |probe| self.run_probe(phase, probe)) {
            Ok(capacity) => self.recording.capacity = Some(capacity),
            Err(error) if self.is_abandoned() => self.record_error(format!("{error:#}")),
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn run_probe(&mut self, phase: &Phase, probe: Probe) -> anyhow::Result<PhaseReport> {
        self.wait_until_idle()?;
        let phases = probe.durations_s.iter();
        let phases = phases.map(|&duration_s| {
            (Phase { duration_s, timeout_ms: None, ..phase.clone() }, probe.rate)
        });
        let schedule = self.schedule_phases(phases, self.setup.clock.get_time_us() + PROBE_GAP_US);
        let mut interval = schedule.last().expect("a probe has a phase").interval;
        let max_late_count = match probe.stops_early {
            true => {
                // The number of requests is random, so this allows for five standard deviations.
                let mean_count = phase.get_mean_total_rate(probe.rate) * interval.get_duration_s();
                (0.01 * (mean_count + 5.0 * mean_count.sqrt())).ceil() as u64
            }
            false => u64::MAX,
        };
        if let Some(stop_us) = self.send_traffic(&schedule, max_late_count)? {
            interval.end_us = interval.end_us.min(stop_us);
        }
        self.recording.phases.push(interval);
        let report = PhaseReport::compute(&self.recording, interval);
        (self.setup.report_progress)(Progress::Probe(report.clone()));
        ensure!(!self.is_abandoned(), "the capacity search ended, since requests were unanswered");
        Ok(report)
    }

    /// Waits until no replica that answers has a backlog, a demotion or a repair.
    fn wait_until_idle(&mut self) -> anyhow::Result<()> {
        let deadline = Instant::now() + OPERATION_TIMEOUT;
        while Instant::now() < deadline {
            let first_index = self.recording.statuses.len();
            self.run_steps_for(REPEAT_INTERVAL + 4 * STEP_INTERVAL)?;
            let samples = &self.recording.statuses[first_index..];
            if !samples.is_empty() && samples.iter().all(|sample| is_idle(&sample.status)) {
                return Ok(());
            }
        }
        let text =
            format!("probing although the replicas are not idle after {OPERATION_TIMEOUT:?}");
        (self.setup.report_progress)(Progress::Stage(text));
        Ok(())
    }
}

fn is_idle(status: &ReplicaStatus) -> bool {
    status.pooled_request_count == 0
        && status.uncertified_request_count == 0
        && status.incomplete_bucket_count == 0
        && status.demoted.is_empty()
}

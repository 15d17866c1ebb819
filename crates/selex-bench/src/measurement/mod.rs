//! The measured part of a run: sends traffic, injects faults and records what happens.

mod probes;

use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError, channel};
use std::time::{Duration, Instant};

use selex_checker::{Action, HistoryWriter, Record};
use selex_types::timing::REPEAT_INTERVAL;
use selex_types::{Digest, ReplicaSet};
use tokio_util::sync::CancellationToken;

use crate::capacity::MAX_P99_MS;
use crate::clock::RunClock;
use crate::cluster::Cluster;
use crate::connection::Connection;
use crate::injector::Injector;
use crate::interrupt::check_interrupt;
use crate::monitor::StatusMonitor;
use crate::progress::{Progress, ProgressHandler, SecondProgress};
use crate::recording::{
    Interval, MICROSECONDS_PER_S, Recording, RequestKind, RequestSample, convert_to_s,
    convert_to_us,
};
use crate::report::Recovery;
use crate::resources::ResourceMonitor;
use crate::scraper::MetricsScraper;
use crate::sender::{Completion, RequestSender};
use crate::share::Share;
use crate::traffic::{ScheduledPhase, Traffic};
use crate::workload::Phase;

/// Faults start and end within this time of their schedule.
const STEP_INTERVAL: Duration = Duration::from_millis(5);
/// How long before the onset of a fault the replicas' counters are read once more.
const ONSET_POLL_LEAD_S: f64 = 0.015;
/// How long after the traffic faulty replicas may take to be repaired. The report omits later times.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(20);
/// A backlog may drain for this many stall timeouts after its phases, however slowly it shrinks.
const DRAIN_TIMEOUT_FACTOR: u32 = 5;
const MAX_ERROR_COUNT: usize = 20;

/// What a measurement needs besides its cluster.
pub struct MeasurementSetup<'a> {
    pub connection: &'a Connection,
    pub sender: &'a Arc<RequestSender>,
    pub history: &'a mut HistoryWriter,
    pub injector: &'a mut Injector,
    pub clock: RunClock,
    pub share: Share,
    /// Determines all requests.
    pub seed: Digest,
    /// The requests are abandoned once none is accepted for this long while no fault is active.
    pub stall_timeout: Duration,
    pub max_waiting_count: Option<u64>,
    pub report_progress: ProgressHandler<'a>,
}

pub struct Measurement<'a> {
    cluster: &'a mut Cluster,
    setup: MeasurementSetup<'a>,
    statuses: StatusMonitor,
    resources: ResourceMonitor,
    scraper: MetricsScraper,
    recording: Recording,
    next_second: u64,
    scheduled_phase_count: u64,
    last_progress_at: Instant,
    /// The end of the scheduled phases, or the last time that a fault was active if that is later.
    drain_start_us: u64,
}

impl<'a> Measurement<'a> {
    pub fn start(cluster: &'a mut Cluster, setup: MeasurementSetup<'a>) -> Self {
        let observed =
            if setup.share.index == 0 { cluster.quorums().all() } else { ReplicaSet::EMPTY };
        let scraped = if cluster.processes.is_none() { observed } else { ReplicaSet::EMPTY };
        Self {
            scraper: MetricsScraper::start(&cluster.directory, scraped, setup.clock),
            statuses: StatusMonitor::start(setup.connection, observed, setup.clock),
            cluster,
            setup,
            resources: ResourceMonitor::default(),
            recording: Recording::default(),
            next_second: 0,
            scheduled_phase_count: 0,
            last_progress_at: Instant::now(),
            drain_start_us: 0,
        }
    }

    /// Runs the phases from time 0, and returns once all their requests are accepted or abandoned.
    pub fn run_phases(&mut self, phases: &[Phase], roofline_per_s: f64) -> anyhow::Result<()> {
        let phases = phases.iter().map(|phase| (phase.clone(), phase.get_rate(roofline_per_s)));
        let schedule = self.schedule_phases(phases, 0);
        self.recording.phases.extend(schedule.iter().map(|phase| phase.interval));
        self.send_traffic(&schedule, u64::MAX).map(drop)
    }

    fn is_abandoned(&self) -> bool {
        self.setup.sender.abandonment.is_cancelled()
    }

    fn schedule_phases(
        &mut self,
        phases: impl Iterator<Item = (Phase, f64)>,
        mut start_us: u64,
    ) -> Vec<ScheduledPhase> {
        let schedule_phase = |(phase, rate): (Phase, f64)| {
            let interval =
                Interval { start_us, end_us: start_us + convert_to_us(phase.duration_s) };
            start_us = interval.end_us;
            self.scheduled_phase_count += 1;
            let seed = Digest::of_value("phase", &(self.setup.seed, self.scheduled_phase_count));
            ScheduledPhase { phase, interval, rate, seed }
        };
        phases.map(schedule_phase).collect()
    }

    /// Returns the time at which it stopped sending, if more than `max_late_count` requests of the
    /// last phase were slower than the capacity search allows.
    fn send_traffic(
        &mut self,
        schedule: &[ScheduledPhase],
        max_late_count: u64,
    ) -> anyhow::Result<Option<u64>> {
        let MeasurementSetup { sender, share, .. } = self.setup;
        let generator = self.cluster.generator.clone();
        let requests = schedule.iter().flat_map(|phase| Traffic::new(phase, &*generator));
        let requests = requests.filter(|request| share.contains(request.client));
        let last_interval = schedule.last().expect("a schedule has a phase").interval;
        self.drain_start_us = last_interval.end_us;
        let (results, receiver) = channel();
        let stop = sender.abandonment.child_token();
        std::thread::scope(|scope| {
            scope.spawn(|| sender.send_on_schedule(requests, &stop, results));
            let _stop_on_error = stop.drop_guard_ref();
            self.collect_results(&receiver, last_interval, max_late_count, &stop)
        })
    }

    /// The channel closes once the last request has ended.
    fn collect_results(
        &mut self,
        receiver: &Receiver<(RequestSample, Completion)>,
        last_interval: Interval,
        max_late_count: u64,
        stop: &CancellationToken,
    ) -> anyhow::Result<Option<u64>> {
        let (mut late_count, mut stop_us) = (0, None);
        loop {
            match receiver.try_recv() {
                Ok((sample, completion)) => {
                    self.record_result(sample, completion)?;
                    let is_late = f64::from(sample.wait_us) > MAX_P99_MS * 1e3;
                    let is_reported = sample.kind != RequestKind::Duplicate
                        && last_interval.contains(sample.scheduled_us);
                    late_count += u64::from(is_late && is_reported);
                    if late_count > max_late_count && !stop.is_cancelled() {
                        stop.cancel();
                        stop_us = Some(self.setup.clock.get_time_us());
                    }
                }
                Err(TryRecvError::Disconnected)
                    if stop.is_cancelled()
                        || self.setup.clock.get_time_us() >= last_interval.end_us =>
                {
                    return Ok(stop_us);
                }
                Err(_) => {
                    self.limit_backlog(stop);
                    self.run_step()?;
                }
            }
        }
    }

    /// Cancels `stop` if more than `max_waiting_count` requests are waiting.
    fn limit_backlog(&mut self, stop: &CancellationToken) {
        let waiting_count = self.setup.sender.get_outstanding_count();
        if self.setup.max_waiting_count.is_some_and(|max| waiting_count > max)
            && !stop.is_cancelled()
        {
            stop.cancel();
            let time_s = convert_to_s(self.setup.clock.get_time_us());
            self.record_error(format!(
                "stopped sending at {time_s:.1} s with {waiting_count} requests waiting"
            ));
        }
    }

    fn record_result(
        &mut self,
        sample: RequestSample,
        completion: Completion,
    ) -> anyhow::Result<()> {
        if let Some(error) = completion.error {
            let client = completion.record.caller.client;
            self.record_error(format!("a request of client {client} failed: {error}"));
        }
        self.last_progress_at = Instant::now();
        self.recording.requests.push(sample);
        let attempt = completion.record.failure.and_then(|failure| failure.attempt);
        self.recording.failed_ids.extend(attempt.map(|(id, _)| id));
        if let Some(acceptance) = &completion.record.acceptance {
            self.recording.last_sequence = self.recording.last_sequence.max(acceptance.sequence);
            let is_ordered = sample.kind != RequestKind::Duplicate
                || completion.record.action == Action::KeyRepeat;
            self.recording.ordered_count += u64::from(is_ordered);
        }
        Ok(self.setup.history.write_record(&Record::Request(completion.record))?)
    }

    fn record_error(&mut self, error: String) {
        if self.recording.errors.len() < MAX_ERROR_COUNT {
            (self.setup.report_progress)(Progress::Error(error.clone()));
            self.recording.errors.push(error);
        }
    }

    fn run_steps_for(&mut self, duration: Duration) -> anyhow::Result<()> {
        let deadline = Instant::now() + duration;
        while Instant::now() < deadline {
            self.run_step()?;
        }
        Ok(())
    }

    /// Sleeps briefly, then does all that is due.
    fn run_step(&mut self) -> anyhow::Result<()> {
        std::thread::sleep(STEP_INTERVAL);
        check_interrupt()?;
        self.recording.statuses.extend(self.statuses.drain_samples());
        if !self.setup.clock.get_duration_until(0).is_zero() {
            return Ok(());
        }
        let time_us = self.setup.clock.get_time_us();
        if self.setup.injector.has_due_onset(convert_to_s(time_us) + ONSET_POLL_LEAD_S) {
            self.statuses.request_poll();
        }
        self.setup.injector.advance_to(convert_to_s(time_us), self.cluster.processes.as_mut())?;
        if time_us >= self.next_second * MICROSECONDS_PER_S {
            self.end_second(time_us / MICROSECONDS_PER_S);
        }
        Ok(())
    }

    fn end_second(&mut self, elapsed_s: u64) {
        self.next_second = elapsed_s + 1;
        while let Err(error) = self.cluster.check_processes() {
            self.record_error(format!("{error:#}"));
        }
        self.sample_resources((elapsed_s * MICROSECONDS_PER_S).saturating_sub(1));
        let outstanding_count = self.setup.sender.get_outstanding_count();
        let faults = self.setup.injector.list_active_faults();
        if outstanding_count == 0 || !faults.is_empty() {
            self.last_progress_at = Instant::now();
            self.drain_start_us = self.drain_start_us.max(elapsed_s * MICROSECONDS_PER_S);
        } else if let Some(cause) = self.find_expired_timeout() {
            self.record_error(cause);
            self.setup.sender.abandonment.cancel();
        }
        if elapsed_s > 0 {
            let second =
                SecondProgress::compute(&self.recording, elapsed_s, outstanding_count, faults);
            (self.setup.report_progress)(Progress::Second(second));
        }
    }

    fn find_expired_timeout(&self) -> Option<String> {
        let stall_timeout = self.setup.stall_timeout;
        if self.last_progress_at.elapsed() > stall_timeout {
            return Some(format!("no request was accepted for {stall_timeout:?}"));
        }
        let drain_timeout = stall_timeout.saturating_mul(DRAIN_TIMEOUT_FACTOR);
        let drain_us = self.setup.clock.get_time_us().saturating_sub(self.drain_start_us);
        (Duration::from_micros(drain_us) > drain_timeout)
            .then(|| format!("requests were still waiting {drain_timeout:?} after the last phase"))
    }

    fn sample_resources(&mut self, time_us: u64) {
        self.recording.resources.extend(self.scraper.drain_samples());
        let sample = self.resources.sample_generator(time_us);
        self.recording.generator_samples.push(sample);
        if let Some(processes) = &self.cluster.processes {
            self.recording.resources.extend(self.resources.sample_replicas(
                processes,
                time_us,
                sample.period_us,
            ));
        }
    }

    /// Ends the remaining faults and waits for their replicas.
    pub fn finish(mut self) -> anyhow::Result<Recording> {
        for client in self.setup.sender.pool.list_clients() {
            let statistics = client.get_statistics();
            self.recording.connected_client_count += 1;
            self.recording.polled_count += statistics.polled_count;
            self.recording.wrong_answer_count += statistics.wrong_answer_count;
        }
        self.setup.injector.shorten_faults(convert_to_s(self.setup.clock.get_time_us()));
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            self.run_steps_for(2 * REPEAT_INTERVAL)?;
            let is_repaired = self.setup.injector.list_faults().iter().all(|(fault, _)| {
                Recovery::compute(fault, &self.recording.statuses).repair_s.is_some()
            });
            if is_repaired || self.is_abandoned() || Instant::now() > deadline {
                self.sample_resources(self.setup.clock.get_time_us());
                self.recording.statuses.sort_by_key(|sample| sample.time_us);
                self.recording.faults = self.setup.injector.list_faults();
                return Ok(self.recording);
            }
        }
    }
}

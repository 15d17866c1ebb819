//! One life of the state machine: moves inputs into it, and its actions out.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use anyhow::Context as _;
use futures::FutureExt;
use selex_protocol::worker::{Action, Input, Peer, Worker};
use selex_types::{DurationHistogram, LocalTime, WorkerCommand, WorkerEvent};
use tokio::time::{Instant, Interval, MissedTickBehavior, Sleep};

use super::datasets::DatasetReporter;
use super::disk::DiskClient;
use super::executor::{Executor, Work};
use super::faults::FaultInjector;
use super::inbound::InboundConnections;
use super::outbound::OutboundLinks;
use super::watchdog::interrupt_task;
use super::{CoordinatorLink, WorkerDriver};
use crate::coalescing::count_request;

/// How often counters are reported and the scrubber takes a step.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
/// After this many frames from one kind of link, the other tasks of the runtime get a turn.
const MAX_FRAME_COUNT_PER_STEP: usize = 16;

pub struct Session<'a> {
    driver: &'a mut WorkerDriver,
    worker: Worker,
    coordinator: &'a mut dyn CoordinatorLink,
    executor: Executor,
    disk: DiskClient,
    dataset_reporter: DatasetReporter,
    inbound: InboundConnections,
    outbound: OutboundLinks,
    /// The last [`WorkerEvent::Reachable`].
    is_reachable: bool,
    /// Until then, peers may not have dialed this worker. No recovery or release of a bucket ends sooner.
    dialed_by: Instant,
    timer: Pin<Box<Sleep>>,
    maintenance_timer: Interval,
    inputs: Vec<Input>,
    actions: Vec<Action>,
    work: Vec<Work>,
    step_durations: Box<DurationHistogram>,
}

impl<'a> Session<'a> {
    pub fn new(
        driver: &'a mut WorkerDriver,
        coordinator: &'a mut dyn CoordinatorLink,
    ) -> anyhow::Result<Self> {
        let faults = FaultInjector::new(driver.faults.clone(), driver.config.address.replica);
        let executor = Executor::spawn(
            &driver.service,
            &driver.crash_log,
            driver.config.thread_count,
            driver.use_low_priority,
            driver.config.address.worker == selex_config::EMBEDDED_WORKER,
        );
        let mut maintenance_timer = tokio::time::interval(MAINTENANCE_INTERVAL);
        maintenance_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let allows_prediction = !driver.crash_log.follows_tentative_job;
        if !allows_prediction {
            tracing::warn!(
                "a prediction or an execution on predicted inputs has ended the previous process; this \
                 worker executes each chain of writes serially until it is restarted"
            );
        }
        let worker = Worker::new(driver.config.clone(), driver.service.clone(), allows_prediction);
        Ok(Self {
            worker,
            coordinator,
            executor: executor.context("cannot start the execution threads")?,
            disk: driver.disk.create_client(driver.faults.clone()),
            dataset_reporter: DatasetReporter::default(),
            inbound: InboundConnections::new(faults.clone()),
            outbound: OutboundLinks::new(driver.config.address, driver.endpoint.clone(), faults),
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
            maintenance_timer,
            is_reachable: true,
            dialed_by: Instant::now() + selex_types::timing::REFRESH_INTERVAL,
            inputs: Vec::new(),
            actions: Vec::new(),
            work: Vec::new(),
            step_durations: Box::default(),
            driver,
        })
    }

    /// Handles all that is ready. It is ready itself when the session has ended.
    pub fn poll_step(&mut self, context: &mut Context) -> Poll<anyhow::Result<()>> {
        let started_at = Instant::now();
        if !self.receive_commands(context)? {
            return Poll::Ready(Ok(()));
        }
        self.receive_inputs(context)?;
        let now = LocalTime::now();
        for input in self.inputs.drain(..) {
            self.worker.handle(now, input);
        }
        self.worker.poll_actions(now, &mut self.actions);
        let mut events = self.dispatch_actions(context, now);
        while self.maintenance_timer.poll_tick(context).is_ready() {
            self.report_datasets(context, &mut events);
            self.disk.start_scrub_step();
            self.outbound.dial_new_workers(context);
            let is_reachable = started_at < self.dialed_by
                || self.inbound.is_reachable(self.driver.config.address.replica);
            if std::mem::replace(&mut self.is_reachable, is_reachable) != is_reachable {
                events.push(WorkerEvent::Reachable(is_reachable));
            }
            events.push(WorkerEvent::StepDurations(std::mem::take(&mut self.step_durations)));
            events.push(self.create_counters_event());
            // After the counters, so that they include the damage that the pass found.
            events.extend(self.disk.take_scrub_events());
        }
        if !events.is_empty() {
            self.coordinator.send_events(events);
        }
        self.arm_timer(context);
        self.step_durations.record_duration(started_at.elapsed());
        Poll::Pending
    }

    fn report_datasets(&mut self, context: &mut Context, events: &mut Vec<WorkerEvent>) {
        let (reporter, datasets) = (&mut self.dataset_reporter, &self.driver.datasets);
        // The objects' scrub reports the end of both, and so follows any damage to a dataset.
        if let Some(request_number) = reporter.take_finished_scrub(datasets) {
            self.disk.request_scrub(request_number);
        }
        events.extend(reporter.take_event(datasets));
        if let Some(input) = reporter.take_input(datasets) {
            self.inputs.push(input);
            context.waker().wake_by_ref();
        }
    }

    /// Returns false once the coordinator is gone.
    fn receive_commands(&mut self, context: &mut Context) -> anyhow::Result<bool> {
        while let Poll::Ready(batch) = self.coordinator.poll_commands(context) {
            let Some(batch) = batch else { return Ok(false) };
            for command in batch {
                match &command {
                    WorkerCommand::Scrub { request_number } => {
                        self.dataset_reporter.start_scrub(&self.driver.datasets, *request_number)
                    }
                    WorkerCommand::Datasets(assignment) => {
                        self.driver.datasets.apply_assignment(assignment)
                    }
                    WorkerCommand::Directory(directory) => {
                        self.driver.adopt_revision(directory.revision)?;
                        let mut events = vec![WorkerEvent::Versions(Default::default())];
                        events.extend(self.driver.adopt_drain(directory));
                        self.coordinator.send_events(events);
                        self.inbound.set_directory(directory);
                        self.outbound.set_directory(directory);
                        self.driver.datasets.set_sources(&directory.workers);
                    }
                    WorkerCommand::Execute(task) => {
                        let max_version = self.driver.service.get_max_logic_version();
                        task.logic_version
                            .check_implemented(max_version)
                            .map_err(anyhow::Error::msg)?;
                        let history = self.driver.crash_log.get_history(task);
                        if history.is_refused(&task.mode) {
                            self.coordinator.send_events(vec![WorkerEvent::Refused {
                                sequence: task.sequence,
                                history,
                            }]);
                            continue;
                        }
                    }
                    WorkerCommand::Predict(task)
                        if task.logic_version > self.driver.service.get_max_logic_version() =>
                    {
                        continue;
                    }
                    WorkerCommand::Interrupt(sequence) => interrupt_task(*sequence),
                    WorkerCommand::QueryAttempts(task) => {
                        let history = self.driver.crash_log.get_history(task);
                        let event = WorkerEvent::Attempts { sequence: task.sequence, history };
                        self.coordinator.send_events(vec![event]);
                    }
                    // After a crash, only a final request may risk another.
                    WorkerCommand::Speculate { id, task }
                        if !self.driver.crash_log.is_empty()
                            || task.logic_version > self.driver.service.get_max_logic_version() =>
                    {
                        let event = WorkerEvent::Declined { id: *id, sequence: task.sequence };
                        self.coordinator.send_events(vec![event]);
                        continue;
                    }
                    _ => {}
                }
                self.inputs.push(Input::Command(command));
            }
        }
        Ok(true)
    }

    fn receive_inputs(&mut self, context: &mut Context) -> anyhow::Result<()> {
        self.executor.poll_outputs(context, &mut self.inputs)?;
        self.disk.poll_results(context, &mut self.inputs).context("the object store failed")?;
        // Until the directory arrives, dialers wait instead of being refused.
        while self.inbound.has_directory()
            && let Poll::Ready(connection) =
                std::pin::pin!(self.driver.listener.accept()).poll_unpin(context)
        {
            self.inbound.adopt_connection(connection, &mut self.driver.datasets);
        }
        poll_frames(context, |context| self.outbound.poll_inputs(context, &mut self.inputs));
        poll_frames(context, |context| self.inbound.poll_inputs(context, &mut self.inputs));
        Ok(())
    }

    /// Returns the events for the coordinator.
    fn dispatch_actions(&mut self, context: &mut Context, now: LocalTime) -> Vec<WorkerEvent> {
        let mut events = Vec::new();
        for action in self.actions.drain(..) {
            match action {
                Action::Report(event) => events.push(event),
                Action::Send { recipient: Peer::Worker(source), message } => {
                    self.outbound.send_request(context, source, message);
                }
                Action::Send { recipient: Peer::Connection(id), message } => {
                    self.inbound.send_response(id, message);
                }
                Action::Execute(execution) => {
                    count_request();
                    let attempt = self.driver.crash_log.begin_attempt(execution.task());
                    self.work.push(Work::Task(execution, attempt));
                }
                Action::RunTentative(job) => self.work.push(Work::Tentative(job)),
                Action::Load { id, key, purpose } => {
                    self.disk.start_load(context, id, key, purpose)
                }
                Action::Store(operation) => self.disk.start_operation(operation),
            }
        }
        self.executor.submit_work(&mut self.work, &self.driver.faults);
        self.outbound.flush_requests();
        self.inbound.flush_responses(now);
        events
    }

    fn create_counters_event(&self) -> WorkerEvent {
        let mut counters = self.worker.get_counters();
        counters.network_sent_bytes = self.driver.endpoint.get_sent_bytes();
        counters.rejected_fetch_message_count =
            self.inbound.rejected_count + self.outbound.rejected_count;
        counters.disk_written_bytes = self.disk.get_written_bytes();
        counters.damaged_file_count = self.disk.get_damaged_file_count();
        counters.sleeping_execution_count = self.executor.sleeping_execution_count;
        WorkerEvent::Counters(counters)
    }

    fn arm_timer(&mut self, context: &mut Context) {
        let deadline = self.worker.get_deadline().map(|deadline| deadline.to_instant().into());
        // Without a deadline the timer moves past the next maintenance, so it never fires.
        let deadline = deadline.unwrap_or_else(|| Instant::now() + 2 * MAINTENANCE_INTERVAL);
        if self.timer.deadline() != deadline {
            self.timer.as_mut().reset(deadline);
        }
        if self.timer.poll_unpin(context).is_ready() {
            context.waker().wake_by_ref();
        }
    }
}

fn poll_frames(context: &mut Context, mut poll_frame: impl FnMut(&mut Context) -> Poll<()>) {
    if (0..MAX_FRAME_COUNT_PER_STEP).all(|_| poll_frame(context).is_ready()) {
        context.waker().wake_by_ref();
    }
}

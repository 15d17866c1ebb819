//! Drives a worker: its link to the coordinator, its execution threads and its disk.

pub(crate) mod datasets;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use selex_protocol::coordinator;
use selex_protocol::worker::{Action, Input, LoadId, Peer, Rank, Worker, WorkerConfig};
use selex_types::{
    Failure, FetchMessage, LocalTime, ObjectVersion, WorkerAddress, WorkerCommand, WorkerCounters,
    WorkerEvent, WorkerId,
};

use super::machine::{Job, Machine};
use super::{NodeEvent, NodeId, ProcessId};
use crate::resources::get_message_bytes;
use crate::service::{DigestService, PredictingService};
use crate::{Cluster, Predictor};

const MAX_LINK_DELAY: Duration = Duration::from_micros(300);
/// The chance per coordinator tick that the scrubber reads a worker's whole disk.
const SCRUB_PROBABILITY: f64 = 0.01;

#[derive(Debug)]
pub(crate) enum WorkerStep {
    Join,
    Input(Input),
    /// A message has reached the worker's network interface.
    Arrival(Peer, FetchMessage),
    Timeout,
    FinishExecution(Job),
    FinishLoad(LoadId, ObjectVersion),
    ContinueStoreOperation,
    TransferDatasets,
}

pub(crate) struct WorkerProcess {
    id: ProcessId,
    worker: Worker,
    has_joined: bool,
    is_draining: bool,
    pub(super) machine: Machine,
    /// The earliest scheduled [`WorkerStep::Timeout`], on the node's clock.
    timeout: Option<LocalTime>,
    /// The version that each unanswered fetch request names.
    fetch_keys: BTreeMap<u64, ObjectVersion>,
    datasets: Option<selex_types::DatasetAssignment>,
}

impl WorkerProcess {
    pub fn get_counters(&self) -> WorkerCounters {
        self.worker.get_counters()
    }
}

impl Cluster {
    pub(crate) fn start_worker(&mut self, node: NodeId, worker: WorkerId) {
        self.nodes[node].attempts.end_executions(worker);
        let thread_count = self.nodes[node].disks.get_store(worker).info.thread_count.into();
        let config = WorkerConfig {
            address: WorkerAddress { replica: self.nodes[node].replica, worker },
            thread_count,
            cache_bytes: self.options.cache_bytes,
            repair_bytes_per_second: WorkerConfig::DEFAULT_REPAIR_BYTES_PER_SECOND,
        };
        let process = WorkerProcess {
            id: self.create_process_id(),
            worker: Worker::new(config, Arc::new(DigestService), true),
            has_joined: false,
            is_draining: false,
            machine: Machine::new(thread_count),
            timeout: None,
            fetch_keys: BTreeMap::new(),
            datasets: None,
        };
        self.get_process(node).workers.insert(worker, process);
        let delay = self.draw_link_delay(node, worker);
        self.schedule_on_worker(node, worker, delay, WorkerStep::Join);
    }

    pub(crate) fn stop_worker(&mut self, node: NodeId, worker: WorkerId) {
        if self.get_process(node).workers.remove(&worker).is_some_and(|process| process.has_joined)
        {
            self.send_to_coordinator(node, worker, coordinator::Input::WorkerLeft(worker));
        }
    }

    pub(super) fn send_command(&mut self, node: NodeId, worker: WorkerId, command: WorkerCommand) {
        // A command for an earlier process of the worker must not reach its successor.
        if self.find_worker(node, worker).is_some_and(|process| process.has_joined) {
            let attempts = &mut self.nodes[node].attempts;
            if let WorkerCommand::Interrupt(sequence) = command
                && attempts.is_stalled(worker, sequence)
            {
                // The actions of the ended process must not be performed for its successor.
                return self.schedule_on_node(
                    node,
                    Duration::ZERO,
                    NodeEvent::InterruptExecution(worker, sequence),
                );
            }
            if let Some(event) = attempts.check_command(worker, &command) {
                let input = coordinator::Input::WorkerEvents(vec![(worker, event)]);
                return self.send_to_coordinator(node, worker, input);
            }
            let delay = self.draw_link_delay(node, worker);
            self.schedule_on_worker(
                node,
                worker,
                delay,
                WorkerStep::Input(Input::Command(command)),
            );
        }
    }

    /// Does nothing if the worker is stopped.
    pub(crate) fn schedule_on_worker(
        &mut self,
        node: NodeId,
        worker: WorkerId,
        delay: Duration,
        step: WorkerStep,
    ) {
        if let Some(process) = self.find_worker(node, worker).map(|process| process.id) {
            self.schedule_on_node(node, delay, NodeEvent::Worker { worker, process, step });
        }
    }

    pub(super) fn scrub_stores(&mut self, node: NodeId) {
        if self.nodes[node].lost_data_at.is_none() || !self.random.random_bool(SCRUB_PROBABILITY) {
            return;
        }
        let workers: Vec<_> = self.get_process(node).workers.keys().copied().collect();
        let mut damaged = Vec::new();
        for worker in workers {
            let store = self.nodes[node].disks.get_store(worker);
            damaged.extend(store.scrub_versions().into_iter().map(|key| (worker, key)));
        }
        let now = self.now();
        for (worker, key) in damaged {
            self.nodes[node].scrubbed_at.insert(key, now);
            let step = WorkerStep::Input(Input::Damaged(key.object));
            self.schedule_on_worker(node, worker, Duration::ZERO, step);
        }
    }

    pub(super) fn handle_worker_step(
        &mut self,
        node: NodeId,
        worker: WorkerId,
        id: ProcessId,
        step: WorkerStep,
    ) {
        if self.find_worker(node, worker).is_none_or(|process| process.id != id) {
            return;
        }
        let _span = tracing::info_span!("worker", id = worker.0).entered();
        let input = self.complete_step(node, worker, step);
        let now = self.read_clocks(node).local;
        let process = self.get_worker(node, worker);
        if let Some(input) = input {
            process.worker.handle(now, input);
        }
        let mut actions = Vec::new();
        process.worker.poll_actions(now, &mut actions);
        process.timeout.take_if(|timeout| *timeout <= now);
        if let Some(deadline) = process.worker.get_deadline()
            && process.timeout.is_none_or(|timeout| deadline < timeout)
        {
            assert!(deadline > now, "worker {worker} of node {node} would poll in a busy loop");
            process.timeout = Some(deadline);
            let delay = deadline.duration_since(now);
            self.schedule_on_worker(node, worker, delay, WorkerStep::Timeout);
        }
        actions.into_iter().for_each(|action| self.perform_worker_action(node, worker, action));
        self.start_executions(node, worker);
    }

    fn start_executions(&mut self, node: NodeId, worker: WorkerId) {
        let now = self.now();
        while let Some(execution) = self.get_machine(node, worker).start_execution() {
            let behaviors = self.nodes[node].behaviors.iter();
            let contention = self.execution_slowdowns.get(&self.nodes[node].replica).copied();
            let factor: u32 =
                behaviors.map(|behavior| behavior.get_slowdown()).chain(contention).product();
            let cpu_us = self.scale_cpu_time(node, worker, execution.get_cpu_us());
            let duration = factor * Duration::from_micros(cpu_us.into());
            let end = self.get_machine(node, worker).enqueue_execution(now, duration);
            let step = WorkerStep::FinishExecution(execution);
            self.schedule_on_worker(node, worker, end.duration_since(now), step);
        }
    }

    fn complete_step(&mut self, node: NodeId, worker: WorkerId, step: WorkerStep) -> Option<Input> {
        let store = self.nodes[node].disks.get_store(worker);
        Some(match step {
            WorkerStep::Timeout => return None,
            WorkerStep::TransferDatasets => self.transfer_datasets(node, worker),
            WorkerStep::Input(Input::Command(WorkerCommand::Datasets(assignment))) => {
                self.assign_datasets(node, worker, &assignment);
                return None;
            }
            WorkerStep::Join => {
                let input = coordinator::Input::WorkerJoined(store.info.clone());
                self.get_worker(node, worker).has_joined = true;
                self.handle_input(node, input);
                let versions = selex_types::WorkerEvent::Versions(Default::default());
                self.handle_input(node, coordinator::Input::WorkerEvents(vec![(worker, versions)]));
                return None;
            }
            WorkerStep::Input(input) => {
                self.record_worker_input(node, worker, &input);
                self.confirm_drain(node, worker, &input);
                input
            }
            WorkerStep::Arrival(sender, message) => {
                let byte_count = get_message_bytes(&message);
                self.usage.fetched_bytes += byte_count;
                let delay = self.receive_bytes(node, worker, byte_count);
                let step = WorkerStep::Input(Input::Message { sender, message });
                self.schedule_on_worker(node, worker, delay, step);
                return None;
            }
            WorkerStep::FinishExecution(execution) => {
                self.get_machine(node, worker).running_count -= 1;
                let cpu_us = self.scale_cpu_time(node, worker, execution.get_cpu_us());
                match execution {
                    Job::Task(execution) => {
                        let is_shared =
                            execution.task().plan.iter_writes().any(|object| object.is_shared());
                        self.usage.execution_count += u64::from(!is_shared);
                        Input::Executed { output: execution.run(&DigestService), cpu_us }
                    }
                    Job::Tentative(job) => {
                        self.usage.execution_count += u64::from(job.find_executed_task().is_some());
                        let service = PredictingService { predictor: self.options.predictor, node };
                        Input::TentativeFinished { output: job.run(&service), cpu_us }
                    }
                }
            }
            WorkerStep::FinishLoad(id, key) => {
                Input::Loaded { id, result: store.load_version(key) }
            }
            WorkerStep::ContinueStoreOperation => {
                let operation = self.continue_store_operation(node, worker)?;
                tracing::trace!(?operation);
                let replica = self.nodes[node].replica;
                let store = self.nodes[node].disks.get_store(worker);
                let result = store.run_operation(operation, &self.placement, replica);
                self.start_store_operation(node, worker);
                Input::Stored(result)
            }
        })
    }

    /// Stands for the driver's answer to a directory that starts or ends the worker's drain.
    fn confirm_drain(&mut self, node: NodeId, worker: WorkerId, input: &Input) {
        let address = WorkerAddress { replica: self.nodes[node].replica, worker };
        if let Input::Command(WorkerCommand::Directory(directory)) = input
            && let Some(own) = directory.find_worker(address)
            && own.is_draining != self.get_worker(node, worker).is_draining
        {
            self.get_worker(node, worker).is_draining = own.is_draining;
            let event = WorkerEvent::Draining(own.is_draining);
            self.perform_worker_action(node, worker, Action::Report(event));
        }
    }

    fn record_worker_input(&mut self, node: NodeId, worker: WorkerId, input: &Input) {
        let replica = self.nodes[node].replica;
        match input {
            Input::Command(command) => tracing::trace!(?command),
            Input::Message {
                sender: Peer::Worker(sender),
                message: FetchMessage::Response { fetch_id, delta },
            } => {
                let key = self.get_worker(node, worker).fetch_keys.remove(fetch_id);
                tracing::trace!(?sender, ?key, is_delivered = delta.is_some(), "fetch response");
                let key = key.filter(|_| delta.is_some() && sender.replica != replica);
                self.fetches.extend(key.map(|key| (replica, key)));
            }
            _ => {}
        }
    }

    fn perform_worker_action(&mut self, node: NodeId, worker: WorkerId, action: Action) {
        let now = self.now();
        match action {
            Action::Report(event) => {
                // An abort may follow a result that a crash has kept from the coordinator.
                let may_be_discarded = self.oracle.allows_discarded_results;
                if let WorkerEvent::Executed { sequence, outcome, .. } = &event
                    && (!may_be_discarded || outcome.result == Err(Failure::OutcomeLost))
                {
                    self.oracle.record_outcome(*sequence, outcome);
                } else if matches!(event, WorkerEvent::Damaged(_)) {
                    self.nodes[node].destroyed_at = Some(now);
                }
                self.send_to_coordinator(
                    node,
                    worker,
                    coordinator::Input::WorkerEvents(vec![(worker, event)]),
                );
            }
            Action::Send { recipient, message } => {
                let Peer::Worker(recipient) = recipient else {
                    panic!("a worker sent to {recipient:?}, which asked nothing");
                };
                if let FetchMessage::RequestWithDigest { fetch_id, key, .. } = message {
                    self.get_worker(node, worker).fetch_keys.insert(fetch_id, key);
                }
                self.send_to_worker(node, worker, recipient, message);
            }
            Action::Execute(execution) => {
                if !self.nodes[node].attempts.begin_attempt(worker, execution.task()) {
                    return;
                }
                let rank = Rank::of_task(execution.task());
                self.get_machine(node, worker).queued_executions.insert(rank, Job::Task(execution));
            }
            // It keeps its thread, as a predictor that hangs does.
            Action::RunTentative(_) if self.options.predictor == Predictor::Hanging => {
                self.get_machine(node, worker).running_count += 1;
            }
            Action::RunTentative(job) => {
                let queue = &mut self.get_machine(node, worker).queued_executions;
                queue.insert(job.get_rank(), Job::Tentative(job));
            }
            Action::Load { id, key, .. } => self.start_load(node, worker, id, key),
            Action::Store(operation) => self.queue_store_operation(node, worker, operation),
        }
    }

    fn send_to_coordinator(&mut self, node: NodeId, worker: WorkerId, input: coordinator::Input) {
        let delay = self.draw_link_delay(node, worker);
        self.schedule_on_node(node, delay, NodeEvent::Input(input));
    }

    /// Returns a delay that keeps the messages between a coordinator and a worker in order.
    fn draw_link_delay(&mut self, node: NodeId, worker: WorkerId) -> Duration {
        let now = self.now();
        let (hardware, replica) = (self.options.hardware, self.nodes[node].replica);
        let departure = hardware.skip_stall(WorkerAddress { replica, worker }, now);
        let arrival = departure + hardware.one_way_delay + self.draw_delay(MAX_LINK_DELAY);
        let link_time = self.get_process(node).link_times.entry(worker).or_default();
        *link_time = arrival.max(*link_time);
        link_time.duration_since(now)
    }

    fn find_worker(&mut self, node: NodeId, worker: WorkerId) -> Option<&mut WorkerProcess> {
        self.nodes[node].process.as_mut()?.workers.get_mut(&worker)
    }

    pub(super) fn get_worker(&mut self, node: NodeId, worker: WorkerId) -> &mut WorkerProcess {
        self.find_worker(node, worker).expect("the worker is running")
    }
}

//! Gives tasks to this replica's workers, and tells them where the inputs are.

use std::time::Duration;

use selex_types::{
    Command, ExecutionMode, ExecutionUsage, Location, ObjectVersion, Outcome, Sequence, Stage,
    Task, TaskInput, WorkerCommand, WorkerId,
};
use smallvec::{SmallVec, smallvec};

use super::RequestTracker;
use super::log::{Execution, Purpose};
use crate::coordinator::{Context, Event, Outbox};

impl RequestTracker {
    /// Moves the tasks of a worker that has left to the remaining ones.
    pub fn reassign_tasks(&mut self, context: &Context, outbox: &mut Outbox, departed: WorkerId) {
        let tasks: Vec<_> = (self.log.iter())
            .filter_map(|stored| match stored.execution {
                Execution::Running(worker, purpose) if worker == departed => {
                    Some((stored.sequence, purpose))
                }
                _ => None,
            })
            .collect();
        for (sequence, purpose) in tasks {
            self.end_execution(context, outbox, sequence, Execution::NotStarted);
            if !self.log[sequence].tally.is_certified() {
                self.start_execution(context, outbox, sequence, purpose, None);
            }
        }
    }

    /// Executes a request that is not running, on `worker` or on the most suitable one. Without
    /// workers nothing starts, and escalation tries again.
    pub(super) fn start_execution(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
        purpose: Purpose,
        worker: Option<WorkerId>,
    ) {
        let stored = &self.log[sequence];
        let is_write = stored.request.plan.iter_writes().next().is_some();
        let bucket = stored.assignment.primary_bucket;
        let Some(worker) =
            worker.or_else(|| self.loads.choose_worker(&context.workers, bucket, is_write))
        else {
            return;
        };
        if context.config.parameters.execution == ExecutionMode::Replay {
            let inputs = stored.iter_inputs().map(|input| input.version);
            let is_unexecuted = |version| {
                self.log
                    .get(version)
                    .is_some_and(|producer| producer.execution == Execution::NotStarted)
            };
            for producer in self.log.find_producers(inputs, is_unexecuted) {
                self.dispatch_task(context, outbox, producer, Purpose::Replay, worker);
            }
        }
        self.dispatch_task(context, outbox, sequence, purpose, worker);
    }

    pub(super) fn cancel_execution(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
    ) {
        let Execution::Running(worker, _) = self.log[sequence].execution else { return };
        for recipient in self.list_task_recipients(context, sequence, worker) {
            outbox.send_to_worker(recipient, WorkerCommand::Cancel(sequence));
        }
        self.end_execution(context, outbox, sequence, Execution::NotStarted);
    }

    pub(super) fn end_execution(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
        next: Execution,
    ) {
        let stored = &mut self.log[sequence];
        if let Execution::Running(worker, _) = std::mem::replace(&mut stored.execution, next) {
            self.loads.remove_load(worker, stored.get_charged_cost_us());
        }
        self.resolve_waiting_workers(context, outbox, sequence);
    }

    /// Gives the waiting workers the locations of a request's outputs, once they are believed. A
    /// worker that is itself executing the request waits for that instead of fetching.
    pub(super) fn resolve_waiting_workers(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        version: Sequence,
    ) {
        let producer = &mut self.log[version];
        if producer.waiting_workers.is_empty() || producer.tally.get_believed().is_none() {
            return;
        }
        for (worker, object) in std::mem::take(&mut producer.waiting_workers) {
            let key = ObjectVersion { object, version };
            if let Some(location) = self.locate_or_wait(context, key, worker)
                && context.workers.contains(worker)
            {
                outbox.send_to_worker(worker, WorkerCommand::Resolve { key, location });
            }
        }
    }

    pub fn handle_executed(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        worker: WorkerId,
        sequence: Sequence,
        outcome: Outcome,
        usage: ExecutionUsage,
    ) {
        let stored =
            self.log.get(sequence).filter(|stored| !stored.assignment.executors.is_empty());
        if !stored.is_some_and(|stored| stored.assignment.is_shared_write) {
            outbox.counters.execution_count += 1;
            outbox.counters.execution_cpu_us += u64::from(usage.cpu_us);
        }
        let Some(stored) = stored else { return };
        let is_first = !matches!(stored.execution, Execution::Finished(_));
        outbox.emit(Event::Executed {
            client: stored.caller.client,
            declared_us: stored.charge.cost_us,
            measured_us: selex_types::compute_cost_us(usage.cpu_us.into(), usage.acquired_bytes),
        });
        record_stages(outbox, context.now.duration_since(stored.timing.dispatched_at), usage);
        self.log[sequence].timing.executed_at.get_or_insert(context.now);
        self.count_receipt(
            context,
            outbox,
            sequence,
            context.config.replica,
            Some(worker),
            outcome,
        );
        self.end_execution(context, outbox, sequence, Execution::Finished(worker));
        let stored = &self.log[sequence];
        if is_first && let Some(receipt) = stored.create_receipt() {
            outbox.broadcast_receipt(receipt);
            outbox.flush_peers(stored.waiting_peers);
        }
    }

    fn dispatch_task(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
        purpose: Purpose,
        worker: WorkerId,
    ) {
        let stored = &mut self.log[sequence];
        let (request, time, caller) = (stored.request.clone(), stored.block_time, stored.caller);
        let Command::Service(payload) = &request.request.body.command else { return };
        let (logic_version, is_aborted) = (stored.logic_version, stored.is_aborted(context));
        if !is_aborted && stored.crashed_replicas.contains(context.config.replica) {
            return;
        }
        let idempotency_key = request.request.body.get_idempotency_key().map(|key| key.0);
        stored.execution = Execution::Running(worker, purpose);
        stored.timing.dispatched_at = context.now;
        self.loads.add_load(worker, request.get_charged_cost_us());
        outbox.counters.escalated_request_count += u64::from(purpose == Purpose::Substitute);
        outbox.counters.hedged_request_count += u64::from(purpose == Purpose::Hedge);
        outbox.counters.replayed_request_count += u64::from(purpose == Purpose::Replay);
        for recipient in self.list_task_recipients(context, sequence, worker) {
            let inputs = request.plan.accesses.iter().enumerate().map(|(index, access)| {
                let Some(version) = self.log[sequence].assignment.inputs[index] else {
                    return TaskInput::Absent;
                };
                let key = ObjectVersion { object: access.object, version };
                let mut location = self.locate_or_wait(context, key, recipient);
                // Whoever has executed the request is not stalled, and has its inputs in memory.
                let sources: Vec<_> = self.log[sequence].tally.iter_workers().collect();
                if let Some(location) = location.as_mut().filter(|_| !sources.is_empty()) {
                    location.producers = sources;
                }
                TaskInput::Version { version, location }
            });
            let (payload, plan, inputs) = (payload.clone(), request.plan.clone(), inputs.collect());
            let task = Task {
                sequence,
                time,
                caller,
                logic_version,
                idempotency_key,
                is_aborted,
                payload,
                plan,
                inputs,
            };
            outbox.send_to_worker(recipient, WorkerCommand::Execute(task));
        }
    }

    /// Every worker reads the shared objects, so each executes their writes.
    fn list_task_recipients(
        &self,
        context: &Context,
        sequence: Sequence,
        worker: WorkerId,
    ) -> SmallVec<[WorkerId; 1]> {
        if self.log[sequence].assignment.is_shared_write {
            return context.workers.iter_ids().collect();
        }
        smallvec![worker]
    }

    /// Returns where `worker` can get a version, or registers it to be told later.
    fn locate_or_wait(
        &mut self,
        context: &Context,
        key: ObjectVersion,
        worker: WorkerId,
    ) -> Option<Location> {
        let Some(producer) = self.log.get_mut(key.version) else {
            let entry =
                context.state.base.find_object(key.object).filter(|entry| entry.key() == key);
            let entry = entry.expect("an input that precedes the log is in the stable checkpoint");
            return Some(Location { digest: entry.digest, producers: Vec::new() });
        };
        let is_computed_there = matches!(producer.execution, Execution::Running(running, _)
            if running == worker || producer.assignment.is_shared_write);
        let location = if is_computed_there { None } else { producer.find_output(key.object) };
        if location.is_none() && !producer.waiting_workers.contains(&(worker, key.object)) {
            producer.waiting_workers.push((worker, key.object));
        }
        location
    }

    /// Executes the request that wrote `version` again, for a worker that cannot fetch its output.
    pub fn rebuild_version(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        worker: WorkerId,
        version: Sequence,
    ) {
        if self.log.get(version).is_some_and(|producer| !producer.is_running()) {
            self.start_execution(context, outbox, version, Purpose::Replay, Some(worker));
        }
    }

    /// Cancels the running executions of the requests through `last`.
    pub(super) fn cancel_through(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        last: Sequence,
    ) {
        let covered = self.log.iter().take_while(|stored| stored.sequence <= last);
        let running: Vec<_> =
            covered.filter(|stored| stored.is_running()).map(|stored| stored.sequence).collect();
        running.into_iter().for_each(|sequence| self.cancel_execution(context, outbox, sequence));
    }
}

/// Records the stages of a task whose outcome arrived `elapsed` after its dispatch.
fn record_stages(outbox: &mut Outbox, mut elapsed: Duration, usage: ExecutionUsage) {
    for (stage, duration_us) in [
        (Stage::Inputs, usage.input_wait_us),
        (Stage::Queue, usage.queue_wait_us),
        (Stage::Execution, usage.cpu_us),
    ] {
        let duration = Duration::from_micros(duration_us.into());
        outbox.stages.record_duration(stage, duration);
        elapsed = elapsed.saturating_sub(duration);
    }
    outbox.stages.record_duration(Stage::Dispatch, elapsed);
}

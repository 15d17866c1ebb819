//! Gives tasks to this replica's workers, and tells them where the inputs are.

use std::collections::BTreeSet;
use std::time::Duration;

use selex_types::{
    EncodedOutcome, ExecutionMode, ExecutionUsage, LocalTime, Location, ObjectVersion, Outcome,
    PROGRESS_TIMEOUT, Sequence, Stage, Task, TaskMode, WorkerCommand, WorkerId,
};
use smallvec::{SmallVec, smallvec};

use super::log::{Execution, Purpose};
use super::task_batch::{Sources, TaskEntry, locate_stable_version, set_locations};
use super::{RequestTracker, StoredRequest};
use crate::coordinator::exchange::{ExecutionCost, NodeSize};
use crate::coordinator::{Context, Outbox};

impl StoredRequest {
    /// Tells admission if the request no longer counts as unfinished work. In full mode f + 1
    /// replicas certify a request, but this one must still execute it.
    pub(super) fn report_if_finished(&self, context: &Context, outbox: &mut Outbox) {
        let is_full = context.config.parameters.execution == ExecutionMode::Full;
        if self.tally.is_certified() && !(is_full && self.is_running()) {
            outbox.progress.finished.push(self.sequence);
            let outcome = self.tally.get_trusted().expect("a certified outcome is trusted");
            if self.summary.may_fill_node(outcome.as_slice()) {
                outbox.progress.full_node_sizes.extend(self.iter_full_node_sizes(outcome));
            }
        }
    }

    fn iter_full_node_sizes(&self, outcome: &EncodedOutcome) -> impl Iterator<Item = NodeSize> {
        self.request.plan.iter_sizes(outcome.iter_size_classes()).filter_map(
            |(node, size_class)| {
                let byte_count = size_class.get_byte_count() as usize;
                (node.is_table_node() && byte_count >= node.get_full_node_bytes())
                    .then_some(NodeSize { node, sequence: self.sequence, byte_count })
            },
        )
    }
}

impl RequestTracker {
    /// Moves the tasks of a worker that has left to the remaining ones.
    pub fn reassign_tasks(&mut self, context: &Context, outbox: &mut Outbox, departed: WorkerId) {
        self.discard_speculations(context, outbox, |speculation| speculation.worker == departed);
        self.remove_liveness(context, departed);
        self.vote_state.remove_worker(departed);
        for (sequence, purpose) in self.list_tasks(departed) {
            self.log[sequence].exceptions.get_mut().has_lost_worker = true;
            self.stop_retry(sequence);
            self.end_execution(context, outbox, sequence, Execution::NotStarted);
            if !self.log[sequence].tally.is_certified() {
                self.start_execution(context, outbox, sequence, purpose, None);
            }
        }
    }

    /// Moves the tasks that wait for a dataset on a worker that is not active. `is_missing` takes a
    /// worker and the number of a version.
    pub fn move_blocked_tasks(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        is_missing: impl Fn(WorkerId, u32) -> bool,
    ) {
        let is_active = |worker| context.workers.iter_active_infos().any(|info| info.id == worker);
        for worker in context.workers.iter_ids().filter(|&worker| !is_active(worker)) {
            self.discard_speculations(context, outbox, |it| it.is_running_on(worker));
            for (sequence, purpose) in self.list_tasks(worker) {
                let stored = &self.log[sequence];
                let accesses = stored.request.plan.accesses.iter();
                let mut numbers = accesses.filter_map(|access| access.object.get_dataset_number());
                // Every worker has the task of a shared write, and only this one needs a replay.
                if numbers.any(|number| is_missing(worker, number))
                    && !stored.assignment.is_shared_write
                    && !stored.tally.is_certified()
                    && purpose != Purpose::Replay
                {
                    self.cancel_execution(context, outbox, sequence);
                    self.start_execution(context, outbox, sequence, purpose, None);
                }
            }
        }
    }

    pub(super) fn list_tasks(&self, worker: WorkerId) -> Vec<(Sequence, Purpose)> {
        let find_task = |sequence: Sequence| match self.log[sequence].execution {
            Execution::Running(running, purpose) if running == worker => Some((sequence, purpose)),
            _ => None,
        };
        self.running.iter().filter_map(find_task).collect()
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
        let anchor = stored.assignment.get_anchor(context.config.replica);
        let is_spread = stored.assignment.is_spread;
        let Some(worker) = worker.or_else(|| self.loads.assign_worker(context, anchor, is_spread))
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
        self.cancel_backup(outbox, sequence);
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
            self.running.remove(&sequence);
        }
        stored.report_if_finished(context, outbox);
        self.log.close_if_complete(sequence);
        self.end_speculation(sequence);
        self.resolve_waiting_workers(context, outbox, sequence);
    }

    /// Gives the waiting workers the locations of a request's outputs, once they are trusted. A
    /// worker that is itself executing the request waits for that instead of fetching.
    pub(super) fn resolve_waiting_workers(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        version: Sequence,
    ) {
        let producer = &mut self.log[version];
        if producer.waiting_workers.is_empty() || producer.tally.get_trusted().is_none() {
            return;
        }
        for (worker, object) in std::mem::take(&mut producer.waiting_workers) {
            self.resolve_input(context, outbox, ObjectVersion { object, version }, worker);
        }
    }

    /// Tells `worker` where it can get a version, now or once that is known.
    pub(super) fn resolve_input(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        key: ObjectVersion,
        worker: WorkerId,
    ) {
        if let Some(location) = self.locate_or_wait(context, key, worker)
            && context.workers.contains(worker)
        {
            outbox.send_to_worker(worker, WorkerCommand::Resolve { key, location });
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
        let stored = self.log.get(sequence).filter(|stored| !stored.executors.is_empty());
        if !stored.is_some_and(|stored| stored.assignment.is_shared_write) {
            count_execution(outbox, usage);
        }
        let Some(stored) = stored else { return };
        let is_first = !matches!(stored.execution, Execution::Finished(_));
        outbox.progress.execution_costs.push(ExecutionCost {
            client: stored.account,
            declared_us: stored.charge.cost_us,
            measured_us: selex_types::compute_cost_us(usage.cpu_us.into(), usage.acquired_bytes),
        });
        let queue_wait = Duration::from_micros(usage.queue_wait_us.into());
        self.loads.record_queue_wait(context, worker, queue_wait);
        self.mean_loads.record_execution(stored.get_charged_cost_us(), usage);
        let task_time = context.now.duration_since(stored.timing.dispatched_at);
        let is_hedge = matches!(stored.execution, Execution::Running(_, Purpose::Hedge));
        self.mean_loads.tasks.record_task(task_time, usage, is_hedge);
        record_stages(outbox, task_time, usage);
        if let Execution::Running(silent, _) = stored.execution
            && self.silent_workers.find_backup(sequence) == Some(worker)
        {
            outbox.send_to_worker(silent, WorkerCommand::Cancel(sequence));
        }
        self.end_backup(sequence, worker);
        self.cancel_backup(outbox, sequence);
        self.log[sequence].timing.executed_at.get_or_insert(context.now);
        self.count_own_outcome(context, outbox, sequence, worker, &outcome);
        self.end_execution(context, outbox, sequence, Execution::Finished(worker));
        if is_first {
            self.broadcast_receipt(context, outbox, sequence);
        }
    }

    pub(super) fn dispatch_task(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
        purpose: Purpose,
        worker: WorkerId,
    ) {
        let Some(mode) = self.select_task_mode(context, sequence) else { return };
        self.record_dispatch(sequence, purpose, worker, context.now);
        outbox.counters.escalated_request_count += u64::from(purpose == Purpose::Substitute);
        outbox.counters.hedged_request_count += u64::from(purpose == Purpose::Hedge);
        outbox.counters.replayed_request_count += u64::from(purpose == Purpose::Replay);
        for recipient in self.list_task_recipients(context, sequence, worker) {
            self.send_task(context, outbox, sequence, mode.clone(), recipient);
        }
        self.send_predecessors(context, outbox, sequence, worker);
    }

    pub(super) fn record_dispatch(
        &mut self,
        sequence: Sequence,
        purpose: Purpose,
        worker: WorkerId,
        dispatched_at: LocalTime,
    ) {
        let stored = &mut self.log[sequence];
        stored.execution = Execution::Running(worker, purpose);
        stored.timing.dispatched_at = dispatched_at;
        self.loads.add_load(worker, stored.get_charged_cost_us());
        self.running.insert(sequence);
    }

    pub(super) fn send_task(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
        mode: TaskMode,
        worker: WorkerId,
    ) {
        let (stored, sources) = (&self.log[sequence], self.list_executors_so_far(sequence));
        let (descriptor, stable) =
            (stored.descriptor.clone(), context.state.base.position().sequence);
        let yield_count = self.compute_yield_count(stored.timing.has_low_priority);
        let batch = outbox.get_task_batch(worker, &context.state.base);
        for key in descriptor.iter_inputs().filter(|key| key.version > stable) {
            batch.locations.push(self.locate_input(context, key, worker, &sources));
        }
        let sources = self.remove_silent_workers(context, sources);
        batch.entries.push(TaskEntry { sequence, descriptor, mode, yield_count, sources });
    }

    /// Returns [`Task::yield_count`]. With as many requests as are in flight, a low priority about
    /// doubles a task's wait at most, whatever the rate and the costs. So it never starves.
    pub(super) fn compute_yield_count(&self, has_low_priority: bool) -> u32 {
        if has_low_priority { self.log.uncertified_count as u32 } else { 0 }
    }

    /// Adds the locations of the inputs that final requests have written, as far as they are known.
    pub(super) fn locate_inputs(
        &mut self,
        context: &Context,
        mut task: Task,
        worker: WorkerId,
    ) -> Task {
        let sources = self.list_executors_so_far(task.sequence);
        set_locations(&mut task, |key| {
            let is_final = key.version <= context.state.position.sequence;
            is_final.then(|| self.locate_input(context, key, worker, &sources))?
        });
        task
    }

    /// Whoever has executed a request is not stalled, and has its inputs in memory.
    fn list_executors_so_far(&self, sequence: Sequence) -> Sources {
        let stored = self.log.get(sequence).filter(|stored| !stored.tally.get_senders().is_empty());
        stored.map(|stored| stored.tally.iter_workers().collect()).unwrap_or_default()
    }

    /// Like [`Self::locate_or_wait`]. Any `sources` replace the version's producers.
    fn locate_input(
        &mut self,
        context: &Context,
        key: ObjectVersion,
        worker: WorkerId,
        sources: &Sources,
    ) -> Option<Location> {
        let Location { digest, producers } = self.locate_or_wait(context, key, worker)?;
        let producers = if sources.is_empty() { producers } else { sources.clone() };
        Some(Location { digest, producers: self.remove_silent_workers(context, producers) })
    }

    fn remove_silent_workers(&self, context: &Context, mut sources: Sources) -> Sources {
        sources.retain(|source| !self.silent_workers.contains(context, *source));
        sources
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
            return Some(locate_stable_version(&context.state.base, key, Sources::new()));
        };
        let is_computed_there = matches!(producer.execution, Execution::Running(running, _)
            if running == worker || producer.assignment.is_shared_write);
        let location = if is_computed_there { None } else { producer.find_output(key.object) };
        if location.is_none() && !producer.waiting_workers.contains(&(worker, key.object)) {
            producer.waiting_workers.push((worker, key.object));
        }
        location
    }

    /// Records that a persist job cannot fetch an output of `version`, and returns whether to rebuild it.
    ///
    /// No caller waits for a job. A producer that is only busy delivers later, and a replay would add
    /// to the load that delays it.
    pub fn is_rebuild_due(&mut self, context: &Context, version: Sequence) -> bool {
        let Some(stored) = self.log.get_mut(version) else { return false };
        let peers = context.get_peer_ids().difference(context.suspicion.faulty);
        let has_source = stored.tally.get_producers().iter().any(|it| peers.contains(it.replica));
        let first_reported_at =
            stored.exceptions.get_mut().unavailable_since.get_or_insert(context.now);
        !has_source || context.now >= *first_reported_at + PROGRESS_TIMEOUT
    }

    /// Executes the request that wrote `version` again, for a worker that cannot fetch its output.
    ///
    /// Its inputs may be unavailable too, and finding that out takes a round of fetches. So each
    /// further round executes twice as many of the requests that it depends on, back to `written_cut`.
    /// That cut's versions are on disk, and the inputs of their requests may not be.
    pub fn rebuild_version(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        worker: WorkerId,
        version: Sequence,
        written_cut: Sequence,
    ) {
        let is_idle = |version| self.log.get(version).is_some_and(|stored| !stored.is_running());
        if !is_idle(version) {
            return;
        }
        let stored = &self.log[version];
        tracing::debug!(
            %version,
            stable = %context.state.base.position().sequence,
            age = ?context.now.duration_since(stored.timing.ordered_at),
            is_shared_write = stored.assignment.is_shared_write,
            execution = ?stored.execution,
            producers = ?stored.tally.get_producers(),
            "a worker cannot fetch an output; executing its request again"
        );
        let count = stored.exceptions.get().rebuild_count;
        let (mut producers, mut remaining) = (Vec::new(), BTreeSet::from([version]));
        while producers.len() < count as usize
            && let Some(producer) = remaining.pop_last()
        {
            producers.push(producer);
            let inputs = self.log[producer].iter_inputs().map(|input| input.version);
            remaining.extend(inputs.filter(|&input| input > written_cut && is_idle(input)));
        }
        for producer in remaining {
            self.log[producer].exceptions.get_mut().rebuild_count = count.saturating_mul(2);
        }
        for &producer in producers.iter().rev() {
            self.start_execution(context, outbox, producer, Purpose::Replay, Some(worker));
        }
    }

    /// Cancels the running executions of the requests through `last`.
    pub(super) fn cancel_through(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        last: Sequence,
    ) {
        self.predicted_requests.retain(|&(sequence, _)| sequence > last);
        let mut running = self.list_backups(last);
        running.extend(self.running.iter().take_while(|&sequence| sequence <= last));
        running.into_iter().for_each(|sequence| self.cancel_execution(context, outbox, sequence));
    }
}

pub(super) fn count_execution(outbox: &mut Outbox, usage: ExecutionUsage) {
    outbox.counters.execution_count += 1;
    outbox.counters.execution_cpu_us += u64::from(usage.cpu_us);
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

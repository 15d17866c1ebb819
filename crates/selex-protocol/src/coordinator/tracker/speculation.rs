//! Executes requests while their block is being agreed on (journal/speculation.md).
//!
//! A speculative task reads only versions of final requests, and a version's name determines its
//! bytes. So a final task that equals it, input versions included, has the same outcome. Until that
//! task exists, the outcome stays in this module and the outputs stay apart in the worker: no reply,
//! receipt, fetch or other task sees them, and nothing has to be rolled back.

use std::collections::hash_map::Entry;
use std::time::Duration;

use selex_types::{
    ExecutionMode, ExecutionUsage, LocalTime, ObjectVersion, Outcome, RateLimiter, Sequence,
    SpeculationId, Task, TaskMode, WorkerCommand, WorkerId,
};

use super::RequestTracker;
use super::execution::count_execution;
use super::log::Purpose;
use super::prediction::ProposedRequests;
use super::task::{TaskDefinition, TaskParameters};
use crate::HashMap;
use crate::coordinator::SharedRequest;
use crate::coordinator::state::Prediction;
use crate::coordinator::{Context, Outbox};

/// A speculation whose block is not final after this long is dropped.
const SPECULATION_TIMEOUT: Duration = Duration::from_secs(1);
/// Discarded speculations may take one part in this many of the threads' time. That bounds what a
/// faulty leader can waste.
const WASTE_DIVISOR: u64 = 50;
const WASTE_BURST: Duration = Duration::from_secs(1);

pub(super) struct Speculation {
    id: SpeculationId,
    pub worker: WorkerId,
    definition: TaskDefinition,
    /// The last final request at its start. The worker has no locations of later versions.
    located_through: Sequence,
    cost_us: u64,
    started_at: LocalTime,
    state: SpeculationState,
}

impl Speculation {
    pub fn is_running_on(&self, worker: WorkerId) -> bool {
        self.worker == worker && matches!(self.state, SpeculationState::Running)
    }
}

enum SpeculationState {
    Running,
    /// With the time from its dispatch to its outcome.
    Finished(Outcome, ExecutionUsage, Duration),
    /// The request is final, but the speculative outcome may already be on its way.
    Confirmed,
}

pub(super) struct Speculations {
    by_sequence: HashMap<Sequence, Speculation>,
    pub proposed: ProposedRequests,
    started_count: u64,
    waste: RateLimiter,
}

impl Speculations {
    pub fn find_worker(&self, sequence: Sequence) -> Option<WorkerId> {
        self.by_sequence.get(&sequence).map(|speculation| speculation.worker)
    }
}

impl Default for Speculations {
    fn default() -> Self {
        Self {
            by_sequence: HashMap::default(),
            proposed: ProposedRequests::default(),
            started_count: 0,
            waste: RateLimiter::new(WASTE_BURST),
        }
    }
}

impl RequestTracker {
    /// Starts a verified request of a proposed block, if this replica is to execute it and that
    /// would save time.
    pub fn start_speculation(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        request: SharedRequest,
        prediction: Prediction,
    ) {
        let Prediction { sequence, time, running_time, caller, assignment } = prediction;
        let rules = &context.state.control.rules;
        let (logic_version, revision) =
            (rules.logic_version, rules.get_request_revision(request.request.body.get_revision()));
        if assignment.is_shared_write
            || !self.is_start_ordered()
            || context.config.parameters.execution == ExecutionMode::Replay
            || !self.speculations.waste.has_capacity(context.now)
        {
            return;
        }
        let anchor = assignment.get_anchor(context.config.replica);
        let inputs = assignment.inputs;
        let parameters = TaskParameters {
            sequence,
            time,
            running_time,
            caller,
            logic_version,
            revision,
            inputs,
        };
        let definition = TaskDefinition { request, parameters };
        if assignment.is_spread {
            self.speculations.proposed.insert(context, definition.clone());
        }
        if !assignment.executors.contains(context.config.replica) {
            return;
        }
        let Some(task) = definition.create_task(TaskMode::Execute) else { return };
        self.discard_speculation(context, outbox, sequence);
        let worker = self.loads.assign_worker(context, anchor, assignment.is_spread);
        let max_queue = context.config.tuning.max_speculation_queue;
        let Some(worker) =
            worker.filter(|&worker| self.loads.has_queue_within(context, worker, max_queue))
        else {
            return;
        };

        self.speculations.started_count += 1;
        let (id, cost_us) = (
            SpeculationId(self.speculations.started_count),
            definition.request.get_charged_cost_us(),
        );
        self.loads.add_load(worker, cost_us);
        let yield_count =
            self.compute_yield_count(definition.request.request.body.has_low_priority());
        let located = self.locate_inputs(context, Task { yield_count, ..task }, worker);
        outbox.send_to_worker(worker, WorkerCommand::Speculate { id, task: located });
        outbox.counters.speculated_request_count += 1;
        if assignment.is_spread {
            self.send_predecessors_of(context, outbox, &definition, worker);
        }
        let speculation = Speculation {
            id,
            worker,
            definition,
            located_through: context.state.position.sequence,
            cost_us,
            started_at: context.now,
            state: SpeculationState::Running,
        };
        self.speculations.by_sequence.insert(sequence, speculation);
    }

    /// Takes the outcome of a speculative execution, which may have been discarded since.
    pub fn handle_speculated(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        id: SpeculationId,
        sequence: Sequence,
        outcome: Outcome,
        usage: ExecutionUsage,
    ) {
        let speculation = self.speculations.by_sequence.get_mut(&sequence);
        let Some(speculation) = speculation.filter(|speculation| speculation.id == id) else {
            return count_execution(outbox, usage);
        };
        let worker = speculation.worker;
        if let SpeculationState::Confirmed = speculation.state {
            return self.handle_executed(context, outbox, worker, sequence, outcome, usage);
        }
        let elapsed = context.now.duration_since(speculation.started_at);
        speculation.state = SpeculationState::Finished(outcome, usage, elapsed);
        self.loads.remove_load(worker, speculation.cost_us);
    }

    /// Forgets a speculation that its worker has ignored, and sends the task if it is final.
    pub fn handle_declined(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        id: SpeculationId,
        sequence: Sequence,
    ) {
        let Entry::Occupied(entry) = self.speculations.by_sequence.entry(sequence) else { return };
        if entry.get().id != id {
            return;
        }
        let Speculation { worker, cost_us, state, .. } = entry.remove();
        if let SpeculationState::Confirmed = state {
            self.send_task(context, outbox, sequence, TaskMode::Execute, worker);
        } else {
            self.loads.remove_load(worker, cost_us);
        }
    }

    /// Confirms the speculation on a request that has just been ordered, and returns true, if it was
    /// right. Otherwise it discards the speculation.
    pub(super) fn confirm_speculation(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
    ) -> bool {
        let is_speculated = self.speculations.by_sequence.contains_key(&sequence);
        let mode = is_speculated.then(|| self.select_task_mode(context, sequence)).flatten();
        let Some(speculation) = self.speculations.by_sequence.get_mut(&sequence) else {
            return false;
        };
        let stored = &self.log[sequence];
        if !stored.assignment.executors.contains(context.config.replica)
            || mode != Some(TaskMode::Execute)
            || stored.define_task() != speculation.definition
        {
            self.discard_speculation(context, outbox, sequence);
            return false;
        }
        let Speculation { worker, cost_us, started_at, located_through, .. } = *speculation;
        let state = std::mem::replace(&mut speculation.state, SpeculationState::Confirmed);
        outbox.confirm_speculation(worker, sequence);
        if let SpeculationState::Finished(outcome, usage, elapsed) = state {
            // The wait for the final block is no part of the task's stages.
            self.record_dispatch(sequence, Purpose::Assigned, worker, context.now - elapsed);
            self.handle_executed(context, outbox, worker, sequence, outcome, usage);
            return true;
        }
        let unlocated: Vec<ObjectVersion> =
            stored.iter_inputs().filter(|input| input.version > located_through).collect();
        self.loads.remove_load(worker, cost_us);
        self.record_dispatch(sequence, Purpose::Assigned, worker, started_at);
        unlocated.into_iter().for_each(|key| self.resolve_input(context, outbox, key, worker));
        self.send_predecessors(context, outbox, sequence, worker);
        true
    }

    /// Forgets the confirmed speculation of a request whose execution has ended.
    pub(super) fn end_speculation(&mut self, sequence: Sequence) {
        self.speculations.by_sequence.remove(&sequence);
    }

    pub(super) fn discard_old_speculations(&mut self, context: &Context, outbox: &mut Outbox) {
        self.discard_speculations(context, outbox, |speculation| {
            context.now > speculation.started_at + SPECULATION_TIMEOUT
        });
    }

    /// Discards each unconfirmed speculation that `is_selected` accepts.
    pub(super) fn discard_speculations(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        is_selected: impl Fn(&Speculation) -> bool,
    ) {
        let selected = self.speculations.by_sequence.iter().filter(|(_, speculation)| {
            !matches!(speculation.state, SpeculationState::Confirmed) && is_selected(speculation)
        });
        for sequence in selected.map(|(&sequence, _)| sequence).collect::<Vec<_>>() {
            self.discard_speculation(context, outbox, sequence);
        }
    }

    pub(super) fn discard_speculation(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
    ) {
        let Some(speculation) = self.speculations.by_sequence.remove(&sequence) else { return };
        let Speculation { worker, cost_us, state, .. } = speculation;
        match state {
            SpeculationState::Running => self.loads.remove_load(worker, cost_us),
            SpeculationState::Finished(_, usage, _) => count_execution(outbox, usage),
            SpeculationState::Confirmed => unreachable!("request {sequence} is final"),
        }
        if context.workers.contains(worker) {
            outbox.send_to_worker(worker, WorkerCommand::Cancel(sequence));
        }
        outbox.counters.discarded_speculation_count += 1;
        let paid_off_after_us = cost_us * WASTE_DIVISOR / context.workers.count_threads().max(1);
        self.speculations.waste.charge_cost(context.now, Duration::from_micros(paid_off_after_us));
    }
}

#[cfg(test)]
mod tests {
    use selex_types::{BucketId, Caller, ClientId, ObjectId, ReplicaSet, RequestNumber, Timestamp};

    use super::*;
    use crate::coordinator::Action;
    use crate::coordinator::state::Assignment;
    use crate::coordinator::testing::{MILLISECOND, create_context, create_planned_request};

    const SEQUENCE: Sequence = Sequence(1);

    /// Returns a request in a block with `time`, which this replica is to execute.
    fn create_prediction(context: &Context, time: u64) -> (SharedRequest, Prediction) {
        let request = create_planned_request(ClientId(1), RequestNumber(0), ObjectId(7));
        let assignment = Assignment {
            inputs: [None].into_iter().collect(),
            primary_bucket: BucketId(1),
            executors: ReplicaSet::single(context.config.replica),
            ..Assignment::default()
        };
        let caller = Caller { client: ClientId(1), roles: 0 };
        let prediction = Prediction {
            sequence: SEQUENCE,
            time: Timestamp(time),
            running_time: Timestamp(time),
            caller,
            assignment,
        };
        (request.into(), prediction)
    }

    /// Speculates on a request in a block with `time`, which replaces the previous speculation.
    fn propose_request(
        tracker: &mut RequestTracker,
        context: &Context,
        outbox: &mut Outbox,
        time: u64,
    ) {
        let (request, prediction) = create_prediction(context, time);
        tracker.record_ordered_start();
        tracker.start_speculation(context, outbox, request, prediction);
    }

    #[test]
    fn outcome_of_a_discarded_speculation_is_not_used_for_the_next_one() {
        let (context, mut outbox) = (create_context(1), Outbox::default());
        let mut tracker = RequestTracker::new(&context, Vec::new());
        (1..=2).for_each(|time| propose_request(&mut tracker, &context, &mut outbox, time));
        for (id, is_finished) in [(SpeculationId(1), false), (SpeculationId(2), true)] {
            let outcome = Outcome::from_result(Ok("reply".into()));
            let usage = ExecutionUsage::default();
            tracker.handle_speculated(&context, &mut outbox, id, SEQUENCE, outcome, usage);
            let state = &tracker.speculations.by_sequence[&SEQUENCE].state;
            assert_eq!(matches!(state, SpeculationState::Finished(..)), is_finished, "{id:?}");
        }
    }

    #[test]
    fn abandoned_request_with_an_outdated_input_is_no_predecessor() {
        // The stable checkpoint has no version 0 of the object.
        for (first_input, expected_count) in [(None, 1), (Some(Sequence(0)), 0)] {
            let (context, mut outbox) = (create_context(1), Outbox::default());
            let mut tracker = RequestTracker::new(&context, Vec::new());
            tracker.record_ordered_start();
            let own = ReplicaSet::single(context.config.replica);
            for (sequence, input, executors) in
                [(SEQUENCE, first_input, ReplicaSet::EMPTY), (SEQUENCE.next(), Some(SEQUENCE), own)]
            {
                let (request, mut prediction) = create_prediction(&context, 1);
                let inputs = [input].into_iter().collect();
                prediction.sequence = sequence;
                prediction.assignment =
                    Assignment { inputs, executors, is_spread: true, ..prediction.assignment };
                tracker.start_speculation(&context, &mut outbox, request, prediction);
            }
            let is_prediction = |action: &&Action| {
                matches!(action, Action::SendToWorker { command: WorkerCommand::Predict(_), .. })
            };
            assert_eq!(outbox.counters.speculated_request_count, 1);
            assert_eq!(
                outbox.drain(context.now).iter().filter(is_prediction).count(),
                expected_count
            );
        }
    }

    #[test]
    fn blocks_that_never_become_final_waste_two_percent_of_the_threads() {
        let (mut context, mut outbox) = (create_context(1), Outbox::default());
        let mut tracker = RequestTracker::new(&context, Vec::new());
        for time in 0..10_000 {
            context.now = context.now + 10 * MILLISECOND;
            propose_request(&mut tracker, &context, &mut outbox, time);
        }
        // 2% of two threads for 100 s are 200 requests of 20 ms. The burst adds a few.
        let count = outbox.counters.speculated_request_count;
        assert!((195..210).contains(&count), "{count} speculations");
    }
}

//! Tells a worker which requests of a spread chain precede its task (journal/value-speculation.md).
//!
//! Other executors compute that task's inputs. The worker predicts their requests, so that it need not
//! wait for them to execute its own.

use std::collections::BTreeMap;

use selex_types::{Sequence, Snapshot, TaskInput, TaskMode, WorkerCommand, WorkerId};

use super::RequestTracker;
use super::log::Execution;
use super::task::TaskDefinition;
use crate::coordinator::{Context, Outbox};

/// The requests of spread chains in blocks that are not final, each with the workers that know it.
/// Those of an abandoned block stay until the order passes them or a spread request replaces them.
#[derive(Default)]
pub(super) struct ProposedRequests(BTreeMap<Sequence, (TaskDefinition, Vec<WorkerId>)>);

impl ProposedRequests {
    /// Replaces the request of another proposal at the same sequence.
    pub fn insert(&mut self, context: &Context, definition: TaskDefinition) {
        self.0.extract_if(..=context.state.position.sequence, |_, _| true).for_each(drop);
        self.0.insert(definition.parameters.sequence, (definition, Vec::new()));
    }
}

impl RequestTracker {
    /// Calls [`Self::send_predecessors_of`] for the final request `sequence`, if its chain is spread.
    pub(super) fn send_predecessors(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
        worker: WorkerId,
    ) {
        if self.log[sequence].assignment.is_spread {
            self.send_predecessors_of(context, outbox, &self.log[sequence].define_task(), worker);
        }
    }

    /// Sends `worker`, which has the task of `definition`, the requests without a trusted outcome on
    /// which that depends. It gets each once before its block is final, and once afterwards.
    pub(super) fn send_predecessors_of(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        definition: &TaskDefinition,
        worker: WorkerId,
    ) {
        let mut stack = Vec::from_iter(iter_predictable_versions(definition));
        while let Some(version) = stack.pop() {
            let Some(producer) = self.claim_predecessor(context, version, worker) else { continue };
            stack.extend(iter_predictable_versions(&producer));
            let task = producer.create_task(TaskMode::Execute);
            let mut task = task.expect("a request with outputs is for the service");
            for (access, input) in task.plan.accesses.iter().zip(&mut task.inputs) {
                // The worker's lookups of keys follow the versions of the key index.
                if access.object.is_key_table() && !access.object.is_key_index_node() {
                    *input = TaskInput::Absent;
                }
            }
            let task = self.locate_inputs(context, task, worker);
            outbox.send_to_worker(worker, WorkerCommand::Predict(task));
        }
    }

    /// Returns the request `sequence` if `worker` needs to be told of it, and records that it is.
    fn claim_predecessor(
        &mut self,
        context: &Context,
        sequence: Sequence,
        worker: WorkerId,
    ) -> Option<TaskDefinition> {
        if sequence > context.state.position.sequence {
            let is_own = self.speculations.find_worker(sequence) == Some(worker);
            let (definition, workers) = self.speculations.proposed.0.get_mut(&sequence)?;
            let is_needed = !is_own
                && !workers.contains(&worker)
                && !has_superseded_input(definition, &context.state.base);
            return is_needed.then(|| {
                workers.push(worker);
                definition.clone()
            });
        }
        let stored = self.log.get(sequence)?;
        let is_needed = stored.tally.get_trusted().is_none()
            && !matches!(stored.execution, Execution::Running(running, _) if running == worker)
            && self.predicted_requests.insert((sequence, worker));
        is_needed.then(|| stored.define_task())
    }
}

/// Returns whether an input precedes the log, and is not in the stable checkpoint `base`. That is so if
/// the request's block was abandoned, and a final one has written the object.
fn has_superseded_input(definition: &TaskDefinition, base: &Snapshot) -> bool {
    let mut inputs = definition.request.plan.accesses.iter().zip(&definition.parameters.inputs);
    inputs.any(|(access, &input)| {
        input.is_some_and(|version| version <= base.position().sequence)
            && input != base.find_object(access.object).map(|entry| entry.version)
    })
}

/// Nobody predicts a table, and every worker computes the shared objects.
fn iter_predictable_versions(definition: &TaskDefinition) -> impl Iterator<Item = Sequence> {
    let inputs = definition.request.plan.accesses.iter().zip(&definition.parameters.inputs);
    inputs
        .filter(|(access, _)| !access.object.is_key_table() && !access.object.is_shared())
        .filter_map(|(_, &version)| version)
}

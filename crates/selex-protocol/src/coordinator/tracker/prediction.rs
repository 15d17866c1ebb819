//! Tells a worker which requests of a spread chain precede its task (journal/value-speculation.md).
//!
//! Other executors compute that task's inputs. The worker predicts their requests, so that it need not
//! wait for them to execute its own.

use selex_types::{Sequence, TaskInput, TaskMode, WorkerCommand, WorkerId};

use super::log::Execution;
use super::{RequestTracker, StoredRequest};
use crate::coordinator::{Context, Outbox};

impl RequestTracker {
    /// Sends `worker`, which has the task of `sequence`, the requests without a trusted outcome on
    /// which that depends, each once.
    pub(super) fn send_predecessors(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
        worker: WorkerId,
    ) {
        if !self.log[sequence].assignment.is_spread {
            return;
        }
        let mut stack = Vec::from_iter(iter_predictable_versions(&self.log[sequence]));
        while let Some(version) = stack.pop() {
            let Some(producer) = self.log.get(version) else { continue };
            if producer.tally.get_trusted().is_some()
                || matches!(producer.execution, Execution::Running(running, _) if running == worker)
                || !self.predicted_requests.insert((version, worker))
            {
                continue;
            }
            stack.extend(iter_predictable_versions(producer));
            let task = producer.define_task().create_task(TaskMode::Execute);
            let mut task = task.expect("a request with outputs is for the service");
            for (access, input) in task.plan.accesses.iter().zip(&mut task.inputs) {
                if access.object.is_key_table() {
                    *input = TaskInput::Absent;
                }
            }
            let task = self.locate_inputs(context, task, worker);
            outbox.send_to_worker(worker, WorkerCommand::Predict(task));
        }
    }
}

/// Nobody predicts a table, and every worker computes the shared objects.
fn iter_predictable_versions(stored: &StoredRequest) -> impl Iterator<Item = Sequence> {
    let inputs = stored.iter_inputs();
    inputs.filter(|it| !it.object.is_key_table() && !it.object.is_shared()).map(|it| it.version)
}

//! The calls of the service on inputs that may be wrong, which run on the execution threads.

use std::collections::BTreeMap;
use std::sync::Arc;

use selex_service::{Context, EarlyExecution, Service, predict_outputs};
use selex_types::{
    Location, Object, ObjectId, ObjectVersion, Sequence, Task, TaskInput, create_absent_input,
};

use super::LoadedDatasets;
use super::Rank;

/// A request with those of its inputs that are known or predicted.
#[derive(Debug)]
pub(super) struct Step {
    pub task: Arc<Task>,
    pub inputs: BTreeMap<ObjectVersion, Object>,
}

/// The early execution of one task, or the predictions of several. If it crashes or hangs, no request
/// is to blame.
#[derive(Debug)]
pub struct TentativeJob {
    number: u64,
    /// In the order of their sequences.
    steps: Vec<Step>,
    is_prediction: bool,
    datasets: LoadedDatasets,
}

/// What [`TentativeJob::run`] produced.
#[derive(Debug)]
pub struct TentativeOutput {
    pub(super) number: u64,
    pub(super) result: TentativeResult,
}

#[derive(Debug)]
pub(super) enum TentativeResult {
    /// A request without a prediction has no outputs.
    Predictions(Vec<(Step, Vec<(ObjectId, Object)>)>),
    Execution(Sequence, Option<EarlyExecution>),
}

impl TentativeJob {
    pub(super) fn for_predictions(number: u64, steps: Vec<Step>, datasets: LoadedDatasets) -> Self {
        Self { number, steps, datasets, is_prediction: true }
    }

    pub(super) fn for_execution(number: u64, step: Step, datasets: LoadedDatasets) -> Self {
        Self { number, datasets, steps: vec![step], is_prediction: false }
    }

    /// Returns a number that no other job of this worker has.
    pub fn get_number(&self) -> u64 {
        self.number
    }

    /// Returns the task that the job executes, unless it only predicts.
    pub fn find_executed_task(&self) -> Option<&Task> {
        (!self.is_prediction).then(|| &*self.steps[0].task)
    }

    pub fn get_rank(&self) -> Rank {
        Rank::of_tentative_job(self.find_executed_task(), self.number)
    }

    pub fn run(self, service: &dyn Service) -> TentativeOutput {
        let result = if self.is_prediction {
            TentativeResult::Predictions(predict_chain(service, self.steps, &self.datasets))
        } else {
            let step @ Step { task, .. } = &self.steps[0];
            let execution = step.list_inputs(&self.datasets).and_then(|inputs| {
                let context = Context::from_task(task);
                EarlyExecution::run(service, &context, &task.payload, &task.plan, &inputs)
            });
            TentativeResult::Execution(task.sequence, execution)
        };
        TentativeOutput { number: self.number, result }
    }
}

/// Predicts each of `steps`, whose missing inputs are outputs of the earlier ones.
fn predict_chain(
    service: &dyn Service,
    steps: Vec<Step>,
    datasets: &LoadedDatasets,
) -> Vec<(Step, Vec<(ObjectId, Object)>)> {
    let mut predicted = BTreeMap::<ObjectVersion, Object>::new();
    let predict_step = |mut step: Step| {
        let task = &step.task;
        for (key, _) in iter_object_inputs(task) {
            if let Some(object) = predicted.get(&key) {
                step.inputs.entry(key).or_insert_with(|| object.clone());
            }
        }
        let outputs = step.list_inputs(datasets).and_then(|inputs| {
            predict_outputs(service, &Context::from_task(task), &task.payload, &task.plan, &inputs)
        });
        for (object, output) in outputs.iter().flatten().cloned() {
            predicted.insert(ObjectVersion { object, version: task.sequence }, output);
        }
        (step, outputs.unwrap_or_default())
    };
    steps.into_iter().map(predict_step).collect()
}

impl Step {
    /// Returns one object per access, with empty tables, unless an input is missing.
    fn list_inputs(&self, datasets: &LoadedDatasets) -> Option<Vec<Object>> {
        let accesses = self.task.plan.accesses.iter();
        let objects = accesses.map(|access| create_absent_input(access.object, datasets));
        let mut objects = objects.collect::<Option<Vec<_>>>()?;
        for (key, _) in iter_object_inputs(&self.task) {
            let index = self.task.plan.accesses.iter().position(|it| it.object == key.object)?;
            objects[index] = self.inputs.get(&key)?.clone();
        }
        Some(objects)
    }
}

/// Iterates over the inputs of `task` that exist and are no tables.
pub(super) fn iter_object_inputs(
    task: &Task,
) -> impl Iterator<Item = (ObjectVersion, Option<&Location>)> {
    task.plan.accesses.iter().zip(&task.inputs).filter_map(|(access, input)| match input {
        TaskInput::Version { version, location } if !access.object.is_key_table() => {
            Some((ObjectVersion { object: access.object, version: *version }, location.as_ref()))
        }
        _ => None,
    })
}

//! Chains whose tasks are executed on predicted inputs.

use selex_service::{Context, ObjectView};

use super::*;

const OBJECT: ObjectId = ObjectId(7);

/// Predicts an increment, and two for the request `wrong_sequence`.
struct PredictingService {
    wrong_sequence: u64,
}

impl Service for PredictingService {
    fn plan(&self, payload: &[u8]) -> Result<Plan, String> {
        SERVICE.plan(payload)
    }

    fn execute(
        &self,
        context: &Context,
        payload: &[u8],
        objects: &mut [ObjectView],
    ) -> Result<Vec<u8>, String> {
        SERVICE.execute(context, payload, objects)
    }

    fn predict_writes(
        &self,
        context: &Context,
        payload: &[u8],
        objects: &mut [ObjectView],
    ) -> bool {
        let count = 1 + usize::from(context.sequence.0 == self.wrong_sequence);
        (0..count).all(|_| self.execute(context, payload, objects).is_ok())
    }
}

impl Harness {
    fn run_tentative_jobs(&mut self, wrong_sequence: u64) {
        while let Some(job) = self.tentative_jobs.pop_front() {
            let output = job.run(&PredictingService { wrong_sequence });
            self.handle_inputs(vec![Input::TentativeFinished { output, cpu_us: 0 }]);
        }
    }

    /// Asserts that exactly the tasks of `sequences` have been reported since the last call, each with
    /// as many increments.
    #[track_caller]
    fn assert_reported(&mut self, sequences: impl IntoIterator<Item = u8>) {
        let reported = self.events.drain(..).filter_map(|event| match event {
            WorkerEvent::Executed { outcome, .. } => Some(outcome.write_digests[0]),
            _ => None,
        });
        let expected = sequences.into_iter().map(|value| create_object(value).digest());
        assert_eq!(Vec::from_iter(reported), Vec::from_iter(expected));
    }
}

/// Returns a worker that has the tasks `own` of a chain from request 1, and predicts the earlier ones.
fn start_chain(own: std::ops::RangeInclusive<u64>) -> Harness {
    let mut harness = Harness::with_prediction(8, true);
    harness.disk.insert(create_key(OBJECT.0, 0), create_object(0));
    harness.send_commands((1..=*own.end()).map(|sequence| {
        let location = (sequence == 1).then(|| create_location(0, &[]));
        let input = TaskInput::Version { version: Sequence(sequence - 1), location };
        let task = create_increment_task(sequence, OBJECT, input, 4000);
        if own.contains(&sequence) {
            WorkerCommand::Execute(task)
        } else {
            WorkerCommand::Predict(task)
        }
    }));
    harness
}

#[test]
fn early_results_stay_in_the_worker_until_their_inputs_are_trusted() {
    let mut harness = start_chain(1..=5);
    harness.run_tentative_jobs(0);
    assert_eq!(harness.worker.get_counters().early_execution_count, 4);
    let message =
        FetchMessage::Request { fetch_id: 1, key: create_key(OBJECT.0, 3), base: Vec::new() };
    harness.handle_inputs(vec![Input::Message { sender: Peer::Connection(1), message }]);
    assert_eq!(harness.responses, [None]);
    harness.assert_reported([]);
    harness.assert_executions(&[(1, 1)]);
    harness.assert_reported(1..=5);
}

#[test]
fn wrong_prediction_is_replaced_together_with_all_that_follows_it() {
    let mut harness = start_chain(1..=5);
    harness.run_tentative_jobs(1);
    assert_eq!(harness.run_executions().len(), 5);
    harness.assert_reported(1..=5);
    assert!(harness.worker.get_counters().discarded_early_execution_count >= 4);
}

#[test]
fn request_of_a_proposed_block_is_predicted_again_only_if_the_final_one_differs() {
    for is_replaced in [false, true] {
        let mut harness = start_chain(3..=4);
        harness.run_tentative_jobs(2 * u64::from(is_replaced));
        let input = TaskInput::Version { version: Sequence(1), location: None };
        let mut task = create_increment_task(2, OBJECT, input, 4000);
        task.time.0 += u64::from(is_replaced);
        harness.send_command(WorkerCommand::Predict(task));
        assert_eq!(harness.tentative_jobs.len(), usize::from(is_replaced));
        harness.run_tentative_jobs(0);
        let (key, location) = (create_key(OBJECT.0, 2), create_location(2, &[1]));
        harness.send_command(WorkerCommand::Resolve { key, location });
        assert!(harness.requests.is_empty());
        harness.run_tentative_jobs(0);
        harness.run_executions();
        harness.assert_reported(3..=4);
    }
}

#[test]
fn prediction_of_other_executors_output_is_used_only_with_the_trusted_digest() {
    for (wrong_sequence, fetch_count) in [(0, 0), (1, 1)] {
        let mut harness = start_chain(3..=4);
        harness.run_tentative_jobs(wrong_sequence);
        harness.assert_reported([]);
        let (key, location) = (create_key(OBJECT.0, 2), create_location(2, &[1]));
        harness.send_command(WorkerCommand::Resolve { key, location });
        assert_eq!(harness.respond_to_all(|_| Some(2)).len(), fetch_count);
        assert_eq!(harness.run_executions().len(), 2 * fetch_count);
        harness.assert_reported(3..=4);
    }
}

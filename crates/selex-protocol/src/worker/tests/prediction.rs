//! Chains whose tasks are executed on predicted inputs.

use selex_service::{Context, ObjectView};

use super::*;

const OBJECT: ObjectId = ObjectId(7);

/// Predicts an increment, and two for the request `wrong_sequence`.
pub(super) struct PredictingService {
    pub wrong_sequence: u64,
}

impl Service for PredictingService {
    fn plan(&self, _: &[u8]) -> Result<Plan, String> {
        Ok(create_increment_task(1, OBJECT, TaskInput::Absent, 4000).plan)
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

/// Returns a write of `OBJECT` with an idempotency key, whose index node has `index_input`.
fn create_keyed_task(sequence: u64, index_input: TaskInput) -> Task {
    let input = TaskInput::Version { version: Sequence(sequence - 1), location: None };
    let mut task = create_increment_task(sequence, OBJECT, input, 4000);
    let key = IdempotencyKey(Digest::ZERO);
    selex_service::add_key_tables(&mut task.plan, task.caller.client, key, task.revision).unwrap();
    selex_service::resolve_tables(&mut task.plan, |_| false, |_| false);
    task.idempotency_key = Some(key.0);
    task.inputs.extend([TaskInput::Absent, index_input]);
    task
}

/// Returns the key's index node, and its version after the abort of the key's first use.
fn create_index_node() -> (ObjectId, Object) {
    let task = create_keyed_task(1, TaskInput::Absent);
    let (context, inputs) = (Context::from_task(&task), vec![Object::default(); 3]);
    let (_, mut outputs) = selex_service::abort_request(
        &PredictingService { wrong_sequence: 0 },
        &context,
        &[],
        &task.plan,
        &inputs,
        Failure::Aborted,
    );
    (task.plan.accesses[2].object, outputs.remove(2))
}

/// Adds the keyed request 11 behind a running write, and returns whether it is executed early.
fn is_executed_early(mut harness: Harness, index_input: TaskInput) -> bool {
    let input =
        TaskInput::Version { version: Sequence(0), location: Some(create_location(0, &[])) };
    harness.disk.insert(create_key(OBJECT.0, 0), create_object(0));
    harness.send_command(create_task(10, OBJECT, input));
    harness.send_command(WorkerCommand::Execute(create_keyed_task(11, index_input)));
    harness.run_tentative_jobs(0);
    harness.worker.get_counters().early_execution_count > 0
}

#[test]
fn keyed_request_is_executed_early_only_if_its_index_node_lacks_the_key() {
    let (node, used) = create_index_node();
    for (object, is_on_disk, expected) in
        [(Object::default(), true, true), (used.clone(), true, false), (used, false, false)]
    {
        let mut harness = Harness::with_prediction(8, true);
        let location = Some(Location { digest: object.digest(), producers: Default::default() });
        harness.disk.extend(is_on_disk.then_some((create_key(node.0, 5), object)));
        let input = TaskInput::Version { version: Sequence(5), location };
        assert_eq!(is_executed_early(harness, input), expected, "on disk: {is_on_disk}");
    }
    assert!(is_executed_early(Harness::with_prediction(8, true), TaskInput::Absent));
}

#[test]
fn pending_index_node_is_looked_up_through_the_requests_that_produce_it() {
    let (node, used) = create_index_node();
    let (same_key, other_key) = (Digest::ZERO, Digest([1; _]));
    for (cached, producer_version, producer_key, expected) in [
        (Some(Object::default()), 5, other_key, true),
        (Some(Object::default()), 5, same_key, false),
        (Some(Object::default()), 6, other_key, false),
        (Some(used), 5, other_key, false),
        (None, 5, other_key, false),
    ] {
        let mut harness = Harness::with_prediction(8, true);
        if let Some(cached) = cached {
            harness.worker.context.memory.insert_cached(create_key(node.0, 5), cached);
        }
        let create_input =
            |version| TaskInput::Version { version: Sequence(version), location: None };
        let mut producer = create_keyed_task(9, create_input(producer_version));
        producer.idempotency_key = Some(producer_key);
        harness.send_command(WorkerCommand::Predict(producer));
        let is_early = is_executed_early(harness, create_input(9));
        assert_eq!(is_early, expected, "version {producer_version}, key {producer_key:?}");
    }
}

#[test]
fn new_worker_executes_no_keyed_request_early_while_its_index_node_is_pending() {
    let input = TaskInput::Version { version: Sequence(9), location: None };
    let is_early = is_executed_early(Harness::with_prediction(8, true), input);
    assert!(!is_early, "a new worker executes the request before it can look up its key");
}

use super::*;

#[test]
fn chain_runs_on_own_outputs_whatever_the_order_of_arrival() {
    let mut harness = Harness::new();
    harness.submit_task(3, create_key(7, 2), None);
    harness.send_command(create_task(1, ObjectId(7), TaskInput::Absent));
    harness.assert_executions(&[(1, 1)]);
    harness.submit_task(2, create_key(7, 1), None);
    harness.assert_executions(&[(2, 2), (3, 3)]);
    assert!(harness.requests.is_empty());
}

#[test]
fn shared_writes_run_first_and_then_the_oldest() {
    let mut harness = Harness::new();
    let objects = [(3, ObjectId(3)), (1, ObjectId(1)), (4, ObjectId::shared(0)), (2, ObjectId(2))];
    harness
        .send_commands(objects.map(|(sequence, id)| create_task(sequence, id, TaskInput::Absent)));
    assert_eq!(harness.executions.len(), 3, "the thread has 12 ms of work");
    harness.assert_executions(&[(4, 1), (1, 1), (2, 1), (3, 1)]);
}

#[test]
fn thread_gets_enough_work_for_a_stall_of_the_state_machine() {
    for (cost_us, expected_count) in [(100, 15), (1000, 6), (3000, 4), (50_000, 2)] {
        let mut harness = Harness::new();
        let create_task =
            |index| create_increment_task(index, ObjectId(index), TaskInput::Absent, cost_us);
        harness.send_commands((1..=20).map(|index| WorkerCommand::Execute(create_task(index))));
        assert_eq!(harness.executions.len(), expected_count, "{cost_us} µs");
    }
}

#[test]
fn duplicate_is_ignored_while_pending_and_runs_again_afterwards() {
    let mut harness = Harness::new();
    for _ in 0..2 {
        harness.send_command(create_task(1, ObjectId(7), TaskInput::Absent));
        harness.send_command(create_task(1, ObjectId(7), TaskInput::Absent));
        harness.assert_executions(&[(1, 1)]);
    }
}

#[test]
fn resolve_starts_the_fetch() {
    let mut harness = Harness::new();
    let key = create_key(7, 1);
    harness.submit_task(2, key, None);
    assert!(harness.requests.is_empty());
    harness.send_command(WorkerCommand::Resolve { key, location: create_location(1, &[2]) });
    harness.respond_to_all(|_| Some(1));
    harness.assert_executions(&[(2, 2)]);
}

#[test]
fn own_output_that_contradicts_the_location_is_not_used() {
    let mut harness = Harness::new();
    harness.send_command(create_task(1, ObjectId(7), TaskInput::Absent));
    harness.submit_task(2, create_key(7, 1), Some(create_location(5, &[2])));
    harness.assert_executions(&[(1, 1)]);
    harness.respond_to_all(|_| Some(5));
    harness.assert_executions(&[(2, 6)]);
}

#[test]
fn input_is_fetched_once_its_pending_producer_is_dropped() {
    let stabilize = WorkerCommand::Stabilize { sequence: Sequence(2), changes: Vec::new() };
    for command in [WorkerCommand::Cancel(Sequence(2)), stabilize] {
        let mut harness = Harness::new();
        harness.submit_task(2, create_key(7, 1), None);
        harness.submit_task(3, create_key(7, 2), Some(create_location(2, &[1])));
        assert!(harness.requests.is_empty());
        harness.send_command(command);
        harness.respond_to_all(|_| Some(2));
        harness.assert_executions(&[(3, 3)]);
    }
}

#[test]
fn prefetch_is_bounded_but_admits_an_older_task() {
    let mut harness = Harness::new();
    for sequence in 10..2000 {
        harness.submit_task(sequence, create_key(sequence, 1), Some(create_location(1, &[1])));
    }
    assert!((100..500).contains(&harness.load_count), "{}", harness.load_count);
    harness.send_command(create_task(2, ObjectId(2), TaskInput::Absent));
    harness.assert_executions(&[(2, 1)]);
    harness.respond_to_all(|_| Some(1));
    assert_eq!(harness.run_executions().len(), 1990);
}

#[test]
fn tasks_whose_inputs_never_arrive_do_not_stop_later_ones() {
    let mut harness = Harness::new();
    (10..600).for_each(|sequence| harness.submit_task(sequence, create_key(sequence, 1), None));
    harness.send_command(create_task(2000, ObjectId(2000), TaskInput::Absent));
    harness.assert_executions(&[]);
    harness.advance_ms(selex_types::timing::PROGRESS_TIMEOUT.as_millis() as u64);
    harness.send_command(create_task(2001, ObjectId(2001), TaskInput::Absent));
    harness.assert_executions(&[(2000, 1), (2001, 1)]);
}

#[test]
fn outputs_exceed_the_cache_until_they_are_stable_and_shared_objects_stay() {
    let mut harness = Harness::new();
    let shared = ObjectVersion { object: ObjectId::shared(0), version: Sequence(1) };
    harness.send_command(create_task(1, shared.object, TaskInput::Absent));
    harness.send_commands((2..=200).map(|id| create_task(id, ObjectId(id), TaskInput::Absent)));
    harness.run_executions();
    let count_in_memory = |harness: &Harness| {
        let memory = &harness.worker.context.memory;
        (2..=200).filter(|&id| memory.peek_version(create_key(id, id), None).is_some()).count()
    };
    assert_eq!(count_in_memory(&harness), 199);
    harness.stabilize(200, &[]);
    assert!((30..=CACHE_BYTES as usize / (3 * PAGE_BYTES)).contains(&count_in_memory(&harness)));
    harness.submit_task(201, shared, None);
    harness.assert_executions(&[(201, 2)]);
}

#[test]
fn omitted_input_of_a_queued_task_keeps_its_digest_after_the_loss_is_cleared() {
    let mut harness = Harness::new();
    let key = create_key(7, 1);
    harness.send_commands(
        [2, 3].map(|number| create_task(number, ObjectId(number), TaskInput::Absent)),
    );
    let input =
        TaskInput::Version { version: key.version, location: Some(create_location(5, &[])) };
    let mut task = create_increment_task(4, key.object, input, 4000);
    task.mode = selex_types::TaskMode::Skip(selex_types::IndexChange::Keep);
    harness.send_commands([WorkerCommand::DeclareLost(key), WorkerCommand::Execute(task)]);
    harness.send_command(WorkerCommand::ClearLoss(key.object));
    harness.assert_executions(&[(2, 1), (3, 1), (4, 5)]);
}

#[test]
fn rejection_names_its_omitted_input_even_if_the_worker_has_just_produced_it() {
    let (mut harness, object) = (Harness::new(), ObjectId(7));
    let input = TaskInput::Version { version: Sequence(1), location: None };
    let mut rejection = create_increment_task(2, object, input, 4000);
    rejection.mode = selex_types::TaskMode::FailWithout([object].into());
    harness.send_commands([
        create_task(1, object, TaskInput::Absent),
        WorkerCommand::Execute(rejection),
    ]);
    harness.assert_executions(&[(1, 1), (2, 1)]);
    let expected = Err(selex_types::Failure::ObjectLost(object));
    let is_rejection = |event: &_| matches!(event, WorkerEvent::Executed { outcome, .. } if outcome.result == expected);
    assert!(harness.events.iter().any(is_rejection));
}

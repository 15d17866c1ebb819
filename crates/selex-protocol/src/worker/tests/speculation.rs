use selex_types::SpeculationId;

use super::*;

const OBJECT: ObjectId = ObjectId(7);

fn create_speculation(id: u64, sequence: u64, input: TaskInput) -> WorkerCommand {
    let WorkerCommand::Execute(task) = create_task(sequence, OBJECT, input) else { unreachable!() };
    WorkerCommand::Speculate { id: SpeculationId(id), task }
}

fn create_input(version: u64) -> TaskInput {
    TaskInput::Version { version: Sequence(version), location: None }
}

/// Returns each reported execution's sequence, with its speculation if it was one.
fn take_reports(harness: &mut Harness) -> Vec<(u64, Option<u64>)> {
    let reports = harness.events.drain(..).map(|event| match event {
        WorkerEvent::Executed { sequence, .. } => (sequence.0, None),
        WorkerEvent::Speculated { sequence, id, .. } => (sequence.0, Some(id.0)),
        other => panic!("unexpected {other:?}"),
    });
    reports.collect()
}

fn is_served(harness: &mut Harness, version: u64) -> bool {
    let message =
        FetchMessage::Request { fetch_id: 0, key: create_key(OBJECT.0, version), base: Vec::new() };
    harness.handle_inputs(vec![Input::Message { sender: Peer::Connection(0), message }]);
    harness.responses.pop().unwrap().is_some()
}

#[test]
fn outputs_reach_no_peer_and_no_task_until_the_task_is_final() {
    let mut harness = Harness::new();
    harness.send_commands([
        create_speculation(1, 1, TaskInput::Absent),
        create_speculation(2, 2, create_input(1)),
    ]);
    harness.assert_executions(&[(1, 1)]);
    assert!(!is_served(&mut harness, 1));
    harness.send_command(WorkerCommand::Confirm(vec![Sequence(1)]));
    harness.assert_executions(&[(2, 2)]);
    assert!(is_served(&mut harness, 1) && !is_served(&mut harness, 2));
    assert_eq!(take_reports(&mut harness), [(1, Some(1)), (2, Some(2))]);
}

#[test]
fn task_that_is_confirmed_while_it_runs_executes_once_as_an_ordinary_one() {
    let mut harness = Harness::new();
    harness.send_command(create_speculation(1, 1, TaskInput::Absent));
    harness.send_command(WorkerCommand::Confirm(vec![Sequence(1), Sequence(2)]));
    harness.assert_executions(&[(1, 1)]);
    assert_eq!(take_reports(&mut harness), [(1, None)]);
    assert!(is_served(&mut harness, 1));
}

#[test]
fn wrong_speculation_is_dropped_whether_it_has_finished_or_was_cancelled() {
    for (has_finished, is_cancelled) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut harness = Harness::new();
        harness.send_command(create_task(1, OBJECT, TaskInput::Absent));
        harness.assert_executions(&[(1, 1)]);
        harness.send_command(create_speculation(1, 2, TaskInput::Absent));
        if has_finished {
            harness.assert_executions(&[(2, 1)]);
        }
        harness.send_commands(is_cancelled.then_some(WorkerCommand::Cancel(Sequence(2))));
        harness.send_commands([
            create_task(2, OBJECT, create_input(1)),
            create_task(3, OBJECT, create_input(2)),
        ]);
        let expected = [(2, 1), (2, 2), (3, 3)];
        harness.assert_executions(&expected[usize::from(has_finished)..]);
        let speculation = Some(u64::from(has_finished));
        assert_eq!(take_reports(&mut harness), [(1, None), (2, speculation), (2, None), (3, None)]);
    }
}

#[test]
fn result_waits_for_its_batch_until_a_timeout_or_its_confirmation() {
    let finish_first_of_two = || {
        let mut harness = Harness::new();
        harness.send_commands([1, 2].map(|id| create_speculation(id, id, TaskInput::Absent)));
        let second = harness.executions.pop_back().unwrap();
        harness.assert_executions(&[(1, 1)]);
        harness.executions.push_back(second);
        harness.advance_ms(2);
        assert_eq!(take_reports(&mut harness), []);
        harness
    };
    let mut harness = finish_first_of_two();
    harness.assert_executions(&[(2, 1)]);
    assert_eq!(take_reports(&mut harness), [(1, Some(1)), (2, Some(2))]);

    let mut harness = finish_first_of_two();
    harness.advance_ms(1);
    assert_eq!(take_reports(&mut harness), [(1, Some(1))]);

    let mut harness = finish_first_of_two();
    harness.send_command(WorkerCommand::Confirm(vec![Sequence(1)]));
    assert_eq!(take_reports(&mut harness), [(1, Some(1))]);
}

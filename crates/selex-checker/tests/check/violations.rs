//! The checker passes correct histories, and finds each kind of violation.

use selex_checker::*;
use selex_types::{Digest, Failure, ObjectId, Sequence};

use crate::server::*;
use crate::service::*;

macro_rules! assert_violations {
    ($report:expr, $pattern:pat) => {
        let violations = $report.violations;
        assert!(matches!(&violations[..], $pattern), "{violations:#?}");
    };
}

fn create_used_server() -> Server {
    let mut server = Server::new();
    server.serve_traffic(100);
    server
}

#[test]
fn correct_history_passes() {
    let mut server = create_used_server();
    server.read_object(1_000);
    server.call(&Operation::Create(1_000));
    let duplicate = server.write_object(1_000).clone();
    server.requests.push(duplicate);
    server.read_object(0).action = Action::Admin;
    let expected = Report {
        checked_count: 103,
        checked_acceptance_count: 104,
        duplicate_count: 1,
        checked_object_count: OBJECT_COUNT + 2,
        ..Report::default()
    };
    assert_eq!(server.check_history(), expected);
}

#[test]
fn objects_survive_unloading_between_batches() {
    let mut server = Server::new();
    let mut final_states = Vec::new();
    server.call(&Operation::Create(1_000));
    // Each final state ends a batch.
    for _ in 0..60 {
        server.serve_traffic(7);
        final_states.push(Record::FinalState(server.get_final_state()));
    }
    server.write_object(1_000);
    let records = [server.list_records(), final_states].concat();
    let report = check_files(&[(&server.header, records)], &CheckOptions::default());
    assert_eq!((report.checked_count, report.violations), (422, vec![]));
}

#[test]
fn state_growth_is_that_of_the_serial_execution() {
    let mut server = Server::new();
    for _ in 0..256 {
        server.write_object(3);
        server.read_object(3);
    }
    let expected = [(Sequence(256), 128 * 32), (Sequence(512), 256 * 32)];
    assert_eq!(server.check_history().state_growth, expected);
}

#[test]
fn wrong_reply_fails() {
    for result in [Ok(vec![0; 49].into()), Err(Failure::ObjectQuotaExceeded { quota: 1 })] {
        let mut server = create_used_server();
        get_acceptance(server.read_object(3)).result = result;
        assert_violations!(
            server.check_history(),
            [Violation::WrongReply { sequence: Sequence(101), .. }]
        );
    }
}

#[test]
fn skipped_work_fails() {
    let mut server = Server::with_state(2);
    let header = server.header.clone();
    server.header.settings = Default::default();
    server.read_object(1);
    server.header = header;
    assert_violations!(server.check_history(), [Violation::WrongReply { .. }]);
}

#[test]
fn lost_write_fails() {
    let mut server = create_used_server();
    let before = server.objects.clone();
    server.write_object(3);
    server.objects = before;
    assert_violations!(
        server.check_history(),
        [Violation::WrongFinalState { object: ObjectId(3), .. }]
    );
    server.read_object(3);
    assert_violations!(server.check_history(), [Violation::WrongReply { .. }, _]);
}

#[test]
fn read_of_an_old_version_fails() {
    let mut server = create_used_server();
    let before = server.objects.clone();
    server.write_object(3);
    let after = std::mem::replace(&mut server.objects, before);
    server.read_object(3);
    server.objects = after;
    assert_violations!(
        server.check_history(),
        [Violation::WrongReply { sequence: Sequence(102), .. }]
    );
}

#[test]
fn read_ordered_before_an_already_accepted_write_fails() {
    let mut server = create_used_server();
    let read = server.read_object(3);
    read.sent_at.0 += 16;
    get_acceptance(read).accepted_at.0 += 20;
    server.write_object(3);
    let (lower, higher) = (Sequence(101), Sequence(102));
    let expected = Violation::RealTimeOrder { lower, higher, delay_us: 1 };
    assert_eq!(server.check_history().violations, [expected]);
}

#[test]
fn duplicate_with_a_second_sequence_fails() {
    let mut server = create_used_server();
    let first = server.write_object(3).clone();
    let second = server.write_object(3);
    (second.request_id, second.action) = (first.request_id, first.action);
    assert_violations!(server.check_history(), [Violation::DoubleExecution { .. }, ..]);
}

#[test]
fn second_execution_that_no_client_saw_fails() {
    let mut server = create_used_server();
    server.read_object(3);
    server.requests.pop();
    assert_violations!(
        server.check_history(),
        [Violation::UnexplainedSequences { gap_count: 1, first_gap: Sequence(101), .. }]
    );
}

#[test]
fn retried_request_explains_only_its_own_gap_and_must_have_no_effect() {
    let check_retried = |server: &Server, sequence| {
        let mut records = server.list_records();
        records.push(Record::RetriedSequences(vec![Sequence(sequence)]));
        check_files(&[(&server.header, records)], &CheckOptions::default())
    };
    let mut server = create_used_server();
    server.sequence.0 += 1;
    server.write_object(3);
    assert_eq!(check_retried(&server, 101).violations, []);
    for sequence in [100, 102, 103] {
        assert_violations!(
            check_retried(&server, sequence),
            [Violation::UnexplainedSequences { .. }]
        );
    }
    let mut server = create_used_server();
    server.write_object(3);
    server.requests.pop();
    assert_violations!(check_retried(&server, 101), [Violation::WrongFinalState { .. }]);
}

#[test]
fn write_applied_twice_at_one_sequence_fails() {
    let mut server = create_used_server();
    server.write_object(3);
    server.sequence.0 -= 1;
    server.write_object(3);
    server.requests.pop();
    assert_violations!(server.check_history(), [Violation::WrongFinalState { .. }]);
}

#[test]
fn contradictory_replies_fail() {
    let mut server = create_used_server();
    let mut duplicate = server.read_object(3).clone();
    get_acceptance(&mut duplicate).result = Ok(Default::default());
    server.requests.insert(0, duplicate);
    assert_violations!(server.check_history(), [Violation::ContradictoryReplies { .. }]);

    server.requests[0].request_id = u64::MAX;
    assert_violations!(server.check_history(), [Violation::SharedSequence(Sequence(101))]);
}

#[test]
fn wrong_missing_or_extra_final_object_fails() {
    let mut server = Server::new();
    server.write_object(3);
    let changes: [fn(&mut FinalState); 3] = [
        |state| state.digests[9].1 = Digest::ZERO,
        |state| _ = state.digests.remove(9),
        |state| state.digests.push((ObjectId(1_000), Digest::ZERO)),
    ];
    let request = Record::Request(server.requests[0].clone());
    for change in changes {
        let mut state = server.get_final_state();
        change(&mut state);
        let records = vec![request.clone(), server.list_block_times(), Record::FinalState(state)];
        let report = check_files(&[(&server.header, records)], &CheckOptions::default());
        assert_violations!(report, [Violation::WrongFinalState { .. }]);
    }
    let report = check_files(
        &[(&server.header, vec![request, server.list_block_times()])],
        &CheckOptions::default(),
    );
    assert_violations!(report, [Violation::MissingFinalState]);
}

#[test]
fn unanswered_write_makes_only_dependent_results_unverifiable() {
    let mut server = create_used_server();
    server.write_object(3).acceptance = None;
    let (source, destination) = (3, 4);
    server.call(&Operation::Write(vec![source, destination]));
    server.read_object(4);
    server.read_object(5);
    let report = server.check_history();
    assert_eq!((report.checked_count, report.unverified_count), (101, 4));
    assert_eq!((report.unanswered_count, report.violation_count), (1, 0));
}

#[test]
fn unanswered_write_without_a_gap_must_have_no_effect() {
    let mut server = create_used_server();
    let before = server.objects.clone();
    server.write_object(3).acceptance = None;
    server.sequence.0 -= 1;
    assert_violations!(server.check_history(), [Violation::WrongFinalState { .. }]);
    server.objects = before;
    assert_violations!(server.check_history(), []);
}

#[test]
fn shards_together_check_everything_once() {
    let mut server = Server::new();
    server.serve_traffic(1_000);
    get_acceptance(server.read_object(3)).result = Ok(Default::default());
    server.requests.extend_from_within(..30);
    let read = server.read_object(5);
    read.action = Action::ReadBack(read.action.get_payload().unwrap().clone());
    let reports = Vec::from_iter((0..7).map(|index| {
        let options = CheckOptions { shard: Shard::new(index, 7).unwrap(), ..Default::default() };
        check_files(&[(&server.header, server.list_records())], &options)
    }));
    let sum = |get_count: fn(&Report) -> u64| reports.iter().map(get_count).sum::<u64>();
    assert_eq!(sum(|report| report.checked_count), 1_002);
    assert_eq!(sum(|report| report.checked_acceptance_count), 1_031);
    assert_eq!(sum(|report| report.read_back_count), 1);
    assert_eq!(sum(|report| report.checked_object_count), OBJECT_COUNT + 1);
    assert_eq!(sum(|report| report.violation_count), 1);
}

#[test]
fn shard_executes_only_the_writes_that_its_requests_depend_on() {
    let mut server = Server::new();
    server.write_object(1);
    server.write_object(5);
    let (source, destination) = (1, 3);
    server.call(&Operation::Write(vec![source, destination]));
    server.write_object(1);
    server.call(&Operation::Read(vec![0, 3]));
    let directory = tempfile::tempdir().unwrap();
    let path = write_history(&directory.path().join("a"), &server.header, &server.list_records());
    let options = CheckOptions { shard: Shard::new(0, 2).unwrap(), ..Default::default() };
    let report = check_histories(&[path], create_model, &options, |_, total_count| {
        assert_eq!(total_count, 3)
    });
    let report = report.unwrap();
    assert_eq!((report.checked_count, report.violations), (1, vec![]));
}

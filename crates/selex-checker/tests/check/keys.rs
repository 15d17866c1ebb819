//! A write with an idempotency key has one result and one effect, however often it is repeated.

use selex_checker::*;
use selex_types::{Digest, Failure, ObjectId, Revision, Sequence};

use crate::server::*;
use crate::service::Operation;

const ABSENT_OBJECT: u64 = 1_000;

/// Serves a write of `object` with the key "a", and its repeat, for which the server uses `key`.
fn serve_repeated_write(object: u64, key: &str) -> Server {
    let (mut server, operation) = (Server::new(), Operation::Write(vec![object]));
    let request_id = server.call_with_key(&operation, Some("a")).request_id;
    let repeat = server.call_with_key(&operation, Some(key));
    repeat.request_id = request_id;
    repeat.action = Action::KeyRepeat;
    let acceptance = get_acceptance(repeat);
    if let Err(Failure::Repeated { sequence, reply }) = acceptance.result.clone() {
        acceptance.sequence = sequence;
        acceptance.result = Ok(reply);
    }
    server
}

#[test]
fn repeated_reply_or_failure_passes() {
    for object in [3, ABSENT_OBJECT] {
        let mut server = serve_repeated_write(object, "a");
        server.call_with_key(&Operation::WriteShared, Some("b"));
        server.serve_traffic(20);
        let report = server.check_history();
        assert_eq!((report.checked_count, report.duplicate_count), (22, 1));
        assert_eq!((report.unverified_count, report.violations), (0, vec![]));
    }
}

#[test]
fn repeat_that_executes_fails() {
    let violations = serve_repeated_write(3, "b").check_history().violations;
    let (first, second) = (Sequence(1), Sequence(2));
    assert_eq!(violations[0], Violation::DoubleExecution { request_id: 1, first, second });
}

#[test]
fn repeat_that_executes_and_returns_the_first_reply_fails() {
    let mut server = serve_repeated_write(3, "b");
    server.requests[1].acceptance = server.requests[0].acceptance.clone();
    let violations = server.check_history().violations;
    assert!(matches!(violations[0], Violation::WrongFinalState { .. }), "{violations:?}");
}

#[test]
fn repeat_with_another_result_fails() {
    for result in [Ok(Default::default()), Err(Failure::Aborted)] {
        let mut server = serve_repeated_write(3, "a");
        get_acceptance(&mut server.requests[1]).result = result;
        let expected = Violation::ContradictoryReplies { request_id: 1, sequence: Sequence(1) };
        assert_eq!(server.check_history().violations, [expected]);
    }
}

#[test]
fn repeat_explains_only_one_sequence_number() {
    let mut server = serve_repeated_write(3, "a");
    server.read_object(3);
    server.requests.pop();
    let violations = server.check_history().violations;
    assert!(
        matches!(violations[..], [Violation::UnexplainedSequences { gap_count: 1, .. }]),
        "{violations:?}"
    );
}

#[test]
fn table_that_lacks_an_entry_fails() {
    // After 500 keys, the index has the replies.
    for (is_index, key_count) in [(false, 20), (true, 20), (true, 500)] {
        let mut server = Server::new();
        let call_with_keys = |server: &mut Server, keys: std::ops::Range<u32>| {
            for key in keys {
                server.call_with_key(&Operation::Write(vec![3]), Some(&key.to_string()));
            }
        };
        call_with_keys(&mut server, 0..key_count);
        let mut outdated = server.objects.clone();
        call_with_keys(&mut server, key_count..key_count + 1);
        assert_eq!(server.check_history().violations, []);
        let is_selected = |id: ObjectId| id.is_table_node() && id.is_key_index_node() == is_index;
        server.objects.retain(|&id, _| !is_selected(id));
        server.objects.extend(outdated.extract_if(.., |&id, _| is_selected(id)));
        let violations = server.check_history().violations;
        assert!(
            matches!(violations[..], [Violation::WrongFinalState { object, .. }] if is_selected(object)),
            "{violations:?}"
        );
    }
}

#[test]
fn index_with_the_replies_of_a_grown_table_passes() {
    let mut server = Server::new();
    server.full_nodes.push(ObjectId::table(ObjectId(3), Digest::ZERO).get_root_node());
    for key in 0..50 {
        server.call_with_key(&Operation::Write(vec![3 + key % 2]), Some(&key.to_string()));
    }
    assert_eq!(server.check_history().violations, []);
}

#[test]
fn only_a_keyed_creation_explains_a_sequence_number_before_it() {
    let creation = Operation::Create(ABSENT_OBJECT);
    for (operation, key, is_explained) in [
        (&creation, Some("a"), true),
        (&creation, None, false),
        (&Operation::Write(vec![3]), Some("a"), false),
    ] {
        let mut server = Server::new();
        server.call(&Operation::Write(vec![ABSENT_OBJECT]));
        server.requests.clear();
        server.call_with_key(operation, key);
        let violations = server.check_history().violations;
        assert_eq!(violations.is_empty(), is_explained, "{violations:?}");
    }
}

#[test]
fn keys_are_checked_under_the_revision_in_force() {
    let mut server = Server::new();
    server.call_with_key(&Operation::Write(vec![1]), Some("before"));
    server.revision = Revision::NEWEST;
    server.call_with_key(&Operation::Write(vec![2]), Some("after"));
    let count_violations = |revisions: &[(u64, Revision)]| {
        let mut records = server.list_records();
        records.extend(
            revisions
                .iter()
                .map(|&(last, revision)| Record::RevisionUntil(Sequence(last), revision)),
        );
        check_files(&[(&server.header, records)], &CheckOptions::default()).violations.len()
    };
    let revisions = [(1, Revision::CURRENT), (2, server.revision)];
    assert_eq!(count_violations(&revisions), 0);
    assert!(count_violations(&revisions[..1]) > 0 && count_violations(&revisions[1..]) > 0);
}

//! A failed request took effect by its deadline, or never did.

use selex_checker::*;
use selex_types::{ClientId, RequestId, RequestNumber, Sequence, SessionId, Timestamp};

use crate::server::*;

const ID: RequestId =
    RequestId { client: ClientId(1), session: SessionId(1), number: RequestNumber(1) };

/// Serves a write at block time 1 whose caller fails, and a read of the written object.
fn serve_failed_write(deadline: u64, is_final: bool) -> (Server, LateRequest) {
    let mut server = Server::new();
    let request = server.write_object(3);
    let Acceptance { sequence, result, accepted_at } = request.acceptance.take().unwrap();
    let attempt = Some((ID, Timestamp(deadline)));
    request.failure = Some(CallFailure { timeout_at: accepted_at, attempt, is_final });
    server.read_object(3);
    (server, LateRequest { id: ID, sequence, time: Timestamp(1), result })
}

fn check_with(server: &Server, late_requests: Vec<LateRequest>) -> Report {
    let records = [server.list_records(), vec![Record::LateRequests(late_requests)]].concat();
    check_files(&[(&server.header, records)], &CheckOptions::default())
}

#[test]
fn failed_write_that_met_its_deadline_is_replayed() {
    let (server, late) = serve_failed_write(1, false);
    let report = check_with(&server, vec![late]);
    assert_eq!((report.failed_count, report.late_count, report.checked_count), (1, 1, 2));
    assert_eq!(
        (report.unverified_count, report.unanswered_count, report.violations),
        (0, 0, vec![])
    );
}

#[test]
fn effect_after_the_deadline_or_after_a_final_failure_is_a_violation() {
    let (request_id, sequence) = (1, Sequence(1));
    for (deadline, is_final, expected) in [
        (0, false, Violation::OrderedAfterDeadline { request_id, sequence, delay_us: 1 }),
        (1, true, Violation::FinalFailureTookEffect { request_id, sequence }),
    ] {
        let (server, late) = serve_failed_write(deadline, is_final);
        assert_eq!(check_with(&server, vec![late]).violations, [expected]);
    }
}

#[test]
fn effect_that_the_cluster_does_not_report_is_a_violation() {
    let violations = check_with(&serve_failed_write(1, false).0, vec![]).violations;
    assert!(matches!(violations[0], Violation::UnexplainedSequences { .. }), "{violations:?}");
}

#[test]
fn effect_long_after_the_timeout_is_a_violation_whatever_the_block_time() {
    let mut server = Server::new();
    let read = server.read_object(3);
    read.sent_at.0 += 3_000_000;
    get_acceptance(read).accepted_at.0 += 3_000_000;
    let write = server.write_object(3);
    let Acceptance { sequence, result, accepted_at } = write.acceptance.take().unwrap();
    let attempt = Some((ID, Timestamp(u64::MAX)));
    write.failure = Some(CallFailure { timeout_at: accepted_at, attempt, is_final: false });
    let late = LateRequest { id: ID, sequence, time: Timestamp(2), result };
    assert!(matches!(
        check_with(&server, vec![late]).violations[..],
        [Violation::RealTimeOrder { .. }]
    ));
}

#[test]
fn without_the_history_of_the_cluster_dependent_results_are_unverified() {
    let report = serve_failed_write(1, false).0.check_history();
    assert_eq!((report.unverified_count, report.violations), (2, vec![]));
}

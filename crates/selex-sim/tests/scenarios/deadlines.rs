//! Deadlines, final refusals, and clients whose clocks are wrong.

use selex_client::{CallError, PreparedRequest};
use selex_sim::byzantine::ForcedProposal;
use selex_sim::{Operation, create_profile};
use selex_types::limits::SESSION_ID_OFFSET;
use selex_types::{AdminCommand, Answer, RequestBody, RequestOptions, SessionId};

use crate::*;

fn prepare_write(cluster: &mut Cluster, client: ClientId) -> PreparedRequest {
    cluster.prepare_operation(client, Operation::write(OBJECT), RequestOptions::default())
}

fn count_ordered_requests(cluster: &mut Cluster) -> u64 {
    cluster.wait_for_checkpoint();
    cluster.get_stable_snapshot().position().sequence.0
}

#[test]
fn request_that_timed_out_in_an_outage_never_takes_effect() {
    let mut cluster = start_cluster(1);
    cluster.pause_replica(ReplicaId(0));
    cluster.pause_replica(ReplicaId(1));
    let request = prepare_write(&mut cluster, CLIENT);
    let handle = cluster.send_request(&request, 2 * SECOND);
    assert!(!cluster.wait_for_answer(handle).get_error().unwrap().is_final());
    // Two pools hold the request, a third gets it when it resumes, and a faulty leader proposes it.
    cluster.add_behavior(ReplicaId(2), ForcedProposal(vec![request.get_attempt().unwrap()]));
    cluster.resume_replica(ReplicaId(0));
    cluster.call_operation(OTHER_CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.resume_replica(ReplicaId(1));
    assert_eq!(count_ordered_requests(&mut cluster), 1);
    assert_eq!(cluster.sum_statuses(|status| status.pooled_request_count), 0);
    cluster.resolve_request(&request);
    assert!(matches!(cluster.wait_for_answer(handle).get_error(), Some(CallError::Expired { .. })));

    cluster.send_request(&request, 2 * SECOND);
    assert!(cluster.wait_for_answer(handle).get_result().is_ok());
    assert_eq!(count_ordered_requests(&mut cluster), 2);
}

#[test]
fn request_that_is_not_ordered_gets_a_definite_answer_within_its_timeout() {
    let mut cluster = start_cluster(1);
    // The client's own earlier writes keep the object busy for ten seconds.
    cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
    for _ in 0..200 {
        cluster.submit_operation(CLIENT, Operation { cost_us: 50_000, ..Operation::write(OBJECT) });
    }
    cluster.run_for(10 * MILLISECOND);
    for timeout in [400 * MILLISECOND, 2 * SECOND] {
        let request = prepare_write(&mut cluster, CLIENT);
        let handle = cluster.send_request(&request, timeout);
        if cluster.wait_for_answer(handle).get_error().is_some_and(|error| !error.is_final()) {
            cluster.resolve_request(&request);
        }
        let submission = cluster.wait_for_answer(handle);
        assert!(matches!(submission.get_error(), Some(CallError::Expired { .. })));
        assert!(submission.get_failure_latency() < Some(timeout));
    }
}

#[test]
fn call_outlasts_many_attempts_and_takes_effect_once() {
    let mut cluster = start_cluster(1);
    crash_replicas(&mut cluster, ReplicaSet::all(2), DataLoss::None);
    let handle = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    let first_attempt = cluster.get_submission(handle).request.clone();
    cluster.run_for(90 * SECOND);
    cluster.add_behavior(ReplicaId(2), ForcedProposal(vec![first_attempt.clone()]));
    ReplicaSet::all(2).iter().for_each(|replica| cluster.resume_replica(replica));
    let submission = cluster.wait_for_answer(handle);
    assert!(submission.get_result().is_ok());
    assert!(submission.request.body.get_deadline() > first_attempt.body.get_deadline());
    assert_eq!(count_ordered_requests(&mut cluster), 1);
}

#[test]
fn request_that_was_reported_as_unauthorized_is_not_ordered_after_registration() {
    let mut cluster = start_cluster(1);
    let client = ClientId(300);
    let handle = cluster.submit_operation(client, Operation::write(OBJECT));
    let submission = cluster.wait_for_answer(handle);
    assert_eq!(submission.get_error(), Some(&CallError::Unauthorized { client }));
    assert!(submission.get_failure_latency() < Some(3 * SECOND));
    let proposal = ForcedProposal(vec![submission.request.clone()]);
    cluster.add_behavior(ReplicaId(0), proposal);
    let command = AdminCommand::AddClient { client, profile: create_profile(client) };
    let handle = cluster.submit_admin(ADMINISTRATOR, command);
    assert!(cluster.wait_for_answer(handle).get_result().is_ok());
    assert_eq!(count_ordered_requests(&mut cluster), 1);
}

#[test]
fn leader_cannot_order_a_request_without_a_deadline() {
    let mut cluster = start_cluster(1);
    let command = cluster.create_command(Operation::write(OBJECT));
    let mut body = RequestBody { terms: None, ..cluster.create_request(CLIENT, command).body };
    body.id.session = SessionId(cluster.now().0);
    let handle = cluster.submit_body(body);
    let submission = cluster.wait_for_answer(handle);
    assert!(matches!(submission.get_error(), Some(CallError::Expired { .. })));
    let proposal = ForcedProposal(vec![submission.request.clone()]);
    cluster.add_behavior(ReplicaId(0), proposal);
    assert_eq!(count_ordered_requests(&mut cluster), 0);
}

#[test]
fn session_from_a_clock_that_is_hours_ahead_locks_no_one_out() {
    let mut cluster = start_cluster(1);
    let command = cluster.create_command(Operation::write(OBJECT));
    let mut body = cluster.create_request(CLIENT, command).body;
    body.id.session = SessionId(SESSION_ID_OFFSET + (cluster.now() + 8 * 3600 * SECOND).0);
    let handle = cluster.submit_body(body);
    let proposal = ForcedProposal(vec![cluster.get_submission(handle).request.clone()]);
    cluster.add_behavior(ReplicaId(0), proposal);
    assert!(!matches!(cluster.wait_for_answer(handle).get_answer(), Some(Answer::Ordered { .. })));
    cluster.run_for(31 * SECOND);
    for _ in 0..2 * BASE_SESSION_COUNT {
        cluster.open_session(CLIENT, create_client_key(CLIENT));
        cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
    }
}

/// Makes calls at each age of the client's report of the time, while block clocks slew back at 2%.
/// Each request reaches the replicas 10 ms after `timeout`, and the oracle checks its block's time.
fn delay_calls_while_clocks_slew(timeout: Duration) {
    for step_count in 80..130 {
        let mut cluster = start_cluster(1);
        let replicas = cluster.get_replicas();
        replicas.iter().for_each(|replica| cluster.set_clock_skew(replica, SECOND));
        cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
        for step in 1..=step_count {
            cluster.run_for(100 * MILLISECOND);
            let skew = SECOND - step * 2 * MILLISECOND;
            replicas.iter().for_each(|replica| cluster.set_clock_skew(replica, skew));
        }
        let request = prepare_write(&mut cluster, CLIENT);
        replicas.iter().for_each(|replica| cluster.pause_replica(replica));
        cluster.send_request(&request, timeout);
        cluster.run_for(timeout + 10 * MILLISECOND);
        replicas.iter().for_each(|replica| cluster.resume_replica(replica));
        cluster.run_for(SECOND);
        cluster.wait_for_checkpoint();
    }
}

#[test]
fn call_is_not_ordered_after_its_timeout_while_clocks_slew() {
    delay_calls_while_clocks_slew(500 * MILLISECOND);
}

#[test]
fn call_with_a_short_timeout_is_not_ordered_after_it_while_clocks_slew() {
    delay_calls_while_clocks_slew(100 * MILLISECOND);
}

/// The oracle checks the time of each request's block.
#[test]
fn call_on_a_slow_link_is_not_ordered_after_its_timeout_while_clocks_slew() {
    let mut cluster = start_cluster(1);
    let (replicas, mut skew) = (cluster.get_replicas(), 3 * SECOND);
    replicas.iter().for_each(|replica| cluster.set_clock_skew(replica, skew));
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.set_client_link_delay(1250 * MILLISECOND);
    let mut handles = Vec::new();
    for step in 1..=1200 {
        cluster.run_for(100 * MILLISECOND);
        skew -= 2 * MILLISECOND;
        replicas.iter().for_each(|replica| cluster.set_clock_skew(replica, skew));
        if step % 100 == 0 {
            let request = prepare_write(&mut cluster, CLIENT);
            handles.push(cluster.send_request(&request, 800 * MILLISECOND));
        }
    }
    cluster.run_for(5 * SECOND);
    cluster.wait_for_checkpoint();
    assert!(handles.iter().all(|&handle| cluster.wait_for_answer(handle).get_error().is_some()));
}

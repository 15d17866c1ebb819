//! Exactly-once requests, and clients that break the rules.

use selex_sim::byzantine::ForcedProposal;
use selex_sim::{Conditions, Operation};
use selex_types::limits::{MAX_ACCESS_COUNT, MAX_REPLY_BYTES};
use selex_types::{
    AccessMode, Answer, Command, Failure, Refusal, RequestBody, RequestId, RequestNumber, SessionId,
};

use crate::administration::run_command;
use crate::*;

fn count_ordered_requests(cluster: &mut Cluster) -> u64 {
    cluster.wait_for_checkpoint();
    cluster.get_stable_snapshot().position().sequence.0
}

#[test]
fn duplicate_gets_the_first_reply_after_a_checkpoint_a_restart_and_a_placement_change() {
    let mut cluster = start_cluster(1);
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    let expected = cluster.wait_for_answer(request).get_result().clone();
    let demote_maintainer = |cluster: &mut Cluster| {
        let maintainer = get_ranked(cluster, 0..1);
        crash_replicas(cluster, maintainer, DataLoss::None);
        cluster.wait_until_demoted(maintainer);
    };
    for change in
        [|cluster: &mut Cluster| cluster.run_for(3 * SECOND), cut_power, demote_maintainer]
    {
        change(&mut cluster);
        cluster.resubmit_request(request);
        assert_eq!(*cluster.wait_for_answer(request).get_result(), expected);
    }
    assert_eq!(count_ordered_requests(&mut cluster), 1);
}

#[test]
fn request_that_a_leader_proposes_again_takes_effect_once() {
    let mut cluster = start_cluster(1);
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    let request = cluster.wait_for_answer(request).request.clone();
    cluster.add_behavior(ReplicaId(0), ForcedProposal(vec![request; 2]));
    assert_eq!(count_ordered_requests(&mut cluster), 1);
    // The second request acknowledges the first, whose reply is then discarded.
    cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
    assert_eq!(count_ordered_requests(&mut cluster), 2);
}

#[test]
fn retry_after_a_lost_attempt_or_lost_replies_gets_a_result() {
    let mut cluster = start_cluster(1);
    let total_loss = Conditions { loss_probability: 1.0, ..Conditions::default() };
    for is_attempt_lost in [true, false] {
        cluster.set_conditions(if is_attempt_lost { total_loss } else { Conditions::default() });
        let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
        cluster.set_conditions(total_loss);
        cluster.run_for(250 * MILLISECOND);
        assert_eq!(cluster.get_submission(request).replies, []);
        cluster.set_conditions(Conditions::default());
        assert!(cluster.wait_for_answer(request).get_result().is_ok());
    }
    assert_eq!(count_ordered_requests(&mut cluster), 2);
}

#[test]
fn only_one_of_two_requests_with_one_number_takes_effect() {
    let mut cluster = start_cluster(1);
    let first = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    let command = cluster.create_command(Operation::write(OBJECT));
    let second = cluster
        .submit_body(RequestBody { command, ..cluster.get_submission(first).request.body.clone() });
    cluster.wait_for_all_answers();
    let answers = [first, second].map(|request| cluster.get_submission(request).get_answer());
    assert!(answers.contains(&Some(&Answer::NumberReused)));
    assert_eq!(count_ordered_requests(&mut cluster), 1);
}

#[test]
fn acknowledged_request_does_not_execute_again() {
    let mut cluster = start_cluster(1);
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    cluster.wait_for_answer(request);
    cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
    cluster.resubmit_request(request);
    assert_eq!(cluster.wait_for_answer(request).get_answer(), Some(&Answer::Acknowledged));
}

#[test]
fn session_flood_evicts_only_the_flooder_and_its_sessions_never_execute_again() {
    let mut cluster = start_cluster(1);
    let [own, other] = [CLIENT, OTHER_CLIENT]
        .map(|client| cluster.submit_operation(client, Operation::write(OBJECT)));
    cluster.wait_for_all_answers();
    let unsent = cluster.prepare_operation(CLIENT, Operation::write(OBJECT), Default::default());
    for _ in 0..2 * MAX_SESSION_COUNT {
        cluster.open_session(CLIENT, create_client_key(CLIENT));
        cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
    }
    cluster.resubmit_request(own);
    cluster.resubmit_request(other);
    assert_eq!(cluster.wait_for_answer(own).get_answer(), Some(&Answer::SessionExpired));
    assert!(cluster.wait_for_answer(other).get_result().is_ok());
    let late = cluster.send_request(&unsent, Duration::MAX);
    assert_eq!(cluster.wait_for_answer(late).get_answer(), Some(&Answer::SessionClosed));
    let tables = cluster.get_stable_snapshot().decode_client_tables().unwrap();
    assert_eq!(tables[CLIENT.0 as usize][&CLIENT].sessions.len(), MAX_SESSION_COUNT);
}

fn evict_first_session_and_restart(cluster: &mut Cluster) {
    for _ in 0..2 * MAX_SESSION_COUNT {
        cluster.open_session(CLIENT, create_client_key(CLIENT));
        cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    }
    cluster.wait_for_checkpoint();
    cut_power(cluster);
}

#[test]
fn unordered_request_of_an_evicted_session_is_proven_so_between_ordered_ones() {
    let mut cluster = start_cluster(1);
    let requests = [(); 6]
        .map(|()| cluster.prepare_operation(CLIENT, Operation::write(OBJECT), Default::default()));
    let is_ordered = [false, true, false, false, true, true];
    for (request, _) in requests.iter().zip(is_ordered).filter(|&(_, is_ordered)| is_ordered) {
        let handle = cluster.send_request(request, Duration::MAX);
        assert!(cluster.wait_for_answer(handle).get_result().is_ok());
    }
    evict_first_session_and_restart(&mut cluster);
    for (request, is_ordered) in requests.iter().zip(is_ordered) {
        let expected = if is_ordered { Answer::SessionExpired } else { Answer::SessionClosed };
        let handle = cluster.send_request(request, Duration::MAX);
        assert_eq!(cluster.wait_for_answer(handle).get_answer(), Some(&expected));
    }
}

#[test]
fn evicted_session_withholds_a_new_number_only_from_ordered_writes_without_a_key() {
    let mut cluster = start_cluster(1);
    let modes = [AccessMode::Read, AccessMode::Write].into_iter().cycle().take(5);
    let requests = Vec::from_iter(modes.map(|mode| {
        let operation = Operation::new(mode, [OBJECT]);
        (mode, cluster.prepare_operation(CLIENT, operation, Default::default()))
    }));
    for (_, request) in &requests {
        let handle = cluster.send_request(request, Duration::MAX);
        assert!(cluster.wait_for_answer(handle).get_result().is_ok());
    }
    evict_first_session_and_restart(&mut cluster);
    for (mode, request) in &requests {
        let expected = match mode {
            AccessMode::Read => Answer::SessionClosed,
            _ => Answer::SessionExpired,
        };
        let handle = cluster.send_request(request, Duration::MAX);
        assert_eq!(cluster.wait_for_answer(handle).get_answer(), Some(&expected));
    }
}

#[test]
fn burst_of_new_sessions_evicts_none_until_they_are_idle() {
    let mut cluster = start_cluster(1);
    let call_in_new_session = |cluster: &mut Cluster| {
        cluster.open_session(CLIENT, create_client_key(CLIENT));
        cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
    };
    let first = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    cluster.wait_for_answer(first);
    (0..2 * BASE_SESSION_COUNT).for_each(|_| call_in_new_session(&mut cluster));
    cluster.resubmit_request(first);
    assert!(cluster.wait_for_answer(first).get_result().is_ok());

    cluster.run_for(Duration::from_secs(31));
    call_in_new_session(&mut cluster);
    cluster.wait_for_checkpoint();
    let tables = cluster.get_stable_snapshot().decode_client_tables().unwrap();
    // The first session retains a write.
    assert_eq!(tables[CLIENT.0 as usize][&CLIENT].sessions.len(), BASE_SESSION_COUNT + 1);
}

#[test]
fn unknown_objects_cost_no_execution_and_no_state() {
    let mut cluster = start_cluster(1);
    let objects: Vec<ObjectId> = (1000..33_000).map(ObjectId).collect();
    for objects in objects.chunks(MAX_ACCESS_COUNT) {
        cluster
            .submit_operation(CLIENT, Operation::new(AccessMode::Write, objects.iter().copied()));
    }
    cluster.wait_until_settled();
    let mut results = cluster.get_submissions().iter().map(Submission::get_result);
    assert!(results.all(|result| matches!(result, Err(Failure::UnknownObject(_)))));
    assert_eq!(cluster.sum_statuses(|status| status.counters.execution_count), 0);
    assert_eq!(cluster.get_stable_snapshot().iter_objects().count(), 41);
}

#[test]
fn client_cannot_create_an_object_with_the_companions_of_another() {
    let mut cluster = start_cluster(1);
    let create = |object| Operation::new(AccessMode::Create, [object]);
    cluster.call_operation(OTHER_CLIENT, create(ObjectId(100))).unwrap();
    for existing in [OBJECT, ObjectId(100)] {
        let object = existing.iter_conflicting_ids().last().unwrap();
        assert_eq!(ObjectId::companion(object, 3), ObjectId::companion(existing, 3));
        let expected = Err(Failure::ObjectIdConflict(object));
        assert_eq!(cluster.call_operation(CLIENT, create(object)), expected);
    }
    cluster.wait_until_settled();
}

#[test]
fn object_creation_ends_at_the_quota() {
    let mut cluster = start_cluster(1);
    let create =
        |objects: std::ops::Range<u64>| Operation::new(AccessMode::Create, objects.map(ObjectId));
    cluster.call_operation(CLIENT, create(100..104)).unwrap();
    cluster.call_operation(CLIENT, create(100..104)).unwrap();
    assert_eq!(
        cluster.call_operation(CLIENT, create(104..105)),
        Err(Failure::ObjectQuotaExceeded { quota: 4 })
    );
    cluster.call_operation(OTHER_CLIENT, create(104..105)).unwrap();
}

#[test]
fn forbidden_creation_uses_no_quota_and_no_identifier() {
    let mut cluster = start_cluster(1);
    let create =
        |objects: std::ops::Range<u64>| Operation::new(AccessMode::Create, objects.map(ObjectId));
    let forbidden = Operation { is_forbidden: true, ..create(100..104) };
    let expected = Err(Failure::Service("forbidden".into()));
    assert_eq!(cluster.call_operation(CLIENT, forbidden.clone()), expected);
    for _ in 0..2 {
        let keyed = cluster.submit_with_key(CLIENT, forbidden.clone(), "a");
        assert_eq!(cluster.wait_for_answer(keyed).get_result(), &expected);
        cut_power(&mut cluster);
    }
    cluster.call_operation(CLIENT, create(200..204)).unwrap();
    let conflicting = ObjectId(100).iter_conflicting_ids().last();
    cluster.call_operation(OTHER_CLIENT, Operation::new(AccessMode::Create, conflicting)).unwrap();
    cluster.wait_until_settled();
}

#[test]
fn unacknowledged_replies_end_at_the_quota_until_they_are_acknowledged() {
    let mut cluster = start_cluster(1);
    let operation =
        Operation { max_reply_bytes: MAX_REPLY_BYTES as u32, ..Operation::write(OBJECT) };
    // Until the key is accepted, attempts are short, and are signed again when they are sent.
    cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
    let commands = Vec::from_iter((0..70).map(|_| cluster.create_command(operation.clone())));
    let attempts = commands.into_iter().map(|command| cluster.create_request(CLIENT, command));
    // They arrive in order. A request that was overtaken could use the quota's reserve.
    let requests = Vec::from_iter(Vec::from_iter(attempts).into_iter().map(|attempt| {
        cluster.run_for(2 * MILLISECOND);
        cluster.submit_request(attempt)
    }));
    cluster.wait_for_all_answers();
    let submissions = requests.iter().map(|&request| cluster.get_submission(request));
    let is_refused = |submission: &&Submission| {
        submission.refusals.iter().any(|(_, reason)| *reason == Refusal::ReplyQuotaExceeded)
    };
    // The quota holds 63 replies, and the oldest request is exempt. The others are refused, or are
    // still pooled when the first retry acknowledges replies.
    let retried = submissions.clone().filter(is_refused).map(Submission::get_answer);
    let retried_sequences = retried.filter_map(|answer| match answer {
        Some(Answer::Ordered { sequence, .. }) => Some(sequence.0 - 1),
        _ => None,
    });
    let first_retried = retried_sequences.min();
    assert!(matches!(first_retried, Some(64 | 65)), "{first_retried:?}");
    assert!(submissions.into_iter().all(|submission| submission.get_result().is_ok()));
}

/// Returns a write with the largest reply, which acknowledges nothing.
fn create_large_write(cluster: &mut Cluster, session: SessionId, number: u64) -> RequestBody {
    let max_reply_bytes = MAX_REPLY_BYTES as u32;
    let operation = Operation { max_reply_bytes, cost_us: 5000, ..Operation::write(OBJECT) };
    let command = cluster.create_command(operation);
    let body = cluster.create_request(CLIENT, command).body;
    let id = RequestId { session, number: RequestNumber(number), ..body.id };
    RequestBody { id, acknowledged: RequestNumber(0), ..body }
}

fn get_unused_session(cluster: &mut Cluster) -> SessionId {
    let request = cluster.submit_operation(CLIENT, Operation::read(OBJECT));
    SessionId(cluster.wait_for_answer(request).request.body.id.session.0 - 1)
}

/// The quota holds 63 of these replies, and its reserve 16 more.
#[test]
fn later_requests_cannot_fill_the_reserve_of_the_reply_quota() {
    let mut cluster = start_cluster(1);
    let session = get_unused_session(&mut cluster);
    let count_ordered = |numbers: std::ops::Range<u64>| {
        let is_ordered = |&number: &u64| {
            let body = create_large_write(&mut cluster, session, number);
            let request = cluster.submit_body(body);
            cluster.run_for(50 * MILLISECOND);
            matches!(cluster.get_submission(request).get_answer(), Some(Answer::Ordered { .. }))
        };
        numbers.filter(is_ordered).count()
    };
    assert_eq!([20..90, 0..20].map(count_ordered), [63, 8]);
}

#[test]
fn oldest_request_does_not_wait_behind_a_backlog_that_the_reply_quota_refuses() {
    let mut cluster = start_cluster(1);
    let session = get_unused_session(&mut cluster);
    for number in 100..1100 {
        let body = create_large_write(&mut cluster, session, number);
        for replica in cluster.get_replicas().iter() {
            cluster.submit_body_to_replica(replica, body.clone());
        }
    }
    cluster.run_for(500 * MILLISECOND);
    let body = create_large_write(&mut cluster, session, 0);
    let request = cluster.submit_body(body);
    let latency = cluster.wait_for_answer(request).get_latency().unwrap();
    assert!(latency < 100 * MILLISECOND, "the oldest request took {latency:?}");
}

#[test]
fn large_replies_to_reads_are_not_part_of_checkpoints_and_fill_no_quota() {
    let mut cluster = start_cluster(1);
    let operation =
        Operation { max_reply_bytes: MAX_REPLY_BYTES as u32, ..Operation::read(OBJECT) };
    let held = cluster.prepare_operation(CLIENT, operation.clone(), Default::default());
    let first = cluster.send_request(&held, SECOND);
    let expected = cluster.wait_for_answer(first).get_result().clone();
    (0..200).for_each(|_| _ = cluster.submit_operation(CLIENT, operation.clone()));
    assert!(cluster.wait_for_all_answers() < SECOND);
    assert!(cluster.get_submissions().iter().all(|submission| submission.refusals.is_empty()));
    cluster.send_request(&held, SECOND);
    assert_eq!(*cluster.wait_for_answer(first).get_result(), expected);
    assert_eq!(count_ordered_requests(&mut cluster), 201);
    let tables = cluster.get_stable_snapshot().decode_client_tables().unwrap();
    assert!(selex_types::get_encoded_length(&tables[CLIENT.0 as usize][&CLIENT]) < 1000);
}

#[test]
fn forged_or_malformed_request_is_never_ordered() {
    let mut cluster = start_cluster(1);
    let command = cluster.create_command(Operation::write(OBJECT));
    let mut forged = cluster.create_request(CLIENT, command);
    forged.signature.0[0] ^= 1;
    let malformed = cluster.create_request(CLIENT, Command::Service("garbage".into()));
    for request in [forged, malformed] {
        cluster.add_behavior(ReplicaId(0), ForcedProposal(vec![request.clone()]));
        let request = cluster.submit_request(request);
        assert!(matches!(cluster.wait_for_answer(request).get_answer(), Some(Answer::Invalid(_))));
        assert_eq!(count_ordered_requests(&mut cluster), 0);
    }
}

#[test]
fn panic_in_authorization_fails_only_its_request() {
    let mut cluster = start_cluster(1);
    let operation = Operation {
        is_forbidden: true,
        ending: selex_sim::Ending::Panic,
        ..Operation::write(OBJECT)
    };
    let expected = Err(Failure::Service("the service panicked".into()));
    assert_eq!(cluster.call_operation(CLIENT, operation), expected);
}

#[test]
fn one_request_cannot_create_two_objects_with_the_same_companions() {
    let mut cluster = start_cluster(1);
    let first = ObjectId(1000);
    let objects = [first, first.iter_conflicting_ids().next().unwrap()];
    let result = cluster.call_operation(CLIENT, Operation::new(AccessMode::Create, objects));
    assert_eq!(result, Err(Failure::ObjectIdConflict(first)));
}

/// Each of `count` new sessions leaves `request_count` unacknowledged replies.
fn call_in_new_sessions(
    cluster: &mut Cluster,
    count: usize,
    request_count: usize,
    operation: &Operation,
) {
    for _ in 0..count {
        cluster.open_session(CLIENT, create_client_key(CLIENT));
        (0..request_count).for_each(|_| _ = cluster.submit_operation(CLIENT, operation.clone()));
        cluster.wait_for_all_answers();
    }
}

#[test]
fn idle_session_keeps_the_reply_to_its_write_across_newer_sessions_and_a_restart() {
    let mut cluster = start_cluster(1);
    let write = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    let expected = cluster.wait_for_answer(write).get_answer().cloned();
    cluster.run_for(31 * SECOND);
    cut_power(&mut cluster);
    call_in_new_sessions(&mut cluster, BASE_SESSION_COUNT + 6, 1, &Operation::write(OBJECT));
    cluster.resubmit_request(write);
    assert_eq!(cluster.wait_for_answer(write).get_answer(), expected.as_ref());
}

#[test]
fn replies_that_other_processes_leave_do_not_evict_a_recent_write() {
    for (operation, request_count) in [(Operation::read(OBJECT), 12), (Operation::write(OBJECT), 1)]
    {
        let mut cluster = start_cluster(1);
        let write = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
        let expected = cluster.wait_for_answer(write).get_answer().cloned();
        let operation = Operation { max_reply_bytes: 48_000 / request_count as u32, ..operation };
        call_in_new_sessions(&mut cluster, 100, request_count, &operation);
        cluster.resubmit_request(write);
        assert_eq!(cluster.wait_for_answer(write).get_answer(), expected.as_ref());
    }
}

/// Returns the answer to the first request of a session, which arrives after newer ones were evicted.
fn answer_delayed_first_request(is_restarted: bool) -> Option<Answer> {
    let mut cluster = start_cluster(1);
    let command = cluster.create_command(Operation::write(OBJECT));
    let delayed = cluster.create_request(CLIENT, command);
    cluster.run_for(SECOND);
    for session_count in [BASE_SESSION_COUNT + 6, 1, 1] {
        call_in_new_sessions(&mut cluster, session_count, 1, &Operation::read(OBJECT));
        cluster.run_for(31 * SECOND);
    }
    if is_restarted {
        cut_power(&mut cluster);
    }
    let delayed = cluster.submit_request(delayed);
    cluster.wait_for_answer(delayed).get_answer().cloned()
}

#[test]
fn session_that_evictions_have_passed_before_it_opened_is_proven_to_have_no_effect() {
    for is_restarted in [false, true] {
        assert_eq!(answer_delayed_first_request(is_restarted), Some(Answer::SessionClosed));
    }
}

#[test]
fn second_process_with_the_same_session_identifier_does_not_disturb_the_first() {
    let mut cluster = start_cluster(1);
    let first = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    let expected = cluster.wait_for_answer(first).get_answer().cloned();
    for number in [0, u64::MAX / 2].map(selex_types::RequestNumber) {
        let mut body = cluster.get_submission(first).request.body.clone();
        (body.id.number, body.acknowledged) = (number, number);
        let second = cluster.submit_body(body);
        assert_eq!(cluster.wait_for_answer(second).get_answer(), Some(&Answer::NumberReused));
    }
    cluster.resubmit_request(first);
    assert_eq!(cluster.wait_for_answer(first).get_answer(), expected.as_ref());
}

#[test]
fn sessions_that_a_stolen_key_dated_ahead_do_not_block_the_next_key() {
    let mut cluster = start_cluster(1);
    let first_id = selex_types::limits::SESSION_ID_OFFSET + (cluster.now() + 55 * SECOND).0;
    for index in 0..MAX_SESSION_COUNT as u64 + 10 {
        let command = cluster.create_command(Operation::read(OBJECT));
        let mut body = cluster.create_request(CLIENT, command).body;
        body.acknowledged = body.id.number;
        body.id.session = selex_types::SessionId(first_id + index);
        (0..4).for_each(|id| cluster.submit_body_to_replica(ReplicaId(id), body.clone()));
        cluster.run_for(MILLISECOND / 2);
    }
    cluster.run_for(SECOND);
    let key = create_client_key(ClientId(77));
    let command = selex_types::AdminCommand::RekeyClient { client: CLIENT, key: key.public_key() };
    run_command(&mut cluster, ADMINISTRATOR, command).unwrap();
    cluster.open_session(CLIENT, key);
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    let answer = cluster.wait_for_answer(request).get_answer().cloned();
    assert!(matches!(answer, Some(Answer::Ordered { .. })), "the answer is {answer:?}");
}

/// Returns how many of 2,000 calls of a new session fail, after 150 batches of 12 reads. If
/// `is_session_per_batch`, each batch has its own session, which never acknowledges its replies.
fn count_failures_after_read_batches(is_session_per_batch: bool) -> usize {
    let mut cluster = start_cluster(1);
    let create_read = |index: u64| Operation {
        max_reply_bytes: 4000,
        cost_us: 100,
        ..Operation::read(ObjectId(index % 40))
    };
    for index in 0..150 {
        if is_session_per_batch {
            cluster.open_session(CLIENT, create_client_key(CLIENT));
        }
        (0..12).for_each(|_| _ = cluster.submit_operation(CLIENT, create_read(index)));
        cluster.wait_for_all_answers();
    }
    cluster.shorten_attempts(CLIENT);
    cluster.set_client_link_delay(100 * MILLISECOND);
    let first_index = cluster.get_submissions().len();
    for index in 0..2000 {
        let request = cluster.prepare_operation(CLIENT, create_read(index), Default::default());
        cluster.send_request(&request, 5 * SECOND);
        cluster.run_for(SECOND / 200);
    }
    cluster.run_for(5 * SECOND);
    crate::slow_ordering::count_errors(&cluster.get_submissions()[first_index..])
}

#[test]
fn replies_of_ended_sessions_starve_no_active_session() {
    assert_eq!(count_failures_after_read_batches(false), 0);
    let failure_count = count_failures_after_read_batches(true);
    assert!(failure_count == 0, "{failure_count} of 2000 calls failed after the sessions ended");
}

/// Sends `count` large writes in `session`, and returns how many are ordered within 0.5 s.
fn count_ordered_large_writes(cluster: &mut Cluster, session: SessionId, count: u64) -> usize {
    let requests = (0..count).map(|number| {
        let body = create_large_write(cluster, session, number);
        let request = cluster.submit_body(body);
        cluster.run_for(5 * MILLISECOND);
        request
    });
    let requests: Vec<_> = requests.collect();
    cluster.run_for(SECOND / 2);
    let answers = requests.into_iter().map(|request| cluster.get_submission(request).get_answer());
    answers.filter(|answer| matches!(answer, Some(Answer::Ordered { .. }))).count()
}

/// The retention limit holds 590 of these replies. Each session's oldest request is exempt from it.
#[test]
fn replies_of_inactive_sessions_end_at_the_retention_limit() {
    let mut cluster = start_cluster(1);
    let sessions = (0..40).map(|index| SessionId(selex_types::limits::SESSION_ID_OFFSET + index));
    let counts = sessions.map(|session| count_ordered_large_writes(&mut cluster, session, 20));
    let expected = [vec![20; 29], vec![10], vec![1; 10]].concat();
    assert_eq!(Vec::from_iter(counts), expected);
}

/// For 25 s, new sessions send 200 calls per second, `batch_size` each, and end. From `active_start_s` on,
/// another sends 100 writes per second. Returns how many of those fail, and the first short-lived call.
fn run_short_lived_sessions(
    cluster: &mut Cluster,
    batch_mode: AccessMode,
    batch_size: u64,
    active_start_s: u64,
) -> (usize, selex_sim::RequestHandle) {
    let create_operation = |mode, index: u64| Operation {
        max_reply_bytes: 4000,
        cost_us: 100,
        ..Operation::new(mode, [ObjectId(index % 40)])
    };
    cluster.set_client_link_delay(100 * MILLISECOND);
    // Their session opens with the first one that is sent.
    let writes = (0..2500).map(|index| create_operation(AccessMode::Write, index));
    let writes: Vec<_> =
        writes.map(|write| cluster.prepare_operation(CLIENT, write, Default::default())).collect();
    let (mut active_calls, mut batch_calls) = (Vec::new(), Vec::new());
    for (index, write) in (0..).zip(writes) {
        if index >= 100 * active_start_s {
            active_calls.push(cluster.send_request(&write, 5 * SECOND));
        }
        if index % (batch_size / 2) == 0 {
            cluster.open_session(CLIENT, create_client_key(CLIENT));
            let batch =
                (index..index + batch_size).map(|index| create_operation(batch_mode, index));
            batch_calls.extend(batch.map(|operation| cluster.submit_operation(CLIENT, operation)));
        }
        cluster.run_for(SECOND / 100);
    }
    cluster.run_for(4 * SECOND);
    let answers = active_calls.into_iter().map(|call| cluster.get_submission(call).get_answer());
    let failures = answers.filter(|answer| !matches!(answer, Some(Answer::Ordered { .. })));
    (failures.count(), batch_calls[0])
}

#[test]
fn short_lived_readers_starve_no_new_session() {
    assert_eq!(run_short_lived_sessions(&mut start_cluster(1), AccessMode::Read, 20, 15).0, 0);
}

#[test]
fn short_lived_writers_starve_no_older_session_and_keep_their_replies() {
    let mut cluster = start_cluster(1);
    let (failure_count, write) = run_short_lived_sessions(&mut cluster, AccessMode::Write, 20, 0);
    assert_eq!(failure_count, 0);
    let expected = cluster.get_submission(write).get_result().clone();
    cluster.resubmit_request(write);
    assert_eq!(*cluster.wait_for_answer(write).get_result(), expected);
}

#[test]
fn short_lived_writers_starve_no_new_session() {
    let (failure_count, _) =
        run_short_lived_sessions(&mut start_cluster(1), AccessMode::Write, 100, 20);
    assert!(failure_count == 0, "{failure_count} of 500 calls of the new session failed");
}

/// Returns the time that 15 programs take, one after the other. Together, their replies exceed the quota.
fn measure_short_lived_writers(closes_sessions: bool) -> std::time::Duration {
    let mut cluster = start_cluster(1);
    let started_at = cluster.now();
    for _ in 0..15 {
        cluster.open_session(CLIENT, create_client_key(CLIENT));
        for object in (0..40).map(ObjectId) {
            let write = Operation::new(AccessMode::Write, [object]);
            cluster.submit_operation(CLIENT, Operation { max_reply_bytes: 16_000, ..write });
        }
        cluster.wait_for_all_answers();
        if closes_sessions {
            cluster.close_sessions(CLIENT);
        }
    }
    cluster.now().duration_since(started_at)
}

#[test]
fn programs_that_close_their_sessions_leave_the_reply_quota_free() {
    let [closed, unclosed] = [true, false].map(measure_short_lived_writers);
    assert!(closed < 2 * SECOND && 2 * closed < unclosed, "{closed:?} against {unclosed:?}");
}

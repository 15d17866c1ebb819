//! Repeats of keyed calls.

use selex_types::{Failure, IdempotencyKey, RequestOptions};

use super::*;

impl Fixture {
    fn prepare_keyed_request(&self, payload: &'static str) -> PreparedRequest {
        let idempotency_key = Some(IdempotencyKey::from_text("key"));
        let options = RequestOptions { idempotency_key, ..Default::default() };
        self.identity.prepare_write(payload.into(), options, self.now)
    }

    fn send_keyed_call(&mut self, payload: &'static str, timeout: Duration) -> Digest {
        let request = self.prepare_keyed_request(payload);
        request.sign_attempt(self.tracker.get_cluster_time(self.now).unwrap(), timeout / 2);
        self.send_request(&request, timeout)
    }

    fn count_unacknowledged_numbers(&self) -> u64 {
        let request = self.identity.prepare_request(Bytes::new());
        request.sign_attempt(Timestamp(0), SECOND);
        let attempt = request.get_encoded_attempt().unwrap();
        attempt.id.number.0 - attempt.acknowledged.0
    }
}

/// Returns the digest of a keyed request whose call has just timed out.
fn start_with_timed_out_call() -> (Fixture, Digest) {
    let mut fixture = Fixture::new();
    let digest = fixture.send_keyed_call("deposit", SECOND);
    fixture.advance_clock(1000);
    assert!(matches!(fixture.take_error(0), Some(CallError::OutcomeUnknown(_))));
    (fixture, digest)
}

#[test]
fn request_is_reused_until_a_caller_has_its_outcome() {
    let (mut fixture, digest) = start_with_timed_out_call();
    assert_eq!(fixture.send_keyed_call("deposit", SECOND), digest);
    fixture.receivers.clear();
    (0..2).for_each(|replica| fixture.deliver_answer(replica, digest, 1));
    assert_eq!(fixture.send_keyed_call("deposit", SECOND), digest);
    (0..2).for_each(|replica| fixture.deliver_answer(replica, digest, 1));
    assert!(fixture.receivers[0].try_recv().unwrap().is_ok());
    assert_ne!(fixture.send_keyed_call("deposit", SECOND), digest);
}

#[test]
fn other_operation_with_the_key_is_a_new_request() {
    let (mut fixture, digest) = start_with_timed_out_call();
    assert_ne!(fixture.send_keyed_call("withdrawal", SECOND), digest);
}

#[test]
fn request_that_may_be_a_read_is_never_reused() {
    let (mut fixture, digest) = start_with_timed_out_call();
    let idempotency_key = Some(IdempotencyKey::from_text("key"));
    let options = RequestOptions { idempotency_key, ..Default::default() };
    let request = fixture.identity.prepare_request_with("deposit".into(), options);
    request.sign_attempt(fixture.tracker.get_cluster_time(fixture.now).unwrap(), SECOND / 2);
    assert_ne!(fixture.send_request(&request, SECOND), digest);
}

#[test]
fn abandoned_request_sends_nothing_and_is_released() {
    let (mut fixture, digest) = start_with_timed_out_call();
    assert!(fixture.count_unacknowledged_numbers() > 0);
    assert_eq!(fixture.advance_clock(2000), []);
    assert_eq!(fixture.count_unacknowledged_numbers(), 0);
    assert_ne!(fixture.send_keyed_call("deposit", SECOND), digest);
}

#[test]
fn quota_refusal_releases_abandoned_requests() {
    let (mut fixture, _) = start_with_timed_out_call();
    let digest = fixture.submit_request();
    fixture.deliver_refusals(0..2, digest, Refusal::ReplyQuotaExceeded);
    assert_eq!(fixture.count_unacknowledged_numbers(), 1);
}

#[test]
fn shed_request_is_not_retained() {
    let mut fixture = Fixture::new();
    let digest = fixture.send_keyed_call("deposit", SECOND);
    fixture.deliver_refusals(0..4, digest, Refusal::Overloaded);
    assert_eq!(fixture.count_unacknowledged_numbers(), 0);
}

#[test]
fn repeat_does_not_end_with_an_earlier_refusal_for_the_key_quota() {
    let (mut fixture, digest) = start_with_timed_out_call();
    let request = fixture.prepare_keyed_request("deposit");
    fixture.send_request(&request, SECOND);
    for replica in (0..2).map(ReplicaId) {
        let result = Err(Failure::IdempotencyKeyQuotaExceeded);
        let answer = Answer::Ordered { sequence: Sequence(1), result };
        fixture.tracker.handle_answer(replica, digest, answer, fixture.now);
    }
    assert!(request.get_successor().is_some_and(|successor| !successor.was_sent()));
}

#[test]
fn attempt_on_a_slow_link_is_limited_by_the_age_of_the_remaining_call() {
    let mut fixture = Fixture::new();
    fixture.identity.shorten_attempts();
    let digest = fixture.send_keyed_call("deposit", 60 * SECOND);
    fixture.advance_clock(10_000);
    assert_eq!(fixture.send_keyed_call("deposit", 60 * SECOND), digest);
    let pending = fixture.tracker.pending.get_mut(&digest).unwrap();
    assert_eq!(pending.compute_lifetime(4 * SECOND, fixture.now), 8 * SECOND);
    fixture.receivers[0].close();
    pending.waiters.iter_mut().for_each(Waiter::check_caller);
    assert_eq!(pending.compute_lifetime(4 * SECOND, fixture.now), SECOND);
}

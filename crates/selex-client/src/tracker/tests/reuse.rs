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
        let request = self.prepare_request();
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
    let get_lifetime = |pending: &Pending<_>| {
        let waiters = pending.waiters.iter();
        waiters.map(|waiter| pending.compute_lifetime(waiter, 4 * SECOND, fixture.now)).max()
    };
    assert_eq!(get_lifetime(pending), Some(8 * SECOND));
    fixture.receivers[0].close();
    pending.waiters.iter_mut().for_each(Waiter::check_caller);
    assert_eq!(get_lifetime(pending), Some(SECOND));
}

/// Repeats a keyed call with a timeout of 10 s every `interval_ms`, on a link that only answers markers
/// and reports the time. Returns the lifetime of each attempt within that timeout, with when it was sent.
fn list_attempts_of_repeats(
    round_trip_ms: u64,
    interval_ms: u64,
    are_earlier_calls_cancelled: bool,
) -> Vec<(Duration, u64)> {
    const FIRST_CALL_MS: u64 = 20_000;
    let mut fixture = Fixture::new();
    fixture.identity.shorten_attempts();
    let (started_at, mut attempts, mut in_flight) = (fixture.now, Vec::new(), VecDeque::new());
    for elapsed_ms in (0..FIRST_CALL_MS + 10_000).step_by(10) {
        let now = started_at + Duration::from_millis(elapsed_ms);
        fixture.now = now;
        let call_ms = elapsed_ms.checked_sub(FIRST_CALL_MS);
        if call_ms.is_some_and(|call_ms| call_ms % interval_ms == 0) {
            fixture.receivers.retain(|_| !are_earlier_calls_cancelled);
            let (request, (sender, receiver)) =
                (fixture.prepare_keyed_request("deposit"), oneshot::channel());
            fixture.receivers.push(receiver);
            request.presign_attempt(fixture.tracker.get_cluster_time(now).unwrap(), 9 * SECOND);
            let waiter = Waiter::for_sending(sender, 10 * SECOND, now);
            fixture.tracker.submit_request(request, waiter, now);
        }
        let tracker = &mut fixture.tracker;
        while tracker.get_next_timeout() <= now {
            tracker.handle_timeouts(now);
        }
        let time = Timestamp(0) + (now - started_at);
        for (_, frame) in std::mem::take(&mut tracker.link.frames) {
            match decode(&frame).unwrap() {
                ClientMessage::Submit(request, _) => {
                    let lifetime = request.body.get_deadline().unwrap().duration_since(time);
                    attempts.push((lifetime, call_ms.unwrap()));
                }
                message => in_flight.push_back((elapsed_ms + round_trip_ms, message)),
            }
        }
        while let Some((_, message)) = in_flight.pop_front_if(|(due_ms, _)| *due_ms <= elapsed_ms) {
            for replica in ReplicaSet::all(4).iter() {
                if let ClientMessage::GetTime { marker } = message {
                    tracker.handle_echo(replica, marker, now);
                    tracker.handle_time(
                        replica,
                        time,
                        time,
                        Duration::from_millis(round_trip_ms),
                        now,
                    );
                }
            }
        }
    }
    attempts
}

#[test]
fn overlapping_repeats_postpone_no_longer_attempt() {
    for round_trip_ms in [1100, 1400, 2200] {
        let get_first_long_attempt = |interval_ms| {
            let attempts = list_attempts_of_repeats(round_trip_ms, interval_ms, false);
            let round_trip = Duration::from_millis(round_trip_ms);
            attempts.into_iter().find(|&(lifetime, _)| lifetime > round_trip)
        };
        let without_repeats = get_first_long_attempt(60_000);
        assert!(without_repeats.is_some(), "{round_trip_ms} ms");
        for interval_ms in [10, 100, 550, 800, 1000, 1200, 2000] {
            let attempt = get_first_long_attempt(interval_ms);
            assert_eq!(attempt, without_repeats, "{round_trip_ms} ms, every {interval_ms} ms");
        }
    }
}

#[test]
fn repeat_inherits_no_lifetime_from_cancelled_calls() {
    for interval_ms in [100, 800, 2500] {
        let attempts = list_attempts_of_repeats(1400, interval_ms, true);
        assert!(attempts.len() >= 4, "{attempts:?}");
        for (lifetime, sent_ms) in attempts {
            let age = Duration::from_millis(sent_ms % interval_ms);
            assert!(lifetime <= age.max(SECOND), "{lifetime:?} at {sent_ms} ms");
        }
    }
}

#[test]
fn repeat_of_a_prepared_request_inherits_no_lifetime_from_cancelled_calls() {
    let mut fixture = Fixture::new();
    fixture.identity.shorten_attempts();
    let request = fixture.identity.prepare_request("deposit".into());
    request.sign_attempt(fixture.tracker.get_cluster_time(fixture.now).unwrap(), SECOND);
    let digest = fixture.send_request(&request, 60 * SECOND);
    fixture.advance_clock(10_000);
    assert_eq!(fixture.send_request(&request, 60 * SECOND), digest);
    let pending = &fixture.tracker.pending[&digest];
    for (elapsed_s, expected_s) in [(0, [8, 1]), (3, [8, 3])] {
        let now = fixture.now + elapsed_s * SECOND;
        let lifetimes = [0, 1].map(|index| {
            pending.compute_lifetime(&pending.waiters[index], 4 * SECOND, now).as_secs()
        });
        assert_eq!(lifetimes, expected_s, "{elapsed_s} s after the repeat");
    }
}

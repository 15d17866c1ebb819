//! Recovery of a client whose reply quota is filled by several sessions.

use selex_types::limits::SESSION_WINDOW;
use selex_types::{Command, IdempotencyKey, ObjectId, Request, RequestOptions};

use super::*;
use crate::identity::{Attempt, CallGuard};

impl Fixture {
    fn deliver_quota_refusal(&mut self, digest: Digest) {
        self.deliver_refusals(0..4, digest, Refusal::ReplyQuotaExceeded);
    }

    /// Returns a kept request, and a later one of its session that the quota refuses.
    fn exhaust_session(&mut self) -> (PreparedRequest, PreparedRequest, Digest) {
        let [kept, refused] = [(); 2].map(|()| self.prepare_request());
        let digest = self.send_request(&refused, Duration::MAX);
        self.deliver_quota_refusal(digest);
        self.advance_clock(600);
        self.deliver_quota_refusal(digest);
        assert!(!refused.is_renewable());
        (kept, refused, digest)
    }

    fn fill_session_window(&self) {
        (1..SESSION_WINDOW).for_each(|_| drop(self.prepare_request()));
    }
}

fn sign_attempt(request: &PreparedRequest) -> Attempt {
    request.sign_attempt(Timestamp(0), SECOND);
    request.get_encoded_attempt().unwrap()
}

#[track_caller]
fn assert_acknowledges_session(request: &PreparedRequest, earlier: RequestId) {
    let Attempt { id, acknowledged, .. } = sign_attempt(request);
    assert_eq!((id.session, acknowledged), (earlier.session, id.number));
}

#[test]
fn session_recovers_once_its_kept_request_is_dropped() {
    let mut fixture = Fixture::new();
    let (kept, refused, _) = fixture.exhaust_session();
    drop(kept);
    assert!(refused.is_renewable());
}

#[test]
fn moved_request_does_not_hold_back_the_acknowledgement_of_its_old_session() {
    let mut fixture = Fixture::new();
    let (kept, refused, digest) = fixture.exhaust_session();
    fixture.deliver_expiry(0..2, digest, 20 * SECOND);
    assert!(refused.get_successor().is_some());
    drop(kept);
    assert_acknowledges_session(&fixture.prepare_request(), sign_attempt(&refused).id);
}

#[test]
fn queued_calls_of_an_exhausted_session_move_without_waiting_for_the_congestion_window() {
    let mut fixture = Fixture::new();
    let [_kept, refused, open] = [(); 3].map(|()| fixture.prepare_request());
    let digests = [&refused, &open].map(|request| fixture.send_request(request, Duration::MAX));
    fixture.deliver_refusals(0..4, digests[0], Refusal::Overloaded);
    let queued = [(); 20].map(|()| fixture.prepare_request());
    let attempts = queued.each_ref().map(sign_attempt);
    queued.iter().for_each(|request| _ = fixture.send_request(request, Duration::MAX));
    assert_eq!(fixture.tracker.pending.len(), 2);
    for _ in 0..2 {
        fixture.deliver_quota_refusal(digests[1]);
        fixture.advance_clock(600);
    }
    fixture.deliver_expiry(0..2, digests[1], 20 * SECOND);
    assert!(queued.iter().all(|request| request.get_successor().is_none()));
    attempts.iter().for_each(|attempt| fixture.deliver_expiry(0..2, attempt.digest, SECOND));
    assert_eq!(queued.iter().filter(|request| request.get_successor().is_some()).count(), 20);
}

#[test]
fn retired_session_is_acknowledged_after_a_long_backlog() {
    let mut fixture = Fixture::new();
    let digest = fixture.send_request(&fixture.prepare_request(), Duration::MAX);
    let id = fixture.tracker.pending[&digest].attempt.id;
    fixture.fill_session_window();
    for _ in 0..40 {
        assert_ne!(sign_attempt(&fixture.prepare_request()).id.session, id.session);
        fixture.advance_clock(1000);
        fixture.deliver_refusals(0..4, digest, Refusal::Throttled);
    }
    (0..2).for_each(|replica| fixture.deliver_answer(replica, digest, 1));
    assert_acknowledges_session(&fixture.prepare_request(), id);
}

#[test]
fn quota_refusal_acknowledges_a_retired_session_at_once_and_repeats_that() {
    let mut fixture = Fixture::new();
    let digest = fixture.send_request(&fixture.prepare_request(), Duration::MAX);
    let id = fixture.tracker.pending[&digest].attempt.id;
    fixture.fill_session_window();
    let waiting = fixture.send_request(&fixture.prepare_request(), Duration::MAX);
    (0..2).for_each(|replica| fixture.deliver_answer(replica, digest, 1));
    for _ in 0..2 {
        fixture.advance_clock(600);
        fixture.tracker.link.frames.clear();
        fixture.deliver_quota_refusal(waiting);
        let [(_, frame)] = &fixture.tracker.link.frames[..] else { panic!("expected one frame") };
        let ClientMessage::Submit(Request { body, .. }, _) = decode(frame).unwrap() else {
            panic!("expected a submission")
        };
        assert_eq!((body.command, body.id.session), (Command::Acknowledge, id.session));
        assert!(body.acknowledged.0 >= id.number.0 + SESSION_WINDOW);
    }
}

#[test]
fn closing_acknowledges_concurrent_calls_but_no_held_request() {
    let fixture = Fixture::new();
    let count_acknowledgements = |call_count, is_held: bool| {
        let requests = Vec::from_iter((0..call_count).map(|_| fixture.prepare_request()));
        requests.iter().for_each(|request| _ = sign_attempt(request));
        let _held = is_held.then_some(requests);
        fixture.identity.close_sessions(fixture.now).len()
    };
    let cases = [(0, false), (1, false), (2, false), (2, true)];
    assert_eq!(cases.map(|(count, is_held)| count_acknowledgements(count, is_held)), [0, 0, 1, 0]);
}

impl Fixture {
    /// Returns a keyed request that was ordered with `failure`, and has a successor.
    fn create_renumbered_request(
        &mut self,
        failure: Failure,
    ) -> (PreparedRequest, Option<CallGuard>) {
        let idempotency_key = Some(IdempotencyKey::from_text("key"));
        let options = RequestOptions { idempotency_key, ..Default::default() };
        let request = self.identity.prepare_request_with(Bytes::new(), options);
        let (guard, digest) = (request.start_call(), self.send_request(&request, Duration::MAX));
        self.now += REFRESH_INTERVAL;
        let answer = Answer::Ordered { sequence: Sequence(1), result: Err(failure) };
        for replica in (0..2).map(ReplicaId) {
            self.tracker.handle_answer(replica, digest, answer.clone(), self.now);
        }
        (request, guard)
    }
}

#[test]
fn successor_acknowledges_the_reply_of_its_predecessor() {
    for failure in [Failure::TableNodeFull(ObjectId(1)), Failure::EarlierCallsUnresolved] {
        let (request, _) = Fixture::new().create_renumbered_request(failure);
        assert_acknowledges_session(request.get_successor().unwrap(), sign_attempt(&request).id);
    }
}

#[test]
fn call_guard_keeps_a_successor_from_blocking_its_session() {
    for is_guarded in [true, false] {
        let mut fixture = Fixture::new();
        let (request, guard) = fixture.create_renumbered_request(Failure::IdempotencyKeyReserved);
        let _guard = guard.filter(|_| is_guarded);
        let later = fixture.prepare_request();
        later.record_quota_refusal(fixture.now + MAX_RETRY_DELAY);
        assert_eq!(later.must_move(), !is_guarded, "{request:?}");
    }
}

/// See journal/bugs/clients2-4-keyed-creations-stall-their-client.md.
#[test]
fn reservation_of_a_key_does_not_hold_back_the_acknowledgement_of_its_session() {
    let mut fixture = Fixture::new();
    let idempotency_key = Some(IdempotencyKey::from_text("key"));
    let options = RequestOptions { idempotency_key, ..RequestOptions::default() };
    let request = fixture.identity.prepare_write(Bytes::new(), options, fixture.now);
    let digest = fixture.send_request(&request, Duration::MAX);
    let result = Err(Failure::IdempotencyKeyReserved);
    let answer = Answer::Ordered { sequence: Sequence(1), result };
    for replica in (0..2).map(ReplicaId) {
        fixture.tracker.handle_answer(replica, digest, answer.clone(), fixture.now);
    }
    let Attempt { id, acknowledged, .. } = sign_attempt(request.get_successor().unwrap());
    assert!(acknowledged == id.number, "the reservation's reply is not acknowledged");
}

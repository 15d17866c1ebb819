//! Timing rules, on a simulated clock.

use selex_types::{ClientId, ClusterId, SecretKey, Sequence, decode};
use tokio::sync::oneshot;

use super::*;
use crate::Identity;

struct Fixture {
    tracker: Tracker,
    identity: Identity,
    now: Instant,
    receivers: Vec<oneshot::Receiver<CallResult>>,
}

impl Fixture {
    fn new() -> Self {
        let identity = Identity::new(ClusterId([0; 16]), ClientId(1), SecretKey::generate());
        let mut tracker = Tracker::new(Quorums { replica_count: 4 });
        ReplicaSet::all(4).iter().for_each(|replica| tracker.handle_connected(replica));
        Self { tracker, identity, now: Instant::now(), receivers: Vec::new() }
    }

    fn submit_request(&mut self) -> Digest {
        let request = self.identity.prepare_request(Bytes::new());
        let (result, receiver) = oneshot::channel();
        self.receivers.push(receiver);
        let waiter = Waiter { result, timeout: Duration::MAX, deadline: None };
        self.tracker.submit_request(request.clone(), waiter, self.now);
        request.digest()
    }

    fn deliver_answer(&mut self, replica: u8, digest: Digest, sequence: u64) {
        let answer = Answer::Ordered { sequence: Sequence(sequence), result: Ok(Bytes::new()) };
        self.tracker.handle_answer(ReplicaId(replica), digest, answer, self.now);
    }

    /// Returns the messages that are sent within `duration_ms`.
    fn advance_clock(&mut self, duration_ms: u64) -> Vec<ClientMessage> {
        self.tracker.outbox.clear();
        for _ in 0..duration_ms {
            self.now += Duration::from_millis(1);
            while self.tracker.get_next_deadline().is_some_and(|deadline| deadline <= self.now) {
                self.tracker.handle_timeouts(self.now);
            }
        }
        self.tracker.outbox.iter().map(|(_, frame)| decode(frame).unwrap()).collect()
    }
}

#[test]
fn missing_answer_is_polled_after_the_delay_and_a_mismatch_at_once() {
    let mut fixture = Fixture::new();
    let digest = fixture.submit_request();
    fixture.deliver_answer(0, digest, 1);
    assert_eq!([9, 1].map(|duration_ms| fixture.advance_clock(duration_ms).len()), [0, 1]);
    let digest = fixture.submit_request();
    fixture.deliver_answer(0, digest, 1);
    fixture.deliver_answer(1, digest, 2);
    assert!(matches!(fixture.advance_clock(1)[..], [ClientMessage::Poll { .. }]));
}

#[test]
fn expired_timers_of_a_backlog_are_handled_in_bounded_batches() {
    let mut fixture = Fixture::new();
    for _ in 0..3 * timeouts::MAX_TIMEOUT_BATCH_LENGTH {
        fixture.submit_request();
    }
    let now = fixture.now + Duration::from_secs(60);
    for _ in 0..3 {
        fixture.tracker.outbox.clear();
        fixture.tracker.handle_timeouts(now);
        assert_eq!(fixture.tracker.outbox.len(), timeouts::MAX_TIMEOUT_BATCH_LENGTH);
    }
    assert!(fixture.tracker.get_next_deadline() > Some(now));
}

#[test]
fn answer_of_a_replaced_member_no_longer_counts() {
    let mut fixture = Fixture::new();
    let digest = fixture.submit_request();
    fixture.deliver_answer(0, digest, 1);
    fixture.tracker.handle_replaced(ReplicaId(0));
    fixture.deliver_answer(1, digest, 1);
    assert_eq!(fixture.tracker.statistics.answered_count, 0);
}

#[test]
fn growing_queue_causes_no_polls() {
    const REQUEST_COUNT: usize = 4000;
    let (mut fixture, mut digests) = (Fixture::new(), Vec::new());
    // Requests arrive at twice the rate at which they are answered.
    for tick in 0..2 * REQUEST_COUNT {
        digests.extend((tick < REQUEST_COUNT).then(|| fixture.submit_request()));
        fixture.deliver_answer(tick as u8 % 2, digests[tick / 2], 1);
        fixture.advance_clock(1);
    }
    let Statistics { answered_count, polled_count, .. } = fixture.tracker.statistics;
    assert_eq!((answered_count, polled_count), (REQUEST_COUNT as u64, 0));
}

#[test]
fn paced_requests_resume_when_the_backlog_is_gone() {
    let mut fixture = Fixture::new();
    let digests: Vec<_> = (0..20_000).map(|_| fixture.submit_request()).collect();
    for expected_count in [1, 0] {
        fixture.tracker.handle_refusal(ReplicaId(0), digests[0], Refusal::NotReady, fixture.now);
        assert_eq!(fixture.advance_clock(1000).len(), expected_count);
    }
    for &digest in &digests[2..] {
        (0..2).for_each(|replica| fixture.deliver_answer(replica, digest, 1));
    }
    let messages = fixture.advance_clock(1500);
    assert!(messages.iter().any(|message| matches!(message, ClientMessage::Submit(_))));
    assert!(messages.iter().any(
        |message| matches!(message, ClientMessage::Poll { request_digest, .. } if *request_digest == digests[1])
    ));
}

#[test]
fn lost_replies_are_all_polled_once_the_queue_has_drained() {
    let mut fixture = Fixture::new();
    let digests: Vec<_> = (0..2000).map(|_| fixture.submit_request()).collect();
    for &digest in &digests[..200] {
        fixture.advance_clock(50);
        (0..2).for_each(|replica| fixture.deliver_answer(replica, digest, 1));
    }
    for _ in 0..2000 {
        for message in fixture.advance_clock(1) {
            let ClientMessage::Poll { request_digest, .. } = message else { continue };
            (0..2).for_each(|replica| fixture.deliver_answer(replica, request_digest, 1));
        }
    }
    assert_eq!(fixture.tracker.statistics.answered_count, 2000);
}

#[test]
fn large_backlog_of_lost_requests_does_not_wait_for_its_pacing() {
    // Pacing alone would postpone every poll by at least 7.5 s.
    const REQUEST_COUNT: u64 = 40_000;
    let mut fixture = Fixture::new();
    (0..REQUEST_COUNT).for_each(|_| _ = fixture.submit_request());
    for _ in 0..6000 {
        for message in fixture.advance_clock(1) {
            let ClientMessage::Poll { request_digest, .. } = message else { continue };
            (0..2).for_each(|replica| fixture.deliver_answer(replica, request_digest, 1));
        }
    }
    assert_eq!(fixture.tracker.statistics.answered_count, REQUEST_COUNT);
}

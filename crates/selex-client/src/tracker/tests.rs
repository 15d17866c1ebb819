//! Timing rules, on a simulated clock. Digests, and thus all jitter, follow from `SELEX_SIM_SEED`.

use std::collections::VecDeque;

use selex_types::{ClientId, ClientMessage, ClusterId, Command, SecretKey, Sequence, decode};
use tokio::sync::oneshot;

use super::*;
use crate::{CallError, Identity};

const SECOND: Duration = Duration::from_secs(1);

struct Fixture {
    tracker: Tracker<oneshot::Sender<CallResult>>,
    identity: Identity,
    now: Instant,
    receivers: Vec<oneshot::Receiver<CallResult>>,
    is_link_fast: bool,
}

fn decode_marker(frame: &Bytes) -> Option<u64> {
    match decode(frame).unwrap() {
        ClientMessage::GetTime { marker } => Some(marker),
        _ => None,
    }
}

fn get_seed() -> u64 {
    let parse_seed = |text: String| text.parse().expect("SELEX_SIM_SEED must be an integer");
    std::env::var("SELEX_SIM_SEED").map_or(1, parse_seed)
}

fn create_identity(client: ClientId) -> Identity {
    create_identity_with_seed(client, get_seed())
}

fn create_identity_with_seed(client: ClientId, seed: u64) -> Identity {
    Identity::with_seed(ClusterId([0; 16]), client, SecretKey::from_seed([1; 32]), seed)
}

impl Fixture {
    fn new() -> Self {
        Self::with_seed(get_seed())
    }

    fn with_seed(seed: u64) -> Self {
        let (identity, now) = (create_identity_with_seed(ClientId(1), seed), Instant::now());
        let secret = Digest::of_bytes(&seed.to_le_bytes());
        let mut tracker = Tracker::with_secret(Quorums { replica_count: 4 }, secret, now);
        for replica in ReplicaSet::all(4).iter() {
            tracker.handle_connected(replica, now);
            tracker.handle_time(replica, Timestamp(0), Timestamp(0), Duration::ZERO, now);
        }
        let mut fixture =
            Self { tracker, identity, now, receivers: Vec::new(), is_link_fast: true };
        fixture.prepare_request().set_key_accepted(true);
        fixture.answer_markers(0);
        fixture
    }

    /// [`Identity::prepare_request`] would read the real clock.
    fn prepare_request(&self) -> PreparedRequest {
        self.identity.prepare_command(Command::Service(Bytes::new()), Default::default(), self.now)
    }

    fn submit_request(&mut self) -> Digest {
        self.send_request(&self.prepare_request(), Duration::MAX)
    }

    fn send_request(&mut self, request: &PreparedRequest, timeout: Duration) -> Digest {
        let (sender, receiver) = oneshot::channel();
        self.receivers.push(receiver);
        let waiter = Waiter::for_sending(sender, timeout, self.now);
        let start_index = self.tracker.link.frames.len();
        self.tracker.submit_request(request.clone(), waiter, self.now);
        self.answer_markers(start_index);
        request.get_encoded_attempt().unwrap().digest
    }

    /// Echoes the markers among the frames from `start_index` on without a delay or a time.
    fn answer_markers(&mut self, start_index: usize) {
        if self.is_link_fast {
            let frames = self.tracker.link.frames[start_index..].iter();
            for marker in Vec::from_iter(frames.filter_map(|(_, frame)| decode_marker(frame))) {
                self.deliver_echoes(ReplicaSet::all(4), marker);
            }
        }
    }

    fn deliver_echoes(&mut self, replicas: ReplicaSet, marker: u64) {
        replicas.iter().for_each(|replica| self.tracker.handle_echo(replica, marker, self.now));
    }

    fn send_queued_messages(&mut self) {
        while self.tracker.can_send_queued() {
            self.tracker.drain_queues(self.now);
        }
    }

    fn handle_timeouts(&mut self) {
        let start_index = self.tracker.link.frames.len();
        self.tracker.handle_timeouts(self.now);
        self.answer_markers(start_index);
    }

    /// Signs a new request beforehand, as [`crate::Client`] does.
    fn start_call(&mut self, timeout: Duration) -> PreparedRequest {
        let request = self.prepare_request();
        request.sign_attempt(Timestamp(0), timeout);
        self.send_request(&request, timeout);
        request
    }

    fn deliver_refusals(&mut self, replicas: std::ops::Range<u8>, digest: Digest, reason: Refusal) {
        for replica in replicas.map(ReplicaId) {
            self.tracker.handle_refusal(replica, digest, reason, self.now);
        }
    }

    fn deliver_expiry(&mut self, replicas: std::ops::Range<u8>, digest: Digest, time: Duration) {
        for replica in replicas.map(ReplicaId) {
            self.tracker.handle_expiry(replica, digest, Timestamp(0) + time, self.now);
        }
        self.send_queued_messages();
    }

    fn take_error(&mut self, index: usize) -> Option<CallError> {
        self.receivers[index].try_recv().ok().map(Result::unwrap_err)
    }

    fn deliver_answer(&mut self, replica: u8, digest: Digest, sequence: u64) {
        let answer = Answer::Ordered { sequence: Sequence(sequence), result: Ok(Bytes::new()) };
        self.tracker.handle_answer(ReplicaId(replica), digest, answer, self.now);
    }

    /// Has a further request accepted, so that each earlier one polls after its silence.
    fn overtake_requests(&mut self) {
        let digest = self.submit_request();
        (0..2).for_each(|replica| self.deliver_answer(replica, digest, 1));
    }

    /// Returns the messages that are sent within `duration_ms`.
    fn advance_clock(&mut self, duration_ms: u64) -> Vec<ClientMessage> {
        self.tracker.link.frames.clear();
        for _ in 0..duration_ms {
            self.now += Duration::from_millis(1);
            while self.tracker.get_next_timeout() <= self.now {
                self.handle_timeouts();
            }
        }
        let messages = self.tracker.link.frames.iter().map(|(_, frame)| decode(frame).unwrap());
        messages.filter(|message| !matches!(message, ClientMessage::GetTime { .. })).collect()
    }
}

fn count_submissions(messages: Vec<ClientMessage>) -> usize {
    messages.iter().filter(|message| matches!(message, ClientMessage::Submit(..))).count()
}

#[test]
fn missing_or_differing_answer_is_polled_after_the_delay() {
    let mut fixture = Fixture::new();
    let digest = fixture.submit_request();
    fixture.deliver_answer(0, digest, 1);
    assert_eq!([14, 1].map(|duration_ms| fixture.advance_clock(duration_ms).len()), [0, 1]);
    fixture.deliver_answer(1, digest, 1);
    let digest = fixture.submit_request();
    fixture.deliver_answer(0, digest, 1);
    fixture.deliver_answer(1, digest, 2);
    assert_eq!(fixture.advance_clock(14), []);
    assert!(matches!(fixture.advance_clock(1)[..], [ClientMessage::Poll { .. }]));
}

#[test]
fn expired_timers_of_a_backlog_are_handled_in_bounded_batches() {
    let mut fixture = Fixture::new();
    for _ in 0..3 * crate::driver::BATCH_SIZE {
        fixture.submit_request();
    }
    fixture.overtake_requests();
    fixture.now += 4 * SECOND;
    for _ in 0..3 {
        fixture.tracker.link.frames.clear();
        fixture.handle_timeouts();
        let frames = fixture.tracker.link.frames.iter();
        let poll_count = frames.filter(|(_, frame)| decode_marker(frame).is_none()).count();
        assert_eq!(poll_count, crate::driver::BATCH_SIZE);
    }
    assert!(fixture.tracker.get_next_timeout() > fixture.now);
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
    fixture.overtake_requests();
    for expected_count in [1, 0] {
        fixture.tracker.handle_refusal(ReplicaId(0), digests[0], Refusal::NotReady, fixture.now);
        assert_eq!(count_submissions(fixture.advance_clock(1000)), expected_count);
    }
    for &digest in &digests[2..] {
        (0..2).for_each(|replica| fixture.deliver_answer(replica, digest, 1));
    }
    let messages = fixture.advance_clock(1500);
    assert!(messages.iter().any(|message| matches!(message, ClientMessage::Submit(..))));
    assert!(messages.iter().any(
        |message| matches!(message, ClientMessage::Poll { request_digest, .. } if *request_digest == digests[1])
    ));
}

#[test]
fn overtaken_request_keeps_polling_while_another_is_never_answered() {
    let mut fixture = Fixture::new();
    let digests = [(); 8].map(|()| fixture.submit_request());
    fixture.overtake_requests();
    fixture.advance_clock(3000);
    let messages = fixture.advance_clock(1300);
    for digest in digests {
        let is_poll = |message: &ClientMessage| matches!(message, ClientMessage::Poll { request_digest, .. } if *request_digest == digest);
        assert!(messages.iter().any(is_poll), "an overtaken request has stopped polling");
    }
}

/// Returns the retries of 40,000 requests within 6 s after each was refused twice.
fn count_retries_of_refused_backlog(is_overloaded: bool) -> usize {
    let mut fixture = Fixture::new();
    let digests: Vec<_> = (0..40_000).map(|_| fixture.submit_request()).collect();
    let refuse_request = |fixture: &mut Fixture, digest| {
        for replica in ReplicaSet::all(4).iter() {
            fixture.tracker.handle_refusal(replica, digest, Refusal::Overloaded, fixture.now);
        }
    };
    digests.iter().for_each(|&digest| refuse_request(&mut fixture, digest));
    fixture.advance_clock(2600);
    digests.iter().for_each(|&digest| refuse_request(&mut fixture, digest));
    let mut retry_count = 0;
    for _ in 0..120 {
        let step_start = fixture.now;
        fixture.advance_clock(50);
        let retried: Vec<_> = (fixture.tracker.pending.iter())
            .filter(|(_, pending)| pending.retried_at > Some(step_start))
            .map(|(&digest, _)| digest)
            .collect();
        retry_count += retried.len();
        for digest in retried {
            match is_overloaded {
                true => refuse_request(&mut fixture, digest),
                false => (0..2).for_each(|replica| fixture.deliver_answer(replica, digest, 1)),
            }
        }
    }
    retry_count
}

#[test]
fn retries_exceed_their_window_only_if_the_cluster_accepts_them() {
    assert_eq!(count_retries_of_refused_backlog(false), 40_000);
    let retry_count = count_retries_of_refused_backlog(true);
    assert!(retry_count <= 4096, "{retry_count}");
}

#[test]
fn short_refused_backlog_is_retried_slowly_until_the_cluster_accepts_again() {
    const REQUEST_COUNT: usize = 100;
    let mut fixture = Fixture::new();
    let digests = [(); REQUEST_COUNT].map(|()| fixture.submit_request());
    digests.iter().for_each(|&digest| fixture.deliver_refusals(0..4, digest, Refusal::Overloaded));
    let answer_retries = |fixture: &mut Fixture, duration_s: u32, is_overloaded: bool| {
        let earlier_count = fixture.tracker.statistics.retry_count;
        for _ in 0..20 * duration_s {
            for message in fixture.advance_clock(50) {
                let ClientMessage::Submit(request, _) = message else { continue };
                let digest = request.compute_digest();
                match is_overloaded {
                    true => fixture.deliver_refusals(0..4, digest, Refusal::Overloaded),
                    false => (0..2).for_each(|replica| fixture.deliver_answer(replica, digest, 1)),
                }
            }
        }
        fixture.tracker.statistics.retry_count - earlier_count
    };
    answer_retries(&mut fixture, 3, true);
    let retry_count = answer_retries(&mut fixture, 6, true);
    assert!(retry_count <= 100, "{retry_count} retries in 6 s");
    answer_retries(&mut fixture, 3, false);
    assert_eq!(fixture.tracker.statistics.answered_count, REQUEST_COUNT as u64);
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
            let ClientMessage::Poll { request_digest, .. } = message else {
                continue;
            };
            (0..2).for_each(|replica| fixture.deliver_answer(replica, request_digest, 1));
        }
    }
    assert_eq!(fixture.tracker.statistics.answered_count, 2000);
}

#[test]
fn large_backlog_of_lost_requests_does_not_wait_for_its_pacing() {
    // A window of repeats per backoff would need 80 s.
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

#[test]
fn expiry_is_final_only_with_a_weak_quorum_for_the_latest_attempt() {
    let mut fixture = Fixture::new();
    let request = fixture.prepare_request();
    let digest = fixture.send_request(&request, 12 * SECOND);
    let get_deadline = || request.get_encoded_attempt().unwrap().deadline;
    assert_eq!(get_deadline(), Timestamp(0) + 10 * SECOND);
    fixture.advance_clock(10_100);
    fixture.deliver_expiry(0..2, digest, 10 * SECOND);
    fixture.advance_clock(1500);
    let last_deadline = Duration::from_millis(11_500);
    assert_eq!(get_deadline(), Timestamp(0) + last_deadline);

    fixture.deliver_expiry(0..4, digest, 10 * SECOND);
    fixture.deliver_expiry(0..1, digest, last_deadline);
    assert_eq!(fixture.take_error(0), None);
    fixture.deliver_expiry(1..2, digest, last_deadline);
    assert!(matches!(fixture.take_error(0), Some(CallError::Expired { .. })));
}

#[test]
fn expiry_is_not_final_after_a_later_attempt_was_signed_elsewhere() {
    let mut fixture = Fixture::new();
    let request = fixture.prepare_request();
    let digest = fixture.send_request(&request, 2 * SECOND);
    fixture.advance_clock(1600);
    request.sign_attempt(Timestamp(0) + 2 * SECOND, SECOND);
    fixture.deliver_expiry(0..4, digest, Duration::from_millis(1500));
    fixture.advance_clock(500);
    assert!(!fixture.take_error(0).unwrap().is_final());
}

#[test]
fn overload_ends_a_short_call_at_once_and_a_long_one_retries_after_500_ms() {
    let mut fixture = Fixture::new();
    for timeout in [2 * SECOND, 30 * SECOND] {
        let digest = fixture.send_request(&fixture.prepare_request(), timeout);
        for replica in ReplicaSet::all(4).iter() {
            fixture.tracker.handle_refusal(replica, digest, Refusal::Overloaded, fixture.now);
        }
    }
    let errors = [0, 1].map(|index| fixture.take_error(index));
    assert_eq!(errors, [Some(CallError::Overloaded { timeout: 2 * SECOND }), None]);
    assert_eq!([370, 260].map(|ms| count_submissions(fixture.advance_clock(ms))), [0, 1]);
}

#[test]
fn refusal_by_a_weak_quorum_halves_the_open_requests() {
    let mut fixture = Fixture::new();
    let digests: Vec<_> = (0..9).map(|_| fixture.submit_request()).collect();
    // Neither f replicas nor a hot object can limit the identity.
    fixture.deliver_refusals(0..2, digests[0], Refusal::Throttled);
    fixture.deliver_refusals(2..3, digests[0], Refusal::Overloaded);
    assert!(fixture.start_call(2 * SECOND).was_sent());
    fixture.deliver_refusals(3..4, digests[0], Refusal::Overloaded);
    assert!(!fixture.start_call(SECOND).was_sent());
    assert!(matches!(fixture.take_error(10), Some(CallError::Overloaded { .. })));
    let queued = [(); 2].map(|()| fixture.start_call(30 * SECOND));
    fixture.now += SECOND;
    for &digest in &digests[1..6] {
        assert!(!queued[0].was_sent());
        (0..2).for_each(|replica| fixture.deliver_answer(replica, digest, 1));
        fixture.send_queued_messages();
    }
    assert_eq!(queued.map(|request| request.was_sent()), [true, false]);
}

#[test]
fn queued_calls_are_sent_or_ended_although_no_request_is_answered() {
    let mut fixture = Fixture::new();
    let digests = [(); 2].map(|()| fixture.submit_request());
    fixture.deliver_refusals(0..2, digests[0], Refusal::Overloaded);
    let queued = [30, 30, 5, 30].map(|timeout_s| fixture.start_call(timeout_s * SECOND));
    fixture.advance_clock(3500);
    assert_eq!(queued.each_ref().map(PreparedRequest::was_sent), [true, false, false, false]);
    assert!(matches!(fixture.take_error(4), Some(CallError::Overloaded { .. })));
    fixture.advance_clock(1000);
    assert_eq!(queued.each_ref().map(PreparedRequest::was_sent), [true, true, false, true]);
}

#[test]
fn backlog_far_beyond_the_reply_quota_drains_after_an_overload() {
    const QUOTA_REPLY_COUNT: usize = 100;
    let mut fixture = Fixture::new();
    let mut held_requests = BTreeMap::new();
    for _ in 0..10 * QUOTA_REPLY_COUNT {
        let request = fixture.prepare_request();
        let digest = fixture.send_request(&request, Duration::MAX);
        fixture.deliver_refusals(0..4, digest, Refusal::Throttled);
        held_requests.insert(digest, request);
    }
    let mut retained_numbers = BTreeSet::new();
    let mut acknowledged = selex_types::RequestNumber(0);
    fixture.tracker.link.frames.clear();
    for _ in 0..1000 {
        let frames = std::mem::take(&mut fixture.tracker.link.frames);
        fixture.advance_clock(10);
        for (_, frame) in frames.into_iter().chain(std::mem::take(&mut fixture.tracker.link.frames))
        {
            // Answers and refusals cause markers too, which a connection does not lose.
            if let Some(marker) = decode_marker(&frame) {
                fixture.deliver_echoes(ReplicaSet::all(4), marker);
            }
            let ClientMessage::Submit(request, _) = decode(&frame).unwrap() else { continue };
            let (digest, number) = (request.compute_digest(), request.body.id.number);
            acknowledged = acknowledged.max(request.body.acknowledged);
            retained_numbers = retained_numbers.split_off(&acknowledged);
            if number == acknowledged || retained_numbers.len() < QUOTA_REPLY_COUNT {
                retained_numbers.insert(number);
                (0..2).for_each(|replica| fixture.deliver_answer(replica, digest, 1));
                held_requests.remove(&digest);
            } else {
                fixture.deliver_refusals(0..4, digest, Refusal::ReplyQuotaExceeded);
            }
        }
    }
    assert_eq!(held_requests.len(), 0);
}

#[test]
fn weak_quorum_of_quota_refusals_defers_later_requests_until_the_refused_one_ends() {
    for (refusal_count, is_deferred) in [(1, false), (2, true)] {
        let mut fixture = Fixture::new();
        let (earlier, later) = (fixture.submit_request(), fixture.submit_request());
        fixture.deliver_refusals(0..refusal_count, earlier, Refusal::ReplyQuotaExceeded);
        fixture.deliver_refusals(0..4, later, Refusal::NotReady);
        let new_request = fixture.start_call(10 * SECOND);
        fixture.advance_clock(2000);
        assert_eq!(!new_request.was_sent(), is_deferred);
        assert_eq!(fixture.tracker.pending[&later].retried_at.is_none(), is_deferred);
        fixture.receivers[0].close();
        fixture.advance_clock(2000);
        assert!(fixture.tracker.pending[&later].retried_at.is_some() && new_request.was_sent());
    }
}

#[test]
fn restored_request_of_a_closed_session_has_an_unknown_outcome() {
    let mut fixture = Fixture::new();
    let original = fixture.prepare_request();
    original.sign_attempt(Timestamp(0), SECOND);
    let restored = PreparedRequest::restore(original.get_attempt().unwrap());
    let digest = fixture.send_request(&restored, SECOND);
    for replica in [0, 1].map(ReplicaId) {
        fixture.tracker.handle_answer(replica, digest, Answer::SessionClosed, fixture.now);
    }
    let error = fixture.take_error(0).unwrap();
    assert!(matches!(error, CallError::OutcomeUnknown(_)), "{error}");
}

#[test]
fn cancelled_calls_that_wait_for_the_reply_quota_are_not_sent() {
    let mut fixture = Fixture::new();
    fixture.identity.shorten_attempts();
    let first = fixture.submit_request();
    fixture.deliver_refusals(0..4, first, Refusal::ReplyQuotaExceeded);
    (0..200).for_each(|_| _ = fixture.submit_request());
    fixture.advance_clock(2400);
    fixture.receivers.clear();
    assert_eq!(count_submissions(fixture.advance_clock(2000)), 0);
    assert!(fixture.tracker.pending.is_empty() && fixture.tracker.credits.queue.is_empty());
}

#[test]
fn call_that_is_cancelled_or_has_timed_out_before_its_submission_is_not_signed() {
    for is_cancelled in [true, false] {
        let mut fixture = Fixture::new();
        let (sender, receiver) = oneshot::channel();
        let waiter = Waiter::for_sending(sender, SECOND, fixture.now);
        match is_cancelled {
            true => drop(receiver),
            false => fixture.now += 2 * SECOND,
        }
        let request = fixture.prepare_request();
        fixture.tracker.submit_request(request.clone(), waiter, fixture.now);
        assert_eq!(request.get_attempt(), None);
    }
}

/// Returns the longest lifetime of an attempt within 20 s, if replicas order none and the link has
/// `round_trip`. The client's time lags by one way, so that is an attempt's age on arrival.
fn measure_attempt_lifetime(round_trip: Duration) -> Duration {
    measure_attempt_lifetime_with(Fixture::new(), round_trip)
}

fn measure_attempt_lifetime_with(mut fixture: Fixture, round_trip: Duration) -> Duration {
    fixture.identity.shorten_attempts();
    fixture.is_link_fast = false;
    let mut markers = VecDeque::new();
    let (started_at, digest) = (fixture.now, fixture.submit_request());
    let mut expiries = BTreeSet::from([(round_trip.max(SECOND), SECOND)]);
    let mut max_lifetime = Duration::ZERO;
    for _ in 0..20_000 {
        let messages = fixture.advance_clock(1);
        let time = fixture.now - started_at;
        let sent = fixture.tracker.link.frames.iter().filter_map(|(_, frame)| decode_marker(frame));
        markers.extend(sent.map(|marker| (time + round_trip, marker)));
        while let Some((_, marker)) = markers.pop_front_if(|(due, _)| *due <= time) {
            fixture.deliver_echoes(ReplicaSet::all(4), marker);
        }
        for message in messages {
            let deadline = match message {
                ClientMessage::Submit(request, _) => request.body.get_deadline().unwrap(),
                ClientMessage::Poll { deadline, .. } => deadline,
                _ => continue,
            };
            let deadline = deadline.duration_since(Timestamp(0));
            max_lifetime = max_lifetime.max(deadline.saturating_sub(time));
            expiries.insert((deadline.max(time + round_trip), deadline));
        }
        for (_, deadline) in expiries.extract_if(..=(time, Duration::MAX), |_| true) {
            fixture.deliver_expiry(0..4, digest, deadline);
        }
    }
    max_lifetime
}

#[test]
fn only_a_slow_link_lengthens_attempts() {
    let lifetimes = [10, 1200, 3000].map(|ms| measure_attempt_lifetime(Duration::from_millis(ms)));
    assert_eq!(lifetimes[0], SECOND);
    assert!((2 * SECOND..=5 * SECOND).contains(&lifetimes[1]), "{lifetimes:?}");
    assert!((4 * SECOND..=12 * SECOND).contains(&lifetimes[2]), "{lifetimes:?}");
}

#[test]
fn backlog_is_neither_signed_nor_sent_until_a_weak_quorum_has_read_the_earlier_frames() {
    let mut fixture = Fixture::new();
    let requests = Vec::from_iter((0..10_000).map(|_| fixture.prepare_request()));
    for request in &requests {
        let (sender, receiver) = oneshot::channel();
        fixture.receivers.push(receiver);
        let waiter = Waiter::for_sending(sender, Duration::MAX, fixture.now);
        fixture.tracker.submit_request(request.clone(), waiter, fixture.now);
    }
    let count_signed = || requests.iter().filter_map(PreparedRequest::get_encoded_attempt).count();
    let mut sent_bytes = 0;
    // One replica answers each marker at once. All other frames are lost.
    for _ in 0..30_000 {
        fixture.now += Duration::from_millis(1);
        fixture.tracker.handle_timeouts(fixture.now);
        for (_, frame) in Vec::from_iter(fixture.tracker.drain_frames()) {
            sent_bytes += frame.len();
            if let Some(marker) = decode_marker(&frame) {
                fixture.deliver_echoes(ReplicaSet::single(ReplicaId(0)), marker);
            }
        }
    }
    assert!(count_signed() < 100 && sent_bytes < 32 << 10, "{sent_bytes} bytes were sent");
    fixture.advance_clock(300);
    assert_eq!(count_signed(), requests.len());
}

#[test]
fn long_ordering_delay_lengthens_no_attempt() {
    let measure_lifetime = |(reporter_count, ordering_delay_ms)| {
        let mut fixture = Fixture::new();
        for replica in (0..reporter_count).map(ReplicaId) {
            let time = Timestamp(0);
            let message = ServerMessage::Time {
                time,
                block_clock: time,
                ordering_delay_ms,
                epoch: 0,
                marker: 0,
            };
            fixture.tracker.handle_message(replica, message, fixture.now);
        }
        measure_attempt_lifetime_with(fixture, SECOND / 100)
    };
    let weak_quorum = Fixture::new().tracker.quorums.weak() as u8;
    let cases = [(weak_quorum, 900), (weak_quorum, 2000), (weak_quorum, u32::MAX)];
    assert_eq!(cases.map(measure_lifetime), [SECOND; 3]);
}

#[test]
fn short_call_waits_for_recent_reports_and_expires_within_its_timeout_by_the_block_clock() {
    const TIMEOUT: Duration = Duration::from_millis(100);
    let mut fixture = Fixture::new();
    fixture.advance_clock(4000);
    let (request, (sender, _receiver)) = (fixture.prepare_request(), oneshot::channel());
    let waiter = Waiter::for_sending(sender, TIMEOUT, fixture.now);
    fixture.tracker.submit_request(request.clone(), waiter, fixture.now);
    fixture.handle_timeouts();
    let frames = Vec::from_iter(fixture.tracker.drain_frames().map(|(_, frame)| frame));
    let is_subscription = |frame: &Bytes| matches!(decode(frame), Ok(ClientMessage::Subscribe(_)));
    let frames = Vec::from_iter(frames.into_iter().filter(|frame| !is_subscription(frame)));
    assert!(matches!(&frames[..], [frame] if decode_marker(frame).is_some()));
    // The block clocks have slewed back, and the last block is dated 40 ms ahead of them.
    let block_clock = Timestamp(3_920_000);
    for replica in (0..3).map(ReplicaId) {
        assert!(!request.was_sent());
        let time = block_clock + Duration::from_millis(40);
        fixture.tracker.handle_time(replica, time, block_clock, Duration::ZERO, fixture.now);
    }
    assert!(request.was_sent());
    let lifetime = request.get_encoded_attempt().unwrap().deadline.duration_since(block_clock);
    assert!((TIMEOUT * 3 / 4..=TIMEOUT * 49 / 50).contains(&lifetime), "{lifetime:?}");
}

#[test]
fn last_deadline_allows_for_the_slew_since_an_old_report() {
    for timeout in [SECOND, 5 * SECOND, 25 * SECOND] {
        let mut fixture = Fixture::new();
        let reported_at = fixture.now;
        fixture.now += 30 * SECOND;
        let (request, ends_at) = (fixture.prepare_request(), fixture.now + timeout);
        let digest = fixture.send_request(&request, timeout);
        let get_deadline =
            || request.get_encoded_attempt().unwrap().deadline.duration_since(Timestamp(0));
        while fixture.now < ends_at {
            fixture.deliver_refusals(0..4, digest, Refusal::NotReady);
            fixture.advance_clock(100);
        }
        let earliest_block_clock = (ends_at - reported_at) * 49 / 50;
        let expected = earliest_block_clock - SECOND / 10..=earliest_block_clock;
        assert!(expected.contains(&get_deadline()), "{:?} is not in {expected:?}", get_deadline());
    }
}

mod backlog;
mod downlink;
mod entry;
mod relayed_replies;
mod reply_quota;
mod reuse;

//! A backlog of several sessions, against a model of a cluster with a limited rate and a reply quota.

use selex_types::limits::SESSION_WINDOW;
use selex_types::{RequestBody, RequestNumber, SessionId, SessionRules};

use super::*;

const STEP_MS: u64 = 10;
const STEPS_PER_SECOND: usize = 100;
/// A request that would wait longer is refused.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(500);
/// 4 MiB, for replies of about 256 bytes and their overhead.
const QUOTA_REPLY_COUNT: usize = 10_000;

struct Backlog {
    fixture: Fixture,
    started_at: Instant,
    request_cost: Duration,
    /// When the cluster has served all admitted requests.
    busy_until: Instant,
    ordering_delay: Duration,
    calls: BTreeMap<Digest, PreparedRequest>,
    /// The admitted requests, each with the time at which it is ordered.
    pool: VecDeque<(Instant, Digest, RequestBody)>,
    /// Each session's acknowledgement, and the numbers of its retained replies.
    sessions: BTreeMap<SessionId, (RequestNumber, BTreeSet<RequestNumber>)>,
}

impl Backlog {
    /// Starts three sessions of calls, each of which is refused once.
    fn new(requests_per_second: u32, ordering_delay: Duration, seed: u64) -> Self {
        let mut fixture = Fixture::with_seed(seed);
        let (mut calls, mut digests) = (BTreeMap::new(), Vec::new());
        for _ in 0..3 * SESSION_WINDOW {
            let request = fixture.prepare_request();
            let digest = fixture.send_request(&request, Duration::MAX);
            digests.push(digest);
            calls.insert(digest, request);
        }
        digests
            .into_iter()
            .for_each(|digest| fixture.deliver_refusals(0..4, digest, Refusal::Throttled));
        fixture.tracker.link.frames.clear();
        Self {
            started_at: fixture.now,
            busy_until: fixture.now,
            fixture,
            request_cost: SECOND / requests_per_second,
            ordering_delay,
            calls,
            pool: VecDeque::new(),
            sessions: BTreeMap::new(),
        }
    }

    /// Returns the number of answers in each second, until at most 1,000 calls are open.
    fn drain_calls(&mut self) -> Vec<usize> {
        let mut answer_counts = Vec::new();
        while self.calls.len() > 1000 && answer_counts.len() < 300 {
            let open_count = self.calls.len();
            (0..STEPS_PER_SECOND).for_each(|_| self.run_step());
            answer_counts.push(open_count - self.calls.len());
        }
        answer_counts
    }

    fn run_step(&mut self) {
        self.fixture.answer_markers(0);
        let mut frames = std::mem::take(&mut self.fixture.tracker.link.frames);
        self.fixture.advance_clock(STEP_MS);
        frames.append(&mut self.fixture.tracker.link.frames);
        for (_, frame) in frames.iter().filter(|(recipients, _)| !recipients.is_empty()) {
            self.handle_message(decode(frame).unwrap());
        }
        let now = self.fixture.now;
        while let Some((_, digest, body)) = self.pool.pop_front_if(|(time, ..)| *time <= now) {
            self.order_request(digest, &body);
        }
    }

    fn handle_message(&mut self, message: ClientMessage) {
        let now = self.fixture.now;
        let elapsed = now - self.started_at;
        let time = Timestamp(0) + elapsed;
        match message {
            ClientMessage::Submit(request, _) => {
                let digest = request.compute_digest();
                if self.busy_until > now + MAX_QUEUE_DELAY {
                    return self.fixture.deliver_refusals(0..4, digest, Refusal::Throttled);
                }
                self.busy_until = self.busy_until.max(now) + self.request_cost;
                self.pool.push_back((self.busy_until + self.ordering_delay, digest, request.body));
            }
            ClientMessage::GetTime { .. } => (ReplicaSet::all(4).iter()).for_each(|replica| {
                self.fixture.tracker.handle_time(replica, time, time, Duration::ZERO, now)
            }),
            ClientMessage::Poll { request_digest, deadline, .. } if deadline < time => {
                let lifetime = deadline.duration_since(Timestamp(0));
                self.fixture.deliver_expiry(0..2, request_digest, lifetime);
                self.send_successor(request_digest);
            }
            _ => {}
        }
    }

    /// Continues a call whose request has moved to another session, as [`crate::Client`] does.
    fn send_successor(&mut self, digest: Digest) {
        let successor = self.calls.get(&digest).and_then(PreparedRequest::get_successor);
        if let Some(successor) = successor.cloned() {
            self.calls.remove(&digest);
            self.calls.insert(self.fixture.send_request(&successor, Duration::MAX), successor);
        }
    }

    fn order_request(&mut self, digest: Digest, body: &RequestBody) {
        let session = self.sessions.entry(body.id.session);
        let (acknowledged, retained) = session.or_insert((body.acknowledged, BTreeSet::new()));
        *acknowledged = body.acknowledged.max(*acknowledged);
        while retained.first().is_some_and(|number| number < acknowledged) {
            retained.pop_first();
        }
        let is_exempt = body.id.number <= *acknowledged || retained.contains(&body.id.number);
        let lead = body.id.number.0.abs_diff(acknowledged.0);
        let retained_count: usize = self.sessions.values().map(|session| session.1.len()).sum();
        let (quota, retained) = (QUOTA_REPLY_COUNT as u64, retained_count as u64);
        if is_exempt
            || retained < quota
            || SessionRules::is_within_reserve(quota, retained, 1, lead)
        {
            self.sessions.get_mut(&body.id.session).unwrap().1.insert(body.id.number);
            (0..2).for_each(|replica| self.fixture.deliver_answer(replica, digest, 1));
            self.calls.remove(&digest);
        } else {
            self.fixture.deliver_refusals(0..4, digest, Refusal::ReplyQuotaExceeded);
        }
    }
}

/// Returns the longest run of seconds with under 100 answers.
fn count_slow_seconds(answer_counts: &[usize]) -> usize {
    answer_counts.split(|&count| count >= 100).map(<[usize]>::len).max().unwrap_or(0)
}

/// Doubling from one request per session takes 3 s here.
#[test]
fn throttled_backlog_beyond_the_reply_quota_keeps_its_rate() {
    assert_backlog_keeps_its_rate(SECOND / 2, get_seed());
}

#[test]
fn throttled_backlog_keeps_its_rate_while_ordering_takes_2_s() {
    assert_backlog_keeps_its_rate(2 * SECOND, get_seed());
}

/// About a tenth of the seeds fail. See journal/bugs/K18-client-at-its-reply-quota.md.
#[test]
#[should_panic(expected = "s below 100 answers/s")]
fn throttled_backlog_keeps_its_rate_with_any_seed_while_ordering_takes_2_s() {
    (3..=100).for_each(|seed| assert_backlog_keeps_its_rate(2 * SECOND, seed));
}

fn assert_backlog_keeps_its_rate(ordering_delay: Duration, seed: u64) {
    let answer_counts = Backlog::new(2000, ordering_delay, seed).drain_calls();
    let slow_count = count_slow_seconds(&answer_counts);
    assert!(slow_count <= 4, "{slow_count} s below 100 answers/s: {answer_counts:?}");
}

/// `Throttled` concerns one object, so it must not defer the session's other requests.
#[test]
fn throttled_request_defers_no_later_call_of_its_session() {
    let mut fixture = Fixture::new();
    let digest = fixture.submit_request();
    fixture.deliver_refusals(0..4, digest, Refusal::Throttled);
    assert!(fixture.start_call(10 * SECOND).was_sent());
}

/// The backlog's retries need about 100 s, since no request is answered.
/// See journal/bugs/K18-client-at-its-reply-quota.md.
#[test]
fn retry_does_not_wait_for_the_backlog_of_another_client() {
    let Backlog { mut fixture, calls, .. } = Backlog::new(1, SECOND, get_seed());
    let identity = create_identity(ClientId(2));
    let digest = fixture.send_request(&identity.prepare_request(Bytes::new()), Duration::MAX);
    fixture.deliver_refusals(0..4, digest, Refusal::NotReady);
    // First retries are not queued.
    fixture.advance_clock(200);
    calls.keys().for_each(|&digest| fixture.deliver_refusals(0..4, digest, Refusal::Throttled));
    fixture.advance_clock(1000);
    let refused_at = fixture.now;
    fixture.deliver_refusals(0..4, digest, Refusal::NotReady);
    fixture.advance_clock(1000);
    let retried_at = fixture.tracker.pending[&digest].retried_at;
    assert!(retried_at > Some(refused_at), "no retry within 1 s of the refusal");
}

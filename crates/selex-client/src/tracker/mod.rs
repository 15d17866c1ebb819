//! The state machine of all outstanding requests, without I/O or a clock.
//!
//! | Event | Response |
//! |---|---|
//! | a new request, or a new connection | submit |
//! | f + 1 matching answers | accept |
//! | differing answers | poll the other replicas at once |
//! | too few answers | poll after the delay of [`PollPolicy`] |
//! | no answer for several typical latencies | poll, with backoff |
//! | `UnknownRequest` | submit to that replica at once, the first time |
//! | `Overloaded` from 2f + 1 and from every shedding replica | end the calls with little time left, and back off |
//! | any other refusal | submit to that replica again, with backoff |
//! | `Expired` from f + 1 replicas | sign a new attempt if a call has time left, else end it |

mod attempts;
mod timeouts;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::{Duration, Instant};

use bytes::Bytes;
use selex_types::{
    Answer, ClientMessage, Digest, Quorums, Refusal, ReplicaId, ReplicaSet, ServerMessage,
    Timestamp, encode,
};

use crate::clock::{ClusterClock, TimeSample};
use crate::pending::Pending;
use crate::polling::PollPolicy;
use crate::{CallResult, PreparedRequest, ResultSender, Waiter};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(40);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
const MIN_SILENCE_DELAY: Duration = Duration::from_millis(250);
/// The most polls and retries that may leave at once despite their pacing.
const MAX_EARLY_SEND_COUNT: u32 = 8192;

/// Totals since a client was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Requests that got f + 1 matching answers.
    pub answered_count: u64,
    /// Those of them that polled.
    pub polled_count: u64,
    /// Rounds of submissions after refusals.
    pub retry_count: u64,
    /// Answers that contradicted the accepted one before it was accepted.
    pub wrong_answer_count: u64,
}

/// The client's state machine. [`Client`](crate::Client) drives it with connections and a clock,
/// and a simulation with its own.
pub struct Tracker<S> {
    quorums: Quorums,
    clock: ClusterClock,
    /// The calls that wait for the cluster's time, by their end and their arrival number.
    unsigned: BTreeMap<(Instant, u64), (PreparedRequest, Waiter<S>)>,
    unsigned_count: u64,
    pending: HashMap<Digest, Pending<S>>,
    timers: BTreeSet<(Instant, Digest)>,
    policy: PollPolicy,
    /// A moving average of the time to acceptance.
    typical_latency: Duration,
    last_accepted_at: Option<Instant>,
    early_send_count: u32,
    early_sends_refilled_at: Option<Instant>,
    connected: ReplicaSet,
    /// When each replica last refused a request as overloaded.
    overloaded_at: Vec<Option<Instant>>,
    /// Describes the latest failure of a connection.
    connection_error: String,
    statistics: Statistics,
    outbox: Vec<(ReplicaSet, Bytes)>,
}

impl<S: ResultSender> Tracker<S> {
    /// Returns a tracker without connections or requests.
    pub fn new(quorums: Quorums, now: Instant) -> Self {
        Self {
            quorums,
            clock: ClusterClock::new(quorums, now),
            unsigned: BTreeMap::new(),
            unsigned_count: 0,
            pending: HashMap::new(),
            timers: BTreeSet::new(),
            policy: PollPolicy::new(),
            typical_latency: Duration::ZERO,
            last_accepted_at: None,
            early_send_count: 0,
            early_sends_refilled_at: None,
            connected: ReplicaSet::EMPTY,
            overloaded_at: vec![None; quorums.replica_count],
            connection_error: String::new(),
            statistics: Statistics::default(),
            outbox: Vec::new(),
        }
    }

    /// Returns the replicas to which a connection is open.
    pub fn get_connected(&self) -> ReplicaSet {
        self.connected
    }

    /// Returns the totals since this tracker was created.
    pub fn get_statistics(&self) -> Statistics {
        self.statistics
    }

    /// Returns the cluster's time, if 2f + 1 connected replicas have reported theirs.
    pub fn get_cluster_time(&self, now: Instant) -> Option<Timestamp> {
        Some(self.get_time_sample()?.get_time(now))
    }

    pub(crate) fn get_time_sample(&self) -> Option<TimeSample> {
        self.clock.get_median()
    }

    /// Returns when to call [`Self::handle_timeouts`].
    pub fn get_next_timeout(&self) -> Instant {
        let request_timeout = self.timers.first().map(|&(time, _)| time);
        let unsigned_timeout = self.unsigned.keys().next().map(|&(time, _)| time);
        let timeouts = request_timeout.into_iter().chain(unsigned_timeout);
        timeouts.fold(self.clock.get_refresh_time(), Instant::min)
    }

    /// Returns each encoded [`ClientMessage`] to send, with its connected recipients.
    pub fn drain_frames(&mut self) -> impl Iterator<Item = (ReplicaSet, Bytes)> {
        let connected = self.connected;
        let frames = self.outbox.drain(..);
        frames.map(move |(recipients, frame)| (recipients.intersection(connected), frame))
    }

    /// Sends `request` once the cluster's time is known, and delivers its result to `waiter`.
    pub fn submit_request(&mut self, request: PreparedRequest, waiter: Waiter<S>, now: Instant) {
        let time = self.get_cluster_time(now);
        if let Some((time, lifetime)) = time.zip(waiter.get_lifetime(now)) {
            request.sign_attempt(time, lifetime);
        }
        let Some(attempt) = request.get_encoded_attempt() else {
            return self.defer_request(request, waiter, now);
        };
        let expires_at = attempts::get_expiry_time(&attempt, time, now);
        let pending = self.pending.entry(attempt.digest).or_insert_with(|| {
            self.outbox.push((self.connected, attempt.frame.clone()));
            Pending::new(request, attempt.clone(), expires_at, now, now + MIN_SILENCE_DELAY)
        });
        if pending.adopt_attempt(attempt, expires_at) {
            self.outbox.push((self.connected, pending.attempt.frame.clone()));
        }
        pending.waiters.push(waiter);
        update_timer(&mut self.timers, pending, self.quorums);
    }

    /// Asks `replica` for its time, and sends it all pending requests.
    pub fn handle_connected(&mut self, replica: ReplicaId) {
        self.connected.insert(replica);
        let recipient = ReplicaSet::single(replica);
        self.outbox.push((recipient, encode(&ClientMessage::GetTime)));
        let mut requests: Vec<_> = self.pending.values().collect();
        requests.sort_unstable_by_key(|pending| (pending.submitted_at, pending.attempt.digest));
        for pending in requests {
            self.outbox.push((recipient, pending.attempt.frame.clone()));
            if pending.polled_at.is_some() {
                self.outbox.push((recipient, pending.attempt.encode_poll()));
            }
        }
    }

    /// Discards the time that `replica` reported, and keeps `cause` for error messages.
    pub fn handle_disconnected(&mut self, replica: ReplicaId, cause: &str) {
        self.connected.remove(replica);
        self.clock.forget_replica(replica);
        self.connection_error = format!(" (replica {replica}: {cause})");
    }

    /// Discards what the previous holder of the slot has said.
    pub fn handle_replaced(&mut self, replica: ReplicaId) {
        self.pending.values_mut().for_each(|pending| pending.forget_replica(replica));
    }

    /// Handles any message but the response to a query.
    pub fn handle_message(&mut self, replica: ReplicaId, message: ServerMessage, now: Instant) {
        match message {
            ServerMessage::Reply { request_digest, answer: Answer::Expired { deadline } } => {
                self.handle_expiry(replica, request_digest, deadline, now);
            }
            ServerMessage::Reply { request_digest, answer } => {
                self.handle_answer(replica, request_digest, answer, now);
            }
            ServerMessage::Refusal { request_digest, reason } => {
                self.handle_refusal(replica, request_digest, reason, now);
            }
            ServerMessage::Time(time) => self.handle_time(replica, time, now),
            ServerMessage::QueryResponse { .. } => {}
        }
    }

    fn handle_answer(&mut self, replica: ReplicaId, digest: Digest, answer: Answer, now: Instant) {
        let Some(pending) = self.pending.get_mut(&digest) else {
            return self.policy.handle_late_message(replica, digest);
        };
        let senders = pending.record_answer(replica, Digest::of_value("selex answer", &answer));
        if senders.len() >= self.quorums.weak() {
            let result = pending.convert_answer(answer, self.quorums);
            return self.accept_result(digest, senders, result, now);
        }
        let is_first_answer = pending.first_answer_at.is_none();
        let first_answer_at = *pending.first_answer_at.get_or_insert(now);
        if pending.polled_at.is_none() {
            let disconnected = self.quorums.all().difference(self.connected);
            let doubtful = self.policy.get_suspects(now).union(disconnected);
            let due_at = if pending.has_mismatch() {
                now
            } else if senders.union(doubtful).len() >= self.quorums.weak() {
                now + self.policy.suspect_delay
            } else {
                first_answer_at + self.policy.delay
            };
            pending.poll_due_at =
                if is_first_answer { due_at } else { pending.poll_due_at.min(due_at) };
            update_timer(&mut self.timers, pending, self.quorums);
        }
    }

    fn accept_result(
        &mut self,
        digest: Digest,
        senders: ReplicaSet,
        result: CallResult,
        now: Instant,
    ) {
        let Some(pending) = self.remove_request(digest) else { return };
        let answered = pending.get_answered();
        let wrong_senders = answered.difference(senders);
        self.policy.suspect_replicas(wrong_senders, now);
        self.policy.watch_poll(digest, pending.polled.difference(answered), now);
        let poll_age = pending.polled_at.map(|polled_at| now - polled_at);
        // A poll that left early, because of a suspect, says nothing about the delay.
        let was_early =
            poll_age.zip(pending.first_answer_at).is_some_and(|(age, first_answer_at)| {
                (now - first_answer_at).saturating_sub(age) < self.policy.delay.mul_f64(0.9)
            });
        self.policy.adapt_suspect_delay(poll_age.filter(|_| was_early && wrong_senders.is_empty()));
        if wrong_senders.is_empty() && !was_early {
            self.policy.adapt_delay(poll_age);
        }
        // An answer that a poll or a retry has just fetched says nothing about the queue. Counting it would
        // postpone the polls of all other requests whose replies were lost.
        let contacted_at =
            pending.last_polled_at.max(pending.retried_at.unwrap_or(pending.submitted_at));
        if contacted_at == pending.submitted_at || now - contacted_at > MIN_SILENCE_DELAY {
            self.typical_latency = (self.typical_latency * 63 + (now - pending.submitted_at)) / 64;
            self.last_accepted_at = Some(now);
        } else {
            self.early_send_count = (self.early_send_count + 2).min(MAX_EARLY_SEND_COUNT);
        }
        self.statistics.answered_count += 1;
        self.statistics.polled_count += u64::from(!pending.polled.is_empty());
        self.statistics.wrong_answer_count += wrong_senders.len() as u64;
        pending.notify_waiters(result);
    }

    fn handle_refusal(
        &mut self,
        replica: ReplicaId,
        digest: Digest,
        reason: Refusal,
        now: Instant,
    ) {
        let Some(pending) = self.pending.get_mut(&digest) else {
            return self.policy.handle_late_message(replica, digest);
        };
        pending.polled.remove(replica);
        if pending.record_refusal(replica, reason) {
            let recipient = ReplicaSet::single(replica);
            self.outbox.push((recipient, pending.attempt.frame.clone()));
            self.outbox.push((recipient, pending.attempt.encode_poll()));
            return;
        }
        // The other replicas may have queued the request, so it is likely to be ordered anyway.
        let min_delay =
            if reason == Refusal::Overloaded { MAX_RETRY_DELAY } else { MIN_RETRY_DELAY };
        schedule_retry(pending, min_delay, now);
        update_timer(&mut self.timers, pending, self.quorums);
        if reason == Refusal::Overloaded {
            self.handle_overload(replica, digest, now);
        }
    }

    fn remove_request(&mut self, digest: Digest) -> Option<Pending<S>> {
        let pending = self.pending.remove(&digest)?;
        self.timers.remove(&(pending.timer, digest));
        Some(pending)
    }

    /// Applies `modify` to a request, and keeps the request if a caller still waits for it.
    fn modify_request(&mut self, digest: Digest, modify: impl FnOnce(&mut Self, &mut Pending<S>)) {
        let Some(mut pending) = self.remove_request(digest) else { return };
        modify(self, &mut pending);
        if !pending.waiters.is_empty() {
            pending.timer = pending.get_next_timeout(self.quorums);
            self.timers.insert((pending.timer, digest));
            self.pending.insert(digest, pending);
        }
    }
}

fn update_timer<S: ResultSender>(
    timers: &mut BTreeSet<(Instant, Digest)>,
    pending: &mut Pending<S>,
    quorums: Quorums,
) {
    let (digest, timer) = (pending.attempt.digest, pending.get_next_timeout(quorums));
    if timer != pending.timer {
        timers.remove(&(pending.timer, digest));
        pending.timer = timer;
    }
    timers.insert((timer, digest));
}

/// Schedules a retry unless one is due, with a backoff that grows with the request's age.
fn schedule_retry<S>(pending: &mut Pending<S>, min_delay: Duration, now: Instant) {
    let delay = (now - pending.submitted_at).clamp(min_delay, MAX_RETRY_DELAY);
    pending.retry_due_at.get_or_insert(now + add_jitter(delay, pending.attempt.digest));
}

/// Scales `delay` by 0.75 to 1.25, so that requests refused together do not return together.
fn add_jitter(delay: Duration, digest: Digest) -> Duration {
    delay.mul_f64(0.75 + f64::from(digest.0[0]) / 512.0)
}

#[cfg(test)]
mod tests;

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
//! | any other refusal | submit to that replica again, with backoff |

mod timeouts;

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use bytes::Bytes;
use selex_types::{Answer, ClientMessage, Digest, Quorums, Refusal, ReplicaId, ReplicaSet, encode};
use tokio::time::Instant;

use crate::pending::{CallResult, Pending, Waiter};
use crate::polling::PollPolicy;
use crate::{CallError, PreparedRequest};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(40);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
const MIN_SILENCE_DELAY: Duration = Duration::from_millis(250);
/// The most polls that may leave despite the pacing of retries.
const MAX_EARLY_POLL_COUNT: u32 = 8192;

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

pub(crate) struct Tracker {
    quorums: Quorums,
    pending: HashMap<Digest, Pending>,
    timers: BTreeSet<(Instant, Digest)>,
    policy: PollPolicy,
    /// A moving average of the time to acceptance.
    typical_latency: Duration,
    last_accepted_at: Option<Instant>,
    early_poll_count: u32,
    early_polls_refilled_at: Option<Instant>,
    connected: ReplicaSet,
    /// Describes the latest failure of a connection.
    connection_error: String,
    pub statistics: Statistics,
    /// Frames for the driver to send.
    pub outbox: Vec<(ReplicaSet, Bytes)>,
}

impl Tracker {
    pub fn new(quorums: Quorums) -> Self {
        Self {
            quorums,
            pending: HashMap::new(),
            timers: BTreeSet::new(),
            policy: PollPolicy::new(),
            typical_latency: Duration::ZERO,
            last_accepted_at: None,
            early_poll_count: 0,
            early_polls_refilled_at: None,
            connected: ReplicaSet::EMPTY,
            connection_error: String::new(),
            statistics: Statistics::default(),
            outbox: Vec::new(),
        }
    }

    pub fn get_connected(&self) -> ReplicaSet {
        self.connected
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.timers.first().map(|&(deadline, _)| deadline)
    }

    pub fn submit_request(&mut self, request: PreparedRequest, waiter: Waiter, now: Instant) {
        let digest = request.digest();
        let poll_due_at = now + MIN_SILENCE_DELAY;
        let pending = self.pending.entry(digest).or_insert_with(|| {
            self.outbox.push((self.connected, request.submit_frame().clone()));
            Pending::new(request, now, poll_due_at)
        });
        pending.waiters.push(waiter);
        update_timer(&mut self.timers, pending);
    }

    pub fn handle_connected(&mut self, replica: ReplicaId) {
        self.connected.insert(replica);
        let mut requests: Vec<_> = self.pending.values().collect();
        requests.sort_unstable_by_key(|pending| pending.submitted_at);
        for pending in requests {
            let recipient = ReplicaSet::single(replica);
            self.outbox.push((recipient, pending.request.submit_frame().clone()));
            if pending.polled_at.is_some() {
                self.outbox.push((recipient, encode_poll(&pending.request)));
            }
        }
    }

    pub fn handle_disconnected(&mut self, replica: ReplicaId, cause: &str) {
        self.connected.remove(replica);
        self.connection_error = format!(" (replica {replica}: {cause})");
    }

    /// Discards what the previous holder of the slot has said.
    pub fn handle_replaced(&mut self, replica: ReplicaId) {
        self.pending.values_mut().for_each(|pending| pending.forget_replica(replica));
    }

    pub fn handle_answer(
        &mut self,
        replica: ReplicaId,
        digest: Digest,
        answer: Answer,
        now: Instant,
    ) {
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
            update_timer(&mut self.timers, pending);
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
        // An answer that a poll has just fetched says nothing about the queue. Counting it would
        // postpone the polls of all other requests whose replies were lost.
        if pending.last_polled_at == pending.submitted_at
            || now - pending.last_polled_at > MIN_SILENCE_DELAY
        {
            self.typical_latency = (self.typical_latency * 63 + (now - pending.submitted_at)) / 64;
            self.last_accepted_at = Some(now);
        } else {
            self.early_poll_count = (self.early_poll_count + 2).min(MAX_EARLY_POLL_COUNT);
        }
        self.statistics.answered_count += 1;
        self.statistics.polled_count += u64::from(!pending.polled.is_empty());
        self.statistics.wrong_answer_count += wrong_senders.len() as u64;
        pending.notify_waiters(result);
    }

    pub fn handle_refusal(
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
            self.outbox.push((recipient, pending.request.submit_frame().clone()));
            self.outbox.push((recipient, encode_poll(&pending.request)));
        } else if pending.is_unauthorized(self.quorums) {
            let client = pending.request.id().client;
            if let Some(pending) = self.remove_request(digest) {
                pending.notify_waiters(Err(CallError::Unauthorized { client }));
            }
        } else if pending.retry_due_at.is_none() {
            let delay = (now - pending.submitted_at).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
            pending.retry_due_at = Some(now + add_jitter(delay, digest));
            update_timer(&mut self.timers, pending);
        }
    }

    fn remove_request(&mut self, digest: Digest) -> Option<Pending> {
        let pending = self.pending.remove(&digest)?;
        self.timers.remove(&(pending.timer, digest));
        Some(pending)
    }
}

fn update_timer(timers: &mut BTreeSet<(Instant, Digest)>, pending: &mut Pending) {
    let digest = pending.request.digest();
    timers.remove(&(pending.timer, digest));
    pending.timer = pending.get_next_deadline();
    timers.insert((pending.timer, digest));
}

fn encode_poll(request: &PreparedRequest) -> Bytes {
    encode(&ClientMessage::Poll { id: request.id(), request_digest: request.digest() })
}

/// Scales `delay` by 0.75 to 1.25, so that requests refused together do not return together.
fn add_jitter(delay: Duration, digest: Digest) -> Duration {
    delay.mul_f64(0.75 + f64::from(digest.0[0]) / 512.0)
}

#[cfg(test)]
mod tests;

//! What the tracker does when a timer expires: ends calls, and paces retries and polls.

use std::time::{Duration, Instant};

use selex_types::{ClientMessage, ReplicaSet, encode};

use super::{MAX_RETRY_DELAY, MIN_SILENCE_DELAY, Tracker, add_jitter};
use crate::pending::Pending;
use crate::{CallError, ResultSender, Uncertainty, Waiter};

const MAX_SILENCE_DELAY: Duration = Duration::from_secs(1);
/// With many outstanding requests, repeated retries and polls are each postponed to stay near this
/// rate. The decision is repeated at each backoff, so they resume as soon as the backlog is gone.
const RETRIES_PER_SECOND: u32 = 4000;
/// A backlog repeats those decisions at most at this rate, which leaves time for the replies.
const TIMEOUTS_PER_SECOND: u32 = 50_000;
/// Polls and retries that may leave despite that pacing: this many per `MAX_SILENCE_DELAY`, and two
/// more for each one that was answered promptly. A backlog whose submissions were lost, refused or
/// have expired thus drains at the cluster's rate.
const MIN_EARLY_SEND_COUNT: u32 = 1024;
const MIN_EARLY_SEND_DELAY: Duration = Duration::from_secs(3);

/// Visiting every request of a large backlog takes longer than the requests' timers. Without this
/// limit, the driver would have no time left for the replies.
pub(super) const MAX_TIMEOUT_BATCH_LENGTH: usize = 64;

impl<S: ResultSender> Tracker<S> {
    /// Handles the oldest of the expired timers. Call it again while the next timeout has passed.
    pub fn handle_timeouts(&mut self, now: Instant) {
        if self.clock.start_refresh(now) {
            self.outbox.push((self.connected, encode(&ClientMessage::GetTime)));
            self.unsigned.retain(|_, (_, waiter)| !waiter.sender.is_closed());
        }
        self.end_unsigned_calls(now);
        for _ in 0..MAX_TIMEOUT_BATCH_LENGTH {
            let Some(&(_, digest)) = self.timers.first().filter(|(time, _)| *time <= now) else {
                return;
            };
            self.modify_request(digest, |this, pending| {
                this.end_timed_out_calls(pending, now);
                if !pending.waiters.is_empty() {
                    this.send_due_messages(pending, now);
                }
            });
        }
    }

    fn end_timed_out_calls(&self, pending: &mut Pending<S>, now: Instant) {
        let is_overloaded = pending.was_refused(self.quorums)
            && pending.get_answered().len() < self.quorums.max_faults().max(1);
        let key_note = match pending.is_unauthorized(self.quorums) {
            true => "; replicas refuse the key",
            false => "",
        };
        let has_ended = |waiter: &mut Waiter<S>| waiter.sender.is_closed() || waiter.ends_at <= now;
        for Waiter { sender, timeout, .. } in pending.waiters.extract_if(.., has_ended) {
            sender.send_result(Err(if is_overloaded {
                CallError::Overloaded { timeout }
            } else {
                let connectivity = self.describe_connectivity() + key_note;
                Uncertainty::Timeout { timeout, connectivity }.into()
            }));
        }
    }

    pub(super) fn describe_connectivity(&self) -> String {
        let (count, total) = (self.connected.len(), self.quorums.replica_count);
        let cause = if count < total { self.connection_error.as_str() } else { "" };
        format!("{count} of {total} replicas are connected{cause}")
    }

    fn send_due_messages(&mut self, pending: &mut Pending<S>, now: Instant) {
        let digest = pending.attempt.digest;
        let backlog = Duration::from_secs(self.pending.len() as u64);
        let pace = add_jitter(backlog / RETRIES_PER_SECOND, digest);
        let min_timer_delay = backlog / TIMEOUTS_PER_SECOND;
        if pending.retry_due_at.is_some_and(|due_at| due_at <= now) {
            // The first retry is not paced, so one client's backlog barely delays the others.
            let paced = pending.retried_at.filter(|&retried_at| now < retried_at + pace);
            // Faulty replicas' refusals alone must not use up the early sends.
            let needs_retry = pending.refusing.len() >= self.quorums.weak();
            match paced {
                Some(retried_at) if !(needs_retry && self.take_early_send(retried_at, now)) => {
                    let next_check_at = now + MAX_RETRY_DELAY.max(min_timer_delay);
                    pending.retry_due_at = Some(next_check_at.min(retried_at + pace));
                }
                _ => self.send_retry(pending, now),
            }
        }
        if pending.get_expiry_poll_time(self.quorums) <= now {
            pending.expiry_polled_at = Some(now);
            self.outbox.push((self.connected, pending.attempt.encode_poll()));
        }
        if pending.poll_due_at <= now {
            let is_missing_answers =
                pending.first_answer_at.is_some() && pending.polled_at.is_none();
            let silence = now - pending.last_polled_at;
            let can_poll_help =
                pending.first_answer_at.is_some() || pending.refusing.len() < self.quorums.strong();
            if is_missing_answers
                || (!self.is_probably_queued(pending, now)
                    && (silence >= pace
                        || (can_poll_help && self.take_early_send(pending.last_polled_at, now))))
            {
                self.send_poll(pending, now);
            }
            let delay = (now - pending.submitted_at).clamp(MIN_SILENCE_DELAY, MAX_SILENCE_DELAY);
            pending.poll_due_at = now + add_jitter(delay.max(min_timer_delay), digest);
        }
    }

    /// Returns whether a poll or retry that last left at `sent_at` may leave despite the pacing.
    fn take_early_send(&mut self, sent_at: Instant, now: Instant) -> bool {
        if now - sent_at < MIN_EARLY_SEND_DELAY {
            return false;
        }
        if self.early_sends_refilled_at.is_none_or(|time| now - time >= MAX_SILENCE_DELAY) {
            self.early_sends_refilled_at = Some(now);
            self.early_send_count = self.early_send_count.max(MIN_EARLY_SEND_COUNT);
        }
        let is_available = self.early_send_count > 0;
        self.early_send_count -= u32::from(is_available);
        is_available
    }

    fn send_retry(&mut self, pending: &mut Pending<S>, now: Instant) {
        self.statistics.retry_count += 1;
        let is_extended = self.renew_attempt(pending, now);
        let refusing = pending.start_retry(now);
        let recipients = if is_extended { self.connected } else { refusing };
        self.outbox.push((recipients, pending.attempt.frame.clone()));
        if pending.polled_at.is_some() {
            self.outbox.push((recipients, pending.attempt.encode_poll()));
        }
    }

    /// Returns whether other requests are being accepted after similar waits.
    fn is_probably_queued(&self, pending: &Pending<S>, now: Instant) -> bool {
        pending.first_answer_at.is_none()
            && now < pending.expires_at
            && now - pending.submitted_at < 4 * self.typical_latency
            && self.last_accepted_at.is_some_and(|time| now - time < MIN_SILENCE_DELAY)
    }

    fn send_poll(&mut self, pending: &mut Pending<S>, now: Instant) {
        // Later polls include the replicas that have answered, since their answers can change.
        let is_first = pending.polled_at.is_none();
        let skipped = if is_first { pending.get_answered() } else { ReplicaSet::EMPTY };
        // A replica that refused the request still learns it from its block.
        let is_ordered = pending.first_answer_at.is_some();
        let skipped = if is_ordered { skipped } else { skipped.union(pending.refusing) };
        let recipients = self.connected.difference(skipped);
        self.outbox.push((recipients, pending.attempt.encode_poll()));
        pending.polled = pending.polled.union(recipients);
        pending.last_polled_at = now;
        pending.polled_at = pending.polled_at.or(pending.first_answer_at.map(|_| now));
    }
}

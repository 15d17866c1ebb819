//! What the tracker does when a timer expires: ends calls, and paces retries and polls.

use std::time::Duration;

use selex_types::ReplicaSet;
use tokio::time::Instant;

use super::{MAX_RETRY_DELAY, MIN_SILENCE_DELAY, Tracker, add_jitter, encode_poll, update_timer};
use crate::pending::{Pending, Waiter};
use crate::{CallError, Uncertainty};

const MAX_SILENCE_DELAY: Duration = Duration::from_secs(1);
/// With many outstanding requests, repeated retries and polls are each postponed to stay near this
/// rate. The decision is repeated at each backoff, so they resume as soon as the backlog is gone.
const RETRIES_PER_SECOND: u32 = 4000;
/// A backlog repeats those decisions at most at this rate, which leaves time for the replies.
const TIMEOUTS_PER_SECOND: u32 = 50_000;
/// Polls that may leave despite that pacing: this many per `MAX_SILENCE_DELAY`, and two more for
/// each one that helped. A backlog whose submissions were lost thus drains at the cluster's rate.
const MIN_EARLY_POLL_COUNT: u32 = 1024;
const MIN_EARLY_POLL_DELAY: Duration = Duration::from_secs(3);

/// Visiting every request of a large backlog takes longer than the requests' timers. Without this
/// limit, the driver would have no time left for the replies.
pub(super) const MAX_TIMEOUT_BATCH_LENGTH: usize = 64;

impl Tracker {
    /// Handles the oldest of the expired timers. Call it again while the next deadline has passed.
    pub fn handle_timeouts(&mut self, now: Instant) {
        for _ in 0..MAX_TIMEOUT_BATCH_LENGTH {
            let Some(&(_, digest)) = self.timers.first().filter(|(deadline, _)| *deadline <= now)
            else {
                return;
            };
            let mut pending = self.remove_request(digest).expect("a timer has a request");
            self.expire_waiters(&mut pending, now);
            if !pending.waiters.is_empty() {
                self.send_due_messages(&mut pending, now);
                update_timer(&mut self.timers, &mut pending);
                self.pending.insert(digest, pending);
            }
        }
    }

    fn expire_waiters(&self, pending: &mut Pending, now: Instant) {
        let is_overloaded = pending.was_refused(self.quorums)
            && pending.get_answered().len() < self.quorums.max_faults().max(1);
        let has_ended = |waiter: &mut Waiter| {
            waiter.result.is_closed() || waiter.deadline.is_some_and(|deadline| deadline <= now)
        };
        for Waiter { result, timeout, .. } in pending.waiters.extract_if(.., has_ended) {
            let error = if is_overloaded {
                CallError::Overloaded { timeout }
            } else {
                Uncertainty::Timeout { timeout, connectivity: self.describe_connectivity() }.into()
            };
            // A caller that is gone needs no result.
            let _ = result.send(Err(error));
        }
    }

    fn describe_connectivity(&self) -> String {
        let (count, total) = (self.connected.len(), self.quorums.replica_count);
        let cause = if count < total { self.connection_error.as_str() } else { "" };
        format!("{count} of {total} replicas are connected{cause}")
    }

    fn send_due_messages(&mut self, pending: &mut Pending, now: Instant) {
        let digest = pending.request.digest();
        let backlog = Duration::from_secs(self.pending.len() as u64);
        let pace = add_jitter(backlog / RETRIES_PER_SECOND, digest);
        let min_timer_delay = backlog / TIMEOUTS_PER_SECOND;
        if pending.retry_due_at.is_some_and(|due_at| due_at <= now) {
            // The first retry is not paced, so one client's backlog barely delays the others.
            match pending.retried_at.map(|retried_at| retried_at + pace).filter(|&time| time > now)
            {
                Some(allowed_at) => {
                    pending.retry_due_at =
                        Some(allowed_at.min(now + MAX_RETRY_DELAY.max(min_timer_delay)))
                }
                None => self.send_retry(pending, now),
            }
        }
        if pending.poll_due_at <= now {
            let is_missing_answers =
                pending.first_answer_at.is_some() && pending.polled_at.is_none();
            let silence = now - pending.last_polled_at;
            if is_missing_answers
                || (!self.is_probably_queued(pending, now)
                    && (silence >= pace
                        || (silence >= MIN_EARLY_POLL_DELAY && self.take_early_poll(now))))
            {
                self.send_poll(pending, now);
            }
            let delay = (now - pending.submitted_at).clamp(MIN_SILENCE_DELAY, MAX_SILENCE_DELAY);
            pending.poll_due_at = now + add_jitter(delay.max(min_timer_delay), digest);
        }
    }

    fn take_early_poll(&mut self, now: Instant) -> bool {
        if self.early_polls_refilled_at.is_none_or(|time| now - time >= MAX_SILENCE_DELAY) {
            self.early_polls_refilled_at = Some(now);
            self.early_poll_count = self.early_poll_count.max(MIN_EARLY_POLL_COUNT);
        }
        let is_available = self.early_poll_count > 0;
        self.early_poll_count -= u32::from(is_available);
        is_available
    }

    fn send_retry(&mut self, pending: &mut Pending, now: Instant) {
        self.statistics.retry_count += 1;
        if pending.was_refused(self.quorums) {
            let acknowledgement = pending.request.prepare_acknowledgement();
            self.outbox.extend(acknowledgement.map(|frame| (self.connected, frame)));
        }
        let recipients = pending.start_retry(now);
        self.outbox.push((recipients, pending.request.submit_frame().clone()));
        if pending.polled_at.is_some() {
            self.outbox.push((recipients, encode_poll(&pending.request)));
        }
    }

    /// Returns whether other requests are being accepted after similar waits.
    fn is_probably_queued(&self, pending: &Pending, now: Instant) -> bool {
        pending.first_answer_at.is_none()
            && now - pending.submitted_at < 4 * self.typical_latency
            && self.last_accepted_at.is_some_and(|time| now - time < MIN_SILENCE_DELAY)
    }

    fn send_poll(&mut self, pending: &mut Pending, now: Instant) {
        // Later polls include the replicas that have answered, since their answers can change.
        let is_first = pending.polled_at.is_none();
        let skipped = if is_first { pending.get_answered() } else { ReplicaSet::EMPTY };
        let recipients = self.connected.difference(skipped).difference(pending.refusing);
        self.outbox.push((recipients, encode_poll(&pending.request)));
        pending.polled = pending.polled.union(recipients);
        pending.last_polled_at = now;
        pending.polled_at = pending.polled_at.or(pending.first_answer_at.map(|_| now));
    }
}

//! What the tracker does when a timer expires: ends calls, and paces retries and polls.

use std::time::{Duration, Instant};

use selex_types::{ClientMessage, ReplicaSet, encode};

use super::outbox::MAX_FAST_ROUND_TRIP;
use super::{MAX_SILENCE_DELAY, MIN_SILENCE_DELAY, Repeat, Tracker, add_jitter};
use crate::driver::BATCH_SIZE;
use crate::pending::Pending;
use crate::{CallError, ResultSender, Uncertainty, Waiter};

impl<S: ResultSender> Tracker<S> {
    /// Handles the oldest of the expired timers. Call it again while the next timeout has passed.
    pub fn handle_timeouts(&mut self, now: Instant) {
        if self.clock.start_refresh(now) {
            self.outbox.push_frame(
                self.connected,
                encode(&ClientMessage::GetTime { marker: 0 }),
                now,
            );
            self.entries.send_subscriptions(self.connected, &mut self.outbox);
            // Light traffic sends no markers, so an estimate that lengthens attempts would never fall.
            if self.outbox.round_trip.get_estimate() > MAX_FAST_ROUND_TRIP {
                self.outbox.request_measurement();
            }
            self.congestion.remove_idle_flows(now);
            self.unsigned.retain(|_, (_, waiter)| !waiter.sender.is_closed());
            self.link_queue.retain(|_, (_, waiter)| !waiter.sender.is_closed());
        }
        self.outbox.repeat_marker(now);
        self.abandoned.release_expired(now);
        self.end_unsigned_calls(now);
        for _ in 0..BATCH_SIZE {
            self.handle_queue_timeout(now);
            let Some(&(_, digest)) = self.timers.first().filter(|(time, _)| *time <= now) else {
                break;
            };
            self.modify_request(digest, now, |this, pending| {
                this.end_timed_out_calls(pending, now);
                if !pending.waiters.is_empty() {
                    this.send_due_messages(pending, now);
                }
            });
        }
        for _ in 0..BATCH_SIZE {
            let can_send = self.retry_budget.get_next_token_time() <= now && !self.outbox.is_full();
            let Some((digest, repeat)) = self.repeats.pop_front_if(|_| can_send) else { break };
            self.modify_request(digest, now, |this, pending| {
                this.send_repeat(pending, repeat, now)
            });
        }
        self.drain_link_queue(now);
    }

    pub(super) fn end_timed_out_calls(&self, pending: &mut Pending<S>, now: Instant) {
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
        self.send_due_fallback(pending, now);
        if pending.renewal_due_at.take_if(|due_at| *due_at <= now).is_some()
            && pending.first_answer_at.is_none()
        {
            pending.retry_due_at.get_or_insert(now);
        }
        if pending.retry_due_at.take_if(|due_at| *due_at <= now).is_some()
            && !self.credits.try_defer_request(pending)
        {
            // The first retry is not queued, so one identity's backlog barely delays the others.
            if pending.retried_at.is_none() && !self.outbox.is_full() {
                self.send_retry(pending, now);
            } else if !std::mem::replace(&mut pending.is_retry_queued, true) {
                self.repeats.push_back((digest, Repeat::Retry));
            }
        }
        if pending.get_expiry_poll_time(self.quorums) <= now {
            let is_first = pending.expiry_polled_at.replace(now).is_none();
            if is_first || (!self.outbox.is_full() && self.expiry_poll_budget.try_take_token(now)) {
                self.outbox.push_frame(self.connected, pending.attempt.encode_poll(), now);
            }
        }
        if pending.poll_due_at.take_if(|due_at| *due_at <= now).is_some() {
            if pending.first_answer_at.is_some() && pending.polled_at.is_none() {
                self.send_poll(pending, now);
            } else if self.can_poll_help(pending, now) {
                self.repeats.push_back((digest, Repeat::Poll));
            } else {
                schedule_poll(pending, now);
            }
        }
    }

    /// Sends a queued message for a token of the budget, unless it is no longer needed.
    fn send_repeat(&mut self, pending: &mut Pending<S>, repeat: Repeat, now: Instant) {
        self.end_timed_out_calls(pending, now);
        match repeat {
            _ if pending.waiters.is_empty() => return,
            Repeat::Retry if self.credits.try_defer_request(pending) => {
                pending.is_retry_queued = false;
                return;
            }
            Repeat::Retry => self.send_retry(pending, now),
            // An answer has scheduled another poll since.
            Repeat::Poll if pending.poll_due_at.is_some() => return,
            Repeat::Poll if self.can_poll_help(pending, now) => self.send_poll(pending, now),
            Repeat::Poll => return schedule_poll(pending, now),
        }
        self.retry_budget.try_take_token(now);
    }

    pub(super) fn send_retry(&mut self, pending: &mut Pending<S>, now: Instant) {
        if !pending.request.was_sent() {
            // Its wait for the reply credit says nothing about the cluster.
            (pending.submitted_at, pending.last_polled_at) = (now, now);
            (pending.retry_due_at, pending.is_retry_queued) = (None, false);
            pending.refusing = ReplicaSet::EMPTY;
            self.renew_attempt(pending, now);
            return self.send_first_submission(pending, now);
        }
        self.statistics.retry_count += 1;
        pending.lead = self.credits.measure_lead(pending);
        pending.poll_due_at.get_or_insert(now + MIN_SILENCE_DELAY);
        let is_extended = self.renew_attempt(pending, now);
        let refusing = pending.start_retry(now);
        let recipients = if is_extended { self.connected } else { refusing };
        self.outbox.push_frame(recipients, pending.encode_submission(now), now);
        if pending.polled_at.is_some() {
            self.outbox.push_frame(recipients, pending.attempt.encode_poll(), now);
        }
        if is_extended
            && let Some(deadline) = pending.link_probe.start_probe(pending.get_max_lifetime(), now)
        {
            let (id, request_digest) = (pending.attempt.id, pending.attempt.digest);
            let probe = ClientMessage::Poll { id, request_digest, deadline };
            self.outbox.push_frame(recipients, encode(&probe), now);
        }
    }

    /// Returns the time from a request's first submission until its poll after silence.
    pub(super) fn get_silence_delay(&self) -> Duration {
        (2 * self.typical_latency).clamp(MIN_SILENCE_DELAY, MAX_SILENCE_DELAY)
    }

    /// Returns false for an unanswered request that is refused, or probably waits in the pools because
    /// others are being accepted after similar waits.
    fn can_poll_help(&self, pending: &Pending<S>, now: Instant) -> bool {
        let is_probably_pooled = now < pending.expires_at
            && now - pending.submitted_at < 4 * self.typical_latency
            && self.last_accepted_at.is_some_and(|time| now - time < MIN_SILENCE_DELAY);
        let is_refused = self.connected.difference(pending.refusing).is_empty();
        pending.first_answer_at.is_some() || !(is_probably_pooled || is_refused)
    }

    /// Returns as many of `candidates` as the missing answers need, if f of them are faulty.
    fn select_poll_recipients(&self, candidates: ReplicaSet, pending: &Pending<S>) -> ReplicaSet {
        let count = self.quorums.strong().saturating_sub(pending.get_answered().len());
        let (active, offset) = (self.entries.list_active(), pending.attempt.digest.0[1]);
        let mut replicas = Vec::from_iter(candidates.iter());
        replicas.sort_by_key(|&replica| (!active.contains(replica), replica.0 ^ offset));
        replicas.into_iter().take(count).collect()
    }

    fn send_poll(&mut self, pending: &mut Pending<S>, now: Instant) {
        // Later polls include the replicas that have answered, since their answers can change.
        let is_first = pending.polled_at.is_none();
        let skipped = if is_first { pending.get_answered() } else { ReplicaSet::EMPTY };
        // A replica that refused the request still learns it from its block.
        let is_ordered = pending.first_answer_at.is_some();
        let skipped = if is_ordered { skipped } else { skipped.union(pending.refusing) };
        let mut recipients = self.connected.difference(skipped);
        if is_first && is_ordered && !pending.has_mismatch() {
            recipients = self.select_poll_recipients(recipients, pending);
        }
        self.outbox.push_frame(recipients, pending.attempt.encode_poll(), now);
        pending.last_polled_at = now;
        pending.polled_at = pending.polled_at.or(pending.first_answer_at.map(|_| now));
        schedule_poll(pending, now);
    }
}

/// Schedules the poll after silence, with a backoff that grows with the request's age.
fn schedule_poll<S>(pending: &mut Pending<S>, now: Instant) {
    let delay = (now - pending.submitted_at).clamp(MIN_SILENCE_DELAY, MAX_SILENCE_DELAY);
    pending.poll_due_at = Some(now + add_jitter(delay, pending.attempt.digest));
}

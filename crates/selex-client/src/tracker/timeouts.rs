//! What the tracker does when a timer expires: ends calls, and paces retries and polls.

use std::time::{Duration, Instant};

use selex_types::ReplicaSet;

use super::Tracker;
use super::flows::{FlowId, Queued};
use crate::driver::BATCH_SIZE;
use crate::pending::Pending;
use crate::{CallError, ResultSender, Uncertainty, Waiter};

impl<S: ResultSender> Tracker<S> {
    /// Handles the oldest of the expired timers. Call it again while the next timeout has passed.
    pub fn handle_timeouts(&mut self, now: Instant) {
        if !self.pending.is_empty() {
            self.clock.record_activity(now);
        }
        let is_marker_due = self.get_marker_time().is_some_and(|time| time <= now);
        let is_refresh_due = self.clock.start_refresh(is_marker_due, now);
        if is_refresh_due || is_marker_due {
            self.link.push_marker(self.connected, now);
        }
        if is_refresh_due {
            self.entries.send_subscriptions(self.connected, &mut self.link);
            self.unsigned.retain(|_, (_, waiter)| !waiter.sender.is_closed());
            self.flows.remove_calls(|waiter| waiter.sender.is_closed());
            self.downlink.remove_calls(|waiter| waiter.sender.is_closed());
        }
        self.abandoned.release_expired(now);
        self.end_unsigned_calls(now);
        self.end_deferred_calls(now);
        for _ in 0..BATCH_SIZE {
            let Some(&(_, digest)) = self.timers.first().filter(|(time, _)| *time <= now) else {
                break;
            };
            self.modify_request(digest, now, |this, pending| {
                this.pause_after_timeout(pending, now);
                this.end_timed_out_calls(pending, now);
                if !pending.waiters.is_empty() {
                    this.send_due_messages(pending, now);
                }
            });
        }
        self.drain_queues(now);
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
        self.check_large_reply(pending, now);
        let is_limited = self.has_only_limited_calls(pending, now);
        match &mut pending.forwarding {
            Some(forwarding) if is_limited => forwarding.check_at = None,
            _ => self.check_forwarding(pending, now),
        }
        if pending.renewal_due_at.take_if(|due_at| *due_at <= now).is_some()
            && pending.first_answer_at.is_none()
        {
            pending.retry_due_at.get_or_insert(now);
        }
        let flow = FlowId::Repeats(pending.attempt.id.client);
        if pending.retry_due_at.take_if(|due_at| *due_at <= now).is_some() {
            if let Some(flow) = pending.repeat_flow.take() {
                match pending.overloaded.is_empty() {
                    true => self.flows.close_request(flow),
                    false => self.flows.record_failed_repeat(flow),
                }
            }
            if !self.credits.try_defer_request(pending) {
                // The first retry is not queued, so the client's backlog barely delays it.
                if pending.retried_at.is_none() && !pending.is_retry_queued && !self.link.is_full()
                {
                    self.send_retry(pending, now);
                } else if !std::mem::replace(&mut pending.is_retry_queued, true) {
                    self.flows.push_message(flow, Queued::Retry(digest), now);
                }
            }
        }
        // These polls are useless after their calls' timeouts, so they are not queued.
        if pending.get_expiry_poll_time(self.quorums) <= now
            && (pending.expiry_polled_at.replace(now).is_none() || !self.link.is_full())
            && !is_limited
            && !self.downlink.is_costly_to_poll(&pending.request, self.connected.len())
        {
            self.link.push_frame(self.connected, pending.attempt.encode_poll(), now);
        }
        if pending.poll_due_at.take_if(|due_at| *due_at <= now).is_some() {
            if let Some(flow) = pending.repeat_flow.take_if(|_| pending.retry_due_at.is_none()) {
                self.flows.close_request(flow);
            }
            if pending.first_answer_at.is_some() && pending.polled_at.is_none() {
                self.send_poll(pending, now);
            } else if self.can_poll_help(pending, now) {
                self.flows.push_message(flow, Queued::Poll(digest), now);
            } else {
                self.schedule_poll(pending, now);
            }
        }
    }

    /// Returns whether the retry was sent, and need not wait for the reply credit.
    pub(super) fn send_queued_retry(&mut self, pending: &mut Pending<S>, now: Instant) -> bool {
        pending.is_retry_queued = false;
        let is_sent = !self.credits.try_defer_request(pending);
        if is_sent {
            self.send_retry(pending, now);
        }
        is_sent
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
        self.credits.record_submission(pending);
        pending.poll_due_at.get_or_insert(now + self.bound_silence_delay(Duration::ZERO));
        let is_extended = self.renew_attempt(pending, now);
        let needs_entry = pending.needs_entry(self.quorums);
        let refusing = pending.start_retry(now);
        pending.is_partly_pooled |= needs_entry && refusing.len() < self.quorums.strong();
        if !(needs_entry && self.try_retry_at_entry(pending, refusing, now)) {
            let recipients = if is_extended { self.connected } else { refusing };
            self.link.push_frame(recipients, pending.encode_submission(now), now);
            if pending.polled_at.is_some() {
                self.link.push_frame(recipients, pending.attempt.encode_poll(), now);
            }
        }
        // An outage or an overload expires attempts too, but must not lengthen them: a call that ends
        // early has to expire soon. So only a measured round trip does.
        if is_extended && std::mem::take(&mut pending.has_late_response) {
            self.link.time_attempt(pending.attempt.digest, now);
        }
    }
}

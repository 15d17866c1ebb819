//! When a call or a repeat leaves its [flow's queue](super::flows).

use std::time::Instant;

use selex_types::timing::{GRACE_PERIOD, POLL_INTERVAL};
use selex_types::{Digest, ReplicaSet};

use super::Tracker;
use super::flows::{FlowId, Queued};
use crate::clock::is_short_timeout;
use crate::driver::BATCH_SIZE;
use crate::pending::Pending;
use crate::{CallError, PreparedRequest, ResultSender, Waiter};

pub(super) fn refuse_call<S: ResultSender>(Waiter { sender, timeout, .. }: Waiter<S>) {
    sender.send_result(Err(CallError::Overloaded { timeout }));
}

impl<S: ResultSender> Tracker<S> {
    /// Sends `request` once the cluster's time is known, and the windows of the link and of its flow
    /// allow it. Delivers its result to `waiter`.
    pub fn submit_request(
        &mut self,
        request: PreparedRequest,
        mut waiter: Waiter<S>,
        now: Instant,
    ) {
        waiter.guard = request.start_call();
        let Some(flow) = request.get_flow(waiter.timeout).filter(|_| waiter.order_by.is_some())
        else {
            return self.send_request(request, waiter, now);
        };
        // Replicas answer a repeated call even in an overload. A request that must move takes no capacity.
        let is_repeat = request.was_sent() || request.must_move();
        // A program that cannot keep up with its calls would read their replies late too.
        let is_delayed = waiter.has_queued_too_long(now) && self.flows.is_limited(flow, now);
        let is_shed = !is_repeat
            && waiter.has_no_time_to_retry(now)
            && (is_delayed || self.flows.is_closed(flow, now));
        request.set_shedding(is_shed);
        if is_shed {
            return refuse_call(waiter);
        }
        if self.is_link_blocked() || !is_repeat && self.flows.is_backlogged(flow) {
            request.record_call(now);
            return self.flows.push_message(flow, Queued::Call(request, waiter), now);
        }
        self.send_request(request, waiter, now)
    }

    /// Without the cluster's time, calls wait for that instead, and their errors name the outage.
    fn is_link_blocked(&self) -> bool {
        self.link.is_full() && self.clock.get_median().is_some()
    }

    /// Returns whether [`Self::drain_queues`] can send a message.
    pub(super) fn can_send_queued(&self) -> bool {
        (self.flows.has_ready_flow() || self.downlink.has_ready_call()) && !self.is_link_blocked()
    }

    /// Ends a batch of the queued calls whose time has run out, and sends a batch of messages.
    pub(super) fn drain_queues(&mut self, now: Instant) {
        for _ in 0..BATCH_SIZE {
            if self.flows.get_next_timeout().is_none_or(|time| time > now) {
                break;
            }
            if let Some(Queued::Call(_, waiter)) = self.flows.pop_expired(now) {
                refuse_call(waiter);
            }
        }
        for _ in 0..BATCH_SIZE {
            if !self.can_send_queued() {
                break;
            }
            self.resume_deferred_call(now);
            match self.flows.pop_message(now) {
                Some(Queued::Call(_, waiter)) if waiter.order_by <= Some(now) => {
                    refuse_call(waiter)
                }
                Some(Queued::Call(request, waiter)) => {
                    // Its caller has signed it before the wait.
                    if let Some((attempt, time)) =
                        request.get_encoded_attempt().zip(self.get_cluster_time(now))
                        && self.credits.needs_acknowledgement(attempt.id)
                    {
                        request.update_acknowledgement(time);
                    }
                    self.send_request(request, waiter, now)
                }
                Some(Queued::Retry(digest)) => {
                    self.send_repeat(digest, Self::send_queued_retry, now)
                }
                Some(Queued::Poll(digest)) => self.send_repeat(digest, Self::send_queued_poll, now),
                None => {}
            }
        }
    }

    /// Opens a repeat if its request still has a caller, and `send` returns true.
    fn send_repeat(
        &mut self,
        digest: Digest,
        send: fn(&mut Self, &mut Pending<S>, Instant) -> bool,
        now: Instant,
    ) {
        self.modify_request(digest, now, |this, pending| {
            this.end_timed_out_calls(pending, now);
            if !pending.waiters.is_empty()
                && send(this, pending, now)
                && pending.repeat_flow.is_none()
            {
                let flow = FlowId::Repeats(pending.attempt.id.client);
                this.flows.open_request(*pending.repeat_flow.insert(flow));
            }
        });
    }

    /// An answer within the link's round trip and an eighth of the request's time is early. Replicas start
    /// to refuse at a quarter. An eighth of a short timeout is below any latency, hence the lower bound.
    pub(super) fn widen_flows(&mut self, pending: &Pending<S>, now: Instant) {
        if let Some(flow) = pending.flow {
            let lifetime = (pending.expires_at - pending.submitted_at).min(GRACE_PERIOD);
            let max_latency = self.link.round_trip.get_estimate() + POLL_INTERVAL.max(lifetime / 8);
            self.flows.record_acceptance(flow, now - pending.submitted_at < max_latency);
        }
        if let Some(flow) = pending.repeat_flow {
            self.flows.record_acceptance(flow, true);
        }
    }

    /// Returns whether `pending` has only short calls of a limited flow. Their silence is the overload's,
    /// so a probe or a poll for their expiry would only add to it.
    pub(super) fn has_only_limited_calls(&self, pending: &Pending<S>, now: Instant) -> bool {
        pending.waiters.iter().all(|waiter| {
            let flow = pending.request.get_flow(waiter.timeout);
            waiter.order_by.is_some()
                && is_short_timeout(waiter.timeout)
                && flow.is_some_and(|flow| self.flows.is_limited(flow, now))
        })
    }

    /// Pauses the flow of such calls like a refusal once they have timed out, without extending its limit.
    pub(super) fn pause_after_timeout(&mut self, pending: &mut Pending<S>, now: Instant) {
        if pending.last_timeout_at <= now
            && self.has_only_limited_calls(pending, now)
            && let Some(flow) = pending.flow.take()
        {
            let (digest, quorum_size) = (pending.attempt.digest, self.quorums.weak());
            self.flows.record_overload(flow, ReplicaSet::EMPTY, quorum_size, digest, now);
        }
    }
}

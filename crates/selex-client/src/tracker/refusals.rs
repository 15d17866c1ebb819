//! What follows a refusal (journal/client-packets.md).
//!
//! An overload must not multiply the messages that cause it. So a request that its entry replica refuses goes
//! to one further entry replica at a time. Once f + 1 have refused it, it waits for a backoff before each
//! further one. A faulty replica can refuse it only once before that, and is then no longer the entry replica.

use std::time::{Duration, Instant};

use selex_types::timing::GRACE_PERIOD;
use selex_types::{Digest, Quorums, Refusal, ReplicaId, ReplicaSet};

use super::scheduling::refuse_call;
use super::{Tracker, schedule_retry, update_timer};
use crate::delays::{MAX_RETRY_DELAY, MIN_RETRY_DELAY, MIN_SILENCE_DELAY, add_jitter};
use crate::pending::Pending;
use crate::{ResultSender, Waiter};

impl<S: ResultSender> Tracker<S> {
    /// Handles a refusal if `replica` is the request's entry replica, and so no other replica has the request.
    /// Returns false also if the client can act on `reason` only once f + 1 replicas have sent it for one attempt.
    pub(super) fn try_handle_entry_refusal(
        &mut self,
        replica: ReplicaId,
        digest: Digest,
        reason: Refusal,
        now: Instant,
    ) -> bool {
        use Refusal::{ReplyQuotaExceeded, Unauthorized, UnknownRequest};
        let is_entry = |pending: &Pending<S>| {
            pending.forwarding.is_some_and(|forwarding| forwarding.latest_entry == replica)
                && pending.first_answer_at.is_none()
        };
        if matches!(reason, ReplyQuotaExceeded | Unauthorized | UnknownRequest)
            || !self.pending.get(&digest).is_some_and(|pending| is_entry(pending))
        {
            return false;
        }
        self.entries.replace_entry(ReplicaSet::single(replica));
        self.modify_request(digest, now, |this, pending| {
            this.handle_entry_refusal(pending, replica, reason, now)
        });
        true
    }

    fn handle_entry_refusal(
        &mut self,
        pending: &mut Pending<S>,
        replica: ReplicaId,
        reason: Refusal,
        now: Instant,
    ) {
        let round_trip = self.link.round_trip.get_tentative_estimate();
        let corrected = correct_refusal(pending, reason, round_trip, self.quorums, now);
        pending.record_refusal(replica, corrected);
        pending.forwarding = None;
        let is_limited = |waiter: &Waiter<S>| {
            let flow = pending.request.get_flow(waiter.timeout);
            flow.is_some_and(|flow| self.flows.is_limited(flow, now))
        };
        // In a limited flow, f + 1 replicas have just refused other requests.
        let is_overloaded = corrected == Refusal::Overloaded
            && pending.waiters.iter().all(is_limited)
            || is_shedding(corrected) && pending.shedding.len() >= self.quorums.weak();
        if !is_overloaded
            && corrected == reason
            && !pending.was_refused(self.quorums)
            && let Some(entry) = self.entries.select_entry(self.connected.difference(pending.busy))
        {
            pending.refusing = ReplicaSet::EMPTY;
            return self.send_to_entry(pending, Some(entry), now);
        }
        (pending.refusing, pending.is_unpooled) = (self.quorums.all(), true);
        if !is_overloaded {
            return schedule_retry(pending, MIN_RETRY_DELAY, now);
        }
        if let Some(flow) = pending.flow.take_if(|_| corrected == Refusal::Overloaded) {
            let (digest, quorum_size) = (pending.attempt.digest, self.quorums.weak());
            self.flows.record_overload(flow, pending.congested, quorum_size, digest, now);
        }
        match pending.is_partly_pooled {
            true => schedule_retry(pending, MAX_RETRY_DELAY, now),
            false => self.shed_calls(pending, now),
        }
    }

    /// Sends a retry through one of `refusing`, if possible one that has not been asked. Returns whether it has.
    pub(super) fn try_retry_at_entry(
        &mut self,
        pending: &mut Pending<S>,
        refusing: ReplicaSet,
        now: Instant,
    ) -> bool {
        let untried = self.entries.select_entry(refusing.difference(pending.busy));
        let entry = untried.or_else(|| self.entries.select_entry(refusing));
        entry.inspect(|&entry| self.send_to_entry(pending, Some(entry), now)).is_some()
    }

    /// Handles a refusal of a request that other replicas may have pooled.
    pub(super) fn handle_refusal(
        &mut self,
        replica: ReplicaId,
        digest: Digest,
        reason: Refusal,
        now: Instant,
    ) {
        let round_trip = self.link.round_trip.get_tentative_estimate();
        let Some(pending) = self.pending.get_mut(&digest) else { return };
        let reason = correct_refusal(pending, reason, round_trip, self.quorums, now);
        if pending.record_refusal(replica, reason) {
            let recipient = ReplicaSet::single(replica);
            self.link.push_frame(recipient, pending.encode_submission(now), now);
            self.link.push_frame(recipient, pending.attempt.encode_poll(), now);
            return;
        }
        let congested = pending.congested;
        let refused_flow = pending.flow.take_if(|_| congested.len() >= self.quorums.weak());
        let is_over_quota = reason == Refusal::ReplyQuotaExceeded
            && pending.over_quota.len() >= self.quorums.weak();
        if pending.overloaded.union(pending.over_quota).len() >= self.quorums.weak() {
            pending.unordered_at = Some(now);
        }
        let is_shed = is_shedding(reason);
        // The other replicas may have queued the request, so it is likely to be ordered anyway.
        let min_delay = if is_shed { MAX_RETRY_DELAY } else { MIN_RETRY_DELAY };
        schedule_retry(pending, min_delay, now);
        update_timer(&mut self.timers, pending, self.quorums);
        if let Some(flow) = refused_flow {
            self.flows.record_overload(flow, congested, self.quorums.weak(), digest, now);
        }
        if is_shed {
            self.handle_overload(replica, digest, now);
        } else if is_over_quota {
            self.handle_quota_refusal(digest, now);
        }
    }

    /// Sheds a request once 2f + 1 replicas have refused it, and so has every replica that is
    /// shedding load. If one of those has queued it, it is about to be ordered. A replica that is
    /// silent, or never refuses, delays only the refusal of a call that is about to end. A client
    /// with few such calls cannot know which replicas are shedding.
    fn handle_overload(&mut self, replica: ReplicaId, digest: Digest, now: Instant) {
        self.overloaded_at[replica.index()] = Some(now);
        let pending = &self.pending[&digest];
        let is_about_to_end = pending.last_timeout_at < now + MIN_SILENCE_DELAY;
        let may_have_pooled = |replica: ReplicaId| {
            is_about_to_end
                || self.overloaded_at[replica.index()]
                    .is_some_and(|time| now < time + MIN_SILENCE_DELAY)
        };
        if pending.overloaded.len() >= self.quorums.strong()
            && pending.first_answer_at.is_none()
            && !self.connected.difference(pending.overloaded).iter().any(may_have_pooled)
        {
            self.modify_request(digest, now, |this, pending| this.shed_calls(pending, now));
        }
    }

    /// Ends the calls with little time left. The others retry with a backoff.
    fn shed_calls(&self, pending: &mut Pending<S>, now: Instant) {
        // Replicas check the key before their load.
        if pending.shedding.len() >= self.quorums.weak() {
            pending.request.set_key_accepted(true);
        }
        let is_shed = |waiter: &mut Waiter<S>| waiter.has_no_time_to_retry(now);
        pending.waiters.extract_if(.., is_shed).for_each(refuse_call);
        // A replica refuses only if its queue takes longer than a quarter of an attempt, which lasts 1 s or more.
        let backoff = (now - pending.submitted_at).clamp(MAX_RETRY_DELAY, GRACE_PERIOD);
        pending.retry_due_at = Some(now + add_jitter(backoff, pending.attempt.digest));
    }
}

fn is_shedding(reason: Refusal) -> bool {
    matches!(reason, Refusal::Overloaded | Refusal::Throttled)
}

/// Returns what `reason` says about the replica. An almost idle one refuses an attempt as overloaded
/// if it has aged on the link. The next attempt shows whether it is.
fn correct_refusal<S: ResultSender>(
    pending: &mut Pending<S>,
    reason: Refusal,
    round_trip: Duration,
    quorums: Quorums,
    now: Instant,
) -> Refusal {
    pending.has_late_response |= pending.is_response_late(now);
    let is_stale =
        reason == Refusal::Overloaded && pending.has_aged_on_link(round_trip, quorums, now);
    if is_stale { Refusal::NotReady } else { reason }
}

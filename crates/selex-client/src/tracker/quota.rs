//! Keeps each client within its *reply credit*: how many replies the replicas retain for it
//! (journal/one-client.md). A session retains one for each number from its acknowledgement on.
//!
//! Only the replicas know what a reply costs, and what the client's other processes retain. So the
//! credit is a window, which a refusal for the quota sets and ending requests widen. Requests
//! beyond it wait without polls or retries, and leave in the order of their numbers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use selex_types::{ClientId, Digest, RequestId, RequestNumber, SessionId, Window};

use super::Tracker;
use crate::ResultSender;
use crate::delays::MIN_RETRY_DELAY;
use crate::identity::Attempt;
use crate::pending::Pending;

/// Below this, the credit doubles with each round trip.
const MAX_DOUBLING_CREDIT: u64 = 256;
/// From there on, one in this many requests widens it, and is signed again with a current
/// acknowledgement when it leaves a queue. Replicas keep the highest one.
const SAMPLING_INTERVAL: u64 = 32;

#[derive(Default)]
pub(super) struct ReplyCredits {
    /// In replies. A client that the quota has not refused has no limit.
    windows: BTreeMap<ClientId, Window>,
    /// The sessions that have a pending request outside `queue`.
    sessions: BTreeMap<(ClientId, SessionId), SessionUsage>,
    pub queue: BTreeSet<(RequestId, Digest)>,
}

#[derive(Default)]
struct SessionUsage {
    sent_count: usize,
    /// How far its last submission was ahead of its acknowledgement.
    lead: u64,
}

impl ReplyCredits {
    /// Counts a new pending request as sent.
    pub fn add_request(&mut self, id: RequestId) {
        self.sessions.entry((id.client, id.session)).or_default().sent_count += 1;
    }

    /// Removes a pending request that has ended, and widens the credit if requests wait for it.
    pub fn end_request(&mut self, id: RequestId, digest: Digest) {
        self.remove_request(id, digest);
        if let Some(window) = self.windows.get_mut(&id.client) {
            let is_limiting = !self.queue.is_empty() || window.get_limit() < MAX_DOUBLING_CREDIT;
            window.grow_by((is_limiting && is_sampled(Some(window), id)).into());
        }
    }

    pub fn is_queued<S>(&self, pending: &Pending<S>) -> bool {
        self.queue.contains(&(pending.attempt.id, pending.attempt.digest))
    }

    fn remove_request(&mut self, id: RequestId, digest: Digest) {
        if !self.queue.remove(&(id, digest)) {
            let key = (id.client, id.session);
            let usage = self.sessions.get_mut(&key).expect("a pending request is counted");
            usage.sent_count -= 1;
            if usage.sent_count == 0 {
                self.sessions.remove(&key);
            }
        }
    }

    /// Records that the quota had space for `pending`.
    pub fn record_acceptance<S>(&mut self, pending: &Pending<S>) {
        if let Some(window) = self.windows.get_mut(&pending.attempt.id.client) {
            window.grow_to(leave_margin(pending.retained_count) + 1);
        }
    }

    /// Returns the replies that the other sessions of the client of `id` retain.
    fn count_other_replies(&self, id: RequestId) -> u64 {
        let sessions =
            self.sessions.range((id.client, SessionId(0))..=(id.client, SessionId(u64::MAX)));
        sessions.filter(|(key, _)| key.1 != id.session).map(|(_, usage)| usage.lead).sum()
    }

    /// Returns whether `pending` must wait. A session always has a request in flight, or else sends
    /// its oldest one, whose answer shows whether the quota is still full.
    fn is_beyond_credit<S>(&self, pending: &Pending<S>) -> bool {
        let id = pending.attempt.id;
        let Some(window) = self.windows.get(&id.client) else { return false };
        let own_count = usize::from(!self.is_queued(pending));
        window.is_full(pending.request.measure_lead() + self.count_other_replies(id))
            && (self
                .sessions
                .get(&(id.client, id.session))
                .is_some_and(|usage| usage.sent_count > own_count)
                || self.iter_queued(id).next().is_some_and(|(oldest, _)| oldest < id))
    }

    /// Iterates over the queued requests of the session of `id`, oldest first.
    fn iter_queued(&self, id: RequestId) -> impl Iterator<Item = (RequestId, Digest)> {
        let start = (RequestId { number: RequestNumber(0), ..id }, Digest::ZERO);
        let end = (RequestId { number: RequestNumber(u64::MAX), ..id }, Digest([u8::MAX; 32]));
        self.queue.range(start..=end).copied()
    }

    /// Queues a request that is about to be sent if it is beyond the credit, and returns whether it is.
    pub fn try_defer_request<S>(&mut self, pending: &mut Pending<S>) -> bool {
        let entry = (pending.attempt.id, pending.attempt.digest);
        let is_deferred = self.is_beyond_credit(pending);
        if is_deferred || self.queue.contains(&entry) {
            self.remove_request(entry.0, entry.1);
            match is_deferred {
                true => _ = self.queue.insert(entry),
                false => self.add_request(entry.0),
            }
        }
        if is_deferred {
            (pending.poll_due_at, pending.retry_due_at, pending.forwarding) = (None, None, None);
        }
        is_deferred
    }

    /// Records a submission of `pending`, and the replies that replicas retain when it arrives.
    pub fn record_submission<S>(&mut self, pending: &mut Pending<S>) {
        let Attempt { id, acknowledged, .. } = pending.attempt;
        let lead = match self.windows.contains_key(&id.client) {
            true => pending.request.measure_lead(),
            false => id.number.0.saturating_sub(acknowledged.0),
        };
        if let Some(usage) = self.sessions.get_mut(&(id.client, id.session)) {
            usage.lead = lead;
        }
        pending.retained_count = lead + self.count_other_replies(id);
    }

    /// Returns whether a request that is sent late should acknowledge all that it can.
    pub fn needs_acknowledgement(&self, id: RequestId) -> bool {
        is_sampled(self.windows.get(&id.client), id)
    }
}

fn is_sampled(window: Option<&Window>, id: RequestId) -> bool {
    window.is_some_and(|window| window.get_limit() < MAX_DOUBLING_CREDIT)
        || id.number.0.is_multiple_of(SAMPLING_INTERVAL)
}

/// Returns the credit for a quota of about `reply_count`. A refusal delays all later replies' release.
fn leave_margin(reply_count: u64) -> u64 {
    reply_count * 3 / 4
}

impl<S: ResultSender> Tracker<S> {
    /// Lowers the credit, since f + 1 replicas have refused a request for the quota.
    pub(super) fn handle_quota_refusal(&mut self, digest: Digest, now: Instant) {
        // They hold back the acknowledgements that free the quota.
        self.abandoned.release_all();
        let mut exhausted_id = None;
        self.modify_request(digest, now, |this, pending| {
            let (id, was_exhausted) = (pending.attempt.id, pending.request.must_move());
            let window = this.credits.windows.entry(id.client);
            window
                .or_insert(Window::new(u64::MAX, 1))
                .shrink_to(leave_margin(pending.retained_count));
            pending.repeat_flow.take().inspect(|&flow| this.flows.close_request(flow));
            this.downlink.close_request(pending);
            pending.request.record_quota_refusal(now);
            exhausted_id = (!was_exhausted && pending.request.must_move()).then_some(id);
            if !this.credits.try_defer_request(pending)
                && pending.request.can_acknowledge_more(&pending.attempt)
            {
                pending.retry_due_at = pending.retry_due_at.min(Some(now + MIN_RETRY_DELAY));
            }
            this.acknowledge_retired_sessions(pending, now);
        });
        // Their timers now await the proof of their expiry, after which they move to a new session.
        let moving = exhausted_id.into_iter().flat_map(|id| self.credits.iter_queued(id));
        for (_, digest) in Vec::from_iter(moving) {
            self.modify_request(digest, now, |_, _| {});
        }
    }

    /// Frees the quota of the sessions that the identity has left. A further refusal repeats it.
    fn acknowledge_retired_sessions(&mut self, refused: &Pending<S>, now: Instant) {
        let Some(time) = self.get_cluster_time(now) else { return };
        for request in refused.request.prepare_retired_acknowledgements(now) {
            request.sign_attempt(time, request.get_max_lifetime());
            let attempt = request.get_encoded_attempt().expect("it was just signed");
            self.link.push_frame(
                self.connected,
                attempt.encode_submission(Default::default()),
                now,
            );
        }
    }

    /// Sends the queued requests of the session of `id` that the credit allows.
    pub(super) fn send_deferred_requests(&mut self, id: RequestId, now: Instant) {
        loop {
            let Some((_, digest)) = self.credits.iter_queued(id).next() else { return };
            let has_sent_request = self.credits.sessions.contains_key(&(id.client, id.session));
            if has_sent_request
                && (self.link.is_full() || self.credits.is_beyond_credit(&self.pending[&digest]))
            {
                return;
            }
            self.modify_or_remove_request(digest, now, |this, pending| {
                this.end_timed_out_calls(pending, now);
                if !pending.waiters.is_empty() {
                    this.credits.queue.remove(&(pending.attempt.id, digest));
                    this.credits.add_request(id);
                    pending.refusing = this.quorums.all();
                    this.send_retry(pending, now);
                }
            });
        }
    }
}

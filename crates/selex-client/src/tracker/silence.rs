//! Tells a failed entry replica from a slow cluster (journal/silence-probes.md).
//!
//! Both leave requests unanswered. If each such request were repeated, a delay would multiply the load that
//! has caused it. So a client sends only a *probe* per interval: a poll for its newest overdue request, to
//! one replica. A replica that has the request replies once it trusts the outcome. `UnknownRequest` shows that
//! the entry replica has failed, and all of its requests then fall back to another.
//!
//! The [poll after silence](super::polls) needs a sign that the request is not just queued: a later
//! transmission was answered, as in RACK (RFC 8985), or none at all. In the second case, one request polls for all.

use std::time::{Duration, Instant};

use selex_types::timing::{GRACE_PERIOD, REFRESH_INTERVAL};
use selex_types::{Digest, ReplicaId, ReplicaSet};

use super::Tracker;
use super::entry::Forwarding;
use crate::ResultSender;
use crate::delays::{MAX_HEDGE_DELAY, MIN_HEDGE_DELAY};
use crate::pending::Pending;

#[derive(Default)]
pub(super) struct Silence {
    /// The request that has last become overdue.
    newest_overdue: Option<Digest>,
    next_probe_at: Option<Instant>,
    /// When the latest message left that has caused an acceptance.
    overtaken_through: Option<Instant>,
    /// Until then, only overtaken requests poll after silence.
    next_poll_at: Option<Instant>,
}

impl Silence {
    /// It still holds after a poll, which may be lost too.
    pub fn is_overtaken<S>(&self, pending: &Pending<S>) -> bool {
        Some(pending.submitted_at) <= self.overtaken_through
    }
}

impl<S: ResultSender> Tracker<S> {
    /// Probes one more replica for an overdue request, unless another request stands for it.
    pub(super) fn send_probe(
        &mut self,
        pending: &Pending<S>,
        forwarding: &mut Forwarding,
        now: Instant,
    ) {
        let digest = pending.attempt.digest;
        if !std::mem::replace(&mut forwarding.is_overdue, true) {
            self.silence.newest_overdue = Some(digest);
        }
        // Each entry replica and f probed ones include a correct one.
        if self.silence.newest_overdue != Some(digest)
            || forwarding.probed.len() >= self.quorums.max_faults() * forwarding.entries.len()
        {
            return;
        }
        if Some(now) >= self.silence.next_probe_at {
            let skipped = forwarding.recipients.union(forwarding.probed);
            let recipients =
                self.select_poll_recipients(self.connected.difference(skipped), digest, 1);
            self.link.push_frame(recipients, pending.attempt.encode_poll(), now);
            forwarding.probed = forwarding.probed.union(recipients);
            forwarding.awaited = forwarding.awaited.union(recipients);
            let latency = self.get_queueing_latency().unwrap_or(self.typical_latency);
            let interval = self.get_fallback_delay().max(latency.min(GRACE_PERIOD));
            self.silence.next_probe_at = Some(now + interval);
            if recipients.is_empty() {
                return;
            }
        }
        forwarding.check_at = self.silence.next_probe_at;
    }

    /// Postpones the next probe after one whose request was only slow, and took `latency`. In a slow
    /// cluster, every request would otherwise have one.
    pub(super) fn record_useless_probe(&mut self, latency: Duration, now: Instant) {
        let interval = (4 * latency.min(self.typical_latency)).min(GRACE_PERIOD);
        self.silence.next_probe_at = self.silence.next_probe_at.max(Some(now + interval));
    }

    /// Handles `UnknownRequest` from `replica`. Only the first response to a poll counts, or a faulty
    /// replica could make the client repeat all requests.
    pub(super) fn handle_unknown_request(&mut self, replica: ReplicaId, digest: Digest) {
        let pending = self.pending.get_mut(&digest);
        let Some(forwarding) = pending.and_then(|pending| pending.forwarding.as_mut()) else {
            return;
        };
        if forwarding.awaited.contains(replica) {
            forwarding.awaited = ReplicaSet::EMPTY;
            // It is sent the request now, and would not forward a repeat.
            forwarding.recipients.insert(replica);
            let failed = forwarding.latest_entry;
            self.entries.replace_entry(ReplicaSet::single(failed));
            // The echoes show which replicas are silent, before a further one is chosen.
            self.link.request_marker(REFRESH_INTERVAL);
            self.start_fallbacks(failed);
        }
    }

    /// Records that `accepted` has overtaken the earlier requests. If its poll after silence was answered at once,
    /// the replies to all requests before that poll may be lost.
    pub(super) fn record_overtaking(&mut self, accepted: &Pending<S>, now: Instant) {
        let is_fetched = accepted.polled_at.is_none()
            && now <= accepted.last_polled_at + self.link.round_trip.get_timeout(MIN_HEDGE_DELAY);
        let sent_at = if is_fetched { accepted.last_polled_at } else { accepted.submitted_at };
        self.silence.overtaken_through = self.silence.overtaken_through.max(Some(sent_at));
    }

    /// Returns whether an unanswered request may poll all replicas. It does so once when its attempt expires.
    pub(super) fn is_silence_suspect(&self, pending: &Pending<S>, now: Instant) -> bool {
        let is_stalled = self.last_accepted_at.is_none_or(|time| now >= time + MAX_HEDGE_DELAY);
        (pending.get_contact_time()..=now).contains(&pending.expires_at)
            || self.silence.is_overtaken(pending)
            || is_stalled && Some(now) >= self.silence.next_poll_at
    }

    /// Records that such a request has polled `recipients`. The interval grows with its age.
    pub(super) fn record_silence_poll(
        &mut self,
        pending: &mut Pending<S>,
        recipients: ReplicaSet,
        now: Instant,
    ) {
        if let Some(forwarding) = &mut pending.forwarding {
            forwarding.awaited = recipients.difference(forwarding.recipients);
        }
        if !self.silence.is_overtaken(pending) {
            let age = (now - pending.submitted_at).min(REFRESH_INTERVAL);
            self.silence.next_poll_at = Some(now + self.get_silence_delay().max(age));
        }
    }
}

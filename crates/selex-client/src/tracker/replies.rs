//! Verifies the replies that an entry replica relays, and finds the replicas whose answers cost polls
//! (journal/relayed-replies.md).
//!
//! A replica can send its peers right receipts, and a client wrong replies or authenticators. No peer then
//! replaces it. So the client names it as *distrusted*, and another replica replies in its place. A wrong
//! authenticator may also be the relay's fault, so distrust only adds replies, and it expires.

use std::time::Instant;

use selex_types::timing::{IDLE_TIMEOUT, REPEAT_INTERVAL};
use selex_types::{RelayedReply, ReplicaId, ReplicaSet};

use super::Tracker;
use crate::ResultSender;
use crate::delays::MIN_POLL_DELAY;
use crate::pending::Pending;

struct Suspect {
    replica: ReplicaId,
    failed_at: Instant,
    /// One missing authenticator does not suffice, since a request can overtake its key's subscription.
    is_distrusted: bool,
}

#[derive(Default)]
pub(super) struct Distrust {
    /// At most f, the least recent failure first.
    suspects: Vec<Suspect>,
    /// Each announcement is a message to every replica.
    next_announcement_at: Option<Instant>,
}

impl Distrust {
    pub fn list_replicas(&self) -> ReplicaSet {
        self.suspects.iter().filter(|it| it.is_distrusted).map(|it| it.replica).collect()
    }

    /// Distrusts the `wrong` replicas, and those of the `unverified` that are already suspects. Returns
    /// false if there are then more than f suspects, so that one of them was correct.
    fn record_failures(
        &mut self,
        wrong: ReplicaSet,
        unverified: ReplicaSet,
        max_count: usize,
        now: Instant,
    ) -> bool {
        self.suspects.retain(|suspect| now < suspect.failed_at + IDLE_TIMEOUT);
        for replica in wrong.union(unverified).iter() {
            let is_repeated = self.suspects.extract_if(.., |it| it.replica == replica).count() > 0;
            let is_distrusted = is_repeated || wrong.contains(replica);
            self.suspects.push(Suspect { replica, failed_at: now, is_distrusted });
        }
        self.suspects.drain(..self.suspects.len().saturating_sub(max_count)).count() == 0
    }
}

impl<S: ResultSender> Tracker<S> {
    /// Counts the answer for `relay`, and for each replica whose authenticator is valid.
    pub(super) fn handle_relayed_reply(
        &mut self,
        relay: ReplicaId,
        reply: RelayedReply,
        now: Instant,
    ) {
        let Some(pending) = self.pending.get_mut(&reply.request_digest) else { return };
        let answer = reply.get_answer();
        let answer_digest = answer.compute_digest();
        let mut senders = ReplicaSet::single(relay);
        for &(replica, authenticator) in &reply.authenticators {
            let expected = (self.entries.get_reply_key(replica))
                .map(|key| key.compute_authenticator(reply.request_digest, answer_digest));
            if expected == Some(authenticator) {
                senders.insert(replica);
            }
        }
        // Any replica can send such a reply. Only an entry replica can be replaced for its accusations.
        if pending.forwarding.is_some_and(|forwarding| forwarding.entries.contains(relay)) {
            pending.unverified =
                reply.certifiers.intersection(self.quorums.all()).difference(senders);
        }
        self.count_answer(relay, senders, reply.request_digest, (answer, answer_digest), now);
    }

    /// Decides whom to distrust, and whether to keep the entry replica, once `senders` have completed a request.
    pub(super) fn judge_repliers(
        &mut self,
        accepted: &Pending<S>,
        senders: ReplicaSet,
        now: Instant,
    ) {
        let (has_polled, distrusted) =
            (accepted.polled_at.is_some(), self.distrust.list_replicas());
        let (wrong, max_faults) =
            (accepted.get_answered().difference(senders), self.quorums.max_faults());
        let entries =
            accepted.forwarding.map_or(ReplicaSet::EMPTY, |forwarding| forwarding.entries);
        let unverified = match accepted.unverified.difference(senders) {
            // The relay is then faulty itself.
            accused if accused.len() > max_faults || !wrong.intersection(entries).is_empty() => {
                ReplicaSet::EMPTY
            }
            accused if has_polled => accused,
            accused => accused.intersection(distrusted),
        };
        let is_credible = self.distrust.record_failures(wrong, unverified, max_faults, now);
        if let Some(forwarding) = accepted.forwarding {
            // So a relay that accuses others can cause at most 2f polls.
            let is_poll_explained = is_credible && !unverified.difference(distrusted).is_empty();
            let has_probed = !forwarding.probed.is_empty();
            let quorum_wait = now - accepted.first_answer_at.unwrap_or(now);
            if has_polled && !is_poll_explained || has_probed && quorum_wait > MIN_POLL_DELAY {
                if has_polled && has_probed && accepted.unverified.is_empty() {
                    self.entries.record_failed_relay(forwarding.latest_entry);
                }
                self.entries.replace_entry(entries);
            } else if has_probed && entries.len() == 1 {
                self.record_useless_probe(now - accepted.submitted_at, now);
            }
        }
        self.announce_distrust(now);
    }

    /// Does the same for a request that has ended without an outcome. On a distant link, a call may have
    /// no time for the poll that would show which replica has failed.
    pub(super) fn judge_timeout(&mut self, pending: &Pending<S>, now: Instant) {
        if now < pending.expires_at.min(pending.last_timeout_at) {
            return;
        }
        let max_faults = self.quorums.max_faults();
        let suspects =
            pending.get_answered().union(pending.unverified).difference(pending.get_plurality());
        if (1..=max_faults).contains(&suspects.len()) {
            self.distrust.record_failures(ReplicaSet::EMPTY, suspects, max_faults, now);
            self.announce_distrust(now);
        }
        if let Some(forwarding) = pending.forwarding {
            self.entries.replace_entry(forwarding.entries);
        }
    }

    fn announce_distrust(&mut self, now: Instant) {
        if Some(now) >= self.distrust.next_announcement_at
            && self.entries.set_distrusted(
                self.distrust.list_replicas(),
                self.connected,
                &mut self.link,
            )
        {
            self.distrust.next_announcement_at = Some(now + REPEAT_INTERVAL);
        }
    }
}

//! When a request is polled for, and at which replicas. Lateness must add few messages, so a poll asks
//! only for what is missing.

use std::time::{Duration, Instant};

use selex_types::timing::REFRESH_INTERVAL;
use selex_types::{Digest, ReplicaSet};

use super::Tracker;
use crate::ResultSender;
use crate::delays::{MAX_HEDGE_DELAY, MIN_POLL_DELAY, MIN_SILENCE_DELAY, add_jitter};
use crate::pending::Pending;

/// Returns how long a request with too few matching answers waits for more: as long again as the first took.
pub(super) fn compute_poll_delay<S>(pending: &Pending<S>, typical_latency: Duration) -> Duration {
    // Executors finish further apart when queues are long, and polls would then only add load.
    let has_probed = pending.forwarding.is_some_and(|forwarding| !forwarding.probed.is_empty());
    // The time of an answer to a probe includes the wait for that probe.
    let min_limit = if has_probed { MIN_POLL_DELAY } else { MAX_HEDGE_DELAY };
    let max_delay = typical_latency.clamp(min_limit, REFRESH_INTERVAL);
    let first_answer_at = pending.first_answer_at.unwrap_or(pending.submitted_at);
    (first_answer_at - pending.submitted_at).clamp(MIN_POLL_DELAY, max_delay)
}

impl<S: ResultSender> Tracker<S> {
    /// Returns whether the poll was still needed. An answer may have scheduled another since.
    pub(super) fn send_queued_poll(&mut self, pending: &mut Pending<S>, now: Instant) -> bool {
        if pending.poll_due_at.is_some() || self.credits.is_queued(pending) {
            return false;
        }
        let is_sent = self.can_poll_help(pending, now);
        match is_sent {
            true => self.send_poll(pending, now),
            false => self.schedule_poll(pending, now),
        }
        is_sent
    }

    /// Returns the time from a request's first submission until its poll after silence.
    pub(super) fn get_silence_delay(&self) -> Duration {
        self.bound_silence_delay(2 * self.typical_latency)
    }

    /// Returns the expected latency if the latest call took so long that silence is no sign of a loss.
    pub(super) fn get_queueing_latency(&self) -> Option<Duration> {
        (self.latest_latency > MIN_SILENCE_DELAY)
            .then(|| self.latest_latency.max(self.typical_latency))
    }

    /// Returns false for an unanswered request that is refused, or probably waits in the pools: others are
    /// being accepted after similar waits, or nothing shows that it is lost.
    pub(super) fn can_poll_help(&self, pending: &Pending<S>, now: Instant) -> bool {
        let latency = self.get_queueing_latency().unwrap_or(self.typical_latency);
        // At a few calls per second, acceptances are rarer than the least silence.
        let max_silence = match self.silence.is_overtaken(pending) {
            true => MIN_SILENCE_DELAY,
            false => latency.clamp(MIN_SILENCE_DELAY, REFRESH_INTERVAL),
        };
        let has_usual_age = now < pending.expires_at
            && now - pending.submitted_at < 4 * latency
            && self.last_accepted_at.is_some_and(|time| now - time < max_silence);
        let is_probably_pooled = has_usual_age || !self.is_silence_suspect(pending, now);
        let is_refused = self.connected.difference(pending.refusing).is_empty();
        pending.first_answer_at.is_some() || !(is_probably_pooled || is_refused)
    }

    /// Returns `count` of `candidates` for the request with `digest`, the active and trusted ones first.
    pub(super) fn select_poll_recipients(
        &self,
        candidates: ReplicaSet,
        digest: Digest,
        count: usize,
    ) -> ReplicaSet {
        let preferred = self.entries.list_active().difference(self.distrust.list_replicas());
        let offset = digest.0[1];
        let mut replicas = Vec::from_iter(candidates.iter());
        replicas.sort_by_key(|&replica| (!preferred.contains(replica), replica.0 ^ offset));
        replicas.into_iter().take(count).collect()
    }

    pub(super) fn send_poll(&mut self, pending: &mut Pending<S>, now: Instant) {
        let recipients = match pending.first_answer_at {
            Some(_) => self.select_missing_repliers(pending),
            None => self.select_silence_recipients(pending, now),
        };
        self.link.push_frame(recipients, pending.attempt.encode_poll(), now);
        pending.last_polled_at = now;
        if pending.first_answer_at.is_some() && pending.polled_at.is_none() {
            (pending.polled_at, pending.first_polled) = (Some(now), recipients);
            let delay = compute_poll_delay(pending, self.typical_latency);
            pending.poll_due_at = Some(now + self.link.round_trip.get_timeout(delay));
        } else {
            pending.first_polled = ReplicaSet::EMPTY;
            self.schedule_poll(pending, now);
        }
    }

    /// The first poll asks as many replicas as answers are missing, and the second f more. Later ones
    /// include the replicas that have answered, since their answers can change.
    fn select_missing_repliers(&self, pending: &Pending<S>) -> ReplicaSet {
        // The answer of a relay without authenticators is not worth waiting for a second poll.
        let is_relay_doubtful = pending.unverified.len() >= self.quorums.max_faults();
        let matching_count = pending.count_matching_answers(self.distrust.list_replicas());
        let missing_count =
            self.quorums.weak() - matching_count.saturating_sub(is_relay_doubtful.into());
        let (skipped, count) = match pending.polled_at {
            None => (pending.unverified, missing_count),
            Some(_) if pending.first_polled.is_empty() => return self.connected,
            Some(_) => (pending.first_polled, missing_count + self.quorums.max_faults()),
        };
        let candidates = self.connected.difference(pending.get_answered().union(skipped));
        self.select_poll_recipients(candidates, pending.attempt.digest, count)
    }

    /// A polled replica shows that it lacks the request, or answers once it can. So while calls wait in queues,
    /// the first poll asks one replica. Otherwise that of a forwarded request asks f + 1. The next asks all.
    fn select_silence_recipients(&mut self, pending: &mut Pending<S>, now: Instant) -> ReplicaSet {
        let all = self.connected.difference(pending.refusing);
        let asked =
            pending.forwarding.map_or(ReplicaSet::EMPTY, |it| it.recipients.union(it.probed));
        let candidates = all.difference(asked.union(pending.silence_polled));
        let count = match self.get_queueing_latency() {
            Some(_) if now < pending.expires_at && pending.silence_polled.is_empty() => 1,
            _ if pending.forwarding.is_some() && pending.silence_polled.is_empty() => {
                self.quorums.weak()
            }
            _ => usize::MAX,
        };
        let recipients = match candidates.len() > count {
            true => self.select_poll_recipients(candidates, pending.attempt.digest, count),
            false => all,
        };
        pending.silence_polled = pending.silence_polled.union(recipients);
        self.record_silence_poll(pending, recipients, now);
        recipients
    }

    /// Schedules the poll after silence, with a backoff that grows with the request's age.
    pub(super) fn schedule_poll(&self, pending: &mut Pending<S>, now: Instant) {
        let delay = self.bound_silence_delay(now - pending.submitted_at);
        pending.poll_due_at = Some(now + add_jitter(delay, pending.attempt.digest));
    }

    pub(super) fn bound_silence_delay(&self, delay: Duration) -> Duration {
        self.link.round_trip.get_timeout(delay.clamp(MIN_SILENCE_DELAY, REFRESH_INTERVAL))
    }
}

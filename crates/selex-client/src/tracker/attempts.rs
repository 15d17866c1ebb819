//! When a request is signed, signed again, and reported as expired.
//!
//! A replica's refusal is never final, because a faulty leader can order the attempt until its
//! deadline. Only `Expired` from f + 1 replicas, for the latest attempt that was signed, proves that
//! the request has not taken effect and cannot.

use std::time::{Duration, Instant};

use selex_types::{Digest, ReplicaId, Timestamp};

use super::{Tracker, schedule_retry};
use crate::delays::{MIN_RETRY_DELAY, MIN_SILENCE_DELAY};
use crate::identity::Attempt;
use crate::pending::Pending;
use crate::{CallError, PreparedRequest, ResultSender, Waiter};

/// Returns when the cluster's time, which is `time` at `now`, passes the deadline of `attempt`.
pub(super) fn get_expiry_time(attempt: &Attempt, time: Option<Timestamp>, now: Instant) -> Instant {
    now + time.map_or(Duration::ZERO, |time| attempt.deadline.duration_since(time))
}

impl<S: ResultSender> Tracker<S> {
    /// Holds a call whose request has no attempt, until the cluster's time is known.
    pub(super) fn defer_request(
        &mut self,
        request: PreparedRequest,
        waiter: Waiter<S>,
        now: Instant,
    ) {
        if waiter.order_by.is_none_or(|order_by| order_by <= now)
            || request.get_successor().is_some()
            || request.is_key_expired()
        {
            return self.fail_unsent_call(waiter);
        }
        self.hold_call(request, waiter);
    }

    /// Submits a call again at the next report of the time, or at its end.
    pub(super) fn hold_call(&mut self, request: PreparedRequest, waiter: Waiter<S>) {
        self.arrival_count += 1;
        self.unsigned.insert((waiter.ends_at, self.arrival_count), (request, waiter));
    }

    /// Returns whether the reports of the time are too old for a new call. For a while they are
    /// then refreshed before that age, so that later calls with its timeout do not wait.
    pub(super) fn needs_time_report(
        &mut self,
        request: &PreparedRequest,
        waiter: &Waiter<S>,
        now: Instant,
    ) -> bool {
        if waiter.order_by <= Some(now) {
            return false;
        }
        self.clock.limit_refresh_interval(waiter.timeout, now);
        self.clock.get_median().is_some_and(|sample| sample.is_too_old(waiter.timeout, now))
            && !request.was_sent()
    }

    pub(super) fn handle_time(
        &mut self,
        replica: ReplicaId,
        time: Timestamp,
        block_clock: Timestamp,
        wait: Duration,
        now: Instant,
    ) {
        self.clock.record_time(replica, time, block_clock, wait, now);
        if self.clock.get_median().is_some() {
            for (request, mut waiter) in std::mem::take(&mut self.unsigned).into_values() {
                if !waiter.sender.is_closed() {
                    waiter.extend_ordering_time(now);
                    self.submit_request(request, waiter, now);
                }
            }
        }
    }

    pub(super) fn end_unsigned_calls(&mut self, now: Instant) {
        while let Some(entry) = self.unsigned.first_entry().filter(|entry| entry.key().0 <= now) {
            // Another call may have signed the request since, so its outcome is decided anew.
            let (request, mut waiter) = entry.remove();
            waiter.order_by = None;
            self.submit_request(request, waiter, now);
        }
    }

    fn fail_unsent_call(&self, waiter: Waiter<S>) {
        let cause = match self.clock.get_median().is_none() {
            true => format!(
                "it was not sent, because fewer than {} replicas are serving; {}",
                self.quorums.strong(),
                self.describe_connectivity()
            ),
            false if waiter.order_by.is_some() => "its time ran out before it was sent".into(),
            false => "it was not sent".into(),
        };
        waiter.sender.send_result(Err(CallError::Expired { timeout: waiter.timeout, cause }));
    }

    /// Returns the least lifetime with which an attempt of `request` is likely to be ordered. The
    /// client's time lags by one way, so an attempt has aged by a round trip when it arrives.
    ///
    /// Only a round trip since `called_at` counts, and the next one is measured if it could matter.
    pub(super) fn measure_attempt_delay(
        &mut self,
        request: &PreparedRequest,
        called_at: Instant,
    ) -> Duration {
        if 2 * self.link.round_trip.get_estimate() > request.get_max_lifetime() {
            self.link.request_marker(MIN_SILENCE_DELAY);
        }
        2 * self.link.round_trip.get_confirmed_estimate(called_at)
    }

    /// Returns about how long the proof of an attempt's expiry takes. The ordering delay lengthens no
    /// attempt: a caller cannot see it, and relies on the usual lifetime after a cancellation.
    pub(super) fn get_expiry_proof_delay(&self) -> Duration {
        self.clock.get_ordering_delay().max(2 * self.link.round_trip.get_estimate())
    }

    /// Returns the signing time and the lifetime of the latest deadline that one of the calls allows.
    fn select_longest_attempt(
        &mut self,
        pending: &Pending<S>,
        now: Instant,
    ) -> Option<(Timestamp, Duration)> {
        let attempts = pending.waiters.iter().filter_map(|waiter| {
            let time = self.get_signing_time(waiter.timeout, now)?;
            let delay = self.measure_attempt_delay(&pending.request, waiter.get_start_time());
            let lifetime = pending.compute_lifetime(waiter, delay, now);
            let lifetime = self.limit_lifetime(lifetime, time, waiter.ends_at);
            (!lifetime.is_zero()).then_some((time, lifetime))
        });
        attempts.max_by_key(|&(time, lifetime)| time + lifetime)
    }

    /// Signs a new attempt if the calls need one, and returns whether the deadline is later now.
    pub(super) fn renew_attempt(&mut self, pending: &mut Pending<S>, now: Instant) -> bool {
        pending.waiters.iter_mut().for_each(Waiter::check_caller);
        let last_waiter = pending.waiters.iter().max_by_key(|waiter| waiter.order_by);
        let time =
            self.get_signing_time(last_waiter.map_or(Duration::MAX, |last| last.timeout), now);
        if let Some(time) = time {
            if pending.get_order_by(self.quorums) > Some(now)
                && let Some((time, lifetime)) = self.select_longest_attempt(pending, now)
            {
                pending.request.extend_attempt(time, lifetime);
            }
            if !pending.over_quota.is_empty()
                || self.credits.needs_acknowledgement(pending.attempt.id)
            {
                pending.request.update_acknowledgement(time);
            }
        }
        let attempt = pending.request.get_encoded_attempt().expect("a sent request is signed");
        let expires_at = get_expiry_time(&attempt, time, now);
        let is_extended = pending.adopt_attempt(attempt, expires_at);
        pending.schedule_renewal(self.get_expiry_proof_delay(), now);
        is_extended
    }

    pub(super) fn handle_expiry(
        &mut self,
        replica: ReplicaId,
        digest: Digest,
        deadline: Timestamp,
        now: Instant,
    ) {
        let Some(pending) = self.pending.get_mut(&digest) else { return };
        if deadline < pending.attempt.deadline {
            return;
        }
        pending.has_late_response = true;
        pending.expired.insert(replica);
        if pending.expired.len() >= self.quorums.weak() {
            self.modify_request(digest, now, |this, pending| {
                this.handle_proven_expiry(pending, now)
            });
        }
    }

    fn handle_proven_expiry(&mut self, pending: &mut Pending<S>, now: Instant) {
        if now < pending.expires_at {
            self.clock.mark_doubtful();
        }
        // A call on another thread or connection may have signed an attempt that was not sent here.
        let latest = pending.request.get_encoded_attempt();
        if latest.is_some_and(|latest| latest.deadline <= pending.attempt.deadline) {
            self.end_expired_calls(pending, now);
        }
        pending.refusing = self.quorums.all();
        schedule_retry(pending, MIN_RETRY_DELAY, now);
    }

    /// Ends the calls unless one of them has time for a new attempt.
    fn end_expired_calls(&self, pending: &mut Pending<S>, now: Instant) {
        pending.waiters.iter_mut().for_each(Waiter::check_caller);
        // Another thread may end the session's exhaustion after `order_by` has been read.
        let must_move = pending.request.must_move();
        let order_by = pending.get_order_by(self.quorums);
        if order_by.is_some_and(|order_by| order_by > now + MIN_RETRY_DELAY) {
            return;
        }
        let is_unauthorized = pending.is_unauthorized(self.quorums);
        let cause = pending.describe_expiry(self.quorums);
        if is_unauthorized {
            pending.request.set_key_accepted(false);
        } else if (must_move || pending.request.must_move())
            && !pending.request.try_renumber_after(Some(pending.attempt.deadline), now)
        {
            return;
        }
        for Waiter { sender, timeout, .. } in pending.waiters.drain(..) {
            sender.send_result(Err(match is_unauthorized {
                true => CallError::Unauthorized { client: pending.attempt.id.client },
                false => CallError::Expired { timeout, cause: cause.into() },
            }));
        }
    }
}

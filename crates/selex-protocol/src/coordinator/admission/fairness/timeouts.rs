//! What the callers' timeouts allow.
//!
//! Ordered requests share the executors' queues, so each waits for about the whole window. The window
//! therefore follows the shortest recent timeout, and excess requests wait in the pool. There a request
//! can pass those with longer timeouts, or expire without effect.
//!
//! A timeout is not signed, so it never counts as earlier than the signed deadline. Otherwise whoever
//! relays a request could keep it from being proposed.

use std::time::Duration;

use selex_types::timing::REFRESH_INTERVAL;
use selex_types::{LocalTime, Now, Timestamp};

use crate::coordinator::PlannedRequest;

/// A timeout has equal parts for the wait in the pool, for the window, and for the spread of both.
const TIMEOUT_PART_COUNT: u32 = 3;

/// The timeout of a request's call.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Timeout {
    duration_ms: u16,
}

impl Timeout {
    /// Also stands for an unknown timeout.
    pub const MAX: Self = Self { duration_ms: u16::MAX };

    pub fn new(request: &PlannedRequest, time: Timestamp) -> Self {
        let progress = request.call_progress;
        if progress.remaining_ms == 0 {
            return Self::MAX;
        }
        let lifetime_ms = request.get_deadline().duration_since(time).as_millis();
        let duration_ms = progress.remaining_ms.saturating_add(progress.wait_ms);
        Self { duration_ms: duration_ms.max(lifetime_ms.try_into().unwrap_or(u16::MAX)) }
    }

    fn get_magnitude(self) -> usize {
        self.duration_ms.ilog2() as usize
    }
}

/// The timeouts of the pooled requests with a normal priority.
pub struct Timeouts {
    /// The cluster's time for the requests, by [`Timeout::get_magnitude`].
    times_ns: [u64; u16::BITS as usize],
    /// Of the current period's arrivals, and of the previous one's.
    shortest: [Timeout; 2],
    period_end: LocalTime,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self { times_ns: Default::default(), shortest: [Timeout::MAX; 2], period_end: LocalTime(0) }
    }
}

impl Timeouts {
    pub fn add_request(&mut self, timeout: Timeout, time_ns: u64) {
        self.times_ns[timeout.get_magnitude()] += time_ns;
        self.record_arrival(timeout);
    }

    pub fn record_arrival(&mut self, timeout: Timeout) {
        self.shortest[0] = self.shortest[0].min(timeout);
    }

    pub fn remove_request(&mut self, timeout: Timeout, time_ns: u64) {
        self.times_ns[timeout.get_magnitude()] -= time_ns;
    }

    pub fn handle_tick(&mut self, now: LocalTime) {
        if now >= self.period_end {
            (self.shortest, self.period_end) =
                ([Timeout::MAX, self.shortest[0]], now + REFRESH_INTERVAL);
        }
    }

    /// Returns the time for the requests that one with `timeout` may pass. It skips the next magnitude,
    /// which may have almost equal timeouts.
    pub fn sum_longer_time_ns(&self, timeout: Timeout) -> u64 {
        self.times_ns.iter().skip(timeout.get_magnitude() + 2).sum()
    }

    /// Returns the longest window that the recent timeouts allow.
    pub fn get_max_window(&self) -> Duration {
        let Timeout { duration_ms } = self.shortest[0].min(self.shortest[1]);
        Duration::from_millis(duration_ms.into()) / TIMEOUT_PART_COUNT
    }
}

/// Returns whether a reply to `request` could miss its caller's timeout. The mean `wait` counts
/// twice, for its spread.
pub fn is_reply_late(request: &PlannedRequest, now: Now, wait: Duration) -> bool {
    let is_late =
        |start| request.call_progress.has_timed_out(now.local.duration_since(start) + 2 * wait);
    now.block + wait > request.get_deadline() && request.received_at.is_some_and(is_late)
}

#[cfg(test)]
mod tests {
    use selex_types::{ClientId, ObjectId, RequestNumber};

    use super::*;
    use crate::coordinator::testing::create_planned_request;

    #[test]
    fn false_timeout_has_no_effect_before_the_signed_deadline() {
        let mut request = create_planned_request(ClientId(1), RequestNumber(1), ObjectId(1));
        let (now, lifetime) =
            (Now { local: LocalTime(0), block: Timestamp(0) }, 3 * REFRESH_INTERVAL);
        let (revision, options) = (selex_types::Revision::CURRENT, Default::default());
        let deadline = now.block + lifetime;
        request.request.body.terms =
            Some(selex_types::RequestTerms { revision, deadline, options });
        (request.call_progress.remaining_ms, request.received_at) = (1, Some(now.local));
        assert!(!is_reply_late(&request, now, lifetime));
        assert!(is_reply_late(&request, now, lifetime + Duration::from_millis(1)));

        let mut timeouts = Timeouts::default();
        timeouts.add_request(Timeout::new(&request, now.block), 1);
        assert_eq!(timeouts.get_max_window(), lifetime / TIMEOUT_PART_COUNT);
    }
}

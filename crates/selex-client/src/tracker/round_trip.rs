//! The link's round trip, as the least of the recent samples.
//!
//! A pause of the replicas delays all messages that are on their way, but says nothing about the
//! link. So the estimate rises only if a message that was sent after a late response is late too.

use std::time::{Duration, Instant};

#[derive(Default)]
pub(super) struct RoundTripFilter {
    estimate: Duration,
    /// The least sample since an instant.
    candidate: Option<(Duration, Instant)>,
    /// When the last sample of over twice the estimate ended.
    paused_until: Option<Instant>,
    /// When the message of the latest sample was sent, unless a pause has delayed it.
    confirmed_at: Option<Instant>,
}

impl RoundTripFilter {
    /// Returns zero until two consecutive round trips have been measured.
    pub fn get_estimate(&self) -> Duration {
        self.estimate
    }

    /// Returns the estimate if a message that was sent at `since` or later has confirmed it, and
    /// else zero. The link may have become fast, and the replicas silent, since an earlier one.
    pub fn get_confirmed_estimate(&self, since: Instant) -> Duration {
        if self.confirmed_at >= Some(since) { self.estimate } else { Duration::ZERO }
    }

    /// Records an exchange that included more than the link, such as a request's execution.
    pub fn record_upper_bound(&mut self, duration: Duration) {
        self.estimate = self.estimate.min(duration);
        if let Some((least, _)) = &mut self.candidate {
            *least = duration.min(*least);
        }
    }

    pub fn record_sample(&mut self, sent_at: Instant, now: Instant) {
        self.record_upper_bound(now - sent_at);
        if let Some((least, _)) = self.candidate.take_if(|(_, since)| *since <= sent_at) {
            self.estimate = least;
        }
        self.candidate.get_or_insert((now - sent_at, now));
        if now - sent_at > 2 * self.estimate {
            self.paused_until = Some(now);
        } else if self.paused_until <= Some(sent_at) {
            self.confirmed_at = Some(sent_at);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_rises_after_consecutive_late_responses_and_not_after_pauses() {
        let (mut filter, start) = (RoundTripFilter::default(), Instant::now());
        let mut record_sample = |sent_at_ms, received_at_ms| {
            let [sent_at, now] =
                [sent_at_ms, received_at_ms].map(|ms| start + Duration::from_millis(ms));
            filter.record_sample(sent_at, now);
            filter.get_estimate().as_millis()
        };
        let pauses = [(0, 3000), (1000, 3000), (3000, 3010), (4000, 7000), (7000, 7010)];
        assert!(pauses.into_iter().all(|(sent, received)| record_sample(sent, received) <= 10));
        assert_eq!([record_sample(8000, 9000), record_sample(9000, 10_000)], [10, 1000]);
    }

    #[test]
    fn messages_that_a_pause_has_delayed_do_not_confirm_the_estimate() {
        let (mut filter, start) = (RoundTripFilter::default(), Instant::now());
        let get_time = |seconds| start + Duration::from_secs(seconds);
        let confirmed = [(0, 1), (1, 2), (3, 8), (7, 8), (8, 9)].map(|(sent_at_s, now_s)| {
            filter.record_sample(get_time(sent_at_s), get_time(now_s));
            filter.get_confirmed_estimate(get_time(sent_at_s)).as_secs()
        });
        assert_eq!(confirmed, [0, 1, 0, 0, 1]);
    }
}

//! The round-trip estimator of all components.
//!
//! The estimate is the least of the recent samples.
//! A pause of the peer delays all messages that are on their way, but says nothing about the
//! link. So the estimate rises only if a message that was sent after a late response is late too.

use std::ops::Add;
use std::time::Duration;

use crate::LocalTime;

/// Estimates one link's round trip. `T` is any monotonic time.
#[derive(Clone, Copy, Debug)]
pub struct RoundTripEstimator<T = LocalTime> {
    estimate: Duration,
    /// The least sample since an instant.
    candidate: Option<(Duration, T)>,
    /// When the last sample of over twice the estimate ended.
    paused_until: Option<T>,
    /// When the message of the latest sample was sent, unless a pause has delayed it.
    confirmed_at: Option<T>,
}

impl<T> Default for RoundTripEstimator<T> {
    fn default() -> Self {
        Self { estimate: Duration::ZERO, candidate: None, paused_until: None, confirmed_at: None }
    }
}

impl<T: Copy + Ord + Add<Duration, Output = T>> RoundTripEstimator<T> {
    /// Returns zero until two consecutive round trips have been measured.
    pub fn get_estimate(&self) -> Duration {
        self.estimate
    }

    /// Returns what the estimate becomes if the next sample confirms it. A pause raises it briefly.
    pub fn get_tentative_estimate(&self) -> Duration {
        self.candidate.map_or(self.estimate, |(least, _)| least)
    }

    /// Returns how long to wait for a response that the peer sends within `max_response_delay`.
    pub fn get_timeout(&self, max_response_delay: Duration) -> Duration {
        max_response_delay + 2 * self.estimate
    }

    /// Returns the estimate if a message that was sent at `since` or later has confirmed it, and
    /// else zero. The link may have become fast, and the peer silent, since an earlier one.
    pub fn get_confirmed_estimate(&self, since: T) -> Duration {
        if self.confirmed_at >= Some(since) { self.estimate } else { Duration::ZERO }
    }

    /// Records an exchange that included more than the link, such as a request's execution.
    pub fn record_upper_bound(&mut self, duration: Duration) {
        self.estimate = self.estimate.min(duration);
        if let Some((least, _)) = &mut self.candidate {
            *least = duration.min(*least);
        }
    }

    /// Does what [`Self::record_sample`] does for a sender whose own messages may have formed a queue.
    /// The sample can raise a known estimate only while its window `is_minimal`. Returns whether it has.
    pub fn record_loaded_sample(
        &mut self,
        sent_at: T,
        round_trip: Duration,
        is_minimal: bool,
    ) -> bool {
        let previous = self.estimate;
        if is_minimal || previous.is_zero() {
            self.record_sample(sent_at, round_trip);
        } else {
            self.candidate = None;
            self.record_upper_bound(round_trip);
        }
        self.estimate > previous
    }

    /// Records a message that was answered `round_trip` after `sent_at`.
    pub fn record_sample(&mut self, sent_at: T, round_trip: Duration) {
        let now = sent_at + round_trip;
        self.record_upper_bound(round_trip);
        if let Some((least, _)) = self.candidate.take_if(|(_, since)| *since <= sent_at) {
            self.estimate = least;
        }
        self.candidate.get_or_insert((round_trip, now));
        if round_trip > 2 * self.estimate {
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
        let (mut estimator, start) = (RoundTripEstimator::default(), LocalTime(0));
        let mut record_sample = |sent_at_ms, received_at_ms| {
            let [sent_at, now] =
                [sent_at_ms, received_at_ms].map(|ms| start + Duration::from_millis(ms));
            estimator.record_sample(sent_at, now.duration_since(sent_at));
            estimator.get_estimate().as_millis()
        };
        let pauses = [(0, 3000), (1000, 3000), (3000, 3010), (4000, 7000), (7000, 7010)];
        assert!(pauses.into_iter().all(|(sent, received)| record_sample(sent, received) <= 10));
        assert_eq!([record_sample(8000, 9000), record_sample(9000, 10_000)], [10, 1000]);
    }

    #[test]
    fn messages_that_a_pause_has_delayed_do_not_confirm_the_estimate() {
        let (mut estimator, start) = (RoundTripEstimator::default(), LocalTime(0));
        let get_time = |seconds| start + Duration::from_secs(seconds);
        let confirmed = [(0, 1), (1, 2), (3, 8), (7, 8), (8, 9)].map(|(sent_at_s, now_s)| {
            estimator.record_sample(get_time(sent_at_s), Duration::from_secs(now_s - sent_at_s));
            estimator.get_confirmed_estimate(get_time(sent_at_s)).as_secs()
        });
        assert_eq!(confirmed, [0, 1, 0, 0, 1]);
    }
}

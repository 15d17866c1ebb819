//! How many bytes of background work may be in flight on one resource.
//!
//! Disks and links serve in order of arrival, so a request's input waits as long as background work
//! does. The window therefore grows only while background work meets little queueing, as in LEDBAT
//! (RFC 6817). It needs no knowledge of the bandwidth, and it also yields to a busy peer.
//!
//! The queueing delay is what a latency exceeds the round trip of its own source by, since sources are
//! at different distances. Jitter makes only some of a source's responses late, and a queue all of them.

use std::collections::BTreeMap;
use std::time::Duration;

use selex_types::{LocalTime, RoundTripEstimator, Window, update_average};

/// The most that a budget allows.
pub const MAX_WINDOW_BYTES: usize = 32 << 20;
/// Half of the longest supported round trip.
const MAX_TARGET_DELAY: Duration = Duration::from_millis(150);
/// Fewer consecutive late responses of a source do not shrink the window.
const MIN_LATE_COUNT: u32 = 4;

#[derive(Default)]
struct SourceLatency {
    round_trip: RoundTripEstimator,
    /// When the latest timely response arrived, and how many late ones have followed it.
    timely_at: LocalTime,
    late_count: u32,
}

impl SourceLatency {
    /// Returns the latency without queueing. It rises only while the window `is_minimal`, since the
    /// work may otherwise wait for itself.
    fn update_round_trip(
        &mut self,
        started_at: LocalTime,
        latency: Duration,
        is_minimal: bool,
    ) -> Duration {
        if is_minimal || self.round_trip.get_estimate().is_zero() {
            self.round_trip.record_sample(started_at, latency);
        } else {
            self.round_trip.record_upper_bound(latency);
        }
        match self.round_trip.get_estimate() {
            Duration::ZERO => self.round_trip.get_tentative_estimate(),
            estimate => estimate,
        }
    }
}

/// `S` identifies a source of responses.
pub struct Budget<S> {
    min_target_delay: Duration,
    sources: BTreeMap<S, SourceLatency>,
    /// Over the recent responses.
    mean_round_trip: Duration,
    /// In bytes.
    window: Window,
}

impl<S: Ord> Budget<S> {
    /// Returns a budget that keeps the queueing delay near `min_target_delay`, or near half of the
    /// mean round trip if that is more.
    pub fn new(min_target_delay: Duration) -> Self {
        Self {
            min_target_delay,
            sources: BTreeMap::new(),
            mean_round_trip: Duration::ZERO,
            window: Window::new(0, 0),
        }
    }

    pub fn has_capacity(&self, in_flight_bytes: usize) -> bool {
        !self.window.is_full(in_flight_bytes as u64)
    }

    pub fn retain_sources(&mut self, is_kept: impl Fn(&S) -> bool) {
        self.sources.retain(|source, _| is_kept(source));
    }

    /// Records that no source has `byte_count` of the work, which shrinks the window down to `min_bytes`.
    pub fn record_failure(&mut self, byte_count: usize, min_bytes: usize) {
        let limit = self.window.get_limit().saturating_sub(byte_count as u64);
        self.window.shrink_to(limit.max(min_bytes as u64));
    }

    /// Records that `source` has finished `byte_count` of `in_flight_bytes`. One window of work without
    /// any queueing adds half to the window, and one of late work halves it.
    pub fn record_completion(
        &mut self,
        source: S,
        byte_count: usize,
        in_flight_bytes: usize,
        started_at: LocalTime,
        now: LocalTime,
    ) {
        let (source, latency) =
            (self.sources.entry(source).or_default(), now.duration_since(started_at));
        let round_trip = source.update_round_trip(started_at, latency, self.window.is_minimal());
        update_average(&mut self.mean_round_trip, round_trip, 16);
        let target_delay =
            (self.mean_round_trip / 2).clamp(self.min_target_delay, MAX_TARGET_DELAY);
        let (limit, step) = (self.window.get_limit(), byte_count as u64 / 2);
        let Some(headroom) = (round_trip + target_delay).checked_sub(latency) else {
            source.late_count = source.late_count.saturating_add(1);
            if source.late_count >= MIN_LATE_COUNT && source.timely_at <= started_at {
                self.window.shrink_to(limit.saturating_sub(step));
            }
            return;
        };
        (source.timely_at, source.late_count) = (now, 0);
        // An unused window is untested, and its first burst would fill the queues.
        if 2 * in_flight_bytes as u64 >= limit {
            let increment = (step as f64 * headroom.div_duration_f64(target_delay)) as u64;
            self.window.grow_to((limit + increment).min(MAX_WINDOW_BYTES as u64));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;
    use std::collections::BinaryHeap;

    use super::*;

    const OBJECT_BYTES: usize = 10_000;
    const TARGET_DELAY: Duration = Duration::from_millis(10);

    /// A worker that keeps its window full, and asks its sources in turn.
    struct Link {
        budget: Budget<usize>,
        now: LocalTime,
        idle_at: LocalTime,
        request_count: usize,
        /// The arrival, the start and the source of each request in flight.
        requests: BinaryHeap<Reverse<(LocalTime, LocalTime, usize)>>,
    }

    impl Link {
        fn new() -> Self {
            let (budget, now) = (Budget::new(TARGET_DELAY), LocalTime(0));
            Self { budget, now, idle_at: now, request_count: 0, requests: BinaryHeap::new() }
        }

        /// Runs for 13 s. Returns the used share of `bytes_per_second` and the longest queueing delay,
        /// both of the last 3 s.
        fn measure(
            &mut self,
            round_trips_ms: &[u64],
            max_jitter_ms: u64,
            bytes_per_second: f64,
        ) -> (f64, Duration) {
            let [start, end] = [10, 13].map(|seconds| self.now + Duration::from_secs(seconds));
            let transfer_time = Duration::from_secs_f64(OBJECT_BYTES as f64 / bytes_per_second);
            let (mut byte_count, mut max_delay) = (0, Duration::ZERO);
            while self.now < end {
                while self.requests.len() < 2
                    || self.budget.has_capacity(self.requests.len() * OBJECT_BYTES)
                {
                    self.request_count += 1;
                    let source = self.request_count % round_trips_ms.len();
                    let random = (self.request_count as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15);
                    let delay_ms = round_trips_ms[source] + (random >> 32) % (max_jitter_ms + 1);
                    self.idle_at = self.idle_at.max(self.now) + transfer_time;
                    let arrival = self.idle_at + Duration::from_millis(delay_ms);
                    self.requests.push(Reverse((arrival, self.now, source)));
                }
                let in_flight_bytes = self.requests.len() * OBJECT_BYTES;
                let Reverse((now, started_at, source)) = self.requests.pop().unwrap();
                self.budget.record_completion(
                    source,
                    OBJECT_BYTES,
                    in_flight_bytes,
                    started_at,
                    now,
                );
                self.now = now;
                if now >= start {
                    byte_count += OBJECT_BYTES;
                    max_delay = max_delay.max(self.idle_at.duration_since(now));
                }
            }
            (byte_count as f64 / 3.0 / bytes_per_second, max_delay)
        }
    }

    #[test]
    fn delay_stays_near_the_target_when_the_bandwidth_changes() {
        let mut link = Link::new();
        for bytes_per_second in [1e9, 2e7, 3e8] {
            let (share, delay) = link.measure(&[2; 3], 0, bytes_per_second);
            assert!(share > 0.99 && delay < TARGET_DELAY * 5 / 4, "{share}, {delay:?}");
        }
    }

    #[test]
    fn delay_stays_below_the_round_trip_when_the_bandwidth_of_a_long_link_changes() {
        let mut link = Link::new();
        // At the first bandwidth, `MAX_WINDOW_BYTES` limits the share.
        for (bytes_per_second, min_share) in [(1e9, 0.6), (2e7, 0.95), (3e8, 0.95)] {
            let (share, delay) = link.measure(&[50; 3], 0, bytes_per_second);
            assert!(share > min_share && delay.as_millis() < 50, "{share}, {delay:?}");
        }
    }

    #[test]
    fn link_is_filled_from_sources_at_any_distances() {
        for (round_trips_ms, max_delay_ms) in
            [(&[1, 1, 30, 30, 30, 30][..], 20), (&[1, 40, 100, 300], 90), (&[300; 3], 300)]
        {
            let (share, delay) = Link::new().measure(round_trips_ms, 0, 2e7);
            assert!(share > 0.9, "{share} with {round_trips_ms:?}");
            assert!(delay.as_millis() < max_delay_ms, "{delay:?} with {round_trips_ms:?}");
        }
    }

    #[test]
    fn link_is_filled_after_the_round_trips_have_risen() {
        let mut link = Link::new();
        for round_trips_ms in [[1, 1, 1], [1, 100, 100], [100, 100, 200]] {
            let (share, _) = link.measure(&round_trips_ms, 0, 2e7);
            assert!(share > 0.9, "{share} with {round_trips_ms:?}");
        }
    }

    #[test]
    fn link_is_filled_despite_jitter_above_the_target() {
        let (share, _) = Link::new().measure(&[10; 3], 30, 2e7);
        assert!(share > 0.9, "{share}");
    }

    #[test]
    fn unused_window_does_not_grow() {
        let (mut budget, start) = (Budget::new(TARGET_DELAY), LocalTime(0));
        for _ in 0..1000 {
            budget.record_completion((), OBJECT_BYTES, OBJECT_BYTES, start, start + TARGET_DELAY);
        }
        assert!(budget.has_capacity(OBJECT_BYTES) && !budget.has_capacity(3 * OBJECT_BYTES));
    }
}

//! How many bytes of background work may be in flight on one resource.
//!
//! Disks and links serve in order of arrival, so a request's input waits as long as background work
//! does. The window therefore grows only while background work meets little queueing, as in LEDBAT
//! (RFC 6817). It needs no knowledge of the bandwidth, and it also yields to a busy peer.

use std::time::Duration;

use selex_types::Window;

/// A maintainer's acquisitions, and its unwritten bytes, have this limit in place of a budget.
pub const MAX_WINDOW_BYTES: usize = 32 << 20;

pub struct Budget {
    target_delay: Duration,
    /// The latency without queueing: the least so far.
    base_latency: Duration,
    /// In bytes.
    window: Window,
}

impl Budget {
    /// Returns a budget that keeps the queueing delay near `target_delay`.
    pub fn new(target_delay: Duration) -> Self {
        Self { target_delay, base_latency: Duration::MAX, window: Window::new(0, 0) }
    }

    pub fn has_capacity(&self, in_flight_bytes: usize) -> bool {
        !self.window.is_full(in_flight_bytes as u64)
    }

    /// Records that `byte_count` of `in_flight_bytes` took `latency`. One window of timely work adds
    /// a quarter to the window, and one of late work halves it.
    pub fn record_completion(
        &mut self,
        byte_count: usize,
        in_flight_bytes: usize,
        latency: Duration,
    ) {
        self.base_latency = self.base_latency.min(latency);
        let (limit, byte_count) = (self.window.get_limit(), byte_count as u64);
        if latency > self.base_latency + self.target_delay {
            self.window.shrink_to(limit.saturating_sub(byte_count / 2));
        } else if 2 * in_flight_bytes as u64 >= limit {
            // An unused window is untested, and its first burst would fill the queues.
            self.window.grow_to((limit + byte_count / 4).min(MAX_WINDOW_BYTES as u64));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OBJECT_BYTES: usize = 100_000;
    const TARGET_DELAY: Duration = Duration::from_millis(20);

    /// Keeps the window full on a link with a round trip of 50 ms, and returns the queueing delay.
    fn measure_delay(budget: &mut Budget, bytes_per_second: f64) -> Duration {
        let mut delay = Duration::ZERO;
        for _ in 0..10_000 {
            let in_flight_bytes = (budget.window.get_limit() as usize).max(OBJECT_BYTES);
            delay = Duration::from_secs_f64(in_flight_bytes as f64 / bytes_per_second);
            budget.record_completion(
                OBJECT_BYTES,
                in_flight_bytes,
                Duration::from_millis(50) + delay,
            );
        }
        delay
    }

    #[test]
    fn delay_stays_near_the_target_when_the_bandwidth_changes() {
        let mut budget = Budget::new(TARGET_DELAY);
        for bytes_per_second in [1e9, 2e7, 3e8] {
            let delay = measure_delay(&mut budget, bytes_per_second);
            assert!((15..25).contains(&delay.as_millis()), "{delay:?} at {bytes_per_second} B/s");
        }
    }

    #[test]
    fn unused_window_does_not_grow() {
        let mut budget = Budget::new(TARGET_DELAY);
        (0..1000).for_each(|_| budget.record_completion(OBJECT_BYTES, OBJECT_BYTES, TARGET_DELAY));
        assert!(budget.has_capacity(OBJECT_BYTES) && !budget.has_capacity(3 * OBJECT_BYTES));
    }
}

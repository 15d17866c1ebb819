//! A lower bound of the link's bandwidth, from the delay that a burst of frames adds to its round trip.
//!
//! What a distant link delivers per round trip is limited by the window, and says little about its
//! bandwidth. A window that followed only that would need many round trips to open.

use std::time::{Duration, Instant};

/// A frame that is sent later than this after a burst's start begins a new burst.
const MAX_BURST_DURATION: Duration = Duration::from_millis(50);
/// A smaller delay cannot be told from jitter.
const MIN_BURST_DELAY: Duration = Duration::from_millis(10);

/// The bytes that were sent since an instant.
#[derive(Clone, Copy)]
pub(super) struct Burst {
    started_at: Instant,
    byte_count: u64,
}

impl Burst {
    pub fn new(now: Instant) -> Self {
        Self { started_at: now, byte_count: 0 }
    }

    pub fn add_bytes(&mut self, byte_count: u64, now: Instant) {
        if now > self.started_at + MAX_BURST_DURATION {
            *self = Self::new(now);
        }
        self.byte_count += byte_count;
    }
}

/// The least round trip, and the most bytes whose transfer it includes.
pub(super) struct Baseline {
    pub round_trip: Duration,
    pub byte_count: u64,
}

impl Baseline {
    /// Returns the bytes per second that the link has at least, if `burst` is acknowledged at `now`.
    pub fn estimate_bandwidth(&self, burst: Burst, now: Instant) -> f64 {
        let delay = (now - burst.started_at).abs_diff(self.round_trip).max(MIN_BURST_DELAY);
        burst.byte_count.saturating_sub(self.byte_count) as f64 / delay.as_secs_f64()
    }
}

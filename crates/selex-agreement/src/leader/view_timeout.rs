//! The view timeout: the configured one, raised by consecutive timeouts and by a slow network.

use std::time::{Duration, Instant};

use selex_types::Backoff;

use crate::Timeouts;

/// The timeout is at least this multiple of the typical duration of a view.
const VIEW_DURATION_FACTOR: u32 = 6;
/// The backoff halves after this long without a timeout.
const DECAY_INTERVAL: Duration = Duration::from_secs(1);

pub struct ViewTimeout {
    minimum: Duration,
    backoff: Backoff,
    changed_at: Instant,
    /// A term timed out, and no view was finalized since.
    is_failing: bool,
    typical_view_duration: Duration,
}

impl ViewTimeout {
    pub fn new(timeouts: &Timeouts, now: Instant) -> Self {
        Self {
            minimum: timeouts.view,
            backoff: Backoff::new(timeouts.view, timeouts.max_view),
            changed_at: now,
            is_failing: false,
            typical_view_duration: Duration::ZERO,
        }
    }

    pub fn get_timeout(&self) -> Duration {
        self.backoff.get_delay().max(self.get_base_timeout())
    }

    /// Returns the timeout without its backoff.
    pub fn get_base_timeout(&self) -> Duration {
        self.minimum
            .max(self.typical_view_duration * VIEW_DURATION_FACTOR)
            .min(self.backoff.get_maximum())
    }

    /// One timeout is attributed to the leader. A second in a row doubles the timeout.
    pub fn record_timeout(&mut self, now: Instant) {
        if std::mem::replace(&mut self.is_failing, true) {
            self.backoff.record_failure();
        }
        self.changed_at = now;
    }

    pub fn record_finalization(&mut self, now: Instant) {
        self.is_failing = false;
        if now >= self.changed_at + DECAY_INTERVAL {
            self.backoff.halve_delay();
            self.changed_at = now;
        }
    }

    pub fn get_typical_view_duration(&self) -> Duration {
        self.typical_view_duration
    }

    pub fn set_typical_view_duration(&mut self, duration: Duration) {
        self.typical_view_duration = duration;
    }
}

//! A retry budget: a token bucket that successful retries refill.

use std::time::{Duration, Instant};

/// A cluster that answers nothing gets 4,000 repeated messages per second.
const TOKEN_INTERVAL: Duration = Duration::from_micros(250);
const BURST: Duration = Duration::from_millis(250);

pub(super) struct RetryBudget {
    /// When the bucket is full again.
    full_at: Instant,
}

impl RetryBudget {
    pub fn new(now: Instant) -> Self {
        Self { full_at: now }
    }

    /// Returns when [`Self::try_take_token`] succeeds.
    pub fn get_next_token_time(&self) -> Instant {
        self.full_at - BURST
    }

    pub fn try_take_token(&mut self, now: Instant) -> bool {
        let is_available = self.get_next_token_time() <= now;
        if is_available {
            self.full_at = self.full_at.max(now) + TOKEN_INTERVAL;
        }
        is_available
    }

    /// Adds two tokens, so that the rate grows to whatever the cluster can answer.
    pub fn record_success(&mut self, now: Instant) {
        self.full_at = self.full_at.max(now) - 2 * TOKEN_INTERVAL;
    }
}

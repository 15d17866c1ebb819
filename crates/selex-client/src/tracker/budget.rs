//! A retry budget: a token bucket that successful retries refill.

use std::time::{Duration, Instant};

use selex_types::RateLimiter;

/// A cluster that answers nothing gets 4,000 repeated messages per second.
const TOKEN_INTERVAL: Duration = Duration::from_micros(250);
const BURST: Duration = Duration::from_millis(250);

pub(super) struct RetryBudget {
    limiter: RateLimiter<Instant>,
    created_at: Instant,
}

impl RetryBudget {
    pub fn new(now: Instant) -> Self {
        Self { limiter: RateLimiter::new(BURST), created_at: now }
    }

    /// Returns when [`Self::try_take_token`] succeeds.
    pub fn get_next_token_time(&self) -> Instant {
        self.limiter.get_ready_time(self.created_at)
    }

    pub fn try_take_token(&mut self, now: Instant) -> bool {
        self.limiter.try_charge(now, TOKEN_INTERVAL)
    }

    /// Adds two tokens, so that the rate grows to whatever the cluster can answer.
    pub fn record_success(&mut self, now: Instant) {
        self.limiter.refund_cost(now, 2 * TOKEN_INTERVAL);
    }
}

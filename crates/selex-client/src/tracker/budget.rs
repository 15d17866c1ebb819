//! A retry budget: a token bucket that successful retries refill.

use std::time::{Duration, Instant};

use selex_types::RateLimiter;

/// A cluster that answers no repeated message gets 4,000 of them per second.
const TOKEN_INTERVAL: Duration = Duration::from_micros(250);
const BURST: Duration = Duration::from_millis(250);
/// After 1,000 repeats without any answer, the rate is 500 per second until the next answer.
const UNANSWERED_TOKEN_INTERVAL: Duration = Duration::from_millis(2);
const UNANSWERED_BURST: Duration = Duration::from_secs(2);

pub(super) struct RetryBudget {
    limiter: RateLimiter<Instant>,
    unanswered_limiter: RateLimiter<Instant>,
    created_at: Instant,
}

impl RetryBudget {
    pub fn new(now: Instant) -> Self {
        let unanswered_limiter = RateLimiter::new(UNANSWERED_BURST);
        Self { limiter: RateLimiter::new(BURST), unanswered_limiter, created_at: now }
    }

    /// Returns when [`Self::try_take_token`] succeeds.
    pub fn get_next_token_time(&self) -> Instant {
        self.unanswered_limiter.get_ready_time(self.limiter.get_ready_time(self.created_at))
    }

    pub fn try_take_token(&mut self, now: Instant) -> bool {
        self.limiter.has_capacity(now)
            && self.unanswered_limiter.try_charge(now, UNANSWERED_TOKEN_INTERVAL)
            && self.limiter.try_charge(now, TOKEN_INTERVAL)
    }

    /// Records that f + 1 replicas have answered any request.
    pub fn record_answer(&mut self) {
        self.unanswered_limiter = RateLimiter::new(UNANSWERED_BURST);
    }

    /// Adds two tokens, so that the rate grows to whatever the cluster can answer.
    pub fn record_success(&mut self, now: Instant) {
        self.limiter.refund_cost(now, 2 * TOKEN_INTERVAL);
    }
}

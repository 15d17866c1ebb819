//! A retry budget: a token bucket that successful retries refill.

use std::time::{Duration, Instant};

use selex_types::RateLimiter;

/// A cluster that answers no repeated message gets 4,000 of them per second.
const TOKEN_INTERVAL: Duration = Duration::from_micros(250);
/// The tokens of a full bucket.
const BURST_COUNT: u32 = 1000;
/// After a burst without any answer, the rate is this many times lower until the next answer.
const UNANSWERED_SLOWDOWN: u32 = 8;

fn create_limiter(slowdown: u32) -> RateLimiter<Instant> {
    RateLimiter::new(TOKEN_INTERVAL * slowdown * BURST_COUNT)
}

pub(super) struct RetryBudget {
    limiter: RateLimiter<Instant>,
    unanswered_limiter: RateLimiter<Instant>,
    created_at: Instant,
}

impl RetryBudget {
    pub fn new(now: Instant) -> Self {
        let unanswered_limiter = create_limiter(UNANSWERED_SLOWDOWN);
        Self { limiter: create_limiter(1), unanswered_limiter, created_at: now }
    }

    /// Returns when [`Self::try_take_token`] succeeds.
    pub fn get_next_token_time(&self) -> Instant {
        self.unanswered_limiter.get_ready_time(self.limiter.get_ready_time(self.created_at))
    }

    pub fn try_take_token(&mut self, now: Instant) -> bool {
        self.limiter.has_capacity(now)
            && self.unanswered_limiter.try_charge(now, TOKEN_INTERVAL * UNANSWERED_SLOWDOWN)
            && self.limiter.try_charge(now, TOKEN_INTERVAL)
    }

    /// Records that f + 1 replicas have answered any request.
    pub fn record_answer(&mut self) {
        self.unanswered_limiter = create_limiter(UNANSWERED_SLOWDOWN);
    }

    /// Adds two tokens, so that the rate grows to whatever the cluster can answer.
    pub fn record_success(&mut self, now: Instant) {
        self.limiter.refund_cost(now, 2 * TOKEN_INTERVAL);
    }
}

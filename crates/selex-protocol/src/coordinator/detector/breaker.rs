//! A circuit breaker for one peer's worker.

use std::time::Duration;

use selex_types::timing::GRACE_PERIOD;
use selex_types::{Backoff, LocalTime};

/// The first period outlasts the timeouts of the requests that the worker had before it.
const OPEN_PERIOD: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(8));

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum BreakerState {
    Closed,
    /// The worker gets requests again, but nothing relies on it until one of them is on time.
    HalfOpen,
    Open,
}

pub(super) struct Breaker {
    open_until: LocalTime,
    has_succeeded: bool,
    open_period: Backoff,
}

impl Default for Breaker {
    fn default() -> Self {
        Self { open_until: LocalTime(0), has_succeeded: true, open_period: OPEN_PERIOD }
    }
}

impl Breaker {
    /// It closes [`GRACE_PERIOD`] after its open period even without a success.
    pub fn get_state(&self, now: LocalTime) -> BreakerState {
        if now < self.open_until {
            BreakerState::Open
        } else if self.has_succeeded || now >= self.open_until + GRACE_PERIOD {
            BreakerState::Closed
        } else {
            BreakerState::HalfOpen
        }
    }

    /// The open period doubles if the previous one ended less than [`GRACE_PERIOD`] ago.
    pub fn open(&mut self, now: LocalTime) {
        if now >= self.open_until + GRACE_PERIOD {
            self.open_period.reset();
        }
        if now >= self.open_until {
            self.open_until = now + self.open_period.record_failure();
            self.has_succeeded = false;
        }
    }

    pub fn record_success(&mut self, now: LocalTime) {
        self.has_succeeded |= now >= self.open_until;
    }
}

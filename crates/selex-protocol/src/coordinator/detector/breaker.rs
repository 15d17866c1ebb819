//! A circuit breaker for one peer's worker.

use std::time::Duration;

use selex_types::{Backoff, LocalTime};

/// The first period outlasts the timeouts of the requests that the worker had before it.
const OPEN_PERIOD: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(8));
/// A breaker closes this long after its open period even without a success. One that opens again
/// within this time stays open for twice as long.
/// A worker without requests also stops counting as late after it.
pub(super) const TRIAL_PERIOD: Duration = Duration::from_secs(2);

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
    pub fn get_state(&self, now: LocalTime) -> BreakerState {
        if now < self.open_until {
            BreakerState::Open
        } else if self.has_succeeded || now >= self.open_until + TRIAL_PERIOD {
            BreakerState::Closed
        } else {
            BreakerState::HalfOpen
        }
    }

    pub fn open(&mut self, now: LocalTime) {
        if now >= self.open_until + TRIAL_PERIOD {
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

//! The exponential backoff of all components.

use std::time::Duration;

/// A delay that doubles with each failure, up to a maximum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backoff {
    first: Duration,
    maximum: Duration,
    delay: Duration,
}

impl Backoff {
    /// Creates a backoff whose delay is `first`.
    pub const fn new(first: Duration, maximum: Duration) -> Self {
        Self { first, maximum, delay: first }
    }

    /// Returns the delay that follows the next failure.
    pub fn get_delay(&self) -> Duration {
        self.delay
    }

    /// Returns the longest delay.
    pub fn get_maximum(&self) -> Duration {
        self.maximum
    }

    /// Returns the delay after this failure, and doubles the next one.
    pub fn record_failure(&mut self) -> Duration {
        let doubled = self.delay.saturating_mul(2).min(self.maximum);
        std::mem::replace(&mut self.delay, doubled)
    }

    /// Halves the delay, down to the first one.
    pub fn halve_delay(&mut self) {
        self.delay = (self.delay / 2).max(self.first);
    }

    /// Returns to the first delay.
    pub fn reset(&mut self) {
        self.delay = self.first;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_doubles_up_to_its_maximum_until_it_is_reset() {
        let mut backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(7));
        assert_eq!([(); 4].map(|()| backoff.record_failure().as_secs()), [2, 4, 7, 7]);
        backoff.halve_delay();
        assert_eq!(backoff.get_delay().as_millis(), 3500);
        backoff.reset();
        assert_eq!(backoff.get_delay().as_secs(), 2);
    }
}

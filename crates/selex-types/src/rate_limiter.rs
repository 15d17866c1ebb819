//! The rate limiter of all components.

use std::ops::{Add, Sub};
use std::time::Duration;

use crate::LocalTime;

/// What one sender may cause per second: that many messages, or items within them, or bytes, or a mix.
/// A rate of 0 is not limited, and none may exceed 10^9.
#[derive(Clone, Copy, Debug)]
pub struct RateLimit {
    pub messages_per_s: u64,
    pub items_per_s: u64,
    pub bytes_per_s: u64,
    /// The sender may be this far ahead of the rates.
    pub burst_ms: u64,
}

impl RateLimit {
    /// Returns the time that these amounts take at the permitted rates.
    pub const fn compute_cost(
        &self,
        message_count: usize,
        item_count: usize,
        byte_count: usize,
    ) -> Duration {
        const fn compute_duration(count: usize, rate: u64) -> Duration {
            match 1_000_000_000u64.checked_div(rate) {
                Some(unit_ns) => Duration::from_nanos(unit_ns.saturating_mul(count as u64)),
                None => Duration::ZERO,
            }
        }
        compute_duration(message_count, self.messages_per_s)
            .saturating_add(compute_duration(item_count, self.items_per_s))
            .saturating_add(compute_duration(byte_count, self.bytes_per_s))
    }

    pub const fn create_limiter<T>(&self) -> RateLimiter<T> {
        RateLimiter { burst: Duration::from_millis(self.burst_ms), paid_until: None }
    }
}

/// A token bucket, kept as the time until which earlier costs are being paid off.
///
/// The caller states each cost as the time that it takes at the permitted rate: at 1,000 messages
/// per second, a message costs 1 ms. `T` is any monotonic time.
#[derive(Clone, Copy, Debug)]
pub struct RateLimiter<T = LocalTime> {
    burst: Duration,
    paid_until: Option<T>,
}

impl<T: Copy + Ord + Add<Duration, Output = T> + Sub<Duration, Output = T>> RateLimiter<T> {
    /// Creates a limiter that admits work while at most `burst` of cost is outstanding.
    pub const fn new(burst: Duration) -> Self {
        Self { burst, paid_until: None }
    }

    /// Charges `cost` and returns true, unless the limit is reached. A cost above the burst is
    /// admitted too, and delays later work.
    pub fn try_charge(&mut self, now: T, cost: Duration) -> bool {
        let is_admitted = self.has_capacity(now);
        if is_admitted {
            self.charge_cost(now, cost);
        }
        is_admitted
    }

    /// Returns whether [`Self::try_charge`] would succeed.
    pub fn has_capacity(&self, now: T) -> bool {
        self.paid_until.is_none_or(|paid_until| paid_until <= now + self.burst)
    }

    /// Returns the first time from `now` on at which [`Self::try_charge`] succeeds.
    pub fn get_ready_time(&self, now: T) -> T {
        self.paid_until.map_or(now, |time| time.max(now + self.burst) - self.burst)
    }

    /// Takes back `cost` of what is outstanding at `now`.
    pub fn refund_cost(&mut self, now: T, cost: Duration) {
        self.paid_until = self.paid_until.map(|time| time.max(now + cost) - cost);
    }

    /// Charges `cost` regardless of the limit, for work whose size is known only afterwards.
    pub fn charge_cost(&mut self, now: T, cost: Duration) {
        self.paid_until = Some(self.paid_until.map_or(now, |time| time.max(now)) + cost);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cost_is_the_sum_of_the_times_at_each_limited_rate() {
        let limit =
            RateLimit { messages_per_s: 100, items_per_s: 0, bytes_per_s: 1000, burst_ms: 0 };
        assert_eq!(limit.compute_cost(2, 7, 5), Duration::from_millis(25));
    }

    #[test]
    fn limiter_admits_its_burst_and_then_its_rate() {
        let cost = Duration::from_millis(1);
        let mut limiter = RateLimiter::new(cost * 9);
        let mut count_admitted = |time_ms| {
            let now = LocalTime(0) + cost * time_ms;
            (0..100).filter(|_| limiter.try_charge(now, cost)).count()
        };
        assert_eq!([0, 0, 3, 1000].map(&mut count_admitted), [10, 0, 3, 10]);
        let ready_at = limiter.get_ready_time(LocalTime(0));
        assert!(limiter.has_capacity(ready_at) && !limiter.has_capacity(ready_at - cost / 1000));
    }
}

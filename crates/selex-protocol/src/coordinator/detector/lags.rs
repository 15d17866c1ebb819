//! Derives the hedge delay from one replica's recent lags (journal/useful-hedges.md).
//!
//! A hedge takes at most about one hedge delay. So it finishes first only if the late receipt lags by
//! twice that delay. After a stall most late receipts do. Queues and jitter give a tail that falls
//! quickly, so the delay then lies beyond that tail.

use std::time::Duration;

use selex_types::timing::REFRESH_INTERVAL;
use selex_types::{DurationHistogram, LocalTime};

/// At most one receipt in this many is late. Hedging those takes half of the default budget.
const RECEIPTS_PER_LATE_RECEIPT: u64 = 50;
/// This many receipts may be late however few there are.
const MIN_LATE_COUNT: u64 = 4;

/// The lags of one to two [`REFRESH_INTERVAL`]s.
#[derive(Default)]
pub(super) struct RecentLags {
    current: DurationHistogram,
    previous: DurationHistogram,
    period_ends_at: LocalTime,
}

impl RecentLags {
    pub fn record_lag(&mut self, lag: Duration) {
        self.current.record_duration(lag);
    }

    pub fn expire_lags(&mut self, now: LocalTime) {
        if now >= self.period_ends_at {
            self.period_ends_at = now + REFRESH_INTERVAL;
            self.previous = std::mem::take(&mut self.current);
        }
    }

    /// Returns the shortest delay within `limits` that few lags exceed, and at least half of those twice.
    pub fn compute_hedge_delay(&self, [min_delay, max_delay]: [Duration; 2]) -> Duration {
        let mut lags = self.previous;
        lags.add_growth(&self.current, &DurationHistogram::default());
        let max_late_count = (lags.get_count() / RECEIPTS_PER_LATE_RECEIPT).max(MIN_LATE_COUNT);
        let is_useful = |&delay: &Duration| {
            let late_count = lags.count_above(delay);
            late_count <= max_late_count && 2 * lags.count_above(2 * delay) >= late_count
        };
        let bounds = lags.iter_buckets().filter_map(|(bound, _)| bound);
        let mut delays = [min_delay].into_iter().chain(bounds.filter(|&bound| bound > min_delay));
        delays.find(is_useful).map_or(max_delay, |delay| delay.min(max_delay))
    }
}

//! Derives the hedge delay from one replica's recent lags.
//!
//! A busy replica hedges only stalls (journal/useful-hedges.md). Its hedge takes up to about one hedge
//! delay, so it finishes first only if the late receipt lags by twice that delay. After a stall most
//! late receipts do. Queues and jitter give a tail that falls quickly, and the delay lies beyond it.
//!
//! A replica with idle threads hedges that tail too (journal/hedging-with-idle-capacity.md).

use std::time::Duration;

use selex_types::timing::REFRESH_INTERVAL;
use selex_types::{DurationHistogram, LocalTime};

use crate::coordinator::tracker::IdleCapacity;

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

    fn merge_periods(&self) -> DurationHistogram {
        let mut lags = self.previous;
        lags.add_growth(&self.current, &DurationHistogram::default());
        lags
    }

    /// Returns the median lag plus the time of a hedge, so that a receipt is hedged once it has cost
    /// as much time as a hedge would. It is longer if more lags exceed it than `idle` can hedge.
    pub fn compute_tail_delay(&self, idle: IdleCapacity) -> Duration {
        let lags = self.merge_periods();
        let budget_delay = lags.estimate_quantile(1.0 - idle.hedge_percent as f64 / 100.0);
        budget_delay.max(lags.estimate_quantile(0.5) + idle.task_time)
    }

    /// Returns the shortest delay within `limits` that few lags exceed, and at least half of those twice.
    pub fn compute_stall_delay(&self, [min_delay, max_delay]: [Duration; 2]) -> Duration {
        let lags = self.merge_periods();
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

//! How late one replica's receipts are, worker by worker.
//!
//! A receipt's lag is its delay after the first receipt for the same request. Overload delays all
//! executors alike, so it does not make any of them look late (journal/hedging.md).

use std::time::Duration;

use selex_types::{LocalTime, Sequence, WorkerId};

use super::breaker::TRIAL_PERIOD;
use super::breaker::{Breaker, BreakerState};
use crate::HashMap;

/// The share of a correct replica's receipts that lag more than the estimate.
const LATE_SHARE: f32 = 0.04;
/// How much one such receipt raises the estimate.
const ESTIMATE_STEP: f32 = 0.05;
/// How much an overdue receipt raises it, which lags at least four times as long.
const OVERDUE_ESTIMATE_STEP: f32 = 0.25;
/// An estimate that no lag comes near is left over from an outage, and halves this often.
const ESTIMATE_HALF_LIFE: Duration = Duration::from_millis(500);
/// The weight of one request in a worker's share of overdue receipts.
const OVERDUE_WEIGHT: f32 = 1.0 / 32.0;
/// Above this share a breaker opens. Five overdue receipts in a row reach it.
const MAX_OVERDUE_SHARE: f32 = 1.0 / 8.0;
/// A breaker also opens when every receipt has been late for this long, though none was overdue.
const MAX_LATE_PERIOD: Duration = Duration::from_millis(500);

/// What can be expected of a worker, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum WorkerHealth {
    Timely,
    /// It went silent while a receipt was late, and has not been on time since.
    Stalled,
    /// Its breaker is half-open.
    Recovering,
    /// Its breaker is open.
    Failing,
}

/// Consecutive requests whose receipts were all late.
struct LatePeriod {
    started_at: LocalTime,
    extended_at: LocalTime,
    newest: Sequence,
    is_stall: bool,
}

#[derive(Default)]
struct WorkerRecord {
    last_receipt_at: LocalTime,
    newest_timely: Sequence,
    late_period: Option<LatePeriod>,
    overdue_share: f32,
    breaker: Breaker,
}

impl WorkerRecord {
    fn get_health(&self, now: LocalTime) -> WorkerHealth {
        match self.breaker.get_state(now) {
            BreakerState::Open => WorkerHealth::Failing,
            BreakerState::HalfOpen => WorkerHealth::Recovering,
            _ if self.late_period.as_ref().is_some_and(|period| period.is_stall) => {
                WorkerHealth::Stalled
            }
            BreakerState::Closed => WorkerHealth::Timely,
        }
    }
}

/// The lateness of one replica. A request counts for the worker that owns its primary bucket.
#[derive(Default)]
pub(super) struct Lateness {
    /// An upper quantile of the lag, by stochastic approximation.
    lag_estimate: Duration,
    /// When a lag last came near the estimate, or the estimate was last halved.
    confirmed_at: LocalTime,
    workers: HashMap<WorkerId, WorkerRecord>,
}

impl Lateness {
    pub fn get_lag_estimate(&self) -> Duration {
        self.lag_estimate
    }

    pub fn get_health(&self, worker: WorkerId, now: LocalTime) -> WorkerHealth {
        self.workers.get(&worker).map_or(WorkerHealth::Timely, |record| record.get_health(now))
    }

    /// Forgets the workers that `is_announced` rejects, and old lateness. Keeps the estimate within
    /// `limits`.
    pub fn expire_records(
        &mut self,
        now: LocalTime,
        limits: [Duration; 2],
        is_announced: impl Fn(WorkerId) -> bool,
    ) {
        if now > self.confirmed_at + ESTIMATE_HALF_LIFE {
            (self.lag_estimate, self.confirmed_at) = (self.lag_estimate / 2, now);
        }
        self.lag_estimate = self.lag_estimate.clamp(limits[0], limits[1]);
        self.workers.retain(|&worker, record| {
            record.late_period.take_if(|period| now > period.extended_at + TRIAL_PERIOD);
            is_announced(worker)
        });
    }

    /// Records a receipt that is not overdue. It is on time if `lag` is at most `hedge_delay`.
    pub fn record_receipt(
        &mut self,
        worker: WorkerId,
        sequence: Sequence,
        lag: Duration,
        hedge_delay: Duration,
        now: LocalTime,
    ) {
        let record = self.workers.entry(worker).or_default();
        // Stalls can be as frequent as `LATE_SHARE`, and would raise the estimate to their own length.
        if record.get_health(now) != WorkerHealth::Stalled {
            if lag > self.lag_estimate / 2 {
                self.confirmed_at = now;
            }
            let is_above = lag > self.lag_estimate;
            let step = if is_above { 1.0 - LATE_SHARE } else { -LATE_SHARE };
            self.lag_estimate = scale_estimate(self.lag_estimate, ESTIMATE_STEP * step);
        }
        record.last_receipt_at = now;
        record.overdue_share *= 1.0 - OVERDUE_WEIGHT;
        if lag <= hedge_delay {
            record.newest_timely = record.newest_timely.max(sequence);
            record.late_period.take_if(|period| period.newest < sequence);
            record.breaker.record_success(now);
        }
    }

    /// Records that a receipt has been missing for `hedge_delay`.
    pub fn record_late(
        &mut self,
        worker: WorkerId,
        sequence: Sequence,
        hedge_delay: Duration,
        now: LocalTime,
    ) {
        let record = self.workers.entry(worker).or_default();
        if sequence < record.newest_timely {
            return;
        }
        let first =
            LatePeriod { started_at: now, extended_at: now, newest: sequence, is_stall: false };
        let period = record.late_period.get_or_insert(first);
        period.extended_at = now;
        period.newest = period.newest.max(sequence);
        // A worker that is only busy keeps delivering.
        period.is_stall |= now >= record.last_receipt_at + hedge_delay;
        if now > period.started_at + MAX_LATE_PERIOD.max(8 * hedge_delay) {
            record.breaker.open(now);
        }
    }

    /// Records that a receipt has been missing for a whole timeout.
    pub fn record_overdue(&mut self, worker: WorkerId, now: LocalTime) {
        self.lag_estimate = scale_estimate(self.lag_estimate, OVERDUE_ESTIMATE_STEP);
        self.confirmed_at = now;
        let record = self.workers.entry(worker).or_default();
        record.overdue_share += OVERDUE_WEIGHT * (1.0 - record.overdue_share);
        if record.overdue_share > MAX_OVERDUE_SHARE {
            record.breaker.open(now);
        }
    }
}

/// Saturates, since any number of observations can come before the estimate is next limited.
fn scale_estimate(estimate: Duration, step: f32) -> Duration {
    Duration::from_nanos((estimate.as_nanos() as u64 as f32 * (1.0 + step)) as u64)
}

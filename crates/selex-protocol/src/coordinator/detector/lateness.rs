//! How late one replica's receipts are, worker by worker.
//!
//! A receipt's lag is its delay after the first receipt for the same request. Overload delays all
//! executors alike, so it does not make any of them look late (journal/hedging.md).

use std::time::Duration;

use selex_types::timing::GRACE_PERIOD;
use selex_types::{LocalTime, Sequence, WorkerId};

use super::breaker::{Breaker, BreakerState};
use super::lags::RecentLags;
use crate::HashMap;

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
    pub lags: RecentLags,
    workers: HashMap<WorkerId, WorkerRecord>,
}

impl Lateness {
    pub fn get_health(&self, worker: WorkerId, now: LocalTime) -> WorkerHealth {
        self.workers.get(&worker).map_or(WorkerHealth::Timely, |record| record.get_health(now))
    }

    /// Forgets the workers that `is_announced` rejects, and old lateness.
    pub fn expire_records(&mut self, now: LocalTime, is_announced: impl Fn(WorkerId) -> bool) {
        self.lags.expire_lags(now);
        self.workers.retain(|&worker, record| {
            record.late_period.take_if(|period| now > period.extended_at + GRACE_PERIOD);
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
        self.lags.record_lag(lag);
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

    /// Records that a receipt has been missing for a whole `timeout`.
    pub fn record_overdue(&mut self, worker: WorkerId, timeout: Duration, now: LocalTime) {
        self.lags.record_lag(timeout);
        let record = self.workers.entry(worker).or_default();
        record.overdue_share += OVERDUE_WEIGHT * (1.0 - record.overdue_share);
        if record.overdue_share > MAX_OVERDUE_SHARE {
            record.breaker.open(now);
        }
    }
}

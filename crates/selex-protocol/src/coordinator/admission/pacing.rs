//! Adapts the block interval and the window to the load.

use std::time::Duration;

use selex_types::LocalTime;

use super::Admission;
use super::window::{MAX_ORDERING_DELAY, Sample};
use crate::coordinator::AgreementCommand;
use crate::coordinator::ordering::{Context, Outbox};

const BLOCK_INTERVAL: Duration = Duration::from_millis(5);
/// Each block takes CPU time from an embedded worker, so blocks are then spaced more widely as executors
/// get busier: pairs of utilization in percent and block interval (journal/block-pacing.md).
const BLOCK_INTERVALS: [(u64, Duration); 3] =
    [(0, BLOCK_INTERVAL), (40, Duration::from_millis(8)), (58, LOADED_BLOCK_INTERVAL)];
/// The least interval between blocks while the executors are near their capacity.
pub const LOADED_BLOCK_INTERVAL: Duration = Duration::from_millis(11);
/// A longer interval costs no latency while the executors' queues outlast it. So the next block follows
/// when only this much uncertified work remains, which covers the transit of tasks and receipts.
const QUEUE_RESERVE: Duration = Duration::from_millis(24);
/// The interval between blocks while embedded workers are saturated. Otherwise the limit is half of it,
/// since a backlog of a few long requests leaves executors idle.
pub const MAX_BLOCK_INTERVAL: Duration = Duration::from_millis(80);
const PACING_PERIOD: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Pacing {
    pub block_interval: Duration,
    /// The lower limit of `block_interval`, which follows the utilization.
    pub min_block_interval: Duration,
    /// See [`Sample::is_saturated`].
    pub is_saturated: bool,
    pub last_ordered_at: LocalTime,
    /// The mean cost of the previous period's requests.
    mean_cost: Duration,
    pub period: Period,
}

/// The measurements of the current period.
#[derive(Default)]
pub(super) struct Period {
    start: LocalTime,
    /// Sums over the ordered requests.
    pub request_count: u64,
    pub cost_us: u64,
    /// Requests with a low priority only use spare capacity, so they must not space the blocks.
    pub normal_cost_us: u64,
    pub time_ns: u64,
    /// The least time for the pooled normal requests.
    min_pooled_ns: u64,
    /// The counters at `start`.
    certified_count: u64,
    certification_wait_us: u64,
}

/// Returns the part of the ordering delay that the window does not cover, as on slow logs or links.
pub(super) fn compute_excess_delay(context: &Context) -> Duration {
    context.ordering_delay.saturating_sub(MAX_ORDERING_DELAY)
}

impl Admission {
    /// Returns the longest window that the callers' timeouts allow. However short those are, it leaves
    /// each thread a running request and a waiting one.
    pub(super) fn get_max_window(&self) -> Duration {
        let Pacing { mean_cost, min_block_interval, .. } = self.pacing;
        let min_window = self.window.get_nominal_length(2 * mean_cost, min_block_interval);
        self.pool.queue.timeouts.get_max_window().max(min_window)
    }

    /// Ends the period if it is due.
    pub(super) fn update_pacing(&mut self, context: &Context, outbox: &mut Outbox) {
        self.pool.queue.timeouts.handle_tick(context.now);
        let period = &mut self.pacing.period;
        // On slow logs or links, blocks become final in bursts, and a period must span several.
        let excess_delay = compute_excess_delay(context);
        let length = PACING_PERIOD + excess_delay;
        // A stall says nothing about the capacity, nor do requests that arrived too late for a block.
        let is_stalled = context.now > self.pacing.last_ordered_at + length;
        let pooled_ns = if is_stalled {
            0
        } else {
            self.pool.get_timely_normal_time_ns() + self.arrivals.get_load().time_ns
        };
        period.min_pooled_ns = period.min_pooled_ns.min(pooled_ns);
        let elapsed = context.now.duration_since(period.start);
        if elapsed < length {
            return;
        }
        let next = Period {
            start: context.now,
            min_pooled_ns: u64::MAX,
            certified_count: context.conditions.certified_count,
            certification_wait_us: context.conditions.certification_wait_us,
            ..Period::default()
        };
        let wait_us = (next.certification_wait_us - period.certification_wait_us)
            .checked_div(next.certified_count - period.certified_count);
        let period = std::mem::replace(period, next);
        // A period in which all executions are stuck says nothing about the delay.
        if let Some(wait_us) = wait_us.or((self.backlog.get_ordered_cost_us() == 0).then_some(0)) {
            let mean_cost_us = period.cost_us / period.request_count.max(1);
            self.pacing.mean_cost = Duration::from_micros(mean_cost_us);
            let throughput = period.time_ns as f64 / elapsed.as_nanos() as f64;
            // Requests stay pooled until they are final. Little's law gives how long they wait.
            let max_wait =
                context.config.tuning.window + self.window.get_ordering_delay() + excess_delay;
            // A stall that began early in the period leaves a low throughput, and is not yet detected.
            let is_mostly_stalled = context.now > self.pacing.last_ordered_at + length * 3 / 4;
            self.pacing.is_saturated = !is_mostly_stalled
                && Duration::from_nanos(period.min_pooled_ns) > max_wait.mul_f64(throughput);
            let sample = Sample {
                throughput,
                is_saturated: self.pacing.is_saturated,
                // Receipts cross the same links as votes, and executors with slow logs apply a block
                // at different times. A smaller window would shorten neither wait.
                delay: Duration::from_micros(wait_us.saturating_sub(2 * mean_cost_us))
                    .saturating_sub(excess_delay),
                has_pooled_requests: self.count_pooled_requests() > 0,
            };
            let length = self.get_nominal_window(context).min(self.get_max_window());
            self.window.record_sample(sample, length);
        }
        let capacity_us = self.costs.compute_capacity_us(elapsed).max(1);
        let utilization_percent = 100 * period.normal_cost_us / capacity_us;
        let step = BLOCK_INTERVALS.iter().rfind(|(percent, _)| utilization_percent >= *percent);
        self.pacing.min_block_interval = match step {
            Some(&(_, interval)) if context.config.tuning.shares_cores_with_worker => interval,
            _ => BLOCK_INTERVAL,
        };
        if period.request_count == 0 {
            self.update_block_interval(context, outbox);
        }
    }

    /// Sets the time from the latest proposal, which the backlog must include, to the next one.
    pub fn update_block_interval(&mut self, context: &Context, outbox: &mut Outbox) {
        let queue_time = match context.config.tuning.shares_cores_with_worker {
            true => Duration::from_nanos(self.backlog.get_normal_time_ns())
                .saturating_sub(QUEUE_RESERVE),
            false => Duration::ZERO,
        };
        let max_interval = MAX_BLOCK_INTERVAL / if self.pacing.is_saturated { 1 } else { 2 };
        let interval = queue_time.clamp(self.pacing.min_block_interval, max_interval);
        if std::mem::replace(&mut self.pacing.block_interval, interval) != interval {
            outbox.send_to_agreement(AgreementCommand::SetBlockInterval(interval));
        }
    }
}

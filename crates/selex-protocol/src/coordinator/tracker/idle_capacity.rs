//! Measures how many hedges this replica's idle threads can execute (journal/hedging-with-idle-capacity.md).

use std::time::Duration;

use selex_types::ExecutionUsage;

use crate::coordinator::Context;

/// Hedges fill the threads up to this share. Fetches, writes and bursts need the rest.
const MAX_UTILIZATION: f64 = 0.75;
/// For a core, and for the inputs. Stalls alone cause 5 to 15 ms, and saturation over 50 ms.
const MAX_MEAN_WAIT: Duration = Duration::from_millis(20);
/// In percent of the assigned work. It bounds the messages that lateness adds to a coordinator.
const MAX_HEDGE_PERCENT: u64 = 25;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct IdleCapacity {
    /// The budget for hedges, in percent of the assigned work. It exceeds [`crate::Tuning::hedge_percent`].
    pub hedge_percent: u64,
    /// The mean time from a task's dispatch to its outcome, which a hedge takes too.
    pub task_time: Duration,
}

/// Exponentially decaying sums over the finished tasks.
#[derive(Default)]
pub(super) struct RecentTasks {
    count: f64,
    task_time_us: f64,
    queue_wait_us: f64,
    input_wait_us: f64,
    /// Without that of hedges.
    cpu_us: f64,
}

impl RecentTasks {
    pub fn record_task(&mut self, task_time: Duration, usage: ExecutionUsage, is_hedge: bool) {
        self.count += 1.0;
        self.task_time_us += task_time.as_micros() as f64;
        self.queue_wait_us += f64::from(usage.queue_wait_us);
        self.input_wait_us += f64::from(usage.input_wait_us);
        self.cpu_us += if is_hedge { 0.0 } else { f64::from(usage.cpu_us) };
    }

    pub fn decay_sums(&mut self, factor: f64) {
        let Self { count, task_time_us, queue_wait_us, input_wait_us, cpu_us } = self;
        [count, task_time_us, queue_wait_us, input_wait_us, cpu_us]
            .into_iter()
            .for_each(|sum| *sum *= factor);
    }

    /// Returns `None` if the workers are busy. The sums decay with the time constant `period_us`.
    pub fn compute_idle_capacity(&self, context: &Context, period_us: f64) -> Option<IdleCapacity> {
        let tuning = &context.config.tuning;
        if tuning.hedge_percent == 0 || self.count < 1.0 {
            return None;
        }
        let compute_mean = |sum_us: f64| Duration::from_micros((sum_us / self.count) as u64);
        let max_cpu_us = MAX_UTILIZATION * context.workers.count_threads() as f64 * period_us;
        let hedge_percent =
            MAX_HEDGE_PERCENT.min((100.0 * (max_cpu_us / self.cpu_us - 1.0)) as u64);
        // The CPU time omits other programs on the cores, and saturated disks or links. The waits show those.
        (hedge_percent > tuning.hedge_percent
            && compute_mean(self.queue_wait_us.max(self.input_wait_us)) <= MAX_MEAN_WAIT)
            .then(|| IdleCapacity { hedge_percent, task_time: compute_mean(self.task_time_us) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::testing::{MILLISECOND, create_context};

    #[test]
    fn hedge_percent_falls_with_utilization_and_requires_short_waits() {
        // The worker has two threads, so 1,000 tasks of 1 ms per second use half of their time.
        let context = create_context(1);
        for (task_count, [queue_wait_us, input_wait_us], expected_percent) in [
            (0, [0, 0], None),
            (100, [15_000, 15_000], Some(25)),
            (1300, [0, 0], Some(15)),
            (1500, [0, 0], None),
            (100, [21_000, 0], None),
            (100, [0, 21_000], None),
        ] {
            let mut tasks = RecentTasks::default();
            let usage = ExecutionUsage {
                cpu_us: 1000,
                queue_wait_us,
                input_wait_us,
                ..ExecutionUsage::default()
            };
            for is_hedge in [false, true] {
                (0..task_count).for_each(|_| tasks.record_task(20 * MILLISECOND, usage, is_hedge));
            }
            let expected = expected_percent
                .map(|hedge_percent| IdleCapacity { hedge_percent, task_time: 20 * MILLISECOND });
            assert_eq!(tasks.compute_idle_capacity(&context, 1e6), expected, "{task_count} tasks");
        }
    }
}

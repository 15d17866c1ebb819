//! The admission window: how much work may be proposed or ordered, and not yet certified.
//!
//! Work is measured as the cluster's time for it (see `cost`), so a full window delays a request by
//! about the window's length. If the measured delay is far longer, a resource that no cost covers is
//! the bottleneck, such as a disk. The window then shrinks to the work that the cluster completes in
//! the target delay. Excess requests thus wait in the pool, where they are served fairly and can be
//! refused, and not in the executors' queues, where they would look like faults.
//!
//! If the cluster is faster than its costs say, the window grows with it, so no cost limits the rate.

use std::time::Duration;

use selex_types::update_average;

pub(super) const MAX_ORDERING_DELAY: Duration = Duration::from_millis(200);
/// A request passes through about this many ordering delays between its proposal and the arrival of
/// its receipts.
const ORDERING_DELAY_COUNT: u32 = 3;
/// The target delay, as a multiple of the nominal window. The slack keeps the window open while a
/// fault adds delay without queues.
const TARGET_DELAY_FACTOR: u32 = 2;
const MIN_SCALE: f64 = 1.0 / 16.0;
const MIN_SCALE_GROWTH: f64 = 1.25;
/// The window follows the recent peak of throughput, so one slow period does not shrink it.
const THROUGHPUT_DECAY_PER_PERIOD: f64 = 0.9;

/// What one period has measured.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    /// The cluster's time for the ordered requests, per unit of time.
    pub throughput: f64,
    /// Requests waited in the pool throughout the period.
    pub is_saturated: bool,
    /// The mean time from final to certified, less twice the mean cost and the excess ordering delay.
    pub delay: Duration,
    pub has_pooled_requests: bool,
}

pub(super) struct Window {
    /// A moving average of the time from a block's proposal until it is final.
    ordering_delay: Duration,
    /// The share of the nominal window that is open.
    scale: f64,
    peak_throughput: f64,
    /// The throughput that the cluster is expected to reach. It is 1 if the costs are right.
    speed: f64,
}

impl Default for Window {
    fn default() -> Self {
        Self { ordering_delay: Duration::ZERO, scale: 1.0, peak_throughput: 0.0, speed: 1.0 }
    }
}

impl Window {
    pub fn record_ordering_delay(&mut self, delay: Duration) {
        update_average(&mut self.ordering_delay, delay.min(MAX_ORDERING_DELAY), 16);
    }

    /// Returns the unscaled window that leaves the executors `queue` of work.
    pub fn get_nominal_length(&self, queue: Duration, block_interval: Duration) -> Duration {
        queue + block_interval + ORDERING_DELAY_COUNT * self.ordering_delay
    }

    pub fn get_ordering_delay(&self) -> Duration {
        self.ordering_delay
    }

    pub fn get_scale(&self) -> f64 {
        self.scale
    }

    pub fn get_speed(&self) -> f64 {
        self.speed
    }

    pub fn record_sample(&mut self, sample: Sample, nominal_length: Duration) {
        self.peak_throughput =
            sample.throughput.max(self.peak_throughput * THROUGHPUT_DECAY_PER_PERIOD);
        // It changes in steps, since one slow period may be the onset of a fault.
        let expected_speed = if sample.is_saturated { self.speed / 2.0 } else { self.speed * 2.0 };
        self.speed = expected_speed.clamp(MIN_SCALE, 1.0).max(self.peak_throughput);
        if sample.delay <= TARGET_DELAY_FACTOR * nominal_length {
            // The delay grows at most in proportion to the window.
            let headroom = nominal_length.div_duration_f64(sample.delay);
            self.scale = (self.scale * headroom.max(MIN_SCALE_GROWTH)).min(self.speed.max(1.0));
        } else if sample.has_pooled_requests {
            let sufficient_scale = self.peak_throughput * f64::from(TARGET_DELAY_FACTOR);
            self.scale = sufficient_scale.clamp(MIN_SCALE, self.scale);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOMINAL_LENGTH: Duration = Duration::from_millis(100);

    /// Returns the last of 40 periods of overload, on a cluster that has `speed` times its nominal
    /// capacity, and takes at least `min_delay` for each request.
    fn run_overload(window: &mut Window, speed: f64, min_delay: Duration) -> Sample {
        let run_period = |_| {
            let length = NOMINAL_LENGTH.mul_f64(window.get_scale());
            let delay = length.div_f64(speed).max(min_delay);
            let throughput = length.div_duration_f64(delay);
            let sample =
                Sample { throughput, delay, is_saturated: true, has_pooled_requests: true };
            window.record_sample(sample, NOMINAL_LENGTH);
            sample
        };
        (0..40).map(run_period).collect::<Vec<_>>()[39]
    }

    #[test]
    fn window_follows_an_unaccounted_bottleneck_and_reopens_after_it() {
        let mut window = Window::default();
        for speed in [1.0, 0.1, 1.0] {
            let sample = run_overload(&mut window, speed, Duration::from_millis(20));
            assert!(sample.throughput > 0.99 * speed, "{sample:?}");
            assert!(sample.delay <= 3 * NOMINAL_LENGTH, "{sample:?}");
        }
        assert_eq!(window.get_scale(), 1.0);
    }

    #[test]
    fn costs_that_are_too_high_do_not_limit_the_throughput() {
        let sample = run_overload(&mut Window::default(), 20.0, Duration::from_millis(50));
        assert!(sample.throughput > 19.9, "{sample:?}");
    }

    #[test]
    fn delay_of_a_fault_does_not_shrink_the_window() {
        let mut window = Window::default();
        run_overload(&mut window, 1.0, Duration::from_millis(190));
        assert_eq!(window.get_scale(), 1.0);
    }
}

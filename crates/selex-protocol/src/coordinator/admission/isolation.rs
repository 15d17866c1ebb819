//! Shortens the windows of heavy clients and of low priorities until they barely delay the others.
//!
//! No estimate of their cost is good enough for that. Their requests may all go to the same few
//! executors, or load the coordinators, where no queue is needed to keep them busy. So the delay from
//! proposal to certification is measured without them, and is then kept within a multiple of that.

use std::time::Duration;

const MAX_DELAY_FACTOR: u32 = 2;
const MIN_SCALE: f64 = 1.0 / 16.0;
const SCALE_GROWTH_PER_PERIOD: f64 = 1.1;
/// A sample counts as at most this multiple of the baseline, because a client floods the cluster for a
/// period before its cost is measured and it is seen as heavy.
const MAX_BASELINE_SAMPLE: f64 = 1.25;

pub(super) struct Isolation {
    /// A moving average of the delay in periods without such requests.
    baseline: Option<Duration>,
    /// The least queue that the current period's requests of that kind may add, if it had any.
    period_queue: Option<Duration>,
    scale: f64,
}

impl Default for Isolation {
    fn default() -> Self {
        Self { baseline: None, period_queue: None, scale: 1.0 }
    }
}

impl Isolation {
    pub fn get_scale(&self) -> f64 {
        self.scale
    }

    /// Records that a proposal has met a request whose window has a queue of `queue`.
    pub fn record_request(&mut self, queue: Duration) {
        self.period_queue = Some(self.period_queue.map_or(queue, |known| known.min(queue)));
    }

    /// Ends a period in which requests took `delay` on average.
    pub fn update_scale(&mut self, delay: Duration) {
        let factor = match (self.period_queue.take(), self.baseline) {
            (Some(queue), Some(baseline)) => {
                let target = (MAX_DELAY_FACTOR * baseline).min(baseline + 2 * queue);
                target.div_duration_f64(delay).min(SCALE_GROWTH_PER_PERIOD)
            }
            (Some(_), None) => 1.0,
            (None, baseline) => {
                let update = |baseline: Duration| {
                    (baseline * 7 + delay.min(baseline.mul_f64(MAX_BASELINE_SAMPLE))) / 8
                };
                self.baseline = Some(baseline.map_or(delay, update));
                SCALE_GROWTH_PER_PERIOD
            }
        };
        self.scale = (self.scale * factor).clamp(MIN_SCALE, 1.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_shrinks_until_the_delay_is_within_twice_its_baseline() {
        let (mut isolation, baseline) = (Isolation::default(), Duration::from_millis(5));
        isolation.update_scale(baseline);
        isolation.update_scale(100 * baseline);
        let run_period = |_| {
            let delay = baseline + Duration::from_millis(50).mul_f64(isolation.get_scale());
            isolation.record_request(Duration::from_millis(4));
            isolation.update_scale(delay);
            delay
        };
        let delays: Vec<_> = (0..20).map(run_period).collect();
        assert!(delays[19].abs_diff(2 * baseline) < Duration::from_micros(500), "{delays:?}");
    }
}

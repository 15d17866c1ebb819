//! The arrival times of one phase: a Poisson process whose rate is raised during bursts.

use rand::Rng;
use rand_distr::Exp1;

use crate::workload::Phase;

pub struct Arrivals {
    rate: f64,
    burst_rate: f64,
    burst_s: f64,
    burst_period_s: f64,
    /// The expected number of arrivals up to the latest one.
    expected_count: f64,
}

impl Arrivals {
    pub fn new(phase: &Phase, rate: f64) -> Self {
        Self {
            rate,
            burst_rate: rate * phase.burst_factor,
            burst_s: phase.burst_ms / 1000.0,
            burst_period_s: phase.burst_period_ms / 1000.0,
            expected_count: 0.0,
        }
    }

    /// Returns the next arrival's time since the start of the phase, or infinity at a rate of 0.
    ///
    /// It draws from a process of rate 1 and inverts the integral of the actual rate.
    pub fn draw_time_s(&mut self, random: &mut impl Rng) -> f64 {
        let count_per_burst = self.burst_rate * self.burst_s;
        let count_per_period = count_per_burst + self.rate * (self.burst_period_s - self.burst_s);
        if count_per_period == 0.0 {
            return f64::INFINITY;
        }
        self.expected_count += random.sample::<f64, _>(Exp1);
        let count_in_period = self.expected_count % count_per_period;
        let period_index = ((self.expected_count - count_in_period) / count_per_period).round();
        let offset_s = if count_in_period < count_per_burst {
            count_in_period / self.burst_rate
        } else {
            self.burst_s + (count_in_period - count_per_burst) / self.rate
        };
        period_index * self.burst_period_s + offset_s
    }
}

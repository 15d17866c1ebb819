//! The search for the highest rate that holds the latency limit, and for the saturated rate.
//!
//! 1. Light traffic warms the cluster up.
//! 2. A short overload estimates the saturated rate, which is an upper bound of the capacity.
//! 3. Short probes bisect below that bound. They only choose where the long probes start.
//! 4. Long probes move up or down from there. The capacity is the highest one that passed.
//! 5. A long overload measures the saturated rate.
//!
//! A probe stops as soon as it can no longer pass, so that failures cost little time.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::report::PhaseReport;

pub const MAX_P99_MS: f64 = 50.0;
const SHORT_PROBE_S: f64 = 3.0;
const LONG_PROBE_S: f64 = 20.0;
/// Unreported traffic before a latency probe, so that it starts with a busy cluster's queues.
const LEAD_IN_S: f64 = 0.5;
/// The warm-up's rate, as a share of the expected limit.
const WARM_UP_SHARE: f64 = 0.4;
const MAX_WARM_UP_COUNT: usize = 3;
/// The time for the queues to fill, and the time that is measured.
const SHORT_OVERLOAD_S: [f64; 2] = [1.0, 2.0];
const LONG_OVERLOAD_S: [f64; 2] = [2.0, 12.0];
/// The offered rate of an overload, as a multiple of the expected saturated rate.
const OVERLOAD_FACTOR: f64 = 1.2;
/// A cluster that accepts more than this share of the offered rate is not saturated.
const MAX_SATURATED_SHARE: f64 = 0.92;
/// Bisections of the range from 0 to the saturated rate. The last interval is 3% of that rate.
const BISECTION_COUNT: usize = 5;
/// The ratio between the first two long probes, and of a failing to a passing rate at the end.
const RESOLUTION: f64 = 1.03;
/// No long probe starts once they have taken this long in total, unless none has passed.
const LONG_PROBE_BUDGET_S: f64 = 70.0;
/// The capacity is 0 if no long probe passes down to this share of the saturated rate.
const MIN_RATE_SHARE: f64 = 0.03;

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Capacity {
    pub capacity_per_s: f64,
    pub saturated_per_s: f64,
}

/// Consecutive phases at one rate, on an idle cluster. Only the last one is reported.
#[derive(Clone, Copy, Debug)]
pub struct Probe<'a> {
    pub rate: f64,
    pub durations_s: &'a [f64],
    /// Whether to stop once the p99 is certain to exceed [`MAX_P99_MS`].
    pub stops_early: bool,
}

/// `expected_limit_per_s` is an estimate of the saturated rate. It affects only the search's time.
pub fn find_capacity(
    expected_limit_per_s: f64,
    run_probe: impl FnMut(Probe) -> anyhow::Result<PhaseReport>,
) -> anyhow::Result<Capacity> {
    let mut search = CapacitySearch { run_probe };
    search.warm_up(WARM_UP_SHARE * expected_limit_per_s)?;
    let estimate = search.measure_saturated_rate(expected_limit_per_s, &SHORT_OVERLOAD_S)?;
    // A stall during the short overload must not make the bound 0.
    let upper_bound = estimate.max(MIN_RATE_SHARE * expected_limit_per_s);
    let min_rate = MIN_RATE_SHARE * upper_bound;
    let first_rate = search.bisect_with_short_probes(upper_bound)?.max(min_rate);
    let capacity_per_s = search.confirm_with_long_probes(first_rate, min_rate)?;
    // A capacity above the bound shows that a stall lowered it, and is itself below saturation.
    let expected_saturated_rate =
        if capacity_per_s > upper_bound { OVERLOAD_FACTOR * capacity_per_s } else { upper_bound };
    let overload_rate = OVERLOAD_FACTOR * expected_saturated_rate;
    let saturated_per_s = search.measure_saturated_rate(overload_rate, &LONG_OVERLOAD_S)?;
    Ok(Capacity { capacity_per_s, saturated_per_s })
}

struct CapacitySearch<F> {
    run_probe: F,
}

impl<F: FnMut(Probe) -> anyhow::Result<PhaseReport>> CapacitySearch<F> {
    fn warm_up(&mut self, rate: f64) -> anyhow::Result<()> {
        let probe = Probe { rate, durations_s: &[SHORT_PROBE_S], stops_early: false };
        for _ in 0..MAX_WARM_UP_COUNT {
            let report = (self.run_probe)(probe)?;
            if holds_limit(&report) || is_saturated(&report) {
                break;
            }
        }
        Ok(())
    }

    /// Raises `rate` until the cluster is saturated, and returns the accepted rate.
    fn measure_saturated_rate(
        &mut self,
        mut rate: f64,
        durations_s: &[f64],
    ) -> anyhow::Result<f64> {
        loop {
            let report = (self.run_probe)(Probe { rate, durations_s, stops_early: false })?;
            if is_saturated(&report) {
                return Ok(report.accepted_per_s);
            }
            rate *= 1.5;
        }
    }

    fn measure_latency(&mut self, rate: f64, duration_s: f64) -> anyhow::Result<PhaseReport> {
        (self.run_probe)(Probe { rate, durations_s: &[LEAD_IN_S, duration_s], stops_early: true })
    }

    /// Returns the highest rate that passed, or 0. If no rate fails, a stall has lowered
    /// `upper_bound`, and the search continues up to twice that.
    fn bisect_with_short_probes(&mut self, mut upper_bound: f64) -> anyhow::Result<f64> {
        let (mut passed_rate, mut failed_rate) = (0.0, upper_bound);
        loop {
            for _ in 0..BISECTION_COUNT {
                let rate = f64::midpoint(passed_rate, failed_rate);
                // One stall fails a short probe at any rate, so a failure counts only if it repeats.
                let has_passed = holds_limit(&self.measure_latency(rate, SHORT_PROBE_S)?)
                    || holds_limit(&self.measure_latency(rate, SHORT_PROBE_S)?);
                *(if has_passed { &mut passed_rate } else { &mut failed_rate }) = rate;
            }
            if failed_rate < upper_bound {
                return Ok(passed_rate);
            }
            upper_bound *= 2.0;
            failed_rate = upper_bound;
        }
    }

    /// Returns the highest rate that passed, or 0. It takes growing steps from `rate` until one
    /// rate has passed and one has failed, and then bisects. No rate gets a second attempt.
    fn confirm_with_long_probes(&mut self, mut rate: f64, min_rate: f64) -> anyhow::Result<f64> {
        let (mut passed_rate, mut failed_rate) = (0.0, f64::INFINITY);
        let (mut step, mut total_s) = (RESOLUTION, 0.0);
        loop {
            let report = self.measure_latency(rate, LONG_PROBE_S)?;
            total_s += report.duration_s;
            *(if holds_limit(&report) { &mut passed_rate } else { &mut failed_rate }) = rate;
            rate = if passed_rate == 0.0 {
                rate / step
            } else if failed_rate.is_infinite() {
                rate * step
            } else {
                (passed_rate * failed_rate).sqrt()
            };
            step = (step * step).min(2.0);
            // The margin absorbs the rounding of `rate * step`.
            let is_resolved = failed_rate <= passed_rate * RESOLUTION * 1.001;
            let is_exhausted = passed_rate > 0.0 && total_s >= LONG_PROBE_BUDGET_S;
            if is_resolved || is_exhausted || rate < min_rate {
                return Ok(passed_rate);
            }
        }
    }
}

fn holds_limit(report: &PhaseReport) -> bool {
    report.p99_ms <= MAX_P99_MS
}

fn is_saturated(report: &PhaseReport) -> bool {
    report.accepted_per_s <= MAX_SATURATED_SHARE * report.offered_per_s
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Searches a model that holds 4% more for a short time than for a long one, and stalls in the
    /// probe with index `stalled_index`. Also returns the total duration of the probes.
    fn search_model(capacity: f64, saturated: f64, stalled_index: usize) -> (Capacity, f64) {
        let (mut probe_index, mut total_s) = (0, 0.0);
        let run_probe = |Probe { rate, durations_s, .. }: Probe| {
            let duration_s = durations_s[durations_s.len() - 1];
            let limit = if duration_s < LONG_PROBE_S { capacity * 1.04 } else { capacity };
            let is_stalled = probe_index == stalled_index;
            probe_index += 1;
            total_s += durations_s.iter().sum::<f64>();
            Ok(PhaseReport {
                duration_s,
                offered_per_s: rate,
                accepted_per_s: rate.min(saturated) * if is_stalled { 0.5 } else { 1.0 },
                p99_ms: if rate <= limit && !is_stalled { 30.0 } else { 90.0 },
                ..PhaseReport::default()
            })
        };
        (find_capacity(1875.0, run_probe).unwrap(), total_s)
    }

    #[test]
    fn search_finds_rates_far_from_the_estimate() {
        for expected in [100.0, 1400.0, 9000.0] {
            let (result, _) = search_model(expected, expected * 1.2, usize::MAX);
            assert!((expected / 1.031..=expected).contains(&result.capacity_per_s), "{result:?}");
            assert_eq!(result.saturated_per_s, expected * 1.2);
        }
    }

    #[test]
    fn one_stalled_probe_costs_little_capacity_and_time() {
        for stalled_index in 0..16 {
            let (result, total_s) = search_model(1300.0, 1550.0, stalled_index);
            assert!((1220.0..=1300.0).contains(&result.capacity_per_s), "{result:?}");
            assert!(total_s <= 160.0, "the probes took {total_s} s");
        }
    }

    #[test]
    fn capacity_is_zero_if_no_rate_holds_the_limit() {
        let (result, _) = search_model(0.0, 1500.0, usize::MAX);
        assert_eq!((result.capacity_per_s, result.saturated_per_s), (0.0, 1500.0));
    }
}

//! The search for the highest rate that holds the latency limit, and for the saturated rate.
//!
//! Short probes bracket the capacity, and long ones then confirm it. A probe stops as soon as it
//! can no longer pass, so that failures cost little time.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::report::PhaseReport;

pub const MAX_P99_MS: f64 = 50.0;
const WARM_UP_S: f64 = 3.0;
const SHORT_PROBE_S: f64 = 3.0;
const LONG_PROBE_S: f64 = 20.0;
/// Time for the queues to fill before the saturated rate is measured.
const SATURATION_RAMP_S: f64 = 3.0;
const SATURATION_S: f64 = 15.0;
/// The ratio of a failing to a passing rate at which a search ends.
const RESOLUTION: f64 = 1.031;
/// The capacity is 0 if no rate passes down to this share of a search's first rate.
const MIN_RATE_SHARE: f64 = 0.02;
/// A cluster that accepts more than this share of the offered rate is not saturated.
const MAX_SATURATED_SHARE: f64 = 0.92;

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
pub fn find_capacity<E>(
    expected_limit_per_s: f64,
    mut run_probe: impl FnMut(Probe) -> Result<PhaseReport, E>,
) -> Result<Capacity, E> {
    let low_rate = 0.3 * expected_limit_per_s;
    for stops_early in [false, true] {
        run_probe(Probe { rate: low_rate, durations_s: &[WARM_UP_S], stops_early })?;
    }
    let mut search = |first_rate, first_step, duration_s| {
        search_rate(first_rate, first_step, |rate| {
            let report = run_probe(Probe { rate, durations_s: &[duration_s], stops_early: true })?;
            Ok(report.p99_ms <= MAX_P99_MS)
        })
    };
    let mut capacity_per_s = search(0.7 * expected_limit_per_s, 1.25, SHORT_PROBE_S)?;
    if capacity_per_s > 0.0 {
        capacity_per_s = search(capacity_per_s, 1.03, LONG_PROBE_S)?;
    }
    let mut rate = (1.1 * expected_limit_per_s).min(2.0 * capacity_per_s);
    rate = rate.max(1.25 * capacity_per_s).max(low_rate);
    loop {
        let durations_s = &[SATURATION_RAMP_S, SATURATION_S];
        let report = run_probe(Probe { rate, durations_s, stops_early: false })?;
        if report.accepted_per_s <= MAX_SATURATED_SHARE * report.offered_per_s {
            return Ok(Capacity { capacity_per_s, saturated_per_s: report.accepted_per_s });
        }
        rate *= 1.5;
    }
}

/// Returns the highest rate that passed. It takes growing steps from `first_rate` until one rate
/// has passed and one has failed, and then bisects.
fn search_rate<E>(
    first_rate: f64,
    first_step: f64,
    mut passes: impl FnMut(f64) -> Result<bool, E>,
) -> Result<f64, E> {
    let (mut passed, mut failed) = (0.0, f64::INFINITY);
    let (mut rate, mut step) = (first_rate, first_step);
    while failed > passed * RESOLUTION && rate >= first_rate * MIN_RATE_SHARE {
        *(if passes(rate)? { &mut passed } else { &mut failed }) = rate;
        rate = if passed == 0.0 {
            rate / step
        } else if failed.is_infinite() {
            rate * step
        } else {
            (passed * failed).sqrt()
        };
        step = (step * step).min(2.0);
    }
    Ok(passed)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Models a cluster that holds a higher rate for a short time than for a long one.
    fn search_model(capacity: f64, saturated: f64) -> Capacity {
        let run_probe = |Probe { rate, durations_s, .. }: Probe| {
            let limit = if durations_s[0] < LONG_PROBE_S { capacity * 1.1 } else { capacity };
            Ok::<_, ()>(PhaseReport {
                offered_per_s: rate,
                accepted_per_s: rate.min(saturated),
                p99_ms: if rate <= limit { 30.0 } else { 90.0 },
                ..PhaseReport::default()
            })
        };
        find_capacity(1875.0, run_probe).unwrap()
    }

    #[test]
    fn search_finds_rates_far_from_the_estimate() {
        for expected in [100.0, 1400.0, 9000.0] {
            let result = search_model(expected, expected * 1.2);
            assert!((expected / RESOLUTION..=expected).contains(&result.capacity_per_s));
            assert_eq!(result.saturated_per_s, expected * 1.2);
        }
    }

    #[test]
    fn capacity_is_zero_if_no_rate_holds_the_limit() {
        let result = search_model(0.0, 1500.0);
        assert_eq!((result.capacity_per_s, result.saturated_per_s), (0.0, 1500.0));
    }
}

//! The valid range of each workload key.

use std::fmt::Debug;
use std::ops::RangeInclusive;

use selex_margin::limits::MAX_GROUP_SIZE;
use selex_types::limits::MAX_REQUEST_COST_US;

use super::{Fault, MixOperation, Phase, Workload, WorkloadError};

const MAX_DURATION_S: f64 = 86_400.0;

/// A table of the workload file, by its dotted path.
pub(super) struct Section(pub String);

impl Section {
    pub(super) fn check_value(
        &self,
        is_valid: bool,
        key: &str,
        value: impl Debug,
        expected: impl Into<String>,
    ) -> Result<(), WorkloadError> {
        if is_valid {
            return Ok(());
        }
        Err(WorkloadError::Value {
            key: format!("{}.{key}", self.0).trim_start_matches('.').into(),
            value: format!("{value:?}"),
            expected: expected.into(),
        })
    }

    fn require_range<T: PartialOrd + Debug>(
        &self,
        key: &str,
        value: T,
        range: RangeInclusive<T>,
    ) -> Result<(), WorkloadError> {
        let expected = format!("a value from {:?} to {:?}", range.start(), range.end());
        self.check_value(range.contains(&value), key, value, expected)
    }
}

pub(super) fn validate_workload(workload: &Workload) -> Result<(), WorkloadError> {
    workload.describe_state().validate().map_err(WorkloadError::State)?;
    let root = Section(String::new());
    let (cost, max_cost_ms) = (workload.cost, f64::from(MAX_REQUEST_COST_US) / 1000.0);
    root.require_range("cost.min_ms", cost.min_ms, 0.0..=max_cost_ms)?;
    root.require_range("cost.max_ms", cost.max_ms, cost.min_ms..=max_cost_ms)?;
    root.check_value(!workload.phases.is_empty(), "phase", &workload.phases, "at least one phase")?;
    for (index, phase) in workload.phases.iter().enumerate() {
        let section = Section(format!("phase.{index}"));
        validate_arrivals(&section, phase, cost.get_mean_ms())?;
        validate_requests(&section, phase, workload.state.portfolio_count)?;
    }
    let duration_s = workload.get_duration_s();
    for (index, fault) in workload.faults.iter().enumerate() {
        validate_fault(&Section(format!("fault.{index}")), fault, duration_s)?;
    }
    if let Some(random) = workload.random_faults {
        root.require_range("random_faults.period_s", random.period_s, 1.0..=duration_s)?;
        root.require_range("random_faults.duration_s", random.duration_s, 0.0..=random.period_s)?;
    }
    Ok(())
}

fn validate_arrivals(section: &Section, phase: &Phase, cost_ms: f64) -> Result<(), WorkloadError> {
    section.require_range("duration_s", phase.duration_s, 0.001..=MAX_DURATION_S)?;
    match (phase.load, phase.rate) {
        (Some(load), None) => {
            section.require_range("load", load, 0.0..=100.0)?;
            section.check_value(
                cost_ms > 0.0,
                "load",
                load,
                "rate instead, since the cost is 0",
            )?;
        }
        (None, Some(rate)) => section.require_range("rate", rate, 0.0..=1e7)?,
        values => section.check_value(false, "(load, rate)", values, "exactly one of the two")?,
    }
    section.require_range("burst_factor", phase.burst_factor, 0.0..=1000.0)?;
    section.require_range("burst_period_ms", phase.burst_period_ms, 1.0..=MAX_DURATION_S * 1e3)?;
    section.require_range("burst_ms", phase.burst_ms, 0.0..=phase.burst_period_ms)?;
    section.require_range("price_updates_per_s", phase.price_updates_per_s, 0.0..=10_000.0)
}

fn validate_requests(
    section: &Section,
    phase: &Phase,
    portfolio_count: u64,
) -> Result<(), WorkloadError> {
    section.require_range("zipf_exponent", phase.zipf_exponent, 0.0..=10.0)?;
    let period_s = phase.popularity_period_s;
    section.require_range("popularity_period_s", period_s, 0.0..=MAX_DURATION_S)?;
    section.require_range("hot_share", phase.hot_share, 0.0..=1.0)?;
    let hot_counts = u64::from(phase.hot_share > 0.0)..=portfolio_count;
    section.require_range("hot_portfolio_count", phase.hot_portfolio_count, hot_counts)?;
    section.require_range("duplicate_share", phase.duplicate_share, 0.0..=1.0)?;
    let has_operation = |operation| phase.mix.get(&operation).is_some_and(|&weight| weight > 0.0);
    let has_groups = has_operation(MixOperation::GetGroupMargin);
    let group_sizes = if has_groups { 2 } else { 0 }..=MAX_GROUP_SIZE;
    section.require_range("group_size_max", phase.group_size_max, group_sizes)?;
    phase.mix.values().try_for_each(|&weight| section.require_range("mix", weight, 0.0..=1e6))?;
    let total_weight: f64 = phase.mix.values().sum();
    section.check_value(total_weight > 0.0, "mix", &phase.mix, "at least one value above 0")?;
    let min_count = 1 + u64::from(has_groups || has_operation(MixOperation::TransferPosition));
    let expected = format!("at least {min_count} for the mix of {}", section.0);
    Section("state".into()).check_value(
        portfolio_count >= min_count,
        "portfolio_count",
        portfolio_count,
        expected,
    )
}

fn validate_fault(section: &Section, fault: &Fault, duration_s: f64) -> Result<(), WorkloadError> {
    section.require_range("at_s", fault.at_s, 0.0..=duration_s)?;
    section.require_range("duration_s", fault.duration_s, 0.0..=MAX_DURATION_S)?;
    let replicas: Vec<u8> = fault.replicas.iter().map(|replica| replica.0).collect();
    let is_distinct =
        (1..replicas.len()).all(|index| !replicas[..index].contains(&replicas[index]));
    let is_valid = !replicas.is_empty() && is_distinct;
    section.check_value(is_valid, "replicas", replicas, "one or more distinct replicas")
}

//! The valid range of each workload key.

use std::fmt::Debug;
use std::ops::RangeInclusive;

use selex_types::limits::MAX_REQUEST_COST_US;

use super::{Fault, Phase, Workload, WorkloadError};
use crate::Generator;

const MAX_DURATION_S: f64 = 86_400.0;
/// The samples of a run have 32 bits for a wait in microseconds.
const MAX_TIMEOUT_MS: f64 = 3_600_000.0;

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

    pub(super) fn require_range<T: PartialOrd + Debug>(
        &self,
        key: &str,
        value: T,
        range: RangeInclusive<T>,
    ) -> Result<(), WorkloadError> {
        let expected = format!("a value from {:?} to {:?}", range.start(), range.end());
        self.check_value(range.contains(&value), key, value, expected)
    }
}

pub(super) fn validate_workload(
    workload: &Workload,
    generator: &dyn Generator,
) -> Result<(), WorkloadError> {
    let root = Section(String::new());
    let (cost, max_cost_ms) = (workload.cost, f64::from(MAX_REQUEST_COST_US) / 1000.0);
    root.require_range("cost.min_ms", cost.min_ms, 0.0..=max_cost_ms)?;
    root.require_range("cost.max_ms", cost.max_ms, cost.min_ms..=max_cost_ms)?;
    root.check_value(!workload.phases.is_empty(), "phase", &workload.phases, "at least one phase")?;
    for (index, phase) in workload.phases.iter().enumerate() {
        let section = Section(format!("phase.{index}"));
        validate_arrivals(&section, phase, cost.get_mean_ms())?;
        validate_requests(&section, phase, generator)?;
        validate_mix(&section, phase, generator)?;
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
    section.require_range("timeout_ms", phase.timeout_ms.unwrap_or(1.0), 1.0..=MAX_TIMEOUT_MS)
}

fn validate_requests(
    section: &Section,
    phase: &Phase,
    generator: &dyn Generator,
) -> Result<(), WorkloadError> {
    section.require_range("zipf_exponent", phase.zipf_exponent, 0.0..=10.0)?;
    section.require_range("firm_zipf_exponent", phase.firm_zipf_exponent, 0.0..=10.0)?;
    let period_s = phase.popularity_period_s;
    section.require_range("popularity_period_s", period_s, 0.0..=MAX_DURATION_S)?;
    section.require_range("hot_share", phase.hot_share, 0.0..=1.0)?;
    let hot_counts = u64::from(phase.hot_share > 0.0)..=generator.get_object_count();
    section.require_range("hot_portfolio_count", phase.hot_portfolio_count, hot_counts)?;
    section.require_range("duplicate_share", phase.duplicate_share, 0.0..=1.0)?;
    section.require_range("keyed_share", phase.keyed_share, 0.0..=1.0)?;
    let max_rate = if generator.generate_shared_update(0).is_some() { 10_000.0 } else { 0.0 };
    section.require_range("price_updates_per_s", phase.price_updates_per_s, 0.0..=max_rate)
}

fn validate_mix(
    section: &Section,
    phase: &Phase,
    generator: &dyn Generator,
) -> Result<(), WorkloadError> {
    let (operations, object_count) = (generator.list_operations(), generator.get_object_count());
    for (name, &weight) in &phase.mix {
        let Some((_, counts)) = operations.iter().find(|(known, _)| known == name) else {
            let names = Vec::from_iter(operations.iter().map(|(name, _)| name));
            return section.check_value(false, "mix", name, format!("one of {names:?}"));
        };
        let key = format!("mix.{name}");
        section.require_range(&key, weight, 0.0..=1e6)?;
        if weight > 0.0 && counts.start() < counts.end() {
            section.require_range("group_size_max", phase.group_size_max, counts.clone())?;
        }
        let expected = format!("0, since [state] has only {object_count} objects");
        let is_valid = weight == 0.0 || object_count >= *counts.start().max(&1) as u64;
        section.check_value(is_valid, &key, weight, expected)?;
    }
    let total_weight: f64 = phase.mix.values().sum();
    section.check_value(total_weight > 0.0, "mix", &phase.mix, "at least one value above 0")
}

fn validate_fault(section: &Section, fault: &Fault, duration_s: f64) -> Result<(), WorkloadError> {
    section.require_range("at_s", fault.at_s, 0.0..=duration_s)?;
    section.require_range("duration_s", fault.duration_s, 0.0..=MAX_DURATION_S)?;
    let is_valid = fault.workers.is_empty() || fault.kind.needs_processes();
    let expected = "none, unless the kind is pause, stall, kill, wipe or rollback";
    section.check_value(is_valid, "workers", &fault.workers, expected)?;
    let replicas: Vec<u8> = fault.replicas.iter().map(|replica| replica.0).collect();
    let is_distinct =
        (1..replicas.len()).all(|index| !replicas[..index].contains(&replicas[index]));
    let is_valid = !replicas.is_empty() && is_distinct;
    section.check_value(is_valid, "replicas", replicas, "one or more distinct replicas")
}

//! The workload file: initial state, cost of a request, phases of traffic and faults.
//!
//! An unknown key or a value out of range is an error that names the key.

mod fault;
mod overrides;
mod site;
mod validation;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

pub use fault::{Fault, InjectedFault, RandomFaults};
pub use overrides::Override;
pub use site::Site;

use crate::{GeneratorFactory, StateParameters};

#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    #[error("cannot read the workload file {path}")]
    Read { path: PathBuf, source: std::io::Error },
    #[error("invalid workload file {path}")]
    File { path: PathBuf, source: Box<WorkloadError> },
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("invalid [state]: {0:#}")]
    State(anyhow::Error),
    #[error("{key} is {value}; expected {expected}")]
    Value { key: String, value: String, expected: String },
    #[error("cannot set {key}: {reason}")]
    Override { key: String, reason: String },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    pub seed: u64,
    /// The parameters of the generated initial state, which the service defines.
    pub state: serde_json::Map<String, serde_json::Value>,
    #[serde(default)]
    pub cost: Cost,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
    #[serde(rename = "fault", default)]
    pub faults: Vec<Fault>,
    pub random_faults: Option<RandomFaults>,
    #[serde(rename = "site", default)]
    pub sites: Vec<Site>,
}

/// The bounds of the uniformly distributed CPU cost of one request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cost {
    pub min_ms: f64,
    pub max_ms: f64,
    /// The service only declares the cost, and workers with `--sleeping-executions` sleep for it.
    #[serde(default)]
    pub sleep: bool,
}

/// A period of Poisson arrivals. It has exactly one of `load` and `rate`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub duration_s: f64,
    /// The rate as a fraction of the roofline.
    pub load: Option<f64>,
    /// The rate in requests per second.
    pub rate: Option<f64>,
    pub zipf_exponent: f64,
    /// Above 0, an owner is drawn with this exponent, and then one of its objects with `zipf_exponent`.
    #[serde(default)]
    pub firm_zipf_exponent: f64,
    pub popularity_seed: u64,
    /// How often other popular and hot objects are picked. 0 means never.
    #[serde(default)]
    pub popularity_period_s: f64,
    #[serde(default)]
    pub hot_portfolio_count: u64,
    /// The share of requests whose first object is drawn uniformly from the hot ones.
    #[serde(default)]
    pub hot_share: f64,
    /// Multiplies the rate for the first `burst_ms` of every `burst_period_ms`.
    #[serde(default = "get_default_burst_factor")]
    pub burst_factor: f64,
    #[serde(default)]
    pub burst_ms: f64,
    #[serde(default = "get_default_burst_period_ms")]
    pub burst_period_ms: f64,
    /// The share of requests that are sent again after they were accepted.
    #[serde(default)]
    pub duplicate_share: f64,
    /// The share of writes that have an idempotency key.
    #[serde(default)]
    pub keyed_share: f64,
    /// The caller gives up this long after the scheduled send time, which is the request's deadline.
    pub timeout_ms: Option<f64>,
    /// The most objects of an operation that names a variable number of them.
    #[serde(default)]
    pub group_size_max: usize,
    /// Evenly spaced updates of shared data, in addition to the rate.
    #[serde(default)]
    pub price_updates_per_s: f64,
    /// The relative frequency of each operation.
    pub mix: BTreeMap<String, f64>,
}

fn get_default_burst_factor() -> f64 {
    1.0
}

fn get_default_burst_period_ms() -> f64 {
    1000.0
}

impl Workload {
    /// Reads and validates a workload of the service of `create_generator`.
    pub fn load(
        path: &Path,
        overrides: &[Override],
        create_generator: GeneratorFactory,
    ) -> Result<Self, WorkloadError> {
        let text = std::fs::read_to_string(path)
            .map_err(|source| WorkloadError::Read { path: path.into(), source })?;
        Self::parse(&text, overrides, create_generator)
            .map_err(|error| WorkloadError::File { path: path.into(), source: error.into() })
    }

    pub fn parse(
        text: &str,
        overrides: &[Override],
        create_generator: GeneratorFactory,
    ) -> Result<Self, WorkloadError> {
        // The text is decoded first so that its errors have line numbers.
        let mut workload: Self = toml::from_str(text)?;
        if !overrides.is_empty() {
            let mut document = toml::Value::Table(toml::from_str(text)?);
            for entry in overrides {
                entry.apply_to(&mut document)?;
            }
            workload = document.try_into()?;
        }
        let generator =
            create_generator(&workload.describe_state()).map_err(WorkloadError::State)?;
        validation::validate_workload(&workload, &*generator)?;
        Ok(workload)
    }

    pub fn describe_state(&self) -> StateParameters {
        StateParameters { seed: self.seed, table: self.state.clone() }
    }

    pub fn get_duration_s(&self) -> f64 {
        self.phases.iter().map(|phase| phase.duration_s).sum()
    }
}

impl Cost {
    pub fn get_mean_ms(self) -> f64 {
        (self.min_ms + self.max_ms) / 2.0
    }
}

impl Phase {
    /// Returns the mean requests per second at a base `rate`, with bursts and shared updates.
    pub fn get_mean_total_rate(&self, rate: f64) -> f64 {
        let burst_share = self.burst_ms / self.burst_period_ms;
        rate * (1.0 + (self.burst_factor - 1.0) * burst_share) + self.price_updates_per_s
    }

    /// Returns the requests per second outside bursts.
    pub fn get_rate(&self, roofline_per_s: f64) -> f64 {
        self.rate.unwrap_or(self.load.unwrap_or(0.0) * roofline_per_s)
    }
}

#[cfg(test)]
pub(crate) mod tests;

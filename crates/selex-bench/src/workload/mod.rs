//! The workload file: initial state, cost of a request, phases of traffic and faults.
//!
//! An unknown key or a value out of range is an error that names the key.

mod fault;
mod overrides;
mod validation;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use selex_margin::StateDescription;
use serde::{Deserialize, Serialize};

pub use fault::{Fault, InjectedFault, RandomFaults};
pub use overrides::Override;

#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    #[error("cannot read the workload file {path}")]
    Read { path: PathBuf, source: std::io::Error },
    #[error("invalid workload file {path}")]
    File { path: PathBuf, source: Box<WorkloadError> },
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("invalid [state]: {0}")]
    State(selex_margin::MarginError),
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
    pub state: State,
    pub cost: Cost,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
    #[serde(rename = "fault", default)]
    pub faults: Vec<Fault>,
    pub random_faults: Option<RandomFaults>,
}

/// The size of the generated initial state.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct State {
    pub firm_count: u32,
    pub portfolio_count: u64,
    pub instrument_count: u32,
    /// The arithmetic mean of the log-normal distribution of sizes.
    pub portfolio_bytes_mean: u64,
    /// The shape of that distribution. 0 gives equal sizes.
    pub portfolio_bytes_sigma: f64,
}

/// The bounds of the uniformly distributed CPU cost of one request.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cost {
    pub min_ms: f64,
    pub max_ms: f64,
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
    pub popularity_seed: u64,
    /// How often other popular and hot portfolios are picked. 0 means never.
    #[serde(default)]
    pub popularity_period_s: f64,
    #[serde(default)]
    pub hot_portfolio_count: u64,
    /// The share of requests whose first portfolio is drawn uniformly from the hot ones.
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
    pub group_size_max: usize,
    pub price_updates_per_s: f64,
    /// The relative frequency of each operation.
    pub mix: BTreeMap<MixOperation, f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MixOperation {
    CheckOrder,
    GetMargin,
    BookTrade,
    AdjustCollateral,
    TransferPosition,
    GetGroupMargin,
}

fn get_default_burst_factor() -> f64 {
    1.0
}

fn get_default_burst_period_ms() -> f64 {
    1000.0
}

impl Workload {
    pub fn load(path: &Path) -> Result<Self, WorkloadError> {
        Self::load_with_overrides(path, &[])
    }

    pub fn load_with_overrides(path: &Path, overrides: &[Override]) -> Result<Self, WorkloadError> {
        let text = std::fs::read_to_string(path)
            .map_err(|source| WorkloadError::Read { path: path.into(), source })?;
        Self::parse(&text, overrides)
            .map_err(|error| WorkloadError::File { path: path.into(), source: error.into() })
    }

    pub fn parse(text: &str, overrides: &[Override]) -> Result<Self, WorkloadError> {
        // The text is decoded first so that its errors have line numbers.
        let mut workload: Self = toml::from_str(text)?;
        if !overrides.is_empty() {
            let mut document = toml::Value::Table(toml::from_str(text)?);
            for entry in overrides {
                entry.apply_to(&mut document)?;
            }
            workload = document.try_into()?;
        }
        validation::validate_workload(&workload)?;
        Ok(workload)
    }

    pub fn describe_state(&self) -> StateDescription {
        let state = self.state;
        StateDescription {
            seed: self.seed,
            firm_count: state.firm_count,
            portfolio_count: state.portfolio_count,
            instrument_count: state.instrument_count,
            portfolio_bytes_mean: state.portfolio_bytes_mean,
            portfolio_bytes_sigma: state.portfolio_bytes_sigma,
        }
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
    /// Returns the mean requests per second at a base `rate`, with bursts and price updates.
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

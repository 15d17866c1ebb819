//! The settings that a cluster stores in its replicated state.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use selex_types::limits::MAX_REQUEST_COST_US;
use serde::{Deserialize, Serialize};

use crate::error::{check_range, check_version};
use crate::limits::MAX_INSTRUMENT_COUNT;
use crate::{MarginError, calibrate_iterations_per_ms};

const SETTINGS_VERSION: u8 = 1;
/// It appends the `#[borsh(skip)]` fields, unless they have their defaults.
const EXTENDED_VERSION: u8 = 2;
const MAX_ITERATIONS_PER_MS: u64 = 100_000_000;

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// Filler work brings each request's CPU time to a value in this range. 0 to 0 adds none.
    pub min_cost_us: u32,
    pub max_cost_us: u32,
    /// Filler iterations per millisecond of CPU time.
    pub iterations_per_ms: u64,
    /// The initial number of instruments, from which the cost of changing the market is estimated.
    pub instrument_count: u32,
    /// The expected time to sum the risk arrays of one portfolio, which plans declare.
    #[borsh(skip)]
    #[serde(default)]
    pub array_cost_us: u32,
    /// The code of the book's currency, if it is known. Risk arrays in another unit are refused.
    #[borsh(skip)]
    #[serde(default)]
    pub currency: Option<[u8; 3]>,
}

impl Settings {
    /// Returns settings under which a request costs only its real computation.
    pub fn without_filler(instrument_count: u32) -> Self {
        Self { instrument_count, ..Self::default() }
    }

    /// Measures this machine's iteration rate, which takes about 0.5 s of CPU time.
    pub fn calibrate(min_ms: f64, max_ms: f64, instrument_count: u32) -> Result<Self, MarginError> {
        let limit_ms = f64::from(MAX_REQUEST_COST_US) / 1e3;
        check_range("min_ms", min_ms, 0.0..=limit_ms)?;
        check_range("max_ms", max_ms, min_ms..=limit_ms)?;
        let [min_cost_us, max_cost_us] = [min_ms, max_ms].map(|cost| (cost * 1e3).round() as u32);
        let iterations_per_ms = calibrate_iterations_per_ms();
        let settings = Self {
            min_cost_us,
            max_cost_us,
            iterations_per_ms,
            instrument_count,
            ..Self::default()
        };
        settings.validate().map(|()| settings)
    }

    pub fn validate(&self) -> Result<(), MarginError> {
        check_range("max_cost_us", self.max_cost_us, 0..=MAX_REQUEST_COST_US)?;
        check_range("min_cost_us", self.min_cost_us, 0..=self.max_cost_us)?;
        check_range("iterations_per_ms", self.iterations_per_ms, 0..=MAX_ITERATIONS_PER_MS)?;
        check_range("instrument_count", self.instrument_count, 1..=MAX_INSTRUMENT_COUNT)
    }

    pub fn encode(&self) -> Bytes {
        match (self.array_cost_us, self.currency) {
            (0, None) => selex_types::encode(&(SETTINGS_VERSION, self)),
            extension => selex_types::encode(&(EXTENDED_VERSION, self, extension)),
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, MarginError> {
        if let Some(bytes) = bytes.strip_prefix(&[EXTENDED_VERSION]) {
            let (base, array_cost_us, currency) = selex_types::decode(bytes)?;
            let settings = Self { array_cost_us, currency, ..base };
            return settings.validate().map(|()| settings);
        }
        if let Some(&version) = bytes.first() {
            check_version("margin configuration", version.into(), SETTINGS_VERSION.into())?;
        }
        let (_version, settings): (u8, Self) = selex_types::decode(bytes)?;
        settings.validate().map(|()| settings)
    }
}

//! Generated risk arrays, from a model with one factor per risk class.

use super::StateGenerator;
use super::random::Stream;
use crate::limits::RISK_CLASS_COUNT;
use crate::{RiskArrayEncoder, Settings, estimate_array_cost_us};

impl StateGenerator {
    /// Returns the dataset of risk arrays, unless the description has no scenarios.
    pub fn generate_risk_arrays(&self) -> Option<Vec<u8>> {
        let scenario_count =
            Some(self.description().scenario_count as usize).filter(|&it| it > 0)?;
        let mut random = self.create_random(Stream::Arrays, 0);
        let shocks_bp = Vec::from_iter(
            (0..RISK_CLASS_COUNT * scenario_count).map(|_| (random.draw_normal() * 1_000.0) as i64),
        );
        let mut encoder =
            RiskArrayEncoder::new(scenario_count, None, None).expect("the count is valid");
        for instrument in &self.market().instruments {
            let price = instrument.price.get_mantissa() as i64;
            let shocks_bp = &shocks_bp[usize::from(instrument.risk_class) * scenario_count..];
            let profits = shocks_bp[..scenario_count]
                .iter()
                .map(|shock_bp| (price * (shock_bp + random.draw_in(-200..=200)) / 10_000) as i32);
            let result = encoder.add_array(instrument.name.clone(), &Vec::from_iter(profits));
            result.expect("the description's validation checks the size");
        }
        Some(encoder.finish().expect("generated names are distinct"))
    }

    /// Returns the settings under which a request costs only the sums of the risk arrays.
    pub fn create_array_settings(&self) -> Settings {
        let state = self.description();
        let instrument_count = f64::from(state.instrument_count);
        let lot_count = state.portfolio_bytes_mean as f64 / crate::portfolio::RECORD_BYTES as f64;
        let position_count = instrument_count * -libm::expm1(-lot_count / instrument_count);
        let array_cost_us = estimate_array_cost_us(position_count, state.scenario_count as usize);
        Settings { array_cost_us, ..Settings::without_filler(state.instrument_count) }
    }
}

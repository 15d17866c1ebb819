//! The margin calculation.
//!
//! In a scenario, a lot gains `quantity * price * shock / 10,000`. The shock depends only on the
//! risk class, so lots are first summed per class: one multiplication per lot, not sixteen.
//!
//! No sum overflows: 16 portfolios of 2^18 lots, times a quantity and a price below 2^40 each and a
//! shock of at most 2^15, stay below 2^118.

use crate::limits::{RISK_CLASS_COUNT, SCENARIO_COUNT};
use crate::{Instrument, Margin, MarginError, Shocks};

const BASIS_POINTS_PER_UNIT: u128 = 10_000;

/// The net market value per risk class.
pub(crate) struct Exposure([i128; RISK_CLASS_COUNT]);

impl Exposure {
    pub fn new() -> Self {
        Self([0; RISK_CLASS_COUNT])
    }

    #[inline]
    pub fn add_position(&mut self, instrument: Instrument, quantity: i64) {
        let value = i128::from(quantity) * i128::from(instrument.price);
        self.0[usize::from(instrument.risk_class) % RISK_CLASS_COUNT] += value;
    }

    pub fn compute_requirement(&self, shocks: &Shocks) -> Result<i64, MarginError> {
        let mut losses = [0; SCENARIO_COUNT];
        for (&value, class_shocks) in self.0.iter().zip(shocks).filter(|(value, _)| **value != 0) {
            for (loss, &shock) in losses.iter_mut().zip(class_shocks) {
                *loss -= value * i128::from(shock);
            }
        }
        let worst_loss = losses.into_iter().fold(0, i128::max).unsigned_abs();
        let requirement = worst_loss.div_ceil(BASIS_POINTS_PER_UNIT);
        requirement.try_into().map_err(|_| MarginError::RequirementOverflow)
    }

    pub fn compute_margin(&self, shocks: &Shocks, collateral: i64) -> Result<Margin, MarginError> {
        let requirement = self.compute_requirement(shocks)?;
        let excess = collateral.checked_sub(requirement).ok_or(MarginError::RequirementOverflow)?;
        Ok(Margin { requirement, collateral, excess })
    }
}

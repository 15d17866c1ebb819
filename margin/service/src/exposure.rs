//! The sums over a set of positions, from which [`crate::risk`] computes their requirement.
//!
//! A position counts by its risk array if it has one, and otherwise by its risk class. An option
//! without an array has no bound on its loss, so a requirement that includes one is an error.

use std::collections::BTreeMap;

use crate::limits::RISK_CLASS_COUNT;
use crate::market::{Quote, RiskSource};
use crate::portfolio::sum_positions;
use crate::risk_arrays::{RiskArray, add_profits};
use crate::unit::VALUE_PER_AMOUNT;
use crate::{MarginError, MarketView};

#[derive(Clone)]
pub(crate) struct Exposure {
    /// The net value to which each risk class's shocks apply.
    pub bases: [i128; RISK_CLASS_COUNT],
    pub market_value: i128,
    /// The amount that the positions with arrays gain in each scenario. Empty without any.
    profits: Vec<i128>,
    /// The position in each option that has no array.
    unvalued_positions: BTreeMap<u32, i64>,
}

impl Default for Exposure {
    fn default() -> Self {
        let (profits, unvalued_positions) = Default::default();
        Self { bases: [0; RISK_CLASS_COUNT], market_value: 0, profits, unvalued_positions }
    }
}

impl Exposure {
    /// Each position is an instrument's index and a quantity.
    #[inline]
    pub fn add_positions(
        &mut self,
        market: &MarketView,
        positions: impl Iterator<Item = (u32, i64)>,
    ) {
        if !market.has_only_class_risk() {
            return self.add_net_positions(market, &sum_positions(positions));
        }
        let mut market_value = self.market_value;
        for (instrument, quantity) in positions {
            let quote = market.get_quote(instrument);
            self.add_base(quote, quantity);
            market_value = market_value.wrapping_add(multiply(quantity, quote.value));
        }
        self.market_value = market_value;
    }

    #[inline]
    fn add_base(&mut self, quote: Quote, quantity: i64) {
        let base = &mut self.bases[usize::from(quote.risk_class) % RISK_CLASS_COUNT];
        *base = base.wrapping_add(multiply(quantity, quote.get_base()));
    }

    fn add_net_positions(&mut self, market: &MarketView, positions: &[(u32, i64)]) {
        let mut array_positions = Vec::with_capacity(positions.len());
        for &(instrument, quantity) in positions {
            let quote = market.get_quote(instrument);
            self.market_value += multiply(quantity, quote.value);
            match market.get_risk_source(instrument) {
                RiskSource::Array(array) => array_positions.push((array, quantity)),
                RiskSource::Class => self.add_base(quote, quantity),
                RiskSource::Missing => {
                    *self.unvalued_positions.entry(instrument).or_default() += quantity
                }
                RiskSource::Expired => {}
            }
        }
        if let Some(arrays) = market.get_risk_arrays().filter(|_| !array_positions.is_empty()) {
            self.profits.resize(arrays.get_scenario_count(), 0);
            add_profits(&mut self.profits, &array_positions);
        }
    }

    pub fn add_exposure(&mut self, other: &Self) {
        self.profits.resize(self.profits.len().max(other.profits.len()), 0);
        for (sums, others) in
            [(&mut self.bases[..], &other.bases[..]), (&mut self.profits, &other.profits)]
        {
            sums.iter_mut().zip(others).for_each(|(sum, other)| *sum += other);
        }
        self.market_value += other.market_value;
        for (&instrument, quantity) in &other.unvalued_positions {
            *self.unvalued_positions.entry(instrument).or_default() += quantity;
        }
    }

    /// Returns the mean loss of the worst scenarios as a value, rounded up, and at least 0. In each
    /// scenario, exactly those `orders` fill that lose in it, so no combination of fills needs more.
    ///
    /// Quantities sum to less than 2^63 and a profit has 32 bits, so 2,500 losses as values fit 2^126.
    pub fn compute_tail_loss(
        &self,
        market: &MarketView,
        orders: &[Vec<(RiskArray, i64)>],
    ) -> Result<i128, MarginError> {
        if let Some((&instrument, _)) = self.unvalued_positions.iter().find(|entry| *entry.1 != 0) {
            return Err(MarginError::MissingRiskArray(market.get_instrument_name(instrument)));
        }
        let is_exposed = !self.profits.is_empty() || !orders.is_empty();
        let Some(arrays) = market.get_risk_arrays().filter(|_| is_exposed) else { return Ok(0) };
        let mut profits = self.profits.clone();
        profits.resize(arrays.get_scenario_count(), 0);
        for legs in orders {
            for (scenario, total) in profits.iter_mut().enumerate() {
                let compute_profit = |&(array, quantity): &(RiskArray, i64)| {
                    multiply(quantity, i32::from_le_bytes(array[scenario]).into())
                };
                *total += legs.iter().map(compute_profit).sum::<i128>().min(0);
            }
        }
        let tail_count = arrays.get_tail_count();
        let tail_profit: i128 = profits.select_nth_unstable(tail_count).0.iter().sum();
        let tail_value = tail_profit.min(0).unsigned_abs() * VALUE_PER_AMOUNT as u128;
        Ok(tail_value.div_ceil(tail_count as u128).cast_signed())
    }
}

#[inline]
pub(crate) fn multiply(quantity: i64, value: i64) -> i128 {
    i128::from(quantity).wrapping_mul(value.into())
}

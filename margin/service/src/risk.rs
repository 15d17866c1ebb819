//! The margin calculation, on the amounts and values of [`crate::unit`].
//!
//! In a scenario, a lot gains `quantity * base * shock / 10,000`. The shock depends only on the
//! risk class, so lots are first summed per class: one multiplication per lot, not sixteen.
//!
//! The sums over lots cannot overflow: 16 portfolios of 2^18 lots, times a quantity below 2^40 and
//! a value below 2^60, stay below 2^122.

use borsh::{BorshDeserialize, BorshSerialize};
use selex_service::Timestamp;

use crate::exposure::{Exposure, multiply};
use crate::limits::{RISK_CLASS_COUNT, SCENARIO_COUNT};
use crate::market::RiskSource;
use crate::unit::{Unit, VALUE_PER_AMOUNT};
use crate::{Margin, MarginError, MarketView};

pub(crate) const BASIS_POINTS_PER_UNIT: i128 = 10_000;
/// The newest logic version. Version 2 adds the concentration charge.
pub const MAX_LOGIC_VERSION: u32 = 3;
/// The first logic version that uses risk arrays, and lists options.
pub const RISK_ARRAYS_LOGIC_VERSION: u32 = 3;
/// The concentration charge is this fraction of the largest offset group's worst loss.
const CONCENTRATION_DIVISOR: u128 = 10;
/// Times a shock of at most 2^15, the exposures of 64 classes stay below 2^125.
const MAX_EXPOSURE: u128 = 1 << 104;

/// One leg of an order that may fill, wholly or in part, until it expires. An order's legs are adjacent.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Reservation {
    /// The start of the digest of the order's identifier.
    pub key: [u8; 16],
    pub instrument: u32,
    /// What has not filled yet. With 0, the reservation only retains its identifier.
    pub quantity: i64,
    /// The value of one contract at the order's worst price.
    pub value: i64,
    pub expiry: Timestamp,
    /// Absent if a request of revision 1 made the reservation. The summary's extension stores it.
    #[borsh(skip)]
    pub origin: Option<ReservationOrigin>,
    /// Absent before revision 3. The summary's extension stores it too.
    #[borsh(skip)]
    pub limits: Option<ReservationLimits>,
}

impl Reservation {
    pub fn is_expired(&self, block_time: Timestamp, running_time: Timestamp) -> bool {
        self.expiry <= block_time
            && self.limits.is_none_or(|limits| limits.running_expiry <= running_time)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReservationLimits {
    /// The reservation lasts until this running time too, since wrong clocks can step the block time.
    pub running_expiry: Timestamp,
    /// Its caller was already restricted, so it does not exempt a fill from that restriction.
    pub is_reduce_only: bool,
}

/// The request that made a reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReservationOrigin {
    pub quantity: i64,
    pub is_clearing_house: bool,
}

/// The money of a portfolio.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Funds {
    /// An amount. The other fields are values.
    pub collateral: i128,
    /// The market value of the positions at which they have no unrealized profit.
    pub cost_basis: i128,
    pub pending_credit: i128,
    pub reservations: Vec<Reservation>,
}

impl Funds {
    /// Moves the profit at `market_value` and the pending credit into the collateral, and returns
    /// that amount. A fraction of the minor unit stays unrealized, so no rounding is ever lost.
    pub fn settle_profit(&mut self, market_value: i128) -> i128 {
        self.cost_basis -= std::mem::take(&mut self.pending_credit);
        let amount = round_down(market_value - self.cost_basis);
        self.cost_basis += amount * i128::from(VALUE_PER_AMOUNT);
        self.collateral += amount;
        amount
    }
}

/// All that a portfolio's margin depends on, besides the market.
#[derive(Clone, Default)]
pub(crate) struct Balance {
    pub funds: Funds,
    pub exposure: Exposure,
}

impl Balance {
    pub fn get_unrealized_profit(&self) -> i128 {
        self.exposure.market_value - self.funds.cost_basis
    }

    /// Books a `position`, which is an instrument and a quantity, at `value` per contract. `credit` of
    /// its gain is pending until settlement. The opposite quantity and credit undo it.
    pub fn add_trade(
        &mut self,
        market: &MarketView,
        position: (u32, i64),
        value: i64,
        credit: i128,
    ) {
        self.exposure.add_positions(market, [position].into_iter());
        self.funds.cost_basis += multiply(position.1, value) + credit;
        self.funds.pending_credit += credit;
    }

    pub fn add_balance(&mut self, other: &Self) {
        self.exposure.add_exposure(&other.exposure);
        self.funds.collateral += other.funds.collateral;
        self.funds.cost_basis += other.funds.cost_basis;
        self.funds.pending_credit += other.funds.pending_credit;
        // Two portfolios may use one identifier, for orders that fill independently.
        let salt = self.funds.reservations.len() as u128;
        self.funds.reservations.extend(other.funds.reservations.iter().map(|leg| Reservation {
            key: (u128::from_le_bytes(leg.key) ^ salt).to_le_bytes(),
            ..*leg
        }));
    }

    /// Removes all reservations, and all positions at market prices, which fixes the unrealized
    /// profit. Returns a balance that has those positions and no equity.
    pub fn take_positions(&mut self) -> Self {
        let exposure = std::mem::take(&mut self.exposure);
        self.funds.cost_basis -= exposure.market_value;
        self.funds.reservations.clear();
        Self { funds: Funds { cost_basis: exposure.market_value, ..Funds::default() }, exposure }
    }

    /// Returns a copy without the orders that have a leg in an option without an array.
    pub fn omit_unvalued_orders(&self, market: &MarketView) -> Self {
        let is_unvalued = |leg: &Reservation| market.is_unvalued(leg.instrument);
        let orders = iter_open_orders(&self.funds.reservations, market);
        let reservations = orders.filter(|legs| !legs.iter().any(is_unvalued)).flatten().copied();
        let funds = Funds { reservations: reservations.collect(), ..self.funds };
        Self { funds, exposure: self.exposure.clone() }
    }

    pub fn compute_valuation(
        &self,
        market: &MarketView,
        logic_version: u32,
    ) -> Result<Valuation, MarginError> {
        let Funds { collateral, pending_credit, ref reservations, .. } = self.funds;
        let requirement = self.compute_requirement(market, logic_version, &[])?;
        let mut committed = requirement;
        if !reservations.is_empty() {
            committed = self.compute_requirement(market, logic_version, reservations)?;
            for order in iter_open_orders(reservations, market).flatten() {
                let quote = market.get_quote(order.instrument);
                committed += multiply(order.quantity, order.value - quote.value).max(0);
            }
        }
        let unrealized_profit = self.get_unrealized_profit();
        Ok(Valuation { collateral, unrealized_profit, pending_credit, requirement, committed })
    }

    /// Returns the sum of the offset groups' worst losses and of the arrays' tail loss. In each scenario,
    /// exactly those `reservations` fill that lose in it, so no combination of fills needs more.
    fn compute_requirement(
        &self,
        market: &MarketView,
        logic_version: u32,
        reservations: &[Reservation],
    ) -> Result<i128, MarginError> {
        // A class's part of an order with one leg, and the parts of each order with several.
        let (mut orders, mut spreads) = (Vec::<(usize, i128)>::new(), Vec::new());
        let mut array_orders = Vec::new();
        for legs in iter_open_orders(reservations, market) {
            let (mut class_legs, mut array_legs) = (Vec::new(), Vec::new());
            for &Reservation { instrument, quantity, .. } in legs {
                let quote = market.get_quote(instrument);
                match market.get_risk_source(instrument) {
                    RiskSource::Array(array) => array_legs.push((array, quantity)),
                    RiskSource::Class => class_legs
                        .push((quote.risk_class.into(), multiply(quantity, quote.get_base()))),
                    RiskSource::Missing => {
                        return Err(MarginError::MissingRiskArray(
                            market.get_instrument_name(instrument),
                        ));
                    }
                    RiskSource::Expired => {}
                }
            }
            if class_legs.len() > 1 {
                spreads.push(class_legs)
            } else {
                orders.extend(class_legs)
            }
            array_orders.extend(Some(array_legs).filter(|legs| !legs.is_empty()));
        }
        let tail_loss = self.exposure.compute_tail_loss(market, &array_orders)?;
        let held = self.exposure.bases.iter().enumerate().filter(|(_, base)| **base != 0);
        let classes = held
            .map(|(class, _)| class)
            .chain(orders.iter().chain(spreads.iter().flatten()).map(|order| order.0));
        let mut remaining_mask = classes.fold(0u64, |mask, class| mask | 1 << class);
        let (mut total, mut largest) = (0, 0);
        while remaining_mask != 0 {
            let first = remaining_mask.trailing_zeros() as usize;
            let member_mask = market.get_class(first).group_mask & remaining_mask | 1 << first;
            remaining_mask &= !member_mask;
            let worst_loss = if member_mask == 1 << first && spreads.is_empty() {
                self.get_class_risk(market, first, &orders)?.compute_worst_loss()
            } else {
                let mut losses = [0; SCENARIO_COUNT];
                for class in (first..RISK_CLASS_COUNT).filter(|class| member_mask >> class & 1 != 0)
                {
                    let risk = self.get_class_risk(market, class, &orders)?;
                    let pairs = losses.iter_mut().zip(risk.shocks);
                    pairs.for_each(|(loss, shock)| *loss += risk.compute_loss(shock));
                }
                for legs in &spreads {
                    let members = legs.iter().filter(|(class, _)| member_mask >> class & 1 != 0);
                    add_order_losses(&mut losses, market, members);
                }
                losses.into_iter().fold(0, i128::max)
            };
            let worst_loss = worst_loss.unsigned_abs();
            total += worst_loss;
            largest = largest.max(worst_loss);
        }
        if logic_version >= 2 {
            total += largest.div_ceil(CONCENTRATION_DIVISOR);
        }
        Ok(total.div_ceil(BASIS_POINTS_PER_UNIT.unsigned_abs()).cast_signed() + tail_loss)
    }

    #[inline]
    fn get_class_risk(
        &self,
        market: &MarketView,
        class: usize,
        orders: &[(usize, i128)],
    ) -> Result<ClassRisk, MarginError> {
        let (shocks, base) = (market.get_class(class).shocks, self.exposure.bases[class]);
        // Only the market data of release 0.1 can have instruments in such a class.
        if shocks == [0; SCENARIO_COUNT] {
            return Err(MarginError::MissingScenarios(market.get_class_name(class)?));
        }
        let (mut longest, mut shortest) = (base, base);
        for &(_, order_base) in orders.iter().filter(|order| order.0 == class) {
            *if order_base > 0 { &mut longest } else { &mut shortest } += order_base;
        }
        if longest.unsigned_abs().max(shortest.unsigned_abs()) > MAX_EXPOSURE {
            return Err(MarginError::ExposureOverflow(market.get_class_name(class)?));
        }
        Ok(ClassRisk { shocks, longest, shortest })
    }
}

/// Iterates over the legs of each order, except those that cannot fill since a leg has expired.
fn iter_open_orders<'a>(
    reservations: &'a [Reservation],
    market: &MarketView,
) -> impl Iterator<Item = &'a [Reservation]> {
    let orders = reservations.chunk_by(|left, right| left.key == right.key);
    orders.filter(|legs| !legs.iter().any(|leg| market.is_expired(leg.instrument)))
}

/// Adds the net loss of `legs`, which are classes and exposures, in each scenario in which they lose.
fn add_order_losses<'a>(
    losses: &mut [i128; SCENARIO_COUNT],
    market: &MarketView,
    legs: impl Iterator<Item = &'a (usize, i128)>,
) {
    let mut profits = [0; SCENARIO_COUNT];
    for &(class, base) in legs {
        let pairs = profits.iter_mut().zip(market.get_class(class).shocks);
        pairs.for_each(|(profit, shock)| *profit += base * i128::from(shock));
    }
    losses.iter_mut().zip(profits).for_each(|(loss, profit)| *loss -= profit.min(0));
}

/// A risk class's shocks, and its exposure if all purchases fill and if all sales fill.
struct ClassRisk {
    shocks: [i16; SCENARIO_COUNT],
    longest: i128,
    shortest: i128,
}

impl ClassRisk {
    #[inline]
    fn compute_loss(&self, shock: i16) -> i128 {
        if shock < 0 { self.longest } else { self.shortest }.wrapping_mul(-i128::from(shock))
    }

    /// The loss is convex in the shock, so one of the two extreme shocks has the worst.
    #[inline]
    fn compute_worst_loss(&self) -> i128 {
        let fall = self.shocks.into_iter().fold(0, i16::min);
        let rise = self.shocks.into_iter().fold(0, i16::max);
        self.compute_loss(fall).max(self.compute_loss(rise)).max(0)
    }
}

fn round_down(value: i128) -> i128 {
    value.div_euclid(VALUE_PER_AMOUNT.into())
}

/// A balance at one price version. `collateral` is an amount, and the other fields are values.
#[derive(Clone, Copy, Default)]
pub(crate) struct Valuation {
    collateral: i128,
    unrealized_profit: i128,
    pending_credit: i128,
    requirement: i128,
    /// The requirement, and what the reservations can add to it or lose against market prices.
    committed: i128,
}

impl Valuation {
    /// Rounds the profit down and the requirement up.
    fn get_excess(&self) -> i128 {
        self.collateral + round_down(self.unrealized_profit) + round_down(-self.committed)
    }

    pub fn is_covered(&self) -> bool {
        self.get_excess() >= 0
    }

    /// Returns the excess as a value, so that a change of less than the minor unit shows.
    pub fn get_exact_excess(&self) -> i128 {
        self.collateral * i128::from(VALUE_PER_AMOUNT) + self.unrealized_profit - self.committed
    }

    pub fn get_requirement(&self) -> i128 {
        self.requirement
    }

    pub fn get_committed(&self) -> i128 {
        self.committed
    }

    /// Returns the excess without an unrealized gain. It may be negative.
    pub fn get_settled_excess(&self) -> i128 {
        self.get_excess() - round_down(self.unrealized_profit).max(0)
    }

    pub fn format_margin(&self, unit: Unit) -> Margin {
        let (requirement, profit) = (-round_down(-self.requirement), self.unrealized_profit);
        Margin {
            requirement: unit.format_amount(requirement),
            collateral: unit.format_amount(self.collateral),
            excess: unit.format_amount(self.get_excess()),
            unrealized_profit: unit.format_amount(round_down(profit)),
            equity: unit.format_amount(self.collateral + round_down(profit)),
            reserved: unit.format_amount(-round_down(-self.committed) - requirement),
            withdrawable: unit.format_amount(self.get_settled_excess().max(0)),
            pending_credit: unit.format_amount(round_down(self.pending_credit)),
        }
    }
}

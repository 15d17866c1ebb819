//! A portfolio's part of a settlement.

use borsh::{BorshDeserialize, BorshSerialize};
use selex_service::Revision;

use super::PortfolioView;
use super::netting::{create_netted_lots, sum_positions};
use crate::exposure::multiply;
use crate::limits::RETAINED_SETTLEMENT_COUNT;
use crate::revision::MarginRevision;
use crate::risk::Funds;
use crate::{Lot, MarginError, MarketView};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SettlementRecord {
    /// The latest settlement that the collateral includes.
    settled_id: u32,
    /// What settlements have added to the collateral since the latest report.
    pub unreported_amount: i128,
    /// The settlement of the latest report.
    reported_id: u32,
    reported_amount: i128,
    /// The settlement and the amount of each earlier report that is retained, unless that was 0.
    #[borsh(skip)]
    pub(super) earlier_reports: Vec<(u32, i128)>,
}

impl SettlementRecord {
    /// Returns the record of an imported portfolio, which includes the open settlement of `market`.
    pub fn new(market: &MarketView, unreported_amount: i128, reported_amount: i128) -> Self {
        let settled_id = market.header.settlement.id;
        let reported_id = if reported_amount == 0 { 0 } else { settled_id };
        Self { settled_id, unreported_amount, reported_id, reported_amount, ..Self::default() }
    }

    /// Returns the amount of a retained settlement, unless it is the latest and has no report yet.
    pub fn find_amount(&self, settlement_id: u32, market: &MarketView) -> Option<i128> {
        let latest = (self.reported_id, self.reported_amount);
        let report =
            self.earlier_reports.iter().chain([&latest]).find(|report| report.0 == settlement_id);
        report
            .map(|report| report.1)
            .or((settlement_id != market.header.settlement.id).then_some(0))
    }

    /// Makes the unreported amount that of the latest settlement, and returns it.
    pub fn report_amount(&mut self, settlement_id: u32, revision: Revision) -> i128 {
        if revision.retains_settlements() {
            self.earlier_reports.push((self.reported_id, self.reported_amount));
            self.earlier_reports.retain(|&(id, amount)| {
                amount != 0 && settlement_id - id < RETAINED_SETTLEMENT_COUNT
            });
        }
        self.reported_id = settlement_id;
        self.reported_amount = std::mem::take(&mut self.unreported_amount);
        self.reported_amount
    }

    /// Returns what the open settlement has reported, or 0.
    pub fn get_open_amount(&self, market: &MarketView) -> i128 {
        market.get_open_settlement().and_then(|open| self.find_amount(open.id, market)).unwrap_or(0)
    }
}

/// Returns the lots that reverse `positions` at the market's prices.
pub(super) fn create_closing_lots(positions: Vec<(u32, i64)>, market: &MarketView) -> Vec<Lot> {
    let reversed = positions.into_iter().map(|(instrument, quantity)| (instrument, -quantity));
    create_netted_lots(reversed, market)
}

impl PortfolioView<'_> {
    /// Returns the net positions in expired instruments after `new_lots`.
    pub fn list_expired_positions(&self, market: &MarketView, new_lots: &[Lot]) -> Vec<(u32, i64)> {
        if !market.may_have_expired() {
            return Vec::new();
        }
        let positions =
            self.iter_positions().chain(new_lots.iter().map(|it| (it.instrument, it.quantity)));
        sum_positions(positions.filter(|&(instrument, _)| market.is_expired(instrument)))
    }

    /// Returns the lots that close the expired positions after `new_lots` at their final prices, and
    /// deducts their value from `funds`. The first write after each settlement's start does that, and any
    /// write that changes such a position.
    pub(super) fn close_expired_positions(
        &self,
        market: &MarketView,
        new_lots: &[Lot],
        funds: &mut Funds,
    ) -> Vec<Lot> {
        if !self.has_new_settlement && !new_lots.iter().any(|lot| market.is_expired(lot.instrument))
        {
            return Vec::new();
        }
        let positions = self.list_expired_positions(market, new_lots);
        for &(instrument, quantity) in &positions {
            funds.cost_basis -= multiply(quantity, market.get_quote(instrument).value);
        }
        create_closing_lots(positions, market)
    }

    /// Fails if a position has lost its final price. That takes a false `confirm` in each retained settlement.
    pub(super) fn check_removed_positions(&self, market: &MarketView) -> Result<(), MarginError> {
        let has_missed_settlements =
            self.summary.settlement.settled_id.saturating_add(1) < market.header.settlement.id;
        let is_removed = |&(instrument, _): &(u32, i64)| market.is_removed(instrument);
        if has_missed_settlements && self.list_expired_positions(market, &[]).iter().any(is_removed)
        {
            return Err(MarginError::RemovedPosition(self.summary.name.clone()));
        }
        Ok(())
    }

    /// Applies the latest settlement, unless the portfolio includes it. Every write stores the
    /// result, so the lots and the funds here are those at the settlement's start.
    pub(super) fn apply_open_settlement(&mut self, market: &MarketView) {
        let settlement = market.header.settlement;
        if market.header.has_settlement_prices()
            && self.summary.settlement.settled_id != settlement.id
        {
            self.has_new_settlement = true;
            self.has_newly_settled_credit = self.summary.funds.pending_credit != 0;
            let amount = self.settle_profit(|index| market.get_settlement_value(index));
            self.has_newly_settled_amount = amount != 0;
            let record = &mut self.summary.settlement;
            record.settled_id = settlement.id;
            record.unreported_amount += amount;
        }
    }

    /// Moves the profit and the pending credit into the collateral, and returns that amount.
    /// `get_value` maps an instrument's index to the value of one contract.
    pub fn settle_profit(&mut self, get_value: impl Fn(u32) -> i64) -> i128 {
        let market_value = self.sum_values(get_value);
        self.summary.settlement_count = self.summary.settlement_count.wrapping_add(1);
        self.summary.funds.settle_profit(market_value)
    }
}

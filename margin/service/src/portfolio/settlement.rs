//! A portfolio's part of a settlement.

use borsh::{BorshDeserialize, BorshSerialize};

use super::PortfolioView;
use crate::MarketView;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SettlementRecord {
    /// The latest settlement that the collateral includes.
    settled_id: u32,
    /// What settlements have added to the collateral since the latest report.
    unreported_amount: i128,
    /// The settlement of the latest report.
    pub reported_id: u32,
    reported_amount: i128,
}

impl SettlementRecord {
    /// Returns the amount of the latest settlement, which is the same in every call.
    pub fn report_amount(&mut self, settlement_id: u32) -> i128 {
        if self.reported_id != settlement_id {
            self.reported_id = settlement_id;
            self.reported_amount = std::mem::take(&mut self.unreported_amount);
        }
        self.reported_amount
    }
}

impl PortfolioView<'_> {
    /// Applies the open settlement, unless the portfolio includes it. Every write stores the
    /// result, so the lots and the funds here are those at the settlement's start.
    pub(super) fn apply_open_settlement(&mut self, market: &MarketView) {
        let settlement = market.header.settlement;
        if settlement.is_open && self.summary.settlement.settled_id != settlement.id {
            self.has_newly_settled_credit = self.summary.funds.pending_credit != 0;
            let amount = self.settle_profit(|index| market.get_settlement_value(index));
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

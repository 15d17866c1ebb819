//! The operations that only read portfolios.

use super::{Account, Execution};
use crate::reply::MAX_LISTING_BYTES;
use crate::risk::Balance;
use crate::{Leg, ListedLot, LotKind, MarginError, Name, ReplyBody, Trade, TradeState};

impl Execution<'_> {
    pub(super) fn get_margin(&self, account: &Account) -> Result<ReplyBody, MarginError> {
        let summary = &account.portfolio.summary;
        let margin = self.compute_margin(&self.compute_balance(account))?;
        let (portfolio, owner) = (Some(summary.name.clone()), Some(summary.owner.0));
        Ok(ReplyBody::GetMargin { portfolio, owner, margin })
    }

    pub(super) fn get_group_margin(&self, accounts: &[Account]) -> Result<ReplyBody, MarginError> {
        let mut balance = Balance::default();
        accounts.iter().for_each(|account| balance.add_balance(&self.compute_balance(account)));
        Ok(ReplyBody::GetGroupMargin { margin: self.compute_margin(&balance)? })
    }

    pub(super) fn list_positions(&self, account: &Account, offset: u32, limit: u32) -> ReplyBody {
        let (portfolio, unit) = (&account.portfolio, self.market.get_unit());
        let lots = portfolio
            .iter_live_lots(&self.market, offset as usize)
            .take(limit as usize)
            .map(|lot| ListedLot {
                instrument: self.market.get_instrument_name(lot.instrument),
                quantity: lot.quantity,
                price: unit.format_number(lot.price),
                trade_id: lot.trade_id.filter(|_| lot.kind != LotKind::Cancelled),
            });
        let mut byte_count = 0;
        let lots = lots.take_while(|lot| {
            byte_count += selex_types::get_encoded_length(lot);
            byte_count <= MAX_LISTING_BYTES
        });
        ReplyBody::GetPositions {
            owner: portfolio.summary.owner.0,
            collateral: unit.format_amount(portfolio.summary.funds.collateral),
            lot_count: portfolio.count_live_lots(&self.market) as u32,
            lots: lots.collect(),
        }
    }

    pub(super) fn get_trade(
        &self,
        account: &Account,
        trade_id: &Name,
    ) -> Result<ReplyBody, MarginError> {
        let (records, market) = (self.find_trade(account, trade_id)?, &self.market);
        let legs = records.iter().filter(|_| records.len() > 1).map(|record| Leg {
            instrument: market.get_instrument_name(record.instrument),
            quantity: record.quantity,
            price: Some(market.get_unit().format_number(record.price)),
        });
        let trade = records.first().map(|record| Trade {
            instrument: market.get_instrument_name(record.instrument),
            quantity: record.quantity,
            price: market.get_unit().format_number(record.price),
            is_cancelled: record.state == TradeState::Cancelled,
            legs: legs.collect(),
        });
        Ok(ReplyBody::GetTrade { trade })
    }
}

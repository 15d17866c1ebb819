//! Cancellations and corrections. They state what really happened, so no margin is checked.

use super::{Account, Execution};
use crate::trade_table::TradeRecord;
use crate::{Decimal, Margin, MarginError, Name, ReplyBody, Status, TradeState};

/// The corrected quantity of the first portfolio, and the price. `None` cancels the trade.
type Correction = Option<(i64, Decimal)>;

impl Execution<'_> {
    pub(super) fn cancel_trade(
        &self,
        accounts: &mut [Account],
        trade_id: &Name,
    ) -> Result<ReplyBody, MarginError> {
        let (status, margin, counterparty_margin) = self.amend_trade(accounts, trade_id, None)?;
        Ok(ReplyBody::CancelTrade { status, margin, counterparty_margin })
    }

    pub(super) fn correct_trade(
        &self,
        accounts: &mut [Account],
        trade_id: &Name,
        quantity: i64,
        price: Decimal,
    ) -> Result<ReplyBody, MarginError> {
        let (status, margin, counterparty_margin) =
            self.amend_trade(accounts, trade_id, Some((quantity, price)))?;
        Ok(ReplyBody::CorrectTrade { status, margin, counterparty_margin })
    }

    /// `accounts` are the portfolio and its counterparty, if the request names one.
    fn amend_trade(
        &self,
        accounts: &mut [Account],
        trade_id: &Name,
        correction: Correction,
    ) -> Result<(Status, Margin, Option<Margin>), MarginError> {
        let records = accounts.iter().map(|account| self.find_trade(account, trade_id));
        let records: Option<Vec<TradeRecord>> = records.collect::<Result<_, _>>()?;
        let status = match &records {
            Some(records) => decide_amendment(accounts, records, correction)?,
            None => Status::UnknownTrade,
        };
        if let Some(records) = records.filter(|_| status == Status::Applied) {
            let state = if accounts.len() == 2 { TradeState::Cleared } else { TradeState::Booked };
            for ((account, record), sign) in accounts.iter_mut().zip(records).zip([1, -1]) {
                let correction = correction.map(|(quantity, price)| (quantity * sign, price));
                self.replace_trade(account, trade_id, record, correction, state)?;
            }
        }
        let margin = self.compute_current_margin(&accounts[0])?;
        let counterparty_margin = accounts.get(1).map(|other| self.compute_current_margin(other));
        Ok((status, margin, counterparty_margin.transpose()?))
    }

    /// Appends a lot that reverses `record`, and one with the corrected terms.
    fn replace_trade(
        &self,
        account: &mut Account,
        trade_id: &Name,
        record: TradeRecord,
        correction: Correction,
        state: TradeState,
    ) -> Result<(), MarginError> {
        let create_order =
            |quantity, price| self.create_order_at_index(record.instrument, quantity, Some(price));
        let original = create_order(record.quantity, record.price)?;
        let is_pending = record.settlement_count == account.portfolio.summary.settlement_count;
        let contract_credit = if is_pending { record.contract_credit } else { 0 };
        let credit = i128::from(contract_credit) * i128::from(record.quantity.abs());
        let mut balance = self.compute_balance(account);
        balance.remove_trade(original.quote, original.quantity, original.value, credit);
        let mut lots = vec![original.reverse().to_lot(None)];
        if let Some((quantity, price)) = correction {
            let order = create_order(quantity, price)?;
            balance.add_trade(order.quote, order.quantity, order.value);
            lots.push(order.to_lot(Some(trade_id)));
            self.retain_trade(account, trade_id, order, state)?;
        } else {
            self.retain_trade(account, trade_id, original, TradeState::Cancelled)?;
        }
        account.portfolio.remove_trade_id(trade_id);
        self.write_changes(account, balance, &lots);
        Ok(())
    }
}

fn decide_amendment(
    accounts: &[Account],
    records: &[TradeRecord],
    correction: Correction,
) -> Result<Status, MarginError> {
    let first = records[0];
    let is_cancelled = first.state == TradeState::Cancelled;
    let is_other_side = |other: &TradeRecord| {
        other.has_terms(first.instrument, -first.quantity, first.price)
            && (other.state == TradeState::Cancelled) == is_cancelled
    };
    if records.len() == 1 && first.state == TradeState::Cleared {
        return Err(MarginError::MissingCounterparty);
    }
    Ok(match correction {
        _ if !records[1..].iter().all(is_other_side) => Status::Conflict,
        None if is_cancelled => Status::Unchanged,
        Some(_) if is_cancelled => Status::CancelledTrade,
        Some((quantity, price)) if first.has_terms(first.instrument, quantity, price) => {
            Status::Unchanged
        }
        _ if !accounts.iter().all(|account| account.has_space(2)) => Status::PortfolioFull,
        _ => Status::Applied,
    })
}

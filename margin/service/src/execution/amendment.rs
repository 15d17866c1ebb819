//! Cancellations and corrections. They state what really happened, so no margin is checked.

use super::trading::Order;
use super::{Account, Execution};
use crate::revision::MarginRevision;
use crate::trade_table::TradeRecord;
use crate::{Decimal, LotKind, Margin, MarginError, Name, ReplyBody, Status, TradeState};

/// The new terms of a trade.
#[derive(Clone, Copy)]
struct Correction {
    /// That of the first portfolio.
    quantity: i64,
    price: Decimal,
    is_confirmed: bool,
}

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
        is_confirmed: bool,
    ) -> Result<ReplyBody, MarginError> {
        let correction = Correction { quantity, price, is_confirmed };
        let (status, margin, counterparty_margin) =
            self.amend_trade(accounts, trade_id, Some(correction))?;
        Ok(ReplyBody::CorrectTrade { status, margin, counterparty_margin })
    }

    /// `accounts` are the portfolio and its counterparty, if the request names one. Without a
    /// `correction`, the trade is cancelled.
    fn amend_trade(
        &self,
        accounts: &mut [Account],
        trade_id: &Name,
        correction: Option<Correction>,
    ) -> Result<(Status, Margin, Option<Margin>), MarginError> {
        let records = accounts.iter().map(|account| self.find_trade(account, trade_id));
        let records: Option<Vec<TradeRecord>> = records.collect::<Result<_, _>>()?;
        let status = match &records {
            Some(records) => self.amend_sides(accounts, trade_id, records, correction)?,
            None => Status::UnknownTrade,
        };
        let margin = self.compute_current_margin(&accounts[0])?;
        let counterparty_margin = accounts.get(1).map(|other| self.compute_current_margin(other));
        Ok((status, margin, counterparty_margin.transpose()?))
    }

    /// `records` has the trade in each of `accounts`.
    fn amend_sides(
        &self,
        accounts: &mut [Account],
        trade_id: &Name,
        records: &[TradeRecord],
        correction: Option<Correction>,
    ) -> Result<Status, MarginError> {
        if let Some(status) = check_records(records, correction)? {
            return Ok(status);
        }
        let Some(kinds) = self.match_sides(accounts, trade_id)? else {
            return Ok(Status::Conflict);
        };
        let create_order = |Correction { quantity, price, is_confirmed }| {
            let order = self.create_order_at_index(records[0].instrument, quantity, Some(price));
            order.map(|order| order.confirm_if(is_confirmed))
        };
        let corrected = correction.map(create_order);
        if matches!(corrected, Some(Ok(order)) if self.is_outside_band(order)) {
            return Ok(Status::OutsideBand);
        }
        if !accounts.iter().all(|account| self.has_space(account, 2)) {
            return Ok(Status::PortfolioFull);
        }
        let mut corrected = corrected.transpose()?;
        for ((account, &record), kind) in accounts.iter_mut().zip(records).zip(kinds) {
            self.replace_trade(account, trade_id, record, corrected, kind)?;
            corrected = corrected.map(Order::reverse);
        }
        Ok(Status::Applied)
    }

    /// Checks that `accounts` have all sides of the trade that are in the book. Returns the kind of
    /// a corrected lot in each, or `None` if their lots belong to different trades.
    fn match_sides(
        &self,
        accounts: &[Account],
        trade_id: &Name,
    ) -> Result<Option<[LotKind; 2]>, MarginError> {
        let booked = [LotKind::Booked; 2];
        let [first, second] = accounts else {
            if self.is_balanced() && self.find_lot_kind(&accounts[0], trade_id)? != LotKind::Booked
            {
                return Err(MarginError::UnknownCounterparty(trade_id.clone()));
            }
            return Ok(Some(booked));
        };
        let cleared = [second, first].map(|other| LotKind::Cleared(other.portfolio.get_id()));
        if !self.is_balanced() {
            return Ok(Some(cleared));
        }
        Ok(match [self.find_lot_kind(first, trade_id)?, self.find_lot_kind(second, trade_id)?] {
            [LotKind::Unknown, LotKind::Unknown] => Some(cleared),
            kinds => [booked, cleared].contains(&kinds).then_some(kinds),
        })
    }

    /// Fails unless the portfolio still has the trade's position and the profit from its price.
    fn find_lot_kind(&self, account: &Account, trade_id: &Name) -> Result<LotKind, MarginError> {
        let portfolio = &account.portfolio;
        let open_lot =
            portfolio.find_lot(trade_id).filter(|&(index, _)| !portfolio.is_closed(index));
        let Some((index, lot)) = open_lot else {
            let (trade_id, portfolio) = (trade_id.clone(), portfolio.summary.name.clone());
            return Err(MarginError::ClosedLot { trade_id, portfolio });
        };
        if lot.kind == LotKind::Migrated
            || index < portfolio.get_migrated_record_count(&self.market)
        {
            return Err(MarginError::MigratedLot(trade_id.clone()));
        }
        Ok(lot.kind)
    }

    /// Appends a lot that reverses `record`, and one of `kind` with the `corrected` terms.
    fn replace_trade(
        &self,
        account: &mut Account,
        trade_id: &Name,
        record: TradeRecord,
        corrected: Option<Order>,
        kind: LotKind,
    ) -> Result<(), MarginError> {
        let original =
            self.create_order_at_index(record.instrument, record.quantity, Some(record.price))?;
        let original_credit = self.find_pending_credit(account, trade_id, record)?;
        let credit = original.compute_total_credit(original_credit);
        let mut balance = self.compute_balance(account);
        balance.remove_trade(original.quote, original.quantity, original.value, credit);
        let mut lots = vec![self.create_lot(original.reverse(), None, LotKind::Unknown)];
        if let Some(order) = corrected {
            let contract_credit = self.compute_corrected_credit(original, original_credit, order);
            let credit = order.compute_total_credit(contract_credit);
            balance.add_trade(order.quote, order.quantity, order.value, credit);
            lots.push(self.record_trade(account, trade_id, order, contract_credit, kind)?);
        } else {
            self.retain_trade(account, trade_id, original, 0, TradeState::Cancelled)?;
        }
        if corrected.is_none() && self.is_balanced() {
            account.portfolio.mark_cancelled(trade_id);
        } else {
            account.portfolio.remove_trade_id(trade_id);
        }
        self.write_changes(account, balance, &lots);
        Ok(())
    }

    /// Returns the pending credit per contract of `corrected`. What the market has moved since the
    /// `original` trade is profit, not credit, so the credit grows at most by the price's improvement.
    fn compute_corrected_credit(
        &self,
        original: Order,
        original_credit: i64,
        corrected: Order,
    ) -> i64 {
        let (credit, sign) = (corrected.compute_contract_credit(), corrected.quantity.signum());
        if !self.is_balanced() || sign != original.quantity.signum() {
            return credit;
        }
        (original_credit + (original.value - corrected.value) * sign).clamp(0, credit)
    }

    /// Returns the trade's pending credit per contract. Before revision 3, only `record` had it. Fails
    /// if neither has it, unless the portfolio has no credit that it could be part of.
    fn find_pending_credit(
        &self,
        Account { portfolio, .. }: &Account,
        trade_id: &Name,
        record: TradeRecord,
    ) -> Result<i64, MarginError> {
        let (summary, lot) = (&portfolio.summary, portfolio.find_lot(trade_id));
        // The import of an earlier release gave each retained trade a credit of 0.
        let is_imported =
            lot.as_ref().is_some_and(|&(index, _)| index < summary.imported_record_count as usize);
        let retained_credit =
            record.get_credit().filter(|credit| credit.contract_value > 0 || !is_imported);
        match lot.and_then(|(_, lot)| lot.credit).or(retained_credit) {
            Some(credit) => Ok(credit.get_pending_value(summary.settlement_count)),
            None if self.revision.tracks_lot_credit() && portfolio.has_unattributed_credit() => {
                let (trade_id, portfolio) = (trade_id.clone(), summary.name.clone());
                Err(MarginError::UnknownCredit { trade_id, portfolio })
            }
            None => Ok(0),
        }
    }
}

/// Returns the status of an amendment if `records` alone show that it changes nothing.
fn check_records(
    records: &[TradeRecord],
    correction: Option<Correction>,
) -> Result<Option<Status>, MarginError> {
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
        _ if !records[1..].iter().all(is_other_side) => Some(Status::Conflict),
        None => is_cancelled.then_some(Status::Unchanged),
        Some(_) if is_cancelled => Some(Status::CancelledTrade),
        Some(Correction { quantity, price, .. }) => {
            first.has_terms(first.instrument, quantity, price).then_some(Status::Unchanged)
        }
    })
}

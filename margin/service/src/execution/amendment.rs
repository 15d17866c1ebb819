//! Cancellations and corrections. They state what really happened, so no margin is checked.

use super::trading::Order;
use super::{Account, Execution};
use crate::revision::MarginRevision;
use crate::risk::Balance;
use crate::trade_table::TradeRecord;
use crate::{Decimal, Lot, LotKind, Margin, MarginError, Name, Status, TradeState};

/// The new terms of a trade.
pub(super) struct Correction {
    /// Each leg's instrument if the request names it, the first portfolio's quantity, and the price.
    pub legs: Vec<(Option<u32>, i64, Decimal)>,
    pub is_confirmed: bool,
}

impl Execution<'_> {
    /// `accounts` are the portfolio and its counterparty, if the request names one. Without a
    /// `correction`, the trade is cancelled.
    pub(super) fn amend_trade(
        &self,
        accounts: &mut [Account],
        trade_id: &Name,
        correction: Option<&Correction>,
    ) -> Result<(Status, Margin, Option<Margin>), MarginError> {
        let sides = accounts.iter().map(|account| self.find_trade(account, trade_id));
        let sides: Vec<Vec<TradeRecord>> = sides.collect::<Result<_, _>>()?;
        let mut balances = Vec::from_iter(accounts.iter().map(|it| self.compute_balance(it)));
        let status = match sides.iter().any(Vec::is_empty) {
            true => Status::UnknownTrade,
            false => self.amend_sides(accounts, &mut balances, trade_id, &sides, correction)?,
        };
        let margin = self.compute_reported_margin(&balances[0])?;
        let counterparty_margin = balances.get(1).map(|other| self.compute_reported_margin(other));
        Ok((status, margin, counterparty_margin.transpose()?))
    }

    /// `sides` has the trade's legs in each of `accounts`, and `balances` follows their changes.
    fn amend_sides(
        &self,
        accounts: &mut [Account],
        balances: &mut [Balance],
        trade_id: &Name,
        sides: &[Vec<TradeRecord>],
        correction: Option<&Correction>,
    ) -> Result<Status, MarginError> {
        if let Some(status) = check_records(sides, correction)? {
            return Ok(status);
        }
        let Some(kinds) = self.match_sides(accounts, trade_id)? else {
            return Ok(Status::Conflict);
        };
        let corrected = correction.iter().flat_map(|correction| {
            correction.legs.iter().zip(&sides[0]).map(|(&(_, quantity, price), record)| {
                let order = self.create_order_at_index(record.instrument, quantity, Some(price))?;
                Ok(order.confirm_if(correction.is_confirmed))
            })
        });
        let corrected: Result<Vec<Order>, MarginError> = corrected.collect();
        corrected.iter().try_for_each(|legs| self.check_price_signs(legs))?;
        if corrected.iter().flatten().any(|&order| self.is_outside_band(order)) {
            return Ok(Status::OutsideBand);
        }
        if !accounts.iter().all(|account| self.has_space(account, 2 * sides[0].len())) {
            return Ok(Status::PortfolioFull);
        }
        let mut corrected = corrected?;
        for (index, (account, balance)) in accounts.iter_mut().zip(balances).enumerate() {
            self.replace_trade(
                account,
                balance,
                trade_id,
                &sides[index],
                &corrected,
                kinds[index],
            )?;
            corrected.iter_mut().for_each(|order| *order = order.reverse());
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
        let lots = portfolio.find_lots(trade_id);
        let open_lot = lots.first().filter(|(index, lot)| {
            !portfolio.is_closed(*index) && lots.len() == usize::from(lot.leg_count)
        });
        let Some(&(index, ref lot)) = open_lot else {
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

    /// Appends lots that reverse `records`, and lots of `kind` for the `corrected` legs, of which a
    /// cancellation has none.
    fn replace_trade(
        &self,
        account: &mut Account,
        balance: &mut Balance,
        trade_id: &Name,
        records: &[TradeRecord],
        corrected: &[Order],
        kind: LotKind,
    ) -> Result<(), MarginError> {
        let original_lots = account.portfolio.find_lots(trade_id);
        let (mut originals, mut new_legs) = (Vec::new(), Vec::new());
        for (index, &record) in records.iter().enumerate() {
            let original =
                self.create_order_at_index(record.instrument, record.quantity, Some(record.price))?;
            let original_credit =
                self.find_pending_credit(account, trade_id, record, original_lots.get(index))?;
            self.add_leg(balance, original.reverse(), -original_credit);
            if let Some(&order) = corrected.get(index) {
                let credit = self.compute_corrected_credit(original, original_credit, order);
                self.add_leg(balance, order, credit);
                new_legs.push((order, credit));
            }
            originals.push(original);
        }
        let create_reversal = |leg: &Order| self.create_lot(leg.reverse(), None, LotKind::Unknown);
        let mut lots = Vec::from_iter(originals.iter().map(create_reversal));
        if corrected.is_empty() {
            let legs = originals.into_iter().map(|leg| (leg, 0));
            self.retain_trade(account, trade_id, legs, TradeState::Cancelled)?;
        } else {
            lots.extend(self.record_trade(account, trade_id, &new_legs, kind)?);
        }
        if corrected.is_empty() && self.is_balanced() {
            account.portfolio.mark_cancelled(trade_id);
        } else {
            account.portfolio.remove_trade_id(trade_id);
        }
        self.write_changes(account, balance.clone(), &lots);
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

    /// Returns a leg's pending credit per contract. Before revision 3, only `record` had it. Fails
    /// if neither has it, unless the portfolio has no credit that it could be part of.
    fn find_pending_credit(
        &self,
        Account { portfolio, .. }: &Account,
        trade_id: &Name,
        record: TradeRecord,
        lot: Option<&(usize, Lot)>,
    ) -> Result<i64, MarginError> {
        let summary = &portfolio.summary;
        // The import of an earlier release gave each retained trade a credit of 0.
        let is_imported =
            lot.is_some_and(|&(index, _)| index < summary.imported_record_count as usize);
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

/// Returns the status of an amendment if the legs of its `sides` alone show that it changes nothing.
fn check_records(
    sides: &[Vec<TradeRecord>],
    correction: Option<&Correction>,
) -> Result<Option<Status>, MarginError> {
    let (legs, state) = (&sides[0], sides[0][0].state);
    let is_cancelled = state == TradeState::Cancelled;
    let is_other_side = |other: &Vec<TradeRecord>| {
        let opposite = legs.iter().map(|leg| (leg.instrument, -leg.quantity, leg.price));
        other.iter().map(TradeRecord::get_terms).eq(opposite)
            && (other[0].state == TradeState::Cancelled) == is_cancelled
    };
    if sides.len() == 1 && state == TradeState::Cleared {
        return Err(MarginError::MissingCounterparty);
    }
    Ok(match correction {
        _ if !sides[1..].iter().all(is_other_side) => Some(Status::Conflict),
        None => is_cancelled.then_some(Status::Unchanged),
        Some(_) if is_cancelled => Some(Status::CancelledTrade),
        Some(Correction { legs: new_legs, .. }) => {
            let mut pairs = legs.iter().zip(new_legs);
            let has_instruments =
                pairs.clone().all(|(leg, new)| new.0.is_none_or(|it| it == leg.instrument));
            if legs.len() != new_legs.len() || !has_instruments {
                return Err(MarginError::LegMismatch(legs.len()));
            }
            pairs
                .all(|(leg, new)| (leg.quantity, leg.price) == (new.1, new.2))
                .then_some(Status::Unchanged)
        }
    })
}

//! Orders, trades and transfers. One function decides them all, so a check and a booking agree.

use super::{Account, Execution};
use crate::authorization::{is_clearing_house, is_reduce_only};
use crate::limits::{FULL_RECORD_COUNT, MAX_RECORD_COUNT};
use crate::market::Quote;
use crate::portfolio::MAX_LOT_RECORD_COUNT;
use crate::revision::MarginRevision;
use crate::risk::{Balance, Valuation};
use crate::trade_table::{TradeKey, TradeRecord, has_lost_trades};
use crate::{
    Decimal, Lot, LotCredit, LotKind, Margin, MarginError, Name, ReplyBody, Status, TradeState,
};

const REJECTION_PRECEDENCE: [Status; 4] =
    [Status::OutsideBand, Status::PortfolioFull, Status::ReduceOnly, Status::InsufficientMargin];

/// A quantity of a listed instrument at a valid price.
#[derive(Clone, Copy)]
pub(super) struct Order {
    pub instrument: u32,
    pub quantity: i64,
    pub price: Decimal,
    /// The value of one contract at `price`.
    pub value: i64,
    pub quote: Quote,
    /// Whether `price` may be outside the band.
    pub is_confirmed: bool,
}

impl Order {
    /// Returns the other side.
    pub fn reverse(self) -> Self {
        Self { quantity: -self.quantity, ..self }
    }

    pub fn confirm_if(self, is_confirmed: bool) -> Self {
        Self { is_confirmed, ..self }
    }

    /// Returns the gain per contract against the market price. It is pending until settlement,
    /// whereas a loss counts at once, so a trade never raises the equity.
    pub fn compute_contract_credit(self) -> i64 {
        ((self.quote.value - self.value) * self.quantity.signum()).max(0)
    }

    pub fn compute_total_credit(self, contract_credit: i64) -> i128 {
        i128::from(contract_credit) * i128::from(self.quantity.abs())
    }
}

/// Whether an order may fill in one portfolio, and what that leads to.
struct Decision {
    status: Status,
    balance: Balance,
    margin: Margin,
}

impl Account<'_> {
    pub(super) fn has_full_record_count(&self) -> bool {
        self.portfolio.get_record_count() >= FULL_RECORD_COUNT
    }
}

impl Execution<'_> {
    /// `price` defaults to the market price.
    pub(super) fn create_order(
        &self,
        instrument: &Name,
        quantity: i64,
        price: Option<Decimal>,
    ) -> Result<Order, MarginError> {
        self.create_order_at_index(self.market.find_instrument(instrument)?, quantity, price)
    }

    pub(super) fn create_order_at_index(
        &self,
        instrument: u32,
        quantity: i64,
        price: Option<Decimal>,
    ) -> Result<Order, MarginError> {
        let quote = self.market.get_quote(instrument);
        let (price, value) = match price {
            Some(price) => (price, self.market.convert_price(instrument, price)?),
            None => (self.market.compute_price(instrument), quote.value),
        };
        Ok(Order { instrument, quantity, price, value, quote, is_confirmed: false })
    }

    /// Returns the lot of a trade. Revision 1 stores no `kind`.
    pub(super) fn create_lot(&self, order: Order, trade_id: Option<&Name>, kind: LotKind) -> Lot {
        let Order { instrument, quantity, price, .. } = order;
        let kind = if self.is_balanced() { kind } else { LotKind::Unknown };
        Lot { instrument, quantity, price, trade_id: trade_id.cloned(), kind, credit: None }
    }

    /// Returns whether the object can take `lot_count` more lots of any size, even if it is full.
    pub(super) fn has_space(&self, account: &Account, lot_count: usize) -> bool {
        let lot_record_count = MAX_LOT_RECORD_COUNT
            + usize::from(self.is_balanced())
            + usize::from(self.revision.tracks_lot_credit());
        self.fits_record_count(account, MAX_RECORD_COUNT - lot_count * lot_record_count)
    }

    pub(super) fn is_full(&self, account: &Account) -> bool {
        !self.fits_record_count(account, FULL_RECORD_COUNT - 1)
    }

    /// From revision 3 on, the records that netting would remove do not count.
    pub(super) fn fits_record_count(&self, account: &Account, max_count: usize) -> bool {
        account.portfolio.get_record_count() <= max_count
            || self.revision.tracks_lot_credit()
                && account.portfolio.count_netted_records(&self.market, self.running_time)
                    <= max_count
    }

    pub(super) fn is_outside_band(&self, order: Order) -> bool {
        let band_bp = self.market.get_class(order.quote.risk_class.into()).price_band_bp;
        self.is_balanced()
            && !order.is_confirmed
            && order.quote.is_outside_band(order.value, band_bp)
    }

    pub(super) fn check_order(
        &self,
        account: &Account,
        order: Order,
    ) -> Result<ReplyBody, MarginError> {
        let Decision { status, margin, .. } = self.decide_order(account, order, None)?;
        let reason = (status != Status::Applied).then_some(status);
        Ok(ReplyBody::CheckOrder { would_pass: reason.is_none(), reason, margin })
    }

    pub(super) fn book_trade(
        &self,
        account: &mut Account,
        trade_id: &Name,
        order: Order,
        order_id: Option<&Name>,
    ) -> Result<ReplyBody, MarginError> {
        if let Some(status) = self.check_repetition(account, trade_id, order)? {
            return Ok(ReplyBody::BookTrade {
                status,
                margin: self.compute_current_margin(account)?,
            });
        }
        trade_id.check_creation("trade_id", self.revision)?;
        let Decision { status, mut balance, margin } =
            self.decide_order(account, order, order_id)?;
        if status == Status::Applied {
            let credit = order.compute_contract_credit();
            let lot = self.record_trade(account, trade_id, order, credit, LotKind::Booked)?;
            self.retain_filled_order(account, &mut balance, order_id)?;
            self.write_changes(account, balance, &[lot]);
        }
        Ok(ReplyBody::BookTrade { status, margin })
    }

    /// The buyer is first, and `order` is its side.
    pub(super) fn clear_trade<'a>(
        &self,
        [buyer, seller]: [&mut Account<'a>; 2],
        trade_id: &Name,
        order: Order,
        order_ids: [Option<&Name>; 2],
    ) -> Result<ReplyBody, MarginError> {
        let repetitions = (
            self.check_repetition(buyer, trade_id, order)?,
            self.check_repetition(seller, trade_id, order.reverse())?,
        );
        if repetitions != (None, None) {
            let kind = buyer.portfolio.find_lot(trade_id).map(|(_, lot)| lot.kind);
            let has_other_seller =
                matches!(kind, Some(LotKind::Cleared(id)) if id != seller.portfolio.get_id());
            let common =
                repetitions.0.filter(|_| repetitions.0 == repetitions.1 && !has_other_seller);
            return Ok(ReplyBody::ClearTrade {
                status: common.unwrap_or(Status::Conflict),
                buyer_margin: self.compute_current_margin(buyer)?,
                seller_margin: self.compute_current_margin(seller)?,
            });
        }
        trade_id.check_creation("trade_id", self.revision)?;
        let sides = [(buyer, order, order_ids[0]), (seller, order.reverse(), order_ids[1])];
        let (status, [buyer_margin, seller_margin]) =
            self.book_both_sides(sides, Some(trade_id))?;
        Ok(ReplyBody::ClearTrade { status, buyer_margin, seller_margin })
    }

    pub(super) fn transfer_position<'a>(
        &self,
        source: &mut Account<'a>,
        destination: &mut Account<'a>,
        order: Order,
    ) -> Result<ReplyBody, MarginError> {
        let (status, [source_margin, destination_margin]) = if source
            .portfolio
            .is_reduced_by(order.instrument, -order.quantity)
        {
            let sides = [(source, order.reverse(), None), (destination, order, None)];
            self.book_both_sides(sides, None)?
        } else {
            let margins =
                [self.compute_current_margin(source)?, self.compute_current_margin(destination)?];
            (Status::InsufficientPosition, margins)
        };
        Ok(ReplyBody::TransferPosition { status, source_margin, destination_margin })
    }

    /// Each side is a portfolio, its order, and the identifier of its reservation.
    fn book_both_sides<'a>(
        &self,
        sides: [(&mut Account<'a>, Order, Option<&Name>); 2],
        trade_id: Option<&Name>,
    ) -> Result<(Status, [Margin; 2]), MarginError> {
        let [first, second] = sides
            .each_ref()
            .map(|(account, order, order_id)| self.decide_order(account, *order, *order_id));
        let decisions = [first?, second?];
        let margins = decisions.each_ref().map(|decision| decision.margin);
        let mut statuses = decisions.each_ref().map(|decision| decision.status);
        if self.revision.ranks_rejections() {
            statuses.sort_by_key(|status| {
                REJECTION_PRECEDENCE.iter().position(|other| other == status)
            });
        }
        if let Some(status) = statuses.into_iter().find(|&status| status != Status::Applied) {
            return Ok((status, margins));
        }
        let kinds = [1, 0].map(|other| LotKind::Cleared(sides[other].0.portfolio.get_id()));
        for (((account, order, order_id), mut decision), kind) in
            sides.into_iter().zip(decisions).zip(kinds)
        {
            let credit = order.compute_contract_credit();
            let lot = match trade_id {
                Some(trade_id) => self.record_trade(account, trade_id, order, credit, kind)?,
                None => self.create_lot(order, None, kind),
            };
            self.retain_filled_order(account, &mut decision.balance, order_id)?;
            self.write_changes(account, decision.balance, &[lot]);
        }
        Ok((Status::Applied, margins))
    }

    fn decide_order(
        &self,
        account: &Account,
        order: Order,
        order_id: Option<&Name>,
    ) -> Result<Decision, MarginError> {
        let previous = self.compute_balance(account);
        let mut balance = previous.clone();
        let reservation = order_id.and_then(|id| self.consume_reservation(&mut balance, id, order));
        let credit = order.compute_total_credit(order.compute_contract_credit());
        balance.add_trade(order.quote, order.quantity, order.value, credit);
        let valuation = self.compute_valuation(&balance)?;
        let is_reducing = || account.portfolio.is_reduced_by(order.instrument, order.quantity);

        let status = if self.is_outside_band(order) {
            Status::OutsideBand
        } else if !self.has_space(account, 1) {
            Status::PortfolioFull
        } else if let Some(reservation) = reservation {
            let is_refused = is_reduce_only(self.caller)
                && reservation.limits.is_some_and(|limits| limits.is_reduce_only)
                && valuation.get_requirement()
                    >= self.compute_valuation(&previous)?.get_requirement();
            if is_refused { Status::ReduceOnly } else { Status::Applied }
        } else if self.is_full(account) && !is_reducing() {
            Status::PortfolioFull
        } else if is_reduce_only(self.caller) && !self.is_risk_lowered(&previous, &valuation)? {
            Status::ReduceOnly
        } else if valuation.is_covered()
            || (is_clearing_house(self.caller) && is_reducing())
            || valuation.get_exact_excess() > self.compute_valuation(&previous)?.get_exact_excess()
        {
            Status::Applied
        } else {
            Status::InsufficientMargin
        };
        Ok(Decision { status, balance, margin: self.format_margin(&valuation) })
    }

    /// From revision 3, the requirement must fall without the open orders too, which may be released.
    fn is_risk_lowered(&self, previous: &Balance, after: &Valuation) -> Result<bool, MarginError> {
        let before = self.compute_valuation(previous)?;
        Ok(after.get_committed() < before.get_committed()
            && (!self.revision.has_strict_reduce_only()
                || after.get_requirement() < before.get_requirement()))
    }

    pub(super) fn compute_current_margin(&self, account: &Account) -> Result<Margin, MarginError> {
        self.compute_margin(&self.compute_balance(account))
    }

    /// Returns the status of `order` if `trade_id` is in use.
    fn check_repetition(
        &self,
        account: &Account,
        trade_id: &Name,
        order: Order,
    ) -> Result<Option<Status>, MarginError> {
        if self.is_prediction {
            return Ok(None);
        }
        Ok(self.find_trade(account, trade_id)?.map(|record| {
            if !record.has_terms(order.instrument, order.quantity, order.price) {
                Status::Conflict
            } else if record.state == TradeState::Cancelled {
                Status::CancelledTrade
            } else {
                Status::DuplicateTrade
            }
        }))
    }

    /// The tables have the recent trades. Older and imported ones are known as long as their lots.
    pub(super) fn find_trade(
        &self,
        account: &Account,
        trade_id: &Name,
    ) -> Result<Option<TradeRecord>, MarginError> {
        let tables = account.trade_table.as_deref().into_iter().chain(account.legacy_trade_table);
        let key = TradeKey::new(account.portfolio.get_id(), trade_id);
        let convert_lot = |(_, lot)| TradeRecord::from_lot(&lot);
        let record = TradeRecord::find(tables.clone(), key, self.running_time)?;
        if !tables.into_iter().any(|table| has_lost_trades(table, self.running_time)) {
            let find_lot = || account.portfolio.find_unretained_lot(trade_id, self.running_time);
            return Ok(record.or_else(|| find_lot().map(convert_lot)));
        }
        // The lost node may have had an amendment that superseded `record`.
        let lot = account.portfolio.find_lot(trade_id).map(convert_lot);
        lot.or(record).map(Some).ok_or_else(|| MarginError::LostTradeTable(trade_id.clone()))
    }

    /// Retains a trade that stands, and returns its lot.
    pub(super) fn record_trade(
        &self,
        account: &mut Account,
        trade_id: &Name,
        order: Order,
        contract_credit: i64,
        kind: LotKind,
    ) -> Result<Lot, MarginError> {
        let state = if kind == LotKind::Booked { TradeState::Booked } else { TradeState::Cleared };
        self.retain_trade(account, trade_id, order, contract_credit, state)?;
        let credit = (self.revision.tracks_lot_credit()).then_some(LotCredit {
            contract_value: contract_credit,
            settlement_count: account.portfolio.summary.settlement_count,
        });
        Ok(Lot { credit, ..self.create_lot(order, Some(trade_id), kind) })
    }

    /// A full table is an error, which discards the writes to the other side too.
    pub(super) fn retain_trade(
        &self,
        account: &mut Account,
        trade_id: &Name,
        order: Order,
        contract_credit: i64,
        state: TradeState,
    ) -> Result<(), MarginError> {
        let summary = &account.portfolio.summary;
        let mut record = TradeRecord::new(order.instrument, order.quantity, order.price, state);
        if contract_credit > 0 {
            record.contract_credit = contract_credit;
            record.settlement_count = summary.settlement_count;
        }
        let table = account.trade_table.as_mut().expect("the plan names the trade's table");
        let key = TradeKey::new(account.portfolio.get_id(), trade_id);
        let result = record.insert(table, key, self.running_time);
        result.map_err(|_| MarginError::RetentionFull(summary.name.clone()))
    }
}

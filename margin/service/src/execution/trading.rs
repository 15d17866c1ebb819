//! Orders, trades and transfers. One function decides them all, so a check and a booking agree.

use super::{Account, Execution};
use crate::authorization::{is_clearing_house, is_reduce_only};
use crate::limits::{FULL_RECORD_COUNT, MAX_RECORD_COUNT, TRADE_RETENTION};
use crate::market::Quote;
use crate::portfolio::MAX_LOT_RECORD_COUNT;
use crate::revision::MarginRevision;
use crate::risk::{Balance, Valuation};
use crate::trade_table::{TradeKey, TradeRecord, has_lost_trades};
use crate::{
    Decimal, Leg, Lot, LotCredit, LotKind, Margin, MarginError, Name, ReplyBody, Status, TradeState,
};

const REJECTION_PRECEDENCE: [Status; 5] = [
    Status::Expired,
    Status::OutsideBand,
    Status::PortfolioFull,
    Status::ReduceOnly,
    Status::InsufficientMargin,
];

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

    pub fn get_position(self) -> (u32, i64) {
        (self.instrument, self.quantity)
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

/// One portfolio's side of a trade.
#[derive(Clone, Copy)]
pub(super) struct Booking<'a> {
    pub legs: &'a [Order],
    /// The reservation that the legs fill.
    pub order_id: Option<&'a Name>,
    /// Whether it passes whatever the margin.
    pub allows_deficit: bool,
    /// Whether it has `allows_deficit`, and reduces each position of the trade's other side.
    pub closes_other_side: bool,
}

impl<'a> Booking<'a> {
    pub fn new(legs: &'a [Order]) -> Self {
        Self { legs, order_id: None, allows_deficit: false, closes_other_side: false }
    }
}

/// Pairs each of `legs` with its pending credit per contract as a new trade.
fn add_credits(legs: &[Order]) -> Vec<(Order, i64)> {
    legs.iter().map(|&leg| (leg, leg.compute_contract_credit())).collect()
}

/// Whether an order may fill in one portfolio, and what that leads to.
struct Decision {
    status: Status,
    balance: Balance,
    /// An error if the order passes and leaves a position in an option without a risk array.
    margin: Result<Margin, MarginError>,
}

/// Returns the margin for a trade's reply. Only one that has taken effect may lack it, since a client of
/// release 0.5 reports such a reply as unreadable.
fn report_margin(
    status: Status,
    margin: Result<Margin, MarginError>,
) -> Result<Option<Margin>, MarginError> {
    match margin {
        Err(MarginError::MissingRiskArray(_)) if status.is_success() => Ok(None),
        result => result.map(Some),
    }
}

impl Account<'_> {
    pub(super) fn has_full_record_count(&self) -> bool {
        self.portfolio.get_record_count() >= FULL_RECORD_COUNT
    }

    fn is_reduced_by(&self, legs: &[Order]) -> bool {
        self.portfolio.is_reduced_by(legs.iter().map(|leg| leg.get_position()))
    }
}

/// Returns whether `legs` also trade the instrument of `leg` in the other direction. Such legs can lose
/// any amount without changing the position.
fn has_opposite_leg(legs: &[Order], leg: &Order) -> bool {
    let is_opposite = |other: &Order| (other.quantity > 0) != (leg.quantity > 0);
    legs.iter().any(|other| other.instrument == leg.instrument && is_opposite(other))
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

    pub(super) fn create_orders(
        &self,
        legs: &[Leg],
        is_confirmed: bool,
    ) -> Result<Vec<Order>, MarginError> {
        let orders =
            legs.iter().map(|leg| self.create_order(&leg.instrument, leg.quantity, leg.price));
        orders.map(|order| Ok(order?.confirm_if(is_confirmed))).collect()
    }

    pub(super) fn create_order_at_index(
        &self,
        instrument: u32,
        quantity: i64,
        price: Option<Decimal>,
    ) -> Result<Order, MarginError> {
        if self.market.is_removed(instrument) {
            return Err(MarginError::RemovedInstrument);
        }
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
        Lot { kind, ..Lot::new(instrument, quantity, price, trade_id.cloned()) }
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

    /// A position can always move at the market price, even if an earlier revision made that negative.
    pub(super) fn check_price_signs(&self, legs: &[Order]) -> Result<(), MarginError> {
        let mut negative = legs.iter().filter(|leg| leg.value < 0 && leg.value != leg.quote.value);
        negative.try_for_each(|&Order { instrument, price, .. }| {
            let get_name = || self.market.get_instrument_name(instrument);
            self.market.get_terms(instrument).check_price_sign(price, self.revision, get_name)
        })
    }

    /// The clearing house may still book the last day's trades, until it sets the final price.
    pub(super) fn is_past_trading(&self, instrument: u32) -> bool {
        let terms = self.market.get_terms(instrument);
        terms.is_expired
            || !is_clearing_house(self.caller)
                && terms.expiry.is_some_and(|it| it.is_past(self.now))
    }

    /// Returns why `orders` would not pass together, and the margin as if they filled.
    pub(super) fn check_orders(
        &self,
        account: &Account,
        orders: &[Order],
    ) -> Result<(Option<Status>, Option<Margin>), MarginError> {
        let Decision { status, margin, .. } = self.decide_booking(account, Booking::new(orders))?;
        Ok(((status != Status::Applied).then_some(status), report_margin(status, margin)?))
    }

    pub(super) fn book_trade(
        &self,
        account: &mut Account,
        trade_id: &Name,
        booking: Booking,
    ) -> Result<(Status, Option<Margin>), MarginError> {
        if let Some(status) = self.check_repetition(account, trade_id, booking.legs)? {
            return Ok((status, self.compute_repeated_margin(status, account)?));
        }
        trade_id.check_creation("trade_id", self.revision)?;
        let Decision { status, balance, margin } = self.decide_booking(account, booking)?;
        if status == Status::Applied {
            self.commit_booking(account, Some(trade_id), booking, balance, LotKind::Booked)?;
        }
        Ok((status, report_margin(status, margin)?))
    }

    /// `purchase` is the buyer's side. Returns the margins of the buyer and the seller.
    pub(super) fn clear_trade<'a>(
        &self,
        [buyer, seller]: [&mut Account<'a>; 2],
        trade_id: &Name,
        purchase: Booking,
        seller_order_id: Option<&Name>,
    ) -> Result<(Status, [Option<Margin>; 2]), MarginError> {
        let legs = Vec::from_iter(purchase.legs.iter().map(|leg| leg.reverse()));
        let sale = Booking { legs: &legs, order_id: seller_order_id, ..purchase };
        let repetitions = (
            self.check_repetition(buyer, trade_id, purchase.legs)?,
            self.check_repetition(seller, trade_id, sale.legs)?,
        );
        if repetitions != (None, None) {
            let kind = buyer.portfolio.find_lots(trade_id).first().map(|(_, lot)| lot.kind);
            let has_other_seller =
                matches!(kind, Some(LotKind::Cleared(id)) if id != seller.portfolio.get_id());
            let common =
                repetitions.0.filter(|_| repetitions.0 == repetitions.1 && !has_other_seller);
            let status = common.unwrap_or(Status::Conflict);
            let buyer_margin = self.compute_repeated_margin(status, buyer)?;
            return Ok((status, [buyer_margin, self.compute_repeated_margin(status, seller)?]));
        }
        trade_id.check_creation("trade_id", self.revision)?;
        let is_closing = |account: &Account, side: Booking| {
            side.allows_deficit && account.is_reduced_by(side.legs)
        };
        let (purchase, sale) = (
            Booking { closes_other_side: is_closing(seller, sale), ..purchase },
            Booking { closes_other_side: is_closing(buyer, purchase), ..sale },
        );
        let (status, [buyer_margin, seller_margin]) =
            self.book_both_sides([(buyer, purchase), (seller, sale)], Some(trade_id))?;
        Ok((status, [report_margin(status, buyer_margin)?, report_margin(status, seller_margin)?]))
    }

    pub(super) fn transfer_position<'a>(
        &self,
        source: &mut Account<'a>,
        destination: &mut Account<'a>,
        order: Order,
    ) -> Result<ReplyBody, MarginError> {
        let (status, [source_margin, destination_margin]) = if source
            .portfolio
            .is_reduced_by([order.reverse().get_position()])
        {
            let (sale, purchase) = ([order.reverse()], [order]);
            let sides = [(source, Booking::new(&sale)), (destination, Booking::new(&purchase))];
            let (status, [source_margin, destination_margin]) =
                self.book_both_sides(sides, None)?;
            (status, [source_margin?, destination_margin?])
        } else {
            let margins =
                [self.compute_current_margin(source)?, self.compute_current_margin(destination)?];
            (Status::InsufficientPosition, margins)
        };
        Ok(ReplyBody::TransferPosition { status, source_margin, destination_margin })
    }

    fn book_both_sides<'a>(
        &self,
        sides: [(&mut Account<'a>, Booking); 2],
        trade_id: Option<&Name>,
    ) -> Result<(Status, [Result<Margin, MarginError>; 2]), MarginError> {
        let [first, second] =
            sides.each_ref().map(|(account, booking)| self.decide_booking(account, *booking));
        let decisions = [first?, second?];
        let margins = decisions.each_ref().map(|decision| decision.margin.clone());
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
        for (((account, booking), decision), kind) in sides.into_iter().zip(decisions).zip(kinds) {
            self.commit_booking(account, trade_id, booking, decision.balance, kind)?;
        }
        Ok((Status::Applied, margins))
    }

    /// `balance` includes `booking`.
    fn commit_booking(
        &self,
        account: &mut Account,
        trade_id: Option<&Name>,
        booking: Booking,
        mut balance: Balance,
        kind: LotKind,
    ) -> Result<(), MarginError> {
        let lots = match trade_id {
            Some(trade_id) => {
                self.record_trade(account, trade_id, &add_credits(booking.legs), kind)?
            }
            None => booking.legs.iter().map(|&leg| self.create_lot(leg, None, kind)).collect(),
        };
        self.retain_filled_order(account, &mut balance, booking.order_id)?;
        self.write_changes(account, balance, &lots);
        Ok(())
    }

    /// Adds a leg whose pending credit per contract is `contract_credit`.
    pub(super) fn add_leg(&self, balance: &mut Balance, leg: Order, contract_credit: i64) {
        let credit = leg.compute_total_credit(contract_credit);
        balance.add_trade(&self.market, leg.get_position(), leg.value, credit);
    }

    fn decide_booking(&self, account: &Account, booking: Booking) -> Result<Decision, MarginError> {
        let Booking { legs, order_id, allows_deficit, closes_other_side } = booking;
        self.check_price_signs(legs)?;
        order_id.iter().try_for_each(|order_id| self.check_order_id(account, order_id, legs))?;
        let previous = self.compute_balance(account);
        let mut balance = previous.clone();
        let reservation = order_id.and_then(|id| self.consume_reservation(&mut balance, id, legs));
        legs.iter().for_each(|&leg| self.add_leg(&mut balance, leg, leg.compute_contract_credit()));
        let is_reducing = || account.is_reduced_by(legs);
        let has_only_unvalued_legs = || {
            (legs.iter())
                .all(|leg| self.market.is_unvalued(leg.instrument) && !has_opposite_leg(legs, leg))
        };
        // These pass whatever the margin if they reduce their positions.
        let is_guaranteed = is_clearing_house(self.caller) || reservation.is_some();
        let valuation = match self.compute_valuation(&balance) {
            // Any other trade could use the margin that guarantees the fill of an omitted order.
            Err(_) if is_reducing() && (is_guaranteed || has_only_unvalued_legs()) => {
                self.compute_closing_valuation(&balance)
            }
            result => result,
        };
        let refusal = if legs.iter().any(|leg| self.is_past_trading(leg.instrument)) {
            Some(Status::Expired)
        } else if legs.iter().any(|&leg| self.is_outside_band(leg)) {
            Some(Status::OutsideBand)
        } else if !self.has_space(account, legs.len())
            || (reservation.is_none() && self.is_full(account) && !is_reducing())
        {
            Some(Status::PortfolioFull)
        } else {
            None
        };
        let needs_no_margin = || {
            (is_reducing() && has_only_unvalued_legs())
                || (!is_reduce_only(self.caller)
                    && (closes_other_side || (is_guaranteed && is_reducing())))
        };
        let valuation = match valuation {
            Err(error @ MarginError::MissingRiskArray(_))
                if self.revision.accepts_unvalued_closing_trades()
                    && refusal.is_none()
                    && needs_no_margin() =>
            {
                return Ok(Decision { status: Status::Applied, balance, margin: Err(error) });
            }
            result => result?,
        };
        let is_improved = |compare: &dyn Fn(&Valuation) -> bool| {
            let before = self.compute_baseline(&previous, legs)?;
            let is_closing =
                || is_reducing() && !legs.iter().any(|leg| has_opposite_leg(legs, leg));
            Ok::<_, MarginError>(before.map_or_else(is_closing, |before| compare(&before)))
        };

        let status = if let Some(status) = refusal {
            status
        } else if let Some(reservation) = reservation {
            let is_refused = is_reduce_only(self.caller)
                && reservation.limits.is_some_and(|limits| limits.is_reduce_only)
                && !is_improved(&|before| valuation.get_requirement() < before.get_requirement())?;
            if is_refused { Status::ReduceOnly } else { Status::Applied }
        } else if is_reduce_only(self.caller)
            && !is_improved(&|before| self.is_risk_lowered(before, &valuation))?
        {
            Status::ReduceOnly
        } else if valuation.is_covered()
            || allows_deficit
            || (is_clearing_house(self.caller) && is_reducing())
            || is_improved(&|before| valuation.get_exact_excess() > before.get_exact_excess())?
        {
            Status::Applied
        } else {
            Status::InsufficientMargin
        };
        Ok(Decision { status, balance, margin: Ok(self.format_margin(&valuation)) })
    }

    /// Returns the valuation that a trade of `legs` must improve, or `None` if it need only reduce its
    /// positions. Closing an option without a risk array is always an improvement, so any other legs
    /// must improve on that.
    fn compute_baseline(
        &self,
        previous: &Balance,
        legs: &[Order],
    ) -> Result<Option<Valuation>, MarginError> {
        match self.compute_closing_valuation(previous) {
            Err(_) if self.revision.accepts_unvalued_closing_trades() => {}
            result => return result.map(Some),
        }
        let is_closing =
            |leg: &&Order| self.market.is_unvalued(leg.instrument) && !has_opposite_leg(legs, leg);
        if legs.iter().all(|leg| is_closing(&leg)) {
            return Ok(None);
        }
        let mut closed = previous.clone();
        for &leg in legs.iter().filter(is_closing) {
            self.add_leg(&mut closed, leg, leg.compute_contract_credit());
        }
        Ok(self.compute_closing_valuation(&closed).ok())
    }

    /// From revision 3, the requirement must fall without the open orders too, which may be released.
    fn is_risk_lowered(&self, before: &Valuation, after: &Valuation) -> bool {
        after.get_committed() < before.get_committed()
            && (!self.revision.has_strict_reduce_only()
                || after.get_requirement() < before.get_requirement())
    }

    pub(super) fn compute_current_margin(&self, account: &Account) -> Result<Margin, MarginError> {
        self.compute_reported_margin(&self.compute_balance(account))
    }

    /// Returns the margin for the reply to a trade whose identifier is in use.
    fn compute_repeated_margin(
        &self,
        status: Status,
        account: &Account,
    ) -> Result<Option<Margin>, MarginError> {
        let margin = self.compute_current_margin(account);
        match self.revision.accepts_unvalued_closing_trades() {
            true => report_margin(status, margin),
            false => margin.map(Some),
        }
    }

    /// Returns the status of a trade of `legs` if `trade_id` is in use.
    fn check_repetition(
        &self,
        account: &Account,
        trade_id: &Name,
        legs: &[Order],
    ) -> Result<Option<Status>, MarginError> {
        if self.is_prediction {
            return Ok(None);
        }
        let records = self.find_trade(account, trade_id)?;
        let terms = legs.iter().map(|leg| (leg.instrument, leg.quantity, leg.price));
        Ok(records.first().map(|first| {
            if !records.iter().map(TradeRecord::get_terms).eq(terms) {
                Status::Conflict
            } else if first.state == TradeState::Cancelled {
                Status::CancelledTrade
            } else {
                Status::DuplicateTrade
            }
        }))
    }

    /// Returns the trade's legs, or none. The tables have the recent trades. Older and imported ones
    /// are known as long as their lots.
    pub(super) fn find_trade(
        &self,
        account: &Account,
        trade_id: &Name,
    ) -> Result<Vec<TradeRecord>, MarginError> {
        let tables = account.trade_table.as_deref().into_iter().chain(account.legacy_trade_table);
        let key = TradeKey::new(account.portfolio.get_id(), trade_id);
        let records = TradeRecord::find_legs(tables.clone(), key, self.running_time)?;
        // A lost node may have had an amendment that superseded `records`.
        let is_lost = tables.into_iter().any(|table| has_lost_trades(table, self.running_time));
        let lots = match is_lost {
            true => account.portfolio.find_lots(trade_id),
            false if records.is_empty() => {
                account.portfolio.find_unretained_lots(trade_id, self.running_time)
            }
            false => Vec::new(),
        };
        if !lots.is_empty() {
            return Ok(lots.iter().map(|(_, lot)| TradeRecord::from_lot(lot)).collect());
        }
        if is_lost && records.is_empty() {
            return Err(MarginError::LostTradeTable(trade_id.clone()));
        }
        Ok(records)
    }

    /// Retains a trade that stands, and returns its lots. Each leg has its pending credit per contract.
    pub(super) fn record_trade(
        &self,
        account: &mut Account,
        trade_id: &Name,
        legs: &[(Order, i64)],
        kind: LotKind,
    ) -> Result<Vec<Lot>, MarginError> {
        let state = if kind == LotKind::Booked { TradeState::Booked } else { TradeState::Cleared };
        self.retain_trade(account, trade_id, legs.iter().copied(), state)?;
        let settlement_count = account.portfolio.summary.settlement_count;
        let create_lot = |&(leg, contract_value): &(Order, i64)| Lot {
            credit: self
                .revision
                .tracks_lot_credit()
                .then_some(LotCredit { contract_value, settlement_count }),
            leg_count: legs.len() as u8,
            ..self.create_lot(leg, Some(trade_id), kind)
        };
        Ok(legs.iter().map(create_lot).collect())
    }

    /// A full table is an error, which discards the writes to the other side too.
    pub(super) fn retain_trade(
        &self,
        account: &mut Account,
        trade_id: &Name,
        legs: impl Iterator<Item = (Order, i64)>,
        state: TradeState,
    ) -> Result<(), MarginError> {
        let summary = &account.portfolio.summary;
        let records = legs.map(|(leg, contract_credit)| {
            let mut record = TradeRecord::new(leg.instrument, leg.quantity, leg.price, state);
            if contract_credit > 0 {
                record.contract_credit = contract_credit;
                record.settlement_count = summary.settlement_count;
            }
            record
        });
        let table = account.trade_table.as_mut().expect("the plan names the trade's table");
        let key = TradeKey::new(account.portfolio.get_id(), trade_id);
        let result =
            TradeRecord::insert_legs(records, table, key, self.running_time, TRADE_RETENTION);
        result.map_err(|_| MarginError::RetentionFull(summary.name.clone()))
    }
}

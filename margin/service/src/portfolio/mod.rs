//! Portfolio objects: the lots, oldest first, and then a summary.
//!
//! Trades and transfers only append lots, and profit and loss follow from one running cost basis.
//! So no write, not even a settlement, depends on the portfolio's size in the pages that it changes.

mod netting;
mod record;
mod settlement;
mod shortcuts;
mod summary;
mod view;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
pub(crate) use netting::sum_positions;
pub(crate) use record::{MAX_LOT_RECORD_COUNT, RECORD_BYTES};
use selex_service::{Access, AccessMode, ClientId, LogicVersion, Object, ObjectId, ObjectView};
pub(crate) use summary::Summary;
pub(crate) use view::PortfolioView;

use self::record::Record;
use self::settlement::{SettlementRecord, create_closing_lots};
use crate::error::check_range;
use crate::exposure::Exposure;
use crate::limits::{
    MAX_CONTRACT_AMOUNT, MAX_IMPORTED_RECORD_COUNT, MAX_LEG_COUNT, MAX_NAME_BYTES,
    MAX_PORTFOLIO_ID, MAX_PRICE_SCALE, MAX_QUANTITY, MAX_RECORD_COUNT,
};
use crate::risk::{Balance, Funds};
use crate::unit::VALUE_PER_AMOUNT;
use crate::{Decimal, Margin, MarginError, MarketView, Name};

/// Part of a position. The position in an instrument is the sum of its lots' quantities.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lot {
    /// An index into [`crate::MarketData::instruments`], until a slot is reused. In general, an item of
    /// [`MarketView::iter_instruments`].
    pub instrument: u32,
    pub quantity: i64,
    /// The trade's price, or the market price at the time of a transfer or of netting.
    pub price: Decimal,
    pub trade_id: Option<Name>,
    /// A lot without a `trade_id` is stored as [`LotKind::Unknown`].
    pub kind: LotKind,
    /// Absent if it is not recorded, as before revision 3, when only the trade table had it. In a
    /// [`Portfolio`] whose lots account for all its pending credit, a credit of 0 is absent too.
    pub credit: Option<LotCredit>,
    /// The number of lots that its trade booked, all with this `trade_id`.
    pub leg_count: u8,
}

/// What a trade added to its portfolio's pending credit, and its cancellation takes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LotCredit {
    pub(crate) contract_value: i64,
    /// The credit is pending while the portfolio's count stays the same.
    pub(crate) settlement_count: u32,
}

impl LotCredit {
    pub(crate) const ZERO: Self = Self { contract_value: 0, settlement_count: 0 };

    /// Returns the credit per contract that is pending at the portfolio's `settlement_count`.
    pub(crate) fn get_pending_value(self, settlement_count: u32) -> i64 {
        if self.settlement_count == settlement_count { self.contract_value } else { 0 }
    }
}

/// What a lot knows of its trade, which decides how the trade may be cancelled or corrected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LotKind {
    /// Imported, or booked under logic version 1 or 2. The other side may be in the book.
    #[default]
    Unknown,
    /// From `book_trade`. The other side is outside the book.
    Booked,
    /// From `clear_trade`. The other side is in the portfolio that has this object.
    Cleared(ObjectId),
    /// A later lot reverses it.
    Cancelled,
    /// From release 0.1, which counted no profit from the lot's price.
    Migrated,
}

impl Lot {
    /// Returns a lot of [`LotKind::Unknown`].
    #[inline]
    pub fn new(instrument: u32, quantity: i64, price: Decimal, trade_id: Option<Name>) -> Self {
        Self {
            instrument,
            quantity,
            price,
            trade_id,
            kind: LotKind::Unknown,
            credit: None,
            leg_count: 1,
        }
    }

    /// Returns the part of [`Portfolio::pending_credit`] that is from this lot, if there is one.
    #[inline]
    pub fn get_pending_credit(&self, market: &MarketView) -> Option<Decimal> {
        self.compute_credit().map(|credit| market.get_unit().format_value(credit))
    }

    /// The inverse of [`Self::get_pending_credit`], for a valid lot.
    pub fn set_pending_credit(
        &mut self,
        credit: Decimal,
        market: &MarketView,
    ) -> Result<(), MarginError> {
        let total = market.get_unit().convert_profit("pending_credit", credit)?;
        let max_value = 2 * MAX_CONTRACT_AMOUNT * VALUE_PER_AMOUNT;
        let contract_value =
            (total / i128::from(self.quantity.abs())).clamp(0, max_value.into()) as i64;
        let has_credit = self.trade_id.is_some();
        self.credit = has_credit.then_some(LotCredit { contract_value, settlement_count: 0 });
        if self.compute_credit().unwrap_or(0) != total {
            return Err(MarginError::InvalidLotCredit(credit));
        }
        Ok(())
    }

    #[inline]
    fn compute_credit(&self) -> Option<i128> {
        self.credit
            .map(|credit| i128::from(credit.contract_value) * i128::from(self.quantity.abs()))
    }

    pub fn validate(&self, market: &MarketView) -> Result<(), MarginError> {
        self.compute_cost(market).map(|_| ())
    }

    /// Validates the lot, and returns its value at its own price.
    #[inline]
    fn compute_cost(&self, market: &MarketView) -> Result<i128, MarginError> {
        if crate::get_instrument_slot(self.instrument) >= market.get_instrument_count() {
            return Err(MarginError::UnknownInstrument(u64::from(self.instrument).into()));
        }
        check_quantity(self.quantity)?;
        check_range("leg_count", self.leg_count.into(), 1..=MAX_LEG_COUNT)?;
        self.trade_id.iter().try_for_each(|id| id.check_length("trade_id", MAX_NAME_BYTES))?;
        // The lots of a removed instrument sum to no position, and its multiplier is unknown.
        if market.is_removed(self.instrument) {
            let price = self.price.normalize();
            check_range("the decimals of price", price.get_scale(), 0..=MAX_PRICE_SCALE)?;
            let limit = i128::from(i64::MAX);
            return check_range("the digits of price", price.get_mantissa(), -limit..=limit)
                .map(|()| 0);
        }
        let value = market.convert_price(self.instrument, self.price)?;
        Ok(i128::from(self.quantity) * i128::from(value))
    }
}

#[inline]
pub(crate) fn check_quantity(quantity: i64) -> Result<(), MarginError> {
    if quantity == 0 {
        return Err(MarginError::ZeroQuantity);
    }
    check_range("quantity", quantity, -MAX_QUANTITY..=MAX_QUANTITY)
}

pub(crate) fn check_portfolio_name(name: &Name) -> Result<(), MarginError> {
    match *name {
        Name::Number(number) => check_range("portfolio", number, 0..=MAX_PORTFOLIO_ID),
        Name::Text(_) => name.check_length("portfolio", MAX_NAME_BYTES),
    }
}

/// A decoded portfolio object, without its reservations. Amounts are in the book's unit.
///
/// Its unrealized profit is that of the lots from their own prices to the market's, less
/// `settled_profit` and `pending_credit`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Portfolio {
    pub name: Name,
    pub owner: ClientId,
    /// Negative if a settlement took more than there was.
    pub collateral: Decimal,
    /// The part of the lots' profit that the collateral already includes.
    pub settled_profit: Decimal,
    /// The gain of trades at better prices than the market's, which counts from the next settlement.
    pub pending_credit: Decimal,
    /// The part of the collateral that the next report of a settlement returns.
    pub unreported_amount: Decimal,
    /// The part that the open settlement has reported, and that a repeat returns.
    pub reported_amount: Decimal,
    pub lots: Vec<Lot>,
    /// The lots that were closed out or ported. They only retain their trade identifiers.
    pub closed_lots: Vec<Lot>,
    /// Whether the trade table has the identifiers of all lots, so that netting need not keep them.
    pub has_retained_trades: bool,
}

impl Portfolio {
    /// Returns a portfolio without lots.
    pub fn new(name: Name, owner: ClientId, collateral: Decimal) -> Self {
        let (settled_profit, pending_credit) = (Decimal::ZERO, Decimal::ZERO);
        Self {
            name,
            owner,
            collateral,
            settled_profit,
            pending_credit,
            unreported_amount: Decimal::ZERO,
            reported_amount: Decimal::ZERO,
            lots: Vec::new(),
            closed_lots: Vec::new(),
            has_retained_trades: false,
        }
    }

    /// Validates and encodes the portfolio, whose object is [`crate::get_portfolio_object`].
    pub fn encode(&self, market: &MarketView) -> Result<Bytes, MarginError> {
        market.get_unit().convert_amount("collateral", self.collateral)?;
        self.encode_within(market, MAX_IMPORTED_RECORD_COUNT)
    }

    /// As [`Self::encode`], but with all the collateral and lots that requests can lead to.
    pub fn encode_exported(&self, market: &MarketView) -> Result<Bytes, MarginError> {
        self.encode_within(market, MAX_RECORD_COUNT)
    }

    fn encode_within(
        &self,
        market: &MarketView,
        max_record_count: usize,
    ) -> Result<Bytes, MarginError> {
        check_portfolio_name(&self.name)?;
        let funds = self.compute_funds(market)?;
        let mut records = create_records(self.lots.len());
        for lot in &self.closed_lots {
            lot.validate(market)?;
            record::append_lot(&mut records, lot);
        }
        let closed_record_count = records.len() as u32;
        self.lots.iter().for_each(|lot| record::append_lot(&mut records, lot));
        let imported_count = if self.has_retained_trades { 0 } else { records.len() };
        let unreported_amount =
            market.get_unit().convert_collateral("unreported_amount", self.unreported_amount)?;
        let reported_amount =
            market.get_unit().convert_collateral("reported_amount", self.reported_amount)?;
        let summary = Summary {
            closed_record_count,
            settlement: SettlementRecord::new(market, unreported_amount, reported_amount),
            ..Summary::new(self.name.clone(), self.owner, funds, imported_count)
        };
        encode_records(summary, records, max_record_count)
    }

    /// Returns the owner and the name of object `id`, which must not be empty.
    pub fn read_identity(id: ObjectId, object: Object) -> Result<(ClientId, Name), MarginError> {
        let object = ObjectView::new(Access { object: id, mode: AccessMode::Read }, object);
        let Summary { owner, name, .. } = Summary::read(&object)?.summary;
        Ok((owner, name))
    }

    /// Decodes object `id`, which must not be empty. The lots of release 0.1 keep their prices, and
    /// `settled_profit` marks them at the prices that were in force when the rules changed. Further lots
    /// close the positions in expired instruments.
    pub fn decode(id: ObjectId, object: &Object, market: &MarketView) -> Result<Self, MarginError> {
        let access = Access { object: id, mode: AccessMode::Read };
        let mut object = ObjectView::new(access, object.clone());
        let view = PortfolioView::open(&mut object, market)?;
        let unit = market.get_unit();
        let mut lots = Vec::with_capacity(view.get_record_count());
        lots.extend(view.iter_lots_with_pending_credits());
        let migrated = lots.iter_mut().take(view.count_migrated_lots(market));
        migrated.filter(|lot| lot.trade_id.is_some()).for_each(|lot| lot.kind = LotKind::Migrated);
        let cost = sum_costs(&lots, market)?;
        // Portfolios close these at different times, which would show as a net position.
        let closing_lots = create_closing_lots(view.list_expired_positions(market, &[]), market);
        if view.get_record_count() + closing_lots.len() <= MAX_RECORD_COUNT {
            lots.extend(closing_lots);
        }
        let mut closed_lots: Vec<_> =
            view.iter_closed_lots().map(|lot| Lot { credit: None, ..lot }).collect();
        let Summary { name, owner, funds, settlement, .. } = view.summary;
        if sum_credits(&lots) == funds.pending_credit {
            lots.iter_mut().for_each(|lot| _ = lot.credit.take_if(|it| *it == LotCredit::ZERO));
        }
        for lot in lots.iter_mut().chain(&mut closed_lots) {
            lot.price = unit.format_number(lot.price);
        }
        Ok(Self {
            name,
            owner,
            collateral: unit.format_amount(funds.collateral),
            settled_profit: unit.format_value(funds.cost_basis - cost - funds.pending_credit),
            pending_credit: unit.format_value(funds.pending_credit),
            unreported_amount: unit.format_amount(settlement.unreported_amount),
            reported_amount: unit.format_amount(settlement.get_open_amount(market)),
            lots,
            closed_lots,
            has_retained_trades: false,
        })
    }

    /// Gives each trade without a credit one of 0, if the others account for all the pending credit.
    pub fn record_zero_credits(&mut self, market: &MarketView) -> Result<(), MarginError> {
        let credit = market.get_unit().convert_profit("pending_credit", self.pending_credit)?;
        if sum_credits(&self.lots) == credit {
            let trades = self.lots.iter_mut().filter(|lot| lot.trade_id.is_some());
            trades.for_each(|lot| _ = lot.credit.get_or_insert(LotCredit::ZERO));
        }
        Ok(())
    }

    /// Sets `settled_profit` so that the portfolio has no unrealized profit or loss.
    pub fn mark_to_market(&mut self, market: &MarketView) -> Result<(), MarginError> {
        let unrealized = self.compute_balance(market)?.get_unrealized_profit();
        let settled = market.get_unit().convert_profit("settled_profit", self.settled_profit)?;
        self.settled_profit = market.get_unit().format_value(settled + unrealized);
        Ok(())
    }

    /// Returns what `get_margin` answers under `logic_version`, if there are no reservations.
    pub fn compute_margin(
        &self,
        market: &MarketView,
        logic_version: u32,
    ) -> Result<Margin, MarginError> {
        let valuation = self.compute_balance(market)?.compute_valuation(market, logic_version)?;
        Ok(valuation.format_margin(market.get_unit()))
    }

    fn compute_balance(&self, market: &MarketView) -> Result<Balance, MarginError> {
        let (funds, mut exposure) = (self.compute_funds(market)?, Exposure::default());
        let lots = self.lots.iter();
        exposure.add_positions(market, lots.map(|lot| (lot.instrument, lot.quantity)));
        Ok(Balance { funds, exposure })
    }

    fn compute_funds(&self, market: &MarketView) -> Result<Funds, MarginError> {
        let unit = market.get_unit();
        let settled_profit = unit.convert_profit("settled_profit", self.settled_profit)?;
        let pending_credit = unit.convert_profit("pending_credit", self.pending_credit)?;
        if pending_credit < 0 {
            return Err(MarginError::NegativeCredit(self.pending_credit));
        }
        if sum_credits(&self.lots) > pending_credit {
            return Err(MarginError::ExcessLotCredit(self.pending_credit));
        }
        Ok(Funds {
            collateral: unit.convert_collateral("collateral", self.collateral)?,
            cost_basis: sum_costs(&self.lots, market)? + settled_profit + pending_credit,
            pending_credit,
            reservations: Vec::new(),
        })
    }
}

/// Encodes a portfolio that has just been settled, in one pass over its valid `lots`.
/// `choose_collateral` maps its requirement to its collateral.
pub(crate) fn encode_settled_portfolio(
    name: Name,
    owner: ClientId,
    lots: impl ExactSizeIterator<Item = Lot>,
    market: &MarketView,
    choose_collateral: impl FnOnce(i128) -> i128,
) -> Result<Bytes, MarginError> {
    let (mut records, mut balance) = (create_records(lots.len()), Balance::default());
    balance.exposure.add_positions(
        market,
        lots.map(|lot| {
            record::append_lot(&mut records, &lot);
            (lot.instrument, lot.quantity)
        }),
    );
    balance.funds.cost_basis = balance.get_unrealized_profit();
    let valuation = balance.compute_valuation(market, LogicVersion::INITIAL.0)?;
    let requirement = valuation.format_margin(market.get_unit()).requirement;
    balance.funds.collateral = choose_collateral(requirement.get_mantissa());
    let summary = Summary::new(name, owner, balance.funds, records.len());
    encode_records(summary, records, MAX_IMPORTED_RECORD_COUNT)
}

/// Leaves space for the summary too.
fn create_records(lot_count: usize) -> Vec<Record> {
    Vec::with_capacity(lot_count + 5)
}

fn encode_records(
    summary: Summary,
    records: Vec<Record>,
    max_record_count: usize,
) -> Result<Bytes, MarginError> {
    let record_count = records.len();
    if record_count > max_record_count {
        return Err(MarginError::TooManyLots { portfolio: summary.name, record_count });
    }
    let mut bytes = records.into_flattened();
    bytes.extend(summary.encode());
    Ok(bytes.into())
}

fn sum_credits(lots: &[Lot]) -> i128 {
    lots.iter().filter_map(Lot::compute_credit).sum()
}

fn sum_costs(lots: &[Lot], market: &MarketView) -> Result<i128, MarginError> {
    lots.iter().try_fold(0, |sum, lot| Ok(sum + lot.compute_cost(market)?))
}

//! Turns a row of the positions into a lot.

use std::ops::RangeInclusive;
use std::sync::OnceLock;

use selex_margin::{Decimal, Instrument, Lot, LotKind, MarketView, get_portfolio_object};
use selex_types::ObjectId;

use super::cleared::add_cleared_side;
use super::contract::StatedTerms;
use super::market::{Market, parse_multiplier};
use super::portfolios::Portfolios;
use super::sort::RunBuilder;
use super::source::Source;
use crate::schema::{PORTFOLIOS, PRICES, get_lot_kind_name};
use crate::table::{Cell, Number};

/// How far a lot's price may be from the market price, unless the price band is wider. A price that
/// includes a multiplier of 2 or 0.5 is further away, even after an ordinary move of the market.
const MAX_PRICE_DEVIATION: f64 = 1.0 / 3.0;
const BASIS_POINTS_PER_UNIT: f64 = 10_000.0;

pub(super) struct PositionParser<'a> {
    market: &'a Market,
    /// Absent if the market has no valid instrument.
    view: Option<&'a MarketView<'a>>,
    portfolios: &'a Portfolios,
    is_export: bool,
    /// The plausible prices of each instrument's lots. Empty if any price is accepted.
    price_ranges: Vec<RangeInclusive<f64>>,
    /// Whether the quantities of sales have a minus sign, in a file with a `side` column.
    are_sales_signed: OnceLock<bool>,
}

impl<'a> PositionParser<'a> {
    pub fn new(
        market: &'a Market,
        view: Option<&'a MarketView<'a>>,
        portfolios: &'a Portfolios,
        source: &Source,
    ) -> Self {
        let is_export = source.is_export();
        let is_confirmed = is_export || source.book.options.are_lot_prices_confirmed;
        let compute_range = |instrument: &Instrument| {
            let band = market.data.risk_classes[usize::from(instrument.risk_class)].price_band_bp;
            let band = f64::from(band.unwrap_or(0)) / BASIS_POINTS_PER_UNIT;
            let [price, floor] = [instrument.price, instrument.price_floor].map(convert_to_float);
            let deviation = price.abs().max(floor) * band.max(MAX_PRICE_DEVIATION);
            price - deviation..=price + deviation
        };
        let instruments = if is_confirmed { &[][..] } else { &market.data.instruments };
        let price_ranges = instruments.iter().map(compute_range).collect();
        Self {
            market,
            view,
            portfolios,
            is_export,
            price_ranges,
            are_sales_signed: OnceLock::new(),
        }
    }

    /// Adds the row's lot to `run`, and returns its quantity as written. A flat position has no lot,
    /// and its instrument may have expired.
    #[inline]
    pub fn add_lot(&self, cells: [Cell; 20], run: &mut RunBuilder) -> Option<Number> {
        let [portfolio, instrument, quantity, price_cell, trade_id, details @ ..] = cells;
        let [
            lot_kind,
            counterparty,
            credit,
            leg_count,
            sort_index,
            side,
            multiplier,
            expiry,
            contract @ ..,
        ] = details;
        let portfolio = self.portfolios.index.find_index(portfolio);
        let written_quantity = quantity.parse_integer::<i64>();
        if written_quantity == Some(0) {
            return Some(Number::default());
        }
        let index = self.market.instruments.find_index(instrument);
        let signed_quantity = written_quantity.and_then(|quantity| self.apply_side(quantity, side));
        let price = match price_cell.has_column() {
            true => self.market.unit.parse_price(price_cell).map(Some),
            false => Some(None),
        };
        let lot_kind = self.parse_lot_kind(lot_kind, counterparty);
        let trade_id = trade_id.parse_optional(Cell::parse_name);
        let terms = StatedTerms::parse(contract);
        let index = index?;
        self.check_repeated_fields(index, multiplier, expiry)?;
        let market_price = || self.market.data.instruments[index as usize].price;
        let price = price?.map_or_else(market_price, |(_, price)| price);
        let mut lot =
            Lot { kind: lot_kind?, ..Lot::new(index, signed_quantity?, price, trade_id?) };
        if let Some(count) = leg_count.parse_optional(Cell::parse_integer)? {
            if count != 1 && !self.is_export {
                return leg_count.reject(
                    "only an export has trades of several legs; give each row its own trade_id",
                );
            }
            lot.leg_count = count;
        }
        instrument.check_row_result(lot.validate(self.view?))?;
        let terms = terms?;
        if (terms.is_option)
            .is_some_and(|it| it != self.market.data.instruments[index as usize].terms.is_option)
        {
            return instrument.reject_with(
                "the type, strike or put_call disagrees on whether it is an option with ",
                PRICES.file_name,
            );
        }
        self.market.contracts[index as usize].merge_terms(&terms)?;
        self.market.contracts[index as usize].record_term_usage(&terms, expiry);
        let range = self.price_ranges.get(index as usize);
        if range.is_some_and(|range| !range.contains(&convert_to_float(price))) {
            let detail = format_args!(
                "{}, and the difference would count as profit or loss; if it includes the \
                 multiplier or has another unit, correct it, or else pass --confirm-lot-prices",
                market_price()
            );
            return price_cell.reject_with("it is far from the market price ", detail);
        }
        if let Some(number) = credit.parse_optional(Cell::parse_money)? {
            credit
                .check_row_result(lot.set_pending_credit(credit.to_decimal(number)?, self.view?))?;
        }
        let portfolio = portfolio?;
        if let LotKind::Cleared(other) = lot.kind
            && !self.is_export
        {
            let own = get_portfolio_object(&self.portfolios.portfolios[portfolio as usize].name);
            add_cleared_side(portfolio, [own, other], &lot, run);
        }
        run.add_row(portfolio.into(), &(sort_index.parse_sort_index()?, lot));
        Some(Number { mantissa: written_quantity?.into(), scale: 0 })
    }

    #[inline]
    fn parse_lot_kind(&self, cell: Cell, counterparty: Cell) -> Option<LotKind> {
        use LotKind::{Booked, Cancelled, Cleared, Migrated, Unknown};
        let is_named =
            |&kind: &LotKind| get_lot_kind_name(kind).as_bytes().eq_ignore_ascii_case(cell.bytes());
        match [Unknown, Booked, Cleared(ObjectId(0)), Cancelled, Migrated]
            .into_iter()
            .find(is_named)
        {
            None => cell.reject("expected booked, cleared, cancelled or migrated"),
            Some(Cancelled | Migrated) if !self.is_export => cell.reject(
                "only an export has such lots; remove the row, or keep the export's manifest",
            ),
            Some(Cleared(_)) => match get_portfolio_object(&counterparty.parse_name()?) {
                // A restore may have omitted a lost counterparty from the exporting cluster.
                object if self.is_export || self.portfolios.objects.contains(&object) => {
                    Some(Cleared(object))
                }
                _ => counterparty.reject_with("it has no row in ", PORTFOLIOS.file_name),
            },
            Some(kind) if counterparty.is_empty() => Some(kind),
            Some(_) => counterparty.reject(
                "it needs the lot_kind cleared; if the column only describes the row, start its \
                 name with #",
            ),
        }
    }

    #[inline]
    fn apply_side(&self, quantity: i64, side: Cell) -> Option<i64> {
        const PURCHASE: [&[u8]; 5] = [b"b", b"buy", b"bought", b"l", b"long"];
        const SALE: [&[u8]; 4] = [b"s", b"sell", b"sold", b"short"];
        let is_any = |names: &[&[u8]]| names.iter().any(|it| it.eq_ignore_ascii_case(side.bytes()));
        let is_signed = quantity < 0;
        if !side.has_column() {
            Some(quantity)
        } else if is_any(&PURCHASE) {
            if is_signed { side.reject("the quantity is negative") } else { Some(quantity) }
        } else if !is_any(&SALE) {
            side.reject("expected buy, sell, long, short, or the first letter of one")
        } else if *self.are_sales_signed.get_or_init(|| is_signed) != is_signed {
            side.reject("some sales have a negative quantity, and some a positive one")
        } else {
            Some(if is_signed { quantity } else { -quantity })
        }
    }

    /// A position cannot change its instrument's fields, so it must agree with them.
    #[inline]
    fn check_repeated_fields(&self, index: u32, multiplier: Cell, expiry: Cell) -> Option<()> {
        if let Some(actual) = multiplier.parse_optional(parse_multiplier)? {
            let expected = self.market.data.instruments[index as usize].multiplier;
            if actual != expected {
                let detail = format_args!("{} is {expected}", PRICES.file_name);
                return multiplier.reject_with("the instrument's multiplier in ", detail);
            }
        }
        let expected = self.market.data.instruments[index as usize].terms.expiry;
        self.market.contracts[index as usize].check_expiry(expiry, expected)
    }
}

#[inline]
pub(super) fn convert_to_float(value: Decimal) -> f64 {
    value.get_mantissa() as f64 / 10f64.powi(value.get_scale().into())
}

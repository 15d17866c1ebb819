//! Reads the instruments, and checks the columns that decide whether the service can value one.

use jiff::civil::Date;
use jiff::tz::Offset;
use selex_margin::limits::RETAINED_SETTLEMENT_COUNT;
use selex_margin::{
    ContractTerms, Currency, Decimal, Instrument, MarketData, Name, SPOT_TYPE, find_linear_type,
    open_imported_settlement, restore_expiry_states,
};
use selex_types::Object;

use super::contract::{Contract, OMISSIBLE_TERMS, StatedTerms};
use super::expiry::parse_expiry;
use super::index::NameIndex;
use super::scenarios::Scenarios;
use super::source::Source;
use crate::schema::{POSITIONS, PRICES, REMOVED_INSTRUMENT};
use crate::table::{Cell, Number, Table};

pub(super) struct Market {
    pub data: MarketData,
    pub instruments: NameIndex,
    /// What a position may only repeat of each instrument.
    pub contracts: Vec<Contract>,
    pub unit: MoneyUnit,
    /// The index of each expired instrument that has a count of the settlements since.
    settlement_counts: Vec<(u32, u8)>,
    /// Without the one that stands for all removed ones.
    pub listed_count: usize,
}

struct InstrumentRow {
    instrument: Instrument,
    contract: Contract,
    settlement_count: Option<u8>,
    sort_index: u32,
}

impl InstrumentRow {
    /// Returns the one instrument that an export's trades have in place of each removed one.
    fn create_removed(term_count: usize) -> Self {
        let name = Name::Text(REMOVED_INSTRUMENT.into());
        let terms = ContractTerms { is_expired: true, ..ContractTerms::default() };
        Self {
            instrument: Instrument { terms, ..Instrument::new(name, Decimal::ZERO, 0) },
            contract: Contract::new(term_count),
            settlement_count: Some(RETAINED_SETTLEMENT_COUNT as u8),
            sort_index: u32::MAX,
        }
    }
}

/// The unit of all prices and amounts of a book.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum MoneyUnit {
    /// The files state a currency.
    Currency,
    MinorUnits,
}

impl MoneyUnit {
    pub fn new(has_currency: bool) -> Self {
        if has_currency { Self::Currency } else { Self::MinorUnits }
    }

    /// A fraction in a book without a currency suggests dollars where the book counts cents.
    #[inline]
    pub fn parse_money(self, cell: Cell) -> Option<(Number, Decimal)> {
        let number = cell.parse_money()?;
        if number.scale > 0 && self == Self::MinorUnits {
            return cell.reject(
                "the files state no currency, so it must be an integer in minor units, such as \
                 cents; to import prices and amounts as written, add a currency column",
            );
        }
        Some((number, cell.to_decimal(number)?))
    }

    #[inline]
    pub fn parse_price(self, cell: Cell) -> Option<(Number, Decimal)> {
        cell.check_decimal_price()?;
        self.parse_money(cell)
    }
}

impl Market {
    /// All files with prices or amounts must be open, since any of them may state the currency.
    pub fn read(source: &mut Source, table: Option<Table<16>>) -> Self {
        let scenarios = Scenarios::read(source);
        let (price_version, price_time) = source
            .manifest
            .as_ref()
            .map(|manifest| (manifest.price_version, manifest.price_time))
            .unwrap_or_default();
        let currency = assume_currency(source);
        let (is_currency_valid, unit) =
            (currency.is_some(), MoneyUnit::new(currency != Some(None)));
        let currency = currency.flatten();
        let (mut rows, mut lacks_multiplier, mut lacks_floor) = (Vec::new(), false, false);
        let today = Offset::UTC.to_datetime(jiff::Timestamp::now()).date();
        let is_export = source.is_export();
        let (today, term_count) = ((!is_export).then_some(today), source.book.terms.count_terms());
        let mut index = NameIndex::new(PRICES.file_name);
        let row_count = table.map(|mut table| {
            table.read_rows(&mut source.errors, |cells| {
                let [name_cell, price, _, multiplier, floor, ..] = cells;
                let name = name_cell.parse_name()?;
                lacks_multiplier |= multiplier.is_empty();
                lacks_floor |= floor.is_empty();
                let parsed = parse_instrument(&name, cells, unit, &scenarios, today, term_count)
                    .filter(|(_, row)| {
                        let Instrument { terms, price: number, .. } = row.instrument;
                        if terms.is_option && number.get_mantissa() < 0 && !is_export {
                            price.reject::<()>("an option's price must not be negative");
                            return false;
                        }
                        is_currency_valid
                            && name_cell
                                .check_result(row.instrument.validate(currency.as_ref()))
                                .is_some()
                    });
                let (price, row) = parsed.unzip();
                index.insert_value(name_cell, &name, row, &mut rows)?;
                price
            })
        });
        index.finish_file(source, row_count);
        if lacks_multiplier && !source.is_export() {
            let message = "without a multiplier, a price is the value of one contract";
            source.add_warning(PRICES.file_name, "multiplier", message);
        }
        for row in rows.iter().filter(|row| today.is_some() && row.instrument.terms.is_expired) {
            let name = &row.instrument.name;
            let message = format_args!("{name} has expired, so its positions need no margin");
            source.add_warning(PRICES.file_name, "is_expired", message);
        }
        if lacks_floor {
            let message = "without a price_floor, shocks apply to at least half the imported price";
            source.add_warning(PRICES.file_name, "price_floor", message);
        }
        // An instrument whose number is its index takes less space.
        let get_key = |row: &InstrumentRow| match row.instrument.name {
            Name::Number(number) => (row.sort_index, number),
            Name::Text(_) => (row.sort_index, u64::MAX),
        };
        let mut rows = index.sort_values(rows, get_key);
        let listed_count = rows.len();
        // The market data needs one slot, also after the removal of all instruments.
        if source
            .manifest
            .as_ref()
            .is_some_and(|it| it.has_removed_instruments || row_count == Some(0))
        {
            index.insert_alias(REMOVED_INSTRUMENT, listed_count as u32);
            rows.push(InstrumentRow::create_removed(term_count));
        }
        let counts =
            (0..).zip(&rows).filter_map(|(index, row)| Some((index, row.settlement_count?)));
        let settlement_counts = counts.collect();
        let (instruments, contracts): (Vec<_>, _) =
            rows.into_iter().map(|row| (row.instrument, row.contract)).unzip();
        scenarios.report_omissions(&instruments[..listed_count], source);
        let risk_classes = scenarios.risk_classes;
        let data = MarketData { price_version, price_time, currency, risk_classes, instruments };
        Self { data, instruments: index, contracts, unit, settlement_counts, listed_count }
    }

    /// FIX writes a put as 0, and no `put_call` for a linear instrument. Other systems fill that column with
    /// 0 for all linear ones. So a file in which only some of them have it may mark puts.
    pub fn report_zero_codes(&self, source: &mut Source) {
        for (index, file_name) in [PRICES.file_name, POSITIONS.file_name].into_iter().enumerate() {
            let list_names = |is_zero| {
                let pairs = self.data.instruments.iter().zip(&self.contracts);
                pairs
                    .filter(move |(_, it)| it.has_zero_code(is_zero)[index])
                    .map(|(it, _)| &it.name)
            };
            let Some(name) = list_names(true).next() else { continue };
            let remedy = "if 0 means a put, write P; if it does not, add a type column";
            match list_names(false).next() {
                Some(other) => {
                    let message =
                        format_args!("{name} has a put_call of 0, unlike {other}; {remedy}");
                    source.errors.add_file_error(
                        &source.directory.join(file_name),
                        "put_call",
                        message,
                    );
                }
                None => {
                    let message =
                        format_args!("a put_call of 0 marks a linear instrument; {remedy}");
                    source.add_warning(file_name, "put_call", message);
                }
            }
        }
    }

    /// Refuses the positions that omit a term of their instrument, if any position states that term.
    /// They may be in another contract with the same symbol, such as the future of an option.
    pub fn report_omitted_terms(&self, source: &mut Source) {
        let path = source.directory.join(POSITIONS.file_name);
        for (Instrument { name, terms, .. }, contract) in
            self.data.instruments.iter().zip(&self.contracts)
        {
            if contract.may_have_coded_put(terms.is_option) {
                let message = format_args!(
                    "a position in {name} has a put_call of 0, which may mean a put; write put or \
                     call, or add a type column"
                );
                source.errors.add_file_error(&path, "put_call", message);
            }
        }
        for (index, term) in OMISSIBLE_TERMS.into_iter().enumerate() {
            if !self.contracts.iter().any(|contract| contract.has_term_usage(index, true)) {
                continue;
            }
            for (Instrument { name, terms, .. }, contract) in
                self.data.instruments.iter().zip(&self.contracts)
            {
                if [terms.is_option, terms.expiry.is_some()][index]
                    && contract.has_term_usage(index, false)
                {
                    let message = format_args!(
                        "a position in {name} has no {term}, unlike its instrument and other \
                         positions; fill it in, or give each contract its own name"
                    );
                    source.errors.add_file_error(&path, term, message);
                }
            }
        }
    }

    /// Returns the object with the valid instruments. It returns `None` only if `source` has an error.
    pub fn encode_object(&self, source: &mut Source) -> Option<Object> {
        if self.listed_count == 0 && !source.errors.is_empty() {
            return None;
        }
        let bytes = self.data.encode_with_any_shocks().map_err(|error| error.to_string());
        let object = bytes.and_then(|it| Object::from_bytes(it).map_err(|error| error.to_string()));
        let price_version = source.manifest.as_ref().and_then(|it| it.settlement_price_version);
        let object = object.and_then(|object| {
            let object = match &self.settlement_counts[..] {
                [] => Ok(object),
                counts => restore_expiry_states(object, counts),
            };
            object
                .and_then(|it| price_version.into_iter().try_fold(it, open_imported_settlement))
                .map_err(|error| error.to_string())
        });
        let path = source.directory.join(PRICES.file_name);
        object.map_err(|cause| source.errors.add_file_error(&path, "market", cause)).ok()
    }
}

/// Returns the currency that the open files state, if any. Returns `None` after recording an error.
pub(super) fn assume_currency(source: &mut Source) -> Option<Option<Currency>> {
    let result = source.book.currency.assume_code().map(Currency::from_code).transpose();
    result.map_err(|error| source.errors.add_file_error(&source.directory, "currency", error)).ok()
}

/// Also returns the price as written. `today` is absent for an export.
fn parse_instrument(
    name: &Name,
    [
        _,
        price,
        risk_class,
        multiplier,
        floor,
        expiry,
        is_expired,
        settlement_count,
        sort_index,
        contract @ ..,
    ]: [Cell; 16],
    unit: MoneyUnit,
    scenarios: &Scenarios,
    today: Option<Date>,
    term_count: usize,
) -> Option<(Number, InstrumentRow)> {
    let ([_, kind, ..], terms) = (contract, StatedTerms::parse(contract));
    let (flag_cell, is_expired) = (is_expired, is_expired.parse_flag());
    let earliest = today.filter(|_| is_expired != Some(true)).unwrap_or(Date::MIN);
    let expiry_date = expiry.parse_optional(|cell| parse_expiry(cell, earliest));
    if let (Some(true), Some(today), Some(date)) = (is_expired, today, expiry_date)
        && date.is_none_or(|date| date.to_string() > today.to_string())
    {
        return flag_cell.reject(
            "its positions would need no margin, but no expiry has passed; correct the row, or keep \
             the export's manifest",
        );
    }
    let (price, risk_class) = (unit.parse_price(price), scenarios.find_class(risk_class));
    let multiplier = if multiplier.has_column() {
        multiplier.check_fraction().and_then(|()| parse_multiplier(multiplier))
    } else if is_priced_per_contract(name, unit, kind, expiry) {
        Some(Decimal::ONE)
    } else {
        multiplier.reject("add that column, with 1 where the price is the value of one contract")
    };
    let floor = floor.parse_optional(|cell| unit.parse_price(cell));
    let (written_price, price) = price?;
    let mut instrument = Instrument::new(name.clone(), price, risk_class?);
    instrument.multiplier = multiplier?;
    let terms = terms?;
    let contract = Contract::from_listing(&terms, term_count)?;
    let is_option = terms.is_option.unwrap_or(false);
    instrument.terms = ContractTerms { is_option, is_expired: is_expired?, expiry: expiry_date? };
    if let Some((_, floor)) = floor? {
        instrument.price_floor = floor;
    }
    let parse_count = |cell: Cell| match cell.parse_integer::<u8>()? {
        _ if !instrument.terms.is_expired => cell.reject("the instrument has not expired"),
        count if u32::from(count) < RETAINED_SETTLEMENT_COUNT => Some(count),
        _ => cell.reject_with("it must be below ", RETAINED_SETTLEMENT_COUNT),
    };
    let (settlement_count, sort_index) =
        (settlement_count.parse_optional(parse_count), sort_index.parse_sort_index()?);
    let row =
        InstrumentRow { instrument, contract, settlement_count: settlement_count?, sort_index };
    Some((written_price, row))
}

/// Whether a row needs no multiplier: that of a stock or a spot price, or one in the format of
/// release 0.1, which has only numbered instruments and each contract's value in minor units.
fn is_priced_per_contract(name: &Name, unit: MoneyUnit, kind: Cell, expiry: Cell) -> bool {
    let is_numbered = matches!(name, Name::Number(_)) && unit == MoneyUnit::MinorUnits;
    let has_spot_type = find_linear_type(kind.bytes()) == Some(SPOT_TYPE);
    expiry.is_empty() && (has_spot_type || is_numbered && !kind.has_column())
}

/// Parses a whole number of minor units. Three decimals are ambiguous unless `currency` has them.
#[inline]
pub(super) fn parse_amount(
    cell: Cell,
    currency: Option<&Currency>,
    unit: MoneyUnit,
) -> Option<(Number, Decimal)> {
    let has_three_decimals = currency.is_some_and(|it| it.decimals == 3);
    let parsed = unit.parse_money(cell);
    parsed.filter(|&(number, _)| has_three_decimals || cell.check_decimal_mark(number).is_some())
}

/// A multiplier may state the currency, as in `$50` for each point of an index.
#[inline]
pub(super) fn parse_multiplier(cell: Cell) -> Option<Decimal> {
    cell.to_decimal(cell.parse_money()?)
}

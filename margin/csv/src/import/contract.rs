//! The columns that say what an instrument is. The service stores few of them, so the import compares
//! each position's with its instrument's. Otherwise two contracts with one symbol would net.

use std::sync::OnceLock;

use jiff::civil::Date;
use selex_margin::{ExpiryDate, find_linear_type, is_option_type};

use super::expiry::parse_expiry;
use crate::schema::PRICES;
use crate::table::{Cell, Number};

/// The cells `currency`, `type`, `strike`, `put_call`, `underlying`, `isin` and `exchange`.
pub(super) type ContractCells<'a> = [Cell<'a>; 7];

/// The terms of one instrument, as `prices.csv` or else the first position states them.
#[derive(Default)]
pub(super) struct Contract {
    strike: OnceLock<Number>,
    /// A notation of the instrument's expiry, which need not be parsed again.
    expiry: OnceLock<Box<[u8]>>,
    texts: [OnceLock<Box<[u8]>>; 5],
}

/// What one row states.
pub(super) struct StatedTerms<'a> {
    /// Absent if the row does not say.
    pub is_option: Option<bool>,
    strike: Option<(Cell<'a>, Number)>,
    /// The cell and the canonical value of the linear type, call or put, the underlying, the ISIN and
    /// the exchange. An empty value states nothing.
    texts: [(Cell<'a>, &'a [u8]); 5],
}

impl<'a> StatedTerms<'a> {
    /// Refuses another currency, an unknown type, and cells that contradict each other.
    #[inline]
    pub fn parse(cells: ContractCells<'a>) -> Option<Self> {
        let [currency, kind, strike_cell, put_call, underlying, isin, exchange] = cells;
        let is_same_currency = currency.check_currency();
        let mut is_option = match kind.has_column() {
            true => Some(kind.check_result(is_option_type(&kind.parse_text()?))?),
            false => None,
        };
        let strike = strike_cell.parse_optional(Cell::parse_money)?;
        let has_strike = strike.is_some_and(|it| it.mantissa != 0);
        let named_right = parse_right(put_call.bytes());
        for (cell, marks_option) in [(strike_cell, has_strike), (put_call, named_right.is_some())] {
            if marks_option && !*is_option.get_or_insert(true) {
                return cell.reject("that marks an option, and the type says otherwise");
            }
        }
        let typed_right = parse_right(kind.bytes()).filter(|_| is_option == Some(true));
        let right = match (typed_right, named_right) {
            (Some(typed), Some(named)) if typed != named => {
                return put_call.reject("the type says otherwise");
            }
            (Some(right), _) => (kind, right),
            (_, Some(right)) => (put_call, right),
            // A code such as 1 can be compared, but does not show whether the row is of an option.
            _ if is_option.is_none() && !get_stated_text(put_call).is_empty() => {
                return put_call.reject("expected put or call; otherwise add a type column");
            }
            _ if is_option == Some(true) => (put_call, get_stated_text(put_call)),
            _ => (put_call, &[][..]),
        };
        let linear_type = (kind, find_linear_type(kind.bytes()).unwrap_or_default().as_bytes());
        let [underlying, isin, exchange] =
            [underlying, isin, exchange].map(|cell| (cell, get_stated_text(cell)));
        is_same_currency.map(|()| Self {
            is_option,
            strike: strike.map(|strike| (strike_cell, strike)),
            texts: [linear_type, right, underlying, isin, exchange],
        })
    }
}

impl Contract {
    /// Refuses a `cell` that has another date than `expected`, the instrument's.
    #[inline]
    pub fn check_expiry(&self, cell: Cell, expected: Option<ExpiryDate>) -> Option<()> {
        if cell.is_empty() || self.expiry.get().is_some_and(|known| **known == *cell.bytes()) {
            return Some(());
        }
        if expected.is_none() || Some(parse_expiry(cell, Date::MIN)?) != expected {
            return cell.reject_with("the instrument has no such expiry in ", PRICES.file_name);
        }
        self.expiry.get_or_init(|| cell.bytes().into());
        Some(())
    }

    /// Refuses `terms` that differ from those of an earlier row, and keeps the others.
    #[inline]
    pub fn merge_terms(&self, terms: &StatedTerms) -> Option<()> {
        if let Some((cell, actual)) = terms.strike {
            let expected = *self.strike.get_or_init(|| actual);
            if !actual.has_same_value(expected) {
                return reject_difference(cell, &expected.to_string());
            }
        }
        let pairs = terms.texts.iter().zip(&self.texts);
        for (&(cell, actual), expected) in pairs.filter(|((_, actual), _)| !actual.is_empty()) {
            let expected = expected.get_or_init(|| actual.into());
            if !actual.eq_ignore_ascii_case(expected) {
                return reject_difference(cell, &String::from_utf8_lossy(expected));
            }
        }
        Some(())
    }
}

#[cold]
fn reject_difference(cell: Cell, expected: &str) -> Option<()> {
    let detail = format_args!(
        "{expected:.70} in {} or in another position; give each contract its own name, or if the \
         column only describes the row, start its name with #",
        PRICES.file_name
    );
    cell.reject_with("the instrument has ", detail)
}

/// A placeholder such as `-` states nothing.
#[inline]
fn get_stated_text(cell: Cell<'_>) -> &[u8] {
    let bytes = cell.bytes();
    if bytes.iter().all(u8::is_ascii_punctuation) { &[] } else { bytes }
}

/// Reads the first letter, since systems append others, as in `CE` for a European call.
#[inline]
fn parse_right(bytes: &[u8]) -> Option<&'static [u8]> {
    match bytes.first()? {
        b'C' | b'c' => Some(b"call"),
        b'P' | b'p' => Some(b"put"),
        _ => None,
    }
}

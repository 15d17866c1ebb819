//! The columns that say what an instrument is. The service stores few of them, so the import compares
//! each position's with its instrument's. Otherwise two contracts with one symbol would net.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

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
    texts: [OnceLock<Box<[u8]>>; 3],
    /// By their index in the book's registry of terms, which starts with the ISIN and the exchange.
    identifiers: Box<[OnceLock<Box<[u8]>>]>,
    /// For each of [`OMISSIBLE_TERMS`], whether a position omits it, and whether one states it.
    /// The next pair is whether a position that nothing marks as an option has a `put_call` of 0, and the
    /// last is [`StatedTerms::has_only_zero_code`].
    term_usage: [[AtomicBool; 2]; 4],
    /// [`StatedTerms::has_only_zero_code`] of its row in `prices.csv`.
    listed_zero_code: Option<bool>,
}

/// A position that leaves these empty, in a file that states them, is in another kind of instrument.
pub(super) const OMISSIBLE_TERMS: [&str; 2] = ["strike or put_call", "expiry"];

/// What one row states.
pub(super) struct StatedTerms<'a> {
    /// Absent if the row does not say.
    pub is_option: Option<bool>,
    /// Whether `put_call` is 0. Absent if a type, a strike or a letter shows whether the row is of an option.
    has_only_zero_code: Option<bool>,
    strike: Option<(Cell<'a>, Number)>,
    /// The cell and the canonical value of the linear type, call or put, and the underlying. An empty
    /// value states nothing.
    texts: [(Cell<'a>, &'a [u8]); 3],
    /// The ISIN and the exchange.
    identifiers: [Cell<'a>; 2],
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
            _ if is_option.is_none() && !denotes_no_right(put_call) => {
                return put_call.reject("expected put or call; otherwise add a type column");
            }
            _ if is_option == Some(true) => (put_call, get_stated_text(put_call)),
            _ => (put_call, &[][..]),
        };
        let linear_type = (kind, find_linear_type(kind.bytes()).unwrap_or_default().as_bytes());
        is_same_currency.map(|()| Self {
            is_option,
            has_only_zero_code: (is_option.is_none() && !strike_cell.has_column())
                .then(|| put_call.bytes().starts_with(b"0")),
            strike: strike.map(|strike| (strike_cell, strike)),
            texts: [linear_type, right, (underlying, get_stated_text(underlying))],
            identifiers: [isin, exchange],
        })
    }
}

impl Contract {
    /// `term_count` is that of the book's registry.
    pub fn new(term_count: usize) -> Self {
        Self { identifiers: vec![OnceLock::new(); term_count].into(), ..Self::default() }
    }

    /// Returns the contract of a row of `prices.csv` with `terms`.
    pub fn from_listing(terms: &StatedTerms, term_count: usize) -> Option<Self> {
        let contract = Self { listed_zero_code: terms.has_only_zero_code, ..Self::new(term_count) };
        contract.merge_terms(terms).map(|()| contract)
    }

    /// Returns for `prices.csv` and `positions.csv` whether a row has `is_zero` as its
    /// [`StatedTerms::has_only_zero_code`], unless the instrument's row shows whether it is an option.
    pub fn has_zero_code(&self, is_zero: bool) -> [bool; 2] {
        let has_position = self.has_term_usage(OMISSIBLE_TERMS.len() + 1, is_zero);
        [self.listed_zero_code == Some(is_zero), self.listed_zero_code.is_some() && has_position]
    }

    /// Records which of [`OMISSIBLE_TERMS`] a position states. One with a `type` needs no strike.
    #[inline]
    pub fn record_term_usage(&self, terms: &StatedTerms, expiry: Cell) {
        let [(kind, _), (put_call, _), _] = terms.texts;
        let marks_option = (!kind.has_column()).then_some(terms.is_option.is_some());
        let has_zero = terms.is_option.is_none().then(|| put_call.bytes().starts_with(b"0"));
        let stated = [marks_option, Some(!expiry.is_empty()), has_zero, terms.has_only_zero_code];
        for (usage, is_stated) in self.term_usage.iter().zip(stated) {
            // Only a first use writes, so that the threads share the cache line.
            if let Some(flag) = is_stated.map(|is_stated| &usage[usize::from(is_stated)])
                && !flag.load(Ordering::Relaxed)
            {
                flag.store(true, Ordering::Relaxed);
            }
        }
    }

    /// FIX writes a put as 0. That is a filler only if all positions of a linear instrument have it.
    pub fn may_have_coded_put(&self, is_option: bool) -> bool {
        let index = OMISSIBLE_TERMS.len();
        self.has_term_usage(index, true) && (is_option || self.has_term_usage(index, false))
    }

    /// Returns whether a position states the term at `index` of [`OMISSIBLE_TERMS`], or else omits it.
    pub fn has_term_usage(&self, index: usize, is_stated: bool) -> bool {
        self.term_usage[index][usize::from(is_stated)].load(Ordering::Relaxed)
    }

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
        for (&(cell, actual), expected) in terms.texts.iter().zip(&self.texts) {
            merge_text(cell, actual, expected)?;
        }
        let cells = terms.identifiers.into_iter().enumerate();
        for (index, cell) in cells.chain(terms.identifiers[0].iter_terms()) {
            merge_text(cell, get_stated_text(cell), &self.identifiers[index])?;
        }
        Some(())
    }
}

/// `actual` is the canonical value of `cell`.
#[inline]
fn merge_text(cell: Cell, actual: &[u8], expected: &OnceLock<Box<[u8]>>) -> Option<()> {
    if actual.is_empty() {
        return Some(());
    }
    match expected.get_or_init(|| actual.into()) {
        expected if actual.eq_ignore_ascii_case(expected) => Some(()),
        expected => reject_difference(cell, &String::from_utf8_lossy(expected)),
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

#[inline]
fn get_stated_text(cell: Cell<'_>) -> &[u8] {
    if cell.is_placeholder() { &[] } else { cell.bytes() }
}

/// Whether `put_call` has what systems write for a linear instrument: a placeholder, a filler of zeros
/// or of `X`, a negation, or the instrument's type.
#[inline]
fn denotes_no_right(put_call: Cell) -> bool {
    let is_filled_with =
        |filler: &u8| put_call.bytes().iter().all(|it| it.eq_ignore_ascii_case(filler));
    put_call.is_placeholder()
        || b"0X".iter().any(is_filled_with)
        || ["N", "NONE", "F"].iter().any(|it| put_call.bytes().eq_ignore_ascii_case(it.as_bytes()))
        || find_linear_type(put_call.bytes()).is_some()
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

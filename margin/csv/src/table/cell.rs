//! The values of cells. A method that returns `None` has recorded an error, so that a caller can
//! parse all cells of a row before it gives up on the row.

use std::borrow::Cow;
use std::cell::RefCell;
use std::fmt::Display;

use csv::ByteRecord;
use selex_margin::{Decimal, MarginError, Name, check_visible_ends};
use selex_types::Revision;

use super::header::Field;
use super::number::{
    BookNotation, DecimalMark, Number, is_fractional_quote, parse_formatted_number,
    parse_plain_number,
};
use super::summary::add_to_sums;
use super::unit::{BookCurrency, Unit};
use crate::report::{Cause, ErrorKind};
use crate::text::{TEXT_PREFIX, unescape_text};

const MAX_QUOTED_CHARACTERS: usize = 70;
/// A skipped row is printed up to this length.
pub(super) const MAX_QUOTED_ROW_BYTES: usize = 4_096;
const MAX_DECIMAL_COUNT: u32 = 18;
/// What programs write for an empty cell.
const PLACEHOLDERS: [&[u8]; 7] = [b"NaN", b"nan", b"NULL", b"null", b"None", b"N/A", b"n/a"];

/// How a file has one column of its schema.
pub(super) struct ColumnFormat {
    pub name: &'static str,
    /// Its own name, if several columns share `name`.
    pub label: Option<String>,
    pub field: Option<Field>,
    pub mark: DecimalMark,
    /// No number of the file shows its decimal mark.
    pub is_mark_assumed: bool,
}

pub(super) struct Row<'a> {
    pub record: &'a ByteRecord,
    pub series: &'a [ColumnFormat],
    /// The descriptive columns that identify the instrument, each with the index of its term.
    pub terms: &'a [(usize, ColumnFormat)],
    /// The sum of each column of the series over the chunk's rows.
    pub series_sums: &'a RefCell<Vec<Option<Number>>>,
    pub currency: &'a BookCurrency,
    pub notation: &'a BookNotation,
    pub is_export: bool,
    /// Whether the file ends with the last field, without a line break or a quote.
    pub is_unterminated: bool,
    pub errors: &'a RefCell<Vec<(ErrorKind, String)>>,
}

impl Row<'_> {
    #[cold]
    pub fn reject(&self, cause: &'static str, detail: impl Display) {
        self.add_error("", cause.into(), format!("{cause}{detail}"));
    }

    #[cold]
    fn add_error(&self, column: &'static str, cause: Cause, message: String) {
        self.errors.borrow_mut().push((ErrorKind { column, cause }, message));
    }
}

pub(super) fn quote_value(bytes: &[u8]) -> String {
    let text = String::from_utf8_lossy(bytes);
    format!("{:?}", text.trim().chars().take(MAX_QUOTED_CHARACTERS).collect::<String>())
}

pub(super) fn quote_row(bytes: &[u8]) -> String {
    let bytes = bytes.trim_ascii();
    format!("{:?}", String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_QUOTED_ROW_BYTES)]))
}

/// One field of a row. A column that the file does not have has empty cells.
#[derive(Clone, Copy)]
pub(crate) struct Cell<'a> {
    row: &'a Row<'a>,
    format: &'a ColumnFormat,
}

impl<'a> Cell<'a> {
    pub(super) fn new(row: &'a Row<'a>, format: &'a ColumnFormat) -> Self {
        Self { row, format }
    }

    /// Iterates over the row's cells in the schema's series.
    pub fn iter_series(self) -> impl Iterator<Item = Self> {
        self.row.series.iter().map(move |format| Self { format, ..self })
    }

    /// Adds the `values` of the row's series to the sums that a totals row must agree with.
    pub fn add_to_series_sums(self, values: impl Iterator<Item = Number>) {
        add_to_sums(&mut self.row.series_sums.borrow_mut(), values.map(Some));
    }

    /// Iterates over the row's descriptive cells that identify the instrument, each with its index in
    /// the book's [`super::TermRegistry`].
    #[inline]
    pub fn iter_terms(self) -> impl Iterator<Item = (usize, Self)> {
        self.row.terms.iter().map(move |(index, format)| (*index, Self { format, ..self }))
    }

    /// Whether the cell states nothing: it is empty, or a placeholder such as `-` or `NULL`.
    #[inline]
    pub fn is_placeholder(self) -> bool {
        let bytes = self.bytes();
        bytes.iter().all(u8::is_ascii_punctuation) || classify_name(bytes) == NameForm::Missing
    }

    /// Whether the cell is 0 or a placeholder in any case and punctuation, as programs fill an empty cell.
    pub fn may_be_filler(self) -> bool {
        let normalize_text = |bytes: &[u8]| {
            let significant = bytes.iter().filter(|byte| !byte.is_ascii_punctuation());
            Vec::from_iter(significant.map(u8::to_ascii_lowercase))
        };
        let text = normalize_text(self.bytes());
        let is_placeholder = |placeholder: &&[u8]| normalize_text(placeholder) == text;
        !self.bytes().starts_with(&[TEXT_PREFIX as u8])
            && (text.iter().all(|&byte| byte == b'0') || PLACEHOLDERS.iter().any(is_placeholder))
    }

    #[inline]
    pub fn bytes(self) -> &'a [u8] {
        let bytes = self.format.field.and_then(|field| self.row.record.get(field.index));
        bytes.unwrap_or_default().trim_ascii()
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.bytes().is_empty()
    }

    /// Whether the end of the file may have cut the cell short.
    #[inline]
    pub fn may_be_truncated(self) -> bool {
        self.row.is_unterminated
            && self.format.field.is_some_and(|field| field.index + 1 == self.row.record.len())
    }

    /// Whether the file has the cell's column.
    #[inline]
    pub fn has_column(self) -> bool {
        self.format.field.is_some()
    }

    pub fn reject<T>(self, cause: &'static str) -> Option<T> {
        self.reject_with(cause, "")
    }

    /// Errors with the same `cause` are of one kind. `detail` follows it in the message.
    #[cold]
    pub fn reject_with<T>(self, cause: &'static str, detail: impl Display) -> Option<T> {
        self.add_error(cause.into(), format_args!("{cause}{detail}"));
        None
    }

    #[cold]
    fn add_error(self, cause: Cause, message: impl Display) {
        let column = self.format.name;
        let value = if self.is_empty() { "empty".into() } else { quote_value(self.bytes()) };
        let name = self.format.label.as_deref().unwrap_or(column);
        self.row.add_error(column, cause, format!("{name} is {value}; {message}"));
    }

    /// Attributes the error of `result` to this cell.
    #[inline]
    pub fn check_result<T>(self, result: Result<T, MarginError>) -> Option<T> {
        result.map_err(|error| self.add_error((&error).into(), &error)).ok()
    }

    /// Attributes the error of `result`, which names its own field, to this cell's row.
    #[inline]
    pub fn check_row_result<T>(self, result: Result<T, MarginError>) -> Option<T> {
        result.map_err(|error| self.row.add_error("", (&error).into(), error.to_string())).ok()
    }

    /// Returns `Some(None)` for an empty cell.
    #[inline]
    pub fn parse_optional<T>(self, parse: impl FnOnce(Self) -> Option<T>) -> Option<Option<T>> {
        if self.is_empty() { Some(None) } else { parse(self).map(Some) }
    }

    /// Returns the number, and the unit that the cell or else the column's name states.
    #[inline]
    pub fn parse_measurement(self) -> Option<(Number, Option<Unit>)> {
        let column_unit = self.format.field.and_then(|field| field.unit);
        let bytes = self.bytes();
        let is_ambiguous = self.format.is_mark_assumed
            && self.row.notation.is_ambiguous(bytes, self.row.is_export);
        let mark = if is_ambiguous { DecimalMark::Unknown } else { self.format.mark };
        if let Some(number) = parse_plain_number(bytes, mark) {
            return Some((number, column_unit));
        }
        match parse_formatted_number(bytes, mark) {
            Ok((_, Some(unit))) if column_unit.is_some_and(|other| unit.conflicts_with(other)) => {
                self.reject("the column's name states another unit")
            }
            Ok((number, unit)) => Some((number, unit.or(column_unit))),
            Err(cause) => self.reject(cause),
        }
    }

    /// Parses a number without a unit.
    #[inline]
    pub fn parse_number(self) -> Option<Number> {
        match self.parse_measurement()? {
            (number, None) => Some(number),
            _ => self.reject("expected a number without a unit"),
        }
    }

    #[inline]
    pub fn parse_integer<T: TryFrom<i128>>(self) -> Option<T> {
        let number = self.parse_number()?;
        let Some(value) = number.rescale(0) else { return self.reject("expected an integer") };
        self.check_decimal_mark(number)?;
        T::try_from(value).ok().or_else(|| self.reject("it is out of range"))
    }

    /// Refuses `1.000` in a column that has no three decimals, unless the file shows its decimal mark.
    #[inline]
    pub fn check_decimal_mark(self, number: Number) -> Option<()> {
        if number.scale == 3 && self.format.is_mark_assumed {
            return self.reject("the point may mark thousands or a fraction; write only digits");
        }
        Some(())
    }

    /// Like [`Self::check_decimal_mark`], for a column that may have any number of decimals.
    pub fn check_fraction(self) -> Option<()> {
        let is_ambiguous = self.format.is_mark_assumed
            && !self.row.is_export
            && DecimalMark::infer(self.bytes()).is_none()
            && self.bytes().contains(&b'.');
        if is_ambiguous && self.parse_measurement()?.0.scale == 3 {
            return self.reject(
                "the point may mark thousands or a fraction; write only digits, or a fourth decimal",
            );
        }
        Some(())
    }

    /// Parses a price or an amount, which may state the book's currency.
    #[inline]
    pub fn parse_money(self) -> Option<Number> {
        let (number, unit) = self.parse_measurement()?;
        for unit in unit.into_iter().chain(self.format.field.and_then(|field| field.unit)) {
            if !unit.is_currency() {
                return self.reject("expected a number or an amount of money");
            }
            if let Err(currency) = self.row.currency.check_unit(unit) {
                return self.reject_currency(currency);
            }
            if let Some(code) = self.row.currency.find_late_code() {
                let detail = format_args!("{code}; add a currency column");
                return self.reject_with("only later rows state the currency ", detail);
            }
        }
        Some(number)
    }

    /// Refuses a price whose apostrophe may separate a fraction.
    #[inline]
    pub fn check_decimal_price(self) -> Option<()> {
        let has_apostrophe = self.bytes().iter().any(|&byte| byte == b'\'' || !byte.is_ascii());
        if has_apostrophe && is_fractional_quote(self.bytes()) {
            return self.reject(
                "the apostrophe may mark thousands or a fraction such as 32nds; write a decimal \
                 number without it",
            );
        }
        Some(())
    }

    #[inline]
    pub fn to_decimal(self, number: Number) -> Option<Decimal> {
        if number.scale > MAX_DECIMAL_COUNT {
            return self.reject_with("the limit on decimals is ", MAX_DECIMAL_COUNT);
        }
        Some(Decimal::new(number.mantissa, number.scale as u8))
    }

    /// Checks a cell of a `currency` column.
    #[inline]
    pub fn check_currency(self) -> Option<()> {
        if !self.has_column() {
            return Some(());
        }
        match self.row.currency.check_code(&self.parse_text()?) {
            _ if self.is_empty() => self.reject("expected a currency code"),
            Ok(()) => Some(()),
            Err(currency) => self.reject_currency(currency),
        }
    }

    pub fn reject_totals_label<T>(self) -> Option<T> {
        let advice =
            format_args!("; remove it, or if its label is a name, put {TEXT_PREFIX} before that");
        self.reject_with("the row may be a total", advice)
    }

    fn reject_currency<T>(self, currency: &str) -> Option<T> {
        self.reject_with("a book has one currency, and this one's is ", currency)
    }

    /// Parses a cell of a `sort_index` column. A row without a value follows the others.
    #[inline]
    pub fn parse_sort_index(self) -> Option<u32> {
        Some(self.parse_optional(Self::parse_integer)?.unwrap_or(u32::MAX))
    }

    /// An empty cell is false.
    pub fn parse_flag(self) -> Option<bool> {
        match &self.bytes().to_ascii_lowercase()[..] {
            b"true" | b"yes" | b"y" | b"1" => Some(true),
            b"false" | b"no" | b"n" | b"0" | b"" => Some(false),
            _ => self.reject("expected true or false"),
        }
    }

    #[inline]
    pub fn parse_text(self) -> Option<Cow<'a, str>> {
        let text = str::from_utf8(self.bytes()).ok();
        let text = text.or_else(|| self.reject("it is not UTF-8; save the file as UTF-8"))?;
        if !self.row.is_export && !text.is_ascii() && text.contains(char::REPLACEMENT_CHARACTER) {
            return self.reject(
                "it has the replacement character U+FFFD, so the file's encoding is damaged",
            );
        }
        Some(unescape_text(text))
    }

    /// Checks the cell's `text` as the name of a client.
    pub fn check_client_name(self, text: &str) -> Option<()> {
        if self.row.is_export {
            Some(())
        } else {
            self.check_result(check_visible_ends("it", text))
        }
    }

    /// Undoes a spreadsheet's formatting of a name that is a number, such as `9,001` or `9001.0`.
    #[inline]
    pub fn parse_name(self) -> Option<Name> {
        let (bytes, text) = (self.bytes(), self.parse_text()?);
        match classify_name(bytes) {
            NameForm::Text => {}
            NameForm::Missing => return self.reject("expected a name or a number"),
            NameForm::Rounded => {
                return self.reject("a spreadsheet may have rounded it; format the column as text");
            }
            NameForm::FormattedNumber => {
                let number = parse_formatted_number(bytes, self.format.mark).ok();
                let integer = number.and_then(|(number, _)| number.rescale(0)?.try_into().ok());
                let cause = "expected an integer; if it is text, put ' before it";
                return integer.map(Name::Number).or_else(|| self.reject(cause));
            }
        }
        let name: Name = self.check_result(text.parse())?;
        if !self.row.is_export {
            self.check_result(name.check_creation("it", Revision::CURRENT))?;
        }
        Some(name)
    }
}

#[derive(PartialEq, Eq)]
pub(crate) enum NameForm {
    /// It is taken as written.
    Text,
    /// It is empty, or a program's placeholder for that.
    Missing,
    Rounded,
    FormattedNumber,
}

#[inline]
pub(crate) fn classify_name(bytes: &[u8]) -> NameForm {
    match bytes {
        [] | [b'#', ..] => NameForm::Missing,
        _ if PLACEHOLDERS.contains(&bytes) => NameForm::Missing,
        [b'1'..=b'9', ..] if !bytes.iter().all(u8::is_ascii_digit) => {
            let is_number = |mark| matches!(parse_formatted_number(bytes, mark), Ok((_, None)));
            let has_letter = bytes.iter().any(u8::is_ascii_alphabetic);
            if has_letter && memchr::memmem::find(bytes, b"E+").is_some() {
                NameForm::Rounded
            } else if !has_letter
                && (is_number(DecimalMark::Point) || is_number(DecimalMark::Comma))
            {
                NameForm::FormattedNumber
            } else {
                NameForm::Text
            }
        }
        _ => NameForm::Text,
    }
}

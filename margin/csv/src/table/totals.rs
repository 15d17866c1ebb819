//! Totals rows. Such a row is skipped only if it cannot be read as data, and its numbers are verified.

use csv::ByteRecord;

use super::cell::ColumnFormat;
use super::header::Field;
use super::number::{DecimalMark, Number, is_number, parse_formatted_number};
use super::stated_unit::{MAY_STATE_UNIT, may_state_unit};
use super::unit::BookCurrency;
use crate::schema::{CURRENCY, Column, MULTIPLIER};

const LABEL_WORDS: [&[u8]; 6] =
    [b"total", b"totals", b"subtotal", b"subtotals", b"sub-total", b"sum"];

/// Whether the first or last word of `field` is `Total` or the like.
#[inline]
pub(crate) fn is_totals_label(field: &[u8]) -> bool {
    let words = field.split(|byte| matches!(byte, b' ' | b':' | b'(' | b')'));
    let mut words = words.filter(|word| !word.is_empty());
    !field.starts_with(b"'") && words.next().into_iter().chain(words.next_back()).any(is_label_word)
}

/// Whether `field` starts with `Grand total` or the like. Exports write such a name without a prefix,
/// unless [`is_totals_label`] matches it.
#[inline]
pub(super) fn is_grand_total_label(field: &[u8]) -> bool {
    field.split_at_checked(b"grand ".len()).is_some_and(|(prefix, rest)| {
        prefix.eq_ignore_ascii_case(b"grand ") && is_totals_label(rest)
    })
}

#[inline]
fn is_row_label(field: &[u8]) -> bool {
    is_totals_label(field) || is_grand_total_label(field.trim_ascii_start())
}

#[inline]
fn is_label_word(word: &[u8]) -> bool {
    LABEL_WORDS.iter().any(|label| label.eq_ignore_ascii_case(word))
}

/// Whether the first value of `record`, in any column, is only `Total`, `Grand total` or the like.
pub(super) fn starts_with_bare_label(record: &ByteRecord) -> bool {
    let first = record.iter().map(<[u8]>::trim_ascii).find(|field| !field.is_empty());
    let first = first.unwrap_or_default().to_ascii_lowercase();
    let label = first.strip_prefix(b"grand ").unwrap_or(&first);
    LABEL_WORDS.contains(&label.strip_suffix(b":").unwrap_or(label))
}

/// Whether `record` has a totals label, and names nothing in its other text columns.
#[inline]
pub(super) fn is_totals_row(record: &ByteRecord, columns: &[(&Column, Field)]) -> bool {
    let is_name =
        |(column, _): &&(&Column, Field)| !column.is_number && column.name != CURRENCY.name;
    // Otherwise only its multiplier distinguishes an instrument from a total.
    let has_several_names = || columns.iter().filter(is_name).count() > 1;
    let mut label_count = 0;
    for (column, field) in columns {
        let cell = record.get(field.index).unwrap_or_default().trim_ascii();
        let has_sum = column.is_number && (column.name != MULTIPLIER.name || has_several_names());
        if has_sum
            || matches!(cell, b"" | b"-" | b"--" | b"*" | b"N/A" | b"n/a" | b"NULL")
            || column.name == CURRENCY.name
        {
            continue;
        } else if is_row_label(cell) {
            label_count += 1;
        } else if !denotes_all_values(cell, column) {
            return false;
        }
    }
    label_count <= 1 && record.iter().any(is_row_label)
}

/// A row for which [`is_totals_row`] holds.
pub(super) struct TotalsRow {
    pub row: u64,
    pub bytes: Vec<u8>,
    /// The value in the schema's `total_column`.
    pub sum: Option<Number>,
    /// The values in the schema's series.
    pub series: Vec<Option<Number>>,
    /// The cells, except the sums of columns if the row has a `sum`.
    pub labels: Vec<Vec<u8>>,
}

fn describe_wrong_sum(column: &str, value: Number, sum: Number) -> String {
    format!("has {column} {value}, but the rows sum to {sum}")
}

impl TotalsRow {
    /// Returns why the row does not have the `sums` of the series, whose columns have `formats`.
    pub fn find_series_error(
        &self,
        formats: &[ColumnFormat],
        sums: &[Option<Number>],
    ) -> Option<String> {
        self.series.iter().zip(sums).zip(formats).find_map(|((&value, &sum), format)| {
            let (value, sum) = value.zip(sum).filter(|&(value, sum)| !value.has_same_value(sum))?;
            Some(describe_wrong_sum(format.label.as_deref()?, value, sum))
        })
    }

    /// Returns why the row does not describe `row_count` rows whose `column` adds up to `sum`. Each
    /// number in a label must be one of the two, since its meaning is unknown.
    pub fn find_error(
        &self,
        (column, sum): (&str, Number),
        row_count: Number,
        mark: DecimalMark,
        currency: &BookCurrency,
    ) -> Option<String> {
        if let Some(value) = self.sum.filter(|value| !value.has_same_value(sum)) {
            return Some(describe_wrong_sum(column, value, sum));
        }
        if self.labels.iter().any(|label| may_state_unit(label, currency)) {
            return Some(MAY_STATE_UNIT.into());
        }
        let text = String::from_utf8_lossy(&self.labels.join(&b':')).into_owned();
        let parts = text.split(|it: char| it.is_alphabetic() || ":=()".contains(it)).map(str::trim);
        let mut numbers = parts.filter(|part| part.contains(char::is_numeric)).peekable();
        if self.sum.is_none() && numbers.peek().is_none() {
            return Some(format!("has no sum of {column} and no row count"));
        }
        let is_verified = |number: &&str| {
            parse_formatted_number(number.as_bytes(), mark)
                .is_ok_and(|(value, _)| value.has_same_value(sum) || value == row_count)
        };
        let number = numbers.find(|number| !is_verified(number))?;
        Some(format!(
            "has the number {number:.70}, but the rows sum to {sum} and the row count is {row_count}"
        ))
    }
}

/// Returns the cells of a totals row that are not the sums of its first `column_count` columns.
pub(super) fn list_labels(record: &ByteRecord, column_count: usize) -> Vec<Vec<u8>> {
    let cells = record.iter().enumerate().filter(|(_, cell)| !cell.is_empty());
    // `'000` and `$000` are scales.
    let is_sum = |cell: &[u8]| {
        let has_only_zeros = cell.iter().filter(|byte| byte.is_ascii_digit()).eq(b"000");
        is_number(cell) && !(has_only_zeros && cell.ends_with(b"000"))
    };
    let labels = cells.filter(|&(index, cell)| index >= column_count || !is_sum(cell));
    labels.map(|(_, cell)| cell.into()).collect()
}

/// Matches `All firms` in the column of the firms.
#[inline]
fn denotes_all_values(cell: &[u8], column: &Column) -> bool {
    let [b'A' | b'a', b'L' | b'l', b'L' | b'l', b' ', noun @ .., b'S' | b's'] = cell else {
        return false;
    };
    column.iter_names().any(|name| name.as_bytes().eq_ignore_ascii_case(noun))
}

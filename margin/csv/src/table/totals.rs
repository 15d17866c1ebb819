//! Recognizes totals rows. Such a row is skipped, so it must be one that cannot be read as data.

use csv::ByteRecord;

use super::cell::{Row, quote_value};
use super::footer::{StatedTotal, list_label_totals};
use super::header::{Field, MAX_TITLE_BYTES};
use super::number::{DecimalMark, is_number};
use super::title::{find_scale_word, find_unknown_word, list_currencies};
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

/// Refuses a totals row whose text states a scale, or a currency other than the book's, as a title may.
#[cold]
pub(super) fn check_totals_units(row: &Row, columns: &[(&Column, Field)]) {
    let currency_column = columns.iter().find(|(column, _)| column.name == CURRENCY.name);
    for (index, cell) in row.record.iter().map(<[u8]>::trim_ascii).enumerate() {
        let is_scale =
            cell.iter().filter(|byte| byte.is_ascii_digit()).eq(b"000") && cell.ends_with(b"000");
        if cell.is_empty() || is_number(cell) && !is_scale {
            continue;
        }
        let reject_cell = |cause, word: &str| {
            row.reject(
                cause,
                format_args!(" {word} in {}; correct or remove the row", quote_value(cell)),
            );
        };
        if cell.len() > MAX_TITLE_BYTES {
            return reject_cell("the totals row exceeds", &format!("{MAX_TITLE_BYTES} bytes"));
        }
        let mut text = String::from_utf8_lossy(cell);
        // A code that is also a word, such as `PHP`, counts only where a currency is expected.
        if currency_column.is_some_and(|(_, field)| field.index == index) {
            text = format!("({text})").into();
        }
        // `Sum` and `Subtotal` may stand beside a currency, like `Total`.
        let words = text.split(' ').map(|word| {
            if is_label_word(word.trim_end_matches(':').as_bytes()) { "Total" } else { word }
        });
        let text = words.collect::<Vec<_>>().join(" ");
        if let Some(word) = find_scale_word(&text).or_else(|| find_unknown_word(&text)) {
            return reject_cell("the totals row may state the unit", &word);
        }
        if let Some(name) = list_currencies(&text).iter().find(|name| !row.currency.has_name(name))
        {
            return reject_cell("the totals row may state the currency", name);
        }
    }
}

/// Returns the numbers that `record` has in a label, as in `Total: 9000`, or after the header's
/// `field_count` columns.
#[cold]
pub(super) fn list_unaligned_totals(
    record: &ByteRecord,
    field_count: usize,
    file_name: &str,
    mark: DecimalMark,
) -> Vec<StatedTotal> {
    let cells = record.iter().enumerate();
    let cells = cells.filter(|&(index, cell)| {
        cell.len() <= MAX_TITLE_BYTES && (index >= field_count || is_row_label(cell))
    });
    cells
        .flat_map(|(_, cell)| list_label_totals(&String::from_utf8_lossy(cell), file_name, mark))
        .collect()
}

/// Matches `All firms` in the column of the firms.
#[inline]
fn denotes_all_values(cell: &[u8], column: &Column) -> bool {
    let [b'A' | b'a', b'L' | b'l', b'L' | b'l', b' ', noun @ .., b'S' | b's'] = cell else {
        return false;
    };
    column.iter_names().any(|name| name.as_bytes().eq_ignore_ascii_case(noun))
}

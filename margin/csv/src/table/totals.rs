//! Recognizes totals rows. Such a row is skipped, so it must be one that cannot be read as data.

use csv::ByteRecord;

use super::header::Field;
use crate::schema::{CURRENCY, Column, MULTIPLIER};

const LABEL_WORDS: [&[u8]; 6] =
    [b"total", b"totals", b"subtotal", b"subtotals", b"sub-total", b"sum"];

/// Whether the first or last word of `field` is `Total` or the like.
#[inline]
pub(crate) fn is_totals_label(field: &[u8]) -> bool {
    let words = field.split(|byte| matches!(byte, b' ' | b':' | b'(' | b')'));
    let mut words = words.filter(|word| !word.is_empty());
    let is_label = |word: &[u8]| LABEL_WORDS.iter().any(|label| label.eq_ignore_ascii_case(word));
    !field.starts_with(b"'") && words.next().into_iter().chain(words.next_back()).any(is_label)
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
        } else if is_totals_label(cell) {
            label_count += 1;
        } else if !denotes_all_values(cell, column) {
            return false;
        }
    }
    label_count <= 1 && record.iter().any(is_totals_label)
}

/// Matches `All firms` in the column of the firms.
#[inline]
fn denotes_all_values(cell: &[u8], column: &Column) -> bool {
    let [b'A' | b'a', b'L' | b'l', b'L' | b'l', b' ', noun @ .., b'S' | b's'] = cell else {
        return false;
    };
    column.iter_names().any(|name| name.as_bytes().eq_ignore_ascii_case(noun))
}

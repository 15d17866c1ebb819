//! The rule for the rows above the header: a title has no numeric cell, does not fill the columns, and
//! states no unit other than the book's currency. Any other row is an error until the operator skips it.

use csv::ByteRecord;
use jiff::civil::Date;

use super::chunk::{create_reader, read_record};
use super::header::{DELIMITERS, Header, find_fields};
use super::number::is_number;
use super::totals::is_totals_label;
use super::unit::{BookCurrency, has_currency};
use crate::schema::Schema;

/// A row above the header that is not empty.
pub(super) struct Title {
    pub row: u64,
    pub bytes: Vec<u8>,
    /// The fields under the header's delimiter.
    pub record: ByteRecord,
}

impl Title {
    /// Returns why the row cannot be skipped as a title.
    pub fn find_error<const COLUMN_COUNT: usize>(
        &self,
        schema: &Schema<COLUMN_COUNT>,
        header: &Header<COLUMN_COUNT>,
        currency: &BookCurrency,
    ) -> Option<&'static str> {
        let required = &schema.columns[..schema.required_count];
        // The row may be from another file, with another delimiter.
        let is_table_row = |delimiter| {
            let mut record = ByteRecord::new();
            read_record(&mut create_reader(&self.bytes, delimiter), &mut record);
            has_numeric_cell(&record)
                || required.iter().all(|column| !find_fields(&record, column).is_empty())
        };
        // A data row has no numeric cell if its numbers are invalid, or if the file requires none.
        let column_count = header.count_named_columns();
        let value_count = self.record.iter().filter(|cell| !cell.trim_ascii().is_empty()).count();
        let has_required_values = self.record.len() >= column_count
            && required.iter().zip(header.fields.iter().flatten()).all(|(column, field)| {
                match column.is_number {
                    true => 2 * value_count > column_count,
                    false => !self.record[field.index].trim_ascii().is_empty(),
                }
            });
        if has_required_values || DELIMITERS.into_iter().any(is_table_row) {
            return Some("is above the header, and may be data");
        }
        self.record.iter().any(|cell| may_state_unit(cell, currency)).then_some(MAY_STATE_UNIT)
    }
}

pub(super) const MAY_STATE_UNIT: &str =
    "may state a scale or a currency; write the numbers in full and in the columns' currency";

/// The year of `January 8, 2027` is no cell of its own.
fn has_numeric_cell(record: &ByteRecord) -> bool {
    let previous_cells = std::iter::once(&b""[..]).chain(record);
    record.iter().zip(previous_cells).any(|(cell, previous)| {
        let text = String::from_utf8_lossy(&[previous, cell].join(&b',')).into_owned();
        let start = text.rmatch_indices(' ').nth(2).map_or(0, |(index, _)| index + 1);
        let is_date = |format| Date::strptime(format, &text[start..]).is_ok();
        is_number(cell) && !["%B %d, %Y", "%b %d, %Y"].into_iter().any(is_date)
    })
}

/// Whether `word` is a power of 1,000 or a cent, as in `thousands`, `'000` and `x1,000`.
fn is_scale(word: &str) -> bool {
    let word = word.trim_matches(|character: char| !character.is_alphanumeric()).to_lowercase();
    let factor = word.trim_start_matches('x').replace([',', '.', '\''], "");
    word.chars().filter(char::is_ascii_digit).eq("000".chars())
        || ["1000", "1000000"].contains(&&factor[..])
        || ["thousand", "million", "billion", "cent"].contains(&word.trim_end_matches('s'))
}

/// Whether `cell` has a scale or a currency, or ends with `in X` or `in X of Y`, except for the book's currency
/// where no scale can be beside it: `(USD)`, `in USD as of`, or at the end, `in USD`, `Currency: USD` and `Total USD`.
pub(super) fn may_state_unit(cell: &[u8], currency: &BookCurrency) -> bool {
    let text = String::from_utf8_lossy(cell);
    let words: Vec<_> = text.split_whitespace().collect();
    let trim_word = |index: usize| words[index].trim_matches(['(', ')', '[', ']', '.', ',', ':']);
    (0..words.len()).any(|index| {
        let (word, next) = (words[index], words.get(index + 1));
        let follows_in = index > 0 && trim_word(index - 1).eq_ignore_ascii_case("in");
        let is_last = next.is_none() || word.ends_with([')', ']']);
        if !currency.has_name(trim_word(index)) {
            return is_scale(word)
                || has_currency(word)
                || follows_in && (is_last || next == Some(&"of"));
        }
        let follows_label = words[..index]
            .last()
            .is_none_or(|previous| previous.ends_with(':') || is_totals_label(previous.as_bytes()));
        let is_last = is_last || words[index + 1..].starts_with(&["as", "of"]);
        !(is_last && (follows_in || follows_label || word.starts_with(['(', '['])))
    })
}

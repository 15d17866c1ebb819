//! Finds data above the header that has another delimiter, column order or column count than the
//! header, as in two concatenated files.

use csv::ByteRecord;
use jiff::civil::Date;

use super::chunk::{create_reader, read_record};
use super::header::{DELIMITERS, Header, find_fields};
use super::number::is_number;
use super::title::is_metadata_word;
use crate::schema::{Column, Schema};

/// Returns the first row of `preamble` that is another header or data. A title may have a number
/// too, so data must have its values in the columns of `header`, or follow another row of a table.
pub(super) fn find_table_row<const COLUMN_COUNT: usize>(
    schema: &Schema<COLUMN_COUNT>,
    header: &Header<COLUMN_COUNT>,
    preamble: &[u8],
) -> Option<String> {
    let required = &schema.columns[..schema.required_count];
    DELIMITERS.into_iter().find_map(|delimiter| {
        let (mut reader, mut row) = (create_reader(preamble, delimiter), ByteRecord::new());
        let mut follows_table_row = false;
        while read_record(&mut reader, &mut row) {
            let fields: Vec<_> = row.iter().map(String::from_utf8_lossy).collect();
            let values: Vec<&str> =
                fields.iter().map(|field| &field[..]).filter(|it| !it.trim().is_empty()).collect();
            let is_named = |column: &Column| !find_fields(&row, column).is_empty();
            let has_enough_values = values.len() >= required.len().max(2);
            let may_be_data = has_enough_values && has_data_number(&values);
            let is_prose = values.iter().any(|value| value.starts_with(' '));
            let is_aligned = !is_prose && header.has_required_values(schema, &row);
            if required.iter().all(is_named) || may_be_data && (is_aligned || follows_table_row) {
                return Some(fields.join(&char::from(delimiter).to_string()));
            }
            follows_table_row = may_be_data || has_enough_values && required.iter().any(is_named);
        }
        None
    })
}

/// Whether `values` has a number that is no date, no year after `January 8,`, and has no label such
/// as `Page` or `Desk:`.
fn has_data_number(values: &[&str]) -> bool {
    let previous_values = std::iter::once(&"").chain(values);
    values.iter().zip(previous_values).any(|(value, previous)| {
        let last_word = previous.trim_end_matches([' ', '.', '#']).rsplit([' ', '_']).next();
        let has_label =
            previous.trim_end().ends_with(':') || last_word.is_some_and(is_metadata_word);
        let is_date = value.len() == 5 && value.starts_with(" 20")
            || value.len() == 8
                && value.starts_with("20")
                && Date::strptime("%Y%m%d", value).is_ok();
        is_number(value.as_bytes()) && !has_label && !is_date
    })
}

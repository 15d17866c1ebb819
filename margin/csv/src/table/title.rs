//! The rule for the rows above the header: a title has no numeric cell, does not fill the columns, and
//! states no unit other than the book's currency. Any other row is an error until the operator skips it.

use csv::ByteRecord;
use jiff::civil::Date;

use super::chunk::{create_reader, read_record};
use super::header::{DELIMITERS, Header, find_fields};
use super::number::is_number;
use super::stated_unit::{MAY_STATE_UNIT, may_state_unit};
use super::unit::BookCurrency;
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
        may_state_unit(&self.bytes, currency).then_some(MAY_STATE_UNIT)
    }
}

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

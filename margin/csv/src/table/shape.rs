//! Checks that a record is exactly one whole row, whose fields line up with the header.

use csv::ByteRecord;

use super::cell::{Row, quote_value};
use super::chunk::count_lines;
use super::header::{Field, Header};
use super::number::is_number;
use crate::schema::Column;

pub(super) const UNCLOSED_QUOTE: &str = "the row has an unclosed quote";

/// The fields that the rows of one file must have.
pub(super) struct RowShape {
    /// The columns of the schema that the file has.
    pub columns: Vec<(&'static Column, Field)>,
    delimiter: u8,
    named_field_count: usize,
    header_field_count: usize,
    /// The fewest fields of a complete row in the file's first chunk.
    min_row_field_count: usize,
    /// Whether an empty cell in the last named column is an error.
    needs_last_field: bool,
}

impl RowShape {
    /// The first `required_count` of `columns` need a value in each row.
    pub fn new<const COLUMN_COUNT: usize>(
        header: &Header<COLUMN_COUNT>,
        columns: Vec<(&'static Column, Field)>,
        required_count: usize,
    ) -> Self {
        let named_field_count = header.count_named_columns();
        let needs_last_field = columns.iter().enumerate().any(|(index, (column, field))| {
            field.index + 1 == named_field_count
                && (index < required_count || column.name == "price")
        });
        Self {
            columns,
            delimiter: header.delimiter,
            named_field_count,
            header_field_count: header.names.len(),
            min_row_field_count: usize::MAX,
            needs_last_field,
        }
    }

    pub fn add_sample(&mut self, record: &ByteRecord) {
        if record.len() >= self.named_field_count {
            self.min_row_field_count = self.min_row_field_count.min(record.len());
        }
    }

    /// A last row without a line break may be cut short within its last field. That is harmless only
    /// if the field has a closing character, is not read, or shows it by its value.
    pub fn check_last_row(&self, row: &Row, bytes: &[u8]) -> bool {
        // The parser lets an unclosed quote take all remaining rows as one field.
        let has_odd_quote_count = memchr::memchr_iter(b'"', bytes).count() % 2 == 1;
        let is_terminated = matches!(bytes.last(), Some(b'\n' | b'\r'));
        if has_odd_quote_count && (!is_terminated || count_lines(bytes.trim_ascii()) > 0) {
            row.reject(UNCLOSED_QUOTE, "");
            return false;
        }
        let index = row.record.len() - 1;
        let column = self.columns.iter().find(|(_, field)| field.index == index);
        let is_complete = column.is_none_or(|(column, _)| match bytes.last() {
            Some(b'\n' | b'\r' | b'"') => true,
            Some(b'%' | b')') => column.is_number,
            _ => column.detects_truncation,
        });
        if !is_complete {
            let value = quote_value(&row.record[index]);
            let detail = format_args!(
                " after {value}, without a line break; if the row is complete, add the line break"
            );
            row.reject("the file may be cut short: it ends", detail);
        }
        is_complete
    }

    #[inline]
    pub fn check_field_count(&self, row: &Row) -> bool {
        let (actual, expected) = (row.record.len(), self.named_field_count);
        if actual < expected {
            let detail = format_args!(": it has {actual} fields, and the header has {expected}");
            row.reject("the row is cut short", detail);
            return false;
        }
        if actual > expected && !self.is_padded(row.record) {
            let detail = format_args!(
                ": {actual}, and the header has {expected}; quote values that contain the \
                 delimiter, and remove delimiters after the last column"
            );
            row.reject("the row has too many fields", detail);
            return false;
        }
        true
    }

    /// Empty surplus fields may also result from an unquoted delimiter before an empty last cell.
    /// They are padding if the header and all rows have them. Otherwise the row itself must show
    /// it: its last cell cannot have been empty, or no number can have been split.
    fn is_padded(&self, record: &ByteRecord) -> bool {
        let may_be_split = |&(column, Field { index, .. }): &(&Column, Field)| {
            let joined = || [&record[index], &[self.delimiter], &record[index + 1]].concat();
            column.is_number && !record[index].is_empty() && is_number(&joined())
        };
        let is_empty = |field: &[u8]| field.trim_ascii().is_empty();
        let counts = [self.header_field_count, self.min_row_field_count];
        record.iter().skip(self.named_field_count).all(is_empty)
            && match counts.map(|count| record.len() <= count) {
                [true, true] => true,
                [false, false] => self.needs_last_field && !self.columns.iter().any(may_be_split),
                _ => self.needs_last_field || !self.columns.iter().any(may_be_split),
            }
    }
}

/// Whether several lines of `record` have at least `field_count` fields. The parser lets a stray
/// quote take all rows up to the next quote as one field.
#[inline]
pub(super) fn has_several_rows(record: &ByteRecord, delimiter: u8, field_count: usize) -> bool {
    if memchr::memchr2(b'\n', b'\r', record.as_slice()).is_none() {
        return false;
    }
    let bytes = record.iter().collect::<Vec<_>>().join(&delimiter);
    let is_row = |line: &&[u8]| memchr::memchr_iter(delimiter, line).count() + 1 >= field_count;
    bytes.split(|byte| b"\r\n".contains(byte)).filter(is_row).count() > 1
}

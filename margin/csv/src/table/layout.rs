//! Parses a file's rows into cells, and checks what concerns a row as a whole: that it is complete,
//! has no value of unknown meaning, and is not a totals row.

use std::cell::RefCell;
use std::path::PathBuf;
use std::sync::Arc;

use csv::ByteRecord;

use super::cell::{Cell, ColumnFormat, Row, quote_value};
use super::chunk::{Chunk, count_lines, create_reader, read_record};
use super::header::Header;
use super::number::{DecimalMark, Number, parse_formatted_number, parse_plain_number};
use super::unit::{BookCurrency, Unit};
use crate::report::{ErrorKind, ErrorReport};
use crate::schema::{CURRENCY, Schema, is_totals_label};
use crate::text::TEXT_PREFIX;

/// Where a file has the columns of its schema, and how it writes numbers.
pub(crate) struct Layout<const COLUMN_COUNT: usize> {
    pub path: PathBuf,
    schema: &'static Schema<COLUMN_COUNT>,
    header: Header<COLUMN_COUNT>,
    min_field_count: usize,
    formats: [ColumnFormat; COLUMN_COUNT],
    first_row: ByteRecord,
    currency: Arc<BookCurrency>,
}

/// What is known of a file after some of its rows.
#[derive(Default)]
pub(crate) struct TableSummary {
    errors: ErrorReport,
    row_count: u64,
    /// The sum of the schema's `total_column`, or `None` after an invalid row.
    sum: Option<Number>,
    /// The line number and value of the first totals row.
    stated_total: Option<(u64, Number)>,
}

impl TableSummary {
    pub fn new() -> Self {
        Self { sum: Some(Number::default()), ..Self::default() }
    }

    pub fn append(&mut self, other: Self) {
        self.errors.append(other.errors);
        self.row_count += other.row_count;
        self.add_value(other.sum);
        self.stated_total = self.stated_total.or(other.stated_total);
    }

    fn add_value(&mut self, value: Option<Number>) {
        self.sum = self.sum.zip(value).and_then(|(sum, value)| sum.checked_add(value));
    }
}

impl<const COLUMN_COUNT: usize> Layout<COLUMN_COUNT> {
    /// `sample` has the first rows. The first decimal mark in them is that of the file, and the first
    /// currency becomes that of the book unless it has one.
    pub(super) fn new(
        path: PathBuf,
        schema: &'static Schema<COLUMN_COUNT>,
        header: Header<COLUMN_COUNT>,
        sample: &[u8],
        currency: Arc<BookCurrency>,
    ) -> Self {
        let fields = schema.columns.iter().zip(header.fields);
        let fields: Vec<_> = fields.filter_map(|(column, field)| Some((column, field?))).collect();
        // A conflict is reported for each row, once that is parsed.
        let record_unit = |unit: Unit| _ = currency.check_unit(unit);
        fields.iter().filter_map(|(_, field)| field.unit).for_each(record_unit);
        let (mut reader, mut record) = (create_reader(sample, header.delimiter), ByteRecord::new());
        let (mut first_row, mut inferred_mark) = (ByteRecord::new(), None);
        while read_record(&mut reader, &mut record) {
            if is_empty_row(&record) || record == header.names {
                continue;
            }
            if first_row.is_empty() {
                first_row = record.clone();
            }
            for (column, field) in &fields {
                let bytes = record.get(field.index).unwrap_or_default().trim_ascii();
                if column.name == CURRENCY.name {
                    currency.check_code(&String::from_utf8_lossy(bytes)).ok();
                } else if column.is_number {
                    inferred_mark = inferred_mark.or_else(|| DecimalMark::infer(bytes));
                    if parse_plain_number(bytes, DecimalMark::Point).is_none() {
                        let mark = inferred_mark.unwrap_or(DecimalMark::Point);
                        if let Ok((_, Some(unit))) = parse_formatted_number(bytes, mark) {
                            record_unit(unit);
                        }
                    }
                }
            }
        }
        // Where the comma is the decimal mark, spreadsheets separate fields by another character.
        let default_mark =
            if header.delimiter == b',' { DecimalMark::Point } else { DecimalMark::Unknown };
        let formats = std::array::from_fn(|index| ColumnFormat {
            name: schema.columns[index].name,
            field: header.fields[index],
            mark: inferred_mark.unwrap_or(default_mark),
            is_mark_assumed: inferred_mark.is_none(),
        });
        let min_field_count = header.count_named_columns();
        Self { path, schema, header, min_field_count, formats, first_row, currency }
    }

    pub fn file_name(&self) -> &'static str {
        self.schema.file_name
    }

    pub fn has_column(&self, name: &str) -> bool {
        self.formats.iter().any(|format| format.name == name && format.field.is_some())
    }

    pub fn delimiter(&self) -> u8 {
        self.header.delimiter
    }

    /// Calls `handle_row` with the cells of each data row, in the schema's order. It returns the
    /// row's value in the schema's `total_column`, or `None` if it has rejected a cell.
    pub fn parse_chunk(
        &self,
        chunk: &Chunk,
        mut handle_row: impl FnMut([Cell; COLUMN_COUNT]) -> Option<Number>,
    ) -> TableSummary {
        let mut reader = create_reader(&chunk.bytes, self.header.delimiter);
        let (mut record, mut previous) = (ByteRecord::new(), ByteRecord::new());
        let (mut summary, errors) = (TableSummary::new(), RefCell::default());
        while read_record(&mut reader, &mut record) {
            let start = record.position().map_or(0, |position| position.byte() as usize);
            // A file that ends after an opening quote also ends with an empty record.
            let is_empty =
                is_empty_row(&record) && chunk.bytes[start..].trim_ascii_start() != b"\"";
            if is_empty || record == self.header.names {
                continue;
            }
            let row = Row { record: &record, currency: &self.currency, errors: &errors };
            let cells = self.formats.each_ref().map(|format| Cell::new(&row, format));
            if let Some(column) = self.schema.total_column.filter(|_| is_totals_row(&record)) {
                if summary.stated_total.is_none() && !cells[column].is_empty() {
                    let total = cells[column].parse_total();
                    summary.stated_total = total.map(|total| (chunk.get_row(start), total));
                }
            } else {
                let is_last = reader.position().byte() as usize == chunk.bytes.len();
                let is_complete = (!is_last
                    || self.check_last_row(&row, &chunk.bytes[start..], &previous))
                    && self.check_fields(&row);
                summary.row_count += 1;
                summary.add_value(if is_complete { handle_row(cells) } else { None });
            }
            for (kind, message) in errors.borrow_mut().drain(..) {
                summary.errors.add_row_error(&self.path, kind, || (chunk.get_row(start), message));
            }
            std::mem::swap(&mut record, &mut previous);
        }
        summary
    }

    /// A last row without a line break may be cut short within its last field. That is ruled out if
    /// the field has a closing character, or is text that is as long as in the previous row.
    fn check_last_row(&self, row: &Row, bytes: &[u8], previous: &ByteRecord) -> bool {
        // The parser lets an unclosed quote take all remaining rows as one field.
        let has_odd_quote_count = memchr::memchr_iter(b'"', bytes).count() % 2 == 1;
        let is_terminated = matches!(bytes.last(), Some(b'\n' | b'\r'));
        if has_odd_quote_count && (!is_terminated || count_lines(bytes.trim_ascii()) > 0) {
            row.reject("the row has an unclosed quote", "");
            return false;
        }
        let index = row.record.len() - 1;
        let mut columns = self.schema.columns.iter().zip(self.header.fields);
        let is_number = columns.any(|(column, field)| {
            column.is_number && field.is_some_and(|field| field.index == index)
        });
        let is_shorter = row.record[index].len() < previous.get(index).unwrap_or_default().len();
        let is_closed = matches!(bytes.last(), Some(b'"' | b'%' | b')'));
        if !is_terminated && !is_closed && (is_number || is_shorter) {
            let value = quote_value(&row.record[index]);
            let detail = format_args!(
                " after {value}, without a line break; if the row is complete, add the line break"
            );
            row.reject("the file may be cut short: it ends", detail);
            return false;
        }
        true
    }

    /// Returns whether the row's fields line up with the header.
    fn check_fields(&self, row: &Row) -> bool {
        let (record, names) = (row.record, &self.header.names);
        let (actual, expected) = (record.len(), self.min_field_count);
        let has_value = |field: &[u8]| !field.trim_ascii().is_empty();
        if actual < expected {
            let detail = format_args!(": it has {actual} fields, and the header has {expected}");
            row.reject("the row is cut short", detail);
            return false;
        }
        if actual > expected && record.iter().skip(expected).any(has_value) {
            let detail = format_args!(
                ": {actual}, and the header has {expected}; quote values that contain the delimiter"
            );
            row.reject("the row has too many fields", detail);
            return false;
        }
        let unknown_indexes = self.header.unknown_indexes.iter().copied();
        let unknown_names: Vec<_> = unknown_indexes
            .filter(|&index| record.get(index).is_some_and(has_value))
            .map(|index| quote_value(&names[index]))
            .collect();
        if !unknown_names.is_empty() {
            let detail = format_args!(
                ": {}; if a column only describes the row, start its name with #",
                unknown_names.join(", ")
            );
            row.reject("an unknown column may change the row's meaning", detail);
        }
        for &index in &self.header.book_date_indexes {
            let first = self.first_row.get(index).unwrap_or_default();
            if record[index].trim_ascii() != first.trim_ascii() {
                let [name, first, date] = [&names[index], first, &record[index]].map(quote_value);
                let detail = format_args!(
                    ": {name} is {date}, and {first} in the first row; if it is not the date of \
                     the book, start its name with #"
                );
                row.reject("the file has several dates", detail);
            }
        }
        true
    }

    pub fn summarize_read_error(&self, error: std::io::Error) -> TableSummary {
        let mut summary = TableSummary::default();
        summary.errors.add_file_error(&self.path, "read", error);
        summary
    }

    /// Adds the errors of the whole file, which `summary` covers, to `errors`. Returns the number of
    /// data rows.
    pub fn finish_file(&self, mut summary: TableSummary, errors: &mut ErrorReport) -> u64 {
        self.check_total(&mut summary);
        errors.append(summary.errors);
        summary.row_count
    }

    fn check_total(&self, summary: &mut TableSummary) {
        let (Some(column), Some(sum), Some((row, total))) =
            (self.schema.total_column, summary.sum, summary.stated_total)
        else {
            return;
        };
        let scale = sum.scale.max(total.scale);
        if sum.rescale(scale) != total.rescale(scale) {
            let kind = ErrorKind { column: self.schema.columns[column].name, cause: "total" };
            let message = format!(
                "the totals row has {} {total}, but the rows sum to {sum}; if it is not the total \
                 of the file, remove it, or put {TEXT_PREFIX} before a name that it starts with",
                kind.column
            );
            summary.errors.add_row_error(&self.path, kind, || (row, message));
        }
    }
}

fn is_empty_row(record: &ByteRecord) -> bool {
    record.as_slice().trim_ascii().is_empty()
}

fn is_totals_row(record: &ByteRecord) -> bool {
    record
        .iter()
        .map(<[u8]>::trim_ascii)
        .find(|field| !field.is_empty())
        .is_some_and(is_totals_label)
}

//! Parses a file's rows into cells, and checks what concerns a row as a whole: that it is complete,
//! has no value of unknown meaning, and is not a totals row.

use std::cell::RefCell;
use std::path::PathBuf;
use std::sync::Arc;

use csv::ByteRecord;

use super::cell::{Cell, ColumnFormat, Row, quote_value};
use super::chunk::{Chunk, create_reader, read_record};
use super::footer::{StatedTotal, TotalKind};
use super::header::Header;
use super::number::{
    BookNotation, DecimalMark, Number, parse_formatted_number, parse_plain_number,
};
use super::shape::{RowShape, UNCLOSED_QUOTE, has_several_rows};
use super::totals::{
    check_totals_units, is_grand_total_label, is_totals_label, is_totals_row,
    list_unaligned_totals, starts_with_bare_label,
};
use super::unit::{BookCurrency, Unit};
use crate::report::{ErrorKind, ErrorReport};
use crate::schema::{CURRENCY, POSITIONS, Schema};
use crate::text::TEXT_PREFIX;

/// Where a file has the columns of its schema, and how it writes numbers.
pub(crate) struct Layout<const COLUMN_COUNT: usize> {
    pub path: PathBuf,
    schema: &'static Schema<COLUMN_COUNT>,
    header: Header<COLUMN_COUNT>,
    shape: RowShape,
    is_export: bool,
    /// Whether a row that defines a name such as `Total GSI` may be a totals row instead.
    refuses_totals_labels: bool,
    formats: [ColumnFormat; COLUMN_COUNT],
    first_row: ByteRecord,
    currency: Arc<BookCurrency>,
    notation: Arc<BookNotation>,
}

/// At most four distinct [`StatedTotal`]s are valid, so these include an invalid one if there is any.
const MAX_STATED_TOTAL_COUNT: usize = 5;

/// What is known of a file after some of its rows.
#[derive(Default)]
pub(crate) struct TableSummary {
    errors: ErrorReport,
    row_count: u64,
    /// The sum of the schema's `total_column`, or `None` after an invalid row.
    sum: Option<Number>,
    /// The first distinct totals, each with its line number.
    stated_totals: Vec<(u64, StatedTotal)>,
}

impl TableSummary {
    pub fn new() -> Self {
        Self { sum: Some(Number::default()), ..Self::default() }
    }

    pub fn append(&mut self, other: Self) {
        self.errors.append(other.errors);
        self.row_count += other.row_count;
        self.add_value(other.sum);
        other.stated_totals.into_iter().for_each(|(row, total)| self.add_total(|| row, total));
    }

    fn add_total(&mut self, get_row: impl FnOnce() -> u64, total: StatedTotal) {
        let totals = &mut self.stated_totals;
        let is_same = |(_, other): &(u64, StatedTotal)| {
            other.value.has_same_value(total.value) && other.kind == total.kind
        };
        if totals.len() < MAX_STATED_TOTAL_COUNT && !totals.iter().any(is_same) {
            totals.push((get_row(), total));
        }
    }

    fn add_value(&mut self, value: Option<Number>) {
        self.sum = self.sum.zip(value).and_then(|(sum, value)| sum.checked_add(value));
    }
}

impl<const COLUMN_COUNT: usize> Layout<COLUMN_COUNT> {
    /// `sample` has the first whole rows. The first decimal mark in them is that of the file, and the
    /// first currency becomes that of the book unless it has one.
    pub(super) fn new(
        path: PathBuf,
        schema: &'static Schema<COLUMN_COUNT>,
        header: Header<COLUMN_COUNT>,
        sample: &[u8],
        currency: Arc<BookCurrency>,
        notation: Arc<BookNotation>,
        export_format: Option<u32>,
    ) -> Self {
        let fields = schema.columns.iter().zip(header.fields);
        let fields: Vec<_> = fields.filter_map(|(column, field)| Some((column, field?))).collect();
        let mut shape = RowShape::new(&header, fields.clone(), schema.required_count);
        // A conflict is reported for each row, once that is parsed.
        let record_unit = |unit: Unit| _ = currency.check_unit(unit);
        fields.iter().filter_map(|(_, field)| field.unit).for_each(record_unit);
        let (mut reader, mut record) = (create_reader(sample, header.delimiter), ByteRecord::new());
        let (mut first_row, mut inferred_mark) = (ByteRecord::new(), None);
        while read_record(&mut reader, &mut record) {
            if is_empty_row(&record) || record == header.names {
                continue;
            }
            if schema.total_column.is_none() || !is_totals_row(&record, &fields) {
                shape.add_sample(&record);
                if first_row.is_empty() {
                    first_row = record.clone();
                }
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
        notation.record_mark(inferred_mark, header.delimiter);
        // Where the comma is the decimal mark, spreadsheets separate fields by another character.
        let default_mark =
            if header.delimiter == b',' { DecimalMark::Point } else { DecimalMark::Unknown };
        let formats = std::array::from_fn(|index| ColumnFormat {
            name: schema.columns[index].name,
            field: header.fields[index],
            mark: inferred_mark.unwrap_or(default_mark),
            is_mark_assumed: inferred_mark.is_none(),
        });
        // A position only refers to names, so a label that no other file defines is an error anyway.
        let refuses_totals_labels = schema.total_column.is_some()
            && schema.file_name != POSITIONS.file_name
            && export_format.is_none_or(|version| version >= 4);
        let is_export = export_format.is_some();
        Self {
            path,
            schema,
            header,
            shape,
            is_export,
            refuses_totals_labels,
            formats,
            first_row,
            currency,
            notation,
        }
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
        let mut record = ByteRecord::new();
        let field_count = self.header.count_named_columns();
        let (mut summary, errors) = (TableSummary::new(), RefCell::default());
        while read_record(&mut reader, &mut record) {
            let start = record.position().map_or(0, |position| position.byte() as usize);
            // A file that ends after an opening quote also ends with an empty record.
            let is_empty =
                is_empty_row(&record) && chunk.bytes[start..].trim_ascii_start() != b"\"";
            if is_empty || record == self.header.names {
                continue;
            }
            let is_last = reader.position().byte() as usize == chunk.bytes.len();
            let row = Row {
                record: &record,
                currency: &self.currency,
                notation: &self.notation,
                is_export: self.is_export,
                is_unterminated: is_last
                    && !matches!(chunk.bytes.last(), Some(b'\n' | b'\r' | b'"')),
                errors: &errors,
            };
            let cells = self.formats.each_ref().map(|format| Cell::new(&row, format));
            let is_total = |_: &usize| is_totals_row(&record, &self.shape.columns);
            if !self.is_export && has_several_rows(&record, self.header.delimiter, field_count) {
                row.reject(UNCLOSED_QUOTE, ", or a quoted field with several rows");
                summary.row_count += 1;
                summary.add_value(None);
            } else if let Some(column) = self.schema.total_column.filter(is_total) {
                check_totals_units(&row, &self.shape.columns);
                let (has_sum, mark) = (!cells[column].is_empty(), self.formats[column].mark);
                let mut totals =
                    list_unaligned_totals(&record, field_count, self.file_name(), mark);
                if has_sum {
                    totals.retain(|total| total.kind == TotalKind::RowCount);
                    let sum = cells[column].parse_money();
                    totals
                        .splice(..0, sum.map(|value| StatedTotal { value, kind: TotalKind::Sum }));
                }
                for total in totals {
                    summary.add_total(|| chunk.get_row(start), total);
                }
            } else {
                let is_complete = (!is_last
                    || self.shape.check_last_row(&row, &chunk.bytes[start..]))
                    && self.check_fields(&row)
                    && self.check_name(&record, cells[0]);
                summary.row_count += 1;
                summary.add_value(if is_complete { handle_row(cells) } else { None });
            }
            for (kind, message) in errors.borrow_mut().drain(..) {
                summary.errors.add_row_error(&self.path, kind, || (chunk.get_row(start), message));
            }
        }
        summary
    }

    /// Returns whether a row that defines `name` cannot be a total.
    #[inline]
    fn check_name(&self, record: &ByteRecord, name: Cell) -> bool {
        let is_label = self.refuses_totals_labels
            && (is_totals_label(name.bytes())
                || !self.is_export && is_grand_total_label(name.bytes())
                || starts_with_bare_label(record));
        if is_label {
            name.reject_totals_label::<()>();
        }
        !is_label
    }

    /// Returns whether the row's fields line up with the header.
    fn check_fields(&self, row: &Row) -> bool {
        if !self.shape.check_field_count(row) {
            return false;
        }
        let (record, names) = (row.record, &self.header.names);
        let has_value = |&index: &usize| {
            let value = record.get(index).unwrap_or_default().trim_ascii();
            // A first column without a name may have row numbers.
            let is_row_number = index == 0
                && names[0].trim_ascii().is_empty()
                && value.iter().all(u8::is_ascii_digit);
            !value.is_empty() && !is_row_number
        };
        let unknown_indexes = self.header.unknown_indexes.iter().copied();
        let unknown_names: Vec<_> =
            unknown_indexes.filter(has_value).map(|index| quote_value(&names[index])).collect();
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
        if let Some((name, title)) =
            self.header.title_currencies.iter().find(|(name, _)| !self.currency.has_name(name))
        {
            let message = format_args!(
                "the title {title:?} may state the currency {name}, but the columns and cells state {}; \
                 state the currency in a column, or remove the title",
                self.currency.get_code().unwrap_or("none")
            );
            errors.add_file_error(&self.path, "title", message);
        } else if let Some((word, title)) = &self.header.unknown_title_word {
            let message = format_args!(
                "the title {title:?} may state the unit {word}; write the numbers in full, and \
                 remove the title"
            );
            errors.add_file_error(&self.path, "title", message);
        }
        errors.append(summary.errors);
        summary.row_count
    }

    fn check_total(&self, summary: &mut TableSummary) {
        let (Some(column), Some(sum)) = (self.schema.total_column, summary.sum) else { return };
        let row_count = Number { mantissa: summary.row_count.into(), scale: 0 };
        let column = self.schema.columns[column].name;
        for &(row, StatedTotal { value, kind }) in &summary.stated_totals {
            let (is_sum, is_row_count) = (value.has_same_value(sum), value == row_count);
            let mismatch = match kind {
                TotalKind::Sum if !is_sum => format!("{column} {value}, but the rows sum to {sum}"),
                TotalKind::RowCount if !is_row_count => {
                    format!("the count {value}, but the row count is {row_count}")
                }
                TotalKind::SumOrRowCount if !is_sum && !is_row_count => format!(
                    "{column} {value}, but the rows sum to {sum} and the row count is {row_count}"
                ),
                _ => continue,
            };
            let kind = ErrorKind { column, cause: "total".into() };
            let message = format!(
                "the totals row has {mismatch}; if it is not the total of the file, remove it, or \
                 put {TEXT_PREFIX} before a name that it starts with"
            );
            summary.errors.add_row_error(&self.path, kind, || (row, message));
        }
    }
}

fn is_empty_row(record: &ByteRecord) -> bool {
    record.as_slice().trim_ascii().is_empty()
}

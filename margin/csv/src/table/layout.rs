//! Parses a file's rows into cells, and checks what concerns a row as a whole: that it is complete,
//! has no value of unknown meaning, and is not a totals row.

use std::cell::RefCell;
use std::path::PathBuf;
use std::sync::Arc;

use csv::ByteRecord;

use super::BookContext;
use super::cell::{Cell, ColumnFormat, MAX_QUOTED_ROW_BYTES, Row, quote_row, quote_value};
use super::chunk::{Chunk, create_reader, read_record};
use super::header::{Field, Header};
use super::number::{DecimalMark, Number, is_number, parse_formatted_number, parse_plain_number};
use super::shape::{RowShape, UNCLOSED_QUOTE, has_several_rows};
use super::stated_unit::{MAY_STATE_UNIT, is_unit_note, may_state_unit};
use super::summary::TableSummary;
use super::totals::{
    TotalsRow, is_grand_total_label, is_totals_label, is_totals_row, list_labels,
    starts_with_bare_label,
};
use super::unit::Unit;
use crate::ExpectedTotal;
use crate::report::{ErrorKind, ErrorReport};
use crate::schema::{CURRENCY, Column, ISIN, POSITIONS, Schema};
use crate::text::TEXT_PREFIX;

/// Each is kept until the end of the file, and printed.
const MAX_TOTALS_ROW_COUNT: usize = 50;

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
    series: Vec<ColumnFormat>,
    terms: Vec<(usize, ColumnFormat)>,
    first_row: ByteRecord,
    book: Arc<BookContext>,
    expected_totals: Vec<ExpectedTotal>,
}

impl<const COLUMN_COUNT: usize> Layout<COLUMN_COUNT> {
    /// `sample` has the first whole rows. The first decimal mark in them is that of the file, and the
    /// first currency becomes that of the book unless it has one.
    pub(super) fn new(
        path: PathBuf,
        schema: &'static Schema<COLUMN_COUNT>,
        header: Header<COLUMN_COUNT>,
        sample: &[u8],
        book: Arc<BookContext>,
        export_format: Option<u32>,
    ) -> Self {
        let BookContext { currency, notation, options, .. } = &*book;
        let expected_totals = options.list_expected_totals(schema.file_name);
        let fields = schema.columns.iter().zip(header.fields);
        let mut fields: Vec<_> =
            fields.filter_map(|(column, field)| Some((column, field?))).collect();
        let series_column = schema.columns.iter().find(|column| column.is_series);
        let series_fields =
            || header.series.iter().filter_map(|&field| Some((series_column?, field)));
        fields.extend(series_fields().skip(1));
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
        let create_format = |column: &Column, field, label| ColumnFormat {
            name: column.name,
            label,
            field,
            mark: inferred_mark.unwrap_or(default_mark),
            is_mark_assumed: inferred_mark.is_none(),
        };
        let formats = std::array::from_fn(|index| {
            create_format(&schema.columns[index], header.fields[index], None)
        });
        let series = series_fields()
            .zip(1..)
            .map(|((column, field), number)| {
                create_format(
                    column,
                    Some(field),
                    Some(column.name.replace('1', &format!("{number}"))),
                )
            })
            .collect();
        let terms = header.terms.iter().map(|&(index, ref term)| {
            let label =
                String::from_utf8_lossy(&header.names[index]).trim().escape_debug().to_string();
            let format = create_format(&ISIN, Some(Field { index, unit: None }), Some(label));
            (book.terms.register_term(term), format)
        });
        let terms = terms.collect();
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
            series,
            terms,
            first_row,
            book,
            expected_totals,
        }
    }

    pub fn file_name(&self) -> &'static str {
        self.schema.file_name
    }

    pub fn has_column(&self, name: &str) -> bool {
        self.formats.iter().any(|format| format.name == name && format.field.is_some())
    }

    /// Unlike [`Self::has_column`], it also finds an ignored column.
    pub fn has_header_name(&self, name: &str) -> bool {
        self.header.names.iter().any(|it| it.trim_ascii().eq_ignore_ascii_case(name.as_bytes()))
    }

    pub fn count_series_columns(&self) -> usize {
        self.series.len()
    }

    pub fn delimiter(&self) -> u8 {
        self.header.delimiter
    }

    /// Returns the summary of no rows.
    pub fn create_summary(&self) -> TableSummary {
        TableSummary::new(1 + self.expected_totals.len(), self.series.len())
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
        let (mut summary, errors) = (self.create_summary(), RefCell::default());
        let series_sums = RefCell::new(std::mem::take(&mut summary.series_sums));
        while read_record(&mut reader, &mut record) {
            let start = record.position().map_or(0, |position| position.byte() as usize);
            let end = reader.position().byte() as usize;
            // A file that ends after an opening quote also ends with an empty record.
            let is_empty =
                is_empty_row(&record) && chunk.bytes[start..end].trim_ascii_start() != b"\"";
            if is_empty || record == self.header.names {
                continue;
            }
            let is_last = end == chunk.bytes.len();
            let row = Row {
                record: &record,
                series: &self.series,
                terms: &self.terms,
                series_sums: &series_sums,
                currency: &self.book.currency,
                notation: &self.book.notation,
                is_export: self.is_export,
                is_unterminated: is_last
                    && !matches!(chunk.bytes.last(), Some(b'\n' | b'\r' | b'"')),
                errors: &errors,
            };
            let cells = self.formats.each_ref().map(|format| Cell::new(&row, format));
            let is_total = |_: &usize| is_totals_row(&record, &self.shape.columns);
            if !self.is_export && has_several_rows(&record, self.header.delimiter, field_count) {
                row.reject(UNCLOSED_QUOTE, ", or a quoted field with several rows");
                self.add_data_row(&mut summary, cells, None);
            } else if let Some(column) = self.schema.total_column.filter(is_total) {
                let sum = cells[column].parse_optional(Cell::parse_money);
                if let Some(sum) = sum.filter(|_| summary.totals_rows.len() <= MAX_TOTALS_ROW_COUNT)
                {
                    let series = cells[column].iter_series();
                    let series =
                        series.map(|cell| cell.parse_optional(Cell::parse_money).flatten());
                    summary.totals_rows.push(TotalsRow {
                        row: chunk.get_row(start),
                        bytes: chunk.bytes[start..end.min(start + MAX_QUOTED_ROW_BYTES)].into(),
                        sum,
                        series: series.collect(),
                        labels: list_labels(&record, sum.map_or(0, |_| field_count)),
                    });
                }
            } else {
                let is_complete = (!is_last
                    || self.shape.check_last_row(&row, &chunk.bytes[start..]))
                    && self.check_fields(&row)
                    && self.check_name(&record, cells[0]);
                let value = if is_complete { handle_row(cells) } else { None };
                self.add_data_row(&mut summary, cells, value);
            }
            for (kind, message) in errors.borrow_mut().drain(..) {
                summary.errors.add_row_error(&self.path, kind, || {
                    let row = chunk.get_row(start);
                    let advice = (!self.has_data_form(cells)).then(|| self.format_skip_advice(row));
                    (row, message + &advice.unwrap_or_default())
                });
            }
        }
        TableSummary { series_sums: series_sums.into_inner(), ..summary }
    }

    /// Whether the required cells are those of a data row, which is corrected rather than skipped.
    fn has_data_form(&self, cells: [Cell; COLUMN_COUNT]) -> bool {
        let mut required = self.schema.columns[..self.schema.required_count].iter().zip(cells);
        required.all(|(column, cell)| match column.is_number {
            true => is_number(cell.bytes()),
            false => !cell.is_empty() && !is_totals_label(cell.bytes()),
        })
    }

    fn format_skip_advice(&self, row: u64) -> String {
        format!("; if the row is not data, pass --skip-row {}:{row}", self.file_name())
    }

    /// `value` is that of the schema's `total_column`, or `None` if the row is invalid.
    #[inline]
    fn add_data_row(
        &self,
        summary: &mut TableSummary,
        cells: [Cell; COLUMN_COUNT],
        value: Option<Number>,
    ) {
        summary.row_count += 1;
        summary.add_value(0, value);
        for (index, total) in self.expected_totals.iter().enumerate() {
            let Some(column) = total.column else { continue };
            let measurement =
                value.and_then(|_| cells[column].parse_optional(Cell::parse_measurement));
            summary.add_value(1 + index, measurement.map(|it| it.unwrap_or_default().0));
        }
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
        let mut summary = self.create_summary();
        summary.sums.fill(None);
        summary.errors.add_file_error(&self.path, "read", error);
        summary
    }

    /// Adds the errors of the whole file, which `summary` covers, to `errors`. Returns the number of
    /// data rows.
    pub fn finish_file(&self, mut summary: TableSummary, errors: &mut ErrorReport) -> u64 {
        self.check_titles(errors);
        let (is_valid, row_count) = (summary.errors.is_empty(), summary.row_count);
        errors.append(std::mem::take(&mut summary.errors));
        // The totals of a file with invalid rows are unknown.
        if is_valid {
            self.check_totals_rows(&summary, errors);
            self.check_expected_totals(&summary, errors);
        }
        let rows = self.book.options.list_skipped_rows(self.file_name()).into_iter();
        for row in rows.filter(|&row| !self.book.skipped_rows.contains_row(&self.path, row)) {
            let message = format_args!("--skip-row names row {row}, which is blank or absent");
            errors.add_file_error(&self.path, "skipped row", message);
        }
        row_count
    }

    fn check_titles(&self, errors: &mut ErrorReport) {
        let BookContext { currency, skipped_rows, .. } = &*self.book;
        for title in &self.header.titles {
            match title.find_error(self.schema, &self.header, currency) {
                Some(cause) => {
                    let message = format!("{} {cause}", quote_row(&title.bytes));
                    self.reject_row("title", title.row, message, errors);
                }
                None => skipped_rows.add_row(&self.path, title.row, "the title", &title.bytes),
            }
        }
        // A spreadsheet may have its title in the header row, over an empty column.
        let names = self.header.unknown_indexes.iter().map(|&index| &self.header.names[index]);
        let names: Vec<_> = names.filter(|name| !name.trim_ascii().is_empty()).collect();
        let notes = names.iter().filter(|name| is_unit_note(&String::from_utf8_lossy(name)));
        for name in notes.filter(|name| may_state_unit(name, currency)) {
            let name = quote_value(name);
            let message =
                format_args!("the column {name} {MAY_STATE_UNIT}, and start its name with #");
            errors.add_file_error(&self.path, "title", message);
        }
        if !names.is_empty() {
            let names = names.join(&self.header.delimiter);
            skipped_rows.add_row(&self.path, self.header.row, "the empty columns", &names);
        }
    }

    fn check_totals_rows(&self, summary: &TableSummary, errors: &mut ErrorReport) {
        let (Some(column), Some(sum)) = (self.schema.total_column, summary.sums[0]) else { return };
        let ColumnFormat { name, mark, .. } = self.formats[column];
        let BookContext { currency, skipped_rows, .. } = &*self.book;
        for totals in &summary.totals_rows {
            let error = totals.find_error((name, sum), summary.row_count.into(), mark, currency);
            match error.or_else(|| totals.find_series_error(&self.series, &summary.series_sums)) {
                Some(cause) => {
                    let message = format!(
                        "the totals row {cause}; if its label is a name, put {TEXT_PREFIX} before that"
                    );
                    self.reject_row("total", totals.row, message, errors);
                }
                None => {
                    skipped_rows.add_row(&self.path, totals.row, "the totals row", &totals.bytes)
                }
            }
        }
        if summary.totals_rows.len() > MAX_TOTALS_ROW_COUNT {
            let message =
                format_args!("it has over {MAX_TOTALS_ROW_COUNT} totals rows; remove them");
            errors.add_file_error(&self.path, "totals rows", message);
        }
    }

    fn check_expected_totals(&self, summary: &TableSummary, errors: &mut ErrorReport) {
        for (&ExpectedTotal { column, value, .. }, &sum) in
            self.expected_totals.iter().zip(&summary.sums[1..])
        {
            let format = column.map(|column| &self.formats[column]);
            let name = format.map_or("rows", |format| format.name);
            let actual = match (format, sum) {
                (None, _) if value.has_same_value(summary.row_count.into()) => continue,
                (None, _) => format!("the file has {} data rows", summary.row_count),
                (Some(ColumnFormat { field: None, .. }), _) => "the file has no such column".into(),
                (_, Some(sum)) if value.has_same_value(sum) => continue,
                (_, Some(sum)) => format!("the column's values, as written, sum to {sum}"),
                // A row refers to an invalid row of another file.
                (_, None) if !errors.is_empty() => continue,
                (_, None) => "the sum is out of range".into(),
            };
            let message = format_args!("--control-total has {name}={value}, but {actual}");
            errors.add_file_error(&self.path, "control total", message);
        }
    }

    /// Adds an error about a row that is neither data, a title nor a verified total.
    fn reject_row(&self, cause: &'static str, row: u64, message: String, errors: &mut ErrorReport) {
        let kind = ErrorKind { column: "", cause: cause.into() };
        errors.add_row_error(&self.path, kind, || (row, message + &self.format_skip_advice(row)));
    }
}

fn is_empty_row(record: &ByteRecord) -> bool {
    record.as_slice().trim_ascii().is_empty()
}

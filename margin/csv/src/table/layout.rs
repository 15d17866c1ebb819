//! Finds a file's header, and parses its rows into cells.
//!
//! The header is the first row that has all required columns, which also determines the delimiter.
//! Columns may be in any order, and their names ignore case, punctuation and an `id` suffix.

use std::path::{Path, PathBuf};

use csv::{ByteRecord, Reader, ReaderBuilder};

use super::chunk::{Chunk, count_lines};
use super::{Cell, RowError};
use crate::CsvError;
use crate::schema::Schema;

const DELIMITERS: [u8; 4] = *b",;\t|";
const MAX_TITLE_ROW_COUNT: usize = 50;

/// Where a file has the columns of its schema.
pub(crate) struct Layout<const COLUMN_COUNT: usize> {
    pub path: PathBuf,
    delimiter: u8,
    columns: [(&'static str, Option<usize>); COLUMN_COUNT],
    header: ByteRecord,
}

fn has_unclosed_quote(row: &[u8]) -> bool {
    count_lines(row.trim_ascii()) > 0 && memchr::memchr_iter(b'"', row).count() % 2 == 1
}

fn create_reader(bytes: &[u8], delimiter: u8) -> Reader<&[u8]> {
    ReaderBuilder::new().has_headers(false).flexible(true).delimiter(delimiter).from_reader(bytes)
}

/// Reads the next record. A flexible reader of bytes in memory has no errors.
fn read_record(reader: &mut Reader<&[u8]>, record: &mut ByteRecord) -> bool {
    reader.read_byte_record(record).is_ok_and(|is_read| is_read)
}

fn normalize_name(name: &[u8]) -> Vec<u8> {
    let name = name.iter().filter(|byte| byte.is_ascii_alphanumeric());
    let name: Vec<u8> = name.map(u8::to_ascii_lowercase).collect();
    name.strip_suffix(b"id").unwrap_or(&name).to_vec()
}

fn find_columns(header: &ByteRecord, column: &str) -> Vec<usize> {
    let expected = normalize_name(column.as_bytes());
    (0..header.len()).filter(|&index| normalize_name(&header[index]) == expected).collect()
}

impl<const COLUMN_COUNT: usize> Layout<COLUMN_COUNT> {
    /// Finds the header in the first bytes of a file. Returns the layout and the header's end.
    pub(super) fn find_header(
        path: &Path,
        schema: &Schema<COLUMN_COUNT>,
        bytes: &[u8],
    ) -> Result<(Self, usize), CsvError> {
        let required = &schema.columns[..schema.required_count];
        let mut fewest_missing = required.to_vec();
        for delimiter in DELIMITERS {
            let (mut reader, mut header) = (create_reader(bytes, delimiter), ByteRecord::new());
            for _ in 0..=MAX_TITLE_ROW_COUNT {
                read_record(&mut reader, &mut header);
                let mut missing = required.to_vec();
                missing.retain(|column| find_columns(&header, column).is_empty());
                if missing.is_empty() {
                    let layout = Self::new(path, schema, delimiter, header)?;
                    return Ok((layout, reader.position().byte() as usize));
                }
                fewest_missing = std::cmp::min_by_key(fewest_missing, missing, Vec::len);
            }
        }
        let (missing, required) = (fewest_missing.join(", "), required.join(", "));
        let cause = format!("no header row has {missing}; the required columns are {required}");
        Err(CsvError::for_file(path, cause))
    }

    fn new(
        path: &Path,
        schema: &Schema<COLUMN_COUNT>,
        delimiter: u8,
        header: ByteRecord,
    ) -> Result<Self, CsvError> {
        let mut columns = schema.columns.map(|column| (column, None));
        for (column, index) in &mut columns {
            let indexes = find_columns(&header, column);
            if indexes.len() > 1 {
                return Err(CsvError::for_file(path, format!("the header has {column} twice")));
            }
            *index = indexes.first().copied();
        }
        Ok(Self { path: path.into(), delimiter, columns, header })
    }

    pub(super) fn describe_ignored_columns(&self) -> impl Iterator<Item = String> {
        let is_used = |index| self.columns.iter().any(|(_, used)| *used == Some(index));
        let names = self.header.iter().enumerate().filter(move |(index, _)| !is_used(*index));
        names.filter(|(_, name)| !name.trim_ascii().is_empty()).map(|(_, name)| {
            let name = String::from_utf8_lossy(name);
            format!("{}: the unknown column {name:?} is ignored", self.path.display())
        })
    }

    /// Calls `handle_row` with the cells of each row that is not empty, in the schema's order.
    pub fn parse_chunk(
        &self,
        chunk: &Chunk,
        mut handle_row: impl FnMut([Cell; COLUMN_COUNT]) -> Result<(), RowError>,
    ) -> Result<(), CsvError> {
        let mut reader = create_reader(&chunk.bytes, self.delimiter);
        let mut record = ByteRecord::new();
        while read_record(&mut reader, &mut record) {
            if record.as_slice().trim_ascii().is_empty() {
                continue;
            }
            let [start, end] = [record.position(), Some(reader.position())]
                .map(|position| position.map_or(0, |position| position.byte() as usize));
            // The parser lets an unclosed quote take all remaining rows as one field.
            let result = match end == chunk.bytes.len() && has_unclosed_quote(&chunk.bytes[start..])
            {
                true => Err(RowError("the row has an unclosed quote".into())),
                false => self.select_cells(&record).and_then(&mut handle_row),
            };
            result.map_err(|RowError(cause)| CsvError::InvalidRow {
                path: self.path.clone(),
                row: chunk.get_row(start),
                cause,
            })?;
        }
        Ok(())
    }

    fn select_cells<'a>(
        &self,
        record: &'a ByteRecord,
    ) -> Result<[Cell<'a>; COLUMN_COUNT], RowError> {
        let (actual, expected) = (record.len(), self.header.len());
        if actual > expected && record.iter().skip(expected).any(|f| !f.trim_ascii().is_empty()) {
            return Err(RowError(format!(
                "the row has {actual} fields; the header has {expected}"
            )));
        }
        Ok(self.columns.map(|(column, index)| {
            Cell::new(column, index.and_then(|index| record.get(index)).unwrap_or_default())
        }))
    }

    /// Returns the length of a prefix of `bytes` that consists of whole rows, or 0.
    pub(super) fn find_row_boundary(&self, bytes: &[u8]) -> usize {
        // The last byte is left out, since it may be the first half of a CRLF.
        let bytes = &bytes[..bytes.len() - 1];
        if memchr::memchr(b'"', bytes).is_none() {
            return memchr::memrchr2(b'\n', b'\r', bytes).map_or(0, |index| index + 1);
        }
        // A quoted field may contain line breaks, so only the parser can tell.
        let (mut reader, mut record) = (create_reader(bytes, self.delimiter), ByteRecord::new());
        let mut last_start = 0;
        while read_record(&mut reader, &mut record) {
            last_start = record.position().map_or(0, |position| position.byte() as usize);
        }
        last_start
    }
}

//! Reads a CSV file as spreadsheets and other programs save it, in chunks of whole rows that can be
//! parsed in parallel.
//!
//! The header is the first row that has all required columns, which also determines the delimiter.
//! Columns may be in any order, and their names ignore case, punctuation and an `id` suffix.

mod cell;

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use csv::{ByteRecord, Reader, ReaderBuilder};
use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};

pub(crate) use cell::{Cell, RowError};

use crate::CsvError;
use crate::schema::Schema;

/// Also the longest row.
const CHUNK_BYTES: usize = 8 << 20;
const DELIMITERS: [u8; 4] = *b",;\t|";
const MAX_TITLE_ROW_COUNT: usize = 50;

pub(crate) struct Table<const COLUMN_COUNT: usize> {
    pub layout: Layout<COLUMN_COUNT>,
    pub chunks: ChunkReader,
}

/// Where a file has the columns of its schema.
pub(crate) struct Layout<const COLUMN_COUNT: usize> {
    pub path: PathBuf,
    delimiter: u8,
    columns: [(&'static str, Option<usize>); COLUMN_COUNT],
    header: ByteRecord,
}

pub(crate) struct ChunkReader {
    file: DecodeReaderBytes<File, Vec<u8>>,
    /// What has been read and not yet returned.
    pending: Chunk,
    is_at_end: bool,
}

pub(crate) struct Chunk {
    pub bytes: Vec<u8>,
    first_row: u64,
}

impl Chunk {
    /// Returns the row number of the first record at or after `offset`.
    fn get_row(&self, offset: usize) -> u64 {
        let skipped = self.bytes[offset..].iter().take_while(|byte| b"\r\n".contains(byte));
        self.first_row + count_lines(&self.bytes[..offset + skipped.count()])
    }

    /// Removes and returns the first `byte_count` bytes.
    fn split_prefix(&mut self, mut byte_count: usize) -> Self {
        // Lines are counted per chunk, so both bytes of a CRLF stay in one.
        byte_count += usize::from(self.bytes.get(byte_count) == Some(&b'\n'));
        let rest = Self {
            first_row: self.first_row + count_lines(&self.bytes[..byte_count]),
            bytes: self.bytes.split_off(byte_count),
        };
        std::mem::replace(self, rest)
    }
}

fn count_lines(bytes: &[u8]) -> u64 {
    let count_terminators = |terminator| memchr::memchr_iter(terminator, bytes).count() as u64;
    count_terminators(b'\n').max(count_terminators(b'\r'))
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

impl<const COLUMN_COUNT: usize> Table<COLUMN_COUNT> {
    /// Opens the schema's file in `directory`, and adds a warning for each column that it ignores.
    pub fn open(
        directory: &Path,
        schema: &Schema<COLUMN_COUNT>,
        warnings: &mut Vec<String>,
    ) -> Result<Self, CsvError> {
        let path = directory.join(schema.file_name);
        let file = File::open(&path).map_err(CsvError::for_io(&path))?;
        let file = DecodeReaderBytesBuilder::new().strip_bom(true).build(file);
        let pending = Chunk { bytes: Vec::new(), first_row: 1 };
        let mut chunks = ChunkReader { file, pending, is_at_end: false };
        chunks.fill_pending(&path)?;
        let (layout, header_end) = Layout::detect(&path, schema, &chunks.pending.bytes)?;
        chunks.pending.split_prefix(header_end);
        warnings.extend(layout.describe_ignored_columns());
        Ok(Self { layout, chunks })
    }

    /// Like [`Self::open`], for a file that may be absent.
    pub fn open_optional(
        directory: &Path,
        schema: &Schema<COLUMN_COUNT>,
        warnings: &mut Vec<String>,
    ) -> Result<Option<Self>, CsvError> {
        let exists = directory.join(schema.file_name).exists();
        exists.then(|| Self::open(directory, schema, warnings)).transpose()
    }

    /// Calls `handle_row` with each row's cells, in the schema's order.
    pub fn read_rows(
        &mut self,
        mut handle_row: impl FnMut([Cell; COLUMN_COUNT]) -> Result<(), RowError>,
    ) -> Result<(), CsvError> {
        while let Some(chunk) = self.chunks.read_chunk(&self.layout)? {
            self.layout.parse_chunk(&chunk, &mut handle_row)?;
        }
        Ok(())
    }
}

impl<const COLUMN_COUNT: usize> Layout<COLUMN_COUNT> {
    /// Finds the header in the first bytes of a file. Returns the layout and the header's end.
    fn detect(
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

    fn describe_ignored_columns(&self) -> impl Iterator<Item = String> {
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
    fn find_row_boundary(&self, bytes: &[u8]) -> usize {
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

impl ChunkReader {
    fn fill_pending(&mut self, path: &Path) -> Result<(), CsvError> {
        let missing_count = CHUNK_BYTES - self.pending.bytes.len();
        self.pending.bytes.reserve_exact(missing_count);
        let result =
            (&mut self.file).take(missing_count as u64).read_to_end(&mut self.pending.bytes);
        self.is_at_end = result.map_err(CsvError::for_io(path))? < missing_count;
        Ok(())
    }

    pub fn read_chunk<const COLUMN_COUNT: usize>(
        &mut self,
        layout: &Layout<COLUMN_COUNT>,
    ) -> Result<Option<Chunk>, CsvError> {
        self.fill_pending(&layout.path)?;
        let bytes = &self.pending.bytes;
        match if self.is_at_end { bytes.len() } else { layout.find_row_boundary(bytes) } {
            0 if self.is_at_end => Ok(None),
            0 => Err(CsvError::InvalidRow {
                path: layout.path.clone(),
                row: self.pending.get_row(0),
                cause: format!("the row exceeds {CHUNK_BYTES} bytes; check for an unclosed quote"),
            }),
            byte_count => Ok(Some(self.pending.split_prefix(byte_count))),
        }
    }
}

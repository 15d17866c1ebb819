//! Cuts a file into chunks of whole rows, and keeps their row numbers.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};

use super::Layout;
use crate::CsvError;
use crate::schema::Schema;

/// Also the longest row.
const CHUNK_BYTES: usize = 4 << 20;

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
    pub(super) fn get_row(&self, offset: usize) -> u64 {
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

pub(super) fn count_lines(bytes: &[u8]) -> u64 {
    let count_terminators = |terminator| memchr::memchr_iter(terminator, bytes).count() as u64;
    count_terminators(b'\n').max(count_terminators(b'\r'))
}

impl ChunkReader {
    /// Reads the header, and returns its layout with a reader of the rows after it.
    pub fn open<const COLUMN_COUNT: usize>(
        path: &Path,
        schema: &Schema<COLUMN_COUNT>,
    ) -> Result<(Layout<COLUMN_COUNT>, Self), CsvError> {
        let file = File::open(path).map_err(CsvError::for_io(path))?;
        let file = DecodeReaderBytesBuilder::new().strip_bom(true).build(file);
        let pending = Chunk { bytes: Vec::new(), first_row: 1 };
        let mut chunks = Self { file, pending, is_at_end: false };
        chunks.fill_pending(path)?;
        let (layout, header_end) = Layout::find_header(path, schema, &chunks.pending.bytes)?;
        chunks.pending.split_prefix(header_end);
        Ok((layout, chunks))
    }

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

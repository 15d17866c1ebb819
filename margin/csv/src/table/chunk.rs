//! Cuts a file into chunks of whole rows, and keeps their row numbers.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use csv::{ByteRecord, Reader, ReaderBuilder};
use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};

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

pub(super) fn create_reader(bytes: &[u8], delimiter: u8) -> Reader<&[u8]> {
    ReaderBuilder::new().has_headers(false).flexible(true).delimiter(delimiter).from_reader(bytes)
}

/// Reads the next record. A flexible reader of bytes in memory has no errors.
pub(super) fn read_record(reader: &mut Reader<&[u8]>, record: &mut ByteRecord) -> bool {
    reader.read_byte_record(record).is_ok_and(|is_read| is_read)
}

impl ChunkReader {
    pub fn open(path: &Path) -> io::Result<Self> {
        // Without `utf8_passthru`, invalid bytes after a UTF-8 byte order mark would be replaced.
        let file = DecodeReaderBytesBuilder::new()
            .strip_bom(true)
            .utf8_passthru(true)
            .build(File::open(path)?);
        let pending = Chunk { bytes: Vec::new(), first_row: 1 };
        let mut chunks = Self { file, pending, is_at_end: false };
        chunks.fill_pending().map(|()| chunks)
    }

    /// Returns the next bytes, which may end within a row.
    pub fn peek_bytes(&self) -> &[u8] {
        &self.pending.bytes
    }

    /// Returns the next whole rows.
    pub fn peek_rows(&self, delimiter: u8) -> &[u8] {
        let bytes = &self.pending.bytes;
        if self.is_at_end { bytes } else { &bytes[..find_row_boundary(bytes, delimiter)] }
    }

    pub fn skip_bytes(&mut self, byte_count: usize) {
        self.pending.split_prefix(byte_count);
    }

    fn fill_pending(&mut self) -> io::Result<()> {
        let missing_count = CHUNK_BYTES - self.pending.bytes.len();
        self.pending.bytes.reserve_exact(missing_count);
        let mut file = (&mut self.file).take(missing_count as u64);
        self.is_at_end = file.read_to_end(&mut self.pending.bytes)? < missing_count;
        Ok(())
    }

    pub fn read_chunk(&mut self, delimiter: u8) -> io::Result<Option<Chunk>> {
        self.fill_pending()?;
        match self.peek_rows(delimiter).len() {
            0 if self.is_at_end => Ok(None),
            0 => Err(io::Error::other(format!(
                "row {} exceeds {CHUNK_BYTES} bytes; check for an unclosed quote",
                self.pending.get_row(0)
            ))),
            byte_count => Ok(Some(self.pending.split_prefix(byte_count))),
        }
    }
}

/// Returns the length of a prefix of `bytes` that consists of whole rows, or 0.
fn find_row_boundary(bytes: &[u8], delimiter: u8) -> usize {
    // The last byte is left out, since it may be the first half of a CRLF.
    let bytes = &bytes[..bytes.len().saturating_sub(1)];
    if memchr::memchr(b'"', bytes).is_none() {
        return memchr::memrchr2(b'\n', b'\r', bytes).map_or(0, |index| index + 1);
    }
    // A quoted field may contain line breaks, so only the parser can tell.
    let (mut reader, mut record) = (create_reader(bytes, delimiter), ByteRecord::new());
    let mut last_start = 0;
    while read_record(&mut reader, &mut record) {
        last_start = record.position().map_or(0, |position| position.byte() as usize);
    }
    last_start
}

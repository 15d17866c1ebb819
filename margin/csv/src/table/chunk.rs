//! Cuts a file into chunks of whole rows, and keeps their row numbers.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use csv::{ByteRecord, Reader, ReaderBuilder};
use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};

use super::summary::SkippedRows;

/// Also the longest row.
const CHUNK_BYTES: usize = 4 << 20;

pub(crate) struct ChunkReader {
    file: DecodeReaderBytes<File, Vec<u8>>,
    /// What has been read and not yet returned.
    pending: Chunk,
    is_at_end: bool,
    path: PathBuf,
    /// The rows that the operator skips, and that have not been read.
    rows_to_skip: BTreeSet<u64>,
    skipped_rows: Arc<SkippedRows>,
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

/// Counts each LF, CR and CRLF once.
pub(super) fn count_lines(bytes: &[u8]) -> u64 {
    let [lf_count, cr_count] = b"\n\r".map(|byte| memchr::memchr_iter(byte, bytes).count());
    let has_both = lf_count > 0 && cr_count > 0;
    let crlf_count = if has_both { memchr::memmem::find_iter(bytes, b"\r\n").count() } else { 0 };
    (lf_count + cr_count - crlf_count) as u64
}

pub(super) fn create_reader(bytes: &[u8], delimiter: u8) -> Reader<&[u8]> {
    ReaderBuilder::new().has_headers(false).flexible(true).delimiter(delimiter).from_reader(bytes)
}

/// Reads the next record. A flexible reader of bytes in memory has no errors.
pub(super) fn read_record(reader: &mut Reader<&[u8]>, record: &mut ByteRecord) -> bool {
    reader.read_byte_record(record).is_ok_and(|is_read| is_read)
}

impl ChunkReader {
    /// Reads `rows_to_skip` as blank lines, and adds them to `skipped_rows`.
    pub(super) fn open(
        path: &Path,
        rows_to_skip: BTreeSet<u64>,
        skipped_rows: Arc<SkippedRows>,
    ) -> io::Result<Self> {
        // Without `utf8_passthru`, invalid bytes after a UTF-8 byte order mark would be replaced.
        let file = DecodeReaderBytesBuilder::new()
            .strip_bom(true)
            .utf8_passthru(true)
            .build(File::open(path)?);
        let pending = Chunk { bytes: Vec::new(), first_row: 1 };
        let mut chunks =
            Self { file, pending, is_at_end: false, path: path.into(), rows_to_skip, skipped_rows };
        chunks.fill_pending().map(|()| chunks)
    }

    /// Returns the next bytes, which may end within a row.
    pub fn peek_chunk(&self) -> &Chunk {
        &self.pending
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
        self.blank_skipped_rows();
        Ok(())
    }

    /// Overwrites each whole pending line of `rows_to_skip` with spaces.
    fn blank_skipped_rows(&mut self) {
        let (bytes, mut row, mut start) = (&mut self.pending.bytes, self.pending.first_row, 0);
        while !self.rows_to_skip.is_empty() && start < bytes.len() {
            let length = memchr::memchr2(b'\n', b'\r', &bytes[start..]);
            let Some(length) = length.or(self.is_at_end.then_some(bytes.len() - start)) else {
                return;
            };
            let line = &mut bytes[start..start + length];
            if self.rows_to_skip.remove(&row) && !line.trim_ascii().is_empty() {
                self.skipped_rows.add_row(&self.path, row, "the row", line);
                line.fill(b' ');
            }
            start += length + 1 + usize::from(bytes[start + length..].starts_with(b"\r\n"));
            row += 1;
        }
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

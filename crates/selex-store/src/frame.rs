//! Checksummed frames in an append-only file: the format of every journal and of the history.
//!
//! Each process appends to new files only, so a torn tail is never overwritten and needs no repair.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::ops::Range;
use std::path::Path;

use borsh::BorshSerialize;
use bytes::Bytes;
use rayon::prelude::*;
use selex_filesystem::DeviceReader;

use crate::directory::AppendFile;
use crate::error::{IoContext, Result};

/// The payload's length (8 bytes), its CRC-32, and the CRC-32 of those two fields.
pub(crate) const HEADER_BYTES: usize = 16;
const WRITE_BUFFER_BYTES: usize = 256 << 10;
const READ_BUFFER_BYTES: u64 = 1 << 20;
/// The part of a file that one thread loads at a time.
const LOAD_CHUNK_BYTES: usize = if cfg!(test) { 5000 } else { 16 << 20 };

/// A payload that is already encoded, and so gets no length prefix.
pub(crate) struct EncodedPayload<'a>(pub &'a [u8]);

impl BorshSerialize for EncodedPayload<'_> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.0)
    }
}

#[derive(Default)]
struct ChecksumWriter {
    byte_count: u64,
    hasher: crc32fast::Hasher,
}

impl Write for ChecksumWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.byte_count += bytes.len() as u64;
        self.hasher.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Appends one frame without a sync, and returns its length.
pub(crate) fn append_frame(file: &mut AppendFile, payload: &impl BorshSerialize) -> Result<u64> {
    write_frame(file, payload).add_context("write", file.path())
}

/// Serializes `payload` twice, which is cheaper than the page faults of a buffer for all of it.
fn write_frame(file: &mut AppendFile, payload: &impl BorshSerialize) -> io::Result<u64> {
    let mut checksum = ChecksumWriter::default();
    payload.serialize(&mut checksum)?;
    let header = encode_header(checksum.byte_count, checksum.hasher.finalize());
    let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, file);
    let result = (header, payload).serialize(&mut writer).and_then(|()| writer.flush());
    // Dropping `writer` would retry a failed write.
    drop(writer.into_parts());
    result.map(|()| HEADER_BYTES as u64 + checksum.byte_count)
}

/// Returns the payload of `frame`, if that is one whole, intact frame.
pub(crate) fn extract_payload(frame: &[u8]) -> Option<&[u8]> {
    let (header, payload) = frame.split_first_chunk()?;
    (encode_header(payload.len() as u64, crc32fast::hash(payload)) == *header).then_some(payload)
}

/// Passes the offset and the payload of each intact frame in the first `length` bytes of `path` to
/// `handle_frame`, as the device has it. Returns how many frames were incomplete or damaged.
/// It fails on a read error, since the caller discards what the frames do not mention.
pub(crate) fn replay_file(
    path: &Path,
    length: u64,
    handle_frame: impl FnMut(u64, &[u8]),
) -> Result<usize> {
    read_frames(open_file(path)?, length, handle_frame).add_context("read", path)
}

/// Like [`replay_file`], but reads the whole file into memory with the threads of `pool`.
pub(crate) fn load_file(
    pool: &rayon::ThreadPool,
    path: &Path,
    length: u64,
    mut handle_frame: impl FnMut(u64, Bytes),
) -> Result<usize> {
    let (file, mut bytes) = (open_file(path)?, vec![0; length as usize]);
    let read_chunk = |(index, chunk): (usize, &mut [u8])| {
        file.clone_at((index * LOAD_CHUNK_BYTES) as u64)?.read_exact(chunk)
    };
    let chunks = bytes.par_chunks_mut(LOAD_CHUNK_BYTES).enumerate();
    pool.install(|| chunks.try_for_each(read_chunk)).add_context("read", path)?;
    let (mut rest, mut skipped_count) = (Bytes::from(bytes), 0);
    while let Some((&header, tail)) = rest.split_first_chunk()
        && let Some((payload_bytes, _)) = decode_header(header)
        && payload_bytes <= tail.len() as u64
    {
        let offset = length - rest.len() as u64;
        let frame = rest.split_to(HEADER_BYTES + payload_bytes as usize);
        match extract_payload(&frame) {
            Some(_) => handle_frame(offset, frame.slice(HEADER_BYTES..)),
            None => skipped_count += 1,
        }
    }
    Ok(skipped_count + usize::from(!rest.is_empty()))
}

fn open_file(path: &Path) -> Result<DeviceReader> {
    #[cfg(test)]
    crate::tests::disk::inject_read_error(path).add_context("read", path)?;
    DeviceReader::open_synced(path).add_context("sync", path)
}

/// Returns whether the device has only intact frames in `range` of `path`.
pub(crate) fn verify_frames(path: &Path, range: &Range<u64>) -> io::Result<bool> {
    let file = DeviceReader::open(path, range.start)?;
    Ok(read_frames(file, range.end - range.start, |_, _| {})? == 0)
}

pub(crate) fn encode_header(length: u64, checksum: u32) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[..8].copy_from_slice(&length.to_le_bytes());
    header[8..12].copy_from_slice(&checksum.to_le_bytes());
    let header_checksum = crc32fast::hash(&header[..12]);
    header[12..].copy_from_slice(&header_checksum.to_le_bytes());
    header
}

fn decode_header(header: [u8; HEADER_BYTES]) -> Option<(u64, u32)> {
    let (length, checksum, _): (u64, u32, u32) = borsh::from_slice(&header).ok()?;
    (encode_header(length, checksum) == header).then_some((length, checksum))
}

/// Skips a frame with a damaged payload, and stops at a damaged header or an incomplete frame.
fn read_frames(
    file: impl Read,
    file_bytes: u64,
    mut handle_frame: impl FnMut(u64, &[u8]),
) -> io::Result<usize> {
    let mut remaining_bytes = file_bytes;
    let mut reader = BufReader::with_capacity(file_bytes.min(READ_BUFFER_BYTES) as usize, file);
    let (mut header, mut payload) = ([0; HEADER_BYTES], Vec::new());
    let mut skipped_count = 0;
    while let Some(max_length) = remaining_bytes.checked_sub(HEADER_BYTES as u64) {
        reader.read_exact(&mut header)?;
        let fields = decode_header(header).filter(|&(length, _)| length <= max_length);
        let Some((length, checksum)) = fields else { break };
        payload.resize(length as usize, 0);
        reader.read_exact(&mut payload)?;
        if crc32fast::hash(&payload) == checksum {
            handle_frame(file_bytes - remaining_bytes, &payload);
        } else {
            skipped_count += 1;
        }
        remaining_bytes = max_length - length;
    }
    Ok(skipped_count + usize::from(remaining_bytes > 0))
}

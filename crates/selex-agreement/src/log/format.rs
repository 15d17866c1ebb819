//! The format of the log.
//!
//! A segment is a sequence of batches, each written by one durable write and padded to
//! [`ALIGNMENT`]: a checksum, a [`BatchHeader`], and an encoded list of records. The checksum covers
//! the batch and its offset. All batches of a segment repeat its random salt, so that nothing left
//! by an earlier use of the file, client payloads included, can pass as a batch. A segment ends at
//! the first batch that does not check.

use blake3::OUT_LEN as CHECKSUM_BYTES;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use selex_types::{Digest, PublicKey};

use crate::Error;
use crate::block::BlockBody;
use crate::wire::Origin;

/// Writes start and end at multiples of this, so that none shares a disk sector with another.
pub const ALIGNMENT: usize = 4096;
const LOG_VERSION: u16 = 1;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// Starts an epoch with an empty journal.
    Epoch(EpochRecord),
    /// Replaces or removes one section of the journal.
    Section {
        name: Vec<u8>,
        contents: Option<Vec<u8>>,
    },
    Block(BlockBody),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochRecord {
    pub origin: Origin,
    /// Indexed by slot.
    pub keys: Vec<PublicKey>,
    /// The last known finalization of the previous epoch, for peers that are still in it.
    pub closing_certificate: Option<Bytes>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SegmentId {
    /// Identifies the cluster, slot and key that wrote the segment.
    pub owner: Digest,
    /// Orders the segments.
    pub sequence: u64,
    pub salt: u128,
}

/// Its layout is the same in every version.
#[derive(BorshSerialize, BorshDeserialize)]
struct BatchHeader {
    version: u16,
    segment: SegmentId,
    record_bytes: u64,
}

pub fn encode_batch(segment: SegmentId, offset: usize, records: &[Record]) -> Vec<u8> {
    let record_bytes = selex_types::get_encoded_length(records);
    let header = BatchHeader { version: LOG_VERSION, segment, record_bytes: record_bytes as u64 };
    let mut batch = Vec::with_capacity(record_bytes + 2 * ALIGNMENT);
    batch.resize(CHECKSUM_BYTES, 0);
    (header, records).serialize(&mut batch).expect("encoding to memory cannot fail");
    let checksum = compute_checksum(offset, &batch[CHECKSUM_BYTES..]);
    batch[..CHECKSUM_BYTES].copy_from_slice(&checksum);
    batch.resize(batch.len().next_multiple_of(ALIGNMENT), 0);
    batch
}

/// Returns the records of every intact batch, or `None` if the first batch is not intact.
pub fn decode_segment(bytes: &[u8]) -> Result<Option<(SegmentId, Vec<Record>)>, Error> {
    let Some((first, ..)) = read_batch(bytes, 0) else { return Ok(None) };
    if first.version != LOG_VERSION {
        return Err(Error::UnsupportedLogVersion { found: first.version, supported: LOG_VERSION });
    }
    let mut records = Vec::new();
    let mut offset = 0;
    while let Some((header, encoded, next_offset)) = read_batch(bytes, offset)
        && header.segment == first.segment
        && let Ok(batch) = selex_types::decode::<Vec<Record>>(encoded)
    {
        records.extend(batch);
        offset = next_offset;
    }
    Ok(Some((first.segment, records)))
}

/// Returns the segment of a batch from [`encode_batch`], without verifying it.
pub fn get_segment_id(batch: &[u8]) -> SegmentId {
    let header = BatchHeader::deserialize(&mut &batch[CHECKSUM_BYTES..]);
    header.expect("the batch has a header").segment
}

/// Returns the length of the intact batches, or `None` if the first batch is not intact.
pub fn measure_segment(bytes: &[u8]) -> Option<(SegmentId, usize)> {
    let (first, _, mut length) = read_batch(bytes, 0)?;
    while let Some((header, _, next_offset)) = read_batch(bytes, length)
        && header.segment == first.segment
    {
        length = next_offset;
    }
    Some((first.segment, length))
}

/// Returns the header and the encoded records of an intact batch, and the offset of the next.
fn read_batch(segment: &[u8], offset: usize) -> Option<(BatchHeader, &[u8], usize)> {
    let (checksum, covered) = segment.get(offset..)?.split_at_checked(CHECKSUM_BYTES)?;
    let mut remainder = covered;
    let header = BatchHeader::deserialize(&mut remainder).ok()?;
    let records = remainder.get(..usize::try_from(header.record_bytes).ok()?)?;
    let length = covered.len() - remainder.len() + records.len();
    let next_offset = (offset + CHECKSUM_BYTES + length).next_multiple_of(ALIGNMENT);
    let is_intact = checksum == compute_checksum(offset, &covered[..length]);
    is_intact.then_some((header, records, next_offset))
}

fn compute_checksum(offset: usize, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut key = [0; 32];
    key[..8].copy_from_slice(&(offset as u64).to_le_bytes());
    blake3::keyed_hash(&key, bytes).into()
}

//! Splits a block's payload into its requests. That needs no state, so any thread can do it.

use std::ops::Range;

use bytes::Bytes;
use selex_types::limits::MAX_BLOCK_BYTES;
use selex_types::{BatchOffset, Block, BlockPayload, Digest, Request, Timestamp, decode_prefix};

/// A block whose requests are decoded and hashed, except those that are copies from batches.
pub struct DecodedBlock {
    pub(crate) digest: Digest,
    pub(super) time: Timestamp,
    pub(super) payload: Bytes,
    /// The entries, or why the payload is malformed.
    pub(super) contents: Result<BlockPayload<BlockEntry>, String>,
}

/// One request of a block.
pub(super) enum BlockEntry {
    Decoded(Box<(Request, Digest)>),
    /// A range of the payload. Only its proposer claims that it is one request, and where that is from.
    Copied(Range<usize>, BatchOffset),
}

impl BlockEntry {
    pub fn get_source(&self) -> Option<BatchOffset> {
        if let &Self::Copied(_, source) = self { Some(source) } else { None }
    }
}

impl DecodedBlock {
    /// `copies` are those of the proposer's [`selex_types::ProposedPayload`]. False or missing ones cost
    /// only time.
    pub fn new(block: &Block, copies: &[(Range<usize>, BatchOffset)]) -> Self {
        let contents = decode_entries(&block.payload, copies).or_else(|cause| {
            if copies.is_empty() { Err(cause) } else { decode_entries(&block.payload, &[]) }
        });
        Self { digest: block.digest, time: block.time, payload: block.payload.clone(), contents }
    }

    /// Decodes the block again, after one of its copies turned out to be no request.
    pub(super) fn decode_without_copies(&self) -> Self {
        Self {
            payload: self.payload.clone(),
            contents: decode_entries(&self.payload, &[]),
            ..*self
        }
    }
}

fn decode_entries(
    payload: &[u8],
    mut copies: &[(Range<usize>, BatchOffset)],
) -> Result<BlockPayload<BlockEntry>, String> {
    let byte_count = payload.len();
    if byte_count > MAX_BLOCK_BYTES {
        return Err(format!("the block has {byte_count} bytes; the limit is {MAX_BLOCK_BYTES}"));
    }
    let decode_entry = |remaining: &mut &[u8]| match copies.split_first() {
        Some(((range, source), later))
            if range.start == byte_count - remaining.len()
                && (range.start + 1..=byte_count).contains(&range.end) =>
        {
            (*remaining, copies) = (&remaining[range.len()..], later);
            Ok(BlockEntry::Copied(range.clone(), *source))
        }
        _ => {
            let request: Request = decode_prefix(remaining)?;
            let digest = request.compute_digest();
            Ok(BlockEntry::Decoded(Box::new((request, digest))))
        }
    };
    BlockPayload::decode_with(payload, decode_entry).map_err(|error| error.to_string())
}

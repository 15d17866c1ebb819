//! Compresses the headers of the requests that an entry replica forwards.
//!
//! Consecutive requests of a session differ in a few of their first [`HEADER_BYTES`], which include the key.
//! Both ends keep each session's latest header in a table, and a frame has only the bytes that changed.
//! Payloads are not compressed, so a frame's length says nothing about what they have in common.
//!
//! All peers get the same frames, which are numbered. A peer that has missed one discards the following
//! ones, and asks for a reset of the table. A faulty peer can thus only turn the compression off.

use std::collections::HashMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use integer_encoding::{VarIntReader, VarIntWriter};
use selex_types::{ClientId, ForwardedRequest, RequestBatch, SessionId};

const WORD_BYTES: usize = 8;
const HEADER_BYTES: usize = 12 * WORD_BYTES;
/// Every request is this much longer than its header. That bounds the work per received byte.
const MIN_TAIL_BYTES: usize = 48;
/// A table of this many sessions has 1.5 MiB. The encoder resets a full one.
const MAX_SLOT_COUNT: usize = 1 << 14;

type Header = [u8; HEADER_BYTES];

#[derive(BorshSerialize, BorshDeserialize)]
struct FrameHeader {
    number: u32,
    is_reset: bool,
    request_count: u32,
}

/// The latest header of each session.
#[derive(Default)]
struct HeaderTable(Vec<Header>);

impl HeaderTable {
    /// Returns `None` for an invalid `slot`. The first unused one starts as a copy of its predecessor.
    fn get_or_insert(&mut self, slot: usize) -> Option<&mut Header> {
        if slot == self.0.len() && slot < MAX_SLOT_COUNT {
            self.0.push(self.0.last().copied().unwrap_or([0; _]));
        }
        self.0.get_mut(slot)
    }
}

/// Compresses the batches that an entry replica forwards.
pub struct BatchEncoder {
    next_number: u32,
    slots: HashMap<(ClientId, SessionId), usize>,
    table: HeaderTable,
    pub(super) needs_reset: bool,
}

impl Default for BatchEncoder {
    fn default() -> Self {
        // The first number is random, so that no frame continues those from before a restart.
        Self {
            next_number: rand::random(),
            slots: HashMap::new(),
            table: HeaderTable::default(),
            needs_reset: true,
        }
    }
}

impl BatchEncoder {
    /// Appends the compressed `batch`, which this replica has built, to `frame`.
    pub fn encode_batch(&mut self, batch: &RequestBatch, frame: &mut Vec<u8>) {
        self.write_frame(batch.get_bytes(), frame)
            .expect("this replica's own batch is well-formed");
    }

    fn write_frame(&mut self, mut bytes: &[u8], frame: &mut Vec<u8>) -> io::Result<()> {
        let request_count = u32::deserialize(&mut bytes)?;
        let is_reset = std::mem::take(&mut self.needs_reset)
            || self.slots.len() + request_count as usize > MAX_SLOT_COUNT;
        if is_reset {
            self.slots.clear();
            self.table.0.clear();
        }
        FrameHeader { number: self.next_number, is_reset, request_count }.serialize(frame)?;
        self.next_number = self.next_number.wrapping_add(1);
        for _ in 0..request_count {
            let start = bytes;
            let id = <ForwardedRequest>::deserialize(&mut bytes)?.request.body.id;
            let (header, tail) = start[..start.len() - bytes.len()]
                .split_first_chunk()
                .expect("a request is longer than a header");
            let unused_slot = self.slots.len();
            let slot = *self.slots.entry((id.client, id.session)).or_insert(unused_slot);
            frame.write_varint(slot)?;
            write_changes(
                self.table.get_or_insert(slot).expect("the table has capacity"),
                header,
                frame,
            );
            frame.write_varint(tail.len() - MIN_TAIL_BYTES)?;
            frame.extend_from_slice(tail);
        }
        Ok(())
    }
}

/// Writes a mask of the words that differ, and for each of those a mask of its new bytes and these bytes.
fn write_changes(old: &mut Header, new: &Header, frame: &mut Vec<u8>) {
    let (start, mut word_mask) = (frame.len(), 0u16);
    frame.extend(word_mask.to_le_bytes());
    let words = old.as_chunks::<WORD_BYTES>().0.iter().zip(new.as_chunks().0);
    for (word_index, (old, new)) in words.enumerate().filter(|(_, (old, new))| old != new) {
        word_mask |= 1 << word_index;
        let changes = (0..WORD_BYTES).filter(|&index| old[index] != new[index]);
        frame.push(changes.clone().map(|index| 1 << index).sum());
        frame.extend(changes.map(|index| new[index]));
    }
    frame[start..][..size_of::<u16>()].copy_from_slice(&word_mask.to_le_bytes());
    *old = *new;
}

fn read_changes(header: &mut Header, frame: &mut &[u8]) -> Option<()> {
    let word_mask = u16::deserialize(frame).ok()?;
    for word_index in iter_set_bits(word_mask) {
        let word = header.as_chunks_mut::<WORD_BYTES>().0.get_mut(word_index)?;
        for index in iter_set_bits((*frame.split_off_first()?).into()) {
            word[index] = *frame.split_off_first()?;
        }
    }
    Some(())
}

fn iter_set_bits(mut mask: u16) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = mask.trailing_zeros() as usize;
        mask &= mask.checked_sub(1)?;
        Some(index)
    })
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum BatchError {
    /// An earlier frame is missing, so the entry replica must reset its table.
    Gap,
    /// No correct replica sends the frame.
    Malformed,
}

/// Decodes the frames of one entry replica.
#[derive(Default)]
pub(super) struct BatchDecoder {
    /// Absent until a reset.
    next_number: Option<u32>,
    table: HeaderTable,
}

impl BatchDecoder {
    /// Returns the bytes of a batch, at most [`RequestBatch::MAX_BYTES`].
    pub fn decode_batch(&mut self, mut frame: &[u8]) -> Result<Vec<u8>, BatchError> {
        let expected_number = self.next_number.take();
        let FrameHeader { number, is_reset, request_count } =
            FrameHeader::deserialize(&mut frame).map_err(|_| BatchError::Malformed)?;
        if is_reset {
            self.table.0.clear();
        } else if expected_number != Some(number) {
            return Err(BatchError::Gap);
        }
        let bytes = self.read_requests(request_count, frame).ok_or(BatchError::Malformed)?;
        self.next_number = Some(number.wrapping_add(1));
        Ok(bytes)
    }

    fn read_requests(&mut self, request_count: u32, mut frame: &[u8]) -> Option<Vec<u8>> {
        let max_count = frame.len() / MIN_TAIL_BYTES;
        let max_bytes =
            size_of::<u32>() + frame.len() + max_count.min(request_count as usize) * HEADER_BYTES;
        let mut bytes = Vec::with_capacity(max_bytes.min(RequestBatch::MAX_BYTES));
        bytes.extend(request_count.to_le_bytes());
        for _ in 0..request_count {
            let header = self.table.get_or_insert(frame.read_varint().ok()?)?;
            read_changes(header, &mut frame)?;
            let tail_bytes = frame.read_varint::<usize>().ok()?.checked_add(MIN_TAIL_BYTES)?;
            let tail = frame.split_off(..tail_bytes)?;
            if bytes.len() + HEADER_BYTES + tail.len() > RequestBatch::MAX_BYTES {
                return None;
            }
            bytes.extend_from_slice(header);
            bytes.extend_from_slice(tail);
        }
        frame.is_empty().then_some(bytes)
    }
}

#[cfg(test)]
mod tests;

//! A replica's statements of outcomes, and their encoding in batches (journal/compact-receipts.md).

use std::borrow::Borrow;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::codec::with_encoding;
use crate::{
    DecodeError, Digest, Failure, Outcome, Sequence, SizeClasses, WorkerId, append_encoded,
};

/// The flags in the first byte of an encoded receipt.
const IS_FULL: u8 = 1;
/// The sequence is a `u64`. Otherwise it is an `i16` difference from the previous receipt's.
const HAS_ABSOLUTE_SEQUENCE: u8 = 2;
/// The worker follows. Otherwise it is that of the previous receipt.
const HAS_WORKER: u8 = 4;

/// The sender's statement of one request's outcome. f + 1 matching receipts certify it. With a
/// reference as `O`, it is encoded without a copy of the outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt<O = Outcome> {
    pub sequence: Sequence,
    pub content: ReceiptContent<O>,
    /// The sender's worker that executed the request and has its outputs, if any did.
    pub worker: Option<WorkerId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReceiptContent<O = Outcome> {
    Full {
        request_checksum: RequestChecksum,
        outcome: O,
    },
    /// At most f replicas, which the order determines, may send it to one recipient. So any f + 1
    /// matching receipts include a full one.
    Abbreviated(OutcomeDigest),
}

/// A prefix of a request's digest. It detects a sender with another order, which only occurs beyond
/// f faults. It does not authenticate anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RequestChecksum([u8; 4]);

impl From<Digest> for RequestChecksum {
    fn from(request_digest: Digest) -> Self {
        Self(std::array::from_fn(|index| request_digest.0[index]))
    }
}

/// The digest of an outcome at one position of the order.
///
/// It has 128 bits, which resist second preimages but not collisions. That suffices, because it
/// covers the block's digest. The block and its ancestors determine the right outcome, so an attacker
/// cannot search among many right outcomes for one that collides with a wrong one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutcomeDigest(pub [u8; 16]);

impl OutcomeDigest {
    /// `block_digest` is that of the block that ordered the request at `sequence`.
    pub fn compute(block_digest: &Digest, sequence: Sequence, outcome: &Outcome) -> Self {
        let fields = (b"selex receipt", block_digest, sequence, outcome);
        let digest = with_encoding(&fields, |bytes| Digest::compute_sha256(&[bytes]));
        Self(std::array::from_fn(|index| digest.0[index]))
    }
}

/// The fields to which the encoding of the next receipt refers.
#[derive(Clone, Copy, Default)]
struct Predecessor {
    sequence: Sequence,
    worker: Option<WorkerId>,
}

/// Encoded receipts in one buffer. [`Self::iter`] decodes and validates them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptBatch {
    receipt_count: u32,
    bytes: Bytes,
}

impl ReceiptBatch {
    /// Returns the sender's count. [`Self::iter`] yields no more items than that.
    pub fn get_receipt_count(&self) -> u32 {
        self.receipt_count
    }

    /// Iterates over the receipts, and ends after the first error.
    pub fn iter(&self) -> impl Iterator<Item = Result<Receipt, DecodeError>> {
        self.iter_as()
    }

    /// Like [`Self::iter`], with each outcome converted to `O`.
    pub fn iter_as<O: From<Outcome>>(
        &self,
    ) -> impl Iterator<Item = Result<Receipt<O>, DecodeError>> {
        self.read_receipts(|reader| Outcome::deserialize(reader).map(O::from))
    }

    /// Returns the error with which [`Self::iter`] would end. A success needs no allocation.
    pub fn validate(&self) -> Result<(), DecodeError> {
        self.read_receipts(skip_outcome).try_for_each(|receipt| receipt.map(drop))
    }

    fn read_receipts<O>(
        &self,
        read_outcome: impl Fn(&mut &[u8]) -> io::Result<O> + Copy,
    ) -> impl Iterator<Item = Result<Receipt<O>, DecodeError>> {
        let (mut reader, mut previous) = (&self.bytes[..], Predecessor::default());
        let mut remaining_count = self.receipt_count;
        std::iter::from_fn(move || {
            remaining_count = remaining_count.checked_sub(1)?;
            Some(read_receipt(&mut reader, &mut previous, read_outcome).map_err(|error| {
                remaining_count = 0;
                let (byte_count, cause) = (self.bytes.len(), error.to_string());
                DecodeError { type_name: "ReceiptBatch", byte_count, cause }
            }))
        })
    }
}

impl FromIterator<Receipt> for ReceiptBatch {
    fn from_iter<I: IntoIterator<Item = Receipt>>(receipts: I) -> Self {
        let mut builder = ReceiptBatchBuilder::default();
        receipts.into_iter().for_each(|receipt| builder.push(&receipt));
        builder.take_batch()
    }
}

fn skip_outcome(reader: &mut &[u8]) -> io::Result<()> {
    let skip_list = |reader: &mut &[u8], item_bytes: usize| {
        let byte_count = (u32::deserialize(reader)? as usize).saturating_mul(item_bytes);
        reader
            .split_off(..byte_count)
            .map(drop)
            .ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))
    };
    // `Result` has the tags of `bool`.
    match bool::deserialize(reader)? {
        true => skip_list(reader, 1)?,
        false => drop(Failure::deserialize(reader)?),
    }
    skip_list(reader, size_of::<Digest>())?;
    SizeClasses::deserialize(reader).map(drop)
}

fn read_receipt<O>(
    reader: &mut &[u8],
    previous: &mut Predecessor,
    read_outcome: impl Fn(&mut &[u8]) -> io::Result<O>,
) -> io::Result<Receipt<O>> {
    let flags = u8::deserialize(reader)?;
    if flags & !(IS_FULL | HAS_ABSOLUTE_SEQUENCE | HAS_WORKER) != 0 {
        return Err(io::Error::other(format!("receipt flags {flags:#x} are not defined")));
    }
    previous.sequence = match flags & HAS_ABSOLUTE_SEQUENCE {
        0 => Sequence(previous.sequence.0.wrapping_add_signed(i16::deserialize(reader)?.into())),
        _ => Sequence::deserialize(reader)?,
    };
    if flags & HAS_WORKER != 0 {
        previous.worker = Option::deserialize(reader)?;
    }
    let content = match flags & IS_FULL {
        0 => ReceiptContent::Abbreviated(OutcomeDigest::deserialize(reader)?),
        _ => {
            let request_checksum = RequestChecksum::deserialize(reader)?;
            ReceiptContent::Full { request_checksum, outcome: read_outcome(reader)? }
        }
    };
    Ok(Receipt { sequence: previous.sequence, content, worker: previous.worker })
}

/// Encodes receipts as they arise. It keeps its buffer between batches.
#[derive(Clone, Default)]
pub struct ReceiptBatchBuilder {
    receipt_count: u32,
    bytes: Vec<u8>,
    previous: Predecessor,
}

impl ReceiptBatchBuilder {
    pub fn push<O: Borrow<Outcome>>(&mut self, receipt: &Receipt<O>) {
        let Receipt { sequence, worker, ref content } = *receipt;
        let previous = std::mem::replace(&mut self.previous, Predecessor { sequence, worker });
        let difference = i16::try_from(sequence.0.wrapping_sub(previous.sequence.0) as i64).ok();
        let select_flag = |flag, is_set| if is_set { flag } else { 0 };
        let bytes = &mut self.bytes;
        bytes.push(
            select_flag(IS_FULL, matches!(content, ReceiptContent::Full { .. }))
                | select_flag(HAS_ABSOLUTE_SEQUENCE, difference.is_none())
                | select_flag(HAS_WORKER, worker != previous.worker),
        );
        match difference {
            Some(difference) => append_encoded(bytes, &difference),
            None => append_encoded(bytes, &sequence),
        }
        if worker != previous.worker {
            append_encoded(bytes, &worker);
        }
        match content {
            ReceiptContent::Full { request_checksum, outcome } => {
                append_encoded(bytes, &(request_checksum, outcome.borrow()))
            }
            ReceiptContent::Abbreviated(digest) => append_encoded(bytes, digest),
        }
        self.receipt_count += 1;
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Returns the receipts since the previous call.
    pub fn take_batch(&mut self) -> ReceiptBatch {
        let bytes = Bytes::copy_from_slice(&self.bytes);
        self.bytes.clear();
        self.previous = Predecessor::default();
        ReceiptBatch { receipt_count: std::mem::take(&mut self.receipt_count), bytes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_receipt(sequence: u64, worker: Option<u16>, is_full: bool) -> Receipt {
        let outcome =
            Outcome { write_digests: vec![Digest::LOST], ..Outcome::from_result(Ok("ok".into())) };
        let content = match is_full {
            true => ReceiptContent::Full { request_checksum: Digest::LOST.into(), outcome },
            false => ReceiptContent::Abbreviated(OutcomeDigest([7; 16])),
        };
        Receipt { sequence: Sequence(sequence), content, worker: worker.map(WorkerId) }
    }

    #[test]
    fn batch_returns_its_receipts_whatever_their_sequences_and_workers() {
        let sequences = [5, 32_772, 65_540, 32_772, 3, 3, u64::MAX, 0, 1 << 63];
        let workers = [None, Some(0), Some(0), Some(u16::MAX), None].into_iter().cycle();
        let receipts: Vec<_> = (sequences.into_iter().zip(workers).enumerate())
            .map(|(index, (sequence, worker))| create_receipt(sequence, worker, index % 2 == 0))
            .collect();
        let mut builder = ReceiptBatchBuilder::default();
        for _ in 0..2 {
            receipts.iter().for_each(|receipt| builder.push(receipt));
            assert_eq!(builder.take_batch().iter().collect::<Result<_, _>>(), Ok(receipts.clone()));
        }
    }

    #[test]
    fn abbreviated_receipt_takes_19_bytes() {
        let batch = ReceiptBatch::from_iter((1..=10).map(|n| create_receipt(n, None, false)));
        assert_eq!(batch.bytes.len(), 190);
    }

    #[test]
    fn truncated_batch_ends_with_one_error() {
        let batch =
            ReceiptBatch::from_iter([true, false].map(|full| create_receipt(1, None, full)));
        for byte_count in 0..batch.bytes.len() {
            let bytes = batch.bytes.slice(..byte_count);
            let results: Vec<_> = ReceiptBatch { receipt_count: u32::MAX, bytes }.iter().collect();
            let (last, earlier) = results.split_last().unwrap();
            assert!(last.is_err() && earlier.iter().all(Result::is_ok), "{byte_count} bytes");
        }
    }

    #[test]
    fn validation_agrees_with_decoding_after_any_changed_byte() {
        let failure = Outcome::from_result(Err(Failure::Service("no".into())));
        let content =
            ReceiptContent::Full { request_checksum: Digest::LOST.into(), outcome: failure };
        let failed = Receipt { content, ..create_receipt(2, None, true) };
        let batch = ReceiptBatch::from_iter([create_receipt(1, Some(1), true), failed]);
        assert_eq!(batch.validate(), Ok(()));
        for (index, value) in itertools::iproduct!(0..batch.bytes.len(), [0, 1, 2, 3, 255]) {
            let mut bytes = batch.bytes.to_vec();
            bytes[index] = value;
            let changed = ReceiptBatch { bytes: bytes.into(), ..batch };
            let is_valid = changed.iter().all(|receipt| receipt.is_ok());
            assert_eq!(changed.validate().is_ok(), is_valid, "byte {index} is {value}");
        }
    }

    #[test]
    fn digest_depends_on_the_block_the_sequence_and_the_outcome() {
        let compute = |block_digest, sequence, reply: &'static str| {
            let outcome = Outcome::from_result(Ok(reply.into()));
            OutcomeDigest::compute(&block_digest, Sequence(sequence), &outcome)
        };
        let changed = [(Digest::LOST, 1, "a"), (Digest::ZERO, 2, "a"), (Digest::ZERO, 1, "b")];
        for (block_digest, sequence, reply) in changed {
            assert_ne!(compute(block_digest, sequence, reply), compute(Digest::ZERO, 1, "a"));
        }
    }
}

//! A replica's statements of outcomes, and their encoding in batches (journal/compact-receipts.md).

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    Authenticator, DecodeError, Digest, EncodedOutcome, Outcome, OutcomeSlice, Sequence, WorkerId,
    append_encoded, since_wire_7,
};

/// The flags in the first byte of an encoded receipt.
const IS_FULL: u8 = 1;
/// The worker follows. Otherwise it is that of the previous receipt.
const HAS_WORKER: u8 = 2;
/// The other bits are the difference from the previous receipt's sequence plus [`DIFFERENCE_BIAS`].
const FLAG_BITS: u32 = 2;
const DIFFERENCE_BIAS: u64 = 24;
/// With these values in place of a difference, an `i16` difference or the sequence follows.
const LONG_DIFFERENCE: u8 = 62;
const ABSOLUTE_SEQUENCE: u8 = 63;

/// The sender's statement of one request's outcome. f + 1 matching receipts certify it. `O` may be
/// an [`EncodedOutcome`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt<O = Outcome> {
    pub sequence: Sequence,
    pub content: ReceiptContent<O>,
    /// The sender's worker that executed the request and has its outputs, if any did.
    pub worker: Option<WorkerId>,
    /// For the request's client, if the recipient relays its reply.
    pub authenticator: Option<Authenticator>,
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

impl<O> Receipt<O> {
    pub fn map_outcome<'a, P>(&'a self, convert: impl FnOnce(&'a O) -> P) -> Receipt<P> {
        let content = match self.content {
            ReceiptContent::Full { request_checksum, ref outcome } => {
                ReceiptContent::Full { request_checksum, outcome: convert(outcome) }
            }
            ReceiptContent::Abbreviated(digest) => ReceiptContent::Abbreviated(digest),
        };
        Receipt {
            sequence: self.sequence,
            content,
            worker: self.worker,
            authenticator: self.authenticator,
        }
    }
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
    pub fn compute(block_digest: &Digest, sequence: Sequence, outcome: OutcomeSlice) -> Self {
        let sequence = sequence.0.to_le_bytes();
        let parts = [b"selex receipt", &block_digest.0[..], &sequence, outcome.get_bytes()];
        let digest = Digest::compute_sha256(&parts);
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
    /// Each with the index of its receipt, in ascending order.
    #[borsh(
        serialize_with = "since_wire_7::serialize",
        deserialize_with = "since_wire_7::deserialize"
    )]
    authenticators: Vec<(u32, Authenticator)>,
}

impl ReceiptBatch {
    /// Returns the sender's count. [`Self::iter`] yields no more items than that.
    pub fn get_receipt_count(&self) -> u32 {
        self.receipt_count
    }

    /// Iterates over the receipts, and ends after the first error.
    pub fn iter(&self) -> impl Iterator<Item = Result<Receipt, DecodeError>> {
        self.iter_encoded().map(|receipt| Ok(receipt?.map_outcome(EncodedOutcome::decode)))
    }

    /// Like [`Self::iter`], without an allocation for a success.
    pub fn iter_encoded(
        &self,
    ) -> impl Iterator<Item = Result<Receipt<OutcomeSlice<'_>>, DecodeError>> {
        let (mut reader, mut previous) = (&self.bytes[..], Predecessor::default());
        let mut remaining_count = self.receipt_count;
        let mut authenticators = self.authenticators.iter().peekable();
        std::iter::from_fn(move || {
            let index = self.receipt_count - remaining_count;
            remaining_count = remaining_count.checked_sub(1)?;
            let authenticator = authenticators.next_if(|it| it.0 == index).map(|it| it.1);
            Some(read_receipt(&mut reader, &mut previous, authenticator).map_err(|error| {
                remaining_count = 0;
                let (byte_count, cause) = (self.bytes.len(), error.to_string());
                DecodeError { type_name: "ReceiptBatch", byte_count, cause }
            }))
        })
    }

    /// Returns the error with which [`Self::iter`] would end.
    pub fn validate(&self) -> Result<(), DecodeError> {
        self.iter_encoded().try_for_each(|receipt| receipt.map(drop))
    }
}

impl FromIterator<Receipt> for ReceiptBatch {
    fn from_iter<I: IntoIterator<Item = Receipt>>(receipts: I) -> Self {
        let mut builder = ReceiptBatchBuilder::default();
        receipts
            .into_iter()
            .for_each(|receipt| builder.push(&receipt.map_outcome(EncodedOutcome::from)));
        builder.take_batch()
    }
}

#[inline]
fn read_receipt<'a>(
    reader: &mut &'a [u8],
    previous: &mut Predecessor,
    authenticator: Option<Authenticator>,
) -> io::Result<Receipt<OutcomeSlice<'a>>> {
    let [header] = read_array(reader)?;
    previous.sequence = Sequence(match header >> FLAG_BITS {
        ABSOLUTE_SEQUENCE => u64::deserialize(reader)?,
        LONG_DIFFERENCE => {
            previous.sequence.0.wrapping_add_signed(i16::deserialize(reader)?.into())
        }
        biased => previous.sequence.0.wrapping_add(biased.into()).wrapping_sub(DIFFERENCE_BIAS),
    });
    if header & HAS_WORKER != 0 {
        previous.worker = Option::deserialize(reader)?;
    }
    let content = match header & IS_FULL {
        0 => ReceiptContent::Abbreviated(OutcomeDigest(read_array(reader)?)),
        _ => {
            let request_checksum = RequestChecksum(read_array(reader)?);
            ReceiptContent::Full { request_checksum, outcome: OutcomeSlice::read(reader)? }
        }
    };
    Ok(Receipt { sequence: previous.sequence, content, worker: previous.worker, authenticator })
}

#[inline]
fn read_array<const LENGTH: usize>(reader: &mut &[u8]) -> io::Result<[u8; LENGTH]> {
    let array;
    (array, *reader) = reader.split_first_chunk().ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok(*array)
}

/// Encodes receipts as they arise. It keeps its buffer between batches.
#[derive(Clone, Default)]
pub struct ReceiptBatchBuilder {
    receipt_count: u32,
    bytes: Vec<u8>,
    authenticators: Vec<(u32, Authenticator)>,
    previous: Predecessor,
}

impl ReceiptBatchBuilder {
    #[inline]
    pub fn push<B: AsRef<[u8]>>(&mut self, receipt: &Receipt<EncodedOutcome<B>>) {
        let Receipt { sequence, worker, ref content, authenticator } = *receipt;
        let previous = std::mem::replace(&mut self.previous, Predecessor { sequence, worker });
        let flags = (u8::from(matches!(content, ReceiptContent::Full { .. })) * IS_FULL)
            | (u8::from(worker != previous.worker) * HAS_WORKER);
        let create_header = |code: u8| code << FLAG_BITS | flags;
        let difference = sequence.0.wrapping_sub(previous.sequence.0);
        let (bytes, biased) = (&mut self.bytes, difference.wrapping_add(DIFFERENCE_BIAS));
        if biased < LONG_DIFFERENCE.into() {
            bytes.push(create_header(biased as u8));
        } else if let Ok(difference) = i16::try_from(difference as i64) {
            append_encoded(bytes, &(create_header(LONG_DIFFERENCE), difference));
        } else {
            append_encoded(bytes, &(create_header(ABSOLUTE_SEQUENCE), sequence));
        }
        if worker != previous.worker {
            append_encoded(bytes, &worker);
        }
        match content {
            ReceiptContent::Full { request_checksum, outcome } => {
                append_encoded(bytes, &(request_checksum, outcome))
            }
            ReceiptContent::Abbreviated(digest) => append_encoded(bytes, digest),
        }
        if let Some(authenticator) = authenticator {
            self.authenticators.push((self.receipt_count, authenticator));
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
        let authenticators = self.authenticators.drain(..).collect();
        ReceiptBatch {
            receipt_count: std::mem::take(&mut self.receipt_count),
            bytes,
            authenticators,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Failure, decode};

    fn create_receipt(sequence: u64, worker: Option<u16>, is_full: bool) -> Receipt {
        let outcome =
            Outcome { write_digests: vec![Digest::LOST], ..Outcome::from_result(Ok("ok".into())) };
        let content = match is_full {
            true => ReceiptContent::Full { request_checksum: Digest::LOST.into(), outcome },
            false => ReceiptContent::Abbreviated(OutcomeDigest([7; 16])),
        };
        let authenticator =
            sequence.is_multiple_of(3).then_some(Authenticator([sequence as u8; 16]));
        Receipt {
            sequence: Sequence(sequence),
            content,
            worker: worker.map(WorkerId),
            authenticator,
        }
    }

    #[test]
    fn batch_returns_its_receipts_whatever_their_sequences_workers_and_authenticators() {
        let sequences = [5, 42, 80, 56, 31, 32_798, 65_566, 32_798, 3, 3, u64::MAX, 0, 1 << 63];
        let workers = [None, Some(0), Some(0), Some(u16::MAX), None].into_iter().cycle();
        let receipts: Vec<_> = (sequences.into_iter().zip(workers).enumerate())
            .map(|(index, (sequence, worker))| create_receipt(sequence, worker, index % 2 == 0))
            .collect();
        let mut builder = ReceiptBatchBuilder::default();
        for _ in 0..2 {
            receipts
                .iter()
                .for_each(|receipt| builder.push(&receipt.map_outcome(EncodedOutcome::from)));
            assert_eq!(builder.take_batch().iter().collect::<Result<_, _>>(), Ok(receipts.clone()));
        }
    }

    #[test]
    fn abbreviated_receipt_takes_17_bytes() {
        let batch = ReceiptBatch::from_iter((1..=10).map(|n| create_receipt(n, None, false)));
        assert_eq!(batch.bytes.len(), 170);
    }

    #[test]
    fn truncated_batch_ends_with_one_error() {
        let batch =
            ReceiptBatch::from_iter([true, false].map(|full| create_receipt(1, None, full)));
        for byte_count in 0..batch.bytes.len() {
            let bytes = batch.bytes.slice(..byte_count);
            let results: Vec<_> =
                ReceiptBatch { receipt_count: u32::MAX, bytes, ..batch.clone() }.iter().collect();
            let (last, earlier) = results.split_last().unwrap();
            assert!(last.is_err() && earlier.iter().all(Result::is_ok), "{byte_count} bytes");
        }
    }

    #[test]
    fn reading_an_outcome_agrees_with_decoding_it_after_any_changed_byte() {
        for result in [Ok("ok".into()), Err(Failure::Service("no".into()))] {
            let outcome =
                Outcome { write_digests: vec![Digest::LOST], ..Outcome::from_result(result) };
            let encoding = crate::encode(&outcome);
            for (index, value) in itertools::iproduct!(0..encoding.len(), [0, 1, 2, 3, 255]) {
                let mut bytes = encoding.to_vec();
                bytes[index] = value;
                let read = OutcomeSlice::read(&mut &bytes[..]).ok();
                let read = read.filter(|read| read.get_bytes() == bytes).map(|read| read.decode());
                assert_eq!(read, decode(&bytes).ok(), "byte {index} is {value}");
            }
        }
    }

    #[test]
    fn digest_depends_on_the_block_the_sequence_and_the_outcome() {
        let compute = |block_digest, sequence, reply: &'static str| {
            let outcome = EncodedOutcome::from(&Outcome::from_result(Ok(reply.into())));
            OutcomeDigest::compute(&block_digest, Sequence(sequence), outcome.as_slice())
        };
        let changed = [(Digest::LOST, 1, "a"), (Digest::ZERO, 2, "a"), (Digest::ZERO, 1, "b")];
        for (block_digest, sequence, reply) in changed {
            assert_ne!(compute(block_digest, sequence, reply), compute(Digest::ZERO, 1, "a"));
        }
    }
}

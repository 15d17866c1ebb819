//! An [`Outcome`] in its encoding. A coordinator receives, hashes, stores and forwards it in this form.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Bytes, BytesMut};

use crate::{Digest, Failure, Outcome, RequestResult, SizeClass, decode, encode, prefetch};

/// The tag of a result, and the length of a reply.
const REPLY_OFFSET: usize = 5;
const LENGTH_BYTES: usize = size_of::<u32>();
/// The size of the allocations that an [`OutcomeBuffer`] divides among outcomes.
const SEGMENT_BYTES: usize = 64 << 10;
const PREFETCHED_BYTES: usize = 192;

/// The valid encoding of an [`Outcome`]. `B` owns or borrows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EncodedOutcome<B = Bytes> {
    bytes: B,
    /// Where the result and the write digests end.
    result_end: u32,
    digests_end: u32,
}

pub type OutcomeSlice<'a> = EncodedOutcome<&'a [u8]>;

impl<'a> OutcomeSlice<'a> {
    /// Removes one outcome from the start of `reader`. A success needs no allocation.
    #[inline]
    pub fn read(reader: &mut &'a [u8]) -> io::Result<Self> {
        let start = *reader;
        let skip_items = |reader: &mut &[u8], count: usize, item_bytes: usize| {
            let skipped = reader.split_off(..count.saturating_mul(item_bytes));
            skipped.ok_or(io::ErrorKind::UnexpectedEof)?;
            io::Result::Ok(())
        };
        let get_offset =
            |reader: &[u8]| u32::try_from(start.len() - reader.len()).map_err(io::Error::other);
        // `Result` has the tags of `bool`.
        if bool::deserialize(reader)? {
            let byte_count = u32::deserialize(reader)?;
            skip_items(reader, byte_count as usize, 1)?;
        } else {
            Failure::deserialize(reader)?;
        }
        let result_end = get_offset(reader)?;
        let digest_count = u32::deserialize(reader)?;
        skip_items(reader, digest_count as usize, size_of::<Digest>())?;
        let digests_end = get_offset(reader)?;
        let class_count = u8::deserialize(reader)?;
        skip_items(reader, class_count.into(), 1)?;
        Ok(Self { bytes: &start[..start.len() - reader.len()], result_end, digests_end })
    }

    /// Returns a copy in an allocation of its own.
    pub fn copy(self) -> EncodedOutcome {
        self.with_bytes(Bytes::copy_from_slice(self.bytes))
    }
}

impl<B: AsRef<[u8]>> EncodedOutcome<B> {
    fn with_bytes<C>(&self, bytes: C) -> EncodedOutcome<C> {
        EncodedOutcome { bytes, result_end: self.result_end, digests_end: self.digests_end }
    }

    pub fn as_slice(&self) -> OutcomeSlice<'_> {
        self.with_bytes(self.get_bytes())
    }

    pub fn get_bytes(&self) -> &[u8] {
        self.bytes.as_ref()
    }

    pub fn decode(&self) -> Outcome {
        decode(self.get_bytes()).expect("the encoding is valid")
    }

    /// Returns the reply, or the encoding of the [`Failure`].
    pub fn get_result_bytes(&self) -> Result<&[u8], &[u8]> {
        let result = &self.get_bytes()[..self.result_end as usize];
        if result[0] == 1 { Ok(&result[REPLY_OFFSET..]) } else { Err(&result[1..]) }
    }

    /// Returns `None` for a success.
    pub fn decode_failure(&self) -> Option<Failure> {
        self.get_result_bytes().err().map(|bytes| decode(bytes).expect("the encoding is valid"))
    }

    /// Returns a result that shares no memory with this value.
    pub fn copy_result(&self) -> RequestResult {
        let copy_reply = |reply| Ok(Bytes::copy_from_slice(reply));
        let decode_failure = |_| Err(self.decode_failure().expect("the result is a failure"));
        self.get_result_bytes().map_or_else(decode_failure, copy_reply)
    }

    /// See [`Outcome::write_digests`].
    pub fn get_write_digests(&self) -> &[[u8; size_of::<Digest>()]] {
        let range = self.result_end as usize + LENGTH_BYTES..self.digests_end as usize;
        self.get_bytes()[range].as_chunks().0
    }

    /// See [`Outcome::size_classes`].
    pub fn iter_size_classes(&self) -> impl ExactSizeIterator<Item = SizeClass> {
        self.get_bytes()[self.digests_end as usize + 1..].iter().copied().map(SizeClass)
    }

    /// See [`Outcome::has_lost_output`].
    pub fn has_lost_output(&self) -> bool {
        self.get_write_digests().contains(&Digest::LOST.0)
    }

    /// Returns the encoding of the result and the write digests.
    pub(crate) fn get_output_bytes(&self) -> &[u8] {
        &self.get_bytes()[..self.digests_end as usize]
    }
}

impl EncodedOutcome {
    /// Returns a result whose reply keeps this value's memory allocated.
    pub fn share_result(&self) -> RequestResult {
        match self.get_result_bytes() {
            Ok(reply) => Ok(self.bytes.slice_ref(reply)),
            Err(_) => self.copy_result(),
        }
    }
}

impl From<&Outcome> for EncodedOutcome {
    fn from(outcome: &Outcome) -> Self {
        let bytes = encode(outcome);
        let slice = OutcomeSlice::read(&mut &bytes[..]).expect("the encoding is valid");
        slice.with_bytes(bytes.clone())
    }
}

impl<B: AsRef<[u8]>> BorshSerialize for EncodedOutcome<B> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.get_bytes())
    }
}

/// Stores outcomes next to each other. A segment is freed with the last of its outcomes.
#[derive(Default)]
pub struct OutcomeBuffer(BytesMut);

impl OutcomeBuffer {
    pub fn store_outcome(&mut self, outcome: OutcomeSlice) -> EncodedOutcome {
        if self.0.capacity() < outcome.bytes.len() {
            // A new segment would waste the rest of this one.
            if outcome.bytes.len() > SEGMENT_BYTES / 16 {
                return outcome.copy();
            }
            self.0 = BytesMut::with_capacity(SEGMENT_BYTES);
        }
        self.0.extend_from_slice(outcome.bytes);
        let stored = outcome.with_bytes(self.0.split().freeze());
        // A split is an atomic operation, which waits for the cache misses of the copy before it.
        self.0.spare_capacity_mut().chunks(PREFETCHED_BYTES).nth(1).inspect(|&next| prefetch(next));
        stored
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SizeClasses;

    #[test]
    fn stored_encoding_has_the_fields_of_its_outcome() {
        let mut buffer = OutcomeBuffer::default();
        let replies = [0, 50, 4000, 70_000].map(|byte_count| Ok(vec![7; byte_count].into()));
        let results = replies.into_iter().chain([Err(Failure::Service("no".into()))]);
        let create_pair = |result| {
            let size_classes = SizeClasses([3, 0].map(SizeClass).into_iter().collect());
            let outcome = Outcome { result, write_digests: vec![Digest::LOST], size_classes };
            (buffer.store_outcome(EncodedOutcome::from(&outcome).as_slice()), outcome)
        };
        for (encoded, outcome) in Vec::from_iter(results.cycle().take(200).map(create_pair)) {
            assert_eq!(encoded.decode(), outcome);
            assert_eq!(encoded.share_result(), outcome.result);
            assert_eq!(encoded.copy_result(), outcome.result);
            assert_eq!(encoded.get_write_digests(), [Digest::LOST.0]);
            assert!(encoded.iter_size_classes().eq(outcome.size_classes.0));
        }
    }
}

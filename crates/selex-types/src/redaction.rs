//! The form in which the running hash covers a record, and in which a proof shows it (journal/disclosure.md).
//!
//! From [`crate::Revision::R5`] on, one salted digest replaces all that a record says about objects. That form is
//! itself a record of release 0.5, whose clients therefore verify it. A stored record is always redacted before it
//! is hashed, so a peer cannot pass its redacted form off as the record.

use crate::codec::with_encoding;
use crate::outcome::REVISION_CLASS_BASE;
use crate::{
    Digest, EncodedOutcome, EncodedRequest, HistoryRecord, ObjectId, decode, get_encoded_length,
};

/// The start of the digest of a record's block. That covers all earlier blocks, and no client gets it.
pub type RecordSalt = [u8; 16];

/// Returns the salt of the records of the block with `block_digest`.
pub fn get_record_salt(block_digest: Digest) -> RecordSalt {
    *block_digest.0.first_chunk().expect("a digest has 32 bytes")
}

impl<R, O> HistoryRecord<R, O> {
    /// Calls `use_parts` with two parts of the redacted encoding. The result ends at `public_bytes` of `encoding`.
    fn with_redaction<T>(
        &self,
        encoding: &[u8],
        public_bytes: usize,
        use_parts: impl FnOnce([&[u8]; 2]) -> T,
    ) -> T {
        let Some(revision) = self.activated_revision else { return use_parts([encoding, &[]]) };
        let (public, private) = encoding.split_at(public_bytes);
        let digest = Digest::compute_sha256(&[&[2], &self.sequence.0.to_le_bytes(), private]);
        let (write_digests, size_classes) = ((1u32, digest), [1, REVISION_CLASS_BASE + revision]);
        let fields = (write_digests, self.running_time, size_classes, None::<ObjectId>);
        with_encoding(&fields, |redacted| use_parts([public, redacted]))
    }

    fn count_header_bytes(&self) -> usize {
        get_encoded_length(&(self.sequence, self.time, self.caller))
    }
}

impl HistoryRecord<EncodedRequest<'_>, &EncodedOutcome> {
    /// Does what [`with_redacted_record`] does for this record's `encoding`, without decoding it.
    pub(crate) fn with_redacted<T>(
        &self,
        encoding: &[u8],
        use_parts: impl FnOnce([&[u8]; 2]) -> T,
    ) -> T {
        let result_bytes = self.outcome.get_output_bytes().len()
            - get_encoded_length(self.outcome.get_write_digests());
        let public_bytes = self.count_header_bytes() + self.request.bytes.len() + result_bytes;
        self.with_redaction(encoding, public_bytes, use_parts)
    }
}

/// Calls `use_parts` with two parts whose concatenation is the redacted form of the record with `encoding`.
/// Returns `None` if that is no record.
pub(crate) fn with_redacted_record<T>(
    encoding: &[u8],
    use_parts: impl FnOnce([&[u8]; 2]) -> T,
) -> Option<T> {
    let record: HistoryRecord = decode(encoding).ok()?;
    let public_bytes = record.count_header_bytes()
        + get_encoded_length(&(&record.request, &record.outcome.result));
    Some(record.with_redaction(encoding, public_bytes, use_parts))
}

//! What a key table stores under an idempotency key.
//!
//! A value is the evidence of the key's first use. If a key with fewer roles than its client has made that use,
//! the evidence of later uses with further roles may follow it (journal/disclosure.md).

use bytes::Bytes;
use selex_types::{Failure, Fingerprint, RequestResult, decode, decode_prefix, encode};

use crate::{Digest, RetentionTable, Revision, Sequence};

/// The part of a [`Fingerprint`] that a key index has for a result that is elsewhere. It only decides between a
/// conflict and an unknown outcome, neither of which has an effect.
type ShortFingerprint = [u8; 8];

/// The payload, the position and the result of one use of a key.
#[derive(Clone)]
pub(crate) struct Evidence {
    /// A [`Fingerprint`] or a [`ShortFingerprint`].
    pub fingerprint: Vec<u8>,
    pub sequence: Sequence,
    pub result: RequestResult,
    /// Absent before [`Revision::R5`], and with a [`ShortFingerprint`].
    pub sender: Option<Sender>,
}

/// The key that signed a request.
#[derive(Clone, Copy)]
pub(crate) struct Sender {
    pub roles: u32,
    /// See [`selex_types::KeyUse::has_fewer_roles`].
    pub has_fewer_roles: bool,
}

impl Evidence {
    /// Returns the sender's roles, if its client had further ones.
    pub fn get_limited_roles(&self) -> Option<u32> {
        self.sender.filter(|sender| sender.has_fewer_roles).map(|sender| sender.roles)
    }

    fn encode_whole(&self, result: &RequestResult) -> Vec<u8> {
        let sender = self.sender.map(|it| encode(&(it.roles, it.has_fewer_roles)));
        let fields = encode(&(self.sequence, result));
        [&self.fingerprint[..], &fields, &sender.unwrap_or_default()].concat()
    }

    fn create_unresolved_result(&self) -> RequestResult {
        Err(Failure::IdempotencyKeyUnresolved { sequence: self.sequence })
    }
}

pub(crate) fn compute_fingerprint(payload: &[u8]) -> Fingerprint {
    *Digest::of_bytes(payload).0.first_chunk().expect("a digest has 32 bytes")
}

/// Returns the value with `evidence` after the `earlier` ones. Those lose their results if the value would be
/// too long. Returns `None` if it still is, or if one has a form that nothing can follow.
pub(crate) fn encode_value(
    earlier: &[Evidence],
    evidence: &Evidence,
    revision: Revision,
) -> Option<Bytes> {
    if revision.has_exact_keys()
        && evidence.result == evidence.create_unresolved_result()
        && earlier.is_empty()
        && evidence.get_limited_roles().is_none()
    {
        // Nearly every entry of a key index has this form, and most executors must fetch it.
        let fingerprint: &ShortFingerprint = evidence.fingerprint.first_chunk()?;
        return Some(encode(&(fingerprint, evidence.sequence)));
    }
    earlier.iter().try_for_each(|it| it.sender.map(drop))?;
    let mut values = [true, false].into_iter().map(|has_results| {
        let encode_earlier = |it: &Evidence| match has_results {
            true => it.encode_whole(&it.result),
            false => it.encode_whole(&it.create_unresolved_result()),
        };
        let earlier = earlier.iter().flat_map(encode_earlier);
        Bytes::from_iter(earlier.chain(evidence.encode_whole(&evidence.result)))
    });
    values.find(|value| value.len() <= RetentionTable::MAX_VALUE_BYTES)
}

/// Returns the first evidence of `value`, which before [`Revision::R5`] is the only one.
pub(crate) fn decode_evidence(value: &[u8]) -> Evidence {
    decode_value(value).swap_remove(0)
}

/// Returns each evidence of `value`, oldest first.
pub(crate) fn decode_value(mut value: &[u8]) -> Vec<Evidence> {
    const CAUSE: &str = "only this crate writes a key table";
    if value.len() == size_of::<(ShortFingerprint, Sequence)>() {
        let (fingerprint, sequence): (ShortFingerprint, _) = decode(value).expect(CAUSE);
        let result = Err(Failure::IdempotencyKeyUnresolved { sequence });
        return vec![Evidence { fingerprint: fingerprint.into(), sequence, result, sender: None }];
    }
    let mut list = Vec::new();
    while !value.is_empty() {
        let (fingerprint, sequence, result): (Fingerprint, _, _) =
            decode_prefix(&mut value).expect(CAUSE);
        let sender = (!value.is_empty()).then(|| decode_prefix(&mut value).expect(CAUSE));
        let sender = sender.map(|(roles, has_fewer_roles)| Sender { roles, has_fewer_roles });
        list.push(Evidence { fingerprint: fingerprint.into(), sequence, result, sender });
    }
    list
}

//! Checks the signatures of requests with the batch equation of ZIP 215.
//!
//! The library uses AVX-512 or NEON if the processor has it. Whatever the processor and the batch, it
//! accepts the same signatures as [`selex_types::Signed::is_signed_by`] (journal/ordering-per-batch.md).

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;
use getrandom::SysRng;
use getrandom::rand_core::UnwrapErr;
use selex_types::{ClusterId, Digest, Request, RequestBody, Signable};

/// A shorter batch costs more than single checks.
const MIN_BATCH_LENGTH: usize = 5;

/// Returns whether every request is signed by the key that it names. Each comes with its digest.
pub(super) fn are_all_signed<'a>(
    cluster: ClusterId,
    requests: impl ExactSizeIterator<Item = (&'a Request, Digest)>,
) -> bool {
    let mut items = Vec::with_capacity(requests.len());
    for (request, digest) in requests {
        match request.body.encode_attempt(cluster, digest) {
            Some(message) => {
                let key = VerifyingKey::decode(Copying(&request.body.key.0));
                let signature = Signature::decode(Copying(&request.signature.0));
                let (Ok(key), Ok(signature)) = (key, signature) else { return false };
                items.push((key, signature, message));
            }
            None if request.is_signed_by(cluster, request.body.key) => {}
            None => return false,
        }
    }
    let namespace = RequestBody::DOMAIN.as_bytes();
    if items.len() < MIN_BATCH_LENGTH {
        return items
            .iter()
            .all(|(key, signature, message)| key.verify(namespace, message, signature));
    }
    VerifyingKey::verify_batch(
        &mut UnwrapErr(SysRng),
        &items,
        |_, (public_key, signature, message)| BatchEntry {
            namespace,
            message,
            public_key,
            signature,
        },
        &Sequential,
    )
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::scalar::Scalar;
    use selex_types::{
        ClientId, ObjectId, PublicKey, RequestNumber, RequestTerms, Revision, SecretKey, Timestamp,
    };

    use super::*;
    use crate::coordinator::testing::create_planned_request;

    const CLUSTER: ClusterId = ClusterId([7; 16]);

    fn create_request(index: u8, revision: Revision) -> Request {
        let key = SecretKey::from_seed([index % 3; 32]);
        let planned = create_planned_request(ClientId(1), RequestNumber(index.into()), ObjectId(1));
        let terms =
            Some(RequestTerms { revision, deadline: Timestamp(1), options: Default::default() });
        key.sign(CLUSTER, RequestBody { key: key.public_key(), terms, ..planned.request.body })
    }

    fn create_batch() -> Vec<Request> {
        (0..20).map(|index| create_request(index, Revision::CURRENT)).collect()
    }

    fn check_requests(requests: &[Request]) -> bool {
        are_all_signed(CLUSTER, requests.iter().map(|request| (request, request.compute_digest())))
    }

    /// Checks `request` with the other library, alone and after parts of `others`. Returns the common verdict.
    fn assert_same_verdict(request: Request, others: &[Request]) -> bool {
        let expected = request.is_signed_by(CLUSTER, request.body.key);
        for length in [0, MIN_BATCH_LENGTH - 1, others.len()] {
            let batch = [&others[..length], std::slice::from_ref(&request)].concat();
            assert_eq!(check_requests(&batch), expected, "{request:?} after {length} others");
        }
        expected
    }

    #[test]
    fn any_changed_bit_of_a_signature_or_key_fails_the_batch() {
        let others = create_batch();
        for revision in [Revision::R3, Revision::CURRENT] {
            let valid = create_request(60, revision);
            assert!(assert_same_verdict(valid.clone(), &others));
            for bit in 0..96 * 8 {
                let mut request = valid.clone();
                let mut bytes = request.signature.0.iter_mut().chain(&mut request.body.key.0);
                *bytes.nth(bit / 8).unwrap() ^= 1 << (bit % 8);
                assert!(!assert_same_verdict(request, &others));
            }
        }
    }

    #[test]
    fn errors_that_cancel_in_an_unweighted_sum_fail_the_batch() {
        let mut requests = create_batch();
        for (request, error) in requests.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
            let response = request.signature.0.last_chunk_mut().unwrap();
            *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
        }
        assert!(!check_requests(&requests));
    }

    #[test]
    fn small_order_points_and_noncanonical_encodings_match_single_checks() {
        // The encodings of y = p and y = p + 1, where p = 2^255 - 19.
        let unreduced = [0xed, 0xee]
            .map(|low| std::array::from_fn(|index| if index == 0 { low } else { 0xff }));
        let canonical = EIGHT_TORSION.map(|point| point.compress().0);
        let mut points: Vec<[u8; 32]> = canonical.into_iter().chain(unreduced).collect();
        points.extend_from_within(..);
        points[..10].iter_mut().for_each(|point| point[31] ^= 0x80);
        let mut group_order = (-Scalar::ONE).to_bytes();
        group_order[0] += 1;
        let others = create_batch();
        for (&commitment, &key) in
            points.iter().flat_map(|first| points.iter().map(move |second| (first, second)))
        {
            for (response, is_valid) in [([0; 32], true), (group_order, false)] {
                let mut request = others[0].clone();
                request.signature.0.copy_from_slice([commitment, response].as_flattened());
                request.body.key = PublicKey(key);
                assert_eq!(assert_same_verdict(request, &others), is_valid);
            }
        }
    }
}

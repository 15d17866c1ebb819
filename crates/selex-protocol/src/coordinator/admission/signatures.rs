//! Checks the signatures of requests with the batch equation of ZIP 215.
//!
//! commonware's implementation is the faster one with AVX-512 IFMA. It has no code for AVX2, so other
//! processors use the one on `curve25519-dalek`. Whatever the batch, both accept the same signatures as
//! [`selex_types::Signed::is_signed_by`] (journal/ordering-per-batch.md).

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;
use getrandom::SysRng;
use getrandom::rand_core::UnwrapErr;
use selex_types::{ClusterId, Digest, Request, RequestBody, Signable, verify_messages};

/// commonware's check of a shorter batch costs more than the other one.
const MIN_AVX512_BATCH_LENGTH: usize = 8;

/// A request with the result of [`RequestBody::encode_attempt`].
type Attempt<'a> = (&'a Request, [u8; 65]);

/// Returns whether every request is signed by the key that it names. Each comes with its digest.
pub(super) fn are_all_signed<'a>(
    cluster: ClusterId,
    requests: impl ExactSizeIterator<Item = (&'a Request, Digest)>,
) -> bool {
    let mut attempts = Vec::with_capacity(requests.len());
    for (request, digest) in requests {
        match request.body.encode_attempt(cluster, digest) {
            Some(message) => attempts.push((request, message)),
            None if request.is_signed_by(cluster, request.body.key) => {}
            None => return false,
        }
    }
    if attempts.len() >= MIN_AVX512_BATCH_LENGTH && has_avx512_ifma() {
        verify_with_commonware(&attempts)
    } else {
        attempts.is_empty() || verify_with_dalek(&attempts)
    }
}

fn has_avx512_ifma() -> bool {
    cfg_select! {
        target_arch = "x86_64" => { is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512vl") }
        _ => { false }
    }
}

fn verify_with_dalek(attempts: &[Attempt]) -> bool {
    let frame_attempt = |(request, message): &Attempt| {
        (request.body.key, request.signature, RequestBody::frame_attempt(message))
    };
    verify_messages(&attempts.iter().map(frame_attempt).collect::<Vec<_>>())
}

fn verify_with_commonware(attempts: &[Attempt]) -> bool {
    let mut items = Vec::with_capacity(attempts.len());
    for (request, message) in attempts {
        let key = VerifyingKey::decode(Copying(&request.body.key.0));
        let signature = Signature::decode(Copying(&request.signature.0));
        let (Ok(key), Ok(signature)) = (key, signature) else { return false };
        items.push((key, signature, message));
    }
    let namespace = RequestBody::DOMAIN.as_bytes();
    VerifyingKey::verify_batch(
        &mut UnwrapErr(SysRng),
        &items,
        |_, (public_key, signature, message)| BatchEntry {
            namespace,
            message: *message,
            public_key,
            signature,
        },
        &Sequential,
    )
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::edwards::EdwardsPoint;
    use curve25519_dalek::scalar::Scalar;
    use selex_types::{
        ClientId, ObjectId, PublicKey, RequestNumber, RequestTerms, Revision, SecretKey, Timestamp,
    };
    use sha2::{Digest as _, Sha512};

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

    /// Returns the common verdict of both implementations.
    fn check_requests(requests: &[Request]) -> bool {
        let items = requests.iter().map(|request| (request, request.compute_digest()));
        let verdict = are_all_signed(CLUSTER, items.clone());
        let attempts = items.map(|(request, digest)| {
            Some((request, request.body.encode_attempt(CLUSTER, digest)?))
        });
        if let Some(attempts) = attempts.collect::<Option<Vec<_>>>() {
            assert_eq!(
                [verify_with_dalek(&attempts), verify_with_commonware(&attempts)],
                [verdict; 2]
            );
        }
        verdict
    }

    /// Checks `request` with `ed25519-zebra`, and alone and after parts of `others`. Returns the common verdict.
    fn assert_same_verdict(request: Request, others: &[Request]) -> bool {
        let expected = request.is_signed_by(CLUSTER, request.body.key);
        for length in [0, others.len()] {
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

    /// Returns a request whose key and commitment each have a point of small order added. Only the
    /// cofactored equation accepts it, and `response_error` makes it invalid.
    fn create_mixed_order_request(index: usize, response_error: u8) -> Request {
        let [secret, nonce] = [1, 2].map(|it| Scalar::from(it + index as u64).invert());
        let [key, commitment] = [(secret, index), (nonce, index / 8)].map(|(scalar, torsion)| {
            (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[torsion % 8]).compress().0
        });
        let mut request = create_request(0, Revision::CURRENT);
        request.body.key = PublicKey(key);
        let message = request.body.encode_signed_message(CLUSTER).0;
        let hash = Sha512::digest([&commitment[..], &key, &message].concat());
        let challenge = Scalar::from_bytes_mod_order_wide(&hash.into());
        let response = nonce + challenge * secret + Scalar::from(response_error);
        request.signature.0.copy_from_slice([commitment, response.to_bytes()].as_flattened());
        request
    }

    #[test]
    fn mixed_order_points_have_one_verdict_at_any_index_and_batch_length() {
        let valid = Vec::from_iter((0..600).map(|index| create_mixed_order_request(index, 0)));
        assert!(valid[..64].iter().all(|request| assert_same_verdict(request.clone(), &[])));
        for length in (1..=18).chain([63, 64, 65, 255, 257, 600]) {
            assert!(check_requests(&valid[..length]), "{length} requests");
            for index in (0..length).rev().step_by(length.div_ceil(18)) {
                let mut batch = valid[..length].to_vec();
                batch[index] = create_mixed_order_request(index, 1);
                assert!(!check_requests(&batch), "request {index} of {length}");
            }
        }
    }
}

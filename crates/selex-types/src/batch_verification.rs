//! Checks many Ed25519 signatures with the batch equation of ZIP 215.
//!
//! It accepts the same signatures as [`Signed::is_signed_by`]. Unlike the batch verifier of
//! `ed25519-zebra`, it keeps decompressed keys and can use AVX-512 (journal/high-request-rates.md).

use std::cell::RefCell;
use std::collections::HashMap;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::scalar::Scalar;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use rand_core::{OsRng, RngCore};
use sha2::{Digest, Sha512};

use crate::{ClusterId, PublicKey, Signable, Signed};

/// A thread's cache is cleared at this size, which is about 3 MB.
const MAX_CACHED_KEY_COUNT: usize = 14_000;

thread_local! {
    static KEY_POINTS: RefCell<HashMap<PublicKey, EdwardsPoint>> = RefCell::default();
}

/// Returns whether every value is signed by its key, at a fraction of the cost of single checks.
pub fn verify_batch<'a, T: Signable + 'a>(
    cluster: ClusterId,
    items: impl IntoIterator<Item = (&'a Signed<T>, PublicKey)>,
) -> bool {
    let items: Vec<_> = items.into_iter().collect();
    sum_equations(cluster, &items).is_some_and(|sum| sum.mul_by_cofactor().is_identity())
}

/// Returns the sum of `z * (R + k * A - s * B)` over all signatures, each with a random 128-bit
/// weight `z`. Returns `None` if a point or a scalar is malformed.
fn sum_equations<T: Signable>(
    cluster: ClusterId,
    items: &[(&Signed<T>, PublicKey)],
) -> Option<EdwardsPoint> {
    let mut weights = vec![[0; 16]; items.len()];
    OsRng.fill_bytes(weights.as_flattened_mut());
    let mut terms = Vec::with_capacity(2 * items.len() + 1);
    let mut key_coefficients = HashMap::with_capacity(items.len());
    let mut base_coefficient = Scalar::ZERO;
    for (&(signed, key), weight) in items.iter().zip(weights) {
        let (commitment, response) =
            (*signed.signature.0.first_chunk()?, *signed.signature.0.last_chunk()?);
        let message = signed.body.compute_signed_digest(cluster);
        let hash = Sha512::new_with_prefix([commitment, key.0].as_flattened())
            .chain_update(message.0)
            .finalize();
        let challenge = Scalar::from_bytes_mod_order_wide(&hash.into());
        let weight = Scalar::from(u128::from_le_bytes(weight));
        base_coefficient -= weight * Scalar::from_canonical_bytes(response).into_option()?;
        *key_coefficients.entry(key).or_insert(Scalar::ZERO) += weight * challenge;
        terms.push((weight, CompressedEdwardsY(commitment).decompress()?));
    }
    for (key, coefficient) in key_coefficients {
        terms.push((coefficient, decompress_key(key)?));
    }
    terms.push((base_coefficient, ED25519_BASEPOINT_POINT));
    let coefficients = terms.iter().map(|(coefficient, _)| coefficient);
    Some(EdwardsPoint::vartime_multiscalar_mul(coefficients, terms.iter().map(|(_, point)| point)))
}

fn decompress_key(key: PublicKey) -> Option<EdwardsPoint> {
    KEY_POINTS.with_borrow_mut(|points| {
        if let Some(&point) = points.get(&key) {
            return Some(point);
        }
        let point = CompressedEdwardsY(key.0).decompress()?;
        if points.len() >= MAX_CACHED_KEY_COUNT {
            points.clear();
        }
        points.insert(key, point);
        Some(point)
    })
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::{ReplicaId, Report, SecretKey, Signature, Timestamp};

    const CLUSTER: ClusterId = ClusterId([7; 16]);
    type Item = (Signed<Report>, PublicKey);

    fn create_item(index: u8) -> Item {
        let (key, replica) = (SecretKey::from_seed([index % 3; 32]), ReplicaId(index));
        let report =
            Report { reporter: replica, subject: replica, fault: None, time: Timestamp(0) };
        (key.sign(CLUSTER, report), key.public_key())
    }

    /// Checks `item` alone and among valid signatures, and returns the common verdict.
    fn assert_same_verdict((signed, key): Item) -> bool {
        let expected = signed.is_signed_by(CLUSTER, key);
        let others = [0, 1, 3].map(create_item);
        let items = others.iter().map(|(signed, key)| (signed, *key)).chain([(&signed, key)]);
        assert_eq!(verify_batch(CLUSTER, items), expected, "{signed:?} with key {key}");
        expected
    }

    #[test]
    fn any_changed_bit_of_a_signature_or_key_fails_the_batch() {
        assert!(assert_same_verdict(create_item(6)));
        for bit in 0..96 * 8 {
            let (mut signed, mut key) = create_item(6);
            let mut bytes = signed.signature.0.iter_mut().chain(&mut key.0);
            *bytes.nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            assert!(!assert_same_verdict((signed, key)));
        }
    }

    #[test]
    fn errors_that_cancel_in_an_unweighted_sum_fail_the_batch() {
        let mut items = [0, 3].map(create_item);
        for ((signed, _), error) in items.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
            let response = signed.signature.0.last_chunk_mut().unwrap();
            *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
        }
        assert!(!verify_batch(CLUSTER, items.iter().map(|(signed, key)| (signed, *key))));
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
        for (&commitment, &key) in
            points.iter().flat_map(|first| points.iter().map(move |second| (first, second)))
        {
            for (response, is_valid) in [([0; 32], true), (group_order, false)] {
                let signature = Signature([commitment, response].concat().try_into().unwrap());
                let signed = Signed { signature, ..create_item(0).0 };
                assert_eq!(assert_same_verdict((signed, PublicKey(key))), is_valid);
            }
        }
    }
}

//! Checks many Ed25519 signatures with the batch equation of ZIP 215.
//!
//! It accepts the same signatures as [`Signed::is_signed_by`], except that a wrong batch passes with a probability
//! of at most 2^-64. Each check draws new, secret weights, so no computation improves that chance. Unlike the batch verifier of
//! `ed25519-zebra`, it keeps decompressed keys (journal/high-request-rates.md). It uses AVX2 if available.

use std::cell::RefCell;
use std::collections::HashMap;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::scalar::Scalar;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use rand_core::{OsRng, RngCore};
use sha2::{Digest, Sha512};

use crate::{ClusterId, PublicKey, Signable, Signature, Signed, SignedMessage};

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
    let encode_item = |(signed, key): (&Signed<T>, _)| {
        (key, signed.signature, signed.body.encode_signed_message(cluster))
    };
    verify_messages(&items.into_iter().map(encode_item).collect::<Vec<_>>())
}

/// Does the same for the results of [`Signable::encode_signed_message`].
pub fn verify_messages(items: &[(PublicKey, Signature, SignedMessage)]) -> bool {
    sum_equations(items).is_some_and(|sum| sum.mul_by_cofactor().is_identity())
}

/// Returns the sum of `z * (R + k * A - s * B)` over all signatures, each with a random 64-bit
/// weight `z`. Returns `None` if a point or a scalar is malformed.
fn sum_equations(items: &[(PublicKey, Signature, SignedMessage)]) -> Option<EdwardsPoint> {
    let mut weights = vec![[0; 8]; items.len()];
    OsRng.fill_bytes(weights.as_flattened_mut());
    let mut terms = Vec::with_capacity(2 * items.len() + 1);
    let mut key_coefficients = HashMap::with_capacity(items.len());
    let mut base_coefficient = Scalar::ZERO;
    for (&(key, signature, ref message), weight) in items.iter().zip(weights) {
        let (commitment, response) = (*signature.0.first_chunk()?, *signature.0.last_chunk()?);
        let hash = Sha512::new_with_prefix([commitment, key.0].as_flattened())
            .chain_update(&message.0)
            .finalize();
        let challenge = Scalar::from_bytes_mod_order_wide(&hash.into());
        let weight = Scalar::from(u64::from_le_bytes(weight));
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

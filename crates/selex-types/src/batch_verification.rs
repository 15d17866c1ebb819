//! Checks the signatures of a certificate with the batch equation of ZIP 215.

use ed25519_zebra::{VerificationKeyBytes, batch};
use rand_core::OsRng;

use crate::{ClusterId, PublicKey, Signable, Signed};

/// Returns whether [`Signed::is_signed_by`] holds for every value and its key.
pub fn verify_batch<'a, T: Signable + 'a>(
    cluster: ClusterId,
    items: impl IntoIterator<Item = (&'a Signed<T>, PublicKey)>,
) -> bool {
    let mut verifier = batch::Verifier::new();
    for (signed, key) in items {
        let message = signed.body.encode_signed_message(cluster).0;
        verifier.queue((VerificationKeyBytes::from(key.0), signed.signature.0.into(), &message));
    }
    verifier.verify(OsRng).is_ok()
}

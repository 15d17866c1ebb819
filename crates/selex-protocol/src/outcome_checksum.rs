//! The checksum of a [`selex_types::OutcomeFingerprint`].

use selex_types::{Outcome, Plan, encode};

pub(crate) fn compute_checksum(plan: &Plan, outcome: &Outcome) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    match &outcome.result {
        Ok(reply) => hasher.update(reply),
        Err(failure) => hasher.update(&encode(failure)),
    }
    // A key index also changes if an unrelated request with a key in it has lost its outcome.
    let writes = plan.iter_writes().zip(&outcome.write_digests);
    let writes = writes.filter(|(object, _)| !object.is_key_index_node());
    // A prefix of a digest is as good as a checksum of it.
    writes.for_each(|(_, digest)| hasher.update(&digest.0[..4]));
    hasher.finalize()
}

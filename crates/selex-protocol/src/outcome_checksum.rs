//! The checksum of a [`selex_types::OutcomeFingerprint`].

use selex_types::{OutcomeSlice, Plan};
use smallvec::SmallVec;

/// The indexes among a plan's writes that a checksum omits, in ascending order. A key index also
/// changes if an unrelated request with a key in it has lost its outcome.
pub(crate) struct OmittedWrites(SmallVec<[u16; 8]>);

impl OmittedWrites {
    pub fn new(plan: &Plan) -> Self {
        let writes = (0..).zip(plan.iter_writes());
        Self(writes.filter(|(_, object)| object.is_key_index_node()).map(|it| it.0).collect())
    }
}

pub(crate) fn compute_checksum(omitted: &OmittedWrites, outcome: OutcomeSlice) -> u32 {
    let (Ok(result) | Err(result)) = outcome.get_result_bytes();
    let mut bytes = SmallVec::<[u8; 256]>::from_slice(result);
    for (index, digest) in (0..).zip(outcome.get_write_digests()) {
        if !omitted.0.contains(&index) {
            // A prefix of a digest is as good as a checksum of it.
            bytes.extend_from_slice(&digest[..4]);
        }
    }
    crc32fast::hash(&bytes)
}

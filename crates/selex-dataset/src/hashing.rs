//! A chunk is a subtree of BLAKE3's own tree, so the chunks' digests yield the file's ordinary hash.

use std::ops::Range;

use blake3::CHUNK_LEN;
use blake3::hazmat::{HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};
use selex_types::{DatasetContent, Digest};

/// The unit of transfer and verification. A power of two.
pub const CHUNK_BYTES: usize = 1 << 20;

pub(crate) fn count_chunks(byte_count: u64) -> usize {
    (byte_count as usize).div_ceil(CHUNK_BYTES)
}

/// Returns the offsets of chunk `index` in a dataset of `byte_count` bytes, if it has that chunk.
pub fn get_chunk_range(byte_count: u64, index: usize) -> Option<Range<usize>> {
    (index < count_chunks(byte_count))
        .then(|| index * CHUNK_BYTES..((index + 1) * CHUNK_BYTES).min(byte_count as usize))
}

/// `chunk` has the length that [`get_chunk_range`] gives.
pub(crate) fn hash_chunk(byte_count: u64, index: usize, chunk: &[u8]) -> Digest {
    if count_chunks(byte_count) == 1 {
        return Digest(blake3::hash(chunk).into());
    }
    let offset = (index * CHUNK_BYTES) as u64;
    Digest(blake3::Hasher::new().set_input_offset(offset).update(chunk).finalize_non_root())
}

/// Like [`hash_chunk`], but returns `None` if `chunk` has another length.
pub(crate) fn hash_whole_chunk(byte_count: u64, index: usize, chunk: &[u8]) -> Option<Digest> {
    get_chunk_range(byte_count, index).filter(|range| range.len() == chunk.len())?;
    Some(hash_chunk(byte_count, index, chunk))
}

/// Returns whether `chunk_digests` are those of `content`.
pub(crate) fn are_digests_of(content: DatasetContent, chunk_digests: &[Digest]) -> bool {
    chunk_digests.len() == count_chunks(content.byte_count)
        && compute_root(chunk_digests) == content.digest
}

/// Returns the digest of a dataset with `chunk_digests`, which is not empty.
pub(crate) fn compute_root(chunk_digests: &[Digest]) -> Digest {
    merge_halves(chunk_digests, |left, right, mode| merge_subtrees_root(left, right, mode).into())
}

fn merge_halves(digests: &[Digest], merge: fn(&[u8; 32], &[u8; 32], Mode) -> [u8; 32]) -> Digest {
    if let [digest] = digests {
        return *digest;
    }
    let halves: [_; 2] = digests.split_at(digests.len().next_power_of_two() / 2).into();
    let [left, right] = halves.map(|half| merge_halves(half, merge_subtrees_non_root));
    Digest(merge(&left.0, &right.0, Mode::Hash))
}

/// Computes the digests of datasets that differ only in their first KiB, each in microseconds.
pub struct PrefixHasher {
    /// The right children of the nodes above the first KiB, from the lowest to the root.
    subtrees: Vec<[u8; 32]>,
}

impl PrefixHasher {
    /// Returns the first KiB of `bytes`, and the hasher of the rest.
    pub fn split_dataset(bytes: &[u8]) -> (&[u8], Self) {
        let hash_subtree = |start: usize| {
            let subtree = &bytes[start..bytes.len().min(2 * start)];
            blake3::Hasher::new().set_input_offset(start as u64).update(subtree).finalize_non_root()
        };
        let starts = (0..).map(|level| CHUNK_LEN << level).take_while(|&start| start < bytes.len());
        (
            &bytes[..bytes.len().min(CHUNK_LEN)],
            Self { subtrees: starts.map(hash_subtree).collect() },
        )
    }

    /// `prefix` has the length of the one that it replaces.
    pub fn compute_digest(&self, prefix: &[u8]) -> Digest {
        let Some((last, others)) = self.subtrees.split_last() else {
            return Digest::of_bytes(prefix);
        };
        let first = blake3::Hasher::new().update(prefix).finalize_non_root();
        let left = (others.iter())
            .fold(first, |left, right| merge_subtrees_non_root(&left, right, Mode::Hash));
        Digest(merge_subtrees_root(&left, last, Mode::Hash).into())
    }
}

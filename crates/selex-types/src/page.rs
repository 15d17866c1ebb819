//! Pages and their digests.
//!
//! BLAKE3 hashes the 1 KiB chunks of one input in SIMD lanes. A page fills only half of the 16 lanes
//! of AVX-512, and its parent nodes fewer, so [`Page::hash_all`] gives each lane a whole page
//! (journal/worker-cpu-time.md).

use blake3::platform::Platform;
use blake3::{BLOCK_LEN, CHUNK_LEN, IncrementCounter, OUT_LEN};
use bytes::Bytes;

use crate::Digest;
use crate::limits::PAGE_BYTES;

const LANE_COUNT: usize = 16;
const CHUNKS_PER_PAGE: usize = PAGE_BYTES / CHUNK_LEN;
const _: () = assert!(PAGE_BYTES.is_power_of_two() && CHUNKS_PER_PAGE > 1);

/// This and the following flags are from section 2 of the BLAKE3 specification.
const INITIALIZATION_VECTOR: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const PARENT: u8 = 4;
const ROOT: u8 = 8;

type ChainingValues = [[u8; OUT_LEN]; LANE_COUNT];

/// Up to [`PAGE_BYTES`] bytes with their digest, which is always computed from the bytes.
#[derive(Clone, Debug)]
pub struct Page {
    bytes: Bytes,
    digest: Digest,
    used_bytes: u16,
    /// How many leading bytes equal those of the page that it has replaced, or 0 if that is unknown.
    kept_bytes: u16,
    /// The start of that page's digest. Only local comparisons set both, so no peer can falsify them.
    predecessor: [u8; 16],
}

impl Page {
    pub fn new(bytes: Bytes) -> Self {
        Self::from_digest(Digest::of_bytes(&bytes), bytes)
    }

    fn from_digest(digest: Digest, bytes: Bytes) -> Self {
        let used_bytes = match bytes.len() {
            PAGE_BYTES => {
                let words = bytes.as_chunks::<16>().0;
                let end =
                    words.iter().rposition(|word| *word != [0; 16]).map_or(0, |last| last + 1);
                bytes[..end * 16].iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)
            }
            byte_count => byte_count.min(PAGE_BYTES),
        };
        Self { bytes, digest, used_bytes: used_bytes as u16, kept_bytes: 0, predecessor: [0; _] }
    }

    /// Records that this page replaces `predecessor`, whose holders then need only the bytes from the
    /// first difference on.
    pub fn with_predecessor(self, predecessor: &Self) -> Self {
        let used = &self.bytes[..self.used_bytes.into()];
        let kept_bytes = count_common_prefix(used, &predecessor.bytes) as u16;
        Self { kept_bytes, predecessor: predecessor.digest.0.as_chunks().0[0], ..self }
    }

    /// Returns the length of a prefix that the page of `digest` is known to have too, unless that is 0.
    pub(crate) fn find_kept_bytes(&self, digest: Digest) -> Option<u16> {
        (self.kept_bytes > 0 && digest.0.starts_with(&self.predecessor)).then_some(self.kept_bytes)
    }

    /// Returns the length without the *padding*: the zeros at the end of a full page.
    pub fn get_used_bytes(&self) -> u16 {
        self.used_bytes
    }

    /// Returns [`Page::new`] of each of `contents`, in less time.
    pub fn hash_all(contents: Vec<Bytes>) -> Vec<Self> {
        let mut digests = hash_full_pages(&contents).into_iter();
        let create_page = |bytes: Bytes| {
            let digest = if bytes.len() == PAGE_BYTES { digests.next() } else { None };
            Self::from_digest(digest.unwrap_or_else(|| Digest::of_bytes(&bytes)), bytes)
        };
        contents.into_iter().map(create_page).collect()
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }
}

/// Returns the length of the longest common prefix of `left` and `right`.
pub fn count_common_prefix(left: &[u8], right: &[u8]) -> usize {
    let words = left.as_chunks::<16>().0.iter().zip(right.as_chunks::<16>().0);
    let start = 16 * words.take_while(|(left, right)| left == right).count();
    start
        + left[start..]
            .iter()
            .zip(&right[start..])
            .take_while(|(left, right)| left == right)
            .count()
}

/// Returns the digests of the full pages in `contents`. It stops at a batch that would fill fewer
/// lanes than the chunks of a single page do.
fn hash_full_pages(contents: &[Bytes]) -> Vec<Digest> {
    let pages = Vec::from_iter(contents.iter().filter(|bytes| bytes.len() == PAGE_BYTES));
    let hash_batch = |batch: &[&Bytes]| {
        let lanes = std::array::from_fn(|lane| &batch[lane.min(batch.len() - 1)][..]);
        hash_subtrees(&lanes, 0, CHUNKS_PER_PAGE).map(Digest).into_iter().take(batch.len())
    };
    // Padding a batch is free only if the processor runs all of its lanes at once.
    let is_padding_free = Platform::detect().simd_degree() >= LANE_COUNT;
    let min_page_count = if is_padding_free { CHUNKS_PER_PAGE } else { LANE_COUNT };
    let batches = pages.chunks(LANE_COUNT).take_while(|batch| batch.len() >= min_page_count);
    batches.flat_map(hash_batch).collect()
}

/// Hashes the subtree of `chunk_count` chunks from `first_chunk` on, in each of `pages`.
fn hash_subtrees(
    pages: &[&[u8]; LANE_COUNT],
    first_chunk: usize,
    chunk_count: usize,
) -> ChainingValues {
    if chunk_count == 1 {
        let chunks = pages.map(|page| &page.as_chunks::<CHUNK_LEN>().0[first_chunk]);
        return compress_nodes(&chunks, first_chunk as u64, CHUNK_START, CHUNK_END);
    }
    let half_count = chunk_count / 2;
    let left = hash_subtrees(pages, first_chunk, half_count);
    let right = hash_subtrees(pages, first_chunk + half_count, half_count);
    let children: [_; LANE_COUNT] = std::array::from_fn(|lane| [left[lane], right[lane]]);
    let blocks = children.each_ref().map(|pair| &pair.as_flattened().as_chunks::<BLOCK_LEN>().0[0]);
    compress_nodes(&blocks, 0, PARENT, if chunk_count == CHUNKS_PER_PAGE { ROOT } else { 0 })
}

fn compress_nodes<const NODE_BYTES: usize>(
    nodes: &[&[u8; NODE_BYTES]; LANE_COUNT],
    counter: u64,
    first_block_flags: u8,
    last_block_flags: u8,
) -> ChainingValues {
    let mut values = ChainingValues::default();
    Platform::detect().hash_many(
        nodes,
        &INITIALIZATION_VECTOR,
        counter,
        IncrementCounter::No,
        0,
        first_block_flags,
        last_block_flags,
        values.as_flattened_mut(),
    );
    values
}

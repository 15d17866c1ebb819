//! The running hash of the history, and proofs of single records (journal/history-tree.md).
//!
//! The hash is a chain of *links*. A chunk that ends with a record of [`crate::Revision::R4`] or later is one
//! link, with the root of a Merkle tree over its records. In any other chunk, each record is a link.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::history::{LENGTH_BYTES, split_records};
use crate::redaction::with_redacted_record;
use crate::{Digest, HistoryChunk, HistoryPosition, HistoryRecord, Sequence, decode};

/// The Merkle tree over one chunk. It does not depend on earlier chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct TreeRoot {
    /// It determines the tree's shape.
    record_count: u32,
    digest: Digest,
}

/// Takes two parts of a record's [redacted](crate::redaction) encoding.
pub(crate) fn compute_leaf([first, second]: [&[u8]; 2]) -> Digest {
    Digest::compute_sha256(&[&[0], first, second])
}

fn compute_parent(left: Digest, right: Digest) -> Digest {
    Digest::compute_sha256(&[&[1], &left.0, &right.0])
}

/// Returns the tree over `records`, after it has passed each level below the root to `inspect_level`.
/// A node without a sibling moves up unchanged.
fn compute_tree(records: &[u8], inspect_level: impl FnMut(&[Digest])) -> Option<TreeRoot> {
    let leaves = split_records(records).map(|record| with_redacted_record(record, compute_leaf));
    reduce_leaves(leaves.collect::<Option<_>>()?, inspect_level)
}

fn reduce_leaves(
    mut level: Vec<Digest>,
    mut inspect_level: impl FnMut(&[Digest]),
) -> Option<TreeRoot> {
    let record_count = u32::try_from(level.len()).ok()?;
    while level.len() > 1 {
        inspect_level(&level);
        let parents = level.chunks(2).flat_map(|pair| pair.iter().copied().reduce(compute_parent));
        level = parents.collect();
    }
    Some(TreeRoot { record_count, digest: level.pop()? })
}

/// Returns whether `records` are one link with a tree.
fn has_tree(records: &[u8]) -> bool {
    let last = split_records(records).last().and_then(|last| decode::<HistoryRecord>(last).ok());
    last.is_some_and(|last| last.request.body.get_revision().has_history_tree())
}

/// Extends the running hash by a record that is a link by itself.
pub fn extend_history_digest(history_digest: Digest, encoded_record: &[u8]) -> Digest {
    Digest::compute_sha256(&[b"selex history", &history_digest.0, encoded_record])
}

impl HistoryPosition {
    /// Returns the position after `records`, which are a whole chunk or link in the encoding of
    /// [`HistoryChunk::records`]. Returns `None` if they are empty or malformed.
    pub fn append_records(self, records: &[u8]) -> Option<Self> {
        let lengths = split_records(records).map(|record| LENGTH_BYTES + record.len());
        if records.is_empty() || lengths.sum::<usize>() != records.len() {
            return None;
        }
        if has_tree(records) {
            return self.append_tree(compute_tree(records, |_| {})?);
        }
        split_records(records).try_fold(self, |Self { sequence, digest }, record| {
            let sequence = Sequence(sequence.0.checked_add(1)?);
            Some(Self { sequence, digest: extend_history_digest(digest, record) })
        })
    }

    /// Like [`Self::append_records`] for a chunk with a tree, whose records have these `leaves`.
    pub(crate) fn append_leaves(self, leaves: Vec<Digest>) -> Option<Self> {
        self.append_tree(reduce_leaves(leaves, |_| {})?)
    }

    fn append_tree(self, tree: TreeRoot) -> Option<Self> {
        let sequence = Sequence(self.sequence.0.checked_add(tree.record_count.into())?);
        Some(Self { sequence, digest: Digest::of_value("selex history tree", &(self, tree)) })
    }
}

impl HistoryChunk {
    /// Iterates over the chunk's links, each in the encoding of [`Self::records`].
    pub fn iter_links(&self) -> impl Iterator<Item = &[u8]> {
        let (has_tree, mut remaining) = (has_tree(&self.records), &self.records[..]);
        std::iter::from_fn(move || {
            let first_bytes = LENGTH_BYTES + split_records(remaining).next()?.len();
            remaining.split_off(..if has_tree { remaining.len() } else { first_bytes })
        })
    }
}

/// Leads from one record to a later position of the history. It has only digests of other records,
/// which no other client can guess, since each record has its client's signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordProof {
    /// The position before the record's chunk.
    base: HistoryPosition,
    record_count: u32,
    /// From the leaf up.
    siblings: Vec<Digest>,
    later_trees: Vec<TreeRoot>,
}

impl RecordProof {
    /// Returns the redacted record `sequence`, and its proof up to the end of `chunk`. Returns `None` if
    /// `chunk` lacks the record or has no tree.
    pub fn create(chunk: &HistoryChunk, sequence: Sequence) -> Option<(HistoryRecord, Self)> {
        let mut records = chunk.iter_encoded().enumerate();
        let (mut index, (_, record)) = records.find(|(_, (other, _))| *other == sequence)?;
        let mut siblings = Vec::new();
        let tree = compute_tree(&chunk.records, |level| {
            siblings.extend(level.get(index ^ 1));
            index /= 2;
        })?;
        let (base, record_count) = (chunk.range.base, tree.record_count);
        let proof = Self { base, record_count, siblings, later_trees: Vec::new() };
        let record = with_redacted_record(record, |parts| decode(&parts.concat()))?.ok()?;
        has_tree(&chunk.records).then_some((record, proof))
    }

    /// Iterates over the indexes in the chunk of the records that each sibling of the record `sequence` covers.
    pub fn iter_sibling_ranges(&self, sequence: Sequence) -> impl Iterator<Item = Range<usize>> {
        let index = (sequence.0 - self.base.sequence.0 - 1) as usize;
        let record_count = self.record_count as usize;
        let starts = (0..u32::BITS).map(move |level| (level, (index >> level ^ 1) << level));
        let ranges =
            starts.map(move |(level, start)| start..record_count.min(start + (1 << level)));
        ranges.filter(|range| !range.is_empty())
    }

    /// Extends the proof to the end of `chunk`, which follows the chunks that it covers.
    pub fn append_chunk(&mut self, chunk: &HistoryChunk) {
        self.later_trees.extend(compute_tree(&chunk.records, |_| {}));
    }

    /// Returns the position to which the proof leads from `record`. If that position is certified,
    /// so is the record.
    pub fn compute_end(&self, record: &HistoryRecord) -> Option<HistoryPosition> {
        let mut index = record.sequence.0.checked_sub(self.base.sequence.0)?.checked_sub(1)?;
        let (mut digest, mut siblings) =
            (compute_leaf([&crate::encode(record), &[]]), self.siblings.iter());
        let mut node_count = Some(u64::from(self.record_count)).filter(|&count| index < count)?;
        while node_count > 1 {
            if index % 2 == 1 {
                digest = compute_parent(*siblings.next()?, digest);
            } else if index + 1 < node_count {
                digest = compute_parent(digest, *siblings.next()?);
            }
            (index, node_count) = (index / 2, node_count.div_ceil(2));
        }
        if siblings.next().is_some() {
            return None;
        }
        let end = self.base.append_tree(TreeRoot { record_count: self.record_count, digest })?;
        self.later_trees.iter().copied().try_fold(end, HistoryPosition::append_tree)
    }
}

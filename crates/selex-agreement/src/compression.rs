//! Sends a proposal as references to the batches that entry replicas have forwarded to everyone.
//!
//! This changes only the transfer: a block is hashed, logged and fetched whole. A replica that lacks a
//! batch fetches the block from its proposer, and then asks all leaders not to refer to that entry
//! replica's batches for a time. So a faulty entry replica costs one round trip per such period.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io;
use std::ops::Range;
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use integer_encoding::{VarIntReader, VarIntWriter};
use selex_types::limits::MAX_BLOCK_BYTES;
use selex_types::timing::GRACE_PERIOD;
use selex_types::{BatchId, BatchOffset, Digest, ReplicaId, ReplicaSet, RequestBatch};

use crate::BatchCopies;
use crate::block::BlockBody;

const MAX_BYTES_PER_ENTRY: usize = 16 << 20;
const BATCH_OVERHEAD_BYTES: usize = 256;
/// Each refers to a request, which has a signature of 64 bytes.
const MAX_REFERENCE_COUNT: usize = MAX_BLOCK_BYTES / 64;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompressedBlock {
    /// Its payload has only the bytes that are not copied.
    literals: BlockBody,
    pub digest: Digest,
    #[borsh(deserialize_with = "selex_types::deserialize_list::<MAX_REFERENCE_COUNT, _>")]
    batches: Vec<BatchId>,
    #[borsh(deserialize_with = "selex_types::deserialize_list::<MAX_REFERENCE_COUNT, _>")]
    references: Vec<Reference>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Reference {
    /// The literal bytes between the previous copy and this one.
    literal_bytes: u32,
    batch_index: u16,
    offset: u32,
    length: u32,
}

/// Each field is a varint, so a typical reference has six bytes.
impl BorshSerialize for Reference {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let fields = [self.literal_bytes, self.batch_index.into(), self.offset, self.length];
        fields.into_iter().try_for_each(|field| writer.write_varint(field).map(drop))
    }
}

impl BorshDeserialize for Reference {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self {
            literal_bytes: reader.read_varint()?,
            batch_index: reader.read_varint()?,
            offset: reader.read_varint()?,
            length: reader.read_varint()?,
        })
    }
}

impl CompressedBlock {
    pub fn count_payload_bytes(&self) -> usize {
        let copied_bytes = self.references.iter().map(|reference| reference.length as usize);
        self.literals.payload.len() + copied_bytes.sum::<usize>()
    }

    /// Call it only for a block that [`BatchStore::expand_block`] has accepted.
    pub fn list_copies(&self) -> BatchCopies {
        let mut end = 0;
        let locate_copy = |&Reference { literal_bytes, batch_index, offset, length }| {
            let start = end + literal_bytes as usize;
            end = start + length as usize;
            (start..end, BatchOffset { batch: self.batches[usize::from(batch_index)], offset })
        };
        self.references.iter().map(locate_copy).collect()
    }

    pub fn is_within_limits(&self) -> bool {
        self.count_payload_bytes() <= MAX_BLOCK_BYTES
    }
}

#[derive(Default)]
pub struct BatchStore {
    /// See [`crate::Status::expanded_count`].
    pub expanded_count: u64,
    pub missed_count: u64,
    batches: HashMap<BatchId, (Bytes, Instant)>,
    queues: BTreeMap<ReplicaId, EntryQueue>,
    /// Until when this replica asks for each entry replica's requests in full.
    unreliable_until: BTreeMap<ReplicaId, Instant>,
    /// What each peer asks for.
    unreliable_at_peers: BTreeMap<ReplicaId, ReplicaSet>,
}

/// One entry replica's batches, oldest first.
#[derive(Default)]
struct EntryQueue {
    ids: VecDeque<BatchId>,
    byte_count: usize,
}

impl BatchStore {
    pub fn add_batch(&mut self, batch: &RequestBatch, now: Instant) {
        let (id, bytes) = (batch.get_id(), batch.get_bytes());
        if self.batches.contains_key(&id) {
            return;
        }
        self.batches.insert(id, (bytes.clone(), now));
        let queue = self.queues.entry(id.entry).or_default();
        queue.ids.push_back(id);
        queue.byte_count += bytes.len() + BATCH_OVERHEAD_BYTES;
        while let Some(oldest) = queue.ids.pop_front_if(|oldest| {
            queue.byte_count > MAX_BYTES_PER_ENTRY || self.batches[oldest].1 + GRACE_PERIOD < now
        }) {
            let (bytes, _) = self.batches.remove(&oldest).expect("a queued batch is stored");
            queue.byte_count -= bytes.len() + BATCH_OVERHEAD_BYTES;
        }
    }

    pub fn mark_unreliable(&mut self, entries: ReplicaSet, until: Instant) {
        self.unreliable_until.extend(entries.iter().map(|entry| (entry, until)));
    }

    pub fn list_unreliable_entries(&self, now: Instant) -> ReplicaSet {
        let entries = self.unreliable_until.iter();
        entries.filter(|&(_, &until)| now < until).map(|(&entry, _)| entry).collect()
    }

    pub fn record_unreliable_entries(&mut self, peer: ReplicaId, entries: ReplicaSet) {
        self.unreliable_at_peers.insert(peer, entries);
    }

    /// Returns each set of unreliable entry replicas, with those of `peers` that have stated it.
    pub fn group_peers(&self, peers: ReplicaSet) -> Vec<(ReplicaSet, ReplicaSet)> {
        let mut groups: Vec<(ReplicaSet, ReplicaSet)> = Vec::new();
        for peer in peers.iter() {
            let entries = self.unreliable_at_peers.get(&peer).copied().unwrap_or_default();
            match groups.iter_mut().find(|(known, _)| *known == entries) {
                Some((_, group)) => _ = group.insert(peer),
                None => groups.push((entries, ReplicaSet::single(peer))),
            }
        }
        groups
    }

    /// Replaces the `copies` from recent batches of other entry replicas than `excluded`, if there are any.
    pub fn compress_block(
        &self,
        (block, digest): (&BlockBody, Digest),
        copies: &[(Range<usize>, BatchOffset)],
        excluded: ReplicaSet,
        now: Instant,
    ) -> Option<CompressedBlock> {
        let (mut literals, mut batches, mut references) = (Vec::new(), Vec::new(), Vec::new());
        let (mut batch_indexes, mut end) = (HashMap::new(), 0);
        for &(ref range, BatchOffset { batch, offset }) in copies {
            let is_available = |(bytes, received_at): &(Bytes, Instant)| {
                // The voters keep a batch for twice as long.
                now < *received_at + GRACE_PERIOD / 2
                    && bytes.get(offset as usize..offset as usize + range.len())
                        == Some(&block.payload[range.clone()])
            };
            if excluded.contains(batch.entry)
                || batches.len() > u16::MAX.into()
                || !self.batches.get(&batch).is_some_and(is_available)
            {
                continue;
            }
            let batch_index = *batch_indexes.entry(batch).or_insert_with(|| {
                batches.push(batch);
                (batches.len() - 1) as u16
            });
            literals.extend_from_slice(&block.payload[end..range.start]);
            let (literal_bytes, length) = ((range.start - end) as u32, range.len() as u32);
            references.push(Reference { literal_bytes, batch_index, offset, length });
            end = range.end;
        }
        (!references.is_empty()).then(|| {
            literals.extend_from_slice(&block.payload[end..]);
            let literals = BlockBody { payload: literals.into(), ..*block };
            CompressedBlock { literals, digest, batches, references }
        })
    }

    /// Returns the block, or the entry replicas whose batches are absent or may differ from the proposer's.
    pub fn expand_block(&self, block: &CompressedBlock) -> Result<BlockBody, ReplicaSet> {
        let list_entries = |ids: &mut dyn Iterator<Item = &BatchId>| {
            ids.filter(|id| id.entry.index() < selex_types::limits::MAX_REPLICA_COUNT)
                .map(|id| id.entry)
                .collect()
        };
        let batches = block.batches.iter().map(|id| Some(&self.batches.get(id)?.0));
        let Some(batches) = batches.collect::<Option<Vec<_>>>() else {
            let mut absent = block.batches.iter().filter(|id| !self.batches.contains_key(id));
            return Err(list_entries(&mut absent));
        };
        copy_payload(block, &batches)
            .map(|payload| BlockBody { payload, ..block.literals })
            .filter(|expanded| expanded.compute_digest() == block.digest)
            .ok_or_else(|| list_entries(&mut block.batches.iter()))
    }
}

/// Returns `None` if a reference is out of range.
fn copy_payload(block: &CompressedBlock, batches: &[&Bytes]) -> Option<Bytes> {
    let mut payload = Vec::with_capacity(block.count_payload_bytes());
    let mut literals = &block.literals.payload[..];
    for &Reference { literal_bytes, batch_index, offset, length } in &block.references {
        payload.extend_from_slice(literals.split_off(..literal_bytes as usize)?);
        let batch = batches.get(usize::from(batch_index))?;
        payload.extend_from_slice(batch.get(offset as usize..)?.get(..length as usize)?);
    }
    payload.extend_from_slice(literals);
    Some(payload.into())
}

#[cfg(test)]
mod tests {
    use selex_types::{Height, Timestamp};

    use super::*;

    #[test]
    fn compressed_block_has_no_more_references_or_batches_than_a_block_has_requests() {
        let (height, time, payload) = (Height(1), Timestamp(1), Bytes::new());
        let literals = BlockBody { height, time, parent: Digest::ZERO, payload };
        let batch = RequestBatch::new(ReplicaId(1), Bytes::new()).get_id();
        let reference = Reference { literal_bytes: 0, batch_index: 0, offset: 0, length: 0 };
        let is_accepted = |(batch_count, reference_count)| {
            let (batches, references) =
                (vec![batch; batch_count], vec![reference; reference_count]);
            let block = CompressedBlock {
                literals: literals.clone(),
                digest: Digest::ZERO,
                batches,
                references,
            };
            selex_types::decode::<CompressedBlock>(&selex_types::encode(&block)).is_ok()
        };
        let counts = [(1 << 16, 1 << 16), ((1 << 16) + 1, 1), (1, (1 << 16) + 1)];
        assert_eq!(counts.map(is_accepted), [true, false, false]);
    }

    #[test]
    fn block_expands_only_to_its_digest() {
        let (now, entry) = (Instant::now(), ReplicaId(2));
        let batch = RequestBatch::new(entry, "..first..second".into());
        let (height, time, payload) = (Height(1), Timestamp(1), "<second|first>".into());
        let block = BlockBody { height, time, parent: Digest::ZERO, payload };
        let locate = |offset| BatchOffset { batch: batch.get_id(), offset };
        let copies = [(1..7, locate(9)), (8..13, locate(2))];
        let (mut store, entries) = (BatchStore::default(), ReplicaSet::single(entry));
        store.add_batch(&batch, now);
        let compress = |excluded, now| {
            store.compress_block((&block, block.compute_digest()), &copies, excluded, now)
        };
        assert_eq!(
            [compress(entries, now), compress(ReplicaSet::EMPTY, now + GRACE_PERIOD)],
            [None, None]
        );
        let compressed = compress(ReplicaSet::EMPTY, now).unwrap();
        assert_eq!(compressed.literals.payload, "<|>");
        assert_eq!(store.expand_block(&compressed), Ok(block.clone()));
        assert_eq!(selex_types::decode(&selex_types::encode(&compressed)), Ok(compressed.clone()));
        assert_eq!(compressed.list_copies(), copies);
        assert_eq!(BatchStore::default().expand_block(&compressed), Err(entries));
        let corruptions: [fn(&mut Reference); 4] = [
            |reference| reference.offset -= 1,
            |reference| reference.offset = u32::MAX,
            |reference| reference.literal_bytes = 4,
            |reference| reference.batch_index = 1,
        ];
        for corrupt in corruptions {
            let mut corrupted = compressed.clone();
            corrupt(&mut corrupted.references[0]);
            assert_eq!(store.expand_block(&corrupted), Err(entries));
        }
    }

    #[test]
    fn flood_of_one_entry_replica_evicts_only_its_own_batches() {
        let (mut store, now) = (BatchStore::default(), Instant::now());
        let other = RequestBatch::new(ReplicaId(0), "other".into());
        store.add_batch(&other, now);
        for byte in 0..40 {
            store.add_batch(&RequestBatch::new(ReplicaId(1), vec![byte; 1 << 20].into()), now);
        }
        assert!(store.batches.contains_key(&other.get_id()));
        assert_eq!(store.batches.len(), MAX_BYTES_PER_ENTRY >> 20);
    }
}

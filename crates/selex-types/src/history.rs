//! The ordered requests with their outcomes, in the units that replicas store and send.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::history_tree::compute_leaf;
use crate::limits::{MAX_FORMER_DATASET_COUNT, SYNC_CHUNK_BYTES};
use crate::{
    Certificate, DecodeError, Digest, EncodedOutcome, EncodedRequest, HistoryRecord,
    HistoryRefusals, Manifest, Membership, Sequence, Snapshot, SnapshotError, StableCheckpoint,
    Timestamp, append_encoded, decode, get_encoded_length,
};

/// A point in the history: the last request before it, and the running hash up to that request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryPosition {
    pub sequence: Sequence,
    pub digest: Digest,
}

impl HistoryPosition {
    /// Returns the position that `manifest` certifies.
    pub fn from_manifest(manifest: &Manifest) -> Self {
        Self { sequence: manifest.position.sequence, digest: manifest.history_digest }
    }

    /// Returns whether no record precedes this position. That holds for the initial state of a new
    /// or restored cluster.
    pub fn is_origin(self) -> bool {
        self.digest == Digest::ZERO
    }
}

/// Where a chunk lies in the history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkRange {
    /// The position before the first record.
    pub base: HistoryPosition,
    /// The position after the last record.
    pub end: HistoryPosition,
    /// The running time of the last record.
    pub time: Timestamp,
}

/// Consecutive records of about [`SYNC_CHUNK_BYTES`] at most. A chunk never spans a checkpoint. The
/// running hash covers where it ends, so that size is part of the protocol.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryChunk {
    pub range: ChunkRange,
    /// Each encoded record after its length (4 bytes), so that hashing needs no decoding.
    pub records: Bytes,
}

impl HistoryChunk {
    /// Returns the records of a chunk from a peer up to the trusted position `end`, if the running
    /// hash leads there. Since the hash is a chain, that authenticates each record and the base.
    pub fn verify_through(&self, end: HistoryPosition) -> Option<Self> {
        let record_count = end.sequence.0.checked_sub(self.range.base.sequence.0)?;
        let records = split_records(&self.records).take(usize::try_from(record_count).ok()?);
        let byte_count: usize = records.map(|record| LENGTH_BYTES + record.len()).sum();
        let chunk = Self::from_records(self.range.base, self.records.slice(..byte_count))?;
        (chunk.range.end == end).then_some(chunk)
    }

    /// Returns `None` if there is no record, or the last one is malformed.
    pub fn from_records(base: HistoryPosition, records: Bytes) -> Option<Self> {
        let end = base.append_records(&records)?;
        let last: HistoryRecord = decode(split_records(&records).last()?).ok()?;
        Some(Self { range: ChunkRange { base, end, time: last.running_time }, records })
    }

    /// Iterates over the sequence number and the encoding of each record.
    pub fn iter_encoded(&self) -> impl Iterator<Item = (Sequence, &[u8])> {
        let sequences = (self.range.base.sequence.0..u64::MAX).map(|base| Sequence(base + 1));
        sequences.zip(split_records(&self.records))
    }

    /// Iterates over the decoded records.
    pub fn iter_records(&self) -> impl Iterator<Item = Result<HistoryRecord, DecodeError>> {
        split_records(&self.records).map(decode)
    }
}

pub(crate) const LENGTH_BYTES: usize = size_of::<u32>();

/// Iterates over the records in the encoding of [`HistoryChunk::records`], up to an incomplete one.
pub fn split_records(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (length, rest) = bytes.split_first_chunk::<LENGTH_BYTES>()?;
        let record;
        (record, bytes) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        Some(record)
    })
}

/// A chunk whose base is not yet known. Each record is hashed while it is in the CPU's cache.
#[derive(Debug, Default)]
struct UnlinkedChunk {
    records: Vec<u8>,
    leaves: Vec<Digest>,
    /// The last record's running time, if that record gives the chunk a tree.
    tree_time: Option<Timestamp>,
}

impl UnlinkedChunk {
    fn link_to(self, base: HistoryPosition) -> Option<HistoryChunk> {
        let records = self.records.into();
        let Some(time) = self.tree_time else { return HistoryChunk::from_records(base, records) };
        let range = ChunkRange { base, end: base.append_leaves(self.leaves)?, time };
        Some(HistoryChunk { range, records })
    }
}

/// Encodes the records between two checkpoints, and divides them into chunks.
#[derive(Debug, Default)]
pub struct ChunkBuilder {
    full_chunks: Vec<UnlinkedChunk>,
    current_chunk: UnlinkedChunk,
}

impl ChunkBuilder {
    /// Adds the next record, and returns the length of its encoding.
    pub fn push_record(&mut self, record: HistoryRecord<EncodedRequest, &EncodedOutcome>) -> usize {
        let chunk = &mut self.current_chunk;
        let start = chunk.records.len();
        append_encoded(&mut chunk.records, &(0u32, &record));
        let (prefix, encoding) = chunk.records[start..].split_at_mut(LENGTH_BYTES);
        let (length, leaf) = (encoding.len(), record.with_redacted(encoding, compute_leaf));
        prefix.copy_from_slice(&(length as u32).to_le_bytes());
        if chunk.records.len() > SYNC_CHUNK_BYTES && start > 0 {
            // The spare capacity usually takes the record that no longer fits.
            let mut records = Vec::with_capacity(SYNC_CHUNK_BYTES + SYNC_CHUNK_BYTES / 64);
            records.extend(chunk.records.drain(start..));
            let next_chunk = UnlinkedChunk { records, ..UnlinkedChunk::default() };
            self.full_chunks.push(std::mem::replace(chunk, next_chunk));
        }
        chunk.leaves.push(leaf);
        let has_tree = record.request.revision.has_history_tree();
        chunk.tree_time = has_tree.then_some(record.running_time);
        length
    }

    /// Removes and returns the chunks that take no more records. The first follows `base`.
    pub fn take_full_chunks(&mut self, mut base: HistoryPosition) -> Vec<HistoryChunk> {
        let chunks = self.full_chunks.drain(..).map(|chunk| {
            let chunk = chunk.link_to(base).expect("an encoded record is decodable");
            base = chunk.range.end;
            chunk
        });
        chunks.collect()
    }

    /// Returns the remaining chunks, which follow `base`, and the position after them.
    pub fn finish(mut self, base: HistoryPosition) -> (Vec<HistoryChunk>, HistoryPosition) {
        if !self.current_chunk.records.is_empty() {
            self.full_chunks.push(std::mem::take(&mut self.current_chunk));
        }
        let chunks = self.take_full_chunks(base);
        let end = chunks.last().map_or(base, |chunk| chunk.range.end);
        (chunks, end)
    }
}

/// A manifest with the certificate that is claimed for it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointHeader {
    pub certificate: Certificate,
    pub manifest: Manifest,
}

impl CheckpointHeader {
    /// Returns everything of `checkpoint` but its tables.
    pub fn from_checkpoint(checkpoint: &StableCheckpoint) -> Self {
        let certificate = Certificate::clone(&checkpoint.certificate);
        Self { certificate, manifest: checkpoint.snapshot.manifest().clone() }
    }

    /// Adds the tables, if they match the manifest.
    pub fn into_checkpoint(
        self,
        partitions: Vec<Bytes>,
    ) -> Result<StableCheckpoint, SnapshotError> {
        let snapshot = Arc::new(Snapshot::from_parts(self.manifest, partitions)?);
        Ok(StableCheckpoint { snapshot, certificate: Arc::new(self.certificate) })
    }

    /// The members at the checkpoint.
    pub fn membership(&self) -> &Membership {
        &self.manifest.control.membership
    }

    /// The last request that the checkpoint covers.
    pub fn sequence(&self) -> Sequence {
        self.manifest.position.sequence
    }
}

/// What a history store keeps.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HistoryItem {
    Chunk(HistoryChunk),
    /// Proves the running hash at an earlier checkpoint to an archiver.
    Checkpoint(Box<CheckpointHeader>),
    /// An archiver has the records up to this one. `None` means that there is no archiver anymore.
    Archived(Option<Sequence>),
    /// Proves a membership to an archiver that trusts the previous one. It is never released.
    EpochCheckpoint(Box<CheckpointHeader>),
    /// The latest one is never released.
    Metadata(HistoryMetadata),
}

/// What a replica has learned about its history, and could not derive from the retained items.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryMetadata {
    /// The request that precedes the cluster's first record, if that is known: the last one that a
    /// restore kept, or else 0.
    pub origin_sequence: Option<Sequence>,
    /// What the store had when it last lacked no epoch's certificate.
    pub certificates: Option<CertificateCount>,
}

/// The number of a store's [`HistoryItem::EpochCheckpoint`] items up to `last_epoch`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertificateCount {
    pub last_epoch: u64,
    pub count: u64,
}

impl HistoryItem {
    /// Returns what an index keeps of the item.
    pub fn summarize(&self) -> HistorySummary {
        match self {
            Self::Chunk(chunk) => HistorySummary::Chunk(chunk.range),
            Self::Checkpoint(header) => HistorySummary::Checkpoint(header.sequence()),
            Self::Archived(sequence) => HistorySummary::Archived(*sequence),
            Self::Metadata(metadata) => HistorySummary::Metadata(*metadata),
            Self::EpochCheckpoint(header) => HistorySummary::EpochCheckpoint {
                epoch: header.membership().epoch,
                sequence: header.sequence(),
            },
        }
    }
}

/// A [`HistoryItem`] without its contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HistorySummary {
    Chunk(ChunkRange),
    Checkpoint(Sequence),
    Archived(Option<Sequence>),
    EpochCheckpoint { epoch: u64, sequence: Sequence },
    Metadata(HistoryMetadata),
}

/// Where a store has an item. Space is freed a segment at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct HistoryLocation {
    pub segment: u32,
    pub offset: u32,
    pub byte_count: u32,
}

/// A durable item.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryEntry {
    pub summary: HistorySummary,
    pub location: HistoryLocation,
}

/// A checksum of a certified outcome, with which a restarted replica compares its new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutcomeFingerprint {
    pub sequence: Sequence,
    pub checksum: u32,
    /// `None` for [`crate::Failure::OutcomeLost`], and if release 0.3 or earlier wrote it.
    pub is_success: Option<bool>,
}

/// What a history store has when it is opened.
#[derive(Debug, Default)]
pub struct StoredHistory {
    /// Oldest segment first.
    pub entries: Vec<HistoryEntry>,
    pub fingerprints: Vec<OutcomeFingerprint>,
    /// The space that is left on the store's file system.
    pub free_bytes: u64,
}

/// One change to a history store: remove the segments, append the items, and sync.
#[derive(Debug, Default)]
pub struct HistoryWrite {
    pub removed_segments: Vec<u32>,
    pub items: Vec<HistoryItem>,
    /// Older chunks from peers. They expire before `items`, so they get segments of their own.
    pub fetched_items: Vec<HistoryItem>,
    /// These never expire, so they get segments of their own too.
    pub permanent_items: Vec<HistoryItem>,
    /// These need no sync.
    pub fingerprints: Vec<OutcomeFingerprint>,
    /// The fingerprints up to this request may be removed.
    pub restart_sequence: Sequence,
    /// A segment takes no more items once it has this many bytes.
    pub segment_bytes: u32,
}

impl HistoryWrite {
    /// Returns whether the write neither adds nor removes anything.
    pub fn is_empty(&self) -> bool {
        self.removed_segments.is_empty()
            && self.items.is_empty()
            && self.fetched_items.is_empty()
            && self.permanent_items.is_empty()
            && self.fingerprints.is_empty()
    }

    /// Returns about how many bytes the write adds to the disk.
    pub fn get_byte_count(&self) -> usize {
        get_encoded_length(&(
            &self.items,
            &self.fetched_items,
            &self.permanent_items,
            &self.fingerprints,
        ))
    }
}

/// The result of a [`HistoryWrite`].
#[derive(Debug)]
pub struct HistoryWritten {
    /// One per item.
    pub entries: Vec<HistoryEntry>,
    /// The space that is left on the store's file system.
    pub free_bytes: u64,
}

/// A replica's unverified claim to its peers about what its history store has.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryInventory {
    /// The replica lacks the records from this one until before `first`.
    pub first_missing: Sequence,
    /// It has the records from `first` through `last`.
    pub first: Sequence,
    pub last: Sequence,
    /// The epochs of its [`HistoryItem::EpochCheckpoint`] items.
    #[borsh(
        deserialize_with = "crate::deserialize_set::<{ HistoryInventory::MAX_EPOCH_COUNT }, _>"
    )]
    pub epochs: BTreeSet<u64>,
    /// The position of the [`crate::UnnamedArchiver`], or once there can be none, of the slowest archiver.
    pub archived_sequence: Option<Sequence>,
    /// It has no position. Release 0.5 sets this only after a detachment, and also omits the position
    /// once it has released an unarchived record for space.
    pub denies_archiver: bool,
    /// Whose requests it refuses by its own count.
    pub refusals: HistoryRefusals,
    /// Unarchived records exceed its size limit, and are about to fill its disk.
    pub is_overflowing: bool,
    /// It has lost none of its certificates since it last had all of them.
    pub has_kept_certificates: bool,
    /// See [`HistoryMetadata::origin_sequence`].
    pub origin_sequence: Option<Sequence>,
    /// The numbers of the [`crate::DatasetTable::former_versions`] that none of its workers has.
    #[borsh(deserialize_with = "crate::deserialize_list::<{ MAX_FORMER_DATASET_COUNT }, _>")]
    pub missing_datasets: Vec<u32>,
}

impl HistoryInventory {
    /// Bounds the memory for a peer's inventory. It is a replacement each day for 44 years.
    pub const MAX_EPOCH_COUNT: usize = 16_384;

    /// Returns whether the replica has passed the record `sequence`, and does not have it.
    pub fn lacks_record(&self, sequence: Sequence) -> bool {
        (self.first_missing..self.first).contains(&sequence)
    }

    /// Returns whether it is worth asking the replica for the record `sequence`.
    pub fn may_have_record(&self, sequence: Sequence) -> bool {
        sequence <= self.last && !self.lacks_record(sequence)
    }

    /// Returns whether the replica has passed `epoch`, and has no checkpoint of it.
    pub fn lacks_epoch(&self, epoch: u64) -> bool {
        self.epochs.range(epoch..).next().is_some_and(|&stored| stored > epoch)
    }
}

/// A replica's report on its history.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct HistoryStatus {
    /// The replica has every retained record and certificate up to its stable checkpoint.
    pub is_complete: bool,
    /// The replica has every certified record from this one on.
    pub first_sequence: Sequence,
    /// About how old that record is.
    pub retained_s: u64,
    pub byte_count: u64,
    /// The size limit, which by default follows the disk's free space.
    pub max_bytes: u64,
    /// The last record that every archiver has, if one is attached.
    pub archived_sequence: Option<Sequence>,
    /// The position of the [`crate::UnnamedArchiver`], if one is attached.
    #[borsh(
        serialize_with = "crate::since_wire_7::serialize",
        deserialize_with = "crate::since_wire_7::deserialize"
    )]
    #[serde(default)]
    pub unnamed_archived_sequence: Option<Sequence>,
    /// How much of the retention, in time or in size, the archiver's lag has used. Only the size
    /// limit refuses clients.
    pub archive_lag_percent: u8,
    /// Clients whose requests are refused because they have used up their share of the history.
    pub over_share_client_count: u32,
    /// Records that the archiver lacks fill the history, so all clients are refused.
    pub is_full: bool,
    /// The time at the recent rate until that happens, if the archiver lags. Without an archiver, it is
    /// the time until records are released before their retention ends, if that will happen.
    pub time_left_s: Option<u64>,
}

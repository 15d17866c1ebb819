//! All replicated state at one checkpoint, except the objects' bytes.
//!
//! A snapshot is a [`Manifest`] and the partitions whose digests it lists: first one object table
//! per bucket, then [`CLIENT_PARTITION_COUNT`] client tables. The manifest's digest is the root.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::limits::STATE_VERSION;
use crate::{
    BucketId, ClientId, ClientRecord, ControlState, DecodeError, Digest, Height, ObjectId,
    ObjectVersion, Sequence, Timestamp, decode, encode, get_bucket,
};

pub const CLIENT_PARTITION_COUNT: usize = 256;

/// The decoded form of one client partition.
pub type ClientTable = BTreeMap<ClientId, Arc<ClientRecord>>;

/// Returns which client partition holds `client`.
pub fn get_client_partition(client: ClientId) -> usize {
    client.0 as usize % CLIENT_PARTITION_COUNT
}

/// One row of an object table. A table is its rows' encodings, sorted by object, with no header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ObjectEntry {
    pub object: ObjectId,
    pub version: Sequence,
    pub digest: Digest,
}

type EncodedEntry = [u8; ObjectEntry::BYTE_COUNT];

impl ObjectEntry {
    pub const BYTE_COUNT: usize = 48;

    pub fn key(&self) -> ObjectVersion {
        ObjectVersion { object: self.object, version: self.version }
    }

    fn from_row(row: &EncodedEntry) -> Self {
        let (words, _) = row.as_chunks();
        Self {
            object: ObjectId(u64::from_le_bytes(words[0])),
            version: Sequence(u64::from_le_bytes(words[1])),
            digest: Digest(*row.last_chunk().expect("a row ends with a digest")),
        }
    }
}

/// Iterates over the rows of an object table.
pub fn iter_object_table(table: &[u8]) -> impl Iterator<Item = ObjectEntry> + '_ {
    table.as_chunks().0.iter().map(ObjectEntry::from_row)
}

/// Returns `table` with `changes`, which are sorted by object and distinct, inserted or replaced.
pub fn update_object_table(table: &[u8], changes: &[ObjectEntry]) -> Bytes {
    let mut updated = Vec::with_capacity(table.len() + size_of_val(changes));
    let mut rows: &[EncodedEntry] = table.as_chunks().0;
    for change in changes {
        let (copied_count, skipped_count) = match search_rows(rows, change.object) {
            Ok(index) => (index, index + 1),
            Err(index) => (index, index),
        };
        updated.extend_from_slice(rows[..copied_count].as_flattened());
        change.serialize(&mut updated).expect("encoding to memory cannot fail");
        rows = &rows[skipped_count..];
    }
    updated.extend_from_slice(rows.as_flattened());
    updated.into()
}

/// Returns a part of `rows` that has `object` if `rows` has it. For evenly spread identifiers,
/// interpolation finds a few rows with a third of the cache misses of a binary search.
fn narrow_rows(rows: &[EncodedEntry], object: ObjectId) -> &[EncodedEntry] {
    const STEP_COUNT: usize = 2;
    const RADIUS: usize = 8;
    let Some(last_index) = rows.len().checked_sub(1) else { return rows };
    let get_id = |index: usize| ObjectEntry::from_row(&rows[index]).object.0;
    let density = last_index as f64 / (get_id(last_index) as f64 - get_id(0) as f64).max(1.0);
    let index = (0..STEP_COUNT).fold(0, |index, _| {
        let distance = (object.0 as f64 - get_id(index) as f64) * density;
        ((index as f64 + distance) as usize).min(last_index)
    });
    let (start, end) = (index.saturating_sub(RADIUS), (index + RADIUS).min(last_index));
    if (get_id(start)..=get_id(end)).contains(&object.0) { &rows[start..=end] } else { rows }
}

fn search_rows(rows: &[EncodedEntry], object: ObjectId) -> Result<usize, usize> {
    rows.binary_search_by_key(&object, |row| ObjectEntry::from_row(row).object)
}

/// A checkpoint's position in the order: the end of one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Position {
    pub height: Height,
    pub block_digest: Digest,
    pub time: Timestamp,
    /// The last request that the checkpoint covers.
    pub sequence: Sequence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartitionInfo {
    pub digest: Digest,
    pub byte_count: u64,
}

impl PartitionInfo {
    pub fn compute(partition: &[u8]) -> Self {
        Self { digest: Digest::of_bytes(partition), byte_count: partition.len() as u64 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub state_version: u16,
    pub position: Position,
    /// The running hash of every [`crate::HistoryRecord`] up to `position`.
    pub history_digest: Digest,
    pub control: ControlState,
    pub partitions: Vec<PartitionInfo>,
}

impl Manifest {
    pub fn compute_root(&self) -> Digest {
        Digest::of_value("selex checkpoint", self)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    #[error("the state has format version {0}; this release reads version {STATE_VERSION}")]
    UnsupportedVersion(u16),
    #[error("the snapshot has {actual} partitions; expected {expected}")]
    PartitionCount { expected: usize, actual: usize },
    #[error("partition {index} does not match its digest in the manifest")]
    PartitionMismatch { index: usize },
}

/// A manifest with partitions that match it.
#[derive(Clone, Debug)]
pub struct Snapshot {
    manifest: Manifest,
    root: Digest,
    partitions: Vec<Bytes>,
}

impl Snapshot {
    /// Creates the state at height 0. A restored cluster continues after `sequence`; a new one
    /// passes 0. `objects` are distinct.
    pub fn create_genesis(
        control: ControlState,
        sequence: Sequence,
        clients: impl IntoIterator<Item = (ClientId, ClientRecord)>,
        objects: impl IntoIterator<Item = ObjectEntry>,
    ) -> Self {
        let bucket_count = control.parameters.bucket_count;
        let mut object_tables = vec![Vec::new(); bucket_count.into()];
        for entry in objects {
            object_tables[get_bucket(entry.object, bucket_count).index()].push(entry);
        }
        let mut client_tables = vec![ClientTable::new(); CLIENT_PARTITION_COUNT];
        for (client, record) in clients {
            client_tables[get_client_partition(client)].insert(client, Arc::new(record));
        }
        let object_partitions = object_tables.into_iter().map(|mut entries| {
            entries.sort_unstable_by_key(|entry| entry.object);
            update_object_table(&[], &entries)
        });
        let partitions: Vec<Bytes> =
            object_partitions.chain(client_tables.iter().map(encode)).collect();
        let manifest = Manifest {
            state_version: STATE_VERSION,
            position: Position {
                height: Height(0),
                block_digest: Digest::ZERO,
                time: Timestamp(0),
                sequence,
            },
            history_digest: Digest::ZERO,
            control,
            partitions: partitions.iter().map(|bytes| PartitionInfo::compute(bytes)).collect(),
        };
        Self { root: manifest.compute_root(), manifest, partitions }
    }

    /// Checks `partitions` against `manifest`. The caller compares the root with a trusted one.
    pub fn from_parts(manifest: Manifest, partitions: Vec<Bytes>) -> Result<Self, SnapshotError> {
        if manifest.state_version != STATE_VERSION {
            return Err(SnapshotError::UnsupportedVersion(manifest.state_version));
        }
        let expected =
            usize::from(manifest.control.parameters.bucket_count) + CLIENT_PARTITION_COUNT;
        for actual in [manifest.partitions.len(), partitions.len()] {
            if actual != expected {
                return Err(SnapshotError::PartitionCount { expected, actual });
            }
        }
        let mut pairs = partitions.iter().zip(&manifest.partitions);
        match pairs.position(|(bytes, info)| PartitionInfo::compute(bytes) != *info) {
            Some(index) => Err(SnapshotError::PartitionMismatch { index }),
            None => Ok(Self { root: manifest.compute_root(), manifest, partitions }),
        }
    }

    /// Returns the snapshot of a later checkpoint, which shares every unchanged partition.
    /// `changed_partitions` holds each changed partition's index and bytes.
    pub fn create_successor(
        &self,
        position: Position,
        history_digest: Digest,
        control: ControlState,
        changed_partitions: impl IntoIterator<Item = (usize, Bytes)>,
    ) -> Self {
        let mut manifest = Manifest { position, history_digest, control, ..self.manifest.clone() };
        let mut partitions = self.partitions.clone();
        for (index, bytes) in changed_partitions {
            manifest.partitions[index] = PartitionInfo::compute(&bytes);
            partitions[index] = bytes;
        }
        Self { root: manifest.compute_root(), manifest, partitions }
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub fn root(&self) -> Digest {
        self.root
    }

    pub fn position(&self) -> Position {
        self.manifest.position
    }

    pub fn control(&self) -> &ControlState {
        &self.manifest.control
    }

    pub fn partitions(&self) -> &[Bytes] {
        &self.partitions
    }

    pub fn bucket_count(&self) -> u16 {
        self.control().parameters.bucket_count
    }

    pub fn count_objects(&self) -> u64 {
        let tables = &self.partitions[..self.bucket_count().into()];
        tables.iter().map(|table| (table.len() / ObjectEntry::BYTE_COUNT) as u64).sum()
    }

    pub fn iter_bucket(&self, bucket: BucketId) -> impl Iterator<Item = ObjectEntry> + '_ {
        iter_object_table(&self.partitions[bucket.index()])
    }

    /// Iterates over all objects, bucket by bucket.
    pub fn iter_objects(&self) -> impl Iterator<Item = ObjectEntry> + '_ {
        (0..self.bucket_count()).flat_map(|bucket| self.iter_bucket(BucketId(bucket)))
    }

    pub fn find_object(&self, object: ObjectId) -> Option<ObjectEntry> {
        let rows = self.partitions[get_bucket(object, self.bucket_count()).index()].as_chunks().0;
        let rows = narrow_rows(rows, object);
        search_rows(rows, object).ok().map(|index| ObjectEntry::from_row(&rows[index]))
    }

    /// Decodes the client partitions, in order.
    pub fn decode_client_tables(&self) -> Result<Vec<ClientTable>, DecodeError> {
        self.partitions[self.bucket_count().into()..].iter().map(|bytes| decode(bytes)).collect()
    }
}

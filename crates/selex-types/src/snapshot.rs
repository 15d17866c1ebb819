//! All replicated state at one checkpoint, except the objects' bytes.
//!
//! A snapshot is a [`Manifest`] and the partitions whose digests it lists: first two object tables
//! per bucket, then [`CLIENT_PARTITION_COUNT`] client tables. The manifest's digest is the root.
//!
//! A bucket's *delta table* has its recent versions, which override those of its *base table*. A
//! checkpoint rewrites the delta tables of the changed buckets, and merges only a few of them into
//! their base tables. Which ones depends on the previous snapshot and the changes alone, so all
//! replicas compute the same root, whichever checkpoint they started from.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use crate::object_table::{TableIndex, iter_merged_tables};
use crate::{
    BucketId, ClientId, ClientRecord, ControlState, DecodeError, Digest, Height, Manifest,
    ObjectEntry, ObjectId, PartitionInfo, Position, Sequence, SizeClass, Timestamp,
    create_object_table, decode, encode, get_bucket, merge_object_tables, prefetch,
};

pub const CLIENT_PARTITION_COUNT: usize = 256;
/// How many lookups overlap their cache misses.
const PREFETCH_LENGTH: usize = 32;

/// The decoded form of one client partition.
pub type ClientTable = BTreeMap<ClientId, Arc<ClientRecord>>;

/// Returns which client partition holds `client`.
pub fn get_client_partition(client: ClientId) -> usize {
    client.0 as usize % CLIENT_PARTITION_COUNT
}

/// Returns the partition indexes of the base table and the delta table of `bucket`.
pub fn get_bucket_partitions(bucket: BucketId) -> [usize; 2] {
    [2 * bucket.index(), 2 * bucket.index() + 1]
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    #[error("the snapshot has {actual} partitions; expected {expected}")]
    PartitionCount { expected: usize, actual: usize },
    #[error("partition {index} does not match its digest in the manifest")]
    PartitionMismatch { index: usize },
}

/// A partition with its digest, and its index in case it is an object table.
pub struct HashedPartition {
    bytes: Bytes,
    info: PartitionInfo,
    index: TableIndex,
}

/// A manifest with partitions that match it.
#[derive(Clone, Debug)]
pub struct Snapshot {
    manifest: Manifest,
    root: Digest,
    partitions: Vec<Bytes>,
    /// One per object table.
    table_indexes: Vec<TableIndex>,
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
        let base_tables = group_by_bucket(objects, control.parameters.bucket_count);
        let mut client_tables = vec![ClientTable::new(); CLIENT_PARTITION_COUNT];
        for (client, record) in clients {
            client_tables[get_client_partition(client)].insert(client, Arc::new(record));
        }
        let object_partitions = base_tables.flat_map(|base| [base, Bytes::new()]);
        let partitions = object_partitions.chain(client_tables.iter().map(encode));
        let manifest = Manifest {
            position: Position {
                height: Height(0),
                block_digest: Digest::ZERO,
                time: Timestamp(0),
                sequence,
            },
            history_digest: Digest::ZERO,
            control,
            partitions: Vec::new(),
        };
        Self::from_hashed_partitions(manifest, partitions.map(Self::hash_partition).collect())
            .expect("the manifest has the bucket count of the tables")
    }

    /// Checks `partitions` against `manifest`. The caller compares the root with a trusted one.
    pub fn from_parts(manifest: Manifest, partitions: Vec<Bytes>) -> Result<Self, SnapshotError> {
        let expected = manifest.partitions.clone();
        let partitions = partitions.into_iter().map(Self::hash_partition).collect();
        let snapshot = Self::from_hashed_partitions(manifest, partitions)?;
        let actual = &snapshot.manifest.partitions;
        if expected.len() != actual.len() {
            let (expected, actual) = (actual.len(), expected.len());
            return Err(SnapshotError::PartitionCount { expected, actual });
        }
        match expected.iter().zip(actual).position(|(expected, actual)| expected != actual) {
            Some(index) => Err(SnapshotError::PartitionMismatch { index }),
            None => Ok(snapshot),
        }
    }

    /// Does the work of [`Self::from_hashed_partitions`] that is linear, so that callers can run it in parallel.
    pub fn hash_partition(bytes: Bytes) -> HashedPartition {
        HashedPartition {
            info: PartitionInfo::compute(&bytes),
            index: TableIndex::new(&bytes),
            bytes,
        }
    }

    /// Lists `partitions` in `manifest`. The caller compares the root with a trusted one.
    pub fn from_hashed_partitions(
        mut manifest: Manifest,
        partitions: Vec<HashedPartition>,
    ) -> Result<Self, SnapshotError> {
        let expected = manifest.count_object_tables() + CLIENT_PARTITION_COUNT;
        if partitions.len() != expected {
            return Err(SnapshotError::PartitionCount { expected, actual: partitions.len() });
        }
        manifest.partitions = partitions.iter().map(|partition| partition.info).collect();
        let (partitions, mut table_indexes): (_, Vec<_>) =
            partitions.into_iter().map(|partition| (partition.bytes, partition.index)).unzip();
        table_indexes.truncate(manifest.count_object_tables());
        Ok(Self { root: manifest.compute_root(), manifest, partitions, table_indexes })
    }

    /// Returns the snapshot of the next checkpoint, which shares every unchanged partition.
    /// `writes` are the versions since this one, oldest first. `client_tables` has the index among
    /// the client tables and the encoding of each one that changed.
    pub fn create_successor(
        &self,
        position: Position,
        history_digest: Digest,
        control: ControlState,
        writes: impl IntoIterator<Item = ObjectEntry>,
        client_tables: impl IntoIterator<Item = (usize, Bytes)>,
    ) -> Self {
        let mut successor = self.clone();
        successor.manifest = Manifest { position, history_digest, control, ..successor.manifest };
        successor.apply_writes(writes);
        for (index, table) in client_tables {
            successor.set_partition(self.manifest.count_object_tables() + index, table);
        }
        successor.root = successor.manifest.compute_root();
        successor
    }

    /// Returns the rows that change from this snapshot to the next: `writes` with their sizes, and
    /// the rows of objects that were only read and whose size was unknown. `sizes` is what the
    /// outcomes between the two snapshots state, oldest first.
    pub fn add_size_classes(
        &self,
        mut writes: Vec<ObjectEntry>,
        sizes: Vec<(ObjectId, SizeClass)>,
    ) -> Vec<ObjectEntry> {
        let mut sizes: foldhash::HashMap<_, _> = sizes.into_iter().collect();
        // Only an object's last write becomes a row. A failed one states no size, and changes none.
        for write in writes.iter_mut().rev().filter(|write| write.object.has_size_class()) {
            let stated = sizes.remove(&write.object);
            write.size_class = stated.unwrap_or_else(|| self.get_size_class(write.object));
        }
        // A read states the class of the last write, so it adds nothing to a row that has one.
        let may_lack_size = |&(object, _): &(ObjectId, SizeClass)| {
            let indexes = get_bucket_partitions(get_bucket(object, self.bucket_count()));
            indexes.iter().any(|&index| self.table_indexes[index].has_unknown_size)
        };
        let (objects, size_classes): (Vec<_>, Vec<_>) =
            sizes.into_iter().filter(may_lack_size).unzip();
        let groups = objects.chunks(PREFETCH_LENGTH).inspect(|group| self.prefetch_objects(group));
        writes.extend(groups.flatten().zip(size_classes).filter_map(|(&object, size_class)| {
            let entry = self.find_object(object).filter(|entry| entry.size_class != size_class)?;
            Some(ObjectEntry { size_class, ..entry })
        }));
        writes
    }

    /// Adds `writes` to the delta tables, and merges those that are largest relative to their base
    /// tables, until the merged base tables have as many bytes as all changed delta tables.
    ///
    /// More merging shrinks the delta tables, so the sum of the two costs is least where they are
    /// equal. The limit also spreads the merges evenly over the checkpoints.
    fn apply_writes(&mut self, writes: impl IntoIterator<Item = ObjectEntry>) {
        let changes = (0..).map(BucketId).zip(group_by_bucket(writes, self.bucket_count()));
        let update_delta = |(bucket, changes): (BucketId, Bytes)| {
            (bucket, merge_object_tables(self.get_tables(bucket)[1], &changes))
        };
        let mut deltas: Vec<_> =
            changes.filter(|(_, changes)| !changes.is_empty()).map(update_delta).collect();
        deltas.sort_by_cached_key(|(bucket, delta)| {
            let base_bytes = self.get_tables(*bucket)[0].len() as u64;
            (Reverse(((delta.len() as u64) << 16) / base_bytes.max(1)), *bucket)
        });
        let mut budget_bytes: usize = deltas.iter().map(|(_, delta)| delta.len()).sum();
        for (bucket, mut delta) in deltas {
            let [base_index, delta_index] = get_bucket_partitions(bucket);
            if budget_bytes > 0 {
                let base = &self.partitions[base_index];
                budget_bytes = budget_bytes.saturating_sub(base.len());
                let merged = merge_object_tables(base, &std::mem::take(&mut delta));
                self.set_partition(base_index, merged);
            }
            self.set_partition(delta_index, delta);
        }
    }

    fn set_partition(&mut self, index: usize, bytes: Bytes) {
        if let Some(table_index) = self.table_indexes.get_mut(index) {
            *table_index = TableIndex::new(&bytes);
        }
        self.manifest.partitions[index] = PartitionInfo::compute(&bytes);
        self.partitions[index] = bytes;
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

    /// Returns the base table and the delta table of `bucket`.
    fn get_tables(&self, bucket: BucketId) -> [&[u8]; 2] {
        get_bucket_partitions(bucket).map(|index| &self.partitions[index][..])
    }

    /// Iterates over the objects of `bucket`, in the order of their identifiers.
    pub fn iter_bucket(&self, bucket: BucketId) -> impl Iterator<Item = ObjectEntry> + '_ {
        let [base, delta] = self.get_tables(bucket);
        iter_merged_tables(base, delta)
    }

    /// Iterates over the objects of `bucket` whose version is greater than `after`. It reads only
    /// the tables that have one.
    pub fn iter_changes(
        &self,
        bucket: BucketId,
        after: Sequence,
    ) -> impl Iterator<Item = ObjectEntry> + '_ {
        let [base, delta] = get_bucket_partitions(bucket).map(|index| {
            let has_changes = self.table_indexes[index].max_version > after;
            if has_changes { &self.partitions[index][..] } else { &[] }
        });
        iter_merged_tables(base, delta).filter(move |entry| entry.version > after)
    }

    /// Returns whether [`Self::iter_changes`] has an entry, without reading a table.
    pub fn has_changes(&self, bucket: BucketId, after: Sequence) -> bool {
        get_bucket_partitions(bucket)
            .iter()
            .any(|&index| self.table_indexes[index].max_version > after)
    }

    /// Iterates over all objects, bucket by bucket.
    pub fn iter_objects(&self) -> impl Iterator<Item = ObjectEntry> + '_ {
        (0..self.bucket_count()).flat_map(|bucket| self.iter_bucket(BucketId(bucket)))
    }

    pub fn find_object(&self, object: ObjectId) -> Option<ObjectEntry> {
        let find_entry =
            |index: usize| self.table_indexes[index].find_entry(&self.partitions[index], object);
        let [base, delta] = get_bucket_partitions(get_bucket(object, self.bucket_count()));
        find_entry(delta).or_else(|| find_entry(base))
    }

    pub fn get_size_class(&self, object: ObjectId) -> SizeClass {
        self.find_object(object).map_or(SizeClass::UNKNOWN, |entry| entry.size_class)
    }

    /// Prefetches what [`Self::find_object`] reads for each of `objects`, one level at a time.
    pub fn prefetch_objects(&self, objects: &[ObjectId]) {
        let lookups = objects.iter().flat_map(|&object| {
            let indexes = get_bucket_partitions(get_bucket(object, self.bucket_count()));
            indexes.map(|index| (object, &self.table_indexes[index], &self.partitions[index]))
        });
        lookups.clone().for_each(|(_, table_index, table)| {
            prefetch(table_index);
            prefetch(table);
        });
        lookups.clone().for_each(|(object, table_index, _)| table_index.prefetch_slot(object));
        lookups.for_each(|(object, table_index, table)| {
            table_index.iter_candidates(table, object).next().inspect(|&row| prefetch(row));
        });
    }

    /// Returns the record of `client`, if it is registered. It decodes the client's whole partition.
    pub fn decode_client(&self, client: ClientId) -> Option<Arc<ClientRecord>> {
        let index = self.manifest.count_object_tables() + get_client_partition(client);
        decode::<ClientTable>(self.partitions.get(index)?).ok()?.remove(&client)
    }

    /// Decodes the client partitions, in order.
    pub fn decode_client_tables(&self) -> Result<Vec<ClientTable>, DecodeError> {
        let tables = &self.partitions[self.manifest.count_object_tables()..];
        tables.iter().map(|bytes| decode(bytes)).collect()
    }
}

/// Returns one object table per bucket.
fn group_by_bucket(
    entries: impl IntoIterator<Item = ObjectEntry>,
    bucket_count: u16,
) -> impl Iterator<Item = Bytes> {
    let mut buckets = vec![Vec::new(); bucket_count.into()];
    for entry in entries {
        buckets[get_bucket(entry.object, bucket_count).index()].push(entry);
    }
    buckets.into_iter().map(create_object_table)
}

//! Immutable tables of object versions: their encoding, merging and lookup.

use std::hash::BuildHasher;
use std::io;
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use foldhash::quality::RandomState;
use itertools::Itertools;

use crate::{
    Digest, Object, ObjectId, ObjectVersion, Sequence, SizeClass, append_encoded, prefetch,
};

/// A row's size class is the highest byte of its version's word, which releases 0.1 and 0.2 left 0.
const VERSION_BITS: u32 = 56;

/// One row of an object table. A table is its rows' encodings, sorted by object, with no header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ObjectEntry {
    pub object: ObjectId,
    pub version: Sequence,
    pub digest: Digest,
    /// Known for table nodes, and for ordinary objects unless only an earlier release has accessed them.
    pub size_class: SizeClass,
}

type Row = [u8; ObjectEntry::BYTE_COUNT];

impl ObjectEntry {
    pub const BYTE_COUNT: usize = 48;

    /// Returns the row of a version that has `contents`.
    pub fn new(object: ObjectId, version: Sequence, contents: &Object) -> Self {
        let size_class =
            object.has_size_class().then(|| SizeClass::from_byte_count(contents.len()));
        let size_class = size_class.unwrap_or(SizeClass::UNKNOWN);
        Self { object, version, digest: contents.digest(), size_class }
    }

    /// Returns a row whose size is unknown.
    pub fn from_digest(object: ObjectId, version: Sequence, digest: Digest) -> Self {
        Self { object, version, digest, size_class: SizeClass::UNKNOWN }
    }

    pub fn key(&self) -> ObjectVersion {
        ObjectVersion { object: self.object, version: self.version }
    }

    #[inline]
    fn from_row(row: &Row) -> Self {
        let (words, _) = row.as_chunks();
        let version_word = u64::from_le_bytes(words[1]);
        Self {
            object: ObjectId(u64::from_le_bytes(words[0])),
            version: Sequence(version_word % (1 << VERSION_BITS)),
            size_class: SizeClass((version_word >> VERSION_BITS) as u8),
            digest: Digest(*row.last_chunk().expect("a row ends with a digest")),
        }
    }
}

impl BorshSerialize for ObjectEntry {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let version = self.version.0;
        assert!(version >> VERSION_BITS == 0, "version {version} exceeds {VERSION_BITS} bits");
        let version_word = version | u64::from(self.size_class.0) << VERSION_BITS;
        (self.object, version_word, self.digest).serialize(writer)
    }
}

impl BorshDeserialize for ObjectEntry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self::from_row(&Row::deserialize_reader(reader)?))
    }
}

/// Iterates over the rows of an object table.
pub fn iter_object_table(table: &[u8]) -> impl Iterator<Item = ObjectEntry> + '_ {
    table.as_chunks().0.iter().map(ObjectEntry::from_row)
}

/// Returns the table of `entries`, with the last entry of each object.
pub fn create_object_table(mut entries: Vec<ObjectEntry>) -> Bytes {
    // The sort is stable, so each object's last entry comes first and is the one retained.
    entries.reverse();
    entries.sort_by_key(|entry| entry.object);
    entries.dedup_by_key(|entry| entry.object);
    let mut table = Vec::with_capacity(entries.len() * ObjectEntry::BYTE_COUNT);
    entries.iter().for_each(|entry| append_encoded(&mut table, entry));
    table.into()
}

/// Returns `older` with the rows of `newer` inserted or replaced.
pub fn merge_object_tables(older: &[u8], newer: &[u8]) -> Bytes {
    let mut table = Vec::with_capacity(older.len() + newer.len());
    merge_rows(older, newer).for_each(|row| table.extend_from_slice(row));
    table.into()
}

/// Iterates over the table that [`merge_object_tables`] would return.
pub(crate) fn iter_merged_tables<'a>(
    older: &'a [u8],
    newer: &'a [u8],
) -> impl Iterator<Item = ObjectEntry> + 'a {
    merge_rows(older, newer).map(ObjectEntry::from_row)
}

fn merge_rows<'a>(older: &'a [u8], newer: &'a [u8]) -> impl Iterator<Item = &'a Row> {
    let compare = |left: &&Row, right: &&Row| get_object(left).cmp(&get_object(right));
    let pairs = older.as_chunks().0.iter().merge_join_by(newer.as_chunks().0, compare);
    pairs.map(|pair| pair.reduce(|_, newer| newer))
}

#[inline]
fn get_object(row: &Row) -> ObjectId {
    ObjectEntry::from_row(row).object
}

/// A hash index of one table, with linear probing. No digest covers it.
///
/// A slot is 0 if it is free. Otherwise its low bits are a row's index plus 1, and the other bits
/// are those of the object's hash. A lookup thus has one cache miss for the slot and one for the
/// row, where a general hash table has a third for its control bytes.
#[derive(Clone, Debug)]
pub(crate) struct TableIndex {
    /// A power of two of them, with at least a third free.
    slots: Arc<[u32]>,
    pub max_version: Sequence,
    /// An ordinary object's row has no size class.
    pub has_unknown_size: bool,
}

impl TableIndex {
    pub fn new(table: &[u8]) -> Self {
        let row_count = table.len() / ObjectEntry::BYTE_COUNT;
        let slot_count = (row_count + row_count / 2 + 1).next_power_of_two();
        let mask = u32::try_from(slot_count - 1).expect("a table has fewer than 2^31 rows");
        let (mut slots, mut max_version) = (vec![0; slot_count], Sequence(0));
        let mut has_unknown_size = false;
        for (row_number, entry) in (1..).zip(iter_object_table(table)) {
            let hash = hash_object(entry.object);
            let free = iter_probes(hash, mask).find(|&index| slots[index] == 0);
            slots[free.expect("a slot is free")] = (hash & !mask) | row_number;
            max_version = max_version.max(entry.version);
            has_unknown_size |=
                entry.size_class == SizeClass::UNKNOWN && entry.object.is_ordinary();
        }
        Self { slots: slots.into(), max_version, has_unknown_size }
    }

    /// Looks up `object` in `table`, from which this index was built.
    #[inline]
    pub fn find_entry(&self, table: &[u8], object: ObjectId) -> Option<ObjectEntry> {
        let rows = self.iter_candidates(table, object);
        rows.map(ObjectEntry::from_row).find(|entry| entry.object == object)
    }

    /// Prefetches the first slot that a lookup of `object` reads.
    #[inline]
    pub fn prefetch_slot(&self, object: ObjectId) {
        prefetch(&self.slots[hash_object(object) as usize & (self.slots.len() - 1)]);
    }

    /// Iterates over the rows whose slots match the hash of `object`, without reading them.
    #[inline]
    pub fn iter_candidates<'a>(
        &self,
        table: &'a [u8],
        object: ObjectId,
    ) -> impl Iterator<Item = &'a Row> {
        let (hash, mask) = (hash_object(object), (self.slots.len() - 1) as u32);
        iter_probes(hash, mask)
            .map(|index| self.slots[index])
            .take_while(|&slot| slot != 0)
            .filter(move |slot| slot & !mask == hash & !mask)
            .map(move |slot| &table.as_chunks().0[(slot & mask) as usize - 1])
    }
}

/// The seed is random, because clients choose the identifiers of their objects.
#[inline]
fn hash_object(object: ObjectId) -> u32 {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);
    HASHER.hash_one(object) as u32
}

/// Iterates over the indexes of all `mask + 1` slots, in the order of probing.
fn iter_probes(hash: u32, mask: u32) -> impl Iterator<Item = usize> {
    (0..=mask).map(move |distance| (hash.wrapping_add(distance) & mask) as usize)
}

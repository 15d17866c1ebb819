//! The ranges of object identifiers.
//!
//! | Top bits | Kind | Other bits |
//! |---|---|---|
//! | `0` | ordinary | chosen by the service |
//! | `10000` | shared | its index |
//! | `10001` | dataset | 27 bits of its name's hash, then the number of a version or 0 |
//! | `1001` | table of the idempotency keys of shared writes | the client and the shard |
//! | `10100` | table of the other idempotency keys of [`crate::Revision::R1`] | the client and the shard |
//! | `10101` | owner index | the client and the shard |
//! | `1011` | node of a growing table | 35 bits of its parent's hash, then `1` and its path |
//! | `1011` | node of a client's key index | 35 bits of a hash of the client and the shard, then `10` and its path |
//! | `11` | companion | 58 bits of its parent's hash, then its index |

use crate::limits::{
    KEY_INDEX_NODE_BYTES, KEY_QUOTA_PER_INDEX_NODE, MAX_COMPANION_COUNT, MAX_KEY_INDEX_CHILD_BYTES,
    MAX_OBJECT_BYTES, TABLE_NODE_BYTES,
};
use crate::{ClientId, Digest, ObjectId};

const SHARED_PREFIX: u64 = 0b1000 << 60;
const DATASET_PREFIX: u64 = 0b10001 << 59;
const SHARED_KEY_TABLE_PREFIX: u64 = 0b1001 << 60;
const KEY_TABLE_PREFIX: u64 = 0b1010 << 60;
const OWNER_INDEX_PREFIX: u64 = 0b10101 << 59;
const TABLE_NODE_PREFIX: u64 = 0b1011 << 60;
/// A node has up to 2 to the power of this many children.
const LEVEL_BITS: u32 = 4;
const MAX_NODE_DEPTH: u32 = 6;
/// The leading 1 of the node indexes at [`MAX_NODE_DEPTH`]. The root has the index 1.
const DEEPEST_NODE_BIT: u64 = 1 << (LEVEL_BITS * MAX_NODE_DEPTH);
const NODE_INDEX_MASK: u64 = 2 * DEEPEST_NODE_BIT - 1;
/// The node index of the root of a [`ObjectId::key_index`]. No node of another table descends from it.
const KEY_INDEX_ROOT: u64 = 2;
/// The number of a client's [`ObjectId::key_index`] tables, which one byte of the key selects.
const KEY_INDEX_TABLE_COUNT: u64 = 256;
/// A key index has one level less than another table.
const DEEPEST_KEY_INDEX_BIT: u64 = KEY_INDEX_ROOT << (LEVEL_BITS * (MAX_NODE_DEPTH - 1));
/// The bits of an object's hash that select a [`ObjectId::client_table`].
const CLIENT_TABLE_MASK: u64 = 0xFFF << 52;
const COMPANION_PREFIX: u64 = 0b11 << 62;
const COMPANION_INDEX_MASK: u64 = MAX_COMPANION_COUNT as u64 - 1;
/// The bits of a parent's hash that its companions' identifiers lack.
const OMITTED_HASH_MASK: u64 = COMPANION_INDEX_MASK << 2 | 0b11;
/// Fibonacci hashing spreads consecutive identifiers evenly.
const HASH_MULTIPLIER: u64 = 0x9E37_79B9_7F4A_7C15;
const INVERSE_HASH_MULTIPLIER: u64 = 0xF1DE_83E1_9937_733D;
const _: () = assert!(HASH_MULTIPLIER.wrapping_mul(INVERSE_HASH_MULTIPLIER) == 1);

impl ObjectId {
    /// Returns the identifier of shared object number `index`.
    pub const fn shared(index: u32) -> Self {
        Self(SHARED_PREFIX | index as u64)
    }

    /// Returns what a plan names to read the dataset `name`. The order replaces it by the active version.
    pub const fn dataset(name: &str) -> Self {
        let (mut hash, mut bytes) = (0, name.as_bytes());
        while let [byte, remainder @ ..] = bytes {
            hash = (hash ^ hash >> 32 ^ *byte as u64).wrapping_mul(HASH_MULTIPLIER);
            bytes = remainder;
        }
        Self(DATASET_PREFIX | hash >> 5).with_dataset_number(None)
    }

    /// Returns whether this is a [`Self::dataset`], or a version of one.
    pub const fn is_dataset(self) -> bool {
        self.0 >> 59 == DATASET_PREFIX >> 59
    }

    /// Returns the [`crate::DatasetVersion::number`], if this is a version of a dataset.
    pub fn get_dataset_number(self) -> Option<u32> {
        Some(self.0 as u32).filter(|&number| self.is_dataset() && number > 0)
    }

    /// Returns the version `number` of this dataset, or with `None` what a plan names.
    pub const fn with_dataset_number(self, number: Option<u32>) -> Self {
        let number = if let Some(number) = number { number } else { 0 };
        Self(self.0 >> 32 << 32 | number as u64)
    }

    /// Returns the identifier of companion number `index` of the ordinary object `parent`.
    ///
    /// A companion is in its parent's bucket, so it has the same maintainers. It starts empty and
    /// needs no creation, and a plan that names it must name its parent too. One in 2^58 pairs of
    /// parents has the same companions. No request can create the second of such a pair, but an
    /// initial state may have both, so a record in a companion should identify its parent.
    ///
    /// # Panics
    ///
    /// If `index` is not less than [`MAX_COMPANION_COUNT`].
    pub const fn companion(parent: Self, index: u8) -> Self {
        assert!(index < MAX_COMPANION_COUNT, "a companion's index exceeds MAX_COMPANION_COUNT");
        let hash_bits = (parent.compute_placement_hash() >> 2) & !COMPANION_INDEX_MASK;
        Self(COMPANION_PREFIX | hash_bits | index as u64)
    }

    /// Iterates over the other ordinary identifiers that have the companions of this ordinary one.
    pub fn iter_conflicting_ids(self) -> impl Iterator<Item = Self> {
        let first_hash = self.compute_placement_hash() & !OMITTED_HASH_MASK;
        let hashes = first_hash..=first_hash | OMITTED_HASH_MASK;
        let ids = hashes.map(|hash| Self(hash.wrapping_mul(INVERSE_HASH_MULTIPLIER)));
        ids.filter(move |&other| other != self && other.is_ordinary())
    }

    /// Returns what a plan names to access `key` in the growing table of the ordinary object `parent`.
    ///
    /// The table is a trie of objects in its parent's bucket, and this is the deepest possible node
    /// on the path of `key`. The order replaces it by the nodes that exist. One in 2^35 pairs of
    /// parents shares a table, and a client can choose such a parent, so `key` must be a digest that
    /// covers `parent`. Only its first 12 bytes count. A companion or a table node of `parent` may
    /// stand for it.
    pub const fn table(parent: Self, key: Digest) -> Self {
        Self::from_table_hash(parent.compute_placement_hash(), key)
    }

    /// Like [`Self::table`], for the idempotency keys that `client` used under [`crate::Revision::R2`]
    /// on an `object` that was absent or not ordinary.
    pub const fn client_table(client: ClientId, object: Self, key: Digest) -> Self {
        let client_bits = (client.0 as u64).reverse_bits() >> CLIENT_TABLE_MASK.count_ones();
        Self::from_table_hash(
            object.compute_placement_hash() & CLIENT_TABLE_MASK | client_bits,
            key,
        )
    }

    /// Like [`Self::table`], for one of the 256 growing tables that list the idempotency keys of
    /// `client`. Two clients rarely share one, so `key` must be a digest that covers `client`.
    pub const fn key_index(client: ClientId, key: Digest) -> Self {
        let hash = ((client.0 as u64) << 8 | key.0[11] as u64).wrapping_mul(HASH_MULTIPLIER);
        let node = Self::from_table_hash(hash, key);
        node.with_node_index(DEEPEST_KEY_INDEX_BIT | (node.0 % DEEPEST_NODE_BIT) >> LEVEL_BITS)
    }

    const fn from_table_hash(hash: u64, Digest(key): Digest) -> Self {
        // A node sorts its entries by the first bytes of their keys, so the path uses others.
        let path = u32::from_be_bytes([0, key[8], key[9], key[10]]) as u64;
        Self(TABLE_NODE_PREFIX | hash >> 4).with_node_index(DEEPEST_NODE_BIT | path)
    }

    const fn with_node_index(self, index: u64) -> Self {
        Self(self.0 & !NODE_INDEX_MASK | index)
    }

    /// Returns the root of this node's table.
    pub const fn get_root_node(self) -> Self {
        let index = self.0 & NODE_INDEX_MASK;
        self.with_node_index(index >> ((index | 1).ilog2() / LEVEL_BITS * LEVEL_BITS))
    }

    /// Returns the node above this one, or `None` for a root.
    pub fn get_parent_node(self) -> Option<Self> {
        self.iter_table_path().nth_back(1)
    }

    /// Iterates over the nodes from the root through this one. A node exists only if its ancestors do.
    pub fn iter_table_path(self) -> impl DoubleEndedIterator<Item = Self> {
        let get_index = move |height| (self.0 & NODE_INDEX_MASK) >> (height * LEVEL_BITS);
        let indexes = (0..=MAX_NODE_DEPTH).rev().map(get_index).filter(|&index: &u64| index != 0);
        indexes.map(move |index| self.with_node_index(index))
    }

    /// Returns one of the tables in which [`crate::Revision::R1`] retains a client's idempotency keys.
    pub const fn key_table(client: ClientId, shard: u8) -> Self {
        Self(KEY_TABLE_PREFIX | (client.0 as u64) << 8 | shard as u64)
    }

    /// Returns one of the tables in which revisions before [`crate::Revision::R3`] retain the
    /// idempotency keys of a client's writes of shared objects.
    pub const fn shared_key_table(client: ClientId, shard: u8) -> Self {
        Self(SHARED_KEY_TABLE_PREFIX | (client.0 as u64) << 8 | shard as u64)
    }

    /// Returns one of the objects in which a service lists the objects of `owner`.
    ///
    /// It starts empty and needs no creation. Its contents must be derivable from the ordinary objects:
    /// a restore that omits one of those, or an owner index, omits all owner indexes.
    pub const fn owner_index(owner: ClientId, shard: u8) -> Self {
        Self(OWNER_INDEX_PREFIX | (owner.0 as u64) << 8 | shard as u64)
    }

    /// Returns whether [`Self::owner_index`] made the identifier.
    pub const fn is_owner_index(self) -> bool {
        self.0 >> 40 == OWNER_INDEX_PREFIX >> 40
    }

    /// The inverse of [`Self::owner_index`].
    pub fn split_owner_index(self) -> Option<(ClientId, u8)> {
        self.is_owner_index().then_some((ClientId((self.0 >> 8) as u32), self.0 as u8))
    }

    /// Returns whether every replica maintains the object.
    pub const fn is_shared(self) -> bool {
        self.0 >> 61 == SHARED_PREFIX >> 61
    }

    /// Returns whether the service chose the identifier freely.
    pub const fn is_ordinary(self) -> bool {
        self.0 >> 63 == 0
    }

    /// Returns whether [`Self::companion`] made the identifier.
    pub const fn is_companion(self) -> bool {
        self.0 >= COMPANION_PREFIX
    }

    /// Returns whether [`Self::companion`] made the identifier from `parent`.
    pub const fn is_companion_of(self, parent: Self) -> bool {
        parent.is_ordinary() && self.0 & !COMPANION_INDEX_MASK == Self::companion(parent, 0).0
    }

    /// Returns whether the object is a node of a growing table.
    pub const fn is_table_node(self) -> bool {
        self.0 >> 60 == TABLE_NODE_PREFIX >> 60
    }

    /// Returns whether the object is a node that can have no children, as [`Self::table`] returns.
    pub const fn is_deepest_node(self) -> bool {
        self.is_table_node() && self.0 & NODE_INDEX_MASK >= DEEPEST_KEY_INDEX_BIT
    }

    /// Returns whether the object is a node of a [`Self::key_index`].
    pub const fn is_key_index_node(self) -> bool {
        self.is_table_node() && self.get_root_node().0 & NODE_INDEX_MASK == KEY_INDEX_ROOT
    }

    /// Returns whether the object is a node of a [`Self::table`].
    pub const fn is_object_table_node(self) -> bool {
        self.is_table_node() && !self.is_key_index_node()
    }

    /// Returns the size from which this table node is full, so that new entries go to its children.
    pub const fn get_full_node_bytes(self) -> usize {
        if self.is_key_index_node() { KEY_INDEX_NODE_BYTES } else { TABLE_NODE_BYTES }
    }

    /// Returns the size beyond which a table in this object does not grow.
    pub fn get_max_table_bytes(self) -> usize {
        match self.is_key_index_node() && self != self.get_root_node() {
            true => MAX_KEY_INDEX_CHILD_BYTES,
            false => MAX_OBJECT_BYTES,
        }
    }

    /// Returns whether a client with `key_quota` may add a child to this table node once it is full.
    /// The depth limit bounds the bytes of its key index, whichever keys it chooses.
    pub fn allows_child(self, key_quota: u64) -> bool {
        let depth = self.iter_table_path().skip(1).count() as u32;
        let level_node_count = KEY_INDEX_TABLE_COUNT << (LEVEL_BITS * depth);
        !self.is_key_index_node() || level_node_count * KEY_QUOTA_PER_INDEX_NODE < key_quota
    }

    /// Returns whether the object is a node of the growing table of `parent`.
    pub const fn is_table_node_of(self, parent: Self) -> bool {
        parent.is_ordinary()
            && self.get_root_node().0 == Self::table(parent, Digest::ZERO).get_root_node().0
    }

    /// Returns whether [`Self::key_table`] made the identifier.
    pub const fn is_legacy_key_table(self) -> bool {
        self.0 >> 59 == KEY_TABLE_PREFIX >> 59
    }

    /// Returns whether the object may hold idempotency keys, which a node of a growing table may.
    pub const fn is_key_table(self) -> bool {
        self.0 >= SHARED_KEY_TABLE_PREFIX && self.0 < COMPANION_PREFIX && !self.is_owner_index()
    }

    /// Returns whether the object counts as empty, and not as absent, before its first write.
    pub const fn exists_implicitly(self) -> bool {
        self.is_key_table() || self.is_companion() || self.is_dataset() || self.is_owner_index()
    }

    /// Returns whether checkpoints record the object's [`crate::SizeClass`].
    pub const fn has_size_class(self) -> bool {
        self.is_ordinary() || self.is_table_node()
    }

    /// Returns a hash whose top 32 bits determine the bucket.
    pub(crate) const fn compute_placement_hash(self) -> u64 {
        if self.is_companion() {
            self.0 << 2
        } else if self.is_table_node() {
            self.0 << 4
        } else {
            self.0.wrapping_mul(HASH_MULTIPLIER)
        }
    }
}

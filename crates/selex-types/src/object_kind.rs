//! The ranges of object identifiers.
//!
//! | Top bits | Kind | Other bits |
//! |---|---|---|
//! | `0` | ordinary | chosen by the service |
//! | `1000` | shared | its index |
//! | `1001` | table of the idempotency keys of shared writes | the client and the shard |
//! | `1010` | table of all other idempotency keys | the client and the shard |
//! | `11` | companion | 58 bits of its parent's hash, then its index |

use crate::limits::MAX_COMPANION_COUNT;
use crate::{ClientId, ObjectId};

const SHARED_PREFIX: u64 = 0b1000 << 60;
const SHARED_KEY_TABLE_PREFIX: u64 = 0b1001 << 60;
const KEY_TABLE_PREFIX: u64 = 0b1010 << 60;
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

    /// Returns the identifier of one of the tables of a client's idempotency keys.
    pub const fn key_table(client: ClientId, shard: u8) -> Self {
        Self(KEY_TABLE_PREFIX | (client.0 as u64) << 8 | shard as u64)
    }

    /// Like [`Self::key_table`], for the keys of requests that write shared objects.
    pub const fn shared_key_table(client: ClientId, shard: u8) -> Self {
        Self(SHARED_KEY_TABLE_PREFIX | (client.0 as u64) << 8 | shard as u64)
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

    /// Returns whether the object holds idempotency keys, and so belongs to the engine.
    pub const fn is_key_table(self) -> bool {
        self.0 >= SHARED_KEY_TABLE_PREFIX && self.0 < COMPANION_PREFIX
    }

    /// Returns whether the object counts as empty, and not as absent, before its first write.
    pub const fn exists_implicitly(self) -> bool {
        self.is_key_table() || self.is_companion()
    }

    /// Returns a hash whose top 32 bits determine the bucket.
    pub(crate) const fn compute_placement_hash(self) -> u64 {
        if self.is_companion() { self.0 << 2 } else { self.0.wrapping_mul(HASH_MULTIPLIER) }
    }
}

//! A hash index of the pool's requests. An entry has 8 bytes, which keeps the index in the CPU cache.

use std::hash::{BuildHasher, Hash};
use std::marker::PhantomData;

use foldhash::fast::RandomState;
use hashbrown::HashTable;

/// It stores no key, but enough of each hash to grow, and to skip nearly all other keys.
pub(super) struct HashIndex<K> {
    /// Each request's hash and index.
    entries: HashTable<(u32, u32)>,
    hasher: RandomState,
    key_type: PhantomData<K>,
}

impl<K> Default for HashIndex<K> {
    fn default() -> Self {
        Self { entries: HashTable::new(), hasher: RandomState::default(), key_type: PhantomData }
    }
}

/// Returns whether a hash table should shrink. Each request looks up its digest and its client in the pool's
/// tables, which after an overload would otherwise never again fit into the CPU cache.
pub(super) fn is_sparse(entry_count: usize, capacity: usize) -> bool {
    capacity > 16 * entry_count.max(4)
}

/// The table reads both ends of a hash.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl<K: Hash> HashIndex<K> {
    pub fn insert(&mut self, key: &K, index: usize) {
        let hash = self.hasher.hash_one(key) as u32;
        self.entries
            .insert_unique(widen_hash(hash), (hash, index as u32), |entry| widen_hash(entry.0));
    }

    pub fn shrink_if_sparse(&mut self) {
        if is_sparse(self.entries.len(), self.entries.capacity()) {
            self.entries.shrink_to(self.entries.capacity() / 2, |entry| widen_hash(entry.0));
        }
    }

    /// Returns an index that probably has `key`, and for which `has_key` holds.
    pub fn find_index(&self, key: &K, has_key: impl Fn(usize) -> bool) -> Option<usize> {
        let hash = (!self.entries.is_empty()).then(|| self.hasher.hash_one(key) as u32)?;
        let is_match = |entry: &(u32, u32)| entry.0 == hash && has_key(entry.1 as usize);
        self.entries.find(widen_hash(hash), is_match).map(|entry| entry.1 as usize)
    }

    /// Removes the result of [`Self::find_index`].
    pub fn remove(&mut self, key: &K, has_key: impl Fn(usize) -> bool) -> Option<usize> {
        let hash = self.hasher.hash_one(key) as u32;
        let is_match = |entry: &(u32, u32)| entry.0 == hash && has_key(entry.1 as usize);
        let ((_, index), _) = self.entries.find_entry(widen_hash(hash), is_match).ok()?.remove();
        Some(index as usize)
    }
}

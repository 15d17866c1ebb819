//! A small map in one allocation.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::prefetch;

/// A map for keys that are mostly inserted at the high end and removed at the low end, which takes
/// constant time. Any other change moves up to half of the entries. The encoding is a `BTreeMap`'s.
#[derive(Clone, Debug, BorshSerialize)]
pub struct SortedMap<K, V>(VecDeque<(K, V)>);

impl<K, V> Default for SortedMap<K, V> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<K: Copy + Ord, V> SortedMap<K, V> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (K, &V)> {
        self.0.iter().map(|(key, value)| (*key, value))
    }

    pub fn get(&self, key: K) -> Option<&V> {
        Some(&self.0[self.search_key(key).ok()?].1)
    }

    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        let index = self.search_key(key).ok()?;
        Some(&mut self.0[index].1)
    }

    pub fn get_or_insert_with(&mut self, key: K, create_value: impl FnOnce() -> V) -> &mut V {
        let index = self.search_key(key).unwrap_or_else(|index| {
            // Most maps never have a second entry.
            self.0.reserve_exact(usize::from(self.0.is_empty()));
            self.0.insert(index, (key, create_value()));
            index
        });
        &mut self.0[index].1
    }

    pub fn remove(&mut self, key: K) -> Option<V> {
        self.remove_at(self.search_key(key).ok()?)
    }

    /// Removes the entry with the lowest key, if that is less than `limit`.
    pub fn pop_below(&mut self, limit: K) -> Option<V> {
        self.0.front().filter(|(key, _)| *key < limit)?;
        self.remove_at(0)
    }

    /// Prefetches the entries with the lowest and the highest key.
    pub fn prefetch_ends(&self) {
        self.0.front().into_iter().chain(self.0.back()).for_each(prefetch);
    }

    fn remove_at(&mut self, index: usize) -> Option<V> {
        const MIN_SHRUNK_CAPACITY: usize = 8;
        let (_, value) = self.0.remove(index)?;
        // Quotas count entries, so the capacity must stay in proportion to them.
        let capacity = MIN_SHRUNK_CAPACITY.max(2 * self.0.len());
        if self.0.capacity() > 2 * capacity {
            self.0.shrink_to(capacity);
        }
        Some(value)
    }

    fn search_key(&self, key: K) -> Result<usize, usize> {
        match self.0.back().map(|(last, _)| last.cmp(&key)) {
            None | Some(Ordering::Less) => Err(self.0.len()),
            Some(Ordering::Equal) => Ok(self.0.len() - 1),
            Some(Ordering::Greater) => self.search_from_back(key),
        }
    }

    /// Takes time in the logarithm of the key's distance from the last one. A request that arrives out of
    /// order is near it, and a binary search of a long session would miss the CPU cache at each step.
    fn search_from_back(&self, key: K) -> Result<usize, usize> {
        let (mut start, mut end) = (self.0.len() - 1, self.0.len());
        while start > 0 && self.0[start].0 > key {
            (start, end) = (start.saturating_sub(self.0.len() - start), start);
        }
        while start < end {
            let middle = start.midpoint(end);
            match self.0[middle].0.cmp(&key) {
                Ordering::Less => start = middle + 1,
                Ordering::Equal => return Ok(middle),
                Ordering::Greater => end = middle,
            }
        }
        Err(start)
    }
}

impl<K: BorshDeserialize + Ord, V: BorshDeserialize> BorshDeserialize for SortedMap<K, V> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let entries = Vec::<(K, V)>::deserialize_reader(reader)?;
        if !entries.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "map keys are not ascending"));
        }
        Ok(Self(entries.into()))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::{decode, encode};

    proptest! {
        #[test]
        fn map_encodes_like_a_tree(operations in prop::collection::vec((0..8, 0u8..64), 0..200)) {
            let (mut map, mut expected) = (SortedMap::default(), BTreeMap::new());
            for (value, (kind, key)) in operations.into_iter().enumerate() {
                match kind {
                    0 => assert_eq!(map.remove(key), expected.remove(&key)),
                    1 => {
                        let first = expected.first_entry().filter(|entry| *entry.key() < key);
                        assert_eq!(map.pop_below(key), first.map(|entry| entry.remove()));
                    }
                    _ => assert_eq!(
                        map.get_or_insert_with(key, || value),
                        expected.entry(key).or_insert(value)
                    ),
                }
                assert_eq!(encode(&map), encode(&expected));
            }
        }
    }

    #[test]
    fn keys_that_are_not_ascending_are_rejected() {
        for keys in [[1u8, 1], [2, 1]] {
            assert!(decode::<SortedMap<u8, ()>>(&encode(&keys[..])).is_err());
        }
    }
}

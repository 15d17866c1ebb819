//! The versions of the objects that were written after the stable checkpoint.
//!
//! Nearly every lookup misses the CPU cache. With linear probing it reads one cache line, whose address
//! is known in advance. The standard table reads two, and offers no prefetch.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use selex_types::{ObjectId, Sequence, prefetch};

const MIN_SLOT_COUNT: usize = 64;
/// A search starts at the first slot of a cache line.
const SLOTS_PER_LINE: usize = 4;

#[derive(Clone, Copy, Default)]
struct Slot {
    object: ObjectId,
    /// The version plus 1, or 0 in an empty slot.
    next_version: u64,
}

pub(super) struct VersionTable {
    /// Their count is a power of two, and at least half of them are empty.
    slots: Vec<Slot>,
    object_count: usize,
    hasher: RandomState,
}

impl Default for VersionTable {
    fn default() -> Self {
        Self {
            slots: vec![Slot::default(); MIN_SLOT_COUNT],
            object_count: 0,
            hasher: RandomState::default(),
        }
    }
}

impl VersionTable {
    pub fn get(&self, object: ObjectId) -> Option<Sequence> {
        self.slots[self.find_slot(object)].next_version.checked_sub(1).map(Sequence)
    }

    pub fn prefetch_object(&self, object: ObjectId) {
        prefetch(&self.slots[self.get_first_index(object)].object);
    }

    /// Iterates in a random order.
    pub fn iter(&self) -> impl Iterator<Item = (ObjectId, Sequence)> {
        self.slots
            .iter()
            .filter_map(|slot| Some((slot.object, Sequence(slot.next_version.checked_sub(1)?))))
    }

    pub fn extend(&mut self, versions: impl IntoIterator<Item = (ObjectId, Sequence)>) {
        for (object, version) in versions {
            self.store_slot(Slot { object, next_version: version.0 + 1 });
            if 2 * self.object_count > self.slots.len() {
                self.resize(2 * self.slots.len());
            }
        }
    }

    /// Removes the versions through `last`.
    pub fn remove_through(&mut self, last: Sequence) {
        // From an empty slot on, each entry that stays can only move toward its first index.
        let start =
            self.slots.iter().position(|slot| slot.next_version == 0).expect("a slot is empty");
        self.object_count = 0;
        for index in (start..self.slots.len()).chain(0..start) {
            let slot = std::mem::take(&mut self.slots[index]);
            if slot.next_version.saturating_sub(1) > last.0 {
                self.store_slot(slot);
            }
        }
        if self.slots.len() > 32 * self.object_count.max(MIN_SLOT_COUNT) {
            self.resize(self.slots.len() / 2);
        }
    }

    fn resize(&mut self, slot_count: usize) {
        let slots = std::mem::replace(&mut self.slots, vec![Slot::default(); slot_count]);
        self.object_count = 0;
        slots
            .into_iter()
            .filter(|slot| slot.next_version > 0)
            .for_each(|slot| self.store_slot(slot));
    }

    fn store_slot(&mut self, slot: Slot) {
        let index = self.find_slot(slot.object);
        self.object_count += usize::from(self.slots[index].next_version == 0);
        self.slots[index] = slot;
    }

    /// Returns the index of the slot that has `object`, or that would get it.
    fn find_slot(&self, object: ObjectId) -> usize {
        let mut index = self.get_first_index(object);
        while self.slots[index].next_version > 0 && self.slots[index].object != object {
            index = (index + 1) & (self.slots.len() - 1);
        }
        index
    }

    fn get_first_index(&self, object: ObjectId) -> usize {
        self.hasher.hash_one(object) as usize & (self.slots.len() - SLOTS_PER_LINE)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn table_matches_a_tree_while_it_grows_and_shrinks() {
        let (mut table, mut expected) = (VersionTable::default(), BTreeMap::new());
        let mut random = StdRng::seed_from_u64(1);
        for version in 0..60_000u64 {
            let object = ObjectId(random.random_range(0..20_000));
            assert_eq!(table.get(object), expected.insert(object, Sequence(version)));
            table.extend([(object, Sequence(version))]);
            if random.random_ratio(1, if version < 40_000 { 5000 } else { 20 }) {
                let last = Sequence(version.saturating_sub(
                    random.random_range(0..if version < 40_000 { 9000 } else { 60 }),
                ));
                table.remove_through(last);
                expected.retain(|_, version| *version > last);
                assert_eq!(table.iter().collect::<BTreeMap<_, _>>(), expected);
                assert!(
                    expected.iter().all(|(&object, &version)| table.get(object) == Some(version))
                );
            }
        }
        assert!(table.slots.len() <= 4096);
    }
}

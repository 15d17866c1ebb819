//! The outputs of own executions that no checkpoint on the maintainers' disks covers yet.

use std::collections::hash_map::Entry;

use selex_types::{Object, ObjectId, ObjectVersion, Sequence};
use smallvec::SmallVec;

use super::memory::count_added_bytes;
use crate::RandomHashMap;

struct Output {
    version: Sequence,
    object: Object,
    /// Its part of [`OutputTable::get_byte_count`].
    added_bytes: u64,
}

/// A lookup reads one hash table entry, and a release only the entries of the released versions.
#[derive(Default)]
pub struct OutputTable {
    /// Each list is in ascending order, and not empty.
    by_object: RandomHashMap<ObjectId, SmallVec<[Output; 1]>>,
    /// In the order of insertion. Unlike that of `by_object`, it is deterministic.
    keys: Vec<ObjectVersion>,
    byte_count: u64,
}

impl OutputTable {
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Returns the newest version of `key.object` that is at most `key.version`.
    pub fn find_newest(&self, key: ObjectVersion) -> Option<(Sequence, &Object)> {
        let outputs = self.by_object.get(&key.object)?;
        let count = outputs.partition_point(|output| output.version <= key.version);
        outputs[..count].last().map(|output| (output.version, &output.object))
    }

    pub fn get(&self, key: ObjectVersion) -> Option<&Object> {
        self.find_newest(key)
            .filter(|&(version, _)| version == key.version)
            .map(|(_, object)| object)
    }

    pub fn insert(&mut self, key: ObjectVersion, object: Object) {
        let outputs = self.by_object.entry(key.object).or_default();
        let index = outputs.partition_point(|output| output.version < key.version);
        let older = outputs[..index].last().map(|older| &older.object);
        let added_bytes = count_added_bytes(&object, older);
        let output = Output { version: key.version, object, added_bytes };
        self.byte_count += added_bytes;
        match outputs.get_mut(index).filter(|known| known.version == key.version) {
            Some(known) => self.byte_count -= std::mem::replace(known, output).added_bytes,
            None => {
                outputs.insert(index, output);
                self.keys.push(key);
            }
        }
    }

    /// Removes the outputs up to `last`, and gives `keep_output` the newest of those of each object.
    pub fn release_through(
        &mut self,
        last: Sequence,
        mut keep_output: impl FnMut(ObjectVersion, Object),
    ) {
        for key in self.keys.extract_if(.., |key| key.version <= last) {
            let Entry::Occupied(mut entry) = self.by_object.entry(key.object) else { continue };
            let outputs = entry.get_mut();
            let count = outputs.partition_point(|output| output.version <= last);
            let released = outputs.drain(..count);
            let newest = released.inspect(|output| self.byte_count -= output.added_bytes).last();
            let Some(Output { version, object, .. }) = newest else { continue };
            keep_output(ObjectVersion { version, ..key }, object);
            let Some(oldest) = outputs.first_mut() else {
                entry.remove();
                continue;
            };
            self.byte_count -= oldest.added_bytes;
            oldest.added_bytes = count_added_bytes(&oldest.object, None);
            self.byte_count += oldest.added_bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn table_equals_a_tree_after_random_operations() {
        let mut random = StdRng::seed_from_u64(1);
        let mut table = OutputTable::default();
        let mut expected = BTreeMap::<ObjectVersion, Object>::new();
        for step in 0..3000 {
            let version = Sequence(step / 4 + random.random_range(0..20));
            let key = ObjectVersion { object: ObjectId(random.random_range(0..5)), version };
            let newest = expected.range(ObjectVersion { version: Sequence(0), ..key }..=key).last();
            assert_eq!(table.find_newest(key), newest.map(|(key, object)| (key.version, object)));
            assert_eq!(table.get(key), expected.get(&key));
            let object = Object::from_bytes(vec![step as u8; 1 + step as usize].into()).unwrap();
            table.insert(key, object.clone());
            expected.insert(key, object);
            if random.random_ratio(1, 30) {
                let mut kept = BTreeMap::new();
                table.release_through(version, |key, object| {
                    assert_eq!(kept.insert(key.object, (key, object)), None);
                });
                let released = expected.extract_if(.., |key, _| key.version <= version);
                assert_eq!(
                    kept,
                    released.map(|(key, object)| (key.object, (key, object))).collect()
                );
                let sizes = expected.values().map(|object| count_added_bytes(object, None));
                assert_eq!(table.get_byte_count(), sizes.sum::<u64>());
            }
        }
    }
}

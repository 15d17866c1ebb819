//! The versions that pending tasks wait for. Every output is looked up here, and nearly none is found.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use selex_types::{ObjectId, ObjectVersion, Sequence};

use crate::RandomHashMap;

/// Each object's missing versions with the tasks that need them, in ascending order. No list is empty.
#[derive(Default)]
pub struct MissingInputs(RandomHashMap<ObjectId, VecDeque<(Sequence, Sequence)>>);

impl MissingInputs {
    pub fn insert_all(&mut self, keys: impl IntoIterator<Item = ObjectVersion>, task: Sequence) {
        for ObjectVersion { object, version } in keys {
            let inputs = self.0.entry(object).or_default();
            if let Err(index) = inputs.binary_search(&(version, task)) {
                inputs.insert(index, (version, task));
            }
        }
    }

    pub fn remove(&mut self, key: ObjectVersion, task: Sequence) {
        let Entry::Occupied(mut entry) = self.0.entry(key.object) else { return };
        if let Ok(index) = entry.get().binary_search(&(key.version, task)) {
            entry.get_mut().remove(index);
        }
        if entry.get().is_empty() {
            entry.remove();
        }
    }

    pub fn contains(&self, key: ObjectVersion, task: Sequence) -> bool {
        let inputs = self.0.get(&key.object);
        inputs.is_some_and(|inputs| inputs.binary_search(&(key.version, task)).is_ok())
    }

    /// Iterates over the tasks that wait for `key`, oldest first.
    pub fn iter_tasks(&self, key: ObjectVersion) -> impl Iterator<Item = Sequence> {
        self.0.get(&key.object).into_iter().flat_map(move |inputs| {
            let first = inputs.partition_point(|&(version, _)| version < key.version);
            inputs.range(first..).map_while(move |it| (it.0 == key.version).then_some(it.1))
        })
    }

    /// Iterates over the missing versions of `object`, each with a task that waits for it.
    pub fn iter_object(&self, object: ObjectId) -> impl Iterator<Item = (ObjectVersion, Sequence)> {
        let inputs = self.0.get(&object).into_iter().flatten();
        inputs.map(move |&(version, task)| (ObjectVersion { object, version }, task))
    }
}

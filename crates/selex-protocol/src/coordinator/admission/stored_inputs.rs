//! A request's objects in the stable checkpoint.
//!
//! A lookup there misses the CPU cache several times, and admission, the proposal and the order all need
//! it. The checkpoint is immutable, so the thread that checks a request's signature does it once.

use selex_types::{Digest, ObjectId, Sequence, SizeClass, Snapshot, prefetch};
use smallvec::SmallVec;

use super::PlannedRequest;
use crate::coordinator::prefetching::GROUP_LENGTH;

/// How many nodes of a table's path are prefetched.
const PREFETCHED_NODE_COUNT: usize = 2;

/// A cache. Its answers are those of the checkpoint that each call names.
#[derive(Clone, Debug, Default)]
pub(crate) struct StoredInputs {
    /// That of the checkpoint which `entries` describe.
    root: Digest,
    entries: SmallVec<[Entry; 8]>,
    /// One of `entries` is a full node of a table.
    has_full_node: bool,
}

type StoredObject = (Sequence, SizeClass);

/// An object, with its version and its size class in one word.
#[derive(Clone, Copy, Debug)]
struct Entry(ObjectId, u64);

impl Entry {
    const ABSENT: u64 = u64::MAX;

    /// Returns `None` if the version is too large.
    fn new(object: ObjectId, stored: Option<StoredObject>) -> Option<Self> {
        let Some((version, class)) = stored else { return Some(Self(object, Self::ABSENT)) };
        (version.0 < 1 << 55).then_some(Self(object, version.0 << 8 | u64::from(class.0)))
    }

    fn get_stored(self) -> Option<StoredObject> {
        (self.1 != Self::ABSENT).then_some((Sequence(self.1 >> 8), SizeClass(self.1 as u8)))
    }
}

fn find_stored_object(checkpoint: &Snapshot, object: ObjectId) -> Option<StoredObject> {
    checkpoint.find_object(object).map(|entry| (entry.version, entry.size_class))
}

impl StoredInputs {
    pub fn find_version(&self, checkpoint: &Snapshot, object: ObjectId) -> Option<Sequence> {
        self.find_object(checkpoint, object).map(|(version, _)| version)
    }

    pub fn get_size_class(&self, checkpoint: &Snapshot, object: ObjectId) -> SizeClass {
        self.find_object(checkpoint, object).map_or(SizeClass::UNKNOWN, |(_, class)| class)
    }

    /// Returns false only if `checkpoint` has no full node on the paths of the request's tables.
    pub fn may_have_full_node(&self, checkpoint: &Snapshot) -> bool {
        self.has_full_node || !self.is_from(checkpoint)
    }

    pub fn is_from(&self, checkpoint: &Snapshot) -> bool {
        self.root == checkpoint.root()
    }

    /// Iterates over the request's objects, with the nodes that its tables had in the checkpoint.
    pub fn iter_objects(&self) -> impl Iterator<Item = ObjectId> {
        self.entries.iter().map(|entry| entry.0)
    }

    pub fn prefetch_entries(&self) {
        if self.entries.spilled() {
            prefetch(&*self.entries);
        }
    }

    fn find_object(&self, checkpoint: &Snapshot, object: ObjectId) -> Option<StoredObject> {
        match self.entries.iter().find(|entry| entry.0 == object) {
            Some(entry) if self.is_from(checkpoint) => entry.get_stored(),
            _ => find_stored_object(checkpoint, object),
        }
    }

    /// Adds the objects on the path to `object`, through the first absent one.
    fn add_path(&mut self, checkpoint: &Snapshot, object: ObjectId) {
        for object in iter_path(object) {
            let stored = find_stored_object(checkpoint, object);
            self.entries.extend(Entry::new(object, stored));
            let Some((_, class)) = stored else { break };
            self.has_full_node |= object.is_table_node()
                && class.get_byte_count() as usize >= object.get_full_node_bytes();
        }
    }
}

/// Iterates over the objects whose versions the order may need for an access of `object`.
fn iter_path(object: ObjectId) -> impl Iterator<Item = ObjectId> {
    let nodes = object.is_table_node().then(|| object.iter_table_path()).into_iter().flatten();
    nodes.chain(Some(object).filter(|object| !object.is_table_node()))
}

/// Sets `stored_inputs` and `estimated_input_bytes`.
pub(super) fn look_up_inputs(checkpoint: &Snapshot, requests: &mut [PlannedRequest]) {
    let datasets = &checkpoint.control().rules.datasets;
    for group in requests.chunks_mut(GROUP_LENGTH) {
        let accesses = group.iter().flat_map(|request| &request.get_declared_plan().accesses);
        let objects =
            accesses.flat_map(|access| iter_path(access.object).take(PREFETCHED_NODE_COUNT));
        checkpoint.prefetch_objects(&objects.collect::<Vec<_>>());
        for request in group {
            let mut inputs = StoredInputs { root: checkpoint.root(), ..StoredInputs::default() };
            for access in &request.get_declared_plan().accesses {
                inputs.add_path(checkpoint, datasets.resolve_object(access.object));
            }
            let get_byte_count =
                |object| inputs.get_size_class(checkpoint, object).get_byte_count();
            request.estimated_input_bytes =
                request.plan.iter_ordinary_objects().map(get_byte_count).sum();
            request.stored_inputs = inputs;
        }
    }
}

#[cfg(test)]
mod tests {
    use selex_types::{ClientId, ObjectEntry, RequestNumber};

    use super::*;
    use crate::coordinator::testing::{create_context, create_planned_request};

    #[test]
    fn answers_are_those_of_the_given_checkpoint() {
        let (object, other) = (ObjectId(7), ObjectId(8));
        let checkpoints = [None, Some(Sequence(0)), Some(Sequence(5))].map(|version| {
            let control = create_context(1).state.base.control().clone();
            let create_entry =
                |object| Some(ObjectEntry::from_digest(object, version?, Digest::ZERO));
            let entries = [object, other].into_iter().filter_map(create_entry);
            (Snapshot::create_genesis(control, Sequence(5), [], entries), version)
        });
        let mut request = create_planned_request(ClientId(1), RequestNumber(1), object);
        for (cached, _) in &checkpoints {
            look_up_inputs(cached, std::slice::from_mut(&mut request));
            assert!(request.stored_inputs.iter_objects().eq([object]));
            for (checkpoint, expected) in &checkpoints {
                let find_version = |object| request.stored_inputs.find_version(checkpoint, object);
                assert_eq!([object, other].map(find_version), [*expected; 2]);
            }
        }
    }
}

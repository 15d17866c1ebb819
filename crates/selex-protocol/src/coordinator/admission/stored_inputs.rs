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
    entries: SmallVec<[(ObjectId, Option<StoredObject>); 4]>,
}

type StoredObject = (Sequence, SizeClass);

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

    pub fn is_from(&self, checkpoint: &Snapshot) -> bool {
        self.root == checkpoint.root()
    }

    /// Iterates over the request's objects, with the nodes that its tables had in the checkpoint.
    pub fn iter_objects(&self) -> impl Iterator<Item = ObjectId> {
        self.entries.iter().map(|&(object, _)| object)
    }

    pub fn prefetch_entries(&self) {
        prefetch(&*self.entries);
    }

    fn find_object(&self, checkpoint: &Snapshot, object: ObjectId) -> Option<StoredObject> {
        match self.entries.iter().find(|(known, _)| *known == object) {
            Some(&(_, stored)) if self.is_from(checkpoint) => stored,
            _ => find_stored_object(checkpoint, object),
        }
    }
}

/// Iterates over the objects whose versions the order may need for an access of `object`. Shared
/// objects are left out, since they stay in the CPU cache.
fn iter_path(object: ObjectId) -> impl Iterator<Item = ObjectId> {
    let nodes = object.is_table_node().then(|| object.iter_table_path()).into_iter().flatten();
    nodes.chain(Some(object).filter(|object| object.is_ordinary() || object.is_companion()))
}

/// Sets `stored_inputs` and `estimated_input_bytes`.
pub(super) fn look_up_inputs(checkpoint: &Snapshot, requests: &mut [PlannedRequest]) {
    for group in requests.chunks_mut(GROUP_LENGTH) {
        let accesses = group.iter().flat_map(|request| &request.get_declared_plan().accesses);
        let objects =
            accesses.flat_map(|access| iter_path(access.object).take(PREFETCHED_NODE_COUNT));
        checkpoint.prefetch_objects(&objects.collect::<Vec<_>>());
        for request in group {
            let mut inputs = StoredInputs { root: checkpoint.root(), entries: SmallVec::new() };
            for access in &request.get_declared_plan().accesses {
                for object in iter_path(access.object) {
                    let stored = find_stored_object(checkpoint, object);
                    inputs.entries.push((object, stored));
                    if stored.is_none() {
                        break;
                    }
                }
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

//! The objects of the serial execution, in memory that does not grow with the state's size.
//!
//! Only the objects of the current batch are loaded in full. Between batches, a written object is
//! its digest and, until its last use, the pages that differ from its initial contents.

use foldhash::HashMap;
use rayon::prelude::*;
use selex_types::{Digest, Object, ObjectDelta, ObjectId};

use crate::HistoryError;
use crate::history::History;

struct LoadedObject {
    /// `None` if the object does not exist.
    initial: Option<Object>,
    current: Option<Object>,
}

pub(crate) struct ObjectTable<'a> {
    history: &'a History,
    loaded: HashMap<ObjectId, LoadedObject>,
    deltas: HashMap<ObjectId, ObjectDelta>,
    /// The digest of every existing object that has been loaded, as of its last unloading.
    digests: HashMap<ObjectId, Digest>,
}

impl<'a> ObjectTable<'a> {
    pub fn new(history: &'a History) -> Self {
        let (loaded, deltas, digests) = Default::default();
        Self { history, loaded, deltas, digests }
    }

    /// Loads exactly the keys of `objects`, in parallel. `is_used_later` says of each other loaded object
    /// whether its contents are still needed.
    pub fn load_objects<T>(
        &mut self,
        objects: &HashMap<ObjectId, T>,
        is_used_later: impl Fn(ObjectId) -> bool + Sync,
    ) -> Result<(), HistoryError> {
        let unloaded = Vec::from_iter(self.loaded.extract_if(|id, _| !objects.contains_key(id)));
        let unloaded =
            unloaded.into_par_iter().filter_map(|(id, LoadedObject { initial, current })| {
                let is_kept = current != initial && is_used_later(id);
                let current = current?;
                let compute_delta =
                    || current.compute_delta(&initial.unwrap_or_default().list_base_pages(false));
                Some((id, current.digest(), is_kept.then(compute_delta)))
            });
        for (id, digest, delta) in unloaded.collect::<Vec<_>>() {
            self.digests.insert(id, digest);
            self.deltas.extend(delta.map(|delta| (id, delta)));
        }
        let missing = objects.keys().filter(|id| !self.loaded.contains_key(id));
        let missing: Vec<_> = missing.map(|&id| (id, self.deltas.remove(&id))).collect();
        let rebuilt = missing.into_par_iter().map(|(id, delta)| Ok((id, self.rebuild(id, delta)?)));
        let rebuilt = rebuilt.collect::<Result<Vec<_>, HistoryError>>()?;
        self.loaded.extend(rebuilt);
        Ok(())
    }

    fn rebuild(
        &self,
        id: ObjectId,
        delta: Option<ObjectDelta>,
    ) -> Result<LoadedObject, HistoryError> {
        let initial = self.history.load_initial_object(id)?;
        let changed = delta.map(|delta| {
            let base = initial.clone().unwrap_or_default();
            base.apply_delta(delta).expect("the delta was computed against this base")
        });
        Ok(LoadedObject { current: changed.or_else(|| initial.clone()), initial })
    }

    /// Returns a loaded object's contents, or `None` if it does not exist.
    pub fn get_object(&self, id: ObjectId) -> Option<&Object> {
        self.loaded[&id].current.as_ref()
    }

    pub fn set_objects(&mut self, objects: Vec<(ObjectId, Object)>) {
        let replace_object = |(id, object)| {
            self.loaded.get_mut(&id).expect("a written object is loaded").current.replace(object)
        };
        Vec::from_iter(objects.into_iter().map(replace_object)).into_par_iter().for_each(drop);
    }

    /// Iterates over every object that may exist, some of them more than once.
    pub fn iter_object_ids(&self) -> impl Iterator<Item = ObjectId> {
        let used = self.loaded.keys().chain(self.digests.keys()).copied();
        self.history.iter_initial_object_ids().chain(used)
    }

    /// Returns any object's digest, or `None` if it does not exist.
    pub fn compute_digest(&self, id: ObjectId) -> Result<Option<Digest>, HistoryError> {
        Ok(match (self.loaded.get(&id), self.digests.get(&id)) {
            (Some(object), _) => object.current.as_ref().map(Object::digest),
            (None, Some(&digest)) => Some(digest),
            (None, None) => self.history.load_initial_object(id)?.as_ref().map(Object::digest),
        })
    }
}

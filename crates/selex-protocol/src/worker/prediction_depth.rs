//! Bounds the early executions that wrong predictions waste.
//!
//! The *depth* of a prediction is the number of its object's unverified predictions up to it. A wrong
//! one wastes at most that many executions, and halves the object's limit. Two right ones raise it
//! by one. So after its first miss, an object wastes at most one execution per request on average.

use selex_types::ObjectId;

use crate::HashMap;

/// From this limit on, an object has none.
const MAX_DEPTH: usize = 512;
/// From this limit on, fewer than about one prediction in fifty has been wrong.
const MIN_RELIABLE_DEPTH: usize = 64;
const HITS_PER_STEP: usize = 2;

/// The limit of each object that has one, times [`HITS_PER_STEP`].
#[derive(Default)]
pub struct DepthLimits(HashMap<ObjectId, usize>);

impl DepthLimits {
    pub fn find_limit(&self, object: ObjectId) -> Option<usize> {
        self.0.get(&object).map(|hit_count| hit_count / HITS_PER_STEP).filter(|&it| it < MAX_DEPTH)
    }

    pub fn is_reliable(&self, object: ObjectId) -> bool {
        self.find_limit(object).is_none_or(|limit| limit >= MIN_RELIABLE_DEPTH)
    }

    pub fn record_hit(&mut self, object: ObjectId) {
        self.0.entry(object).and_modify(|hit_count| *hit_count += 1);
    }

    /// Records a wrong prediction, which has made `discarded_count` useless, itself included.
    pub fn record_miss(&mut self, object: ObjectId, discarded_count: usize) {
        let hit_count = self.0.entry(object).or_insert(discarded_count * HITS_PER_STEP);
        *hit_count = (usize::min(*hit_count, MAX_DEPTH * HITS_PER_STEP) / 2).max(HITS_PER_STEP);
    }

    pub fn retain_objects(&mut self, is_in_use: impl Fn(ObjectId) -> bool) {
        self.0.retain(|&object, _| is_in_use(object));
    }
}

//! The order in which a proposer visits the pooled requests.
//!
//! A client's requests of one class form a lane, except that those which wait for an object have a
//! lane per object. Only lane heads are ranked, so skipping a lane costs one step.

use std::collections::BTreeMap;
use std::ops::Bound;

use selex_types::{ClientId, ObjectId};

use super::fairness::{Class, Tag};
use crate::RandomHashMap;

pub(super) type Lane = (ClientId, Class, Option<ObjectId>);

/// The values are indexes of requests.
#[derive(Default)]
pub(super) struct Lanes {
    lanes: RandomHashMap<Lane, BTreeMap<Tag, usize>>,
    heads: BTreeMap<Tag, usize>,
}

impl Lanes {
    pub fn insert(&mut self, lane: Lane, tag: Tag, index: usize) {
        let requests = self.lanes.entry(lane).or_default();
        let head = requests.keys().next();
        if head.is_none_or(|&head| tag < head) {
            head.and_then(|head| self.heads.remove(head));
            self.heads.insert(tag, index);
        }
        requests.insert(tag, index);
    }

    pub fn remove(&mut self, lane: Lane, tag: Tag) {
        let requests = self.lanes.get_mut(&lane).expect("a ranked request is in its lane");
        requests.remove(&tag);
        if self.heads.remove(&tag).is_some() {
            self.heads.extend(requests.first_key_value());
        }
        if requests.is_empty() {
            self.lanes.remove(&lane);
        }
    }

    /// Returns the last request of `lane`.
    pub fn find_tail(&self, lane: Lane) -> Option<usize> {
        self.lanes.get(&lane)?.last_key_value().map(|(_, &index)| index)
    }

    pub fn contains(&self, lane: Lane) -> bool {
        self.lanes.contains_key(&lane)
    }

    /// Returns the first head of a lane from `start` on.
    pub fn find_head(&self, start: Bound<Tag>) -> Option<(Tag, usize)> {
        self.heads.range((start, Bound::Unbounded)).next().map(|(&tag, &index)| (tag, index))
    }
}

//! Coarse timers for the pooled requests. Each request has at most one, so the pool's quotas bound them.

use std::collections::BTreeSet;

use selex_types::Timestamp;

const SLOT_US: u64 = 16_000;

/// Indexes of requests, each after the slot of its time.
#[derive(Default)]
pub(super) struct Timers(BTreeSet<(u64, usize)>);

impl Timers {
    #[cfg(test)]
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn insert(&mut self, time: Timestamp, index: usize) {
        self.0.insert((time.0 / SLOT_US, index));
    }

    pub fn remove(&mut self, time: Timestamp, index: usize) {
        self.0.remove(&(time.0 / SLOT_US, index));
    }

    /// Removes the timers whose slots precede that of `time`, as they are iterated over.
    pub fn drain_expired(&mut self, time: Timestamp) -> impl Iterator<Item = usize> {
        self.0.extract_if(..(time.0 / SLOT_US, 0), |_| true).map(|(_, index)| index)
    }
}

//! Coarse timers for the pooled requests. Each request has at most one, so the pool's quotas bound them.
//!
//! Nearly all requests are ordered long before their timers. So a new timer is only stored at its
//! request's index, and is sorted once the time reaches the earliest unsorted one.

use std::collections::BTreeSet;

use selex_types::Timestamp;

use super::pool::MAX_STEP_COUNT;

const SLOT_US: u64 = 16_000;

#[derive(Default)]
pub(super) struct Timers {
    /// Indexes of requests, each after the slot of its time.
    sorted: BTreeSet<(u64, usize)>,
    /// The slot of each request's timer, if that is not in `sorted`.
    unsorted: Vec<Option<u64>>,
    unsorted_count: usize,
    /// No slot in `unsorted` is earlier.
    min_unsorted_slot: u64,
}

impl Timers {
    #[cfg(test)]
    pub fn len(&self) -> usize {
        self.sorted.len() + self.unsorted_count
    }

    /// The request at `index` must have no timer.
    pub fn insert(&mut self, time: Timestamp, index: usize) {
        let slot = time.0 / SLOT_US;
        if self.unsorted_count == MAX_STEP_COUNT {
            self.sorted.insert((slot, index));
            return;
        }
        self.unsorted.resize(self.unsorted.len().max(index + 1), None);
        self.unsorted[index] = Some(slot);
        self.unsorted_count += 1;
        self.min_unsorted_slot = self.min_unsorted_slot.min(slot);
    }

    pub fn remove(&mut self, time: Timestamp, index: usize) {
        match self.unsorted.get_mut(index).and_then(Option::take) {
            Some(_) => self.unsorted_count -= 1,
            None => _ = self.sorted.remove(&(time.0 / SLOT_US, index)),
        }
    }

    /// Removes the timers whose slots precede that of `time`, as they are iterated over.
    pub fn drain_expired(&mut self, time: Timestamp) -> impl Iterator<Item = usize> {
        let slot = time.0 / SLOT_US;
        if self.min_unsorted_slot < slot {
            let timers = self.unsorted.drain(..).enumerate();
            self.sorted.extend(timers.filter_map(|(index, slot)| Some((slot?, index))));
            (self.unsorted_count, self.min_unsorted_slot) = (0, u64::MAX);
        }
        self.sorted.extract_if(..(slot, 0), |_| true).map(|(_, index)| index)
    }
}

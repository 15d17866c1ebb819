//! Coarse timers for the pooled requests. Each request has at most one, so the pool's quotas bound them.
//!
//! Nearly all requests are ordered long before their timers. So a new timer only sets a bit, and is
//! sorted once the time reaches the earliest unsorted one.

use std::collections::BTreeSet;

use selex_types::Timestamp;

use super::index_set::IndexSet;
use super::pool::MAX_STEP_COUNT;

const SLOT_US: u64 = 16_000;

#[derive(Default)]
pub(super) struct Timers {
    /// Indexes of requests, each after the slot of its time.
    sorted: BTreeSet<(u64, usize)>,
    unsorted: IndexSet,
    /// No timer in `unsorted` has an earlier slot.
    min_unsorted_slot: u64,
}

impl Timers {
    #[cfg(test)]
    pub fn len(&self) -> usize {
        self.sorted.len() + self.unsorted.len()
    }

    /// The request at `index` must have no timer.
    pub fn insert(&mut self, time: Timestamp, index: usize) {
        let slot = time.0 / SLOT_US;
        if self.unsorted.len() == MAX_STEP_COUNT {
            self.sorted.insert((slot, index));
            return;
        }
        self.unsorted.insert(index);
        self.min_unsorted_slot = self.min_unsorted_slot.min(slot);
    }

    pub fn remove(&mut self, time: Timestamp, index: usize) {
        if !self.unsorted.remove(index) {
            self.sorted.remove(&(time.0 / SLOT_US, index));
        }
    }

    /// Removes the timers whose slots precede that of `time`, as they are iterated over. `get_timer`
    /// returns the time with which an index was inserted.
    pub fn drain_expired(
        &mut self,
        time: Timestamp,
        get_timer: impl Fn(usize) -> Timestamp,
    ) -> impl Iterator<Item = usize> {
        let slot = time.0 / SLOT_US;
        if self.min_unsorted_slot < slot {
            let unsorted = std::mem::take(&mut self.unsorted);
            self.sorted.extend(unsorted.iter().map(|index| (get_timer(index).0 / SLOT_US, index)));
            self.min_unsorted_slot = u64::MAX;
        }
        self.sorted.extract_if(..(slot, 0), |_| true).map(|(_, index)| index)
    }
}

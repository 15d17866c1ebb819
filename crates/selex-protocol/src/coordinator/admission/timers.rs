//! Coarse timers for the pooled requests. None is ever canceled, so their users check each one.

use std::collections::BTreeMap;

use selex_types::Timestamp;

const SLOT_US: u64 = 16_000;

/// Indexes of requests, by the slot of their times.
#[derive(Default)]
pub(super) struct Timers(BTreeMap<u64, Vec<u32>>);

impl Timers {
    pub fn insert(&mut self, time: Timestamp, index: usize) {
        self.0.entry(time.0 / SLOT_US).or_default().push(index as u32);
    }

    /// Removes the timers whose slots precede that of `time`, as they are iterated over.
    pub fn drain_expired(&mut self, time: Timestamp) -> impl Iterator<Item = usize> {
        std::iter::from_fn(move || {
            let mut slot = self.0.first_entry().filter(|slot| *slot.key() < time.0 / SLOT_US)?;
            let index = slot.get_mut().pop()?;
            if slot.get().is_empty() {
                slot.remove();
            }
            Some(index as usize)
        })
    }
}

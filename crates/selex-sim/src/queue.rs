//! The simulated clock and the events that wait for it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use selex_types::Timestamp;

/// Events leave in time order, and in insertion order at equal times.
pub(crate) struct EventQueue<T> {
    now: Timestamp,
    pushed_count: u64,
    /// Each event's time, insertion number and index in `slots`.
    order: BinaryHeap<Reverse<(Timestamp, u64, usize)>>,
    slots: Vec<Option<T>>,
    free_slots: Vec<usize>,
}

impl<T> EventQueue<T> {
    pub fn new(now: Timestamp) -> Self {
        let order = BinaryHeap::new();
        Self { now, pushed_count: 0, order, slots: Vec::new(), free_slots: Vec::new() }
    }

    pub fn now(&self) -> Timestamp {
        self.now
    }

    pub fn push(&mut self, time: Timestamp, event: T) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.pushed_count += 1;
        self.order.push(Reverse((time.max(self.now), self.pushed_count, slot)));
    }

    /// Advances the clock to the next event and returns it, or to `end` if none is due by then.
    pub fn pop_until(&mut self, end: Timestamp) -> Option<T> {
        let Some(&Reverse((time, _, slot))) = self.order.peek().filter(|next| next.0.0 <= end)
        else {
            self.now = end;
            return None;
        };
        self.order.pop();
        self.now = time;
        self.free_slots.push(slot);
        self.slots[slot].take()
    }
}

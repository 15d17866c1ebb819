//! Detects concurrent calls of one request. One call's proof that the request was not ordered does
//! not cover the attempts that another call signs afterwards.

use std::time::Instant;

use parking_lot::Mutex;

use crate::delays::MIN_RETRY_DELAY;

/// The calls that send one request, or its successors.
#[derive(Default)]
pub(crate) struct Sends(Mutex<State>);

#[derive(Default)]
struct State {
    started_count: u64,
    ended_count: u64,
    /// The latest `order_by` since the last time at which no send was in progress.
    latest_order_by: Option<Instant>,
}

impl Sends {
    /// Counts a send whose attempts expire by `order_by` as in progress while the guard exists.
    pub fn start_send(&self, order_by: Instant) -> SendGuard<'_> {
        let state = &mut *self.0.lock();
        let others = state.latest_order_by.filter(|_| state.started_count > state.ended_count);
        state.latest_order_by = others.max(Some(order_by));
        state.started_count += 1;
        SendGuard { sends: self, order_by }
    }

    pub fn get_ended_count(&self) -> u64 {
        self.0.lock().ended_count
    }

    /// Returns whether a send was in progress since [`Self::get_ended_count`] returned `ended_count`.
    pub fn has_send_since(&self, ended_count: u64) -> bool {
        self.0.lock().started_count > ended_count
    }
}

pub(crate) struct SendGuard<'a> {
    sends: &'a Sends,
    order_by: Instant,
}

impl SendGuard<'_> {
    /// Returns whether a concurrent send has time for a further attempt when this one has none.
    pub fn has_longer_send(&self) -> bool {
        self.sends.0.lock().latest_order_by > Some(self.order_by + MIN_RETRY_DELAY)
    }
}

impl Drop for SendGuard<'_> {
    fn drop(&mut self) {
        self.sends.0.lock().ended_count += 1;
    }
}

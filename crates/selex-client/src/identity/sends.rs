//! Detects concurrent calls of one request. One call's proof that the request was not ordered does
//! not cover the attempts that another call signs afterwards.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::clock::is_short_timeout;
use crate::delays::MIN_RETRY_DELAY;
use crate::waiter::get_ordering_timeout;

/// The calls that send one request, or its successors.
#[derive(Default)]
pub(crate) struct Sends(Mutex<State>);

#[derive(Default)]
struct State {
    started_count: u64,
    ended_count: u64,
    /// The latest time at which an attempt may expire, since the last time at which no send was in progress.
    latest_expiry: Option<Instant>,
    /// Whether several sends have started since then.
    has_overlap: bool,
}

impl Sends {
    /// Counts a send as in progress while the guard exists. A short one may
    /// [use its margin](crate::Waiter::extend_ordering_time), and so sign attempts until its `timeout`.
    pub fn start_send(&self, started_at: Instant, timeout: Duration) -> SendGuard<'_> {
        let order_by = started_at + get_ordering_timeout(timeout);
        let expiry = if is_short_timeout(timeout) { started_at + timeout } else { order_by };
        let state = &mut *self.0.lock();
        state.has_overlap = state.started_count > state.ended_count;
        state.latest_expiry = state.latest_expiry.filter(|_| state.has_overlap).max(Some(expiry));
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
        let state = self.sends.0.lock();
        state.has_overlap && state.latest_expiry > Some(self.order_by + MIN_RETRY_DELAY)
    }
}

impl Drop for SendGuard<'_> {
    fn drop(&mut self) {
        self.sends.0.lock().ended_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_send_may_outlast_a_concurrent_one_with_the_same_timeout() {
        for (timeout_ms, expected) in [(400, true), (2000, false)] {
            let (sends, now) = (Sends::default(), Instant::now());
            let start_send = || sends.start_send(now, Duration::from_millis(timeout_ms));
            let first = start_send();
            assert!(!first.has_longer_send());
            let second = start_send();
            assert_eq!([first, second].each_ref().map(SendGuard::has_longer_send), [expected; 2]);
            assert!(!start_send().has_longer_send());
        }
    }
}

//! Limits the wake-ups of a single-threaded runtime while it handles many requests.
//!
//! Each wake-up costs a context switch and causes small writes, which wake further threads. At a
//! high rate the thread therefore sleeps until [`MIN_WAKE_INTERVAL`] has passed, and then handles
//! all that has arrived. At lower rates nothing is delayed.

use std::cell::Cell;
use std::time::{Duration, Instant};

const MIN_WAKE_INTERVAL: Duration = Duration::from_micros(1000);
const PERIOD: Duration = Duration::from_millis(100);
const MIN_REQUESTS_PER_SECOND: f64 = 5000.0;

thread_local! {
    static REQUEST_COUNT: Cell<u32> = const { Cell::new(0) };
    static PERIOD_START: Cell<Instant> = Cell::new(Instant::now());
    /// Present while the rate is high.
    static NEXT_WAKE_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Counts a request toward the rate of the calling thread.
pub(crate) fn count_request() {
    REQUEST_COUNT.set(REQUEST_COUNT.get().saturating_add(1));
}

/// Call it when the runtime has no more work, before it waits for events.
pub(crate) fn delay_next_wake() {
    let now = Instant::now();
    let elapsed = now - PERIOD_START.get();
    if elapsed >= PERIOD {
        PERIOD_START.set(now);
        let rate = f64::from(REQUEST_COUNT.take()) / elapsed.as_secs_f64();
        NEXT_WAKE_AT.set((rate >= MIN_REQUESTS_PER_SECOND).then_some(now));
    }
    if let Some(wake_at) = NEXT_WAKE_AT.get() {
        std::thread::sleep(wake_at.saturating_duration_since(now));
        NEXT_WAKE_AT.set(Some(wake_at.max(now) + MIN_WAKE_INTERVAL));
    }
}

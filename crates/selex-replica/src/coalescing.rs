//! Limits the wake-ups of a single-threaded runtime while it handles many requests.
//!
//! Each wake-up costs a context switch and causes small writes, which wake further threads. At a
//! high rate, or while blocks are widely spaced because the executors are busy, the thread therefore
//! sleeps until an interval has passed, and then handles all that has arrived. Otherwise nothing is
//! delayed.

use std::cell::Cell;
use std::time::{Duration, Instant};

use selex_protocol::coordinator::{LOADED_BLOCK_INTERVAL, MAX_BLOCK_INTERVAL};
use selex_types::timing::POLL_INTERVAL;

const MIN_WAKE_INTERVAL: Duration = Duration::from_micros(1000);
const MIN_REQUESTS_PER_SECOND: f64 = 5000.0;
const WAKES_PER_BLOCK: u32 = 12;

thread_local! {
    static REQUEST_COUNT: Cell<u32> = const { Cell::new(0) };
    static SOCKET_OPERATION_COUNT: Cell<u32> = const { Cell::new(0) };
    static PERIOD_START: Cell<Instant> = Cell::new(Instant::now());
    static IS_RATE_HIGH: Cell<bool> = const { Cell::new(false) };
    static LOAD_INTERVAL: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static LAST_WAKE_AT: Cell<Instant> = Cell::new(Instant::now());
}

/// Sets the calling thread's interval from the present interval between blocks.
pub(crate) fn follow_block_interval(block_interval: Duration) {
    // It changes in steps. A proportional delay would lengthen the backlog, and so the block interval.
    let mut steps = [MAX_BLOCK_INTERVAL, LOADED_BLOCK_INTERVAL].into_iter();
    let step = steps.find(|&step| block_interval >= step).unwrap_or_default();
    LOAD_INTERVAL.set(step / WAKES_PER_BLOCK);
}

/// Counts a request toward the rate of the calling thread.
pub(crate) fn count_request() {
    REQUEST_COUNT.set(REQUEST_COUNT.get().saturating_add(1));
}

/// Counts a shard's reads and writes. The thread's rate is theirs if it exceeds that of requests.
pub(crate) fn count_socket_operations(count: usize) {
    SOCKET_OPERATION_COUNT.set(SOCKET_OPERATION_COUNT.get().saturating_add(count as u32));
}

/// Call it when the runtime has no more work, before it waits for events.
pub(crate) fn delay_next_wake() {
    let now = Instant::now();
    let elapsed = now - PERIOD_START.get();
    if elapsed >= POLL_INTERVAL {
        PERIOD_START.set(now);
        let count = REQUEST_COUNT.take().max(SOCKET_OPERATION_COUNT.take());
        let rate = f64::from(count) / elapsed.as_secs_f64();
        IS_RATE_HIGH.set(rate >= MIN_REQUESTS_PER_SECOND);
    }
    let rate_interval = if IS_RATE_HIGH.get() { MIN_WAKE_INTERVAL } else { Duration::ZERO };
    let wake_at = now.max(LAST_WAKE_AT.get() + rate_interval.max(LOAD_INTERVAL.get()));
    std::thread::sleep(wake_at - now);
    LAST_WAKE_AT.set(wake_at);
}

//! Lets a coordinator save its state before its embedded worker's service ends the process.
//!
//! All functions are async-signal-safe.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use selex_protocol::coordinator::TICK_INTERVAL;
use selex_types::timing::GRACE_PERIOD;

static IS_DELAY_REQUESTED: AtomicBool = AtomicBool::new(false);
static IS_ENDING: AtomicBool = AtomicBool::new(false);

/// The caller must poll [`is_process_ending`], and then call [`release_exit_delay`].
pub(crate) fn request_exit_delay() {
    IS_DELAY_REQUESTED.store(true, Relaxed);
}

pub(crate) fn is_process_ending() -> bool {
    IS_ENDING.load(Relaxed)
}

pub(crate) fn release_exit_delay() {
    IS_DELAY_REQUESTED.store(false, Relaxed);
}

/// Announces the end of the process, and waits for a requested delay. The caller must then end it.
pub(crate) fn announce_exit() {
    IS_ENDING.store(true, Relaxed);
    // The crash may have left a lock held, so that the coordinator never finishes.
    let deadline = Instant::now() + GRACE_PERIOD;
    while IS_DELAY_REQUESTED.load(Relaxed) && Instant::now() < deadline {
        std::thread::sleep(TICK_INTERVAL);
    }
}

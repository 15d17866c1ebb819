//! Detects the intervals in which the process did not run.
//!
//! The kernel dates only a connection's latest segment. If that arrived during a stall, the unread
//! bytes before it may have waited since the stall's start.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use selex_types::timing::POLL_INTERVAL;

const TICK_INTERVAL: Duration = Duration::from_millis(25);
const MAX_STALL_COUNT: usize = 16;

#[derive(Clone, Default)]
pub(crate) struct StallDetector(Arc<Mutex<StallLog>>);

#[derive(Default)]
struct StallLog {
    ticked_at: Option<Instant>,
    /// Oldest first. Each includes two further ticks, in which its input may still be unread.
    stalls: VecDeque<Range<Instant>>,
}

impl StallLog {
    fn record_tick(&mut self, now: Instant) {
        if let Some(start) = self.ticked_at.replace(now).filter(|&it| now - it > POLL_INTERVAL) {
            self.stalls.push_back(start..now + 2 * TICK_INTERVAL);
            self.stalls.drain(..self.stalls.len().saturating_sub(MAX_STALL_COUNT));
        }
    }

    fn find_last_stall_end(&self, min_duration: Duration) -> Option<Instant> {
        let is_long = |stall: &&Range<Instant>| stall.end - stall.start >= min_duration;
        self.stalls.iter().rfind(is_long).map(|stall| stall.end)
    }
}

impl StallDetector {
    pub async fn run_timer(self) {
        loop {
            drop(self.lock_current_log());
            tokio::time::sleep(TICK_INTERVAL).await;
        }
    }

    /// Makes [`Self::find_stall_start`] block until the result is dropped.
    #[cfg(test)]
    pub fn block_queries(&self) -> impl Drop {
        self.0.lock()
    }

    /// Returns the start of the stall that includes `time`.
    pub fn find_stall_start(&self, time: Instant) -> Option<Instant> {
        let log = self.lock_current_log();
        log.stalls.iter().find(|stall| stall.contains(&time)).map(|stall| stall.start)
    }

    /// Returns the end of the latest stall of at least `min_duration`.
    pub fn find_last_stall_end(&self, min_duration: Duration) -> Option<Instant> {
        self.lock_current_log().find_last_stall_end(min_duration)
    }

    /// Records a tick first, since any task may run before the timer after a stall.
    fn lock_current_log(&self) -> MutexGuard<'_, StallLog> {
        let mut log = self.0.lock();
        log.record_tick(Instant::now());
        log
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn last_long_stall_is_found_after_regular_ticks_and_short_stalls() {
        let (mut log, start) = (StallLog::default(), Instant::now());
        let get_time = |elapsed_ms| start + Duration::from_millis(elapsed_ms);
        let mut record_tick = |elapsed_ms| {
            log.record_tick(get_time(elapsed_ms));
            log.find_last_stall_end(Duration::from_millis(400))
        };
        assert!((0..=1000).step_by(25).all(|elapsed_ms| record_tick(elapsed_ms).is_none()));
        assert_eq!(record_tick(1200), None);
        let expected_end = Some(get_time(2000) + 2 * TICK_INTERVAL);
        assert_eq!([2000, 2025, 2225].map(record_tick), [expected_end; 3]);
    }
}

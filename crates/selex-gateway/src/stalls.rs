//! Detects the intervals in which the process did not run.
//!
//! The kernel dates only a connection's latest segment. If that arrived during a stall, the unread
//! bytes before it may have waited since the stall's start.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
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
    fn record_tick(&mut self) {
        let now = Instant::now();
        if let Some(start) = self.ticked_at.replace(now).filter(|&it| now - it > POLL_INTERVAL) {
            self.stalls.push_back(start..now + 2 * TICK_INTERVAL);
            self.stalls.drain(..self.stalls.len().saturating_sub(MAX_STALL_COUNT));
        }
    }
}

impl StallDetector {
    pub async fn run_timer(self) {
        loop {
            self.0.lock().record_tick();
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
        let mut log = self.0.lock();
        // A connection may be polled before the timer.
        log.record_tick();
        log.stalls.iter().find(|stall| stall.contains(&time)).map(|stall| stall.start)
    }
}

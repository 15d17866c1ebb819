//! How many versions a maintainer acquires concurrently.
//!
//! Pages can change faster than a link carries them. A request cannot be withdrawn when its version is
//! superseded, so the sources' queues would grow until every response is obsolete. An entry that
//! waits for the window instead is superseded at no cost.
//!
//! The window shrinks only while responses are queued and acquisitions are superseded. The latter shows
//! that checkpoints become stable without this worker, so the window grows again if they need it.

use std::time::Duration;

use selex_types::LocalTime;
use selex_types::timing::{POLL_INTERVAL, STALL_TIMEOUT};

/// The floor and the limit of each lane's concurrent acquisitions.
pub const MIN_ACQUISITION_COUNT: usize = 2;
pub const MAX_ACQUISITION_COUNT: usize = 512;
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(1500);

pub struct FetchWindow {
    limit: usize,
    /// The most concurrent acquisitions since `updated_at`.
    peak_count: usize,
    updated_at: LocalTime,
    superseded_at: Option<LocalTime>,
}

impl Default for FetchWindow {
    fn default() -> Self {
        Self {
            limit: MAX_ACQUISITION_COUNT,
            peak_count: 0,
            updated_at: LocalTime(0),
            superseded_at: None,
        }
    }
}

impl FetchWindow {
    pub fn has_capacity(&self, acquiring_count: usize) -> bool {
        acquiring_count < self.limit
    }

    pub fn record_superseded_acquisition(&mut self, now: LocalTime) {
        self.superseded_at = Some(now);
    }

    /// Once per `queueing_delay`, halves the used window if the link is saturated, or else adds a quarter.
    pub fn update_limit(
        &mut self,
        now: LocalTime,
        acquiring_count: usize,
        queueing_delay: Duration,
    ) {
        self.peak_count = self.peak_count.max(acquiring_count);
        let interval = queueing_delay.clamp(POLL_INTERVAL, MAX_QUEUEING_DELAY);
        if self.peak_count == 0 || now < self.updated_at + interval {
            return;
        }
        let peak_count = std::mem::take(&mut self.peak_count);
        let is_behind = self.superseded_at.is_some_and(|time| now < time + STALL_TIMEOUT);
        let limit = if is_behind && queueing_delay > MAX_QUEUEING_DELAY {
            self.limit.min(peak_count) / 2
        } else {
            self.limit.max(peak_count + peak_count.div_ceil(4))
        };
        self.limit = limit.clamp(MIN_ACQUISITION_COUNT, MAX_ACQUISITION_COUNT);
        self.updated_at = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps the window full for `duration_s`, and returns its limit.
    fn measure_limit(
        window: &mut FetchWindow,
        duration_s: u64,
        delay_ms: u64,
        is_superseded: bool,
    ) -> usize {
        let mut now = window.updated_at;
        for _ in 0..10 * duration_s {
            now = now + Duration::from_millis(100);
            if is_superseded {
                window.record_superseded_acquisition(now);
            }
            window.update_limit(now, window.limit, Duration::from_millis(delay_ms));
        }
        window.limit
    }

    #[test]
    fn window_is_small_only_while_queued_acquisitions_are_superseded() {
        for (delay_ms, is_superseded, recovery_s) in [(100, true, 3), (5000, false, 50)] {
            let window = &mut FetchWindow::default();
            assert_eq!(measure_limit(window, 5, delay_ms, is_superseded), MAX_ACQUISITION_COUNT);
            assert_eq!(measure_limit(window, 15, 5000, true), MIN_ACQUISITION_COUNT);
            assert_eq!(
                measure_limit(window, recovery_s, delay_ms, is_superseded),
                MAX_ACQUISITION_COUNT
            );
        }
    }
}

//! How long the writes of this replica's log take.

use std::time::Instant;

use super::recent_durations::RecentDurations;

#[derive(Default)]
pub struct WriteLatency {
    /// Present while a write is in progress.
    started_at: Option<Instant>,
    pub durations: RecentDurations,
}

impl WriteLatency {
    pub fn record_start(&mut self, now: Instant) {
        self.started_at = Some(now);
    }

    pub fn record_completion(&mut self, now: Instant) {
        let started_at = self.started_at.take().expect("a write is in progress");
        self.durations.record_sample(now - started_at);
    }
}

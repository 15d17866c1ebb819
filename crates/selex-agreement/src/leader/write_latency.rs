//! How long this replica's votes wait for its log.

use std::time::{Duration, Instant};

#[derive(Default)]
pub struct WriteLatency {
    /// Present while a write is in progress.
    started_at: Option<Instant>,
    /// Of the last two writes.
    durations: [Duration; 2],
}

impl WriteLatency {
    pub fn record_start(&mut self, now: Instant) {
        self.started_at = Some(now);
    }

    pub fn record_completion(&mut self, now: Instant) {
        let started_at = self.started_at.take().expect("a write is in progress");
        self.durations = [self.durations[1], now - started_at];
    }

    /// Returns the expected duration of a write. One stall does not raise it.
    pub fn get_write_duration(&self) -> Duration {
        self.durations[0].min(self.durations[1])
    }

    /// Returns the time until a new vote is durable. Its write follows the one in progress.
    pub fn estimate_vote_delay(&self, now: Instant) -> Duration {
        let duration = self.get_write_duration();
        let idle_at = self.started_at.map_or(now, |started_at| started_at + duration);
        idle_at.saturating_duration_since(now) + duration
    }
}

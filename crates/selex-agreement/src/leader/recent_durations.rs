//! The latest samples of a delay, with estimates that one stall does not raise.

use std::time::Duration;

const SAMPLE_COUNT: usize = 6;

/// Newest first.
#[derive(Default)]
pub struct RecentDurations([Duration; SAMPLE_COUNT]);

impl RecentDurations {
    pub fn record_sample(&mut self, duration: Duration) {
        self.0.rotate_right(1);
        self.0[0] = duration;
    }

    /// Returns the lesser of the last two samples, which is short again directly after a slow period.
    pub fn get_lasting_duration(&self) -> Duration {
        self.0[0].min(self.0[1])
    }

    /// Returns the second longest sample, which covers most of a varying delay.
    pub fn get_high_duration(&self) -> Duration {
        let mut samples = self.0;
        samples.sort_unstable();
        samples[SAMPLE_COUNT - 2]
    }
}

//! The monotonic clock of a run.

use std::time::{Duration, Instant};

use selex_types::WallTime;

#[derive(Clone, Copy, Debug)]
pub struct RunClock {
    reference: Instant,
    reference_time: WallTime,
    start_time: WallTime,
}

impl RunClock {
    /// The run's time 0 is `start_time`, which may be in the future.
    pub fn new(start_time: WallTime) -> Self {
        Self { reference: Instant::now(), reference_time: WallTime::now(), start_time }
    }

    /// Returns the time of day, unaffected by steps of the system clock.
    pub fn get_timestamp(&self) -> WallTime {
        self.reference_time + self.reference.elapsed()
    }

    /// Returns the time since the start of the run, or 0 before it.
    pub fn get_time_us(&self) -> u64 {
        self.convert_to_run_time(self.get_timestamp())
    }

    pub fn convert_to_run_time(&self, timestamp: WallTime) -> u64 {
        timestamp.0.saturating_sub(self.start_time.0)
    }

    pub fn convert_to_timestamp(&self, time_us: u64) -> WallTime {
        self.start_time + Duration::from_micros(time_us)
    }

    pub fn convert_to_instant(&self, timestamp: WallTime) -> Instant {
        self.reference + timestamp.duration_since(self.reference_time)
    }

    /// Returns how long it is until `time_us` after the start of the run.
    pub fn get_duration_until(&self, time_us: u64) -> Duration {
        self.convert_to_timestamp(time_us).duration_since(self.get_timestamp())
    }
}

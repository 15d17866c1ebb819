//! The clock of a half's timers.

use std::time::Duration;

use selex_types::LocalTime;

/// The clock advances by at most this much between two inputs, so that a pause of this replica
/// does not look like a timeout of all the others.
const MAX_CLOCK_STEP: Duration = Duration::from_millis(30);

/// The monotonic clock without this replica's pauses.
pub(super) struct TimerClock {
    last_reading: LocalTime,
    time: LocalTime,
}

impl TimerClock {
    pub fn new(reading: LocalTime) -> Self {
        Self { last_reading: reading, time: reading }
    }

    /// Takes a `reading` of the monotonic clock, and returns the time.
    pub fn advance_to(&mut self, reading: LocalTime) -> LocalTime {
        self.time = self.time + reading.duration_since(self.last_reading).min(MAX_CLOCK_STEP);
        self.last_reading = reading;
        self.time
    }
}

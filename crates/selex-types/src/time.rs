//! The three kinds of time. Each has its own type, because they cannot be compared.
//!
//! | Type | Source | Use |
//! |---|---|---|
//! | [`Timestamp`] | blocks, and the block clock that replicas synchronize | deadlines, retention, replicated state |
//! | [`LocalTime`] | the monotonic clock of one process | timers and latencies |
//! | [`WallTime`] | the system clock, which may step | display, and measurements across machines |

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::identifier::define_identifiers;

macro_rules! define_times {
    ($($(#[$documentation:meta])* $name:ident;)*) => {$(
        define_identifiers! { $(#[$documentation])* $name(u64); }

        impl $name {
            /// Returns the time since `earlier`, or zero if `earlier` is later.
            pub fn duration_since(self, earlier: Self) -> Duration {
                Duration::from_micros(self.0.saturating_sub(earlier.0))
            }
        }

        /// Saturates.
        impl std::ops::Add<Duration> for $name {
            type Output = Self;

            fn add(self, duration: Duration) -> Self {
                Self(self.0.saturating_add(duration.as_micros().try_into().unwrap_or(u64::MAX)))
            }
        }

        /// Saturates.
        impl std::ops::Sub<Duration> for $name {
            type Output = Self;

            fn sub(self, duration: Duration) -> Self {
                Self(self.0.saturating_sub(duration.as_micros().try_into().unwrap_or(u64::MAX)))
            }
        }
    )*};
}

define_times! {
    /// Block time, in microseconds since the Unix epoch. It follows the replicas' system clocks, but
    /// not their steps.
    Timestamp;
    /// Monotonic time in microseconds. It has a meaning only within one process, and its default
    /// value is years before any reading.
    LocalTime;
    /// The system clock, in microseconds since the Unix epoch. It may step in either direction.
    WallTime;
}

/// The two clocks that a coordinator is given with each input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// Never decreases.
    pub local: LocalTime,
    /// An estimate of the time that a block proposed now would have. It can step slightly in either
    /// direction, and widely while its process starts.
    pub block: Timestamp,
}

static PROCESS_START: LazyLock<Instant> = LazyLock::new(Instant::now);

impl LocalTime {
    const FIRST_READING: Self = Self(1 << 50);

    /// Reads the monotonic clock. State machines take the time as an argument instead.
    pub fn now() -> Self {
        Self::FIRST_READING + PROCESS_START.elapsed()
    }

    /// Returns the instant at which [`Self::now`] reaches this time.
    pub fn to_instant(self) -> Instant {
        *PROCESS_START + self.duration_since(Self::FIRST_READING)
    }
}

impl WallTime {
    /// Reads the system clock.
    pub fn now() -> Self {
        Self(0) + SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
    }
}

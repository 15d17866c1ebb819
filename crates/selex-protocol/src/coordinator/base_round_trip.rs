//! Estimates a link's round trip without a queue (journal/bugs/drain-1-lost-objects-after-a-longer-round-trip.md).
//!
//! A longer route and a queue both make round trips late. A sender reacts to a late one by sending less,
//! which changes a queue of its own messages. So late round trips that then stay constant are the new base.

use std::time::Duration;

use selex_types::LocalTime;

/// Late round trips must stay constant for this long, plus two round trips for the sender's reaction.
const MIN_CONSTANT_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum RoundTripKind {
    Timely,
    Late,
    /// The base has risen to this round trip, and the late ones before it showed no queue.
    NewBase,
}

/// Consecutive late round trips that would all be timely with `min` as the base.
#[derive(Clone, Copy)]
struct LateSeries {
    started_at: LocalTime,
    min: Duration,
    max: Duration,
}

#[derive(Default)]
pub(crate) struct BaseRoundTrip {
    estimate: Option<Duration>,
    late_series: Option<LateSeries>,
}

impl BaseRoundTrip {
    pub fn get_estimate(&self) -> Duration {
        self.estimate.unwrap_or_default()
    }

    /// `round_trip` is late if it exceeds the base by over `max_queue_delay`. It raises the base by up to
    /// `max_step`, so that the base also follows a small rise, or a route whose jitter exceeds `max_queue_delay`.
    pub fn record_sample(
        &mut self,
        round_trip: Duration,
        max_step: Duration,
        max_queue_delay: Duration,
        now: LocalTime,
    ) -> RoundTripKind {
        let base = self.estimate.get_or_insert(round_trip);
        *base = round_trip.min(*base + max_step);
        let previous = self.late_series.take();
        if round_trip <= *base + max_queue_delay {
            return RoundTripKind::Timely;
        }
        let series = previous
            .map(|LateSeries { started_at, min, max }| LateSeries {
                started_at,
                min: min.min(round_trip),
                max: max.max(round_trip),
            })
            .filter(|series| series.max <= series.min + max_queue_delay)
            .unwrap_or(LateSeries { started_at: now, min: round_trip, max: round_trip });
        if now < series.started_at + MIN_CONSTANT_DURATION + 2 * series.min {
            self.late_series = Some(series);
            return RoundTripKind::Late;
        }
        *base = series.min;
        RoundTripKind::NewBase
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Records a round trip of 1 ms, and then `get_round_trip_ms(index)` every 100 ms for 20 s. Returns the
    /// index of the first new base.
    fn find_new_base(get_round_trip_ms: impl Fn(u32) -> u32) -> Option<u32> {
        let mut base = BaseRoundTrip { estimate: Some(MILLISECOND), late_series: None };
        (0..200).find(|&index| {
            let round_trip = get_round_trip_ms(index) * MILLISECOND;
            let now = LocalTime(0) + 100 * index * MILLISECOND;
            base.record_sample(round_trip, Duration::ZERO, 300 * MILLISECOND, now)
                == RoundTripKind::NewBase
        })
    }

    #[test]
    fn constant_late_round_trips_become_the_base() {
        assert_eq!(find_new_base(|index| 800 + index % 2 * 280), Some(26));
    }

    #[test]
    fn changing_queue_does_not_become_the_base() {
        assert_eq!(find_new_base(|index| 400 + index * 20), None);
        assert_eq!(find_new_base(|index| 5000 - index * 20), None);
        assert_eq!(find_new_base(|index| 400 + index % 10 * 50), None);
    }
}

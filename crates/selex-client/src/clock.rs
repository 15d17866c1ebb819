//! The cluster's time, from which deadlines and session identifiers derive.
//!
//! It is the median of the 2f + 1 latest times that replicas report, so it lies between those of two
//! correct ones. A report counts from its arrival, so a delay only makes deadlines earlier. Like the
//! link's round trip, which lengthens attempts, that delay is the one of the nearest f + 1 replicas. Between
//! reports it advances with the monotonic clock. The client's wall clock is never read.
//!
//! Under overload, a report may wait in queues for longer than a call's timeout, and every attempt
//! would then expire. So a replica's previous report stays in use as far as that delay explains the difference.
//! It loses the whole possible slew, since the delay may also be on the way to the replica.
//!
//! That time can be ahead of the block clocks, which slew back and which a block may precede. So no deadline
//! is later than the earliest time that the block clocks can have at its call's timeout. With recent
//! reports, the margin before that timeout covers the difference, unless the call is short.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use selex_types::timing::{GRACE_PERIOD, IDLE_TIMEOUT, POLL_INTERVAL, REFRESH_INTERVAL};
use selex_types::{BLOCK_CLOCK_SLEW_DIVISOR, MAX_BLOCK_TIME_LEAD, Quorums, ReplicaId, Timestamp};

use crate::delays::MIN_POLL_DELAY;
use crate::waiter::get_answer_margin;

/// How often a client requests the cluster's time.
pub(crate) const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(5);

/// Returns whether the margin of `timeout` does not cover how far a recent time can be ahead of the
/// block clocks. They slew back between two refreshes, and a leader may date its block ahead.
pub(crate) fn is_short_timeout(timeout: Duration) -> bool {
    get_answer_margin(timeout)
        < MAX_REFRESH_INTERVAL / BLOCK_CLOCK_SLEW_DIVISOR + MAX_BLOCK_TIME_LEAD
}

/// Returns the age of a report at which the possible slew equals the margin of `timeout`.
fn get_max_report_age(timeout: Duration) -> Duration {
    get_answer_margin(timeout) * BLOCK_CLOCK_SLEW_DIVISOR
}

/// The cluster's time at one instant of the monotonic clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TimeSample {
    time: Timestamp,
    /// The block clock was not earlier than this.
    block_clock: Timestamp,
    received_at: Instant,
    /// For a median, when the oldest of the 2f + 1 newest reports arrived.
    refreshed_at: Instant,
    /// How long the report was awaited.
    round_trip: Duration,
}

impl TimeSample {
    pub fn get_time(self, now: Instant) -> Timestamp {
        self.time + now.saturating_duration_since(self.received_at)
    }

    fn get_earliest_block_clock(self, now: Instant) -> Timestamp {
        self.block_clock + self.get_min_advance(now)
    }

    /// Returns how far the block clocks have at least advanced since the report.
    fn get_min_advance(self, now: Instant) -> Duration {
        let age = now.saturating_duration_since(self.received_at);
        age - age / BLOCK_CLOCK_SLEW_DIVISOR
    }

    /// Shortens the `lifetime` of an attempt that counts from `time`, so that the block clocks have
    /// reached its deadline at `ends_at`.
    pub fn limit_lifetime(self, lifetime: Duration, time: Timestamp, ends_at: Instant) -> Duration {
        lifetime.min(self.get_earliest_block_clock(ends_at).duration_since(time))
    }

    /// Returns the time from which the attempts of a call with `timeout` count their lifetime.
    pub fn get_signing_time(self, timeout: Duration, now: Instant) -> Timestamp {
        if !is_short_timeout(timeout) {
            return self.get_time(now);
        }
        let allowed_lead = get_answer_margin(timeout) - timeout / BLOCK_CLOCK_SLEW_DIVISOR;
        self.get_time(now).min(self.get_earliest_block_clock(now) + allowed_lead)
    }

    /// Returns whether a call with `timeout` should wait for new reports. [`Self::limit_lifetime`] makes
    /// any age safe, but the possible slew shortens an attempt. That is accepted while the margin covers it,
    /// or while it costs less than the wait of one round trip.
    pub fn is_too_old(self, timeout: Duration, now: Instant) -> bool {
        let max_slew = get_answer_margin(timeout).max(self.round_trip);
        let max_age = (max_slew * BLOCK_CLOCK_SLEW_DIVISOR).max(POLL_INTERVAL);
        is_short_timeout(timeout) && now.saturating_duration_since(self.refreshed_at) > max_age
    }
}

pub(crate) struct ClusterClock {
    quorums: Quorums,
    /// The latest report of each connected replica.
    samples: Vec<Option<TimeSample>>,
    median: Option<TimeSample>,
    /// The ordering delay that each replica has last reported.
    ordering_delays: Vec<Duration>,
    /// The highest that f + 1 of them reach.
    ordering_delay: Duration,
    requested_at: Instant,
    refresh_interval: Duration,
    /// When a call last needed that interval.
    limited_at: Instant,
    /// When a call last started, or was found to be waiting.
    active_at: Option<Instant>,
    is_doubtful: bool,
}

impl ClusterClock {
    pub fn new(quorums: Quorums, now: Instant) -> Self {
        let samples = vec![None; quorums.replica_count];
        Self {
            quorums,
            samples,
            median: None,
            ordering_delays: vec![Duration::ZERO; quorums.replica_count],
            ordering_delay: Duration::ZERO,
            requested_at: now,
            refresh_interval: MAX_REFRESH_INTERVAL,
            limited_at: now,
            active_at: None,
            is_doubtful: false,
        }
    }

    pub fn get_median(&self) -> Option<TimeSample> {
        self.median
    }

    /// `round_trip` is the time since the report was requested.
    pub fn record_time(
        &mut self,
        replica: ReplicaId,
        mut time: Timestamp,
        mut block_clock: Timestamp,
        round_trip: Duration,
        now: Instant,
    ) {
        if let Some(previous) = self.samples[replica.index()] {
            time = (previous.time + previous.get_min_advance(now)).clamp(time, time + round_trip);
            block_clock =
                previous.get_earliest_block_clock(now).clamp(block_clock, block_clock + round_trip);
        }
        self.samples[replica.index()] =
            Some(TimeSample { time, block_clock, received_at: now, refreshed_at: now, round_trip });
        self.update_median();
    }

    /// Returns how long a block takes to become final. f replicas cannot raise it.
    pub fn get_ordering_delay(&self) -> Duration {
        self.ordering_delay
    }

    pub fn record_ordering_delay(&mut self, replica: ReplicaId, delay: Duration) {
        self.ordering_delays[replica.index()] = delay;
        let mut delays = self.ordering_delays.clone();
        delays.sort_unstable();
        self.ordering_delay = delays[delays.len() - self.quorums.weak()];
    }

    pub fn remove_replica(&mut self, replica: ReplicaId) {
        self.record_ordering_delay(replica, Duration::ZERO);
        self.samples[replica.index()] = None;
        self.update_median();
    }

    /// Makes the next refresh early, after a sign that the time is wrong.
    pub fn mark_doubtful(&mut self) {
        self.is_doubtful = true;
    }

    /// Records that the client has a call.
    pub fn record_activity(&mut self, now: Instant) {
        self.active_at = Some(now);
    }

    /// Keeps the reports recent enough for calls with `timeout`, until there has been none for
    /// [`IDLE_TIMEOUT`]. The last eighth of the reports' age is longer than `timeout`, so it covers the round trip.
    pub fn limit_refresh_interval(&mut self, timeout: Duration, now: Instant) {
        self.record_activity(now);
        let interval =
            (get_max_report_age(timeout) * 7 / 8).clamp(POLL_INTERVAL, MAX_REFRESH_INTERVAL);
        if interval <= self.refresh_interval {
            (self.refresh_interval, self.limited_at) = (interval, now);
        }
    }

    /// While calls continue, only their timeouts set the interval. Otherwise a load that delays the
    /// reports would make every client ask for five times as many.
    pub fn get_refresh_time(&self) -> Instant {
        let Some(median) = self.median.filter(|_| !self.is_doubtful) else {
            return self.requested_at + POLL_INTERVAL;
        };
        let idle_refresh_at = self.requested_at + self.compute_idle_interval(median.round_trip);
        let idle_at = self.active_at.map_or(self.requested_at, |time| time + GRACE_PERIOD);
        idle_refresh_at.max(idle_at).min(self.requested_at + self.refresh_interval)
    }

    /// An idle client does not know its next timeout. On a distant link, its reports stay recent enough for the
    /// shortest one that a call could meet, since that call has no time to wait for new ones.
    fn compute_idle_interval(&self, round_trip: Duration) -> Duration {
        match round_trip < MIN_POLL_DELAY {
            true => MAX_REFRESH_INTERVAL,
            false => get_max_report_age(round_trip + self.ordering_delay).max(REFRESH_INTERVAL),
        }
    }

    /// Returns whether to ask the replicas for their times now. If they are asked anyway, that counts
    /// from half of the interval on.
    pub fn start_refresh(&mut self, is_asked_anyway: bool, now: Instant) -> bool {
        let interval = self.get_refresh_time() - self.requested_at;
        let is_due = self.requested_at + interval / if is_asked_anyway { 2 } else { 1 } <= now;
        if is_due {
            self.requested_at = now;
            self.is_doubtful = false;
            if now >= self.limited_at + IDLE_TIMEOUT {
                self.refresh_interval = MAX_REFRESH_INTERVAL;
            }
        }
        is_due
    }

    fn update_median(&mut self) {
        let mut samples: Vec<TimeSample> = self.samples.iter().flatten().copied().collect();
        samples.sort_by_key(|sample| Reverse(sample.received_at));
        self.median = samples.get(self.quorums.strong() - 1).map(|oldest| {
            let latest = samples[0].received_at;
            let compute_median = |get_value: fn(TimeSample, Instant) -> Timestamp| {
                let mut times = Vec::from_iter(samples.iter().map(|&it| get_value(it, latest)));
                *times.select_nth_unstable(samples.len() - self.quorums.weak()).1
            };
            TimeSample {
                time: compute_median(TimeSample::get_time),
                block_clock: compute_median(TimeSample::get_earliest_block_clock),
                received_at: latest,
                refreshed_at: oldest.received_at,
                round_trip: select_median(samples.iter().map(|sample| sample.round_trip)),
            }
        });
    }
}

/// Returns the lower median of `values`, which must not be empty.
fn select_median<T: Copy + Ord>(values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    let index = (values.len() - 1) / 2;
    *values.select_nth_unstable(index).1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_prompt_report_moves_the_time_back() {
        const SECOND: Duration = Duration::from_secs(1);
        for (delay, expected_ms) in [(2 * SECOND, 6860), (Duration::ZERO, 3000)] {
            let start = Instant::now();
            let mut clock = ClusterClock::new(Quorums { replica_count: 1 }, start);
            clock.record_time(ReplicaId(0), Timestamp(0), Timestamp(0), Duration::ZERO, start);
            assert!(clock.start_refresh(false, start + MAX_REFRESH_INTERVAL));
            let now = start + MAX_REFRESH_INTERVAL + delay;
            let time = Timestamp(0) + 3 * SECOND + delay;
            clock.record_time(ReplicaId(0), time, time, delay, now);
            assert_eq!(clock.get_median().unwrap().get_time(now), Timestamp(expected_ms * 1000));
        }
    }

    #[test]
    fn first_report_of_a_connection_sets_the_refresh_interval() {
        for (round_trip_ms, expected_ms) in [(1, 5000), (20, 1000), (120, 1500), (1000, 5000)] {
            let start = Instant::now();
            let mut clock = ClusterClock::new(Quorums { replica_count: 1 }, start);
            let now = start + Duration::from_millis(round_trip_ms);
            for _ in 0..2 {
                clock.record_time(ReplicaId(0), Timestamp(0), Timestamp(0), now - start, now);
                assert_eq!(clock.get_refresh_time() - start, Duration::from_millis(expected_ms));
            }
        }
    }

    #[test]
    fn delayed_report_shortens_the_refresh_interval_only_without_calls() {
        let (start, delay) = (Instant::now(), 2 * MIN_POLL_DELAY);
        let mut clock = ClusterClock::new(Quorums { replica_count: 1 }, start);
        clock.record_time(ReplicaId(0), Timestamp(0), Timestamp(0), delay, start + delay);
        assert_eq!(clock.get_refresh_time() - start, REFRESH_INTERVAL);
        let intervals = [0, 2, 9].map(|elapsed_s| {
            clock.limit_refresh_interval(IDLE_TIMEOUT, start + Duration::from_secs(elapsed_s));
            (clock.get_refresh_time() - start).as_secs()
        });
        assert_eq!(intervals, [2, 4, 5]);
    }

    #[test]
    fn slow_ordering_lengthens_the_refresh_interval_of_an_idle_client() {
        let (start, delay) = (Instant::now(), Duration::from_millis(40));
        let mut clock = ClusterClock::new(Quorums { replica_count: 1 }, start);
        clock.record_time(ReplicaId(0), Timestamp(0), Timestamp(0), delay, start + delay);
        clock.record_ordering_delay(ReplicaId(0), Duration::from_millis(200));
        assert_eq!(clock.get_refresh_time() - start, Duration::from_secs(3));
    }

    #[test]
    fn short_call_waits_only_if_the_slew_exceeds_both_its_margin_and_the_round_trip() {
        const TIMEOUT: Duration = Duration::from_millis(200);
        for (round_trip_ms, max_age_ms) in [(0, 2500), (20, 2500), (80, 4000), (140, 7000)] {
            let (start, round_trip) = (Instant::now(), Duration::from_millis(round_trip_ms));
            let mut clock = ClusterClock::new(Quorums { replica_count: 1 }, start);
            clock.record_time(ReplicaId(0), Timestamp(0), Timestamp(0), round_trip, start);
            let sample = clock.get_median().unwrap();
            let results = [max_age_ms, max_age_ms + 1]
                .map(|age_ms| sample.is_too_old(TIMEOUT, start + Duration::from_millis(age_ms)));
            assert_eq!(results, [false, true], "{round_trip_ms} ms");
        }
    }

    #[test]
    fn one_short_call_does_not_shorten_the_refresh_interval_for_ever() {
        let start = Instant::now();
        let mut clock = ClusterClock::new(Quorums { replica_count: 1 }, start);
        clock.record_time(ReplicaId(0), Timestamp(0), Timestamp(0), Duration::ZERO, start);
        clock.limit_refresh_interval(Duration::from_millis(1), start);
        let intervals = [IDLE_TIMEOUT / 2, IDLE_TIMEOUT].map(|elapsed| {
            assert!(clock.start_refresh(false, start + elapsed));
            clock.get_refresh_time() - (start + elapsed)
        });
        assert_eq!(intervals, [POLL_INTERVAL, MAX_REFRESH_INTERVAL]);
    }

    #[test]
    fn time_needs_a_quorum_and_ignores_a_faulty_report() {
        for faulty_time in [0, u64::MAX] {
            let now = Instant::now();
            let mut clock = ClusterClock::new(Quorums { replica_count: 4 }, now);
            for (replica, time) in [faulty_time, 1000, 1010].into_iter().enumerate() {
                assert!(clock.get_median().is_none());
                clock.record_time(
                    ReplicaId(replica as u8),
                    Timestamp(time),
                    Timestamp(time),
                    Duration::ZERO,
                    now,
                );
            }
            let time = clock.get_median().unwrap().get_time(now + Duration::from_micros(500));
            assert!((1500..=1510).contains(&time.0), "the time is {time}");
            clock.remove_replica(ReplicaId(1));
            assert!(clock.get_median().is_none());
        }
    }
}

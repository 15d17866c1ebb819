//! How many bytes may be proposed and not yet final.
//!
//! Voters refuse a block that arrives late, and the next leader would send the same requests behind
//! it. So the limit follows the rate at which bytes become final, which every replica can measure. It
//! doubles with each round of timely blocks that uses it, and shrinks while no block becomes final.
//!
//! A delay that persists at the least limit, as with slow log writes, is not caused by the limit. It is
//! the base delay, and only the excess over it counts as queueing.
//!
//! Acknowledgements wait for no log write, so they tell slow logs from slow links. The least limit
//! applies only to unacknowledged blocks, and shrinks while acknowledgements wait in a link's queue.
//!
//! Separately connected clients have an initial window each, as their TCP connections do. If thousands shared
//! one, a step in their load would find it closed, and each would send its requests to all replicas.

use std::time::Duration;

use selex_types::timing::PROGRESS_TIMEOUT;
use selex_types::{LocalTime, RoundTripEstimator, Window};

/// The limit is the sum of the final blocks' sizes, each of which decays with this time constant from its
/// proposal on. On a saturated link, blocks then become final after about 0.6 of this time.
const DECAY_TIME: Duration = Duration::from_secs(1);
/// The least limit directly after a final block, unless a link has had a queue.
const INITIAL_BYTES: usize = 64 << 10;
/// The initial window of each connected client, unless a link has had a queue.
const INITIAL_BYTES_PER_CLIENT: usize = 1 << 10;
const MIN_BYTES: usize = 8 << 10;
/// A block can raise the base delay only if neither its size nor the limit at its proposal exceeds this.
const MAX_SAMPLE_BYTES: usize = 2 * INITIAL_BYTES;
/// What a timely round trip restores of the least limit. There are at least four per second.
const RECOVERY_STEP_BYTES: u64 = 256;
/// What one restores that has waited at most [`MAX_IDLE_DELAY`], so that all returns within 7 s.
const IDLE_RECOVERY_STEP_BYTES: u64 = 2 << 10;
const MAX_IDLE_DELAY: Duration = Duration::from_millis(10);
const FORWARDING_DIVISOR: usize = 4;

pub(super) struct ByteWindow {
    /// The limit at `updated_at`.
    byte_count: usize,
    updated_at: LocalTime,
    /// The delay that last held the limit at its least, and at most twice each later delay.
    base_delay: Duration,
    /// Until then, the limit exceeds `MAX_SAMPLE_BYTES`.
    large_until: LocalTime,
    /// The round trip of a quorum without a queue.
    round_trip: RoundTripEstimator,
    /// The least limit, and its value after the last timely round trip.
    least: Window,
    timely_least: Window,
    client_count: usize,
}

impl Default for ByteWindow {
    fn default() -> Self {
        let (byte_count, updated_at, base_delay, large_until, round_trip) = Default::default();
        let least = Window::new(INITIAL_BYTES as u64, MIN_BYTES as u64);
        Self {
            byte_count,
            updated_at,
            base_delay,
            large_until,
            round_trip,
            least,
            timely_least: least,
            client_count: 0,
        }
    }
}

impl ByteWindow {
    /// Sets the number of separately connected clients.
    pub fn set_client_count(&mut self, client_count: usize) {
        self.client_count = client_count;
    }

    /// Records a block that became final `delay` after its proposal.
    pub fn record_final_block(
        &mut self,
        byte_count: usize,
        delay: Duration,
        ordering_delay: Duration,
        now: LocalTime,
    ) {
        let queueing_delay = delay.saturating_sub(self.base_delay);
        let sum = self.decay_bytes(self.byte_count, now)
            + apply_decay(byte_count, queueing_delay, DECAY_TIME);
        let is_sample = byte_count <= MAX_SAMPLE_BYTES && self.large_until + delay <= now;
        let prevents_growth = sum <= self.get_least_bytes() && queueing_delay > DECAY_TIME / 2;
        // A vote waits for one or two log writes, so delays without queueing vary by that factor.
        self.base_delay = self.base_delay.min(delay * 2);
        if is_sample && prevents_growth {
            // The old blocks that a replica applies after an outage must not count as timely.
            self.base_delay = delay.min(PROGRESS_TIMEOUT.max(ordering_delay * 2));
        }
        if sum > MAX_SAMPLE_BYTES {
            let ratio = sum as f64 / MAX_SAMPLE_BYTES as f64;
            self.large_until = now + self.get_decay_time().mul_f64(ratio.ln());
        }
        self.byte_count = sum.max(self.get_least_bytes());
        self.updated_at = now;
    }

    /// A round trip with a long wait in a link's queue halves the least limit. If that does not shorten
    /// the round trips, the route has become longer.
    pub fn record_round_trip(&mut self, round_trip: Duration, now: LocalTime) {
        let has_risen = self.round_trip.record_loaded_sample(
            now - round_trip,
            round_trip,
            self.least.is_minimal(),
        );
        if round_trip > self.round_trip.get_estimate() + DECAY_TIME / 2 {
            return self.least.shrink_to(self.least.get_limit() / 2);
        }
        if has_risen {
            self.least = self.timely_least;
        }
        let is_idle = round_trip <= self.round_trip.get_estimate() + MAX_IDLE_DELAY;
        let step_bytes = if is_idle { IDLE_RECOVERY_STEP_BYTES } else { RECOVERY_STEP_BYTES };
        self.least.grow_to((self.least.get_limit() + step_bytes).min(INITIAL_BYTES as u64));
        self.timely_least = self.least;
    }

    fn get_least_bytes(&self) -> usize {
        self.least.get_limit() as usize
    }

    /// Returns the size from which a proposer adds no request to its block.
    pub fn get_open_bytes(
        &self,
        unapplied_bytes: usize,
        unacknowledged_bytes: usize,
        now: LocalTime,
    ) -> usize {
        let limit_bytes = self.get_limit_bytes(now);
        let open_link_bytes =
            limit_bytes.min(self.get_least_bytes()).saturating_sub(unacknowledged_bytes);
        limit_bytes.saturating_sub(unapplied_bytes).max(open_link_bytes)
    }

    /// Returns whether this replica may forward a further request. Of those that it has forwarded, `pooled_bytes`
    /// are not yet ordered, and `unacknowledged_bytes` may still be on the links.
    ///
    /// Batches share the links with blocks and votes, so they get a part of the limit on blocks. On a slow link,
    /// they also stop at a backlog and after a queue. On a fast one they must not: each client would then send
    /// to all replicas, which makes a stall or an overload last. So only a queue closes the initial windows
    /// to batches, and late blocks do not.
    pub fn can_forward(
        &self,
        pooled_bytes: usize,
        unacknowledged_bytes: usize,
        now: LocalTime,
    ) -> bool {
        let limit_bytes = self.get_limit_bytes(now);
        let fast_link_bytes = (limit_bytes.saturating_sub(MAX_SAMPLE_BYTES) / FORWARDING_DIVISOR)
            .max(self.sum_initial_windows().saturating_sub(MAX_SAMPLE_BYTES));
        pooled_bytes.min(unacknowledged_bytes) < fast_link_bytes
            || self.get_least_bytes() == INITIAL_BYTES
                && pooled_bytes < limit_bytes / FORWARDING_DIVISOR
    }

    fn get_limit_bytes(&self, now: LocalTime) -> usize {
        self.decay_bytes(self.byte_count.max(self.sum_initial_windows()), now)
    }

    /// Returns the bytes of the clients' initial windows, which close as far as the least limit has shrunk.
    fn sum_initial_windows(&self) -> usize {
        self.client_count * INITIAL_BYTES_PER_CLIENT * (self.get_least_bytes() - MIN_BYTES)
            / (INITIAL_BYTES - MIN_BYTES)
    }

    /// Returns what remains at `now` of a limit that was `byte_count` at `updated_at`.
    fn decay_bytes(&self, byte_count: usize, now: LocalTime) -> usize {
        let age = now.duration_since(self.updated_at);
        apply_decay(byte_count, age, self.get_decay_time()).max(MIN_BYTES)
    }

    /// Returns the time constant of the limit, which must outlast a round of blocks to grow.
    fn get_decay_time(&self) -> Duration {
        DECAY_TIME + self.base_delay * 2
    }
}

fn apply_decay(byte_count: usize, age: Duration, decay_time: Duration) -> usize {
    (byte_count as f64 * (-age.div_duration_f64(decay_time)).exp()) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn initial_windows_close_to_blocks_in_a_stall_and_to_batches_after_queues() {
        let (mut window, now) = (ByteWindow::default(), LocalTime(1 << 50));
        window.set_client_count(3000);
        window.record_final_block(0, Duration::ZERO, Duration::ZERO, now);
        assert_eq!(window.get_limit_bytes(now), 3000 * INITIAL_BYTES_PER_CLIENT);
        assert_eq!(window.get_limit_bytes(now + 6 * DECAY_TIME), MIN_BYTES);
        assert!(window.can_forward(2 << 20, 2 << 20, now + 6 * DECAY_TIME));
        window.record_round_trip(Duration::from_millis(1), now);
        (0..3).for_each(|_| window.record_round_trip(DECAY_TIME, now));
        assert_eq!(window.get_limit_bytes(now), INITIAL_BYTES);
        assert!(!window.can_forward(0, 0, now));
    }

    /// See journal/bugs/fixes9-1-initial-windows-on-a-slow-link.md.
    #[test]
    #[should_panic(expected = "the first burst exceeds a second of a link with 4 Mbit/s")]
    fn first_burst_of_many_clients_leaves_a_slow_link_to_the_votes() {
        let (mut window, now) = (ByteWindow::default(), LocalTime(1 << 50));
        window.set_client_count(2000);
        window.record_round_trip(Duration::from_millis(1), now);
        assert!(
            !window.can_forward(500_000, 500_000, now),
            "the first burst exceeds a second of a link with 4 Mbit/s"
        );
    }

    #[test]
    fn forwarding_resumes_within_seconds_unless_the_link_still_has_a_queue() {
        for (round_trip_ms, is_expected) in [(2, true), (100, false)] {
            let (mut window, now) = (ByteWindow::default(), LocalTime(1 << 50));
            for (index, sample_ms) in [1, 1, 1, 1, 1000, 1000].into_iter().enumerate() {
                window.record_round_trip(
                    Duration::from_millis(sample_ms),
                    now + DECAY_TIME * index as u32 / 4,
                );
            }
            assert!(!window.can_forward(0, 0, now + 2 * DECAY_TIME));
            for index in 8..36 {
                window.record_round_trip(
                    Duration::from_millis(round_trip_ms),
                    now + DECAY_TIME * index / 4,
                );
            }
            assert_eq!(window.can_forward(0, 0, now + 9 * DECAY_TIME), is_expected);
        }
    }

    #[test]
    fn late_acknowledgement_or_backlog_stops_forwarding_only_at_a_low_rate() {
        for (byte_count, is_fast) in [(50_000, false), (5_000_000, true)] {
            let (mut window, now) = (ByteWindow::default(), LocalTime(1 << 50));
            window.record_final_block(byte_count, Duration::ZERO, Duration::ZERO, now);
            assert!(window.can_forward(0, byte_count, now));
            assert!(!window.can_forward(byte_count, byte_count, now));
            assert_eq!(window.can_forward(10 * byte_count, 0, now), is_fast);
            window.record_round_trip(Duration::from_millis(1), now);
            window.record_round_trip(DECAY_TIME, now + DECAY_TIME);
            assert_eq!(window.can_forward(0, 0, now + DECAY_TIME), is_fast);
        }
    }
}

//! Spreads bursts of page writes over time.
//!
//! All replicas write a checkpoint's changes at the same moment. A sync of the agreement log waits
//! for whatever its disk has queued, so writing them at full speed would stall ordering once per
//! checkpoint (journal/fault-latency.md). The rate limit is a multiple of the recent average rate,
//! so it grows exponentially under a sustained load.

use std::time::{Duration, Instant};

/// A chunk is what the rate limit allows in this time. Each is synced, which bounds the disk's queue.
const CHUNK_TIME_S: f64 = 0.015;
const MIN_BYTES_PER_SECOND: f64 = 20e6;
/// A periodic burst takes about the inverse of this as its share of the period.
const BURST_FACTOR: f64 = 1.8;
/// The time constant of the average rate.
const AVERAGING_TIME_S: f64 = 1.5;

pub(super) struct WritePacer {
    chunk_bytes: usize,
    average_bytes_per_second: f64,
    /// When the delay after the previous chunk ended.
    resumed_at: Instant,
}

impl WritePacer {
    pub fn new(now: Instant) -> Self {
        Self { chunk_bytes: 0, average_bytes_per_second: 0.0, resumed_at: now }
    }

    pub fn record_bytes(&mut self, byte_count: usize) {
        self.chunk_bytes += byte_count;
    }

    pub fn is_chunk_full(&self) -> bool {
        self.chunk_bytes as f64 >= self.get_rate_limit() * CHUNK_TIME_S
    }

    /// Ends the chunk, and returns the delay before the next write.
    pub fn finish_chunk(&mut self, now: Instant) -> Duration {
        let byte_count = std::mem::take(&mut self.chunk_bytes) as f64;
        let rate_limit = self.get_rate_limit();
        let resumed_at =
            now.max(self.resumed_at + Duration::from_secs_f64(byte_count / rate_limit));
        let decay = (-(resumed_at - self.resumed_at).as_secs_f64() / AVERAGING_TIME_S).exp();
        self.average_bytes_per_second =
            self.average_bytes_per_second * decay + byte_count / AVERAGING_TIME_S;
        self.resumed_at = resumed_at;
        resumed_at - now
    }

    fn get_rate_limit(&self) -> f64 {
        MIN_BYTES_PER_SECOND.max(BURST_FACTOR * self.average_bytes_per_second)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK_BYTES: usize = 256 << 10;

    /// Returns the total delay of `byte_count` bytes that are written from `start` on.
    fn write_burst(pacer: &mut WritePacer, start: Instant, byte_count: usize) -> Duration {
        (0..byte_count / CHUNK_BYTES).fold(Duration::ZERO, |elapsed, _| {
            pacer.record_bytes(CHUNK_BYTES);
            elapsed + pacer.finish_chunk(start + elapsed)
        })
    }

    #[test]
    fn periodic_bursts_take_about_half_of_their_period() {
        let start = Instant::now();
        let mut pacer = WritePacer::new(start);
        let durations: Vec<Duration> = (1..10)
            .map(|index| write_burst(&mut pacer, start + Duration::from_secs(index), 15 << 20))
            .collect();
        assert!((400..650).contains(&durations[8].as_millis()), "{durations:?}");
    }

    #[test]
    fn sustained_writes_raise_the_limit() {
        let start = Instant::now();
        let duration = write_burst(&mut WritePacer::new(start), start, 10 << 30);
        assert!(duration < Duration::from_secs(15), "{duration:?}");
    }
}

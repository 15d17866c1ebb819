//! How long a separate worker may be silent before its link is closed.
//!
//! A worker that leaves loses its cache, its persist jobs and its buckets, and its replica must recover
//! again. That work makes a worker without spare CPU time silent more often, so the timeout follows the
//! worker's recent silences (journal/bugs/check-1-recovery-on-starved-cores.md).

use std::time::Duration;

use selex_types::LocalTime;
use selex_types::timing::{IDLE_TIMEOUT, PROGRESS_TIMEOUT};

/// The timeout is this multiple of the longest recent silence.
const SILENCE_FACTOR: f64 = 3.0;

/// One worker's timeout, which outlives its links.
#[derive(Default)]
pub(super) struct WorkerTimeout {
    longest_silence: Duration,
    recorded_at: LocalTime,
}

impl WorkerTimeout {
    /// Records a silence that has ended with a frame or with the timeout.
    pub fn record_silence(&mut self, silence: Duration, now: LocalTime) {
        (self.longest_silence, self.recorded_at) = (self.compute_silence(now).max(silence), now);
    }

    /// The transport closes a link that is silent for [`PROGRESS_TIMEOUT`].
    pub fn compute_timeout(&self, min_timeout: Duration, now: LocalTime) -> Duration {
        self.compute_silence(now).mul_f64(SILENCE_FACTOR).min(PROGRESS_TIMEOUT).max(min_timeout)
    }

    /// Returns the longest silence, which halves per [`IDLE_TIMEOUT`].
    fn compute_silence(&self, now: LocalTime) -> Duration {
        let half_life_count = now.duration_since(self.recorded_at).div_duration_f64(IDLE_TIMEOUT);
        self.longest_silence.mul_f64((-half_life_count).exp2())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_rises_with_each_expiry_and_returns_to_the_minimum() {
        let (mut timeout, min_timeout) = (WorkerTimeout::default(), Duration::from_millis(250));
        let start = LocalTime::default();
        let expiries_ms = [(); 5].map(|()| {
            let silence = timeout.compute_timeout(min_timeout, start);
            timeout.record_silence(silence, start);
            silence.as_millis()
        });
        assert_eq!(expiries_ms, [250, 750, 2250, 3000, 3000]);
        let later_ms = [2, 3, 6].map(|count| {
            let now = start + count * IDLE_TIMEOUT;
            timeout.record_silence(Duration::from_millis(50), now);
            timeout.compute_timeout(min_timeout, now).as_millis()
        });
        assert_eq!(later_ms, [2250, 1125, 250]);
    }
}

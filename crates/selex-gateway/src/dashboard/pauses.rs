//! Detects pauses of this process, which fail queries to replicas that work.

use std::pin::pin;
use std::time::Duration;

use selex_types::timing::POLL_INTERVAL;
use tokio::time::{Instant, timeout};

/// A shorter pause leaves a query half of its timeout.
const MIN_PAUSE: Duration = super::QUERY_TIMEOUT.checked_div(2).unwrap();
/// The time to connect after the start, or after a pause in which the replicas closed the connections.
const RECONNECT_TIME: Duration = Duration::from_millis(1500);

pub(super) struct PauseDetector {
    checked_at: Instant,
    resumed_at: Instant,
}

impl PauseDetector {
    pub fn new() -> Self {
        Self { checked_at: Instant::now(), resumed_at: Instant::now() }
    }

    /// Awaits `future`, and records any pause since the previous call returned.
    pub async fn monitor_future<T>(&mut self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        loop {
            let result = timeout(POLL_INTERVAL, &mut future).await;
            let now = Instant::now();
            if now - self.checked_at >= MIN_PAUSE {
                self.resumed_at = now;
            }
            self.checked_at = now;
            if let Ok(output) = result {
                return output;
            }
        }
    }

    /// Returns whether a pause, or the start, may have failed a query that began at `started_at`.
    pub fn has_affected_query(&self, started_at: Instant) -> bool {
        started_at < self.resumed_at + RECONNECT_TIME
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{advance, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_query_is_distinguished_from_a_pause() {
        let mut pauses = PauseDetector::new();
        for _ in 0..2 {
            assert!(pauses.has_affected_query(Instant::now()));
            pauses.monitor_future(sleep(RECONNECT_TIME)).await;
            let started_at = Instant::now();
            pauses.monitor_future(sleep(2 * MIN_PAUSE)).await;
            assert!(!pauses.has_affected_query(started_at));
            pauses.monitor_future(advance(2 * MIN_PAUSE)).await;
            assert!(pauses.has_affected_query(started_at));
        }
    }
}

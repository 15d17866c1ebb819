//! Limits concurrent downloads to what the link delivers in about two seconds plus a few round trips.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

const MIN_DOWNLOAD_COUNT: usize = 4;
pub(super) const MAX_DOWNLOAD_COUNT: usize = 4096;
/// As many downloads may run as have succeeded in this time plus `ROUND_TRIP_COUNT` round trips.
const TARGET_DELAY: Duration = Duration::from_secs(2);
/// More than one, so that the window grows at any round trip.
const ROUND_TRIP_COUNT: u32 = 3;

#[derive(Default)]
struct Usage {
    running_count: usize,
    /// Newest first.
    success_times: VecDeque<Instant>,
    /// The time of the fastest download.
    round_trip: Option<Duration>,
}

impl Usage {
    fn has_capacity(&self) -> bool {
        let period = TARGET_DELAY + ROUND_TRIP_COUNT * self.round_trip.unwrap_or_default();
        self.running_count < MIN_DOWNLOAD_COUNT
            || self.success_times.get(self.running_count).is_some_and(|it| it.elapsed() < period)
    }
}

#[derive(Default)]
pub(super) struct Window {
    /// Admits downloads in the order of their arrival.
    queue: Mutex<()>,
    usage: watch::Sender<Usage>,
}

struct Slot<'a>(&'a Window);

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.0.usage.send_modify(|usage| usage.running_count -= 1);
    }
}

impl Window {
    /// Runs `download` once the window has capacity.
    pub async fn run_download<T, E>(
        &self,
        download: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let _slot = self.acquire_slot().await;
        let started_at = Instant::now();
        let value = download.await?;
        self.usage.send_modify(|usage| {
            let duration = started_at.elapsed();
            usage.round_trip = Some(usage.round_trip.map_or(duration, |it| it.min(duration)));
            usage.success_times.push_front(Instant::now());
            usage.success_times.truncate(MAX_DOWNLOAD_COUNT);
        });
        Ok(value)
    }

    async fn acquire_slot(&self) -> Slot<'_> {
        let _turn = self.queue.lock().await;
        drop(self.usage.subscribe().wait_for(Usage::has_capacity).await);
        self.usage.send_modify(|usage| usage.running_count += 1);
        Slot(self)
    }
}

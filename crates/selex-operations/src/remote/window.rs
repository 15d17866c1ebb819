//! Limits concurrent downloads to what the link delivers in [`GRACE_PERIOD`] plus two round trips.

use std::collections::VecDeque;

use selex_types::RoundTripEstimator;
use selex_types::timing::GRACE_PERIOD;
use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

const MIN_DOWNLOAD_COUNT: usize = 4;
pub(super) const MAX_DOWNLOAD_COUNT: usize = 4096;

#[derive(Default)]
struct Usage {
    running_count: usize,
    /// Newest first.
    success_times: VecDeque<Instant>,
    round_trip: RoundTripEstimator<Instant>,
}

impl Usage {
    fn has_capacity(&self) -> bool {
        let period = self.round_trip.get_timeout(GRACE_PERIOD);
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
            let is_minimal = usage.running_count <= MIN_DOWNLOAD_COUNT;
            usage.round_trip.record_loaded_sample(started_at, started_at.elapsed(), is_minimal);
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

//! Limits concurrent downloads to what the link delivers in about two seconds.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

const MIN_DOWNLOAD_COUNT: usize = 4;
pub(super) const MAX_DOWNLOAD_COUNT: usize = 64;
/// As many downloads may run as have succeeded in this time.
const TARGET_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Usage {
    running_count: usize,
    success_times: VecDeque<Instant>,
}

impl Usage {
    fn has_capacity(&self) -> bool {
        let recent = self.success_times.iter().filter(|time| time.elapsed() < TARGET_DELAY);
        self.running_count < recent.count().max(MIN_DOWNLOAD_COUNT)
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
        let value = download.await?;
        self.usage.send_modify(|usage| {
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

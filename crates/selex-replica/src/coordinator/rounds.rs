//! Runs a half's driver in rounds. A round takes a bounded number of events from each queue, and then
//! performs the resulting actions together, so batches grow with the load.

use std::future::poll_fn;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use selex_types::{Activity, ActivityRecorder};

pub(super) trait Driver {
    /// Runs a round, or returns `Pending` if there is no event.
    fn poll_round(&mut self, context: &mut Context) -> Poll<anyhow::Result<()>>;

    fn has_queued_events(&self) -> bool;
}

/// Records each round as one `activity`. Returns only with an error.
pub(super) async fn run_rounds<T>(
    mut driver: impl Driver,
    activity: Activity,
    recorder: ActivityRecorder,
) -> anyhow::Result<T> {
    loop {
        poll_fn(|context| {
            let started_at = Instant::now();
            let result = ready!(driver.poll_round(context));
            recorder.record_duration(activity, started_at.elapsed());
            Poll::Ready(result)
        })
        .await?;
        if driver.has_queued_events() {
            // On a shared thread, the first yield polls the sockets. The second lets agreement handle
            // what they had and send its votes, so that a backlog delays each vote by one round at most.
            tokio::task::yield_now().await;
            tokio::task::yield_now().await;
        }
    }
}

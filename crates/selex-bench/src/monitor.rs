//! Polls the status of every replica. Each has its own task, so a paused one delays no other.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};

use selex_types::timing::REPEAT_INTERVAL;
use selex_types::{ReplicaSet, ReplicaStatus};
use tokio::sync::Notify;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::clock::RunClock;
use crate::connection::{Connection, QUERY_TIMEOUT};
use crate::recording::StatusSample;

/// The tasks end once it is dropped.
pub struct StatusMonitor {
    statuses: Receiver<StatusSample>,
    poll_requested: Arc<Notify>,
    _stop: DropGuard,
}

impl StatusMonitor {
    pub fn start(connection: &Connection, replicas: ReplicaSet, clock: RunClock) -> Self {
        let (sender, statuses) = channel();
        let (poll_requested, stop) = (Arc::new(Notify::new()), CancellationToken::new());
        for replica in replicas.iter() {
            let (client, sender) = (connection.client.clone(), sender.clone());
            let (poll_requested, stop) = (poll_requested.clone(), stop.clone());
            connection.runtime.spawn(async move {
                tokio::time::sleep(clock.get_duration_until(0).saturating_sub(REPEAT_INTERVAL))
                    .await;
                while !stop.is_cancelled() {
                    if let Ok(status) = client.get_replica_status(replica, QUERY_TIMEOUT).await {
                        let status = ReplicaStatus { replica, ..status };
                        sender.send(StatusSample { time_us: clock.get_time_us(), status }).ok();
                    }
                    tokio::time::timeout(REPEAT_INTERVAL, poll_requested.notified()).await.ok();
                }
            });
        }
        Self { statuses, poll_requested, _stop: stop.drop_guard() }
    }

    /// Polls now, so that the counters of a replica that is about to be killed are not lost.
    pub fn request_poll(&self) {
        self.poll_requested.notify_waiters();
    }

    pub fn drain_samples(&self) -> impl Iterator<Item = StatusSample> {
        self.statuses.try_iter()
    }
}

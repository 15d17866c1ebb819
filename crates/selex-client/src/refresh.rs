//! Follows membership changes. A newer membership is adopted only when f + 1 current members report
//! it, so at least one correct replica has stated it.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use selex_types::timing::{IDLE_TIMEOUT, REFRESH_INTERVAL};
use selex_types::{Membership, Query, QueryResponse};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};

use crate::client::send_query;
use crate::clock::MAX_REFRESH_INTERVAL;
use crate::delays::MAX_RETRY_DELAY;
use crate::driver::{Command, Shared};

/// Checks at the start, after a wrong key or reports of a newer epoch, and repeatedly while too few
/// replicas report, until the client is dropped.
pub(crate) async fn follow_membership(
    commands: mpsc::WeakUnboundedSender<Command>,
    shared: Arc<Shared>,
) {
    while let Some(sender) = commands.upgrade() {
        let current = shared.membership.borrow().clone();
        if let Some(newer) = find_newer_membership(&sender, &current).await {
            tracing::info!(epoch = newer.epoch, "adopted a new membership");
            // The driver outlives every strong sender, unless the runtime is shutting down.
            let _ = sender.send(Command::SetMembership(newer));
        }
        drop(sender);
        tokio::time::sleep(MAX_RETRY_DELAY).await;
        while timeout(MAX_REFRESH_INTERVAL, shared.membership_check.notified()).await.is_err()
            && shared.time_sample.lock().is_some()
            && commands.strong_count() > 0
        {}
    }
}

async fn find_newer_membership(
    commands: &mpsc::UnboundedSender<Command>,
    current: &Membership,
) -> Option<Membership> {
    let ask = |replica| send_query(commands, replica, Query::Membership, IDLE_TIMEOUT);
    let mut responses: FuturesUnordered<_> = current.quorums().all().iter().map(ask).collect();
    let mut reports = Vec::new();
    let started_at = Instant::now();
    let mut deadline = started_at + IDLE_TIMEOUT;
    while let Ok(Some(response)) = timeout_at(deadline, responses.next()).await {
        if responses.len() == current.quorums().max_faults() {
            deadline = Instant::now() + started_at.elapsed().max(REFRESH_INTERVAL);
        }
        if let Ok(QueryResponse::Membership(report)) = response
            && report.epoch > current.epoch
            && report.members.len() == current.members.len()
        {
            let earlier_count = reports.iter().filter(|earlier| **earlier == report).count();
            if earlier_count + 1 >= current.quorums().weak() {
                return Some(report);
            }
            reports.push(report);
        }
    }
    None
}

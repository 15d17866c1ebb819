//! Decides whether this replica executes a request in place of one of its executors.
//!
//! Every replica decides alone, by the ranking of the request's bucket. A substitute replaces an
//! executor that is suspected, contradicted or overdue, and the request may depend on it. A hedge
//! replaces one that is only late. It saves time and nothing else, so it needs spare capacity.
//!
//! An executor that is only overdue may still deliver, so its substitute may be redundant. An
//! overloaded replica adds no more of those than of hedges (journal/redundant-work-under-overload.md).

use std::time::Duration;

use selex_types::{ReplicaId, ReplicaSet, Sequence, WorkerAddress};

use super::log::{Execution, Purpose};
use super::{RequestTracker, StoredRequest};
use crate::coordinator::detector::WorkerHealth;
use crate::coordinator::{Context, Outbox};

/// From this many timeouts on, every replica executes.
pub(super) const LAST_ROUND: u32 = 4;

impl RequestTracker {
    /// Executes the request if this replica is a substitute after `timeout_count` timeouts, or if
    /// it is to hedge the request.
    pub(super) fn escalate_request(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
        timeout_count: u32,
    ) {
        let stored = &self.log[sequence];
        // Peers count on no replica that declines tasks, so another takes its turn until a timeout.
        if stored.execution != Execution::NotStarted
            || (context.declines_tasks() && timeout_count == 0)
        {
            return;
        }
        let (hedge_round, executors) =
            (compute_hedge_round(context, stored), stored.assignment.executors);
        if timeout_count == 0
            && hedge_round == 0
            && !stored.tally.has_mismatch()
            && self.find_slow_replicas(context, stored, executors, WorkerHealth::Stalled).is_empty()
        {
            return;
        }
        let all = context.quorums.all();
        let anchor = stored.assignment.get_anchor(context.config.replica);
        let suspected = self.find_slow_replicas(context, stored, all, WorkerHealth::Recovering);
        if timeout_count >= LAST_ROUND || is_replacement(context, stored, suspected, timeout_count)
        {
            let worker = if is_replacement(context, stored, context.suspicion.faulty, 0) {
                self.loads.choose_worker(context, anchor)
            } else {
                self.loads.admit_substitute(context, anchor, stored.get_charged_cost_us())
            };
            if worker.is_some() {
                self.start_execution(context, outbox, sequence, Purpose::Substitute, worker);
            }
            return;
        }
        let stalled = self.find_slow_replicas(context, stored, all, WorkerHealth::Stalled);
        if !stored.timing.is_late
            && !stored.timing.has_low_priority
            && is_replacement(context, stored, stalled, hedge_round)
            && let Some(worker) =
                self.loads.admit_hedge(context, anchor, stored.get_charged_cost_us())
        {
            self.start_execution(context, outbox, sequence, Purpose::Hedge, Some(worker));
        }
    }

    /// Returns the `replicas` that are suspected, or whose worker for `stored` has `health` or worse.
    fn find_slow_replicas(
        &self,
        context: &Context,
        stored: &StoredRequest,
        replicas: ReplicaSet,
        health: WorkerHealth,
    ) -> ReplicaSet {
        let is_slow = |&replica: &ReplicaId| {
            let bucket = stored.assignment.get_anchor(replica).bucket;
            self.owners[replica.index()].get_owner(bucket).is_some_and(|worker| {
                context.suspicion.get_worker_health(WorkerAddress { replica, worker }) >= health
            })
        };
        let candidates = context.suspicion.slow_worker_replicas.intersection(replicas);
        let suspected = context.suspicion.suspected.intersection(replicas);
        suspected.union(candidates.iter().filter(is_slow).collect())
    }
}

/// Returns 1 once the hedge delay has passed for each missing receipt: several usually have one
/// cause, which would delay their hedges too. Returns 2 once that hedge is late as well, or did not
/// start because its replica is busy.
fn compute_hedge_round(context: &Context, stored: &StoredRequest) -> u32 {
    let lag = stored.timing.get_lag(context.now).unwrap_or_default();
    if lag <= context.suspicion.hedge_delay {
        return 0;
    }
    let missing_count = context.quorums.weak().saturating_sub(stored.tally.get_senders().len());
    let delay = context.suspicion.hedge_delay * missing_count.max(1) as u32;
    let hedge_time =
        Duration::from_micros(stored.get_charged_cost_us()) + 2 * context.suspicion.hedge_delay;
    u32::from(lag > delay) + u32::from(lag > delay + hedge_time)
}

/// Returns whether this replica is needed for f + 1 receipts without the `excluded` replicas. In
/// round 0 the other executors are expected to deliver. Each later round adds as many replacements
/// as receipts are missing.
fn is_replacement(
    context: &Context,
    stored: &StoredRequest,
    excluded: ReplicaSet,
    round: u32,
) -> bool {
    let executors = stored.assignment.executors;
    let unavailable = stored.tally.get_senders().union(excluded);
    let pending = if round == 0 { executors.difference(unavailable) } else { ReplicaSet::EMPTY };
    let expected_count = stored.tally.count_reliable_receipts(excluded) + pending.len();
    let missing_count = context.quorums.weak().saturating_sub(expected_count);
    let candidates = context.quorums.all().difference(executors.union(unavailable));
    let count = missing_count * round.max(1) as usize;
    context.is_substitute(stored.assignment.primary_bucket, candidates, count)
}

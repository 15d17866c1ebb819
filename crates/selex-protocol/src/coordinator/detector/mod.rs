//! Judges peers by what the other components observe of them.
//!
//! Each reaction needs stronger evidence than the one before, because it costs more:
//!
//! | Evidence | Reaction |
//! |---|---|
//! | A worker stalls | Its requests are hedged at once, within a budget |
//! | A worker's receipts are often overdue | Each of its requests gets a substitute |
//! | That holds for most of a replica's workers, or it is silent or declines tasks | This replica's blocks avoid it |
//! | Proof of a fault, or a long silence | A report. f + 1 of them demote it, which moves data |
//!
//! None of them affects what a replica accepts as true.

mod breaker;
mod faults;
mod lags;
mod lateness;
mod probing;
mod reporting;
#[cfg(test)]
mod tests;
mod votes;

use std::collections::BTreeMap;
use std::time::Duration;

use selex_types::{
    FaultKind, LocalTime, ReplicaId, ReplicaSet, Report, Sequence, Signed, WorkerAddress, WorkerId,
    WrongReceipt,
};

use super::Context;
use faults::FaultRecord;
use lags::RecentLags;
use lateness::Lateness;
pub(crate) use lateness::WorkerHealth;
pub(crate) use probing::Prober;
pub(crate) use votes::VoteReviewer;

/// A receipt is overdue after this many times the hedge delay of a busy replica.
const TIMEOUT_FACTOR: u32 = 4;
/// The cluster is busy once requests were ordered in this many consecutive ticks.
const MIN_BUSY_TICK_COUNT: u64 = 4;

/// What a component has seen of one replica. A late `worker` is the owner of the request's bucket.
#[derive(Debug, PartialEq)]
pub(crate) enum Observation {
    /// Its heartbeat says that it is ready.
    Ready,
    /// Its receipt arrived `lag` after the request's first, and was not overdue.
    Receipt { worker: WorkerId, sequence: Sequence, lag: Duration },
    /// Its receipt has been missing for the hedge delay.
    Late { worker: WorkerId, sequence: Sequence },
    /// Its receipt has been missing for a whole timeout.
    Overdue { worker: WorkerId },
    /// It sent something that is provably wrong.
    Fault(FaultKind),
    /// Its receipt is impossible, or contradicts the certified outcome.
    WrongReceipt(WrongReceipt),
    /// Its vote for a stable checkpoint. A complete one matched, and claimed the replica's buckets.
    CheckpointVote { is_complete: bool, incomplete_bucket_count: usize },
}

/// The detector's conclusions, for the other components.
#[derive(Clone, Debug, Default)]
pub(crate) struct Suspicion {
    /// Replicas whose receipts nothing waits for: at most f besides the demoted ones, and never this one.
    pub suspected: ReplicaSet,
    /// The suspected replicas that should get no requests.
    pub avoided: ReplicaSet,
    /// The suspected replicas that are silent, demoted or proven wrong, and not only late.
    pub faulty: ReplicaSet,
    /// The other replicas' workers that are not timely, sorted by address.
    pub slow_workers: Vec<(WorkerAddress, WorkerHealth)>,
    /// The replicas of `slow_workers`.
    pub slow_worker_replicas: ReplicaSet,
    /// The lag from which a hedge probably finishes before a typical replica's late receipt.
    pub hedge_delay: Duration,
    pub receipt_timeout: Duration,
}

impl Suspicion {
    pub fn get_worker_health(&self, worker: WorkerAddress) -> WorkerHealth {
        let index = self.slow_workers.binary_search_by_key(&worker, |&(address, _)| address);
        index.map_or(WorkerHealth::Timely, |index| self.slow_workers[index].1)
    }
}

/// Reasons to suspect a replica, weakest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    Recovering,
    Failing,
    Declining,
    Demotion,
    Proof,
    Silence,
}

pub(super) struct FailureDetector {
    /// These two have an entry per replica.
    lateness: Vec<Lateness>,
    faults: Vec<FaultRecord>,
    /// The latest report of each reporter on each subject.
    reports: BTreeMap<(ReplicaId, ReplicaId), Signed<Report>>,
    /// When this replica was last not ready.
    not_ready_at: LocalTime,
    /// The last ordered request at the previous tick.
    previous_sequence: Sequence,
    busy_tick_count: u64,
}

impl FailureDetector {
    pub fn new(context: &Context) -> Self {
        let replicas = || context.quorums.all().iter();
        Self {
            lateness: replicas().map(|_| Lateness::default()).collect(),
            faults: replicas().map(|_| FaultRecord::new(context.now)).collect(),
            reports: BTreeMap::new(),
            not_ready_at: context.now,
            previous_sequence: context.state.position.sequence,
            busy_tick_count: 0,
        }
    }

    fn is_responsive(&self, context: &Context, peer: ReplicaId) -> bool {
        self.faults[peer.index()].get_silence(context.now) < context.config.tuning.suspicion_silence
    }

    /// Returns the replicas that lack buckets and are making progress in repairing them.
    pub fn find_refilling(&self, context: &Context) -> ReplicaSet {
        let replicas = context.quorums.all().iter();
        replicas.filter(|peer| self.faults[peer.index()].is_refilling(context.now)).collect()
    }

    pub fn record_observation(
        &mut self,
        context: &Context,
        peer: ReplicaId,
        observation: Observation,
    ) {
        if !context.get_peer_ids().contains(peer) {
            return;
        }
        let (lateness, faults) = (&mut self.lateness[peer.index()], &mut self.faults[peer.index()]);
        let (now, hedge_delay) = (context.now, context.suspicion.hedge_delay);
        match observation {
            Observation::Ready => faults.record_ready(now),
            Observation::Receipt { worker, sequence, lag } => {
                lateness.record_receipt(worker, sequence, lag, hedge_delay, now);
            }
            Observation::Late { worker, sequence } => {
                lateness.record_late(worker, sequence, hedge_delay, now)
            }
            Observation::Overdue { worker } => {
                lateness.record_overdue(worker, context.suspicion.receipt_timeout, now)
            }
            Observation::Fault(kind) => faults.record_proof(kind, now),
            Observation::WrongReceipt(receipt) => faults.record_wrong_receipt(receipt, now),
            Observation::CheckpointVote { is_complete, incomplete_bucket_count } => {
                faults.record_checkpoint_vote(is_complete);
                faults.record_incomplete_buckets(incomplete_bucket_count, now);
            }
        }
    }

    /// Call it once per tick.
    pub fn compute_suspicion(&mut self, context: &Context) -> Suspicion {
        let demoted = context.state.control.get_demoted();
        let (mut suspects, mut slow_workers) = (Vec::new(), Vec::new());
        for replica in context.get_peer_ids().iter() {
            let record = &context.state.control.replicas[replica.index()];
            if record.demotion.is_none() {
                self.faults[replica.index()]
                    .record_restoration(record.changed_at, context.state.position.sequence);
            }
            let mut workers = self.rate_workers(context, replica);
            // With the workers sorted by health, most are at least as bad as this one.
            let majority =
                workers.get(workers.len().saturating_sub(1) / 2).map(|&(_, health)| health);
            let evidence = match majority {
                _ if !self.is_responsive(context, replica) => Some(Evidence::Silence),
                _ if self.faults[replica.index()].find_proof(context.now).is_some() => {
                    Some(Evidence::Proof)
                }
                _ if demoted.contains(replica) => Some(Evidence::Demotion),
                _ if context.peers.get_heartbeat(replica).declines_tasks => {
                    Some(Evidence::Declining)
                }
                Some(WorkerHealth::Failing) => Some(Evidence::Failing),
                Some(WorkerHealth::Recovering) => Some(Evidence::Recovering),
                _ => None,
            };
            if let Some(evidence) = evidence {
                suspects.push((evidence, replica));
                // It gets substitutes as one of the suspects, or only hedges.
                workers.iter_mut().for_each(|(_, health)| *health = WorkerHealth::Stalled);
            }
            slow_workers
                .extend(workers.into_iter().filter(|&(_, health)| health != WorkerHealth::Timely));
        }
        suspects.sort_unstable();
        // Busy replicas cannot take over the work of over f others, so further lateness then adds no
        // more than hedges. Others can spare their callers a distant replica after the loss of a site.
        let max_load =
            context.config.tuning.max_hedge_queue * context.workers.count_threads() as u32;
        let has_capacity = Duration::from_micros(context.mean_load_us.into()) < max_load;
        let max_count = context.quorums.max_faults() + if has_capacity { demoted.len() } else { 0 };
        let suspects = suspects.iter().rev().take(max_count);
        let select_suspects = |min_evidence| -> ReplicaSet {
            let selected = suspects.clone().filter(|(evidence, _)| *evidence >= min_evidence);
            selected.map(|&(_, replica)| replica).collect()
        };
        let suspected = select_suspects(Evidence::Recovering);
        slow_workers.retain(|(address, _)| !suspected.contains(address.replica));
        slow_workers.sort_unstable();

        let limits = [self.update_min_hedge_delay(context), context.config.tuning.max_hedge_delay];
        let stall_delay = self.compute_median(context, |lags| lags.compute_stall_delay(limits));
        let hedge_delay = context.idle_capacity.map_or(stall_delay, |idle| {
            self.compute_median(context, |lags| lags.compute_tail_delay(idle)).min(stall_delay)
        });
        Suspicion {
            suspected,
            avoided: select_suspects(Evidence::Failing),
            faulty: select_suspects(Evidence::Demotion),
            slow_worker_replicas: slow_workers.iter().map(|(address, _)| address.replica).collect(),
            slow_workers,
            hedge_delay: hedge_delay.max(limits[0]),
            receipt_timeout: context
                .config
                .tuning
                .min_receipt_timeout
                .max(TIMEOUT_FACTOR * stall_delay),
        }
    }

    /// At most f of the 3f peers are faulty, so the median of their delays lies between correct ones.
    fn compute_median(
        &self,
        context: &Context,
        compute_delay: impl Fn(&RecentLags) -> Duration,
    ) -> Duration {
        let peers = context.get_peer_ids().difference(context.state.control.get_demoted()).iter();
        let mut delays: Vec<_> =
            peers.map(|peer| compute_delay(&self.lateness[peer.index()].lags)).collect();
        delays.sort_unstable();
        delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    fn update_min_hedge_delay(&mut self, context: &Context) -> Duration {
        let (tuning, sequence) = (&context.config.tuning, context.state.position.sequence);
        let has_advanced = std::mem::replace(&mut self.previous_sequence, sequence) < sequence;
        self.busy_tick_count = if has_advanced { self.busy_tick_count + 1 } else { 0 };
        if self.busy_tick_count >= MIN_BUSY_TICK_COUNT {
            tuning.min_busy_hedge_delay
        } else {
            tuning.min_hedge_delay
        }
    }

    /// Returns the health of each worker that `replica` has announced, best first.
    fn rate_workers(
        &mut self,
        context: &Context,
        replica: ReplicaId,
    ) -> Vec<(WorkerAddress, WorkerHealth)> {
        let infos = context.peers.get_workers(replica);
        let lateness = &mut self.lateness[replica.index()];
        lateness.expire_records(context.now, |worker| infos.iter().any(|info| info.id == worker));
        let rate_worker =
            |worker| (WorkerAddress { replica, worker }, lateness.get_health(worker, context.now));
        let mut workers: Vec<_> = infos.iter().map(|info| rate_worker(info.id)).collect();
        workers.sort_by_key(|&(_, health)| health);
        workers
    }
}

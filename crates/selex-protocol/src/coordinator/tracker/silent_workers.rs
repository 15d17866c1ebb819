//! Hides the stalls of this replica's own workers (journal/slowest-executor.md).
//!
//! A worker that has tasks and sends nothing gets a ping. If it does not answer that either, it is
//! silent: new tasks avoid it, and a sibling runs a backup of each of its tasks. The first outcome
//! counts. A worker that only executes a long task or waits for an input answers the ping.

use std::collections::BTreeMap;
use std::time::Duration;

use selex_types::{
    LocalTime, PeerRanking, Sequence, TaskMode, WorkerAddress, WorkerCommand, WorkerId,
};

use super::RequestTracker;
use crate::HashMap;
use crate::coordinator::{Context, Outbox};

/// A busy worker sends results at least once per block, so it rarely gets a ping.
const PING_DELAY: Duration = Duration::from_millis(8);
/// The limits of the wait for its answer, which follows the median worker's round trips.
const PING_TIMEOUT_LIMITS: [Duration; 2] = [Duration::from_millis(2), Duration::from_secs(1)];
/// A silent worker counts as having this much more work per thread, which is about the remaining
/// time of a stall. Siblings with longer queues thus get none of its tasks.
const SILENCE_PENALTY_US: u64 = 50_000;
const CHECK_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
struct Liveness {
    /// When the worker last sent an event, or had no task.
    active_at: LocalTime,
    ping_sent_at: Option<LocalTime>,
    /// The load that was added when it became silent.
    penalty_us: Option<u64>,
}

pub(super) struct SilentWorkers {
    workers: HashMap<WorkerId, Liveness>,
    round_trips: PeerRanking<WorkerId>,
    next_check_at: LocalTime,
    /// The sibling that runs a second execution of each of these requests.
    backups: BTreeMap<Sequence, WorkerId>,
}

impl Default for SilentWorkers {
    fn default() -> Self {
        Self {
            workers: HashMap::default(),
            round_trips: PeerRanking::new(PING_TIMEOUT_LIMITS[0], PING_TIMEOUT_LIMITS[1]),
            next_check_at: LocalTime::default(),
            backups: BTreeMap::new(),
        }
    }
}

impl SilentWorkers {
    pub fn contains(&self, context: &Context, address: WorkerAddress) -> bool {
        address.replica == context.config.replica && self.is_silent(address.worker)
    }

    pub fn find_backup(&self, sequence: Sequence) -> Option<WorkerId> {
        self.backups.get(&sequence).copied()
    }

    fn is_silent(&self, worker: WorkerId) -> bool {
        self.workers.get(&worker).is_some_and(|liveness| liveness.penalty_us.is_some())
    }
}

impl RequestTracker {
    /// Records that `worker` has sent an event of any kind.
    pub fn record_activity(&mut self, context: &Context, worker: WorkerId) {
        let liveness = self.silent_workers.workers.entry(worker).or_default();
        liveness.active_at = context.now;
        if let Some(penalty_us) = liveness.penalty_us.take() {
            self.loads.remove_load(worker, penalty_us);
        }
    }

    pub fn handle_pong(&mut self, context: &Context, worker: WorkerId) {
        let SilentWorkers { workers, round_trips, .. } = &mut self.silent_workers;
        if let Some(sent_at) = workers.entry(worker).or_default().ping_sent_at.take() {
            round_trips.record_response(worker, context.now.duration_since(sent_at));
        }
    }

    /// Forgets the silence and the backups of a worker that has left.
    pub(super) fn remove_liveness(&mut self, context: &Context, departed: WorkerId) {
        self.record_activity(context, departed);
        self.silent_workers.workers.remove(&departed);
        self.silent_workers.round_trips.retain_peers(|worker| worker != departed);
        for sequence in self.list_backups(Sequence(u64::MAX)) {
            self.end_backup(sequence, departed);
        }
    }

    pub(super) fn check_silent_workers(&mut self, context: &Context, outbox: &mut Outbox) {
        if context.workers.len() < 2 || context.now < self.silent_workers.next_check_at {
            return;
        }
        self.silent_workers.next_check_at = context.now + CHECK_INTERVAL;
        let timeout = self.silent_workers.round_trips.get_timeout();
        let mut newly_silent = Vec::new();
        for info in context.workers.iter_infos() {
            let liveness = self.silent_workers.workers.entry(info.id).or_default();
            if self.loads.has_queue_within(context, info.id, Duration::ZERO) {
                liveness.active_at = context.now;
            }
            if liveness.penalty_us.is_some() || context.now < liveness.active_at + PING_DELAY {
                continue;
            }
            let sent_at = *liveness.ping_sent_at.get_or_insert_with(|| {
                outbox.send_to_worker(info.id, WorkerCommand::Ping);
                context.now
            });
            if context.now > sent_at + timeout {
                let penalty_us = SILENCE_PENALTY_US * u64::from(info.thread_count);
                liveness.penalty_us = Some(penalty_us);
                self.loads.add_load(info.id, penalty_us);
                newly_silent.push(info.id);
            }
        }
        for silent in newly_silent {
            // These start on a sibling once they are final.
            self.discard_speculations(context, outbox, |speculation| {
                speculation.is_running_on(silent)
            });
            for (sequence, _) in self.list_tasks(silent) {
                self.start_backup(context, outbox, sequence);
            }
        }
    }

    fn start_backup(&mut self, context: &Context, outbox: &mut Outbox, sequence: Sequence) {
        let stored = &self.log[sequence];
        let (anchor, cost_us) =
            (stored.assignment.get_anchor(context.config.replica), stored.get_charged_cost_us());
        if !stored.assignment.is_shared_write
            && self.silent_workers.find_backup(sequence).is_none()
            && self.select_task_mode(context, sequence) == Some(TaskMode::Execute)
            && let Some(sibling) = self.loads.choose_worker(context, anchor)
            && !self.silent_workers.is_silent(sibling)
            && self.loads.take_hedge_tokens(context, cost_us)
        {
            self.silent_workers.backups.insert(sequence, sibling);
            self.loads.add_load(sibling, cost_us);
            outbox.counters.backup_task_count += 1;
            self.send_task(context, outbox, sequence, TaskMode::Execute, sibling);
        }
    }

    /// Returns the requests through `last` that have a backup.
    pub(super) fn list_backups(&self, last: Sequence) -> Vec<Sequence> {
        self.silent_workers.backups.range(..=last).map(|(&sequence, _)| sequence).collect()
    }

    /// Forgets the backup of a request, if `worker` has it.
    pub(super) fn end_backup(&mut self, sequence: Sequence, worker: WorkerId) {
        if self.silent_workers.find_backup(sequence) == Some(worker) {
            self.silent_workers.backups.remove(&sequence);
            self.loads.remove_load(worker, self.log[sequence].get_charged_cost_us());
        }
    }

    pub(super) fn cancel_backup(&mut self, outbox: &mut Outbox, sequence: Sequence) {
        if let Some(sibling) = self.silent_workers.find_backup(sequence) {
            outbox.send_to_worker(sibling, WorkerCommand::Cancel(sequence));
            self.end_backup(sequence, sibling);
        }
    }
}

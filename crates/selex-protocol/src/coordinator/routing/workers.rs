//! This replica's workers: their joining, leaving and events.

use std::collections::BTreeSet;
use std::time::Duration;

use selex_types::{BucketSet, FaultKind, WorkerEvent, WorkerId, WorkerInfo};

use crate::PeerError;
use crate::coordinator::prefetching::handle_in_groups;
use crate::coordinator::{AgreementCommand, Context, DrainCause, Observation, TrackingHalf};

/// Beyond this many, a reservation cannot be released alone.
const MAX_DRAIN_CAUSE_COUNT: usize = 64;

impl TrackingHalf {
    pub(crate) fn handle_worker_joined(&mut self, info: WorkerInfo) {
        let worker = info.id;
        self.handle_worker_left(worker);
        self.context.workers.insert(info);
        self.set_expected_workers(self.context.config.expected_workers.clone());
        self.replicator.add_worker(worker);
        self.replicator.outputs.inform_worker(&self.context, &mut self.outbox, worker);
        self.update_dataset_holders();
        self.handle_worker_change(BucketSet::default());
        self.scrubs.handle_worker_joined(&self.context, &mut self.outbox, worker);
        self.loss_detector.handle_worker_joined(&mut self.outbox, worker);
    }

    /// Expects the `configured` workers, and the connected ones, which may be newer than that list.
    pub(crate) fn set_expected_workers(&mut self, configured: Vec<WorkerId>) {
        let workers: BTreeSet<_> = self.context.workers.iter_ids().chain(configured).collect();
        self.context.config.expected_workers = workers.into_iter().collect();
    }

    pub(crate) fn handle_worker_left(&mut self, worker: WorkerId) {
        if self.context.workers.contains(worker) {
            self.context.workers.remove(worker, self.context.now);
            let held_buckets = self.replicator.list_buckets_of_worker(worker);
            self.replicator.remove_worker(worker);
            self.handle_worker_change(held_buckets);
            self.tracker.reassign_tasks(&self.context, &mut self.outbox, worker);
        }
    }

    /// Starts or ends the coordinator's drain for `cause`. It drains while any cause remains.
    pub(crate) fn set_draining(&mut self, cause: DrainCause, is_draining: bool) {
        let causes = &mut self.drain_causes;
        match (cause, is_draining) {
            (DrainCause::Reservation(_), true) if causes.len() >= MAX_DRAIN_CAUSE_COUNT => {
                causes.insert(DrainCause::Command);
            }
            (_, true) => _ = causes.insert(cause),
            (DrainCause::Command, false) => {
                causes.retain(|it| matches!(it, DrainCause::Restart | DrainCause::Termination))
            }
            (_, false) => _ = causes.remove(&cause),
        }
        self.context.is_draining = !self.drain_causes.is_empty();
        self.outbox.send_to_agreement(AgreementCommand::SetDraining(self.context.is_draining));
    }

    /// Starts or ends the drain of a connected `worker`.
    pub(crate) fn set_worker_draining(&mut self, worker: WorkerId, is_draining: bool) {
        if self.context.workers.set_draining(worker, is_draining) {
            tracing::info!(%worker, is_draining, "a worker's drain has started or ended");
            self.handle_worker_change(BucketSet::default());
        }
    }

    /// Call it when the versions that tasks may read, or those that a worker has, may have changed.
    pub(crate) fn update_dataset_holders(&mut self) {
        let Self { context, outbox, tracker, replicator, .. } = self;
        let (datasets, mut has_changed) = (&replicator.datasets, false);
        for worker in Vec::from_iter(context.workers.iter_ids()) {
            let has_datasets = datasets.can_execute(context, worker);
            has_changed |= context.workers.set_has_datasets(worker, has_datasets);
        }
        if has_changed {
            let is_missing = |worker, number| !datasets.is_stored(worker, number);
            tracker.move_blocked_tasks(context, outbox, is_missing);
        }
    }

    pub(crate) fn handle_worker_events(&mut self, events: Vec<(WorkerId, WorkerEvent)>) {
        handle_in_groups(
            self,
            events,
            |this, group| {
                let sequences = group.iter().filter_map(|(_, event)| match event {
                    WorkerEvent::Executed { sequence, .. }
                    | WorkerEvent::Speculated { sequence, .. } => Some(*sequence),
                    _ => None,
                });
                sequences.clone().for_each(|sequence| this.tracker.prefetch_request(sequence));
                sequences.for_each(|sequence| this.tracker.prefetch_descriptor(sequence));
            },
            |this, (worker, event)| this.handle_worker_event(worker, event),
        );
    }

    /// Assigns the buckets once the wait for the expected workers has ended.
    pub(crate) fn assign_buckets_if_due(&mut self) {
        let workers = &self.context.workers;
        if !workers.has_owners() && workers.len() > 0 && self.can_assign_buckets() {
            self.handle_worker_change(BucketSet::default());
        }
    }

    pub(crate) fn advance_loss_detection(&mut self) {
        self.loss_detector.prune_losses(self.replicator.get_pruned_sequence());
        let Self { context, outbox, tracker, loss_detector, .. } = self;
        loss_detector.voted_inputs = tracker.list_voted_inputs();
        let has_new_losses = loss_detector.handle_tick(context, outbox, tracker.get_log());
        let (lost, returned) =
            (loss_detector.get_lost_versions(), loss_detector.get_returned_objects());
        tracker.send_object_vote(context, outbox, lost, returned, has_new_losses);
        tracker.handle_lost_inputs(context, outbox, loss_detector, has_new_losses);
    }

    fn handle_worker_event(&mut self, worker: WorkerId, event: WorkerEvent) {
        let Self { context, outbox, tracker, replicator, .. } = self;
        if !context.workers.contains(worker) {
            return;
        }
        tracker.record_activity(context, worker);
        let Some(event) = tracker.admit_worker_event(context, outbox, worker, event) else {
            return;
        };
        match event {
            WorkerEvent::Pong => tracker.handle_pong(context, worker),
            WorkerEvent::Executed { sequence, outcome, usage, .. } => {
                tracker.handle_executed(context, outbox, worker, sequence, outcome, usage);
            }
            WorkerEvent::Speculated { id, sequence, outcome, usage } => {
                tracker.handle_speculated(context, outbox, id, sequence, outcome, usage);
            }
            WorkerEvent::Declined { id, sequence } => {
                tracker.handle_declined(context, outbox, id, sequence)
            }
            WorkerEvent::Unavailable(key) | WorkerEvent::UnavailableForJobs(key) => {
                if tracker.get_log().get(key.version).is_none() {
                    tracker.record_blocking_object(key.object);
                }
                self.loss_detector.handle_unavailable(context, tracker.get_log(), key);
                if matches!(event, WorkerEvent::Unavailable(_))
                    || tracker.is_rebuild_due(context, key.version)
                {
                    let cut = replicator.outputs.find_preceding_cut(key.version);
                    tracker.rebuild_version(context, outbox, worker, key.version, cut)
                }
            }
            WorkerEvent::Refused { sequence, history } => {
                tracker.handle_refusal(context, outbox, worker, sequence, history)
            }
            WorkerEvent::Attempts { sequence, history } => {
                tracker.record_attempts(worker, sequence, history)
            }
            WorkerEvent::Persisted(jobs) => self.handle_persisted(worker, &jobs),
            WorkerEvent::DiskSpace(space) => {
                replicator.record_disk_space(context, outbox, worker, space)
            }
            WorkerEvent::Versions(versions) => {
                context.workers.set_versions(worker, versions);
                if context.workers.has_drain_of_another_build(worker) {
                    self.set_worker_draining(worker, false);
                }
            }
            WorkerEvent::Draining(is_draining) => {
                context.workers.confirm_drain(worker, is_draining)
            }
            WorkerEvent::Reachable(is_reachable) => {
                context.workers.set_reachable(worker, is_reachable)
            }
            WorkerEvent::Congested => context.congested_at = Some(context.now),
            WorkerEvent::OutputMemory { percent } => {
                replicator.record_output_percent(worker, percent)
            }
            WorkerEvent::Absent(search) => self.loss_detector.handle_absent(worker, search),
            WorkerEvent::Present(key) => self.loss_detector.handle_present(key),
            WorkerEvent::Scrubbed { duration_us, request_number } => self.scrubs.record_pass(
                context,
                worker,
                Duration::from_micros(duration_us),
                request_number,
            ),
            WorkerEvent::Datasets(report) => {
                replicator.datasets.record_report(worker, report);
                self.update_dataset_holders();
            }
            WorkerEvent::ScrubAdvanced => self.scrubs.record_progress(),
            WorkerEvent::Damaged(object) => {
                tracker.record_blocking_object(object);
                tracing::warn!(%object, "a stored object is damaged; repairing its bucket");
                replicator.invalidate_bucket(context.state.placement.get_bucket(object));
                self.recovery.restart_recovery();
            }
            WorkerEvent::WrongBytes(peer) => {
                outbox.reject_input(peer, PeerError::WrongBytes);
                outbox.observe(peer, Observation::Fault(FaultKind::WrongBytes));
            }
            WorkerEvent::StepDurations(durations) => context.workers.add_step_durations(&durations),
            WorkerEvent::Counters(counters) => context.workers.set_counters(worker, counters),
        }
    }

    /// A drained worker may be stopped at any time. So no vote counts on it while its successors may
    /// only be restarting or reconnecting.
    fn can_assign_buckets(&self) -> bool {
        let Context { workers, config, now, started_at, .. } = &self.context;
        let has_waited = |since| *now > since + config.tuning.worker_grace;
        if workers.iter_successors().next().is_none() {
            return has_waited(started_at.local.max(workers.successor_left_at));
        }
        workers.has_owners()
            || workers.len() >= config.expected_workers.len()
            || has_waited(started_at.local)
    }

    /// A vote may have counted on a departed worker for `lost_buckets`. The other buckets that move
    /// stay on their former owners until the new ones have them.
    fn handle_worker_change(&mut self, lost_buckets: BucketSet) {
        let unrecovered = self.list_unrecovered_buckets();
        self.recovery.restart_bucket_recovery(
            unrecovered.map(|buckets| buckets.iter().chain(lost_buckets.iter()).collect()),
        );
        let can_assign = self.can_assign_buckets();
        let context = &mut self.context;
        let moved_buckets = match can_assign {
            true => {
                context.workers.assign_buckets(context.config.replica, &context.state.placement)
            }
            false => context.workers.unassign_buckets(),
        };
        moved_buckets.into_iter().for_each(|bucket| self.replicator.invalidate_bucket(bucket));
        context.peers.set_workers(context.config.replica, context.workers.list_infos());
        self.announcer.announce_workers(context, &mut self.outbox);
    }
}

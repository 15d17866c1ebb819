//! Repairs the buckets that this replica lacks, and deletes those that it no longer has to keep.

use std::time::Duration;

use selex_types::timing::STALL_TIMEOUT;
use selex_types::{BucketId, LocalTime, PersistPriority, Position, ReplicaSet, WorkerCommand};

use super::Replicator;
use super::dispatch::{OpenJob, count_fetch_bytes, list_entries};
use super::inventory::{Job, Span};
use crate::coordinator::checkpointer::PendingCheckpoint;
use crate::coordinator::{Context, Outbox};
use crate::worker::MAX_WINDOW_BYTES;

/// The open repairs fill a worker's window for fetches, while as many bytes wait for their sync.
const MAX_REPAIR_BYTES_PER_WORKER: usize = 2 * MAX_WINDOW_BYTES;
/// The most that one repair counts for, so that the last entries of a large one do not delay the next.
const MAX_BYTES_PER_REPAIR: usize = MAX_REPAIR_BYTES_PER_WORKER / 4;
/// A substitute copies whole buckets only after their maintainer has been demoted this long, and
/// not while that maintainer is refilling them.
const REPLICATION_GRACE: Duration = Duration::from_secs(60);

impl Replicator {
    /// Lists the buckets that this replica should have completely and may not.
    pub fn queue_repairs(&mut self, context: &Context, refilling: ReplicaSet) {
        let (control, time) = (&context.state.control, context.state.position.time);
        self.absent = (control.get_demoted().difference(refilling).iter())
            .filter(|replica| {
                time > control.replicas[replica.index()].changed_at + REPLICATION_GRACE
            })
            .collect();
        let buckets = context.state.placement.iter_buckets();
        let incomplete =
            buckets.filter(|&bucket| self.is_incomplete(bucket) && self.is_kept(context, bucket));
        // These come last, since other replicas may complete them meanwhile.
        let unconfirmed = self.iter_unconfirmed_buckets(context.now);
        self.repair_queue = incomplete.chain(unconfirmed).collect();
    }

    pub fn start_repairs(&mut self, context: &Context, outbox: &mut Outbox) {
        let position = context.state.base.position();
        // An object that no peer delivers keeps its bucket's job open, and must not block the others.
        let repair_bytes = self.inventory.get_repair_bytes();
        if repair_bytes == 0 || context.now > self.last_repair_at + STALL_TIMEOUT {
            self.stalled_repair_bytes = repair_bytes;
        }
        let max_repair_bytes =
            MAX_REPAIR_BYTES_PER_WORKER * context.workers.len() + self.stalled_repair_bytes;
        while context.has_state
            && context.workers.has_owners()
            && self.inventory.get_repair_bytes() < max_repair_bytes
            && let Some(bucket) = self.repair_queue.pop_front()
        {
            if self.inventory.is_repairing(bucket) {
                continue;
            }
            self.last_repair_at = context.now;
            let owner = context.workers.get_owner(bucket).expect("the buckets have owners");
            let after = self.inventory.get_complete_through(bucket);
            // The reserve is for the changes of checkpoints, not for the buckets of an absent replica
            // or worker. The first worker to start owns all buckets until the others join.
            let has_space = if self.maintained[context.config.replica.index()].contains(bucket) {
                context.has_all_workers() || !self.outdated_copies.is_nearly_full(owner)
            } else {
                self.outdated_copies.has_reserve(owner)
            };
            let span = if has_space && self.is_kept(context, bucket) {
                Some(Span { after, through: position.sequence })
            } else {
                self.redundancy
                    .as_ref()
                    .filter(|check| has_space || (check.is_small && !self.has_full_disk()))
                    .and_then(|check| check.find_unconfirmed_span(context, bucket))
            };
            let Some(span) = span else { continue };
            let job =
                Job { bucket, span, priority: PersistPriority::Repair, height: position.height };
            let id = self.inventory.open_job(job, owner);
            if let Some(check) = &mut self.redundancy {
                check.record_repair(id, bucket);
            }
            let entries = list_entries(job, &context.state.base);
            self.inventory
                .add_repair_bytes(bucket, count_fetch_bytes(&entries, MAX_BYTES_PER_REPAIR));
            self.send_entries(context, outbox, OpenJob { id, owner, job }, entries, None);
        }
        if context.has_state && self.repair_queue.is_empty() {
            while let Some((open, entries)) =
                self.outdated_copies.open_next_job(context, &mut self.inventory)
            {
                self.send_entries(context, outbox, open, entries, None);
            }
        }
    }

    /// Returns how many buckets this replica has to repair before it has recovered.
    pub fn count_incomplete_buckets(&self, now: LocalTime) -> usize {
        self.inventory.count_incomplete_buckets(self.retention.get_complete_position().sequence)
            + self.iter_unconfirmed_buckets(now).count()
    }

    /// Returns a stable checkpoint through which all of this replica's buckets are on disk, if any.
    pub fn find_complete_position(&self) -> Option<Position> {
        let position = self.retention.get_complete_position();
        (self.inventory.count_incomplete_buckets(position.sequence) == 0).then_some(position)
    }

    /// Releases buckets by all votes on a stable checkpoint, once the next one is stable too.
    pub fn review_holders(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        checkpoint: &PendingCheckpoint,
    ) {
        let demoted = checkpoint.snapshot.control().get_demoted();
        if context.is_ready() {
            self.inventory.bound_unknown_claims(context.state.position.height);
        }
        // Which workers keep outdated copies is unknown until the buckets have owners.
        let can_release =
            context.workers.has_owners() && context.workers.list_unreachable().is_empty();
        self.outdated_copies.assign_buckets(context, outbox, &mut self.inventory);
        for bucket in context.state.placement.iter_buckets() {
            let natural = context.state.placement.get_maintainers(bucket, ReplicaSet::EMPTY);
            let complete = checkpoint.get_complete_holders(bucket);
            if can_release && self.inventory.has_holders(bucket) {
                let maintainers = context.state.placement.get_maintainers(bucket, demoted);
                let is_needed = maintainers.union(natural).contains(context.config.replica)
                    || !maintainers.difference(complete).is_empty();
                self.release_bucket(context, outbox, bucket, checkpoint, is_needed);
            } else {
                self.retention.cancel_release(bucket);
            }
        }
    }

    pub(super) fn is_incomplete(&self, bucket: BucketId) -> bool {
        self.inventory.get_complete_through(bucket)
            < Some(self.retention.get_complete_position().sequence)
    }

    /// Deletes the copies of a bucket that neither the cluster nor an earlier claim needs: all of
    /// them, or those on former owners once the present owner is complete. A standby's owner keeps
    /// its versions as outdated copies.
    fn release_bucket(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        bucket: BucketId,
        checkpoint: &PendingCheckpoint,
        is_needed: bool,
    ) {
        let (height, sequence) = (checkpoint.get_height(), checkpoint.snapshot.position().sequence);
        if is_needed && self.inventory.get_complete_through(bucket) < Some(sequence) {
            return self.retention.cancel_release(bucket);
        }
        let owner = context.workers.get_owner(bucket);
        let kept = owner.filter(|_| is_needed);
        let Some(height) = self.retention.request_release(bucket, kept, height) else { return };
        for worker in self.inventory.release_holders(bucket, height, kept) {
            if !self.outdated_copies.is_kept_by(bucket, worker) {
                outbox.send_to_worker(worker, WorkerCommand::Release { bucket, sequence });
            }
            if Some(worker) == owner {
                self.inventory.invalidate_bucket(bucket);
            }
        }
    }
}

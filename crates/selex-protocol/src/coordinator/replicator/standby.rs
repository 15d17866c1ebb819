//! Fills in the outdated copies that this replica lacks as a standby, and deletes them on a full disk.
//!
//! The copies are a cache. No vote claims them, and neither repair nor health waits for them.

use std::collections::BTreeMap;
use std::time::Duration;

use selex_types::timing::STALL_TIMEOUT;
use selex_types::{
    BucketId, DiskSpace, LocalTime, ObjectEntry, PersistJobId, PersistPriority, Position,
    WorkerCommand, WorkerId,
};

use super::dispatch::{OpenJob, count_fetch_bytes, list_entries};
use super::inventory::{Inventory, Job, Span};
use crate::coordinator::{Context, Outbox};

/// How often a bucket is checked for objects that were created since its last job.
const FILL_INTERVAL: Duration = Duration::from_secs(600);
/// A worker's open jobs fill a long link with this many bytes. A larger job runs alone.
const MAX_OPEN_BYTES: usize = 8 << 20;

/// A worker that has reported its disk space.
struct Worker {
    space: DiskSpace,
    due_buckets: Vec<BucketId>,
    /// Each with the bytes that it counts for.
    open_jobs: BTreeMap<PersistJobId, (BucketId, usize)>,
    last_job_started_at: LocalTime,
}

impl Worker {
    /// Few bytes are open at a time, so that little is written after the space has become low. An object
    /// that no peer delivers keeps its job open, so further jobs start after growing timeouts.
    fn can_start_job(&self, now: LocalTime) -> bool {
        if self.due_buckets.is_empty() || self.space != DiskSpace::Sufficient {
            return false;
        }
        let open_bytes: usize = self.open_jobs.values().map(|(_, byte_count)| byte_count).sum();
        let timeout = STALL_TIMEOUT * (open_bytes / MAX_OPEN_BYTES).pow(2) as u32;
        now >= self.last_job_started_at + timeout
    }
}

#[derive(Default)]
pub(super) struct OutdatedCopies {
    workers: BTreeMap<WorkerId, Worker>,
    /// The worker that may have copies of each bucket, also while no claim counts on them.
    locations: BTreeMap<BucketId, WorkerId>,
    /// When each bucket's owner last had a version of every object.
    fill_times: BTreeMap<BucketId, LocalTime>,
}

impl OutdatedCopies {
    /// Returns whether the bucket's owner has a version of nearly every object.
    pub fn is_filled(&self, bucket: BucketId) -> bool {
        self.fill_times.contains_key(&bucket)
    }

    /// Returns whether `worker` keeps its versions of `bucket` once no claim counts on them.
    pub fn is_kept_by(&self, bucket: BucketId, worker: WorkerId) -> bool {
        self.locations.get(&bucket) == Some(&worker)
    }

    /// Returns the space of the fullest disk.
    pub fn get_least_disk_space(&self) -> DiskSpace {
        self.workers.values().map(|worker| worker.space).max().unwrap_or(DiskSpace::Sufficient)
    }

    /// Returns whether `worker` has reported that its reserve of disk space is free.
    pub fn has_reserve(&self, worker: WorkerId) -> bool {
        self.workers.get(&worker).is_some_and(|worker| worker.space < DiskSpace::Critical)
    }

    /// Returns whether `worker` has reported that its reserve of disk space is in use.
    pub fn is_nearly_full(&self, worker: WorkerId) -> bool {
        self.workers.contains_key(&worker) && !self.has_reserve(worker)
    }

    pub fn set_disk_space(&mut self, now: LocalTime, id: WorkerId, space: DiskSpace) {
        if space == DiskSpace::Critical {
            tracing::warn!(worker = %id, "the worker's disk is nearly full; deleting outdated copies");
        } else if space == DiskSpace::Full {
            tracing::warn!(worker = %id, "the worker's disk is nearly full; it writes one version at a time");
        } else if space == DiskSpace::Exhausted {
            tracing::error!(worker = %id, "the worker's disk is full; it writes no checkpoint until space is free");
        }
        let (due_buckets, open_jobs) = Default::default();
        let worker = Worker { space, due_buckets, open_jobs, last_job_started_at: now };
        self.workers.entry(id).or_insert(worker).space = space;
    }

    pub fn remove_worker(&mut self, id: WorkerId) {
        self.workers.remove(&id);
        self.locations.retain(|_, worker| *worker != id);
    }

    /// Makes a bucket due for a job, because it was damaged or released, or has a new owner.
    pub fn invalidate_bucket(&mut self, bucket: BucketId) {
        self.fill_times.remove(&bucket);
        if let Some(worker) = self.locations.get(&bucket).and_then(|id| self.workers.get_mut(id)) {
            worker.open_jobs.retain(|_, &mut (other, _)| other != bucket);
            worker.due_buckets.retain(|&other| other != bucket);
        }
    }

    pub fn finish_job(&mut self, now: LocalTime, worker: WorkerId, id: PersistJobId) {
        if let Some(worker) = self.workers.get_mut(&worker) {
            self.fill_times.extend(worker.open_jobs.remove(&id).map(|(bucket, _)| (bucket, now)));
        }
    }

    /// Deletes the copies on former owners and on full disks, and lists the buckets that are due.
    pub fn assign_buckets(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        inventory: &mut Inventory,
    ) {
        self.workers.values_mut().for_each(|worker| worker.due_buckets.clear());
        let sequence = context.state.base.position().sequence;
        for bucket in context.state.placement.iter_standby_buckets(context.config.replica) {
            let location = context.workers.get_owner(bucket).filter(|&id| !self.is_nearly_full(id));
            if let Some(&former) = self.locations.get(&bucket).filter(|&&id| Some(id) != location) {
                self.invalidate_bucket(bucket);
                self.locations.remove(&bucket);
                // A holder is released like any other, once its claims have expired.
                if !inventory.is_holder(bucket, former) {
                    outbox.send_to_worker(former, WorkerCommand::Release { bucket, sequence });
                    if context.workers.get_owner(bucket) == Some(former) {
                        inventory.invalidate_bucket(bucket);
                    }
                }
            }
            let Some(id) = location else { continue };
            self.locations.insert(bucket, id);
            if self.fill_times.get(&bucket).is_none_or(|&time| context.now > time + FILL_INTERVAL)
                && let Some(worker) = self.workers.get_mut(&id)
                && worker.open_jobs.values().all(|&(other, _)| other != bucket)
            {
                worker.due_buckets.push(bucket);
            }
        }
    }

    /// Opens a job if one can start now, and returns it with its entries.
    pub fn open_next_job(
        &mut self,
        context: &Context,
        inventory: &mut Inventory,
    ) -> Option<(OpenJob, Vec<ObjectEntry>)> {
        let (&owner, worker) =
            self.workers.iter_mut().find(|(_, worker)| worker.can_start_job(context.now))?;
        let (bucket, id) = (worker.due_buckets.pop()?, inventory.allocate_job_id());
        let Position { height, sequence, .. } = context.state.base.position();
        let span = Span { after: None, through: sequence };
        let job = Job { bucket, span, priority: PersistPriority::Standby, height };
        let entries = list_entries(job, &context.state.base);
        worker.open_jobs.insert(id, (bucket, count_fetch_bytes(&entries, MAX_OPEN_BYTES)));
        worker.last_job_started_at = context.now;
        Some((OpenJob { id, owner, job }, entries))
    }
}

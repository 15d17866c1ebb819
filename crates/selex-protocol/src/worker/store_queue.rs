//! Orders and batches the operations that change the store, and decides when to sync.

use std::collections::VecDeque;
use std::time::Duration;

use selex_types::timing::PROGRESS_TIMEOUT;
use selex_types::{BucketId, DiskSpace, LocalTime, PersistJobId, PersistPriority, WorkerEvent};

use super::budget::Budget;
use super::{Action, Context, StoreOperation, StoreResult, VersionWrite};

/// Syncing after this many copied bytes keeps the sync that a checkpoint waits for short.
const MAX_UNSYNCED_BYTES: usize = 16 << 20;
/// How long a finished job waits for others to share its sync, and also how many times the duration
/// of the last sync, so that syncs take a small part of a slow disk's time.
const MIN_SYNC_DELAY: Duration = Duration::from_millis(30);
const SYNC_DELAY_FACTOR: u32 = 8;
/// How long a maintainer's write may wait behind background writes.
const TARGET_WRITE_DELAY: Duration = Duration::from_millis(50);

/// Bytes, indexed by [`PersistPriority`]. They count whole objects, although the store writes only
/// the pages that it lacks.
type ByteCounts = [usize; PersistPriority::ALL.len()];

/// What to do when an operation finishes. `T` is the state of a caller that awaits the result.
enum Completion<T> {
    Return(T),
    Write { byte_counts: ByteCounts, submitted_at: LocalTime },
    Sync(Vec<PersistJobId>),
    Deletion,
    Release,
}

pub struct StoreQueue<T> {
    completions: VecDeque<Completion<T>>,
    /// The buckets of the releases among them.
    pending_releases: VecDeque<BucketId>,
    /// When the running operation started.
    started_at: LocalTime,
    /// The next write operation.
    writes: Vec<VersionWrite>,
    bytes_in_writes: ByteCounts,
    unwritten_bytes: ByteCounts,
    budget: Budget<()>,
    unsynced_bytes: usize,
    /// Jobs that wait only for a sync that has not started.
    unsynced_jobs: Vec<PersistJobId>,
    sync_deadline: Option<LocalTime>,
    is_syncing: bool,
    last_sync: std::ops::Range<LocalTime>,
    reported_space: Option<DiskSpace>,
}

impl<T> StoreQueue<T> {
    pub fn new() -> Self {
        Self {
            completions: VecDeque::new(),
            pending_releases: VecDeque::new(),
            started_at: LocalTime(0),
            writes: Vec::new(),
            bytes_in_writes: ByteCounts::default(),
            unwritten_bytes: ByteCounts::default(),
            budget: Budget::new(TARGET_WRITE_DELAY),
            unsynced_bytes: 0,
            unsynced_jobs: Vec::new(),
            sync_deadline: None,
            is_syncing: false,
            last_sync: LocalTime(0)..LocalTime(0),
            reported_space: None,
        }
    }

    pub fn get_unwritten_bytes(&self, priority: PersistPriority) -> usize {
        self.unwritten_bytes[priority as usize]
    }

    pub fn get_disk_space(&self) -> DiskSpace {
        self.reported_space.unwrap_or(DiskSpace::Sufficient)
    }

    /// Returns whether the disk's budget allows another background write.
    pub fn has_background_capacity(&self) -> bool {
        self.budget.has_capacity(sum_background_bytes(self.unwritten_bytes))
    }

    pub fn get_deadline(&self) -> Option<LocalTime> {
        self.sync_deadline.filter(|_| !self.is_syncing)
    }

    pub fn write_version(&mut self, write: VersionWrite, priority: PersistPriority) {
        // An empty object takes time too, and must not look like no work in flight.
        let byte_count = write.object.len().max(1);
        self.bytes_in_writes[priority as usize] += byte_count;
        self.unwritten_bytes[priority as usize] += byte_count;
        if priority != PersistPriority::Maintainer {
            self.unsynced_bytes += byte_count;
        }
        self.writes.push(write);
    }

    /// Starts an operation whose result [`Self::handle_result`] returns with `state`.
    pub fn request_result(&mut self, context: &mut Context, operation: StoreOperation, state: T) {
        self.submit(context, operation, Completion::Return(state));
    }

    pub fn has_pending_release(&self, bucket: BucketId) -> bool {
        self.pending_releases.contains(&bucket)
    }

    pub fn delete_versions(&mut self, context: &mut Context, operation: StoreOperation) {
        let completion = if let StoreOperation::Release { bucket, .. } = operation {
            self.pending_releases.push_back(bucket);
            Completion::Release
        } else {
            Completion::Deletion
        };
        self.submit(context, operation, completion);
        // Deleted bytes return to the file system at a sync, which a checkpoint usually brings earlier.
        self.schedule_sync(context.now + PROGRESS_TIMEOUT);
    }

    /// Reports `job` as persisted after a sync that follows all writes so far. Versions that were
    /// already present need that too: their writes may not be durable yet.
    pub fn report_after_sync(&mut self, job: PersistJobId, now: LocalTime) {
        self.unsynced_jobs.push(job);
        let sync_time = self.last_sync.end.duration_since(self.last_sync.start);
        self.schedule_sync(
            (now + MIN_SYNC_DELAY).max(self.last_sync.end + sync_time * SYNC_DELAY_FACTOR),
        );
    }

    /// Submits the collected writes, and a sync if one is due.
    pub fn flush(&mut self, context: &mut Context) {
        self.submit_writes(context);
        let is_due = self.sync_deadline.is_some_and(|deadline| deadline <= context.now);
        if !self.is_syncing && (is_due || self.unsynced_bytes >= MAX_UNSYNCED_BYTES) {
            self.is_syncing = true;
            self.sync_deadline = None;
            self.unsynced_bytes = 0;
            let jobs = std::mem::take(&mut self.unsynced_jobs);
            self.submit(context, StoreOperation::Sync, Completion::Sync(jobs));
        }
    }

    /// Returns the state and the result of a finished [`Self::request_result`].
    pub fn handle_result(
        &mut self,
        context: &mut Context,
        result: StoreResult,
    ) -> Option<(T, StoreResult)> {
        if let StoreResult::Done(space) = result
            && self.reported_space.replace(space) != Some(space)
        {
            context.outbox.report_event(WorkerEvent::DiskSpace(space));
        }
        let started_at = std::mem::replace(&mut self.started_at, context.now);
        match (self.completions.pop_front().expect("an operation is pending"), result) {
            (Completion::Return(state), result) => return Some((state, result)),
            (Completion::Write { byte_counts, submitted_at }, StoreResult::Done(_)) => {
                // A smaller window would not shorten a sync, so the wait for one does not count.
                let queued_at = submitted_at.max(self.last_sync.end);
                let [finished, in_flight] =
                    [byte_counts, self.unwritten_bytes].map(sum_background_bytes);
                self.budget.record_completion((), finished, in_flight, queued_at, context.now);
                for (unwritten, written) in self.unwritten_bytes.iter_mut().zip(byte_counts) {
                    *unwritten -= written;
                }
            }
            (Completion::Sync(jobs), StoreResult::Done(_)) => {
                self.is_syncing = false;
                self.last_sync = started_at..context.now;
                if !jobs.is_empty() {
                    context.outbox.report_event(WorkerEvent::Persisted(jobs));
                }
            }
            (Completion::Deletion, StoreResult::Done(_)) => {}
            (Completion::Release, StoreResult::Done(_)) => _ = self.pending_releases.pop_front(),
            (_, result) => panic!("store result {result:?} does not match the oldest operation"),
        }
        None
    }

    /// Starts a sync by `deadline`, or as soon after it as the running one has finished.
    pub fn schedule_sync(&mut self, deadline: LocalTime) {
        self.sync_deadline = Some(self.sync_deadline.map_or(deadline, |other| other.min(deadline)));
    }

    fn submit_writes(&mut self, context: &mut Context) {
        if !self.writes.is_empty() {
            let operation = StoreOperation::Write(std::mem::take(&mut self.writes));
            let byte_counts = std::mem::take(&mut self.bytes_in_writes);
            let completion = Completion::Write { byte_counts, submitted_at: context.now };
            self.submit(context, operation, completion);
        }
    }

    fn submit(
        &mut self,
        context: &mut Context,
        operation: StoreOperation,
        completion: Completion<T>,
    ) {
        self.submit_writes(context);
        if self.completions.is_empty() {
            self.started_at = context.now;
        }
        self.completions.push_back(completion);
        context.outbox.push(Action::Store(operation));
    }
}

fn sum_background_bytes(byte_counts: ByteCounts) -> usize {
    byte_counts.iter().sum::<usize>() - byte_counts[PersistPriority::Maintainer as usize]
}

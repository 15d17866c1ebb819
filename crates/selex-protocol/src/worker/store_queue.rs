//! Orders and batches the operations that change the store, and decides when to sync.

use std::collections::VecDeque;
use std::time::Duration;

use selex_types::{HoldJobId, LocalTime, Object, ObjectEntry, ObjectVersion, WorkerEvent};

use super::{Action, Context, StoreOperation, StoreResult};

/// Syncing after this many acquired bytes keeps the sync that a checkpoint waits for short.
const MAX_UNSYNCED_BYTES: usize = 16 << 20;
/// Deleted bytes return to the file system at a sync, which a checkpoint usually brings earlier.
const DELETION_SYNC_DELAY: Duration = Duration::from_secs(5);

/// What to do when an operation finishes. `T` is the caller's state of a presence check.
enum Completion<T> {
    Check(T),
    Write { acquired_bytes: usize },
    Sync(Vec<HoldJobId>),
    Deletion,
}

pub struct StoreQueue<T> {
    completions: VecDeque<Completion<T>>,
    /// The next write operation.
    writes: Vec<(ObjectVersion, Object)>,
    acquired_bytes_in_writes: usize,
    unwritten_bytes: usize,
    unsynced_bytes: usize,
    /// Jobs that wait only for a sync that has not started.
    unsynced_jobs: Vec<HoldJobId>,
    sync_deadline: Option<LocalTime>,
    is_syncing: bool,
}

impl<T> StoreQueue<T> {
    pub fn new() -> Self {
        Self {
            completions: VecDeque::new(),
            writes: Vec::new(),
            acquired_bytes_in_writes: 0,
            unwritten_bytes: 0,
            unsynced_bytes: 0,
            unsynced_jobs: Vec::new(),
            sync_deadline: None,
            is_syncing: false,
        }
    }

    /// Returns the bytes of acquired versions that are in memory only because they await a write.
    pub fn get_unwritten_bytes(&self) -> usize {
        self.unwritten_bytes
    }

    pub fn get_deadline(&self) -> Option<LocalTime> {
        self.sync_deadline.filter(|_| !self.is_syncing)
    }

    /// `is_acquired` is false for a version that is in memory anyway.
    pub fn write_version(&mut self, key: ObjectVersion, object: &Object, is_acquired: bool) {
        let acquired_bytes = if is_acquired { object.len() } else { 0 };
        self.acquired_bytes_in_writes += acquired_bytes;
        self.unwritten_bytes += acquired_bytes;
        self.unsynced_bytes += acquired_bytes;
        self.writes.push((key, object.clone()));
    }

    pub fn check_presence(&mut self, context: &mut Context, entries: Vec<ObjectEntry>, state: T) {
        self.submit(context, StoreOperation::CheckPresence(entries), Completion::Check(state));
    }

    pub fn delete_versions(&mut self, context: &mut Context, operation: StoreOperation) {
        self.submit(context, operation, Completion::Deletion);
        self.schedule_sync(context.now + DELETION_SYNC_DELAY);
    }

    /// Reports `job` as held after a sync that follows all writes so far. Versions that were
    /// already present need that too: their writes may not be durable yet.
    pub fn report_after_sync(&mut self, job: HoldJobId, deadline: LocalTime) {
        self.unsynced_jobs.push(job);
        self.schedule_sync(deadline);
    }

    /// Submits the collected writes, and a sync if one is due.
    pub fn flush(&mut self, context: &mut Context) {
        self.submit_writes(context);
        let is_due = self.sync_deadline.is_some_and(|deadline| deadline <= context.now);
        if !self.is_syncing && (is_due || self.unsynced_bytes >= MAX_UNSYNCED_BYTES) {
            (self.is_syncing, self.sync_deadline, self.unsynced_bytes) = (true, None, 0);
            let jobs = std::mem::take(&mut self.unsynced_jobs);
            self.submit(context, StoreOperation::Sync, Completion::Sync(jobs));
        }
    }

    /// Returns the state and the result of a finished presence check.
    pub fn handle_result(
        &mut self,
        context: &mut Context,
        result: StoreResult,
    ) -> Option<(T, Vec<bool>)> {
        match (self.completions.pop_front().expect("an operation is pending"), result) {
            (Completion::Check(state), StoreResult::Presence(presence)) => {
                return Some((state, presence));
            }
            (Completion::Write { acquired_bytes }, StoreResult::Done) => {
                self.unwritten_bytes -= acquired_bytes;
            }
            (Completion::Sync(jobs), StoreResult::Done) => {
                self.is_syncing = false;
                if !jobs.is_empty() {
                    context.outbox.report_event(WorkerEvent::Held(jobs));
                }
            }
            (Completion::Deletion, StoreResult::Done) => {}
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
            let acquired_bytes = std::mem::take(&mut self.acquired_bytes_in_writes);
            self.submit(context, operation, Completion::Write { acquired_bytes });
        }
    }

    fn submit(
        &mut self,
        context: &mut Context,
        operation: StoreOperation,
        completion: Completion<T>,
    ) {
        self.submit_writes(context);
        self.completions.push_back(completion);
        context.outbox.push(Action::Store(operation));
    }
}

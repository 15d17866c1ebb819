//! Puts the versions of hold jobs on disk.
//!
//! A checkpoint's entry that is in memory is written at once. Every other entry waits in its lane
//! for a presence check, and is acquired and written if it is missing. Each lane has a window of
//! concurrent acquisitions, and the repair lane also has a rate limit. One sync completes all jobs
//! whose entries are done.

use std::collections::VecDeque;
use std::time::Duration;

use selex_types::{
    BucketId, HoldJob, HoldJobId, LocalTime, Object, ObjectEntry, ObjectId, ObjectVersion,
    Sequence, WorkerAddress, get_bucket,
};

use super::acquisition::Acquirer;
use super::store_queue::StoreQueue;
use super::{Context, StoreOperation, StoreResult};
use crate::HashMap;

/// How long a finished job waits for the other jobs of its lane, to share their sync.
const SYNC_DELAY: Duration = Duration::from_millis(30);
const MAX_CHECK_ENTRY_COUNT: usize = 4096;
const MAX_WINDOW_ENTRY_COUNT: usize = 512;
/// The least that an entry counts for against the rate limit.
const MIN_REPAIR_BYTES: usize = 2 << 10;
/// Repair starts entries in bursts of this duration's worth, to save wake-ups.
const REPAIR_BURST_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, PartialEq, Eq)]
enum LaneKind {
    Checkpoint,
    Repair,
}

impl LaneKind {
    /// Bounds the lane's acquisitions, and also the unwritten bytes at which it starts new ones.
    fn get_window_bytes(self) -> usize {
        match self {
            Self::Checkpoint => 32 << 20,
            Self::Repair => 8 << 20,
        }
    }
}

/// The position of a job in the order of arrival.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct JobNumber(u64);

struct Job {
    id: HoldJobId,
    lane: LaneKind,
    remaining_entry_count: usize,
}

struct Entry {
    job: JobNumber,
    lane: LaneKind,
    row: ObjectEntry,
    producers: Vec<WorkerAddress>,
}

#[derive(Default)]
struct Lane {
    job_count: usize,
    /// A job has finished since `job_count` was last found to be zero.
    has_finished_job: bool,
    unchecked: VecDeque<Entry>,
    is_checking: bool,
    missing: VecDeque<Entry>,
    acquiring_count: usize,
    /// The rate limit lets the next entry start at this time.
    next_start: LocalTime,
    is_rate_limited: bool,
}

/// The versions that the jobs so far no longer need.
#[derive(Default)]
struct Obsolescence {
    bucket_count: u16,
    /// Older versions of each object are superseded.
    stable_versions: HashMap<ObjectId, Sequence>,
    /// Versions up to the sequence are released, for jobs before the number.
    releases: HashMap<BucketId, (Sequence, JobNumber)>,
}

impl Obsolescence {
    fn includes(&self, entry: &Entry) -> bool {
        let ObjectEntry { object, version, .. } = entry.row;
        let is_released = || {
            let release = self.releases.get(&get_bucket(object, self.bucket_count));
            release.is_some_and(|&(sequence, end)| version <= sequence && entry.job < end)
        };
        self.stable_versions.get(&object).is_some_and(|&stable| version < stable)
            || (!self.releases.is_empty() && is_released())
    }
}

pub struct Holder {
    repair_bytes_per_second: u64,
    jobs: HashMap<JobNumber, Job>,
    next_job: JobNumber,
    /// Indexed by [`LaneKind`].
    lanes: [Lane; 2],
    acquiring: HashMap<ObjectVersion, Vec<Entry>>,
    obsolescence: Obsolescence,
    store: StoreQueue<(LaneKind, Vec<Entry>)>,
}

impl Holder {
    pub fn new(repair_bytes_per_second: u64) -> Self {
        Self {
            repair_bytes_per_second: repair_bytes_per_second.max(1),
            jobs: HashMap::default(),
            next_job: JobNumber(0),
            lanes: Default::default(),
            acquiring: HashMap::default(),
            obsolescence: Obsolescence::default(),
            store: StoreQueue::new(),
        }
    }

    pub fn set_bucket_count(&mut self, bucket_count: u16) {
        self.obsolescence.bucket_count = bucket_count;
    }

    pub fn get_deadline(&self) -> Option<LocalTime> {
        let limited = self.lanes.iter().filter(|lane| lane.is_rate_limited);
        let starts = limited.map(|lane| lane.next_start + REPAIR_BURST_INTERVAL);
        starts.chain(self.store.get_deadline()).min()
    }

    pub fn is_waiting_for(&self, key: ObjectVersion) -> bool {
        self.acquiring.contains_key(&key)
    }

    pub fn add_job(&mut self, context: &mut Context, HoldJob { id, is_repair, entries }: HoldJob) {
        let lane = if is_repair { LaneKind::Repair } else { LaneKind::Checkpoint };
        let job = self.next_job;
        self.next_job.0 += 1;
        self.lanes[lane as usize].job_count += 1;
        // The extra entry stands for this call, and completes a job that has no others.
        self.jobs.insert(job, Job { id, lane, remaining_entry_count: entries.len() + 1 });
        for (row, producers) in entries {
            let entry = Entry { job, lane, row, producers };
            if is_repair || !self.finish_from_memory(context, &entry) {
                self.lanes[lane as usize].unchecked.push_back(entry);
            }
        }
        self.finish_entry(context.now, job);
    }

    /// Counts older versions of these objects as held.
    pub fn supersede_versions(&mut self, context: &mut Context, keys: &[ObjectVersion]) {
        if self.jobs.is_empty() {
            return;
        }
        for key in keys {
            let stable = self.obsolescence.stable_versions.entry(key.object).or_default();
            *stable = key.version.max(*stable);
        }
        self.finish_obsolete_acquisitions(context.now);
    }

    pub fn prune_versions(&mut self, context: &mut Context, keys: Vec<ObjectVersion>) {
        self.supersede_versions(context, &keys);
        self.store.delete_versions(context, StoreOperation::Prune(keys));
    }

    /// Has the effect of completing the earlier jobs first: they write nothing that is released.
    pub fn release_bucket(&mut self, context: &mut Context, bucket: BucketId, sequence: Sequence) {
        if !self.jobs.is_empty() {
            self.obsolescence.releases.insert(bucket, (sequence, self.next_job));
            self.finish_obsolete_acquisitions(context.now);
        }
        self.store.delete_versions(context, StoreOperation::Release { bucket, sequence });
    }

    /// Writes a trusted version if an entry waits for it.
    pub fn supply_version(&mut self, context: &mut Context, key: ObjectVersion, object: &Object) {
        let entries = self.take_acquiring(key, |entry| entry.row.digest == object.digest());
        if !entries.is_empty() {
            self.store.write_version(key, object, true);
        }
        for entry in entries {
            self.finish_entry(context.now, entry.job);
        }
    }

    /// Moves the entries of an unavailable version behind the waiting ones, so that it does not
    /// occupy the window.
    pub fn postpone_entries(&mut self, key: ObjectVersion) {
        let has_waiting = self.lanes.each_ref().map(|lane| !lane.missing.is_empty());
        for entry in self.take_acquiring(key, |entry| has_waiting[entry.lane as usize]) {
            self.lanes[entry.lane as usize].missing.push_back(entry);
        }
    }

    pub fn handle_store_result(&mut self, context: &mut Context, result: StoreResult) {
        let Some(((lane, entries), presence)) = self.store.handle_result(context, result) else {
            return;
        };
        assert_eq!(presence.len(), entries.len(), "length of the presence check's result");
        self.lanes[lane as usize].is_checking = false;
        for (entry, is_present) in entries.into_iter().zip(presence) {
            if is_present {
                self.finish_entry(context.now, entry.job);
            } else {
                self.lanes[lane as usize].missing.push_back(entry);
            }
        }
    }

    pub fn start_work(&mut self, context: &mut Context, acquirer: &mut Acquirer) {
        for lane in [LaneKind::Checkpoint, LaneKind::Repair] {
            self.start_check(context, lane);
            self.start_acquisitions(context, acquirer, lane);
            let lane = &mut self.lanes[lane as usize];
            if lane.job_count == 0 && std::mem::take(&mut lane.has_finished_job) {
                self.store.schedule_sync(context.now);
            }
        }
        self.store.flush(context);
    }

    fn start_check(&mut self, context: &mut Context, kind: LaneKind) {
        let lane = &mut self.lanes[kind as usize];
        if lane.is_checking || lane.unchecked.is_empty() {
            return;
        }
        lane.is_checking = true;
        let entry_count = lane.unchecked.len().min(MAX_CHECK_ENTRY_COUNT);
        let entries: Vec<Entry> = lane.unchecked.drain(..entry_count).collect();
        let rows = entries.iter().map(|entry| entry.row).collect();
        self.store.check_presence(context, rows, (kind, entries));
    }

    fn start_acquisitions(
        &mut self,
        context: &mut Context,
        acquirer: &mut Acquirer,
        kind: LaneKind,
    ) {
        let mean_bytes = acquirer.get_mean_bytes().max(MIN_REPAIR_BYTES);
        while let Some(entry) = self.pop_startable_entry(context.now, kind, mean_bytes) {
            if self.obsolescence.includes(&entry) {
                self.finish_entry(context.now, entry.job);
            } else if !self.finish_from_memory(context, &entry) {
                let (key, is_repair) = (entry.row.key(), kind == LaneKind::Repair);
                acquirer.acquire_version(
                    context,
                    key,
                    entry.row.digest,
                    &entry.producers,
                    is_repair,
                );
                self.acquiring.entry(key).or_default().push(entry);
                self.lanes[kind as usize].acquiring_count += 1;
                if is_repair {
                    self.charge_repair(context.now, mean_bytes);
                }
            }
        }
    }

    fn pop_startable_entry(
        &mut self,
        now: LocalTime,
        kind: LaneKind,
        mean_bytes: usize,
    ) -> Option<Entry> {
        let lane = &mut self.lanes[kind as usize];
        let window_bytes = kind.get_window_bytes();
        let window_entry_count = (window_bytes / mean_bytes).clamp(2, MAX_WINDOW_ENTRY_COUNT);
        let can_start = !lane.missing.is_empty()
            && lane.acquiring_count < window_entry_count
            && self.store.get_unwritten_bytes() < 2 * window_bytes;
        lane.is_rate_limited = can_start && lane.next_start > now;
        (can_start && !lane.is_rate_limited).then(|| lane.missing.pop_front())?
    }

    fn charge_repair(&mut self, now: LocalTime, byte_count: usize) {
        let lane = &mut self.lanes[LaneKind::Repair as usize];
        let credit_us = 4 * REPAIR_BURST_INTERVAL.as_micros() as u64;
        let start = lane.next_start.max(LocalTime(now.0.saturating_sub(credit_us)));
        let duration_us = byte_count as u64 * 1_000_000 / self.repair_bytes_per_second;
        lane.next_start = start + Duration::from_micros(duration_us);
    }

    /// Writes the entry's version if it is in memory, and returns whether it is.
    fn finish_from_memory(&mut self, context: &Context, entry: &Entry) -> bool {
        let key = entry.row.key();
        let Some(object) = context.memory.peek_version(key, Some(entry.row.digest)) else {
            return false;
        };
        self.store.write_version(key, object, false);
        self.finish_entry(context.now, entry.job);
        true
    }

    fn finish_obsolete_acquisitions(&mut self, now: LocalTime) {
        let mut obsolete = Vec::new();
        self.acquiring.retain(|_, entries| {
            obsolete.extend(entries.extract_if(.., |entry| self.obsolescence.includes(entry)));
            !entries.is_empty()
        });
        for entry in obsolete {
            self.lanes[entry.lane as usize].acquiring_count -= 1;
            self.finish_entry(now, entry.job);
        }
    }

    fn take_acquiring(
        &mut self,
        key: ObjectVersion,
        is_taken: impl Fn(&Entry) -> bool,
    ) -> Vec<Entry> {
        let Some(entries) = self.acquiring.get_mut(&key) else { return Vec::new() };
        let taken: Vec<Entry> = entries.extract_if(.., |entry| is_taken(entry)).collect();
        if entries.is_empty() {
            self.acquiring.remove(&key);
        }
        for entry in &taken {
            self.lanes[entry.lane as usize].acquiring_count -= 1;
        }
        taken
    }

    fn finish_entry(&mut self, now: LocalTime, number: JobNumber) {
        let job = self.jobs.get_mut(&number).expect("an unfinished entry has a job");
        job.remaining_entry_count -= 1;
        if job.remaining_entry_count > 0 {
            return;
        }
        let Job { id, lane: kind, .. } = self.jobs.remove(&number).expect("the job was just found");
        let lane = &mut self.lanes[kind as usize];
        lane.job_count -= 1;
        if lane.job_count == 0 {
            // Repair's queues can be as long as the table of all objects.
            lane.unchecked.shrink_to(MAX_CHECK_ENTRY_COUNT);
            lane.missing.shrink_to(MAX_CHECK_ENTRY_COUNT);
        }
        if self.jobs.is_empty() {
            let bucket_count = self.obsolescence.bucket_count;
            self.obsolescence = Obsolescence { bucket_count, ..Obsolescence::default() };
        }
        self.store.report_after_sync(id, now + SYNC_DELAY);
        lane.has_finished_job = true;
    }
}

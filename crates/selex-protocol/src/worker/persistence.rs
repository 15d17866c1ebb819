//! Puts the versions of persist jobs on disk.
//!
//! Each priority has a lane. An entry that is in memory is written from there. Any other waits for
//! a presence check, and is acquired and written if it is missing. One sync completes all jobs whose
//! entries are done.
//!
//! The maintainer's lane has a fixed window: it writes changed pages, in proportion to the requests.
//! The other two copy whole objects. They share one budget for fetches and one for writes, in strict
//! order of priority, and each may always have a few entries in flight, so that it finishes at any
//! speed.

use std::collections::VecDeque;
use std::time::Duration;

use selex_types::{
    BucketId, LocalTime, Object, ObjectEntry, ObjectId, ObjectVersion, PersistJob, PersistJobId,
    PersistPriority, Sequence, WorkerAddress, WorkerEvent, get_bucket,
};

use super::acquisition::Acquirer;
use super::budget::Budget;
use super::store_queue::StoreQueue;
use super::{Context, StoreOperation, StoreResult};
use crate::HashMap;

const MAX_CHECK_ENTRY_COUNT: usize = 4096;
/// Bounds the acquisitions of the maintainer's lane, and also its unwritten bytes.
const MAINTAINER_WINDOW_BYTES: usize = 32 << 20;
/// The floor and the limit of each lane's concurrent acquisitions.
const MIN_ACQUISITION_COUNT: usize = 2;
const MAX_ACQUISITION_COUNT: usize = 512;
/// How long background fetches may make a request's input wait.
const TARGET_FETCH_DELAY: Duration = Duration::from_millis(10);
/// The least that an entry counts for against the budget and the rate limit.
const MIN_ENTRY_BYTES: usize = 2 << 10;
/// Repair starts entries in bursts of this duration's worth, to save wake-ups.
const REPAIR_BURST_INTERVAL: Duration = Duration::from_millis(5);

/// The position of a job in the order of arrival.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct JobNumber(u64);

struct Job {
    id: PersistJobId,
    priority: PersistPriority,
    remaining_entry_count: usize,
}

struct Entry {
    job: JobNumber,
    priority: PersistPriority,
    row: ObjectEntry,
    producers: Vec<WorkerAddress>,
    /// When its acquisition started.
    started_at: LocalTime,
}

#[derive(Default)]
struct Lane {
    job_count: usize,
    /// A job has finished since `job_count` was last found to be zero.
    has_finished_job: bool,
    /// Entries that may be in memory.
    queued: VecDeque<Entry>,
    unchecked: VecDeque<Entry>,
    is_checking: bool,
    missing: VecDeque<Entry>,
    acquiring_count: usize,
}

/// The versions that the jobs so far no longer need.
#[derive(Default)]
struct SupersededVersions {
    bucket_count: u16,
    /// Older versions of each object are superseded.
    stable_versions: HashMap<ObjectId, Sequence>,
    /// Versions up to the sequence are released, for jobs before the number.
    releases: HashMap<BucketId, (Sequence, JobNumber)>,
}

impl SupersededVersions {
    fn contains(&self, context: &Context, entry: &Entry) -> bool {
        let ObjectEntry { object, version, .. } = entry.row;
        let is_released = || {
            let release = self.releases.get(&get_bucket(object, self.bucket_count));
            release.is_some_and(|&(sequence, end)| version <= sequence && entry.job < end)
        };
        self.stable_versions.get(&object).is_some_and(|&stable| version < stable)
            || (!self.releases.is_empty() && is_released())
            || context.lost.contains(&ObjectVersion { object, version })
    }
}

/// What a presence check is for.
enum PresenceCheck {
    Lane(PersistPriority, Vec<Entry>),
    Search(ObjectVersion),
}

pub struct Persister {
    jobs: HashMap<JobNumber, Job>,
    next_job: JobNumber,
    /// Indexed by [`PersistPriority`].
    lanes: [Lane; PersistPriority::ALL.len()],
    acquiring: HashMap<ObjectVersion, Vec<Entry>>,
    fetch_budget: Budget,
    /// The assumed size of a version that is being acquired.
    mean_bytes: usize,
    repair_bytes_per_second: u64,
    /// The rate limit lets the next entry of repair start at this time.
    next_repair_at: LocalTime,
    is_repair_rate_limited: bool,
    superseded: SupersededVersions,
    store: StoreQueue<PresenceCheck>,
}

impl Persister {
    pub fn new(repair_bytes_per_second: u64) -> Self {
        Self {
            jobs: HashMap::default(),
            next_job: JobNumber(0),
            lanes: Default::default(),
            acquiring: HashMap::default(),
            fetch_budget: Budget::new(TARGET_FETCH_DELAY),
            mean_bytes: MIN_ENTRY_BYTES,
            repair_bytes_per_second: repair_bytes_per_second.max(1),
            next_repair_at: LocalTime(0),
            is_repair_rate_limited: false,
            superseded: SupersededVersions::default(),
            store: StoreQueue::new(),
        }
    }

    pub fn set_bucket_count(&mut self, bucket_count: u16) {
        self.superseded.bucket_count = bucket_count;
    }

    pub fn get_deadline(&self) -> Option<LocalTime> {
        let repair_start =
            self.is_repair_rate_limited.then(|| self.next_repair_at + REPAIR_BURST_INTERVAL);
        repair_start.into_iter().chain(self.store.get_deadline()).min()
    }

    pub fn is_waiting_for(&self, key: ObjectVersion) -> bool {
        self.acquiring.contains_key(&key)
    }

    pub fn add_job(&mut self, now: LocalTime, PersistJob { id, priority, entries }: PersistJob) {
        let job = self.next_job;
        self.next_job.0 += 1;
        // The extra entry stands for this call, and completes a job that has no others.
        self.jobs.insert(job, Job { id, priority, remaining_entry_count: entries.len() + 1 });
        let lane = &mut self.lanes[priority as usize];
        lane.job_count += 1;
        // Most of what repair names is on disk already.
        let queue = if priority == PersistPriority::Repair {
            &mut lane.unchecked
        } else {
            &mut lane.queued
        };
        let create_entry =
            |(row, producers)| Entry { job, priority, row, producers, started_at: now };
        queue.extend(entries.into_iter().map(create_entry));
        self.finish_entry(now, job);
    }

    /// Counts older versions of these objects as persisted.
    pub fn supersede_versions(&mut self, context: &mut Context, keys: &[ObjectVersion]) {
        if self.jobs.is_empty() {
            return;
        }
        for key in keys {
            let stable = self.superseded.stable_versions.entry(key.object).or_default();
            *stable = key.version.max(*stable);
        }
        self.finish_superseded_acquisitions(context);
    }

    pub fn prune_versions(&mut self, context: &mut Context, keys: Vec<ObjectVersion>) {
        self.supersede_versions(context, &keys);
        self.store.delete_versions(context, StoreOperation::Prune(keys));
    }

    /// Has the effect of completing the earlier jobs first: they write nothing that is released.
    pub fn release_bucket(&mut self, context: &mut Context, bucket: BucketId, sequence: Sequence) {
        if !self.jobs.is_empty() {
            self.superseded.releases.insert(bucket, (sequence, self.next_job));
            self.finish_superseded_acquisitions(context);
        }
        self.store.delete_versions(context, StoreOperation::Release { bucket, sequence });
    }

    /// Finishes the entries that wait for an object that has just been declared lost.
    pub fn skip_lost_versions(&mut self, context: &Context) {
        self.finish_superseded_acquisitions(context);
    }

    /// Reports [`WorkerEvent::Absent`] unless the version is in memory or on disk.
    pub fn find_version(&mut self, context: &mut Context, entry: ObjectEntry) {
        if context.memory.peek_version(entry.key(), Some(entry.digest)).is_none() {
            self.store.check_presence(context, vec![entry], PresenceCheck::Search(entry.key()));
        }
    }

    /// Writes a trusted version if an entry waits for it.
    pub fn supply_version(&mut self, context: &mut Context, key: ObjectVersion, object: &Object) {
        let in_flight_bytes = self.get_background_fetch_bytes();
        let entries = self.take_acquiring(key, |entry| entry.row.digest == object.digest());
        let Some(first) = entries.iter().min_by_key(|entry| entry.priority) else { return };
        self.store.write_version(key, object, first.priority);
        if first.priority != PersistPriority::Maintainer {
            let latency = context.now.duration_since(first.started_at);
            self.fetch_budget.record_completion(self.mean_bytes, in_flight_bytes, latency);
        }
        for entry in entries {
            self.finish_entry(context.now, entry.job);
        }
    }

    /// Moves the entries of an unavailable version behind the waiting ones, so that it does not
    /// occupy the window.
    pub fn postpone_entries(&mut self, key: ObjectVersion) {
        let has_waiting = self.lanes.each_ref().map(|lane| !lane.missing.is_empty());
        for entry in self.take_acquiring(key, |entry| has_waiting[entry.priority as usize]) {
            self.lanes[entry.priority as usize].missing.push_back(entry);
        }
    }

    pub fn handle_store_result(&mut self, context: &mut Context, result: StoreResult) {
        let (priority, entries, presence) = match self.store.handle_result(context, result) {
            Some((PresenceCheck::Lane(priority, entries), presence)) => {
                (priority, entries, presence)
            }
            Some((PresenceCheck::Search(key), presence)) if presence == [false] => {
                return context.outbox.report_event(WorkerEvent::Absent(key));
            }
            _ => return,
        };
        assert_eq!(presence.len(), entries.len(), "length of the presence check's result");
        self.lanes[priority as usize].is_checking = false;
        for (entry, is_present) in entries.into_iter().zip(presence) {
            if is_present {
                self.finish_entry(context.now, entry.job);
            } else {
                self.lanes[priority as usize].missing.push_back(entry);
            }
        }
    }

    pub fn start_work(&mut self, context: &mut Context, acquirer: &mut Acquirer) {
        self.mean_bytes = acquirer.get_mean_bytes().max(MIN_ENTRY_BYTES);
        for priority in PersistPriority::ALL {
            while let Some(entry) = self.pop_startable_entry(context.now, priority) {
                if let Some(entry) = self.finish_without_fetch(context, entry) {
                    self.start_acquisition(context, acquirer, entry);
                }
            }
            // Later checkpoints must not take the budget from the fetches that an earlier one awaits.
            let is_behind = priority == PersistPriority::Substitute
                && !self.lanes[priority as usize].missing.is_empty();
            while !is_behind
                && self.can_write(priority)
                && let Some(entry) = self.lanes[priority as usize].queued.pop_front()
            {
                let unfinished = self.finish_without_fetch(context, entry);
                self.lanes[priority as usize].unchecked.extend(unfinished);
            }
            self.start_check(context, priority);
            let lane = &mut self.lanes[priority as usize];
            if lane.job_count == 0 && std::mem::take(&mut lane.has_finished_job) {
                self.store.schedule_sync(context.now);
            }
        }
        self.store.flush(context);
    }

    fn start_check(&mut self, context: &mut Context, priority: PersistPriority) {
        let lane = &mut self.lanes[priority as usize];
        if lane.is_checking || lane.unchecked.is_empty() {
            return;
        }
        lane.is_checking = true;
        let entry_count = lane.unchecked.len().min(MAX_CHECK_ENTRY_COUNT);
        let entries: Vec<Entry> = lane.unchecked.drain(..entry_count).collect();
        let rows = entries.iter().map(|entry| entry.row).collect();
        self.store.check_presence(context, rows, PresenceCheck::Lane(priority, entries));
    }

    fn start_acquisition(&mut self, context: &mut Context, acquirer: &mut Acquirer, entry: Entry) {
        let (key, priority) = (entry.row.key(), entry.priority);
        let is_background = priority != PersistPriority::Maintainer;
        acquirer.acquire_version(context, key, entry.row.digest, &entry.producers, is_background);
        self.acquiring.entry(key).or_default().push(Entry { started_at: context.now, ..entry });
        self.lanes[priority as usize].acquiring_count += 1;
        if priority == PersistPriority::Repair {
            let credit_us = 4 * REPAIR_BURST_INTERVAL.as_micros() as u64;
            let start = self.next_repair_at.max(LocalTime(context.now.0.saturating_sub(credit_us)));
            let duration_us = self.mean_bytes as u64 * 1_000_000 / self.repair_bytes_per_second;
            self.next_repair_at = start + Duration::from_micros(duration_us);
        }
    }

    fn pop_startable_entry(&mut self, now: LocalTime, priority: PersistPriority) -> Option<Entry> {
        let has_entry = !self.lanes[priority as usize].missing.is_empty();
        let mut can_start = has_entry && self.can_fetch(priority) && self.can_write(priority);
        if priority == PersistPriority::Repair {
            self.is_repair_rate_limited = can_start && self.next_repair_at > now;
            can_start &= !self.is_repair_rate_limited;
        }
        can_start.then(|| self.lanes[priority as usize].missing.pop_front())?
    }

    fn can_write(&self, priority: PersistPriority) -> bool {
        let unwritten_bytes = self.store.get_unwritten_bytes(priority);
        if priority == PersistPriority::Maintainer {
            return unwritten_bytes < MAINTAINER_WINDOW_BYTES;
        }
        unwritten_bytes == 0 || (!self.is_preempted(priority) && self.store.has_background_room())
    }

    fn can_fetch(&self, priority: PersistPriority) -> bool {
        let count = self.lanes[priority as usize].acquiring_count;
        let has_room = if priority == PersistPriority::Maintainer {
            count * self.mean_bytes < MAINTAINER_WINDOW_BYTES
        } else {
            !self.is_preempted(priority)
                && self.fetch_budget.has_room(self.get_background_fetch_bytes())
        };
        count < MIN_ACQUISITION_COUNT || (has_room && count < MAX_ACQUISITION_COUNT)
    }

    /// Returns whether entries of a higher priority are waiting to start.
    fn is_preempted(&self, priority: PersistPriority) -> bool {
        let mut higher = self.lanes[..priority as usize].iter();
        higher.any(|lane| !lane.queued.is_empty() || !lane.missing.is_empty())
    }

    fn get_background_fetch_bytes(&self) -> usize {
        let [_, background @ ..] = &self.lanes;
        background.iter().map(|lane| lane.acquiring_count).sum::<usize>() * self.mean_bytes
    }

    /// Finishes an entry that is superseded or in memory, and returns any other.
    fn finish_without_fetch(&mut self, context: &Context, entry: Entry) -> Option<Entry> {
        if !self.superseded.contains(context, &entry) {
            let key = entry.row.key();
            let Some(object) = context.memory.peek_version(key, Some(entry.row.digest)) else {
                return Some(entry);
            };
            self.store.write_version(key, object, entry.priority);
        }
        self.finish_entry(context.now, entry.job);
        None
    }

    fn finish_superseded_acquisitions(&mut self, context: &Context) {
        let mut superseded = Vec::new();
        self.acquiring.retain(|_, entries| {
            superseded
                .extend(entries.extract_if(.., |entry| self.superseded.contains(context, entry)));
            !entries.is_empty()
        });
        for entry in superseded {
            self.lanes[entry.priority as usize].acquiring_count -= 1;
            self.finish_entry(context.now, entry.job);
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
            self.lanes[entry.priority as usize].acquiring_count -= 1;
        }
        taken
    }

    fn finish_entry(&mut self, now: LocalTime, number: JobNumber) {
        let job = self.jobs.get_mut(&number).expect("an unfinished entry has a job");
        job.remaining_entry_count -= 1;
        if job.remaining_entry_count > 0 {
            return;
        }
        let Job { id, priority, .. } = self.jobs.remove(&number).expect("the job was just found");
        let lane = &mut self.lanes[priority as usize];
        lane.job_count -= 1;
        lane.has_finished_job = true;
        if lane.job_count == 0 {
            // A queue can be as long as the table of all objects.
            for queue in [&mut lane.queued, &mut lane.unchecked, &mut lane.missing] {
                queue.shrink_to(MAX_CHECK_ENTRY_COUNT);
            }
        }
        if self.jobs.is_empty() {
            let bucket_count = self.superseded.bucket_count;
            self.superseded = SupersededVersions { bucket_count, ..SupersededVersions::default() };
        }
        self.store.report_after_sync(id, now);
    }
}

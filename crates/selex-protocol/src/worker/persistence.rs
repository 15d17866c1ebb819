//! Puts the versions of persist jobs on disk.
//!
//! Each priority has a lane. An entry that is in memory is written from there. Any other waits for
//! a presence check. If it is missing, it is patched from an older version, or acquired and written.
//! One sync completes all jobs whose entries are done.
//!
//! The maintainer's lane writes changed pages, in proportion to the requests, so it needs a budget only
//! for the many fetches that a long link has in flight.
//! The others may copy whole objects. They share one budget for fetches and one for writes, in strict
//! order of priority, and each but the standby's may always have a few entries in flight, so that it
//! finishes at any speed.

use std::collections::VecDeque;
use std::time::Duration;

use selex_types::limits::PAGE_BYTES;
use selex_types::{
    BucketId, Digest, Directory, DiskSpace, LocalTime, Object, ObjectDelta, ObjectEntry,
    ObjectPatch, ObjectVersion, PersistJob, PersistJobId, PersistPriority, Sequence, SizeClass,
    VersionSearch, WorkerAddress, WorkerEvent, get_bucket,
};

use super::acquisition::ObjectFetcher;
use super::budget::{Budget, MAX_WINDOW_BYTES};
use super::patching::PatchFetcher;
use super::sources::is_announced;
use super::store_queue::StoreQueue;
use super::superseded::{JobNumber, SupersededVersions};
use super::{Context, LoadId, LoadPurpose, Presence, StoreOperation, StoreResult, VersionWrite};
use crate::HashMap;

/// The concurrent acquisitions for which a lane needs no budget, and the same for the maintainer's.
const MIN_ACQUISITION_COUNT: usize = 2;
const MIN_MAINTAINER_ACQUISITION_COUNT: usize = 512;
/// Each round for an unavailable version asks all workers, so a lane with those shrinks to this many.
const MAX_FAILING_ACQUISITION_COUNT: usize = 512;
const MAX_CHECK_ENTRY_COUNT: usize = 4096;
/// A further search gets no answer until it is repeated.
const MAX_SEARCH_LOAD_COUNT: usize = 256;
/// How long background fetches may make a request's input wait.
const TARGET_FETCH_DELAY: Duration = Duration::from_millis(10);
/// The least that an entry counts for against the budget and the rate limit.
pub(crate) const MIN_ENTRY_BYTES: usize = 2 << 10;
/// A smaller object is fetched whole in less time than a load of its base takes.
const MIN_LOADED_BASE_BYTES: u64 = 768;
/// Repair starts entries in bursts of this duration's worth, to save wake-ups.
const REPAIR_BURST_INTERVAL: Duration = Duration::from_millis(5);
/// Outdated copies are fetched at the rate of repair divided by this, since nothing waits for them.
const STANDBY_RATE_DIVISOR: u64 = 8;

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
    verifies_stored_pages: bool,
    /// The page digests of an older version on disk, until a patch of it has been requested.
    patch_base: Option<Vec<Digest>>,
    /// When its acquisition started.
    started_at: LocalTime,
}

impl Entry {
    fn is_obsolete(&self, context: &Context, superseded: &SupersededVersions) -> bool {
        superseded.contains(self.row.key(), self.job) || context.lost.contains(&self.row.key())
    }
}

/// Returns by how much the rate limit of `priority` is below that of repair, if it has one.
fn get_rate_divisor(priority: PersistPriority) -> Option<u64> {
    match priority {
        PersistPriority::Maintainer | PersistPriority::Substitute => None,
        PersistPriority::Repair => Some(1),
        PersistPriority::Standby => Some(STANDBY_RATE_DIVISOR),
    }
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
    /// The rate limit lets the next entry start at this time.
    next_start_at: Option<LocalTime>,
    is_rate_limited: bool,
}

/// A store operation whose result is awaited.
enum PendingOperation {
    PresenceCheck(PersistPriority, Vec<Entry>),
    Search(VersionSearch),
    /// With the entries of each patch.
    Patch(Vec<Vec<Entry>>),
}

pub struct Persister {
    jobs: HashMap<JobNumber, Job>,
    next_job: JobNumber,
    /// Indexed by [`PersistPriority`].
    lanes: [Lane; PersistPriority::ALL.len()],
    acquiring: HashMap<ObjectVersion, Vec<Entry>>,
    maintainer_budget: Budget<WorkerAddress>,
    background_budget: Budget<WorkerAddress>,
    /// The assumed size of a version that is being acquired.
    mean_bytes: usize,
    repair_bytes_per_second: u64,
    patch_fetcher: PatchFetcher,
    /// The next patch operation, with the entries that it finishes.
    patches: Vec<((ObjectVersion, ObjectPatch), Vec<Entry>)>,
    /// Those patches, and the ones that the store is writing. They count against the window.
    unwritten_patch_count: usize,
    superseded: SupersededVersions,
    store: StoreQueue<PendingOperation>,
    /// The load that verifies a copy of each searched version.
    search_loads: HashMap<ObjectVersion, (LoadId, VersionSearch)>,
}

fn is_in_memory(context: &Context, entry: ObjectEntry) -> bool {
    context.memory.peek_version(entry.key(), Some(entry.digest)).is_some()
}

impl Persister {
    pub fn new(repair_bytes_per_second: u64) -> Self {
        Self {
            jobs: HashMap::default(),
            next_job: JobNumber(0),
            lanes: Default::default(),
            acquiring: HashMap::default(),
            maintainer_budget: Budget::new(TARGET_FETCH_DELAY),
            background_budget: Budget::new(TARGET_FETCH_DELAY),
            mean_bytes: MIN_ENTRY_BYTES,
            repair_bytes_per_second: repair_bytes_per_second.max(1),
            patch_fetcher: PatchFetcher::default(),
            patches: Vec::new(),
            unwritten_patch_count: 0,
            superseded: SupersededVersions::default(),
            store: StoreQueue::new(),
            search_loads: HashMap::default(),
        }
    }

    pub fn set_directory(&mut self, directory: &Directory) {
        self.superseded.bucket_count = directory.parameters.bucket_count;
        for budget in [&mut self.maintainer_budget, &mut self.background_budget] {
            budget.retain_sources(|&source| is_announced(directory, source));
        }
    }

    pub fn get_deadline(&self) -> Option<LocalTime> {
        let limited = self.lanes.iter().filter(|lane| lane.is_rate_limited);
        let starts = limited.filter_map(|lane| Some(lane.next_start_at? + REPAIR_BURST_INTERVAL));
        starts.chain(self.store.get_deadline()).chain(self.patch_fetcher.get_deadline()).min()
    }

    pub fn is_waiting_for(&self, key: ObjectVersion) -> bool {
        self.acquiring.contains_key(&key)
    }

    pub fn add_job(&mut self, now: LocalTime, job: PersistJob) {
        let PersistJob { id, priority, verifies_stored_pages, entries } = job;
        let job = self.next_job;
        self.next_job.0 += 1;
        entries.iter().for_each(|(row, _)| self.superseded.record_job_entry(row.object));
        // The extra entry stands for this call, and completes a job that has no others.
        self.jobs.insert(job, Job { id, priority, remaining_entry_count: entries.len() + 1 });
        let lane = &mut self.lanes[priority as usize];
        lane.job_count += 1;
        // Most of a whole bucket is on disk already.
        let queue = if priority >= PersistPriority::Repair {
            &mut lane.unchecked
        } else {
            &mut lane.queued
        };
        let create_entry = |(row, producers)| Entry {
            job,
            priority,
            row,
            producers,
            verifies_stored_pages,
            patch_base: None,
            started_at: now,
        };
        queue.extend(entries.into_iter().map(create_entry));
        self.finish_entry(now, job);
    }

    /// Counts older versions of these objects as persisted. Returns whether one was being acquired.
    pub fn supersede_versions(&mut self, context: &mut Context, keys: &[ObjectVersion]) -> bool {
        if self.jobs.is_empty() {
            return false;
        }
        keys.iter().for_each(|&key| self.superseded.record_stable_version(key));
        let version_count = self.acquiring.len();
        self.finish_superseded_acquisitions(context);
        self.acquiring.len() < version_count
    }

    pub fn prune_versions(&mut self, context: &mut Context, sequence: Sequence) {
        self.store.delete_versions(context, StoreOperation::Prune(sequence));
    }

    /// Has the effect of completing the earlier jobs first: they write nothing that is released.
    pub fn release_bucket(&mut self, context: &mut Context, bucket: BucketId, sequence: Sequence) {
        self.superseded.remove_held_bucket(bucket);
        if !self.jobs.is_empty() {
            self.superseded.record_release(bucket, sequence, self.next_job);
            self.finish_superseded_acquisitions(context);
        }
        let bucket_count = self.superseded.bucket_count;
        self.search_loads.retain(|key, _| get_bucket(key.object, bucket_count) != bucket);
        self.submit_patches(context);
        self.store.delete_versions(context, StoreOperation::Release { bucket, sequence });
    }

    /// Finishes the entries that wait for an object that has just been declared lost.
    pub fn skip_lost_versions(&mut self, context: &Context) {
        self.finish_superseded_acquisitions(context);
    }

    /// See [`selex_types::WorkerCommand::FindVersion`].
    pub fn find_version(&mut self, context: &mut Context, search: VersionSearch) {
        let entry = search.entry;
        if search.verifies_copy || !is_in_memory(context, entry) {
            let operation = StoreOperation::CheckPresence(vec![entry]);
            self.store.request_result(context, operation, PendingOperation::Search(search));
        }
    }

    /// Continues the search that has started the load `id`, if any. A failed load gives no answer: the
    /// store removes a damaged copy, but an unreadable one may be intact.
    pub fn handle_load(
        &mut self,
        context: &mut Context,
        id: LoadId,
        key: ObjectVersion,
        found: Option<&(Sequence, Object)>,
    ) {
        let Some(&(_, search)) = self.search_loads.get(&key).filter(|load| load.0 == id) else {
            return;
        };
        self.search_loads.remove(&key);
        match found.filter(|(_, object)| object.digest() == search.entry.digest) {
            Some((version, _)) if *version == key.version => {
                context.outbox.report_event(WorkerEvent::Present(key))
            }
            Some((_, object)) if search.accepts_older_version => {
                self.store_unchanged_version(context, key, object.clone())
            }
            _ => {}
        }
    }

    /// Stores `object`, an older version with the digest of `key`, as `key`.
    fn store_unchanged_version(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        object: Object,
    ) {
        let priority = PersistPriority::Maintainer;
        if self.can_write(priority) {
            self.store
                .write_version(VersionWrite { key, object, verifies_stored_pages: true }, priority);
            self.store.schedule_sync(context.now);
            context.outbox.report_event(WorkerEvent::Present(key));
        }
    }

    /// Adapts a budget for fetches to one that `source` has just answered.
    pub fn record_fetch(&mut self, now: LocalTime, key: ObjectVersion, source: WorkerAddress) {
        let entries = self.acquiring.get(&key).into_iter().flatten();
        let Some(first) = entries.min_by_key(|entry| entry.priority) else { return };
        let in_flight_bytes = self.get_fetch_bytes(first.priority);
        let (priority, started_at, byte_count) =
            (first.priority, first.started_at, self.mean_bytes);
        let budget = self.get_fetch_budget(priority);
        budget.record_completion(source, byte_count, in_flight_bytes, started_at, now);
    }

    fn get_fetch_budget(&mut self, priority: PersistPriority) -> &mut Budget<WorkerAddress> {
        match priority {
            PersistPriority::Maintainer => &mut self.maintainer_budget,
            _ => &mut self.background_budget,
        }
    }

    /// Writes a trusted version if an entry waits for it.
    pub fn supply_version(&mut self, context: &mut Context, key: ObjectVersion, object: &Object) {
        let entries = self.take_acquiring(key, |entry| entry.row.digest == object.digest());
        let Some(priority) = entries.iter().map(|entry| entry.priority).min() else { return };
        let verifies_stored_pages = entries.iter().any(|entry| entry.verifies_stored_pages);
        let write = VersionWrite { key, object: object.clone(), verifies_stored_pages };
        self.store.write_version(write, priority);
        for entry in entries {
            self.finish_entry(context.now, entry.job);
        }
    }

    /// Writes a version that was superseded in transit, so that later ones need only changed pages.
    pub fn store_base(&mut self, context: &mut Context, key: ObjectVersion, object: Object) {
        let priority = PersistPriority::Maintainer;
        if self.superseded.is_usable_base(key) && self.can_write(priority) {
            // An acquisition prefers a base in memory, however old it is.
            if context.memory.find_base(key).is_some() {
                context.memory.insert_cached(key, object.clone());
            }
            // A damaged stored version may be why the request had no base.
            let write = VersionWrite { key, object, verifies_stored_pages: true };
            self.store.write_version(write, priority);
        }
    }

    /// Returns whether [`Self::handle_response`] takes this response.
    pub fn has_request(&self, source: WorkerAddress, fetch_id: u64) -> bool {
        self.patch_fetcher.has_request(source, fetch_id)
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        fetcher: &mut ObjectFetcher,
        source: WorkerAddress,
        fetch_id: u64,
        delta: Option<ObjectDelta>,
    ) {
        let (key, patch) = self.patch_fetcher.verify_response(context, fetcher, fetch_id, delta);
        if patch.is_some() {
            self.record_fetch(context.now, key, source);
        }
        self.handle_patch(key, patch);
    }

    /// Queues the write of `patch`. Without one, the version's entries acquire it.
    fn handle_patch(&mut self, key: ObjectVersion, patch: Option<ObjectPatch>) {
        let digest = patch.as_ref().map(ObjectPatch::digest);
        let entries = self
            .take_acquiring(key, |entry| digest.is_none_or(|digest| digest == entry.row.digest));
        match patch {
            Some(patch) if !entries.is_empty() => {
                self.unwritten_patch_count += 1;
                self.patches.push(((key, patch), entries));
            }
            _ => self.retry_entries(entries),
        }
    }

    fn retry_entries(&mut self, entries: Vec<Entry>) {
        for entry in entries {
            self.lanes[entry.priority as usize].missing.push_front(entry);
        }
    }

    fn submit_patches(&mut self, context: &mut Context) {
        if !self.patches.is_empty() {
            let (patches, entries) = self.patches.drain(..).unzip();
            self.store.request_result(
                context,
                StoreOperation::Patch(patches),
                PendingOperation::Patch(entries),
            );
        }
    }

    /// Moves the entries of an unavailable version behind the waiting ones, so that it does not
    /// occupy the window.
    pub fn postpone_entries(&mut self, key: ObjectVersion) {
        let must_yield = self.lanes.each_ref().map(|lane| {
            !lane.missing.is_empty() || lane.acquiring_count > MAX_FAILING_ACQUISITION_COUNT
        });
        let byte_count = self.mean_bytes;
        for entry in self.take_acquiring(key, |entry| must_yield[entry.priority as usize]) {
            self.get_fetch_budget(entry.priority)
                .record_failure(byte_count, MAX_FAILING_ACQUISITION_COUNT * byte_count);
            self.lanes[entry.priority as usize].missing.push_back(entry);
        }
    }

    pub fn handle_store_result(&mut self, context: &mut Context, result: StoreResult) {
        match self.store.handle_result(context, result) {
            None => {}
            Some((
                PendingOperation::PresenceCheck(priority, entries),
                StoreResult::Presence(results),
            )) => {
                self.lanes[priority as usize].is_checking = false;
                for (entry, presence) in entries.into_iter().zip(results) {
                    self.handle_presence(context.now, entry, presence);
                }
            }
            Some((PendingOperation::Search(search), StoreResult::Presence(results))) => {
                self.handle_search_result(context, search, &results[0]);
            }
            Some((PendingOperation::Patch(entries), StoreResult::Patched(results))) => {
                if self.store.get_disk_space() == DiskSpace::Full {
                    // Its result tells how much space the patches have left.
                    self.store.schedule_sync(context.now);
                }
                for (entries, is_stored) in entries.into_iter().zip(results) {
                    self.unwritten_patch_count -= 1;
                    match is_stored {
                        true => entries
                            .iter()
                            .for_each(|entry| self.finish_entry(context.now, entry.job)),
                        false => self.retry_entries(entries),
                    }
                }
            }
            Some((_, result)) => panic!("store result {result:?} does not match its operation"),
        }
    }

    fn handle_search_result(
        &mut self,
        context: &mut Context,
        search: VersionSearch,
        presence: &Presence,
    ) {
        let (key, digest) = (search.entry.key(), search.entry.digest);
        // A failed write raises the version and keeps the digest.
        let is_unchanged_since = |base: &[Digest]| {
            let delta = ObjectDelta { pages: vec![None; base.len()] };
            search.accepts_older_version && ObjectPatch::verify(base, delta, digest).is_some()
        };
        let needs_load = match presence {
            Presence::Present => search.verifies_copy,
            Presence::Unreadable => false,
            _ if is_unchanged_since(&[]) => {
                // Every worker gets here, and only the holders of its bucket would delete it from disk.
                context.memory.insert_cached(key, Object::default());
                return context.outbox.report_event(WorkerEvent::Present(key));
            }
            Presence::Outdated(base) if is_unchanged_since(base) => true,
            // This copy can be dropped at any time, so no vote for a return may depend on it.
            _ if search.verifies_copy && is_in_memory(context, search.entry) => false,
            _ => return context.outbox.report_event(WorkerEvent::Absent(search)),
        };
        // A copy that is stored after the load would outlast the release.
        let bucket = get_bucket(key.object, self.superseded.bucket_count);
        if needs_load
            && !self.store.has_pending_release(bucket)
            && self.search_loads.len() < MAX_SEARCH_LOAD_COUNT
        {
            let start_load = || (context.outbox.start_load(key, LoadPurpose::Repair), search);
            self.search_loads.entry(key).or_insert_with(start_load);
        }
    }

    fn handle_presence(&mut self, now: LocalTime, mut entry: Entry, presence: Presence) {
        match (presence, entry.priority) {
            // An acquisition loads and verifies what is stored.
            _ if entry.verifies_stored_pages => {}
            (Presence::Present, _) | (Presence::Outdated(_), PersistPriority::Standby) => {
                return self.finish_entry(now, entry.job);
            }
            // With the base's bytes, an acquisition needs only the end of the page.
            (Presence::Outdated(base), PersistPriority::Maintainer)
                if base.len() == 1
                    && entry.row.size_class.get_byte_count() >= MIN_LOADED_BASE_BYTES => {}
            (Presence::Outdated(base), PersistPriority::Maintainer) => {
                entry.patch_base = Some(base)
            }
            // A copy of one page is no larger than a patch, so it needs no window for copies.
            (Presence::Absent, PersistPriority::Maintainer)
                if entry.row.size_class.get_byte_count() < PAGE_BYTES as u64
                    && entry.row.size_class != SizeClass::UNKNOWN =>
            {
                entry.patch_base = Some(Vec::new())
            }
            _ => {}
        }
        self.lanes[entry.priority as usize].missing.push_back(entry);
    }

    pub fn start_work(&mut self, context: &mut Context, fetcher: &mut ObjectFetcher) {
        self.mean_bytes = fetcher.get_mean_bytes().max(MIN_ENTRY_BYTES);
        let repair = &self.lanes[PersistPriority::Repair as usize];
        fetcher.record_repair_state(context.now, repair.acquiring_count + repair.missing.len() > 0);
        while let Some((fetch_id, request)) = self.patch_fetcher.pop_expired(context.now, fetcher) {
            self.handle_patch(request.key, None);
            fetcher.adopt_request(fetch_id, request);
        }
        self.submit_patches(context);
        for priority in PersistPriority::ALL {
            while let Some(entry) = self.pop_startable_entry(context.now, fetcher, priority) {
                if let Some(entry) = self.finish_without_fetch(context, entry) {
                    self.start_acquisition(context, fetcher, entry);
                }
            }
            if self.store.get_disk_space() == DiskSpace::Exhausted {
                // Versions that are already stored still finish their jobs.
                let lane = &mut self.lanes[priority as usize];
                lane.unchecked.append(&mut lane.queued);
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
        let operation =
            StoreOperation::CheckPresence(entries.iter().map(|entry| entry.row).collect());
        self.store.request_result(
            context,
            operation,
            PendingOperation::PresenceCheck(priority, entries),
        );
    }

    fn start_acquisition(
        &mut self,
        context: &mut Context,
        fetcher: &mut ObjectFetcher,
        mut entry: Entry,
    ) {
        let (key, priority) = (entry.row.key(), entry.priority);
        // A base in memory needs no load either, and an acquisition keeps it current.
        let base = entry.patch_base.take().filter(|_| {
            context.memory.find_base(key).is_none()
                && !fetcher.has_overdue_request(key.object, context.now)
        });
        let request_patch = |base| {
            self.patch_fetcher.request_patch(context, fetcher, entry.row, &entry.producers, base)
        };
        if !base.is_some_and(request_patch) {
            let is_background = priority != PersistPriority::Maintainer;
            fetcher.acquire_version(
                context,
                key,
                entry.row.digest,
                &entry.producers,
                is_background,
            );
            fetcher.wait_for_queued_copies(key);
        }
        self.acquiring.entry(key).or_default().push(Entry { started_at: context.now, ..entry });
        let lane = &mut self.lanes[priority as usize];
        lane.acquiring_count += 1;
        if let Some(divisor) = get_rate_divisor(priority) {
            let credit_us = 4 * REPAIR_BURST_INTERVAL.as_micros() as u64;
            let earliest = LocalTime(context.now.0.saturating_sub(credit_us));
            let start = lane.next_start_at.map_or(earliest, |next| next.max(earliest));
            let duration_us =
                divisor * self.mean_bytes as u64 * 1_000_000 / self.repair_bytes_per_second;
            lane.next_start_at = Some(start + Duration::from_micros(duration_us));
        }
    }

    fn pop_startable_entry(
        &mut self,
        now: LocalTime,
        fetcher: &ObjectFetcher,
        priority: PersistPriority,
    ) -> Option<Entry> {
        let has_entry = !self.lanes[priority as usize].missing.is_empty();
        let is_suspended = priority == PersistPriority::Standby
            && (self.is_preempted(priority) || fetcher.is_behind(now));
        let can_start =
            has_entry && !is_suspended && self.can_fetch(priority) && self.can_write(priority);
        let lane = &mut self.lanes[priority as usize];
        lane.is_rate_limited = can_start && lane.next_start_at > Some(now);
        (can_start && !lane.is_rate_limited).then(|| lane.missing.pop_front())?
    }

    fn can_write(&self, priority: PersistPriority) -> bool {
        let unwritten_bytes = self.store.get_unwritten_bytes(priority);
        match self.store.get_disk_space() {
            DiskSpace::Exhausted => return false,
            DiskSpace::Full => return unwritten_bytes + self.unwritten_patch_count == 0,
            _ => {}
        }
        if priority == PersistPriority::Maintainer {
            let patch_bytes = self.unwritten_patch_count * self.mean_bytes;
            return unwritten_bytes + patch_bytes < MAX_WINDOW_BYTES;
        }
        unwritten_bytes == 0
            || (!self.is_preempted(priority) && self.store.has_background_capacity())
    }

    fn can_fetch(&self, priority: PersistPriority) -> bool {
        let count = self.lanes[priority as usize].acquiring_count;
        let in_flight_bytes = self.get_fetch_bytes(priority);
        let has_capacity = if priority == PersistPriority::Maintainer {
            (count < MIN_MAINTAINER_ACQUISITION_COUNT && in_flight_bytes < MAX_WINDOW_BYTES)
                || self.maintainer_budget.has_capacity(in_flight_bytes)
        } else {
            !self.is_preempted(priority) && self.background_budget.has_capacity(in_flight_bytes)
        };
        count < MIN_ACQUISITION_COUNT
            || (has_capacity && self.store.get_disk_space() < DiskSpace::Full)
    }

    /// Returns whether entries of a higher priority are waiting to start.
    fn is_preempted(&self, priority: PersistPriority) -> bool {
        let mut higher = self.lanes[..priority as usize].iter();
        higher.any(|lane| !lane.queued.is_empty() || !lane.missing.is_empty())
    }

    /// Returns the bytes in flight that count against the budget of `priority`.
    fn get_fetch_bytes(&self, priority: PersistPriority) -> usize {
        let (maintainer, background) = self.lanes.split_at(1);
        let lanes = if priority == PersistPriority::Maintainer { maintainer } else { background };
        lanes.iter().map(|lane| lane.acquiring_count).sum::<usize>() * self.mean_bytes
    }

    /// Finishes an entry that is superseded or in memory, and returns any other.
    fn finish_without_fetch(&mut self, context: &Context, entry: Entry) -> Option<Entry> {
        if !entry.is_obsolete(context, &self.superseded) {
            let key = entry.row.key();
            let Some(object) = context.memory.peek_version(key, Some(entry.row.digest)) else {
                return Some(entry);
            };
            let Entry { priority, verifies_stored_pages, .. } = entry;
            let write = VersionWrite { key, object: object.clone(), verifies_stored_pages };
            self.store.write_version(write, priority);
        }
        self.finish_entry(context.now, entry.job);
        None
    }

    fn finish_superseded_acquisitions(&mut self, context: &Context) {
        let mut superseded = Vec::new();
        self.acquiring.retain(|_, entries| {
            superseded.extend(
                entries.extract_if(.., |entry| entry.is_obsolete(context, &self.superseded)),
            );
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
            self.superseded.clear();
        }
        self.store.report_after_sync(id, now);
    }
}

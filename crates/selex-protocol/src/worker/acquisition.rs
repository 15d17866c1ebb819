//! Gets a version with a trusted digest from disk or from a peer.
//!
//! An acquisition runs in rounds. A round loads the newest stored version at or below the needed
//! one, which is either the result or the base of a delta. It then asks one source after another:
//! the next one at once after a miss or a mismatch, and otherwise after a timeout. A late response
//! still counts. After a failed round and a backoff, the worker retries or cancels. A new round
//! skips the sources that are still sending responses to earlier requests.
//! The first round for a recent version needs no load if memory has a base.
//!
//! A request without a base asks for a *copy*, which has all pages. On a slow link, an object can be
//! written faster than a copy or a large delta arrives. So those are verified also after their
//! acquisition has ended, and can be the base of a later version.
//!
//! While a source may be sending one, it gets a *marker* instead of another request for that object.
//! A marker asks for a version that does not exist, so its response is small, and follows the earlier
//! one unless that was lost. Only then is the request sent, usually with a new base. Timeouts treat
//! both as one request, so a faulty source gains no time. The same holds for a request for a copy that
//! waits for its [`SourceWindow`].
//!
//! A refill needs many copies, each of which may take seconds. So the worker then asks one source at a
//! time for each object, and a request for a copy times out only if the link shows no progress.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use selex_types::timing::{GRACE_PERIOD, OPERATION_TIMEOUT, POLL_INTERVAL};
use selex_types::{
    Backoff, Digest, Directory, FetchMessage, LocalTime, Object, ObjectDelta, ObjectId,
    ObjectVersion, ReplicaSet, Sequence, WorkerAddress, WorkerEvent, update_average,
};

use super::sent_requests::{MIN_OVERDUE_AGE, RequestKind, SentRequest, SentRequests};
use super::source_window::{SharedLink, SourceWindow, WaitingRequest};
use super::sources::{Sources, is_announced};
use super::{Context, LoadId, LoadPurpose, Peer};
use crate::HashMap;

/// A version is reported as unavailable after fetching for this long, even within the first round.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_millis(300);
const ROUND_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(500));
/// A smaller delta that arrives after its acquisition has ended is not worth a load of its base.
const MIN_LATE_DELTA_PAGE_COUNT: usize = 4;
const INITIAL_MEAN_BYTES: usize = 256 << 10;
/// The source loads the object to look for it, so a marker does not overtake a copy on a slow disk.
pub(super) const MARKER_VERSION: Sequence = Sequence(u64::MAX);

pub enum Progress {
    Verified {
        key: ObjectVersion,
        object: Object,
        /// The bytes that were loaded or fetched.
        byte_count: usize,
        /// The peer that has delivered it, unless it is from disk.
        source: Option<WorkerAddress>,
        is_repair: bool,
    },
    /// A copy or a large delta has been verified. [`Progress::Verified`] follows if its acquisition was running.
    NewBase(ObjectVersion, Object),
    Unavailable(ObjectVersion),
    /// The backoff has ended. Call [`ObjectFetcher::retry_acquisition`] or [`ObjectFetcher::cancel_acquisition`].
    RetryDue(ObjectVersion),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Loading(LoadId),
    /// Waits for the response to this request.
    Asking {
        fetch_id: u64,
        source: WorkerAddress,
        /// The request's timeout. The stage ends earlier if `source` is avoided.
        expires_at: LocalTime,
    },
    /// Waits for any unanswered request of the round, which has no further source.
    Broadcasting,
    Backoff,
}

struct Acquisition {
    digest: Digest,
    producers: Vec<WorkerAddress>,
    is_repair: bool,
    /// Untrusted.
    base: Option<Object>,
    /// Requests with lower identifiers may have had another base, so their mismatches prove nothing.
    first_fetch_id: u64,
    stage: Stage,
    stage_deadline: Option<LocalTime>,
    report_deadline: Option<LocalTime>,
    /// The round does not fail before this, the timeout of an unanswered request.
    round_deadline: Option<LocalTime>,
    /// The sources of this round, and those at which a request of an earlier round is queued.
    asked: Vec<WorkerAddress>,
    /// The latest request to each source.
    fetch_ids: BTreeMap<WorkerAddress, u64>,
    byte_count: usize,
    timeout: Backoff,
    round_backoff: Backoff,
    /// The last round asked only the likely sources, so another worker may have the version.
    has_skipped_broadcast: bool,
    /// See [`ObjectFetcher::wait_for_queued_copies`].
    waits_for_queued_copies: bool,
    /// See [`ObjectFetcher::must_yield_to_refill`].
    has_yielded: bool,
}

impl Acquisition {
    fn get_deadline(&self) -> Option<LocalTime> {
        self.stage_deadline.into_iter().chain(self.report_deadline).min()
    }

    fn is_first_round(&self) -> bool {
        self.round_backoff == ROUND_BACKOFF
    }

    fn get_request_kind(&self) -> RequestKind {
        match self.base {
            Some(_) => RequestKind::Delta(self.digest),
            None => RequestKind::Copy(self.digest),
        }
    }

    /// The only way in which bytes from disk or from a peer become an acquisition's result.
    fn verify_object(
        &self,
        key: ObjectVersion,
        object: Object,
        source: Option<WorkerAddress>,
    ) -> Result<Progress, Object> {
        if object.digest() != self.digest {
            return Err(object);
        }
        Ok(Progress::Verified {
            key,
            object,
            byte_count: self.byte_count,
            source,
            is_repair: self.is_repair,
        })
    }
}

pub struct ObjectFetcher {
    sources: Sources,
    acquisitions: BTreeMap<ObjectVersion, Box<Acquisition>>,
    deadlines: BTreeSet<(LocalTime, ObjectVersion)>,
    requests: SentRequests,
    windows: BTreeMap<WorkerAddress, SourceWindow>,
    link: SharedLink,
    /// Repair was fetching versions until [`GRACE_PERIOD`] before this time.
    refilling_until: LocalTime,
    /// When the latest response with pages arrived.
    delivered_at: LocalTime,
    /// The latest request that was answered with pages before it was overdue.
    max_timely_id: u64,
    /// Large deltas without an acquisition, with their expected digests, by the load of their base.
    late_deltas: HashMap<LoadId, (Digest, ObjectDelta)>,
    next_fetch_id: u64,
    mean_bytes: usize,
    progress: VecDeque<Progress>,
}

impl ObjectFetcher {
    pub fn new(own_address: WorkerAddress) -> Self {
        Self {
            sources: Sources::new(own_address),
            acquisitions: BTreeMap::new(),
            deadlines: BTreeSet::new(),
            requests: SentRequests::default(),
            windows: BTreeMap::new(),
            link: SharedLink::default(),
            refilling_until: LocalTime(0),
            delivered_at: LocalTime(0),
            max_timely_id: 0,
            late_deltas: HashMap::default(),
            next_fetch_id: 0,
            mean_bytes: INITIAL_MEAN_BYTES,
            progress: VecDeque::new(),
        }
    }

    pub fn set_directory(&mut self, directory: Directory) {
        self.windows.retain(|&source, _| is_announced(&directory, source));
        self.sources.set_directory(directory);
    }

    pub fn sources_mut(&mut self) -> &mut Sources {
        &mut self.sources
    }

    pub fn record_repair_state(&mut self, now: LocalTime, is_fetching: bool) {
        if is_fetching {
            self.refilling_until = now + GRACE_PERIOD;
        }
    }

    /// Records that a stable checkpoint has superseded a version that was being acquired. Returns
    /// whether the sources of most replicas are congested, which shows that this worker's link is.
    pub fn record_superseded_acquisition(&mut self, now: LocalTime) -> bool {
        if !self.link.is_behind(now) {
            self.windows.values_mut().for_each(|window| window.is_congested = false);
        }
        self.link.superseded_at = Some(now);
        let all: ReplicaSet = self.windows.keys().map(|source| source.replica).collect();
        let congested = self.windows.iter().filter(|(_, window)| window.is_congested);
        let congested: ReplicaSet = congested.map(|(source, _)| source.replica).collect();
        2 * congested.len() > all.len()
    }

    /// See [`SharedLink::is_behind`].
    pub fn is_behind(&self, now: LocalTime) -> bool {
        self.link.is_behind(now)
    }

    /// See [`SourceWindow::record_pages`].
    pub fn record_pages(
        &mut self,
        source: WorkerAddress,
        byte_count: usize,
        latency: Duration,
        now: LocalTime,
    ) {
        self.delivered_at = now;
        self.windows.entry(source).or_default().record_pages(byte_count, latency, &self.link, now);
    }

    /// Returns whether requests to `source` use its window even if they have a base.
    pub fn limits_deltas(&self, source: WorkerAddress) -> bool {
        self.windows.get(&source).is_some_and(|window| window.limits_deltas)
    }

    /// Returns whether `acquisition` needs a copy during a refill.
    fn is_refill_copy(&self, now: LocalTime, acquisition: &Acquisition) -> bool {
        acquisition.base.is_none() && now < self.refilling_until
    }

    /// Returns whether the request `fetch_id` probably waits for this worker's link, so that asking
    /// another source would only add a duplicate to that queue.
    fn is_waiting_for_link(&self, now: LocalTime, fetch_id: u64) -> bool {
        self.requests.get(fetch_id).is_some_and(|request| {
            self.max_timely_id < fetch_id
                && !self.sources.is_avoided(request.source)
                && now < request.sent_at.max(self.delivered_at) + GRACE_PERIOD
        })
    }

    /// Returns whether a copy that only a task needs waits once, because a refill fills the link. Other
    /// replicas usually execute that task meanwhile, and a stable checkpoint cancels it.
    fn must_yield_to_refill(
        &self,
        now: LocalTime,
        key: ObjectVersion,
        acquisition: &Acquisition,
    ) -> bool {
        let is_overdue = |fetch_id| {
            self.requests.get(fetch_id).is_some_and(|request| request.is_overdue(now))
                && self.is_waiting_for_link(now, fetch_id)
        };
        self.is_refill_copy(now, acquisition)
            && key.object.is_ordinary()
            && !(acquisition.waits_for_queued_copies || acquisition.has_yielded)
            && self.windows.values().filter_map(SourceWindow::get_first_fetch_id).any(is_overdue)
    }

    /// Identifiers follow the clock, so a response to an earlier process matches no request.
    pub fn allocate_fetch_id(&mut self, now: LocalTime) -> u64 {
        let fetch_id = self.next_fetch_id.max(now.0 << 8);
        self.next_fetch_id = fetch_id + 1;
        fetch_id
    }

    /// Returns the mean size of recently acquired versions.
    pub fn get_mean_bytes(&self) -> usize {
        self.mean_bytes
    }

    pub fn get_deadline(&self) -> Option<LocalTime> {
        self.deadlines.first().map(|&(deadline, _)| deadline)
    }

    pub fn has_progress(&self) -> bool {
        !self.progress.is_empty()
    }

    pub fn pop_progress(&mut self) -> Option<Progress> {
        self.progress.pop_front()
    }

    /// Starts to acquire a version that is not in memory, or joins its running acquisition.
    pub fn acquire_version(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        digest: Digest,
        producers: &[WorkerAddress],
        is_repair: bool,
    ) {
        if let Some(acquisition) = self.acquisitions.get_mut(&key) {
            acquisition.is_repair &= is_repair;
            acquisition.producers.extend(producers);
            acquisition.producers.sort_unstable();
            acquisition.producers.dedup();
            return;
        }
        let base = context.memory.find_base(key);
        let timeout = self.sources.get_ranking(is_repair).get_timeout();
        let mut acquisition = Box::new(Acquisition {
            digest,
            producers: producers.to_vec(),
            is_repair,
            base: base.map(|(_, object)| object.clone()),
            first_fetch_id: self.next_fetch_id,
            stage: Stage::Backoff,
            stage_deadline: None,
            report_deadline: None,
            round_deadline: None,
            asked: Vec::new(),
            fetch_ids: BTreeMap::new(),
            byte_count: 0,
            // Each timeout doubles the next, so that a large object is not sent by every source.
            timeout: Backoff::new(timeout.min(MIN_OVERDUE_AGE), MIN_OVERDUE_AGE),
            round_backoff: ROUND_BACKOFF,
            has_skipped_broadcast: false,
            waits_for_queued_copies: false,
            has_yielded: false,
        });
        // The disk rarely has a version that other workers have just produced.
        let is_recent = !producers.is_empty() && !producers.contains(&self.sources.own_address);
        if is_recent && !is_repair && acquisition.base.is_some() {
            self.request_from_next_source(context, key, &mut acquisition);
        } else {
            start_load(context, key, &mut acquisition);
        }
        self.insert_acquisition(key, acquisition);
    }

    /// If the acquisition of `key` finds no base, it skips each source while a copy of another
    /// version of the object is queued there. A faulty source thereby delays only requests to itself.
    pub fn wait_for_queued_copies(&mut self, key: ObjectVersion) {
        if let Some(acquisition) = self.acquisitions.get_mut(&key) {
            acquisition.waits_for_queued_copies = true;
        }
    }

    /// Treats the queued requests for copies of other versions as requests of `acquisition`.
    fn adopt_queued_copies(
        &self,
        now: LocalTime,
        key: ObjectVersion,
        acquisition: &mut Acquisition,
    ) {
        for (fetch_id, request) in self.requests.iter_in_transit(key.object) {
            let SentRequest { key: copied_key, source, .. } = *request;
            // The oldest version's acquisition repeats a lost request on behalf of the later ones.
            let is_awaited = copied_key < key
                && (self.acquisitions.get(&copied_key))
                    .is_some_and(|older| older.fetch_ids.get(&source) == Some(&fetch_id));
            let is_queued = copied_key != key && self.sources.is_queued(source, fetch_id, now);
            if (is_awaited || is_queued) && !acquisition.asked.contains(&source) {
                acquisition.asked.push(source);
                acquisition.fetch_ids.insert(source, fetch_id);
            }
        }
    }

    pub fn retry_acquisition(&mut self, context: &mut Context, key: ObjectVersion) {
        let Some(mut acquisition) = self.take_acquisition(key) else { return };
        start_load(context, key, &mut acquisition);
        self.insert_acquisition(key, acquisition);
    }

    pub fn cancel_acquisition(&mut self, key: ObjectVersion) {
        self.take_acquisition(key);
    }

    /// Ends the acquisition that an own execution has made unnecessary.
    pub fn accept_output(&mut self, key: ObjectVersion, object: &Object) {
        if self.acquisitions.get(&key).is_some_and(|running| running.digest == object.digest()) {
            self.cancel_acquisition(key);
        }
    }

    pub fn handle_load(
        &mut self,
        context: &mut Context,
        id: LoadId,
        key: ObjectVersion,
        found: Option<(Sequence, Object)>,
    ) {
        if let (Some((digest, delta)), Some((_, base))) = (self.late_deltas.remove(&id), &found) {
            self.apply_late_delta(context, key, digest, base, delta);
        }
        let Some(mut acquisition) = self.take_acquisition(key) else { return };
        if let Some((version, object)) = found {
            acquisition.byte_count += object.len();
            // Another version is only a base, even with the same digest. Otherwise a version could
            // return after all replicas have answered that they lack it.
            let is_exact = version == key.version;
            let result =
                if is_exact { acquisition.verify_object(key, object, None) } else { Err(object) };
            let object = match result {
                Ok(verified) => return self.finish_acquisition(verified),
                Err(object) => object,
            };
            if is_exact && acquisition.is_first_round() {
                context.outbox.report_damage(key.object);
            }
            acquisition.base.get_or_insert(object);
        }
        if acquisition.stage == Stage::Loading(id) {
            if acquisition.waits_for_queued_copies
                && acquisition.base.is_none()
                && !self.is_refill_copy(context.now, &acquisition)
            {
                self.adopt_queued_copies(context.now, key, &mut acquisition);
            }
            if self.must_yield_to_refill(context.now, key, &acquisition) {
                (acquisition.stage, acquisition.has_yielded) = (Stage::Backoff, true);
                acquisition.stage_deadline = Some(context.now + GRACE_PERIOD);
            } else {
                self.request_from_next_source(context, key, &mut acquisition);
            }
        }
        self.insert_acquisition(key, acquisition);
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        source: WorkerAddress,
        fetch_id: u64,
        delta: Option<ObjectDelta>,
    ) {
        if self
            .requests
            .get(fetch_id)
            .is_none_or(|request| request.source != source || request.kind == RequestKind::Unsent)
        {
            return;
        }
        let SentRequest { key, kind, sent_at, is_repair, .. } = self.requests.remove(fetch_id);
        let latency = context.now.duration_since(sent_at);
        self.sources.record_progress(source, fetch_id, context.now, latency);
        let byte_count = delta.as_ref().map_or(0, ObjectDelta::count_bytes);
        if delta.is_some() && kind != RequestKind::Marker {
            self.record_pages(source, byte_count, latency, context.now);
            if latency < MIN_OVERDUE_AGE {
                self.max_timely_id = self.max_timely_id.max(fetch_id);
            }
        }
        if let Some(window) = self.windows.get_mut(&source) {
            window.record_response(fetch_id, byte_count, &mut self.link, context.now);
        }
        if kind == RequestKind::Marker {
            return self.send_deferred_request(context, key, source, Some(fetch_id));
        }
        let Some(delta) = delta else {
            self.send_deferred_request(context, key, source, None);
            return self.handle_miss(context, key, fetch_id);
        };
        self.sources.record_response(source, is_repair, latency);
        let is_new_base = matches!(kind, RequestKind::Copy(_))
            || delta.pages.iter().flatten().count() >= MIN_LATE_DELTA_PAGE_COUNT;
        let Some(mut acquisition) = self.take_acquisition(key) else {
            if is_new_base {
                self.handle_late_delta(context, key, kind, delta, is_repair);
            }
            return;
        };
        acquisition.byte_count += byte_count;
        let object = acquisition.base.clone().unwrap_or_default().apply_delta(delta);
        if let Ok(Ok(verified)) =
            object.map(|object| acquisition.verify_object(key, object, Some(source)))
        {
            context.outbox.counters.fetch_count += 1;
            context.outbox.counters.fetched_bytes += byte_count as u64;
            if acquisition.producers.is_empty() {
                self.sources.record_delivery(key, source);
            }
            if is_new_base && let Progress::Verified { object, .. } = &verified {
                self.share_base(key, object.clone());
            }
            return self.finish_acquisition(verified);
        }
        // The client did not cause these bytes.
        acquisition.byte_count -= byte_count;
        if fetch_id >= acquisition.first_fetch_id || kind == RequestKind::Copy(acquisition.digest) {
            self.sources.get_ranking(is_repair).record_invalid_response(source, context.now);
            context.outbox.report_event(WorkerEvent::WrongBytes(source.replica));
        }
        self.insert_acquisition(key, acquisition);
        self.handle_miss(context, key, fetch_id);
    }

    /// Finds the base of a response whose acquisition has ended.
    fn handle_late_delta(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        kind: RequestKind,
        delta: ObjectDelta,
        is_repair: bool,
    ) {
        let (RequestKind::Copy(digest) | RequestKind::Delta(digest)) = kind else { return };
        let base = context.memory.find_base(key).map(|(_, base)| base.clone());
        if base.is_some() || kind == RequestKind::Copy(digest) {
            let object =
                self.apply_late_delta(context, key, digest, &base.unwrap_or_default(), delta);
            // If tasks end faster than a copy arrives, each of them would request another one.
            if let Some(object) = object.filter(|_| !is_repair) {
                context.memory.insert_cached(key, object);
            }
        } else {
            let id = context.outbox.start_load(key, LoadPurpose::Repair);
            self.late_deltas.insert(id, (digest, delta));
        }
    }

    fn apply_late_delta(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        digest: Digest,
        base: &Object,
        delta: ObjectDelta,
    ) -> Option<Object> {
        let byte_count = delta.count_bytes();
        let object = base.apply_delta(delta).ok().filter(|object| object.digest() == digest)?;
        context.outbox.counters.fetch_count += 1;
        context.outbox.counters.fetched_bytes += byte_count as u64;
        self.share_base(key, object.clone());
        Some(object)
    }

    fn handle_miss(&mut self, context: &mut Context, key: ObjectVersion, fetch_id: u64) {
        let Some(mut acquisition) = self.take_acquisition(key) else { return };
        if matches!(acquisition.stage, Stage::Asking { fetch_id: id, .. } if id == fetch_id) {
            self.request_from_next_source(context, key, &mut acquisition);
        }
        self.insert_acquisition(key, acquisition);
    }

    /// Sends the request that a marker has deferred, if that is `answered_marker_id`, or if `source`
    /// has nothing left to send for the object.
    fn send_deferred_request(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        source: WorkerAddress,
        answered_marker_id: Option<u64>,
    ) {
        let Some(mut acquisition) = self.take_acquisition(key) else { return };
        if let Some(&latest_id) = acquisition.fetch_ids.get(&source)
            && (answered_marker_id == Some(latest_id)
                || self.requests.is_obsolete_marker(latest_id))
        {
            let kind = acquisition.get_request_kind();
            self.replace_request(context, key, &mut acquisition, source, kind);
        }
        self.insert_acquisition(key, acquisition);
    }

    /// Returns the identifier and the version of a request for which the window of `source` has
    /// capacity. Call [`Self::resume_request`] for it.
    pub fn pop_waiting_request(&mut self, source: WorkerAddress) -> Option<(u64, ObjectVersion)> {
        let window = self.windows.get_mut(&source).filter(|window| window.has_capacity())?;
        loop {
            let WaitingRequest { fetch_id, is_requeued } = window.waiting.pop_front()?;
            let Some(&SentRequest { key, .. }) = self.requests.get(fetch_id) else { continue };
            if is_requeued || self.requests.iter_in_transit(key.object).next().is_none() {
                return Some((fetch_id, key));
            }
            // Only once, since the source that is sending the object may be faulty.
            window.waiting.push_back(WaitingRequest { fetch_id, is_requeued: true });
        }
    }

    /// Sends the waiting request `fetch_id`, if its version `is_needed` and has not arrived.
    pub fn resume_request(&mut self, context: &mut Context, fetch_id: u64, is_needed: bool) {
        let Some(&SentRequest { key, source, .. }) = self.requests.get(fetch_id) else { return };
        if !is_needed {
            self.cancel_acquisition(key);
        } else if let Some(mut acquisition) = self.take_acquisition(key) {
            // A later round may have replaced it, and keeps its position in the queue.
            let latest = acquisition.fetch_ids.get(&source).and_then(|&id| self.requests.get(id));
            if let Some(SentRequest { kind: RequestKind::Marker | RequestKind::Unsent, .. }) =
                latest
            {
                if self.find_sending_source(context.now, key.object, &acquisition).is_some() {
                    acquisition.asked.retain(|&other| other != source);
                    self.request_from_next_source(context, key, &mut acquisition);
                } else {
                    let kind = self.select_request_kind(context.now, key, &acquisition, source);
                    self.replace_request(context, key, &mut acquisition, source, kind);
                }
            }
            self.insert_acquisition(key, acquisition);
        }
        self.requests.remove_unsent(fetch_id);
    }

    /// Like [`Sources::is_queued`]. An unsent request counts as queued while those before it do.
    fn is_queued(&self, source: WorkerAddress, fetch_id: u64, now: LocalTime) -> bool {
        let sent_id = match self.requests.get(fetch_id) {
            Some(SentRequest { kind: RequestKind::Unsent, .. }) => {
                self.windows.get(&source).and_then(SourceWindow::get_last_fetch_id)
            }
            _ => Some(fetch_id),
        };
        sent_id.is_some_and(|sent_id| self.sources.is_queued(source, sent_id, now))
    }

    /// Sends a request that continues the timeout of the latest one to `source`.
    fn replace_request(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        acquisition: &mut Acquisition,
        source: WorkerAddress,
        kind: RequestKind,
    ) {
        let latest_id = acquisition.fetch_ids[&source];
        let deferred_id = self.send_request(context, key, acquisition, source, kind);
        if let Stage::Asking { fetch_id, .. } = &mut acquisition.stage
            && *fetch_id == latest_id
        {
            *fetch_id = deferred_id;
        }
    }

    /// Makes a verified version the base of each acquisition of its object.
    fn share_base(&mut self, key: ObjectVersion, object: Object) {
        let [first, last] =
            [Sequence(0), MARKER_VERSION].map(|version| ObjectVersion { version, ..key });
        for (_, acquisition) in self.acquisitions.range_mut(first..=last) {
            acquisition.base = Some(object.clone());
            acquisition.first_fetch_id = self.next_fetch_id;
        }
        self.progress.push_back(Progress::NewBase(key, object));
    }

    /// Takes over a request for a patch that has timed out, so that its response still counts.
    pub fn adopt_request(&mut self, fetch_id: u64, request: SentRequest) {
        // The patch has the base on disk, and a running acquisition may have another or none yet.
        if let Some(acquisition) = self.acquisitions.get_mut(&request.key) {
            acquisition.first_fetch_id = acquisition.first_fetch_id.max(fetch_id + 1);
        }
        self.requests.insert(fetch_id, request);
    }

    /// Returns whether a source may be sending a large response for `object`.
    pub fn has_overdue_request(&self, object: ObjectId, now: LocalTime) -> bool {
        self.requests.iter_in_transit(object).any(|(_, request)| request.is_overdue(now))
    }

    /// Treats the requests to `source` as misses.
    pub fn handle_unreachable(&mut self, context: &mut Context, source: WorkerAddress) {
        self.windows.remove(&source);
        for fetch_id in self.requests.list_fetch_ids(source) {
            self.sources.get_ranking(false).record_failure(source, context.now);
            let key = self.requests.remove(fetch_id).key;
            self.handle_miss(context, key, fetch_id);
        }
        self.sources.clear_progress(source);
    }

    pub fn handle_timeouts(&mut self, context: &mut Context) {
        let now = context.now;
        self.requests.remove_expired(now);
        while let Some(&(_, key)) = self.deadlines.first().filter(|(deadline, _)| *deadline <= now)
        {
            let mut acquisition =
                self.take_acquisition(key).expect("a deadline has an acquisition");
            if acquisition.report_deadline.take_if(|deadline| *deadline <= now).is_some() {
                self.progress.push_back(Progress::Unavailable(key));
            }
            if acquisition.stage_deadline.take_if(|deadline| *deadline <= now).is_some() {
                self.end_stage(context, key, &mut acquisition);
            }
            self.insert_acquisition(key, acquisition);
        }
    }

    /// After [`Progress::RetryDue`], returns whether a worker may still deliver `key`: one that the
    /// last round did not ask, or one at which the request is queued.
    pub fn has_remaining_sources(&self, key: ObjectVersion) -> bool {
        self.acquisitions.get(&key).is_some_and(|acquisition| {
            acquisition.has_skipped_broadcast || !acquisition.asked.is_empty()
        })
    }

    /// Returns whether a source has yet to answer the acquisition of `key`.
    pub fn has_unanswered_request(&self, key: ObjectVersion) -> bool {
        let acquisition = self.acquisitions.get(&key).into_iter();
        let mut fetch_ids = acquisition.flat_map(|acquisition| acquisition.fetch_ids.values());
        fetch_ids.any(|&fetch_id| self.requests.get(fetch_id).is_some())
    }

    fn end_stage(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        acquisition: &mut Acquisition,
    ) {
        match acquisition.stage {
            Stage::Asking { fetch_id, expires_at, .. }
                if self.is_refill_copy(context.now, acquisition)
                    && context.now < expires_at + OPERATION_TIMEOUT
                    && self.is_waiting_for_link(context.now, fetch_id) =>
            {
                acquisition.stage_deadline = Some(context.now + POLL_INTERVAL);
            }
            Stage::Asking { source, expires_at, .. } => {
                acquisition.round_deadline = Some(expires_at);
                self.sources.get_ranking(acquisition.is_repair).record_failure(source, context.now);
                acquisition.timeout.record_failure();
                self.request_from_next_source(context, key, acquisition);
            }
            Stage::Broadcasting => self.fail_round(context.now, key, acquisition),
            Stage::Loading(_) | Stage::Backoff => {
                let Acquisition { asked, fetch_ids, .. } = acquisition;
                asked.retain(|source| self.is_queued(*source, fetch_ids[source], context.now));
                acquisition.round_deadline =
                    (!asked.is_empty()).then(|| context.now + self.get_timeout(acquisition));
                self.progress.push_back(Progress::RetryDue(key));
            }
        }
    }

    /// Responses may have changed the ranking's timeout since `acquisition` started.
    fn get_timeout(&mut self, acquisition: &Acquisition) -> Duration {
        let timeout = self.sources.get_ranking(acquisition.is_repair).get_timeout();
        timeout.max(acquisition.timeout.get_delay())
    }

    fn request_from_next_source(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        acquisition: &mut Acquisition,
    ) {
        let now = context.now;
        let is_first_round = acquisition.is_first_round();
        if is_first_round && acquisition.asked.is_empty() && !acquisition.is_repair {
            acquisition.report_deadline = Some(now + UNAVAILABLE_TIMEOUT);
        }
        let mut deadline = now + self.get_timeout(acquisition);
        let Acquisition { producers, asked, .. } = &*acquisition;
        let sending = self.find_sending_source(now, key.object, acquisition);
        if let Some(source) =
            sending.or_else(|| self.sources.find_source(now, key, producers, asked))
        {
            let fetch_id = self.send_request_or_marker(context, key, acquisition, source);
            acquisition.stage = Stage::Asking { fetch_id, source, expires_at: deadline };
            // These sources are probably down, so their long timeouts run concurrently.
            if self.sources.is_avoided(source) {
                deadline = deadline.min(now + MIN_OVERDUE_AGE);
            }
        } else {
            // What repair cannot find has usually been superseded and pruned everywhere.
            let remaining = self.sources.list_remaining_workers(asked);
            acquisition.has_skipped_broadcast = acquisition.is_repair
                && is_first_round
                && !remaining.is_empty()
                && !self.sources.begin_bucket_search(key);
            if remaining.is_empty() || acquisition.has_skipped_broadcast {
                match acquisition.round_deadline.filter(|&round_deadline| round_deadline > now) {
                    Some(round_deadline) => deadline = deadline.min(round_deadline),
                    None => return self.fail_round(now, key, acquisition),
                }
            } else {
                for source in remaining {
                    self.send_request_or_marker(context, key, acquisition, source);
                }
            }
            acquisition.stage = Stage::Broadcasting;
        }
        acquisition.stage_deadline = Some(deadline);
    }

    /// During a refill, returns a source that is probably sending the base that `acquisition` lacks, and
    /// that it has not asked.
    fn find_sending_source(
        &self,
        now: LocalTime,
        object: ObjectId,
        acquisition: &Acquisition,
    ) -> Option<WorkerAddress> {
        if !self.is_refill_copy(now, acquisition) {
            return None;
        }
        let (_, request) = self.requests.iter_in_transit(object).find(|&(fetch_id, request)| {
            !acquisition.asked.contains(&request.source) && self.is_waiting_for_link(now, fetch_id)
        })?;
        Some(request.source)
    }

    fn send_request_or_marker(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        acquisition: &mut Acquisition,
        source: WorkerAddress,
    ) -> u64 {
        acquisition.asked.push(source);
        let is_repeat = (acquisition.fetch_ids.get(&source))
            .is_some_and(|&fetch_id| self.requests.get(fetch_id).is_some());
        let kind = match is_repeat {
            true => RequestKind::Marker,
            false => self.select_request_kind(context.now, key, acquisition, source),
        };
        self.send_request(context, key, acquisition, source, kind)
    }

    fn select_request_kind(
        &self,
        now: LocalTime,
        key: ObjectVersion,
        acquisition: &Acquisition,
        source: WorkerAddress,
    ) -> RequestKind {
        let is_busy =
            self.requests.find_oldest_in_transit(key.object, source).is_some_and(|oldest| {
                acquisition.base.is_none() || oldest.key == key || oldest.is_overdue(now)
            });
        if is_busy { RequestKind::Marker } else { acquisition.get_request_kind() }
    }

    fn send_request(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        acquisition: &mut Acquisition,
        source: WorkerAddress,
        mut kind: RequestKind,
    ) -> u64 {
        let fetch_id = self.allocate_fetch_id(context.now);
        let is_limited = match kind {
            RequestKind::Delta(_) => self.limits_deltas(source),
            _ => matches!(kind, RequestKind::Copy(_)),
        };
        if is_limited {
            let window = self.windows.entry(source).or_default();
            // This bounds the queue of a silent source.
            while window
                .waiting
                .pop_front_if(|first| self.requests.get(first.fetch_id).is_none())
                .is_some()
            {}
            kind = window.admit_request(fetch_id, kind, context.now);
        }
        acquisition.fetch_ids.insert(source, fetch_id);
        let (sent_at, is_repair) = (context.now, acquisition.is_repair);
        let expires_at = sent_at + self.get_timeout(acquisition);
        self.requests
            .insert(fetch_id, SentRequest { key, kind, source, sent_at, expires_at, is_repair });
        if kind == RequestKind::Unsent {
            return fetch_id;
        }
        let version = if kind == RequestKind::Marker { MARKER_VERSION } else { key.version };
        let key = ObjectVersion { version, ..key };
        let list_pages = |base: &Object| base.list_base_pages(key.object.is_table_node());
        let base = acquisition.base.as_ref().map(list_pages).unwrap_or_default();
        context.outbox.send(Peer::Worker(source), FetchMessage::Request { fetch_id, key, base });
        fetch_id
    }

    fn fail_round(&mut self, now: LocalTime, key: ObjectVersion, acquisition: &mut Acquisition) {
        let backoff = acquisition.round_backoff.record_failure();
        acquisition.stage = Stage::Backoff;
        acquisition.stage_deadline = Some(now + backoff);
        acquisition.report_deadline = None;
        self.progress.push_back(Progress::Unavailable(key));
    }

    fn finish_acquisition(&mut self, verified: Progress) {
        if let Progress::Verified { object, .. } = &verified {
            update_average(&mut self.mean_bytes, object.len(), 16);
        }
        self.progress.push_back(verified);
    }

    /// An acquisition is changed only while it is taken out, which keeps `deadlines` consistent.
    fn take_acquisition(&mut self, key: ObjectVersion) -> Option<Box<Acquisition>> {
        let acquisition = self.acquisitions.remove(&key)?;
        if let Some(deadline) = acquisition.get_deadline() {
            self.deadlines.remove(&(deadline, key));
        }
        Some(acquisition)
    }

    fn insert_acquisition(&mut self, key: ObjectVersion, acquisition: Box<Acquisition>) {
        self.deadlines.extend(acquisition.get_deadline().map(|deadline| (deadline, key)));
        self.acquisitions.insert(key, acquisition);
    }
}

fn start_load(context: &mut Context, key: ObjectVersion, acquisition: &mut Acquisition) {
    let purpose = match acquisition {
        Acquisition { is_repair: true, .. } => LoadPurpose::Repair,
        Acquisition { base: Some(_), .. } => LoadPurpose::Refresh,
        _ => LoadPurpose::Foreground,
    };
    acquisition.stage = Stage::Loading(context.outbox.start_load(key, purpose));
}

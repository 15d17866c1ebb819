//! Gets a version with a trusted digest from disk or from a peer.
//!
//! An acquisition runs in rounds. A round loads the newest stored version at or below the needed
//! one, which is either the result or the base of a delta. It then asks one source after another:
//! the next one at once after a miss or a mismatch, and otherwise after a timeout. A late response
//! still counts. After a failed round and a backoff, the worker retries or cancels. A new round
//! skips the sources that are still sending responses to earlier requests.
//!
//! A request without a base asks for a *copy*, which has all pages. On a slow link, an object can be
//! written faster than it is copied. So a copy is verified also after its acquisition has ended, and
//! can be the base of a later version.
//!
//! While a source may be sending a copy, it gets a *marker* instead of a request for another copy of
//! that object. A marker asks for a version that does not exist, so its response is small, and follows
//! the copy unless that was lost. Only then is the request sent, usually with the copy as its base.
//! Timeouts treat both as one request, so a faulty source gains no time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use selex_types::{
    Backoff, Digest, Directory, FetchMessage, LocalTime, Object, ObjectDelta, ObjectId,
    ObjectVersion, ReplicaId, Sequence, WorkerAddress, WorkerEvent, WorkerId, update_average,
};

use super::sources::Sources;
use super::{Context, LoadId, LoadPurpose, Peer};

/// A version is reported as unavailable after fetching for this long, even within the first round.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_millis(300);
/// Each timeout doubles the next, up to this, so that a large object is not sent by every source.
const MAX_DOUBLED_TIMEOUT: Duration = Duration::from_millis(400);
const ROUND_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(500));
/// An unanswered request is removed only when it is this old and there are more than
/// [`RETAINED_REQUEST_COUNT`]. Age alone does not suffice: on a congested link every response is
/// late, and a repeated request adds to the queue.
const MIN_REQUEST_RETENTION: Duration = Duration::from_secs(30);
pub(super) const RETAINED_REQUEST_COUNT: usize = 16_384;
const INITIAL_MEAN_BYTES: usize = 256 << 10;
/// The source loads the object to look for it, so a marker does not overtake a copy on a slow disk.
pub(super) const MARKER_VERSION: Sequence = Sequence(u64::MAX);

pub enum Progress {
    Verified {
        key: ObjectVersion,
        object: Object,
        /// The bytes that were loaded or fetched.
        byte_count: usize,
        /// It took a request to a peer.
        is_fetched: bool,
        is_repair: bool,
    },
    /// A verified copy has arrived. [`Progress::Verified`] follows if its acquisition was running.
    Copied(ObjectVersion, Object),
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
    /// Untrusted. Once set it never changes, so that every response applies to it.
    base: Option<Object>,
    /// Lower identifiers belong to an earlier acquisition of the version, with another base.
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
}

impl Acquisition {
    fn get_deadline(&self) -> Option<LocalTime> {
        self.stage_deadline.into_iter().chain(self.report_deadline).min()
    }

    fn is_first_round(&self) -> bool {
        self.round_backoff == ROUND_BACKOFF
    }

    fn get_request_kind(&self) -> RequestKind {
        if self.base.is_some() { RequestKind::Delta } else { RequestKind::Copy(self.digest) }
    }

    /// The only way in which bytes from disk or from a peer become an acquisition's result.
    fn verify_object(&self, key: ObjectVersion, object: Object) -> Result<Progress, Object> {
        if object.digest() != self.digest {
            return Err(object);
        }
        Ok(Progress::Verified {
            key,
            object,
            byte_count: self.byte_count,
            is_fetched: !self.asked.is_empty() || !self.is_first_round(),
            is_repair: self.is_repair,
        })
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RequestKind {
    Delta,
    /// With the expected digest.
    Copy(Digest),
    Marker,
}

struct SentRequest {
    key: ObjectVersion,
    kind: RequestKind,
    source: WorkerAddress,
    sent_at: LocalTime,
    is_repair: bool,
}

pub struct ObjectFetcher {
    sources: Sources,
    acquisitions: BTreeMap<ObjectVersion, Acquisition>,
    deadlines: BTreeSet<(LocalTime, ObjectVersion)>,
    /// Unanswered requests by identifier, and so by age. They outlive their acquisitions, because
    /// late responses are what raises the timeout.
    requests: BTreeMap<u64, SentRequest>,
    /// The latest of `requests` for a copy of each object from each source, until that source answers
    /// it or a later request for the object.
    pending_copies: BTreeMap<(ObjectId, WorkerAddress), u64>,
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
            requests: BTreeMap::new(),
            pending_copies: BTreeMap::new(),
            next_fetch_id: 0,
            mean_bytes: INITIAL_MEAN_BYTES,
            progress: VecDeque::new(),
        }
    }

    pub fn set_directory(&mut self, directory: Directory) {
        self.sources.set_directory(directory);
    }

    pub fn sources_mut(&mut self) -> &mut Sources {
        &mut self.sources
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
        let mut acquisition = Acquisition {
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
            timeout: Backoff::new(timeout.min(MAX_DOUBLED_TIMEOUT), MAX_DOUBLED_TIMEOUT),
            round_backoff: ROUND_BACKOFF,
            has_skipped_broadcast: false,
            waits_for_queued_copies: false,
        };
        start_load(context, key, &mut acquisition);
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
        let first_source = WorkerAddress { replica: ReplicaId(0), worker: WorkerId(0) };
        let copies = self.pending_copies.range((key.object, first_source)..);
        for (_, &fetch_id) in copies.take_while(|((object, _), _)| *object == key.object) {
            let SentRequest { key: copied_key, source, .. } = self.requests[&fetch_id];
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
        let Some(mut acquisition) = self.take_acquisition(key) else { return };
        if let Some((version, object)) = found {
            acquisition.byte_count += object.len();
            // Another version is only a base, even with the same digest. Otherwise a version could
            // return after all replicas have answered that they lack it.
            let is_exact = version == key.version;
            let result =
                if is_exact { acquisition.verify_object(key, object) } else { Err(object) };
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
            if acquisition.waits_for_queued_copies && acquisition.base.is_none() {
                self.adopt_queued_copies(context.now, key, &mut acquisition);
            }
            self.request_from_next_source(context, key, &mut acquisition);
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
        if self.requests.get(&fetch_id).is_none_or(|request| request.source != source) {
            return;
        }
        let SentRequest { key, kind, sent_at, is_repair, .. } = self.remove_request(fetch_id);
        let latency = context.now.duration_since(sent_at);
        self.sources.record_progress(source, fetch_id, context.now, latency);
        if kind == RequestKind::Marker {
            return self.send_deferred_request(context, key, source, fetch_id);
        }
        if delta.is_some() {
            self.sources.get_ranking(is_repair).record_response(source, latency);
        }
        let Some(mut acquisition) = self.take_acquisition(key) else {
            if let (RequestKind::Copy(digest), Some(delta)) = (kind, delta)
                && let Ok(object) = Object::default().apply_delta(delta)
                && object.digest() == digest
            {
                context.outbox.counters.fetch_count += 1;
                context.outbox.counters.fetched_bytes += object.len() as u64;
                self.share_copy(key, object);
            }
            return;
        };
        let is_applicable =
            fetch_id >= acquisition.first_fetch_id || kind == RequestKind::Copy(acquisition.digest);
        if let Some(delta) = delta.filter(|_| is_applicable) {
            let byte_count: usize = delta.pages.iter().flatten().map(|page| page.len()).sum();
            acquisition.byte_count += byte_count;
            let object = acquisition.base.clone().unwrap_or_default().apply_delta(delta);
            if let Ok(Ok(verified)) = object.map(|object| acquisition.verify_object(key, object)) {
                context.outbox.counters.fetch_count += 1;
                context.outbox.counters.fetched_bytes += byte_count as u64;
                if let (RequestKind::Copy(_), Progress::Verified { object, .. }) = (kind, &verified)
                {
                    self.share_copy(key, object.clone());
                }
                return self.finish_acquisition(verified);
            }
            // The client did not cause these bytes.
            acquisition.byte_count -= byte_count;
            self.sources.get_ranking(is_repair).record_invalid_response(source, context.now);
            context.outbox.report_event(WorkerEvent::WrongBytes(source.replica));
        }
        self.insert_acquisition(key, acquisition);
        self.handle_miss(context, key, fetch_id);
    }

    fn handle_miss(&mut self, context: &mut Context, key: ObjectVersion, fetch_id: u64) {
        let Some(mut acquisition) = self.take_acquisition(key) else { return };
        if matches!(acquisition.stage, Stage::Asking { fetch_id: id, .. } if id == fetch_id) {
            self.request_from_next_source(context, key, &mut acquisition);
        }
        self.insert_acquisition(key, acquisition);
    }

    fn remove_request(&mut self, fetch_id: u64) -> SentRequest {
        let request = self.requests.remove(&fetch_id).expect("the request is unanswered");
        let copy = (request.key.object, request.source);
        if self.pending_copies.get(&copy).is_some_and(|&copy_id| copy_id <= fetch_id) {
            self.pending_copies.remove(&copy);
        }
        request
    }

    /// Sends the request that the marker `marker_id` has deferred, unless a later round has repeated it.
    fn send_deferred_request(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        source: WorkerAddress,
        marker_id: u64,
    ) {
        let Some(mut acquisition) = self.take_acquisition(key) else { return };
        if acquisition.fetch_ids.get(&source) == Some(&marker_id) {
            let kind = acquisition.get_request_kind();
            let deferred_id = self.send_request(context, key, &mut acquisition, source, kind);
            if let Stage::Asking { fetch_id, .. } = &mut acquisition.stage
                && *fetch_id == marker_id
            {
                *fetch_id = deferred_id;
            }
        }
        self.insert_acquisition(key, acquisition);
    }

    /// Makes a verified copy the base of each acquisition of its object that has none.
    fn share_copy(&mut self, key: ObjectVersion, object: Object) {
        let [first, last] =
            [Sequence(0), MARKER_VERSION].map(|version| ObjectVersion { version, ..key });
        for (_, acquisition) in self.acquisitions.range_mut(first..=last) {
            acquisition.base.get_or_insert_with(|| object.clone());
        }
        self.progress.push_back(Progress::Copied(key, object));
    }

    /// Treats the requests to `source` as misses.
    pub fn handle_unreachable(&mut self, context: &mut Context, source: WorkerAddress) {
        let requests = self.requests.iter().filter(|(_, request)| request.source == source);
        let fetch_ids: Vec<u64> = requests.map(|(&fetch_id, _)| fetch_id).collect();
        for fetch_id in fetch_ids {
            self.sources.get_ranking(false).record_failure(source, context.now);
            let key = self.remove_request(fetch_id).key;
            self.handle_miss(context, key, fetch_id);
        }
        self.sources.clear_progress(source);
    }

    pub fn handle_timeouts(&mut self, context: &mut Context) {
        let now = context.now;
        while self.requests.len() > RETAINED_REQUEST_COUNT
            && let Some((&fetch_id, oldest)) = self.requests.first_key_value()
            && oldest.sent_at + MIN_REQUEST_RETENTION <= now
        {
            self.remove_request(fetch_id);
        }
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

    fn end_stage(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        acquisition: &mut Acquisition,
    ) {
        match acquisition.stage {
            Stage::Asking { source, expires_at, .. } => {
                acquisition.round_deadline = Some(expires_at);
                self.sources.get_ranking(acquisition.is_repair).record_failure(source, context.now);
                acquisition.timeout.record_failure();
                self.request_from_next_source(context, key, acquisition);
            }
            Stage::Broadcasting => self.fail_round(context.now, key, acquisition),
            Stage::Loading(_) | Stage::Backoff => {
                let Acquisition { asked, fetch_ids, .. } = acquisition;
                asked.retain(|source| {
                    self.sources.is_queued(*source, fetch_ids[source], context.now)
                });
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
        if let Some(source) = self.sources.find_source(now, key, producers, asked) {
            let fetch_id = self.send_request_or_marker(context, key, acquisition, source);
            acquisition.stage = Stage::Asking { fetch_id, source, expires_at: deadline };
            // These sources are probably down, so their long timeouts run concurrently.
            if self.sources.is_avoided(source) {
                deadline = deadline.min(now + MAX_DOUBLED_TIMEOUT);
            }
        } else {
            // What repair cannot find has usually been superseded and pruned everywhere.
            let remaining = self.sources.list_remaining_workers(asked);
            acquisition.has_skipped_broadcast =
                acquisition.is_repair && is_first_round && !remaining.is_empty();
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

    fn send_request_or_marker(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        acquisition: &mut Acquisition,
        source: WorkerAddress,
    ) -> u64 {
        acquisition.asked.push(source);
        let is_copy_pending = self.pending_copies.contains_key(&(key.object, source));
        let kind = match acquisition.get_request_kind() {
            RequestKind::Copy(_) if is_copy_pending => RequestKind::Marker,
            kind => kind,
        };
        self.send_request(context, key, acquisition, source, kind)
    }

    fn send_request(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        acquisition: &mut Acquisition,
        source: WorkerAddress,
        kind: RequestKind,
    ) -> u64 {
        let fetch_id = self.allocate_fetch_id(context.now);
        acquisition.fetch_ids.insert(source, fetch_id);
        let (sent_at, is_repair) = (context.now, acquisition.is_repair);
        self.requests.insert(fetch_id, SentRequest { key, kind, source, sent_at, is_repair });
        if let RequestKind::Copy(_) = kind {
            self.pending_copies.insert((key.object, source), fetch_id);
        }
        let version = if kind == RequestKind::Marker { MARKER_VERSION } else { key.version };
        let key = ObjectVersion { version, ..key };
        let base = acquisition.base.as_ref().map(Object::get_page_digests).unwrap_or_default();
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
    fn take_acquisition(&mut self, key: ObjectVersion) -> Option<Acquisition> {
        let acquisition = self.acquisitions.remove(&key)?;
        if let Some(deadline) = acquisition.get_deadline() {
            self.deadlines.remove(&(deadline, key));
        }
        Some(acquisition)
    }

    fn insert_acquisition(&mut self, key: ObjectVersion, acquisition: Acquisition) {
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

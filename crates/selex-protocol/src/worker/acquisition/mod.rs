//! Gets a version with a trusted digest from disk or from a peer.
//!
//! An acquisition runs in rounds. A round loads the newest stored version at or below the needed
//! one, which is either the result or the base of a delta. It then asks one source after another:
//! the next one at once after a miss, a refusal or a mismatch, and otherwise after a timeout. A late
//! response still counts. Finally it asks all workers, if [`Escalation`] allows that.
//! After a failed round and a backoff, the worker retries or cancels. A new round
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

mod escalation;
mod refill;
mod requests;
mod responses;
mod rounds;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use selex_types::timing::GRACE_PERIOD;
use selex_types::{
    Backoff, Digest, Directory, LocalTime, Object, ObjectDelta, ObjectId, ObjectVersion,
    ReplicaSet, Sequence, WorkerAddress, update_average,
};

use self::escalation::Escalation;
#[cfg(test)]
pub(super) use self::escalation::MAX_DEFERRAL;
use super::sent_requests::{MIN_OVERDUE_AGE, RequestKind, SentRequest, SentRequests};
use super::source_window::{SharedLink, SourceWindow};
use super::sources::{Sources, is_announced};
use super::{Context, LoadId, LoadPurpose};
use crate::HashMap;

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
    escalation: Escalation,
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
        // A second source's copy is useless until a thread is free.
        let timeout = self.sources.get_ranking(is_repair).get_timeout().max(context.queue_wait);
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
            escalation: Escalation::new(),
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

    pub fn retry_acquisition(&mut self, context: &mut Context, key: ObjectVersion) {
        let Some(mut acquisition) = self.take_acquisition(key) else { return };
        acquisition.escalation.has_busy_source = false;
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
            // The copy has passed the store's checks. It can be the output of an outcome that a loss has
            // replaced, and stays until a persist job overwrites it, which none does for a lost version.
            let may_be_replaced =
                acquisition.digest == Digest::LOST || !context.memory.is_stable(key.version);
            if is_exact && !may_be_replaced && acquisition.is_first_round() {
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

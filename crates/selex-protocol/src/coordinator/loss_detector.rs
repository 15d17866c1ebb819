//! Finds versions of which every copy is lost, so that they stop only the requests that need them.
//!
//! A request without an outcome stops checkpoints. When a version stays unavailable and cannot be
//! rebuilt, a replica therefore asks every replica to search its workers. Once **all** have answered,
//! under the same stable checkpoint, that they have no copy, the version is lost.
//!
//! That cannot happen within f faults. A correct replica has each version of a stable checkpoint,
//! keeps it while that checkpoint is its stable one, and does not answer while a worker is missing.
//!
//! A search for a loss that is already ordered can end with 2f + 1 answers, so that a replica that has
//! restarted can vote on requests while another is down.
//!
//! A query gets at most one answer, to its sender alone, so a faulty peer causes no traffic between
//! correct ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selex_types::limits::MAX_SEARCH_COUNT;
use selex_types::timing::{GRACE_PERIOD, IDLE_TIMEOUT};
use selex_types::{
    Backoff, BucketId, Digest, Height, LocalTime, ObjectEntry, ObjectId, ObjectVersion,
    PeerMessage, ReplicaId, ReplicaSet, Sequence, VersionSearch, WorkerCommand, WorkerId,
};

use super::listed_objects::{ListedObjects, is_listing_stable, is_stable_version};
use super::monitor::MAX_LISTED_COUNT;
use super::superseded_losses::SupersededLosses;
use super::tracker::StoredRequest;
use super::{Context, Event, Outbox, RequestLog};
use crate::PeerError;

/// How long a search that does not end is awaited. Requests then stop waiting for a copy of a listed
/// object, and two quorum delays later a new search can evict it.
const SEARCH_TIMEOUT: Duration = GRACE_PERIOD.saturating_mul(2);
/// A replica ignores a query until it knows the version's digest, which the sender may have just learned.
const QUERY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(500));

/// This replica's search for a version on all replicas.
struct Search {
    entry: ObjectEntry,
    next_query_at: LocalTime,
    first_query_at: Option<LocalTime>,
    query_backoff: Backoff,
    lacking: ReplicaSet,
    /// The last request that one of `lacking` had applied when it first answered.
    last_applied: Sequence,
    /// [`selex_types::OrderedLosses::find_listing`], if this search checks that listing.
    listing: Option<Sequence>,
}

impl Search {
    /// A replica with a copy does not answer, so a successful search without a listing never ends by itself.
    fn is_overdue(&self, context: &Context) -> bool {
        let timeout = SEARCH_TIMEOUT + 2 * context.quorum_delay;
        self.first_query_at.is_some_and(|time| context.now >= time + timeout)
    }
}

/// A search for a version on this replica's workers.
#[derive(Default)]
struct Lookup {
    /// The replicas that wait for an answer.
    requesters: ReplicaSet,
    /// What the workers were last asked. An answer to an earlier search may omit older versions.
    search: Option<VersionSearch>,
    /// The workers that have yet to answer that they lack the version.
    remaining_workers: BTreeSet<WorkerId>,
}

/// The lost versions of each object, each with its [`Search::last_applied`]. A version with the
/// same digest as a lost one may still exist.
#[derive(Default)]
pub(super) struct LostVersions {
    objects: BTreeMap<ObjectId, BTreeMap<Sequence, Sequence>>,
    counts_by_bucket: BTreeMap<BucketId, u64>,
}

impl LostVersions {
    pub fn is_empty(&self) -> bool {
        self.objects.is_empty()
    }

    pub fn count_objects(&self) -> usize {
        self.objects.len()
    }

    pub fn get_counts_by_bucket(&self) -> &BTreeMap<BucketId, u64> {
        &self.counts_by_bucket
    }

    /// Returns the first few lost objects.
    pub fn list_objects(&self) -> Vec<ObjectId> {
        self.iter_objects().take(MAX_LISTED_COUNT).collect()
    }

    pub fn iter_objects(&self) -> impl Iterator<Item = ObjectId> {
        self.objects.keys().copied()
    }

    /// Returns the input of `stored` that was lost first, and the last request that a replica may
    /// have executed with it.
    pub fn find_lost_input(&self, stored: &StoredRequest) -> Option<(ObjectId, Sequence)> {
        self.find_first_loss(stored.iter_inputs())
    }

    /// Like [`Self::find_lost_input`], among `inputs`.
    pub fn find_first_loss(
        &self,
        inputs: impl Iterator<Item = ObjectVersion>,
    ) -> Option<(ObjectId, Sequence)> {
        let lost = inputs.filter_map(|input| Some((input.object, self.find_last_applied(input)?)));
        lost.min_by_key(|&(_, last_applied)| last_applied)
    }

    /// Returns whether an input of `stored` is lost that is no node of the key index.
    pub fn lacks_service_input(&self, stored: &StoredRequest) -> bool {
        stored.iter_inputs().any(|input| !input.object.is_key_index_node() && self.contains(input))
    }

    fn find_last_applied(&self, key: ObjectVersion) -> Option<Sequence> {
        self.objects.get(&key.object)?.get(&key.version).copied()
    }

    pub fn contains(&self, key: ObjectVersion) -> bool {
        self.find_last_applied(key).is_some()
    }

    /// Returns whether a task for `producer` gives its version of `object`. `is_unchanged` says that
    /// this version has the digest of its predecessor.
    fn is_rebuildable(
        &self,
        producer: &StoredRequest,
        object: ObjectId,
        is_unchanged: bool,
    ) -> bool {
        let follows_from_predecessor = is_unchanged
            || object.is_key_index_node()
            || producer.find_rebuild_mode(self.lacks_service_input(producer)).is_some();
        let mut needed = producer
            .iter_inputs()
            .filter(|input| !follows_from_predecessor || input.object == object);
        !needed.any(|input| self.contains(input))
    }

    fn clear_loss(&mut self, context: &Context, outbox: &mut Outbox, object: ObjectId) {
        if self.objects.remove(&object).is_some() {
            tracing::info!(%object, "a copy of a lost object has returned");
            let bucket = context.state.placement.get_bucket(object);
            self.counts_by_bucket.entry(bucket).and_modify(|count| *count -= 1);
            for worker in context.workers.iter_ids() {
                outbox.send_to_worker(worker, WorkerCommand::ClearLoss(object));
            }
            outbox.emit(Event::LossCleared(object));
        }
    }

    fn declare_lost(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        key: ObjectVersion,
        last_applied: Sequence,
    ) {
        if !self.contains(key) {
            let versions = self.objects.entry(key.object).or_insert_with(|| {
                let bucket = context.state.placement.get_bucket(key.object);
                *self.counts_by_bucket.entry(bucket).or_default() += 1;
                BTreeMap::new()
            });
            versions.insert(key.version, last_applied);
            for worker in context.workers.iter_ids() {
                outbox.send_to_worker(worker, WorkerCommand::DeclareLost(key));
            }
        }
    }
}

#[derive(Default)]
pub(super) struct LossDetector {
    /// The stable checkpoint of `round`.
    stable_height: Height,
    round: Round,
    lost: LostVersions,
    superseded: SupersededLosses,
    listed: ListedObjects,
    /// When a worker first reported each version as unavailable. It outlasts `round`, since checkpoints
    /// continue if only a repair needs the version.
    first_reports: BTreeMap<ObjectVersion, LocalTime>,
    /// The last request that [`Self::follow_failed_writes`] has checked.
    checked_sequence: Sequence,
    /// The outputs of requests with a lost input. Each is searched for once it has a trusted digest.
    dependent_versions: Vec<ObjectVersion>,
    /// [`super::tracker::RequestTracker::list_voted_inputs`].
    pub voted_inputs: Option<BTreeSet<ObjectId>>,
}

/// What is valid only under one stable checkpoint.
#[derive(Default)]
struct Round {
    searches: BTreeMap<ObjectVersion, Search>,
    lookups: BTreeMap<ObjectVersion, Lookup>,
    /// The versions that each replica has recently asked for. Only they have lookups.
    queries: BTreeMap<ReplicaId, BTreeSet<ObjectVersion>>,
    unsent_answers: BTreeMap<ReplicaId, Vec<ObjectVersion>>,
}

impl LossDetector {
    pub fn get_lost_versions(&self) -> &LostVersions {
        &self.lost
    }

    /// Returns the objects with an ordered loss of which a worker has a copy.
    pub fn get_returned_objects(&self) -> &BTreeSet<ObjectId> {
        &self.listed.returned
    }

    /// Returns whether no worker has a copy of the listed `object`, [`SEARCH_TIMEOUT`] after the first
    /// request for it.
    pub fn is_return_overdue(&self, context: &Context, object: ObjectId) -> bool {
        !self.listed.returned.contains(&object)
            && self.listed.has_request_waited(context, object, SEARCH_TIMEOUT)
    }

    /// Returns whether a search for `key` is open, and not yet overdue.
    pub fn is_searching(&self, context: &Context, key: ObjectVersion) -> bool {
        self.round.searches.get(&key).is_some_and(|search| !search.is_overdue(context))
    }

    pub fn handle_worker_joined(&mut self, outbox: &mut Outbox, worker: WorkerId) {
        // The running lookups have not asked it.
        self.round.lookups.clear();
        self.listed.absent.clear();
        self.listed.start_pass();
        for (&object, versions) in &self.lost.objects {
            for &version in versions.keys() {
                outbox.send_to_worker(
                    worker,
                    WorkerCommand::DeclareLost(ObjectVersion { object, version }),
                );
            }
        }
    }

    /// Handles a worker's report that no source delivered `key`.
    pub fn handle_unavailable(&mut self, context: &Context, log: &RequestLog, key: ObjectVersion) {
        self.drop_stale_round(context);
        if self.first_reports.len() < MAX_SEARCH_COUNT && !self.lost.contains(key) {
            self.first_reports.entry(key).or_insert(context.now);
        }
        let reported_at = self.first_reports.get(&key).copied().unwrap_or(context.now);
        let delay = GRACE_PERIOD.saturating_sub(context.now.duration_since(reported_at));
        self.open_search(context, log, key, delay);
    }

    /// Starts a search for an administrator, and returns whether `key` is known to be lost.
    pub fn search_version(
        &mut self,
        context: &Context,
        log: &RequestLog,
        key: ObjectVersion,
    ) -> bool {
        self.drop_stale_round(context);
        self.open_search(context, log, key, Duration::ZERO);
        self.lost.contains(key) || self.superseded.contains(key)
    }

    /// Discards the losses that concern only checkpoints before `pruned_sequence`.
    pub fn prune_losses(&mut self, pruned_sequence: Sequence) {
        self.superseded.prune_versions(pruned_sequence);
    }

    /// Asks this replica's workers for `versions`, on behalf of `sender`.
    pub fn handle_query(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        log: &RequestLog,
        sender: ReplicaId,
        versions: &[ObjectVersion],
    ) -> Result<(), PeerError> {
        PeerError::check_limit("the number of queried versions", versions.len(), MAX_SEARCH_COUNT)?;
        self.drop_stale_round(context);
        self.round.record_query(sender, versions);
        let has_all_workers = context.has_all_workers();
        for &key in versions {
            // One of f + 1 replicas is correct, and may wait for this replica to find the loss too.
            if self.round.count_requesters(key) >= context.quorums.weak() {
                self.open_search(context, log, key, Duration::ZERO);
            }
            let entry = log.find_entry(context, key).filter(|_| has_all_workers);
            let Some(search) = entry.and_then(|entry| self.define_search(context, entry)) else {
                continue;
            };
            let lookup = self.round.lookups.entry(key).or_default();
            // A worker that has the version stays in the lookup, so a repeated query starts again.
            if !lookup.requesters.insert(sender) || lookup.remaining_workers.is_empty() {
                lookup.search = Some(search);
                lookup.remaining_workers = context.workers.iter_ids().collect();
                for &worker in &lookup.remaining_workers {
                    outbox.send_to_worker(worker, WorkerCommand::FindVersion(search));
                }
            }
        }
        Ok(())
    }

    /// Returns how the workers search for `entry`, or `None` while the earlier votes are unknown.
    fn define_search(&self, context: &Context, entry: ObjectEntry) -> Option<VersionSearch> {
        let (key, object) = (entry.key(), entry.object);
        // A request could get two outcomes if its lost input returned while it is not suspended.
        let may_be_lost = self.voted_inputs.as_ref()?.contains(&object) || self.lost.contains(key);
        Some(VersionSearch {
            entry,
            accepts_older_version: is_stable_version(context, key)
                && (!may_be_lost || is_listing_stable(context, object)),
            verifies_copy: self.round.checks_listing(key)
                && !self.listed.returned.contains(&object),
        })
    }

    /// Handles a replica's answer that it lacks `versions`.
    pub fn handle_missing(
        &mut self,
        sender: ReplicaId,
        stable_height: Height,
        applied_sequence: Sequence,
        versions: &[ObjectVersion],
    ) {
        for key in versions.iter().filter(|_| stable_height == self.stable_height) {
            if let Some(search) = self.round.searches.get_mut(key)
                && search.lacking.insert(sender)
            {
                search.last_applied = search.last_applied.max(applied_sequence);
            }
        }
    }

    /// Handles a worker's answer that `search` has found no copy.
    pub fn handle_absent(&mut self, worker: WorkerId, search: VersionSearch) {
        let key = search.entry.key();
        let Round { lookups, unsent_answers, .. } = &mut self.round;
        if let Some(lookup) = lookups.get_mut(&key)
            && lookup.search == Some(search)
            && lookup.remaining_workers.remove(&worker)
            && lookup.remaining_workers.is_empty()
        {
            for requester in lookup.requesters.iter() {
                unsent_answers.entry(requester).or_default().push(key);
            }
            lookups.remove(&key);
        }
    }

    /// Handles a worker's answer that it has `key`.
    pub fn handle_present(&mut self, key: ObjectVersion) {
        if self.round.checks_listing(key) {
            self.listed.returned.insert(key.object);
        }
    }

    /// Sends the due answers and queries. Returns whether further versions are now lost.
    pub fn handle_tick(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        log: &RequestLog,
    ) -> bool {
        self.drop_stale_round(context);
        self.send_answers(context, outbox);
        self.update_listings(context, outbox);
        self.search_listed_objects(context, log);
        let has_new_losses = self.declare_losses(context, outbox);
        if has_new_losses {
            self.checked_sequence = Sequence(0);
        }
        self.follow_failed_writes(context, outbox, log);
        if has_new_losses {
            // Otherwise each version in a chain of writes would wait for a worker's report.
            let dependents =
                log.iter().filter(|stored| self.lost.find_lost_input(stored).is_some());
            let outputs = dependents.flat_map(|stored| {
                let version = stored.sequence;
                stored
                    .request
                    .plan
                    .iter_writes()
                    .map(move |object| ObjectVersion { object, version })
            });
            self.dependent_versions = outputs.collect();
        }
        for key in std::mem::take(&mut self.dependent_versions) {
            match log.get(key.version).map(|producer| producer.tally.get_trusted()) {
                Some(Some(_)) => self.open_search(context, log, key, Duration::ZERO),
                Some(None) => self.dependent_versions.push(key),
                None => {}
            }
        }
        self.send_query(context, outbox, log);
        has_new_losses
    }

    /// Clears the losses whose listings a block or an installed checkpoint has removed.
    pub fn update_listings(&mut self, context: &Context, outbox: &mut Outbox) {
        for object in self.listed.update_listings(context) {
            self.lost.clear_loss(context, outbox, object);
            self.round.searches.retain(|key, _| key.object != object);
        }
    }

    fn search_listed_objects(&mut self, context: &Context, log: &RequestLog) {
        let Self { listed, lost, round, .. } = self;
        let losses = &context.state.control.ordered_losses;
        let requested = listed.select_requested_versions(context, log, lost);
        // The other half remains for the versions that requests wait for.
        let free_count = (MAX_SEARCH_COUNT / 2).saturating_sub(round.searches.len());
        for key in
            requested.into_iter().chain(listed.select_stable_versions(context, lost, free_count))
        {
            if let Some(entry) = log.find_entry(context, key)
                && let Some(search) = round.schedule_search(context, entry, context.now)
            {
                search.listing = losses.find_listing(key.object);
            }
        }
    }

    /// A write that is ordered after its object's loss fails, and leaves another lost version.
    fn follow_failed_writes(&mut self, context: &Context, outbox: &mut Outbox, log: &RequestLog) {
        self.checked_sequence = self.checked_sequence.max(context.state.base.position().sequence);
        while !self.lost.is_empty()
            && let Some(stored) = log.get(self.checked_sequence.next())
        {
            self.checked_sequence = stored.sequence;
            for input in stored.iter_inputs() {
                if let Some(last_applied) = self.lost.find_last_applied(input)
                    && last_applied < stored.sequence
                    && stored.request.plan.iter_writes().any(|object| object == input.object)
                {
                    let key = ObjectVersion { version: stored.sequence, ..input };
                    self.lost.declare_lost(context, outbox, key, last_applied);
                }
            }
        }
    }

    fn send_answers(&mut self, context: &Context, outbox: &mut Outbox) {
        let stable_height = self.stable_height;
        let applied_sequence = context.state.position.sequence;
        for (requester, versions) in std::mem::take(&mut self.round.unsent_answers) {
            if requester == context.config.replica {
                self.handle_missing(requester, stable_height, applied_sequence, &versions);
            } else {
                let message = PeerMessage::Missing { stable_height, applied_sequence, versions };
                outbox.send_to_peer(requester, message);
            }
        }
    }

    fn send_query(&mut self, context: &Context, outbox: &mut Outbox, log: &RequestLog) {
        let mut versions = Vec::new();
        for (&key, search) in &mut self.round.searches {
            if context.now >= search.next_query_at {
                search.next_query_at = context.now + search.query_backoff.record_failure();
                search.first_query_at.get_or_insert(context.now);
                versions.push(key);
            }
        }
        if !versions.is_empty() {
            self.handle_query(context, outbox, log, context.config.replica, &versions)
                .expect("the searches are within their limit");
            outbox.broadcast(PeerMessage::MissingQuery(versions), true);
        }
    }

    fn declare_losses(&mut self, context: &Context, outbox: &mut Outbox) -> bool {
        let mut has_new_losses = false;
        let is_decided = |key: &ObjectVersion, search: &mut Search| {
            // The delay lets replicas that are starting report their returned copies.
            let is_overdue = self.listed.has_request_waited(context, key.object, GRACE_PERIOD);
            let has_quorum = is_overdue && search.lacking.len() >= context.quorums.strong();
            let confirms_listing = search.listing.is_some()
                && search.lacking.contains(context.config.replica)
                && (has_quorum || self.lost.contains(*key));
            search.lacking == context.quorums.all() || confirms_listing
        };
        let decided = Vec::from_iter(self.round.searches.extract_if(.., is_decided));
        for (_, Search { entry, last_applied, listing, .. }) in decided {
            let last_applied = listing.unwrap_or(last_applied);
            self.listed.returned.remove(&entry.object);
            if listing.is_some() && self.lost.contains(entry.key()) {
                if is_listing_stable(context, entry.object)
                    && is_stable_version(context, entry.key())
                {
                    self.listed.absent.insert(entry.object);
                }
                continue;
            }
            tracing::error!(object = %entry.object, "no replica has this object; requests that name it fail");
            self.lost.declare_lost(context, outbox, entry.key(), last_applied);
            has_new_losses = true;
        }
        has_new_losses
    }

    /// Searches for `key` after at most `delay`, unless an execution can rebuild it. Beyond the limit
    /// on searches, a worker's next report opens it.
    fn open_search(
        &mut self,
        context: &Context,
        log: &RequestLog,
        key: ObjectVersion,
        delay: Duration,
    ) {
        let Some(entry) = log.find_entry(context, key) else { return };
        let has_bytes = entry.digest != Digest::LOST;
        let is_rebuildable = |producer| {
            // A loss is final, so the search waits until the overwritten digest is known.
            let overwritten = log.find_overwritten_digest(context, producer, key.object);
            let is_unchanged = overwritten.is_none_or(|digest| digest == entry.digest);
            self.lost.is_rebuildable(producer, key.object, is_unchanged)
        };
        if self.lost.contains(key)
            || (has_bytes && log.get(key.version).is_some_and(is_rebuildable))
        {
            return;
        }
        // Each version in a chain of writes after a known loss would add the delay again.
        let follows_loss = !has_bytes || log.get(key.version).is_some();
        let next_query_at = if follows_loss { context.now } else { context.now + delay };
        self.round.schedule_search(context, entry, next_query_at);
    }

    fn drop_stale_round(&mut self, context: &Context) {
        let stable_height = context.state.base.position().height;
        if std::mem::replace(&mut self.stable_height, stable_height) != stable_height {
            self.round = Round::default();
            self.listed.start_pass();
            self.first_reports.retain(|&key, &mut reported_at| {
                context.now < reported_at + IDLE_TIMEOUT && !self.lost.contains(key)
            });
            self.lost.objects.retain(|&object, versions| {
                let Some(entry) = context.state.base.find_object(object) else { return true };
                let current = versions.split_off(&entry.version);
                for version in std::mem::replace(versions, current).into_keys() {
                    let stable_sequence = context.state.base.position().sequence;
                    self.superseded
                        .record_version(ObjectVersion { object, version }, stable_sequence);
                }
                // The checkpoint may have ended the search for a version without bytes.
                let is_lost = !versions.is_empty() || entry.digest == Digest::LOST;
                if !is_lost {
                    let bucket = context.state.placement.get_bucket(object);
                    self.lost.counts_by_bucket.entry(bucket).and_modify(|count| *count -= 1);
                }
                is_lost
            });
        }
    }
}

impl Round {
    /// Returns the search for `entry`, whose first query is due by `next_query_at`, unless a new one
    /// would exceed the limit.
    fn schedule_search(
        &mut self,
        context: &Context,
        entry: ObjectEntry,
        next_query_at: LocalTime,
    ) -> Option<&mut Search> {
        let key = entry.key();
        if let Some(search) = self.searches.get_mut(&key) {
            let queried = self.queries.get(&context.config.replica);
            if !queried.is_some_and(|keys| keys.contains(&key)) {
                search.next_query_at = search.next_query_at.min(next_query_at);
            }
        } else if self.searches.len() < MAX_SEARCH_COUNT || self.evict_search(context) {
            let search = Search {
                entry,
                next_query_at,
                first_query_at: None,
                query_backoff: QUERY_BACKOFF,
                lacking: ReplicaSet::EMPTY,
                last_applied: Sequence(0),
                listing: None,
            };
            self.searches.insert(key, search);
        }
        self.searches.get_mut(&key)
    }

    /// Removes one overdue search without a listing, and returns whether there was one.
    fn evict_search(&mut self, context: &Context) -> bool {
        let is_evictable = |_: &ObjectVersion, search: &mut Search| {
            search.listing.is_none() && search.is_overdue(context)
        };
        self.searches.extract_if(.., is_evictable).next().is_some()
    }

    /// A replica that exceeds the limit on recent queries loses its earlier ones.
    fn record_query(&mut self, sender: ReplicaId, versions: &[ObjectVersion]) {
        let recent = self.queries.entry(sender).or_default();
        if recent.len() > 2 * MAX_SEARCH_COUNT {
            recent.clear();
            self.lookups.retain(|_, lookup| {
                lookup.requesters.remove(sender);
                !lookup.requesters.is_empty()
            });
        }
        recent.extend(versions);
    }

    fn checks_listing(&self, key: ObjectVersion) -> bool {
        self.searches.get(&key).is_some_and(|search| search.listing.is_some())
    }

    fn count_requesters(&self, key: ObjectVersion) -> usize {
        self.queries.values().filter(|keys| keys.contains(&key)).count()
    }
}

#[cfg(test)]
mod tests {
    use selex_types::{SizeClass, Snapshot};

    use super::*;
    use crate::coordinator::testing::create_context;

    #[test]
    fn answer_to_an_earlier_search_does_not_end_one_that_accepts_older_versions() {
        let (object, version, digest) = (ObjectId(1), Sequence(5), Digest::of_bytes(b"object"));
        let entry = ObjectEntry { object, version, digest, size_class: SizeClass::UNKNOWN };
        let (mut context, peer) = (create_context(1), ReplicaId(1));
        let control = context.state.base.control().clone();
        context.state.base = Snapshot::create_genesis(control, version, [], [entry]).into();
        let log = RequestLog::new(version, context.quorums.replica_count);
        let mut outbox = Outbox::new(context.get_peer_ids());
        let mut detector = LossDetector::default();
        let [earlier, later] = [[object].into(), BTreeSet::new()].map(|voted_inputs| {
            detector.voted_inputs = Some(voted_inputs);
            detector.handle_query(&context, &mut outbox, &log, peer, &[entry.key()]).unwrap();
            detector.round.lookups[&entry.key()].search.unwrap()
        });
        assert!(!earlier.accepts_older_version && later.accepts_older_version);
        detector.handle_absent(WorkerId(0), earlier);
        assert!(detector.round.unsent_answers.is_empty());
        detector.handle_absent(WorkerId(0), later);
        assert_eq!(detector.round.unsent_answers[&peer], [entry.key()]);
    }
}

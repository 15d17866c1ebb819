//! Finds objects of which every copy is lost, so that they stop only the requests that name them.
//!
//! A request without an outcome stops checkpoints. When a version of the stable checkpoint stays
//! unavailable, each replica therefore searches all its workers and tells the others if it has no
//! copy. Once **all** replicas have said so under the same stable checkpoint, the object is lost, and
//! its requests get [`selex_types::Failure::ObjectLost`].
//!
//! That cannot happen within f faults. A correct replica has each version of a stable checkpoint,
//! keeps it while that checkpoint is its stable one, and says nothing while a worker is missing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selex_types::{
    Height, LocalTime, ObjectEntry, ObjectId, ObjectVersion, PeerMessage, ReplicaId, ReplicaSet,
    WorkerCommand, WorkerId,
};

use super::{Context, Outbox};
use crate::PeerError;

/// A version is searched for once it has been unavailable, under one stable checkpoint, this long.
const SEARCH_DELAY: Duration = Duration::from_secs(2);
const SEARCH_INTERVAL: Duration = Duration::from_millis(500);
/// The undecided searches that one replica may have caused.
const MAX_SEARCHES_PER_REPLICA: usize = 256;
const MAX_LISTED_OBJECT_COUNT: usize = 16;

struct Search {
    entry: ObjectEntry,
    initiator: ReplicaId,
    next_start_at: LocalTime,
    /// The workers that have yet to answer that they lack the version.
    remaining_workers: BTreeSet<WorkerId>,
    lacking: ReplicaSet,
}

#[derive(Default)]
pub(super) struct LossDetector {
    /// The stable checkpoint of `searches`.
    stable_height: Height,
    searches: BTreeMap<ObjectId, Search>,
    /// How many undecided searches each replica has caused.
    search_counts: BTreeMap<ReplicaId, usize>,
    lost: BTreeMap<ObjectId, ObjectEntry>,
    /// Workers that were added since the start may have copies too.
    joined_workers: BTreeSet<WorkerId>,
}

impl LossDetector {
    pub fn count_lost_objects(&self) -> usize {
        self.lost.len()
    }

    /// Returns the first few lost objects.
    pub fn list_lost_objects(&self) -> Vec<ObjectId> {
        self.lost.keys().copied().take(MAX_LISTED_OBJECT_COUNT).collect()
    }

    pub fn handle_worker_joined(&mut self, outbox: &mut Outbox, worker: WorkerId) {
        self.joined_workers.insert(worker);
        // The running searches have not asked it.
        self.searches.values_mut().for_each(|search| search.remaining_workers.clear());
        for &entry in self.lost.values() {
            outbox.send_to_worker(worker, WorkerCommand::DeclareLost(entry));
        }
    }

    /// Handles a worker's report that no source delivered `key`.
    pub fn handle_unavailable(&mut self, context: &Context, key: ObjectVersion) {
        if key.version <= context.state.base.position().sequence {
            // Beyond the limit, the worker's next report opens the search.
            _ = self.open_search(context, context.config.replica, key.object, SEARCH_DELAY);
        }
    }

    /// Starts a search for an administrator, and returns whether `key` is known to be lost.
    pub fn search_version(&mut self, context: &Context, key: ObjectVersion) -> bool {
        // Beyond the limit, a repeated query opens the search.
        _ = self.open_search(context, context.config.replica, key.object, Duration::ZERO);
        self.lost.get(&key.object).is_some_and(|entry| entry.key() == key)
    }

    /// Handles a peer's statement that it lacks `object` of the checkpoint at `stable_height`.
    pub fn handle_missing(
        &mut self,
        context: &Context,
        sender: ReplicaId,
        stable_height: Height,
        object: ObjectId,
    ) -> Result<(), PeerError> {
        if stable_height == context.state.base.position().height
            && let Some(search) = self.open_search(context, sender, object, Duration::ZERO)?
        {
            search.lacking.insert(sender);
        }
        Ok(())
    }

    /// Handles a worker's answer that it lacks `key`.
    pub fn handle_absent(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        worker: WorkerId,
        key: ObjectVersion,
    ) {
        self.drop_stale_searches(context);
        if let Some(search) = self.searches.get_mut(&key.object)
            && search.entry.key() == key
            && search.remaining_workers.remove(&worker)
            && search.remaining_workers.is_empty()
        {
            search.lacking.insert(context.config.replica);
            let message =
                PeerMessage::Missing { stable_height: self.stable_height, object: key.object };
            outbox.broadcast(message, false);
        }
    }

    /// Repeats the searches, also decided ones: a peer may have missed this replica's statement.
    pub fn handle_tick(&mut self, context: &Context, outbox: &mut Outbox) {
        self.drop_stale_searches(context);
        let mut workers = context.config.expected_workers.iter().chain(&self.joined_workers);
        let has_all_workers = workers.all(|&worker| context.workers.contains(worker));
        for search in self.searches.values_mut() {
            let entry = search.entry;
            if search.lacking == context.quorums.all()
                && self.lost.insert(entry.object, entry).is_none()
            {
                tracing::error!(object = %entry.object, "no replica has this object; requests that name it fail");
                self.search_counts.entry(search.initiator).and_modify(|count| *count -= 1);
                for worker in context.workers.iter_ids() {
                    outbox.send_to_worker(worker, WorkerCommand::DeclareLost(entry));
                }
            }
            if has_all_workers && context.now >= search.next_start_at {
                search.next_start_at = context.now + SEARCH_INTERVAL;
                search.remaining_workers = context.workers.iter_ids().collect();
                for &worker in &search.remaining_workers {
                    outbox.send_to_worker(worker, WorkerCommand::FindVersion(entry));
                }
            }
        }
    }

    /// Returns the search for `object`, unless the stable checkpoint lacks it. A new one starts after
    /// `delay`.
    fn open_search(
        &mut self,
        context: &Context,
        initiator: ReplicaId,
        object: ObjectId,
        delay: Duration,
    ) -> Result<Option<&mut Search>, PeerError> {
        self.drop_stale_searches(context);
        let Some(entry) = context.state.base.find_object(object) else { return Ok(None) };
        if !self.searches.contains_key(&object) && !self.lost.contains_key(&object) {
            let count = self.search_counts.entry(initiator).or_default();
            PeerError::check_limit(
                "the number of missing objects",
                *count + 1,
                MAX_SEARCHES_PER_REPLICA,
            )?;
            *count += 1;
        }
        Ok(Some(self.searches.entry(object).or_insert(Search {
            entry,
            initiator,
            next_start_at: context.now + delay,
            remaining_workers: BTreeSet::new(),
            lacking: ReplicaSet::EMPTY,
        })))
    }

    fn drop_stale_searches(&mut self, context: &Context) {
        let stable_height = context.state.base.position().height;
        if std::mem::replace(&mut self.stable_height, stable_height) != stable_height {
            self.searches.clear();
            self.search_counts.clear();
        }
    }
}

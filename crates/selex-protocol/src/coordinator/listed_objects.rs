//! Selects the versions to search for when the replicated state lists a loss that this replica does
//! not know, as after a restart. Each search either confirms the loss or finds a returned copy.
//! For a known loss, the replica searches its own workers once a checkpoint covers the listing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selex_types::{LocalTime, ObjectId, ObjectVersion, OrderedLosses, Sequence};

use super::loss_detector::LostVersions;
use super::tracker::PreservedObjects;
use super::{Context, RequestLog};

#[derive(Default)]
pub(super) struct ListedObjects {
    /// The listings to which the other fields refer.
    losses: OrderedLosses,
    /// When a request first waited for each object.
    first_requests: BTreeMap<ObjectId, LocalTime>,
    /// The oldest version of each object that such a request has named, until it is known to be lost.
    requested_versions: BTreeMap<ObjectId, ObjectVersion>,
    /// The last request that [`Self::select_requested_versions`] has checked.
    checked_sequence: Sequence,
    /// The objects of which a worker has a copy.
    pub returned: BTreeSet<ObjectId>,
    /// The objects of which no current worker had a copy after a checkpoint had covered their listings.
    pub absent: BTreeSet<ObjectId>,
    /// The next object of the pass over all listings. `None` between two passes.
    cursor: Option<ObjectId>,
}

impl ListedObjects {
    /// Returns the objects whose listings have been removed since the previous call.
    pub fn update_listings(&mut self, context: &Context) -> Vec<ObjectId> {
        let current = &context.state.control.ordered_losses;
        let previous = std::mem::replace(&mut self.losses, current.clone());
        if previous == *current {
            return Vec::new();
        }
        let is_kept =
            |object| previous.find_listing_height(object) == current.find_listing_height(object);
        self.first_requests.retain(|&object, _| is_kept(object));
        self.returned.retain(|&object| is_kept(object));
        self.absent.retain(|&object| is_kept(object));
        self.requested_versions.retain(|&object, _| is_kept(object));
        self.checked_sequence = self.checked_sequence.min(context.state.base.position().sequence);
        self.start_pass();
        let objects = previous.iter_listings(ObjectId(0)..).map(|(object, _)| object);
        objects.filter(|&object| !is_kept(object)).collect()
    }

    pub fn start_pass(&mut self) {
        self.cursor.get_or_insert(ObjectId(0));
    }

    /// Returns whether `object` first suspended a request at least `duration` ago.
    pub fn has_request_waited(
        &self,
        context: &Context,
        object: ObjectId,
        duration: Duration,
    ) -> bool {
        self.first_requests.get(&object).is_some_and(|&time| context.now >= time + duration)
    }

    /// Returns one version that is not in `lost` for each listed object that a request waits for.
    pub fn select_requested_versions(
        &mut self,
        context: &Context,
        log: &RequestLog,
        lost: &LostVersions,
    ) -> Vec<ObjectVersion> {
        if self.losses.is_empty() {
            return Vec::new();
        }
        let first_new = self.checked_sequence.max(context.state.base.position().sequence).next();
        self.checked_sequence = context.state.position.sequence;
        // After a restart, a block can reject a write whose output the next checkpoint waits for.
        let new_requests = (first_new.0..).map_while(|number| log.get(Sequence(number)));
        let inputs = (log.iter_open().chain(new_requests))
            .flat_map(|stored| stored.iter_suspending_inputs(context))
            .chain(list_awaited_versions(&self.losses, log, lost));
        let is_retained = |key: ObjectVersion| {
            log.get(key.version).is_some() || log.find_entry(context, key).is_some()
        };
        self.requested_versions.retain(|_, &mut key| !lost.contains(key) && is_retained(key));
        for input in inputs.filter(|&input| !lost.contains(input)) {
            self.first_requests.entry(input.object).or_insert(context.now);
            let oldest = self.requested_versions.entry(input.object).or_insert(input);
            *oldest = input.min(*oldest);
        }
        let versions = self.requested_versions.values();
        versions.map(|&key| find_original_version(context, log, lost, key)).collect()
    }

    /// Continues the pass, and returns up to `max_count` stable versions that may have a copy.
    pub fn select_stable_versions(
        &mut self,
        context: &Context,
        lost: &LostVersions,
        max_count: usize,
    ) -> Vec<ObjectVersion> {
        let Some(cursor) = self.cursor else { return Vec::new() };
        let base = &context.state.base;
        // An earlier checkpoint may have an intact predecessor of the lost version.
        let mut unknown = (self.losses.iter_listings(cursor..))
            .filter(|&(_, listing)| listing <= base.position().sequence)
            .filter_map(|(object, _)| Some(base.find_object(object)?.key()))
            .filter(|&key| !lost.contains(key) || !self.absent.contains(&key.object));
        let versions = unknown.by_ref().take(max_count).collect();
        self.cursor = unknown.next().map(|key| key.object);
        versions
    }
}

/// Returns the newest version of each listed object for which a skipped request from before the listing
/// waits, as after a restart.
fn list_awaited_versions(
    losses: &OrderedLosses,
    log: &RequestLog,
    lost: &LostVersions,
) -> Vec<ObjectVersion> {
    let mut versions = BTreeMap::new();
    for stored in log
        .iter_open()
        .filter(|stored| stored.get_preserved_objects() != PreservedObjects::Undecided)
    {
        let is_awaited = |&input: &ObjectVersion| {
            losses.find_listing(input.object) >= Some(stored.sequence) && !lost.contains(input)
        };
        versions.extend(stored.iter_inputs().filter(is_awaited).map(|input| (input.object, input)));
    }
    if !versions.is_empty() {
        for (stored, object) in log.iter_writes() {
            versions.entry(object).and_modify(|newest| newest.version = stored.sequence);
        }
    }
    versions.into_values().collect()
}

/// Returns whether `object` suspends every request after the stable checkpoint that names it.
pub(super) fn is_listing_stable(context: &Context, object: ObjectId) -> bool {
    let first_sequence = context.state.base.position().sequence.next();
    context.state.control.ordered_losses.suspends_request(object, first_sequence)
}

pub(super) fn is_stable_version(context: &Context, key: ObjectVersion) -> bool {
    context.state.base.find_object(key.object).is_some_and(|entry| entry.version == key.version)
}

/// Returns the oldest version from which `key` is rebuilt without a change, as after failed writes.
/// A returned copy has that version.
fn find_original_version(
    context: &Context,
    log: &RequestLog,
    lost: &LostVersions,
    mut key: ObjectVersion,
) -> ObjectVersion {
    let find_digest = |key| log.find_entry(context, key).map(|entry| entry.digest);
    while let Some(producer) = log.get(key.version)
        && let Some(previous) = producer.iter_inputs().find(|input| input.object == key.object)
        && !lost.contains(previous)
        && match find_digest(key).zip(find_digest(previous)) {
            Some((digest, previous_digest)) => digest == previous_digest,
            None if key.object.is_key_table() => {
                producer.get_preserved_objects() == PreservedObjects::All
            }
            None => producer.get_preserved_objects() != PreservedObjects::Undecided,
        }
    {
        key = previous;
    }
    key
}

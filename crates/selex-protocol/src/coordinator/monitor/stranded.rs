//! Finds the *stranded* versions: only departed workers have them, and no replay can rebuild them.
//!
//! A request for a bucket without a holder may have written objects of other buckets just before its
//! executors failed. A later request for one of those would be ordered, wait, and block all other objects
//! that it writes. Some worker may have a copy after all, so this only limits admission.
//!
//! [`StrandedVersions`] predicts them from the producers of recent requests. [`BlockedRebuilds`] has the
//! others, once a worker has failed to fetch them.

use std::collections::{BTreeMap, BTreeSet};

use selex_types::timing::GRACE_PERIOD;
use selex_types::{BucketSet, ObjectId, Sequence, WorkerAddress};

use super::holders::lacks_holder;
use crate::coordinator::tracker::StoredRequest;
use crate::coordinator::{Context, RequestLog};

#[derive(Default)]
pub(super) struct StrandedVersions {
    /// The buckets without a holder.
    buckets: BucketSet,
    scanned_through: Sequence,
    versions: BTreeSet<Sequence>,
    /// The objects whose latest version is among `versions`.
    objects: BTreeMap<ObjectId, Sequence>,
}

impl StrandedVersions {
    pub fn iter_objects(&self) -> impl Iterator<Item = ObjectId> {
        self.objects.keys().copied()
    }

    pub fn has_input(&self, stored: &StoredRequest) -> bool {
        stored.iter_inputs().any(|input| self.versions.contains(&input.version))
    }

    /// Scans the new requests of `log`, or all recent ones if `buckets` has changed.
    pub fn scan_log(&mut self, context: &Context, log: &RequestLog, buckets: &BucketSet) {
        let (stable, last) =
            (context.state.base.position().sequence, context.state.position.sequence);
        if self.buckets != *buckets {
            // The maintainers have written the outputs of older requests.
            let is_old = |&sequence: &Sequence| {
                log.get(sequence)
                    .is_none_or(|stored| context.block_clock > stored.block_time + 2 * GRACE_PERIOD)
            };
            let scanned_through = (0..=last.0).rev().map(Sequence).find(is_old).unwrap_or(stable);
            *self = Self { buckets: buckets.clone(), scanned_through, ..Self::default() };
        }
        self.versions.retain(|&version| version > stable);
        self.objects.retain(|_, version| *version > stable);
        let first = std::mem::replace(&mut self.scanned_through, last).max(stable).next();
        for stored in (first.0..=last.0).filter_map(|sequence| log.get(Sequence(sequence))) {
            let writes = stored.request.plan.iter_writes();
            if self.is_stranded(context, stored) {
                self.versions.insert(stored.sequence);
                self.objects.extend(writes.map(|object| (object, stored.sequence)));
            } else if !self.objects.is_empty() {
                writes.for_each(|object| _ = self.objects.remove(&object));
            }
        }
    }

    fn is_stranded(&self, context: &Context, stored: &StoredRequest) -> bool {
        let is_running = |&WorkerAddress { replica, worker }: &WorkerAddress| {
            if replica == context.config.replica {
                return context.workers.contains(worker);
            }
            context.peers.is_running(replica, context.now)
                && context.peers.get_workers(replica).iter().any(|info| info.id == worker)
        };
        let producers = stored.tally.get_producers();
        !producers.is_empty()
            && !producers.iter().any(is_running)
            && (has_input_without_holder(context, &self.buckets, stored) || self.has_input(stored))
    }
}

fn has_input_without_holder(
    context: &Context,
    buckets: &BucketSet,
    stored: &StoredRequest,
) -> bool {
    stored.iter_inputs().any(|input| lacks_holder(buckets, &context.state.placement, input.object))
}

/// The certified requests that this replica is executing, and that need a bucket without a holder, or
/// the output of another such request.
pub(super) struct BlockedRebuilds(BTreeSet<Sequence>);

impl BlockedRebuilds {
    /// Searches the requests on which `dependents` depend.
    pub fn find<'a>(
        context: &Context,
        log: &RequestLog,
        buckets: &BucketSet,
        dependents: impl Iterator<Item = &'a StoredRequest>,
    ) -> Self {
        let is_rebuilding = |version| {
            log.get(version)
                .is_some_and(|stored| stored.tally.is_certified() && stored.is_running())
        };
        let inputs = dependents.flat_map(|stored| stored.iter_inputs());
        let mut blocked = Self(BTreeSet::new());
        for version in log.find_producers(inputs.map(|input| input.version), is_rebuilding) {
            let stored = &log[version];
            if has_input_without_holder(context, buckets, stored)
                || stored.iter_inputs().any(|input| blocked.contains(input.version))
            {
                blocked.0.insert(version);
            }
        }
        blocked
    }

    pub fn contains(&self, version: Sequence) -> bool {
        self.0.contains(&version)
    }
}

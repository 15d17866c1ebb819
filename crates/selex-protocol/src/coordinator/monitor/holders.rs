//! Finds the buckets that no running worker holds, and the requests that wait for them.
//!
//! That takes more than f faults in one bucket. An ordered request for it can be neither executed nor
//! withdrawn, and neither can the later ones for the objects that it writes. So admission refuses all
//! of those, and the few that were ordered before leave its window. This decides no outcome.
//!
//! A request that is only slow is not blocked, or an overload would empty the window and admit more.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use selex_types::timing::{GRACE_PERIOD, POLL_INTERVAL};
use selex_types::{
    Access, BucketId, BucketSet, LocalTime, ObjectId, PeerMessage, Placement, Plan, ReplicaId,
    ReplicaSet, Sequence,
};

use super::stranded::{BlockedRebuilds, StrandedVersions};
use crate::coordinator::tracker::StoredRequest;
use crate::coordinator::{Context, Outbox, RequestLog};

/// What waits for a holder to return. It is empty while every bucket has one.
#[derive(Debug, Default)]
pub(crate) struct Blocked {
    buckets: Option<BucketSet>,
    /// The objects of other buckets whose latest versions depend on those buckets.
    objects: BTreeSet<ObjectId>,
    /// The ordered requests without a certified outcome that name any of these.
    requests: BTreeSet<Sequence>,
}

impl Blocked {
    pub fn is_empty(&self) -> bool {
        self.buckets.is_none()
    }

    /// Returns whether a request with `plan` would wait.
    pub fn blocks_plan(&self, placement: &Placement, plan: &Plan) -> bool {
        let Some(buckets) = &self.buckets else { return false };
        plan.accesses.iter().any(|&Access { object, .. }| {
            lacks_holder(buckets, placement, object)
                || match object.is_table_node() {
                    // A declared plan names the deepest possible node in place of those that exist.
                    true => object.iter_table_path().any(|node| self.objects.contains(&node)),
                    false => self.objects.contains(&object),
                }
        })
    }

    pub fn contains_request(&self, sequence: Sequence) -> bool {
        self.requests.contains(&sequence)
    }

    pub fn count_requests(&self) -> u64 {
        self.requests.len() as u64
    }

    fn compute(
        context: &Context,
        log: &RequestLog,
        buckets: BucketSet,
        stranded: &StrandedVersions,
    ) -> Self {
        let iter_uncertified = || log.iter_open().filter(|stored| !stored.tally.is_certified());
        let is_overdue =
            |stored: &&StoredRequest| context.block_clock > stored.block_time + GRACE_PERIOD;
        let overdue = iter_uncertified().take_while(is_overdue);
        let rebuilds = BlockedRebuilds::find(context, log, &buckets, overdue);
        let mut blocked = Self { buckets: Some(buckets), ..Self::default() };
        for stored in iter_uncertified() {
            let (plan, is_overdue) = (&stored.request.plan, is_overdue(&stored));
            if is_overdue {
                let inputs = stored.iter_inputs().filter(|input| rebuilds.contains(input.version));
                // A shared object usually has later versions, which other requests can read.
                let objects = inputs.map(|input| input.object);
                blocked.objects.extend(objects.filter(|object| !object.is_shared()));
            }
            if blocked.blocks_plan(&context.state.placement, plan) || stranded.has_input(stored) {
                // Most workers have the other inputs of a shared write, on which all requests depend.
                let writes = plan.iter_writes().filter(|object| is_overdue || !object.is_shared());
                blocked.objects.extend(writes);
                blocked.requests.insert(stored.sequence);
            }
        }
        blocked.objects.extend(stranded.iter_objects());
        blocked
    }
}

/// Every worker keeps the shared objects in memory.
pub(super) fn lacks_holder(buckets: &BucketSet, placement: &Placement, object: ObjectId) -> bool {
    !object.is_shared() && buckets.contains(placement.get_bucket(object))
}

#[derive(Default)]
pub(crate) struct HolderMonitor {
    /// Each peer's latest [`PeerMessage::AbsentBuckets`], and when it expires.
    reports: BTreeMap<ReplicaId, (BucketSet, LocalTime)>,
    /// Until then, a peer may count an earlier report of this replica.
    report_until: LocalTime,
    next_update_at: LocalTime,
    stranded: StrandedVersions,
}

impl HolderMonitor {
    pub fn record_report(&mut self, context: &Context, peer: ReplicaId, buckets: BucketSet) {
        self.reports.insert(peer, (buckets, context.now + GRACE_PERIOD));
    }

    pub fn is_update_due(&self, now: LocalTime) -> bool {
        now >= self.next_update_at
    }

    /// Reports this replica's `absent` buckets, and returns what is blocked now.
    pub fn update_blocked(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        log: &RequestLog,
        absent: BucketSet,
    ) -> Arc<Blocked> {
        let (placement, now) = (&context.state.placement, context.now);
        self.next_update_at = now + POLL_INTERVAL;
        self.reports.retain(|_, (_, expires_at)| now < *expires_at);
        let is_maintainer = |replica, bucket| {
            placement.get_maintainers(bucket, ReplicaSet::EMPTY).contains(replica)
        };
        let is_unusual =
            |bucket| absent.contains(bucket) == is_maintainer(context.config.replica, bucket);
        if placement.iter_buckets().any(is_unusual) {
            self.report_until = now + GRACE_PERIOD;
        }
        if now < self.report_until {
            outbox.broadcast(PeerMessage::AbsentBuckets(absent.clone()), false);
        }
        let peers = context.get_peer_ids().iter();
        let running: ReplicaSet =
            peers.filter(|&peer| context.peers.is_running(peer, now)).collect();
        // A replica that is cut off knows nothing of the holders.
        if running.len() + 1 < context.quorums.strong() {
            return Arc::default();
        }
        let is_holder = |peer, bucket| match self.reports.get(&peer) {
            Some((absent, _)) => !absent.contains(bucket),
            None => is_maintainer(peer, bucket),
        };
        let has_no_holder = |&bucket: &BucketId| {
            absent.contains(bucket) && !running.iter().any(|peer| is_holder(peer, bucket))
        };
        let buckets: BucketSet = placement.iter_buckets().filter(has_no_holder).collect();
        if buckets.is_empty() {
            self.stranded = StrandedVersions::default();
            return Arc::default();
        }
        self.stranded.scan_log(context, log, &buckets);
        let blocked = Blocked::compute(context, log, buckets, &self.stranded);
        outbox.progress.finished.extend(&blocked.requests);
        Arc::new(blocked)
    }
}

//! Restores the copies that this replica may have lost as a substitute.
//!
//! After a start, the replica cannot know which versions of other replicas' buckets it has claimed.
//! Only a version between two checkpoints can depend on such a claim: the last in which all
//! maintainers were complete, and the first after the start. The replica copies those versions,
//! except in the buckets that f + 1 replicas claim completely in checkpoints from after the start.

use std::collections::BTreeMap;

use selex_types::limits::PAGE_BYTES;
use selex_types::{BucketId, Height, LocalTime, PersistJobId, ReplicaSet, Sequence};

use super::Replicator;
use super::inventory::Span;
use crate::coordinator::Context;
use crate::coordinator::checkpointer::PendingCheckpoint;

/// The most that is copied to a disk without its reserve. Beyond it, the replica waits for others.
const MAX_RESERVE_COPY_BYTES: u64 = 32 << 20;

pub(super) struct RedundancyCheck {
    start_height: Height,
    /// The last request of the first reviewed checkpoint from after the start.
    required_sequence: Sequence,
    /// Until then, the maintainers may only be late or starting too.
    copy_at: LocalTime,
    /// The other replicas' buckets that may lack a copy, each with its complete holders so far.
    unconfirmed: BTreeMap<BucketId, ReplicaSet>,
    /// All versions that may lack a copy have at most `MAX_RESERVE_COPY_BYTES`.
    pub is_small: bool,
    /// The repairs that confirm a bucket when they finish.
    jobs: BTreeMap<PersistJobId, BucketId>,
}

impl RedundancyCheck {
    /// Returns the versions of `bucket` that may lack a copy, if any do.
    pub fn find_unconfirmed_span(&self, context: &Context, bucket: BucketId) -> Option<Span> {
        let through = self.required_sequence;
        let after = Some(context.maintained_sequence.min(through));
        self.unconfirmed.contains_key(&bucket).then_some(Span { after, through })
    }

    pub fn record_repair(&mut self, id: PersistJobId, bucket: BucketId) {
        if self.unconfirmed.contains_key(&bucket) {
            self.jobs.insert(id, bucket);
        }
    }

    pub fn finish_job(&mut self, id: PersistJobId) {
        if let Some(bucket) = self.jobs.remove(&id) {
            self.unconfirmed.remove(&bucket);
        }
    }
}

impl Replicator {
    /// Returns the next [`Context::maintained_sequence`], after the review of `checkpoint`.
    pub fn compute_maintained_sequence(
        &self,
        context: &Context,
        checkpoint: &PendingCheckpoint,
    ) -> Sequence {
        let peers = context.get_peer_ids().iter();
        let mut reported: Vec<_> =
            peers.map(|peer| context.peers.get_heartbeat(peer).maintained_sequence).collect();
        reported.sort_unstable();
        let confirmed = reported.into_iter().nth_back(context.quorums.max_faults());
        let placement = &context.state.placement;
        let is_maintained = placement.iter_buckets().all(|bucket| {
            let maintainers = placement.get_maintainers(bucket, ReplicaSet::EMPTY);
            maintainers.difference(checkpoint.get_complete_holders(bucket)).is_empty()
        });
        let observed = is_maintained.then(|| checkpoint.snapshot.position().sequence);
        confirmed.into_iter().chain(observed).fold(context.maintained_sequence, Sequence::max)
    }

    /// Counts the complete holders of a stable `checkpoint`, if it is from after `start_height`.
    pub fn confirm_redundancy(
        &mut self,
        context: &Context,
        checkpoint: &PendingCheckpoint,
        start_height: Option<Height>,
    ) {
        self.redundancy.take_if(|check| Some(check.start_height) != start_height);
        let Some(start_height) = start_height.filter(|&start| start <= checkpoint.get_height())
        else {
            return;
        };
        let own_buckets = &self.maintained[context.config.replica.index()];
        let check = self.redundancy.get_or_insert_with(|| RedundancyCheck {
            start_height,
            required_sequence: checkpoint.snapshot.position().sequence,
            copy_at: context.now + context.config.tuning.substitution_delay,
            unconfirmed: (context.state.placement.iter_buckets())
                .filter(|&bucket| !own_buckets.contains(bucket))
                .map(|bucket| (bucket, ReplicaSet::EMPTY))
                .collect(),
            is_small: false,
            jobs: BTreeMap::new(),
        });
        check.unconfirmed.retain(|&bucket, holders| {
            *holders = holders.union(checkpoint.get_complete_holders(bucket));
            holders.len() < context.quorums.weak()
                && checkpoint.snapshot.has_changes(bucket, context.maintained_sequence)
        });
        let changes = (check.unconfirmed.keys())
            .flat_map(|&bucket| {
                checkpoint.snapshot.iter_changes(bucket, context.maintained_sequence)
            })
            .filter(|entry| entry.version <= check.required_sequence);
        let mut sizes =
            changes.map(|entry| entry.size_class.get_byte_count().max(PAGE_BYTES as u64));
        check.is_small = sizes.try_fold(MAX_RESERVE_COPY_BYTES, u64::checked_sub).is_some();
    }

    /// Returns whether no claim as a substitute from before `start_height` matters any longer.
    pub fn is_redundancy_confirmed(&self, start_height: Option<Height>) -> bool {
        self.redundancy.as_ref().is_some_and(|check| {
            Some(check.start_height) == start_height && check.unconfirmed.is_empty()
        })
    }

    /// Like [`Self::is_redundancy_confirmed`], for one `bucket` of other replicas.
    pub(super) fn is_bucket_confirmed(&self, start_height: Height, bucket: BucketId) -> bool {
        self.redundancy.as_ref().is_some_and(|check| {
            check.start_height == start_height && !check.unconfirmed.contains_key(&bucket)
        })
    }

    /// Iterates over the other replicas' buckets that this one has to copy.
    pub(super) fn iter_unconfirmed_buckets(
        &self,
        now: LocalTime,
    ) -> impl Iterator<Item = BucketId> {
        let due = self.redundancy.iter().filter(move |check| now >= check.copy_at);
        due.flat_map(|check| check.unconfirmed.keys().copied())
    }
}

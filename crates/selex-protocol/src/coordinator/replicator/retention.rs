//! What a replica keeps of earlier stable checkpoints for others, and when it discards that.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use selex_types::limits::SYNC_CHUNK_BYTES;
use selex_types::timing::{
    GRACE_PERIOD, IDLE_TIMEOUT, LEASE_RENEWAL_INTERVAL, REFRESH_INTERVAL, STALL_TIMEOUT,
};
use selex_types::{
    BucketId, ChunkId, DiskSpace, Height, LocalTime, ObjectVersion, Position, QueryResponse,
    ReplicaId, Sequence, Snapshot, StableCheckpoint, SyncRequest, SyncResponse, WorkerCommand,
    WorkerId,
};

use super::Replicator;
use crate::coordinator::job::Changes;
use crate::coordinator::{AgreementCommand, ConnectionId, Context, Outbox};

/// The blocks after a stable checkpoint are kept until the present one is this much newer, so that a
/// peer that has just synced it can go on from there.
const BLOCK_RETENTION: Duration = Duration::from_secs(8);
/// Snapshot leases for all administrators together, and for all offers. A peer has one.
const MAX_ADMINISTRATOR_LEASE_COUNT: usize = 4;
/// Only the oldest object lease costs disk space, and one that is not released outlives its reader by a minute.
const MAX_OBJECT_LEASE_COUNT: usize = 1024;
/// Object leases end early when this many superseded versions wait for deletion, or any on a nearly
/// full disk.
const MAX_UNPRUNED_ENTRY_COUNT: usize = 16 << 20;
const MAX_VERSIONS_PER_COMMAND: usize = 65_536;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Lessee {
    Peer(ReplicaId),
    Administrator,
    /// Whoever got the certificate. On a slow link, its first request comes checkpoints later.
    Offer,
}

struct SnapshotLease {
    lessee: Lessee,
    snapshot: Arc<Snapshot>,
    expires_at: LocalTime,
}

pub(crate) struct Retention {
    /// The stable checkpoint before the present one, or the present one after a start or a sync.
    previous: Arc<Snapshot>,
    stable_positions: VecDeque<Position>,
    snapshot_leases: Vec<SnapshotLease>,
    object_leases: BTreeMap<(Height, Option<ConnectionId>), LocalTime>,
    /// The arguments of each bucket's first [`Self::request_release`] that waits for a lease.
    pending_releases: BTreeMap<BucketId, (Option<WorkerId>, Height)>,
    /// Stable checkpoints whose superseded versions are still on disk, each with their count.
    unpruned: VecDeque<(Position, usize)>,
    /// The versions that this checkpoint superseded may be deleted.
    pruned: Position,
    /// No worker has been told of `pruned`, so an earlier process's leased versions may still exist.
    may_have_earlier_versions: bool,
    /// When each worker was last told of `pruned`.
    prune_times: BTreeMap<WorkerId, LocalTime>,
}

impl Retention {
    pub fn new(stable: Arc<Snapshot>, now: LocalTime) -> Self {
        let is_restart = stable.position().height > Height(0);
        // Leases are only in memory. After a start, a reader may need two renewals to reach this replica.
        let renewal_deadline = now + 2 * LEASE_RENEWAL_INTERVAL + GRACE_PERIOD;
        let grace = is_restart.then_some(((Height(0), None), renewal_deadline));
        Self {
            stable_positions: VecDeque::new(),
            snapshot_leases: Vec::new(),
            object_leases: grace.into_iter().collect(),
            pending_releases: BTreeMap::new(),
            may_have_earlier_versions: is_restart,
            unpruned: VecDeque::new(),
            pruned: stable.position(),
            prune_times: BTreeMap::new(),
            previous: stable,
        }
    }

    /// Returns the position through which a healthy maintainer is complete. The present stable
    /// checkpoint would be too strict, since it can become stable before this replica has voted.
    pub fn get_complete_position(&self) -> Position {
        self.previous.position()
    }

    pub fn remove_worker(&mut self, worker: WorkerId) {
        self.prune_times.remove(&worker);
    }

    pub fn get_pruned_sequence(&self) -> Sequence {
        self.pruned.sequence
    }

    /// Returns whether a reader may still use a lease that an earlier process has granted.
    pub fn may_have_earlier_lease(&self) -> bool {
        self.may_have_earlier_versions
    }

    /// Records that the checkpoint at `height` needs no copy of `bucket` but that of `kept`. Returns the
    /// height through which the others may be deleted, unless a lease is older than the first such
    /// checkpoint. Later leases do not count, or a continuous backup would prevent every release.
    pub fn request_release(
        &mut self,
        bucket: BucketId,
        kept: Option<WorkerId>,
        height: Height,
    ) -> Option<Height> {
        let pending = self.pending_releases.remove(&bucket).filter(|&(other, _)| other == kept);
        let Some(&(leased_height, _)) = self.object_leases.keys().next() else {
            return Some(height);
        };
        let first_height = pending.map_or(height, |(_, first_height)| first_height);
        if leased_height >= first_height {
            return Some(first_height);
        }
        self.pending_releases.insert(bucket, (kept, first_height));
        None
    }

    pub fn cancel_release(&mut self, bucket: BucketId) {
        self.pending_releases.remove(&bucket);
    }

    /// Keeps the versions of the checkpoint at `height` on disk, if they are still there.
    pub fn lease_objects(
        &mut self,
        height: Height,
        reader: ConnectionId,
        now: LocalTime,
    ) -> QueryResponse {
        let key = (height, Some(reader));
        let has_capacity = self.object_leases.len() < MAX_OBJECT_LEASE_COUNT
            || self.object_leases.contains_key(&key);
        let is_granted = has_capacity && height >= self.pruned.height;
        if is_granted || (has_capacity && self.may_have_earlier_versions) {
            self.object_leases.insert(key, now + IDLE_TIMEOUT);
        }
        match is_granted && self.count_superseded_after(height) > MAX_UNPRUNED_ENTRY_COUNT / 2 {
            true => QueryResponse::LeaseExpiring,
            false => QueryResponse::LeaseObjects { is_granted },
        }
    }

    pub fn release_objects(&mut self, height: Height, reader: ConnectionId) {
        self.object_leases.remove(&(height, Some(reader)));
    }

    fn count_superseded_after(&self, height: Height) -> usize {
        let later = self.unpruned.iter().filter(|(position, _)| position.height > height);
        later.map(|(_, entry_count)| entry_count).sum()
    }

    fn lease_snapshot(&mut self, lessee: Lessee, snapshot: Arc<Snapshot>, now: LocalTime) {
        let leases = &mut self.snapshot_leases;
        leases.retain(|lease| lease.lessee != lessee || !Arc::ptr_eq(&lease.snapshot, &snapshot));
        let limit =
            if matches!(lessee, Lessee::Peer(_)) { 1 } else { MAX_ADMINISTRATOR_LEASE_COUNT };
        if leases.iter().filter(|lease| lease.lessee == lessee).count() == limit
            && let Some(oldest) = leases.iter().position(|lease| lease.lessee == lessee)
        {
            leases.remove(oldest);
        }
        leases.push(SnapshotLease { lessee, snapshot, expires_at: now + STALL_TIMEOUT });
    }

    fn expire_leases(&mut self, now: LocalTime, space: DiskSpace) {
        self.snapshot_leases.retain(|lease| lease.expires_at > now);
        let entry_count = self.count_superseded_after(Height(0));
        let is_over_limit = entry_count >= MAX_UNPRUNED_ENTRY_COUNT || space >= DiskSpace::Critical;
        let last_change = self.unpruned.iter().rfind(|(_, count)| *count > 0);
        let min_height = last_change.map_or(self.pruned.height, |(position, _)| position.height);
        self.object_leases.retain(|_, expires_at| *expires_at > now);
        for ((height, _), _) in
            self.object_leases.extract_if(..(min_height, None), |_, _| is_over_limit)
        {
            tracing::warn!(%height, ?space, entry_count, "ending a lease to delete superseded versions; a running backup or export may fail");
        }
    }
}

impl Replicator {
    /// Answers a peer, or an administrator if `requester` is `None`.
    pub fn serve_sync(
        &mut self,
        context: &Context,
        stable: &StableCheckpoint,
        requester: Option<ReplicaId>,
        request: SyncRequest,
    ) -> SyncResponse {
        let SyncRequest::Chunk(id @ ChunkId { height, partition, offset }) = request else {
            self.retention.lease_snapshot(Lessee::Offer, stable.snapshot.clone(), context.now);
            let manifest = Box::new(stable.snapshot.manifest().clone());
            return SyncResponse::Checkpoint {
                certificate: (*stable.certificate).clone(),
                manifest,
            };
        };
        let leased = self.retention.snapshot_leases.iter().map(|lease| &lease.snapshot);
        let snapshot = [&stable.snapshot, &self.retention.previous]
            .into_iter()
            .chain(leased)
            .find(|snapshot| snapshot.position().height == height)
            .cloned();
        let bytes = snapshot.and_then(|snapshot| {
            let partition = snapshot.partitions().get(partition as usize)?;
            let rest = partition.get(usize::try_from(offset).ok()?..)?;
            let chunk = partition.slice_ref(&rest[..rest.len().min(SYNC_CHUNK_BYTES)]);
            self.retention.lease_snapshot(
                requester.map_or(Lessee::Administrator, Lessee::Peer),
                snapshot,
                context.now,
            );
            Some(chunk)
        });
        SyncResponse::Chunk { id, bytes }
    }

    /// Tells the workers and agreement about the present stable checkpoint, which is on disk.
    pub fn handle_new_stable_checkpoint(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        previous: StableCheckpoint,
        changes: Changes,
    ) {
        let position = context.state.base.position();
        self.inventory.set_stable_sequence(position.sequence);
        self.send_overdue_jobs(context, outbox);
        for (worker, versions) in self.list_superseding_versions(context, &changes) {
            // The command goes out even without changes, for its sequence.
            let mut chunks: Vec<_> =
                versions.chunks(MAX_VERSIONS_PER_COMMAND).map(<[_]>::to_vec).collect();
            chunks.resize(chunks.len().max(1), Vec::new());
            for changes in chunks {
                let command = WorkerCommand::Stabilize { sequence: position.sequence, changes };
                outbox.send_to_worker(worker, command);
            }
        }
        let retention = &mut self.retention;
        retention.previous = previous.snapshot;
        retention.unpruned.push_back((position, changes.count_entries()));
        retention.stable_positions.push_back(position);
        while let Some(oldest) = retention
            .stable_positions
            .pop_front_if(|oldest| oldest.time + BLOCK_RETENTION <= position.time)
        {
            outbox.send_to_agreement(AgreementCommand::Prune(oldest.height));
        }
        self.prune_versions(context, outbox);
    }

    /// Deletes the superseded versions that no lease keeps. It does not wait for a new checkpoint,
    /// which would need space first.
    pub(super) fn prune_versions(&mut self, context: &Context, outbox: &mut Outbox) {
        let space = self.outdated_copies.get_least_disk_space();
        self.retention.expire_leases(context.now, space);
        let Retention {
            previous,
            object_leases,
            unpruned,
            pruned,
            prune_times,
            may_have_earlier_versions,
            ..
        } = &mut self.retention;
        // Peers that lag still fetch the versions of the previous checkpoint.
        let kept = if space >= DiskSpace::Full { &context.state.base } else { &*previous };
        let last = object_leases.keys().map(|key| key.0).fold(kept.position().height, Height::min);
        let count = unpruned.partition_point(|(position, _)| position.height <= last);
        if let Some((position, _)) = unpruned.drain(..count).next_back() {
            *pruned = position;
            prune_times.clear();
        }
        if space >= DiskSpace::Critical {
            prune_times.retain(|_, time| context.now < *time + REFRESH_INTERVAL);
        } else if pruned.height == Height(0) {
            // The initial state supersedes nothing.
            return;
        }
        if last >= pruned.height && std::mem::take(may_have_earlier_versions) {
            prune_times.clear();
        }
        // Pruning nothing still makes a worker report a full disk before it writes.
        let sequence = if *may_have_earlier_versions { Sequence(0) } else { pruned.sequence };
        for worker in context.workers.iter_ids() {
            prune_times.entry(worker).or_insert_with(|| {
                outbox.send_to_worker(worker, WorkerCommand::Prune(sequence));
                context.now
            });
        }
    }

    /// Returns, for every worker, those of `changes` that may supersede entries of its open jobs.
    fn list_superseding_versions(
        &self,
        context: &Context,
        changes: &Changes,
    ) -> BTreeMap<WorkerId, Vec<ObjectVersion>> {
        let mut versions: BTreeMap<_, _> =
            context.workers.iter_ids().map(|worker| (worker, Vec::new())).collect();
        let stable = context.state.base.position().sequence;
        let earlier = self.sent_jobs.values().filter(|sent| sent.job.span.through < stable);
        for (worker, bucket) in
            BTreeSet::from_iter(earlier.map(|sent| (sent.owner, sent.job.bucket)))
        {
            versions.entry(worker).or_default().extend(changes.get_versions(bucket));
        }
        versions
    }
}

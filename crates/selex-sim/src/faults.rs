//! The faults that a test can inject. The test keeps the number of faulty replicas within f.

use std::time::Duration;

use rand::Rng;
use selex_protocol::coordinator::{Input, OrderingInput};
use selex_types::{
    DiskSpace, ObjectId, ObjectVersion, ReplicaId, ReplicaSet, Sequence, Timestamp, WorkerId,
};

use crate::byzantine::Behavior;
use crate::node::{Node, NodeEvent};
use crate::{Cluster, Conditions};

/// Covers the clock skew, and the time until a coordinator learns of a loss on a worker's disk.
pub(crate) const LOSS_DETECTION_TIME: Duration = Duration::from_millis(200);

/// What a crash destroys besides memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DataLoss {
    None,
    /// A power loss: most writes that were not synced.
    UnsyncedWrites,
    /// The saved checkpoint. The objects and the blocks remain.
    Checkpoint,
    /// Everything since the last [`Cluster::back_up`].
    Rollback,
    Wipe,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    Unreadable,
    /// A read succeeds and returns other bytes.
    WrongBytes,
    /// Every read fails with an I/O error, so the store keeps the version.
    BadSector,
}

/// What happens to an outdated copy. Its replica does not count as faulty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutdatedCopyFault {
    Damage(Damage),
    /// It becomes what it was at the last [`Cluster::back_up`].
    Rollback,
    Deletion,
}

impl OutdatedCopyFault {
    pub const ALL: [Self; 4] = [
        Self::Damage(Damage::Unreadable),
        Self::Damage(Damage::WrongBytes),
        Self::Rollback,
        Self::Deletion,
    ];
}

impl Node {
    /// A backup may have damaged versions, which only a scrub or a load detects.
    fn record_restored_damage(&mut self, now: Timestamp) {
        let mut versions = self.disks.stores.values().flat_map(|store| store.versions.values());
        if versions.any(|stored| stored.damage.is_some()) {
            self.lost_data_at = Some(now);
        }
    }

    /// Returns whether a fault may have destroyed `key` after the coordinator had claimed it for
    /// the checkpoint of the block from `block_time`.
    pub(crate) fn may_have_lost(&self, key: ObjectVersion, block_time: Timestamp) -> bool {
        let removed_at = self.destroyed_at.max(self.scrubbed_at.get(&key).copied());
        self.disks.iter_durable_copies(key).any(|copy| copy.is_held && copy.damage.is_some())
            || removed_at.is_some_and(|time| block_time <= time + LOSS_DETECTION_TIME)
    }
}

impl Cluster {
    pub fn set_conditions(&mut self, conditions: Conditions) {
        self.conditions = conditions;
    }

    /// Cuts all links between `side` and the other replicas.
    pub fn partition_network(&mut self, side: ReplicaSet) {
        let others = self.get_replicas().difference(side);
        self.cut_links(side, others);
        self.cut_links(others, side);
    }

    /// Drops what `senders` send to `recipients`.
    pub fn cut_links(&mut self, senders: ReplicaSet, recipients: ReplicaSet) {
        for sender in senders.iter() {
            let node = self.get_node_mut(sender);
            node.unreachable = node.unreachable.union(recipients);
        }
    }

    pub fn restore_links(&mut self) {
        for replica in self.get_replicas().iter() {
            self.get_node_mut(replica).unreachable = ReplicaSet::EMPTY;
        }
    }

    /// Steps the system clock of `replica`, so that it is `skew` ahead.
    pub fn set_clock_skew(&mut self, replica: ReplicaId, skew: Duration) {
        self.get_node_mut(replica).clock_skew = skew;
    }

    /// Tells the coordinator of `replica` that it votes, before it has applied its earlier blocks.
    pub fn report_voting(&mut self, replica: ReplicaId) {
        self.handle_ordering_input(self.members[replica.index()], OrderingInput::Voting(true));
    }

    /// Adds `delay` to each write of one replica's agreement log.
    pub fn set_log_write_delay(&mut self, replica: ReplicaId, delay: Duration) {
        self.get_node_mut(replica).log_write_delay = delay;
    }

    pub fn pause_replica(&mut self, replica: ReplicaId) {
        if let Some(process) = &mut self.get_node_mut(replica).process {
            process.paused_events.get_or_insert_default();
        }
    }

    /// Ends a pause, or starts a stopped replica. Also starts its stopped workers.
    pub fn resume_replica(&mut self, replica: ReplicaId) {
        let node = self.members[replica.index()];
        let Some(process) = &mut self.nodes[node].process else { return self.start_node(node) };
        let (id, events) = (process.id, process.paused_events.take().unwrap_or_default());
        events.into_iter().for_each(|event| self.dispatch_to_node(node, id, event));
        for worker in self.get_workers(replica) {
            let process = self.nodes[node].process.as_ref();
            if process.is_some_and(|process| !process.workers.contains_key(&worker)) {
                self.start_worker(node, worker);
            }
        }
    }

    /// Stops all of a replica's processes until [`Self::resume_replica`].
    pub fn crash_replica(&mut self, replica: ReplicaId, loss: DataLoss) {
        let now = self.now();
        let node = &mut self.nodes[self.members[replica.index()]];
        node.process = None;
        match loss {
            DataLoss::None => return,
            DataLoss::UnsyncedWrites => {
                for store in node.disks.stores.values_mut() {
                    store
                        .versions
                        .retain(|_, stored| stored.is_synced || self.random.random_bool(0.2));
                }
                return;
            }
            DataLoss::Rollback => {
                node.disks = node.backup.clone().expect("the replica has a backup");
                node.record_restored_damage(now);
            }
            DataLoss::Checkpoint => node.disks.checkpoint = None,
            DataLoss::Wipe => {
                node.disks.erase_all();
                node.disks.stores.keys().for_each(|&worker| node.attempts.erase_records(worker));
            }
        }
        node.has_lost_disk = true;
    }

    pub fn back_up(&mut self, replica: ReplicaId) {
        let node = self.get_node_mut(replica);
        node.backup = Some(node.disks.clone());
    }

    /// Damages every stored version of `object` on `replica`.
    pub fn damage_object(&mut self, replica: ReplicaId, object: ObjectId, damage: Damage) {
        let now = self.now();
        let node = self.get_node_mut(replica);
        node.lost_data_at = Some(now);
        let versions = node.disks.stores.values_mut().flat_map(|store| &mut store.versions);
        for (_, stored) in versions.filter(|(key, _)| key.object == object) {
            stored.apply_damage(damage);
        }
    }

    /// Applies `fault` to each store of `replica` that has only outdated copies of `object`.
    pub fn inject_outdated_copy_fault(
        &mut self,
        replica: ReplicaId,
        object: ObjectId,
        fault: OutdatedCopyFault,
    ) {
        let Node { disks, backup, .. } = self.get_node_mut(replica);
        let [oldest, newest] =
            [0, u64::MAX].map(|version| ObjectVersion { object, version: Sequence(version) });
        for (worker, store) in &mut disks.stores {
            if store.iter_versions(object).map(|stored| stored.is_held).max() != Some(false) {
                continue;
            }
            if let OutdatedCopyFault::Damage(damage) = fault {
                store
                    .versions
                    .range_mut(oldest..=newest)
                    .for_each(|(_, stored)| stored.apply_damage(damage));
                continue;
            }
            store.versions.retain(|key, _| key.object != object);
            if fault == OutdatedCopyFault::Rollback
                && let Some(earlier) = backup.as_ref().and_then(|backup| backup.stores.get(worker))
            {
                for (&key, stored) in earlier.versions.range(oldest..=newest) {
                    store.versions.entry(key).or_insert(stored.clone()).is_held = false;
                }
            }
        }
    }

    /// Sets what the store of `worker` reports. Its writes succeed regardless.
    pub fn set_disk_space(&mut self, replica: ReplicaId, worker: WorkerId, space: DiskSpace) {
        self.get_node_mut(replica).disks.get_store(worker).space = space;
    }

    /// Exceeds f: damages every copy of `object` on disk.
    pub fn lose_object(&mut self, object: ObjectId) {
        self.oracle.record_lost_object(object);
        for replica in self.get_replicas().iter() {
            self.damage_object(replica, object, Damage::Unreadable);
            self.get_node_mut(replica).lost_data_at = None;
        }
    }

    /// Puts the copies of `object` from the last [`Self::back_up`] on the disks of `replica`.
    pub fn restore_object(&mut self, replica: ReplicaId, object: ObjectId) {
        let Node { disks, backup, .. } = self.get_node_mut(replica);
        for (&worker, store) in &backup.as_ref().expect("the replica has a backup").stores {
            let copies = store.versions.iter().filter(|(key, _)| key.object == object);
            disks.get_store(worker).versions.extend(copies.map(|(&key, copy)| (key, copy.clone())));
        }
    }

    /// Returns a worker of `replica` that has a version of `object` on disk.
    pub fn find_storing_worker(&self, replica: ReplicaId, object: ObjectId) -> Option<WorkerId> {
        let mut stores = self.get_node(replica).disks.stores.iter();
        stores
            .find(|(_, store)| store.versions.keys().any(|key| key.object == object))
            .map(|(&worker, _)| worker)
    }

    pub fn get_workers(&self, replica: ReplicaId) -> Vec<WorkerId> {
        self.get_node(replica).disks.stores.keys().copied().collect()
    }

    /// Stops one worker until [`Self::resume_replica`]. Its unsynced writes are lost.
    pub fn crash_worker(&mut self, replica: ReplicaId, worker: WorkerId) {
        let node = self.members[replica.index()];
        if self.nodes[node].process.is_some() {
            self.stop_worker(node, worker);
        }
        self.nodes[node].disks.get_store(worker).versions.retain(|_, stored| stored.is_synced);
    }

    /// Stops one worker until [`Self::resume_replica`], and rolls back or wipes its disk. Returns once
    /// a running coordinator has noticed that the worker is gone.
    pub fn lose_worker_disk(&mut self, replica: ReplicaId, worker: WorkerId, loss: DataLoss) {
        self.crash_worker(replica, worker);
        let now = self.now();
        let node = self.get_node_mut(replica);
        let backup = match loss {
            DataLoss::Rollback => node.backup.as_ref().and_then(|disks| disks.stores.get(&worker)),
            DataLoss::Wipe => None,
            _ => panic!("loss is {loss:?}; expected Rollback or Wipe"),
        };
        match backup {
            Some(backup) => *node.disks.get_store(worker) = backup.clone(),
            None => {
                node.disks.get_store(worker).erase_all();
                node.attempts.erase_records(worker);
            }
        }
        node.record_restored_damage(now);
        (node.has_lost_disk, node.destroyed_at) = (true, Some(now));
        let noticed_at = node.process.as_ref().and_then(|process| process.link_times.get(&worker));
        let delay = noticed_at.map_or(Duration::ZERO, |time| time.duration_since(now));
        self.run_for(delay);
    }

    /// Removes a worker whose siblings have all that it stores.
    pub fn remove_worker(&mut self, replica: ReplicaId, worker: WorkerId) {
        self.crash_worker(replica, worker);
        self.get_node_mut(replica).attempts.end_executions(worker);
        self.get_node_mut(replica).disks.stores.remove(&worker);
        let input = Input::WorkersConfigured(self.get_workers(replica));
        let node = self.members[replica.index()];
        self.schedule_on_node(node, LOSS_DETECTION_TIME, NodeEvent::Input(input));
    }

    /// Removes one worker with its disk.
    pub fn destroy_worker(&mut self, replica: ReplicaId, worker: WorkerId) {
        self.remove_worker(replica, worker);
        let now = self.now();
        let node = self.get_node_mut(replica);
        (node.lost_data_at, node.destroyed_at) = (Some(now), Some(now));
    }

    pub fn add_worker(&mut self, replica: ReplicaId) {
        let node = self.members[replica.index()];
        let replica = self.nodes[node].replica;
        let worker = self.nodes[node].disks.add_store(replica, self.options.thread_count);
        if self.nodes[node].process.is_some() {
            self.start_worker(node, worker);
        }
    }

    pub fn add_behavior(&mut self, replica: ReplicaId, behavior: impl Behavior + 'static) {
        let node = self.get_node_mut(replica);
        node.behaviors.push(Box::new(behavior));
        node.is_byzantine = true;
    }

    /// Starts a second copy of `replica`, with its key and a copy of its disks. The copy sends
    /// only to `audience`.
    pub fn add_twin(&mut self, replica: ReplicaId, audience: ReplicaSet) {
        let original = self.members[replica.index()];
        let disks = self.nodes[original].disks.clone();
        let twin = self.add_node(replica, original, disks.membership.clone());
        self.nodes[twin].disks = disks;
        self.nodes[twin].unreachable = self.get_replicas().difference(audience);
        self.nodes[twin].is_byzantine = true;
        self.nodes[original].is_byzantine = true;
        self.start_node(twin);
    }

    /// Ends a replica's behaviors and stops its twins. It may have made false claims, so it counts
    /// as faulty until the cluster is repaired. A replica that is being replaced stays as it is.
    pub fn make_correct(&mut self, replica: ReplicaId) {
        if self.replacement.is_some_and(|node| self.nodes[node].replica == replica) {
            return;
        }
        let (now, member) = (self.now(), self.members[replica.index()]);
        for (id, node) in
            self.nodes.iter_mut().enumerate().filter(|(_, node)| node.replica == replica)
        {
            node.behaviors.clear();
            if id != member {
                node.process = None;
            } else if std::mem::take(&mut node.is_byzantine) {
                node.lost_data_at = Some(now);
            }
        }
    }
}

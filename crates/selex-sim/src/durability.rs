//! The safety checks on what is on disk.

use selex_types::{
    CheckpointVote, ObjectEntry, ObjectId, Position, ReplicaId, ReplicaSet, Sequence,
};

use crate::Cluster;
use crate::node::{Node, NodeId};

/// What the last durability check covered.
#[derive(Default)]
pub(crate) struct DurabilityCheck {
    stable_sequence: Sequence,
    faulty: ReplicaSet,
    members: Vec<NodeId>,
}

impl Node {
    fn holds_intact_copy(&self, entry: ObjectEntry) -> bool {
        let mut copies = self.disks.iter_durable_copies(entry.key());
        copies.any(|copy| {
            copy.is_held && copy.damage.is_none() && copy.object.digest() == entry.digest
        })
    }
}

impl Cluster {
    /// Returns the replicas that durably hold the version of `object` in the stable checkpoint. An
    /// outdated copy does not count, even if it has that version.
    pub fn get_holders(&self, object: ObjectId) -> ReplicaSet {
        let entry = self.get_stable_snapshot().find_object(object).expect("the object exists");
        let nodes = self.members.iter().map(|&node| &self.nodes[node]);
        nodes.filter(|node| node.holds_intact_copy(entry)).map(|node| node.replica).collect()
    }

    /// Lists the undamaged versions of `object` on the disks of `replica`, outdated copies included.
    pub fn list_stored_versions(&self, replica: ReplicaId, object: ObjectId) -> Vec<Sequence> {
        let versions =
            self.get_node(replica).disks.stores.values().flat_map(|store| &store.versions);
        let intact =
            versions.filter(|(key, stored)| key.object == object && stored.damage.is_none());
        intact.map(|(key, _)| key.version).collect()
    }

    pub fn count_stored_versions(&self, replica: ReplicaId) -> usize {
        self.get_node(replica).disks.stores.values().map(|store| store.versions.len()).sum()
    }

    /// Returns the replicas that count among the f: Byzantine ones, and those that lost data.
    pub fn get_faulty(&self) -> ReplicaSet {
        self.get_replicas().iter().filter(|&replica| self.get_node(replica).is_faulty()).collect()
    }

    /// Checks that each version of the stable checkpoint would still have a correct holder if
    /// further replicas, up to f in all, became faulty.
    pub(crate) fn check_durability(&mut self) {
        let (snapshot, faulty) = (self.oracle.get_stable_snapshot(), self.get_faulty());
        let Position { height: stable_height, sequence: stable_sequence, .. } = snapshot.position();
        let check = DurabilityCheck { stable_sequence, faulty, members: self.members.clone() };
        let previous = std::mem::replace(&mut self.last_durability_check, check);
        // Only faulty replicas lose held versions other than through their stores' operations. So
        // each entry that is not selected here has the holders that it had at the previous check.
        let stores = self.nodes.iter_mut().flat_map(|node| node.disks.stores.values_mut());
        let changed = stores.flat_map(|store| store.changed_objects.drain(..));
        let mut entries: Vec<_> =
            changed.filter_map(|object| snapshot.find_object(object)).collect();
        if previous.faulty != faulty || previous.members != self.members {
            entries = snapshot.iter_objects().collect();
        } else if previous.stable_sequence != stable_sequence {
            entries.extend(
                snapshot.iter_objects().filter(|entry| entry.version > previous.stable_sequence),
            );
        }
        for entry in entries.into_iter().filter(|entry| !self.oracle.is_lost(entry.object)) {
            let holders = self.get_holders(entry.object).difference(faulty);
            assert!(
                !holders.is_empty() && holders.len() + faulty.len() > self.options.max_faults,
                "{entry:?} of checkpoint {stable_height} is durable only on {holders:?}; {faulty:?} are faulty",
            );
        }
    }

    /// Checks that `vote` claims only versions that are durable on the voter's disks.
    pub(crate) fn check_claims(&mut self, node: NodeId, vote: &CheckpointVote) {
        let entries = self.oracle.get_entries(vote.height);
        let (stable, voter) = (self.get_stable_snapshot(), &self.nodes[node]);
        let block_time = self.agreement.chain[vote.height.0 as usize - 1].time;
        for entry in entries.into_iter().filter(|entry| !self.oracle.is_lost(entry.object)) {
            let bucket = self.placement.get_bucket(entry.object);
            let stable_version = stable.find_object(entry.object).map(|stable| stable.version);
            let is_claimed = match stable_version.cmp(&Some(entry.version)) {
                std::cmp::Ordering::Less => {
                    vote.holds_changes.contains(bucket) || vote.holds_all.contains(bucket)
                }
                std::cmp::Ordering::Equal => vote.holds_all.contains(bucket),
                std::cmp::Ordering::Greater => false,
            };
            assert!(
                !is_claimed
                    || voter.holds_intact_copy(entry)
                    || voter.may_have_lost(entry.key(), block_time),
                "node {node} claims {entry:?} in checkpoint {}, but it is not durable there",
                vote.height,
            );
        }
    }
}

//! The safety checks on what is on disk.

use selex_types::{CheckpointVote, Height, ObjectEntry, ObjectId, ReplicaId, ReplicaSet, Sequence};

use crate::Cluster;
use crate::node::{Node, NodeId};

/// The inputs of the durability check besides the disks.
#[derive(PartialEq)]
pub(crate) struct DurabilityInputs {
    stable_height: Height,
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
        let (stable_height, faulty) =
            (self.get_stable_snapshot().position().height, self.get_faulty());
        let inputs =
            Some(DurabilityInputs { stable_height, faulty, members: self.members.clone() });
        let stores = self.nodes.iter_mut().flat_map(|node| node.disks.stores.values_mut());
        let changed: Vec<_> = stores.flat_map(|store| store.changed_objects.drain(..)).collect();
        // Only faulty replicas lose held versions other than through their stores' operations. So
        // with equal inputs, every other object has the holders that it had at the last check.
        let snapshot = self.oracle.get_stable_snapshot();
        let entries: Vec<_> = if self.checked_durability_inputs == inputs {
            changed.into_iter().filter_map(|object| snapshot.find_object(object)).collect()
        } else {
            snapshot.iter_objects().collect()
        };
        self.checked_durability_inputs = inputs;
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

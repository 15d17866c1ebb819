//! An operator's procedure for giving a replica's slot to a new machine.

use selex_types::{AdminCommand, ReplicaId};

use crate::genesis::create_member;
use crate::liveness::LIVENESS_TIMEOUT;
use crate::node::NodeId;
use crate::{ADMINISTRATOR, Cluster};

impl Cluster {
    /// Submits the command that gives the slot `replica` to a new key. The slot counts as faulty
    /// from now until the new machine is repaired.
    pub fn replace_replica(&mut self, replica: ReplicaId) {
        let node: NodeId = self.nodes.len();
        self.add_node(replica, node, self.get_membership().clone());
        self.get_node_mut(replica).is_byzantine = true;
        self.replacement = Some(node);
        let member = create_member(node);
        // The simulation knows the real faults, and a correct replica may still be demoted.
        self.submit_admin(ADMINISTRATOR, AdminCommand::ForceReplaceReplica { replica, member });
    }

    /// Runs until any ordered replacement is in effect and the new machine has started.
    pub fn finish_replacement(&mut self) {
        self.run_until(LIVENESS_TIMEOUT, |cluster| {
            cluster.advance_replacement();
            cluster.replacement.map_or(Ok(()), |node| Err(format!("node {node} is no member")))
        });
    }

    /// Starts the new machine, with an empty disk, if it has become a member. The former member
    /// keeps running.
    pub(crate) fn advance_replacement(&mut self) {
        let membership = self.agreement.get_membership();
        let is_member = |node: &mut NodeId| self.nodes[*node].is_member_of(membership);
        let Some(node) = self.replacement.take_if(is_member) else { return };
        let state = &mut self.nodes[node];
        state.disks.membership = membership.clone();
        state.has_lost_disk = true;
        self.members[state.replica.index()] = node;
        self.start_node(node);
    }

    /// Returns whether a machine with another key has the node's slot.
    pub(crate) fn is_replaced(&self, node: NodeId) -> bool {
        !self.nodes[node].is_member_of(self.get_membership())
    }
}

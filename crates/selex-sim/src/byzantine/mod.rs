//! Byzantine behaviors. Each wraps the outputs of a replica that runs the unchanged protocol code.

mod always_busy;
mod empty_claims;
mod entry;
mod false_claims;
mod false_heights;
mod false_reports;
mod false_statements;
mod injected;
mod mutation;
mod private_certificates;
mod proposer;
mod split_claims;
mod withhold;

use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use selex_faults::Delivery;
use selex_protocol::coordinator::ConnectionId;
use selex_types::{
    Block, FetchMessage, ForwardedRequest, PeerMessage, Placement, Receipt, ReceiptContent,
    Refusal, ReplicaId, SecretKey, ServerMessage, Signable, Signed, Timestamp,
};

pub use self::always_busy::AlwaysBusy;
pub use self::empty_claims::EmptyClaims;
pub use self::entry::{FalseRefusals, FaultyEntry};
pub use self::false_claims::FalseClaims;
pub use self::false_heights::FalseHeights;
pub use self::false_reports::FalseReports;
pub use self::false_statements::{FalseAbortVotes, FalseMissing, FalseNoResult};
pub use self::mutation::Mutation;
pub use self::private_certificates::PrivateCertificates;
pub use self::proposer::{Censor, FixedProposal, ForcedProposal, HostileProposer};
pub use self::split_claims::SplitClaims;
pub use self::withhold::{Traffic, Withhold};
use crate::Cluster;
use crate::genesis::CLUSTER;
use crate::node::NodeId;
use crate::oracle::Oracle;

/// What a Byzantine replica knows and has.
pub struct Sender<'a> {
    pub replica: ReplicaId,
    pub key: &'a SecretKey,
    pub now: Timestamp,
    pub placement: &'a Placement,
    pub chain: &'a [Block],
    pub random: &'a mut SmallRng,
    /// It maps sequence numbers to requests, which needs a replay of `chain` otherwise.
    oracle: &'a Oracle,
}

impl Sender<'_> {
    pub fn sign<T: Signable>(&self, body: T) -> Signed<T> {
        self.key.sign(CLUSTER, body)
    }

    /// Returns the correct abbreviation of the receipt of an executed request.
    pub fn abbreviate_receipt(&self, receipt: Receipt) -> Receipt {
        let ReceiptContent::Full { outcome, .. } = &receipt.content else { return receipt };
        let digest = self.oracle.compute_outcome_digest(receipt.sequence, outcome);
        let content = ReceiptContent::Abbreviated(digest.expect("the request was executed"));
        Receipt { content, ..receipt }
    }
}

/// What is sent in place of a message. `None` is nothing.
pub type Rewritten<T> = Option<Delivery<T>>;

pub fn send_at_once<T>(message: T) -> Rewritten<T> {
    Some(Delivery { message, delay: Duration::ZERO })
}

/// Each method's default is the correct behavior.
pub trait Behavior: std::fmt::Debug {
    fn rewrite_peer_message(
        &self,
        _: &mut Sender,
        _: ReplicaId,
        message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        send_at_once(message)
    }

    fn rewrite_client_message(
        &self,
        _: &mut Sender,
        _: ConnectionId,
        message: ServerMessage,
    ) -> Rewritten<ServerMessage> {
        send_at_once(message)
    }

    fn rewrite_fetch_message(
        &self,
        _: &mut Sender,
        _: ReplicaId,
        message: FetchMessage,
    ) -> Rewritten<FetchMessage> {
        send_at_once(message)
    }

    fn rewrite_batch(
        &self,
        _: &mut Sender,
        _: ReplicaId,
        batch: Vec<ForwardedRequest>,
    ) -> Rewritten<Vec<ForwardedRequest>> {
        send_at_once(batch)
    }

    /// Returns the response to each submission, which the replica then ignores.
    fn get_refusal(&self) -> Option<Refusal> {
        None
    }

    fn rewrite_proposal(&self, _: &mut Sender, payload: Bytes) -> Bytes {
        payload
    }

    /// Called at each tick, for a message to send to all peers.
    fn create_message(&self, _: &mut Sender) -> Option<PeerMessage> {
        None
    }

    /// Returns the factor by which executions take longer.
    fn get_slowdown(&self) -> u32 {
        1
    }
}

impl Cluster {
    /// Passes `message` through each behavior of `node`.
    pub(crate) fn apply_behaviors<T>(
        &mut self,
        node: NodeId,
        message: T,
        rewrite: impl Fn(&dyn Behavior, &mut Sender, T) -> Rewritten<T>,
    ) -> Rewritten<T> {
        let (behaviors, mut sender) = self.get_behaviors(node);
        behaviors.iter().try_fold(send_at_once(message)?, |earlier, behavior| {
            let Delivery { message, delay } = rewrite(&**behavior, &mut sender, earlier.message)?;
            Some(Delivery { message, delay: earlier.delay + delay })
        })
    }

    pub(crate) fn rewrite_proposal(&mut self, node: NodeId, payload: Bytes) -> Bytes {
        let (behaviors, mut sender) = self.get_behaviors(node);
        behaviors
            .iter()
            .fold(payload, |payload, behavior| behavior.rewrite_proposal(&mut sender, payload))
    }

    pub(crate) fn send_unprompted_messages(&mut self, node: NodeId) {
        let (behaviors, mut sender) = self.get_behaviors(node);
        let messages: Vec<_> =
            behaviors.iter().filter_map(|behavior| behavior.create_message(&mut sender)).collect();
        for message in messages {
            for peer in self.get_replicas().without(self.nodes[node].replica).iter() {
                self.send_to_peer(node, peer, message.clone(), true);
            }
        }
    }

    fn get_behaviors(&mut self, node: NodeId) -> (&[Box<dyn Behavior>], Sender<'_>) {
        let now = self.get_clock(node);
        let node = &self.nodes[node];
        let sender = Sender {
            replica: node.replica,
            key: &node.key,
            now,
            placement: &self.placement,
            chain: &self.agreement.chain,
            random: &mut self.random,
            oracle: &self.oracle,
        };
        (&node.behaviors, sender)
    }
}

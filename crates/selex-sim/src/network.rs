//! Authenticated links that lose, delay, duplicate and reorder messages.

use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use selex_faults::Delivery;
use selex_protocol::coordinator::{ConnectionId, Input, TICK_INTERVAL};
use selex_protocol::worker::Peer;
use selex_types::{
    FetchMessage, PeerMessage, ReplicaId, ReplicaSet, ServerMessage, SyncResponse, WorkerAddress,
    WorkerId, get_encoded_length,
};

use crate::Cluster;
use crate::client::ClientEvent;
use crate::cluster::Event;
use crate::node::{NodeEvent, NodeId, WorkerStep};
use crate::resources::{compute_transfer_time, get_message_bytes};
use crate::simplex::SimplexEvent;

/// The quality of all links and disks.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    pub loss_probability: f64,
    pub duplication_probability: f64,
    /// That the model agreement abandons a block that its voters have checked.
    pub abandonment_probability: f64,
    pub max_message_delay: Duration,
    pub max_disk_delay: Duration,
    /// Added to each write of the production agreement's log.
    pub log_write_delay: Duration,
    /// The time that a chunk of checkpoint tables takes, as on a throttled link.
    pub chunk_delay: Duration,
    /// Added to each checkpoint vote, so that checkpoints become stable as late as in an overload.
    pub checkpoint_vote_delay: Duration,
    /// Checkpoint votes and certificates to these replicas are lost.
    pub misses_checkpoints: ReplicaSet,
    /// Fetch requests between these and other replicas lose their digests, as in wire version 6.
    pub omits_fetch_digests: ReplicaSet,
}

impl Default for Conditions {
    fn default() -> Self {
        Self {
            loss_probability: 0.0,
            duplication_probability: 0.0,
            abandonment_probability: 0.0,
            max_message_delay: Duration::from_millis(1),
            max_disk_delay: Duration::from_millis(4),
            log_write_delay: Duration::ZERO,
            chunk_delay: Duration::ZERO,
            checkpoint_vote_delay: Duration::ZERO,
            misses_checkpoints: ReplicaSet::EMPTY,
            omits_fetch_digests: ReplicaSet::EMPTY,
        }
    }
}

impl Cluster {
    /// Returns whether `sender` reaches `recipient`, and each accepts the other's key.
    pub(crate) fn is_linked(&self, sender: NodeId, recipient: NodeId) -> bool {
        let (sender, recipient) = (&self.nodes[sender], &self.nodes[recipient]);
        !sender.unreachable.contains(recipient.replica)
            && sender.accepts_key_of(recipient)
            && recipient.accepts_key_of(sender)
    }

    /// Returns the delay of each copy of a message that arrives.
    pub(crate) fn draw_arrivals(&mut self) -> impl Iterator<Item = Duration> + use<> {
        let Conditions { loss_probability, duplication_probability, max_message_delay, .. } =
            self.conditions;
        let probabilities = [1.0 - loss_probability, duplication_probability];
        let arrivals = probabilities.map(|probability| {
            self.random
                .random_bool(probability)
                .then(|| self.options.hardware.one_way_delay + self.draw_delay(max_message_delay))
        });
        arrivals.into_iter().flatten()
    }

    pub(crate) fn send_to_peer(
        &mut self,
        node: NodeId,
        recipient: ReplicaId,
        message: PeerMessage,
        is_urgent: bool,
    ) {
        self.usage.message_count += 1;
        let delivery = self.apply_behaviors(node, message, |behavior, sender, message| {
            behavior.rewrite_peer_message(sender, recipient, message)
        });
        let Some(Delivery { message, mut delay }) = delivery else { return };
        if self.conditions.misses_checkpoints.contains(recipient)
            && matches!(message, PeerMessage::CheckpointVote(_) | PeerMessage::SyncResponse(_))
        {
            return;
        }
        if !is_urgent {
            delay += self.draw_delay(TICK_INTERVAL);
        }
        if matches!(message, PeerMessage::SyncResponse(SyncResponse::Chunk { .. })) {
            delay += self.conditions.chunk_delay;
        } else if matches!(message, PeerMessage::CheckpointVote(_)) {
            delay += self.conditions.checkpoint_vote_delay;
        }
        let sender = self.nodes[node].replica;
        self.send_peer_event(node, recipient, get_encoded_length(&message), delay, || {
            NodeEvent::Input(Input::Peer { sender, message: message.clone() })
        });
    }

    /// Sends a frame of the production agreement.
    pub(crate) fn send_frame(&mut self, node: NodeId, recipient: ReplicaId, frame: &Bytes) {
        let sender = self.nodes[node].replica;
        self.send_peer_event(node, recipient, frame.len(), Duration::ZERO, || {
            NodeEvent::Simplex(SimplexEvent::Frame(sender, frame.clone()))
        });
    }

    /// Sends a message of `byte_count` bytes to another coordinator, after `delay`.
    pub(crate) fn send_peer_event(
        &mut self,
        node: NodeId,
        recipient: ReplicaId,
        byte_count: usize,
        delay: Duration,
        create_event: impl Fn() -> NodeEvent,
    ) {
        let delay = delay + self.get_site_delay(self.nodes[node].replica, Some(recipient));
        for target in self.find_linked_nodes(node, recipient) {
            let delay = delay + self.transmit_peer_bytes(node, target, byte_count);
            for arrival in self.draw_arrivals() {
                self.schedule_on_node(target, delay + arrival, create_event());
            }
        }
    }

    pub(crate) fn send_to_client(
        &mut self,
        node: NodeId,
        connection: ConnectionId,
        message: ServerMessage,
    ) {
        let delivery = self.apply_behaviors(node, message, |behavior, sender, message| {
            behavior.rewrite_client_message(sender, connection, message)
        });
        let Some(Delivery { message, delay }) = delivery else { return };
        let sender = self.nodes[node].replica;
        let delay = delay + self.queue_server_message(node, &message);
        let delay = delay + self.get_site_delay(sender, None) + self.pass_client_downlink(&message);
        for arrival in self.draw_arrivals() {
            let event = ClientEvent::Message { sender, message: message.clone() };
            self.schedule_event(delay + arrival, Event::Client(event));
        }
    }

    pub(crate) fn send_to_worker(
        &mut self,
        node: NodeId,
        worker: WorkerId,
        recipient: WorkerAddress,
        message: FetchMessage,
    ) {
        self.usage.message_count += 1;
        let sender = WorkerAddress { replica: self.nodes[node].replica, worker };
        let (delivery, targets) = if recipient.replica == sender.replica {
            (Some(Delivery { message, delay: Duration::ZERO }), vec![node])
        } else {
            let omitting = self.conditions.omits_fetch_digests;
            let message = match message {
                FetchMessage::RequestWithDigest { fetch_id, key, base, .. }
                    if omitting.contains(sender.replica)
                        || omitting.contains(recipient.replica) =>
                {
                    FetchMessage::Request { fetch_id, key, base }
                }
                message => message,
            };
            let delivery = self.apply_behaviors(node, message, |behavior, sender, message| {
                behavior.rewrite_fetch_message(sender, recipient.replica, message)
            });
            (delivery, self.find_linked_nodes(node, recipient.replica))
        };
        let Some(Delivery { message, delay }) = delivery else { return };
        let delay = delay + self.transmit_bytes(node, worker, get_message_bytes(&message));
        let delay = delay + self.get_site_delay(sender.replica, Some(recipient.replica));
        for target in targets {
            for arrival in self.draw_arrivals() {
                let (sender, message) = (Peer::Worker(sender), message.clone());
                let step = WorkerStep::Arrival(sender, message);
                self.schedule_on_worker(target, recipient.worker, delay + arrival, step);
            }
        }
    }

    /// `recipient` is `None` for a client. Its replies get the whole round trip, as in `selex bench`.
    fn get_site_delay(&self, sender: ReplicaId, recipient: Option<ReplicaId>) -> Duration {
        let find_site = |replica| self.options.sites.iter().find(|site| site.0.contains(replica));
        match (find_site(sender), recipient.map(find_site)) {
            (Some(own), None) => own.1,
            (Some(own), Some(Some(other))) if own != other => own.1.max(other.1) / 2,
            _ => Duration::ZERO,
        }
    }

    /// Returns the time that a message waits for the slower of the two coordinators' interfaces.
    fn transmit_peer_bytes(
        &mut self,
        sender: NodeId,
        recipient: NodeId,
        byte_count: usize,
    ) -> Duration {
        let (now, speeds) = (self.now(), [sender, recipient].map(|node| self.get_link_speed(node)));
        let (queue, speed) = if speeds[0] <= speeds[1] {
            (&mut self.nodes[sender].outbound, speeds[0])
        } else {
            (&mut self.nodes[recipient].inbound, speeds[1])
        };
        let duration = compute_transfer_time(byte_count as u64, speed);
        queue.enqueue_work(now, duration).duration_since(now)
    }

    fn find_linked_nodes(&self, sender: NodeId, replica: ReplicaId) -> Vec<NodeId> {
        let nodes = (0..self.nodes.len()).filter(|&node| self.nodes[node].replica == replica);
        nodes.filter(|&node| self.is_linked(sender, node)).collect()
    }
}

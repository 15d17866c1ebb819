//! Counts the messages between the clients and the coordinators, and limits their rate.
//!
//! A firm has its own connections, so each of its messages takes a packet, and mostly a TCP
//! acknowledgement too. A coordinator's network interface carries only so many of them.

use std::collections::BTreeMap;
use std::time::Duration;

use selex_types::{ClientMessage, ServerMessage};

use crate::Cluster;
use crate::node::NodeId;
use crate::resources::WorkQueue;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Direction {
    ToReplica,
    ToClient,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MessageKind {
    Submit,
    Poll,
    Reply,
    /// A refusal, or an entry replica's notice that it has not forwarded a request.
    Refusal,
    Time,
    Subscription,
    Query,
}

/// Numbers of messages. One that is sent to several replicas counts once for each.
#[derive(Clone, Debug, Default)]
pub struct MessageCounts(BTreeMap<(Direction, MessageKind), usize>);

impl MessageCounts {
    pub fn get_count(&self, direction: Direction, kind: MessageKind) -> usize {
        self.0.get(&(direction, kind)).copied().unwrap_or(0)
    }

    pub fn get_total(&self, direction: Direction) -> usize {
        self.0.iter().filter(|(key, _)| key.0 == direction).map(|(_, count)| count).sum()
    }
}

#[derive(Default)]
pub(super) struct Traffic {
    counts: MessageCounts,
    /// The time for which a message occupies its queue.
    message_duration: Duration,
    queues: BTreeMap<(NodeId, Direction), WorkQueue>,
}

impl Cluster {
    /// Returns the messages that clients and coordinators have sent each other since the last call.
    pub fn take_message_counts(&mut self) -> MessageCounts {
        std::mem::take(&mut self.clients.traffic.counts)
    }

    /// Lets each coordinator receive `messages_per_second` from the clients, and send them as many.
    /// The others wait in a queue without a limit.
    pub fn limit_client_messages(&mut self, messages_per_second: u32) {
        self.clients.traffic.message_duration = Duration::from_secs(1) / messages_per_second;
    }

    /// Counts a message to `node` that reaches its queue after `delay`. Returns the delay until it has left the queue.
    pub(super) fn queue_client_message(
        &mut self,
        node: NodeId,
        message: &ClientMessage,
        delay: Duration,
    ) -> Duration {
        let kind = match message {
            ClientMessage::Submit(..) => MessageKind::Submit,
            ClientMessage::Poll { .. } => MessageKind::Poll,
            ClientMessage::Query { .. } => MessageKind::Query,
            ClientMessage::GetTime { .. } => MessageKind::Time,
            ClientMessage::Subscribe(_) => MessageKind::Subscription,
        };
        self.queue_message(node, Direction::ToReplica, kind, delay)
    }

    /// Counts a message from `node`. Returns the delay until it has left the node's queue.
    pub(crate) fn queue_server_message(
        &mut self,
        node: NodeId,
        message: &ServerMessage,
    ) -> Duration {
        let kind = match message {
            ServerMessage::Reply { .. } | ServerMessage::RelayedReply(_) => MessageKind::Reply,
            ServerMessage::Refusal { .. } | ServerMessage::NotForwarded { .. } => {
                MessageKind::Refusal
            }
            ServerMessage::QueryResponse { .. } => MessageKind::Query,
            ServerMessage::Time { .. } => MessageKind::Time,
            ServerMessage::Subscribed { .. } => MessageKind::Subscription,
        };
        self.queue_message(node, Direction::ToClient, kind, Duration::ZERO)
    }

    fn queue_message(
        &mut self,
        node: NodeId,
        direction: Direction,
        kind: MessageKind,
        delay: Duration,
    ) -> Duration {
        let (now, traffic) = (self.now(), &mut self.clients.traffic);
        // A twin shares its member's connection.
        let is_member = self.members.contains(&node);
        *traffic.counts.0.entry((direction, kind)).or_default() += usize::from(is_member);
        let queue = traffic.queues.entry((node, direction)).or_default();
        queue.enqueue_work(now + delay, traffic.message_duration).duration_since(now)
    }
}

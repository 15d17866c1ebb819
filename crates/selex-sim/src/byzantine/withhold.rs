use std::time::Duration;

use selex_faults::Delivery;
use selex_protocol::coordinator::ConnectionId;
use selex_types::{FetchMessage, PeerMessage, ReplicaId, ReplicaSet, ServerMessage};

use super::{Behavior, Rewritten, Sender, send_at_once};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    Receipts,
    CheckpointVotes,
    SyncResponses,
    Objects,
    Replies,
}

impl Traffic {
    pub const ALL: [Self; 5] =
        [Self::Receipts, Self::CheckpointVotes, Self::SyncResponses, Self::Objects, Self::Replies];
}

/// Delays one kind of traffic to `recipients`, or drops it if `delay` is `None`. Replies are
/// withheld from all clients.
#[derive(Debug)]
pub struct Withhold {
    pub traffic: Traffic,
    pub recipients: ReplicaSet,
    pub delay: Option<Duration>,
}

impl Withhold {
    /// Drops `traffic` to everyone.
    pub fn drop_all(traffic: Traffic) -> Self {
        Self { traffic, recipients: ReplicaSet::all(usize::MAX), delay: None }
    }

    fn filter_message<T>(
        &self,
        traffic: Traffic,
        recipient: Option<ReplicaId>,
        message: T,
    ) -> Rewritten<T> {
        if traffic == self.traffic && recipient.is_none_or(|peer| self.recipients.contains(peer)) {
            return Some(Delivery { message, delay: self.delay? });
        }
        send_at_once(message)
    }
}

impl Behavior for Withhold {
    fn rewrite_peer_message(
        &self,
        _: &mut Sender,
        recipient: ReplicaId,
        message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        let traffic = match message {
            PeerMessage::Receipts(_) => Traffic::Receipts,
            PeerMessage::CheckpointVote(_) => Traffic::CheckpointVotes,
            PeerMessage::SyncResponse(_) => Traffic::SyncResponses,
            _ => return send_at_once(message),
        };
        self.filter_message(traffic, Some(recipient), message)
    }

    fn rewrite_client_message(
        &self,
        _: &mut Sender,
        _: ConnectionId,
        message: ServerMessage,
    ) -> Rewritten<ServerMessage> {
        self.filter_message(Traffic::Replies, None, message)
    }

    fn rewrite_fetch_message(
        &self,
        _: &mut Sender,
        recipient: ReplicaId,
        message: FetchMessage,
    ) -> Rewritten<FetchMessage> {
        match message {
            FetchMessage::Request { .. } | FetchMessage::RequestWithDigest { .. } => {
                send_at_once(message)
            }
            FetchMessage::Response { .. } | FetchMessage::Busy { .. } => {
                self.filter_message(Traffic::Objects, Some(recipient), message)
            }
        }
    }
}

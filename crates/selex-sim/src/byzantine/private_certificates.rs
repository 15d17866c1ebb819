use selex_types::{PeerMessage, ReplicaId, ReplicaSet, SyncResponse};

use super::{Behavior, EmptyClaims, Rewritten, Sender, send_at_once};

/// Keeps its claims to itself, so that it has stable certificates before its peers do. It offers
/// them only to the given replicas, and serves no table.
#[derive(Debug)]
pub struct PrivateCertificates(pub ReplicaSet);

impl Behavior for PrivateCertificates {
    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        recipient: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        match &mut message {
            PeerMessage::CheckpointVote(_) => {
                return EmptyClaims.rewrite_peer_message(sender, recipient, message);
            }
            PeerMessage::SyncResponse(SyncResponse::Chunk { bytes, .. }) => *bytes = None,
            PeerMessage::SyncResponse(_) if !self.0.contains(recipient) => return None,
            _ => {}
        }
        send_at_once(message)
    }
}

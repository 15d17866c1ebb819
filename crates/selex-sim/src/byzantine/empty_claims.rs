use selex_types::{BucketSet, CheckpointVote, PeerMessage, ReplicaId, SyncResponse};

use super::{Behavior, Rewritten, Sender, send_at_once};

/// Votes for the correct root of each checkpoint, and claims no bucket.
#[derive(Debug)]
pub struct EmptyClaims;

impl Behavior for EmptyClaims {
    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        _: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        match &mut message {
            PeerMessage::CheckpointVote(vote) => {
                let (holds_changes, holds_all) = (BucketSet::default(), BucketSet::default());
                *vote =
                    sender.sign(CheckpointVote { holds_changes, holds_all, ..vote.body.clone() });
            }
            // Its own certificates have its unmodified votes.
            PeerMessage::SyncResponse(SyncResponse::Checkpoint { .. }) => return None,
            _ => {}
        }
        send_at_once(message)
    }
}

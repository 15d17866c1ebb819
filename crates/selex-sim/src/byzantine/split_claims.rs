use selex_types::{Height, PeerMessage, ReplicaId, ReplicaSet, SyncResponse};

use super::{Behavior, Rewritten, Sender, send_at_once};

/// Claims every bucket except those that the recipient maintains. So each peer lacks holders only
/// where it cannot substitute.
#[derive(Debug)]
pub struct SplitClaims;

impl Behavior for SplitClaims {
    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        recipient: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        match &mut message {
            PeerMessage::CheckpointVote(vote) => {
                for bucket in sender.placement.iter_buckets() {
                    let maintainers = sender.placement.get_maintainers(bucket, ReplicaSet::EMPTY);
                    for claims in [&mut vote.body.holds_changes, &mut vote.body.holds_all] {
                        match maintainers.contains(recipient) {
                            true => claims.remove(bucket),
                            false => claims.insert(bucket),
                        };
                    }
                }
                *vote = sender.sign(vote.body.clone());
            }
            PeerMessage::Heartbeat(heartbeat) => heartbeat.stable_height = Height(0),
            // Its own certificates have its unmodified votes.
            PeerMessage::SyncResponse(SyncResponse::Checkpoint { .. }) => return None,
            _ => {}
        }
        send_at_once(message)
    }
}

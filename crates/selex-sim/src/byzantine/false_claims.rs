use selex_types::{FetchMessage, PeerMessage, ReplicaId};

use super::{Behavior, Rewritten, Sender, send_at_once};

/// Claims every bucket in each checkpoint vote, and delivers no object.
#[derive(Debug)]
pub struct FalseClaims;

impl Behavior for FalseClaims {
    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        _: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        if let PeerMessage::CheckpointVote(vote) = &mut message {
            for bucket in sender.placement.iter_buckets() {
                vote.body.holds_changes.insert(bucket);
                vote.body.holds_all.insert(bucket);
            }
            *vote = sender.sign(vote.body.clone());
        }
        send_at_once(message)
    }

    fn rewrite_fetch_message(
        &self,
        _: &mut Sender,
        _: ReplicaId,
        mut message: FetchMessage,
    ) -> Rewritten<FetchMessage> {
        if let FetchMessage::Response { delta, .. } = &mut message {
            *delta = None;
        }
        send_at_once(message)
    }
}

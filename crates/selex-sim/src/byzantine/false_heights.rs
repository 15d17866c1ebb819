use selex_types::{Height, PeerMessage, ReplicaId, SyncResponse};

use super::{Behavior, Rewritten, Sender, send_at_once};

const HEIGHT_EXCESS: u64 = 1_000_000;

/// Advertises progress that it cannot serve, with forged certificates.
#[derive(Debug)]
pub struct FalseHeights;

impl Behavior for FalseHeights {
    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        _: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        let raise_height = |height: &mut Height| height.0 = height.0.saturating_add(HEIGHT_EXCESS);
        match &mut message {
            PeerMessage::Heartbeat(heartbeat) => {
                raise_height(&mut heartbeat.applied_height);
                raise_height(&mut heartbeat.stable_height);
            }
            PeerMessage::CheckpointVote(vote) => {
                raise_height(&mut vote.body.height);
                *vote = sender.sign(vote.body.clone());
            }
            PeerMessage::SyncResponse(SyncResponse::Checkpoint { certificate, manifest }) => {
                raise_height(&mut manifest.position.height);
                (certificate.height, certificate.root) =
                    (manifest.position.height, manifest.compute_root());
                for vote in &mut certificate.votes {
                    (vote.body.height, vote.body.root) = (certificate.height, certificate.root);
                }
            }
            PeerMessage::SyncResponse(SyncResponse::Chunk { .. }) => return None,
            _ => {}
        }
        send_at_once(message)
    }
}

//! Fault injection: a wrapper on a replica's frames that tells half of the peers something else.
//!
//! Those peers get a different valid block for each proposal, and correctly signed votes for a
//! different digest in place of each notarize and finalize vote.

use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::simplex::types::{Finalize, Notarize, Proposal};
use selex_types::{Digest, ReplicaSet, Timestamp};

use crate::block::BlockBody;
use crate::engine::{LibraryDigest, Scheme, Vote};
use crate::wire::{Channel, Message};

#[derive(Default)]
pub struct Equivocator {
    /// The digests of the latest proposal and of its conflicting version.
    proposal: Option<(Digest, Digest)>,
}

impl Equivocator {
    /// Splits one frame into the original and a conflicting one, for disjoint recipients.
    pub fn split_frame(
        &mut self,
        scheme: &Scheme,
        recipients: ReplicaSet,
        messages: Vec<Message>,
    ) -> [(ReplicaSet, Vec<Message>); 2] {
        let targets: ReplicaSet = recipients.iter().filter(|peer| peer.0 % 2 == 1).collect();
        let alter =
            |message: &Message| self.alter_message(scheme, message).unwrap_or(message.clone());
        let conflicting = messages.iter().map(alter).collect();
        [(recipients.difference(targets), messages), (targets, conflicting)]
    }

    fn alter_message(&mut self, scheme: &Scheme, message: &Message) -> Option<Message> {
        match message {
            Message::Proposal(block) => {
                let conflicting = BlockBody { time: Timestamp(block.time.0 + 1), ..block.clone() };
                self.proposal = Some((block.compute_digest(), conflicting.compute_digest()));
                Some(Message::Proposal(conflicting))
            }
            Message::Engine { epoch, channel: Channel::Vote, bytes } => {
                let vote = match Vote::decode(bytes.clone()).ok()? {
                    Vote::Notarize(vote) => {
                        Vote::Notarize(Notarize::sign(scheme, self.alter_proposal(vote.proposal))?)
                    }
                    Vote::Finalize(vote) => {
                        Vote::Finalize(Finalize::sign(scheme, self.alter_proposal(vote.proposal))?)
                    }
                    Vote::Nullify(_) => return None,
                };
                Some(Message::Engine {
                    epoch: *epoch,
                    channel: Channel::Vote,
                    bytes: vote.encode(),
                })
            }
            _ => None,
        }
    }

    fn alter_proposal(&self, proposal: Proposal<LibraryDigest>) -> Proposal<LibraryDigest> {
        let digest = match self.proposal {
            Some((original, conflicting)) if original.0 == proposal.payload.0 => conflicting,
            _ => Digest::of_bytes(&proposal.payload.0),
        };
        Proposal { payload: digest.0.into(), ..proposal }
    }
}

use rand::Rng;
use selex_types::{AddressProof, Digest, ForwardedRequest, Refusal, ReplicaId, ReplicaSet};

use super::{Behavior, Rewritten, Sender, send_at_once};

/// What an entry replica does to the batches that it forwards.
#[derive(Clone, Copy, Debug)]
pub enum FaultyEntry {
    /// It sends these replicas nothing. With all of them, that is censorship.
    Withhold(ReplicaSet),
    /// Each replica gets its own subset of the requests, in its own order.
    Equivocate,
    /// It alters the deadlines and acknowledgements, which leaves the requests' digests unchanged.
    Forge,
    /// It replaces the reply addresses.
    Divert,
}

impl Behavior for FaultyEntry {
    fn rewrite_batch(
        &self,
        sender: &mut Sender,
        recipient: ReplicaId,
        mut batch: Vec<ForwardedRequest>,
    ) -> Rewritten<Vec<ForwardedRequest>> {
        match self {
            Self::Withhold(recipients) if recipients.contains(recipient) => return None,
            Self::Withhold(_) => {}
            Self::Equivocate => {
                let shift = recipient.index() % batch.len().max(1);
                batch.rotate_left(shift);
                batch.retain(|_| sender.random.random_bool(0.7));
            }
            Self::Forge => {
                for body in batch.iter_mut().map(|forwarded| &mut forwarded.request.body) {
                    body.acknowledged = body.id.number;
                    let lifetime =
                        std::time::Duration::from_millis(sender.random.random_range(0..20));
                    body.terms.iter_mut().for_each(|terms| terms.deadline = sender.now + lifetime);
                }
            }
            Self::Divert => {
                let quorums = sender.placement.quorums();
                let proof = AddressProof::new(Digest::ZERO, quorums, recipient);
                let address = proof.verify_address(quorums, recipient).expect("the proof is valid");
                batch.iter_mut().for_each(|forwarded| forwarded.reply_address = address);
            }
        }
        send_at_once(batch)
    }
}

/// Refuses every submission with this reason.
#[derive(Clone, Copy, Debug)]
pub struct FalseRefusals(pub Refusal);

impl Behavior for FalseRefusals {
    fn get_refusal(&self) -> Option<Refusal> {
        Some(self.0)
    }
}

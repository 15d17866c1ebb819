//! A reply that the entry replica sends for all executors (journal/relayed-replies.md).
//!
//! Each executor adds an [`Authenticator`] to its receipt for the entry replica. Only that executor and
//! the client have its key, so the entry replica can drop or delay an executor's answer, but not forge it.

use borsh::{BorshDeserialize, BorshSerialize};
use subtle::ConstantTimeEq;

use crate::limits::MAX_REPLICA_COUNT;
use crate::{Answer, Digest, ReplicaId, ReplicaSet, RequestResult, Sequence, deserialize_list};

/// The secret that one client shares with one replica. See [`crate::AddressProof::derive_reply_key`].
#[derive(Clone, Copy)]
pub struct ReplyKey(pub(crate) Digest);

impl ReplyKey {
    /// `answer_digest` is [`Answer::compute_digest`].
    pub fn compute_authenticator(
        &self,
        request_digest: Digest,
        answer_digest: Digest,
    ) -> Authenticator {
        let hash =
            blake3::keyed_hash(&self.0.0, [request_digest.0, answer_digest.0].as_flattened());
        Authenticator(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// A message authentication code for one replica's [`Answer::Ordered`]. That answer is final, so a
/// replay of it is harmless.
#[derive(Clone, Copy, Debug, Eq, BorshSerialize, BorshDeserialize)]
pub struct Authenticator(pub [u8; 16]);

impl PartialEq for Authenticator {
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

/// The sender's own [`Answer::Ordered`], with other replicas' authenticators of the same answer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayedReply {
    pub request_digest: Digest,
    pub sequence: Sequence,
    pub result: RequestResult,
    /// The replicas whose receipts have certified the result, with or without an authenticator.
    pub certifiers: ReplicaSet,
    /// The sender cannot verify them.
    #[borsh(deserialize_with = "deserialize_list::<{ MAX_REPLICA_COUNT }, _>")]
    pub authenticators: Vec<(ReplicaId, Authenticator)>,
}

impl RelayedReply {
    pub fn get_answer(&self) -> Answer {
        Answer::Ordered { sequence: self.sequence, result: self.result.clone() }
    }
}

/// How a client wants the replies to its forwarded requests. The default is that of wire version 6.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplyOptions {
    /// Executors may reply through the entry replica.
    pub is_relayed: bool,
    /// Replicas whose answers have been wrong or unverifiable. For each that executes a request, another
    /// replica replies directly.
    pub distrusted: ReplicaSet,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AddressProof, Quorums};

    fn derive_key(secret: u8, replica: u8) -> ReplyKey {
        let quorums = Quorums { replica_count: 4 };
        AddressProof::new(Digest([secret; 32]), quorums, ReplicaId(replica)).derive_reply_key()
    }

    #[test]
    fn authenticator_depends_on_the_client_the_replica_the_request_and_the_answer() {
        let compute = |secret, replica, request: u8, answer: u8| {
            derive_key(secret, replica)
                .compute_authenticator(Digest([request; 32]), Digest([answer; 32]))
        };
        let others =
            [compute(1, 0, 0, 1), compute(0, 1, 0, 1), compute(0, 0, 1, 0), compute(0, 0, 0, 0)];
        assert_eq!(compute(0, 0, 0, 1), compute(0, 0, 0, 1));
        assert!(!others.contains(&compute(0, 0, 0, 1)));
    }

    #[test]
    fn proof_for_another_replica_does_not_contain_the_key() {
        let proof = AddressProof::new(Digest([0; 32]), Quorums { replica_count: 4 }, ReplicaId(1));
        let key = derive_key(0, 0).0.0;
        assert!(!crate::encode(&proof).windows(key.len()).any(|bytes| bytes == key));
    }
}

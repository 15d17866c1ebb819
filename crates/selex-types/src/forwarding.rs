//! How a request travels from its entry replica to the others, and how their replies find the client.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    CallProgress, Digest, PublicKey, Quorums, ReplicaId, ReplyKey, ReplyOptions, Request,
    since_wire_7,
};

/// The name of one client's connections, which is the same at all replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ReplyAddress([u8; 16]);

/// Proves to one replica that a connection owns a [`ReplyAddress`].
///
/// The address is the hash of one commitment per replica, and each replica learns only the preimage of
/// its own. So no replica can claim the address at another, and the proof needs no signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AddressProof {
    preimage: Digest,
    commitments: Vec<Digest>,
}

impl AddressProof {
    /// Returns the proof for `replica` of the address that `secret` determines.
    pub fn new(secret: Digest, quorums: Quorums, replica: ReplicaId) -> Self {
        let derive_preimage =
            |replica| Digest::of_value("selex reply preimage", &(secret, replica));
        let commit = |replica| Digest::of_bytes(&derive_preimage(replica).0);
        let commitments = quorums.all().iter().map(commit).collect();
        Self { preimage: derive_preimage(replica), commitments }
    }

    /// The key has its own domain, since every replica gets the plain hash of the preimage.
    pub fn derive_reply_key(&self) -> ReplyKey {
        ReplyKey(Digest::of_value("selex reply key", &self.preimage))
    }

    /// Returns the address, if the proof is for `replica`.
    pub fn verify_address(&self, quorums: Quorums, replica: ReplicaId) -> Option<ReplyAddress> {
        let is_valid = self.commitments.len() == quorums.replica_count
            && self.commitments.get(replica.index()) == Some(&Digest::of_bytes(&self.preimage.0));
        let digest =
            is_valid.then(|| Digest::of_value("selex reply address", &self.commitments))?;
        digest.0.first_chunk().copied().map(ReplyAddress)
    }
}

/// Asks a replica for the replies to forwarded requests that have an address and one of the signing keys.
///
/// An entry replica chooses a request's address freely, but cannot change its key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplySubscription {
    /// `None` keeps the connection's address. A new address starts without keys.
    pub proof: Option<AddressProof>,
    /// The keys to add.
    pub keys: Vec<PublicKey>,
    /// They replace the earlier ones.
    #[borsh(
        serialize_with = "since_wire_7::serialize",
        deserialize_with = "since_wire_7::deserialize"
    )]
    pub options: ReplyOptions,
}

impl ReplySubscription {
    /// A replica ignores a connection's further keys, so their requests must be sent to all replicas.
    pub const MAX_KEY_COUNT: usize = 1024;
}

/// One request of a batch, which is an encoded vector of these. An entry replica encodes a reference as `R`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ForwardedRequest<R = Request> {
    pub reply_address: ReplyAddress,
    pub call_progress: CallProgress,
    pub request: R,
}

/// Names a batch. Its entry replica can forge a collision, which a block's digest then reveals.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BatchId {
    pub entry: ReplicaId,
    checksum: [u8; 8],
}

/// The encoded requests that an entry replica forwards together.
#[derive(Clone, Debug)]
pub struct RequestBatch {
    id: BatchId,
    bytes: Bytes,
}

impl RequestBatch {
    /// An entry replica ends a batch at this size.
    pub const TARGET_BYTES: usize = 64 << 10;
    pub const MAX_BYTES: usize = Self::TARGET_BYTES + 2 * crate::limits::MAX_CLIENT_MESSAGE_BYTES;

    pub fn new(entry: ReplicaId, bytes: Bytes) -> Self {
        let checksum = *Digest::of_bytes(&bytes).0.first_chunk().expect("a digest has 32 bytes");
        Self { id: BatchId { entry, checksum }, bytes }
    }

    pub fn get_id(&self) -> BatchId {
        self.id
    }

    /// Returns the count of requests that the batch states. It is right if the batch can be decoded.
    pub fn get_request_count(&self) -> usize {
        self.bytes.first_chunk().map_or(0, |&count| u32::from_le_bytes(count) as usize)
    }

    pub fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }
}

/// Where a request's encoding starts in a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct BatchOffset {
    pub batch: BatchId,
    pub offset: u32,
}

/// A proposer's payload, with the ranges of it that are copies from batches, in ascending order.
#[derive(Clone, Debug, Default)]
pub struct ProposedPayload {
    pub bytes: Bytes,
    pub copies: Vec<(std::ops::Range<usize>, BatchOffset)>,
}

impl From<Bytes> for ProposedPayload {
    fn from(bytes: Bytes) -> Self {
        Self { bytes, copies: Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replica_cannot_claim_an_address_at_another() {
        let quorums = Quorums { replica_count: 4 };
        let create_proof =
            |secret, replica| AddressProof::new(Digest([secret; 32]), quorums, replica);
        let [first, second] = [0, 1].map(ReplicaId);
        let address = create_proof(1, first).verify_address(quorums, first).unwrap();
        assert_eq!(create_proof(1, second).verify_address(quorums, second), Some(address));
        assert_ne!(create_proof(2, second).verify_address(quorums, second), Some(address));
        let mut stolen = create_proof(1, first);
        assert_eq!(stolen.verify_address(quorums, second), None);
        stolen.commitments.swap(0, 1);
        assert_ne!(stolen.verify_address(quorums, second), Some(address));
    }
}

//! Why input from a peer is dropped.

use selex_types::{ReplicaId, Sequence};

/// Input that this replica refuses to process. It is counted by sender, and by the variant's name
/// in snake case. An error alone proves no fault: a correct peer can exceed its budget.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum PeerError {
    /// The sender has used up the work that it may cause.
    #[error("the sender is over its budget")]
    OverBudget,
    /// A frame is not the encoding of a message.
    #[error(transparent)]
    Malformed(selex_types::DecodeError),
    /// An announced worker is repeated, or has not signed its announcement for the sender.
    #[error("worker {0} is repeated, or lacks a proof that it belongs to the sender")]
    ForeignWorker(selex_types::WorkerId),
    /// A signed message is not from the replica that sent it.
    #[error("the message names replica {named} as its author")]
    WrongAuthor {
        /// The replica in the message.
        named: ReplicaId,
    },
    /// A message names a replica that the cluster does not have.
    #[error("replica {0} is not a member")]
    UnknownReplica(ReplicaId),
    /// A signature does not match the sender's key.
    #[error("the signature is not valid")]
    InvalidSignature,
    /// A size or count is above its limit.
    #[error("{field} is {actual}; the limit is {limit}")]
    TooLarge {
        /// What was measured.
        field: &'static str,
        /// Its value.
        actual: usize,
        /// The highest valid value.
        limit: usize,
    },
    /// A receipt names another request, or has an outcome that its request cannot have.
    #[error("the receipt does not fit request {0}")]
    ImpossibleReceipt(Sequence),
    /// A checkpoint's certificate does not verify, or does not match its manifest.
    #[error("the certificate is not valid")]
    InvalidCertificate,
    /// Bytes do not match their certified digest.
    #[error("the bytes do not match their digest")]
    WrongBytes,
}

impl PeerError {
    /// Returns [`Self::TooLarge`] if `actual` exceeds `limit`.
    pub fn check_limit(field: &'static str, actual: usize, limit: usize) -> Result<(), Self> {
        if actual > limit { Err(Self::TooLarge { field, actual, limit }) } else { Ok(()) }
    }
}

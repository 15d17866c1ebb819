//! The votes with which a block aborts a request. docs/poison-requests.md has the protocol.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Digest, ObjectId, ReplicaId, Sequence, Signable, Timestamp};

/// What a replica knows about a request whose execution did not return.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AbortEvidence {
    /// No process of the replica has taken a result of the request from a worker.
    pub is_unanswered: bool,
    /// The service itself has ended the executions, so their failure is no property of the machine.
    pub is_reproducible: bool,
}

/// The voter's promise to take no result of the request until it has applied a block after
/// `deadline`. Only a block up to that time can abort the request with this vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AbortVote {
    pub voter: ReplicaId,
    pub sequence: Sequence,
    pub evidence: AbortEvidence,
    pub deadline: Timestamp,
}

impl AbortVote {
    /// A block has at most this many votes per replica.
    pub const MAX_COUNT_PER_VOTER: usize = 4;
}

impl Signable for AbortVote {
    const DOMAIN: &'static str = "selex abort vote";
}

/// What a coordinator keeps on disk for its [`AbortVote`]s.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AbortVoteState {
    /// Some of the requests for which [`AbortEvidence::is_unanswered`] holds.
    pub unanswered: BTreeSet<Sequence>,
    /// It holds for this request and all later ones too. Only a process that is ending saves it.
    pub first_unanswered: Option<Sequence>,
    /// The latest [`AbortVote::deadline`] for each request.
    pub deadlines: BTreeMap<Sequence, Timestamp>,
    /// Some lost objects, each with its digest and a request from which on none that names it has
    /// been executed.
    pub lost_objects: BTreeMap<ObjectId, (Digest, Sequence)>,
}

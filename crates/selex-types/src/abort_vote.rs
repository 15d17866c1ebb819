//! The votes with which a block ends a request that cannot be executed. docs/poison-requests.md has
//! the quorums.
//!
//! # Why an abort contradicts no result
//!
//! Four rules hold on a correct replica:
//!
//! 1. **An abort is one final block.** A vote is signed, and counts only in a block up to its
//!    deadline, under that block's membership. Whoever has the request and no checkpoint after it
//!    applies the same blocks, so all decide alike.
//! 2. **A vote is a promise until its deadline.** The coordinator syncs the deadline to
//!    `abort-votes` before the vote leaves. Until it has applied a later block, it starts no
//!    execution of the request. If a worker still delivers a result, then or after the abort, the
//!    coordinator exits before anything leaves.
//! 3. **After a start, a replica executes no request without a trusted outcome until it has applied
//!    the block with its start nonce.** So it knows every earlier abort, even on an empty disk.
//! 4. **A request is unanswered only if it is in or after that block, or `abort-votes` lists it.**
//!    The coordinator lists such requests while one has had no receipt for 1 s. It takes a result,
//!    and any later one that may be computed from it, only once the disk no longer lists the
//!    request. When the service ends a process, its coordinator stops taking results, and lists
//!    every request that it has not answered, including all future ones. The process waits up to 2
//!    s for that.
//!
//! A client accepts a result from f + 1 replicas. One is correct, so some correct replica X took
//! that result from its own worker.
//!
//! | Votes | Why there is no such X |
//! |---|---|
//! | All, unanswered | X has voted. It took no result before the vote (4), and takes none until it has applied the aborting block (2), nor afterwards (2, 3) |
//! | All but the excluded | The same, as long as the excluded and the faulty replicas together are at most f |
//! | All but the excluded, forced | X does not vote while it has the result or its fingerprint. So the same holds, if the replicas that have lost both in a restart also count among the f |
//! | 2f + 1, reproducible | The service itself has failed on f + 1 correct replicas. It is deterministic, so no execution of the request returns |
//!
//! A crash of all replicas can lose only what was not synced, which makes a request count as
//! possibly answered. Workers hold no promise, so they may be wiped, added and removed. Deadlines
//! are positions in the order, so a wrong clock only changes how long a vote lasts. A coordinator
//! with an old disk may be wrong about rules 2 and 4, but it counts as faulty until a stable
//! checkpoint covers the request.
//!
//! Without a replica, a deadlock cannot be aborted automatically: to the others, it looks like a
//! stall of their own machines after that replica and f liars have answered.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    ClusterId, Membership, NoResultCause, ObjectStatement, ReplicaId, Sequence, Signable, Signed,
    Timestamp,
};

/// What a replica knows about a request whose execution did not return.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AbortEvidence {
    /// No process of the replica has taken a result of the request from a worker.
    pub is_unanswered: bool,
    /// The service itself has ended the executions, so their failure is no property of the machine.
    pub is_reproducible: bool,
}

/// What a replica knows about earlier results of a request whose input is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LossEvidence {
    /// Only blocks of release 0.4 have this. It counts as [`Self::Unanswered`].
    Unexecuted,
    /// The replica never had one.
    Unanswered,
    /// The replica may have had one before its restart.
    MaybeAnswered,
    /// The replica has a peer's receipt, and trusts no outcome.
    ReceiptSeen,
    /// The replica trusts an outcome.
    Answered,
    /// The replica had certified this before its restart, and only nodes of the key index are lost.
    Certified(CertifiedResult),
    /// A block has listed the input before the request, and the replica has found no copy. This states
    /// nothing about results, so it counts only for the rejection of a request that is still suspended.
    Suspended,
}

/// What an [`crate::OutcomeFingerprint`] shows of a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CertifiedResult {
    /// The key was new, and the service has returned the outcome with this checksum.
    Success { checksum: u32 },
    /// It has changed at most the key index. The service may never have been called.
    Failure,
}

impl LossEvidence {
    /// Returns whether a search of the voter has found no copy of the input that it names. The voter
    /// then promises to count no receipt while its vote is valid.
    pub fn is_loss_known(self) -> bool {
        !matches!(self, Self::Answered | Self::Suspended)
    }
}

/// The voter's promise to take no result of the requests until it has applied a block after
/// `deadline`. Only a block up to that time can end a request with this vote.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AbortVote {
    pub voter: ReplicaId,
    /// One interrupted request, or several with lost inputs.
    pub statements: Vec<(Sequence, NoResultCause)>,
    /// For [`crate::OrderedLosses`], in a vote without `statements`. They promise nothing.
    pub object_statements: Vec<ObjectStatement>,
    pub deadline: Timestamp,
}

impl AbortVote {
    /// A block has at most this many votes per replica.
    pub const MAX_COUNT_PER_VOTER: usize = 4;
    /// A vote with more statements is invalid.
    pub const MAX_STATEMENT_COUNT: usize = 32;
    /// The same for `object_statements`.
    pub const MAX_OBJECT_STATEMENT_COUNT: usize = 512;
    /// It exceeds the length of any signed vote within those limits.
    pub(crate) const MAX_BYTES: u64 = 16 << 10;

    pub fn is_within_limits(&self) -> bool {
        self.statements.len() <= Self::MAX_STATEMENT_COUNT
            && self.object_statements.len() <= Self::MAX_OBJECT_STATEMENT_COUNT
    }

    /// Returns a vote on requests.
    pub fn new(
        voter: ReplicaId,
        statements: Vec<(Sequence, NoResultCause)>,
        deadline: Timestamp,
    ) -> Self {
        Self { voter, statements, object_statements: Vec::new(), deadline }
    }
}

impl Signed<AbortVote> {
    /// Returns whether the vote counts in a block at `time`.
    pub fn is_valid(&self, cluster: ClusterId, membership: &Membership, time: Timestamp) -> bool {
        let vote = &self.body;
        time <= vote.deadline
            && vote.is_within_limits()
            && (membership.get_member(vote.voter))
                .is_some_and(|member| self.is_signed_by(cluster, member.key))
    }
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
    /// The latest [`AbortVote::deadline`] for each interrupted request.
    pub deadlines: BTreeMap<Sequence, Timestamp>,
    /// The same for each statement with [`LossEvidence::is_loss_known`]. The entry of a decided
    /// request stays until a stable checkpoint covers it.
    pub loss_deadlines: BTreeMap<Sequence, Timestamp>,
}

//! The result of a check.

use selex_types::{Digest, ObjectId, Sequence};
use serde::{Serialize, Serializer};

use crate::Action;
use crate::order::OrderedRequest;

const MAX_LISTED_VIOLATION_COUNT: usize = 100;

/// With a [`crate::Shard`], the counts of checked and unverified items are those of that shard.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Report {
    /// Distinct accepted requests whose reply was compared with the serial execution's.
    pub checked_count: u64,
    /// Those of them that read the final state back.
    pub read_back_count: u64,
    /// How often callers accepted the replies of the others, duplicates included.
    pub checked_acceptance_count: u64,
    pub violation_count: u64,
    /// Repeated acceptances, each compared with its request's first one.
    pub duplicate_count: u64,
    pub unanswered_count: u64,
    /// Requests that were refused, expired or timed out.
    pub failed_count: u64,
    /// Those of them that took effect, and were checked like accepted ones.
    pub late_count: u64,
    /// Replies and final digests that depend on an unanswered write that may have taken effect.
    pub unverified_count: u64,
    /// Objects whose digest in a final state was compared with the serial execution's.
    /// Their companions are compared too, and not counted.
    pub checked_object_count: u64,
    /// An inversion of the real-time order between two machines may go unseen if it is this short.
    pub clock_uncertainty_us: u64,
    /// How many bytes the objects had gained by about each of these requests, in sequence order.
    /// A shard counts only the writes that it executes.
    #[serde(skip)]
    pub state_growth: Vec<(Sequence, i64)>,
    /// The first 100 violations.
    #[serde(serialize_with = "serialize_messages")]
    pub violations: Vec<Violation>,
}

impl Report {
    pub(crate) fn count_checked_request(&mut self, ordered: &OrderedRequest) {
        self.checked_count += 1;
        match ordered.request.action {
            Action::ReadBack(_) => self.read_back_count += 1,
            _ => self.checked_acceptance_count += u64::from(ordered.acceptance_count),
        }
    }

    pub(crate) fn add_violation(&mut self, violation: Violation) {
        self.violation_count += 1;
        if self.violations.len() < MAX_LISTED_VIOLATION_COUNT {
            self.violations.push(violation);
        }
    }
}

fn serialize_messages<S: Serializer>(items: &[Violation], output: S) -> Result<S::Ok, S::Error> {
    output.collect_seq(items.iter().map(Violation::to_string))
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("the reply at sequence {sequence} to {operation} is {actual}; expected {expected}")]
    WrongReply { sequence: Sequence, operation: String, actual: String, expected: String },
    #[error("the invalid request at sequence {sequence} was ordered: {cause}")]
    InvalidRequestOrdered { sequence: Sequence, cause: String },
    #[error("request {request_id} has two different replies or payloads at sequence {sequence}")]
    ContradictoryReplies { request_id: u64, sequence: Sequence },
    #[error("request {request_id} took effect at both sequence {first} and sequence {second}")]
    DoubleExecution { request_id: u64, first: Sequence, second: Sequence },
    #[error(
        "request {request_id} took effect at sequence {sequence}, {delay_us} us after its deadline"
    )]
    OrderedAfterDeadline { request_id: u64, sequence: Sequence, delay_us: u64 },
    #[error(
        "request {request_id} took effect at sequence {sequence}, although its failure was final"
    )]
    FinalFailureTookEffect { request_id: u64, sequence: Sequence },
    #[error("two different requests were accepted at sequence {0}")]
    SharedSequence(Sequence),
    #[error("sequence {sequence} is recorded, but the history starts after sequence {start}")]
    SequenceBeforeStart { sequence: Sequence, start: Sequence },
    #[error(
        "{gap_count} sequence numbers, from {first_gap} on, belong to no accepted request, and only \
         {unanswered_count} requests are unanswered: a request was executed twice, or the \
         histories do not cover all clients"
    )]
    UnexplainedSequences { gap_count: u64, first_gap: Sequence, unanswered_count: u64 },
    #[error(
        "the request at sequence {lower} was sent at least {delay_us} us after the one at sequence \
         {higher} was accepted, or its deadline passed"
    )]
    RealTimeOrder { lower: Sequence, higher: Sequence, delay_us: u64 },
    #[error(
        "object {object} has digest {actual:?} in the checkpoint at sequence {sequence}; expected \
         {expected:?}"
    )]
    WrongFinalState {
        sequence: Sequence,
        object: ObjectId,
        actual: Option<Digest>,
        expected: Option<Digest>,
    },
    #[error("no history has a final state; pass the file that has the checkpoint's digests too")]
    MissingFinalState,
}

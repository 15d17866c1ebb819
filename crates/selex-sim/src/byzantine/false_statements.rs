use std::cell::Cell;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use selex_types::{
    AbortEvidence, AbortVote, CertifiedResult, Height, LossEvidence, NoResultCause, ObjectId,
    ObjectVersion, PeerMessage, ReplicaId, Sequence, Timestamp,
};

use super::{Behavior, Rewritten, Sender, send_at_once};

const STATEMENTS_PER_MESSAGE: u64 = 64;

/// States, with one of `causes`, that it has no result for the requests near its latest receipt.
/// An input of the request replaces object 0 in a cause, once any replica has created the task.
#[derive(Debug)]
pub struct FalseNoResult {
    causes: Vec<NoResultCause>,
    latest_sequence: Cell<Sequence>,
}

impl FalseNoResult {
    pub fn new(causes: &[NoResultCause]) -> Self {
        Self { causes: causes.to_vec(), latest_sequence: Cell::default() }
    }

    /// Returns [`NoResultCause::ALL`], a cause for each other kind of [`LossEvidence`], and losses of
    /// object 1, which few requests have as an input.
    pub fn list_causes() -> Vec<NoResultCause> {
        let others = [
            LossEvidence::ReceiptSeen,
            LossEvidence::Answered,
            LossEvidence::Certified(CertifiedResult::Failure),
            LossEvidence::Certified(CertifiedResult::Success { checksum: 0 }),
        ];
        let others = others.map(|evidence| NoResultCause::InputLost(ObjectId(0), evidence));
        let unrelated_losses = NoResultCause::ALL.into_iter().filter_map(|cause| match cause {
            NoResultCause::InputLost(_, evidence) => {
                Some(NoResultCause::InputLost(ObjectId(1), evidence))
            }
            _ => None,
        });
        NoResultCause::ALL.into_iter().chain(others).chain(unrelated_losses).collect()
    }
}

impl Behavior for FalseNoResult {
    fn create_message(&self, sender: &mut Sender) -> Option<PeerMessage> {
        sender.random.random_bool(0.2).then(|| PeerMessage::NoResult(Vec::new()))
    }

    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        _: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        match &mut message {
            PeerMessage::Receipts(batch) => {
                batch
                    .iter()
                    .flatten()
                    .for_each(|receipt| self.latest_sequence.set(receipt.sequence));
            }
            PeerMessage::NoResult(statements) => {
                let cause = *self.causes.choose(sender.random)?;
                let first = self.latest_sequence.get().0.saturating_sub(STATEMENTS_PER_MESSAGE / 2);
                let numbers = first..first.saturating_add(STATEMENTS_PER_MESSAGE);
                let create_statement = |sequence| match (cause, sender.oracle.find_input(sequence))
                {
                    (NoResultCause::InputLost(ObjectId(0), evidence), Some(input)) => {
                        (sequence, NoResultCause::InputLost(input, evidence))
                    }
                    _ => (sequence, cause),
                };
                *statements = numbers.map(Sequence).map(create_statement).collect();
                // A lost input counts only in a vote.
                if matches!(cause, NoResultCause::InputLost(..)) {
                    let statements = statements.chunks(AbortVote::MAX_STATEMENT_COUNT);
                    let statements = statements.choose(sender.random)?.to_vec();
                    let vote = AbortVote {
                        voter: sender.replica,
                        statements,
                        object_statements: Vec::new(),
                        deadline: Timestamp(u64::MAX),
                    };
                    message = PeerMessage::AbortVote(sender.sign(vote));
                }
            }
            _ => {}
        }
        send_at_once(message)
    }
}

/// Votes to abort this request, with all evidence and without a deadline.
#[derive(Debug)]
pub struct FalseAbortVotes(pub Sequence);

impl Behavior for FalseAbortVotes {
    fn create_message(&self, sender: &mut Sender) -> Option<PeerMessage> {
        let evidence = AbortEvidence { is_unanswered: true, is_reproducible: true };
        let deadline = Timestamp(u64::MAX);
        let statements = vec![(self.0, NoResultCause::Interrupted(evidence))];
        match sender.random.random_range(0..20) {
            0 => Some(PeerMessage::AbortVote(sender.sign(AbortVote {
                voter: sender.replica,
                statements,
                object_statements: Vec::new(),
                deadline,
            }))),
            1 => Some(PeerMessage::NoResult(statements)),
            _ => None,
        }
    }
}

/// Asks each peer for other initial versions, and states that it lacks them.
#[derive(Debug)]
pub struct FalseMissing {
    object_count: u64,
    stable_height: Cell<Height>,
}

impl FalseMissing {
    pub fn new(object_count: u64) -> Self {
        Self { object_count, stable_height: Cell::default() }
    }
}

impl Behavior for FalseMissing {
    fn create_message(&self, sender: &mut Sender) -> Option<PeerMessage> {
        if sender.random.random() {
            return Some(PeerMessage::MissingQuery(Vec::new()));
        }
        let stable_height = self.stable_height.get();
        Some(PeerMessage::Missing {
            stable_height,
            applied_sequence: Sequence(0),
            versions: Vec::new(),
        })
    }

    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        _: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        match &mut message {
            PeerMessage::Heartbeat(heartbeat) => self.stable_height.set(heartbeat.stable_height),
            PeerMessage::MissingQuery(versions) | PeerMessage::Missing { versions, .. } => {
                versions.extend((0..STATEMENTS_PER_MESSAGE / 8).map(|_| ObjectVersion {
                    object: ObjectId(sender.random.random_range(0..self.object_count)),
                    version: Sequence(0),
                }));
            }
            _ => {}
        }
        send_at_once(message)
    }
}

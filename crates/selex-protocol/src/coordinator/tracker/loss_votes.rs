//! Votes on the requests with a lost input, and keeps this replica to the block that decides them.
//!
//! [`Failure::ObjectLost`] says that a request changed nothing, so it is given only if at most f
//! replicas can have had another result. Otherwise a client may have accepted one, and the request gets
//! [`Failure::OutcomeLost`], which loses the objects that it writes. If those are lost anyway, one such
//! replica suffices for that, since the other f may deny their results. If only the key index is lost,
//! f + 1 equal fingerprints show what the request did to its objects.
//!
//! A faulty replica can sign several votes, but all replicas decide from those in one block.
//! docs/poison-requests.md has the argument.

use std::collections::{BTreeMap, BTreeSet};

use selex_types::LossEvidence::{
    Answered, Certified, MaybeAnswered, ReceiptSeen, Suspended, Unexecuted,
};
use selex_types::{
    AbortVote, CertifiedResult, Failure, LocalTime, LossEvidence, NoResultCause, ObjectId, Outcome,
    Quorums, Receipt, ReceiptContent, ReplicaId, ReplicaSet, Revision, Sequence, TaskMode,
    Timestamp, VotedInput,
};

use super::aborts::{Decision, compute_vote_deadline, group_statements};
use super::statements::REPEAT_INTERVAL;
use super::tally::Tally;
use super::{RequestTracker, StoredRequest};
use crate::coordinator::{Action, Context, Outbox};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LossDecision {
    /// No replica had a result.
    Reject(VotedInput),
    /// Only these replicas, which are at most f, may have had one.
    RejectOrLose(VotedInput, ReplicaSet),
    Lose,
    /// A correct replica had certified this result, and lacks only the key index.
    Recover(CertifiedResult),
}

impl LossDecision {
    /// Returns `None` without a quorum. A faulty voter may have several `statements`.
    pub fn from_statements(
        quorums: Quorums,
        statements: &[(ReplicaId, ObjectId, LossEvidence)],
        is_suspended: bool,
        revision: Revision,
    ) -> Option<Self> {
        let find_voters = |selected: &[LossEvidence]| -> ReplicaSet {
            let matching = statements.iter().filter(|statement| selected.contains(&statement.2));
            matching.map(|statement| statement.0).collect()
        };
        // Before this revision, each worker named the first input that it lacked.
        let input = match find_confirmed_input(quorums, statements) {
            Some(object) if revision >= Revision::R3 => VotedInput::Confirmed(object),
            _ => VotedInput::Fallback(statements.first()?.1),
        };
        let valid = statements.iter().filter(|statement| is_suspended || statement.2 != Suspended);
        let voters = ReplicaSet::from_iter(valid.map(|statement| statement.0));
        // The order shows that no correct replica has executed a suspended request.
        let rejecters = if is_suspended { voters } else { find_voters(&[Unexecuted]) };
        if rejecters.len() >= quorums.weak() {
            return Some(Self::Reject(input));
        }
        // With f + 1 results, their receipts certify the request.
        if voters != quorums.all() || find_voters(&[Answered]).len() >= quorums.weak() {
            return None;
        }
        let mut certified = statements
            .iter()
            .filter_map(|statement| match statement.2 {
                Certified(result) => Some(result),
                _ => None,
            })
            .peekable();
        if certified.peek().is_some() {
            let is_confirmed =
                |&result: &_| find_voters(&[Certified(result)]).len() >= quorums.weak();
            return Some(certified.find(is_confirmed).map_or(Self::Lose, Self::Recover));
        }
        let uncertain = find_voters(&[MaybeAnswered]);
        if uncertain.len() >= quorums.weak() || !find_voters(&[ReceiptSeen, Answered]).is_empty() {
            return Some(Self::Lose);
        }
        Some(match uncertain.is_empty() {
            true => Self::Reject(input),
            false => Self::RejectOrLose(input, uncertain),
        })
    }

    pub fn get_task_mode(self) -> TaskMode {
        match self {
            Self::Reject(input) => TaskMode::FailForLoss(input),
            Self::RejectOrLose(input, _) => TaskMode::FailOrLose(input),
            Self::Lose => TaskMode::Fail(Box::new(Failure::OutcomeLost)),
            Self::Recover(result) => TaskMode::Recover(result),
        }
    }

    /// Returns whether up to f replicas may trust `outcome`, although this replaces it.
    fn replaces_outcome(self, outcome: &Outcome) -> bool {
        match self {
            Self::Reject(_) | Self::RejectOrLose(..) => false,
            Self::Lose => outcome.result != Err(Failure::OutcomeLost),
            Self::Recover(_) => !outcome.has_lost_output(),
        }
    }

    /// Returns whether a correct `sender` may have sent `content` for a result that this replaces.
    fn may_replace(self, sender: ReplicaId, content: &ReceiptContent) -> bool {
        match (self, content) {
            (Self::Reject(_), _) => false,
            (Self::RejectOrLose(_, uncertain), _) => uncertain.contains(sender),
            (_, ReceiptContent::Full { outcome, .. }) => self.replaces_outcome(outcome),
            (_, ReceiptContent::Abbreviated(_)) => true,
        }
    }
}

/// Returns an input that f + 1 voters state to be lost, preferably a key table.
fn find_confirmed_input(
    quorums: Quorums,
    statements: &[(ReplicaId, ObjectId, LossEvidence)],
) -> Option<ObjectId> {
    let mut voters = BTreeMap::<_, ReplicaSet>::new();
    for &(voter, object, evidence) in statements {
        if evidence.is_loss_known() {
            voters.entry(object).or_default().insert(voter);
        }
    }
    voters.retain(|_, voters| voters.len() >= quorums.weak());
    voters.into_keys().min_by_key(|object| !object.is_key_table())
}

#[derive(Default)]
pub(super) struct LossVotes {
    /// Of this replica's vote. `None` while it has no statement.
    deadline: Option<Timestamp>,
    /// The votes that have expired since it last had no statement.
    expired_count: u32,
    sent_statements: Vec<(Sequence, NoResultCause)>,
    next_repeat_at: LocalTime,
    /// Each peer's first receipt that has arrived during a promise.
    deferred_receipts: BTreeMap<(Sequence, ReplicaId), Receipt>,
    /// See [`RequestTracker::count_lost_outcome`].
    lost_outcome_senders: BTreeMap<Sequence, ReplicaSet>,
    /// The objects that suspended each request when a block rejected it.
    omitted_inputs: BTreeMap<Sequence, Box<[ObjectId]>>,
}

impl LossVotes {
    /// Returns the mode that gives the request `sequence` the outcome of its `decision`.
    pub fn get_task_mode(&self, sequence: Sequence, decision: Decision) -> TaskMode {
        let omitted = self.omitted_inputs.get(&sequence).cloned();
        omitted.map_or_else(|| decision.get_task_mode(), TaskMode::FailWithout)
    }
}

impl RequestTracker {
    /// Votes on the oldest undecided requests of `statements`, and on those that peers need it for.
    pub(super) fn send_loss_vote(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        mut statements: BTreeMap<Sequence, (ObjectId, LossEvidence)>,
    ) {
        statements.extend(self.list_answered_requests(context));
        // A block that this process has not applied yet may have decided a request.
        statements
            .retain(|&sequence, _| self.is_start_ordered() && !self.aborts.is_ordered(sequence));
        let votes = &mut self.loss_votes;
        if statements.is_empty() {
            (votes.deadline, votes.expired_count) = (None, 0);
            return self.propose_loss_votes(context, outbox);
        }
        if votes.deadline.take_if(|deadline| *deadline < context.state.position.time).is_some() {
            votes.expired_count += 1;
        }
        let deadline = *votes.deadline.get_or_insert_with(|| {
            votes.sent_statements.clear();
            compute_vote_deadline(context, votes.expired_count)
        });
        let oldest = statements.into_iter().take(AbortVote::MAX_STATEMENT_COUNT);
        let saved = oldest.filter(|&(sequence, (_, evidence))| {
            !evidence.needs_promise() || self.vote_state.record_loss_vote(sequence, deadline)
        });
        let saved: Vec<_> = saved
            .map(|(sequence, (object, evidence))| {
                (sequence, NoResultCause::InputLost(object, evidence))
            })
            .collect();
        self.vote_state.start_save(outbox);
        if !saved.is_empty()
            && (saved != votes.sent_statements || context.now >= votes.next_repeat_at)
        {
            votes.sent_statements.clone_from(&saved);
            votes.next_repeat_at = context.now + REPEAT_INTERVAL;
            self.broadcast_vote(
                context,
                outbox,
                AbortVote::new(context.config.replica, saved, deadline),
            );
        }
        self.propose_loss_votes(context, outbox);
    }

    /// Returns the objects on whose absence a decision can depend: the inputs of the requests with a
    /// decision or a promise, except suspended ones. `None` until all earlier blocks are applied.
    pub fn list_voted_inputs(&self, context: &Context) -> Option<BTreeSet<ObjectId>> {
        let inputs = (self.aborts.iter_loss_decisions().chain(self.vote_state.iter_loss_votes()))
            .filter(|sequence| !self.loss_votes.omitted_inputs.contains_key(sequence))
            .filter_map(|sequence| self.log.get(sequence))
            .filter(|stored| !stored.is_suspended(context))
            .flat_map(StoredRequest::iter_inputs);
        self.is_start_ordered().then(|| inputs.map(|input| input.object).collect())
    }

    /// Returns the statements for the requests with a trusted outcome on which f + 1 replicas have
    /// voted. One of them is correct, so an input is lost.
    fn list_answered_requests(
        &self,
        context: &Context,
    ) -> Vec<(Sequence, (ObjectId, LossEvidence))> {
        let create_statement = |(sequence, statements): (Sequence, Vec<_>)| {
            let stored =
                self.log.get(sequence).filter(|stored| stored.tally.get_trusted().is_some())?;
            let is_waiting = |&(_, cause): &_| matches!(cause, NoResultCause::InputLost(_, evidence) if evidence.is_loss_known());
            let voters: ReplicaSet =
                statements.into_iter().filter(is_waiting).map(|(voter, _)| voter).collect();
            let object = stored.iter_inputs().next()?.object;
            (voters.len() >= context.quorums.weak()).then_some((sequence, (object, Answered)))
        };
        let statements = group_statements(self.aborts.iter_loss_votes());
        statements.into_iter().filter_map(create_statement).collect()
    }

    pub(super) fn apply_loss_decision(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
        decision: LossDecision,
    ) {
        let omitted: Box<[_]> =
            self.log[sequence].iter_suspending_inputs(context).map(|input| input.object).collect();
        if !omitted.is_empty() {
            self.loss_votes.omitted_inputs.insert(sequence, omitted);
        }
        self.log[sequence].is_rejected_for_loss = matches!(decision, LossDecision::Reject(_));
        let mode = self.loss_votes.get_task_mode(sequence, Decision::Loss(decision));
        self.log[sequence].is_key_table_lost = match mode {
            TaskMode::FailWithout(omitted) => omitted.into_iter().any(ObjectId::is_key_table),
            TaskMode::FailForLoss(VotedInput::Confirmed(object)) => object.is_key_table(),
            _ => false,
        };
        let tally = &mut self.log[sequence].tally;
        match (tally.get_trusted(), decision) {
            (Some(outcome), _) if decision.replaces_outcome(outcome) => {
                return discard_outcome(outbox, sequence);
            }
            (Some(_), _) => return,
            // Its receipts may be for the replaced result. A query repeats the others.
            (None, LossDecision::Lose | LossDecision::Recover(_)) => *tally = Tally::default(),
            (None, _) => {}
        }
        self.execute_decision(context, outbox, sequence);
    }

    /// Returns a peer's `receipt`, unless a block has replaced its outcome or still may.
    pub(super) fn admit_receipt(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sender: ReplicaId,
        receipt: Receipt,
    ) -> Option<Receipt> {
        match self.aborts.find_decision(receipt.sequence) {
            Some(Decision::Loss(decision)) if decision.may_replace(sender, &receipt.content) => {
                None
            }
            Some(Decision::Loss(_)) => self.count_lost_outcome(context, outbox, sender, receipt),
            None if self.vote_state.has_loss_vote(receipt.sequence) => {
                let key = (receipt.sequence, sender);
                self.loss_votes.deferred_receipts.entry(key).or_insert(receipt);
                None
            }
            _ => Some(receipt),
        }
    }

    /// Returns `receipt`, unless it is for [`Failure::OutcomeLost`] and this replica trusts another
    /// outcome of the decision. After a further loss, peers that have restarted can reach only the
    /// former, and the tally counts just their first receipts.
    fn count_lost_outcome(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sender: ReplicaId,
        receipt: Receipt,
    ) -> Option<Receipt> {
        let is_lost = |outcome: &Outcome| outcome.result == Err(Failure::OutcomeLost);
        if !matches!(&receipt.content, ReceiptContent::Full { outcome, .. } if is_lost(outcome))
            || self.log[receipt.sequence].tally.get_trusted().is_none_or(is_lost)
        {
            return Some(receipt);
        }
        let senders = self.loss_votes.lost_outcome_senders.entry(receipt.sequence).or_default();
        if senders.insert(sender) && senders.len() == context.quorums.weak() {
            discard_outcome(outbox, receipt.sequence);
        }
        None
    }

    /// Counts the receipts whose promises the last block has ended, before any vote renews them.
    pub(super) fn release_receipts(&mut self, context: &Context, outbox: &mut Outbox) {
        (self.loss_votes.lost_outcome_senders)
            .retain(|&sequence, _| self.aborts.is_ordered(sequence));
        self.loss_votes.omitted_inputs.retain(|&sequence, _| self.aborts.is_ordered(sequence));
        for ((_, sender), receipt) in std::mem::take(&mut self.loss_votes.deferred_receipts) {
            self.handle_receipt(context, outbox, sender, receipt);
        }
    }
}

fn discard_outcome(outbox: &mut Outbox, sequence: Sequence) {
    outbox.push(Action::Restart(format!(
        "request {sequence} has lost an input, and at most f replicas have its outcome; \
         a restart discards this replica's"
    )));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn input_is_confirmed_by_f_plus_1_distinct_voters_from_revision_3() {
        use VotedInput::{Confirmed, Fallback};
        for (objects, revision, expected) in [
            ([1, 1, 2, 3, 3], Revision::R3, Confirmed(ObjectId(3))),
            ([1, 1, 2, 3, 4], Revision::R3, Fallback(ObjectId(1))),
            ([1, 1, 2, 3, 3], Revision::R2, Fallback(ObjectId(1))),
        ] {
            let pairs = [0, 0, 1, 2, 3].map(ReplicaId).into_iter().zip(objects.map(ObjectId));
            let statements =
                Vec::from_iter(pairs.map(|(voter, id)| (voter, id, LossEvidence::Unanswered)));
            let quorums = Quorums { replica_count: 4 };
            let decision = LossDecision::from_statements(quorums, &statements, false, revision);
            assert_eq!(decision, Some(LossDecision::Reject(expected)));
        }
    }

    /// A faulty leader could otherwise delay them, and lose the request's intact objects.
    #[test]
    fn votes_on_a_suspended_request_do_not_count_after_the_removal_of_its_listing() {
        let (quorums, object) = (Quorums { replica_count: 4 }, ObjectId(1));
        let voters = quorums.all().iter().zip([ReceiptSeen, Suspended, Suspended, Suspended]);
        let statements = Vec::from_iter(voters.map(|(voter, evidence)| (voter, object, evidence)));
        let decision = LossDecision::from_statements(quorums, &statements, true, Revision::R3);
        assert_eq!(decision, Some(LossDecision::Reject(VotedInput::Fallback(object))));
        assert_eq!(LossDecision::from_statements(quorums, &statements, false, Revision::R3), None);
    }
}

//! Votes on the requests with a lost input, and keeps this replica to the block that decides them.
//!
//! Only a request that is ordered after the listing of a lost input is rejected with
//! [`Failure::ObjectLost`]. Any other gets an unknown outcome. If no replica ever had a result, it
//! changes nothing. Otherwise a client may have accepted one, so the objects that it writes are lost.
//! If only the key index is lost, f + 1 equal fingerprints show what the request did to its objects.
//!
//! A faulty replica can sign several votes, but all replicas decide from those in one block.
//! The numbered rules are those of `selex_types`'s `abort_vote.rs`.
//!
//! A vote states what its replica knows about earlier results of up to 32 such requests. The first
//! block with one of these quorums decides:
//!
//! | Votes | Outcome |
//! |---|---|
//! | f + 1, for a request that an ordered loss suspends | `ObjectLost`, which names a listed key table, or else the first listed input |
//! | All replicas, and none ever had a result or has a receipt | `InputLost`. Nothing changes |
//! | All replicas, of which f + 1 lack only the key index and have equal fingerprints of a certified outcome | The objects are kept |
//! | All replicas, in any other case | `OutcomeLost`. If f + 1 name a node of the key index, the written node is lost too, also where a copy returns |
//!
//! If f + 1 have a result, also from their histories ([`super::recorded_outcomes`]), no block decides,
//! and their receipts certify it. With up to f liars, the correct replicas agree:
//!
//! - No replica gives such a failure before a block has decided it, and all apply the same blocks
//!   (rule 1). A liar's different votes only change which decision all get.
//! - In the first two rows, no correct replica has a result: none executes a suspended request, or
//!   each has said so. Otherwise at most f have one, and every other voter has synced a promise
//!   (rule 2) to take no result and to count no receipt until its deadline. So no checkpoint with
//!   the replaced result gets 2f + 1 new votes.
//! - After the decision, a replica ignores the receipts that a correct peer may have sent for the
//!   replaced result. One that has that result exits, and discards it.
//! - Of f + 1 equal fingerprints, one is a correct replica's. The service is called only for a
//!   success, whose key was new, and the outcome counts only if it has that checksum.
//!
//! Within f faults no input is lost, so no correct replica casts such a vote, and every quorum
//! needs one.
//!
//! A rejection reads the request's key tables, because its key may already have an outcome. If one
//! of them is lost and not listed, the rejection waits for the votes of all replicas, and becomes
//! `InputLost`. If a replica may have had the rejection before, the key index then lists the key as
//! unresolved, so that no repeat applies.

use std::collections::{BTreeMap, BTreeSet};

use selex_types::LossEvidence::{Answered, Certified, Suspended, Unanswered, Unexecuted};
use selex_types::timing::REPEAT_INTERVAL;
use selex_types::{
    AbortVote, CertifiedResult, EncodedOutcome, Failure, IndexChange, LocalTime, LossEvidence,
    NoResultCause, ObjectId, Outcome, OutcomeSlice, Receipt, ReceiptContent, ReplicaId, ReplicaSet,
    Sequence, Signed, TaskMode, Timestamp,
};

use super::aborts::{Decision, compute_vote_deadline, group_statements};
use super::tally::Tally;
use super::{PreservedObjects, RequestTracker, StoredRequest};
use crate::coordinator::{Action, Context, Outbox};

/// How the votes of all replicas end a request that has no result without a lost input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LossDecision {
    /// With [`IndexChange::Keep`], no correct replica had a result. Otherwise a block has rejected the
    /// request, and its key may have retained that before a table was lost.
    Skip(IndexChange),
    /// Without `is_index_lost`, the key index lists the key as unresolved.
    Lose { is_index_lost: bool },
    /// A correct replica had certified this result, and lacks only the key index.
    Recover(CertifiedResult),
}

impl LossDecision {
    pub fn get_task_mode(self) -> TaskMode {
        match self {
            Self::Skip(change) => TaskMode::Skip(change),
            Self::Lose { is_index_lost: true } => TaskMode::LoseAllOutputs,
            Self::Lose { .. } => TaskMode::Fail(Box::new(Failure::OutcomeLost)),
            Self::Recover(result) => TaskMode::Recover(result),
        }
    }

    /// Returns whether up to f replicas may trust `outcome`, although this replaces it.
    pub fn replaces_outcome(self, outcome: &Outcome) -> bool {
        match self {
            Self::Skip(_) => outcome.result != Err(Failure::InputLost),
            Self::Lose { .. } => outcome.result != Err(Failure::OutcomeLost),
            Self::Recover(_) => !outcome.has_lost_output(),
        }
    }

    /// Returns whether a correct replica may have sent `content` for a result that this replaces.
    fn may_replace(self, content: &ReceiptContent<OutcomeSlice>) -> bool {
        match content {
            _ if self == Self::Skip(IndexChange::Keep) => false,
            ReceiptContent::Full { outcome, .. } => self.replaces_outcome(&outcome.decode()),
            ReceiptContent::Abbreviated(_) => true,
        }
    }
}

impl StoredRequest {
    /// Returns whether the request is suspended, and no block has rejected it yet.
    pub(super) fn awaits_rejection(&self, context: &Context) -> bool {
        self.exceptions.get().rejection_mode.is_none() && self.is_suspended(context)
    }

    /// Returns the voters of the `statements` that name an input, and have evidence with `is_selected`.
    fn find_loss_voters(
        &self,
        statements: &[(ReplicaId, NoResultCause)],
        is_selected: impl Fn(LossEvidence) -> bool,
    ) -> ReplicaSet {
        let is_input = |object| self.iter_inputs().any(|input| input.object == object);
        let selected = statements.iter().filter(|(_, cause)| {
            matches!(*cause, NoResultCause::InputLost(object, evidence) if is_selected(evidence) && is_input(object))
        });
        selected.map(|&(voter, _)| voter).collect()
    }

    /// Returns `None` without a quorum. A faulty voter may have several `statements`.
    pub(super) fn decide_loss(
        &self,
        context: &Context,
        statements: &[(ReplicaId, NoResultCause)],
    ) -> Option<LossDecision> {
        let quorums = context.quorums;
        let find_voters = |is_selected: fn(_) -> _| self.find_loss_voters(statements, is_selected);
        let has_weak_quorum = |stated| {
            self.find_loss_voters(statements, |evidence| evidence == stated).len() >= quorums.weak()
        };
        // With f + 1 results, their receipts certify the request.
        if find_voters(|evidence| evidence != Suspended) != quorums.all()
            || has_weak_quorum(Answered)
            || self.awaits_rejection(context)
        {
            return None;
        }
        // A client accepts a result from f + 1 replicas, of which f may deny theirs.
        if find_voters(|evidence| matches!(evidence, Unanswered | Unexecuted)) == quorums.all() {
            return Some(LossDecision::Skip(IndexChange::Keep));
        }
        let lacks_index = |&(voter, cause): &(_, _)| match cause {
            NoResultCause::InputLost(node, evidence) => {
                (node.is_key_index_node() && evidence.is_loss_known()).then_some(voter)
            }
            NoResultCause::Interrupted(_) => None,
        };
        let lacking = ReplicaSet::from_iter(statements.iter().filter_map(lacks_index));
        let is_index_lost = lacking.len() >= quorums.weak();
        if self.exceptions.get().rejection_mode.is_some() {
            let change = if is_index_lost { IndexChange::Lose } else { IndexChange::MarkKey };
            return Some(LossDecision::Skip(change));
        }
        let is_index_lost = is_index_lost && self.descriptor.revision.orders_index_losses();
        let confirmed = statements.iter().find_map(|&(_, cause)| match cause {
            NoResultCause::InputLost(_, Certified(result))
                if has_weak_quorum(Certified(result)) =>
            {
                Some(result)
            }
            _ => None,
        });
        Some(confirmed.map_or(LossDecision::Lose { is_index_lost }, LossDecision::Recover))
    }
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
    deferred_receipts: BTreeMap<(Sequence, ReplicaId), Receipt<EncodedOutcome>>,
    /// See [`RequestTracker::count_lost_outcome`].
    lost_outcome_senders: BTreeMap<Sequence, ReplicaSet>,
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
            !evidence.is_loss_known() || self.vote_state.record_loss_vote(sequence, deadline)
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
    /// decision or a promise. `None` until all earlier blocks are applied.
    pub fn list_voted_inputs(&self) -> Option<BTreeSet<ObjectId>> {
        let inputs = (self.aborts.iter_loss_decisions().chain(self.vote_state.iter_loss_votes()))
            .filter_map(|sequence| self.log.get(sequence))
            .flat_map(|stored| stored.iter_inputs());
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

    /// Returns the suspended requests that a block with the valid `votes` rejects. The order shows that
    /// no correct replica has executed them.
    pub(super) fn list_rejections<'a>(
        &self,
        context: &Context,
        votes: impl Iterator<Item = &'a Signed<AbortVote>>,
    ) -> Vec<Sequence> {
        let find_rejection = |(sequence, statements): (Sequence, Vec<_>)| {
            let stored =
                self.log.get(sequence).filter(|stored| stored.awaits_rejection(context))?;
            let voters = stored.find_loss_voters(&statements, |evidence| evidence == Suspended);
            (voters.len() >= context.quorums.weak() && !self.aborts.is_ordered(sequence))
                .then_some(sequence)
        };
        group_statements(votes).into_iter().filter_map(find_rejection).collect()
    }

    pub(super) fn reject_request(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
    ) {
        let stored = &mut self.log[sequence];
        let listed: Box<[_]> =
            stored.iter_suspending_inputs(context).map(|input| input.object).collect();
        let exceptions = stored.exceptions.get_mut();
        exceptions.preserved_objects = match listed.iter().any(|object| object.is_key_table()) {
            true => PreservedObjects::All,
            false => PreservedObjects::AllButKeyTables,
        };
        exceptions.rejection_mode = Some(TaskMode::FailWithout(listed));
        if stored.tally.get_trusted().is_none() {
            // Its entry was computed for an execution, which needs every input.
            self.lost_inputs.remove(&sequence);
            self.execute_decision(context, outbox, sequence);
        }
    }

    pub(super) fn apply_loss_decision(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
        decision: LossDecision,
    ) {
        let StoredRequest { exceptions, tally, .. } = &mut self.log[sequence];
        let preserved = &mut exceptions.get_mut().preserved_objects;
        *preserved = match decision {
            LossDecision::Skip(IndexChange::Keep) => PreservedObjects::All,
            _ => PreservedObjects::AllButKeyTables.min(*preserved),
        };
        match (tally.decode_trusted(), decision) {
            (Some(outcome), _) if decision.replaces_outcome(&outcome) => {
                return discard_outcome(outbox, sequence);
            }
            (Some(_), _) => return,
            (None, LossDecision::Skip(IndexChange::Keep)) => {}
            // Its receipts may be for the replaced result. A query repeats the others.
            (None, _) => *tally = Tally::default(),
        }
        self.execute_decision(context, outbox, sequence);
    }

    /// Returns false if a block has replaced the outcome of a peer's `receipt`, or still may.
    pub(super) fn admit_receipt(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sender: ReplicaId,
        receipt: &Receipt<OutcomeSlice>,
    ) -> bool {
        match self.aborts.find_decision(receipt.sequence) {
            Some(Decision::Loss(decision)) if decision.may_replace(&receipt.content) => false,
            Some(Decision::Loss(_)) => self.count_lost_outcome(context, outbox, sender, receipt),
            None if self.vote_state.has_loss_vote(receipt.sequence) => {
                let key = (receipt.sequence, sender);
                self.loss_votes
                    .deferred_receipts
                    .entry(key)
                    .or_insert_with(|| receipt.map_outcome(|it| it.copy()));
                false
            }
            _ => true,
        }
    }

    /// Returns false if `receipt` is for [`Failure::OutcomeLost`] and this replica trusts another
    /// outcome of the decision, if only in the digest of the key index. After a further loss, peers
    /// that have restarted can reach only the former, and the tally counts just their first receipts.
    fn count_lost_outcome(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sender: ReplicaId,
        receipt: &Receipt<OutcomeSlice>,
    ) -> bool {
        let is_lost =
            |outcome: OutcomeSlice| outcome.decode_failure() == Some(Failure::OutcomeLost);
        let trusted = self.log[receipt.sequence].tally.get_trusted();
        if !matches!(receipt.content, ReceiptContent::Full { outcome, .. }
            if is_lost(outcome) && trusted.is_some_and(|it| *it != outcome.copy()))
        {
            return true;
        }
        let senders = self.loss_votes.lost_outcome_senders.entry(receipt.sequence).or_default();
        if senders.insert(sender) && senders.len() == context.quorums.weak() {
            discard_outcome(outbox, receipt.sequence);
        }
        false
    }

    /// Counts the receipts whose promises the last block has ended, before any vote renews them.
    pub(super) fn release_receipts(&mut self, context: &Context, outbox: &mut Outbox) {
        (self.loss_votes.lost_outcome_senders)
            .retain(|&sequence, _| self.aborts.is_ordered(sequence));
        for ((_, sender), receipt) in std::mem::take(&mut self.loss_votes.deferred_receipts) {
            self.handle_receipt(
                context,
                outbox,
                sender,
                &receipt.map_outcome(EncodedOutcome::as_slice),
            );
        }
    }
}

fn discard_outcome(outbox: &mut Outbox, sequence: Sequence) {
    outbox.push(Action::Restart(format!(
        "request {sequence} has lost an input, and at most f replicas have its outcome; \
         a restart discards this replica's"
    )));
}

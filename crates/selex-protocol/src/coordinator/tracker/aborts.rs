//! Decides from the order alone which requests end without an execution, and pools the votes for that.
//!
//! The first block with a quorum of valid [`AbortVote`]s for a request decides it. No checkpoint records
//! that: one that covers the request has its outcome, and whoever lacks that applies the block.

use std::collections::BTreeMap;
use std::time::Duration;

use selex_types::{
    AbortEvidence, AbortVote, AdminCommand, Failure, LocalTime, NoResultCause, PeerMessage,
    Quorums, ReplicaId, ReplicaSet, Revision, Sequence, Signed, TaskMode, Timestamp, WorkerCommand,
};

use super::RequestTracker;
use super::log::Purpose;
use super::loss_votes::LossDecision;
use super::vote_state::halt_for_abort;
use crate::PeerError;
use crate::coordinator::exchange::TrackingEvent;
use crate::coordinator::{Context, Outbox};

/// The block time for which a first vote is valid. It lets the peers restart and vote too.
pub(super) const VOTE_TTL: Duration = Duration::from_secs(5);
const MAX_VOTE_TTL: Duration = Duration::from_secs(80);

/// Each of the `expired_count` earlier votes doubles the duration, in case ordering takes longer.
pub(super) fn compute_vote_deadline(context: &Context, expired_count: u32) -> Timestamp {
    context.state.position.time + MAX_VOTE_TTL.min(VOTE_TTL * 2u32.saturating_pow(expired_count))
}

/// Which votes abort one request. Administrators' commands relax it.
#[derive(Clone, Copy)]
pub(super) struct AbortRule {
    excluded: ReplicaSet,
    /// That of the command which has forced the abort.
    forcing_revision: Option<Revision>,
}

impl AbortRule {
    pub const INITIAL: Self = Self { excluded: ReplicaSet::EMPTY, forcing_revision: None };

    pub fn has_quorum(
        self,
        quorums: Quorums,
        votes: impl Iterator<Item = (ReplicaId, AbortEvidence)>,
    ) -> bool {
        let votes: Vec<_> = votes.collect();
        let find_voters = |is_selected: fn(AbortEvidence) -> bool| -> ReplicaSet {
            votes.iter().filter(|vote| is_selected(vote.1)).map(|vote| vote.0).collect()
        };
        let is_unanimous = |voters: ReplicaSet| voters.union(self.excluded) == quorums.all();
        is_unanimous(find_voters(|evidence| evidence.is_unanswered))
            || find_voters(|evidence| evidence.is_reproducible).len() >= quorums.strong()
            || self.forcing_revision.is_some_and(|revision| {
                match revision.forces_aborts_unanimously() {
                    true => is_unanimous(find_voters(|_| true)),
                    false => find_voters(|_| true).len() >= quorums.strong(),
                }
            })
    }
}

/// How a block has ended a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Decision {
    Abort,
    Loss(LossDecision),
}

impl Decision {
    pub fn get_task_mode(self) -> TaskMode {
        match self {
            Self::Abort => TaskMode::Fail(Box::new(Failure::Aborted)),
            Self::Loss(decision) => decision.get_task_mode(),
        }
    }
}

/// A replica has one vote on each subject at a time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Objects,
    LostInputs,
    Interruption(Sequence),
}

impl Subject {
    fn from_vote(vote: &AbortVote) -> Self {
        match vote.statements[..] {
            [] => Self::Objects,
            [(sequence, NoResultCause::Interrupted(_))] => Self::Interruption(sequence),
            _ => Self::LostInputs,
        }
    }
}

#[derive(Default)]
pub(super) struct Aborts {
    ordered: BTreeMap<Sequence, Decision>,
    /// Each voter's latest vote, with a verified signature.
    pool: BTreeMap<Subject, BTreeMap<ReplicaId, Signed<AbortVote>>>,
    has_new_loss_vote: bool,
}

impl Aborts {
    pub fn is_ordered(&self, sequence: Sequence) -> bool {
        self.ordered.contains_key(&sequence)
    }

    pub fn find_decision(&self, sequence: Sequence) -> Option<Decision> {
        self.ordered.get(&sequence).copied()
    }

    pub fn iter_loss_decisions(&self) -> impl Iterator<Item = Sequence> {
        self.ordered.iter().filter(|entry| *entry.1 != Decision::Abort).map(|entry| *entry.0)
    }

    pub fn iter_decisions_through(
        &self,
        last: Sequence,
    ) -> impl Iterator<Item = (Sequence, Decision)> {
        self.ordered.range(..=last).map(|(&sequence, &decision)| (sequence, decision))
    }

    pub fn is_any_aborted_through(&self, sequence: Sequence) -> bool {
        self.iter_decisions_through(sequence).any(|(_, decision)| decision == Decision::Abort)
    }

    pub fn iter_loss_votes(&self) -> impl Iterator<Item = &Signed<AbortVote>> {
        self.pool.get(&Subject::LostInputs).into_iter().flat_map(BTreeMap::values)
    }
}

/// Returns the voters' statements about each request.
pub(super) fn group_statements<'a>(
    votes: impl Iterator<Item = &'a Signed<AbortVote>>,
) -> BTreeMap<Sequence, Vec<(ReplicaId, NoResultCause)>> {
    let mut statements = BTreeMap::<_, Vec<_>>::new();
    for Signed { body, .. } in votes {
        for &(sequence, cause) in &body.statements {
            statements.entry(sequence).or_default().push((body.voter, cause));
        }
    }
    statements
}

impl RequestTracker {
    pub fn has_abort_vote(&self, vote: &Signed<AbortVote>) -> bool {
        let votes = self.aborts.pool.get(&Subject::from_vote(&vote.body));
        votes.and_then(|votes| votes.get(&vote.body.voter)) == Some(vote)
    }

    /// Keeps a vote whose signature is verified for this replica's proposals.
    pub fn pool_abort_vote(&mut self, vote: Signed<AbortVote>) -> Result<(), PeerError> {
        let (statement_count, limit) = (vote.body.statements.len(), AbortVote::MAX_STATEMENT_COUNT);
        PeerError::check_limit("the number of statements in a vote", statement_count, limit)?;
        let (object_count, limit) =
            (vote.body.object_statements.len(), AbortVote::MAX_OBJECT_STATEMENT_COUNT);
        PeerError::check_limit("the number of objects in a vote", object_count, limit)?;
        let subject = Subject::from_vote(&vote.body);
        if self.is_subject_open(subject) {
            self.aborts.has_new_loss_vote |= !matches!(subject, Subject::Interruption(_));
            self.aborts.pool.entry(subject).or_default().insert(vote.body.voter, vote);
        }
        Ok(())
    }

    /// Prevents the pooled votes on objects from undoing a change that a block has just made.
    pub fn discard_object_votes(&mut self) {
        self.aborts.pool.remove(&Subject::Objects);
        self.next_object_vote_at = LocalTime::default();
    }

    /// The promises of `vote` must be on disk.
    pub(super) fn broadcast_vote(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        vote: AbortVote,
    ) {
        let vote = context.config.key.sign(context.config.cluster, vote);
        outbox.broadcast(PeerMessage::AbortVote(vote.clone()), true);
        self.pool_abort_vote(vote).expect("the statements are within their limit");
    }

    /// Applies the votes of the block whose requests have just been stored.
    pub fn apply_abort_votes(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        votes: &[Signed<AbortVote>],
    ) {
        let (time, membership) = (context.state.position.time, &context.state.control.membership);
        let valid = (votes.iter().filter(|vote| !vote.body.statements.is_empty()))
            .filter(|vote| vote.is_valid(context.config.cluster, membership, time));
        let valid = Vec::from_iter(valid);
        for (sequence, decision) in self.list_decisions(context, valid.iter().copied()) {
            self.aborts.ordered.insert(sequence, decision);
            match decision {
                Decision::Abort => self.abort_request(context, outbox, sequence),
                Decision::Loss(decision) => {
                    self.apply_loss_decision(context, outbox, sequence, decision)
                }
            }
        }
        for sequence in self.list_rejections(context, valid.into_iter()) {
            self.reject_request(context, outbox, sequence);
        }
        self.vote_state.expire_votes(time, |sequence| self.aborts.is_ordered(sequence));
        self.release_receipts(context, outbox);
    }

    /// Applies an administrator's command that has succeeded, if it concerns an abort.
    pub(super) fn apply_abort_command(&mut self, command: &AdminCommand, revision: Revision) {
        let (AdminCommand::AbortRequest { sequence }
        | AdminCommand::ExcludeFromAbort { sequence, .. }) = *command
        else {
            return;
        };
        let Some(stored) = self.log.get_mut(sequence) else { return };
        match *command {
            AdminCommand::ExcludeFromAbort { replicas, .. } => {
                stored.exceptions.get_mut().abort_rule.excluded = replicas
            }
            _ => stored.exceptions.get_mut().abort_rule.forcing_revision = Some(revision),
        }
        self.stop_retry(sequence);
    }

    /// Proposes the quorums of pooled votes, and ends the executions of aborted requests.
    pub(super) fn advance_aborts(&mut self, context: &Context, outbox: &mut Outbox) {
        let stable_sequence = context.state.base.position().sequence;
        let ordered = &mut self.aborts.ordered;
        ordered.retain(|&sequence, _| sequence > stable_sequence);
        for (&sequence, _) in ordered.iter().filter(|entry| *entry.1 == Decision::Abort) {
            interrupt_executions(context, outbox, sequence);
        }
        let mut pool = std::mem::take(&mut self.aborts.pool);
        pool.retain(|&subject, votes| {
            votes.retain(|_, vote| vote.body.deadline > context.state.position.time);
            self.is_subject_open(subject)
        });
        self.aborts.pool = pool;
        self.propose_quorums(context, outbox);
    }

    /// Proposes a quorum for a lost input at once, since each request in a chain needs its own.
    pub(super) fn propose_loss_votes(&mut self, context: &Context, outbox: &mut Outbox) {
        if std::mem::take(&mut self.aborts.has_new_loss_vote) {
            self.propose_quorums(context, outbox);
        }
    }

    fn propose_quorums(&self, context: &Context, outbox: &mut Outbox) {
        let quorums = (self.aborts.pool.values())
            .filter(|votes| {
                !self.list_decisions(context, votes.values()).is_empty()
                    || !self.list_rejections(context, votes.values()).is_empty()
                    || !context.state.control.list_loss_changes(votes.values()).is_empty()
            })
            .take(AbortVote::MAX_COUNT_PER_VOTER);
        let votes: Vec<_> = quorums.flat_map(|votes| votes.values().cloned()).collect();
        if !votes.is_empty() {
            outbox.send_to_ordering(TrackingEvent::AbortVotes(votes));
        }
    }

    fn is_subject_open(&self, subject: Subject) -> bool {
        let Subject::Interruption(sequence) = subject else { return true };
        !self.aborts.is_ordered(sequence)
            && self.log.get(sequence).is_some_and(|stored| !stored.tally.is_certified())
    }

    /// Returns what a block with the valid `votes` decides. It depends only on the order.
    fn list_decisions<'a>(
        &self,
        context: &Context,
        votes: impl Iterator<Item = &'a Signed<AbortVote>>,
    ) -> Vec<(Sequence, Decision)> {
        let decide_request = |(sequence, statements): (Sequence, Vec<_>)| {
            let stored = self.log.get(sequence)?;
            if stored.assignment.executors.is_empty() || self.aborts.is_ordered(sequence) {
                return None;
            }
            let interruptions = statements.iter().filter_map(|&(voter, cause)| match cause {
                NoResultCause::Interrupted(evidence) => Some((voter, evidence)),
                NoResultCause::InputLost(..) => None,
            });
            if stored.exceptions.get().abort_rule.has_quorum(context.quorums, interruptions) {
                return Some((sequence, Decision::Abort));
            }
            let decision = stored.decide_loss(context, &statements)?;
            Some((sequence, Decision::Loss(decision)))
        };
        group_statements(votes).into_iter().filter_map(decide_request).collect()
    }

    fn abort_request(&mut self, context: &Context, outbox: &mut Outbox, sequence: Sequence) {
        let stored = &self.log[sequence];
        tracing::error!(%sequence, client = %stored.caller.client, "a request is aborted");
        match stored.tally.get_trusted() {
            // An administrator has overruled this replica.
            Some(outcome) if outcome.get_result_bytes().is_ok() && !stored.tally.is_certified() => {
                halt_for_abort(outbox, sequence)
            }
            Some(_) => {}
            None => self.execute_decision(context, outbox, sequence),
        }
    }

    pub(super) fn execute_decision(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
    ) {
        self.cancel_execution(context, outbox, sequence);
        self.start_execution(context, outbox, sequence, Purpose::Substitute, None);
    }
}

/// Ends each worker that is calling the service for the request. The log names only one of them,
/// although a shared write runs on all, and a cancelled task may have started.
pub(super) fn interrupt_executions(context: &Context, outbox: &mut Outbox, sequence: Sequence) {
    for worker in context.workers.iter_ids() {
        outbox.send_to_worker(worker, WorkerCommand::Interrupt(sequence));
    }
}

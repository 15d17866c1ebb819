//! Decides from the order alone which requests are aborted, and pools the votes for that.
//!
//! A block aborts a request if it has a quorum of valid [`AbortVote`]s. No checkpoint records that:
//! one that covers the request has its outcome, and whoever lacks that applies the block.

use std::collections::{BTreeMap, BTreeSet};

use selex_types::{
    AbortEvidence, AbortVote, AdminCommand, Quorums, ReplicaId, ReplicaSet, Sequence, Signed,
    WorkerCommand,
};

use super::RequestTracker;
use super::log::Purpose;
use super::vote_state::halt_for_abort;
use crate::coordinator::exchange::TrackingEvent;
use crate::coordinator::{Context, Outbox};

/// Which votes abort one request. Administrators' commands relax it.
#[derive(Clone, Copy, Default)]
pub(super) struct AbortRule {
    excluded: ReplicaSet,
    is_forced: bool,
}

impl AbortRule {
    pub fn has_quorum(
        self,
        quorums: Quorums,
        votes: impl Iterator<Item = (ReplicaId, AbortEvidence)>,
    ) -> bool {
        let votes: Vec<_> = votes.collect();
        let find_voters = |is_selected: fn(AbortEvidence) -> bool| -> ReplicaSet {
            votes.iter().filter(|vote| is_selected(vote.1)).map(|vote| vote.0).collect()
        };
        find_voters(|evidence| evidence.is_unanswered).union(self.excluded) == quorums.all()
            || find_voters(|evidence| evidence.is_reproducible).len() >= quorums.strong()
            || (self.is_forced && find_voters(|_| true).len() >= quorums.strong())
    }
}

#[derive(Default)]
pub(super) struct Aborts {
    ordered: BTreeSet<Sequence>,
    /// Each voter's latest vote, with a verified signature.
    pool: BTreeMap<Sequence, BTreeMap<ReplicaId, Signed<AbortVote>>>,
}

impl Aborts {
    pub fn is_ordered(&self, sequence: Sequence) -> bool {
        self.ordered.contains(&sequence)
    }

    pub fn is_any_ordered_through(&self, sequence: Sequence) -> bool {
        self.ordered.first().is_some_and(|&first| first <= sequence)
    }
}

impl RequestTracker {
    pub fn has_abort_vote(&self, vote: &Signed<AbortVote>) -> bool {
        let votes = self.aborts.pool.get(&vote.body.sequence);
        votes.and_then(|votes| votes.get(&vote.body.voter)) == Some(vote)
    }

    /// Keeps a vote whose signature is verified for this replica's proposals.
    pub fn pool_abort_vote(&mut self, vote: Signed<AbortVote>) {
        let AbortVote { voter, sequence, .. } = vote.body;
        if self.log.get(sequence).is_some_and(|stored| !stored.tally.is_certified()) {
            self.aborts.pool.entry(sequence).or_default().insert(voter, vote);
        }
    }

    /// Applies the votes of the block whose requests have just been stored.
    pub fn apply_abort_votes(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        votes: &[Signed<AbortVote>],
    ) {
        let (time, members) =
            (context.state.position.time, &context.state.control.membership.members);
        let is_valid = |vote: &&Signed<AbortVote>| {
            time <= vote.body.deadline
                && (members.get(vote.body.voter.index()))
                    .is_some_and(|member| vote.is_signed_by(context.config.cluster, member.key))
        };
        for votes in votes.chunk_by(|left, right| left.body.sequence == right.body.sequence) {
            let sequence = votes[0].body.sequence;
            if self.has_abort_quorum(context, sequence, votes.iter().filter(is_valid))
                && self.aborts.ordered.insert(sequence)
            {
                self.abort_request(context, outbox, sequence);
            }
        }
        self.vote_state.expire_votes(time);
    }

    /// Applies an administrator's command that has succeeded, if it concerns an abort.
    pub(super) fn apply_abort_command(&mut self, command: &AdminCommand) {
        let (AdminCommand::AbortRequest { sequence }
        | AdminCommand::ExcludeFromAbort { sequence, .. }) = *command
        else {
            return;
        };
        let Some(stored) = self.log.get_mut(sequence) else { return };
        match *command {
            AdminCommand::ExcludeFromAbort { replicas, .. } => {
                stored.abort_rule.excluded = replicas
            }
            _ => stored.abort_rule.is_forced = true,
        }
        self.stop_retry(sequence);
    }

    /// Proposes the quorums of pooled votes, and ends the executions of aborted requests.
    pub(super) fn advance_aborts(&mut self, context: &Context, outbox: &mut Outbox) {
        let stable_sequence = context.state.base.position().sequence;
        let Aborts { ordered, pool } = &mut self.aborts;
        ordered.retain(|&sequence| sequence > stable_sequence);
        ordered.iter().for_each(|&sequence| interrupt_executions(context, outbox, sequence));
        pool.retain(|&sequence, votes| {
            votes.retain(|_, vote| vote.body.deadline > context.state.position.time);
            let stored = self.log.get(sequence);
            !ordered.contains(&sequence)
                && stored.is_some_and(|stored| !stored.tally.is_certified())
        });
        let quorums = (self.aborts.pool.iter())
            .filter(|&(&sequence, votes)| self.has_abort_quorum(context, sequence, votes.values()))
            .take(AbortVote::MAX_COUNT_PER_VOTER);
        let votes: Vec<_> = quorums.flat_map(|(_, votes)| votes.values().cloned()).collect();
        if !votes.is_empty() {
            outbox.send_to_ordering(TrackingEvent::AbortVotes(votes));
        }
    }

    fn has_abort_quorum<'a>(
        &self,
        context: &Context,
        sequence: Sequence,
        votes: impl Iterator<Item = &'a Signed<AbortVote>>,
    ) -> bool {
        let votes = votes.map(|vote| (vote.body.voter, vote.body.evidence));
        self.log.get(sequence).is_some_and(|stored| {
            !stored.assignment.executors.is_empty()
                && stored.abort_rule.has_quorum(context.quorums, votes)
        })
    }

    fn abort_request(&mut self, context: &Context, outbox: &mut Outbox, sequence: Sequence) {
        let stored = &self.log[sequence];
        tracing::error!(%sequence, client = %stored.caller.client, "a request is aborted");
        match stored.tally.get_trusted() {
            // An administrator has overruled this replica.
            Some(outcome) if outcome.result.is_ok() && !stored.tally.is_certified() => {
                halt_for_abort(outbox, sequence)
            }
            Some(_) => {}
            None => {
                self.cancel_execution(context, outbox, sequence);
                self.start_execution(context, outbox, sequence, Purpose::Substitute, None);
            }
        }
    }
}

/// Ends each worker that is calling the service for the request. The log names only one of them,
/// although a shared write runs on all, and a cancelled task may have started.
pub(super) fn interrupt_executions(context: &Context, outbox: &mut Outbox, sequence: Sequence) {
    for worker in context.workers.iter_ids() {
        outbox.send_to_worker(worker, WorkerCommand::Interrupt(sequence));
    }
}

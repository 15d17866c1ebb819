//! Orders the input that a rejection names, if the deciding block does not determine it.
//!
//! A worker then names an input that it lacks, of which a copy can return before the request is executed
//! again. So its result counts only once a further block has f + 1 votes for that name. Those are the
//! replicas whose receipts would have certified it.

use std::collections::BTreeMap;

use selex_types::{
    AbortVote, ExecutionUsage, Failure, LossEvidence, NoResultCause, ObjectId, Outcome, Revision,
    Sequence, Signed, TaskMode, VotedInput, WorkerId,
};

use super::RequestTracker;
use super::aborts::group_statements;
use super::loss_votes::find_confirmed_input;
use crate::coordinator::{Context, Outbox};

#[derive(Default)]
pub(super) struct RejectionNames {
    /// The modes that have replaced those of the deciding blocks.
    modes: BTreeMap<Sequence, TaskMode>,
    /// The results that wait for a block with their names.
    pub deferred_results: BTreeMap<(Sequence, WorkerId), (Outcome, ExecutionUsage)>,
}

impl RequestTracker {
    /// Returns the mode that gives the request `sequence` the outcome that blocks have decided.
    pub(super) fn find_decided_mode(&self, sequence: Sequence) -> Option<TaskMode> {
        let decision = self.aborts.find_decision(sequence)?;
        let renamed = self.rejection_names.modes.get(&sequence).cloned();
        renamed.or_else(|| Some(self.loss_votes.get_task_mode(sequence, decision)))
    }

    /// Returns the mode that names `object`, if a block can still give the rejection that name.
    fn find_renamed_mode(&self, sequence: Sequence, object: ObjectId) -> Option<TaskMode> {
        let mode = rename_input(self.find_decided_mode(sequence)?, object)?;
        let stored = self.log.get(sequence)?;
        let is_input = stored.iter_inputs().any(|input| input.object == object);
        (is_input && stored.request.request.body.get_revision() >= Revision::R3).then_some(mode)
    }

    pub(super) fn can_rename_rejection(&self, sequence: Sequence) -> bool {
        let mut inputs = self.log[sequence].iter_inputs();
        inputs.any(|input| self.find_renamed_mode(sequence, input.object).is_some())
    }

    /// Returns the input that a worker's `outcome` names, if it must wait for a block with that name.
    pub(super) fn find_unordered_name(
        &self,
        sequence: Sequence,
        outcome: &Outcome,
    ) -> Option<ObjectId> {
        let Err(Failure::ObjectLost(object)) = outcome.result else { return None };
        self.find_renamed_mode(sequence, object)?;
        self.log[sequence].tally.get_trusted().is_none().then_some(object)
    }

    pub(super) fn iter_name_statements(
        &self,
    ) -> impl Iterator<Item = (Sequence, (ObjectId, LossEvidence))> {
        self.rejection_names.deferred_results.iter().filter_map(|(&(sequence, _), (outcome, _))| {
            Some((sequence, (self.find_unordered_name(sequence, outcome)?, LossEvidence::Rejected)))
        })
    }

    /// Returns the modes that a block with the valid `votes` sets. They depend only on the order.
    pub(super) fn list_renamed_modes<'a>(
        &self,
        context: &Context,
        votes: impl Iterator<Item = &'a Signed<AbortVote>>,
    ) -> Vec<(Sequence, TaskMode)> {
        let find_mode = |(sequence, statements): (Sequence, Vec<_>)| {
            let names = statements.into_iter().filter_map(|(voter, cause)| match cause {
                NoResultCause::InputLost(object, evidence @ LossEvidence::Rejected) => {
                    Some((voter, object, evidence))
                }
                _ => None,
            });
            let object = find_confirmed_input(context.quorums, &Vec::from_iter(names))?;
            Some((sequence, self.find_renamed_mode(sequence, object)?))
        };
        group_statements(votes).into_iter().filter_map(find_mode).collect()
    }

    /// Applies the names in a block's valid `votes`.
    pub(super) fn apply_name_votes<'a>(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        votes: impl Iterator<Item = &'a Signed<AbortVote>>,
    ) {
        self.rejection_names.modes.retain(|&sequence, _| self.aborts.is_ordered(sequence));
        for (sequence, mode) in self.list_renamed_modes(context, votes) {
            self.rejection_names.modes.insert(sequence, mode);
            self.record_named_key_table(sequence);
            self.release_rejections(context, outbox);
            if self.log[sequence].tally.get_trusted().is_none() {
                self.execute_decision(context, outbox, sequence);
            }
        }
    }

    pub(super) fn record_named_key_table(&mut self, sequence: Sequence) {
        self.log[sequence].is_key_table_lost = match self.find_decided_mode(sequence) {
            Some(TaskMode::FailWithout(omitted)) => omitted.into_iter().any(ObjectId::is_key_table),
            Some(TaskMode::FailForLoss(VotedInput::Confirmed(object))) => object.is_key_table(),
            _ => false,
        };
    }

    /// Counts the deferred results whose requests now have an ordered name or a trusted outcome.
    pub(super) fn release_rejections(&mut self, context: &Context, outbox: &mut Outbox) {
        let results = std::mem::take(&mut self.rejection_names.deferred_results);
        for ((sequence, worker), (outcome, usage)) in results {
            self.handle_executed(context, outbox, worker, sequence, outcome, usage);
        }
    }
}

/// Returns `mode` with `object` as its name, unless it determines one of at least that precedence.
fn rename_input(mut mode: TaskMode, object: ObjectId) -> Option<TaskMode> {
    let has_precedence = |named: &ObjectId| object.is_key_table() && !named.is_key_table();
    match &mut mode {
        TaskMode::FailWithout(omitted) if omitted.iter().all(has_precedence) => {
            *omitted = omitted.iter().copied().chain([object]).collect();
        }
        TaskMode::FailForLoss(input) | TaskMode::FailOrLose(input) => match input {
            VotedInput::Confirmed(named) if !has_precedence(named) => return None,
            _ => *input = VotedInput::Confirmed(object),
        },
        _ => return None,
    }
    Some(mode)
}

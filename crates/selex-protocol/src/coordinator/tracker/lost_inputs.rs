//! Finds the requests that cannot be executed because an input is lost, and what this replica knows
//! about their earlier results. A block decides their outcomes from that: see [`super::loss_votes`].

use std::collections::BTreeMap;

use selex_types::{Digest, Failure, LossEvidence, Object, ObjectId, Sequence, TaskMode};

use super::log::{Execution, Purpose};
use super::{RequestLog, RequestTracker, StoredRequest};
use crate::coordinator::loss_detector::{LossDetector, LostVersions};
use crate::coordinator::{Action, Context, Outbox};

#[derive(Clone, Copy)]
pub(super) struct LostInput {
    /// The first lost input without which the request has no result. A rejection needs only key tables.
    blocking_object: Option<ObjectId>,
    /// Every replica lacked that input before it had the request.
    precedes_request: bool,
    /// See [`LostVersions::lacks_service_input`].
    lacks_service_input: bool,
}

impl StoredRequest {
    /// Returns the mode that gives each output of the trusted outcome whose previous version exists,
    /// although inputs are lost. There is none if only an execution gives an output.
    pub fn find_rebuild_mode(&self, lacks_service_input: bool) -> Option<TaskMode> {
        let outcome = self.tally.decode_trusted()?;
        let body = &self.request.request.body;
        // Before this revision, only an execution inserts a rejection into a key table.
        let needs_execution =
            body.get_idempotency_key().is_some() && !body.get_revision().retains_keyed_rejections();
        match outcome.result {
            Ok(_) if lacks_service_input => None,
            Err(Failure::Service(_)) if lacks_service_input && needs_execution => None,
            Ok(_) => Some(TaskMode::RebuildSuccess(Box::new(outcome))),
            Err(_) => Some(TaskMode::RebuildFailure(Box::new(outcome))),
        }
    }

    /// Returns the lost input that a vote names. The block decides from the names whether the key index
    /// is lost, so a node of it precedes `blocking_object`. Returns `None` during the search for one.
    fn select_voted_input(
        &self,
        context: &Context,
        detector: &LossDetector,
        blocking_object: ObjectId,
    ) -> Option<ObjectId> {
        if !self.descriptor.revision.orders_index_losses() {
            return Some(blocking_object);
        }
        let iter_nodes = || self.iter_inputs().filter(|input| input.object.is_key_index_node());
        match detector.get_lost_versions().find_first_loss(iter_nodes()) {
            Some((node, _)) => Some(node),
            None if iter_nodes().any(|node| detector.is_searching(context, node)) => None,
            None => Some(blocking_object),
        }
    }
}

impl RequestLog {
    /// Iterates over the objects that get a new version, each with its request, oldest first.
    pub fn iter_writes(&self) -> impl Iterator<Item = (&StoredRequest, ObjectId)> {
        let executed = self.iter().filter(|stored| !stored.assignment.executors.is_empty());
        executed.flat_map(|stored| {
            stored.request.plan.iter_writes().map(move |object| (stored, object))
        })
    }

    /// Returns the digest of the version of `object` that `stored` overwrites, once it is trusted.
    pub fn find_overwritten_digest(
        &self,
        context: &Context,
        stored: &StoredRequest,
        object: ObjectId,
    ) -> Option<Digest> {
        match stored.iter_inputs().find(|input| input.object == object) {
            Some(input) => Some(self.find_entry(context, input)?.digest),
            None => Some(Object::default().digest()),
        }
    }
}

impl RequestTracker {
    /// Takes the requests that need one of `lost` from the workers, and votes on those that are
    /// undecided. With `has_new_losses` it also checks the certified requests.
    pub fn handle_lost_inputs(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        detector: &LossDetector,
        has_new_losses: bool,
    ) {
        self.prune_recorded_outcomes(context);
        let lost = detector.get_lost_versions();
        let mut statements = self.list_suspensions(context, detector);
        if lost.is_empty() {
            // A peer may know of a loss that this replica does not need to search for.
            return self.send_loss_vote(context, outbox, statements);
        }
        self.check_for_returned_inputs(context, outbox, lost);
        self.lost_inputs =
            self.lost_inputs.split_off(&context.state.base.position().sequence.next());
        let find_lost_input = |stored: &StoredRequest| {
            lost.find_lost_input(stored)?;
            let mode = stored.exceptions.get().rejection_mode.as_ref();
            let needed = (stored.iter_inputs())
                .filter(|input| mode.is_none_or(|mode| !mode.may_lack_input(input.object)));
            let blocking = lost.find_first_loss(needed);
            let input = LostInput {
                blocking_object: blocking.map(|(object, _)| object),
                precedes_request: self.is_new(stored.sequence)
                    && blocking.is_some_and(|(_, last_applied)| last_applied < stored.sequence),
                lacks_service_input: lost.lacks_service_input(stored),
            };
            Some((stored.sequence, input))
        };
        let affected: Vec<_> = if has_new_losses {
            self.log.iter().filter_map(find_lost_input).collect()
        } else {
            self.log.iter_open().filter_map(find_lost_input).collect()
        };
        for (sequence, input) in affected {
            let was_blocked = self.is_blocked_by_loss(sequence);
            let is_new = self.lost_inputs.insert(sequence, input).is_none();
            if is_new || (!was_blocked && input.blocking_object.is_some()) {
                self.cancel_execution(context, outbox, sequence);
            }
            let stored = &self.log[sequence];
            if stored.tally.get_trusted().is_some() || stored.execution != Execution::NotStarted {
                continue;
            }
            let are_inputs_certified = self.log.are_inputs_certified(stored);
            // With `precedes_request`, a chain of writes does not need one block for each.
            if let Some(object) = input.blocking_object
                && !stored.awaits_rejection(context)
                && (are_inputs_certified || input.precedes_request)
            {
                if self.restore_recorded_outcome(context, outbox, sequence) {
                    continue;
                }
                let stored = &self.log[sequence];
                if let Some(object) = stored.select_voted_input(context, detector, object) {
                    statements.insert(sequence, (object, self.find_loss_evidence(stored, input)));
                }
            }
            if are_inputs_certified {
                self.start_execution(context, outbox, sequence, Purpose::Substitute, None);
            }
        }
        self.send_loss_vote(context, outbox, statements);
    }

    pub(super) fn is_blocked_by_loss(&self, sequence: Sequence) -> bool {
        self.lost_inputs.get(&sequence).is_some_and(|input| input.blocking_object.is_some())
    }

    /// Returns the statements for the suspended requests that lack a listed input, or have waited too
    /// long for a copy. So each correct replica votes for a rejection or for the return of all inputs,
    /// and one has a quorum.
    fn list_suspensions(
        &self,
        context: &Context,
        detector: &LossDetector,
    ) -> BTreeMap<Sequence, (ObjectId, LossEvidence)> {
        if context.state.control.ordered_losses.is_empty() {
            return BTreeMap::new();
        }
        let create_statement = |stored: &StoredRequest| {
            let input = stored.iter_suspending_inputs(context).find(|&input| {
                detector.get_lost_versions().contains(input)
                    || detector.is_return_overdue(context, input.object)
            })?;
            Some((stored.sequence, (input.object, LossEvidence::Suspended)))
        };
        let undecided = (self.log.iter_open()).filter(|stored| {
            stored.exceptions.get().rejection_mode.is_none() && stored.tally.get_trusted().is_none()
        });
        undecided.filter_map(create_statement).collect()
    }

    /// Lets the workers have the requests again that need none of `lost`.
    pub fn prune_lost_inputs(&mut self, lost: &LostVersions) {
        self.lost_inputs.retain(|&sequence, _| {
            self.log.get(sequence).is_some_and(|stored| lost.find_lost_input(stored).is_some())
        });
    }

    /// Restarts this replica if a request has succeeded after the loss of its input, so that a copy
    /// has returned before the loss was ordered. Its workers would otherwise neither use nor store it.
    fn check_for_returned_inputs(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        lost: &LostVersions,
    ) {
        let checked = &mut self.last_checked_for_return;
        *checked = context.state.base.position().sequence.max(*checked);
        while let Some(stored) = self.log.get(checked.next())
            && stored.tally.is_certified()
        {
            *checked = stored.sequence;
            if stored.tally.get_trusted().is_some_and(|outcome| outcome.get_result_bytes().is_ok())
                && let Some((object, last_applied)) = lost.find_lost_input(stored)
                && last_applied < stored.sequence
            {
                return outbox.push(Action::Restart(format!(
                    "request {checked} has succeeded with a copy of the lost object {object}; \
                     a restart forgets the loss"
                )));
            }
        }
    }

    /// See [`StoredRequest::find_rebuild_mode`]. Returns `None` if no input is known to be lost.
    pub(super) fn find_rebuild_mode(&self, sequence: Sequence) -> Option<TaskMode> {
        self.log[sequence].find_rebuild_mode(self.lost_inputs.get(&sequence)?.lacks_service_input)
    }

    fn find_loss_evidence(&self, stored: &StoredRequest, input: LostInput) -> LossEvidence {
        if input.precedes_request {
            return LossEvidence::Unanswered;
        }
        let plan = &stored.request.plan;
        let is_recoverable = !input.lacks_service_input
            && plan.iter_writes().any(ObjectId::is_key_index_node)
            && !plan.iter_writes().all(ObjectId::is_key_index_node);
        match self.fingerprints.find_result(stored.sequence).filter(|_| is_recoverable) {
            Some(result) => LossEvidence::Certified(result),
            None if !stored.tally.get_senders().is_empty() => LossEvidence::ReceiptSeen,
            None if self.is_unanswered(stored.sequence) => LossEvidence::Unanswered,
            None => LossEvidence::MaybeAnswered,
        }
    }
}

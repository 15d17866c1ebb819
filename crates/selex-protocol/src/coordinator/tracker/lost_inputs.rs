//! Finds the requests that cannot be executed because an input is lost, and what this replica knows
//! about their earlier results. A block decides their outcomes from that: see [`super::loss_votes`].

use std::collections::BTreeMap;

use selex_types::{
    Digest, Failure, LossEvidence, Object, ObjectId, ObjectVersion, Outcome, Revision, Sequence,
    TaskMode,
};

use super::log::{Execution, Purpose};
use super::{RequestLog, RequestTracker, StoredRequest};
use crate::coordinator::loss_detector::{LossDetector, LostVersions};
use crate::coordinator::{Action, Context, Outbox};

#[derive(Clone, Copy)]
pub(super) struct LostInput {
    object: ObjectId,
    /// Every replica lacked the input before it had the request.
    precedes_request: bool,
    /// See [`LostVersions::lacks_service_input`].
    lacks_service_input: bool,
}

impl StoredRequest {
    /// Returns the mode that gives each output of the trusted outcome whose previous version exists,
    /// although inputs are lost. There is none if only an execution gives an output.
    pub fn find_rebuild_mode(&self, lacks_service_input: bool) -> Option<TaskMode> {
        let outcome = self.tally.get_trusted()?;
        let body = &self.request.request.body;
        // Before this revision, only an execution inserts a rejection into a key table.
        let needs_execution =
            body.get_idempotency_key().is_some() && body.get_revision() < Revision::R2;
        match outcome.result {
            Ok(_) if lacks_service_input => None,
            Err(Failure::Service(_)) if lacks_service_input && needs_execution => None,
            Ok(_) => Some(TaskMode::RebuildSuccess(Box::new(outcome.clone()))),
            Err(_) => Some(TaskMode::RebuildFailure(Box::new(outcome.clone()))),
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
        let lost = detector.get_lost_versions();
        let mut statements = self.list_overdue_suspensions(context, detector);
        self.record_failed_writes(outbox);
        if lost.is_empty() {
            // A peer may know of a loss that this replica does not need to search for.
            return self.send_loss_vote(context, outbox, statements);
        }
        self.check_for_returned_inputs(context, outbox, lost);
        self.lost_inputs =
            self.lost_inputs.split_off(&context.state.base.position().sequence.next());
        let find_lost_input = |stored: &StoredRequest| {
            let (object, last_applied) = lost.find_lost_input(stored)?;
            let precedes_request = last_applied < stored.sequence && self.is_new(stored.sequence);
            let lacks_service_input = lost.lacks_service_input(stored);
            Some((stored.sequence, LostInput { object, precedes_request, lacks_service_input }))
        };
        let affected: Vec<_> = if has_new_losses {
            self.log.iter().filter_map(find_lost_input).collect()
        } else {
            self.log.iter_open().filter_map(find_lost_input).collect()
        };
        for (sequence, input) in affected {
            if self.lost_inputs.insert(sequence, input).is_none() {
                self.cancel_execution(context, outbox, sequence);
            }
            let stored = &self.log[sequence];
            if stored.tally.get_trusted().is_some() || stored.execution != Execution::NotStarted {
                continue;
            }
            // The failure names a lost key table before any other input.
            let lost_table =
                stored.iter_inputs().find(|&key| key.object.is_key_table() && lost.contains(key));
            let voted_object = lost_table.map_or(input.object, |key| key.object);
            // A chain of such writes would otherwise need one block for each.
            if input.precedes_request {
                statements.insert(sequence, (voted_object, LossEvidence::Unanswered));
            }
            if !self.log.are_inputs_certified(stored) {
                continue;
            }
            let evidence =
                (!input.precedes_request).then(|| self.find_loss_evidence(context, stored, input));
            if let Some(evidence) = evidence {
                let has_receipt = evidence.needs_promise()
                    && !matches!(evidence, LossEvidence::Certified(_))
                    && !stored.tally.get_senders().is_empty();
                let evidence = if has_receipt { LossEvidence::ReceiptSeen } else { evidence };
                statements.insert(sequence, (voted_object, evidence));
            }
            if evidence.is_none_or(|evidence| evidence == LossEvidence::Unanswered)
                && stored.request.plan.iter_writes().any(|object| object == input.object)
                && let Some(key) = stored.iter_inputs().find(|key| key.object == input.object)
                && let Some(entry) = self.log.find_entry(context, key)
            {
                self.vote_state.unexecuted_writes.insert(sequence, entry);
            }
            self.start_execution(context, outbox, sequence, Purpose::Substitute, None);
        }
        self.send_loss_vote(context, outbox, statements);
    }

    /// Returns the statements for the suspended requests that have waited too long for a copy. So each
    /// correct replica votes for a rejection or for the return of all inputs, and one has a quorum.
    fn list_overdue_suspensions(
        &self,
        context: &Context,
        detector: &LossDetector,
    ) -> BTreeMap<Sequence, (ObjectId, LossEvidence)> {
        if context.state.control.ordered_losses.is_empty() {
            return BTreeMap::new();
        }
        let create_statement = |stored: &StoredRequest| {
            let mut inputs = stored.iter_suspending_inputs(context);
            let input = inputs.find(|input| detector.is_return_overdue(context, input.object))?;
            Some((stored.sequence, (input.object, LossEvidence::Suspended)))
        };
        let undecided = self.log.iter_open().filter(|stored| stored.tally.get_trusted().is_none());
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
            if stored.tally.get_trusted().is_some_and(|outcome| outcome.result.is_ok())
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

    /// A write of a lost object that has failed leaves no version on which a later request can be
    /// executed. The disk says so, since a restart would otherwise lose the outcomes of those in flight.
    fn record_failed_writes(&mut self, outbox: &mut Outbox) {
        for (sequence, input) in std::mem::take(&mut self.vote_state.unexecuted_writes) {
            let Some(stored) = self.log.get(sequence) else { continue };
            match stored.tally.get_trusted().filter(|_| stored.tally.is_certified()) {
                Some(Outcome { result: Err(Failure::ObjectLost(_)), .. }) => {
                    self.vote_state.record_lost_input(input, sequence);
                    self.vote_state.start_save(outbox);
                }
                Some(_) => {}
                None => drop(self.vote_state.unexecuted_writes.insert(sequence, input)),
            }
        }
    }

    /// See [`StoredRequest::find_rebuild_mode`]. Returns `None` if no input is known to be lost.
    pub(super) fn find_rebuild_mode(&self, sequence: Sequence) -> Option<TaskMode> {
        self.log[sequence].find_rebuild_mode(self.lost_inputs.get(&sequence)?.lacks_service_input)
    }

    fn find_loss_evidence(
        &self,
        context: &Context,
        stored: &StoredRequest,
        input: LostInput,
    ) -> LossEvidence {
        let mut inputs = stored.iter_inputs().filter_map(|key| self.log.find_entry(context, key));
        let follows_loss = inputs
            .any(|input| self.vote_state.is_lost_before(input, stored.sequence))
            && !self.fingerprints.is_recorded(stored.sequence);
        if follows_loss || self.is_unanswered(stored.sequence) {
            return LossEvidence::Unanswered;
        }
        if self.fingerprints.is_object_lost(stored.sequence) {
            return LossEvidence::Unexecuted;
        }
        // Release 0.2 recorded the checksum of the whole outcome.
        let write_digests = self.list_overwritten_digests(context, stored);
        let is_recorded_failure = |input: ObjectVersion| {
            let result = Err(Failure::ObjectLost(input.object));
            let outcome =
                Outcome { write_digests: write_digests.clone(), ..Outcome::from_result(result) };
            self.fingerprints.is_equal(stored.sequence, &stored.request.plan, &outcome)
        };
        if stored.iter_inputs().any(is_recorded_failure) {
            return LossEvidence::Unexecuted;
        }
        let plan = &stored.request.plan;
        let is_recoverable = !input.lacks_service_input
            && plan.iter_writes().any(ObjectId::is_key_index_node)
            && !plan.iter_writes().all(ObjectId::is_key_index_node);
        let result = self.fingerprints.find_result(stored.sequence).filter(|_| is_recoverable);
        result.map_or(LossEvidence::MaybeAnswered, LossEvidence::Certified)
    }

    /// Returns the write digests of an outcome that changes nothing. The inputs are certified.
    fn list_overwritten_digests(&self, context: &Context, stored: &StoredRequest) -> Vec<Digest> {
        let find_digest = |object| {
            let digest = self.log.find_overwritten_digest(context, stored, object);
            digest.unwrap_or_else(|| Object::default().digest())
        };
        stored.request.plan.iter_writes().map(find_digest).collect()
    }
}

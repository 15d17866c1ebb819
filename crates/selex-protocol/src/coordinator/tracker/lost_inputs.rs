//! Ends the requests that cannot be executed because an input is lost.
//!
//! [`Failure::ObjectLost`] says that a request changed nothing, so it is given only if at most f
//! replicas can have had another result. Otherwise a client may have accepted one, and the request gets
//! [`Failure::OutcomeLost`], which loses the objects that it writes. If those are lost anyway, one such
//! replica suffices for that, since the other f may deny their results.

use selex_types::NoResultCause::{InputLost, LossCertified, ResultLost};
use selex_types::{
    Digest, Failure, NoResultCause, Object, ObjectId, ObjectVersion, Outcome, Revision, Sequence,
    TaskMode,
};

use super::log::{Execution, Purpose};
use super::{RequestLog, RequestTracker, StoredRequest};
use crate::coordinator::loss_detector::LostVersions;
use crate::coordinator::{Context, Outbox};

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
    /// Takes the requests that need one of `lost` from the workers, and ends those that can be
    /// decided. With `has_new_losses` it also checks the certified requests.
    pub fn handle_lost_inputs(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        lost: &LostVersions,
        has_new_losses: bool,
    ) {
        self.record_failed_writes(outbox);
        if lost.is_empty() {
            return;
        }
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
            if stored.tally.get_trusted().is_some()
                || stored.execution != Execution::NotStarted
                || !self.log.are_inputs_certified(stored)
            {
                continue;
            }
            let cause = (!input.precedes_request).then(|| self.find_loss_cause(context, stored));
            if let Some(cause) = cause {
                self.statements.set_own_cause(context, sequence, cause);
            }
            if cause.is_none_or(|cause| cause == InputLost)
                && stored.request.plan.iter_writes().any(|object| object == input.object)
                && let Some(key) = stored.iter_inputs().find(|key| key.object == input.object)
                && let Some(entry) = self.log.find_entry(context, key)
            {
                self.vote_state.unexecuted_writes.insert(sequence, entry);
            }
            self.start_execution(context, outbox, sequence, Purpose::Substitute, None);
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

    /// Returns how a request with a lost input fails, once that is decided.
    pub(super) fn find_loss_mode(&self, context: &Context, sequence: Sequence) -> Option<TaskMode> {
        let &LostInput { object, precedes_request, .. } = self.lost_inputs.get(&sequence)?;
        let find_senders = |causes| self.statements.find_senders(sequence, causes);
        let tally = &self.log[sequence].tally;
        let failed = tally.find_senders(|outcome| {
            // Under an idempotency key, that failure yields to the key's earlier outcome.
            matches!(outcome.result, Err(Failure::ObjectLost(_) | Failure::Repeated { .. }))
        });
        let failed = failed.union(find_senders(&[LossCertified]));
        let all = context.quorums.all();
        let restarted = find_senders(&[ResultLost]);
        let uncertain = all.difference(failed.union(find_senders(&[InputLost])));
        if precedes_request || failed.len() >= context.quorums.weak() || uncertain.is_empty() {
            return Some(TaskMode::Fail(Box::new(Failure::ObjectLost(object))));
        }
        if uncertain.len() < context.quorums.weak()
            && uncertain.difference(restarted).is_empty()
            && uncertain.intersection(tally.get_senders()).is_empty()
        {
            return Some(TaskMode::FailOrLose(object));
        }
        let senders =
            find_senders(&[InputLost, ResultLost, LossCertified]).union(tally.get_senders());
        (senders == all).then(|| TaskMode::Fail(Box::new(Failure::OutcomeLost)))
    }

    fn find_loss_cause(&self, context: &Context, stored: &StoredRequest) -> NoResultCause {
        let mut inputs = stored.iter_inputs().filter_map(|key| self.log.find_entry(context, key));
        let follows_loss = inputs
            .any(|input| self.vote_state.is_lost_before(input, stored.sequence))
            && !self.fingerprints.is_recorded(stored.sequence);
        if follows_loss || self.is_unanswered(stored.sequence) {
            return InputLost;
        }
        if self.fingerprints.is_object_lost(stored.sequence) {
            return LossCertified;
        }
        // Release 0.2 recorded the checksum of the whole outcome.
        let write_digests = self.list_overwritten_digests(context, stored);
        let is_recorded_failure = |input: ObjectVersion| {
            let result = Err(Failure::ObjectLost(input.object));
            let outcome =
                Outcome { write_digests: write_digests.clone(), ..Outcome::from_result(result) };
            self.fingerprints.is_equal(stored.sequence, &stored.request.plan, &outcome)
        };
        if stored.iter_inputs().any(is_recorded_failure) { LossCertified } else { ResultLost }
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

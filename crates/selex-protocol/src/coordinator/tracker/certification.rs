//! Receipts: trusting an outcome and certifying it.

use std::sync::Arc;

use selex_types::limits::{MAX_KEYED_REPLY_BYTES, MAX_TEXT_BYTES};
use selex_types::{
    Answer, Failure, Outcome, OutcomeDigest, Plan, ReceiptBatch, ReceiptContent, ReplicaId,
    ReplicaSet, Sequence, ServerMessage, Stage, WorkerAddress, WorkerId, WrongReceipt,
};

use super::RequestTracker;
use super::log::{Execution, Purpose};
use super::receipts::SharedReceipt;
use super::tally::Tally;
use crate::PeerError;
use crate::coordinator::prefetching::{GROUP_LENGTH, Group};
use crate::coordinator::{Action, Context, Event, Observation, Outbox};

impl RequestTracker {
    /// Counts the receipts of `batch` up to the first malformed one.
    pub fn handle_receipt_batch(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sender: ReplicaId,
        batch: &ReceiptBatch,
    ) -> Result<(), PeerError> {
        let mut result = Ok(());
        let receipts = batch.iter_as().map_while(|receipt| {
            receipt.map_err(|error| result = Err(PeerError::Malformed(error))).ok()
        });
        self.handle_receipts(context, outbox, sender, receipts);
        result
    }

    fn handle_receipts(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sender: ReplicaId,
        mut receipts: impl Iterator<Item = SharedReceipt>,
    ) {
        let mut group = Group::new();
        loop {
            group.extend(receipts.by_ref().take(GROUP_LENGTH));
            if group.is_empty() {
                return;
            }
            self.prefetch_tallies(group.iter().map(|receipt| match &receipt.content {
                ReceiptContent::Full { outcome, .. } => (receipt.sequence, Some(&**outcome)),
                ReceiptContent::Abbreviated(_) => (receipt.sequence, None),
            }));
            for receipt in group.drain(..) {
                self.handle_receipt(context, outbox, sender, receipt);
            }
        }
    }

    pub(super) fn handle_receipt(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sender: ReplicaId,
        receipt: SharedReceipt,
    ) {
        if receipt.sequence > context.state.position.sequence {
            return self.early_receipts.insert(sender, receipt);
        }
        let Some(stored) = self.log.get(receipt.sequence) else { return };
        if stored.executors.is_empty() {
            return;
        }
        let is_possible = match &receipt.content {
            ReceiptContent::Full { request_checksum, outcome } => {
                *request_checksum == stored.request.digest.into()
                    && is_outcome_possible(&stored.request.plan, outcome)
            }
            ReceiptContent::Abbreviated(_) => stored
                .find_abbreviation_recipients(context, sender)
                .contains(context.config.replica),
        };
        if !is_possible {
            outbox.reject_input(sender, PeerError::ImpossibleReceipt(receipt.sequence));
            let digest = match &receipt.content {
                ReceiptContent::Abbreviated(digest) => *digest,
                ReceiptContent::Full { outcome, .. } => OutcomeDigest::compute(
                    stored.descriptor.get_block_digest(),
                    receipt.sequence,
                    outcome,
                ),
            };
            return self.report_wrong_receipt(outbox, receipt.sequence, sender, digest);
        }
        let Some(receipt) = self.admit_receipt(context, outbox, sender, receipt) else { return };
        self.count_receipt(
            context,
            outbox,
            receipt.sequence,
            sender,
            receipt.worker,
            receipt.content,
        );
    }

    /// Counts the receipts that arrived before their requests' blocks.
    pub fn apply_early_receipts(&mut self, context: &Context, outbox: &mut Outbox) {
        for peer in context.get_peer_ids().iter() {
            let receipts = self.early_receipts.take_through(peer, context.state.position.sequence);
            self.handle_receipts(context, outbox, peer, receipts.into_iter());
        }
    }

    /// Counts a peer's receipt or this replica's own execution.
    pub(super) fn count_receipt(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
        sender: ReplicaId,
        worker: Option<WorkerId>,
        content: ReceiptContent<Arc<Outcome>>,
    ) {
        let stored = &mut self.log[sequence];
        let claim = match content {
            ReceiptContent::Abbreviated(digest) => (digest, None),
            ReceiptContent::Full { outcome, .. } => (
                OutcomeDigest::compute(stored.descriptor.get_block_digest(), sequence, &outcome),
                Some(outcome),
            ),
        };
        let tally = &mut stored.tally;
        let (was_trusted, was_certified) = (tally.get_trusted().is_some(), tally.is_certified());
        let known_wrong_senders = tally.find_wrong_senders();
        let is_own = sender == context.config.replica;
        if tally.add_receipt(sender, worker, claim, is_own, context.quorums.weak()).is_err() {
            // A forced abort has overruled this replica: in this request, whose aborting block it may
            // not have applied yet, or in an earlier one whose outputs it has used.
            let aborters = tally.find_senders(|outcome| outcome.result == Err(Failure::Aborted));
            if aborters.len() >= context.quorums.weak()
                || self.aborts.is_any_aborted_through(sequence)
            {
                return super::vote_state::halt_for_abort(outbox, sequence);
            }
            return outbox.push(Action::Halt(format!(
                "this replica's outcome of request {sequence} contradicts that of f + 1 replicas; \
                 the service is not deterministic, this machine is faulty, or the others have lost an \
                 input. A restart discards the outcome"
            )));
        }
        let (is_trusted, is_certified) = (tally.get_trusted().is_some(), tally.is_certified());
        let wrong_senders = tally.find_wrong_senders().difference(known_wrong_senders);
        let has_mismatch = tally.has_mismatch();
        if stored.timing.first_receipt_at.is_none() {
            self.start_hedge_timer(context, sequence);
        }
        if let Some(worker) = worker
            && !self.log.remove_expected(sequence, ReplicaSet::single(sender)).is_empty()
            && !is_own
        {
            self.report_receipt(
                context,
                outbox,
                sequence,
                WorkerAddress { replica: sender, worker },
            );
        }

        for sender in wrong_senders.iter() {
            let digest = self.log[sequence].tally.find_digest(sender).unwrap_or_default();
            self.report_wrong_receipt(outbox, sequence, sender, digest);
        }
        if is_trusted && !was_trusted {
            self.handle_trusted_outcome(context, outbox, sequence);
        }
        if is_certified && !was_certified {
            self.handle_certification(context, outbox, sequence);
        }
        let stored = &self.log[sequence];
        if !is_certified && has_mismatch && !stored.timing.is_late {
            self.escalate_request(context, outbox, sequence, 0);
        }
        self.log.close_if_complete(sequence);
    }

    /// Certifies a request with its `tally` from before a state sync.
    pub(super) fn restore_certified_tally(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
        tally: Tally,
    ) {
        self.log[sequence].tally = tally;
        self.handle_trusted_outcome(context, outbox, sequence);
        self.handle_certification(context, outbox, sequence);
        self.log.close_if_complete(sequence);
    }

    /// Tells the failure detector the lag of an expected receipt.
    fn report_receipt(
        &self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
        producer: WorkerAddress,
    ) {
        let (stored, replica) = (&self.log[sequence], producer.replica);
        let lag = stored.timing.get_lag(context.now).unwrap_or_default();
        if stored.timing.has_low_priority && lag > context.suspicion.hedge_delay {
            return;
        }
        // Lateness counts against a bucket's owner, so a sibling's receipt must clear it. Without
        // lateness, the lookup is not worth its cache miss.
        let has_slow_workers = context.suspicion.slow_worker_replicas.contains(replica);
        let worker = if has_slow_workers || context.suspicion.suspected.contains(replica) {
            self.owners[replica.index()].get_owner(stored.assignment.get_anchor(replica).bucket)
        } else {
            Some(producer.worker)
        };
        if let Some(worker) = worker {
            outbox.observe(replica, Observation::Receipt { worker, sequence, lag });
        }
    }

    /// Completes the session's result and replies, once the outcome is first trusted.
    pub(super) fn handle_trusted_outcome(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
    ) {
        let stored = &mut self.log[sequence];
        let outcome = stored.tally.get_trusted().expect("the outcome is trusted");
        // The replicas decide these together, so they say nothing of the service's logic. A repeat's
        // key becomes unresolved if a block replaces the outcome of its first use.
        let is_imposed = outcome.result.as_ref().is_err_and(|failure| {
            failure.is_imposed() || matches!(failure, Failure::IdempotencyKeyUnresolved { .. })
        });
        let has_changed = self.fingerprints.is_recorded(sequence)
            && !self.fingerprints.is_equal(sequence, &stored.request.plan, outcome);
        if has_changed && outcome.result == Err(Failure::Aborted) {
            tracing::error!(%sequence, "an abort has replaced a certified outcome");
            self.fingerprints.discard_from(sequence);
        } else if has_changed && !is_imposed && !outcome.has_lost_output() {
            return outbox.push(Action::Halt(format!(
                "request {sequence} has another outcome than before the restart, so the service's \
                 logic has changed without a new logic version; start the previous binary"
            )));
        }
        let result = stored.descriptor.result_slot.0.get_or_init(|| outcome.result.clone());
        let shared = stored.tally.get_first_outcome().expect("the outcome is trusted");
        // Last, since a job that finds it reads the result slot too.
        stored.descriptor.outcome.get_or_init(|| shared.clone());
        let executors = stored.executors;
        let is_replier = executors.is_empty()
            || executors.contains(context.config.replica)
            || stored.execution != Execution::NotStarted
            || !executors.difference(stored.tally.get_senders()).is_empty();
        for (connection, has_polled) in std::mem::take(&mut stored.subscribers.0) {
            if is_replier || has_polled {
                let answer = Answer::Ordered { sequence, result: result.clone() };
                let reply = ServerMessage::Reply {
                    request_digest: stored.descriptor.request.digest,
                    answer,
                };
                outbox.send_to_client(connection, reply);
            }
        }
        self.resolve_waiting_workers(context, outbox, sequence);
    }

    fn handle_certification(&mut self, context: &Context, outbox: &mut Outbox, sequence: Sequence) {
        self.log.record_certification(sequence);
        let stored = &self.log[sequence];
        let outcome = stored.tally.get_trusted().expect("a certified outcome is trusted");
        self.fingerprints.record_certified(sequence, &stored.request.plan, outcome);
        if let Err(Failure::ObjectLost(object)) = outcome.result
            && let Some(input) = stored.iter_inputs().find(|input| input.object == object)
        {
            outbox.emit(Event::LossCertified(input));
        }
        stored.report_if_finished(context, outbox);
        let wait = context.now.duration_since(stored.timing.ordered_at);
        if let Some(executed_at) = stored.timing.executed_at {
            outbox.stages.record_duration(Stage::Reply, context.now.duration_since(executed_at));
        }
        outbox.counters.certified_request_count += 1;
        outbox.counters.certification_wait_us += wait.as_micros() as u64;
        if let Some(ordering_wait_us) = stored.timing.ordering_wait_us {
            outbox.counters.timed_call_count += 1;
            outbox.counters.call_wait_us += u64::from(ordering_wait_us) + wait.as_micros() as u64;
        }
        if let Some(received_at) = stored.request.received_at {
            match stored
                .request
                .call_progress
                .has_timed_out(context.now.duration_since(received_at))
            {
                true => outbox.counters.late_reply_count += 1,
                false => outbox.counters.timely_reply_count += 1,
            }
        }
        if matches!(stored.execution, Execution::Running(_, Purpose::Substitute | Purpose::Hedge)) {
            self.cancel_execution(context, outbox, sequence);
        }
    }

    fn report_wrong_receipt(
        &self,
        outbox: &mut Outbox,
        sequence: Sequence,
        sender: ReplicaId,
        digest: OutcomeDigest,
    ) {
        let stored = &self.log[sequence];
        let certified = stored.tally.get_trusted_digest().filter(|_| stored.tally.is_certified());
        let receipt = WrongReceipt::new(sequence, stored.request.digest, certified, digest);
        outbox.counters.wrong_receipt_count += 1;
        outbox.observe(sender, Observation::WrongReceipt(receipt));
    }
}

/// Returns whether an execution of `plan` can have `outcome`. This bounds what a peer can store.
fn is_outcome_possible(plan: &Plan, outcome: &Outcome) -> bool {
    let has_key = || plan.iter_writes().any(|object| object.is_key_table());
    outcome.write_digests.len() == plan.iter_writes().count()
        && outcome.size_classes.0.len() <= plan.accesses.len()
        && match &outcome.result {
            Ok(reply) => reply.len() <= plan.max_reply_bytes as usize,
            // The key's first use may have had another encoding, and so another plan.
            Err(Failure::Repeated { reply, .. }) if has_key() => {
                reply.len() <= MAX_KEYED_REPLY_BYTES
            }
            Err(Failure::Repeated { .. } | Failure::Admin(_)) => false,
            Err(Failure::Service(message)) => message.len() <= MAX_TEXT_BYTES,
            Err(failure) => failure.is_from_execution() || has_key(),
        }
}

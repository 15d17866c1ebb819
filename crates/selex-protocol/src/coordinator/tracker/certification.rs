//! Receipts: trusting an outcome and certifying it.

use selex_types::{
    EncodedOutcome, Failure, Outcome, OutcomeDigest, OutcomeSlice, Receipt, ReceiptBatch,
    ReceiptContent, ReplicaId, ReplicaSet, Sequence, Stage, WorkerAddress, WorkerId, WrongReceipt,
    append_encoded,
};

use super::RequestTracker;
use super::log::{Execution, Purpose};
use super::tally::{Statement, Tally};
use crate::PeerError;
use crate::coordinator::prefetching::GROUP_LENGTH;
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
        let receipts = batch.iter_encoded().map_while(|receipt| {
            receipt.map_err(|error| result = Err(PeerError::Malformed(error))).ok()
        });
        self.handle_receipts(context, outbox, sender, receipts);
        result
    }

    fn handle_receipts<'a>(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sender: ReplicaId,
        mut receipts: impl Iterator<Item = Receipt<OutcomeSlice<'a>>>,
    ) {
        let mut group = Vec::with_capacity(GROUP_LENGTH);
        loop {
            group.clear();
            for receipt in receipts.by_ref().take(GROUP_LENGTH) {
                self.prefetch_request(receipt.sequence);
                group.push(receipt);
            }
            group.iter().for_each(|receipt| self.prefetch_summary(receipt.sequence));
            group.iter().for_each(|receipt| self.handle_receipt(context, outbox, sender, receipt));
            if group.len() < GROUP_LENGTH {
                return;
            }
        }
    }

    #[inline]
    pub(super) fn handle_receipt(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sender: ReplicaId,
        receipt: &Receipt<OutcomeSlice>,
    ) {
        let &Receipt { sequence, worker, ref content, authenticator } = receipt;
        if sequence > context.state.position.sequence {
            return self.early_receipts.insert(sender, receipt.map_outcome(|it| it.copy()));
        }
        let Some(stored) = self.log.get(sequence).filter(|it| !it.executors.is_empty()) else {
            return;
        };
        let (digest, outcome, is_possible) = match *content {
            ReceiptContent::Full { request_checksum, outcome } => (
                OutcomeDigest::compute(stored.descriptor.get_block_digest(), sequence, outcome),
                Some(outcome),
                request_checksum == stored.summary.digest.into()
                    && stored.summary.is_outcome_possible(outcome),
            ),
            ReceiptContent::Abbreviated(digest) => {
                let recipients = stored.find_abbreviation_recipients(context, sender);
                (digest, None, recipients.contains(context.config.replica))
            }
        };
        if !is_possible {
            outbox.reject_input(sender, PeerError::ImpossibleReceipt(sequence));
            self.report_wrong_receipt(outbox, sequence, sender, digest);
        } else if self.admit_receipt(context, outbox, sender, receipt) {
            if let Some(authenticator) = authenticator {
                self.log[sequence].add_authenticator(sender, authenticator);
            }
            let statement = Statement { sender, worker, digest, outcome, is_own: false };
            self.count_statement(context, outbox, sequence, &statement);
        }
    }

    /// Counts the receipts that arrived before their requests' blocks.
    pub fn apply_early_receipts(&mut self, context: &Context, outbox: &mut Outbox) {
        for peer in context.get_peer_ids().iter() {
            let receipts = self.early_receipts.take_through(peer, context.state.position.sequence);
            let receipts = receipts.iter().map(|it| it.map_outcome(EncodedOutcome::as_slice));
            self.handle_receipts(context, outbox, peer, receipts);
        }
    }

    pub(super) fn count_own_outcome(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
        worker: WorkerId,
        outcome: &Outcome,
    ) {
        let mut bytes = std::mem::take(&mut self.encoding_buffer);
        bytes.clear();
        append_encoded(&mut bytes, outcome);
        let outcome = OutcomeSlice::read(&mut &bytes[..]).expect("the encoding is valid");
        let block_digest = self.log[sequence].descriptor.get_block_digest();
        let statement = Statement {
            sender: context.config.replica,
            worker: Some(worker),
            digest: OutcomeDigest::compute(block_digest, sequence, outcome),
            outcome: Some(outcome),
            is_own: true,
        };
        self.count_statement(context, outbox, sequence, &statement);
        self.encoding_buffer = bytes;
    }

    #[inline]
    pub(super) fn count_statement(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
        statement: &Statement,
    ) {
        let stored = &mut self.log[sequence];
        let tally = &mut stored.tally;
        let (was_trusted, was_certified) = (tally.is_trusted(), tally.is_certified());
        let known_wrong_senders = tally.find_wrong_senders();
        if tally.add_receipt(statement, context.quorums.weak(), &mut self.outcomes).is_err() {
            return self.halt_for_contradiction(context, outbox, sequence);
        }
        let (is_trusted, is_certified) = (tally.is_trusted(), tally.is_certified());
        let wrong_senders = tally.find_wrong_senders().difference(known_wrong_senders);
        let needs_substitutes = !is_certified && tally.has_mismatch() && !stored.timing.is_late;
        if stored.timing.first_receipt_at.is_none() {
            self.start_hedge_timer(context, sequence);
        }
        let replica = statement.sender;
        if let Some(worker) = statement.worker
            && !self.log.remove_expected(sequence, ReplicaSet::single(replica)).is_empty()
            && !statement.is_own
        {
            self.report_receipt(context, outbox, sequence, WorkerAddress { replica, worker });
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
        if needs_substitutes {
            self.escalate_request(context, outbox, sequence, 0);
        }
        if is_certified {
            self.log.close_if_complete(sequence);
        }
    }

    #[cold]
    fn halt_for_contradiction(&self, context: &Context, outbox: &mut Outbox, sequence: Sequence) {
        // A forced abort has overruled this replica: in this request, whose aborting block it may
        // not have applied yet, or in an earlier one whose outputs it has used.
        let is_abort =
            |outcome: &EncodedOutcome| outcome.decode_failure() == Some(Failure::Aborted);
        if self.log[sequence].tally.find_senders(is_abort).len() >= context.quorums.weak()
            || self.aborts.is_any_aborted_through(sequence)
        {
            return super::vote_state::halt_for_abort(outbox, sequence);
        }
        outbox.push(Action::Halt(format!(
            "this replica's outcome of request {sequence} contradicts that of f + 1 replicas; \
             the service is not deterministic, this machine is faulty, or the others have lost an \
             input. A restart discards the outcome"
        )))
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

    /// Replies, once the outcome is first trusted.
    pub(super) fn handle_trusted_outcome(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
    ) {
        if self.fingerprints.is_recorded(sequence) && !self.check_fingerprint(outbox, sequence) {
            return self.log[sequence].subscribers.0.clear();
        }
        self.send_replies(context, outbox, sequence);
        self.resolve_waiting_workers(context, outbox, sequence);
    }

    /// Compares the trusted outcome with the one from before this start. Returns false after a halt.
    #[cold]
    fn check_fingerprint(&mut self, outbox: &mut Outbox, sequence: Sequence) -> bool {
        let stored = &self.log[sequence];
        let Some(outcome) = stored.tally.get_trusted().map(EncodedOutcome::as_slice) else {
            return true;
        };
        if self.fingerprints.is_equal(sequence, &stored.summary.omitted_writes, outcome) {
            return true;
        }
        match outcome.decode_failure() {
            Some(Failure::Aborted) => {
                tracing::error!(%sequence, "an abort has replaced a certified outcome");
                self.fingerprints.discard_from(sequence);
            }
            // The replicas decide these together, so they say nothing of the service's logic. A
            // repeat's key becomes unresolved if a block replaces the outcome of its first use.
            Some(Failure::IdempotencyKeyUnresolved { .. }) => {}
            Some(failure) if failure.is_imposed() => {}
            _ if outcome.has_lost_output() => {}
            _ => {
                outbox.push(Action::Halt(format!(
                    "request {sequence} has another outcome than before the restart, so the service's \
                     logic has changed without a new logic version; start the previous binary"
                )));
                return false;
            }
        }
        true
    }

    fn handle_certification(&mut self, context: &Context, outbox: &mut Outbox, sequence: Sequence) {
        self.log.record_certification(sequence);
        self.relay_reply(context, outbox, sequence);
        let stored = &self.log[sequence];
        let summary = &stored.summary;
        let Some(outcome) = stored.tally.get_trusted() else { return };
        self.fingerprints.record_certified(sequence, &summary.omitted_writes, outcome.as_slice());
        if let Some(Failure::ObjectLost(object)) = outcome.decode_failure()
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
        if let Some(received_at) = summary.received_at {
            match summary.call_progress.has_timed_out(context.now.duration_since(received_at)) {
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

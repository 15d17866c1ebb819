//! Receipts: believing an outcome, certifying it, and answering peers that lack it.

use selex_types::limits::MAX_TEXT_BYTES;
use selex_types::{
    Answer, Failure, FaultKind, Outcome, Plan, Receipt, ReplicaId, ReplicaSet, Sequence,
    ServerMessage, WorkerId, get_encoded_length,
};

use super::log::{Execution, Purpose};
use super::{Action, Coordinator};

/// What answering a query for one receipt costs the asker's budget, beyond the receipt's size.
const QUERY_OVERHEAD_BYTES: usize = 128;

impl Coordinator {
    pub(super) fn handle_receipts(&mut self, sender: ReplicaId, receipts: Vec<Receipt>) {
        self.handle_in_groups(
            receipts,
            |this, group| {
                this.prefetch_tallies(
                    group.iter().map(|receipt| (receipt.sequence, &receipt.outcome)),
                )
            },
            |this, receipt| this.handle_receipt(sender, receipt),
        );
    }

    fn handle_receipt(&mut self, sender: ReplicaId, receipt: Receipt) {
        if receipt.sequence > self.state.position.sequence {
            return self.peers.buffer_receipt(sender, receipt);
        }
        let Some(stored) = self.log.get(receipt.sequence) else { return };
        if stored.assignment.executors.is_empty() {
            return;
        }
        if receipt.request_digest != stored.request.digest
            || !is_outcome_possible(&stored.request.plan, &receipt.outcome)
        {
            return self.record_wrong_receipts(ReplicaSet::single(sender));
        }
        self.count_receipt(receipt.sequence, sender, receipt.worker, receipt.outcome);
    }

    /// Counts the receipts that arrived before their requests' blocks.
    pub(super) fn apply_early_receipts(&mut self) {
        for peer in self.outbox.peers.iter() {
            let pop_receipt = || self.peers.pop_receipt(peer, self.state.position.sequence);
            let receipts = std::iter::from_fn(pop_receipt).collect();
            self.handle_receipts(peer, receipts);
        }
    }

    pub(super) fn handle_receipt_query(&mut self, sender: ReplicaId, sequences: Vec<Sequence>) {
        let mut receipts = Vec::new();
        for sequence in sequences {
            let receipt = match self.log.get(sequence) {
                Some(stored) => stored.create_receipt(),
                None => self.retention.history.create_receipt(sequence),
            };
            let byte_count = QUERY_OVERHEAD_BYTES + receipt.as_ref().map_or(0, get_encoded_length);
            if !self.peers.charge_budget(sender, byte_count) {
                break;
            }
            receipts.extend(receipt);
        }
        self.outbox.send_receipts(ReplicaSet::single(sender), receipts, true);
    }

    /// Counts a peer's receipt or this replica's own execution.
    pub(super) fn count_receipt(
        &mut self,
        sequence: Sequence,
        sender: ReplicaId,
        worker: Option<WorkerId>,
        outcome: Outcome,
    ) {
        let stored = &mut self.log[sequence];
        let tally = &mut stored.tally;
        let (was_believed, was_certified) = (tally.get_believed().is_some(), tally.is_certified());
        let known_wrong_senders = tally.find_wrong_senders();
        let is_own = sender == self.config.replica;
        if tally.add_receipt(sender, worker, outcome, is_own, self.quorums.weak()).is_err() {
            return self.outbox.push(Action::Halt(format!(
                "this replica's outcome of request {sequence} contradicts that of f + 1 replicas; \
                 the service is not deterministic, or this machine is faulty"
            )));
        }
        let (is_believed, is_certified) = (tally.get_believed().is_some(), tally.is_certified());
        let wrong_senders = tally.find_wrong_senders().difference(known_wrong_senders);
        let has_mismatch = tally.has_mismatch();
        let latency = stored.timing.ready_at.map(|ready_at| self.clock.duration_since(ready_at));
        if worker.is_some()
            && !self.log.remove_expected(sequence, ReplicaSet::single(sender)).is_empty()
        {
            self.health.record_delivery(sender, sequence, latency);
        }

        self.record_wrong_receipts(wrong_senders);
        if is_believed && !was_believed {
            self.handle_belief(sequence);
        }
        if is_certified && !was_certified {
            self.handle_certification(sequence);
        }
        let stored = &self.log[sequence];
        if !is_certified && has_mismatch && !stored.timing.is_late {
            self.escalate_request(sequence, 0);
        } else if is_certified && stored.timing.expected.is_empty() && !stored.is_running() {
            self.log.open.remove(&sequence);
        }
    }

    /// Completes the session's result and replies, once the outcome is first believed.
    pub(super) fn handle_belief(&mut self, sequence: Sequence) {
        let stored = &mut self.log[sequence];
        let outcome = stored.tally.get_believed().expect("the outcome is believed");
        let result = stored.result_slot.0.get_or_init(|| outcome.result.clone());
        let executors = stored.assignment.executors;
        let is_replier = executors.is_empty()
            || executors.contains(self.config.replica)
            || stored.execution != Execution::NotStarted
            || !executors.difference(stored.tally.get_senders()).is_empty();
        for (connection, has_polled) in std::mem::take(&mut stored.subscribers.0) {
            if is_replier || has_polled {
                let answer = Answer::Ordered { sequence, result: result.clone() };
                let reply = ServerMessage::Reply { request_digest: stored.request.digest, answer };
                self.outbox.send_to_client(connection, reply);
            }
        }
        self.resolve_waiting_workers(sequence);
    }

    fn handle_certification(&mut self, sequence: Sequence) {
        self.log.record_certification(sequence);
        let stored = &self.log[sequence];
        let wait = self.clock.duration_since(stored.timing.ordered_at);
        self.counters.certified_request_count += 1;
        self.counters.certification_wait_us += wait.as_micros() as u64;
        if matches!(stored.execution, Execution::Running(_, Purpose::Substitute)) {
            self.cancel_execution(sequence);
        }
    }

    fn record_wrong_receipts(&mut self, senders: ReplicaSet) {
        for sender in senders.iter() {
            self.counters.wrong_receipt_count += 1;
            self.health.record_fault(sender, FaultKind::WrongOutcome, self.clock);
        }
    }
}

/// Returns whether an execution of `plan` can have `outcome`. This bounds what a peer can store.
fn is_outcome_possible(plan: &Plan, outcome: &Outcome) -> bool {
    outcome.write_digests.len() == plan.iter_writes().count()
        && match &outcome.result {
            Ok(reply) => reply.len() <= plan.max_reply_bytes as usize,
            Err(Failure::Service(message)) => message.len() <= MAX_TEXT_BYTES,
            Err(_) => false,
        }
}

//! Adds ordered requests to the log, and starts this replica's part in them.

use std::sync::Arc;
use std::time::Duration;

use selex_types::{Command, Outcome, ReplicaSet, Sequence};

use super::RequestTracker;
use super::exceptions::LazyExceptions;
use super::log::{Execution, Purpose, StoredRequest, Timing};
use super::tally::Tally;
use crate::coordinator::admission::{PendingCall, PlannedRequest};
use crate::coordinator::state::{Assignment, OrderedRequest};
use crate::coordinator::{Context, Outbox};

impl RequestTracker {
    pub fn store_request(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        request: Arc<PlannedRequest>,
        ordered: OrderedRequest,
        call: PendingCall,
        is_late: bool,
    ) {
        let OrderedRequest { sequence, caller, logic_version, running_time, result_slot, decision } =
            ordered;
        if let (Command::Admin(command), Err(Ok(_))) = (&request.request.body.command, &decision) {
            self.apply_abort_command(command);
        }
        let (assignment, tally) = match decision {
            Ok(assignment) => (assignment, Tally::default()),
            Err(result) => (Assignment::default(), Tally::from_order(Outcome::from_result(result))),
        };
        outbox.counters.ordered_request_count += 1;
        outbox.counters.cross_object_request_count += u64::from(assignment.is_cross_object);
        outbox.counters.shared_write_count += u64::from(assignment.is_shared_write);
        let executors = assignment.executors;
        let retained = self.retained_tallies.pop_front_if(|(retained, _)| *retained == sequence);
        let is_late = is_late || retained.is_some();
        // Only f + 1 executors leave no receipt to spare, so only then is each one expected.
        let is_each_expected = !is_late && executors.len() == context.quorums.weak();
        let expected = if is_each_expected { executors } else { ReplicaSet::EMPTY };
        let queued_us = (expected.difference(context.suspicion.suspected).iter())
            .map(|executor| self.log.get_expected_cost_us(executor));
        let has_low_priority = request.request.body.has_low_priority();
        let queue_time = Duration::from_micros(
            queued_us.max().unwrap_or(0) / context.peers.get_median_thread_count(),
        ) * (1 + u32::from(has_low_priority));
        self.log.push(StoredRequest {
            sequence,
            block_digest: context.state.position.block_digest,
            block_time: context.state.position.time,
            running_time,
            caller,
            exceptions: LazyExceptions::default(),
            logic_version,
            charge: request.get_charge(assignment.input_bytes),
            request,
            assignment,
            result_slot,
            tally,
            execution: Execution::NotStarted,
            subscribers: call.subscribers,
            waiting_workers: Vec::new(),
            waiting_peers: ReplicaSet::EMPTY,
            timing: Timing {
                is_late,
                has_low_priority,
                ordering_wait: call.ordering_wait,
                ordered_at: context.now,
                queue_time,
                expected,
                ..Timing::default()
            },
        });
        if executors.is_empty() || is_late {
            self.discard_speculation(context, outbox, sequence);
        }
        if executors.is_empty() {
            self.handle_trusted_outcome(context, outbox, sequence);
        } else if let Some((_, tally)) = retained {
            self.restore_certified_tally(context, outbox, sequence, tally);
        } else if !is_late {
            self.begin_request(context, outbox, sequence);
        }
    }

    /// Starts this replica's part in a request that has just been ordered.
    fn begin_request(&mut self, context: &Context, outbox: &mut Outbox, sequence: Sequence) {
        let stored = &self.log[sequence];
        let executors = stored.assignment.executors;
        if self.log.are_inputs_certified(stored) {
            self.log[sequence].timing.ready_at = Some(context.now);
        } else {
            self.register_waiting_peers(sequence);
        }
        let is_confirmed = self.confirm_speculation(context, outbox, sequence);
        if executors.contains(context.config.replica) {
            self.loads.refill_budgets(context, self.log[sequence].get_charged_cost_us());
            if !is_confirmed {
                self.start_execution(context, outbox, sequence, Purpose::Assigned, None);
            }
        } else {
            self.escalate_request(context, outbox, sequence, 0);
        }
    }

    /// Makes sure that the executors of a request get this replica's receipts for its inputs early.
    fn register_waiting_peers(&mut self, sequence: Sequence) {
        let executors = self.log[sequence].assignment.executors;
        for index in 0..self.log[sequence].assignment.inputs.len() {
            let version = self.log[sequence].assignment.inputs[index];
            let Some(producer) = version.and_then(|version| self.log.get_mut(version)) else {
                continue;
            };
            let waiting_peers = executors.difference(producer.assignment.executors);
            producer.waiting_peers = producer.waiting_peers.union(waiting_peers);
        }
    }
}

//! Adds ordered requests to the log, and starts this replica's part in them.

use std::sync::Arc;

use selex_types::{Command, Outcome, ReplicaSet, Sequence, prefetch};

use super::RequestTracker;
use super::exceptions::LazyExceptions;
use super::log::{Execution, Purpose, StoredRequest, Timing};
use super::tally::Tally;
use crate::coordinator::admission::PendingCall;
use crate::coordinator::descriptor::{BlockDescriptors, SharedDescriptor};
use crate::coordinator::prefetching::GROUP_LENGTH;
use crate::coordinator::{Context, Outbox};

/// Returns whether `stored` writes an ordinary object, and this replica maintains all that it names.
fn is_own_write(context: &Context, stored: &StoredRequest) -> bool {
    let (placement, plan) = (&context.state.placement, &stored.request.plan);
    plan.iter_writes().any(|object| object.is_ordinary())
        && stored.assignment.anchors.iter().all(|anchor| {
            let maintainers = placement.get_maintainers(anchor.bucket, ReplicaSet::EMPTY);
            maintainers.contains(context.config.replica)
        })
}

impl RequestTracker {
    /// Stores the requests of a final block, each with one of `calls`.
    pub fn store_block(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        block: &Arc<BlockDescriptors>,
        calls: Vec<PendingCall>,
        is_late: bool,
    ) {
        // Each reference is an atomic operation, which would wait for the previous request's stores.
        let references = (0..block.requests.len()).map(|index| block.share_descriptor(index));
        let mut requests = Vec::from_iter(references).into_iter().zip(calls);
        for group in block.requests.chunks(GROUP_LENGTH) {
            group.iter().for_each(prefetch);
            self.prefetch_tasks(context, group.iter().map(|it| (&*it.request, &it.assignment)));
            for ((sequence, descriptor), call) in requests.by_ref().take(group.len()) {
                self.store_request(context, outbox, sequence, descriptor, call, is_late);
            }
        }
    }

    fn store_request(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
        descriptor: SharedDescriptor,
        call: PendingCall,
        is_late: bool,
    ) {
        let (assignment, decided) = (&descriptor.assignment, descriptor.decided_result.as_deref());
        if decided.is_some_and(Result::is_ok)
            && let Command::Admin(command) = &descriptor.request.request.body.command
        {
            self.apply_abort_command(command, descriptor.revision);
        }
        let tally = decided.map_or_else(Tally::default, |result| {
            Tally::from_order((&Outcome::from_result(result.clone())).into())
        });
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
        let saturate = |value: u128| u32::try_from(value).unwrap_or(u32::MAX);
        let timing = Timing {
            is_late,
            has_low_priority: descriptor.has_low_priority,
            ordering_wait_us: call.ordering_wait.map(|wait| saturate(wait.as_micros())),
            ordered_at: context.now,
            queued_cost_us: saturate(queued_us.max().unwrap_or(0).into()),
            expected,
            ..Timing::default()
        };
        self.log.push(StoredRequest {
            tally,
            timing,
            executors,
            charge: descriptor.charge,
            sequence,
            descriptor,
            execution: Execution::NotStarted,
            exceptions: LazyExceptions::default(),
            subscribers: call.subscribers,
            authenticators: Vec::new(),
            waiting_workers: Vec::new(),
            waiting_peers: ReplicaSet::EMPTY,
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
        let executors = stored.executors;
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
        } else if context.is_congested() && is_own_write(context, &self.log[sequence]) {
            // That saves fetching its pages. Each version that arrives starts a chain of such tasks.
            self.start_execution(context, outbox, sequence, Purpose::Replay, None);
        } else {
            self.escalate_request(context, outbox, sequence, 0);
        }
    }

    /// Makes sure that the executors of a request get this replica's receipts for its inputs early.
    fn register_waiting_peers(&mut self, sequence: Sequence) {
        let executors = self.log[sequence].executors;
        for index in 0..self.log[sequence].assignment.inputs.len() {
            let version = self.log[sequence].assignment.inputs[index];
            let Some(producer) = version.and_then(|version| self.log.get_mut(version)) else {
                continue;
            };
            let waiting_peers = executors.difference(producer.executors);
            producer.waiting_peers = producer.waiting_peers.union(waiting_peers);
        }
    }
}

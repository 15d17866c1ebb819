//! Applies final blocks: to the replicated state, to the log, and to this replica's own work.

use std::sync::Arc;
use std::time::Duration;

use selex_types::{Block, BucketId, Membership, Outcome, ReplicaSet, Timestamp};

use super::log::{Execution, Purpose, StoredRequest, Timing};
use super::pool::Subscribers;
use super::state::{Assignment, Inputs, OrderedRequest};
use super::tally::Tally;
use super::{Action, AgreementCommand, Coordinator, PlannedRequest};

/// A block is late if it arrives this long after its time, or this far behind f + 1 peers.
const MAX_BLOCK_AGE: Duration = Duration::from_secs(2);
pub(super) const MAX_HEIGHT_LAG: u64 = 32;

impl Coordinator {
    pub(super) fn handle_block(&mut self, now: Timestamp, block: Block) {
        if !self.has_state || block.height != self.state.position.height.next() {
            return;
        }
        let delay = now.duration_since(block.time);
        let is_late = delay > MAX_BLOCK_AGE
            || block.height.0 + MAX_HEIGHT_LAG < self.peers.get_vouched_height().0;
        let stored_cost_us = self.log.stored_cost_us;
        self.apply_block(block, is_late);
        if !is_late {
            self.pacing.record_block(delay, self.log.stored_cost_us - stored_cost_us);
        }
    }

    pub(super) fn apply_block(&mut self, block: Block, is_late: bool) {
        let planned = self.take_planned_block(&block);
        let demoted = self.state.control.get_demoted();
        let had_next_membership = self.state.control.next_membership.is_some();
        self.is_caught_up = !is_late;
        self.state.begin_block(&block);
        for report in &planned.reports {
            self.state.apply_report(self.config.cluster, report);
        }
        self.handle_standing_changes(demoted);
        let cost_us = planned.requests.iter().map(|request| u64::from(request.plan.cost_us)).sum();
        self.state.correct_loads(&planned.load_corrections_us, cost_us);
        self.handle_in_groups(
            planned.requests,
            |this, group| this.prefetch_inputs(group.iter().map(Arc::as_ref)),
            |this, request| this.apply_request(request, is_late),
        );
        if !had_next_membership && let Some(next) = self.state.control.next_membership.clone() {
            self.outbox.send_to_agreement(AgreementCommand::ScheduleMembership(next));
        }
        self.checkpoints.cuts.extend(self.state.end_block());
        self.update_membership();
        self.blocks.push_back(block);
        self.apply_early_receipts();
    }

    /// Returns the membership of the next block to apply, and any later one that is ordered.
    pub fn list_memberships(&self) -> Vec<Membership> {
        let control = &self.state.control;
        std::iter::once(&control.membership).chain(&control.next_membership).cloned().collect()
    }

    /// Adopts the replicated state's membership if it is the newest known.
    pub(super) fn update_membership(&mut self) {
        if self.state.control.membership.epoch > self.config.membership.epoch {
            self.adopt_membership(self.state.control.membership.clone());
        }
    }

    /// Switches links and signature checks to a newer membership.
    pub(super) fn adopt_membership(&mut self, membership: Membership) {
        let (replica, epoch) = (self.config.replica, membership.epoch);
        for peer in self.outbox.peers.iter() {
            if membership.get_member(peer) != self.config.membership.get_member(peer) {
                self.peers.forget_peer(peer);
                self.checkpoints.forget_voter(peer);
                self.health.begin_probation(peer, self.clock);
            }
        }
        self.config.membership = membership.clone();
        self.outbox.push(Action::SetMembership(membership));
        if self.config.membership.find_replica(self.config.key.public_key()) != Some(replica) {
            self.outbox.push(Action::Halt(format!(
                "replica {replica} was replaced in epoch {epoch}; this key is no longer a member"
            )));
        }
    }

    fn apply_request(&mut self, request: Arc<PlannedRequest>, is_late: bool) {
        let subscribers = self.pool.remove(request.digest).map(|pooled| pooled.subscribers);
        let subscribers = subscribers.unwrap_or_default();
        match self.state.apply_request(&request) {
            Ok(ordered) => self.store_request(request, ordered, subscribers, is_late),
            Err(disposition) => self.answer_subscribers(request.digest, subscribers, disposition),
        }
    }

    fn store_request(
        &mut self,
        request: Arc<PlannedRequest>,
        ordered: OrderedRequest,
        subscribers: Subscribers,
        is_late: bool,
    ) {
        let OrderedRequest { sequence, caller, result_slot, decision } = ordered;
        let (assignment, tally) = match decision {
            Ok(assignment) => (assignment, Tally::default()),
            Err(result) => {
                let assignment = Assignment {
                    inputs: Inputs::new(),
                    primary_bucket: BucketId::SHARED,
                    executors: ReplicaSet::EMPTY,
                    is_shared_write: false,
                    is_cross_object: false,
                };
                (assignment, Tally::from_order(Outcome { result, write_digests: Vec::new() }))
            }
        };
        self.counters.ordered_request_count += 1;
        self.counters.cross_object_request_count += u64::from(assignment.is_cross_object);
        self.counters.shared_write_count += u64::from(assignment.is_shared_write);
        let executors = assignment.executors;
        // Only f + 1 executors leave no receipt to spare, so only then is each one expected.
        let is_each_expected = !is_late && executors.len() == self.quorums.weak();
        let expected = if is_each_expected { executors } else { ReplicaSet::EMPTY };
        let queued_us = (expected.difference(self.health.get_suspected()).iter())
            .map(|executor| self.log.get_expected_cost_us(executor));
        let queue_time = Duration::from_micros(
            queued_us.max().unwrap_or(0) / self.peers.get_median_thread_count(),
        );
        self.log.push(StoredRequest {
            sequence,
            block_time: self.state.position.time,
            caller,
            charge: request.get_charge(),
            request,
            assignment,
            result_slot,
            tally,
            execution: Execution::NotStarted,
            subscribers,
            waiting_workers: Vec::new(),
            waiting_peers: ReplicaSet::EMPTY,
            timing: Timing {
                is_late,
                ordered_at: self.clock,
                queue_time,
                expected,
                ..Timing::default()
            },
        });
        if executors.is_empty() {
            self.handle_belief(sequence);
        } else if !is_late {
            self.begin_request(sequence);
        }
    }

    /// Starts this replica's part in a request that has just been ordered.
    fn begin_request(&mut self, sequence: selex_types::Sequence) {
        let stored = &self.log[sequence];
        let executors = stored.assignment.executors;
        if self.log.are_inputs_certified(stored) {
            self.log[sequence].timing.ready_at = Some(self.clock);
        } else {
            self.register_waiting_peers(sequence);
        }
        if executors.contains(self.config.replica) {
            self.start_execution(sequence, Purpose::Assigned, None);
        } else if !executors.intersection(self.health.get_suspected()).is_empty() {
            self.escalate_request(sequence, 0);
        }
    }

    /// Makes sure that the executors of a request get this replica's receipts for its inputs early.
    fn register_waiting_peers(&mut self, sequence: selex_types::Sequence) {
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

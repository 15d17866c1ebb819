//! Proposed and final blocks, and the checkpoints that replace them.

use std::sync::Arc;

use selex_types::{
    Block, ClientTable, Membership, Now, ProposedPayload, ReplicaSet, Snapshot, Timestamp,
};

use super::{BlockVerdict, OrderingAction, OrderingHalf, Speculator};
use crate::coordinator::admission::{PendingCall, PlannedBlock};
use crate::coordinator::descriptor::{BlockDescriptors, RequestDescriptor};
use crate::coordinator::exchange::{AppliedBlock, OrderingEvent};
use crate::coordinator::monitor::compute_stall_threshold;
use crate::coordinator::prefetching::GROUP_LENGTH;
use crate::coordinator::state::ReplicatedState;
use crate::coordinator::{AgreementCommand, DecodedBlock};

/// A block is late if it is this far behind f + 1 peers, or older than the ordering delay explains.
const MAX_HEIGHT_LAG: u64 = 32;

impl OrderingHalf {
    /// Returns the payload of a block at `time` that follows `ancestors`, the blocks not yet applied.
    pub fn propose(&mut self, now: Now, time: Timestamp, ancestors: &[Block]) -> ProposedPayload {
        self.advance_clock(now);
        let contents = &mut self.proposal_contents;
        let Some(block) = self.admission.propose(&self.context, contents, time, ancestors) else {
            return ProposedPayload::default();
        };
        self.speculator.set_proposal(block.clone(), None);
        self.admission.update_block_interval(&self.context, &mut self.outbox);
        ProposedPayload { bytes: block.payload.clone(), copies: block.copies.clone() }
    }

    /// Decides whether to vote for `block`, which follows `ancestors`.
    pub fn check_block(
        &mut self,
        now: Now,
        block: &DecodedBlock,
        ancestors: &[Block],
    ) -> BlockVerdict {
        self.advance_clock(now);
        let verdict = self.admission.check_block(&self.context, block, ancestors);
        if let BlockVerdict::Valid { unverified } = &verdict
            && let Some(planned) = self.admission.iter_unapplied_blocks().next_back()
        {
            let unverified_block = (!unverified.is_empty()).then_some(block.digest);
            self.speculator.set_proposal(planned.clone(), unverified_block);
        }
        self.admission.update_block_interval(&self.context, &mut self.outbox);
        verdict
    }

    /// Returns the membership of the next block to apply, and any later one that is ordered.
    pub fn list_memberships(&self) -> Vec<Membership> {
        let control = &self.context.state.control;
        std::iter::once(&control.membership).chain(&control.next_membership).cloned().collect()
    }

    pub(super) fn handle_block(&mut self, block: Block) {
        let context = &self.context;
        if !context.has_state || block.height != context.state.position.height.next() {
            return;
        }
        let delay = context.block_clock.duration_since(block.time);
        // A slow peer's two votes for a block can share one log write, which only that peer measures.
        let ordering_delay = context.ordering_delay.max(context.conditions.quorum_delay);
        let is_late = delay > compute_stall_threshold(ordering_delay)
            || block.height.0 + MAX_HEIGHT_LAG < context.conditions.quorum_height.0;
        self.apply_block(block, is_late);
        if !is_late {
            self.admission.record_block(delay);
        }
    }

    /// Discards what a stable checkpoint of applied blocks makes unnecessary.
    pub(super) fn advance_base(&mut self, snapshot: Arc<Snapshot>) {
        let position = snapshot.position();
        self.context.state.advance_base(snapshot);
        self.admission.finish_through(position.sequence);
        self.blocks.retain(|block| block.height > position.height);
    }

    /// Replaces the state with a checkpoint from peers, and applies the later blocks again.
    pub(super) fn install_state(&mut self, snapshot: Arc<Snapshot>, tables: Vec<ClientTable>) {
        let (context, position) = (&mut self.context, snapshot.position());
        let demoted = context.state.control.get_demoted();
        let is_skipping = !context.has_state || context.state.position.height < position.height;
        context.state = ReplicatedState::new(snapshot, tables);
        context.has_state = true;
        self.tracked_height = position.height;
        self.speculator = Speculator::default();
        self.outbox.send_to_tracking(OrderingEvent::Installed);
        if is_skipping {
            self.context.is_caught_up = false;
            let memberships = self.list_memberships();
            self.outbox.send_to_agreement(AgreementCommand::SkipTo { position, memberships });
        }
        self.avoid_demoted_leaders(demoted);
        self.admission.handle_installed_state(&self.context, &mut self.outbox);
        for block in std::mem::take(&mut self.blocks) {
            if block.height > position.height {
                self.apply_block(block, true);
            }
        }
    }

    /// Tells agreement the demoted replicas, if they differ from `previous`.
    pub(super) fn avoid_demoted_leaders(&mut self, previous: ReplicaSet) {
        let demoted = self.context.state.control.get_demoted();
        if demoted != previous {
            self.outbox.send_to_agreement(AgreementCommand::AvoidLeaders(demoted));
        }
    }

    fn apply_block(&mut self, block: Block, is_late: bool) {
        let planned = (self.context.check_logic_version())
            .and_then(|()| self.admission.begin_final_block(&self.context, &block));
        let mut planned = match planned {
            Ok(planned) => planned,
            Err(reason) => return self.outbox.push(OrderingAction::Halt(reason)),
        };
        self.context.is_caught_up = !is_late;
        self.proposal_contents.start_nonces.retain(|nonce| !planned.start_nonces.contains(nonce));
        self.context.has_applied_start_nonce |= !planned.start_nonces.is_empty();
        let state = &mut self.context.state;
        let demoted = state.control.get_demoted();
        let had_next_membership = state.control.next_membership.is_some();
        state.begin_block(&block, planned.find_revision());
        for report in &planned.reports {
            state.apply_report(self.context.config.cluster, report);
        }
        state.apply_hints(&planned.hints, planned.cost_us);
        let (requests, calls) = self.apply_requests(&mut planned);
        let state = &mut self.context.state;
        if let Err(reason) = state.control.rules.check_revision() {
            return self.outbox.push(OrderingAction::Halt(reason));
        }
        state.apply_object_votes(self.context.config.cluster, &planned.abort_votes);
        if !had_next_membership && let Some(next) = state.control.next_membership.clone() {
            self.outbox.send_to_agreement(AgreementCommand::ScheduleMembership(next));
        }
        let applied = AppliedBlock {
            cut: state.end_block(),
            descriptors: Arc::new(BlockDescriptors { position: state.position, requests }),
            control: state.control.clone(),
            calls,
            start_nonces: planned.start_nonces.clone(),
            abort_votes: planned.abort_votes.clone(),
            is_late,
        };
        self.outbox.send_to_tracking(OrderingEvent::Applied(Box::new(applied)));
        self.avoid_demoted_leaders(demoted);
        self.speculator.record_applied(&self.context, &planned);
        self.blocks.push_back(block);
    }

    fn apply_requests(
        &mut self,
        block: &mut Arc<PlannedBlock>,
    ) -> (Vec<RequestDescriptor>, Vec<PendingCall>) {
        let Self { context, outbox, admission, .. } = self;
        let remaining = match Arc::get_mut(block) {
            Some(block) => std::mem::take(&mut block.requests),
            None => block.requests.clone(),
        };
        let mut remaining = remaining.into_iter();
        let mut requests = Vec::with_capacity(remaining.len());
        let mut calls = Vec::with_capacity(remaining.len());
        while let Some(group) = remaining.as_slice().chunks(GROUP_LENGTH).next() {
            admission.prefetch_inputs(context, group);
            requests.spare_capacity_mut()[..group.len()].iter().for_each(selex_types::prefetch);
            for mut request in remaining.by_ref().take(GROUP_LENGTH) {
                match context.state.sequence_request(&request) {
                    Ok(mut sequenced) => {
                        calls.push(admission.handle_ordered_request(
                            context,
                            outbox,
                            block,
                            &request,
                            &mut sequenced,
                        ));
                        let ordered = context.state.complete_request(
                            admission.get_service(),
                            &mut request,
                            sequenced,
                        );
                        admission.record_decision(&ordered);
                        let time = context.state.position.time;
                        requests.push(RequestDescriptor::new(request, ordered, time));
                    }
                    Err(disposition) => {
                        admission.handle_skipped_request(context, outbox, &request, &disposition)
                    }
                }
            }
        }
        (requests, calls)
    }
}

//! Proposed and final blocks, and the changes of membership and demotion that they order.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use selex_types::{Block, Membership, Now, ReplicaSet, Timestamp};

use crate::coordinator::prefetching::{GROUP_LENGTH, handle_in_groups};
use crate::coordinator::state::Forecast;
use crate::coordinator::{
    Action, AgreementCommand, BlockVerdict, Coordinator, DecodedBlock, PlannedRequest,
};

/// A block is late if it arrives this long after its time, or this far behind f + 1 peers.
const MAX_BLOCK_AGE: Duration = Duration::from_secs(2);
const MAX_HEIGHT_LAG: u64 = 32;

impl Coordinator {
    /// Returns the payload of a block at `time` that follows `ancestors`, the blocks not yet applied.
    pub fn propose(&mut self, now: Now, time: Timestamp, ancestors: &[Block]) -> Bytes {
        self.advance_clock(now);
        let (log, reports) = (self.tracker.get_log(), self.detector.iter_reports());
        let nonces = self.recovery.select_nonces(&self.context);
        let payload = self.admission.propose(&self.context, log, reports, nonces, time, ancestors);
        self.speculate_on_block(time, &payload, ancestors);
        payload
    }

    /// Decides whether to vote for `block`, which follows `ancestors`.
    pub fn check_block(
        &mut self,
        now: Now,
        block: &DecodedBlock,
        ancestors: &[Block],
    ) -> BlockVerdict {
        self.advance_clock(now);
        let verdict =
            self.admission.check_block(&self.context, self.tracker.get_log(), block, ancestors);
        if let BlockVerdict::Valid { .. } = verdict {
            self.speculate_on_block(block.time, &block.payload, ancestors);
        }
        verdict
    }

    /// Starts this replica's tasks of a valid proposal with `payload` at `time`.
    fn speculate_on_block(&mut self, time: Timestamp, payload: &Bytes, ancestors: &[Block]) {
        let Self { context, outbox, admission, tracker, .. } = self;
        let min_cost = context.config.tuning.min_speculation_cost;
        let is_costly = |request: &PlannedRequest| {
            Duration::from_micros(request.plan.cost_us.into()) >= min_cost
        };
        let Some(block) = admission.find_planned_block(payload) else { return };
        if !context.is_ready() || !block.requests.iter().any(|request| is_costly(request)) {
            return;
        }
        let mut forecast = Forecast::new(&context.state);
        for ancestor in
            ancestors.iter().filter(|block| block.height > context.state.position.height)
        {
            let Ok(planned) = admission.plan_block(context, ancestor) else { return };
            forecast.begin_block(
                ancestor.time,
                &planned.load_corrections_us,
                planned.sum_cost_us(),
            );
            planned.requests.iter().for_each(|request| drop(forecast.predict_request(request)));
        }
        forecast.begin_block(time, &block.load_corrections_us, block.sum_cost_us());
        for group in block.requests.chunks(GROUP_LENGTH) {
            admission.prefetch_inputs(context, tracker.get_log(), group.iter().map(Arc::as_ref));
            for request in group {
                // The signature of a request that is not pooled has not been checked yet.
                if let Some(prediction) = forecast.predict_request(request)
                    && is_costly(request)
                    && admission.is_pooled(request)
                {
                    tracker.start_speculation(context, outbox, request, prediction);
                }
            }
        }
    }

    /// Returns the membership of the next block to apply, and any later one that is ordered.
    pub fn list_memberships(&self) -> Vec<Membership> {
        let control = &self.context.state.control;
        std::iter::once(&control.membership).chain(&control.next_membership).cloned().collect()
    }

    pub(crate) fn handle_block(&mut self, block: Block) {
        let context = &self.context;
        if !context.has_state || block.height != context.state.position.height.next() {
            return;
        }
        let delay = context.block_clock.duration_since(block.time);
        let is_late = delay > MAX_BLOCK_AGE
            || block.height.0 + MAX_HEIGHT_LAG < context.peers.get_quorum_height().0;
        self.apply_block(block, is_late);
        if !is_late {
            self.admission.record_block(delay);
        }
    }

    pub(super) fn apply_block(&mut self, block: Block, is_late: bool) {
        let planned = (self.context.check_logic_version())
            .and_then(|()| self.admission.take_planned_block(&self.context, &block));
        let planned = match planned {
            Ok(planned) => planned,
            Err(reason) => return self.outbox.push(Action::Halt(reason)),
        };
        self.context.is_caught_up = !is_late;
        self.recovery.record_block(block.height, &planned.start_nonces);
        let state = &mut self.context.state;
        let demoted = state.control.get_demoted();
        let had_next_membership = state.control.next_membership.is_some();
        state.begin_block(&block);
        for report in &planned.reports {
            state.apply_report(self.context.config.cluster, report);
        }
        state.correct_loads(&planned.load_corrections_us, planned.sum_cost_us());
        self.handle_demotion_changes(demoted);
        handle_in_groups(
            self,
            planned.requests,
            |this, group| {
                let requests = group.iter().map(Arc::as_ref);
                this.admission.prefetch_inputs(&this.context, this.tracker.get_log(), requests);
            },
            |this, request| this.apply_request(request, is_late),
        );
        let state = &mut self.context.state;
        if !had_next_membership && let Some(next) = state.control.next_membership.clone() {
            self.outbox.send_to_agreement(AgreementCommand::ScheduleMembership(next));
        }
        if let Some(cut) = state.end_block() {
            self.checkpointer.push_cut(cut);
        }
        self.update_membership();
        self.blocks.push_back(block);
        self.route_events();
        self.tracker.apply_early_receipts(&self.context, &mut self.outbox);
    }

    fn apply_request(&mut self, mut request: Arc<PlannedRequest>, is_late: bool) {
        let Self { context, outbox, admission, tracker, .. } = self;
        match context.state.apply_request(&mut request) {
            Ok(ordered) => {
                let subscribers =
                    admission.handle_ordered_request(context, outbox, &request, &ordered);
                self.traffic.record_request(context, &request, &ordered.result_slot);
                tracker.store_request(context, outbox, request, ordered, subscribers, is_late)
            }
            Err(disposition) => admission.handle_skipped_request(outbox, &request, &disposition),
        }
    }

    /// Reacts to the difference between the demoted set and `previous`.
    pub(super) fn handle_demotion_changes(&mut self, previous: ReplicaSet) {
        let control = &self.context.state.control;
        let demoted = control.get_demoted();
        if demoted == previous {
            return;
        }
        for replica in demoted.difference(previous).iter() {
            let reason = control.replicas[replica.index()].demotion;
            tracing::warn!(%replica, ?reason, "a replica is demoted");
            self.outbox.counters.demotion_count += 1;
        }
        for replica in previous.difference(demoted).iter() {
            tracing::info!(%replica, "a replica is restored");
        }
        self.progress.record_demotion_changes(&self.context, previous);
        self.outbox.send_to_agreement(AgreementCommand::AvoidLeaders(demoted));
    }

    /// Adopts the replicated state's membership if it is the newest known.
    pub(crate) fn update_membership(&mut self) {
        let membership = &self.context.state.control.membership;
        if membership.epoch > self.context.config.membership.epoch {
            self.adopt_membership(membership.clone());
        }
    }

    /// Switches links and signature checks to a newer membership.
    pub(super) fn adopt_membership(&mut self, membership: Membership) {
        for peer in self.context.get_peer_ids().iter() {
            if membership.get_member(peer) != self.context.config.membership.get_member(peer) {
                self.context.peers.forget_peer(peer);
                self.tracker.forget_peer(peer);
                self.checkpointer.forget_voter(peer);
            }
        }
        let config = &mut self.context.config;
        let (replica, epoch) = (config.replica, membership.epoch);
        config.membership = membership.clone();
        self.outbox.push(Action::SetMembership(membership));
        if config.membership.find_replica(config.key.public_key()) != Some(replica) {
            self.outbox.push(Action::Halt(format!(
                "replica {replica} was replaced in epoch {epoch}; this key is no longer a member"
            )));
        }
    }
}

//! The ordering half's events, and the changes of membership and demotion that its blocks bring.

use selex_types::{Membership, ReplicaSet, StageHistograms};

use crate::coordinator::exchange::{AppliedBlock, Conditions, OrderingEvent, TrackingEvent};
use crate::coordinator::prefetching::handle_in_groups;
use crate::coordinator::{Action, TrackingHalf};

impl TrackingHalf {
    pub(crate) fn handle_ordering_event(&mut self, event: OrderingEvent) {
        let Self { context, outbox, tracker, .. } = self;
        match event {
            OrderingEvent::Predicted(_)
            | OrderingEvent::Applied(_)
            | OrderingEvent::Subscribed(_)
                if self.unconfirmed_install_count > 0 => {}
            OrderingEvent::Predicted(predictions) => handle_in_groups(
                tracker,
                predictions,
                |tracker, group| {
                    let requests = group
                        .iter()
                        .map(|(request, prediction)| (&**request, &prediction.assignment));
                    tracker.prefetch_tasks(context, requests)
                },
                |tracker, (request, prediction)| {
                    tracker.start_speculation(context, outbox, request, prediction)
                },
            ),
            OrderingEvent::Applied(block) => self.track_block(*block),
            OrderingEvent::Subscribed(subscription) => tracker.add_subscriber(outbox, subscription),
            OrderingEvent::ReplyTarget(connection, target) => {
                let client_count = tracker.set_reply_target(connection, target);
                context.relays_replies =
                    client_count > context.config.tuning.max_direct_client_count;
            }
            OrderingEvent::Installed => self.unconfirmed_install_count -= 1,
            OrderingEvent::Query(requester, query) => {
                if let Some(response) = self.answer_query(requester, query) {
                    self.outbox.respond_to_query(requester, response);
                }
            }
            OrderingEvent::ChangeQuery(query) => {
                self.history.serve_changes(outbox, query, context.now)
            }
            OrderingEvent::ProofQuery(query) => self.history.serve_proof(outbox, query),
            OrderingEvent::Voting(is_voting) => context.is_voting = is_voting,
            OrderingEvent::Status(status) => {
                outbox.counters.refused_request_count += status.refused_request_count;
                outbox.stages.add_growth(&status.stages, &StageHistograms::default());
                context.administrator_keys.clone_from(&status.administrator_keys);
                self.ordering = status;
            }
            OrderingEvent::Broadcast(message) => outbox.broadcast(message, false),
            OrderingEvent::PeerError(sender, error) => outbox.reject_input(sender, error),
        }
    }

    /// Gives the ordering half what limits admission, and the nonces to propose.
    pub(crate) fn send_conditions(&mut self) {
        let Self { context, outbox, .. } = self;
        outbox.send_to_ordering(TrackingEvent::Conditions(Conditions {
            median_thread_count: context.peers.get_median_thread_count(),
            quorum_height: context.peers.get_quorum_height(),
            quorum_delay: context.quorum_delay,
            checkpoint_backlog: context.checkpoint_backlog,
            common_checkpoint: self.common_checkpoint.get_snapshot(),
            history: self.history.get_limits().clone(),
            blocked: context.blocked.clone(),
            is_draining: context.is_draining,
            is_starting: !self.tracker.is_start_ordered(),
            common_versions: context.find_common_versions(),
            certified_count: outbox.counters.certified_request_count,
            certification_wait_us: outbox.counters.certification_wait_us,
        }));
        let nonces = self.recovery.select_nonces(context);
        if !nonces.is_empty() {
            outbox.send_to_ordering(TrackingEvent::StartNonces(nonces));
        }
    }

    fn track_block(&mut self, block: AppliedBlock) {
        let state = &mut self.context.state;
        let demoted = state.control.get_demoted();
        state.position = block.descriptors.position;
        let has_loss_changes = state.control.ordered_losses != block.control.ordered_losses;
        state.control = block.control;
        if self.replicator.datasets.record_state(&self.context) {
            self.update_dataset_holders();
        }
        if has_loss_changes {
            self.tracker.discard_object_votes();
            // A worker names the lost inputs, so this precedes the block's tasks.
            self.loss_detector.update_listings(&self.context, &mut self.outbox);
            self.route_events();
        }
        self.recovery.record_block(block.descriptors.position.height, &block.start_nonces);
        if self.recovery.has_own_nonce(&block.start_nonces) {
            self.tracker.record_ordered_start();
        }
        self.context.is_caught_up = !block.is_late && self.tracker.is_start_ordered();
        self.handle_demotion_changes(demoted);
        let Self { context, outbox, tracker, traffic, .. } = self;
        tracker.store_block(context, outbox, &block.descriptors, block.calls, block.is_late);
        traffic.record_block(&block.descriptors);
        tracker.apply_abort_votes(context, outbox, &block.abort_votes);
        block.cut.iter().for_each(|cut| self.replicator.record_cut(cut.position));
        self.checkpointer.push_block(block.descriptors, block.cut);
        self.update_membership();
        self.route_events();
        self.tracker.apply_early_receipts(&self.context, &mut self.outbox);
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
                self.context.peers.remove_peer(peer);
                self.tracker.remove_peer(peer);
                self.checkpointer.remove_voter(peer);
                self.detector.remove_peer(&mut self.outbox, peer);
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

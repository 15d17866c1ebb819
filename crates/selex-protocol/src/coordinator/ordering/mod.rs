//! The half of the coordinator that agreement calls: admission and the replicated state.
//!
//! It never waits for the tracking half, and its work for a block is in proportion to that block.

mod blocks;
mod context;
mod interface;
mod logic_version;
mod outbox;
mod queries;
mod speculation;

use std::collections::VecDeque;
use std::mem::take;
use std::sync::Arc;

use selex_service::Service;
use selex_types::{
    Block, DecodeError, Digest, Height, Now, ReplicaSet, RequestId, ServerMessage, Snapshot,
    Timestamp,
};

use super::admission::{Admission, ProposalContents};
use super::clock::TimerClock;
use super::exchange::{OrderingEvent, OrderingStatus, TrackingEvent};
use super::state::ReplicatedState;
use super::{
    BatchContext, ConnectionId, CoordinatorConfig, DecodedBlock, PlannedBatch, UnverifiedRequest,
};
pub(super) use context::Context;
pub use interface::*;
pub(super) use outbox::Outbox;
use speculation::Speculator;

/// The state machine that decides what is ordered, and derives the replicated state from it.
pub struct OrderingHalf {
    context: Context,
    outbox: Outbox,
    clock: TimerClock,
    /// The applied blocks after the stable checkpoint, to apply again after a state sync.
    blocks: VecDeque<Block>,
    tracked_height: Height,
    proposal_contents: ProposalContents,
    admission: Admission,
    speculator: Speculator,
}

impl OrderingHalf {
    /// Starts from the stable checkpoint on disk. Without one, it waits for the tracking half to
    /// get one from the peers, and then emits [`super::AgreementCommand::SkipTo`].
    pub fn new(
        config: CoordinatorConfig,
        service: Arc<dyn Service>,
        stable: Option<Arc<Snapshot>>,
        now: Now,
    ) -> Result<Self, DecodeError> {
        let has_state = stable.is_some();
        let stable = stable.unwrap_or_else(|| Arc::new(config.create_empty_snapshot()));
        let state = ReplicatedState::decode(stable)?;
        let mut half = Self {
            tracked_height: state.position.height,
            context: Context {
                has_state,
                ..Context::new(config, service.get_max_logic_version(), state, now)
            },
            outbox: Outbox::default(),
            clock: TimerClock::new(now.local),
            blocks: VecDeque::new(),
            proposal_contents: ProposalContents::default(),
            admission: Admission::new(service),
            speculator: Speculator::default(),
        };
        half.avoid_demoted_leaders(ReplicaSet::EMPTY);
        Ok(half)
    }

    /// Handles one input. [`Self::drain_actions`] returns its effects.
    pub fn handle_input(&mut self, now: Now, input: OrderingInput) {
        self.advance_clock(now);
        let Self { context, outbox, admission, .. } = self;
        match input {
            OrderingInput::Tick => self.handle_tick(),
            OrderingInput::Submit(batch, connections) => {
                admission.handle_submissions(context, outbox, &batch, &connections)
            }
            OrderingInput::Subscribe(connection, subscription) => {
                admission.handle_subscription(context, outbox, connection, &subscription)
            }
            OrderingInput::ConnectionClosed(connection) => {
                admission.handle_closed_connection(outbox, connection)
            }
            OrderingInput::Poll { connection, id, request_digest, deadline } => {
                admission.handle_poll(context, outbox, connection, (id, request_digest, deadline));
            }
            OrderingInput::GetTime(connection, marker) if context.is_voting => {
                let block_clock = context.block_clock;
                let time = block_clock.max(context.state.position.time);
                let ordering_delay_ms = context.ordering_delay.as_millis() as u32;
                let epoch = context.state.control.membership.epoch;
                let message =
                    ServerMessage::Time { time, block_clock, ordering_delay_ms, epoch, marker };
                outbox.send_to_client(connection, message);
            }
            OrderingInput::GetTime(..) => {}
            OrderingInput::Query(requester, query) => self.authorize_query(requester, query),
            OrderingInput::Block(block) => self.handle_block(block),
            OrderingInput::Voting(is_voting) => {
                context.is_voting = is_voting;
                outbox.send_to_tracking(OrderingEvent::Voting(is_voting));
            }
            OrderingInput::OrderingDelay(delay) => context.ordering_delay = delay,
            OrderingInput::AcknowledgedTime(time) => {
                if std::mem::replace(&mut context.acknowledged_time, time) < time {
                    admission
                        .record_round_trip(context.block_clock.duration_since(time), context.now);
                }
            }
            OrderingInput::SignaturesVerified(digest) => self.speculator.record_verified(digest),
            OrderingInput::Tracking(events) => {
                events.0.into_iter().for_each(|event| self.handle_tracking_event(event))
            }
        }
    }

    /// Returns the submitted requests whose signatures must be checked, and answers the others.
    /// One that is pooled or was ordered counts as a poll.
    pub fn filter_new_requests(
        &mut self,
        now: Now,
        requests: Vec<(ConnectionId, UnverifiedRequest)>,
    ) -> Vec<(ConnectionId, UnverifiedRequest)> {
        self.advance_clock(now);
        let Self { context, outbox, admission, .. } = self;
        admission.filter_new_requests(context, outbox, requests)
    }

    /// Pools the requests of another replica's batch, from [`super::decode_batch`]. Returns how many of
    /// them were pooled already or can have no effect, which a driver must limit.
    pub fn submit_forwarded_batch(&mut self, now: Now, batch: &PlannedBatch) -> usize {
        self.advance_clock(now);
        self.admission.handle_forwarded_batch(&self.context, &mut self.outbox, batch)
    }

    /// Returns whether the pool has an attempt of each request of `block`. Otherwise [`Self::check_block`]
    /// plans those requests, and leaves their signatures to be checked.
    pub fn has_all_requests(&self, block: &DecodedBlock) -> bool {
        self.admission.has_all_requests(block)
    }

    /// Returns whether a poll for the request would probably be refused as unknown.
    pub fn is_request_unknown(&self, id: RequestId, digest: Digest, deadline: Timestamp) -> bool {
        self.admission.is_request_unknown(&self.context, (id, digest, deadline))
    }

    /// Starts this replica's executions of the latest proposal. That only saves latency, so call it
    /// when no input is waiting.
    pub fn predict_proposal(&mut self) {
        self.speculator.predict_proposal(&self.context, &mut self.outbox, &self.admission);
    }

    /// Returns the effects of the calls since the last drain, in the order to carry them out.
    pub fn drain_actions(&mut self) -> Vec<OrderingAction> {
        self.outbox.drain()
    }

    /// Returns the argument for [`PlannedBatch::new`], for requests that have arrived by `now`.
    pub fn get_batch_context(&mut self, now: Now) -> BatchContext {
        self.advance_clock(now);
        self.admission.get_batch_context(&self.context)
    }

    /// Returns the last applied block and request.
    pub fn get_position(&self) -> selex_types::Position {
        self.context.state.position
    }

    pub fn count_pooled_requests(&self) -> u64 {
        self.admission.count_pooled_requests() as u64
    }

    /// Returns the last block that both halves have handled. Acknowledging only that to agreement
    /// bounds the events between them.
    pub fn get_tracked_height(&self) -> Height {
        self.tracked_height
    }

    fn advance_clock(&mut self, now: Now) {
        self.context.now = self.clock.advance_to(now.local);
        self.context.block_clock = now.block;
    }

    fn handle_tick(&mut self) {
        let Self { context, outbox, admission, .. } = self;
        admission.handle_tick(context, outbox);
        let status = OrderingStatus {
            administrator_keys: context.state.registry.get_administrator_keys().to_vec(),
            are_numbers_unambiguous: !context.state.registry.has_numeric_names(),
            pooled_request_count: admission.count_pooled_requests() as u64,
            timely_request_count: admission.count_timely_requests() as u64,
            is_saturated: admission.is_saturated(context),
            ordering_delay: context.ordering_delay,
            window_cost_us: admission.get_window_cost_us(context),
            refused_request_count: take(&mut outbox.refused_request_count),
            stages: take(&mut outbox.stages),
        };
        outbox.send_to_tracking(OrderingEvent::Status(Box::new(status)));
    }

    fn handle_tracking_event(&mut self, event: TrackingEvent) {
        let Self { context, outbox, admission, .. } = self;
        match event {
            TrackingEvent::Progress(progress) => {
                self.tracked_height = progress.height;
                admission.record_progress(context, outbox, &progress);
                self.proposal_contents.load_corrections_us = progress.load_corrections_us;
            }
            TrackingEvent::Conditions(conditions) => context.conditions = conditions,
            TrackingEvent::Reports(reports) => {
                self.proposal_contents.reports = reports;
                outbox.notify_work();
            }
            TrackingEvent::StartNonces(nonces) => self.proposal_contents.start_nonces = nonces,
            TrackingEvent::AbortVotes(votes) => self.proposal_contents.abort_votes = votes,
            TrackingEvent::CostFactors(sender, factors) => {
                if let Err(error) = admission.handle_cost_factors(sender, factors) {
                    outbox.send_to_tracking(OrderingEvent::PeerError(sender, error));
                }
            }
            TrackingEvent::Stabilized(snapshot) => self.advance_base(snapshot),
            TrackingEvent::Installed(snapshot, tables) => self.install_state(snapshot, tables),
            TrackingEvent::Agreement(command) => outbox.send_to_agreement(command),
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use selex_testing::IncrementService;
    use selex_types::LocalTime;

    use super::*;
    use crate::coordinator::exchange::{Progress, TrackingEvents};
    use crate::coordinator::testing::create_context;

    #[test]
    fn block_counts_as_handled_only_once_the_tracking_half_reports_it() {
        let context = create_context(1);
        let now = Now { local: LocalTime(1 << 50), block: Timestamp(1 << 50) };
        let service = Arc::new(IncrementService { object_bytes: 8 });
        let mut half =
            OrderingHalf::new(context.config, service, Some(context.state.base), now).unwrap();
        for height in [Height(1), Height(2)] {
            let time = Timestamp(now.block.0 + height.0);
            let block = Block { height, time, digest: Digest::ZERO, payload: Bytes::new() };
            half.handle_input(now, OrderingInput::Block(block));
        }
        assert_eq!((half.get_position().height, half.get_tracked_height()), (Height(2), Height(0)));
        let progress = Progress { height: Height(1), ..Progress::default() };
        let events = TrackingEvents(vec![TrackingEvent::Progress(progress)]);
        half.handle_input(now, OrderingInput::Tracking(events));
        assert_eq!(half.get_tracked_height(), Height(1));
    }
}

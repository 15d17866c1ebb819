//! The task that owns the coordinator's ordering half.
//!
//! While it is busy, agreement and the clients get equal shares of its time. With priority for
//! agreement, requests would be seen in a block before their submission, which doubles their cost.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use selex_protocol::coordinator::{
    AgreementCommand, OrderingAction, OrderingHalf, OrderingInput, TICK_INTERVAL,
};
use selex_types::{Height, Now, RequestBatch};
use tokio::time::Interval;

use super::agreement::AgreementLink;
use super::client_shard::ClientPermit;
use super::client_table::ClientTable;
use super::deferred_polls::DeferredPolls;
use super::events::{AgreementEvent, ClientBatch, EventSender, OrderingInbox, OrderingMessage};
use super::forwarding::{BatchPermit, EntryQueue};
use super::rounds::Driver;
use super::verifier::{Origin, VerifiedBatch, Verifier};
use crate::coalescing::count_request;
use crate::worker_link::create_timer;

const MAX_CLIENT_MESSAGE_COUNT: usize = 256;

pub(super) struct OrderingDriver {
    half: OrderingHalf,
    inbox: OrderingInbox,
    verifier: Verifier,
    deferred_check: Option<DeferredCheck>,
    /// The event after `deferred_check`, if it must not pass that.
    blocked_event: Option<AgreementEvent>,
    deferred_polls: DeferredPolls,
    entry_queue: EntryQueue,
    agreement: AgreementLink,
    clients: ClientTable,
    events: EventSender,
    /// Those of the queries in the next batch of events.
    query_permits: Vec<Arc<ClientPermit>>,
    timer: Interval,
    /// When the current round or call began.
    now: Now,
    is_voting: bool,
}

/// The check of the block at `height`, which waits until the driver has taken `batch_count` of the
/// verifier's batches.
struct DeferredCheck {
    event: AgreementEvent,
    height: Height,
    batch_count: usize,
}

impl Driver for OrderingDriver {
    fn poll_round(&mut self, context: &mut Context) -> Poll<anyhow::Result<()>> {
        self.agreement.check_running(context)?;
        self.now = self.agreement.slot.read_clocks();
        let mut event_count = 0;
        while let Ok(events) = self.inbox.tracking.try_recv() {
            self.handle_input(OrderingInput::Tracking(events));
            event_count += 1;
        }
        self.verifier.context = self.half.get_batch_context(self.now);
        event_count += self.poll_verifier(context)?;
        let started_at = Instant::now();
        event_count += self.poll_agreement(context)?;
        event_count += self.serve_clients(context, Instant::now() + started_at.elapsed())?;
        event_count += self.poll_entry_queue(context);
        if self.timer.poll_tick(context).is_ready() {
            self.handle_tick();
            event_count += 1;
        }
        if event_count == 0 {
            return Poll::Pending;
        }
        self.verifier
            .start_batch_if_due(self.entry_queue.get_interval(), || self.agreement.is_leader());
        if !self.has_queued_events() {
            self.half.predict_proposal();
        }
        Poll::Ready(self.perform_actions())
    }

    fn has_queued_events(&self) -> bool {
        !(self.inbox.agreement.is_empty()
            && self.inbox.clients.is_empty()
            && self.inbox.forwarded.is_empty())
    }
}

impl OrderingDriver {
    pub fn new(
        half: OrderingHalf,
        inbox: OrderingInbox,
        verifier: Verifier,
        agreement: AgreementLink,
        clients: ClientTable,
        events: EventSender,
    ) -> Self {
        Self {
            now: agreement.slot.read_clocks(),
            half,
            inbox,
            verifier,
            agreement,
            clients,
            events,
            deferred_check: None,
            blocked_event: None,
            deferred_polls: DeferredPolls::default(),
            entry_queue: EntryQueue::new(),
            query_permits: Vec::new(),
            timer: create_timer(TICK_INTERVAL),
            is_voting: false,
        }
    }

    fn perform_actions(&mut self) -> anyhow::Result<()> {
        for action in self.half.drain_actions() {
            match action {
                OrderingAction::SendToClient { connection, message } => {
                    self.clients.send_message(connection, message)
                }
                OrderingAction::Forward(batch) => self.agreement.forward_batch(batch),
                OrderingAction::Agreement(command) => {
                    if let AgreementCommand::SetBlockInterval(interval) = command {
                        self.entry_queue.set_block_interval(interval);
                    }
                    self.agreement.perform_command(command)?
                }
                OrderingAction::SendToTracking(events) => {
                    let _permits = std::mem::take(&mut self.query_permits);
                    self.events.send_to_tracking(OrderingMessage { events, _permits });
                }
                OrderingAction::Halt(reason) => anyhow::bail!(reason),
            }
        }
        self.query_permits.clear();
        self.clients.flush();
        self.agreement.acknowledge_blocks(self.half.get_tracked_height());
        Ok(())
    }

    fn handle_input(&mut self, input: OrderingInput) {
        self.half.handle_input(self.now, input);
    }

    fn handle_tick(&mut self) {
        let selex_agreement::Status { is_voting, ordering_delay, acknowledged_time, .. } =
            self.agreement.slot.get_status();
        self.handle_input(OrderingInput::OrderingDelay(ordering_delay));
        self.handle_input(OrderingInput::AcknowledgedTime(acknowledged_time));
        if std::mem::replace(&mut self.is_voting, is_voting) != is_voting {
            self.handle_input(OrderingInput::Voting(is_voting));
        }
        self.handle_input(OrderingInput::Tick);
        self.agreement.apply_injected_faults();
    }

    fn poll_agreement(&mut self, context: &mut Context) -> anyhow::Result<usize> {
        let (_, taken_count) = self.verifier.count_batches();
        let event = match self.deferred_check.take_if(|check| check.batch_count <= taken_count) {
            Some(check) => Some(check.event),
            None => self.poll_agreement_event(context)?,
        };
        let Some(event) = event else { return Ok(0) };
        self.now = self.agreement.slot.read_clocks();
        self.handle_agreement_event(event);
        self.perform_actions().map(|()| 1)
    }

    /// Returns the next event, unless it has to wait for the verifier.
    fn poll_agreement_event(
        &mut self,
        context: &mut Context,
    ) -> anyhow::Result<Option<AgreementEvent>> {
        if self.blocked_event.is_none()
            && let Poll::Ready(event) = self.inbox.agreement.poll_recv(context)
        {
            self.blocked_event = event;
        }
        // An earlier final block needs none of the requests for which the check waits.
        let can_pass = |event: &mut AgreementEvent| match (&self.deferred_check, event) {
            (Some(check), AgreementEvent::Input(OrderingInput::Block(block))) => {
                block.height < check.height
            }
            (check, event) => check.is_none() || matches!(event, AgreementEvent::Input(_)),
        };
        let Some(event) = self.blocked_event.take_if(can_pass) else { return Ok(None) };
        let needs_waiting_requests = match &event {
            AgreementEvent::Propose { .. } => true,
            AgreementEvent::CheckBlock { block, .. } => !self.half.has_all_requests(block),
            AgreementEvent::Input(_) => false,
        };
        if needs_waiting_requests {
            self.now = self.agreement.slot.read_clocks();
            self.poll_forwarded_requests(context, usize::MAX);
            // The block's requests would otherwise be planned and verified twice, just when the verifier is
            // saturated. The peers' budgets bound these batches.
            while matches!(event, AgreementEvent::CheckBlock { .. })
                && let Ok((batch, permit)) = self.inbox.forwarded.try_recv()
            {
                self.add_forwarded_batch(batch, permit);
            }
            if let Some(batch) = self.verifier.verify_waiting_requests() {
                self.handle_verified_batch(batch);
            }
            // A batch must precede the proposal that refers to it.
            self.perform_actions()?;
            let (started_count, taken_count) = self.verifier.count_batches();
            if let AgreementEvent::CheckBlock { height, .. } = event
                && taken_count < started_count
            {
                self.deferred_check =
                    Some(DeferredCheck { event, height, batch_count: started_count });
                // The next round looks for an event that can pass it.
                context.waker().wake_by_ref();
                return Ok(None);
            }
        }
        Ok(Some(event))
    }

    /// Handles clients' messages and their checked signatures, until none waits or `deadline`.
    fn serve_clients(&mut self, context: &mut Context, deadline: Instant) -> anyhow::Result<usize> {
        let mut event_count = 0;
        loop {
            let added_count = self.poll_verifier(context)?
                + self.poll_clients(context)
                + self.poll_forwarded_requests(context, MAX_CLIENT_MESSAGE_COUNT);
            event_count += added_count;
            if added_count == 0 || Instant::now() >= deadline {
                return Ok(event_count);
            }
        }
    }

    fn handle_agreement_event(&mut self, event: AgreementEvent) {
        match event {
            AgreementEvent::Propose { time, ancestors, payload } if !payload.is_closed() => {
                drop(payload.send(self.half.propose(self.now, time, &ancestors)));
            }
            // A replica that is too late to vote would otherwise decode and hash the final block, and lag more.
            AgreementEvent::CheckBlock { block, ancestors, verdict, .. } => {
                let result = self.half.check_block(self.now, &block, &ancestors);
                drop(block);
                drop(verdict.send((result, self.verifier.get_checker())));
            }
            AgreementEvent::Propose { .. } => {}
            AgreementEvent::Input(input) => self.handle_input(input),
        }
    }

    fn poll_verifier(&mut self, context: &mut Context) -> anyhow::Result<usize> {
        let mut batch_count = 0;
        while let Some(batch) = self.verifier.poll_batch(context) {
            self.handle_verified_batch(batch?);
            batch_count += 1;
        }
        Ok(batch_count)
    }

    fn poll_clients(&mut self, context: &mut Context) -> usize {
        let mut message_count = 0;
        while message_count < MAX_CLIENT_MESSAGE_COUNT
            && !self.verifier.is_saturated()
            && let Poll::Ready(Some((batch, permit))) = self.inbox.clients.poll_recv(context)
        {
            message_count += batch.count_messages();
            self.handle_client_batch(batch, Arc::new(permit));
        }
        self.notify_unverified_work(message_count);
        message_count
    }

    fn poll_forwarded_requests(&mut self, context: &mut Context, max_count: usize) -> usize {
        let mut message_count = 0;
        while message_count < max_count
            && !self.verifier.is_saturated()
            && let Poll::Ready(Some((batch, permit))) = self.inbox.forwarded.poll_recv(context)
        {
            message_count += self.add_forwarded_batch(batch, permit);
        }
        self.notify_unverified_work(message_count);
        message_count
    }

    /// Returns how many requests the batch counts as.
    fn add_forwarded_batch(&mut self, batch: RequestBatch, permit: BatchPermit) -> usize {
        self.deferred_polls.record_received_batch();
        let request_count = self.verifier.add_forwarded_batch(batch, permit);
        (0..request_count).for_each(|_| count_request());
        request_count
    }

    fn notify_unverified_work(&self, message_count: usize) {
        if message_count > 0 && self.verifier.is_waiting_for_block() {
            self.agreement.notify_unverified_work();
        }
    }

    /// Verifies the requests of this replica's next batch, once it is due.
    fn poll_entry_queue(&mut self, context: &mut Context) -> usize {
        let requests = self.entry_queue.take_due_requests(context);
        let request_count = requests.len();
        if request_count > 0
            && let Some(batch) = self.verifier.verify_entry_requests(requests)
        {
            self.handle_verified_batch(batch);
        }
        request_count
    }

    fn handle_client_batch(&mut self, batch: ClientBatch, permit: Arc<ClientPermit>) {
        for (connection, subscription) in batch.subscriptions {
            self.handle_input(OrderingInput::Subscribe(connection, subscription));
        }
        for connection in batch.closed_connections {
            self.handle_input(OrderingInput::ConnectionClosed(connection));
        }
        for (connection, request) in self.half.filter_new_requests(self.now, batch.requests) {
            count_request();
            let origin = Origin { connection, _permit: permit.clone() };
            match request.needs_forwarding() {
                true => self.entry_queue.push_request(request, origin),
                false => self.verifier.add_request(request, origin),
            }
        }
        for (connection, invalid) in batch.invalid_requests {
            self.clients.send_message(connection, invalid.into_reply());
        }
        for (connection, id, request_digest, deadline) in batch.polls {
            let poll = OrderingInput::Poll { connection, id, request_digest, deadline };
            match self.deferred_polls.find_awaited_count(self.inbox.forwarded.len()) {
                Some(count) if self.half.is_request_unknown(id, request_digest, deadline) => {
                    self.deferred_polls.push_poll(count, poll, permit.clone())
                }
                _ => self.handle_input(poll),
            }
        }
        for (connection, marker) in batch.time_requests {
            self.handle_input(OrderingInput::GetTime(connection, marker));
        }
        self.query_permits.extend((!batch.queries.is_empty()).then_some(permit));
        for (requester, query) in batch.queries {
            self.handle_input(OrderingInput::Query(requester, query));
        }
    }

    fn handle_verified_batch(&mut self, batch: VerifiedBatch) {
        for (permit, requests) in batch.forwarded {
            let redundant_count = self.half.submit_forwarded_batch(self.now, &requests);
            permit.entry.charge_redundant_requests(redundant_count);
        }
        for poll in self.deferred_polls.record_verified_batches(batch.forwarded_count) {
            self.half.handle_input(self.now, poll);
        }
        for (origin, invalid) in batch.invalid {
            self.clients.send_message(origin.connection, invalid.into_reply());
        }
        if let Some((requests, origins)) = batch.submitted {
            let connections = origins.iter().map(|origin| origin.connection).collect();
            self.handle_input(OrderingInput::Submit(requests, connections));
        }
    }
}

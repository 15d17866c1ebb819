//! The task that owns the coordinator's state machine.
//!
//! It works in rounds. A round takes a bounded number of events from each queue, and then performs
//! the resulting actions together, so batches grow with the load.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::StreamExt;
use selex_protocol::coordinator::{Asker, Coordinator, Input, TICK_INTERVAL};
use selex_types::{Now, QueryResponse, ServerMessage};
use tokio::time::Interval;

use super::clients::ClientPermit;
use super::events::{
    AgreementCall, ClientBatch, ClientEvent, ControlEvent, Inbox, PeerEvent, WorkerLinkEvent,
    WorkerLinkId,
};
use super::outputs::Outputs;
use super::verifier::{VerifiedBatch, Verifier};
use crate::coalescing::count_request;
use crate::monitoring::Report;
use crate::worker_link::create_timer;

const MAX_WORKER_EVENT_COUNT: usize = 256;
const MAX_PEER_EVENT_COUNT: usize = 256;
const MAX_CLIENT_MESSAGE_COUNT: usize = 256;
/// How long signature checks wait for a proposal or a vote to start their batch.
const BATCH_TICK_COUNT: u64 = 4;
/// How often the unsent bytes of all client connections are summed.
const CLIENT_SWEEP_TICK_COUNT: u64 = 20;

pub(super) struct Driver {
    coordinator: Coordinator,
    inbox: Inbox,
    verifier: Verifier,
    /// Agreement's calls, each with the `verified_batch_count` that it waits for. A proposal or
    /// vote thus sees every request that arrived before it, and checks no signature twice.
    waiting_calls: VecDeque<(usize, AgreementCall)>,
    verified_batch_count: usize,
    outputs: Outputs,
    timer: Interval,
    tick_count: u64,
    /// When the current round began.
    now: Now,
    is_voting: bool,
}

impl Driver {
    pub fn new(
        coordinator: Coordinator,
        inbox: Inbox,
        verifier: Verifier,
        outputs: Outputs,
    ) -> Self {
        Self {
            now: outputs.agreement.read_clocks(),
            coordinator,
            inbox,
            verifier,
            waiting_calls: VecDeque::new(),
            verified_batch_count: 0,
            outputs,
            timer: create_timer(TICK_INTERVAL),
            tick_count: 0,
            is_voting: false,
        }
    }

    pub async fn run(mut self) -> anyhow::Result<()> {
        loop {
            poll_fn(|context| self.poll_round(context)).await?;
            if !self.inbox.is_empty() {
                // The first yield polls the sockets. The second lets agreement handle what they
                // had and send its votes, so that a backlog delays each vote by one round at most.
                tokio::task::yield_now().await;
                tokio::task::yield_now().await;
            }
        }
    }

    /// Runs a round, or returns `Pending` if there is no event. The tick comes after messages, so
    /// that no timeout fires while its answer is queued.
    fn poll_round(&mut self, context: &mut Context) -> Poll<anyhow::Result<()>> {
        self.now = self.outputs.agreement.read_clocks();
        let mut event_count = self.poll_workers(context)? + self.poll_peers(context);
        event_count += self.poll_clients(context) + self.poll_control(context)?;
        if self.timer.poll_tick(context).is_ready() {
            self.handle_tick();
            event_count += 1;
        }
        if event_count + self.poll_verifier(context)? == 0 {
            return Poll::Pending;
        }
        Poll::Ready(self.perform_actions())
    }

    fn perform_actions(&mut self) -> anyhow::Result<()> {
        self.outputs.perform_actions(self.coordinator.drain_actions())?;
        self.outputs.agreement.acknowledge_blocks(self.coordinator.get_applied_height());
        Ok(())
    }

    fn handle_input(&mut self, input: Input) {
        self.coordinator.handle_input(self.now, input);
    }

    fn handle_tick(&mut self) {
        let is_voting = self.outputs.agreement.get_status().is_voting;
        if std::mem::replace(&mut self.is_voting, is_voting) != is_voting {
            self.handle_input(Input::Voting(is_voting));
        }
        if self.tick_count.is_multiple_of(BATCH_TICK_COUNT) {
            self.verifier.start_batch();
        }
        self.handle_input(Input::Tick);
        self.outputs.agreement.apply_injected_faults();
        self.tick_count += 1;
        if self.tick_count.is_multiple_of(CLIENT_SWEEP_TICK_COUNT) {
            self.outputs.clients.enforce_unsent_limit();
        }
    }

    fn poll_control(&mut self, context: &mut Context) -> anyhow::Result<usize> {
        let mut event_count = 0;
        while let Poll::Ready(Some(result)) = self.outputs.tasks.poll_join_next(context) {
            self.handle_control_event(result??);
            event_count += 1;
        }
        while let Poll::Ready(Some(event)) = self.inbox.control.poll_recv(context) {
            self.handle_control_event(event);
            event_count += 1;
        }
        Ok(event_count)
    }

    fn handle_control_event(&mut self, event: ControlEvent) {
        match event {
            ControlEvent::Input(input) => self.handle_input(input),
            ControlEvent::Call(call) => {
                self.verifier.start_batch();
                let batch_count = self.verified_batch_count + self.verifier.pending.len();
                self.waiting_calls.push_back((batch_count, call));
            }
            ControlEvent::RequestReport(sender) => drop(sender.send(self.create_report())),
        }
    }

    /// Submits the verified requests, and answers the calls that waited for them.
    fn poll_verifier(&mut self, context: &mut Context) -> anyhow::Result<usize> {
        let previous_count = self.verified_batch_count;
        while let Poll::Ready(Some(batch)) = self.verifier.pending.poll_next_unpin(context) {
            self.handle_verified_batch(batch?);
            self.verified_batch_count += 1;
        }
        let verified_count = self.verified_batch_count;
        while let Some((_, call)) =
            self.waiting_calls.pop_front_if(|(batch_count, _)| *batch_count <= verified_count)
        {
            self.answer_call(call);
        }
        Ok(verified_count - previous_count)
    }

    fn answer_call(&mut self, call: AgreementCall) {
        match call {
            AgreementCall::Propose { time, ancestors, payload } if !payload.is_closed() => {
                drop(payload.send(self.coordinator.propose(self.now, time, &ancestors)));
            }
            AgreementCall::CheckBlock { block, ancestors, verdict } if !verdict.is_closed() => {
                let result = self.coordinator.check_block(self.now, &block, &ancestors);
                drop(block);
                drop(verdict.send((result, self.verifier.get_checker())));
            }
            AgreementCall::Propose { .. } | AgreementCall::CheckBlock { .. } => {}
        }
    }

    fn create_report(&self) -> Report {
        let Outputs { agreement, peers, clients, .. } = &self.outputs;
        let mut status = self.coordinator.get_status();
        self.outputs.complete_status(&mut status);
        let connected_peers = peers.mesh.get_connected_peers();
        let traffic = self.coordinator.get_traffic_report();
        Report::for_coordinator(
            &status,
            traffic,
            agreement.get_status(),
            connected_peers,
            clients.0.len(),
        )
    }

    fn poll_peers(&mut self, context: &mut Context) -> usize {
        let mut events = Vec::new();
        let _ = self.inbox.peers.poll_recv_many(context, &mut events, MAX_PEER_EVENT_COUNT);
        let event_count = events.len();
        for PeerEvent { sender, message, .. } in events {
            self.handle_input(Input::Peer { sender, message });
        }
        event_count
    }

    fn poll_workers(&mut self, context: &mut Context) -> anyhow::Result<usize> {
        let mut events = Vec::new();
        let _ = self.inbox.workers.poll_recv_many(context, &mut events, MAX_WORKER_EVENT_COUNT);
        let event_count = events.len();
        // One batch for all workers, since each sends few events at a time.
        let mut batch = Vec::new();
        for (link, event) in events {
            if !matches!(event, WorkerLinkEvent::Events(_)) {
                self.handle_input(Input::WorkerEvents(std::mem::take(&mut batch)));
            }
            match event {
                WorkerLinkEvent::Joined { info, commands } => {
                    self.remove_worker(link);
                    // Commands for the worker's previous connection must not reach this one.
                    self.perform_actions()?;
                    self.outputs.workers.add_worker(link, commands);
                    self.handle_input(Input::WorkerJoined(info));
                }
                _ if !self.outputs.workers.is_current(link) => {}
                WorkerLinkEvent::Events(events) => {
                    batch.extend(events.into_iter().map(|event| (link.worker, event)));
                }
                WorkerLinkEvent::Left => self.remove_worker(link),
            }
        }
        self.handle_input(Input::WorkerEvents(batch));
        Ok(event_count)
    }

    fn remove_worker(&mut self, link: WorkerLinkId) {
        if let Some(input) = self.outputs.workers.remove_worker(link.worker) {
            self.handle_input(input);
        }
    }

    fn poll_clients(&mut self, context: &mut Context) -> usize {
        let mut message_count = 0;
        while message_count < MAX_CLIENT_MESSAGE_COUNT
            && !self.verifier.is_saturated()
            && let Poll::Ready(Some(event)) = self.inbox.clients.poll_recv(context)
        {
            message_count += 1;
            match event {
                ClientEvent::Opened(client) => {
                    drop(self.outputs.clients.0.insert(client.id, client))
                }
                ClientEvent::Closed(connection) => drop(self.outputs.clients.0.remove(&connection)),
                ClientEvent::Messages { batch, permit } => {
                    message_count += batch.count_messages();
                    self.handle_client_batch(batch, Arc::new(permit));
                }
            }
        }
        if message_count > 0 && !self.verifier.is_empty() {
            self.outputs.agreement.notify_unverified_work();
        }
        message_count
    }

    fn handle_client_batch(&mut self, batch: ClientBatch, permit: Arc<ClientPermit>) {
        let (connection, key) = (permit.connection.id, permit.connection.key);
        for request in self.coordinator.filter_new_requests(self.now, connection, batch.requests) {
            count_request();
            self.verifier.add_request(request, permit.clone());
        }
        for invalid in batch.invalid_requests {
            self.outputs.send_to_client(connection, invalid.into_reply());
        }
        for (id, request_digest, deadline) in batch.polls {
            self.handle_input(Input::Poll { connection, id, request_digest, deadline });
        }
        if batch.is_time_requested {
            self.handle_input(Input::GetTime(connection));
        }
        for (query_id, query) in batch.queries {
            // The answer to `Query::Clock` must not predate the query.
            self.now = self.outputs.agreement.read_clocks();
            let asker = Asker { connection, query_id, key };
            let Some(mut response) = self.coordinator.answer_query(self.now, asker, query) else {
                continue;
            };
            if let QueryResponse::Status(status) = &mut response {
                self.outputs.complete_status(status);
            }
            let message = ServerMessage::QueryResponse { query_id, response };
            self.outputs.send_to_client(connection, message);
        }
    }

    fn handle_verified_batch(&mut self, batch: VerifiedBatch) {
        let mut submissions = Vec::with_capacity(batch.len());
        for (permit, result) in batch {
            let connection = permit.connection.id;
            match result {
                Ok(request) => submissions.push((connection, request)),
                Err(invalid) => self.outputs.send_to_client(connection, invalid.into_reply()),
            }
        }
        self.handle_input(Input::Submit(submissions));
    }
}

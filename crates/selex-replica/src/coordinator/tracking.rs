//! The task that owns the coordinator's tracking half.

use std::task::{Context, Poll};

use selex_protocol::coordinator::{Input, TICK_INTERVAL, TrackingHalf};
use selex_types::Now;
use tokio::time::Interval;

use super::events::{
    ControlEvent, OrderingMessage, PeerEvent, TrackingInbox, WorkerLinkEvent, WorkerLinkId,
};
use super::outputs::Outputs;
use super::rounds::Driver;
use crate::exit_delay::{is_process_ending, release_exit_delay, request_exit_delay};
use crate::monitoring::Report;
use crate::worker_link::create_timer;

const MAX_WORKER_EVENT_COUNT: usize = 256;
const MAX_PEER_EVENT_COUNT: usize = 32;

pub(super) struct TrackingDriver {
    half: TrackingHalf,
    inbox: TrackingInbox,
    outputs: Outputs,
    timer: Interval,
    /// When the current round began.
    now: Now,
}

impl Driver for TrackingDriver {
    /// Replies and tasks leave before the peers' receipts are counted, for which no client waits.
    /// The tick comes after messages, so that no timeout fires while its answer is queued.
    fn poll_round(&mut self, context: &mut Context) -> Poll<anyhow::Result<()>> {
        if is_process_ending() {
            self.stop_for_exit();
        }
        self.now = self.outputs.agreement.read_clocks();
        let urgent_count = self.poll_workers(context)? + self.poll_ordering(context)?;
        if urgent_count > 0 {
            self.perform_actions()?;
        }
        let mut event_count =
            self.poll_peers(context, MAX_PEER_EVENT_COUNT) + self.poll_control(context)?;
        if self.timer.poll_tick(context).is_ready() {
            self.poll_peers(context, self.inbox.peers.len());
            self.handle_input(Input::Tick);
            event_count += 1;
        }
        if urgent_count + event_count == 0 {
            return Poll::Pending;
        }
        if event_count < MAX_PEER_EVENT_COUNT && urgent_count < MAX_WORKER_EVENT_COUNT {
            self.half.handle_timeouts();
        }
        Poll::Ready(self.perform_actions())
    }

    fn has_queued_events(&self) -> bool {
        let TrackingInbox { control, ordering, peers, workers } = &self.inbox;
        !(control.is_empty() && ordering.is_empty() && peers.is_empty() && workers.is_empty())
    }
}

impl TrackingDriver {
    pub fn new(half: TrackingHalf, inbox: TrackingInbox, outputs: Outputs) -> Self {
        request_exit_delay();
        let now = outputs.agreement.read_clocks();
        Self { half, inbox, outputs, timer: create_timer(TICK_INTERVAL), now }
    }

    /// Saves which requests are unanswered, and blocks this thread so that they stay so.
    fn stop_for_exit(&self) -> ! {
        self.outputs.save_final_abort_votes(&self.half.compute_final_abort_votes());
        release_exit_delay();
        loop {
            std::thread::park();
        }
    }

    fn perform_actions(&mut self) -> anyhow::Result<()> {
        let mut actions = self.half.drain_actions();
        self.outputs.perform_actions(&mut actions)?;
        self.half.reuse_actions(actions);
        Ok(())
    }

    fn handle_input(&mut self, input: Input) {
        self.half.handle_input(self.now, input);
    }

    fn poll_ordering(&mut self, context: &mut Context) -> anyhow::Result<usize> {
        let mut messages = Vec::new();
        let _ = self.inbox.ordering.poll_recv_many(context, &mut messages, usize::MAX);
        let message_count = messages.len();
        for OrderingMessage { events, _permits } in messages {
            self.perform_actions()?;
            // The answer to `Query::Clock` must not predate the query.
            self.now = self.outputs.agreement.read_clocks();
            self.handle_input(Input::Ordering(events));
        }
        Ok(message_count)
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
            ControlEvent::RequestReport(sender) => drop(sender.send(self.create_report())),
        }
    }

    fn create_report(&self) -> Report {
        let Outputs { agreement, peers, clients, .. } = &self.outputs;
        let mut status = self.half.get_status();
        self.outputs.complete_status(&mut status);
        let connected_peers = peers.mesh.get_connected_peers();
        let traffic = self.half.get_traffic_report();
        Report::for_coordinator(
            &status,
            traffic,
            agreement.get_status(),
            connected_peers,
            clients.count_connections(),
        )
    }

    fn poll_peers(&mut self, context: &mut Context, max_count: usize) -> usize {
        let mut events = Vec::new();
        let _ = self.inbox.peers.poll_recv_many(context, &mut events, max_count);
        let event_count = events.len();
        for PeerEvent { input, .. } in events {
            self.handle_input(input);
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
}

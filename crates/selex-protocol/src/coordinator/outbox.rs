//! Collects what components produce: actions for the driver, events for each other, and counts.

use std::collections::{BTreeMap, VecDeque};

use selex_types::{
    CoordinatorCounters, PeerErrorCount, PeerMessage, QueryResponse, Receipt, ReplicaId,
    ReplicaSet, ServerMessage, StageHistograms, WorkerCommand, WorkerId, get_encoded_length,
};

use super::exchange::{Progress, TrackingEvent, TrackingEvents};
use super::{Action, AgreementCommand, Asker, ConnectionId, Observation};
use crate::PeerError;

const MAX_RECEIPT_BATCH_BYTES: usize = 1 << 20;

/// What one component tells another. The coordinator routes it before the input's handling ends.
#[derive(Debug, PartialEq)]
pub(crate) enum Event {
    /// For the failure detector.
    Observed(ReplicaId, Observation),
}

#[derive(Default)]
pub(crate) struct Outbox {
    pub counters: CoordinatorCounters,
    pub stages: StageHistograms,
    /// For the ordering half, with the next batch of events.
    pub progress: Progress,
    peer_error_counts: BTreeMap<(ReplicaId, &'static str), u64>,
    events: VecDeque<Event>,
    /// Every replica but this one.
    peers: ReplicaSet,
    actions: Vec<Action>,
    receipts: Vec<Receipt>,
    /// Peers that wait for a receipt that may still be queued.
    waiting_peers: ReplicaSet,
    ordering_events: Vec<TrackingEvent>,
}

impl Outbox {
    pub fn new(peers: ReplicaSet) -> Self {
        Self { peers, ..Self::default() }
    }

    pub fn emit(&mut self, event: Event) {
        self.events.push_back(event);
    }

    /// Tells the failure detector what a component has seen of `peer`.
    pub fn observe(&mut self, peer: ReplicaId, observation: Observation) {
        self.emit(Event::Observed(peer, observation));
    }

    pub fn pop_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Counts input from `sender` that is dropped because of `error`.
    pub fn reject_input(&mut self, sender: ReplicaId, error: PeerError) {
        tracing::debug!(%sender, %error, "rejected a peer's input");
        *self.peer_error_counts.entry((sender, error.into())).or_default() += 1;
    }

    pub fn list_peer_errors(&self) -> Vec<PeerErrorCount> {
        let counts = self.peer_error_counts.iter();
        counts
            .map(|(&(peer, kind), &count)| PeerErrorCount { peer, kind: kind.into(), count })
            .collect()
    }

    pub fn push(&mut self, action: Action) {
        self.actions.push(action);
    }

    pub fn send_to_peer(&mut self, peer: ReplicaId, message: PeerMessage) {
        let recipients = ReplicaSet::single(peer);
        self.push(Action::SendToPeers { recipients, message, is_urgent: true });
    }

    pub fn broadcast(&mut self, message: PeerMessage, is_urgent: bool) {
        self.push(Action::SendToPeers { recipients: self.peers, message, is_urgent });
    }

    pub fn send_to_client(&mut self, connection: ConnectionId, message: ServerMessage) {
        self.push(Action::SendToClient { connection, message });
    }

    pub fn respond_to_query(&mut self, asker: Asker, response: QueryResponse) {
        let message = ServerMessage::QueryResponse { query_id: asker.query_id, response };
        self.send_to_client(asker.connection, message);
    }

    pub fn send_to_worker(&mut self, worker: WorkerId, command: WorkerCommand) {
        self.push(Action::SendToWorker { worker, command });
    }

    pub fn send_to_agreement(&mut self, command: AgreementCommand) {
        self.send_to_ordering(TrackingEvent::Agreement(command));
    }

    pub fn send_to_ordering(&mut self, event: TrackingEvent) {
        self.ordering_events.push(event);
    }

    /// Queues a receipt for all peers. It leaves with other traffic unless a peer waits for it.
    pub fn broadcast_receipt(&mut self, receipt: Receipt) {
        self.receipts.push(receipt);
    }

    pub fn send_receipts(
        &mut self,
        recipients: ReplicaSet,
        receipts: Vec<Receipt>,
        is_urgent: bool,
    ) {
        let mut receipts = receipts.into_iter().peekable();
        while receipts.peek().is_some() {
            let (mut batch, mut byte_count) = (Vec::new(), 0);
            while let Some(receipt) = receipts.next_if(|_| byte_count < MAX_RECEIPT_BATCH_BYTES) {
                byte_count += get_encoded_length(&receipt);
                batch.push(receipt);
            }
            let message = PeerMessage::Receipts(batch);
            self.push(Action::SendToPeers { recipients, message, is_urgent });
        }
    }

    pub fn flush_peers(&mut self, peers: ReplicaSet) {
        self.waiting_peers = self.waiting_peers.union(peers.intersection(self.peers));
    }

    pub fn drain(&mut self) -> Vec<Action> {
        let receipts = std::mem::take(&mut self.receipts);
        self.send_receipts(self.peers, receipts, false);
        let waiting_peers = std::mem::take(&mut self.waiting_peers);
        if !waiting_peers.is_empty() {
            self.push(Action::FlushPeers(waiting_peers));
        }
        if !self.ordering_events.is_empty() {
            let events = TrackingEvents(std::mem::take(&mut self.ordering_events));
            self.push(Action::SendToOrdering(events));
        }
        let successor = Vec::with_capacity(self.actions.len());
        std::mem::replace(&mut self.actions, successor)
    }
}

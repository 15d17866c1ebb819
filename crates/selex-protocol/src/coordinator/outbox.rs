//! Collects what components produce: actions for the driver, events for each other, and counts.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use selex_types::{
    CoordinatorCounters, EncodedOutcome, Heartbeat, HistoryPosition, LocalTime, ObjectId,
    ObjectVersion, OutcomeSlice, PeerErrorCount, PeerMessage, QueryResponse, Receipt, ReplicaId,
    ReplicaSet, Sequence, ServerMessage, Snapshot, StageHistograms, WorkerCommand, WorkerId,
    get_encoded_length,
};

use super::exchange::{Progress, TrackingEvent, TrackingEvents};
use super::history::RecordedOutcome;
use super::receipt_queue::ReceiptQueue;
use super::repeat_window::{RepeatKind, RepeatWindows};
use super::{Action, AgreementCommand, ConnectionId, Observation, Requester, TaskBatch};
use crate::{HashMap, PeerError};

/// What one component tells another. The coordinator routes it before the input's handling ends.
#[derive(Debug, PartialEq)]
pub(crate) enum Event {
    /// For the failure detector.
    Observed(ReplicaId, Observation),
    /// For the loss detector: a request has failed because this input is lost.
    LossCertified(ObjectVersion),
    /// A block has ordered the return of an object that this replica took for lost.
    LossCleared(ObjectId),
    /// For the history: the tracker needs the stored records after this position.
    RecordsNeeded(HistoryPosition),
    /// For the tracker: those records, or `None` if the read must be repeated.
    RecordsRead(HistoryPosition, Option<BTreeMap<Sequence, RecordedOutcome>>),
}

#[derive(Default)]
pub(crate) struct Outbox {
    pub counters: CoordinatorCounters,
    pub stages: StageHistograms,
    /// For the ordering half, with the next batch of events.
    pub progress: Progress,
    /// The time of the current input.
    pub now: LocalTime,
    repeat_windows: BTreeMap<ReplicaId, RepeatWindows>,
    peer_error_counts: BTreeMap<(ReplicaId, &'static str), u64>,
    events: VecDeque<Event>,
    /// Every replica but this one.
    peers: ReplicaSet,
    actions: Vec<Action>,
    /// Empty. It replaces `actions` at the next drain.
    pub spare_actions: Vec<Action>,
    /// For each worker, the index in `actions` of its confirmation, unless a speculation follows that.
    confirmation_indexes: HashMap<WorkerId, usize>,
    /// For each worker, the index of its last action if that is a batch of tasks.
    task_batch_indexes: HashMap<WorkerId, usize>,
    receipts: ReceiptQueue,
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

    /// A message that has a [`RepeatKind`] skips the peers whose window is full.
    pub fn broadcast(&mut self, message: PeerMessage, is_urgent: bool) {
        let mut recipients = self.peers;
        if let Some(kind) = RepeatKind::from_broadcast(&message) {
            let byte_count = get_encoded_length(&message);
            let is_open = |&peer: &ReplicaId| self.try_reserve_repeat(peer, kind, byte_count);
            recipients = recipients.iter().filter(is_open).collect();
        }
        self.push(Action::SendToPeers { recipients, message, is_urgent });
    }

    /// See [`RepeatWindows::try_reserve`].
    pub fn try_reserve_repeat(
        &mut self,
        peer: ReplicaId,
        kind: RepeatKind,
        byte_count: usize,
    ) -> bool {
        self.repeat_windows.entry(peer).or_default().try_reserve(kind, byte_count, self.now)
    }

    pub fn record_heartbeat(&mut self, peer: ReplicaId, heartbeat: &Heartbeat) {
        self.repeat_windows.entry(peer).or_default().record_heartbeat(heartbeat, self.now);
    }

    /// Sends each peer `heartbeat` with that peer's [`Heartbeat::echo_us`].
    pub fn broadcast_heartbeat(&mut self, heartbeat: Heartbeat) {
        for peer in self.peers.iter() {
            let echo_us = self.repeat_windows.get(&peer).map_or(0, RepeatWindows::get_echo_us);
            let message = PeerMessage::Heartbeat(Heartbeat { echo_us, ..heartbeat });
            let recipients = ReplicaSet::single(peer);
            self.push(Action::SendToPeers { recipients, message, is_urgent: false });
        }
    }

    pub fn send_to_client(&mut self, connection: ConnectionId, message: ServerMessage) {
        self.push(Action::SendToClient { connection, message });
    }

    pub fn respond_to_query(&mut self, requester: Requester, response: QueryResponse) {
        let message = ServerMessage::QueryResponse { query_id: requester.query_id, response };
        self.send_to_client(requester.connection, message);
    }

    pub fn send_to_worker(&mut self, worker: WorkerId, command: WorkerCommand) {
        if matches!(command, WorkerCommand::Speculate { .. }) {
            self.confirmation_indexes.remove(&worker);
        }
        self.task_batch_indexes.remove(&worker);
        self.push(Action::SendToWorker { worker, command });
    }

    /// Returns the batch to which the worker's next task belongs. `base` is the stable checkpoint.
    pub fn get_task_batch(&mut self, worker: WorkerId, base: &Arc<Snapshot>) -> &mut TaskBatch {
        let index = self.task_batch_indexes.entry(worker).or_insert(self.actions.len());
        if !matches!(self.actions.get(*index),
            Some(Action::SendTasks { tasks, .. }) if Arc::ptr_eq(&tasks.base, base))
        {
            *index = self.actions.len();
            self.actions.push(Action::SendTasks { worker, tasks: TaskBatch::new(base.clone()) });
        }
        match &mut self.actions[*index] {
            Action::SendTasks { tasks, .. } => tasks,
            action => unreachable!("{action:?} is no batch of tasks"),
        }
    }

    /// Adds `sequence` to the worker's one [`WorkerCommand::Confirm`] for the block.
    pub fn confirm_speculation(&mut self, worker: WorkerId, sequence: Sequence) {
        let index = *self.confirmation_indexes.entry(worker).or_insert(self.actions.len());
        match self.actions.get_mut(index) {
            Some(Action::SendToWorker { command: WorkerCommand::Confirm(sequences), .. }) => {
                sequences.push(sequence)
            }
            _ => self.send_to_worker(worker, WorkerCommand::Confirm(vec![sequence])),
        }
    }

    pub fn send_to_agreement(&mut self, command: AgreementCommand) {
        self.send_to_ordering(TrackingEvent::Agreement(command));
    }

    pub fn send_to_ordering(&mut self, event: TrackingEvent) {
        self.ordering_events.push(event);
    }

    /// Queues a receipt for `peers`. It leaves with other traffic unless a peer waits for it.
    pub fn queue_receipt(&mut self, peers: ReplicaSet, receipt: &Receipt<OutcomeSlice>) {
        for peer in peers.intersection(self.peers).iter() {
            self.receipts.push(peer, receipt, self.now, &mut self.actions);
        }
    }

    /// Sends `peer` the answer to its query at once.
    pub fn send_receipts(
        &mut self,
        peer: ReplicaId,
        receipts: &[Receipt<EncodedOutcome<impl AsRef<[u8]>>>],
    ) {
        for receipt in receipts {
            self.receipts.push(peer, receipt, self.now, &mut self.actions);
        }
        if !receipts.is_empty() {
            self.receipts.send_batch(peer, true, &mut self.actions);
        }
    }

    pub fn flush_peers(&mut self, peers: ReplicaSet) {
        self.receipts.flush_peers(peers.intersection(self.peers));
    }

    pub fn drain(&mut self, now: LocalTime) -> Vec<Action> {
        self.confirmation_indexes.clear();
        self.task_batch_indexes.clear();
        self.receipts.drain_into(now, &mut self.actions);
        if !self.ordering_events.is_empty() {
            let events = TrackingEvents(std::mem::take(&mut self.ordering_events));
            self.push(Action::SendToOrdering(events));
        }
        let successor = std::mem::take(&mut self.spare_actions);
        std::mem::replace(&mut self.actions, successor)
    }
}

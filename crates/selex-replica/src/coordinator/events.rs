//! The driver's queues. Each source has its own, so that none delays another for long.
//!
//! The channels are unbounded, and their senders enforce the bounds: client and peer events carry
//! permits for their bytes, agreement has a delivery window, and worker events answer commands.

use std::sync::Arc;

use bytes::Bytes;
use selex_protocol::coordinator::{
    BlockVerdict, DecodedBlock, Input, InvalidRequest, UnverifiedRequest,
};
use selex_types::{
    Block, Digest, PeerMessage, Query, ReplicaId, RequestId, Timestamp, WorkerCommand, WorkerEvent,
    WorkerId, WorkerInfo,
};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::clients::{ClientConnection, ClientPermit};
use crate::monitoring::Report;
use selex_protocol::coordinator::ConnectionId;

/// Events that are never delayed behind others.
pub(super) enum ControlEvent {
    Call(AgreementCall),
    Input(Input),
    RequestReport(oneshot::Sender<Report>),
}

pub(super) enum AgreementCall {
    Propose {
        time: Timestamp,
        ancestors: Vec<Block>,
        payload: oneshot::Sender<Bytes>,
    },
    CheckBlock {
        block: Arc<DecodedBlock>,
        ancestors: Vec<Block>,
        verdict: oneshot::Sender<CheckedBlock>,
    },
}

/// The state machine's verdict, and the means to check the signatures that it leaves open.
pub(super) type CheckedBlock = (BlockVerdict, super::verifier::SignatureChecker);

pub(super) struct PeerEvent {
    pub sender: ReplicaId,
    pub message: PeerMessage,
    pub _permit: OwnedSemaphorePermit,
}

pub(super) enum ClientEvent {
    Opened(Arc<ClientConnection>),
    Messages { batch: ClientBatch, permit: ClientPermit },
    Closed(ConnectionId),
}

/// Messages of one connection, by kind. No answer depends on the order between kinds.
#[derive(Default)]
pub(super) struct ClientBatch {
    pub requests: Vec<UnverifiedRequest>,
    pub invalid_requests: Vec<InvalidRequest>,
    pub polls: Vec<(RequestId, Digest, Timestamp)>,
    pub is_time_requested: bool,
    /// Each with its `query_id`.
    pub queries: Vec<(u64, Query)>,
}

impl ClientBatch {
    pub fn count_messages(&self) -> usize {
        self.requests.len() + self.invalid_requests.len() + self.polls.len() + self.queries.len()
    }
}

/// Distinguishes successive connections of one worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct WorkerLinkId {
    pub worker: WorkerId,
    pub generation: u64,
}

pub(super) enum WorkerLinkEvent {
    /// Dropping `commands` closes the link.
    Joined {
        info: WorkerInfo,
        commands: UnboundedSender<Vec<WorkerCommand>>,
    },
    Events(Vec<WorkerEvent>),
    Left,
}

/// Sending fails only while the process exits, so errors are ignored.
#[derive(Clone)]
pub(super) struct EventSender {
    control: UnboundedSender<ControlEvent>,
    peers: UnboundedSender<PeerEvent>,
    clients: UnboundedSender<ClientEvent>,
    workers: UnboundedSender<(WorkerLinkId, WorkerLinkEvent)>,
}

pub(super) struct Inbox {
    pub control: UnboundedReceiver<ControlEvent>,
    pub peers: UnboundedReceiver<PeerEvent>,
    pub clients: UnboundedReceiver<ClientEvent>,
    pub workers: UnboundedReceiver<(WorkerLinkId, WorkerLinkEvent)>,
}

pub(super) fn create_queues() -> (EventSender, Inbox) {
    let (control, peers) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    let (clients, workers) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    (
        EventSender { control: control.0, peers: peers.0, clients: clients.0, workers: workers.0 },
        Inbox { control: control.1, peers: peers.1, clients: clients.1, workers: workers.1 },
    )
}

impl EventSender {
    pub fn send_control_event(&self, event: ControlEvent) {
        drop(self.control.send(event));
    }

    pub fn send_peer_event(&self, event: PeerEvent) {
        drop(self.peers.send(event));
    }

    pub fn send_client_event(&self, event: ClientEvent) {
        drop(self.clients.send(event));
    }

    pub fn send_worker_event(&self, link: WorkerLinkId, event: WorkerLinkEvent) {
        drop(self.workers.send((link, event)));
    }

    pub async fn request_report(self) -> Option<Report> {
        let (sender, receiver) = oneshot::channel();
        self.send_control_event(ControlEvent::RequestReport(sender));
        receiver.await.ok()
    }
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        self.control.is_empty()
            && self.peers.is_empty()
            && self.clients.is_empty()
            && self.workers.is_empty()
    }
}

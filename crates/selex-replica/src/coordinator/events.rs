//! The drivers' queues. Each source has its own, so that none delays another for long.
//!
//! The channels are unbounded, and their senders enforce the bounds: client and peer events carry
//! permits for their bytes, agreement has a delivery window, and worker events answer commands.

use std::sync::Arc;

use selex_protocol::coordinator::{
    BlockVerdict, ConnectionId, DecodedBlock, Input, InvalidRequest, OrderingEvents, OrderingInput,
    Requester, TrackingEvents, UnverifiedRequest,
};
use selex_service::Service;
use selex_types::{
    Block, ClientMessage, Digest, Height, ProposedPayload, PublicKey, Query, ReplySubscription,
    RequestBatch, RequestId, Timestamp, WorkerEvent, WorkerId, WorkerInfo,
};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::client_shard::ClientPermit;
use super::forwarding::BatchPermit;
use super::workers::CommandSender;
use crate::monitoring::Report;

/// Events that are never delayed behind others.
pub(super) enum ControlEvent {
    Input(Input),
    RequestReport(oneshot::Sender<Report>),
}

pub(super) enum AgreementEvent {
    Input(OrderingInput),
    Propose {
        time: Timestamp,
        ancestors: Vec<Block>,
        payload: oneshot::Sender<ProposedPayload>,
    },
    CheckBlock {
        height: Height,
        block: Arc<DecodedBlock>,
        ancestors: Vec<Block>,
        verdict: oneshot::Sender<CheckedBlock>,
    },
}

/// The state machine's verdict, and the means to check the signatures that it leaves open.
pub(super) type CheckedBlock = (BlockVerdict, super::verifier::SignatureChecker);

pub(super) struct PeerEvent {
    pub input: Input,
    /// That of a message's bytes.
    pub _permit: Option<OwnedSemaphorePermit>,
}

/// The messages that a shard has read in one round, by kind. No answer depends on the order between
/// kinds.
#[derive(Default)]
pub(super) struct ClientBatch {
    /// Those of one connection's turn are adjacent.
    pub requests: Vec<(ConnectionId, UnverifiedRequest)>,
    pub invalid_requests: Vec<(ConnectionId, InvalidRequest)>,
    pub polls: Vec<(ConnectionId, RequestId, Digest, Timestamp)>,
    pub time_requests: Vec<(ConnectionId, u64)>,
    /// These precede the requests.
    pub subscriptions: Vec<(ConnectionId, ReplySubscription)>,
    /// The connections that had subscribed in an earlier batch, and have ended.
    pub closed_connections: Vec<ConnectionId>,
    pub queries: Vec<(Requester, Query)>,
}

impl ClientBatch {
    /// Hashes and plans a request, so that the driver's thread only passes a pointer to it. `key` is
    /// the one that the connection proved.
    pub fn add_message(
        &mut self,
        service: &dyn Service,
        connection: ConnectionId,
        key: Option<PublicKey>,
        message: ClientMessage,
    ) {
        match message {
            ClientMessage::Submit(request, progress) => {
                match UnverifiedRequest::with_progress(service, request, progress) {
                    Ok(request) => self.requests.push((connection, request)),
                    Err(invalid) => self.invalid_requests.push((connection, invalid)),
                }
            }
            ClientMessage::Poll { id, request_digest, deadline } => {
                self.polls.push((connection, id, request_digest, deadline))
            }
            ClientMessage::GetTime { marker } => {
                self.time_requests.pop_if(|(previous, _)| *previous == connection);
                self.time_requests.push((connection, marker));
            }
            ClientMessage::Subscribe(subscription) => {
                self.subscriptions.push((connection, subscription))
            }
            ClientMessage::Query { query_id, query } => {
                self.queries.push((Requester { connection, query_id, key }, query))
            }
        }
    }

    pub fn count_messages(&self) -> usize {
        let Self { requests, invalid_requests, polls, time_requests, queries, .. } = self;
        requests.len()
            + invalid_requests.len()
            + polls.len()
            + time_requests.len()
            + queries.len()
            + self.subscriptions.len()
            + self.closed_connections.len()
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
        commands: CommandSender,
    },
    Events(Vec<WorkerEvent>),
    Left,
}

/// What the ordering half's driver sends to the tracking half's.
pub(super) struct OrderingMessage {
    pub events: OrderingEvents,
    /// Those of the queries among the events.
    pub _permits: Vec<Arc<ClientPermit>>,
}

/// Sending fails only while the process exits, so errors are ignored.
#[derive(Clone)]
pub(super) struct EventSender {
    agreement: UnboundedSender<AgreementEvent>,
    clients: UnboundedSender<(ClientBatch, ClientPermit)>,
    forwarded: UnboundedSender<(RequestBatch, BatchPermit)>,
    control: UnboundedSender<ControlEvent>,
    ordering: UnboundedSender<OrderingMessage>,
    peers: UnboundedSender<PeerEvent>,
    workers: UnboundedSender<(WorkerLinkId, WorkerLinkEvent)>,
}

pub(super) struct OrderingInbox {
    pub agreement: UnboundedReceiver<AgreementEvent>,
    pub clients: UnboundedReceiver<(ClientBatch, ClientPermit)>,
    pub forwarded: UnboundedReceiver<(RequestBatch, BatchPermit)>,
    /// It wakes no one: its events matter only for the next call, request or tick.
    pub tracking: std::sync::mpsc::Receiver<TrackingEvents>,
}

pub(super) struct TrackingInbox {
    pub control: UnboundedReceiver<ControlEvent>,
    pub ordering: UnboundedReceiver<OrderingMessage>,
    pub peers: UnboundedReceiver<PeerEvent>,
    pub workers: UnboundedReceiver<(WorkerLinkId, WorkerLinkEvent)>,
}

pub(super) fn create_queues(
    tracking: std::sync::mpsc::Receiver<TrackingEvents>,
) -> (EventSender, OrderingInbox, TrackingInbox) {
    let (agreement, clients) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    let (control, ordering) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    let (peers, workers) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    let forwarded = mpsc::unbounded_channel();
    (
        EventSender {
            forwarded: forwarded.0,
            agreement: agreement.0,
            clients: clients.0,
            control: control.0,
            ordering: ordering.0,
            peers: peers.0,
            workers: workers.0,
        },
        OrderingInbox {
            agreement: agreement.1,
            clients: clients.1,
            forwarded: forwarded.1,
            tracking,
        },
        TrackingInbox {
            control: control.1,
            ordering: ordering.1,
            peers: peers.1,
            workers: workers.1,
        },
    )
}

impl EventSender {
    pub fn send_agreement_event(&self, event: AgreementEvent) {
        drop(self.agreement.send(event));
    }

    pub fn send_to_tracking(&self, message: OrderingMessage) {
        drop(self.ordering.send(message));
    }

    pub fn send_control_event(&self, event: ControlEvent) {
        drop(self.control.send(event));
    }

    pub fn send_peer_event(&self, event: PeerEvent) {
        drop(self.peers.send(event));
    }

    pub fn send_client_batch(&self, batch: ClientBatch, permit: ClientPermit) {
        drop(self.clients.send((batch, permit)));
    }

    pub fn send_forwarded_batch(&self, batch: RequestBatch, permit: BatchPermit) {
        drop(self.forwarded.send((batch, permit)));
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

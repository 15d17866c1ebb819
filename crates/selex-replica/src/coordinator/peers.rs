//! The links to other coordinators. A frame's first byte says whether the rest is agreement's or a
//! [`PeerMessage`]. Injected faults apply here, to both directions.

use bytes::Bytes;
use selex_agreement::Network;
use selex_faults::{Delivery, FaultContext};
use selex_protocol::coordinator::Input;
use selex_transport::{Limits, Listener, Mesh, MeshReceiver, Priority, Purpose};
use selex_types::limits::{MAX_PEER_MESSAGE_BYTES, MAX_REPLICA_COUNT};
use selex_types::{LocalTime, PeerMessage, ReplicaId, ReplicaSet, WallTime, encode};

use super::agreement::HandleSlot;
use super::events::{ControlEvent, EventSender, PeerEvent};
use super::ingress::PeerIngress;
use super::workers::WorkerAcceptor;
use crate::delay::DelayLine;
use crate::process::Process;

pub(super) const LIMITS: Limits = Limits::new(MAX_PEER_MESSAGE_BYTES, 32 << 20);

const AGREEMENT_TAG: u8 = 0;
const COORDINATOR_TAG: u8 = 1;

#[derive(Clone)]
pub(super) struct PeerLinks {
    pub mesh: Mesh,
    pub delay_line: DelayLine,
    process: Process,
}

impl PeerLinks {
    pub fn new(process: &Process, mesh: Mesh) -> Self {
        Self { mesh, delay_line: DelayLine::start(), process: process.clone() }
    }

    /// Returns `None` while no fault is injected.
    pub fn get_fault_context(&self) -> Option<FaultContext> {
        let (faults, sender) = (self.process.faults.get_faults(), self.process.id.replica);
        (!faults.is_empty()).then(|| FaultContext { faults, sender, now: WallTime::now() })
    }

    pub fn send_message(&self, recipients: ReplicaSet, message: PeerMessage, is_urgent: bool) {
        let priority = match message {
            PeerMessage::SyncResponse(_)
            | PeerMessage::HistoryResponse { .. }
            | PeerMessage::HistoryCheckpoint(_) => Priority::Bulk,
            _ if is_urgent => Priority::Immediate,
            _ => Priority::Deferred,
        };
        let encode_frame = |message| encode(&(COORDINATOR_TAG, message));
        let Some(context) = self.get_fault_context() else {
            return self.mesh.send(recipients, &encode_frame(message), priority);
        };
        let Process { cluster, key, .. } = &self.process;
        for recipient in recipients.iter() {
            if let Some(Delivery { message, delay }) =
                context.rewrite_peer_message(cluster.id, key, recipient, message.clone())
            {
                self.send_delayed(recipient, encode_frame(message), priority, delay);
            }
        }
    }

    fn send_delayed(
        &self,
        recipient: ReplicaId,
        frame: Bytes,
        priority: Priority,
        delay: std::time::Duration,
    ) {
        let mesh = self.mesh.clone();
        let send_frame = move || mesh.send(ReplicaSet::single(recipient), &frame, priority);
        self.delay_line.send_after(delay, send_frame);
    }

    /// Passes agreement's frames straight to it, so that they never wait for the driver.
    pub async fn receive_frames(
        self,
        mut receiver: MeshReceiver,
        agreement: HandleSlot,
        events: EventSender,
    ) -> anyhow::Result<ControlEvent> {
        let mut ingresses: [_; MAX_REPLICA_COUNT] = std::array::from_fn(|_| PeerIngress::new());
        loop {
            let (sender, frame) = receiver.receive().await;
            // The receiver returns buffered frames without ever yielding.
            tokio::task::coop::consume_budget().await;
            if self.process.faults.get_faults().unreachable.contains(sender) {
                continue;
            }
            if frame.first() == Some(&AGREEMENT_TAG) {
                agreement.get().inspect(|handle| handle.receive_message(sender, frame.slice(1..)));
                continue;
            }
            let bytes = frame.strip_prefix(&[COORDINATOR_TAG]).unwrap_or_default();
            match ingresses[sender.index()].decode_frame(LocalTime::now(), bytes) {
                Some(Ok((message, permit))) => {
                    events.send_peer_event(PeerEvent { sender, message, _permit: permit });
                }
                Some(Err(error)) => {
                    events.send_control_event(ControlEvent::Input(Input::PeerError {
                        sender,
                        error,
                    }));
                }
                None => {}
            }
        }
    }
}

impl Network for PeerLinks {
    fn send(&self, recipients: ReplicaSet, message: Bytes) {
        let frame = Bytes::from([&[AGREEMENT_TAG], &message[..]].concat());
        let priority = Priority::Immediate;
        let faults = self.process.faults.get_faults();
        if faults.is_empty() {
            return self.mesh.send(recipients, &frame, priority);
        }
        for recipient in recipients.iter() {
            if let Some(delay) = faults.get_link_delay(Some(recipient)) {
                self.send_delayed(recipient, frame.clone(), priority, delay);
            }
        }
    }
}

/// Serves the peer address, which other coordinators and this replica's workers dial.
pub(super) async fn accept_connections(
    mut listener: Listener,
    mesh: Mesh,
    mut workers: WorkerAcceptor,
) -> anyhow::Result<ControlEvent> {
    loop {
        let connection = listener.accept().await;
        match connection.purpose() {
            Purpose::Peer => mesh.adopt_connection(connection),
            Purpose::Worker => workers.accept_connection(connection),
            Purpose::Client | Purpose::Fetch => {
                connection.refuse("this is a peer_address, which serves only replicas and workers");
            }
        }
    }
}

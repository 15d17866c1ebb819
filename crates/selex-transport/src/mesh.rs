//! Lossy links between all coordinators of a membership.
//!
//! Each pair has one connection, which the replica with the higher identifier dials.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{AbortHandle, Abortable, SelectAll};
use futures::{Stream, StreamExt};
use parking_lot::RwLock;
use selex_types::{Member, Membership, RateLimiter, ReplicaId, ReplicaSet};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep, sleep_until};

use crate::{Connection, Endpoint, FrameSender, Limits, Link, LinkEvent, Priority, Purpose};

/// Converting a frame from an earlier wire version decodes it before the caller's limits apply, in the task
/// that reads all links. So one peer's conversions get that task's time divided by this.
const CONVERSION_TIME_DIVISOR: u32 = 10;
const CONVERSION_BURST: Duration = Duration::from_millis(500);
/// A longer conversion has included a pause of this process.
const MAX_CONVERSION_TIME: Duration = Duration::from_millis(200);

/// The sending half of the mesh. Clones share the links, which close with the last clone.
#[derive(Clone)]
pub struct Mesh(Arc<Shared>);

struct Shared {
    runtime: Handle,
    endpoint: Endpoint,
    local: ReplicaId,
    limits: Limits,
    /// Indexed by replica. The local slot is empty.
    peers: RwLock<Vec<Option<Peer>>>,
    new_streams: mpsc::UnboundedSender<Abortable<PeerStream>>,
}

struct Peer {
    member: Member,
    sender: FrameSender,
    /// Present if the peer dials.
    connections: Option<mpsc::Sender<Connection>>,
    is_connected: Arc<AtomicBool>,
    stream: AbortHandle,
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.stream.abort();
    }
}

impl Mesh {
    /// Starts to connect `local` to the other members. The caller passes accepted connections of
    /// [`Purpose::Peer`] to [`Self::adopt_connection`]. All links run on the current Tokio runtime.
    pub fn new(
        endpoint: &Endpoint,
        local: ReplicaId,
        membership: &Membership,
        limits: Limits,
    ) -> (Self, MeshReceiver) {
        let (new_streams, stream_receiver) = mpsc::unbounded_channel();
        let (endpoint, peers) = (endpoint.clone(), RwLock::default());
        let runtime = Handle::current();
        let mesh = Self(Arc::new(Shared { runtime, endpoint, local, limits, peers, new_streams }));
        mesh.set_membership(membership);
        let receiver = MeshReceiver {
            new_streams: stream_receiver,
            streams: SelectAll::new(),
            new_connections: ReplicaSet::EMPTY,
        };
        (mesh, receiver)
    }

    /// Replaces the links of the members that changed. No frame of a replaced member is received
    /// after this returns.
    pub fn set_membership(&self, membership: &Membership) {
        let mut peers = self.0.peers.write();
        peers.resize_with(membership.members.len(), || None);
        for (index, (peer, member)) in peers.iter_mut().zip(&membership.members).enumerate() {
            let replica = ReplicaId(index as u8);
            if replica != self.0.local && peer.as_ref().is_none_or(|peer| peer.member != *member) {
                *peer = Some(self.start_peer(replica, member));
            }
        }
    }

    fn start_peer(&self, replica: ReplicaId, member: &Member) -> Peer {
        let Shared { runtime, endpoint, limits, .. } = &*self.0;
        let _context = runtime.enter();
        let ((sender, link), connections) = if replica < self.0.local {
            (Link::dial(endpoint, &member.peer_address, member.key, Purpose::Peer, *limits), None)
        } else {
            let (connections, connection_receiver) = mpsc::channel(4);
            (Link::accept(connection_receiver, *limits), Some(connections))
        };
        let is_connected = Arc::new(AtomicBool::new(false));
        let stream = PeerStream {
            replica,
            link,
            is_connected: is_connected.clone(),
            has_logged_failure: false,
            has_received_frame: false,
            conversions: RateLimiter::new(CONVERSION_BURST),
            pause: None,
        };
        let (stream, handle) = futures::stream::abortable(stream);
        // Without a receiver, the link closes here.
        let _ = self.0.new_streams.send(stream);
        Peer { member: member.clone(), sender, connections, is_connected, stream: handle }
    }

    /// Makes an accepted connection the link to its member, or refuses it if it has no member's key.
    pub fn adopt_connection(&self, connection: Connection) {
        let peers = self.0.peers.read();
        let peer =
            peers.iter().flatten().find(|peer| Some(peer.member.key) == connection.peer_key());
        match peer.and_then(|peer| peer.connections.as_ref()) {
            Some(connections) => drop(connections.try_send(connection)),
            None => connection.refuse(format!(
                "the dialer's key is not that of a member above replica {}",
                self.0.local
            )),
        }
    }

    /// Queues `frame` for each of `recipients` but the local replica.
    pub fn send(&self, recipients: ReplicaSet, frame: &Bytes, priority: Priority) {
        self.visit_senders(recipients, |sender| {
            if let Err(error) = sender.send(frame.clone(), priority) {
                tracing::debug!(%error, "dropped a frame for a peer");
            }
        });
    }

    /// Makes the deferred frames for `recipients` immediate.
    pub fn flush(&self, recipients: ReplicaSet) {
        self.visit_senders(recipients, FrameSender::flush);
    }

    pub fn get_connected_peers(&self) -> ReplicaSet {
        let peers = self.0.peers.read();
        let is_connected = |peer: &Peer| peer.is_connected.load(Ordering::Relaxed);
        let replicas = ReplicaSet::all(peers.len()).iter();
        replicas
            .filter(|replica| peers[replica.index()].as_ref().is_some_and(is_connected))
            .collect()
    }

    fn visit_senders(&self, recipients: ReplicaSet, visit: impl Fn(&FrameSender)) {
        let peers = self.0.peers.read();
        for peer in recipients.iter().filter_map(|replica| peers.get(replica.index())?.as_ref()) {
            visit(&peer.sender);
        }
    }
}

/// The inbound half of the mesh. It takes one frame from each ready peer in turn.
pub struct MeshReceiver {
    new_streams: mpsc::UnboundedReceiver<Abortable<PeerStream>>,
    streams: SelectAll<Abortable<PeerStream>>,
    new_connections: ReplicaSet,
}

impl MeshReceiver {
    /// Returns the next frame and its authenticated sender. Cancel-safe.
    pub async fn receive(&mut self) -> (ReplicaId, Bytes) {
        poll_fn(|context| self.poll_receive(context)).await
    }

    pub fn poll_receive(&mut self, context: &mut Context) -> Poll<(ReplicaId, Bytes)> {
        while let Poll::Ready(Some(stream)) = self.new_streams.poll_recv(context) {
            self.streams.push(stream);
        }
        let Some(frame) = ready!(self.streams.poll_next_unpin(context)) else {
            return Poll::Pending;
        };
        if frame.is_first {
            self.new_connections.insert(frame.sender);
        }
        Poll::Ready((frame.sender, frame.bytes))
    }

    /// Returns the peers from which the first frame of a connection was received since the last call.
    pub fn take_new_connections(&mut self) -> ReplicaSet {
        std::mem::take(&mut self.new_connections)
    }
}

struct PeerFrame {
    sender: ReplicaId,
    bytes: Bytes,
    /// Its connection has had no earlier frame.
    is_first: bool,
}

struct PeerStream {
    replica: ReplicaId,
    link: Link,
    is_connected: Arc<AtomicBool>,
    has_logged_failure: bool,
    has_received_frame: bool,
    /// It outlives the connections, so a new one gets no new burst.
    conversions: RateLimiter<Instant>,
    /// The link is not read until `conversions` has capacity.
    pause: Option<Pin<Box<Sleep>>>,
}

impl PeerStream {
    fn charge_conversion(&mut self) {
        let duration = self.link.take_conversion_time().min(MAX_CONVERSION_TIME);
        if !duration.is_zero() {
            let now = Instant::now();
            self.conversions.charge_cost(now, duration * CONVERSION_TIME_DIVISOR);
            self.pause = (!self.conversions.has_capacity(now))
                .then(|| Box::pin(sleep_until(self.conversions.get_ready_time(now))));
        }
    }
}

impl Stream for PeerStream {
    type Item = PeerFrame;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        let peer = self.replica;
        if let Some(pause) = &mut self.pause {
            ready!(pause.as_mut().poll(context));
            self.pause = None;
        }
        while let Some(event) = ready!(self.link.poll_next_unpin(context)) {
            let is_connected = matches!(event, LinkEvent::Connected);
            match event {
                LinkEvent::Frame(bytes) => {
                    self.charge_conversion();
                    let is_first = !std::mem::replace(&mut self.has_received_frame, true);
                    return Poll::Ready(Some(PeerFrame { sender: peer, bytes, is_first }));
                }
                LinkEvent::Connected => tracing::info!(%peer, "peer is connected"),
                LinkEvent::Disconnected(_) if self.has_logged_failure => {}
                LinkEvent::Disconnected(error) => {
                    tracing::info!(%peer, %error, "peer is unreachable")
                }
            }
            self.is_connected.store(is_connected, Ordering::Relaxed);
            self.has_logged_failure = !is_connected;
            self.has_received_frame = false;
        }
        Poll::Ready(None)
    }
}

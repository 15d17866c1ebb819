//! The connections on which this worker serves fetches.
//!
//! Only keys in the directory are accepted. A connection is not read while it has too many
//! unanswered requests or unsent bytes, so a requester may pipeline without a limit. If one
//! replica's connections together have too many unsent bytes, it is told that the worker is busy.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::StreamExt;
use futures::stream::{self, AbortHandle, BoxStream, SelectAll};
use selex_protocol::worker::{Input, Peer};
use selex_transport::{Connection, FrameReceiver, FrameSender, Limits, Purpose};
use selex_types::limits::{MAX_OBJECT_BYTES, MAX_PEER_MESSAGE_BYTES, PAGE_BYTES};
use selex_types::{Digest, Directory, FetchMessage, PublicKey, ReplicaId, decode};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::faults::FaultInjector;

const MAX_REQUEST_BYTES: usize = MAX_OBJECT_BYTES / PAGE_BYTES * size_of::<Digest>() + 64;
const MAX_UNANSWERED_REQUEST_COUNT: usize = 32;
/// For each replica, and for all administrators together.
const MAX_UNSENT_BYTES: usize = 32 << 20;
const CONNECTION_LIMITS: Limits =
    Limits::new(MAX_REQUEST_BYTES, MAX_UNSENT_BYTES + MAX_PEER_MESSAGE_BYTES);
/// One more connection replaces the key's oldest.
const MAX_CONNECTION_COUNT_PER_WORKER: usize = 1;
const MAX_CONNECTION_COUNT_PER_ADMINISTRATOR: usize = 16;

/// The replica of a worker's key, or `None` for an administrator's.
type Requester = Option<ReplicaId>;

/// A request with its permit, or `None` at the end of the connection.
type RequestEvent = Option<(FetchMessage, OwnedSemaphorePermit)>;

struct OpenConnection {
    key: PublicKey,
    requester: Requester,
    sender: FrameSender,
    /// One per unanswered request.
    permits: Vec<OwnedSemaphorePermit>,
    abort_handle: AbortHandle,
}

impl Drop for OpenConnection {
    fn drop(&mut self) {
        self.abort_handle.abort();
    }
}

pub struct InboundConnections {
    faults: FaultInjector,
    requesters: Option<HashMap<PublicKey, Requester>>,
    connections: BTreeMap<u64, OpenConnection>,
    next_id: u64,
    requests: SelectAll<BoxStream<'static, (u64, RequestEvent)>>,
}

impl InboundConnections {
    pub fn new(faults: FaultInjector) -> Self {
        let (connections, requests) = (BTreeMap::new(), SelectAll::new());
        Self { faults, requesters: None, connections, next_id: 0, requests }
    }

    pub fn has_directory(&self) -> bool {
        self.requesters.is_some()
    }

    pub fn set_directory(&mut self, directory: &Directory) {
        let replicas = directory.membership.quorums().all().iter().zip(&directory.workers);
        let workers = replicas.flat_map(|(replica, workers)| {
            workers.iter().map(move |info| (info.key, Some(replica)))
        });
        let administrators = directory.administrator_keys.iter().map(|&key| (key, None));
        let requesters = self.requesters.insert(workers.chain(administrators).collect());
        self.connections.retain(|_, connection| requesters.contains_key(&connection.key));
    }

    pub fn adopt_connection(&mut self, connection: Connection) {
        let find_requester = |key| Some((key, *self.requesters.as_ref()?.get(&key)?));
        let Some((key, requester)) = connection.peer_key().and_then(find_requester) else {
            return connection
                .refuse("only announced workers and administrators may fetch objects");
        };
        if connection.purpose() != Purpose::Fetch {
            return connection.refuse("this is a worker's port for fetches; check the address");
        }
        let limit = match requester {
            Some(_) => MAX_CONNECTION_COUNT_PER_WORKER,
            None => MAX_CONNECTION_COUNT_PER_ADMINISTRATOR,
        };
        let mut newest_first = self.connections.iter().rev().filter(|(_, other)| other.key == key);
        if let Some((&oldest, _)) = newest_first.nth(limit - 1) {
            self.connections.remove(&oldest);
        }
        let id = self.next_id;
        self.next_id += 1;
        let (sender, receiver) = connection.split(CONNECTION_LIMITS);
        let events = read_requests(sender.clone(), receiver).map(Some).chain(stream::iter([None]));
        let (events, abort_handle) = stream::abortable(events.map(move |event| (id, event)));
        self.requests.push(events.boxed());
        let permits = Vec::new();
        self.connections
            .insert(id, OpenConnection { key, requester, sender, permits, abort_handle });
    }

    /// Returns `None` for an event that is not an input.
    pub fn poll_input(&mut self, context: &mut Context) -> Poll<Option<Input>> {
        let Some((id, event)) = ready!(self.requests.poll_next_unpin(context)) else {
            return Poll::Pending;
        };
        Poll::Ready(match (event, self.connections.get_mut(&id)) {
            (Some((message, permit)), Some(connection)) => {
                (!self.faults.is_partitioned_from(connection.requester)).then(|| {
                    connection.permits.push(permit);
                    Input::Message { sender: Peer::Connection(id), message }
                })
            }
            _ => self.connections.remove(&id).and(None),
        })
    }

    pub fn send_response(&mut self, id: u64, mut message: FetchMessage) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.permits.pop();
        let (requester, sender) = (connection.requester, connection.sender.clone());
        let related = self.connections.values().filter(|other| other.requester == requester);
        let unsent_bytes: usize = related.map(|other| other.sender.get_queued_bytes()).sum();
        if let FetchMessage::Response { delta, .. } = &mut message
            && unsent_bytes > MAX_UNSENT_BYTES
        {
            *delta = None;
        }
        self.faults.send_message(&sender, requester, message);
    }
}

/// Ends when the connection fails or carries anything but a request.
fn read_requests(
    sender: FrameSender,
    receiver: FrameReceiver,
) -> impl stream::Stream<Item = (FetchMessage, OwnedSemaphorePermit)> {
    let permits = Arc::new(Semaphore::new(MAX_UNANSWERED_REQUEST_COUNT));
    stream::unfold((sender, receiver, permits), async |(sender, mut receiver, permits)| {
        let permit = permits.clone().acquire_owned().await.ok()?;
        sender.wait_for_capacity().await;
        let message = decode(&receiver.receive().await.ok()?).ok()?;
        let is_request = matches!(message, FetchMessage::Request { .. });
        is_request.then_some(((message, permit), (sender, receiver, permits)))
    })
}

//! The connections on which this worker serves fetches.
//!
//! Only keys in the directory are accepted. The limits apply to each replica, however many workers
//! it announces. Its connections are not read while it has too many unanswered requests or is over
//! its rate, so a requester may pipeline without a limit. While they have too many unsent bytes, it
//! is told that the worker is busy.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

use foldhash::HashMap;
use futures::StreamExt;
use futures::stream::{self, AbortHandle, BoxStream, SelectAll};
use selex_protocol::worker::{Input, Peer};
use selex_transport::{Connection, FrameReceiver, FrameSender, Limits, Purpose};
use selex_types::limits::{MAX_FETCH_RESPONSE_BYTES, MAX_SHARED_OBJECT_BYTES, PAGE_BYTES};
use selex_types::{
    BasePage, Directory, FetchMessage, FetchResource, LocalTime, PublicKey, RateLimit, RateLimiter,
    ReplicaId, ReplicaSet, get_encoded_length,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::datasets::DatasetStore;
use super::faults::FaultInjector;
use super::fetch_frames::{FULL_FRAME_BYTES, FrameBuilder, MAX_MESSAGE_COUNT, decode_frame};

const MAX_REQUEST_BYTES: usize = MAX_SHARED_OBJECT_BYTES / PAGE_BYTES * size_of::<BasePage>() + 64;
const MAX_UNANSWERED_COUNT_PER_CONNECTION: usize = 2 * MAX_MESSAGE_COUNT;
/// This and the following limits apply to each replica, and to all administrators together.
const MAX_UNANSWERED_REQUEST_COUNT: usize = 256;
const REPLICA_LIMIT: RateLimit =
    RateLimit { messages_per_s: 50_000, items_per_s: 0, bytes_per_s: 1_000_000_000, burst_ms: 50 };
const MAX_UNSENT_BYTES: usize = 2 * MAX_FETCH_RESPONSE_BYTES;
/// A connection is not read while its queue is half full. The last MiB is for refusals.
const CONNECTION_LIMITS: Limits =
    Limits::new(FULL_FRAME_BYTES + MAX_REQUEST_BYTES, MAX_UNSENT_BYTES + (1 << 20));
/// One more connection replaces the key's oldest.
const MAX_CONNECTION_COUNT_PER_WORKER: usize = 1;
const MAX_CONNECTION_COUNT_PER_ADMINISTRATOR: usize = 16;

/// The replica of a worker's key, or `None` for an administrator's.
type Requester = Option<ReplicaId>;

/// Counts unanswered requests against their connection and their requester.
type Permits = [OwnedSemaphorePermit; 2];

enum RequestEvent {
    Requests(Vec<FetchMessage>, Permits),
    /// The connection carried something other than requests.
    Rejected,
    Closed,
}

/// What one requester's connections share.
struct Quota {
    unanswered: Arc<Semaphore>,
    rate: Mutex<RateLimiter>,
}

impl Quota {
    fn new() -> Arc<Self> {
        let unanswered = Arc::new(Semaphore::new(MAX_UNANSWERED_REQUEST_COUNT));
        Arc::new(Self { unanswered, rate: Mutex::new(REPLICA_LIMIT.create_limiter()) })
    }

    fn lock_rate(&self) -> std::sync::MutexGuard<'_, RateLimiter> {
        self.rate.lock().expect("the limiter does not panic")
    }

    async fn admit_requests(
        &self,
        connection: &Arc<Semaphore>,
        count: u32,
        byte_count: usize,
    ) -> Permits {
        let acquire = async |semaphore: &Arc<Semaphore>| {
            semaphore.clone().acquire_many_owned(count).await.expect("it is never closed")
        };
        let permits = [acquire(connection).await, acquire(&self.unanswered).await];
        let cost = REPLICA_LIMIT.compute_cost(count as usize, 0, byte_count);
        while !self.lock_rate().try_charge(LocalTime::now(), cost) {
            let now = LocalTime::now();
            let delay = self.lock_rate().get_ready_time(now).duration_since(now);
            tokio::time::sleep(delay).await;
        }
        permits
    }
}

struct OpenConnection {
    key: PublicKey,
    requester: Requester,
    frames: FrameBuilder,
    /// What the responses since the last flush have sent or hashed. They are charged together.
    uncharged_bytes: usize,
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
    quotas: HashMap<Requester, Arc<Quota>>,
    /// Those of each connection's unanswered requests. They outlive it, so reconnecting frees no quota.
    permits: HashMap<u64, Permits>,
    /// The connections with responses since the last flush, and how many each has.
    response_counts: BTreeMap<u64, usize>,
    /// The unsent bytes of each requester that has such a connection.
    unsent_bytes: HashMap<Requester, usize>,
    pub rejected_count: u64,
    next_id: u64,
    /// f + 1.
    required_peer_count: usize,
    requests: SelectAll<BoxStream<'static, (u64, RequestEvent)>>,
}

impl InboundConnections {
    pub fn new(faults: FaultInjector) -> Self {
        let (connections, requests) = (BTreeMap::new(), SelectAll::new());
        let (quotas, permits, response_counts, unsent_bytes) = Default::default();
        Self {
            faults,
            requesters: None,
            connections,
            quotas,
            permits,
            response_counts,
            unsent_bytes,
            rejected_count: 0,
            next_id: 0,
            required_peer_count: usize::MAX,
            requests,
        }
    }

    pub fn has_directory(&self) -> bool {
        self.requesters.is_some()
    }

    /// Returns whether a correct replica other than `own_replica` is connected.
    pub fn is_reachable(&self, own_replica: ReplicaId) -> bool {
        let replicas = self.connections.values().filter_map(|connection| connection.requester);
        replicas.collect::<ReplicaSet>().without(own_replica).len() >= self.required_peer_count
    }

    pub fn set_directory(&mut self, directory: &Directory) {
        let quorums = directory.membership.quorums();
        self.required_peer_count = quorums.weak().min(quorums.replica_count - 1);
        let replicas = quorums.all().iter().zip(&directory.workers);
        let workers = replicas.flat_map(|(replica, workers)| {
            workers.iter().map(move |info| (info.key, Some(replica)))
        });
        let administrators = directory.administrator_keys.iter().map(|&key| (key, None));
        let requesters = self.requesters.insert(workers.chain(administrators).collect());
        self.connections
            .retain(|_, connection| requesters.get(&connection.key) == Some(&connection.requester));
    }

    pub fn adopt_connection(&mut self, connection: Connection, datasets: &mut DatasetStore) {
        let find_requester = |key| Some((key, *self.requesters.as_ref()?.get(&key)?));
        let Some((key, requester)) = connection.peer_key().and_then(find_requester) else {
            return connection
                .refuse("only announced workers and administrators may fetch objects");
        };
        if connection.purpose() == Purpose::Dataset {
            return datasets.serve_connection(connection, requester);
        }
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
        let quota = self.quotas.entry(requester).or_insert_with(Quota::new).clone();
        let events = read_requests(sender.clone(), receiver, quota);
        let (events, abort_handle) = stream::abortable(events.map(move |event| (id, event)));
        self.requests.push(events.boxed());
        let frames = FrameBuilder::new(sender);
        self.connections.insert(
            id,
            OpenConnection { key, requester, frames, uncharged_bytes: 0, abort_handle },
        );
    }

    /// Handles the next event of any connection, and appends its inputs.
    pub fn poll_inputs(&mut self, context: &mut Context, inputs: &mut Vec<Input>) -> Poll<()> {
        let Some((id, event)) = ready!(self.requests.poll_next_unpin(context)) else {
            return Poll::Pending;
        };
        match (event, self.connections.get(&id)) {
            (RequestEvent::Requests(..), Some(connection))
                if self.faults.is_partitioned_from(connection.requester) => {}
            (RequestEvent::Requests(messages, mut permits), Some(_)) => {
                for (permit, earlier) in
                    permits.iter_mut().zip(self.permits.remove(&id).into_iter().flatten())
                {
                    permit.merge(earlier);
                }
                self.permits.insert(id, permits);
                let sender = Peer::Connection(id);
                inputs
                    .extend(messages.into_iter().map(|message| Input::Message { sender, message }));
            }
            (event, _) => {
                self.rejected_count += u64::from(matches!(event, RequestEvent::Rejected));
                self.connections.remove(&id);
            }
        }
        Poll::Ready(())
    }

    pub fn send_response(&mut self, id: u64, mut message: FetchMessage) {
        *self.response_counts.entry(id).or_default() += 1;
        let Some(&OpenConnection { requester, .. }) = self.connections.get(&id) else { return };
        let unsent_bytes = self.unsent_bytes.entry(requester).or_insert_with(|| {
            let related = self.connections.values().filter(|other| other.requester == requester);
            related.map(|other| other.frames.sender.get_queued_bytes()).sum()
        });
        let (hashed_bytes, mut byte_count) =
            (count_hashed_bytes(&message), get_encoded_length(&message));
        if *unsent_bytes + byte_count > MAX_UNSENT_BYTES
            && let FetchMessage::Response { fetch_id, delta: Some(_) } = message
        {
            message = FetchMessage::Busy { fetch_id, resource: FetchResource::Link };
            byte_count = get_encoded_length(&message);
        }
        *unsent_bytes += byte_count;
        let connection = self.connections.get_mut(&id).expect("the connection was just found");
        connection.uncharged_bytes += byte_count + hashed_bytes;
        self.faults.send_message(&mut connection.frames, requester, message);
        // An administrator's reader takes one response per frame.
        if requester.is_none() {
            connection.frames.flush();
        }
    }

    /// Sends the responses, and returns their requests' permits.
    pub fn flush_responses(&mut self, now: LocalTime) {
        self.unsent_bytes.clear();
        while let Some((id, count)) = self.response_counts.pop_first() {
            let mut permits = self.permits.remove(&id).expect("each response has a request");
            permits.iter_mut().for_each(|permit| drop(permit.split(count)));
            self.permits.extend((permits[0].num_permits() > 0).then_some((id, permits)));
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            connection.frames.flush();
            let cost =
                REPLICA_LIMIT.compute_cost(0, 0, std::mem::take(&mut connection.uncharged_bytes));
            self.quotas[&connection.requester].lock_rate().charge_cost(now, cost);
        }
    }
}

/// Returns the bytes that were hashed to omit them from `message`.
fn count_hashed_bytes(message: &FetchMessage) -> usize {
    let FetchMessage::Response { delta: Some(delta), .. } = message else { return 0 };
    delta.iter_changed_pages().map(|page| page.get_kept_bytes()).sum()
}

/// The caller drops the stream after the first event that has no requests.
fn read_requests(
    sender: FrameSender,
    receiver: FrameReceiver,
    quota: Arc<Quota>,
) -> impl stream::Stream<Item = RequestEvent> {
    let unanswered = Arc::new(Semaphore::new(MAX_UNANSWERED_COUNT_PER_CONNECTION));
    stream::unfold(
        (sender, receiver, quota, unanswered),
        async |(sender, mut receiver, quota, unanswered)| {
            sender.wait_for_capacity().await;
            let event = match receiver.receive().await {
                Ok(frame) => match decode_frame(&frame) {
                    Ok(messages) if messages.iter().all(FetchMessage::is_request) => {
                        let count = messages.len() as u32;
                        let permits = quota.admit_requests(&unanswered, count, frame.len()).await;
                        RequestEvent::Requests(messages, permits)
                    }
                    _ => RequestEvent::Rejected,
                },
                Err(_) => RequestEvent::Closed,
            };
            Some((event, (sender, receiver, quota, unanswered)))
        },
    )
}

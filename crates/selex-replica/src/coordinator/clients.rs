//! Client connections.
//!
//! A connection's reader takes permits for its messages before it queues them, from its own budget
//! and from one that all connections share. Permits are granted in arrival order and each reader
//! waits for one at a time, so connections take turns. A reader without permits stops reading,
//! which slows its client through TCP. It also stops while its messages and their replies have
//! cost more of the coordinator's time than has passed, at the estimates below.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use selex_protocol::coordinator::{ConnectionId, UnverifiedRequest};
use selex_service::Service;
use selex_transport::{
    FrameReceiver, FrameSender, Limits, Listener, Priority, Purpose, TransportError,
};
use selex_types::limits::MAX_CLIENT_MESSAGE_BYTES;
use selex_types::{
    Answer, ClientMessage, Digest, PublicKey, Query, RateLimiter, ServerMessage, decode, encode,
};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use super::events::{ClientBatch, ClientEvent, ControlEvent, EventSender};
use crate::process::{CriticalTasks, spawn_event_loop};
use crate::threads;

const LIMITS: Limits = Limits::new(MAX_CLIENT_MESSAGE_BYTES, 16 << 20);
/// The bounds on messages that are read but not yet handled.
const CONNECTION_BUDGET_BYTES: usize = 1 << 20;
const SHARED_BUDGET_BYTES: usize = 8 << 20;
/// What a message counts for besides its encoding, so that the budgets also bound CPU time.
const MESSAGE_OVERHEAD_BYTES: usize = 1024;
/// A reader queues its messages once they count for this much.
const BATCH_BYTES: usize = 32 << 10;
const MESSAGE_COST: Duration = Duration::from_micros(2);
const BYTE_COST_NS: u64 = 4;
/// A large payload is decoded and planned on the threads that also run agreement. So each byte beyond
/// a mean of [`MESSAGE_OVERHEAD_BYTES`] per message costs this much more.
const LARGE_PAYLOAD_BYTE_COST_NS: u64 = 60;
/// Anyone may ask for the status or the membership.
const PUBLIC_QUERY_COST: Duration = Duration::from_millis(1);
/// Anyone can send an invalid request, and a wrong signature makes its whole batch be checked one by
/// one.
const INVALID_REQUEST_COST_NS: u64 = 5_000_000;
const BURST_COST: Duration = Duration::from_millis(100);
/// The longest pause that the replies to one batch cause.
const MAX_REPLY_COST: Duration = Duration::from_secs(1);

pub(super) struct ClientConnection {
    pub id: ConnectionId,
    /// The key that the client proved, if any.
    pub key: Option<PublicKey>,
    sender: FrameSender,
    /// The cost of the replies that the reader has not yet charged.
    reply_cost_ns: AtomicU64,
    close_signal: Notify,
}

/// The budgets' share for some messages of one connection. Dropping it returns the share.
pub(super) struct ClientPermit {
    pub connection: Arc<ClientConnection>,
    _permits: [OwnedSemaphorePermit; 2],
}

impl ClientConnection {
    /// A full queue closes the connection, and the reader reports that.
    pub fn send_message(&self, message: &ServerMessage) {
        let frame = encode(message);
        let cost_ns = match message {
            ServerMessage::Reply { answer: Answer::Invalid(_), .. } => INVALID_REQUEST_COST_NS,
            ServerMessage::Reply { .. } => frame.len() as u64 * BYTE_COST_NS,
            _ => 0,
        };
        self.reply_cost_ns.fetch_add(cost_ns, Ordering::Relaxed);
        let _ = self.sender.send(frame, Priority::Immediate);
    }

    pub fn get_unsent_bytes(&self) -> usize {
        self.sender.get_queued_bytes()
    }

    pub fn close(&self) {
        self.close_signal.notify_one();
    }

    /// Explains why the connection closes. The reply names the frame by the digest of its bytes.
    fn reject_frame(&self, frame: &[u8], reason: &impl ToString) {
        let answer = Answer::Invalid(reason.to_string());
        self.send_message(&ServerMessage::Reply {
            request_digest: Digest::of_bytes(frame),
            answer,
        });
    }
}

/// A runtime polls its ready tasks in turn, so thousands of connections would leave agreement on the
/// same thread almost no time. In a runtime with one thread, handshakes and the connections that prove
/// a key, which are those of feeds and administrators, therefore get another thread.
pub(super) async fn accept_connections(
    listener: Listener,
    service: Arc<dyn Service>,
    events: EventSender,
) -> anyhow::Result<ControlEvent> {
    let caller_runtime = Handle::current();
    if caller_runtime.runtime_flavor() != RuntimeFlavor::CurrentThread {
        return run_acceptor(listener, service, events, None).await;
    }
    let mut task = CriticalTasks::new();
    let acceptor = run_acceptor(listener, service, events, Some(caller_runtime));
    task.spawn_on(acceptor, &spawn_event_loop(threads::ACCEPTOR)?);
    task.join_next().await.expect("the acceptor was started")?
}

/// Anonymous connections, which carry the calls, move to `caller_runtime`.
async fn run_acceptor(
    mut listener: Listener,
    service: Arc<dyn Service>,
    events: EventSender,
    caller_runtime: Option<Handle>,
) -> anyhow::Result<ControlEvent> {
    let shared_budget = Arc::new(Semaphore::new(SHARED_BUDGET_BYTES));
    let mut id = ConnectionId(0);
    loop {
        let mut connection = listener.accept().await;
        if connection.purpose() != Purpose::Client {
            connection.refuse("this is a client_address, which serves only clients");
            continue;
        }
        id.0 += 1;
        let key = connection.peer_key();
        let runtime = caller_runtime.as_ref().filter(|_| key.is_none());
        let _guard = runtime.map(Handle::enter);
        if runtime.is_some()
            && let Err(error) = connection.move_to_current_runtime()
        {
            tracing::debug!(%error, "a client's socket stays on the acceptor's thread");
        }
        let (sender, receiver) = connection.split(LIMITS);
        let (reply_cost_ns, close_signal) = Default::default();
        let client = ClientConnection { id, key, sender, reply_cost_ns, close_signal };
        let budgets = [Arc::new(Semaphore::new(CONNECTION_BUDGET_BYTES)), shared_budget.clone()];
        let (service, events) = (service.clone(), events.clone());
        let reader = Reader { client: Arc::new(client), receiver, budgets, service, events };
        tokio::spawn(reader.run());
    }
}

/// `byte_count` includes the overhead of each message.
fn compute_batch_cost(batch: &ClientBatch, byte_count: u32) -> Duration {
    let message_count = batch.count_messages().max(1);
    let encoded_bytes = byte_count as usize - message_count * MESSAGE_OVERHEAD_BYTES;
    let large_bytes = encoded_bytes.saturating_sub(message_count * MESSAGE_OVERHEAD_BYTES);
    let queries = batch.queries.iter();
    let public_count =
        queries.filter(|(_, query)| matches!(query, Query::Status | Query::Membership));
    MESSAGE_COST * message_count as u32
        + Duration::from_nanos(encoded_bytes as u64 * BYTE_COST_NS)
        + Duration::from_nanos(large_bytes as u64 * LARGE_PAYLOAD_BYTE_COST_NS)
        + PUBLIC_QUERY_COST * public_count.count() as u32
}

struct Reader {
    client: Arc<ClientConnection>,
    receiver: FrameReceiver,
    budgets: [Arc<Semaphore>; 2],
    service: Arc<dyn Service>,
    events: EventSender,
}

impl Reader {
    async fn run(mut self) {
        let client = self.client.clone();
        self.events.send_client_event(ClientEvent::Opened(client.clone()));
        tokio::select! {
            biased;
            Err(error) = self.read_messages() => tracing::debug!(%error, "client connection ended"),
            () = client.close_signal.notified() => tracing::warn!("closed a client that does not read"),
        }
        self.events.send_client_event(ClientEvent::Closed(client.id));
    }

    async fn read_messages(&mut self) -> anyhow::Result<()> {
        let mut limiter = RateLimiter::new(BURST_COST);
        loop {
            let (batch, byte_count) = self.read_batch().await?;
            let reply_cost =
                Duration::from_nanos(self.client.reply_cost_ns.swap(0, Ordering::Relaxed));
            let cost = compute_batch_cost(&batch, byte_count) + reply_cost.min(MAX_REPLY_COST);
            while !limiter.try_charge(Instant::now(), cost) {
                tokio::time::sleep_until(limiter.get_ready_time(Instant::now()).into()).await;
            }
            let permits = [
                self.budgets[0].clone().acquire_many_owned(byte_count).await?,
                self.budgets[1].clone().acquire_many_owned(byte_count).await?,
            ];
            let permit = ClientPermit { connection: self.client.clone(), _permits: permits };
            self.events.send_client_event(ClientEvent::Messages { batch, permit });
        }
    }

    /// Waits for one message, and adds those that have already arrived.
    async fn read_batch(&mut self) -> anyhow::Result<(ClientBatch, u32)> {
        let (mut batch, mut byte_count) = (ClientBatch::default(), 0);
        let mut next = Some(self.receiver.receive().await);
        while let Some(result) = next {
            let frame = self.check_frame(result)?;
            let message =
                decode(&frame).inspect_err(|error| self.client.reject_frame(&frame, error));
            self.add_message(&mut batch, message?);
            byte_count += frame.len() + MESSAGE_OVERHEAD_BYTES;
            let has_capacity = byte_count < BATCH_BYTES;
            next = has_capacity.then(|| self.receiver.receive().now_or_never()).flatten();
        }
        Ok((batch, byte_count as u32))
    }

    /// Hashes and plans a request here, so that the driver's thread only passes a pointer to it.
    fn add_message(&self, batch: &mut ClientBatch, message: ClientMessage) {
        match message {
            ClientMessage::Submit(request, progress) => {
                match UnverifiedRequest::with_progress(self.service.as_ref(), request, progress) {
                    Ok(request) => batch.requests.push(request),
                    Err(invalid) => batch.invalid_requests.push(invalid),
                }
            }
            ClientMessage::Poll { id, request_digest, deadline } => {
                batch.polls.push((id, request_digest, deadline))
            }
            ClientMessage::GetTime => batch.is_time_requested = true,
            ClientMessage::Query { query_id, query } => batch.queries.push((query_id, query)),
        }
    }

    fn check_frame(&self, result: Result<Bytes, TransportError>) -> Result<Bytes, TransportError> {
        if let Err(error @ TransportError::FrameTooLarge { .. }) = &result {
            self.client.reject_frame(&[], error);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use rustix::time::{ClockId, clock_gettime};
    use selex_transport::Endpoint;
    use selex_types::{ClusterId, SecretKey};

    use super::super::events::create_queues;
    use super::*;

    fn read_thread_cpu_time() -> Duration {
        clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
    }

    #[tokio::test]
    async fn connecting_feeds_take_little_time_of_a_single_protocol_thread() {
        const FEED_COUNT: usize = 200;
        let (cluster, key) = (ClusterId([1; 16]), SecretKey::generate());
        let listener =
            Listener::bind(&Endpoint::new(cluster, Some(&key)), "127.0.0.1:0").await.unwrap();
        let address = listener.local_address().to_string();
        let (events, mut inbox, _) = create_queues(std::sync::mpsc::channel().1);
        let service = Arc::new(selex_testing::IncrementService { object_bytes: 1 });
        tokio::spawn(accept_connections(listener, service, events));
        let started_at = read_thread_cpu_time();
        let feeds = spawn_event_loop("feeds").unwrap().spawn(async move {
            let mut connections = Vec::new();
            for _ in 0..FEED_COUNT {
                let endpoint = Endpoint::new(cluster, Some(&SecretKey::generate()));
                let connection = endpoint.connect(&address, key.public_key(), Purpose::Client);
                connections.push(connection.await.unwrap().split(LIMITS));
            }
            (read_thread_cpu_time(), connections)
        });
        let (dialer_time, _connections) = feeds.await.unwrap();
        let protocol_time = read_thread_cpu_time() - started_at;
        for _ in 0..FEED_COUNT {
            assert!(matches!(inbox.clients.recv().await, Some(ClientEvent::Opened(_))));
        }
        assert!(
            protocol_time < dialer_time / 4,
            "{protocol_time:?}; the dialers took {dialer_time:?}"
        );
    }
}

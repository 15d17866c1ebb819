//! A task that owns many client connections (journal/connection-shards.md).
//!
//! Each round takes one batch of replies from the drivers, gives the connections with input one turn
//! each, and passes their messages to the ordering half as one batch. Those messages count toward
//! their connection's budget and the shard's until they are handled. A connection without budget is
//! not read, which slows its client through TCP. Nor is it read while its messages and their replies
//! have cost more of the coordinator's time than has passed, at the estimates below.

use std::future::poll_fn;
use std::mem::take;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use selex_protocol::coordinator::ConnectionId;
use selex_service::Service;
use selex_transport::{Connection, ConnectionKey, ConnectionSet, Endpoint, Limits, TransportError};
use selex_types::limits::{MAX_CLIENT_MESSAGE_BYTES, MAX_UNSENT_CLIENT_BYTES};
use selex_types::timing::{REFRESH_INTERVAL, REPEAT_INTERVAL};
use selex_types::{
    Answer, ClientMessage, Digest, PublicKey, Query, RateLimit, RateLimiter, ServerMessage, decode,
};

use super::events::{ClientBatch, EventSender};
use crate::coalescing::count_socket_operations;

pub(super) const LIMITS: Limits = Limits::new(MAX_CLIENT_MESSAGE_BYTES, MAX_UNSENT_CLIENT_BYTES);
/// The bounds on messages that are read but not yet handled. The shards divide the second.
const CONNECTION_BUDGET_BYTES: usize = 1 << 20;
const TOTAL_BUDGET_BYTES: usize = 8 << 20;
/// The bound on unsent bytes, which the shards divide. The connection that has the most is closed.
const TOTAL_UNSENT_BYTES: usize = 256 << 20;
/// What a message counts for besides its encoding, so that the budgets also bound CPU time.
const MESSAGE_OVERHEAD_BYTES: usize = 1024;
/// A connection's turn, and a round, end once their messages count for this much.
const TURN_BYTES: usize = 32 << 10;
const ROUND_BYTES: usize = 256 << 10;
/// Bounds a round whose input completes no message.
const MAX_ROUND_TURN_COUNT: usize = 128;
/// What one connection may send and be sent. An item is a query for the status or the membership,
/// which anyone may ask for.
const CONNECTION_LIMIT: RateLimit = RateLimit {
    messages_per_s: 500_000,
    items_per_s: 1000,
    bytes_per_s: 250_000_000,
    burst_ms: 100,
};
/// A large payload is decoded and planned on the threads that also run agreement. So each byte beyond
/// a mean of [`MESSAGE_OVERHEAD_BYTES`] per message counts this many more times.
const LARGE_PAYLOAD_FACTOR: usize = 15;
/// Anyone can send an invalid request, and a wrong signature makes its whole batch be checked one by
/// one. So it counts as this many items.
const INVALID_REQUEST_ITEM_COUNT: usize = 5;
/// A [`ConnectionId`] is the shard's index above the bits of a [`ConnectionKey`].
const KEY_BITS: u32 = 56;

pub(super) type Replies = Vec<(ConnectionId, ServerMessage)>;
/// The bytes that a batch counts toward each connection's budget.
type Charges = Vec<(ConnectionKey, usize)>;

pub(super) fn get_shard_index(connection: ConnectionId) -> usize {
    (connection.0 >> KEY_BITS) as usize
}

/// Through which other threads reach a shard.
#[derive(Default)]
pub(super) struct ShardHandle {
    inbox: Mutex<Inbox>,
    waker: AtomicWaker,
    connection_count: AtomicUsize,
}

#[derive(Default)]
struct Inbox {
    connections: Vec<Connection>,
    replies: Replies,
    released_charges: Vec<Charges>,
    /// They wake no one, and leave with the next round's batch.
    closed_connections: Vec<ConnectionId>,
    /// Otherwise a released charge need not wake the shard.
    is_waiting_for_budget: bool,
}

impl ShardHandle {
    pub fn add_connection(&self, connection: Connection) {
        self.inbox.lock().connections.push(connection);
        self.waker.wake();
    }

    /// Empties `replies`.
    pub fn send_replies(&self, replies: &mut Replies) {
        if !replies.is_empty() {
            self.inbox.lock().replies.append(replies);
            self.waker.wake();
        }
    }

    pub fn count_connections(&self) -> usize {
        self.connection_count.load(Ordering::Relaxed)
    }
}

/// The budgets' share for one batch. Dropping it returns the share.
pub(super) struct ClientPermit {
    shard: Arc<ShardHandle>,
    charges: Charges,
}

impl Drop for ClientPermit {
    fn drop(&mut self) {
        let mut inbox = self.shard.inbox.lock();
        inbox.released_charges.push(take(&mut self.charges));
        if inbox.is_waiting_for_budget {
            drop(inbox);
            self.shard.waker.wake();
        }
    }
}

/// Ends a connection's subscription when the connection's state is dropped.
struct SubscriptionGuard(Arc<ShardHandle>, ConnectionId);

impl Drop for SubscriptionGuard {
    fn drop(&mut self) {
        self.0.inbox.lock().closed_connections.push(self.1);
    }
}

#[derive(Clone)]
pub(super) struct ShardConfig {
    pub endpoint: Endpoint,
    pub service: Arc<dyn Service>,
    pub events: EventSender,
    pub shard_count: usize,
}

struct ClientState {
    /// The key that the client proved, if any.
    key: Option<PublicKey>,
    unhandled_bytes: usize,
    limiter: RateLimiter<Instant>,
    /// The cost of the replies since the last turn, up to [`REFRESH_INTERVAL`].
    reply_cost: Duration,
    subscription: Option<SubscriptionGuard>,
}

/// What a connection has sent in one turn.
#[derive(Default)]
struct Turn {
    message_count: usize,
    encoded_bytes: usize,
    public_query_count: u32,
}

impl Turn {
    fn count_budget_bytes(&self) -> usize {
        self.encoded_bytes + self.message_count * MESSAGE_OVERHEAD_BYTES
    }

    fn compute_cost(&self) -> Duration {
        let large_bytes =
            self.encoded_bytes.saturating_sub(self.message_count * MESSAGE_OVERHEAD_BYTES);
        let byte_count = self.encoded_bytes + LARGE_PAYLOAD_FACTOR * large_bytes;
        CONNECTION_LIMIT.compute_cost(
            self.message_count.max(1),
            self.public_query_count as usize,
            byte_count,
        )
    }
}

pub(super) struct ClientShard {
    index: usize,
    config: ShardConfig,
    handle: Arc<ShardHandle>,
    connections: ConnectionSet<ClientState>,
    /// Swapped with the inbox's, so that both keep their capacity.
    replies: Replies,
    unhandled_bytes: usize,
    /// The connections that have input, and have used their own budget.
    paused_connections: Vec<ConnectionKey>,
    unsent_check_at: Instant,
}

impl ClientShard {
    /// Serves the connections that `handle` receives. Returns only with an error.
    pub async fn run<T>(
        index: usize,
        config: ShardConfig,
        handle: Arc<ShardHandle>,
    ) -> anyhow::Result<T> {
        let mut shard = Self {
            connections: ConnectionSet::new(&config.endpoint, LIMITS)?,
            index,
            config,
            handle,
            replies: Vec::new(),
            unhandled_bytes: 0,
            paused_connections: Vec::new(),
            unsent_check_at: Instant::now(),
        };
        loop {
            poll_fn(|context| shard.poll_round(context)).await?;
            // A thread that also runs agreement polls its sockets first.
            tokio::task::yield_now().await;
        }
    }

    /// Runs a round. It is ready if the next one has work.
    fn poll_round(&mut self, context: &mut Context) -> Poll<std::io::Result<()>> {
        let now = Instant::now();
        self.handle.waker.register(context.waker());
        let closed_connections = self.handle_inbox(now);
        self.connections.poll_events(context, now)?;
        let write_count = self.connections.write_frames(now);
        count_socket_operations(write_count + self.read_batch(closed_connections, now));
        if now >= self.unsent_check_at {
            self.unsent_check_at = now + REPEAT_INTERVAL;
            self.connections.enforce_unsent_limit(TOTAL_UNSENT_BYTES / self.config.shard_count);
        }
        self.handle.connection_count.store(self.connections.count_connections(), Ordering::Relaxed);
        if self.connections.has_readable() && self.has_budget() || self.wait_for_budget() {
            return Poll::Ready(Ok(()));
        }
        self.connections.poll_ready(context).map(Ok)
    }

    /// Makes the next release wake the shard if input waits for one. Returns whether it has happened.
    fn wait_for_budget(&mut self) -> bool {
        (!self.paused_connections.is_empty() || self.connections.has_readable()) && {
            let mut inbox = self.handle.inbox.lock();
            inbox.is_waiting_for_budget = true;
            !inbox.released_charges.is_empty()
        }
    }

    fn has_budget(&self) -> bool {
        self.unhandled_bytes < TOTAL_BUDGET_BYTES / self.config.shard_count
    }

    /// Returns the subscribed connections that have ended.
    fn handle_inbox(&mut self, now: Instant) -> Vec<ConnectionId> {
        let empty = Inbox { replies: take(&mut self.replies), ..Inbox::default() };
        let mut inbox = std::mem::replace(&mut *self.handle.inbox.lock(), empty);
        inbox.connections.into_iter().for_each(|connection| self.insert_connection(connection));
        if !inbox.released_charges.is_empty() {
            self.paused_connections
                .drain(..)
                .for_each(|key| self.connections.resume_reading(key, now));
        }
        for (key, byte_count) in inbox.released_charges.into_iter().flatten() {
            self.unhandled_bytes -= byte_count;
            if let Some(client) = self.connections.get_state(key) {
                client.unhandled_bytes -= byte_count;
            }
        }
        for (connection, message) in inbox.replies.drain(..) {
            self.queue_reply(ConnectionKey(connection.0 % (1 << KEY_BITS)), &message);
        }
        self.replies = inbox.replies;
        inbox.closed_connections
    }

    fn insert_connection(&mut self, connection: Connection) {
        let client = ClientState {
            key: connection.peer_key(),
            unhandled_bytes: 0,
            limiter: CONNECTION_LIMIT.create_limiter(),
            reply_cost: Duration::ZERO,
            subscription: None,
        };
        if let Err(error) = self.connections.insert_connection(connection, client) {
            tracing::warn!(%error, "cannot poll a client's socket");
        }
    }

    fn queue_reply(&mut self, key: ConnectionKey, message: &ServerMessage) {
        let Some(frame_bytes) = self.connections.queue_frame(key, message) else { return };
        let cost = match message {
            ServerMessage::Reply { answer: Answer::Invalid(_), .. } => {
                CONNECTION_LIMIT.compute_cost(0, INVALID_REQUEST_ITEM_COUNT, 0)
            }
            ServerMessage::Reply { .. } | ServerMessage::RelayedReply(_) => {
                CONNECTION_LIMIT.compute_cost(0, 0, frame_bytes)
            }
            _ => return,
        };
        if let Some(client) = self.connections.get_state(key) {
            client.reply_cost = REFRESH_INTERVAL.min(client.reply_cost + cost);
        }
    }

    /// Returns the number of turns.
    fn read_batch(&mut self, closed_connections: Vec<ConnectionId>, now: Instant) -> usize {
        let mut batch = ClientBatch { closed_connections, ..ClientBatch::default() };
        let mut charges = Charges::new();
        let (end_bytes, mut turn_count) = (self.unhandled_bytes + ROUND_BYTES, 0);
        while turn_count < MAX_ROUND_TURN_COUNT
            && self.unhandled_bytes < end_bytes
            && self.has_budget()
            && let Some((key, client)) = self.connections.pop_readable()
        {
            if client.unhandled_bytes >= CONNECTION_BUDGET_BYTES {
                self.paused_connections.push(key);
            } else if !client.limiter.has_capacity(now) {
                let time = client.limiter.get_ready_time(now);
                self.connections.resume_reading(key, time);
            } else {
                let client_key = client.key;
                let turn = self.read_turn(key, client_key, &mut batch);
                let byte_count = turn.count_budget_bytes();
                if let Some(client) = self.connections.get_state(key) {
                    client.unhandled_bytes += byte_count;
                    let cost = turn.compute_cost() + take(&mut client.reply_cost);
                    client.limiter.charge_cost(now, cost);
                }
                self.unhandled_bytes += byte_count;
                charges.extend((byte_count > 0).then_some((key, byte_count)));
                turn_count += 1;
            }
        }
        if !charges.is_empty() || !batch.closed_connections.is_empty() {
            let permit = ClientPermit { shard: self.handle.clone(), charges };
            self.config.events.send_client_batch(batch, permit);
        }
        turn_count
    }

    fn read_turn(
        &mut self,
        key: ConnectionKey,
        client_key: Option<PublicKey>,
        batch: &mut ClientBatch,
    ) -> Turn {
        let connection = ConnectionId((self.index as u64) << KEY_BITS | key.0);
        let (service, mut turn, mut malformed) = (&*self.config.service, Turn::default(), None);
        let result = self.connections.read_frames(key, |frame| {
            let message = match decode(frame) {
                Ok(message) => message,
                Err(error) => {
                    malformed = Some((Digest::of_bytes(frame), error));
                    return ControlFlow::Break(());
                }
            };
            turn.message_count += 1;
            turn.encoded_bytes += frame.len();
            turn.public_query_count += u32::from(matches!(
                message,
                ClientMessage::Query { query: Query::Status | Query::Membership, .. }
            ));
            batch.add_message(service, connection, client_key, message);
            match turn.count_budget_bytes() < TURN_BYTES {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            }
        });
        if batch.subscriptions.last().is_some_and(|(subscriber, _)| *subscriber == connection) {
            let create_guard = || SubscriptionGuard(self.handle.clone(), connection);
            match self.connections.get_state(key) {
                Some(client) => _ = client.subscription.get_or_insert_with(create_guard),
                None => drop(create_guard()),
            }
        }
        match (result, malformed) {
            (_, Some((digest, error))) => self.reject_frame(key, digest, &error),
            (Err(error @ TransportError::FrameTooLarge { .. }), _) => {
                self.reject_frame(key, Digest::of_bytes(&[]), &error);
            }
            (Err(error), _) => self.connections.close_connection(key, &error),
            (Ok(()), None) => {}
        }
        turn
    }

    /// Closes a connection, with a reply that names the frame by the digest of its bytes.
    fn reject_frame(&mut self, key: ConnectionKey, digest: Digest, cause: &dyn std::fmt::Display) {
        let answer = Answer::Invalid(cause.to_string());
        self.queue_reply(key, &ServerMessage::Reply { request_digest: digest, answer });
        self.connections.close_connection(key, cause);
    }
}

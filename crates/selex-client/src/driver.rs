//! The task that owns a client's connections, and feeds the tracker and the queries.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::stream::{AbortHandle, BoxStream, SelectAll};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use selex_transport::{Endpoint, FrameSender, Limits, Link, LinkEvent, Priority, Purpose};
use selex_types::limits::MAX_PEER_MESSAGE_BYTES;
use selex_types::{Member, Membership, Query, ReplicaId, ServerMessage, decode};
use tokio::sync::{Notify, mpsc, oneshot, watch};

use crate::clock::REFRESH_INTERVAL;
use crate::clock::TimeSample;
use crate::queries::{Queries, Responder};
use crate::tracker::Tracker;
use crate::{CallError, CallResult, PreparedRequest, QueryError, ResultSender, Statistics, Waiter};

/// The queue holds a resubmission of about 100,000 small requests. Polls recover what it drops.
const LIMITS: Limits = Limits::new(MAX_PEER_MESSAGE_BYTES, 32 << 20);
/// The most commands, and the most timeouts, between two flushes. Otherwise a large backlog would leave
/// no time for the replies.
pub(crate) const BATCH_SIZE: usize = 64;
/// The most events between two flushes, per replica. It exceeds the responses to a batch of commands
/// and of timeouts, so an overloaded client completes its calls before it starts further ones.
const EVENT_BATCH_SIZE: usize = 4 * BATCH_SIZE;

/// Each command belongs to a waiting caller, which bounds the channel.
pub(crate) enum Command {
    Send(PreparedRequest, Waiter<oneshot::Sender<CallResult>>),
    Query(ReplicaId, Query, Responder),
    SetMembership(Membership),
}

/// What the driver publishes.
pub(crate) struct Shared {
    pub membership: watch::Sender<Membership>,
    pub statistics: Mutex<Statistics>,
    pub time_sample: Mutex<Option<TimeSample>>,
    pub connection_failed: Notify,
}

pub(crate) struct Driver {
    endpoint: Endpoint,
    shared: Arc<Shared>,
    peers: Vec<Peer>,
    events: SelectAll<BoxStream<'static, (ReplicaId, LinkEvent)>>,
    tracker: Tracker<oneshot::Sender<CallResult>>,
    queries: Queries,
}

struct Peer {
    sender: FrameSender,
    events: AbortHandle,
}

impl Peer {
    fn send_frame(&self, frame: Bytes) {
        // Links are lossy, and polls recover a dropped frame.
        let _ = self.sender.send(frame, Priority::Immediate);
    }
}

impl Driver {
    pub fn new(endpoint: Endpoint, shared: Arc<Shared>) -> Self {
        let membership = shared.membership.borrow().clone();
        let (tracker, queries) =
            (Tracker::new(membership.quorums(), Instant::now()), Queries::default());
        let mut driver = Self {
            endpoint,
            shared,
            peers: Vec::new(),
            events: SelectAll::new(),
            tracker,
            queries,
        };
        let members = membership.quorums().all().iter().zip(&membership.members);
        driver.peers = members.map(|(id, member)| driver.dial_replica(id, member)).collect();
        driver
    }

    fn dial_replica(&mut self, replica: ReplicaId, member: &Member) -> Peer {
        let (sender, link) =
            Link::dial(&self.endpoint, &member.client_address, member.key, Purpose::Client, LIMITS);
        let (stream, events) = futures::stream::abortable(link.map(move |event| (replica, event)));
        self.events.push(stream.boxed());
        Peer { sender, events }
    }

    /// Runs until the last client handle is dropped.
    pub async fn handle_commands(mut self, mut commands: mpsc::UnboundedReceiver<Command>) {
        let mut batch = Vec::new();
        let mut timer = std::pin::pin!(tokio::time::sleep(REFRESH_INTERVAL));
        loop {
            tokio::select! {
                count = commands.recv_many(&mut batch, BATCH_SIZE) => {
                    if count == 0 {
                        return;
                    }
                    let (is_backlogged, now) = (count == BATCH_SIZE, Instant::now());
                    for command in batch.drain(..) {
                        self.handle_command(command, is_backlogged, now);
                    }
                }
                Some((replica, event)) = self.events.next() => {
                    self.handle_event(replica, event, Instant::now());
                }
                () = &mut timer => timer.as_mut().reset((Instant::now() + REFRESH_INTERVAL).into()),
            }
            self.handle_ready_events();
            self.tracker.handle_timeouts(Instant::now());
            self.flush_outbox();
            *self.shared.statistics.lock() = self.tracker.get_statistics();
            *self.shared.time_sample.lock() = self.tracker.get_time_sample();
            // A timer that fires early costs less than moving it for each request.
            let timeout = self.tracker.get_next_timeout().into();
            if timeout < timer.deadline() {
                timer.as_mut().reset(timeout);
            }
            // Tokio would let this task start thousands of calls before it polls sockets and timers.
            if !commands.is_empty() {
                tokio::task::yield_now().await;
            }
        }
    }

    /// While `is_backlogged`, it refuses the calls that have waited too long to succeed.
    fn handle_command(&mut self, command: Command, is_backlogged: bool, now: Instant) {
        match command {
            Command::Send(_, waiter) if is_backlogged && waiter.has_queued_too_long(now) => {
                waiter.sender.send_result(Err(CallError::Overloaded { timeout: waiter.timeout }));
            }
            Command::Send(request, waiter) => self.tracker.submit_request(request, waiter, now),
            Command::Query(replica, _, responder) if replica.index() >= self.peers.len() => {
                let cause = format!("the cluster has {} replicas", self.peers.len());
                let _ = responder.send(Err(QueryError::Unreachable { replica, cause }));
            }
            Command::Query(replica, query, responder) => {
                let frame = self.queries.start_query(replica, query, responder);
                if self.tracker.get_connected().contains(replica) {
                    self.peers[replica.index()].send_frame(frame);
                }
            }
            Command::SetMembership(membership) => self.set_membership(membership),
        }
    }

    fn set_membership(&mut self, membership: Membership) {
        let previous = self.shared.membership.send_replace(membership.clone());
        for (replica, member) in previous.quorums().all().iter().zip(&membership.members) {
            if previous.get_member(replica) != Some(member) {
                self.peers[replica.index()].events.abort();
                self.peers[replica.index()] = self.dial_replica(replica, member);
                self.handle_disconnected(replica, "its member was replaced");
                self.tracker.handle_replaced(replica);
            }
        }
    }

    fn handle_ready_events(&mut self) {
        for _ in 0..EVENT_BATCH_SIZE * self.peers.len() {
            let Some(Some((replica, event))) = self.events.next().now_or_never() else { break };
            // A report of the time that is dated before its arrival would make deadlines late.
            self.handle_event(replica, event, Instant::now());
        }
    }

    fn handle_event(&mut self, replica: ReplicaId, event: LinkEvent, now: Instant) {
        match event {
            LinkEvent::Frame(frame) => self.handle_frame(replica, &frame, now),
            LinkEvent::Connected => {
                // Frames for a disconnected replica are discarded, and must not be sent twice.
                self.flush_outbox();
                let peer = &self.peers[replica.index()];
                self.queries.iter_frames(replica).for_each(|frame| peer.send_frame(frame));
                self.tracker.handle_connected(replica, now);
            }
            LinkEvent::Disconnected(error) => {
                tracing::debug!(%replica, %error, "connection failed");
                self.handle_disconnected(replica, &error.to_string());
                self.shared.connection_failed.notify_one();
            }
        }
    }

    fn handle_disconnected(&mut self, replica: ReplicaId, cause: &str) {
        self.tracker.handle_disconnected(replica, cause);
        self.queries.handle_disconnected(replica, cause);
    }

    fn handle_frame(&mut self, replica: ReplicaId, frame: &Bytes, now: Instant) {
        match decode(frame) {
            Ok(ServerMessage::QueryResponse { query_id, response }) => {
                self.queries.handle_response(replica, query_id, response);
            }
            Ok(message) => self.tracker.handle_message(replica, message, now),
            Err(error) => tracing::debug!(%replica, %error, "ignored a frame"),
        }
    }

    fn flush_outbox(&mut self) {
        for (recipients, frame) in self.tracker.drain_frames() {
            recipients.iter().for_each(|id| self.peers[id.index()].send_frame(frame.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use selex_types::{ClusterId, Height, SecretKey, Timestamp, encode};

    use super::*;

    #[tokio::test]
    async fn time_report_that_arrives_during_a_batch_does_not_put_the_clock_ahead() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let key = SecretKey::generate().public_key();
        let members = vec![Member { key, peer_address: address.clone(), client_address: address }];
        let shared = Shared {
            membership: watch::Sender::new(Membership {
                epoch: 0,
                first_height: Height(1),
                members,
            }),
            statistics: Default::default(),
            time_sample: Default::default(),
            connection_failed: Notify::new(),
        };
        let mut driver = Driver::new(Endpoint::new(ClusterId([0; 16]), None), Arc::new(shared));
        let started_at = Instant::now();
        let report = async move {
            // The driver's thread is descheduled before it receives the report.
            std::thread::sleep(Duration::from_millis(50));
            let time = Timestamp(0) + started_at.elapsed();
            let message = ServerMessage::Time { time, block_clock: time, ordering_delay_ms: 0 };
            (ReplicaId(0), LinkEvent::Frame(encode(&message)))
        };
        driver.events = SelectAll::from_iter([futures::stream::once(report).boxed()]);
        driver.handle_ready_events();
        let now = Instant::now();
        let estimate = driver.tracker.get_cluster_time(now).unwrap();
        let actual = Timestamp(0) + (now - started_at);
        assert!(estimate <= actual, "the estimate is {estimate} at the time {actual}");
    }
}

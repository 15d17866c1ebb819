//! The task that owns a client's connections, and feeds the tracker and the queries.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use selex_transport::{Endpoint, Limits, LinkEvent, LinkSet, TransportError};
use selex_types::limits::MAX_PEER_MESSAGE_BYTES;
use selex_types::{DecodeError, Membership, Query, ReplicaId, ReplicaSet, ServerMessage, decode};
use tokio::sync::{Notify, mpsc, oneshot, watch};

use crate::clock::MAX_REFRESH_INTERVAL;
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
    /// Starts the next check of the membership.
    pub membership_check: Notify,
}

pub(crate) struct Driver {
    shared: Arc<Shared>,
    /// They are lossy, and polls recover a dropped frame.
    links: LinkSet,
    /// The failed attempts of each link since it was last connected.
    failure_counts: Vec<u64>,
    /// The replicas that have reported a newer epoch since the last check of the membership.
    newer_replicas: ReplicaSet,
    tracker: Tracker<oneshot::Sender<CallResult>>,
    queries: Queries,
}

type Event = LinkEvent<Result<ServerMessage, DecodeError>>;
type Events = Vec<(ReplicaId, Event)>;

impl Driver {
    pub fn new(endpoint: Endpoint, shared: Arc<Shared>) -> Self {
        let membership = shared.membership.borrow().clone();
        Self {
            shared,
            links: LinkSet::new(endpoint, &membership.members, LIMITS),
            failure_counts: vec![0; membership.members.len()],
            newer_replicas: ReplicaSet::EMPTY,
            tracker: Tracker::new(membership.quorums(), Instant::now()),
            queries: Queries::default(),
        }
    }

    /// Runs until the last client handle is dropped.
    pub async fn handle_commands(mut self, mut commands: mpsc::UnboundedReceiver<Command>) {
        let (mut batch, mut events) = (Vec::new(), Vec::new());
        let mut timer = std::pin::pin!(tokio::time::sleep(MAX_REFRESH_INTERVAL));
        // The timer would take up to a millisecond to fire.
        let mut is_overdue = false;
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
                () = poll_fn(|context| self.links.poll_ready(context)) => {}
                () = std::future::ready(()), if is_overdue => {}
                () = &mut timer => timer.as_mut().reset((Instant::now() + MAX_REFRESH_INTERVAL).into()),
            }
            self.handle_events(&mut events, |links, events| {
                links.receive_events(EVENT_BATCH_SIZE, |replica, event| {
                    events.push((replica, event.map_frame(decode)))
                });
            });
            let now = Instant::now();
            let mut timeout = self.tracker.get_next_timeout();
            if timeout <= now {
                self.tracker.handle_timeouts(now);
                timeout = self.tracker.get_next_timeout();
            }
            self.flush_outbox(now);
            self.links.write_frames(now);
            *self.shared.statistics.lock() = self.tracker.get_statistics();
            is_overdue = timeout <= now;
            // Postponing a timer takes no lock, and saves a wake-up after each call.
            if !is_overdue && timer.deadline() != timeout.into() {
                timer.as_mut().reset(timeout.into());
            }
            // Tokio would let this task handle thousands of calls or frames before it polls sockets and timers.
            if is_overdue || !commands.is_empty() || self.links.has_events() {
                tokio::task::yield_now().await;
            }
        }
    }

    /// While `is_backlogged`, it refuses the calls that have waited long and have little time left.
    fn handle_command(&mut self, command: Command, is_backlogged: bool, now: Instant) {
        match command {
            Command::Send(_, waiter)
                if is_backlogged
                    && waiter.has_queued_too_long(now)
                    && waiter.has_no_time_to_retry(now) =>
            {
                waiter.sender.send_result(Err(CallError::Overloaded { timeout: waiter.timeout }));
            }
            Command::Send(request, waiter) => self.tracker.submit_request(request, waiter, now),
            Command::Query(replica, _, responder)
                if replica.index() >= self.failure_counts.len() =>
            {
                let cause = format!("the cluster has {} replicas", self.failure_counts.len());
                let _ = responder.send(Err(QueryError::Unreachable { replica, cause }));
            }
            Command::Query(replica, query, responder) => {
                let frame = self.queries.start_query(replica, query, responder);
                if self.tracker.get_connected().contains(replica) {
                    self.links.queue_frame(replica, frame, now);
                } else {
                    self.links.resume_dialing(replica);
                }
            }
            Command::SetMembership(membership) => self.set_membership(membership),
        }
    }

    fn set_membership(&mut self, membership: Membership) {
        let previous = self.shared.membership.send_replace(membership.clone());
        for (replica, member) in previous.quorums().all().iter().zip(&membership.members) {
            if previous.get_member(replica) != Some(member) {
                self.links.replace_member(replica, member);
                self.failure_counts[replica.index()] = 0;
                self.handle_disconnected(replica, "its member was replaced");
                self.tracker.handle_replaced(replica);
            }
        }
    }

    /// Handles the events that `receive_events` adds to the empty `events`.
    fn handle_events(
        &mut self,
        events: &mut Events,
        receive_events: impl FnOnce(&mut LinkSet, &mut Events),
    ) {
        receive_events(&mut self.links, events);
        // A report of the time that is dated before its arrival would make deadlines late.
        let now = Instant::now();
        events.drain(..).for_each(|(replica, event)| self.handle_event(replica, event, now));
    }

    fn handle_event(&mut self, replica: ReplicaId, event: Event, now: Instant) {
        match event {
            LinkEvent::Frame(Ok(ServerMessage::QueryResponse { query_id, response })) => {
                self.queries.handle_response(replica, query_id, response);
            }
            LinkEvent::Frame(Ok(message @ ServerMessage::Time { epoch, .. })) => {
                self.handle_epoch(replica, epoch);
                self.tracker.handle_message(replica, message, now);
                *self.shared.time_sample.lock() = self.tracker.get_time_sample();
            }
            LinkEvent::Frame(Ok(message)) => self.tracker.handle_message(replica, message, now),
            LinkEvent::Frame(Err(error)) => tracing::debug!(%replica, %error, "ignored a frame"),
            LinkEvent::Connected => {
                // Frames for a disconnected replica are discarded, and must not be sent twice.
                self.flush_outbox(now);
                self.failure_counts[replica.index()] = 0;
                for frame in self.queries.iter_frames(replica) {
                    self.links.queue_frame(replica, frame, now);
                }
                self.tracker.handle_connected(replica, now);
            }
            LinkEvent::Disconnected(error) => {
                tracing::debug!(%replica, %error, "connection failed");
                self.handle_disconnected(replica, &error.to_string());
                // Thousands of clients must not ask all replicas for the membership when one fails. While
                // a quorum reports the time, its reports show a new epoch.
                let failure_count = &mut self.failure_counts[replica.index()];
                *failure_count += 1;
                if failure_count.is_power_of_two() && self.tracker.get_time_sample().is_none()
                    || matches!(error, TransportError::KeyMismatch { .. })
                {
                    self.shared.membership_check.notify_one();
                }
            }
        }
    }

    /// Starts a check of the membership once f + 1 replicas have reported a newer one.
    fn handle_epoch(&mut self, replica: ReplicaId, epoch: u64) {
        let membership = self.shared.membership.borrow();
        if epoch > membership.epoch
            && self.newer_replicas.insert(replica)
            && self.newer_replicas.len() >= membership.quorums().weak()
        {
            self.newer_replicas = ReplicaSet::EMPTY;
            self.shared.membership_check.notify_one();
        }
    }

    fn handle_disconnected(&mut self, replica: ReplicaId, cause: &str) {
        self.tracker.handle_disconnected(replica, cause);
        *self.shared.time_sample.lock() = self.tracker.get_time_sample();
        self.queries.handle_disconnected(replica, cause);
    }

    fn flush_outbox(&mut self, now: Instant) {
        for (recipients, frame) in self.tracker.drain_frames() {
            recipients.iter().for_each(|id| self.links.queue_frame(id, frame.clone(), now));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use selex_types::{ClientId, ClusterId, Height, Member, SecretKey, Timestamp};

    use super::*;
    use crate::{CallContext, Identity};

    fn create_driver(replica_count: usize) -> Driver {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let key = SecretKey::generate().public_key();
        let member = Member { key, peer_address: address.clone(), client_address: address };
        let members = vec![member; replica_count];
        let shared = Shared {
            membership: watch::Sender::new(Membership {
                epoch: 0,
                first_height: Height(1),
                members,
            }),
            statistics: Default::default(),
            time_sample: Default::default(),
            membership_check: Notify::new(),
        };
        Driver::new(Endpoint::new(ClusterId([0; 16]), None), Arc::new(shared))
    }

    #[tokio::test]
    async fn backlog_ends_only_calls_that_were_ready_for_long_and_have_little_time_left() {
        let (mut driver, started_at) = (create_driver(4), Instant::now());
        let identity = Identity::new(ClusterId([0; 16]), ClientId(1), SecretKey::generate());
        for (timeout_ms, ready_ms, elapsed_ms, is_refused) in [
            (2000, None, 200, false),
            (2000, None, 600, true),
            (2000, Some(500), 600, false),
            (2000, Some(300), 600, true),
            (10_000, None, 2000, false),
            (10_000, None, 8000, true),
        ] {
            let get_time = |offset_ms| started_at + Duration::from_millis(offset_ms);
            let timeout = Duration::from_millis(timeout_ms);
            let ready_at = ready_ms.map(get_time);
            let context = CallContext { started_at, ready_at, ..CallContext::new(timeout) };
            let (sender, mut receiver) = oneshot::channel();
            let request = identity.prepare_request("payload".into());
            let command = Command::Send(request, Waiter::from_context(sender, context));
            driver.handle_command(command, true, get_time(elapsed_ms));
            let expected = is_refused.then_some(Err(CallError::Overloaded { timeout }));
            assert_eq!(
                receiver.try_recv().ok(),
                expected,
                "{timeout_ms} {ready_ms:?} {elapsed_ms}"
            );
        }
    }

    #[tokio::test]
    async fn only_a_weak_quorum_with_a_newer_epoch_starts_a_check_of_the_membership() {
        let mut driver = create_driver(4);
        let checks = [(0, 0), (1, 1), (1, 2), (2, 1)].map(|(replica, epoch)| {
            driver.handle_epoch(ReplicaId(replica), epoch);
            futures::FutureExt::now_or_never(driver.shared.membership_check.notified()).is_some()
        });
        assert_eq!(checks, [false, false, false, true]);
    }

    #[tokio::test]
    async fn failed_connection_starts_a_check_of_the_membership_only_without_a_quorum() {
        let (mut driver, time) = (create_driver(4), Timestamp(0));
        for replica in ReplicaSet::all(4).iter() {
            let message = ServerMessage::Time {
                time,
                block_clock: time,
                ordering_delay_ms: 0,
                epoch: 0,
                marker: 0,
            };
            driver.handle_event(replica, LinkEvent::Frame(Ok(message)), Instant::now());
        }
        let checks = [0, 1].map(|replica| {
            let error = std::io::Error::from(std::io::ErrorKind::ConnectionReset);
            let event = LinkEvent::Disconnected(error.into());
            driver.handle_event(ReplicaId(replica), event, Instant::now());
            futures::FutureExt::now_or_never(driver.shared.membership_check.notified()).is_some()
        });
        assert_eq!(checks, [false, true]);
    }

    #[tokio::test]
    async fn time_report_that_arrives_during_a_batch_does_not_put_the_clock_ahead() {
        let mut driver = create_driver(1);
        let started_at = Instant::now();
        driver.handle_events(&mut Vec::new(), |_, events| {
            // The driver's thread is descheduled before it receives the report.
            std::thread::sleep(Duration::from_millis(50));
            let time = Timestamp(0) + started_at.elapsed();
            let message = ServerMessage::Time {
                time,
                block_clock: time,
                ordering_delay_ms: 0,
                epoch: 0,
                marker: 0,
            };
            events.push((ReplicaId(0), LinkEvent::Frame(Ok(message))));
        });
        let now = Instant::now();
        let estimate = driver.tracker.get_cluster_time(now).unwrap();
        let actual = Timestamp(0) + (now - started_at);
        assert!(estimate <= actual, "the estimate is {estimate} at the time {actual}");
    }
}

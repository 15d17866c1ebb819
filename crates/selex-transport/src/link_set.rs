//! A client's lossy links, which its own task reads and writes (journal/connection-shards.md).
//!
//! The links share one timer, and have no task, channel or lock. Each has a waker that sets its bit in
//! a mask, so that a wake-up visits only the links with an event.
//!
//! Thousands of clients must not dial a dead replica four times a second. So a link *pauses* between its
//! attempts for a quarter of its outage, but only while 2f + 1 others are open.

use std::io::{self, ErrorKind};
use std::ops::ControlFlow;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Instant;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use selex_types::timing::GRACE_PERIOD;
use selex_types::{Member, Quorums, ReplicaId, ReplicaSet};
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::time::Sleep;

use crate::dialer::{Dialer, MAX_BACKOFF};
use crate::liveness::TICK_INTERVAL;
use crate::polled_connection::{MAX_WRITE_BYTES, PolledConnection, Progress};
use crate::queue::Lane;
use crate::{Connection, Endpoint, Limits, LinkEvent, Purpose, TransportError};

/// Bounds a turn whose bytes complete few frames.
const MAX_TURN_READ_COUNT: usize = 256;

/// Keeps a connection of [`Purpose::Client`] to each replica.
///
/// A frame is dropped if its link is down, after 2 s behind a full socket, or if it is the oldest of a
/// full queue. Short writes are paced as those of [`crate::Priority::Immediate`].
pub struct LinkSet {
    endpoint: Endpoint,
    limits: Limits,
    links: Vec<ReplicaLink>,
    wakeups: Arc<Wakeups>,
    /// The links that may have output.
    unsent: ReplicaSet,
    timer: Pin<Box<Sleep>>,
    tick_at: Instant,
    /// When the next paced write is due.
    write_at: Option<Instant>,
}

#[derive(Default)]
struct Wakeups {
    link_mask: AtomicU64,
    task: AtomicWaker,
}

struct LinkWaker(Arc<Wakeups>, ReplicaId);

impl Wake for LinkWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.0.link_mask.fetch_or(1 << self.1.0, Ordering::AcqRel);
        self.0.task.wake();
    }
}

struct ReplicaLink {
    waker: Waker,
    state: LinkState,
    /// When its last connection ended, or else when it was created.
    closed_at: Instant,
}

enum LinkState {
    Dialing(BoxFuture<'static, (Dialer, Result<Connection, TransportError>)>),
    /// Dialing resumes at the first tick from that time on. Each client has its own ticks.
    Paused(Box<Dialer>, Instant),
    Open(Box<OpenLink>),
}

struct OpenLink {
    socket: TcpStream,
    connection: PolledConnection,
    queue: Lane,
    /// That of a write or a tick, which the next turn reports.
    failure: Option<TransportError>,
    dialer: Dialer,
}

impl LinkState {
    fn start_dialing(mut dialer: Dialer) -> Self {
        Self::Dialing(Box::pin(async move {
            let result = dialer.connect().await;
            (dialer, result)
        }))
    }
}

impl LinkSet {
    /// Starts to connect to `members`. Must be called within a Tokio runtime.
    pub fn new(endpoint: Endpoint, members: &[Member], limits: Limits) -> Self {
        let tick_at = Instant::now() + TICK_INTERVAL;
        let mut set = Self {
            endpoint,
            limits,
            links: Vec::new(),
            wakeups: Arc::default(),
            unsent: ReplicaSet::EMPTY,
            timer: Box::pin(tokio::time::sleep_until(tick_at.into())),
            tick_at,
            write_at: None,
        };
        let members = ReplicaSet::all(members.len()).iter().zip(members);
        set.links = members.map(|(replica, member)| set.create_link(replica, member)).collect();
        set
    }

    /// No event of the previous member follows.
    pub fn replace_member(&mut self, replica: ReplicaId, member: &Member) {
        self.links[replica.index()] = self.create_link(replica, member);
        self.resume_needed_links();
    }

    /// Ends the pause of the link to `replica`, so that its next event follows soon.
    pub fn resume_dialing(&mut self, replica: ReplicaId) {
        self.links[replica.index()].resume_dialing();
    }

    fn count_open_links(&self) -> usize {
        self.links.iter().filter(|link| matches!(link.state, LinkState::Open(_))).count()
    }

    /// Ends all pauses unless 2f + 1 links are open.
    fn resume_needed_links(&mut self) {
        if self.count_open_links() < (Quorums { replica_count: self.links.len() }).strong() {
            self.links.iter_mut().for_each(ReplicaLink::resume_dialing);
        }
    }

    fn create_link(&self, replica: ReplicaId, member: &Member) -> ReplicaLink {
        let dialer =
            Dialer::new(&self.endpoint, &member.client_address, member.key, Purpose::Client);
        let waker = Waker::from(Arc::new(LinkWaker(self.wakeups.clone(), replica)));
        waker.wake_by_ref();
        ReplicaLink { waker, state: LinkState::start_dialing(dialer), closed_at: Instant::now() }
    }

    /// Is ready when [`Self::receive_events`] and then [`Self::write_frames`] have work.
    pub fn poll_ready(&mut self, context: &mut Context) -> Poll<()> {
        self.wakeups.task.register(context.waker());
        let deadline = self.write_at.map_or(self.tick_at, |time| time.min(self.tick_at)).into();
        if deadline != self.timer.deadline() {
            self.timer.as_mut().reset(deadline);
        }
        if self.has_events() { Poll::Ready(()) } else { self.timer.as_mut().poll(context) }
    }

    pub fn has_events(&self) -> bool {
        self.wakeups.link_mask.load(Ordering::Acquire) != 0
    }

    /// Passes the pending events to `handle_event`, with up to `max_frame_count` frames of each link.
    pub fn receive_events(
        &mut self,
        max_frame_count: usize,
        mut handle_event: impl FnMut(ReplicaId, LinkEvent<&[u8]>),
    ) {
        let link_mask = self.wakeups.link_mask.swap(0, Ordering::AcqRel);
        let replicas = ReplicaSet::all(self.links.len()).iter();
        for replica in replicas.filter(|replica| link_mask >> replica.0 & 1 == 1) {
            let link = &mut self.links[replica.index()];
            link.run_turn(self.limits, max_frame_count, |event| handle_event(replica, event));
        }
        self.resume_needed_links();
    }

    /// Queues `frame` until the next [`Self::write_frames`].
    pub fn queue_frame(&mut self, replica: ReplicaId, frame: Bytes, now: Instant) {
        if let LinkState::Open(link) = &mut self.links[replica.index()].state {
            link.queue.push_frame(frame, now.into());
            link.queue.drop_old_frames(now.into(), self.limits.max_queue_bytes);
            self.unsent.insert(replica);
        }
    }

    /// Makes one write on each link that has output, and checks the links' liveness when that is due.
    pub fn write_frames(&mut self, now: Instant) {
        if self.tick_at <= now {
            self.tick_at = now + TICK_INTERVAL;
            self.handle_tick(now);
        }
        self.write_at = None;
        let mut sent_bytes = 0;
        for replica in std::mem::take(&mut self.unsent).iter() {
            let ReplicaLink { waker, state: LinkState::Open(link), .. } =
                &mut self.links[replica.index()]
            else {
                continue;
            };
            link.queue.drop_old_frames(now.into(), self.limits.max_queue_bytes);
            if let Some(time) = link.connection.pace_write(link.queue.byte_count, now) {
                self.write_at = Some(self.write_at.map_or(time, |earlier| earlier.min(time)));
            } else if let Err(error) = link.write_frames(waker, &mut sent_bytes) {
                link.failure = Some(error.into());
                waker.wake_by_ref();
            }
            if link.has_output() {
                self.unsent.insert(replica);
            }
        }
        self.endpoint.sent_bytes.fetch_add(sent_bytes as u64, Ordering::Relaxed);
    }

    fn handle_tick(&mut self, now: Instant) {
        for (replica, link) in ReplicaSet::all(self.links.len()).iter().zip(&mut self.links) {
            if matches!(link.state, LinkState::Paused(_, end) if end <= now) {
                link.resume_dialing();
            }
            let ReplicaLink { waker, state: LinkState::Open(link), .. } = link else { continue };
            if link.connection.is_write_blocked() {
                link.connection.liveness.record_write(true);
            }
            if let Err(error) = link.connection.liveness.handle_receiver_tick() {
                link.failure = Some(error);
                waker.wake_by_ref();
            } else if link.connection.append_due_heartbeat() {
                self.unsent.insert(replica);
            }
        }
    }
}

impl ReplicaLink {
    fn resume_dialing(&mut self) {
        if let LinkState::Paused(dialer, _) = &self.state {
            self.state = LinkState::start_dialing(Dialer::clone(dialer));
            self.waker.wake_by_ref();
        }
    }

    fn run_turn(
        &mut self,
        limits: Limits,
        max_frame_count: usize,
        mut handle_event: impl FnMut(LinkEvent<&[u8]>),
    ) {
        match &mut self.state {
            LinkState::Dialing(attempt) => {
                let mut context = Context::from_waker(&self.waker);
                let Poll::Ready((dialer, result)) = attempt.poll_unpin(&mut context) else {
                    return;
                };
                self.state =
                    match result.map(|connection| PolledConnection::new(connection, limits)) {
                        Ok((socket, connection)) => {
                            handle_event(LinkEvent::Connected);
                            let (queue, failure) = Default::default();
                            LinkState::Open(Box::new(OpenLink {
                                socket,
                                connection,
                                queue,
                                failure,
                                dialer,
                            }))
                        }
                        Err(error) => {
                            handle_event(LinkEvent::Disconnected(error));
                            let pause = (self.closed_at.elapsed() / 4).min(GRACE_PERIOD);
                            match pause > MAX_BACKOFF {
                                true => LinkState::Paused(Box::new(dialer), Instant::now() + pause),
                                false => LinkState::start_dialing(dialer),
                            }
                        }
                    };
            }
            LinkState::Paused(..) => return,
            LinkState::Open(link) => {
                let mut frame_count = 0;
                let result = link.read_frames(&self.waker, |frame| {
                    handle_event(LinkEvent::Frame(frame));
                    frame_count += 1;
                    if frame_count < max_frame_count {
                        ControlFlow::Continue(())
                    } else {
                        ControlFlow::Break(())
                    }
                });
                let Some(error) = result.err().or(link.failure.take()) else { return };
                handle_event(LinkEvent::Disconnected(error));
                self.state = LinkState::start_dialing(link.dialer.clone());
                self.closed_at = Instant::now();
            }
        }
        self.waker.wake_by_ref();
    }
}

/// Tokio clears a socket's readiness when an operation within `try_io` returns `WouldBlock`.
fn report_readiness(is_ready: bool) -> io::Result<()> {
    if is_ready { Ok(()) } else { Err(ErrorKind::WouldBlock.into()) }
}

impl OpenLink {
    fn read_frames(
        &mut self,
        waker: &Waker,
        mut handle_frame: impl FnMut(&[u8]) -> ControlFlow<()>,
    ) -> Result<(), TransportError> {
        let Self { socket, connection, .. } = self;
        let mut read = |connection: &mut PolledConnection| {
            connection.read_frames(socket, MAX_TURN_READ_COUNT, &mut handle_frame)
        };
        let mut result = None;
        let _ = socket.try_io(Interest::READABLE, || {
            // Tokio never clears the readiness of a closed socket, so its end is read in the next turn.
            connection.set_readable(false);
            report_readiness(matches!(result.insert(read(connection)), Ok(Progress::Unfinished)))
        });
        // The handshake may have left frames in the buffers of TLS.
        if result.unwrap_or_else(|| read(connection))? == Progress::Unfinished {
            waker.wake_by_ref();
        }
        if socket.poll_read_ready(&mut Context::from_waker(waker))?.is_ready() {
            waker.wake_by_ref();
        }
        Ok(())
    }

    fn has_output(&self) -> bool {
        self.queue.byte_count + self.connection.get_unsent_bytes() > 0
    }

    fn write_frames(&mut self, waker: &Waker, sent_bytes: &mut usize) -> io::Result<()> {
        let Self { socket, connection, queue, .. } = self;
        let result = socket.try_io(Interest::WRITABLE, || {
            while !connection.is_write_blocked()
                && connection.get_unsent_bytes() < MAX_WRITE_BYTES
                && let Some(frame) = queue.pop_frame()
            {
                connection.append_frame(|output| output.extend_from_slice(&frame));
            }
            connection.write_output(socket, sent_bytes)?;
            report_readiness(!connection.is_write_blocked())
        });
        result.or_else(
            |error| if error.kind() == ErrorKind::WouldBlock { Ok(()) } else { Err(error) },
        )?;
        if self.has_output()
            && self.socket.poll_write_ready(&mut Context::from_waker(waker))?.is_ready()
        {
            waker.wake_by_ref();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use selex_types::timing::IDLE_TIMEOUT;
    use selex_types::{ClusterId, SecretKey};
    use tokio::net::TcpSocket;
    use tokio::task::JoinHandle;

    use super::*;
    use crate::Listener;

    const CLUSTER: ClusterId = ClusterId([1; 16]);
    const LIMITS: Limits = Limits::new(1 << 10, 1 << 10);
    const DEAD: ReplicaId = ReplicaId(3);

    /// Three replicas that accept one connection each, and one whose port refuses connections.
    struct Fixture {
        links: LinkSet,
        servers: Vec<JoinHandle<()>>,
        _dead_socket: TcpSocket,
    }

    impl Fixture {
        async fn start() -> Self {
            let key = SecretKey::generate();
            let (mut addresses, mut servers) = (Vec::new(), Vec::new());
            for _ in 0..3 {
                let endpoint = Endpoint::new(CLUSTER, Some(&key));
                let mut listener = Listener::bind(&endpoint, "127.0.0.1:0").await.unwrap();
                addresses.push(listener.local_address());
                servers.push(tokio::spawn(async move {
                    let (_sender, mut receiver) = listener.accept().await.split(LIMITS);
                    while receiver.receive().await.is_ok() {}
                }));
            }
            let dead_socket = TcpSocket::new_v4().unwrap();
            dead_socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            addresses.push(dead_socket.local_addr().unwrap());
            let members = Vec::from_iter(addresses.iter().map(|address| Member {
                key: key.public_key(),
                peer_address: String::new(),
                client_address: address.to_string(),
            }));
            let links = LinkSet::new(Endpoint::new(CLUSTER, None), &members, LIMITS);
            let mut fixture = Self { links, servers, _dead_socket: dead_socket };
            fixture.run_until(|links| links.count_open_links() == 3).await;
            fixture
        }

        /// Handles events, and no ticks.
        async fn run_until(&mut self, is_finished: impl Fn(&LinkSet) -> bool) {
            let run = async {
                while !is_finished(&self.links) {
                    std::future::poll_fn(|context| self.links.poll_ready(context)).await;
                    self.links.receive_events(1, |_, _| {});
                    tokio::task::yield_now().await;
                }
            };
            tokio::time::timeout(IDLE_TIMEOUT, run).await.expect("the condition did not hold");
        }
    }

    fn get_pause_end(links: &LinkSet) -> Option<Instant> {
        match links.links[DEAD.index()].state {
            LinkState::Paused(_, end) => Some(end),
            _ => None,
        }
    }

    #[tokio::test]
    async fn link_to_a_dead_replica_pauses_until_a_tick_a_query_or_the_loss_of_the_quorum() {
        let mut fixture = Fixture::start().await;
        let is_paused = |links: &LinkSet| get_pause_end(links).is_some();
        fixture.run_until(is_paused).await;
        assert!(fixture.links.links[DEAD.index()].closed_at.elapsed() > 4 * MAX_BACKOFF);
        let end = get_pause_end(&fixture.links).unwrap();
        fixture.links.handle_tick(end - MAX_BACKOFF);
        assert!(is_paused(&fixture.links));
        fixture.links.handle_tick(end);
        assert!(!is_paused(&fixture.links));

        fixture.run_until(is_paused).await;
        fixture.links.resume_dialing(DEAD);
        assert!(!is_paused(&fixture.links));

        fixture.run_until(is_paused).await;
        fixture.servers[0].abort();
        fixture.run_until(|links| links.count_open_links() == 2).await;
        assert!(!is_paused(&fixture.links));
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn write_delays_the_acknowledgement_of_its_response() {
        let Fixture { mut links, servers: _servers, .. } = Fixture::start().await;
        let get_socket = |links: &LinkSet| match &links.links[0].state {
            LinkState::Open(link) => socket2::SockRef::from(&link.socket).try_clone().unwrap(),
            _ => panic!("the link is closed"),
        };
        // The kernel would delay acknowledgements by itself after a write that closely follows a read.
        tokio::time::sleep(MAX_BACKOFF).await;
        get_socket(&links).set_tcp_quickack(true).unwrap();
        links.queue_frame(ReplicaId(0), "request".into(), Instant::now());
        links.write_frames(Instant::now());
        assert!(!get_socket(&links).tcp_quickack().unwrap());
    }
}

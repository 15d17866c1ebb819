//! Connections, links and the mesh over loopback sockets.

use std::time::{Duration, Instant};

use bytes::Bytes;
use selex_transport::Priority::{Bulk, Deferred, Immediate};
use selex_transport::*;
use selex_types::{ClusterId, Member, Membership, PublicKey, ReplicaId, ReplicaSet, SecretKey};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

const CLUSTER: ClusterId = ClusterId([1; 16]);
const LIMITS: Limits = Limits::new(4 << 20, 16 << 20);

type Halves = (FrameSender, FrameReceiver);

struct Server {
    endpoint: Endpoint,
    listener: Listener,
    address: String,
    key: PublicKey,
}

impl Server {
    async fn start() -> Self {
        let key = SecretKey::generate();
        let endpoint = Endpoint::new(CLUSTER, Some(&key));
        let listener = Listener::bind(&endpoint, "127.0.0.1:0").await.unwrap();
        let address = listener.local_address().to_string();
        Self { endpoint, listener, address, key: key.public_key() }
    }

    /// Returns the dialer's and the listener's halves of a new connection.
    async fn connect_pair(&mut self, limits: Limits) -> (Halves, Halves) {
        let dialer = Endpoint::new(CLUSTER, None);
        tokio::join!(
            async {
                let connection = dialer.connect(&self.address, self.key, Purpose::Client).await;
                connection.unwrap().split(limits)
            },
            async { self.listener.accept().await.split(limits) },
        )
    }

    fn dial_link(&self, limits: Limits) -> (FrameSender, Link) {
        Link::dial(&Endpoint::new(CLUSTER, None), &self.address, self.key, Purpose::Fetch, limits)
    }

    fn to_member(&self) -> Member {
        Member {
            key: self.key,
            peer_address: self.address.clone(),
            client_address: self.address.clone(),
        }
    }

    fn join_mesh(mut self, replica: u8, membership: &Membership) -> (Mesh, MeshReceiver) {
        let (mesh, receiver) = Mesh::new(&self.endpoint, ReplicaId(replica), membership, LIMITS);
        let adopter = mesh.clone();
        tokio::spawn(async move {
            loop {
                adopter.adopt_connection(self.listener.accept().await);
            }
        });
        (mesh, receiver)
    }
}

fn create_frame(index: usize, byte_count: usize) -> Bytes {
    (0..byte_count).map(|offset| (index + offset / 7) as u8).collect()
}

#[tokio::test]
async fn listener_reports_the_purpose_and_key_and_can_refuse() {
    let mut server = Server::start().await;
    for key in [None, Some(SecretKey::generate())] {
        let dialer = Endpoint::new(CLUSTER, key.as_ref());
        let (result, ()) =
            tokio::join!(dialer.connect(&server.address, server.key, Purpose::Worker), async {
                let connection = server.listener.accept().await;
                assert_eq!(connection.peer_key(), key.as_ref().map(SecretKey::public_key));
                assert_eq!(connection.purpose(), Purpose::Worker);
                connection.refuse("unknown worker");
            });
        assert!(matches!(result, Err(TransportError::Refused(text)) if text == "unknown worker"));
    }
}

#[tokio::test]
async fn wrong_key_and_wrong_cluster_are_errors() {
    let Server { mut listener, address, key, .. } = Server::start().await;
    tokio::spawn(async move { listener.accept().await.split(LIMITS) });
    let other_key = SecretKey::generate().public_key();
    let result = Endpoint::new(CLUSTER, None).connect(&address, other_key, Purpose::Client).await;
    assert!(matches!(result, Err(TransportError::KeyMismatch { actual, .. }) if actual == key));
    let foreign_dialer = Endpoint::new(ClusterId([2; 16]), None);
    let result = foreign_dialer.connect(&address, key, Purpose::Client).await;
    assert!(matches!(result, Err(TransportError::Refused(text)) if text.contains("cluster 0202")));
}

#[tokio::test]
async fn port_in_use_is_named() {
    let server = Server::start().await;
    let error = Listener::bind(&server.endpoint, &server.address).await.err().unwrap();
    assert!(error.to_string().contains(&server.address));
}

#[tokio::test]
async fn stalled_and_malformed_handshakes_do_not_block_others() {
    let Server { mut listener, address, key, .. } = Server::start().await;
    let accepted = tokio::spawn(async move { listener.accept().await.split(LIMITS) });
    let mut sockets = Vec::new();
    for _ in 0..300 {
        sockets.push(TcpStream::connect(&address).await.unwrap());
        tokio::task::yield_now().await;
    }
    sockets[299].write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    Endpoint::new(CLUSTER, None).connect(&address, key, Purpose::Client).await.unwrap();
    accepted.await.unwrap();
}

#[tokio::test]
async fn frames_of_all_sizes_arrive_in_order_before_the_close() {
    let ((sender, _receiver), (_sender, mut receiver)) =
        Server::start().await.connect_pair(LIMITS).await;
    let sizes = [0, 1, 100, 16 << 10, 20_000, 3, 200_000, 4 << 20, 5].repeat(3);
    for (index, &size) in sizes.iter().enumerate() {
        sender.send(create_frame(index, size), [Immediate, Deferred][index % 2]).unwrap();
    }
    drop(sender);
    for (index, &size) in sizes.iter().enumerate() {
        assert!(receiver.receive().await.unwrap() == create_frame(index, size));
    }
    assert!(matches!(receiver.receive().await, Err(TransportError::Closed)));
}

#[tokio::test]
async fn deferred_frames_wait_for_their_timeout() {
    let ((sender, _receiver), (_sender, mut receiver)) =
        Server::start().await.connect_pair(LIMITS).await;
    for index in 0..3 {
        let start = Instant::now();
        sender.send(create_frame(index, 9), Deferred).unwrap();
        assert_eq!(receiver.receive().await.unwrap(), create_frame(index, 9));
        assert!(start.elapsed() >= Duration::from_millis(10));
    }
}

#[tokio::test]
async fn immediate_frame_passes_a_bulk_frame_in_progress() {
    let limits = Limits::new(64 << 20, 65 << 20);
    let ((sender, _receiver), (_sender, mut receiver)) =
        Server::start().await.connect_pair(limits).await;
    let bulk_frame = create_frame(0, 32 << 20);
    sender.send(bulk_frame.clone(), Bulk).unwrap();
    while sender.get_queued_bytes() >= bulk_frame.len() {
        tokio::task::yield_now().await;
    }
    assert!(sender.get_queued_bytes() > 0, "the rest of the frame counts as queued");
    sender.send("vote".into(), Immediate).unwrap();
    assert_eq!(receiver.receive().await.unwrap().len(), 4);
    assert!(receiver.receive().await.unwrap() == bulk_frame);
}

#[tokio::test]
async fn oversized_frame_closes_the_connection() {
    let ((sender, mut dialer_receiver), (_sender, mut receiver)) =
        Server::start().await.connect_pair(Limits::new(100, 1000)).await;
    sender.send(create_frame(0, 101), Immediate).unwrap();
    let error = receiver.receive().await.unwrap_err();
    assert!(matches!(error, TransportError::FrameTooLarge { byte_count: 101, limit: 100 }));
    assert!(dialer_receiver.receive().await.is_err());
}

#[tokio::test]
async fn overflow_closes_a_reliable_connection() {
    let ((sender, mut receiver), _peer) = Server::start().await.connect_pair(LIMITS).await;
    while sender.send(create_frame(0, 1 << 20), Immediate).is_ok() {}
    assert!(matches!(receiver.receive().await, Err(TransportError::QueueOverflow { .. })));
    assert!(sender.is_closed());
}

#[tokio::test]
async fn waiting_for_capacity_prevents_overflow() {
    let ((sender, _receiver), (_sender, mut receiver)) =
        Server::start().await.connect_pair(Limits::new(1000, 4000)).await;
    tokio::spawn(async move {
        for index in 0..2000 {
            sender.wait_for_capacity().await;
            sender.send(create_frame(index, 1000), Immediate).unwrap();
        }
    });
    for index in 0..2000 {
        assert_eq!(receiver.receive().await.unwrap(), create_frame(index, 1000));
    }
}

#[tokio::test]
async fn heartbeats_keep_an_idle_connection_open() {
    let limits = Limits { idle_timeout: Duration::from_secs(2), ..LIMITS };
    let ((_sender, mut receiver), _peer) = Server::start().await.connect_pair(limits).await;
    assert!(tokio::time::timeout(Duration::from_secs(3), receiver.receive()).await.is_err());
}

#[tokio::test]
async fn link_detects_a_paused_peer_and_drops_stale_frames() {
    let (ready_sender, ready) = tokio::sync::oneshot::channel();
    let (resume_sender, resume) = std::sync::mpsc::channel();
    let peer = tokio::task::spawn_blocking(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            let mut server = Server::start().await;
            ready_sender.send((server.address.clone(), server.key)).unwrap();
            let (_sender, mut receiver) = server.listener.accept().await.split(LIMITS);
            receiver.receive().await.unwrap();
            // Blocking the runtime silences the peer and leaves its sockets open, like SIGSTOP.
            resume.recv().unwrap();
            loop {
                let (_sender, mut receiver) = server.listener.accept().await.split(LIMITS);
                if let Ok(frame) = receiver.receive().await {
                    return frame;
                }
            }
        })
    });
    let (address, key) = ready.await.unwrap();
    let (sender, mut link) =
        Link::dial(&Endpoint::new(CLUSTER, None), &address, key, Purpose::Peer, LIMITS);
    sender.send("first".into(), Immediate).unwrap();
    assert!(matches!(link.receive().await, Some(LinkEvent::Connected)));
    let event = link.receive().await;
    assert!(matches!(event, Some(LinkEvent::Disconnected(TransportError::IdleTimeout(_)))));
    tokio::time::sleep(Duration::from_millis(100)).await;
    sender.send("stale".into(), Immediate).unwrap();
    tokio::time::sleep(Duration::from_millis(2100)).await;
    resume_sender.send(()).unwrap();
    while !matches!(link.receive().await, Some(LinkEvent::Connected)) {}
    sender.send("current".into(), Immediate).unwrap();
    assert_eq!(peer.await.unwrap(), "current");
}

#[tokio::test]
async fn full_link_drops_its_oldest_frames() {
    let mut server = Server::start().await;
    let (sender, _link) = server.dial_link(Limits::new(1000, 3500));
    for index in 0..10 {
        sender.send(create_frame(index, 1000), Immediate).unwrap();
    }
    let (_sender, mut receiver) = server.listener.accept().await.split(LIMITS);
    assert_eq!(receiver.receive().await.unwrap(), create_frame(7, 1000));
}

#[tokio::test]
async fn mesh_replaces_a_member_at_run_time() {
    let [first, second, replacement] =
        [Server::start().await, Server::start().await, Server::start().await];
    let create_membership = |epoch, other: &Server| Membership {
        epoch,
        first_height: Default::default(),
        members: vec![first.to_member(), other.to_member()],
    };
    let (old, new) = (create_membership(0, &second), create_membership(1, &replacement));
    let (mesh, mut receiver) = first.join_mesh(0, &old);
    let (old_mesh, mut old_receiver) = second.join_mesh(1, &old);
    let all = ReplicaSet::all(2);
    mesh.send(all, &"to old".into(), Immediate);
    assert_eq!(old_receiver.receive().await, (ReplicaId(0), "to old".into()));
    old_mesh.send(all, &"from old".into(), Immediate);
    assert_eq!(receiver.receive().await, (ReplicaId(1), "from old".into()));
    assert_eq!(mesh.get_connected_peers(), ReplicaSet::single(ReplicaId(1)));

    old_mesh.send(all, &"in flight".into(), Immediate);
    mesh.set_membership(&new);
    let (new_mesh, _new_receiver) = replacement.join_mesh(1, &new);
    new_mesh.send(all, &"from new".into(), Immediate);
    assert_eq!(receiver.receive().await, (ReplicaId(1), "from new".into()));
}

#[tokio::test]
async fn flood_of_handshakes_displaces_neither_the_oldest_nor_one_of_another_host() {
    let Server { mut listener, address, .. } = Server::start().await;
    tokio::spawn(async move { listener.accept().await });
    let mut sockets = Vec::new();
    for index in 0..560 {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, if index == 200 { 2 } else { 1 }], 0).into()).unwrap();
        let started_at = Instant::now();
        sockets.push((socket.connect(address.parse().unwrap()).await.unwrap(), started_at));
        tokio::task::yield_now().await;
    }
    let measure_lifetime = async |index: usize| {
        let (socket, started_at) = &sockets[index];
        drop(socket.peek(&mut [0]).await);
        started_at.elapsed()
    };
    // Only the handshake timeout closes them.
    let (oldest, other) = tokio::join!(measure_lifetime(0), measure_lifetime(200));
    assert!(oldest.min(other) >= Duration::from_secs(3), "{oldest:?}, {other:?}");
}

/// Forwards each read to `writer` after `delay`.
async fn forward_with_delay(
    mut reader: OwnedReadHalf,
    mut writer: OwnedWriteHalf,
    delay: Duration,
) {
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        let mut buffer = [0; 4096];
        while let Ok(length @ 1..) = reader.read(&mut buffer).await {
            let _ = sender.send((tokio::time::Instant::now() + delay, buffer[..length].to_vec()));
        }
    });
    while let Some((due_at, bytes)) = receiver.recv().await {
        tokio::time::sleep_until(due_at).await;
        let _ = writer.write_all(&bytes).await;
    }
}

/// Returns a server with a round trip of 2.2 s. Its proxy connects to the listener before the dialer's
/// first bytes arrive.
async fn start_distant_server() -> Server {
    const DELAY: Duration = Duration::from_millis(1100);
    let mut server = Server::start().await;
    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let target = std::mem::replace(&mut server.address, proxy.local_addr().unwrap().to_string());
    tokio::spawn(async move {
        loop {
            let inbound = proxy.accept().await.unwrap().0.into_split();
            let outbound = TcpStream::connect(&target).await.unwrap().into_split();
            tokio::spawn(forward_with_delay(inbound.0, outbound.1, DELAY));
            tokio::spawn(forward_with_delay(outbound.0, inbound.1, DELAY));
        }
    });
    server
}

#[tokio::test]
async fn first_attempt_connects_over_a_long_round_trip() {
    start_distant_server().await.connect_pair(LIMITS).await;
}

#[tokio::test]
async fn link_connects_through_a_proxy_with_a_long_round_trip() {
    let mut server = start_distant_server().await;
    let (_sender, mut link) = server.dial_link(LIMITS);
    tokio::spawn(async move {
        let mut connections = Vec::new();
        loop {
            connections.push(server.listener.accept().await.split(LIMITS));
        }
    });
    let connection = async { while !matches!(link.receive().await, Some(LinkEvent::Connected)) {} };
    assert!(
        tokio::time::timeout(Duration::from_secs(30), connection).await.is_ok(),
        "no connection within 30 s"
    );
}

/// Runs `links` until it has an event.
async fn receive_events(links: &mut LinkSet) -> Vec<(ReplicaId, LinkEvent)> {
    let mut events = Vec::new();
    while events.is_empty() {
        links.write_frames(Instant::now());
        std::future::poll_fn(|context| links.poll_ready(context)).await;
        links.receive_events(2, |replica, event| {
            events.push((replica, event.map_frame(Bytes::copy_from_slice)))
        });
    }
    events
}

/// Returns a set with one connected link, and the listener's halves.
async fn connect_link_set(server: &mut Server) -> (LinkSet, Halves) {
    let mut links = LinkSet::new(Endpoint::new(CLUSTER, None), &[server.to_member()], LIMITS);
    let (events, halves) = tokio::join!(receive_events(&mut links), async {
        server.listener.accept().await.split(LIMITS)
    });
    assert!(matches!(events[..], [(ReplicaId(0), LinkEvent::Connected)]));
    (links, halves)
}

#[tokio::test]
async fn link_set_carries_frames_of_all_sizes_and_reports_the_close_after_them() {
    let mut server = Server::start().await;
    let (mut links, (sender, mut receiver)) = connect_link_set(&mut server).await;
    let sizes = [0, 1, 100, 16 << 10, 20_000, 3, 200_000, 2 << 20, 5].repeat(3);
    let frames =
        Vec::from_iter(sizes.iter().enumerate().map(|(index, &size)| create_frame(index, size)));
    frames.iter().for_each(|frame| links.queue_frame(ReplicaId(0), frame.clone(), Instant::now()));
    let echo = tokio::spawn(async move {
        for _ in sizes {
            sender.send(receiver.receive().await.unwrap(), Immediate).unwrap();
        }
        receiver
    });
    let mut events = Vec::new();
    while events.len() <= frames.len() {
        events.extend(receive_events(&mut links).await.into_iter().map(|(_, event)| event));
    }
    assert!(matches!(events.pop(), Some(LinkEvent::Disconnected(TransportError::Closed))));
    for (event, expected) in events.iter().zip(&frames) {
        assert!(matches!(event, LinkEvent::Frame(frame) if frame == expected));
    }
    drop(echo);
    tokio::spawn(async move { server.listener.accept().await.split(LIMITS) });
    assert!(matches!(receive_events(&mut links).await[0].1, LinkEvent::Connected));
}

#[tokio::test]
async fn link_set_sends_paced_frames_without_another_event() {
    let (mut links, (_sender, mut receiver)) = connect_link_set(&mut Server::start().await).await;
    for index in 0..100 {
        links.queue_frame(ReplicaId(0), create_frame(index, 9), Instant::now());
        links.write_frames(Instant::now());
    }
    tokio::spawn(async move { receive_events(&mut links).await });
    for index in 0..100 {
        assert_eq!(receiver.receive().await.unwrap(), create_frame(index, 9));
    }
}

#[tokio::test]
async fn link_set_stays_connected_to_a_replica_that_does_not_read_and_drops_stale_frames() {
    let (mut links, (_sender, mut receiver)) = connect_link_set(&mut Server::start().await).await;
    (0..15).for_each(|_| links.queue_frame(ReplicaId(0), create_frame(0, 1 << 20), Instant::now()));
    assert!(
        tokio::time::timeout(Duration::from_secs(5), receive_events(&mut links)).await.is_err()
    );
    links.queue_frame(ReplicaId(0), "current".into(), Instant::now());
    tokio::spawn(async move { receive_events(&mut links).await });
    let mut stale_count = 0;
    while receiver.receive().await.unwrap() != "current" {
        stale_count += 1;
    }
    assert!(stale_count < 10, "{stale_count} stale frames arrived");
}

#[tokio::test]
async fn link_set_detects_a_paused_replica_after_a_frame() {
    let (member_sender, member) = tokio::sync::oneshot::channel();
    let (_resume_sender, resume) = std::sync::mpsc::channel::<()>();
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            let mut server = Server::start().await;
            member_sender.send(server.to_member()).unwrap();
            let (_sender, mut receiver) = server.listener.accept().await.split(LIMITS);
            receiver.receive().await.unwrap();
            let _ = resume.recv();
        })
    });
    let mut links = LinkSet::new(Endpoint::new(CLUSTER, None), &[member.await.unwrap()], LIMITS);
    receive_events(&mut links).await;
    links.queue_frame(ReplicaId(0), "first".into(), Instant::now());
    let (_, event) = receive_events(&mut links).await.remove(0);
    assert!(
        matches!(event, LinkEvent::Disconnected(TransportError::IdleTimeout(timeout)) if timeout == LIMITS.idle_timeout)
    );
}

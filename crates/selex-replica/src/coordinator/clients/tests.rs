//! Shards over loopback sockets. The tests take the role of the drivers.

use std::time::Duration;

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use selex_protocol::coordinator::ConnectionId;
use selex_transport::{FrameReceiver, FrameSender, Limits, Priority};
use selex_types::{
    Answer, ClientMessage, ClusterId, Digest, PublicKey, Query, SecretKey, ServerMessage, decode,
    encode,
};
use tokio::time::timeout;

use super::super::client_shard::{ClientPermit, get_shard_index};
use super::super::events::{ClientBatch, OrderingInbox, create_queues};
use super::*;

const CLUSTER: ClusterId = ClusterId([1; 16]);
/// How long a test waits to conclude that nothing more arrives.
const QUIET_TIME: Duration = Duration::from_millis(300);

type Halves = (FrameSender, FrameReceiver);

struct Server {
    address: String,
    key: PublicKey,
    shards: Shards,
    inbox: OrderingInbox,
    _tasks: CriticalTasks<ControlEvent>,
}

impl Server {
    async fn start(thread_count: u16) -> Self {
        let key = SecretKey::generate();
        let endpoint = Endpoint::new(CLUSTER, Some(&key));
        let listener = Listener::bind(&endpoint, "127.0.0.1:0").await.unwrap();
        let (address, mut tasks) = (listener.local_address().to_string(), CriticalTasks::new());
        let (events, inbox, _) = create_queues(std::sync::mpsc::channel().1);
        let service = Arc::new(selex_testing::IncrementService { object_bytes: 1 });
        let shards =
            start_shards(listener, &endpoint, service, &events, thread_count, &mut tasks).unwrap();
        Self { address, key: key.public_key(), shards, inbox, _tasks: tasks }
    }

    fn connect(&self, client_key: Option<SecretKey>) -> impl Future<Output = Halves> + use<> {
        let (address, key) = (self.address.clone(), self.key);
        async move {
            let endpoint = Endpoint::new(CLUSTER, client_key.as_ref());
            let connection = endpoint.connect(&address, key, Purpose::Client).await.unwrap();
            connection.split(Limits::new(16 << 20, 16 << 20))
        }
    }

    async fn connect_with_id(&mut self) -> (Halves, ConnectionId) {
        let halves = self.connect(None).await;
        send_messages(&halves, &ClientMessage::GetTime { marker: 0 }, 1);
        (halves, self.receive_batch().await.0.time_requests[0].0)
    }

    async fn receive_batch(&mut self) -> (ClientBatch, ClientPermit) {
        self.inbox.clients.recv().await.unwrap()
    }

    /// Holds the permits until the shards stop reading, and returns the number of queries.
    async fn fill_budget(&mut self, permits: &mut Vec<ClientPermit>, min_count: usize) -> usize {
        let mut query_count = 0;
        loop {
            match timeout(QUIET_TIME, self.receive_batch()).await {
                Ok((batch, permit)) => {
                    query_count += batch.queries.len();
                    permits.push(permit);
                }
                Err(_) if query_count >= min_count => return query_count,
                Err(_) => {}
            }
        }
    }

    fn send_reply(&self, connection: ConnectionId, message: ServerMessage) {
        self.shards[get_shard_index(connection)].send_replies(&mut vec![(connection, message)]);
    }

    async fn wait_for_connection_count(&self, expected: usize) {
        while self.shards.iter().map(|shard| shard.count_connections()).sum::<usize>() != expected {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
}

fn send_messages((sender, _): &Halves, message: &ClientMessage, count: usize) {
    (0..count).for_each(|_| sender.send(encode(message), Priority::Immediate).unwrap());
}

fn create_query(query_id: u64) -> ClientMessage {
    ClientMessage::Query { query_id, query: Query::Clock }
}

fn create_invalid_reply(byte_count: usize) -> ServerMessage {
    let answer = Answer::Invalid("a".repeat(byte_count));
    ServerMessage::Reply { request_digest: Digest::of_bytes(&byte_count.to_le_bytes()), answer }
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

#[tokio::test]
async fn replies_of_all_sizes_reach_their_connection_in_order() {
    let mut server = Server::start(8).await;
    let mut clients = [server.connect_with_id().await, server.connect_with_id().await];
    assert_eq!(clients.each_ref().map(|&(_, id)| get_shard_index(id)), [1, 0]);
    let sizes = [0, 100, 20_000, 3, 4 << 20, 5, 300_000].repeat(2);
    for (index, ((_, receiver), id)) in clients.iter_mut().enumerate() {
        sizes.iter().for_each(|size| server.send_reply(*id, create_invalid_reply(size + index)));
        for size in &sizes {
            assert!(
                receiver.receive().await.unwrap() == encode(&create_invalid_reply(size + index))
            );
        }
    }
}

#[tokio::test]
async fn reply_to_a_closed_connection_does_not_reach_its_successor() {
    let mut server = Server::start(1).await;
    let (_, closed_id) = server.connect_with_id().await;
    server.wait_for_connection_count(0).await;
    let ((_sender, mut receiver), id) = server.connect_with_id().await;
    server.send_reply(closed_id, create_invalid_reply(1));
    server.send_reply(id, create_invalid_reply(2));
    assert_eq!(receiver.receive().await.unwrap(), encode(&create_invalid_reply(2)));
}

#[tokio::test]
async fn connection_at_its_budget_pauses_alone_and_resumes() {
    let (mut server, mut permits) = (Server::start(1).await, Vec::new());
    let flooder = server.connect(None).await;
    send_messages(&flooder, &create_query(0), 1500);
    let first_count = server.fill_budget(&mut permits, 1000).await;
    assert!(first_count < 1100, "{first_count} queries are unhandled");
    let _other = server.connect_with_id().await;
    permits.clear();
    assert_eq!(server.fill_budget(&mut permits, 1500 - first_count).await, 1500 - first_count);
}

#[tokio::test]
async fn connections_take_turns_at_the_shard_budget() {
    let (mut server, mut permits) = (Server::start(1).await, Vec::new());
    let flooders = futures::future::join_all((0..8).map(|_| server.connect(None))).await;
    flooders.iter().for_each(|flooder| send_messages(flooder, &create_query(0), 5000));
    let unhandled_count = server.fill_budget(&mut permits, 4000).await;
    assert!(unhandled_count < 4200, "{unhandled_count} queries are unhandled");
    let other = server.connect(None).await;
    send_messages(&other, &create_query(1), 1);
    assert_eq!(server.fill_budget(&mut permits, 0).await, 0);
    permits.clear();
    let mut query_ids = Vec::new();
    while !query_ids.contains(&1) {
        let (batch, _) = server.receive_batch().await;
        query_ids.extend(batch.queries.iter().map(|(requester, _)| requester.query_id));
    }
    assert!(query_ids.len() < 600, "it waited for {} queries", query_ids.len());
}

#[tokio::test]
async fn invalid_requests_pause_their_connection() {
    let mut server = Server::start(1).await;
    let (mut client, id) = server.connect_with_id().await;
    (0..100).for_each(|_| server.send_reply(id, create_invalid_reply(1)));
    client.1.receive().await.unwrap();
    let started_at = std::time::Instant::now();
    for _ in 0..2 {
        send_messages(&client, &ClientMessage::GetTime { marker: 0 }, 1);
        server.receive_batch().await;
    }
    assert!(started_at.elapsed() >= Duration::from_millis(400));
}

#[tokio::test]
async fn malformed_or_oversized_frame_is_explained_and_closes_its_connection() {
    let server = Server::start(1).await;
    for (byte_count, expected) in [(3, "malformed"), (100_000, "the limit is")] {
        let (sender, mut receiver) = server.connect(None).await;
        sender.send(Bytes::from(vec![0xff; byte_count]), Priority::Immediate).unwrap();
        let reply = decode(&receiver.receive().await.unwrap()).unwrap();
        let ServerMessage::Reply { answer: Answer::Invalid(text), .. } = reply else { panic!() };
        assert!(text.contains(expected), "{text}");
        assert!(receiver.receive().await.is_err());
    }
}

#[tokio::test]
async fn connections_that_do_not_read_are_closed_at_their_limit_and_at_the_total() {
    let mut server = Server::start(1).await;
    let send_megabytes = |server: &Server, id, count| {
        (0..count).for_each(|_| server.send_reply(id, create_invalid_reply(1 << 20)));
    };
    let (_client, id) = server.connect_with_id().await;
    send_megabytes(&server, id, 32);
    server.wait_for_connection_count(0).await;
    let mut clients = Vec::new();
    for _ in 0..9 {
        clients.push(server.connect_with_id().await);
    }
    clients.iter().for_each(|&(_, id)| send_megabytes(&server, id, 15));
    server.wait_for_connection_count(8).await;
}

#[tokio::test]
async fn heartbeats_keep_idle_unanswered_and_unread_connections_open() {
    let mut server = Server::start(1).await;
    let mut clients = Vec::new();
    for _ in 0..200 {
        clients.push(server.connect(Some(SecretKey::generate())).await);
    }
    let [unanswered, mut unread] = [server.connect(None).await, server.connect(None).await];
    send_messages(&unanswered, &create_query(0), 1);
    let mut permits = Vec::new();
    send_messages(&unread, &create_query(0), 1500);
    server.fill_budget(&mut permits, 1000).await;
    // The acknowledgement of the earlier frames arrives first.
    tokio::time::sleep(Duration::from_millis(1500)).await;
    assert!(timeout(QUIET_TIME, unread.1.receive()).await.is_err());
    send_messages(&unread, &create_query(0), 1);
    clients.extend([unanswered, unread]);
    let failures = clients.iter_mut().map(|(_, receiver)| Box::pin(receiver.receive()));
    assert!(timeout(Duration::from_secs(5), futures::future::select_all(failures)).await.is_err());
}

#[tokio::test]
async fn connecting_feeds_take_little_time_of_a_single_protocol_thread() {
    const FEED_COUNT: usize = 200;
    let server = Server::start(1).await;
    let dials =
        Vec::from_iter((0..FEED_COUNT).map(|_| server.connect(Some(SecretKey::generate()))));
    let started_at = read_thread_cpu_time();
    let feeds = spawn_event_loop("feeds", "feeds", || {}).unwrap().spawn(async move {
        let mut connections = Vec::new();
        for dial in dials {
            connections.push(dial.await);
        }
        (read_thread_cpu_time(), connections)
    });
    let (dialer_time, _connections) = feeds.await.unwrap();
    let protocol_time = read_thread_cpu_time() - started_at;
    server.wait_for_connection_count(FEED_COUNT).await;
    assert!(protocol_time < dialer_time / 4, "{protocol_time:?}; the dialers took {dialer_time:?}");
}

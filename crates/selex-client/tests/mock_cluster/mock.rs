//! Four replicas on loopback, each of which answers as a closure says.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use selex_client::{Accepted, CallError, Client, Identity};
use selex_transport::{Connection, Endpoint, Limits, Listener, Priority};
use selex_types::*;
use tokio::task::{JoinHandle, JoinSet};

pub const CLUSTER: ClusterId = ClusterId([3; 16]);
pub const LONG_TIMEOUT: Duration = Duration::from_secs(20);

pub enum Response {
    Nothing,
    Answers(Vec<Answer>),
    Refusal(Refusal),
    Query(QueryResponse),
    DelayedQuery(Duration, QueryResponse),
    Disconnect,
}

/// Takes a replica's index and a message to it.
type Behavior = Arc<Mutex<dyn FnMut(usize, &ClientMessage) -> Response + Send>>;

/// Returns the replicas' time, which is years away from the wall clock.
pub fn get_cluster_time() -> Timestamp {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    Timestamp(1 << 40) + START.elapsed()
}

/// Returns `Expired` for a poll after its deadline, and otherwise `response`.
pub fn expire_or(message: &ClientMessage, response: Response) -> Response {
    match *message {
        ClientMessage::Poll { deadline, .. } if deadline < get_cluster_time() => {
            Response::Answers(vec![Answer::Expired { deadline }])
        }
        _ => response,
    }
}

pub fn create_answer(reply: &'static str) -> Answer {
    Answer::Ordered { sequence: Sequence(7), result: Ok(reply.into()) }
}

pub fn reply_with(reply: &'static str) -> Response {
    Response::Answers(vec![create_answer(reply)])
}

pub struct MockCluster {
    pub client: Client,
    pub identity: Identity,
    pub membership: Membership,
    pub replicas: Vec<JoinHandle<()>>,
    behavior: Behavior,
}

impl MockCluster {
    pub async fn start(
        behavior: impl FnMut(usize, &ClientMessage) -> Response + Send + 'static,
    ) -> Self {
        let behavior: Behavior = Arc::new(Mutex::new(behavior));
        let starts = (0..4).map(|index| start_replica(index, behavior.clone()));
        let (members, replicas) = futures::future::join_all(starts).await.into_iter().unzip();
        let membership = Membership { epoch: 0, first_height: Height(1), members };
        let client = Client::new(CLUSTER, membership.clone());
        let identity = Identity::new(CLUSTER, ClientId(5), SecretKey::generate());
        Self { client, identity, membership, replicas, behavior }
    }

    /// Starts a replica that no membership names yet.
    pub async fn start_spare(&self, index: usize) -> Member {
        start_replica(index, self.behavior.clone()).await.0
    }

    /// Waits until the client can sign a request. A short call could end unsent before that.
    pub async fn wait_for_cluster_time(&self) {
        let deadline = Instant::now() + LONG_TIMEOUT;
        while self.client.get_cluster_time().is_none() {
            assert!(Instant::now() < deadline, "no cluster time after {LONG_TIMEOUT:?}");
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    pub async fn call(&self, timeout: Duration) -> Result<Accepted, CallError> {
        self.client.send_request(&self.identity.prepare_request("payload".into()), timeout).await
    }
}

async fn start_replica(index: usize, behavior: Behavior) -> (Member, JoinHandle<()>) {
    let key = SecretKey::generate();
    let endpoint = Endpoint::new(CLUSTER, Some(&key));
    let mut listener = Listener::bind(&endpoint, "127.0.0.1:0").await.unwrap();
    let client_address = listener.local_address().to_string();
    let task = tokio::spawn(async move {
        let mut connections = JoinSet::new();
        loop {
            connections.spawn(serve_connection(listener.accept().await, index, behavior.clone()));
        }
    });
    let peer_address = format!("unused.invalid:{}", index + 1);
    (Member { key: key.public_key(), peer_address, client_address }, task)
}

async fn serve_connection(connection: Connection, index: usize, behavior: Behavior) {
    let limits = Limits::new(limits::MAX_CLIENT_MESSAGE_BYTES, 64 << 20);
    let (sender, mut receiver) = connection.split(limits);
    let send = |message: ServerMessage| sender.send(encode(&message), Priority::Immediate).unwrap();
    while let Ok(frame) = receiver.receive().await {
        let message = decode(&frame).unwrap();
        let (request_digest, query_id) = match &message {
            ClientMessage::Submit(request, _) => (request.compute_digest(), 0),
            ClientMessage::Poll { request_digest, .. } => (*request_digest, 0),
            ClientMessage::Query { query_id, .. } => (Digest::ZERO, *query_id),
            // Without a confirmation, the client sends each request to every replica.
            ClientMessage::Subscribe(_) => continue,
            &ClientMessage::GetTime { marker } => {
                let time = get_cluster_time();
                send(ServerMessage::Time {
                    time,
                    block_clock: time,
                    ordering_delay_ms: 0,
                    epoch: 0,
                    marker,
                });
                continue;
            }
        };
        let response = behavior.lock()(index, &message);
        match response {
            Response::Nothing => {}
            Response::Answers(answers) => answers
                .into_iter()
                .for_each(|answer| send(ServerMessage::Reply { request_digest, answer })),
            Response::Refusal(reason) => send(ServerMessage::Refusal { request_digest, reason }),
            Response::Query(response) => send(ServerMessage::QueryResponse { query_id, response }),
            Response::DelayedQuery(delay, response) => {
                let (sender, frame) =
                    (sender.clone(), encode(&ServerMessage::QueryResponse { query_id, response }));
                tokio::spawn(async move {
                    tokio::time::sleep(delay).await;
                    sender.send(frame, Priority::Immediate)
                });
            }
            Response::Disconnect => return,
        }
    }
}

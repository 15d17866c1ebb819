//! Carries messages between the client's tracker and the replicas, and runs its timer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use selex_protocol::coordinator::{
    ConnectionId, InvalidRequest, OrderingInput, UnverifiedRequest, VerifiedRequest,
    verify_requests,
};
use selex_types::{
    Answer, CallProgress, ClientMessage, Digest, Quorums, ReplicaId, ReplicaSet, Request,
    RequestBody, ServerMessage, Timestamp, decode, get_encoded_length,
};

use super::Clients;
use crate::Cluster;
use crate::cluster::Event;
use crate::genesis::{CLUSTER, create_client_key};
use crate::node::{NodeEvent, NodeId, ProcessId};
use crate::resources::{WorkQueue, compute_transfer_time};
use crate::service::DigestService;

const CONNECTION: ConnectionId = ConnectionId(0);
/// How soon the client notices that a replica has stopped or started.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) enum ClientEvent {
    Message { sender: ReplicaId, message: ServerMessage },
    Timeout,
}

/// A submission on its way. Its signature is checked once for all replicas.
#[derive(Clone, Debug)]
pub(crate) struct Submitted {
    unverified: UnverifiedRequest,
    verified: Result<VerifiedRequest, InvalidRequest>,
}

pub(super) struct Links {
    /// The member and the process that each connection leads to.
    peers: Vec<(NodeId, Option<ProcessId>)>,
    /// No connection is established earlier.
    connect_at: Timestamp,
    timeout_at: Timestamp,
    /// The digests of the whole attempts whose signatures are valid.
    signed: BTreeSet<Digest>,
    /// When the latest proof of a reply address reaches each node.
    proof_arrivals: BTreeMap<NodeId, Timestamp>,
    outbound: WorkQueue,
    outbound_bytes_per_second: u64,
    outbound_delay: Duration,
    inbound: WorkQueue,
    inbound_bytes_per_second: u64,
}

impl Links {
    pub fn new(quorums: Quorums) -> Self {
        let peers = (0..quorums.replica_count).map(|node| (node, None)).collect();
        Self {
            peers,
            connect_at: Timestamp(0),
            timeout_at: Timestamp(u64::MAX),
            signed: BTreeSet::new(),
            proof_arrivals: BTreeMap::new(),
            outbound: WorkQueue::default(),
            outbound_bytes_per_second: u64::MAX,
            outbound_delay: Duration::ZERO,
            inbound: WorkQueue::default(),
            inbound_bytes_per_second: u64::MAX,
        }
    }
}

impl Clients {
    /// Checks the signature only of an attempt that no client has sent.
    pub fn is_signed(&self, request: &Request) -> bool {
        self.links.signed.contains(&Digest::of_value("attempt", request))
            || request.is_signed_by(CLUSTER, request.body.key)
    }
}

impl Cluster {
    pub(crate) fn handle_client_event(&mut self, event: ClientEvent) {
        let now = self.get_instant();
        match event {
            ClientEvent::Timeout if self.now() == self.clients.links.timeout_at => {
                self.clients.links.timeout_at = Timestamp(u64::MAX);
                self.update_connections();
                while self.clients.tracker.get_next_timeout() <= now {
                    self.clients.tracker.handle_timeouts(now);
                }
                self.flush_client(None);
            }
            ClientEvent::Message { sender, message }
                if self.clients.tracker.get_connected().contains(sender) =>
            {
                let answer = self.record_server_message(sender, &message);
                self.clients.tracker.handle_message(sender, message, now);
                self.flush_client(answer.as_ref());
            }
            _ => {}
        }
    }

    /// Performs the tracker's outputs, and sets its timer. `answer` was its latest input, if any.
    pub(crate) fn flush_client(&mut self, answer: Option<&Answer>) {
        for (recipients, frame) in Vec::from_iter(self.clients.tracker.drain_frames()) {
            self.send_client_frame(recipients, &frame);
        }
        while let Ok((call, result)) = self.clients.results.try_recv() {
            self.finish_call(call, result, answer);
        }
        let delay = self.clients.tracker.get_next_timeout() - self.get_instant();
        let delay = (delay + Duration::from_micros(1)).min(RECONNECT_INTERVAL);
        if self.now() + delay < self.clients.links.timeout_at {
            self.clients.links.timeout_at = self.now() + delay;
            self.schedule_event(delay, Event::Client(ClientEvent::Timeout));
        }
    }

    /// Starts the clients' tracker anew, without measurements. It connects after `handshake_delay`.
    /// No call may be open.
    pub fn restart_client_tracker(&mut self, handshake_delay: Duration) {
        let quorums = self.placement.quorums();
        self.clients.tracker = selex_client::Tracker::with_secret(
            quorums,
            Digest::of_value("secret", &self.now()),
            self.get_instant(),
        );
        self.clients.links.peers = Links::new(quorums).peers;
        self.clients.links.connect_at = self.now() + handshake_delay;
    }

    /// Limits what the clients send to all replicas together.
    pub fn set_client_link_speed(&mut self, bytes_per_second: u64) {
        self.clients.links.outbound_bytes_per_second = bytes_per_second;
    }

    /// Limits what all replicas together send to the clients. The queue has no limit.
    pub fn set_client_downlink_speed(&mut self, bytes_per_second: u64) {
        self.clients.links.inbound_bytes_per_second = bytes_per_second;
    }

    /// Returns the time until the clients have received all that is queued for them.
    pub fn get_client_downlink_delay(&self) -> Duration {
        self.clients.links.inbound.get_delay(self.now())
    }

    /// Returns the delay until `message` has passed the clients' downlink.
    pub(crate) fn pass_client_downlink(&mut self, message: &ServerMessage) -> Duration {
        let (now, links) = (self.now(), &mut self.clients.links);
        let byte_count = get_encoded_length(message) as u64;
        let duration = compute_transfer_time(byte_count, links.inbound_bytes_per_second);
        links.inbound.enqueue_work(now, duration).duration_since(now)
    }

    /// Adds `delay` to what the clients send, and so to their round trip.
    pub fn set_client_link_delay(&mut self, delay: Duration) {
        self.clients.links.outbound_delay = delay;
    }

    /// Returns the replica to which the clients send new requests.
    pub fn get_entry_replica(&self) -> Option<ReplicaId> {
        self.clients.tracker.get_entry_replica()
    }

    pub(crate) fn check_client_time(&self) -> Result<(), String> {
        let time = self.clients.tracker.get_cluster_time(self.get_instant());
        time.map(drop).ok_or_else(|| "the client does not know the cluster's time".into())
    }

    /// Signs `body` with its client's first key and gives it to one replica at once, as a faulty
    /// client can. It is not repeated, and its replies are ignored.
    pub fn submit_body_to_replica(&mut self, replica: ReplicaId, body: RequestBody) {
        let request = create_client_key(body.id.client).sign(CLUSTER, body);
        let unverified =
            UnverifiedRequest::new(&DigestService, request).expect("the request is well-formed");
        let verified = verify_requests(CLUSTER, vec![unverified.clone()]).remove(0);
        self.handle_submitted(self.members[replica.index()], Submitted { unverified, verified });
    }

    /// Does what a replica's driver does with a submission.
    pub(crate) fn handle_submitted(&mut self, node: NodeId, submitted: Submitted) {
        if let Some(reason) = self.nodes[node].behaviors.iter().find_map(|it| it.get_refusal()) {
            let request_digest = submitted.unverified.request().compute_digest();
            let message = ServerMessage::Refusal { request_digest, reason };
            return self.send_to_client(node, CONNECTION, message);
        }
        let needs_forwarding = submitted.unverified.needs_forwarding();
        let new_requests = self.call_ordering(node, |ordering, now| {
            ordering.filter_new_requests(now, vec![(CONNECTION, submitted.unverified)])
        });
        match submitted.verified {
            _ if new_requests.is_none_or(|requests| requests.is_empty()) => {}
            Ok(request) if needs_forwarding => {
                self.queue_entry_request(node, (CONNECTION, request))
            }
            Ok(request) => self.submit_requests(node, vec![(CONNECTION, request)]),
            Err(invalid) => self.send_to_client(node, CONNECTION, invalid.into_reply()),
        }
    }

    fn update_connections(&mut self) {
        if self.now() < self.clients.links.connect_at {
            return;
        }
        let now = self.get_instant();
        for replica in self.get_replicas().iter() {
            let node = self.members[replica.index()];
            let peer = (node, self.nodes[node].process.as_ref().map(|process| process.id));
            let previous = std::mem::replace(&mut self.clients.links.peers[replica.index()], peer);
            let tracker = &mut self.clients.tracker;
            if previous != peer {
                tracker.handle_disconnected(replica, "its process has ended");
                if previous.0 != node {
                    tracker.handle_replaced(replica);
                }
                if peer.1.is_some() {
                    tracker.handle_connected(replica, now);
                }
            }
        }
    }

    /// Adds a message to its request's record, and returns its answer if it has one.
    fn record_server_message(
        &mut self,
        sender: ReplicaId,
        message: &ServerMessage,
    ) -> Option<Answer> {
        let Clients { handles, submissions, .. } = &mut self.clients;
        if let ServerMessage::Refusal { request_digest, reason } = message {
            submissions[handles.get(request_digest)?.0].refusals.push((sender, *reason));
        }
        let (request_digest, answer) = super::find_answer(message)?;
        let mut added = ReplicaSet::single(sender);
        if let ServerMessage::RelayedReply(reply) = message {
            added = added.union(reply.authenticators.iter().map(|it| it.0).collect());
        }
        let replies = &mut submissions[handles.get(&request_digest)?.0].replies;
        match replies.iter_mut().find(|(known, _)| *known == answer) {
            Some((_, senders)) => *senders = senders.union(added),
            None => replies.push((answer.clone(), added)),
        }
        Some(answer)
    }

    fn send_client_frame(&mut self, recipients: ReplicaSet, frame: &Bytes) {
        let mut message = decode(frame).expect("the client's frames are decodable");
        if let ClientMessage::Subscribe(subscription) = &mut message {
            subscription.options.is_relayed &= !self.options.has_direct_replies;
        }
        let submitted = match &message {
            ClientMessage::Submit(request, progress) => {
                Some(self.check_submission(request, *progress))
            }
            _ => None,
        };
        for node in 0..self.nodes.len() {
            if self.is_replaced(node) || !recipients.contains(self.nodes[node].replica) {
                continue;
            }
            let (now, links) = (self.now(), &mut self.clients.links);
            let duration =
                compute_transfer_time(frame.len() as u64, links.outbound_bytes_per_second);
            let link_delay = links.outbound.enqueue_work(now, duration).duration_since(now)
                + links.outbound_delay;
            let link_delay = self.queue_client_message(node, &message, link_delay);
            let mut delays = Vec::from_iter(self.draw_arrivals().map(|delay| link_delay + delay));
            if matches!(&message, ClientMessage::Subscribe(it) if it.proof.is_some()) {
                delays =
                    vec![self.order_address_proof(node, *delays.first().unwrap_or(&link_delay))];
            }
            for delay in delays {
                let event = match (&message, submitted.clone()) {
                    (_, Some(Ok(submitted))) => NodeEvent::Submitted(submitted),
                    (_, Some(Err(invalid))) => {
                        if self.nodes[node].get_active_process().is_some() {
                            self.send_to_client(node, CONNECTION, invalid.into_reply());
                        }
                        continue;
                    }
                    (&ClientMessage::Poll { id, request_digest, deadline }, _) => {
                        NodeEvent::OrderingInput(OrderingInput::Poll {
                            connection: CONNECTION,
                            id,
                            request_digest,
                            deadline,
                        })
                    }
                    (ClientMessage::Subscribe(subscription), _) => NodeEvent::OrderingInput(
                        OrderingInput::Subscribe(CONNECTION, subscription.clone()),
                    ),
                    (&ClientMessage::GetTime { marker }, _) => {
                        NodeEvent::OrderingInput(OrderingInput::GetTime(CONNECTION, marker))
                    }
                    _ => unreachable!("the tracker sends no query"),
                };
                self.schedule_on_node(node, delay, event);
            }
        }
    }

    /// Returns `delay`, or a longer one that keeps the order of the proofs for `node`. A confirmation names no
    /// address, so the client relies on its connection to deliver each proof once and in order.
    fn order_address_proof(&mut self, node: NodeId, delay: Duration) -> Duration {
        let now = self.now();
        let arrival = self.clients.links.proof_arrivals.entry(node).or_default();
        *arrival = (now + delay).max(*arrival);
        arrival.duration_since(now)
    }

    fn check_submission(
        &mut self,
        request: &Request,
        progress: CallProgress,
    ) -> Result<Submitted, InvalidRequest> {
        let clients = &mut self.clients;
        clients.submissions[clients.handles[&request.compute_digest()].0].request = request.clone();
        let unverified =
            UnverifiedRequest::with_progress(&DigestService, request.clone(), progress)?;
        let verified = verify_requests(CLUSTER, vec![unverified.clone()]).remove(0);
        if verified.is_ok() {
            clients.links.signed.insert(Digest::of_value("attempt", request));
        }
        Ok(Submitted { unverified, verified })
    }
}

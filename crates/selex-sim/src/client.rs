//! Clients: sessions, retries, and the rule that f + 1 matching replies make a result.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selex_protocol::coordinator::{
    ConnectionId, Input, InvalidRequest, UnverifiedRequest, VerifiedRequest, verify_requests,
};
use selex_types::{
    AdminCommand, Answer, ClientId, Command, Digest, Refusal, ReplicaId, ReplicaSet, Request,
    RequestBody, RequestId, RequestNumber, RequestResult, SecretKey, Sequence, ServerMessage,
    SessionId, Timestamp, encode,
};

use crate::cluster::Event;
use crate::genesis::{CLUSTER, create_client_key};
use crate::node::NodeEvent;
use crate::service::DigestService;
use crate::{Cluster, Operation};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestHandle(usize);

pub(crate) enum ClientEvent {
    Message { sender: ReplicaId, message: ServerMessage },
    Retry { handle: RequestHandle, attempt: u32 },
}

/// A request, and what its client has heard about it.
pub struct Submission {
    pub request: Request,
    pub sent_at: Timestamp,
    /// The answer that f + 1 replicas have sent, and when the last one arrived.
    pub accepted: Option<(Answer, Timestamp)>,
    pub refusals: Vec<(ReplicaId, Refusal)>,
    pub replies: Vec<(Answer, ReplicaSet)>,
    digest: Digest,
    verified: Result<VerifiedRequest, InvalidRequest>,
    /// The highest sequence that any client had accepted when the request was first sent.
    preceding_sequence: Sequence,
}

impl Submission {
    /// Panics unless the request was accepted as ordered.
    #[track_caller]
    pub fn get_result(&self) -> &RequestResult {
        match &self.accepted {
            Some((Answer::Ordered { result, .. }, _)) => result,
            other => panic!("request {:?} has the answer {other:?}", self.request.body.id),
        }
    }

    pub fn get_answer(&self) -> Option<&Answer> {
        self.accepted.as_ref().map(|(answer, _)| answer)
    }

    pub fn get_latency(&self) -> Option<Duration> {
        self.accepted.as_ref().map(|(_, time)| time.duration_since(self.sent_at))
    }
}

struct Client {
    key: SecretKey,
    session: SessionId,
    next_number: RequestNumber,
    /// The numbers of the session that have no accepted answer.
    open_numbers: BTreeSet<RequestNumber>,
}

#[derive(Default)]
pub(crate) struct Clients {
    clients: BTreeMap<ClientId, Client>,
    submissions: Vec<Submission>,
    handles: BTreeMap<Digest, RequestHandle>,
    pub pending: BTreeSet<RequestHandle>,
    payload_count: u64,
    highest_accepted: Sequence,
}

impl Clients {
    /// Checks the signature only of a request that no client has sent.
    pub fn is_signed(&self, request: &Request) -> bool {
        let handle = self.handles.get(&request.compute_digest());
        handle.is_some_and(|handle| self.submissions[handle.0].verified.is_ok())
            || request.is_signed_by(CLUSTER, request.body.key)
    }
}

impl Cluster {
    /// Sends the next request of the client's session, and retries it until it has an answer.
    pub fn submit_operation(&mut self, client: ClientId, operation: Operation) -> RequestHandle {
        let command = self.create_command(operation);
        let request = self.create_request(client, command);
        self.submit_request(request)
    }

    /// Submits `operation`, and runs until it is accepted as ordered.
    #[track_caller]
    pub fn call_operation(&mut self, client: ClientId, operation: Operation) -> RequestResult {
        let handle = self.submit_operation(client, operation);
        self.wait_for_answer(handle).get_result().clone()
    }

    pub fn submit_admin(&mut self, client: ClientId, command: AdminCommand) -> RequestHandle {
        let request = self.create_request(client, Command::Admin(Box::new(command)));
        self.submit_request(request)
    }

    /// Returns a command whose payload differs from every other.
    pub fn create_command(&mut self, operation: Operation) -> Command {
        self.clients.payload_count += 1;
        Command::Service(encode(&(self.clients.payload_count, operation)))
    }

    /// Signs the next request of the client's session without sending it.
    pub fn create_request(&mut self, client: ClientId, command: Command) -> Request {
        if !self.clients.clients.contains_key(&client) {
            self.open_session(client, create_client_key(client));
        }
        let state = self.clients.clients.get_mut(&client).expect("the client has a session");
        let id = RequestId { client, session: state.session, number: state.next_number };
        state.next_number.0 += 1;
        state.open_numbers.insert(id.number);
        let acknowledged = state.open_numbers.first().copied().unwrap_or(id.number);
        let body =
            RequestBody { id, key: state.key.public_key(), acknowledged, terms: None, command };
        state.key.sign(CLUSTER, body)
    }

    /// Sends `body` with a signature by its client's first key.
    pub fn submit_body(&mut self, body: RequestBody) -> RequestHandle {
        self.submit_request(create_client_key(body.id.client).sign(CLUSTER, body))
    }

    /// Makes the client's later requests use a new session and `key`.
    pub fn open_session(&mut self, client: ClientId, key: SecretKey) {
        let previous = self.clients.clients.get(&client).map_or(0, |state| state.session.0);
        let session = SessionId(self.now().0.max(previous + 1));
        let state =
            Client { key, session, next_number: RequestNumber(0), open_numbers: BTreeSet::new() };
        self.clients.clients.insert(client, state);
    }

    /// Sends `request`. If it was sent before, its earlier replies are forgotten.
    pub fn submit_request(&mut self, request: Request) -> RequestHandle {
        let (digest, now) = (request.compute_digest(), self.now());
        let clients = &mut self.clients;
        let handle = *clients.handles.entry(digest).or_insert_with(|| {
            let verified = UnverifiedRequest::new(&DigestService, request.clone())
                .and_then(|unverified| verify_requests(CLUSTER, vec![unverified]).remove(0));
            clients.submissions.push(Submission {
                request,
                sent_at: now,
                accepted: None,
                refusals: Vec::new(),
                replies: Vec::new(),
                digest,
                verified,
                preceding_sequence: clients.highest_accepted,
            });
            RequestHandle(clients.submissions.len() - 1)
        });
        let submission = &mut clients.submissions[handle.0];
        (submission.accepted, submission.replies) = (None, Vec::new());
        if clients.pending.insert(handle) {
            self.send_attempt(handle, 0);
        }
        handle
    }

    pub fn resubmit_request(&mut self, handle: RequestHandle) {
        self.submit_request(self.get_submission(handle).request.clone());
    }

    /// Stops retrying a request.
    pub fn abandon_request(&mut self, handle: RequestHandle) {
        self.clients.pending.remove(&handle);
    }

    pub fn get_submission(&self, handle: RequestHandle) -> &Submission {
        &self.clients.submissions[handle.0]
    }

    pub fn get_submissions(&self) -> &[Submission] {
        &self.clients.submissions
    }

    pub(crate) fn handle_client_event(&mut self, event: ClientEvent) {
        match event {
            ClientEvent::Retry { handle, attempt } if self.clients.pending.contains(&handle) => {
                self.send_attempt(handle, attempt);
            }
            ClientEvent::Message {
                sender,
                message: ServerMessage::Reply { request_digest, answer },
            } => {
                if let Some(&handle) = self.clients.handles.get(&request_digest) {
                    self.count_reply(handle, sender, answer);
                }
            }
            ClientEvent::Message {
                sender,
                message: ServerMessage::Refusal { request_digest, reason },
            } => {
                if let Some(handle) = self.clients.handles.get(&request_digest) {
                    self.clients.submissions[handle.0].refusals.push((sender, reason));
                }
            }
            _ => {}
        }
    }

    /// Even attempts submit the request, and odd ones poll for its reply.
    fn send_attempt(&mut self, handle: RequestHandle, attempt: u32) {
        let Submission { request, digest, verified, .. } = &self.clients.submissions[handle.0];
        let (id, request_digest, verified) = (request.body.id, *digest, verified.clone());
        let connection = ConnectionId(id.client.0.into());
        for node in 0..self.nodes.len() {
            if self.is_replaced(node) {
                continue;
            }
            for delay in self.draw_arrivals() {
                let input = match verified.clone() {
                    Ok(request) if attempt.is_multiple_of(2) => {
                        Input::Submit(vec![(connection, request)])
                    }
                    Ok(_) => Input::Poll { connection, id, request_digest },
                    Err(invalid) => {
                        if self.nodes[node].get_active_process().is_some() {
                            self.send_to_client(node, connection, invalid.into_reply());
                        }
                        continue;
                    }
                };
                self.schedule_on_node(node, delay, NodeEvent::Input(input));
            }
        }
        let attempt = attempt + 1;
        let delay = MAX_RETRY_DELAY.min(FIRST_RETRY_DELAY * attempt);
        self.schedule_event(delay, Event::Client(ClientEvent::Retry { handle, attempt }));
    }

    fn count_reply(&mut self, handle: RequestHandle, sender: ReplicaId, answer: Answer) {
        let replies = &mut self.clients.submissions[handle.0].replies;
        let index = replies.iter().position(|(known, _)| *known == answer).unwrap_or_else(|| {
            replies.push((answer.clone(), ReplicaSet::EMPTY));
            replies.len() - 1
        });
        let senders = &mut replies[index].1;
        if senders.insert(sender) && senders.len() == self.placement.quorums().weak() {
            self.accept_answer(handle, answer);
        }
    }

    fn accept_answer(&mut self, handle: RequestHandle, answer: Answer) {
        let now = self.now();
        let clients = &mut self.clients;
        let submission = &mut clients.submissions[handle.0];
        let id = submission.request.body.id;
        self.oracle.record_answer(submission.digest, &answer);
        if let Answer::Ordered { sequence, .. } = answer {
            let preceding = submission.preceding_sequence;
            assert!(
                sequence > preceding,
                "{id:?} was sent after {preceding} was accepted, but has sequence {sequence}"
            );
            clients.highest_accepted = clients.highest_accepted.max(sequence);
        }
        submission.accepted.get_or_insert((answer, now));
        clients.pending.remove(&handle);
        let client = clients.clients.get_mut(&id.client);
        if let Some(client) = client.filter(|client| client.session == id.session) {
            client.open_numbers.remove(&id.number);
        }
    }
}

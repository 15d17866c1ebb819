//! Clients: the production [`Tracker`] and [`Identity`], and a record of each request.
//!
//! One tracker carries the requests of all identities, as in a gateway or a load generator.

mod links;
mod traffic;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use rand::Rng;
use selex_client::{
    CallError, CallResult, Identity, PreparedRequest, ResultSender, Tracker, Waiter,
};
use selex_service::Service;
use selex_types::timing::MAX_TIMEOUT;
use selex_types::{
    AdminCommand, Answer, ClientId, Command, Digest, Failure, IdempotencyKey, Quorums, Refusal,
    ReplicaId, ReplicaSet, Request, RequestBody, RequestOptions, RequestResult, SecretKey,
    Sequence, ServerMessage, Timestamp, encode,
};

pub(crate) use self::links::{ClientEvent, Submitted};
pub use self::traffic::{Direction, MessageCounts, MessageKind};
use crate::genesis::{CLUSTER, create_client_key};
use crate::service::DigestService;
use crate::{Cluster, Operation};

/// Returns the request's digest and the answer of a direct or a relayed reply.
pub(crate) fn find_answer(message: &ServerMessage) -> Option<(Digest, Answer)> {
    match message {
        ServerMessage::Reply { request_digest, answer } => Some((*request_digest, answer.clone())),
        ServerMessage::RelayedReply(reply) => Some((reply.request_digest, reply.get_answer())),
        _ => None,
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestHandle(usize);

/// A request, and what its client has heard about it since it was last sent.
pub struct Submission {
    /// The latest attempt.
    pub request: Request,
    pub sent_at: Timestamp,
    /// The answer other than `Expired` that f + 1 replicas have sent, and when the last one arrived.
    pub accepted: Option<(Answer, Timestamp)>,
    /// What the client reported to its caller, and when.
    pub result: Option<(CallResult, Timestamp)>,
    pub refusals: Vec<(ReplicaId, Refusal)>,
    pub replies: Vec<(Answer, ReplicaSet)>,
    /// The submission of the same command that followed the reservation of its key.
    pub successor: Option<RequestHandle>,
    digest: Digest,
    is_abandoned: Arc<AtomicBool>,
    /// The call has no timeout, and the client can renew the request's deadline.
    is_unlimited: bool,
    /// The highest sequence that any client had accepted when the request was first sent.
    preceding_sequence: Sequence,
}

impl Submission {
    /// Panics unless the request was accepted as ordered.
    #[track_caller]
    pub fn get_result(&self) -> &RequestResult {
        match &self.accepted {
            Some((Answer::Ordered { result, .. }, _)) => result,
            _ => panic!("request {:?} has the result {:?}", self.request.body.id, self.result),
        }
    }

    pub fn get_answer(&self) -> Option<&Answer> {
        self.accepted.as_ref().map(|(answer, _)| answer)
    }

    pub fn get_error(&self) -> Option<&CallError> {
        self.result.as_ref()?.0.as_ref().err()
    }

    pub fn get_latency(&self) -> Option<Duration> {
        self.accepted.as_ref().map(|(_, time)| time.duration_since(self.sent_at))
    }

    /// Returns how long the call took if it ended without an accepted answer.
    pub fn get_failure_latency(&self) -> Option<Duration> {
        let (_, time) = self.result.as_ref().filter(|_| self.accepted.is_none())?;
        Some(time.duration_since(self.sent_at))
    }
}

/// The caller of one submission.
struct Call {
    handle: RequestHandle,
    is_abandoned: Arc<AtomicBool>,
    request: PreparedRequest,
    results: mpsc::Sender<(EndedCall, CallResult)>,
}

struct EndedCall {
    handle: RequestHandle,
    /// What stands for the request of a failed call. An accepted request is released at once.
    current_request: Option<PreparedRequest>,
}

impl ResultSender for Call {
    fn is_closed(&self) -> bool {
        self.is_abandoned.load(Ordering::Relaxed)
    }

    fn send_result(self, result: CallResult) {
        if !self.is_closed() {
            let current_request = result.is_err().then(|| self.request.get_current().clone());
            let call = EndedCall { handle: self.handle, current_request };
            self.results.send((call, result)).expect("the receiver outlives the tracker");
        }
    }
}

pub(crate) struct Clients {
    tracker: Tracker<Call>,
    /// The tracker's instant at the simulated time 0. Only differences of instants matter.
    epoch: Instant,
    links: links::Links,
    traffic: traffic::Traffic,
    identities: BTreeMap<ClientId, Identity>,
    /// The requests that were signed for a test, and are not yet sent.
    unsent: BTreeMap<Digest, PreparedRequest>,
    submissions: Vec<Submission>,
    handles: BTreeMap<Digest, RequestHandle>,
    pub pending: BTreeSet<RequestHandle>,
    result_sender: mpsc::Sender<(EndedCall, CallResult)>,
    results: mpsc::Receiver<(EndedCall, CallResult)>,
    payload_count: u64,
    /// The first call with each key of the random workload. A key's text is its index.
    pub keyed_calls: Vec<(ClientId, Operation)>,
    highest_accepted: Sequence,
}

impl Clients {
    pub fn new(quorums: Quorums, seed: u64) -> Self {
        let (epoch, (result_sender, results)) = (Instant::now(), mpsc::channel());
        Self {
            tracker: Tracker::with_secret(quorums, Digest::of_value("secret", &seed), epoch),
            epoch,
            links: links::Links::new(quorums),
            traffic: traffic::Traffic::default(),
            identities: BTreeMap::new(),
            unsent: BTreeMap::new(),
            submissions: Vec::new(),
            handles: BTreeMap::new(),
            pending: BTreeSet::new(),
            result_sender,
            results,
            payload_count: 0,
            keyed_calls: Vec::new(),
            highest_accepted: Sequence(0),
        }
    }
}

impl Cluster {
    /// Sends the next request of the client's session, and retries it until it has an answer.
    pub fn submit_operation(&mut self, client: ClientId, operation: Operation) -> RequestHandle {
        let request = self.prepare_operation(client, operation, RequestOptions::default());
        self.send_request(&request, Duration::MAX)
    }

    /// Does what [`Self::submit_operation`] does, with the idempotency key `key`.
    pub fn submit_with_key(
        &mut self,
        client: ClientId,
        operation: Operation,
        key: &str,
    ) -> RequestHandle {
        let idempotency_key = Some(IdempotencyKey::from_text(key));
        let options = RequestOptions { idempotency_key, ..RequestOptions::default() };
        let request = self.prepare_operation(client, operation, options);
        self.send_request(&request, Duration::MAX)
    }

    /// Submits `operation`, and runs until it is accepted as ordered.
    #[track_caller]
    pub fn call_operation(&mut self, client: ClientId, operation: Operation) -> RequestResult {
        let handle = self.submit_operation(client, operation);
        self.wait_for_answer(handle).get_result().clone()
    }

    pub fn submit_admin(&mut self, client: ClientId, command: AdminCommand) -> RequestHandle {
        let command = Command::Admin(Box::new(command));
        let request = self.prepare_command(client, command, RequestOptions::default());
        self.send_request(&request, Duration::MAX)
    }

    /// Returns a command whose payload differs from every other.
    pub fn create_command(&mut self, operation: Operation) -> Command {
        self.clients.payload_count += 1;
        Command::Service(encode(&(self.clients.payload_count, operation)))
    }

    /// Numbers the next request of the client's session, for [`Self::send_request`].
    pub fn prepare_operation(
        &mut self,
        client: ClientId,
        operation: Operation,
        options: RequestOptions,
    ) -> PreparedRequest {
        let command = self.create_command(operation);
        self.prepare_command(client, command, options)
    }

    /// Does what [`Self::prepare_operation`] does, for any command.
    pub fn prepare_command(
        &mut self,
        client: ClientId,
        command: Command,
        options: RequestOptions,
    ) -> PreparedRequest {
        if !self.clients.identities.contains_key(&client) {
            self.open_session(client, create_client_key(client));
        }
        let (identity, now) = (&self.clients.identities[&client], self.get_instant());
        let plan = match &command {
            Command::Service(payload) => DigestService.plan(payload).ok(),
            _ => None,
        };
        match (command, plan) {
            (Command::Service(payload), Some(plan)) if plan.iter_writes().next().is_some() => {
                identity.prepare_write(payload, options, now)
            }
            (command, plan) => identity
                .prepare_command(command, options, now)
                .with_max_reply_bytes(plan.map_or(0, |plan| plan.max_reply_bytes)),
        }
    }

    /// Signs the next request of the client's session without sending it.
    pub fn create_request(&mut self, client: ClientId, command: Command) -> Request {
        let prepared = self.prepare_command(client, command, RequestOptions::default());
        let request = self.sign_request(&prepared, Duration::MAX);
        self.clients.unsent.insert(request.compute_digest(), prepared);
        request
    }

    /// Sends `body` with a signature by its client's first key.
    pub fn submit_body(&mut self, body: RequestBody) -> RequestHandle {
        self.submit_request(create_client_key(body.id.client).sign(CLUSTER, body))
    }

    /// Makes the client's later requests use a new session and `key`.
    pub fn open_session(&mut self, client: ClientId, key: SecretKey) {
        let identity = Identity::with_seed(CLUSTER, client, key, self.random.random());
        self.clients.identities.insert(client, identity);
    }

    /// Acknowledges the client's last replies, as a program does before it ends.
    pub fn close_sessions(&mut self, client: ClientId) {
        for request in self.clients.identities[&client].close_sessions(self.get_instant()) {
            self.send_request(&request, Duration::MAX);
        }
    }

    /// Gives the client a new session with the short attempts of the command line and the gateway.
    pub fn shorten_attempts(&mut self, client: ClientId) {
        self.open_session(client, create_client_key(client));
        self.clients.identities[&client].shorten_attempts();
    }

    /// Sends a signed attempt. Only one from [`Self::create_request`] is renewed when it expires.
    pub fn submit_request(&mut self, request: Request) -> RequestHandle {
        let unsent = self.clients.unsent.remove(&request.compute_digest());
        let prepared = unsent.filter(|unsent| unsent.get_attempt().as_ref() == Some(&request));
        let is_renewable = prepared.is_some();
        let handle = self
            .send_request(&prepared.unwrap_or(PreparedRequest::restore(request)), Duration::MAX);
        self.clients.submissions[handle.0].is_unlimited &= is_renewable;
        handle
    }

    pub fn resubmit_request(&mut self, handle: RequestHandle) {
        self.submit_request(self.get_submission(handle).request.clone());
    }

    /// Calls the client with `timeout`, unless a call for `prepared` is still waiting. What it
    /// heard in earlier calls is forgotten.
    pub fn send_request(&mut self, prepared: &PreparedRequest, timeout: Duration) -> RequestHandle {
        let request = self.sign_request(prepared, timeout);
        let clocks = (0..self.nodes.len()).map(|node| self.get_clock(node));
        let latest_time = clocks.max().expect("the cluster has nodes") + timeout.min(MAX_TIMEOUT);
        self.oracle.record_call(request.compute_digest(), latest_time);
        let is_unlimited = timeout == Duration::MAX;
        self.start_call(prepared, request, is_unlimited, |call, now| {
            Waiter::for_sending(call, timeout, now)
        })
    }

    /// Waits for the outcome of a request that was sent, without a new attempt.
    pub fn resolve_request(&mut self, prepared: &PreparedRequest) -> RequestHandle {
        let request = prepared.get_attempt().expect("the request was sent");
        self.start_call(prepared, request, false, |call, now| {
            Waiter::for_resolving(call, MAX_TIMEOUT, now)
        })
    }

    /// Stops retrying a request.
    pub fn abandon_request(&mut self, handle: RequestHandle) {
        self.clients.submissions[handle.0].is_abandoned.store(true, Ordering::Relaxed);
        self.clients.pending.remove(&handle);
    }

    pub fn get_submission(&self, handle: RequestHandle) -> &Submission {
        &self.clients.submissions[handle.0]
    }

    pub fn get_submissions(&self) -> &[Submission] {
        &self.clients.submissions
    }

    /// A test needs a request's digest at once. So while the client lacks the cluster's time, the
    /// first attempt is signed with the simulation's.
    fn sign_request(&mut self, prepared: &PreparedRequest, timeout: Duration) -> Request {
        let now = self.get_instant();
        let time = self.clients.tracker.get_signing_time(timeout, now).unwrap_or(self.now());
        let lifetime = Waiter::for_sending((), timeout, now).get_lifetime(now);
        let (lifetime, ends_at) =
            (lifetime.expect("a sending waiter signs attempts"), now + timeout.min(MAX_TIMEOUT));
        prepared
            .presign_attempt(time, self.clients.tracker.limit_lifetime(lifetime, time, ends_at));
        prepared.get_attempt().expect("the request is signed")
    }

    fn start_call(
        &mut self,
        prepared: &PreparedRequest,
        request: Request,
        is_unlimited: bool,
        create_waiter: impl FnOnce(Call, Instant) -> Waiter<Call>,
    ) -> RequestHandle {
        let (digest, sent_at, now) = (request.compute_digest(), self.now(), self.get_instant());
        let clients = &mut self.clients;
        let handle = *clients.handles.entry(digest).or_insert_with(|| {
            clients.submissions.push(Submission {
                request,
                sent_at,
                accepted: None,
                result: None,
                refusals: Vec::new(),
                replies: Vec::new(),
                successor: None,
                digest,
                is_abandoned: Arc::default(),
                is_unlimited,
                preceding_sequence: clients.highest_accepted,
            });
            RequestHandle(clients.submissions.len() - 1)
        });
        if clients.pending.insert(handle) {
            let submission = &mut clients.submissions[handle.0];
            submission.accepted = None;
            submission.result = None;
            submission.is_unlimited = is_unlimited;
            submission.is_abandoned = Arc::default();
            let (is_abandoned, results) =
                (submission.is_abandoned.clone(), clients.result_sender.clone());
            let waiter = create_waiter(
                Call { handle, is_abandoned, request: prepared.clone(), results },
                now,
            );
            clients.tracker.submit_request(prepared.clone(), waiter, now);
            self.flush_client(None);
        }
        handle
    }

    /// Checks the result of a call. `answer` is the message that ended it, if any.
    fn finish_call(&mut self, call: EndedCall, result: CallResult, answer: Option<&Answer>) {
        let EndedCall { handle, current_request } = call;
        let (now, weak_quorum) = (self.now(), self.placement.quorums().weak());
        let clients = &mut self.clients;
        let submission = &mut clients.submissions[handle.0];
        let id = submission.request.body.id;
        if let Err(CallError::Expired { .. } | CallError::Unauthorized { .. }) = result
            && !matches!(
                answer,
                Some(
                    Answer::SessionClosed
                        | Answer::Ordered {
                            result: Err(Failure::TableNodeFull(_) | Failure::IdempotencyKeyReserved),
                            ..
                        }
                )
            )
        {
            self.oracle.record_final_refusal(submission.digest);
        } else if let Some(answer) = answer {
            let senders = submission.replies.iter().find(|(reply, _)| reply == answer);
            let sender_count = senders.map_or(0, |(_, senders)| senders.len());
            assert!(sender_count >= weak_quorum, "{id:?} accepted {sender_count} replies");
            self.oracle.record_answer(submission.digest, answer);
            submission.accepted = Some((answer.clone(), now));
        }
        let is_key_refused = matches!(result, Err(CallError::Unauthorized { .. }))
            && self.oracle.may_be_unauthorized(&submission.request.body);
        assert!(
            submission.accepted.is_some() || !submission.is_unlimited || is_key_refused,
            "{id:?} has no timeout, but ended without an answer: {result:?}"
        );
        if let Some((Answer::Ordered { sequence, .. }, _)) = submission.accepted {
            let preceding = submission.preceding_sequence;
            assert!(
                sequence > preceding,
                "{id:?} was sent after {preceding} was accepted, but has sequence {sequence}"
            );
            clients.highest_accepted = clients.highest_accepted.max(sequence);
        }
        submission.result = Some((result, now));
        clients.pending.remove(&handle);
        if let Some(Answer::Ordered { result: Err(Failure::IdempotencyKeyReserved), .. }) =
            submission.get_answer()
            && let Some(request) = current_request.filter(|_| submission.is_unlimited)
        {
            let successor = self.send_request(&request, Duration::MAX);
            self.clients.submissions[handle.0].successor = Some(successor);
        }
    }

    fn get_instant(&self) -> Instant {
        self.clients.epoch + self.now().duration_since(self.started_at)
    }
}

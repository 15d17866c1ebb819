//! The handle that callers use.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use selex_config::SourceCluster;
use selex_transport::Endpoint;
use selex_types::limits::{MAX_CLIENT_MESSAGE_BYTES, MAX_PAYLOAD_BYTES};
use selex_types::{
    AdminCommand, ClusterId, Membership, Query, QueryResponse, ReplicaId, ReplicaStatus,
    RequestOptions, SecretKey, Sequence, Timestamp, get_encoded_length,
};
use tokio::sync::{Notify, mpsc, oneshot, watch};

use crate::driver::{Command, Driver, Shared};
use crate::waiter::{MAX_TIMEOUT, get_ordering_timeout};
use crate::{
    CallContext, CallError, ClusterStatus, Identity, PreparedRequest, QueryError, Rejection,
    Statistics, Uncertainty, Waiter,
};

/// What a submission needs besides its command.
const MAX_ENVELOPE_BYTES: usize = 256;

/// A reply that f + 1 replicas have sent.
#[derive(Clone, Debug, Eq)]
pub struct Accepted {
    /// The request's position in the total order. For a repeated idempotency key, it and `reply`
    /// are those of the first request.
    pub sequence: Sequence,
    /// The reply, in the service's encoding.
    pub reply: Bytes,
    /// f + 1 replicas refused the request at first, because of overload or catch-up.
    pub was_refused: bool,
    /// The time from the first replica's reply until f + 1 matched. Comparisons ignore it.
    pub quorum_wait: Duration,
}

impl PartialEq for Accepted {
    fn eq(&self, other: &Self) -> bool {
        (self.sequence, &self.reply, self.was_refused)
            == (other.sequence, &other.reply, other.was_refused)
    }
}

/// The settings of a [`Client`].
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// The timeout of [`Client::call`] and [`Client::call_admin`].
    pub timeout: Duration,
    /// Authenticates the connections. Only queries for the state and the history need it.
    pub administrator_key: Option<SecretKey>,
    /// The source address of the connections. By default, the operating system selects one.
    pub local_address: Option<IpAddr>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self { timeout: Duration::from_secs(30), administrator_key: None, local_address: None }
    }
}

/// Connections to all replicas of a cluster. Clones share them, and they close with the last clone.
#[derive(Clone)]
pub struct Client {
    commands: mpsc::UnboundedSender<Command>,
    shared: Arc<Shared>,
    timeout: Duration,
    cluster: ClusterId,
    pub(crate) source_clusters: Arc<[SourceCluster]>,
}

impl Client {
    /// Starts to connect in the background. Must be called within a Tokio runtime.
    pub fn new(cluster: ClusterId, membership: Membership) -> Self {
        Self::with_options(cluster, membership, ClientOptions::default())
    }

    /// Does what [`Self::new`] does, with other options than the defaults.
    pub fn with_options(
        cluster: ClusterId,
        membership: Membership,
        options: ClientOptions,
    ) -> Self {
        let shared = Arc::new(Shared {
            membership: watch::Sender::new(membership),
            statistics: Default::default(),
            time_sample: Default::default(),
            membership_check: Notify::new(),
        });
        let (commands, receiver) = mpsc::unbounded_channel();
        let endpoint = Endpoint::new(cluster, options.administrator_key.as_ref())
            .with_local_address(options.local_address);
        tokio::spawn(Driver::new(endpoint, shared.clone()).handle_commands(receiver));
        tokio::spawn(crate::refresh::follow_membership(commands.downgrade(), shared.clone()));
        Self {
            commands,
            shared,
            timeout: options.timeout,
            cluster,
            source_clusters: Arc::default(),
        }
    }

    /// Returns the identifier of the cluster that this client calls.
    pub fn cluster_id(&self) -> ClusterId {
        self.cluster
    }

    /// Returns the clusters from which this one was restored. Only [`Self::open`] knows them.
    pub fn get_source_clusters(&self) -> &[SourceCluster] {
        &self.source_clusters
    }

    /// Sends `payload` to the service as a new request. To be able to resolve a timeout, use
    /// [`Identity::prepare_request`] and [`Self::send_request`] instead.
    pub async fn call(&self, identity: &Identity, payload: Bytes) -> Result<Accepted, CallError> {
        self.send_request(&identity.prepare_request(payload), self.timeout).await
    }

    /// Does what [`Self::call`] does, with an idempotency key or a low priority.
    pub async fn call_with(
        &self,
        identity: &Identity,
        payload: Bytes,
        options: RequestOptions,
    ) -> Result<Accepted, CallError> {
        self.send_request(&identity.prepare_request_with(payload, options), self.timeout).await
    }

    /// Sends `command` as a new request. `identity` must be an administrator.
    pub async fn call_admin(
        &self,
        identity: &Identity,
        command: AdminCommand,
    ) -> Result<Accepted, CallError> {
        self.send_request(&identity.prepare_admin_request(command), self.timeout).await
    }

    /// Orders a request without effect, and returns its sequence number. That is above the number of
    /// every request accepted before this call, and below that of every request sent after it returns.
    pub async fn order_barrier(
        &self,
        identity: &Identity,
        timeout: Duration,
    ) -> Result<Sequence, CallError> {
        let (command, options) = (selex_types::Command::Barrier, RequestOptions::default());
        let request = identity.prepare_command(command, options, Instant::now());
        Ok(self.send_request(&request, timeout).await?.sequence)
    }

    /// Tells the replicas to discard the replies that `identity` no longer needs, and waits up to
    /// `timeout` for that. Call it before the program ends, or its last replies count against its
    /// client's quota for 30 s. It sends nothing after sequential calls, which leave only one reply.
    pub async fn close_sessions(&self, identity: &Identity, timeout: Duration) {
        let requests = identity.close_sessions(Instant::now());
        let calls = requests.iter().map(|request| self.send_request(request, timeout));
        // An acknowledgement that fails loses nothing, since replicas evict idle sessions.
        futures::future::join_all(calls).await;
    }

    /// Sends `request`, and retries until it is answered or `timeout` has passed. It is never
    /// ordered later. [`Duration::MAX`] never passes. Dropping the future ends the retries, and the
    /// request then expires within 10 s. With an idempotency key, an error describes
    /// [all calls with that key](CallError::widen_to_key).
    pub async fn send_request(
        &self,
        request: &PreparedRequest,
        timeout: Duration,
    ) -> Result<Accepted, CallError> {
        self.send_request_with(request, CallContext::new(timeout)).await
    }

    /// Does what [`Self::send_request`] does, for a caller in another thread or process.
    pub async fn send_request_with(
        &self,
        mut request: &PreparedRequest,
        mut context: CallContext,
    ) -> Result<Accepted, CallError> {
        // Replicas would close the connection, which other requests share.
        let byte_count = request.get_command().map_or(0, get_encoded_length);
        // An earlier call with the key may have applied in a shorter notation.
        let may_be_repeat = request.has_idempotency_key()
            && matches!(request.get_command(), Some(selex_types::Command::Service(payload)) if payload.len() > MAX_PAYLOAD_BYTES);
        if may_be_repeat || byte_count + MAX_ENVELOPE_BYTES > MAX_CLIENT_MESSAGE_BYTES {
            let cause =
                format!("it has {byte_count} bytes; the payload limit is {MAX_PAYLOAD_BYTES}");
            return Err(match may_be_repeat {
                true => Uncertainty::KeyNotLookedUp { cause }.into(),
                false => Rejection::Invalid(cause).into(),
            });
        }
        let send_guard = request.get_sends().start_send(context.started_at, context.timeout);
        loop {
            request = self.select_request(request)?;
            // A sample from after `now` would make the deadline late.
            let sample = *self.shared.time_sample.lock();
            let (now, (sender, receiver)) = (Instant::now(), oneshot::channel());
            if request.must_move() && request.try_renumber_after(None, now) {
                continue;
            }
            request.record_call(context.started_at);
            let mut waiter = Waiter::from_context(sender, context.clone());
            let _guard = request.start_call();
            waiter.check_caller();
            if let Some((sample, lifetime)) = sample.zip(waiter.get_lifetime(now))
                && !sample.is_too_old(waiter.timeout, now)
                && !request.is_shedding()
            {
                let time = sample.get_signing_time(waiter.timeout, now);
                request
                    .presign_attempt(time, sample.limit_lifetime(lifetime, time, waiter.ends_at));
            }
            match self.wait_for_result(Command::Send(request.clone(), waiter), receiver).await {
                // It lasts until an administrator acts, so only a later call sends the successor.
                Err(error @ CallError::OutcomeUnknown(Uncertainty::EarlierCallsUnresolved)) => {
                    return Err(error);
                }
                Err(_) if request.get_successor().is_some() => context = context.mark_ready(),
                result => {
                    return result.map_err(|error| {
                        let error = widen_error(request, error);
                        widen_to_other_attempts(request, error, send_guard.has_longer_send())
                    });
                }
            }
        }
    }

    /// Learns the outcome of a request that was sent, without extending its deadline. While the
    /// cluster is reachable, it gives a reply or a final error soon after that deadline. During a
    /// concurrent send, with an idempotency key, or for a restored request, one that was not ordered has an
    /// unknown outcome.
    pub async fn resolve_request(
        &self,
        request: &PreparedRequest,
        timeout: Duration,
    ) -> Result<Accepted, CallError> {
        let (sender, receiver) = oneshot::channel();
        let ended_count = request.get_sends().get_ended_count();
        let waiter = Waiter::for_resolving(sender, timeout, Instant::now());
        let command = Command::Send(self.select_request(request)?.clone(), waiter);
        let result = self.wait_for_result(command, receiver).await;
        result.map_err(|error| {
            let error = widen_error(request, error);
            widen_to_other_attempts(request, error, request.get_sends().has_send_since(ended_count))
        })
    }

    /// Returns what stands for `request` in this client's cluster.
    fn select_request<'a>(
        &self,
        request: &'a PreparedRequest,
    ) -> Result<&'a PreparedRequest, CallError> {
        let request = request.get_current();
        if request.is_for_cluster(self.cluster) {
            Ok(request)
        } else if request.has_idempotency_key() && !request.is_restored() {
            request.move_to_cluster(self.cluster, Instant::now());
            self.select_request(request)
        } else if request.get_encoded_attempt().is_some() {
            Err(Uncertainty::ClusterMismatch { cluster: self.cluster }.into())
        } else {
            let cause = format!("its identity is for another cluster than {}", self.cluster);
            Err(Rejection::Invalid(cause).into())
        }
    }

    /// Signs `request` on the calling thread for a call with `timeout` that starts now or soon, if
    /// the cluster's time is known. [`Self::send_request`] otherwise does that itself.
    pub fn sign_request(&self, request: &PreparedRequest, timeout: Duration) {
        let (sample, now) = (*self.shared.time_sample.lock(), Instant::now());
        if let Some(sample) = sample.filter(|sample| !sample.is_too_old(timeout, now)) {
            let (time, lifetime) =
                (sample.get_signing_time(timeout, now), get_ordering_timeout(timeout));
            let ends_at = now + timeout.min(MAX_TIMEOUT);
            request.presign_attempt(time, sample.limit_lifetime(lifetime, time, ends_at));
        }
    }

    /// Returns the time of the cluster's blocks, if 2f + 1 connected replicas have reported it.
    pub fn get_cluster_time(&self) -> Option<Timestamp> {
        self.shared.time_sample.lock().map(|sample| sample.get_time(Instant::now()))
    }

    async fn wait_for_result(
        &self,
        command: Command,
        receiver: oneshot::Receiver<Result<Accepted, CallError>>,
    ) -> Result<Accepted, CallError> {
        // If the driver is gone, the command is dropped and the receiver fails.
        let _ = self.commands.send(command);
        receiver.await.unwrap_or(Err(Uncertainty::Stopped.into()))
    }

    /// Starts further connections to the same replicas, which are authenticated with the key of `identity`.
    pub(crate) fn connect_as(&self, identity: &Identity) -> Self {
        let membership = self.watch_membership().borrow().clone();
        let options =
            ClientOptions { administrator_key: Some(identity.get_key()), ..Default::default() };
        Self::with_options(self.cluster, membership, options)
    }

    /// Asks one replica, which may lie. Fails as soon as its connection does.
    pub async fn query_replica(
        &self,
        replica: ReplicaId,
        query: Query,
        timeout: Duration,
    ) -> Result<QueryResponse, QueryError> {
        send_query(&self.commands, replica, query, timeout).await
    }

    /// Returns one replica's report on itself.
    pub async fn get_replica_status(
        &self,
        replica: ReplicaId,
        timeout: Duration,
    ) -> Result<ReplicaStatus, QueryError> {
        match self.query_replica(replica, Query::Status, timeout).await? {
            QueryResponse::Status(status) => Ok(*status),
            _ => Err(QueryError::UnexpectedResponse { replica }),
        }
    }

    /// Asks all replicas for their reports, and compares them. If f + 1 report a newer epoch, it waits
    /// up to `timeout` for that membership, and asks its members instead.
    pub async fn get_cluster_status(&self, timeout: Duration) -> ClusterStatus {
        let mut memberships = self.watch_membership();
        loop {
            let Membership { epoch, .. } = *memberships.borrow_and_update();
            let replicas = memberships.borrow().quorums().all().iter();
            let reports = replicas.map(|replica| self.get_replica_status(replica, timeout));
            let status = tokio::select! {
                biased;
                Ok(()) = memberships.changed() => continue,
                reports = futures::future::join_all(reports) => ClusterStatus::compare_reports(reports),
            };
            if status.epoch <= Some(epoch) {
                return status;
            }
            self.shared.membership_check.notify_one();
            if !matches!(tokio::time::timeout(timeout, memberships.changed()).await, Ok(Ok(()))) {
                return status;
            }
        }
    }

    /// Returns the current membership and its later changes. Store each change: a client whose
    /// membership has fewer than f + 1 correct members left cannot learn the current one.
    pub fn watch_membership(&self) -> watch::Receiver<Membership> {
        self.shared.membership.subscribe()
    }

    /// Returns the totals of this client and its clones.
    pub fn get_statistics(&self) -> Statistics {
        *self.shared.statistics.lock()
    }
}

fn widen_error(request: &PreparedRequest, error: CallError) -> CallError {
    match error {
        CallError::Expired { .. } if request.get_current().is_key_expired() => {
            Uncertainty::SessionExpired.into()
        }
        error if request.has_idempotency_key() => error.widen_to_key(),
        error => error,
    }
}

/// Makes the outcome unknown if `error` covers only some of the attempts of `request`.
fn widen_to_other_attempts(
    request: &PreparedRequest,
    error: CallError,
    has_concurrent_send: bool,
) -> CallError {
    let is_unordered = matches!(
        error,
        CallError::Expired { .. }
            | CallError::Unauthorized { .. }
            | CallError::Rejected(Rejection::NumberReused)
    );
    // Release 0.1 signed one attempt per request, which has no deadline.
    let has_deadline =
        || request.get_attempt().is_some_and(|attempt| attempt.body.get_deadline().is_some());
    match (is_unordered, request.is_restored()) {
        (true, true) if has_deadline() => Uncertainty::AttemptNotOrdered.into(),
        (true, false) if has_concurrent_send => Uncertainty::ConcurrentCall.into(),
        _ => error,
    }
}

pub(crate) async fn send_query(
    commands: &mpsc::UnboundedSender<Command>,
    replica: ReplicaId,
    query: Query,
    timeout: Duration,
) -> Result<QueryResponse, QueryError> {
    let (responder, receiver) = oneshot::channel();
    // If the driver is gone, the command is dropped and the receiver fails.
    let _ = commands.send(Command::Query(replica, query, responder));
    match tokio::time::timeout(timeout, receiver).await {
        Ok(Ok(result)) => result,
        Ok(Err(_)) => {
            Err(QueryError::Unreachable { replica, cause: Uncertainty::Stopped.to_string() })
        }
        Err(_) => Err(QueryError::Timeout { replica, timeout }),
    }
}

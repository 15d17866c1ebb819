//! Sends requests at their scheduled times, whether or not earlier ones have been answered.

use std::collections::HashMap;
use std::iter::from_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::Sender;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::{StreamExt, stream};
use selex_checker::{Acceptance, Action, CallFailure, RequestRecord};
use selex_client::{CallContext, CallError, Identity, PreparedRequest, Rejection, Uncertainty};
use selex_service::{Service, plan_request};
use selex_types::timing::POLL_INTERVAL;
use selex_types::{Caller, ClientId, IdempotencyKey, RequestId, RequestOptions, Rules, WallTime};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use crate::ClientTemplate;
use crate::client_pool::ClientPool;
use crate::clock::RunClock;
use crate::cluster::Cluster;
use crate::recording::{RequestKind, RequestSample, RequestState};
use crate::traffic::ScheduledRequest;

/// Requests that are scheduled this close together are sent at the time of the last one, which
/// bounds the system calls at high rates. The delay counts as part of their waits.
pub(crate) const BATCH_WINDOW_US: u64 = 400;
const MAX_BATCH_SIZE: usize = 64;
/// From this size on, a thread's batch with over twice its share is spread over all threads.
const MIN_SHARED_BATCH_SIZE: usize = 4;

/// What became of one transmission of a request.
pub struct Completion {
    pub record: RequestRecord,
    pub was_refused: bool,
    /// The time from the first reply until the acceptance.
    pub quorum_wait: Duration,
    /// Why the client stopped retrying before any timeout.
    pub error: Option<CallError>,
}

/// A signed request with its identity in the history.
pub struct Call {
    request_id: u64,
    caller: Caller,
    action: Action,
    prepared: PreparedRequest,
}

/// Makes calls as any of the workload's clients.
pub struct RequestSender {
    pub pool: ClientPool,
    clock: RunClock,
    service: Arc<dyn Service>,
    identities: HashMap<ClientId, (Identity, Caller)>,
    next_request_id: AtomicU64,
    outstanding_count: AtomicU64,
    /// Ends all retries, which leaves their requests unanswered.
    pub abandonment: CancellationToken,
}

impl RequestSender {
    pub fn new(cluster: &Cluster, pool: ClientPool, clock: RunClock) -> anyhow::Result<Self> {
        let mut identities = HashMap::new();
        for ClientTemplate { id, name, roles, .. } in cluster.generator.list_clients() {
            let identity =
                Identity::new(cluster.config.id, id, cluster.directory.load_client_key(&name)?.key);
            identities.insert(id, (identity, Caller { client: id, roles }));
        }
        let service = cluster.generator.create_service(&cluster.config.parameters.service);
        let service = service.map_err(anyhow::Error::msg)?;
        let (next_request_id, outstanding_count, abandonment) = Default::default();
        Ok(Self {
            pool,
            clock,
            service,
            identities,
            next_request_id,
            outstanding_count,
            abandonment,
        })
    }

    pub fn get_outstanding_count(&self) -> u64 {
        self.outstanding_count.load(Ordering::Relaxed)
    }

    pub fn prepare_call(&self, client: ClientId, action: Action) -> Call {
        Call {
            request_id: self.next_request_id.fetch_add(1, Ordering::Relaxed),
            caller: self.identities[&client].1,
            prepared: self.prepare_request(client, &action),
            action,
        }
    }

    fn prepare_request(&self, client: ClientId, action: &Action) -> PreparedRequest {
        let payload = action.get_payload().expect("a call is a request to the service");
        let options =
            RequestOptions { idempotency_key: action.get_idempotency_key(), ..Default::default() };
        self.identities[&client].0.prepare_request_with(payload.clone(), options)
    }

    /// Drops `key` unless `payload` writes.
    fn create_action(&self, payload: Bytes, key: Option<IdempotencyKey>) -> Action {
        let is_write = || {
            let plan = plan_request(&*self.service, &payload);
            plan.is_ok_and(|plan| plan.iter_writes().next().is_some())
        };
        match key {
            Some(key) if is_write() => Action::KeyedWrite { payload, key },
            _ => Action::Service(payload),
        }
    }

    /// Returns the identifier of a signed `call` if it is a read whose reply no session retains.
    pub fn find_repeatable_id(&self, call: &Call) -> Option<RequestId> {
        let plan = plan_request(&*self.service, call.action.get_payload()?).ok()?;
        let attempt = call.prepared.get_attempt()?;
        (!Rules::UNVERSIONED.sessions.retains_reply(&plan)).then_some(attempt.body.id)
    }

    /// Sends the request until it is accepted or abandoned, or `timeout_at` has come.
    pub async fn send_call(&self, call: &Call, timeout_at: Option<WallTime>) -> Completion {
        self.send_call_until(call, timeout_at, self.get_timeout(timeout_at), &self.abandonment)
            .await
    }

    async fn send_call_until(
        &self,
        call: &Call,
        timeout_at: Option<WallTime>,
        timeout: Duration,
        abandonment: &CancellationToken,
    ) -> Completion {
        let sent_at = self.clock.get_timestamp();
        // A late call keeps its timeout, and starts in the past. The client treats each timeout differently.
        let mut context = CallContext::new(timeout);
        if let Some(timeout_at) = timeout_at {
            context.started_at = self.clock.convert_to_instant(timeout_at) - timeout;
        }
        self.outstanding_count.fetch_add(1, Ordering::Relaxed);
        let sending =
            self.pool.get_client(call.caller.client).send_request_with(&call.prepared, context);
        let result = abandonment.run_until_cancelled(sending).await;
        let accepted_at = self.clock.get_timestamp();
        self.outstanding_count.fetch_sub(1, Ordering::Relaxed);
        let was_refused = matches!(&result, Some(Ok(accepted)) if accepted.was_refused);
        let was_refused = was_refused || matches!(result, Some(Err(CallError::Overloaded { .. })));
        let accepted = result.as_ref().and_then(|result| result.as_ref().ok());
        let quorum_wait = accepted.map_or(Duration::ZERO, |accepted| accepted.quorum_wait);
        let mut failure = None;
        let (answer, error) = match result {
            Some(Ok(accepted)) => (Some((accepted.sequence, Ok(accepted.reply))), None),
            Some(Err(CallError::Rejected(Rejection::Failed { sequence, failure }))) => {
                (Some((sequence, Err(failure))), None)
            }
            Some(Err(error)) => match timeout_at.filter(|_| is_caused_by_timeout(&error)) {
                Some(timeout_at) => {
                    let attempt = call.prepared.get_attempt().map(|request| {
                        (request.body.id, request.body.get_deadline().unwrap_or_default())
                    });
                    // The checker verifies the claim about this request, whatever its key's outcome.
                    let is_final = error.is_final()
                        || matches!(
                            error,
                            CallError::OutcomeUnknown(Uncertainty::KeyNotLookedUp { .. })
                        );
                    failure = Some(CallFailure { timeout_at, attempt, is_final });
                    (None, None)
                }
                None => (None, Some(error)),
            },
            None => (None, None),
        };
        let record = RequestRecord {
            request_id: call.request_id,
            caller: call.caller,
            action: call.action.clone(),
            sent_at,
            acceptance: answer.map(|(sequence, result)| Acceptance {
                accepted_at,
                sequence,
                result,
            }),
            failure,
        };
        Completion { record, was_refused, quorum_wait, error }
    }

    /// Blocks until each request's time and hands it to its thread, until `stop` is cancelled.
    /// The runtime's own timers have a resolution of a millisecond, so this needs its own thread.
    pub fn send_on_schedule(
        self: &Arc<Self>,
        requests: impl Iterator<Item = ScheduledRequest>,
        stop: &CancellationToken,
        results: Sender<(RequestSample, Completion)>,
    ) {
        let threads = self.pool.list_threads().iter();
        let queues =
            Vec::from_iter(threads.map(|thread| self.spawn_caller(thread, results.clone())));
        let mut batches = Vec::from_iter(queues.iter().map(|_| Vec::new()));
        let mut requests = requests.peekable();
        while let Some(first) = requests.peek() {
            let end_us = (first.scheduled_us + BATCH_WINDOW_US).max(self.clock.get_time_us());
            let due = from_fn(|| requests.next_if(|request| request.scheduled_us <= end_us));
            let mut send_time_us = 0;
            for (call_count, request) in due.take(MAX_BATCH_SIZE).enumerate() {
                let action = self.create_action(request.payload.clone(), request.idempotency_key);
                let call = self.prepare_call(request.client, action);
                // Several threads sign their own requests. A single one has no time for that.
                if queues.len() == 1 {
                    let timeout = self.get_timeout(self.get_timeout_at(&request));
                    self.pool.get_client(request.client).sign_request(&call.prepared, timeout);
                }
                send_time_us = request.scheduled_us;
                // A client's own thread cannot sign all its requests if it has most of the load.
                let own_index = self.pool.get_thread_index(request.client);
                let index = match batches[own_index].len() < MIN_SHARED_BATCH_SIZE
                    || batches[own_index].len() * batches.len() <= 2 * call_count
                {
                    true => own_index,
                    false => call_count % batches.len(),
                };
                batches[index].push((request, call));
            }
            if !self.sleep_until(send_time_us, stop) {
                return;
            }
            for (queue, batch) in queues.iter().zip(&mut batches) {
                if !batch.is_empty() && queue.unbounded_send(std::mem::take(batch)).is_err() {
                    return;
                }
            }
        }
    }

    /// One task starts a whole batch, so that a client writes it to each connection at once.
    fn spawn_caller(
        self: &Arc<Self>,
        thread: &Handle,
        results: Sender<(RequestSample, Completion)>,
    ) -> UnboundedSender<Vec<(ScheduledRequest, Call)>> {
        let (sender, (batches, receiver)) = (self.clone(), unbounded());
        thread.spawn(async move {
            let calls = receiver.flat_map(stream::iter);
            // Each call locks its token three times, so threads do not share one.
            let abandonment = sender.abandonment.child_token();
            let send =
                |(request, call)| sender.send_scheduled(request, call, &abandonment, &results);
            // Under Tokio's budget, each 128 completions would poll all other ready calls in vain.
            tokio::task::coop::unconstrained(calls.for_each_concurrent(None, send)).await;
        });
        batches
    }

    /// Returns false as soon as `stop` is cancelled.
    fn sleep_until(&self, time_us: u64, stop: &CancellationToken) -> bool {
        while !stop.is_cancelled() {
            match self.clock.get_duration_until(time_us) {
                Duration::ZERO => return true,
                remaining => std::thread::sleep(remaining.min(POLL_INTERVAL)),
            }
        }
        false
    }

    async fn send_scheduled(
        &self,
        mut request: ScheduledRequest,
        mut call: Call,
        abandonment: &CancellationToken,
        results: &Sender<(RequestSample, Completion)>,
    ) {
        loop {
            let (timeout_at, timeout) =
                (self.get_timeout_at(&request), request.timeout.unwrap_or(Duration::MAX));
            let completion = self.send_call_until(&call, timeout_at, timeout, abandonment).await;
            let sample = self.create_sample(&request, &completion);
            let is_reported = results.send((sample, completion)).is_ok();
            let delay_us = request.duplicate_delay_us.take();
            let Some(delay_us) = delay_us.filter(|_| is_reported && sample.is_accepted()) else {
                return;
            };
            tokio::time::sleep(Duration::from_micros(delay_us)).await;
            if call.action.get_idempotency_key().is_some() {
                // With a new request number, only the key prevents a second effect.
                call.prepared = self.prepare_request(request.client, &call.action);
                call.action = Action::KeyRepeat;
            }
            (request.kind, request.scheduled_us) =
                (RequestKind::Duplicate, self.clock.get_time_us());
        }
    }

    fn get_timeout(&self, timeout_at: Option<WallTime>) -> Duration {
        timeout_at.map_or(Duration::MAX, |time| time.duration_since(self.clock.get_timestamp()))
    }

    fn get_timeout_at(&self, request: &ScheduledRequest) -> Option<WallTime> {
        Some(self.clock.convert_to_timestamp(request.scheduled_us) + request.timeout?)
    }

    /// Returns the time that is `delay` from now.
    pub fn get_time_after(&self, delay: Duration) -> WallTime {
        self.clock.get_timestamp() + delay
    }

    fn create_sample(&self, request: &ScheduledRequest, completion: &Completion) -> RequestSample {
        let &Completion { ref record, was_refused, quorum_wait, .. } = completion;
        let get_delay_us = |timestamp: WallTime| {
            let time_us = self.clock.convert_to_run_time(timestamp);
            time_us.saturating_sub(request.scheduled_us).try_into().unwrap_or(u32::MAX)
        };
        let accepted_at = record.acceptance.as_ref().map(|acceptance| acceptance.accepted_at);
        let wait_us = get_delay_us(accepted_at.unwrap_or_else(|| self.clock.get_timestamp()));
        let is_late =
            request.timeout.is_some_and(|timeout| u128::from(wait_us) > timeout.as_micros());
        RequestSample {
            kind: request.kind,
            scheduled_us: request.scheduled_us,
            send_delay_us: get_delay_us(record.sent_at),
            wait_us,
            quorum_wait_us: quorum_wait.as_micros().try_into().unwrap_or(u32::MAX),
            state: match (accepted_at, record.failure) {
                (Some(_), _) if !is_late => RequestState::Accepted,
                (None, None) => RequestState::Unanswered,
                _ => RequestState::Failed,
            },
            was_refused,
            names_hot_object: request.names_hot_object,
            has_late_reply: is_late && accepted_at.is_some(),
        }
    }
}

fn is_caused_by_timeout(error: &CallError) -> bool {
    matches!(
        error,
        CallError::Overloaded { .. }
            | CallError::Expired { .. }
            | CallError::OutcomeUnknown(
                Uncertainty::Timeout { .. } | Uncertainty::KeyNotLookedUp { .. }
            )
    )
}

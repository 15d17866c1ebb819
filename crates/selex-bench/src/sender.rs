//! Sends requests at their scheduled times, whether or not earlier ones have been answered.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::Sender;
use std::time::Duration;

use bytes::Bytes;
use selex_checker::{Acceptance, Action, RequestRecord};
use selex_client::{CallError, Client, Identity, PreparedRequest, Rejection};
use selex_margin::list_standard_clients;
use selex_types::{Caller, ClientId, Timestamp};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use crate::clock::RunClock;
use crate::cluster::Cluster;
use crate::recording::{RequestKind, RequestSample};
use crate::traffic::ScheduledRequest;

/// The shortest sleep between sends. It bounds the wake-ups and system calls at high rates.
const MIN_SLEEP: Duration = Duration::from_micros(100);
const MAX_SLEEP: Duration = Duration::from_millis(20);

/// What became of one transmission of a request.
pub struct Completion {
    pub record: RequestRecord,
    pub was_refused: bool,
    /// Why the client stopped retrying by itself.
    pub error: Option<CallError>,
}

/// A signed request with its identity in the history.
pub struct Call {
    request_id: u64,
    caller: Caller,
    payload: Bytes,
    prepared: PreparedRequest,
}

/// Makes calls as any of the workload's clients, over one set of connections.
pub struct RequestSender {
    client: Client,
    clock: RunClock,
    identities: HashMap<ClientId, (Identity, Caller)>,
    next_request_id: AtomicU64,
    outstanding_count: AtomicU64,
    /// Ends all retries, which leaves their requests unanswered.
    pub abandonment: CancellationToken,
}

impl RequestSender {
    pub fn new(cluster: &Cluster, client: Client, clock: RunClock) -> anyhow::Result<Self> {
        let mut identities = HashMap::new();
        for standard in list_standard_clients(cluster.state.description().firm_count) {
            let key = cluster.directory.load_client_key(&standard.name)?.key;
            let identity = Identity::new(cluster.config.id, standard.id, key);
            identities.insert(standard.id, (identity, standard.to_caller()));
        }
        let (next_request_id, outstanding_count, abandonment) = Default::default();
        Ok(Self { client, clock, identities, next_request_id, outstanding_count, abandonment })
    }

    pub fn get_outstanding_count(&self) -> u64 {
        self.outstanding_count.load(Ordering::Relaxed)
    }

    pub fn prepare_call(&self, client: ClientId, payload: Bytes) -> Call {
        let (identity, caller) = &self.identities[&client];
        let request_id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        Call {
            request_id,
            caller: *caller,
            prepared: identity.prepare_request(payload.clone()),
            payload,
        }
    }

    /// Sends the request until it is accepted or abandoned, or `timeout` has passed.
    pub async fn send_call(&self, call: &Call, timeout: Duration) -> Completion {
        let sent_at = self.clock.get_timestamp();
        self.outstanding_count.fetch_add(1, Ordering::Relaxed);
        let sending = self.client.send_request(&call.prepared, timeout);
        let result = self.abandonment.run_until_cancelled(sending).await;
        let accepted_at = self.clock.get_timestamp();
        self.outstanding_count.fetch_sub(1, Ordering::Relaxed);
        let was_refused = matches!(&result, Some(Ok(accepted)) if accepted.was_refused);
        let (answer, error) = match result {
            Some(Ok(accepted)) => (Some((accepted.sequence, Ok(accepted.reply))), None),
            Some(Err(CallError::Rejected(Rejection::Failed { sequence, failure }))) => {
                (Some((sequence, Err(failure))), None)
            }
            Some(Err(error)) => (None, Some(error)),
            None => (None, None),
        };
        let record = RequestRecord {
            request_id: call.request_id,
            caller: call.caller,
            action: Action::Service(call.payload.clone()),
            sent_at,
            acceptance: answer.map(|(sequence, result)| Acceptance {
                accepted_at,
                sequence,
                result,
            }),
        };
        Completion { record, was_refused, error }
    }

    /// Blocks until each request's time and starts a task for it, until `stop` is cancelled.
    /// The runtime's own timers have a resolution of a millisecond, so this needs its own thread.
    pub fn send_on_schedule(
        self: &Arc<Self>,
        requests: impl Iterator<Item = ScheduledRequest>,
        runtime: &Handle,
        stop: &CancellationToken,
        results: Sender<(RequestSample, Completion)>,
    ) {
        for request in requests {
            loop {
                if stop.is_cancelled() {
                    return;
                }
                match self.clock.get_duration_until(request.scheduled_us) {
                    Duration::ZERO => break,
                    remaining => std::thread::sleep(remaining.clamp(MIN_SLEEP, MAX_SLEEP)),
                }
            }
            runtime.spawn(self.clone().send_scheduled(request, results.clone()));
        }
    }

    async fn send_scheduled(
        self: Arc<Self>,
        mut request: ScheduledRequest,
        results: Sender<(RequestSample, Completion)>,
    ) {
        let call = self.prepare_call(request.client, request.payload.clone());
        loop {
            let completion = self.send_call(&call, Duration::MAX).await;
            let sample = self.create_sample(&request, &completion.record, completion.was_refused);
            let is_reported = results.send((sample, completion)).is_ok();
            let delay_us = request.duplicate_delay_us.take();
            let Some(delay_us) = delay_us.filter(|_| is_reported && sample.is_accepted) else {
                return;
            };
            tokio::time::sleep(Duration::from_micros(delay_us)).await;
            (request.kind, request.scheduled_us) =
                (RequestKind::Duplicate, self.clock.get_time_us());
        }
    }

    fn create_sample(
        &self,
        request: &ScheduledRequest,
        record: &RequestRecord,
        was_refused: bool,
    ) -> RequestSample {
        let get_delay_us = |timestamp: Timestamp| {
            let time_us = self.clock.convert_to_run_time(timestamp);
            time_us.saturating_sub(request.scheduled_us).try_into().unwrap_or(u32::MAX)
        };
        let accepted_at = record.acceptance.as_ref().map(|acceptance| acceptance.accepted_at);
        RequestSample {
            kind: request.kind,
            scheduled_us: request.scheduled_us,
            send_delay_us: get_delay_us(record.sent_at),
            wait_us: get_delay_us(accepted_at.unwrap_or_else(|| self.clock.get_timestamp())),
            is_accepted: accepted_at.is_some(),
            was_refused,
            names_hot_portfolio: request.names_hot_portfolio,
        }
    }
}

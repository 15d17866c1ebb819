//! Executes each `Idempotency-Key` at most once, also across restarts.
//!
//! A key stands for one signed request, which the cluster executes at most once however often it is
//! sent. The request is on disk before it is first sent, and it stays unacknowledged until its
//! response is on disk. So after a crash, either the log has the response or the cluster does.

mod log;
mod segment;
mod table;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use selex_client::{CallError, Client, Identity, PreparedRequest, Uncertainty};
use selex_types::{Digest, Timestamp};

use self::log::{Durability, Log, Urgency};
use self::table::{Progress, Record, Table};
use crate::response::{ErrorBody, ErrorCode, JsonResponse};
use crate::{Api, GatewayOptions, StartError};

pub(crate) struct IdempotentCalls {
    client: Client,
    identity: Identity,
    retention: Duration,
    max_retained_bytes: usize,
    log: Log,
    table: Mutex<Table>,
}

enum Lookup {
    Settled(JsonResponse),
    Running(PreparedRequest, Durability),
}

impl IdempotentCalls {
    pub fn open(
        client: Client,
        identity: Identity,
        options: &GatewayOptions,
    ) -> Result<Arc<Self>, StartError> {
        let GatewayOptions { retention, max_retained_bytes, .. } = *options;
        let (mut table, now) = (Table::new(retention), Timestamp::now());
        let log = Log::open(&options.state_directory, retention, |record| {
            table.recover_record(record, now)
        })?;
        let table = Mutex::new(table);
        Ok(Arc::new(Self { client, identity, retention, max_retained_bytes, log, table }))
    }

    pub async fn call_with_key<A: Api>(
        self: &Arc<Self>,
        key: &[u8],
        payload: Bytes,
        timeout: Duration,
    ) -> Result<JsonResponse, ErrorBody> {
        let scope = (self.client.cluster_id(), self.identity.client_id());
        let key = Digest::of_value("selex idempotency key", &(scope, key));
        match self.find_or_start_request::<A>(key, payload.clone())? {
            Lookup::Settled(response) => Ok(response),
            Lookup::Running(request, durability) => {
                durability.await.map_err(|cause| {
                    let message =
                        format!("cannot store the idempotency key: {cause}; restart the gateway");
                    ErrorCode::Internal.with_message(message)
                })?;
                Ok(JsonResponse::from_result::<A>(
                    &payload,
                    self.client.send_request(&request, timeout).await,
                ))
            }
        }
    }

    fn find_or_start_request<A: Api>(
        self: &Arc<Self>,
        key: Digest,
        payload: Bytes,
    ) -> Result<Lookup, ErrorBody> {
        let (payload_digest, now) = (Digest::of_bytes(&payload), Timestamp::now());
        let mut table = self.table.lock();
        table.remove_expired(now);
        let (request, created_at) = match table.get_entry(key) {
            Some(entry) if entry.record.payload_digest != payload_digest => {
                let message = "this Idempotency-Key was used for a different operation";
                return Err(ErrorCode::IdempotencyConflict.with_message(message));
            }
            Some(entry) => match (&entry.record.progress, entry.running.as_deref()) {
                (Progress::Settled(response), _) => return Ok(Lookup::Settled(response.clone())),
                (_, Some((request, durability))) => {
                    return Ok(Lookup::Running(request.clone(), durability.clone()));
                }
                (Progress::Prepared(request), None) => {
                    (PreparedRequest::restore((**request).clone()), entry.record.created_at)
                }
            },
            None if table.byte_count() >= self.max_retained_bytes => {
                return Err(ErrorCode::Busy.with_message(format!(
                    "the idempotency keys of the last {:?} fill their {} bytes",
                    self.retention, self.max_retained_bytes
                )));
            }
            None => (self.identity.prepare_request(payload.clone()), now),
        };
        self.client.sign_request(&request, Duration::MAX);
        let attempt = request.get_attempt().ok_or_else(|| {
            ErrorCode::Overloaded.with_message("too few replicas are serving; nothing was sent")
        })?;
        let progress = Progress::Prepared(Box::new(attempt));
        let record = Record { key, payload_digest, created_at, progress };
        let durability = self.log.append_record(&record, Urgency::Immediate);
        table.insert_record(record.clone()).running =
            Some(Box::new((request.clone(), durability.clone())));
        tokio::spawn(self.clone().settle_request::<A>(
            payload,
            record,
            request.clone(),
            durability.clone(),
        ));
        Ok(Lookup::Running(request, durability))
    }

    /// Pursues `request` beyond the timeout of any HTTP request, so that a repeat finds its outcome.
    async fn settle_request<A: Api>(
        self: Arc<Self>,
        payload: Bytes,
        mut record: Record,
        request: PreparedRequest,
        durability: Durability,
    ) {
        let timeout = (record.created_at + self.retention).duration_since(Timestamp::now());
        let result = match durability.await {
            Ok(()) => Some(self.client.send_request(&request, timeout).await),
            Err(_) => None,
        };
        let Some(result) = result.filter(is_final) else {
            return self.table.lock().update_record(record);
        };
        record.progress = Progress::Settled(JsonResponse::from_result::<A>(&payload, result));
        let durability = self.log.append_record(&record, Urgency::Deferred);
        self.table.lock().update_record(record);
        // The log reports its own failure. Without the record, a repeat is still never executed.
        let _ = durability.await;
        drop(request);
    }
}

fn is_final<T>(result: &Result<T, CallError>) -> bool {
    matches!(
        result,
        Ok(_)
            | Err(CallError::Rejected(_) | CallError::OutcomeUnknown(Uncertainty::SessionExpired))
    )
}

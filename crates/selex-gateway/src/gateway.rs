//! The gateway's routes.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{DefaultBodyLimit, State};
use axum::http::{HeaderMap, HeaderValue};
use axum::routing::{get, post};
use axum::{Extension, Router, middleware};
use bytes::Bytes;
use selex_client::{Accepted, CallContext, CallError, Client, Identity};
use selex_types::{IdempotencyKey, RequestOptions};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::access::{Access, check_access};
use crate::batch::call_batch;
use crate::body::{KEY_HEADER, OperationBody, check_body_headers};
use crate::changes::{Changes, get_changes};
use crate::credentials::CurrentKey;
use crate::datasets::create_dataset_routes;
use crate::documentation::create_documentation_routes;
use crate::monitoring::{Monitoring, get_metrics, measure_call};
use crate::proofs::create_proof_routes;
use crate::report::get_report;
use crate::response::{ErrorBody, ErrorCode, JsonResponse};
use crate::socket::Caller;
use crate::{Api, Server, StartError, Token};

const MAX_BODY_BYTES: usize = 512 << 10;
const MAX_CONCURRENT_CALL_COUNT: usize = 8192;

pub struct GatewayOptions {
    pub address: SocketAddr,
    /// The file of the gateway's key, which is read again each second.
    pub key_file: PathBuf,
    /// Whoever presents it acts as the gateway's client.
    pub token: Token,
    /// How long an HTTP request waits for its outcome. Its deadline in the cluster's time is no later.
    pub timeout: Duration,
}

pub struct Gateway {
    client: Client,
    key: CurrentKey,
    timeout: Duration,
    call_permits: Semaphore,
    pub(crate) monitoring: Arc<Monitoring>,
}

impl Gateway {
    /// Starts to listen. All calls are those of the client of `identity`, which is from the key file.
    pub async fn bind<A: Api>(
        client: Client,
        identity: Identity,
        options: GatewayOptions,
    ) -> Result<Server, StartError> {
        let access = Access::Bearer(options.token);
        let timeout = options.timeout;
        let key = CurrentKey::follow_file(client.clone(), identity, options.key_file, timeout);
        let monitoring = Monitoring::new(client.clone(), key.clone());
        let changes = Changes::new(key.clone(), timeout);
        let dataset_routes = create_dataset_routes::<A, _>(client.clone(), key.clone(), timeout);
        let proof_routes = create_proof_routes::<A, _>(client.clone(), key.clone(), timeout);
        let call_permits = Semaphore::new(MAX_CONCURRENT_CALL_COUNT);
        let cleanup = Box::pin(key.clone().close_sessions());
        let gateway = Self { client, key, timeout, call_permits, monitoring: monitoring.clone() };
        let gateway = Arc::new(gateway);
        let measurement = middleware::from_fn_with_state(monitoring.clone(), measure_call);
        let report_route = A::REPORT.map(|it| Router::new().route(it.path, get(get_report::<A>)));
        let router = report_route
            .unwrap_or_default()
            .route("/v1/call", post(call_operation::<A>).layer(measurement))
            .route("/v1/batch", post(call_batch::<A>))
            .route("/v1/changes", get(get_changes).with_state(changes))
            .route("/metrics", get(get_metrics).with_state(monitoring.clone()))
            .merge(dataset_routes)
            .merge(proof_routes)
            .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
            .layer(middleware::from_fn(check_body_headers))
            .layer(middleware::from_fn_with_state(access, check_access))
            .with_state(gateway)
            .merge(create_documentation_routes::<A>()?);
        let router = router.merge(monitoring.create_probe_routes());
        let mut server = Server::bind(options.address, router).await?;
        server.request_timeout = timeout;
        server.cleanup = cleanup;
        Ok(server)
    }

    pub(crate) fn acquire_permit(&self, call_count: u32) -> Result<SemaphorePermit<'_>, ErrorBody> {
        self.call_permits.try_acquire_many(call_count).map_err(|_| {
            ErrorCode::Busy.with_message(format!(
                "at most {MAX_CONCURRENT_CALL_COUNT} calls can be in progress"
            ))
        })
    }

    pub(crate) fn create_context(&self, caller: &Caller, timeout: Duration) -> CallContext {
        caller.create_context(timeout.min(self.timeout))
    }

    pub(crate) async fn send_read(
        &self,
        payload: Bytes,
        context: CallContext,
    ) -> Result<Accepted, CallError> {
        let request = self.key.get_identity().prepare_request(payload);
        self.client.send_request_with(&request, context).await
    }

    pub(crate) async fn send_operation<A: Api>(
        &self,
        operation: A::Operation,
        key: Option<&[u8]>,
        context: CallContext,
    ) -> Result<JsonResponse, ErrorBody> {
        let idempotency_key = key.map(parse_key).transpose()?;
        let payload = A::encode_operation(&operation);
        let options = RequestOptions { idempotency_key, ..Default::default() };
        let identity = self.key.get_identity();
        let request = match A::is_write(&operation) {
            true => identity.prepare_write(payload.clone(), options, Instant::now()),
            false => identity
                .prepare_request_with(payload.clone(), options)
                .with_max_reply_bytes(A::get_max_reply_bytes(&operation)),
        };
        let result = self.client.send_request_with(&request, context).await;
        Ok(JsonResponse::from_result::<A>(&operation, &payload, result))
    }
}

/// Executes one operation.
///
/// The reply is one that f + 1 replicas have sent.
#[utoipa::path(
    post,
    path = "/v1/call",
    request_body(content = ref("#/components/schemas/Operation"), content_type = "application/json"),
    params(
        (
            "Idempotency-Key" = Option<String>, Header, nullable = false, min_length = 1, max_length = 255,
            description = "Repeats of a request with the same key within 24 hours execute once, and get the same outcome."
        ),
        (
            "Request-Timeout" = Option<f64>, Header, nullable = false,
            description = "Seconds to wait for the outcome. It can only shorten the gateway's timeout. No block with a later time orders the request. With a faulty leader, that can be up to 2 s later in real time, or a view timeout if that is longer."
        ),
    ),
    responses(
        (status = 200, body = ref("#/components/schemas/Reply"), content_type = "application/json", description = "Executed. The reply says whether a write took effect."),
        (status = 400, body = ErrorBody, description = "Malformed or out of range. Not executed."),
        (status = 401, body = ErrorBody, description = "The token is missing or wrong. Not executed, and the key was not looked up."),
        (status = 403, body = ErrorBody, description = "The gateway's key is not accepted. An idempotency key was not looked up."),
        (status = 408, body = ErrorBody, description = "The body was incomplete after 30 s. Not executed."),
        (status = 409, body = ErrorBody, description = "The key was used for another operation. Not executed."),
        (status = 413, body = ErrorBody, description = "The body exceeds 512 KiB. Not executed."),
        (status = 415, body = ErrorBody, description = "The body is not `application/json`, or is encoded. Not executed."),
        (status = 422, body = ErrorBody, description = "The service rejected it. Nothing changed."),
        (status = 429, body = ErrorBody, description = "The gateway is at a limit, or the client has its quota of keys. Repeat it later."),
        (status = 500, body = ErrorBody, description = "The gateway failed; see `message`."),
        (status = 503, body = ErrorBody, description = "With the code `expired`, it never executes. With `overloaded`, it may until its timeout: repeat it with the same key."),
        (status = 504, body = ErrorBody, description = "The outcome is unknown: repeat it with the same key."),
    )
)]
async fn call_operation<A: Api>(
    State(gateway): State<Arc<Gateway>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: OperationBody<Box<serde_json::value::RawValue>>,
) -> Result<JsonResponse, ErrorBody> {
    let key = headers.get(KEY_HEADER).map(HeaderValue::as_bytes);
    let operation = body.parse_operation::<A>(key.is_some())?;
    let _permit = gateway.acquire_permit(1)?;
    let timeout = parse_timeout(&headers).map_err(|error| error.widen_to_key(key.is_some()))?;
    let context = gateway.create_context(&caller, timeout);
    let call = gateway.send_operation::<A>(operation, key, context);
    caller.run_until_disconnected(call).await.ok_or_else(ErrorBody::for_disconnect)?
}

pub(crate) fn parse_timeout(headers: &HeaderMap) -> Result<Duration, ErrorBody> {
    let Some(value) = headers.get("request-timeout") else { return Ok(Duration::MAX) };
    let seconds = value.to_str().ok().and_then(|text| text.parse().ok());
    let timeout = seconds.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    timeout.filter(|timeout| !timeout.is_zero()).ok_or_else(|| {
        let message =
            format!("Request-Timeout is {value:?}; expected a positive number of seconds");
        ErrorCode::Invalid.with_message(message)
    })
}

fn parse_key(value: &[u8]) -> Result<IdempotencyKey, ErrorBody> {
    IdempotencyKey::parse(&decode_key(value))
        .map_err(|cause| ErrorCode::Invalid.with_message(cause))
}

/// HTTP libraries send text as UTF-8 or as Latin-1. Bytes that are valid as both name one key.
fn decode_key(value: &[u8]) -> String {
    let decode_latin1 = |_| value.iter().copied().map(char::from).collect();
    String::from_utf8(value.into()).unwrap_or_else(decode_latin1)
}

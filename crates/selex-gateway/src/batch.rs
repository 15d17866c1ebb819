//! `POST /v1/batch`: many independent calls in one HTTP request.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use selex_client::CallContext;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::task::JoinSet;
use utoipa::ToSchema;
use utoipa::openapi::{OneOfBuilder, Ref};

use crate::body::{KEY_HEADER, OperationBody};
use crate::gateway::parse_timeout;
use crate::response::{ErrorBody, ErrorCode, JsonResponse};
use crate::socket::Caller;
use crate::{Api, Gateway};

const MAX_CALL_COUNT: usize = 1000;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Batch {
    #[schema(max_items = 1000)]
    calls: Vec<BatchCall>,
}

// A misspelled key would otherwise be ignored, and a repeat would execute again.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct BatchCall {
    #[schema(schema_with = get_operation_schema)]
    request: Box<RawValue>,
    /// The same as the header `Idempotency-Key` of `/v1/call`.
    #[schema(min_length = 1, max_length = 255)]
    idempotency_key: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct BatchResponse {
    /// One for each call, in the order of `calls`.
    results: Vec<BatchResult>,
}

/// What `/v1/call` would have answered.
#[derive(Serialize, ToSchema)]
struct BatchResult {
    status: u16,
    #[schema(schema_with = get_body_schema)]
    body: Box<RawValue>,
}

fn get_operation_schema() -> Ref {
    Ref::from_schema_name("Operation")
}

fn get_body_schema() -> OneOfBuilder {
    OneOfBuilder::new().item(Ref::from_schema_name("Reply")).item(Ref::from_schema_name("Error"))
}

/// Executes up to 1,000 independent operations.
///
/// The body is `{"calls": [{"request": OPERATION, "idempotency_key": KEY}]}`, and each key is optional. The calls run
/// concurrently and in any order, and each succeeds or fails by itself. Any status but 200 says nothing about
/// earlier calls with the same keys.
#[utoipa::path(
    post,
    path = "/v1/batch",
    request_body = Batch,
    params((
        "Request-Timeout" = Option<f64>, Header, nullable = false,
        description = "The timeout of every call, as for `/v1/call`."
    )),
    responses(
        (status = 200, body = BatchResponse, description = "`results` has the `status` and `body` that `/v1/call` would have answered for each call."),
        (status = 400, body = ErrorBody, description = "The list is malformed, or the request has an `Idempotency-Key` header. No call was sent."),
        (status = 401, body = ErrorBody, description = "The token is missing or wrong. No call was sent."),
        (status = 408, body = ErrorBody, description = "The body was incomplete after 30 s. No call was sent."),
        (status = 413, body = ErrorBody, description = "The body exceeds 512 KiB or 1,000 calls. No call was sent."),
        (status = 415, body = ErrorBody, description = "The body is not `application/json`, or is encoded. No call was sent."),
        (status = 429, body = ErrorBody, description = "The gateway is at a limit. No call was sent, so repeat the batch later."),
        (status = 504, body = ErrorBody, description = "The outcomes are unknown: repeat the calls with the same keys."),
    )
)]
pub(crate) async fn call_batch<A: Api>(
    State(gateway): State<Arc<Gateway>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    OperationBody(Batch { calls }): OperationBody<Batch>,
) -> Result<JsonResponse, ErrorBody> {
    if headers.contains_key(KEY_HEADER) {
        return Err(ErrorCode::Invalid.with_message(
            "a batch has no Idempotency-Key header; give each call an idempotency_key",
        ));
    }
    if calls.len() > MAX_CALL_COUNT {
        let message = format!("the batch has {} calls; the limit is {MAX_CALL_COUNT}", calls.len());
        return Err(ErrorCode::TooLarge.with_message(message));
    }
    let _permit = gateway.acquire_permit(calls.len() as u32)?;
    let context = gateway.create_context(&caller, parse_timeout(&headers)?);
    // Each call is a task, so that all threads sign. Dropping the set cancels them.
    let mut tasks = JoinSet::new();
    for (index, call) in calls.into_iter().enumerate() {
        let (gateway, context) = (gateway.clone(), context.clone());
        tasks.spawn(async move { (index, run_call::<A>(&gateway, call, context).await) });
    }
    let results = caller.run_until_disconnected(tasks.join_all()).await;
    let mut results = results.ok_or_else(ErrorBody::for_disconnect)?;
    results.sort_unstable_by_key(|&(index, _)| index);
    let results = results.into_iter().map(|(_, result)| result).collect();
    Ok(JsonResponse::new(StatusCode::OK, &BatchResponse { results }))
}

async fn run_call<A: Api>(gateway: &Gateway, call: BatchCall, context: CallContext) -> BatchResult {
    let mut active_call = gateway.monitoring.start_call();
    let key = call.idempotency_key.as_ref().map(String::as_bytes);
    let result = match OperationBody(call.request).parse_operation::<A>(key.is_some()) {
        Ok(operation) => gateway.send_operation::<A>(operation, key, context).await,
        Err(error) => Err(error),
    };
    let JsonResponse { status, body } = result.unwrap_or_else(JsonResponse::from);
    active_call.status = Some(status);
    BatchResult { status, body: serde_json::from_slice(&body).expect("a response's body is JSON") }
}

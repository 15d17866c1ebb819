//! The gateway's routes and its OpenAPI document.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, State};
use axum::http::HeaderMap;
use axum::routing::{get, post};
use axum::{Json, Router, middleware};
use selex_client::{Client, Identity};
use tokio::sync::Semaphore;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{OpenApi, PartialSchema, ToSchema};

use crate::access::{Access, check_access};
use crate::body::OperationBody;
use crate::idempotency::IdempotentCalls;
use crate::response::{ErrorBody, ErrorCode, JsonResponse};
use crate::{Api, Server, StartError, Token};

const MAX_BODY_BYTES: usize = 512 << 10;
const MAX_CONCURRENT_CALL_COUNT: usize = 8192;
const MAX_KEY_BYTES: usize = 255;

pub struct GatewayOptions {
    pub address: SocketAddr,
    /// Required unless `address` is a loopback address.
    pub token: Option<Token>,
    /// How long an HTTP request waits for its outcome.
    pub timeout: Duration,
    /// Holds the idempotency keys.
    pub state_directory: PathBuf,
    /// How long an idempotency key is remembered after its first use.
    pub retention: Duration,
    /// While the remembered keys take this much memory, new ones are refused.
    pub max_retained_bytes: usize,
}

pub struct Gateway {
    client: Client,
    identity: Identity,
    timeout: Duration,
    idempotent_calls: Arc<IdempotentCalls>,
    call_permits: Semaphore,
}

impl Gateway {
    /// Recovers the idempotency keys, and starts to listen.
    pub async fn bind<A: Api>(
        client: Client,
        identity: Identity,
        options: GatewayOptions,
    ) -> Result<Server, StartError> {
        let access = match options.token {
            Some(token) => Access::Bearer(token),
            None if options.address.ip().is_loopback() => Access::Local,
            None => return Err(StartError::TokenRequired(options.address)),
        };
        let idempotent_calls = IdempotentCalls::open(client.clone(), identity.clone(), &options)?;
        let call_permits = Semaphore::new(MAX_CONCURRENT_CALL_COUNT);
        let gateway =
            Self { client, identity, timeout: options.timeout, idempotent_calls, call_permits };
        let router = Router::new()
            .route("/v1/call", post(call_operation::<A>))
            .route("/openapi.json", get(async || Json(build_document::<A>())))
            .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
            .layer(middleware::from_fn_with_state(access, check_access))
            .with_state(Arc::new(gateway));
        Server::bind(options.address, router).await
    }
}

#[derive(OpenApi)]
#[openapi(
    paths(call_operation),
    security((), ("token" = []))
)]
struct Document;

fn build_document<A: Api>() -> utoipa::openapi::OpenApi {
    let mut document = Document::openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.info = utoipa::openapi::Info::new(&format!("{} gateway", A::NAME)[..], A::VERSION);
    document.info.description = Some(A::DESCRIPTION.into());
    let mut schemas =
        vec![("Operation".into(), A::Operation::schema()), ("Reply".into(), A::Reply::schema())];
    A::Operation::schemas(&mut schemas);
    A::Reply::schemas(&mut schemas);
    let components = document.components.get_or_insert_default();
    components.schemas.extend(schemas);
    components.add_security_scheme("token", scheme);
    document
}

/// Executes one operation.
///
/// The reply is one that f + 1 replicas have sent.
#[utoipa::path(
    post,
    path = "/v1/call",
    request_body(content = ref("#/components/schemas/Operation"), content_type = "application/json"),
    params((
        "Idempotency-Key" = Option<String>, Header, nullable = false, min_length = 1, max_length = 255,
        description = "Requests with the same key execute once, and get the same outcome."
    )),
    responses(
        (status = 200, body = ref("#/components/schemas/Reply"), content_type = "application/json", description = "Executed. A write took effect if its `status` is `applied`."),
        (status = 400, body = ErrorBody, description = "Malformed or out of range. Not executed."),
        (status = 401, body = ErrorBody, description = "The token is missing or wrong. Not executed."),
        (status = 403, body = ErrorBody, description = "The caller or the gateway's key is not accepted."),
        (status = 408, body = ErrorBody, description = "The body was incomplete after 30 s. Not executed."),
        (status = 409, body = ErrorBody, description = "The key was used for another operation. Not executed."),
        (status = 413, body = ErrorBody, description = "The body exceeds 512 KiB. Not executed."),
        (status = 415, body = ErrorBody, description = "The body is not `application/json`. Not executed."),
        (status = 422, body = ErrorBody, description = "The service rejected it. Nothing changed."),
        (status = 429, body = ErrorBody, description = "The gateway is at a limit. Repeat it later."),
        (status = 500, body = ErrorBody, description = "The gateway failed; see `message`."),
        (status = 503, body = ErrorBody, description = "The cluster is overloaded. It may still execute: repeat it with the same key."),
        (status = 504, body = ErrorBody, description = "The outcome is unknown: repeat it with the same key."),
    )
)]
async fn call_operation<A: Api>(
    State(gateway): State<Arc<Gateway>>,
    headers: HeaderMap,
    OperationBody(operation): OperationBody<A::Operation>,
) -> Result<JsonResponse, ErrorBody> {
    let payload = A::encode_operation(&operation);
    let _permit = gateway.call_permits.try_acquire().map_err(|_| {
        ErrorCode::Busy.with_message(format!("{MAX_CONCURRENT_CALL_COUNT} calls are in progress"))
    })?;
    match headers.get("idempotency-key") {
        Some(key) if (1..=MAX_KEY_BYTES).contains(&key.len()) => {
            gateway
                .idempotent_calls
                .call_with_key::<A>(key.as_bytes(), payload, gateway.timeout)
                .await
        }
        Some(key) => Err(ErrorCode::Invalid.with_message(format!(
            "Idempotency-Key has {} bytes; expected 1 to {MAX_KEY_BYTES}",
            key.len()
        ))),
        None => {
            let request = gateway.identity.prepare_request(payload.clone());
            Ok(JsonResponse::from_result::<A>(
                &payload,
                gateway.client.send_request(&request, gateway.timeout).await,
            ))
        }
    }
}

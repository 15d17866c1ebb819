//! The routes for the proofs of results, and for the evidence of demotions.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::PathRejection;
use axum::extract::{DefaultBodyLimit, Path, Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, post};
use axum::{Extension, Router};
use bytes::Bytes;
use selex_client::{Client, ProofFetchError};
use selex_types::{MAX_PROOF_BYTES, ProofRefusal, ResultProof, Sequence};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::body::read_body;
use crate::credentials::CurrentKey;
use crate::gateway::parse_timeout;
use crate::response::{ErrorBody, ErrorCode, JsonResponse};
use crate::socket::Caller;
use crate::{Api, ProofDescription};

/// A fetch has connections of its own, and a replica builds one proof of a client at a time.
const MAX_CONCURRENT_CALL_COUNT: usize = 4;

struct Proofs {
    client: Client,
    key: CurrentKey,
    timeout: Duration,
    permits: Semaphore,
}

impl Proofs {
    fn acquire_permit(&self) -> Result<SemaphorePermit<'_>, ErrorBody> {
        let message =
            format!("{MAX_CONCURRENT_CALL_COUNT} calls for proofs or evidence are in progress");
        self.permits.try_acquire().map_err(|_| ErrorCode::Busy.with_message(message))
    }
}

pub(crate) fn create_proof_routes<A: Api, S>(
    client: Client,
    key: CurrentKey,
    timeout: Duration,
) -> Router<S> {
    let permits = Semaphore::new(MAX_CONCURRENT_CALL_COUNT);
    let verification = post(verify_proof::<A>).layer(DefaultBodyLimit::max(MAX_PROOF_BYTES));
    Router::new()
        .route("/v1/proofs/{sequence}", get(fetch_proof))
        .route("/v1/verify-proof", verification)
        .route("/v1/wrong-results", get(list_wrong_results))
        .with_state(Arc::new(Proofs { client, key, timeout, permits }))
}

/// Returns the proof of one of the client's requests.
///
/// It waits until a checkpoint covers the request. Anyone can verify the file offline with `cluster.toml`.
#[utoipa::path(
    get,
    path = "/v1/proofs/{sequence}",
    params(("sequence" = u64, Path, description = "The request's sequence number.")),
    responses(
        (status = 200, content_type = "application/octet-stream", description = "The proof's file."),
        (status = 400, body = ErrorBody, description = "The sequence number is malformed."),
        (status = 403, body = ErrorBody, description = "Another client sent the request, or the gateway's key is not accepted."),
        (status = 410, body = ErrorBody, description = "The replicas no longer retain the request, or a release before 0.5 ordered it."),
        (status = 429, body = ErrorBody, description = "4 other calls for proofs are in progress."),
        (status = 503, body = ErrorBody, description = "No replica delivered it in time. Repeat it."),
    )
)]
async fn fetch_proof(
    State(state): State<Arc<Proofs>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    sequence: Result<Path<u64>, PathRejection>,
) -> Result<Bytes, ErrorBody> {
    let Path(sequence) =
        sequence.map_err(|error| ErrorCode::Invalid.with_message(error.body_text()))?;
    let (_permit, timeout) = (state.acquire_permit()?, parse_timeout(&headers)?.min(state.timeout));
    let identity = state.key.get_identity();
    let fetch = state.client.fetch_proof(&identity, Sequence(sequence), timeout);
    let result =
        caller.run_until_disconnected(fetch).await.ok_or_else(ErrorBody::for_disconnect)?;
    result.map(|proof| proof.encode_file()).map_err(|error| {
        let code = match error {
            ProofFetchError::Refused(_, ProofRefusal::OtherClient | ProofRefusal::Unredacted) => {
                ErrorCode::Forbidden
            }
            ProofFetchError::Refused(..) => ErrorCode::Discarded,
            ProofFetchError::Unauthorized => ErrorCode::Unauthorized,
            ProofFetchError::Timeout { .. } => ErrorCode::Expired,
        };
        code.with_message(error)
    })
}

/// Verifies a proof, and returns its request and reply.
///
/// It needs only the members that the gateway knows, and no replica.
#[utoipa::path(
    post,
    path = "/v1/verify-proof",
    request_body(content_type = "application/octet-stream", description = "The proof's file."),
    responses(
        (status = 200, description = "The proof is valid. The body has its `sequence`, `client`, `operation`, and `reply` or `error`."),
        (status = 400, body = ErrorBody, description = "The proof is truncated, changed, forged or of another cluster."),
        (status = 408, body = ErrorBody, description = "The body was incomplete after 30 s."),
        (status = 429, body = ErrorBody, description = "4 other calls for proofs are in progress."),
    )
)]
async fn verify_proof<A: Api>(
    State(state): State<Arc<Proofs>>,
    request: Request,
) -> Result<JsonResponse, ErrorBody> {
    let body = read_body::<Bytes>(request).await?;
    let body = body.map_err(|error| ErrorCode::Invalid.with_message(error.body_text()))?;
    let _permit = state.acquire_permit()?;
    let (cluster, trusted) =
        (state.client.cluster_id(), state.client.watch_membership().borrow().clone());
    let verification = tokio::task::spawn_blocking(move || {
        let proof =
            ResultProof::verify_file(&body, cluster, &trusted).map_err(|it| it.to_string())?;
        Ok(JsonResponse::new(StatusCode::OK, &ProofDescription::<A>::new(&proof)?))
    });
    let result = verification.await.map_err(|error| ErrorCode::Internal.with_message(error))?;
    result.map_err(|cause: String| ErrorCode::Invalid.with_message(cause))
}

/// Lists the latest demotions for wrong results.
///
/// Each has the `replica`, its `key`, the `time_us`, and the `reports` with the request and the digests.
#[utoipa::path(
    get,
    path = "/v1/wrong-results",
    responses(
        (status = 200, description = "An array of the demotions, oldest first."),
        (status = 429, body = ErrorBody, description = "4 other calls for proofs are in progress."),
        (status = 503, body = ErrorBody, description = "Too few replicas answered."),
    )
)]
async fn list_wrong_results(
    State(state): State<Arc<Proofs>>,
    headers: HeaderMap,
) -> Result<JsonResponse, ErrorBody> {
    let _permit = state.acquire_permit()?;
    let demotions =
        state.client.list_wrong_results(parse_timeout(&headers)?.min(state.timeout)).await;
    let demotions = demotions.map_err(|error| ErrorCode::Expired.with_message(error))?;
    Ok(JsonResponse::new(StatusCode::OK, &demotions))
}

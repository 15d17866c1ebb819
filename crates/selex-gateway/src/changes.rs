//! `GET /v1/changes`: the changes of the client's own objects, by long polling.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use selex_client::WatchError;
use selex_types::{FeedPosition, Sequence};
use serde::Deserialize;
use tokio::sync::Semaphore;
use utoipa::{IntoParams, ToSchema};

use crate::credentials::CurrentKey;
use crate::gateway::parse_timeout;
use crate::response::{ErrorBody, ErrorCode, JsonResponse};
use crate::socket::Caller;

/// Each polls all replicas several times a second.
const MAX_CONCURRENT_POLL_COUNT: usize = 16;

pub(crate) struct Changes {
    key: CurrentKey,
    timeout: Duration,
    permits: Semaphore,
}

impl Changes {
    pub fn new(key: CurrentKey, timeout: Duration) -> Arc<Self> {
        let permits = Semaphore::new(MAX_CONCURRENT_POLL_COUNT);
        Arc::new(Self { key, timeout, permits })
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct Parameters {
    /// An earlier `next_position`. Without a parameter, the call opens a feed: the response has no
    /// changes, and a position that precedes every request sent after that response.
    from_position: Option<String>,
    /// The first request to cover, instead of `from_position`. A cluster that may have been
    /// restored refuses it.
    from_sequence: Option<u64>,
}

impl Parameters {
    fn parse_position(&self) -> Result<Option<FeedPosition>, ErrorBody> {
        match (&self.from_position, self.from_sequence) {
            (None, first) => Ok(first.map(Sequence).map(FeedPosition::from_sequence)),
            (Some(text), None) => {
                text.parse().map(Some).map_err(|error| ErrorCode::Invalid.with_message(error))
            }
            (Some(_), Some(_)) => {
                Err(ErrorCode::Invalid
                    .with_message("pass from_position or from_sequence, not both"))
            }
        }
    }
}

/// Consecutive changes.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it documents what ChangeBatch::format_json writes")]
struct ChangeBatch {
    #[schema(inline)]
    changes: Vec<Change>,
    /// The first request that the batch does not cover.
    next_sequence: u64,
    /// The `from_position` of the next call. Store it also if there are no changes.
    next_position: String,
}

#[derive(ToSchema)]
#[expect(dead_code, reason = "it documents what Change::format_json writes")]
struct Change {
    sequence: u64,
    /// The time of the request's block, in microseconds since the Unix epoch.
    time_us: u64,
    /// The service's description of the change.
    change: serde_json::Value,
    /// The `from_position` that resumes after this change.
    next_position: String,
}

/// Returns the next changes of the client's own objects.
///
/// It answers as soon as f + 1 replicas confirm any, and with none at the gateway's timeout.
#[utoipa::path(
    get,
    path = "/v1/changes",
    params(
        Parameters,
        (
            "Request-Timeout" = Option<f64>, Header, nullable = false,
            description = "Seconds to wait for changes. It can only shorten the gateway's timeout."
        ),
    ),
    responses(
        (status = 200, body = ChangeBatch, description = "No change before `next_sequence` is omitted."),
        (status = 400, body = ErrorBody, description = "The query is malformed."),
        (status = 401, body = ErrorBody, description = "The token is missing or wrong."),
        (status = 403, body = ErrorBody, description = "The caller or the gateway's key is not accepted."),
        (status = 409, body = ErrorBody, description = "The position is from another cluster, as after a restore."),
        (status = 410, body = ErrorBody, description = "The replicas no longer retain the position."),
        (status = 429, body = ErrorBody, description = "16 other calls are waiting for changes."),
        (status = 504, body = ErrorBody, description = "Too few replicas answered, or the cluster did not open the feed."),
    )
)]
pub(crate) async fn get_changes(
    State(changes): State<Arc<Changes>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    parameters: Result<Query<Parameters>, QueryRejection>,
) -> Result<JsonResponse, ErrorBody> {
    let parameters =
        parameters.map_err(|error| ErrorCode::Invalid.with_message(error.body_text()))?;
    let position = parameters.parse_position()?;
    let _permit = changes.permits.try_acquire().map_err(|_| {
        ErrorCode::Busy
            .with_message(format!("{MAX_CONCURRENT_POLL_COUNT} calls are waiting for changes"))
    })?;
    let credentials = changes.key.get_credentials();
    let feed = credentials.get_feed();
    let timeout = parse_timeout(&headers)?.min(changes.timeout);
    let fetch = feed.fetch_changes_from(position, timeout);
    match caller.run_until_disconnected(fetch).await.ok_or_else(ErrorBody::for_disconnect)? {
        Ok(batch) => {
            let body = batch.format_json(feed.cluster_id()).into();
            Ok(JsonResponse { status: StatusCode::OK.as_u16(), body })
        }
        Err(error @ WatchError::Unauthorized(_)) => {
            Err(ErrorCode::Unauthorized.with_message(error))
        }
        Err(
            error @ (WatchError::ClusterMismatch { .. }
            | WatchError::UnknownSequence(_)
            | WatchError::AmbiguousSequence { .. }),
        ) => Err(ErrorCode::ForeignPosition.with_message(error)),
        Err(error @ WatchError::Discarded { .. }) => Err(ErrorCode::Discarded.with_message(error)),
        Err(error @ (WatchError::NotOpened(_) | WatchError::Timeout(_))) => {
            Err(ErrorCode::OutcomeUnknown.with_message(error))
        }
    }
}

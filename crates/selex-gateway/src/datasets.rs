//! The routes under `/v1/datasets`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, put};
use axum::{Extension, Router};
use futures::StreamExt;
use selex_client::{CallError, Client, DatasetCallError, DatasetUpload, run_upload_step};
use selex_filesystem::TemporaryFile;
use selex_types::limits::MAX_DATASET_BYTES;
use selex_types::timing::{IDLE_TIMEOUT, OPERATION_TIMEOUT};
use selex_types::{DatasetTable, Digest};
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::sync::Semaphore;

use crate::Api;
use crate::body::has_media_type;
use crate::credentials::CurrentKey;
use crate::gateway::parse_timeout;
use crate::response::{ErrorBody, ErrorCode, JsonResponse};
use crate::socket::Caller;

struct Datasets {
    client: Client,
    key: CurrentKey,
    timeout: Duration,
    /// An upload takes a temporary file, so only one runs at a time.
    upload_permit: Arc<Semaphore>,
}

pub(crate) fn create_dataset_routes<A: Api, S>(
    client: Client,
    key: CurrentKey,
    timeout: Duration,
) -> Router<S> {
    let state =
        Arc::new(Datasets { client, key, timeout, upload_permit: Semaphore::new(1).into() });
    Router::new()
        .route("/v1/datasets", get(list_datasets))
        .route("/v1/datasets/{name}", put(upload_dataset::<A>).delete(remove_dataset))
        .with_state(state)
}

/// Lists the datasets.
///
/// Each has its `name`, and its `active` and `staged` versions with `number`, `digest` and `byte_count`.
#[utoipa::path(
    get,
    path = "/v1/datasets",
    responses(
        (status = 200, description = "An array of the datasets."),
        (status = 503, body = ErrorBody, description = "Too few replicas answered."),
    )
)]
async fn list_datasets(
    State(state): State<Arc<Datasets>>,
    headers: HeaderMap,
) -> Result<JsonResponse, ErrorBody> {
    let timeout = parse_timeout(&headers)?.min(state.timeout);
    let entries = state.client.list_datasets(&state.key.get_identity(), timeout).await?;
    Ok(JsonResponse::new(StatusCode::OK, &entries))
}

/// Uploads a dataset, and makes it the version that all later requests read.
///
/// The gateway's client must be an administrator. A repeat resumes the transfer to the replicas.
/// The service converts a body of the type `text/csv`, with any further parameters.
#[utoipa::path(
    put,
    path = "/v1/datasets/{name}",
    request_body(content(("application/octet-stream"), ("text/csv")), description = "The dataset, up to 2 GiB."),
    params(
        ("name" = String, Path, description = "The name under which the service reads it."),
        ("digest" = Option<String>, Query, nullable = false, description = "The BLAKE3 hash that the body must have."),
        ("confirm" = Option<bool>, Query, nullable = false, description = "Activate a file that the service finds doubtful."),
        ("Request-Timeout" = Option<f64>, Header, nullable = false, description = "Seconds for the whole upload, after which it is not activated. Without it, the upload lasts while it makes progress."),
    ),
    responses(
        (status = 200, description = "It is active after the request `sequence`, and has `number`, `digest`, `byte_count`, `warnings` and any `summary` by the service."),
        (status = 400, body = ErrorBody, description = "The name is invalid, the body is empty, truncated, a range, or has another digest, or the service refuses it. The active version is unchanged."),
        (status = 408, body = ErrorBody, description = "The body stalled for 30 s. Nothing changed."),
        (status = 413, body = ErrorBody, description = "The body exceeds 2 GiB. Nothing changed."),
        (status = 415, body = ErrorBody, description = "The body is compressed, or a multipart form. Nothing changed."),
        (status = 422, body = ErrorBody, description = "The cluster rejected it. The active version is unchanged."),
        (status = 429, body = ErrorBody, description = "Another upload is in progress. Nothing changed."),
        (status = 503, body = ErrorBody, description = "Too few replicas stored it in time. The active version is unchanged. Repeat it."),
        (status = 504, body = ErrorBody, description = "The outcome is unknown. Repeat it."),
    )
)]
async fn upload_dataset<A: Api>(
    State(state): State<Arc<Datasets>>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    headers: HeaderMap,
    parameters: Result<Query<BTreeMap<String, String>>, axum::extract::rejection::QueryRejection>,
    body: Body,
) -> Result<JsonResponse, ErrorBody> {
    DatasetTable::check_name(&name).map_err(|cause| ErrorCode::Invalid.with_message(cause))?;
    let Query(mut parameters) =
        parameters.map_err(|rejection| ErrorCode::Invalid.with_message(rejection.body_text()))?;
    let digest = parameters.remove("digest").map(|text| text.parse()).transpose();
    let digest = digest
        .map_err(|error| ErrorCode::Invalid.with_message(format!("digest is invalid: {error}")))?;
    let is_confirmed = parameters.remove("confirm").map_or(Ok(false), |text| text.parse());
    let is_confirmed = is_confirmed
        .map_err(|error| ErrorCode::Invalid.with_message(format!("confirm is invalid: {error}")))?;
    let context = caller.create_context(parse_timeout(&headers)?);
    let is_csv = has_media_type(&headers, "text/csv");
    if let Some(name) = parameters.keys().next().filter(|_| !is_csv) {
        return Err(ErrorCode::Invalid
            .with_message(format!("the parameter {name:?} needs Content-Type: text/csv")));
    }
    let permit = (state.upload_permit.clone().try_acquire_owned())
        .map_err(|_| ErrorCode::Busy.with_message("another upload is in progress"))?;
    let upload = async {
        let file = run_upload_step(&context, receive_body(body, digest)).await??;
        let dataset_name = name.clone();
        // The permit lasts as long as the conversion, also if the caller disconnects.
        let conversion = tokio::task::spawn_blocking(move || {
            let result = is_csv.then(|| convert_file::<A>(&dataset_name, file.path(), &parameters));
            Ok::<_, ErrorBody>((result.transpose()?.unwrap_or_default(), file, permit))
        });
        let conversion = run_upload_step(&context, conversion).await?;
        let (warnings, file, _permit) =
            conversion.map_err(|error| ErrorCode::Internal.with_message(error))??;
        let upload = DatasetUpload {
            client: &state.client,
            identity: &state.key.get_identity(),
            name: &name,
            path: file.path(),
            idle_timeout: IDLE_TIMEOUT,
            context,
            is_confirmed,
            report_progress: Box::new(|_, _, _| {}),
        };
        let mut report = A::upload_dataset(upload).await?;
        report.warnings.splice(..0, warnings);
        Ok(JsonResponse::new(StatusCode::OK, &report))
    };
    caller.run_until_disconnected(upload).await.ok_or_else(ErrorBody::for_disconnect)?
}

/// Removes a dataset.
///
/// The gateway's client must be an administrator.
#[utoipa::path(
    delete,
    path = "/v1/datasets/{name}",
    params(
        ("name" = String, Path, description = "The dataset's name."),
        ("Request-Timeout" = Option<f64>, Header, nullable = false, description = "As for `/v1/call`."),
    ),
    responses(
        (status = 200, description = "No request after `sequence` reads it."),
        (status = 422, body = ErrorBody, description = "The cluster rejected it. Nothing changed."),
        (status = 503, body = ErrorBody, description = "It expired, and never takes effect."),
        (status = 504, body = ErrorBody, description = "The outcome is unknown."),
    )
)]
async fn remove_dataset(
    State(state): State<Arc<Datasets>>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    headers: HeaderMap,
) -> Result<JsonResponse, ErrorBody> {
    let context = caller.create_context(parse_timeout(&headers)?.min(state.timeout));
    let identity = state.key.get_identity();
    let removal = state.client.remove_dataset_with(&identity, &name, context);
    let sequence =
        caller.run_until_disconnected(removal).await.ok_or_else(ErrorBody::for_disconnect)??;
    Ok(JsonResponse::new(StatusCode::OK, &json!({ "sequence": sequence })))
}

/// Replaces the CSV file at `path` by its dataset, and returns the warnings.
fn convert_file<A: Api>(
    name: &str,
    path: &std::path::Path,
    parameters: &BTreeMap<String, String>,
) -> Result<Vec<String>, ErrorBody> {
    let hide_path = |message: String| message.replace(&*path.to_string_lossy(), "the body");
    let (bytes, warnings) = A::convert_csv_dataset(name, path, parameters)
        .map_err(|cause| ErrorCode::Invalid.with_message(hide_path(cause)))?;
    std::fs::write(path, bytes).map_err(convert_write_error)?;
    Ok(warnings.into_iter().map(hide_path).collect())
}

fn convert_write_error(error: std::io::Error) -> ErrorBody {
    ErrorCode::Internal.with_message(format!("cannot write a temporary file: {error}"))
}

/// Writes `body` to a temporary file, since its digest is needed before the transfer.
async fn receive_body(
    body: Body,
    expected_digest: Option<Digest>,
) -> Result<TemporaryFile, ErrorBody> {
    let check_size = |byte_count| match byte_count > MAX_DATASET_BYTES {
        true => Err(ErrorCode::TooLarge
            .with_message(format!("the dataset exceeds the limit of {MAX_DATASET_BYTES} bytes"))),
        false => Ok(()),
    };
    check_size(axum::body::HttpBody::size_hint(&body).lower())?;
    let temporary_file =
        TemporaryFile::create(&std::env::temp_dir(), &[]).map_err(convert_write_error)?;
    let file = temporary_file.file().try_clone().map_err(convert_write_error)?;
    let (mut file, mut frames) = (tokio::fs::File::from_std(file), body.into_data_stream());
    let mut hasher = blake3::Hasher::new();
    while let Some(frame) =
        (tokio::time::timeout(OPERATION_TIMEOUT, frames.next()).await).map_err(|_| {
            ErrorCode::BodyTimeout
                .with_message(format!("the body stalled for {OPERATION_TIMEOUT:?}"))
        })?
    {
        let frame = frame.map_err(|error| {
            ErrorCode::Invalid.with_message(format!("the body is incomplete: {error}"))
        })?;
        check_size(hasher.update(&frame).count())?;
        file.write_all(&frame).await.map_err(convert_write_error)?;
    }
    file.flush().await.map_err(convert_write_error)?;
    let digest = Digest(hasher.finalize().into());
    match expected_digest.filter(|&expected| expected != digest) {
        Some(expected) => Err(ErrorCode::Invalid
            .with_message(format!("the body has the digest {digest}; expected {expected}"))),
        None => Ok(temporary_file),
    }
}

impl From<DatasetCallError> for ErrorBody {
    fn from(error: DatasetCallError) -> Self {
        let code = match &error {
            DatasetCallError::Invalid(_) => ErrorCode::Invalid,
            DatasetCallError::Unavailable(_) => ErrorCode::Expired,
            DatasetCallError::Call(CallError::Rejected(_)) => ErrorCode::Rejected,
            DatasetCallError::Call(CallError::Unauthorized { .. }) => ErrorCode::Unauthorized,
            DatasetCallError::Call(CallError::Expired { .. }) => ErrorCode::Expired,
            DatasetCallError::Call(_) => ErrorCode::OutcomeUnknown,
        };
        code.with_message(error)
    }
}

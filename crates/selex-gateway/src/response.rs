//! The gateway's responses, and the status code of each outcome.

use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use selex_client::{Accepted, CallError, Rejection, Uncertainty};
use selex_types::Failure;
use serde::Serialize;
use utoipa::ToSchema;

use crate::Api;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ErrorCode {
    Invalid,
    Unauthenticated,
    Forbidden,
    Unauthorized,
    BodyTimeout,
    IdempotencyConflict,
    ForeignPosition,
    Discarded,
    TooLarge,
    UnsupportedMediaType,
    Rejected,
    Busy,
    Internal,
    Expired,
    Overloaded,
    OutcomeUnknown,
}

impl ErrorCode {
    pub fn with_message(self, message: impl ToString) -> ErrorBody {
        ErrorBody { code: self, message: message.to_string(), sequence: None }
    }

    fn to_status(self) -> StatusCode {
        match self {
            Self::Invalid => StatusCode::BAD_REQUEST,
            Self::Unauthenticated => StatusCode::UNAUTHORIZED,
            Self::Forbidden | Self::Unauthorized => StatusCode::FORBIDDEN,
            Self::BodyTimeout => StatusCode::REQUEST_TIMEOUT,
            Self::IdempotencyConflict | Self::ForeignPosition => StatusCode::CONFLICT,
            Self::Discarded => StatusCode::GONE,
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::UnsupportedMediaType => StatusCode::UNSUPPORTED_MEDIA_TYPE,
            Self::Rejected => StatusCode::UNPROCESSABLE_ENTITY,
            Self::Busy => StatusCode::TOO_MANY_REQUESTS,
            Self::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            Self::Expired | Self::Overloaded => StatusCode::SERVICE_UNAVAILABLE,
            Self::OutcomeUnknown => StatusCode::GATEWAY_TIMEOUT,
        }
    }
}

#[derive(Debug, Serialize, ToSchema)]
#[schema(as = Error)]
pub(crate) struct ErrorBody {
    code: ErrorCode,
    message: String,
    /// Present if the request was ordered, and failed.
    #[serde(skip_serializing_if = "Option::is_none")]
    sequence: Option<u64>,
}

impl ErrorBody {
    pub fn for_disconnect() -> Self {
        ErrorCode::OutcomeUnknown.with_message(
            "outcome unknown: the connection's input ended; keep it open until the response",
        )
    }

    /// Turns an error that precedes the lookup of a call's key, and is not about its operation, into the
    /// statement about that key.
    pub fn widen_to_key(self, has_key: bool) -> Self {
        if !has_key {
            return self;
        }
        ErrorCode::OutcomeUnknown.with_message(Uncertainty::KeyNotLookedUp { cause: self.message })
    }

    /// Turns the refusal of a keyed call's notation into the statement about its key.
    pub fn widen_to_earlier_release(self) -> Self {
        ErrorCode::OutcomeUnknown.with_message(format!(
            "outcome unknown: the request was not sent, but an earlier release may have applied it, \
             so correct its notation and repeat it with the same idempotency key; {}",
            self.message
        ))
    }

    pub fn from_call_error<A: Api>(operation: &A::Operation, error: CallError) -> Self {
        let code = match &error {
            CallError::Rejected(Rejection::Failed { sequence, failure }) => {
                let code = match failure {
                    Failure::IdempotencyKeyConflict { .. } => ErrorCode::IdempotencyConflict,
                    Failure::IdempotencyKeyQuotaExceeded => ErrorCode::Busy,
                    _ => ErrorCode::Rejected,
                };
                let message = format!("rejected: {}", A::describe_failure(operation, failure));
                return Self { code, message, sequence: Some(sequence.0) };
            }
            CallError::Rejected(Rejection::Invalid(_)) => ErrorCode::Invalid,
            CallError::Rejected(Rejection::NumberReused) => ErrorCode::Rejected,
            CallError::Unauthorized { .. } => ErrorCode::Unauthorized,
            CallError::Expired { .. } => ErrorCode::Expired,
            CallError::Overloaded { .. } => ErrorCode::Overloaded,
            CallError::OutcomeUnknown(_) => ErrorCode::OutcomeUnknown,
        };
        code.with_message(error)
    }
}

impl IntoResponse for ErrorBody {
    fn into_response(self) -> Response {
        JsonResponse::from(self).into_response()
    }
}

/// A response with its body encoded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct JsonResponse {
    pub status: u16,
    pub body: Bytes,
}

impl JsonResponse {
    pub fn new(status: StatusCode, body: &impl Serialize) -> Self {
        let body = serde_json::to_vec(body).expect("a response has only string keys");
        Self { status: status.as_u16(), body: body.into_boxed_slice().into() }
    }
}

impl From<ErrorBody> for JsonResponse {
    fn from(error: ErrorBody) -> Self {
        Self::new(error.code.to_status(), &error)
    }
}

impl JsonResponse {
    pub fn from_result<A: Api>(
        operation: &A::Operation,
        payload: &[u8],
        result: Result<Accepted, CallError>,
    ) -> Self {
        match result.map(|accepted| A::decode_reply(payload, &accepted.reply)) {
            Ok(Ok(reply)) => Self::new(StatusCode::OK, &reply),
            Ok(Err(error)) => ErrorCode::Internal
                .with_message(format!(
                    "the request took effect, but its reply is unreadable: {error}"
                ))
                .into(),
            Err(error) => ErrorBody::from_call_error::<A>(operation, error).into(),
        }
    }
}

impl IntoResponse for JsonResponse {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let mut response = Response::new(self.body.into());
        *response.status_mut() = status;
        let mut add_header =
            |name, value| response.headers_mut().insert(name, HeaderValue::from_static(value));
        add_header(header::CONTENT_TYPE, "application/json");
        match status {
            StatusCode::UNAUTHORIZED => add_header(header::WWW_AUTHENTICATE, "Bearer"),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                add_header(header::RETRY_AFTER, "1")
            }
            _ => None,
        };
        response
    }
}

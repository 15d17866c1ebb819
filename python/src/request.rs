//! A prepared request, and the JSON form of its outcome.

use selex_types::Failure;
use std::sync::Arc;

use bytes::Bytes;
use pyo3::prelude::*;
use selex_client::{CallContext, CallError, Client, PreparedRequest, Rejection};
use serde_json::json;

use crate::codec::Codec;

#[derive(Clone)]
#[pyclass(frozen, module = "selex._native")]
pub struct Request {
    pub prepared: PreparedRequest,
    pub payload: Bytes,
    pub codec: Arc<Codec>,
}

impl Request {
    /// Returns an object with `reply`, or one with `error`, `message` and `sequence`.
    pub async fn send(&self, client: &Client, context: CallContext) -> String {
        let error = match client.send_request_with(&self.prepared, context).await {
            Ok(accepted) => {
                return match self.codec.decode_reply(&self.payload, &accepted.reply) {
                    Ok(reply) => format!(r#"{{"reply":{reply}}}"#),
                    Err(cause) => {
                        json!({"error": "unreadable", "message": cause.message}).to_string()
                    }
                };
            }
            Err(error) => error,
        };
        let CallError::Rejected(Rejection::Failed { sequence, failure }) = error else {
            return encode_error(&error);
        };
        if failure == Failure::IdempotencyKeyQuotaExceeded {
            // The key has no outcome yet, so a later call with it may take effect.
            let message = failure.to_string();
            return json!({"error": "overloaded", "message": message, "sequence": null})
                .to_string();
        }
        let message = format!("rejected: {}", self.codec.describe_failure(&self.payload, &failure));
        json!({"error": "rejected", "message": message, "sequence": sequence}).to_string()
    }
}

/// Encodes an error that has no sequence number.
pub fn encode_error(error: &CallError) -> String {
    let kind = match error {
        CallError::Rejected(_) => "rejected",
        CallError::Unauthorized { .. } => "unauthorized",
        CallError::Expired { .. } => "expired",
        CallError::Overloaded { .. } => "overloaded",
        CallError::OutcomeUnknown(_) => "outcome_unknown",
    };
    json!({"error": kind, "message": error.to_string(), "sequence": null}).to_string()
}

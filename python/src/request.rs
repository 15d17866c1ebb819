//! A prepared request, and the JSON form of its outcome.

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
        let CallError::Rejected(Rejection::Failed { sequence, failure }) = &error else {
            return encode_error(&error);
        };
        let code = error.get_code();
        let message = format!("{code}: {}", self.codec.describe_failure(&self.payload, failure));
        json!({"error": code, "message": message, "sequence": sequence}).to_string()
    }
}

/// Encodes an error that has no sequence number.
pub fn encode_error(error: &CallError) -> String {
    json!({"error": error.get_code(), "message": error.to_string(), "sequence": null}).to_string()
}

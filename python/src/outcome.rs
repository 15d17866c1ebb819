//! The JSON form of a call's outcome.

use selex_client::{Accepted, CallError, Rejection};
use selex_margin::Reply;
use serde_json::json;

/// Returns a reply, or an object with `error`, `message` and `sequence`.
pub fn encode_outcome(result: Result<Accepted, CallError>) -> String {
    let error = match result.map(|accepted| Reply::decode(&accepted.reply)) {
        Ok(Ok(reply)) => {
            return serde_json::to_string(&reply).expect("a reply has only string keys");
        }
        Ok(Err(error)) => {
            return json!({"error": "unreadable", "message": error.to_string()}).to_string();
        }
        Err(error) => error,
    };
    let (kind, sequence) = match error {
        CallError::Rejected(Rejection::Failed { sequence, .. }) => ("rejected", Some(sequence)),
        CallError::Rejected(_) => ("rejected", None),
        CallError::Unauthorized { .. } => ("unauthorized", None),
        CallError::Overloaded { .. } | CallError::Expired { .. } => ("overloaded", None),
        CallError::OutcomeUnknown(_) => ("outcome_unknown", None),
    };
    json!({"error": kind, "message": error.to_string(), "sequence": sequence}).to_string()
}

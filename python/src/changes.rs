//! The JSON form of a batch of changes.

use std::time::Duration;

use selex_client::{ChangeFeed, WatchError};
use selex_types::Sequence;
use serde_json::json;

/// Longer timeouts would overflow the clock. A caller that waits longer calls again.
const MAX_TIMEOUT: Duration = Duration::from_secs(86_400);

/// Returns an object with `changes` and `next_sequence`, or one with `error` and `message`.
pub async fn fetch_changes(
    feed: ChangeFeed,
    from_sequence: Option<u64>,
    timeout: Duration,
) -> String {
    let error = match feed
        .fetch_changes_from(from_sequence.map(Sequence), timeout.min(MAX_TIMEOUT))
        .await
    {
        Ok(batch) => return batch.format_json(),
        Err(error) => error,
    };
    let kind = match error {
        WatchError::Unauthorized(_) => "unauthorized",
        WatchError::Discarded { .. } => "discarded",
        WatchError::Timeout(_) => "timeout",
    };
    json!({"error": kind, "message": error.to_string()}).to_string()
}

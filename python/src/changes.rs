//! The JSON form of a batch of changes.

use std::time::Duration;

use selex_client::{ChangeFeed, WatchError};
use selex_types::FeedPosition;
use serde_json::json;

/// Longer timeouts would overflow the clock. A caller that waits longer calls again.
const MAX_TIMEOUT: Duration = Duration::from_secs(86_400);

/// Returns an object with the batch, or one with `error` and `message`.
pub async fn fetch_changes(
    feed: ChangeFeed,
    position: Option<FeedPosition>,
    timeout: Duration,
) -> String {
    let error = match feed.fetch_changes_from(position, timeout.min(MAX_TIMEOUT)).await {
        Ok(batch) => return batch.format_json(feed.cluster_id()),
        Err(error) => error,
    };
    let kind = match error {
        WatchError::Unauthorized(_) => "unauthorized",
        WatchError::ClusterMismatch { .. } | WatchError::UnknownSequence(_) => "foreign_position",
        WatchError::Discarded { .. } => "discarded",
        WatchError::Timeout(_) => "timeout",
    };
    json!({"error": kind, "message": error.to_string()}).to_string()
}

//! The JSON form of a batch of changes.

use std::time::Duration;

use selex_client::{ChangeFeed, WatchError};
use selex_types::FeedPosition;
use serde_json::json;

/// Returns an object with the batch, or one with `error` and `message`.
pub async fn fetch_changes(
    feed: ChangeFeed,
    position: Option<FeedPosition>,
    timeout: Duration,
) -> String {
    let result = match position {
        Some(FeedPosition { after, cluster: None }) => feed.fetch_changes(after, timeout).await,
        position => feed.fetch_changes_from(position, timeout).await,
    };
    let error = match result {
        Ok(batch) => return batch.format_json(feed.cluster_id()),
        Err(error) => error,
    };
    let kind = match error {
        WatchError::Unauthorized(_) => "unauthorized",
        WatchError::ClusterMismatch { .. }
        | WatchError::UnknownSequence(_)
        | WatchError::AmbiguousSequence { .. } => "foreign_position",
        WatchError::Discarded { .. } => "discarded",
        WatchError::NotOpened(_) | WatchError::Timeout(_) => "timeout",
    };
    json!({"error": kind, "message": error.to_string()}).to_string()
}

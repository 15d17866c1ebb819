//! What a client is told about the requests that changed its objects.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ClusterId, Sequence, Timestamp};

/// Where a client resumes following its changes. Its text is `SEQUENCE@CLUSTER`, or `SEQUENCE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeedPosition {
    /// The last request whose changes the client has. The text has the number of the next one.
    pub after: Sequence,
    /// The cluster that numbered the request, if it is known. A restored cluster reuses the numbers
    /// of the requests that it lacks.
    pub cluster: Option<ClusterId>,
}

impl FeedPosition {
    /// Returns the position that follows the request `after` of `cluster`.
    pub fn new(cluster: ClusterId, after: Sequence) -> Self {
        Self { after, cluster: Some(cluster) }
    }

    /// Returns the position that precedes the request `first` of any cluster.
    pub fn from_sequence(first: Sequence) -> Self {
        Self { after: Sequence(first.0.saturating_sub(1)), cluster: None }
    }

    pub fn get_next_sequence(self) -> Sequence {
        Sequence(self.after.0.saturating_add(1))
    }
}

impl fmt::Display for FeedPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.get_next_sequence())?;
        self.cluster.map_or(Ok(()), |cluster| write!(formatter, "@{cluster}"))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a position; pass a next_position, which has the form SEQUENCE@CLUSTER")]
pub struct ParsePositionError(String);

impl FromStr for FeedPosition {
    type Err = ParsePositionError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut parts = text.splitn(2, '@');
        match (parts.next().map(str::parse), parts.next().map(str::parse).transpose()) {
            (Some(Ok(first)), Ok(cluster)) => Ok(Self { cluster, ..Self::from_sequence(first) }),
            _ => Err(ParsePositionError(text.into())),
        }
    }
}

/// One request's effect on one client's objects.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Change {
    pub sequence: Sequence,
    /// The time of the request's block.
    pub time: Timestamp,
    /// The service's description, as a JSON value on one line.
    pub json: Arc<str>,
}

impl Change {
    /// Returns the change as one JSON object, without a line break.
    pub fn format_json(&self, cluster: ClusterId) -> String {
        let Self { sequence, time: Timestamp(time_us), json } = self;
        let next = FeedPosition::new(cluster, *sequence);
        format!(
            r#"{{"sequence":{sequence},"time_us":{time_us},"change":{json},"next_position":"{next}"}}"#
        )
    }
}

/// All of a client's changes from a requested position through the request `through`, in order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChangeBatch {
    pub changes: Vec<Change>,
    pub through: Sequence,
}

impl ChangeBatch {
    /// Returns a JSON object with the changes, and the position at which the next batch starts.
    pub fn format_json(&self, cluster: ClusterId) -> String {
        let changes = self.changes.iter().map(|change| change.format_json(cluster));
        let next = FeedPosition::new(cluster, self.through);
        format!(
            r#"{{"changes":[{}],"next_sequence":{},"next_position":"{next}"}}"#,
            Vec::from_iter(changes).join(","),
            next.get_next_sequence()
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn position_round_trips_and_a_truncated_cluster_is_refused() {
        let position = FeedPosition::new(ClusterId([0xab; 16]), Sequence(41));
        let text = format!("42@{}", "ab".repeat(16));
        assert_eq!((position.to_string(), text.parse()), (text.clone(), Ok(position)));
        assert_eq!("42".parse(), Ok(FeedPosition { cluster: None, ..position }));
        for invalid in ["", "-1", "42@", &text[2..], &text[..text.len() - 2]] {
            assert!(invalid.parse::<FeedPosition>().is_err(), "{invalid}");
        }
    }
}

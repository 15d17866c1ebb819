//! What a client is told about the requests that changed its objects.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Sequence, Timestamp};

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
    pub fn format_json(&self) -> String {
        let Self { sequence, time, json } = self;
        format!(r#"{{"sequence":{sequence},"time_us":{},"change":{json}}}"#, time.0)
    }
}

/// All of a client's changes from a requested position through the request `through`, in order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChangeBatch {
    pub changes: Vec<Change>,
    pub through: Sequence,
}

impl ChangeBatch {
    /// Returns a JSON object with the changes, and the sequence number at which the next batch starts.
    pub fn format_json(&self) -> String {
        let changes = Vec::from_iter(self.changes.iter().map(Change::format_json)).join(",");
        format!(r#"{{"changes":[{changes}],"next_sequence":{}}}"#, self.through.0.saturating_add(1))
    }
}

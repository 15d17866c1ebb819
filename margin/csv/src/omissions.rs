//! The parts of a cluster's state that an export leaves out, and whose absence changes results.

use selex_types::Snapshot;
use serde::{Deserialize, Serialize};

/// What the exported cluster had. A manifest of release 0.4 or earlier does not say, so the default
/// assumes idempotency keys and reservations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Omissions {
    /// Whether the cluster may have had unexpired idempotency keys.
    pub idempotency_keys: bool,
    /// Whether it had unexpired reservations, open or filled.
    pub reservations: bool,
    /// Whether a client had more than one key. A manifest of release 0.5 does not say.
    #[serde(default)]
    pub additional_keys: bool,
    /// Whether a portfolio had a position in a removed instrument, whose final price is lost.
    #[serde(default)]
    pub unusable_portfolios: bool,
    /// Whether risk arrays may have been removed, so that the next upload had to name its `tail_count`.
    #[serde(default)]
    pub tail_count: bool,
}

impl Default for Omissions {
    fn default() -> Self {
        Self {
            idempotency_keys: true,
            reservations: true,
            additional_keys: false,
            unusable_portfolios: false,
            tail_count: false,
        }
    }
}

/// Each key from revision 3 on is in a key index, whose nodes remain after their keys have expired.
pub(crate) fn may_have_idempotency_keys(snapshot: &Snapshot) -> bool {
    let rules = &snapshot.control().rules;
    let has_unindexed_keys = rules.has_unindexed_keys();
    snapshot.iter_objects().any(|entry| {
        entry.object.is_key_index_node() || has_unindexed_keys && entry.object.is_key_table()
    })
}

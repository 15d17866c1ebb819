//! What certifying a request needs of it.
//!
//! The ordering half derives it while the request is in its cache. The tracking half then follows no
//! pointer to the request or its plan, unless it executes the request.

use selex_types::limits::{
    KEY_INDEX_NODE_BYTES, MAX_KEYED_REPLY_BYTES, MAX_TEXT_BYTES, TABLE_NODE_BYTES,
};
use selex_types::{CallProgress, Digest, Failure, LocalTime, OutcomeSlice};

use super::PlannedRequest;
use crate::outcome_checksum::OmittedWrites;

pub(crate) struct RequestSummary {
    pub digest: Digest,
    pub omitted_writes: OmittedWrites,
    /// See [`PlannedRequest::received_at`].
    pub received_at: Option<LocalTime>,
    pub call_progress: CallProgress,
    max_reply_bytes: u32,
    access_count: u16,
    write_count: u16,
    written_node_count: u16,
    writes_key_table: bool,
}

impl RequestSummary {
    pub fn new(request: &PlannedRequest) -> Self {
        let plan = &request.plan;
        let mut summary = Self {
            digest: request.digest,
            omitted_writes: OmittedWrites::new(plan),
            received_at: request.received_at,
            call_progress: request.call_progress,
            max_reply_bytes: plan.max_reply_bytes,
            access_count: plan.accesses.len() as u16,
            write_count: 0,
            written_node_count: 0,
            writes_key_table: false,
        };
        for object in plan.iter_writes() {
            summary.write_count += 1;
            summary.written_node_count += u16::from(object.is_table_node());
            summary.writes_key_table |= object.is_key_table();
        }
        summary
    }

    /// Returns whether an execution can have `outcome`. This bounds what a peer can store.
    pub fn is_outcome_possible(&self, outcome: OutcomeSlice) -> bool {
        let is_failure_possible = |failure: Failure| match failure {
            // The key's first use may have had another encoding, and so another plan.
            Failure::Repeated { reply, .. } if self.writes_key_table => {
                reply.len() <= MAX_KEYED_REPLY_BYTES
            }
            Failure::Repeated { .. } | Failure::Admin(_) => false,
            Failure::Service(message) => message.len() <= MAX_TEXT_BYTES,
            failure => failure.is_from_execution() || self.writes_key_table,
        };
        outcome.get_write_digests().len() == usize::from(self.write_count)
            && outcome.iter_size_classes().len() <= self.access_count.into()
            && match outcome.get_result_bytes() {
                Ok(reply) => reply.len() <= self.max_reply_bytes as usize,
                Err(_) => outcome.decode_failure().is_some_and(is_failure_possible),
            }
    }

    /// Returns whether `outcome` gives a table node the size at which some nodes are full.
    pub fn may_fill_node(&self, outcome: OutcomeSlice) -> bool {
        let mut classes = outcome.iter_size_classes().take(self.written_node_count.into());
        classes.any(|class| {
            class.get_byte_count() as usize >= KEY_INDEX_NODE_BYTES.min(TABLE_NODE_BYTES)
        })
    }
}

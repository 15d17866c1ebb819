//! Aborts a request that crashes or hangs the service.
//!
//! A replica that a request has taken down does not call the service for it again, and tells its
//! peers. Escalation brings the request to every replica. Once 2f + 1 have crashed, executors give
//! it the outcome [`Failure::Aborted`], which is certified like any other.
//!
//! That cannot contradict another outcome. The 2f + 1 include f + 1 correct replicas, so the crash
//! is the service's deterministic behavior and no correct replica returns from the request. With a
//! threshold of f + 1, one machine's memory error and f liars could abort an accepted request.

use std::time::Duration;

use selex_types::{Failure, LocalTime, PeerMessage, ReplicaId, Sequence};

use super::log::Execution;
use super::{RequestTracker, StoredRequest};
use crate::coordinator::{Context, Outbox};

/// The peers are restarting too, and miss earlier announcements.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(200);

/// The stored requests that have ended a process of this replica.
#[derive(Default)]
pub(super) struct OwnCrashes {
    sequences: Vec<Sequence>,
    next_announcement_at: LocalTime,
}

impl StoredRequest {
    pub(super) fn is_aborted(&self, context: &Context) -> bool {
        match self.tally.get_trusted() {
            Some(outcome) => outcome.result == Err(Failure::Aborted),
            None => self.crashed_replicas.len() >= context.quorums.strong(),
        }
    }
}

impl RequestTracker {
    /// Handles a worker's refusal of a task that ended its previous process.
    pub fn handle_own_crash(&mut self, context: &Context, outbox: &mut Outbox, sequence: Sequence) {
        let Some(stored) = self.log.get_mut(sequence) else { return };
        if stored.crashed_replicas.insert(context.config.replica) {
            let client = stored.caller.client;
            tracing::error!(%sequence, %client, "a request crashed or hung the service");
            outbox.counters.crashed_request_count += 1;
            self.crashes.sequences.push(sequence);
        }
        if stored.is_running() {
            self.end_execution(context, outbox, sequence, Execution::NotStarted);
        }
    }

    pub fn handle_peer_crash(&mut self, sender: ReplicaId, sequence: Sequence) {
        if let Some(stored) = self.log.get_mut(sequence) {
            stored.crashed_replicas.insert(sender);
        }
    }

    pub(super) fn announce_crashes(&mut self, context: &Context, outbox: &mut Outbox) {
        let OwnCrashes { sequences, next_announcement_at } = &mut self.crashes;
        if context.now >= *next_announcement_at {
            *next_announcement_at = context.now + ANNOUNCEMENT_INTERVAL;
            sequences.retain(|&sequence| self.log.get(sequence).is_some());
            for &sequence in &*sequences {
                outbox.broadcast(PeerMessage::Crashed(sequence), true);
            }
        }
    }
}

//! Counts the replicas' statements of why a request has no result, and repeats this replica's own.

use std::collections::BTreeMap;

use selex_types::timing::REPEAT_INTERVAL;
use selex_types::{AbortEvidence, LocalTime, NoResultCause, PeerMessage, ReplicaId, Sequence};

use super::{RequestLog, RequestTracker};
use crate::PeerError;
use crate::coordinator::{Context, Outbox};

const MAX_STATEMENTS_PER_MESSAGE: usize = selex_types::limits::MAX_NO_RESULT_COUNT;

#[derive(Default)]
pub(super) struct Statements {
    /// Each replica's latest statement, this replica's included.
    by_request: BTreeMap<Sequence, BTreeMap<ReplicaId, NoResultCause>>,
    announced: BTreeMap<Sequence, NoResultCause>,
    next_announcement_at: LocalTime,
}

impl Statements {
    pub fn set_own_cause(&mut self, context: &Context, sequence: Sequence, cause: NoResultCause) {
        self.by_request.entry(sequence).or_default().insert(context.config.replica, cause);
        if self.announced.insert(sequence, cause) != Some(cause) {
            self.next_announcement_at = context.now;
        }
    }

    /// Iterates over the replicas that vote to abort `sequence` between their retries.
    pub fn iter_evidence(
        &self,
        sequence: Sequence,
    ) -> impl Iterator<Item = (ReplicaId, AbortEvidence)> {
        let statements = self.by_request.get(&sequence).into_iter().flatten();
        statements.filter_map(|(&sender, cause)| match *cause {
            NoResultCause::Interrupted(evidence) => Some((sender, evidence)),
            _ => None,
        })
    }

    pub fn send_announcement(&mut self, context: &Context, outbox: &mut Outbox, log: &RequestLog) {
        if context.now < self.next_announcement_at {
            return;
        }
        self.next_announcement_at = context.now + REPEAT_INTERVAL;
        let first = context.state.base.position().sequence.next();
        self.by_request = self.by_request.split_off(&first);
        // A receipt replaces the statement.
        self.announced.retain(|&sequence, _| {
            log.get(sequence).is_some_and(|stored| stored.tally.get_trusted().is_none())
        });
        if !self.announced.is_empty() {
            let oldest = self.announced.iter().take(MAX_STATEMENTS_PER_MESSAGE);
            let statements = oldest.map(|(&sequence, &cause)| (sequence, cause)).collect();
            outbox.broadcast(PeerMessage::NoResult(statements), true);
        }
    }
}

impl RequestTracker {
    pub fn handle_statements(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sender: ReplicaId,
        statements: Vec<(Sequence, NoResultCause)>,
    ) -> Result<(), PeerError> {
        PeerError::check_limit(
            "the number of statements",
            statements.len(),
            MAX_STATEMENTS_PER_MESSAGE,
        )?;
        let mut blocked = Vec::new();
        for (sequence, cause) in statements {
            if self.log.get(sequence).is_some_and(|stored| !stored.tally.is_certified()) {
                let causes = self.statements.by_request.entry(sequence).or_default();
                causes.insert(sender, cause);
                // With fewer, a faulty replica could make results wait for the disk.
                let lacking =
                    causes.values().filter(|cause| matches!(cause, NoResultCause::InputLost(..)));
                blocked.extend((lacking.count() >= context.quorums.weak()).then_some(sequence));
            }
        }
        self.list_requests(context, outbox, blocked);
        Ok(())
    }
}

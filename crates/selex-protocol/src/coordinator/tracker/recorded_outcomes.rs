//! Takes the outcome of a request with a lost input from the history that an earlier process stored.
//!
//! A certified checkpoint's records are on the disks of f + 1 correct replicas. Each of them trusts its
//! record again before it votes on the request, and so states [`selex_types::LossEvidence::Answered`].
//! No block then replaces the outcome, their receipts certify it, and the checkpoint keeps its root.
//!
//! A replica stores only outcomes that it trusts, so this is the state that it had without the restart.
//! A record does not count once a block has replaced its outcome, or that of an earlier record.

use std::collections::BTreeMap;

use selex_types::{Failure, HistoryPosition, OutcomeDigest, Sequence};

use super::RequestTracker;
use super::aborts::Decision;
use super::tally::Statement;
use crate::coordinator::history::RecordedOutcome;
use crate::coordinator::{Context, Event, Outbox};

#[derive(Default)]
pub(super) struct RecordedOutcomes {
    /// The stable checkpoint's position that `records` follow. `None` until they are read.
    base: Option<HistoryPosition>,
    records: BTreeMap<Sequence, RecordedOutcome>,
    is_reading: bool,
}

impl RequestTracker {
    /// Takes the result of [`Event::RecordsNeeded`]. Without `records`, the read is repeated.
    pub fn set_recorded_outcomes(
        &mut self,
        base: HistoryPosition,
        records: Option<BTreeMap<Sequence, RecordedOutcome>>,
    ) {
        let base = records.is_some().then_some(base);
        let records = records.unwrap_or_default();
        self.recorded_outcomes = RecordedOutcomes { base, records, is_reading: false };
    }

    /// Discards the records that follow an earlier stable checkpoint or a replaced outcome.
    pub(super) fn prune_recorded_outcomes(&mut self, context: &Context) {
        let RecordedOutcomes { base, records, .. } = &mut self.recorded_outcomes;
        if base.take_if(|base| *base != get_stable_position(context)).is_some() {
            records.clear();
        }
        let Some(&last) = records.keys().next_back() else { return };
        let is_replaced = |&(sequence, decision): &(Sequence, Decision)| {
            records.get(&sequence).is_some_and(|record| match decision {
                Decision::Abort => record.outcome.decode_failure() != Some(Failure::Aborted),
                Decision::Loss(decision) => decision.replaces_outcome(&record.outcome.decode()),
            })
        };
        if let Some((first, _)) = self.aborts.iter_decisions_through(last).find(is_replaced) {
            records.split_off(&first);
        }
    }

    /// Trusts the recorded outcome of a request without a trusted one. Returns false if the request has
    /// no such record, so that this replica may vote on it.
    pub(super) fn restore_recorded_outcome(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
    ) -> bool {
        if self.is_new(sequence) || self.aborts.is_ordered(sequence) {
            return false;
        }
        let RecordedOutcomes { base, records, is_reading } = &mut self.recorded_outcomes;
        if base.is_none() {
            if !std::mem::replace(is_reading, true) {
                outbox.emit(Event::RecordsNeeded(get_stable_position(context)));
            }
            return true;
        }
        let stored = &self.log[sequence];
        let is_same_request = |record: &&RecordedOutcome| {
            (record.request_digest, record.time) == (stored.request.digest, stored.block_time)
        };
        let has_recorded_inputs = stored.iter_inputs().all(|input| {
            self.log.get(input.version).is_none_or(|producer| {
                producer.tally.get_trusted() == records.get(&input.version).map(|it| &it.outcome)
            })
        });
        let record = records.get(&sequence).filter(is_same_request).filter(|_| has_recorded_inputs);
        let Some(outcome) = record.map(|record| record.outcome.clone()) else { return false };
        // A block that this process has not applied yet, or one with its vote, may replace the outcome.
        if self.is_start_ordered() && !self.vote_state.has_valid_vote(sequence) {
            let outcome = outcome.as_slice();
            let statement = Statement {
                sender: context.config.replica,
                worker: None,
                digest: OutcomeDigest::compute(
                    stored.descriptor.get_block_digest(),
                    sequence,
                    outcome,
                ),
                outcome: Some(outcome),
                is_own: true,
            };
            self.count_statement(context, outbox, sequence, &statement);
            self.broadcast_receipt(context, outbox, sequence);
        }
        true
    }
}

fn get_stable_position(context: &Context) -> HistoryPosition {
    HistoryPosition::from_manifest(context.state.base.manifest())
}

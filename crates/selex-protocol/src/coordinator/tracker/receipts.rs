//! Creates this replica's receipts, and decides which receipts may be abbreviated.

use selex_types::{
    OutcomeSlice, Quorums, Receipt, ReceiptContent, ReplicaId, ReplicaSet, Sequence, WorkerId,
};

use super::log::Execution;
use super::{RequestTracker, StoredRequest};
use crate::coordinator::{Context, Outbox};

impl RequestTracker {
    /// Returns this replica's full receipt for `recipient`, if it trusts the outcome.
    pub fn create_receipt<'a>(
        &self,
        stored: &'a StoredRequest,
        recipient: ReplicaId,
    ) -> Option<Receipt<OutcomeSlice<'a>>> {
        let authenticator = self.create_authenticator(stored).filter(|it| it.0 == recipient);
        Some(Receipt {
            authenticator: authenticator.map(|it| it.1),
            ..stored.create_full_receipt()?
        })
    }

    /// Queues for each peer the shortest receipt that this replica may send it. A failure or a lost
    /// output is never abbreviated, because after the decision on a lost input, only receipts of its
    /// kind count.
    pub(super) fn broadcast_receipt(
        &self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
    ) {
        let stored = &self.log[sequence];
        let (Some(full), Some(outcome), Some(digest)) = (
            stored.create_full_receipt(),
            stored.tally.get_trusted(),
            stored.tally.get_trusted_digest(),
        ) else {
            return;
        };
        let abbreviated = Receipt { content: ReceiptContent::Abbreviated(digest), ..full };
        let informed_peers = match outcome.get_result_bytes().is_err() || outcome.has_lost_output()
        {
            true => ReplicaSet::EMPTY,
            false => stored.find_abbreviation_recipients(context, context.config.replica),
        };
        let mut recipients = context.quorums.all();
        if let Some((relay, authenticator)) = self.create_authenticator(stored) {
            let receipt = if informed_peers.contains(relay) { abbreviated } else { full };
            let receipt = Receipt { authenticator: Some(authenticator), ..receipt };
            outbox.queue_receipt(ReplicaSet::single(relay), &receipt);
            outbox.flush_peers(ReplicaSet::single(relay));
            recipients.remove(relay);
        }
        outbox.queue_receipt(recipients.intersection(informed_peers), &abbreviated);
        outbox.queue_receipt(recipients.difference(informed_peers), &full);
        outbox.flush_peers(stored.waiting_peers);
    }
}

impl StoredRequest {
    fn create_full_receipt(&self) -> Option<Receipt<OutcomeSlice<'_>>> {
        let (request_checksum, outcome) =
            (self.summary.digest.into(), self.tally.get_trusted()?.as_slice());
        let content = ReceiptContent::Full { request_checksum, outcome };
        let worker = self.get_finished_worker();
        Some(Receipt { sequence: self.sequence, content, worker, authenticator: None })
    }

    /// Returns the replicas to which `sender` may abbreviate its receipt.
    pub(super) fn find_abbreviation_recipients(
        &self,
        context: &Context,
        sender: ReplicaId,
    ) -> ReplicaSet {
        select_recipients(context.quorums, self.sequence, self.executors, sender)
    }

    fn get_finished_worker(&self) -> Option<WorkerId> {
        match self.execution {
            Execution::Finished(worker) => Some(worker),
            _ => None,
        }
    }
}

/// Each recipient gets abbreviations from at most f senders: one of f + 1 `executors` from the other
/// executors, and any other replica from f executors. Those rotate with `sequence`, so that all
/// replicas send equally many bytes.
fn select_recipients(
    quorums: Quorums,
    sequence: Sequence,
    executors: ReplicaSet,
    sender: ReplicaId,
) -> ReplicaSet {
    if !executors.contains(sender) {
        return ReplicaSet::EMPTY;
    }
    let index = executors.intersection(ReplicaSet::all(sender.index())).len();
    if (index + sequence.0 as usize) % executors.len() < quorums.max_faults() {
        quorums.all()
    } else if executors.len() == quorums.weak() {
        executors
    } else {
        ReplicaSet::EMPTY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_recipient_has_at_most_f_abbreviating_senders() {
        let quorums = Quorums { replica_count: 7 };
        for (members, sequence) in (0..128).flat_map(|members| (0..7).map(move |n| (members, n))) {
            let is_member = |replica: &ReplicaId| members >> replica.0 & 1 == 1;
            let executors: ReplicaSet = quorums.all().iter().filter(is_member).collect();
            for recipient in quorums.all().iter() {
                let may_abbreviate = |&sender: &ReplicaId| {
                    select_recipients(quorums, Sequence(sequence), executors, sender)
                        .contains(recipient)
                };
                let count = quorums.all().without(recipient).iter().filter(may_abbreviate).count();
                assert!(count <= quorums.max_faults(), "{executors:?} to {recipient}");
                assert!(count == quorums.max_faults() || executors.len() != quorums.weak());
            }
        }
    }
}

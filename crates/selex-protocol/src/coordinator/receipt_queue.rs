//! Collects this replica's receipts in one buffer per peer, and decides when each buffer leaves.

use std::time::Duration;

use selex_types::{
    EncodedOutcome, LocalTime, PeerMessage, Receipt, ReceiptBatchBuilder, ReplicaId, ReplicaSet,
};

use super::Action;

const MAX_BATCH_BYTES: usize = 1 << 20;
/// The least time between two batches for a peer that waits for no receipt.
const BATCH_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct ReceiptQueue {
    /// By replica.
    builders: Vec<ReceiptBatchBuilder>,
    /// When the first receipt after the last periodic batches was queued.
    queued_at: Option<LocalTime>,
    next_batches_at: LocalTime,
    /// The peers whose buffers leave with the next drain, without waiting for other traffic.
    flushed_peers: ReplicaSet,
}

impl ReceiptQueue {
    pub fn push<B: AsRef<[u8]>>(
        &mut self,
        peer: ReplicaId,
        receipt: &Receipt<EncodedOutcome<B>>,
        now: LocalTime,
        actions: &mut Vec<Action>,
    ) {
        if self.builders.len() <= peer.index() {
            self.builders.resize_with(peer.index() + 1, ReceiptBatchBuilder::default);
        }
        self.queued_at.get_or_insert(now);
        self.builders[peer.index()].push(receipt);
        if self.builders[peer.index()].get_byte_count() >= MAX_BATCH_BYTES {
            self.send_batch(peer, true, actions);
        }
    }

    pub fn flush_peers(&mut self, peers: ReplicaSet) {
        self.flushed_peers = self.flushed_peers.union(peers);
    }

    /// Appends the actions that send the buffers which are due.
    pub fn drain_into(&mut self, now: LocalTime, actions: &mut Vec<Action>) {
        if let Some(queued_at) = self.queued_at.take_if(|_| now >= self.next_batches_at) {
            self.next_batches_at = now + BATCH_INTERVAL;
            // Without inputs, receipts wait here for a tick. They must not wait for other traffic too.
            let is_urgent = now > queued_at + 3 * BATCH_INTERVAL;
            for peer in ReplicaSet::all(self.builders.len()).iter() {
                self.send_batch(peer, is_urgent, actions);
            }
        }
        let flushed_peers = std::mem::take(&mut self.flushed_peers);
        if !flushed_peers.is_empty() {
            flushed_peers.iter().for_each(|peer| self.send_batch(peer, false, actions));
            actions.push(Action::FlushPeers(flushed_peers));
        }
    }

    /// Sends the buffer of `peer` unless it is empty.
    pub fn send_batch(&mut self, peer: ReplicaId, is_urgent: bool, actions: &mut Vec<Action>) {
        if let Some(builder) = self.builders.get_mut(peer.index())
            && !builder.is_empty()
        {
            let message = PeerMessage::Receipts(builder.take_batch());
            let recipients = ReplicaSet::single(peer);
            actions.push(Action::SendToPeers { recipients, message, is_urgent });
        }
    }
}

#[cfg(test)]
mod tests {
    use selex_types::{OutcomeDigest, ReceiptContent, Sequence};

    use super::*;

    /// Queues a receipt for replicas 1 and 2, and returns the recipient and length of each batch.
    fn push_and_drain(queue: &mut ReceiptQueue, now: LocalTime) -> Vec<(ReplicaSet, u32)> {
        let content = ReceiptContent::Abbreviated(OutcomeDigest::default());
        let (receipt, mut actions) =
            (Receipt { sequence: Sequence(1), content, worker: None, authenticator: None }, vec![]);
        for peer in [1, 2].map(ReplicaId) {
            queue.push::<&[u8]>(peer, &receipt, now, &mut actions);
        }
        queue.drain_into(now, &mut actions);
        let describe_batch = |action| match action {
            Action::SendToPeers { recipients, message: PeerMessage::Receipts(batch), .. } => {
                Some((recipients, batch.get_receipt_count()))
            }
            _ => None,
        };
        actions.into_iter().filter_map(describe_batch).collect()
    }

    #[test]
    fn only_a_waiting_peer_gets_a_batch_within_the_interval() {
        let (mut queue, now) = (ReceiptQueue::default(), LocalTime(0));
        let [first, second] = [1, 2].map(|peer| ReplicaSet::single(ReplicaId(peer)));
        assert_eq!(push_and_drain(&mut queue, now), [(first, 1), (second, 1)]);
        assert_eq!(push_and_drain(&mut queue, now), []);
        queue.flush_peers(second);
        assert_eq!(push_and_drain(&mut queue, now), [(second, 2)]);
        assert_eq!(push_and_drain(&mut queue, now + BATCH_INTERVAL), [(first, 3), (second, 1)]);
    }
}

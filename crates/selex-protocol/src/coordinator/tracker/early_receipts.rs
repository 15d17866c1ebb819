//! Receipts for requests whose blocks have not been applied here.

use std::collections::BTreeMap;

use selex_types::{EncodedOutcome, Receipt, ReceiptContent, ReplicaId, Sequence};

const MAX_BYTES_PER_PEER: usize = 16 << 20;
const GROUP_LENGTH: u64 = 256;

#[derive(Clone, Default)]
struct Buffer {
    /// By sequence divided by [`GROUP_LENGTH`].
    groups: BTreeMap<u64, Vec<Receipt<EncodedOutcome>>>,
    byte_count: usize,
}

/// One buffer per replica.
pub(super) struct EarlyReceipts(Vec<Buffer>);

impl EarlyReceipts {
    pub fn new(replica_count: usize) -> Self {
        Self(vec![Buffer::default(); replica_count])
    }

    pub fn remove_peer(&mut self, peer: ReplicaId) {
        self.0[peer.index()] = Buffer::default();
    }

    /// Keeps a receipt until its block is applied. A dropped one is asked for later.
    pub fn insert(&mut self, sender: ReplicaId, receipt: Receipt<EncodedOutcome>) {
        let buffer = &mut self.0[sender.index()];
        let byte_count = get_buffered_bytes(&receipt);
        if buffer.byte_count + byte_count <= MAX_BYTES_PER_PEER {
            let group = buffer.groups.entry(receipt.sequence.0 / GROUP_LENGTH).or_default();
            // Each block scans one group, so duplicates must not make that long.
            if group.len() < 2 * GROUP_LENGTH as usize {
                group.push(receipt);
                buffer.byte_count += byte_count;
            }
        }
    }

    /// Removes and returns the sender's receipts for the requests through `last`.
    pub fn take_through(
        &mut self,
        sender: ReplicaId,
        last: Sequence,
    ) -> Vec<Receipt<EncodedOutcome>> {
        let (buffer, mut taken) = (&mut self.0[sender.index()], Vec::new());
        let take_from_group = |_: &u64, group: &mut Vec<Receipt<EncodedOutcome>>| {
            taken.extend(group.extract_if(.., |receipt| receipt.sequence <= last));
            group.is_empty()
        };
        buffer.groups.extract_if(..=last.0 / GROUP_LENGTH, take_from_group).for_each(drop);
        buffer.byte_count -= taken.iter().map(get_buffered_bytes).sum::<usize>();
        taken
    }
}

fn get_buffered_bytes(receipt: &Receipt<EncodedOutcome>) -> usize {
    size_of_val(receipt)
        + match &receipt.content {
            ReceiptContent::Full { outcome, .. } => outcome.get_bytes().len(),
            ReceiptContent::Abbreviated(_) => 0,
        }
}

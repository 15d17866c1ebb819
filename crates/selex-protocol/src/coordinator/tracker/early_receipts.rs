//! Receipts for requests whose blocks have not been applied here.

use std::collections::BTreeMap;

use selex_types::{Receipt, ReplicaId, Sequence, get_encoded_length};

const MAX_BYTES_PER_PEER: usize = 16 << 20;

#[derive(Clone, Default)]
struct Buffer {
    receipts: BTreeMap<Sequence, Receipt>,
    byte_count: usize,
}

/// One buffer per replica.
pub(super) struct EarlyReceipts(Vec<Buffer>);

impl EarlyReceipts {
    pub fn new(replica_count: usize) -> Self {
        Self(vec![Buffer::default(); replica_count])
    }

    pub fn forget_peer(&mut self, peer: ReplicaId) {
        self.0[peer.index()] = Buffer::default();
    }

    /// Keeps a receipt until its block is applied. A dropped one is asked for later.
    pub fn insert(&mut self, sender: ReplicaId, receipt: Receipt) {
        let buffer = &mut self.0[sender.index()];
        let byte_count = get_buffered_bytes(&receipt);
        if buffer.byte_count + byte_count <= MAX_BYTES_PER_PEER {
            let replaced = buffer.receipts.insert(receipt.sequence, receipt);
            buffer.byte_count += byte_count;
            buffer.byte_count -= replaced.as_ref().map_or(0, get_buffered_bytes);
        }
    }

    /// Removes and returns the sender's oldest buffered receipt if it is at or before `last`.
    pub fn pop_oldest(&mut self, sender: ReplicaId, last: Sequence) -> Option<Receipt> {
        let buffer = &mut self.0[sender.index()];
        let receipt = buffer.receipts.first_entry().filter(|entry| *entry.key() <= last)?.remove();
        buffer.byte_count -= get_buffered_bytes(&receipt);
        Some(receipt)
    }
}

fn get_buffered_bytes(receipt: &Receipt) -> usize {
    size_of::<Receipt>() + get_encoded_length(receipt)
}

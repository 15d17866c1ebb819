//! Recent reads that sessions do not retain: those with large replies, or with a read-only key.
//!
//! This local table answers their polls, and keeps a repeat out of the pool. A repeat that comes
//! later is ordered again, which for a read is harmless.

use std::collections::VecDeque;

use selex_types::timing::STALL_TIMEOUT;
use selex_types::{Digest, LocalTime, ResultSlot, Sequence};

use crate::RandomHashMap;

const MAX_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(super) struct RecentReads {
    reads: RandomHashMap<Digest, (Sequence, ResultSlot)>,
    /// Each read's time, digest and charged bytes, oldest first.
    queue: VecDeque<(LocalTime, Digest, usize)>,
    byte_count: usize,
}

impl RecentReads {
    pub fn find_read(&self, digest: Digest) -> Option<(Sequence, ResultSlot)> {
        self.reads.get(&digest).cloned()
    }

    pub fn insert_read(
        &mut self,
        digest: Digest,
        read: (Sequence, ResultSlot),
        byte_count: usize,
        now: LocalTime,
    ) {
        if let std::collections::hash_map::Entry::Vacant(entry) = self.reads.entry(digest) {
            entry.insert(read);
            self.queue.push_back((now, digest, byte_count));
            self.byte_count += byte_count;
            self.remove_old_reads(now);
        }
    }

    pub fn remove_old_reads(&mut self, now: LocalTime) {
        while let Some((_, digest, byte_count)) = (self.queue)
            .pop_front_if(|(time, ..)| *time + STALL_TIMEOUT <= now || self.byte_count > MAX_BYTES)
        {
            self.reads.remove(&digest);
            self.byte_count -= byte_count;
        }
    }
}

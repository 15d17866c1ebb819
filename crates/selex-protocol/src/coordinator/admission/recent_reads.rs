//! Recent reads that sessions do not retain: those with large replies, or with a read-only key.
//!
//! The order gives each copy of such a read a sequence number, and any replica can replay one until its
//! deadline. So this local table answers polls, and keeps replays out of the pool and out of the blocks that
//! get a vote (journal/replayed-reads.md). It keeps a read until its deadline and until its result, and then
//! the reply while space lasts.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};

use selex_types::timing::{GRACE_PERIOD, STALL_TIMEOUT};
use selex_types::{Answer, Digest, LocalTime, Refusal, ResultSlot, Sequence, Timestamp};

use super::PlannedRequest;
use crate::RandomHashMap;
use crate::coordinator::state::SequencedRequest;
use crate::coordinator::state::session::Disposition;

const MAX_REPLY_BYTES: usize = 64 << 20;
/// Beyond this, the reads with the latest deadlines are dropped, so a client cannot displace the usual ones.
const MAX_READ_COUNT: usize = 1 << 20;

/// The start of a request's digest. Nobody finds a second request with it before the first one's deadline.
type ReadId = u64;

struct OrderedRead {
    sequence: Sequence,
    ordered_at: LocalTime,
    deadline: Timestamp,
    /// A later block has ordered it again.
    is_repeated: bool,
}

#[derive(Default)]
pub(super) struct RecentReads {
    reads: RandomHashMap<ReadId, OrderedRead>,
    deadlines: BTreeSet<(Timestamp, ReadId)>,
    replies: RandomHashMap<Digest, (Sequence, ResultSlot)>,
    /// Each reply's time, digest and charged bytes, oldest first.
    reply_queue: VecDeque<(LocalTime, Digest, usize)>,
    reply_bytes: usize,
    /// These left `reply_queue` before they had a result, and return once they have one. The request log bounds them.
    unfinished: Vec<(Digest, usize, ResultSlot)>,
}

impl RecentReads {
    /// Returns the answer to a poll or a repeat of the request `digest`, if it is a recent read.
    ///
    /// Without the reply, the client first waits for that of the executors, and then signs a new request.
    pub fn find_disposition(&self, digest: Digest, now: LocalTime) -> Option<Disposition> {
        if let Some((sequence, result)) = self.replies.get(&digest) {
            return Some(Disposition::Duplicate(*sequence, result.clone()));
        }
        Some(match now < self.reads.get(&get_read_id(digest))?.ordered_at + GRACE_PERIOD {
            true => Disposition::Refused(Refusal::NotReady),
            false => Disposition::Answered(Answer::SessionClosed),
        })
    }

    /// Returns whether a block at `time` would order the read `digest` for the third time. The second time is
    /// allowed, because a correct leader that has installed a checkpoint does not know of the first.
    pub fn is_repeated(&self, digest: Digest, time: Timestamp) -> bool {
        let read = self.reads.get(&get_read_id(digest));
        read.is_some_and(|read| read.is_repeated && time <= read.deadline)
    }

    /// Records a read that is ordered at block `time`. Returns whether an earlier position has it too.
    pub fn insert_read(
        &mut self,
        request: &PlannedRequest,
        ordered: &SequencedRequest,
        (now, time): (LocalTime, Timestamp),
    ) -> bool {
        let (sequence, deadline) = (ordered.sequence, request.get_deadline());
        if let Entry::Vacant(entry) = self.replies.entry(request.digest) {
            entry.insert((sequence, ordered.result_slot.clone()));
            self.reply_queue.push_back((now, request.digest, request.get_charged_bytes()));
            self.reply_bytes += request.get_charged_bytes();
        }
        self.remove_old_reads(now, time);
        let id = get_read_id(request.digest);
        let read = self.reads.entry(id).or_insert_with(|| {
            self.deadlines.insert((deadline, id));
            OrderedRead { sequence, ordered_at: now, deadline, is_repeated: false }
        });
        // The blocks after an installed checkpoint are applied again, with the same sequence numbers.
        let is_repeat = sequence > read.sequence;
        read.is_repeated |= is_repeat;
        is_repeat
    }

    /// `time` is that of the last applied block.
    pub fn handle_tick(&mut self, now: LocalTime, time: Timestamp) {
        let finished = self.unfinished.extract_if(.., |(.., result)| result.0.get().is_some());
        for (digest, byte_count, _) in finished {
            self.reply_queue.push_back((now, digest, byte_count));
            self.reply_bytes += byte_count;
        }
        self.remove_old_reads(now, time);
    }

    fn remove_old_reads(&mut self, now: LocalTime, time: Timestamp) {
        while let Some((_, digest, byte_count)) = self.reply_queue.pop_front_if(|(added_at, ..)| {
            *added_at + STALL_TIMEOUT <= now || self.reply_bytes > MAX_REPLY_BYTES
        }) {
            match &self.replies[&digest].1 {
                result if result.0.get().is_none() => {
                    self.unfinished.push((digest, byte_count, result.clone()))
                }
                _ => drop(self.replies.remove(&digest)),
            }
            self.reply_bytes -= byte_count;
        }
        while let Some((_, id)) = match self.deadlines.first() {
            Some(&(deadline, _)) if deadline < time => self.deadlines.pop_first(),
            _ if self.deadlines.len() > MAX_READ_COUNT => self.deadlines.pop_last(),
            _ => None,
        } {
            self.reads.remove(&id);
        }
    }

    pub fn clear_replies(&mut self) {
        (self.replies, self.reply_queue, self.reply_bytes, self.unfinished) = Default::default();
    }
}

fn get_read_id(digest: Digest) -> ReadId {
    ReadId::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

//! The position at which a feed starts, by the time at which its client asked for it.
//!
//! A query can arrive long after that time. The position at its arrival would omit the changes in between.

use std::collections::VecDeque;

use selex_types::{MAX_RUNNING_TIME_STEP, Position, Sequence, Timestamp};

/// 1 MiB, or about 18 hours of checkpoints with new requests.
const MAX_ENTRY_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(super) struct FeedStarts {
    /// Each position with the time from which it applies. Both ascend.
    entries: VecDeque<(Timestamp, Sequence)>,
    /// The block clock and the running time when this process's start was ordered.
    start_times: Option<(Timestamp, Timestamp)>,
}

impl FeedStarts {
    /// Records that a feed may omit the requests through `sequence` if it starts at `time` or later.
    pub fn record_position(&mut self, time: Timestamp, sequence: Sequence) {
        let is_covered = |&(last_time, last): &(Timestamp, Sequence)| {
            last > sequence || (last == sequence && last_time <= time)
        };
        if self.entries.back().is_some_and(is_covered) {
            return;
        }
        // The block clock can step back slightly.
        while self.entries.pop_back_if(|(last_time, _)| *last_time >= time).is_some() {}
        if self.entries.len() == MAX_ENTRY_COUNT {
            self.entries.pop_front();
        }
        self.entries.push_back((time, sequence));
    }

    /// Records a checkpoint from before this process's start. If the replica has skipped requests
    /// before it, the earlier entries can be outdated by any time, and are removed.
    pub fn record_initial_checkpoint(&mut self, position: Position) {
        if self.entries.back().is_none_or(|&(_, last)| last < position.sequence) {
            self.entries = VecDeque::from([(position.time, position.sequence)]);
        }
    }

    pub fn record_ordered_start(&mut self, block_clock: Timestamp, running_time: Timestamp) {
        self.start_times = Some((block_clock, running_time));
    }

    /// Returns a lower bound of the running time at `time`, if that precedes this process's start.
    ///
    /// At a start of the whole cluster, the block clock can step forward by any amount, so earlier
    /// block times can seem too old. The running time advances by one step at most.
    pub fn compute_min_running_time(&self, time: Timestamp) -> Option<Timestamp> {
        let (block_clock, running_time) = self.start_times?;
        (time < block_clock)
            .then(|| running_time - block_clock.duration_since(time) - MAX_RUNNING_TIME_STEP)
    }

    /// Returns `None` if `time` precedes all entries.
    pub fn find_position(&self, time: Timestamp) -> Option<Sequence> {
        let index = self.entries.partition_point(|&(first_time, _)| first_time <= time);
        Some(self.entries[index.checked_sub(1)?].1)
    }
}

#[cfg(test)]
mod tests {
    use selex_types::{Digest, Height};

    use super::*;

    fn find_positions<const N: usize>(starts: &FeedStarts, times: [u64; N]) -> [Option<u64>; N] {
        times.map(|time| starts.find_position(Timestamp(time)).map(|sequence| sequence.0))
    }

    #[test]
    fn position_applies_from_its_first_record() {
        let mut starts = FeedStarts::default();
        for (time, sequence) in [(10, 1), (20, 1), (30, 5), (40, 3), (50, 6), (49, 7)] {
            starts.record_position(Timestamp(time), Sequence(sequence));
        }
        let expected = [None, Some(1), Some(1), Some(5), Some(7), Some(7)];
        assert_eq!(find_positions(&starts, [9, 10, 29, 48, 49, 50]), expected);
    }

    #[test]
    fn skipped_and_evicted_positions_are_unknown() {
        let mut starts = FeedStarts::default();
        for (time, sequence, expected) in [(10, 1, Some(1)), (20, 1, Some(1)), (30, 2, None)] {
            starts.record_initial_checkpoint(Position {
                height: Height(time),
                block_digest: Digest::ZERO,
                time: Timestamp(time),
                sequence: Sequence(sequence),
            });
            assert_eq!(find_positions(&starts, [15]), [expected]);
        }
        for number in (100..).take(MAX_ENTRY_COUNT) {
            starts.record_position(Timestamp(number), Sequence(number));
        }
        assert_eq!(find_positions(&starts, [99, 100]), [None, Some(100)]);
    }
}

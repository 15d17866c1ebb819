//! Bounds on the differences between the clocks of the machines that recorded histories.
//!
//! A [`ClockSample`] confines the offset between a machine's clock and a replica's to an interval
//! as long as its round trip. The offset is assumed to stay within the extremes of all samples, so
//! a generator takes them before and after its traffic. Each replica that two machines sampled
//! bounds their difference. The median is used, so a lying minority cannot choose the bound.

use std::collections::BTreeMap;
use std::time::Duration;

use selex_types::{ReplicaId, WallTime};

use crate::ClockSample;

/// The range of one machine's clock minus each replica's.
#[derive(Clone, Default)]
pub(crate) struct Clock(BTreeMap<ReplicaId, OffsetRange>);

#[derive(Clone, Copy)]
struct OffsetRange {
    min_us: i64,
    max_us: i64,
}

impl Clock {
    pub fn add_sample(&mut self, sample: &ClockSample) {
        // The offset between the two kinds of time cancels in the comparison of two machines.
        let replica_time = WallTime(sample.replica_time.0);
        let min_us = subtract_timestamps(sample.sent_at, replica_time);
        let max_us = subtract_timestamps(sample.received_at, replica_time);
        let range = self.0.entry(sample.replica).or_insert(OffsetRange { min_us, max_us });
        *range = OffsetRange { min_us: range.min_us.min(min_us), max_us: range.max_us.max(max_us) };
    }

    /// Returns `None` unless both machines sampled some replica.
    fn measure_max_lead_us(&self, other: &Self) -> Option<i64> {
        let mut leads_us = Vec::from_iter(self.0.iter().filter_map(|(replica, range)| {
            Some(range.max_us.saturating_sub(other.0.get(replica)?.min_us))
        }));
        leads_us.sort_unstable();
        leads_us.get(leads_us.len() / 2).copied()
    }
}

pub(crate) fn subtract_timestamps(left: WallTime, right: WallTime) -> i64 {
    left.0.wrapping_sub(right.0) as i64
}

/// For each pair of clocks, the most that the first is ahead of the second. It may be negative.
pub(crate) struct ClockLeads(Vec<Vec<i64>>);

impl ClockLeads {
    /// `assumed_skew` applies to the pairs that have no samples of a common replica.
    pub fn compute(clocks: &[Clock], assumed_skew: Duration) -> Self {
        let assumed_us = assumed_skew.as_micros().try_into().unwrap_or(i64::MAX);
        let get_lead_us = |first: usize, second: usize| match first == second {
            true => 0,
            false => clocks[first].measure_max_lead_us(&clocks[second]).unwrap_or(assumed_us),
        };
        let indexes = || 0..clocks.len();
        let compute_row = |first| indexes().map(|second| get_lead_us(first, second)).collect();
        Self(indexes().map(compute_row).collect())
    }

    pub fn count_clocks(&self) -> usize {
        self.0.len()
    }

    pub fn get_max_lead_us(&self, first: usize, second: usize) -> i64 {
        self.0[first][second]
    }

    /// Returns the widest range that the difference of any two clocks may be in.
    pub fn get_uncertainty_us(&self) -> u64 {
        let pairs =
            (0..self.0.len()).flat_map(|first| (0..first).map(move |second| (first, second)));
        let widths = pairs
            .map(|(first, second)| self.0[first][second].saturating_add(self.0[second][first]));
        widths.fold(0, i64::max) as u64
    }
}

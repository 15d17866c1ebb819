//! Where a request's time goes, as histograms that a replica reports in its status.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The last bucket has no upper bound.
const BUCKET_COUNT: usize = 32;
const FIRST_BOUND_US: u64 = 250;

/// A part of a request's time. After speculation, `Dispatch` through `Execution`
/// overlap `Agreement`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// From the call until its admitted submission, as the client reports it: queues and retries.
    Client,
    /// From the request's arrival to the proposal of its block.
    Pool,
    /// From that proposal until the final block is applied.
    Agreement,
    /// The way to the worker and back.
    Dispatch,
    /// The wait for inputs: for earlier requests, the disk and other workers.
    Inputs,
    /// The wait for a thread, and any time that the thread was preempted.
    Queue,
    /// The CPU time of the execution.
    Execution,
    /// From this replica's reply until it has f + 1 matching receipts.
    Reply,
}

impl Stage {
    /// Every stage with its name in metrics and reports, in the order of a request's way.
    pub const ALL: [(Self, &'static str); 8] = [
        (Self::Client, "client"),
        (Self::Pool, "pool"),
        (Self::Agreement, "agreement"),
        (Self::Dispatch, "dispatch"),
        (Self::Inputs, "inputs"),
        (Self::Queue, "queue"),
        (Self::Execution, "execution"),
        (Self::Reply, "reply"),
    ];
}

/// Counts of durations, in buckets whose bounds are 0.25 ms times 1, 1.5, 2, 3, 4, 6 and so on.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct DurationHistogram {
    counts: [u64; BUCKET_COUNT],
    sum_us: u64,
}

impl DurationHistogram {
    /// Counts one duration.
    pub fn record_duration(&mut self, duration: Duration) {
        let duration_us = u64::try_from(duration.as_micros()).unwrap_or(u64::MAX);
        self.counts[find_bucket(duration_us)] += 1;
        self.sum_us = self.sum_us.saturating_add(duration_us);
    }

    /// Returns the number of durations in the buckets after that of `duration`.
    pub fn count_above(&self, duration: Duration) -> u64 {
        let duration_us = u64::try_from(duration.as_micros()).unwrap_or(u64::MAX);
        self.counts[find_bucket(duration_us) + 1..].iter().sum()
    }

    /// Returns the sum of all durations.
    pub fn get_sum(&self) -> Duration {
        Duration::from_micros(self.sum_us)
    }

    /// Returns the mean of the durations counted since the histogram was `earlier`, if any were.
    pub fn compute_mean_since(&self, earlier: &Self) -> Option<Duration> {
        let count = self.get_count().saturating_sub(earlier.get_count());
        self.sum_us.saturating_sub(earlier.sum_us).checked_div(count).map(Duration::from_micros)
    }

    /// Returns the number of durations.
    pub fn get_count(&self) -> u64 {
        self.counts.iter().fold(0, |sum, &count| sum.saturating_add(count))
    }

    /// Iterates over each bucket's inclusive upper bound, which the last lacks, and its own count.
    pub fn iter_buckets(&self) -> impl Iterator<Item = (Option<Duration>, u64)> {
        let get_bound =
            |index| (index + 1 < BUCKET_COUNT).then(|| Duration::from_micros(get_bound_us(index)));
        (0..BUCKET_COUNT).map(get_bound).zip(self.counts)
    }

    /// Adds what `later` has counted since it was `earlier`.
    pub fn add_growth(&mut self, later: &Self, earlier: &Self) {
        let growth = later
            .counts
            .iter()
            .zip(earlier.counts)
            .map(|(later, earlier)| later.saturating_sub(earlier));
        self.counts
            .iter_mut()
            .zip(growth)
            .for_each(|(count, growth)| *count = count.saturating_add(growth));
        self.sum_us = self.sum_us.saturating_add(later.sum_us.saturating_sub(earlier.sum_us));
    }

    /// Returns the duration that `fraction` of all do not exceed, interpolated within its bucket.
    pub fn estimate_quantile(&self, fraction: f64) -> Duration {
        let (mut remaining, mut lower) = (self.get_count() as f64 * fraction, Duration::ZERO);
        for (upper, count) in self.iter_buckets() {
            let upper = upper.unwrap_or(lower);
            if remaining <= count as f64 {
                return lower + (upper - lower).mul_f64(remaining / count.max(1) as f64);
            }
            (remaining, lower) = (remaining - count as f64, upper);
        }
        lower
    }
}

fn get_bound_us(index: usize) -> u64 {
    (FIRST_BOUND_US + FIRST_BOUND_US / 2 * (index as u64 % 2)) << (index / 2)
}

/// Returns the index of the first bucket whose bound is at least `duration_us`.
fn find_bucket(duration_us: u64) -> usize {
    // In half of the first bound, the bounds are 2, 3, 4, 6, 8 and so on.
    let units = duration_us.saturating_sub(1) / (FIRST_BOUND_US / 2);
    let Some(exponent) = (units / 2).checked_ilog2() else { return 0 };
    (2 * exponent as usize + (units >> exponent) as usize - 1).min(BUCKET_COUNT - 1)
}

/// Defines `$name`, which has one histogram for each value of `$key::ALL`.
macro_rules! define_histograms {
    ($(#[$documentation:meta])* $name:ident, $key:ident) => {
        $(#[$documentation])*
        #[derive(
            Clone, Debug, Default, PartialEq, Eq,
            BorshSerialize, BorshDeserialize, Serialize, Deserialize,
        )]
        pub struct $name([DurationHistogram; $key::ALL.len()]);

        impl $name {
            /// Counts one duration in the histogram of `key`.
            pub fn record_duration(&mut self, key: $key, duration: Duration) {
                self.0[key as usize].record_duration(duration);
            }

            /// Adds what `later` has counted since it was `earlier`.
            pub fn add_growth(&mut self, later: &Self, earlier: &Self) {
                for (index, total) in self.0.iter_mut().enumerate() {
                    total.add_growth(&later.0[index], &earlier.0[index]);
                }
            }

            /// Returns the histogram of `key`.
            pub fn get_histogram(&self, key: $key) -> &DurationHistogram {
                &self.0[key as usize]
            }

            /// Iterates over each histogram, with its name.
            pub fn iter(&self) -> impl Iterator<Item = (&'static str, &DurationHistogram)> {
                $key::ALL.iter().map(|&(key, name)| (name, &self.0[key as usize]))
            }

            /// Returns a copy of each histogram, with its name.
            pub fn to_vec(&self) -> Vec<(&'static str, DurationHistogram)> {
                self.iter().map(|(name, histogram)| (name, *histogram)).collect()
            }
        }
    };
}
pub(crate) use define_histograms;

define_histograms! {
    /// One histogram per [`Stage`], since the coordinator started.
    StageHistograms, Stage
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_bound_is_the_last_duration_of_its_bucket() {
        for index in 0..BUCKET_COUNT - 1 {
            let bound_us = get_bound_us(index);
            assert_eq!([bound_us, bound_us + 1].map(find_bucket), [index, index + 1]);
        }
        assert_eq!([0, u64::MAX].map(find_bucket), [0, BUCKET_COUNT - 1]);
    }

    #[test]
    fn quantiles_of_a_uniform_distribution_are_close_and_ignore_earlier_counts() {
        let mut earlier = DurationHistogram::default();
        earlier.record_duration(Duration::MAX);
        let mut later = earlier;
        (1..=3200).for_each(|step| later.record_duration(Duration::from_micros(10 * step)));
        let mut growth = DurationHistogram::default();
        growth.add_growth(&later, &earlier);
        assert_eq!(growth.get_count(), 3200);
        let quantiles_us =
            [0.0, 0.1, 0.5, 1.0].map(|fraction| growth.estimate_quantile(fraction).as_micros());
        assert_eq!(quantiles_us, [0, 3200, 16_000, 32_000]);
    }
}

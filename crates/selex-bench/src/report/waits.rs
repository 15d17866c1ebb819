//! Exact percentiles of waits.

use super::compute_ratio;
use crate::recording::{RequestKind, RequestSample, RequestState};

/// Sorted durations in microseconds.
pub struct Waits(Vec<u32>);

impl Waits {
    pub fn from_durations(durations_us: impl IntoIterator<Item = u32>) -> Self {
        let mut durations_us = Vec::from_iter(durations_us);
        durations_us.sort_unstable();
        Self(durations_us)
    }

    /// Leaves out failed requests, and duplicates, which are answered without ordering and would lower the percentiles.
    pub fn from_requests<'a>(requests: impl IntoIterator<Item = &'a RequestSample>) -> Self {
        let requests = requests.into_iter().filter(|sample| {
            sample.kind != RequestKind::Duplicate && sample.state != RequestState::Failed
        });
        Self::from_durations(requests.map(|sample| sample.wait_us))
    }

    /// Returns the nearest-rank quantile, or 0 if there are no waits.
    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        let rank = (quantile * self.0.len() as f64).ceil() as usize;
        self.0.get(rank.saturating_sub(1)).map_or(0.0, |&wait_us| f64::from(wait_us) / 1000.0)
    }

    /// Returns 0 if there are no waits.
    pub fn get_mean_ms(&self) -> f64 {
        compute_ratio(self.0.iter().copied().map(u64::from).sum(), self.0.len() as u64) / 1000.0
    }

    pub fn get_p50_and_p99_ms(&self) -> [f64; 2] {
        [0.5, 0.99].map(|quantile| self.get_quantile_ms(quantile))
    }

    pub fn get_max_ms(&self) -> f64 {
        self.get_quantile_ms(1.0)
    }
}

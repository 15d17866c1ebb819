//! The share of the recent replies that no caller waited for anymore.

use std::collections::VecDeque;

use selex_types::{CoordinatorCounters, LocalTime};

use super::STATUS_PERIOD;

struct Sample {
    time: LocalTime,
    late_count: u64,
    total_count: u64,
}

/// The counters of the last [`STATUS_PERIOD`], oldest first.
#[derive(Default)]
pub(super) struct LateReplies(VecDeque<Sample>);

impl LateReplies {
    pub fn add_sample(&mut self, time: LocalTime, counters: &CoordinatorCounters) {
        let late_count = counters.late_reply_count;
        self.0.push_back(Sample {
            time,
            late_count,
            total_count: late_count + counters.timely_reply_count,
        });
        while self.0.pop_front_if(|oldest| oldest.time + STATUS_PERIOD < time).is_some() {}
    }

    pub fn compute_percent(&self) -> u8 {
        let Some((oldest, latest)) = self.0.front().zip(self.0.back()) else { return 0 };
        let late_count = latest.late_count - oldest.late_count;
        (100 * late_count / (latest.total_count - oldest.total_count).max(1)) as u8
    }
}

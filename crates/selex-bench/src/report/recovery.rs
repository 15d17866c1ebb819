//! When the replicas of a fault had rejoined, and when they were repaired.

use selex_types::{ReplicaId, ReplicaStatus, Sequence};

use crate::recording::{StatusSample, convert_to_s, convert_to_us};
use crate::workload::Fault;

/// A replica has caught up once it has applied what any replica had applied this long before.
const MAX_LAG_US: u64 = 500_000;

/// Seconds from the end of a fault, for the last of its replicas. `None` means not yet.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Recovery {
    pub rejoin_s: Option<f64>,
    pub repair_s: Option<f64>,
}

impl Recovery {
    pub fn compute(fault: &Fault, samples: &[StatusSample]) -> Self {
        let end_us = convert_to_us(fault.get_end_s());
        let find_last = |condition: fn(&ReplicaStatus) -> bool| {
            fault.replicas.iter().try_fold(0.0, |last_s: f64, &replica| {
                let time_us = find_caught_up_time_us(samples, replica, end_us, condition)?;
                Some(last_s.max(convert_to_s(time_us - end_us)))
            })
        };
        Self { rejoin_s: find_last(|_| true), repair_s: find_last(holds_all_objects) }
    }
}

/// A demoted replica maintains nothing, so its count of incomplete buckets shows nothing.
fn holds_all_objects(status: &ReplicaStatus) -> bool {
    status.incomplete_bucket_count == 0
        && status.demoted.iter().all(|(id, _)| *id != status.replica)
}

/// A replica that was paused reports itself as ready until it learns that it is behind, so its
/// position is compared with its peers' too.
fn find_caught_up_time_us(
    samples: &[StatusSample],
    replica: ReplicaId,
    end_us: u64,
    condition: fn(&ReplicaStatus) -> bool,
) -> Option<u64> {
    let mut earlier_samples = samples.iter().peekable();
    let mut required_sequence = Sequence(0);
    let own_samples = samples.iter().filter(|sample| sample.status.replica == replica);
    for StatusSample { time_us, status } in own_samples.filter(|sample| sample.time_us >= end_us) {
        let limit_us = end_us.max(time_us.saturating_sub(MAX_LAG_US));
        while let Some(earlier) = earlier_samples.next_if(|sample| sample.time_us < limit_us) {
            required_sequence = required_sequence.max(earlier.status.applied_sequence);
        }
        let has_caught_up = status.applied_sequence >= required_sequence;
        if has_caught_up && status.is_voting && status.is_ready && condition(status) {
            return Some(*time_us);
        }
    }
    None
}

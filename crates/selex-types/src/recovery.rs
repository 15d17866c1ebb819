//! Whether a replica has recovered from its latest start, after which a disk may be old or empty.
//!
//! Such a replica may have claimed versions that it no longer has, as a maintainer or as a substitute.
//! All those claims are for checkpoints before its start height. So they no longer matter once each
//! bucket is complete in a checkpoint at or after that height, on the replica itself or on f + 1 others.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Digest, Height, ReplicaId, ReplicaSet};

/// An unpredictable value that a replica generates at a start. A block that has it is newer than that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StartNonce(pub Digest);

/// A replica's report on its recovery.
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
pub struct RecoveryStatus {
    /// A final block that was proposed after the replica last started, changed its workers or found
    /// a damaged object. `None` until the replica has applied one.
    pub start_height: Option<Height>,
    /// A stable checkpoint through which the replica has all its objects, the history and the
    /// certificates on disk. `None` while it lacks any, or a copy that it may have lost as a substitute
    /// is not known to exist again.
    pub complete_height: Option<Height>,
}

impl RecoveryStatus {
    /// Returns whether the replica is complete in a stable checkpoint from after its own start.
    pub fn is_complete(self) -> bool {
        self.start_height.is_some() && self.complete_height >= self.start_height
    }
}

/// Returns the replicas of `reports` that are not complete after their own start. No report affects
/// another replica, since f of them may be false.
pub fn find_unrecovered_replicas(reports: &[(ReplicaId, RecoveryStatus)]) -> ReplicaSet {
    let unrecovered = reports.iter().filter(|(_, report)| !report.is_complete());
    unrecovered.map(|&(replica, _)| replica).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `heights` has each replica's start height and complete height, with 0 for `None`.
    fn list_unrecovered(heights: [(u64, u64); 4]) -> Vec<u8> {
        let to_height = |height| (height > 0).then_some(Height(height));
        let reports = heights.map(|(start, complete)| RecoveryStatus {
            start_height: to_height(start),
            complete_height: to_height(complete),
        });
        let reports: Vec<_> = (0..).map(ReplicaId).zip(reports).collect();
        let unrecovered = find_unrecovered_replicas(&reports);
        unrecovered.iter().map(|replica| replica.0).collect()
    }

    #[test]
    fn replica_must_be_complete_after_its_own_start() {
        for report in [(0, 90), (50, 0), (50, 49)] {
            assert_eq!(list_unrecovered([(1, 90), (1, 90), (1, 90), report]), [3]);
        }
        assert_eq!(list_unrecovered([(1, 90), (1, 90), (1, 90), (50, 50)]), [0; 0]);
    }

    #[test]
    fn extreme_heights_of_one_replica_affect_no_other() {
        for report in [(u64::MAX, u64::MAX), (1, 1), (90, u64::MAX)] {
            assert_eq!(list_unrecovered([(9, 80), (9, 80), (9, 90), report]), [0; 0]);
        }
    }
}

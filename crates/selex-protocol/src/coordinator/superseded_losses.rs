//! Lost versions from before the stable checkpoint, for the readers of leased checkpoints.
//!
//! Each failed write of a lost object leaves a newer lost version. No search finds the earlier one
//! again, because only the stable checkpoint's versions have a known digest.

use std::collections::{BTreeSet, VecDeque};

use selex_types::{ObjectVersion, Sequence};

/// Beyond it, the earliest versions are kept, since the oldest lease needs them.
const MAX_VERSION_COUNT: usize = 1 << 20;

#[derive(Default)]
pub(super) struct SupersededLosses {
    versions: BTreeSet<ObjectVersion>,
    /// Each of `versions`, with the last request of the checkpoint that superseded it.
    expiries: VecDeque<(Sequence, ObjectVersion)>,
}

impl SupersededLosses {
    pub fn contains(&self, key: ObjectVersion) -> bool {
        self.versions.contains(&key)
    }

    pub fn record_version(&mut self, key: ObjectVersion, stable_sequence: Sequence) {
        if self.versions.len() < MAX_VERSION_COUNT && self.versions.insert(key) {
            self.expiries.push_back((stable_sequence, key));
        }
    }

    /// Removes the versions that no checkpoint from `pruned_sequence` on has.
    pub fn prune_versions(&mut self, pruned_sequence: Sequence) {
        let count = self.expiries.partition_point(|&(sequence, _)| sequence <= pruned_sequence);
        for (_, key) in self.expiries.drain(..count) {
            self.versions.remove(&key);
        }
    }
}

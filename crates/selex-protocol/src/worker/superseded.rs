//! The versions that a worker's open persist jobs no longer need.

use selex_types::{BucketId, ObjectId, ObjectVersion, Sequence, get_bucket};

use crate::HashMap;

/// The position of a job in the order of arrival.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobNumber(pub u64);

#[derive(Default)]
pub struct SupersededVersions {
    pub bucket_count: u16,
    /// Older versions of each object are superseded.
    stable_versions: HashMap<ObjectId, Sequence>,
    releases: HashMap<BucketId, (Sequence, JobNumber)>,
}

impl SupersededVersions {
    pub fn record_stable_version(&mut self, key: ObjectVersion) {
        let stable = self.stable_versions.entry(key.object).or_default();
        *stable = key.version.max(*stable);
    }

    /// Releases the versions of `bucket` up to `sequence`, for the jobs before `next_job`.
    pub fn record_release(&mut self, bucket: BucketId, sequence: Sequence, next_job: JobNumber) {
        self.releases.insert(bucket, (sequence, next_job));
    }

    pub fn contains(
        &self,
        ObjectVersion { object, version }: ObjectVersion,
        job: JobNumber,
    ) -> bool {
        let is_released = || {
            let release = self.releases.get(&get_bucket(object, self.bucket_count));
            release.is_some_and(|&(sequence, next_job)| version <= sequence && job < next_job)
        };
        self.has_later_stable_version(object, version)
            || (!self.releases.is_empty() && is_released())
    }

    /// Returns whether a later version than `key` is stable, and no release includes `key`.
    pub fn is_usable_base(&self, ObjectVersion { object, version }: ObjectVersion) -> bool {
        self.has_later_stable_version(object, version)
            && (self.releases.get(&get_bucket(object, self.bucket_count)))
                .is_none_or(|&(sequence, _)| sequence < version)
    }

    fn has_later_stable_version(&self, object: ObjectId, version: Sequence) -> bool {
        self.stable_versions.get(&object).is_some_and(|&stable| version < stable)
    }

    pub fn clear(&mut self) {
        *self = Self { bucket_count: self.bucket_count, ..Self::default() };
    }
}

//! The versions that a worker's open persist jobs no longer need.

use selex_types::{BucketId, BucketSet, ObjectId, ObjectVersion, Sequence, get_bucket};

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
    /// The buckets that have had a job since their last release. No release would delete a base in another.
    held_buckets: BucketSet,
}

impl SupersededVersions {
    pub fn record_stable_version(&mut self, key: ObjectVersion) {
        let stable = self.stable_versions.entry(key.object).or_default();
        *stable = key.version.max(*stable);
    }

    pub fn record_job_entry(&mut self, object: ObjectId) {
        self.held_buckets.insert(get_bucket(object, self.bucket_count));
    }

    pub fn remove_held_bucket(&mut self, bucket: BucketId) {
        self.held_buckets.remove(bucket);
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

    /// Returns whether a later version than `key` is stable, its bucket is held, and no release includes `key`.
    pub fn is_usable_base(&self, ObjectVersion { object, version }: ObjectVersion) -> bool {
        let bucket = get_bucket(object, self.bucket_count);
        self.has_later_stable_version(object, version)
            && self.held_buckets.contains(bucket)
            && self.releases.get(&bucket).is_none_or(|&(sequence, _)| sequence < version)
    }

    fn has_later_stable_version(&self, object: ObjectId, version: Sequence) -> bool {
        self.stable_versions.get(&object).is_some_and(|&stable| version < stable)
    }

    pub fn clear(&mut self) {
        (self.stable_versions, self.releases) = Default::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn base_is_usable_only_between_a_job_and_a_release_of_its_bucket() {
        let mut superseded = SupersededVersions { bucket_count: 9, ..Default::default() };
        let key = ObjectVersion { object: ObjectId(6), version: Sequence(82) };
        superseded.record_stable_version(ObjectVersion { version: Sequence(90), ..key });
        assert!(!superseded.is_usable_base(key));
        superseded.record_job_entry(key.object);
        assert!(superseded.is_usable_base(key));
        superseded.remove_held_bucket(get_bucket(key.object, 9));
        assert!(!superseded.is_usable_base(key));
    }
}

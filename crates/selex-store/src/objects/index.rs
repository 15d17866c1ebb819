//! The in-memory index: every stored version, and how much of each segment is in use.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};
use rayon::prelude::*;
use selex_types::{BucketId, ObjectId, ObjectVersion, Sequence, get_bucket};
use smallvec::SmallVec;

use super::damage::UnreadablePages;
use super::segments::{Extent, SegmentId};
use super::version::StoredVersion;

#[derive(Clone, Copy, Default)]
pub(super) struct SegmentUsage {
    pub file_bytes: u64,
    pub live_bytes: u64,
}

/// An object's versions, in ascending order. The usual single one is inline, so a lookup follows no pointer.
pub(super) type VersionList = SmallVec<[StoredVersion; 1]>;
/// No list is empty.
pub(super) type Bucket = HashMap<ObjectId, VersionList>;

pub(super) struct Index {
    buckets: Vec<Bucket>,
    object_count: usize,
    /// The objects that have more than one version, and so the only ones that pruning visits.
    multi_version_objects: HashSet<ObjectId>,
    segments: BTreeMap<SegmentId, SegmentUsage>,
    record_bytes: u64,
    newest_sequence: Sequence,
    /// The newest version that the store had when it was bound to its cluster. The versions up to it
    /// may be another cluster's, so each supersedes older ones only once it is in `confirmed_keys`.
    adopted_sequence: Sequence,
    confirmed_keys: BTreeSet<ObjectVersion>,
    pub unreadable_pages: UnreadablePages,
}

impl Index {
    /// `files` has each segment's length. `filter_bucket` must leave only pages within them. It runs in
    /// the same pass as the sums, while the bucket is in the processor's cache.
    pub fn new(
        files: &BTreeMap<SegmentId, u64>,
        mut buckets: Vec<Bucket>,
        filter_bucket: impl Fn(&mut Bucket) + Sync,
    ) -> Self {
        let create_usage = |(&id, &file_bytes)| (id, SegmentUsage { file_bytes, live_bytes: 0 });
        let mut index = Self {
            buckets: Vec::new(),
            object_count: 0,
            multi_version_objects: HashSet::default(),
            segments: files.iter().map(create_usage).collect(),
            record_bytes: 0,
            newest_sequence: Sequence(0),
            adopted_sequence: Sequence(0),
            confirmed_keys: BTreeSet::new(),
            unreadable_pages: UnreadablePages::default(),
        };
        let add_bucket = |totals: Totals, bucket: &mut Bucket| {
            filter_bucket(bucket);
            totals.add_bucket(bucket)
        };
        for totals in buckets.par_iter_mut().fold(Totals::default, add_bucket).collect::<Vec<_>>() {
            for (id, usage) in totals.segments {
                index.segments.entry(id).or_default().live_bytes += usage.live_bytes;
            }
            index.record_bytes += totals.record_bytes;
            index.newest_sequence = index.newest_sequence.max(totals.newest_sequence);
            index.multi_version_objects.extend(totals.multi_version_objects);
        }
        Self { object_count: buckets.iter().map(Bucket::len).sum(), buckets, ..index }
    }

    pub fn segments(&self) -> &BTreeMap<SegmentId, SegmentUsage> {
        &self.segments
    }

    pub fn object_count(&self) -> usize {
        self.object_count
    }

    /// About how many bytes the records of all objects take.
    pub fn record_bytes(&self) -> u64 {
        self.record_bytes
    }

    pub fn sum_usage(&self) -> SegmentUsage {
        self.segments.values().fold(SegmentUsage::default(), |sum, usage| SegmentUsage {
            file_bytes: sum.file_bytes + usage.file_bytes,
            live_bytes: sum.live_bytes + usage.live_bytes,
        })
    }

    pub fn get_versions(&self, object: ObjectId) -> &[StoredVersion] {
        self.buckets[self.get_bucket_index(object)].get(&object).map_or(&[], VersionList::as_slice)
    }

    /// Returns the newest version that is not newer than `key`.
    pub fn find_version(&self, key: ObjectVersion) -> Option<&StoredVersion> {
        self.get_versions(key.object).iter().rfind(|stored| stored.sequence <= key.version)
    }

    /// Iterates over all objects, in any order.
    pub fn iter_objects(&self) -> impl Iterator<Item = (ObjectId, &[StoredVersion])> {
        self.buckets.iter().flatten().map(|(&object, versions)| (object, versions.as_slice()))
    }

    /// Iterates in a fixed order over the objects that follow `cursor`, or over all. It sorts each
    /// bucket that it enters.
    pub fn iter_after(
        &self,
        cursor: Option<ObjectId>,
    ) -> impl Iterator<Item = (ObjectId, &[StoredVersion])> {
        let first_index = cursor.map_or(0, |object| self.get_bucket_index(object));
        self.buckets[first_index..].iter().enumerate().flat_map(move |(offset, bucket)| {
            let entries = bucket.iter().filter(|&(&object, _)| offset > 0 || Some(object) > cursor);
            let mut entries = Vec::from_iter(entries.map(|(&id, versions)| (id, &versions[..])));
            entries.sort_unstable_by_key(|&(object, _)| object);
            entries
        })
    }

    /// Lists the newest version up to `sequence` of each object that also has an older one.
    pub fn list_superseding_versions(&self, sequence: Sequence) -> Vec<ObjectVersion> {
        let find_newest = |&object: &ObjectId| {
            let newer = self.get_versions(object)[1..].iter();
            let mut keys = newer.map(|stored| ObjectVersion { object, version: stored.sequence });
            keys.rfind(|key| key.version <= sequence && self.is_confirmed(*key))
        };
        self.multi_version_objects.iter().filter_map(find_newest).collect()
    }

    /// Returns the newest version that the store has had since it was opened, or 0.
    pub fn find_newest_sequence(&self) -> Sequence {
        self.newest_sequence
    }

    pub fn set_adopted_sequence(&mut self, sequence: Sequence) {
        self.adopted_sequence = sequence;
    }

    /// Returns whether the stored version `key` is known to be one of this cluster.
    pub fn is_confirmed(&self, key: ObjectVersion) -> bool {
        key.version > self.adopted_sequence || self.confirmed_keys.contains(&key)
    }

    /// Records that the stored version `key` is one of this cluster, if it has any to supersede.
    pub fn confirm_version(&mut self, key: ObjectVersion) {
        if !self.is_confirmed(key) && self.multi_version_objects.contains(&key.object) {
            self.confirmed_keys.insert(key);
        }
    }

    pub fn list_bucket(&self, bucket: BucketId) -> Vec<ObjectId> {
        self.buckets[bucket.index()].keys().copied().collect()
    }

    /// Adds `version`, in place of any with the same sequence. Returns whether there was one.
    pub fn insert_version(&mut self, object: ObjectId, version: StoredVersion) -> bool {
        let is_replaced = |stored: &StoredVersion| stored.sequence == version.sequence;
        let has_replaced = self.get_versions(object).iter().any(is_replaced)
            && self.remove_versions(object, is_replaced).is_some();
        let bucket_index = self.get_bucket_index(object);
        let versions = self.buckets[bucket_index].entry(object).or_default();
        self.object_count += usize::from(versions.is_empty());
        add_usage(&mut self.segments, &version, versions);
        self.record_bytes += version.estimate_record_bytes();
        let position = versions.partition_point(|stored| stored.sequence < version.sequence);
        self.newest_sequence = self.newest_sequence.max(version.sequence);
        versions.reserve_exact(1);
        versions.insert(position, version);
        self.multi_version_objects.extend((versions.len() == 2).then_some(object));
        has_replaced
    }

    /// Removes the versions that match `predicate`. Returns the page bytes that this frees, or
    /// `None` if no version matches.
    pub fn remove_versions(
        &mut self,
        object: ObjectId,
        predicate: impl Fn(&StoredVersion) -> bool,
    ) -> Option<u64> {
        let bucket_index = self.get_bucket_index(object);
        let versions = self.buckets[bucket_index].get_mut(&object)?;
        let mut freed_bytes = None;
        while let Some(position) = versions.iter().position(&predicate) {
            let version = versions.remove(position);
            self.confirmed_keys.remove(&ObjectVersion { object, version: version.sequence });
            self.record_bytes -= version.estimate_record_bytes();
            let freed_bytes = freed_bytes.get_or_insert(0);
            for Extent { segment, length, .. } in version.iter_exclusive_extents(versions) {
                self.segments.entry(segment).or_default().live_bytes -= u64::from(length);
                *freed_bytes += u64::from(length);
            }
        }
        versions.shrink_to_fit();
        if freed_bytes.is_some() && versions.len() < 2 {
            self.multi_version_objects.remove(&object);
        }
        if versions.is_empty() {
            let bucket = &mut self.buckets[bucket_index];
            bucket.remove(&object);
            if bucket.is_empty() {
                bucket.shrink_to_fit();
            }
            self.object_count -= 1;
        }
        freed_bytes
    }

    /// Removes and returns the segments before `end` that no version refers to.
    pub fn take_unused_segments(&mut self, end: SegmentId) -> Vec<SegmentId> {
        let unused = self.segments.extract_if(..end, |_, usage| usage.live_bytes == 0);
        unused.map(|(segment, _)| segment).collect()
    }

    fn get_bucket_index(&self, object: ObjectId) -> usize {
        get_bucket(object, self.buckets.len() as u16).index()
    }
}

/// What an [`Index`] derives from some of its buckets.
#[derive(Default)]
struct Totals {
    segments: BTreeMap<SegmentId, SegmentUsage>,
    record_bytes: u64,
    newest_sequence: Sequence,
    multi_version_objects: Vec<ObjectId>,
}

impl Totals {
    fn add_bucket(self, bucket: &Bucket) -> Self {
        let mut totals = self;
        for (&object, versions) in bucket {
            for (position, version) in versions.iter().enumerate() {
                add_usage(&mut totals.segments, version, &versions[..position]);
                totals.record_bytes += version.estimate_record_bytes();
                totals.newest_sequence = totals.newest_sequence.max(version.sequence);
            }
            totals.multi_version_objects.extend((versions.len() > 1).then_some(object));
        }
        totals
    }
}

fn add_usage(
    segments: &mut BTreeMap<SegmentId, SegmentUsage>,
    version: &StoredVersion,
    others: &[StoredVersion],
) {
    for extent in version.iter_exclusive_extents(others) {
        let usage = segments.entry(extent.segment).or_default();
        usage.live_bytes += u64::from(extent.length);
        usage.file_bytes = usage.file_bytes.max(extent.get_end());
    }
}

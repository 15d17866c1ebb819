//! Chooses which pages to move so that sparse segments become unused.
//!
//! Compaction runs while garbage exceeds the live bytes divided by some k, and empties the sparsest
//! segment first. At most k / (k + 1) of that segment is then live, so copying k bytes per freed byte
//! keeps up.

use selex_types::{DiskSpace, ObjectId};

use super::index::Index;
use super::segments::{SEGMENT_BYTES, SegmentId};
use super::version::StoredVersion;

/// Bounds the burst after a large deletion. Less garbage than one step is tolerated, unless the disk is full.
pub(super) const MAX_STEP_BYTES: u64 = 2 * SEGMENT_BYTES as u64;
/// The garbage that a full disk tolerates.
const MIN_FULL_GARBAGE_BYTES: u64 = MAX_STEP_BYTES / 16;

#[derive(Default)]
pub(super) struct Compaction {
    segment: SegmentId,
    /// The objects that may still have pages in `segment`, last in the file first.
    objects: Vec<ObjectId>,
}

impl Compaction {
    /// Returns how many bytes to copy after a deletion has freed `freed_bytes`.
    pub fn compute_budget(freed_bytes: u64, space: DiskSpace) -> u64 {
        (get_garbage_divisor(space) * freed_bytes).min(MAX_STEP_BYTES)
    }

    pub fn is_segment_finished(&self) -> bool {
        self.objects.is_empty()
    }

    /// Returns the next object whose pages should leave the returned segment.
    pub fn select_object(
        &mut self,
        index: &Index,
        active_segment: SegmentId,
        space: DiskSpace,
    ) -> Option<(ObjectId, SegmentId)> {
        if !self.is_segment_finished() && index.unreadable_pages.affects_segment(self.segment) {
            self.objects.clear();
            return None;
        }
        if self.is_segment_finished() {
            self.segment = select_segment(index, active_segment, space)?;
            self.objects = list_objects(index, self.segment);
        }
        Some((self.objects.pop()?, self.segment))
    }
}

/// Returns whether to seal `active_segment`, so that its garbage can be freed. On a full disk, the
/// writes that would fill it may never come.
pub(super) fn is_seal_due(index: &Index, active_segment: SegmentId, space: DiskSpace) -> bool {
    space >= DiskSpace::Full
        && index.segments().get(&active_segment).is_some_and(|usage| {
            usage.file_bytes.saturating_sub(usage.live_bytes) > MIN_FULL_GARBAGE_BYTES
        })
}

/// Returns k.
fn get_garbage_divisor(space: DiskSpace) -> u64 {
    match space {
        DiskSpace::Sufficient => 2,
        DiskSpace::Low | DiskSpace::Critical => 8,
        DiskSpace::Full | DiskSpace::Exhausted => 64,
    }
}

fn select_segment(index: &Index, active_segment: SegmentId, space: DiskSpace) -> Option<SegmentId> {
    // Segments without live bytes are removed by the next sync, and need no copying.
    let sealed = index.segments().range(..active_segment).filter(|&(&segment, usage)| {
        usage.live_bytes > 0 && !index.unreadable_pages.affects_segment(segment)
    });
    let garbage =
        sealed.clone().map(|(_, usage)| usage.file_bytes.saturating_sub(usage.live_bytes));
    let min_bytes = if space >= DiskSpace::Full { MIN_FULL_GARBAGE_BYTES } else { MAX_STEP_BYTES };
    if garbage.sum::<u64>()
        <= min_bytes.max(index.sum_usage().live_bytes / get_garbage_divisor(space))
    {
        return None;
    }
    let sparsest = sealed.min_by_key(|(_, usage)| (usage.live_bytes << 16) / usage.file_bytes);
    sparsest.map(|(&segment, _)| segment)
}

/// Scans the index, which is cheaper than maintaining a reverse map for so rare a question.
fn list_objects(index: &Index, segment: SegmentId) -> Vec<ObjectId> {
    let mut objects: Vec<(u32, ObjectId)> = index
        .iter_objects()
        .filter_map(|(object, versions)| {
            let mut extents = versions.iter().flat_map(StoredVersion::iter_extents);
            Some((extents.find(|extent| extent.segment == segment)?.offset, object))
        })
        .collect();
    objects.sort_unstable();
    objects.into_iter().rev().map(|(_, object)| object).collect()
}

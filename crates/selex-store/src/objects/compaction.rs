//! Chooses which pages to move so that sparse segments become unused.
//!
//! Compaction runs while garbage exceeds half of the live bytes, and empties the sparsest segment
//! first. That segment is then under two thirds full, so copying two bytes per freed byte keeps up.

use selex_types::ObjectId;

use super::index::Index;
use super::segments::{SEGMENT_BYTES, SegmentId};

const COPIED_BYTES_PER_FREED_BYTE: u64 = 2;
/// Bounds the burst after a large deletion.
const MAX_STEP_BYTES: u64 = 2 * SEGMENT_BYTES as u64;
/// Garbage that is tolerated regardless of the live size.
const MIN_GARBAGE_BYTES: u64 = 2 * SEGMENT_BYTES as u64;

#[derive(Default)]
pub(super) struct Compaction {
    segment: SegmentId,
    /// The objects that may still have pages in `segment`, last in the file first.
    objects: Vec<ObjectId>,
}

impl Compaction {
    /// Returns how many bytes to copy after a deletion has freed `freed_bytes`.
    pub fn compute_budget(freed_bytes: u64) -> u64 {
        (COPIED_BYTES_PER_FREED_BYTE * freed_bytes).min(MAX_STEP_BYTES)
    }

    pub fn is_segment_finished(&self) -> bool {
        self.objects.is_empty()
    }

    /// Returns the next object whose pages should leave the returned segment.
    pub fn select_object(
        &mut self,
        index: &Index,
        active_segment: SegmentId,
    ) -> Option<(ObjectId, SegmentId)> {
        if self.is_segment_finished() {
            self.segment = select_segment(index, active_segment)?;
            self.objects = list_objects(index, self.segment);
        }
        Some((self.objects.pop()?, self.segment))
    }
}

fn select_segment(index: &Index, active_segment: SegmentId) -> Option<SegmentId> {
    // Segments without live bytes are removed by the next sync, and need no copying.
    let sealed = index.segments().range(..active_segment).filter(|(_, usage)| usage.live_bytes > 0);
    let garbage =
        sealed.clone().map(|(_, usage)| usage.file_bytes.saturating_sub(usage.live_bytes));
    if garbage.sum::<u64>() <= MIN_GARBAGE_BYTES.max(index.sum_usage().live_bytes / 2) {
        return None;
    }
    let sparsest = sealed.min_by_key(|(_, usage)| (usage.live_bytes << 16) / usage.file_bytes);
    sparsest.map(|(&segment, _)| segment)
}

/// Scans the index, which is cheaper than maintaining a reverse map for so rare a question.
fn list_objects(index: &Index, segment: SegmentId) -> Vec<ObjectId> {
    let mut objects: Vec<(u32, ObjectId)> = index
        .iter_after(None)
        .filter_map(|(object, versions)| {
            let mut pages = versions.iter().flat_map(|version| &version.pages);
            Some((pages.find(|page| page.extent.segment == segment)?.extent.offset, object))
        })
        .collect();
    objects.sort_unstable();
    objects.into_iter().rev().map(|(_, object)| object).collect()
}

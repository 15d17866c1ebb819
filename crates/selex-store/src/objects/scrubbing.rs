//! Verifies what the next start would read: the pages and the journal, on the device and by path.

use std::collections::VecDeque;

use selex_types::limits::MIN_SCRUB_BYTES;
use selex_types::{ObjectId, ObjectVersion};

use super::{Loaded, ObjectStore};
use crate::error::Result;
use crate::journal::FrameRange;

/// How many objects a scrub lists at a time.
const LISTED_OBJECT_COUNT: usize = 64;

/// A pass through the frames that the journal had at the pass's first step.
#[derive(Debug, Default)]
pub struct JournalScrub {
    remaining_ranges: Option<Vec<FrameRange>>,
}

impl JournalScrub {
    pub fn is_finished(&self) -> bool {
        self.remaining_ranges.as_ref().is_some_and(Vec::is_empty)
    }
}

impl ObjectStore {
    /// Verifies about `byte_budget` more bytes of a pass through all versions, and returns the
    /// objects of which it found a damaged version. `cursor` is the last verified object: `None`
    /// before the pass, and again after it.
    pub fn scrub_versions(
        &self,
        cursor: &mut Option<ObjectId>,
        mut byte_budget: u64,
    ) -> Result<Vec<ObjectId>> {
        self.shared.directory.verify_path()?;
        let mut damaged_objects = Vec::new();
        let mut next_objects = VecDeque::new();
        while byte_budget > 0 {
            let index = self.shared.index.read();
            if next_objects.is_empty() {
                let objects = index.iter_after(*cursor).map(|(object, _)| object);
                next_objects.extend(objects.take(LISTED_OBJECT_COUNT));
            }
            *cursor = next_objects.pop_front();
            let Some(object) = *cursor else { break };
            let versions = index.get_versions(object).to_vec();
            drop(index);
            for stored in versions {
                let key = ObjectVersion { object, version: stored.sequence };
                let loaded = self.load_device_version(key)?;
                damaged_objects.extend((loaded == Loaded::Damaged).then_some(object));
                let page_bytes = stored.iter_extents().map(|extent| u64::from(extent.length));
                byte_budget =
                    byte_budget.saturating_sub(page_bytes.sum::<u64>().max(MIN_SCRUB_BYTES));
            }
        }
        damaged_objects.dedup();
        Ok(damaged_objects)
    }

    /// Verifies about `byte_budget` more bytes of `pass`, and rewrites damaged files from memory.
    /// Returns whether it found damage.
    pub fn scrub_journal(&self, pass: &mut JournalScrub, mut byte_budget: u64) -> Result<bool> {
        let directory = &self.shared.directory;
        let mut is_damaged = false;
        let ranges = match &mut pass.remaining_ranges {
            Some(ranges) => ranges,
            empty => {
                is_damaged = directory.scrub_markers()?;
                empty.insert(self.apply_change(|writer| Ok(writer.list_journal_ranges()))?)
            }
        };
        while byte_budget > 0
            && let Some(range) = ranges.pop()
        {
            byte_budget = byte_budget.saturating_sub(range.get_byte_count().max(MIN_SCRUB_BYTES));
            if !range.verify_frames(directory)? {
                is_damaged |= self.apply_change(|writer| writer.repair_journal(&range))?;
                // A rewrite has replaced this range, and so all older ones.
                ranges.clear();
            }
        }
        Ok(is_damaged)
    }
}

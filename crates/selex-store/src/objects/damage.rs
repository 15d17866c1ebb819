//! What the store does about a page that a read did not return intact.
//!
//! Only wrong bytes remove a version. A page that cannot be read may be intact, and the last copy. Its
//! versions count as absent, but keep their records and pages until they are written again or deleted.

use std::collections::{BTreeMap, BTreeSet};

use selex_types::{ObjectEntry, ObjectId, ObjectVersion};

use super::segments::{Extent, SegmentId};
use super::version::StoredVersion;
use super::{Loaded, ObjectStore, verify_contents};
use crate::error::Result;

/// The most versions that one call of [`ObjectStore::retry_unreadable_pages`] reads.
const MAX_RETRY_COUNT: usize = 256;

/// The pages whose last read failed, each with its object. A restart empties it.
#[derive(Default)]
pub(super) struct UnreadablePages {
    pages: BTreeMap<(SegmentId, u32), (ObjectId, Extent)>,
    /// The least key of the next retry.
    cursor: (SegmentId, u32),
}

impl UnreadablePages {
    /// Returns whether the page was not yet known to be unreadable.
    pub fn insert(&mut self, object: ObjectId, extent: Extent) -> bool {
        self.pages.insert((extent.segment, extent.offset), (object, extent)).is_none()
    }

    pub fn remove(&mut self, extent: Extent) {
        self.pages.remove(&(extent.segment, extent.offset));
    }

    pub fn contains(&self, extent: Extent) -> bool {
        self.pages.contains_key(&(extent.segment, extent.offset))
    }

    pub fn affects_version(&self, version: &StoredVersion) -> bool {
        !self.pages.is_empty() && version.iter_extents().any(|extent| self.contains(extent))
    }

    pub fn affects_segment(&self, segment: SegmentId) -> bool {
        self.pages.range((segment, 0)..=(segment, u32::MAX)).next().is_some()
    }

    /// Returns each page in turn.
    fn select_next_page(&mut self) -> Option<(ObjectId, Extent)> {
        let (&(segment, offset), &page) =
            self.pages.range(self.cursor..).chain(&self.pages).next()?;
        self.cursor = (segment, offset.saturating_add(1));
        Some(page)
    }
}

impl ObjectStore {
    /// Returns the objects in which a load, a scrub or compaction has found damage since the last call.
    pub fn take_damaged_objects(&self) -> BTreeSet<ObjectId> {
        std::mem::take(&mut self.shared.damaged_objects.lock())
    }

    /// Returns whether a load of `entry` fails only for read errors, so that its bytes may be intact.
    pub fn has_unreadable_copy(&self, entry: &ObjectEntry) -> bool {
        let index = self.shared.index.read();
        let stored = index.find_version(entry.key()).filter(|stored| {
            stored.digest == entry.digest && index.unreadable_pages.affects_version(stored)
        });
        let Some(extents) = stored.map(StoredVersion::list_extents) else { return false };
        drop(index);
        !extents.into_iter().any(|extent| self.shared.reader.is_page_missing(extent))
    }

    /// Reads unreadable pages again until one fails. The versions of the others are present again.
    pub fn retry_unreadable_pages(&self) -> Result<()> {
        for _ in 0..MAX_RETRY_COUNT {
            if self.shared.index.read().unreadable_pages.pages.is_empty() {
                break;
            }
            let mut index = self.shared.index.write();
            let Some((object, extent)) = index.unreadable_pages.select_next_page() else { break };
            let mut versions = index.get_versions(object).iter();
            let Some(stored) = versions.rfind(|stored| stored.list_extents().contains(&extent))
            else {
                index.unreadable_pages.remove(extent);
                continue;
            };
            let key = ObjectVersion { object, version: stored.sequence };
            drop(index);
            if !matches!(self.load_device_version(key)?, Loaded::Found { .. }) {
                break;
            }
        }
        Ok(())
    }

    /// Like [`Self::load_version`], but returns what a process would read after a reboot.
    pub(super) fn load_device_version(&self, at_most: ObjectVersion) -> Result<Loaded> {
        self.read_version(at_most, true)
    }

    /// Loads a version, and handles its damage.
    pub(super) fn read_version(
        &self,
        at_most: ObjectVersion,
        bypasses_cache: bool,
    ) -> Result<Loaded> {
        loop {
            let index = self.shared.index.read();
            let Some(stored) = index.find_version(at_most).cloned() else {
                return Ok(Loaded::Absent);
            };
            let was_unreadable = index.unreadable_pages.affects_version(&stored);
            drop(index);
            let extents = stored.list_extents();
            let contents = match bypasses_cache {
                true => self.shared.reader.read_device_pages(&extents)?,
                false => self.shared.reader.read_pages(&extents)?,
            };
            let is_incomplete =
                |(extent, bytes): &(&Extent, &Vec<u8>)| bytes.len() != usize::from(extent.length);
            let unreadable = extents.iter().zip(&contents).filter(is_incomplete);
            let unreadable = Vec::from_iter(unreadable.map(|(&extent, _)| extent));
            match verify_contents(&stored, contents) {
                Ok(loaded) => {
                    if was_unreadable && bypasses_cache {
                        let unreadable_pages = &mut self.shared.index.write().unreadable_pages;
                        extents.into_iter().for_each(|extent| unreadable_pages.remove(extent));
                    }
                    return Ok(loaded);
                }
                Err(indexes) => {
                    if let Some(loaded) =
                        self.handle_damage(at_most.object, &stored, &indexes, &unreadable)?
                    {
                        return Ok(loaded);
                    }
                }
            }
        }
    }

    /// Marks the `unreadable` extents. Without any, it removes `stored` and the versions that share an
    /// extent of its damaged pages. A version that a further read returns intact, as from the page
    /// cache, is written again.
    ///
    /// Returns `None` if `stored` was moved or deleted during the read, which may have failed for that
    /// reason alone.
    fn handle_damage(
        &self,
        object: ObjectId,
        stored: &StoredVersion,
        damaged_indexes: &[usize],
        unreadable: &[Extent],
    ) -> Result<Option<Loaded>> {
        self.apply_change(|writer| {
            let mut versions = self.shared.index.read().get_versions(object).to_vec();
            if !versions.contains(stored) {
                return Ok(None);
            }
            versions.retain(|other| {
                let is_shared = |&index: &usize| {
                    stored.pages[index].iter_extents().any(|extent| other.has_extent(index, extent))
                };
                other == stored || damaged_indexes.iter().any(is_shared)
            });
            if unreadable.is_empty() {
                writer.remove_versions(object, |other| versions.contains(other));
            } else {
                let unreadable_pages = &mut self.shared.index.write().unreadable_pages;
                if unreadable
                    .iter()
                    .filter(|&&extent| unreadable_pages.insert(object, extent))
                    .count()
                    == 0
                {
                    return Ok(Some(Loaded::Absent));
                }
            }
            self.shared.damaged_objects.lock().insert(object);
            for affected in &versions {
                let contents = self.shared.reader.read_pages(&affected.list_extents())?;
                if let Ok(Loaded::Found { version, object: intact }) =
                    verify_contents(affected, contents)
                {
                    writer.restore_version(ObjectVersion { object, version }, &intact)?;
                }
            }
            // Otherwise a restart would report a removed version as present again.
            writer.sync()?;
            Ok(Some(Loaded::Damaged))
        })
    }
}

//! Immutable object versions in a log-structured page store.
//!
//! Pages are appended to segments, and the versions of an object share their unchanged pages. A page
//! with few changes is stored as a diff from a whole one (journal/page-diffs.md). An index in memory
//! lists each version's pages, and a journal makes the index durable.

mod bulk;
mod compaction;
mod damage;
mod index;
mod pacing;
mod recovery;
mod scrubbing;
mod segments;
mod version;
mod writer;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

pub use bulk::BulkLoader;
use parking_lot::{Mutex, RwLock};
pub use scrubbing::JournalScrub;
use selex_types::limits::PAGE_BYTES;
use selex_types::{
    BucketId, ClusterId, Digest, DiskSpace, Object, ObjectEntry, ObjectId, ObjectPatch,
    ObjectVersion, Page, Sequence,
};

use self::compaction::{Compaction, MAX_STEP_BYTES};
use self::index::Index;
use self::segments::SegmentReader;
use self::version::StoredVersion;
use self::writer::{NewVersion, Writer, describe_version};
use crate::directory::{Directory, Format};
use crate::error::{FailStop, Result};
use crate::journal::Journal;

/// The reserve of free space is this plus the live bytes divided by `RESERVE_DIVISOR`. It takes the
/// writes until compaction has freed the space of the outdated copies.
const MIN_RESERVE_BYTES: u64 = 4 * MAX_STEP_BYTES;
const RESERVE_DIVISOR: u64 = 16;
/// The free space for the writes in flight, the journal and compaction.
const WORKING_SPACE_BYTES: u64 = 2 * MAX_STEP_BYTES;
/// The free space for one object and the journal. A small store needs at most an eighth of its size.
const MIN_WRITE_SPACE_BYTES: u64 = MAX_STEP_BYTES / 2;
const FORMAT: Format =
    Format { current: "selex objects 3", earlier: &["selex objects 1", "selex objects 2"] };
/// The marker with the newest version that the store had before it was bound to a cluster.
const ADOPTED_FILE_NAME: &str = "ADOPTED";

/// The result of [`ObjectStore::load_version`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Loaded {
    /// `object` has the digest that it had when it was written.
    Found {
        version: Sequence,
        object: Object,
    },
    Absent,
    /// The version was damaged or unreadable. It is absent now, with every version that shared the
    /// damage, unless a further read was intact.
    Damaged,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreStatistics {
    pub object_count: u64,
    /// Bytes of the pages of all stored versions.
    pub live_bytes: u64,
    /// Bytes of all segments, including garbage.
    pub disk_bytes: u64,
    /// Bytes written since the store was opened, including the journal and compaction.
    pub written_bytes: u64,
}

/// Reads run concurrently with each other and with a change. Changes run one at a time.
pub struct ObjectStore {
    shared: Arc<Shared>,
    writer: Mutex<FailStop<Writer>>,
}

/// What readers and the writer both use.
struct Shared {
    directory: Arc<Directory>,
    index: RwLock<Index>,
    reader: SegmentReader,
    /// See [`ObjectStore::take_damaged_objects`].
    damaged_objects: Mutex<BTreeSet<ObjectId>>,
}

impl ObjectStore {
    /// Opens and locks the store in `directory`, which is created if it is absent. Every version
    /// that it has on return is durable. Deletions since the last sync may have been undone.
    pub fn open(directory: &Path, bucket_count: u16) -> Result<Self> {
        Self::from_directory(Directory::open(directory, FORMAT)?, bucket_count)
    }

    fn from_directory(directory: Arc<Directory>, bucket_count: u16) -> Result<Self> {
        let mut journal = Journal::open(directory.clone())?;
        let (index, next_segment) =
            recovery::recover_index(&directory, &mut journal, bucket_count)?;
        let reader = SegmentReader::new(directory.clone());
        let shared = Arc::new(Shared {
            directory,
            index: RwLock::new(index),
            reader,
            damaged_objects: Mutex::default(),
        });
        let writer = Mutex::new(FailStop::new(Writer::new(shared.clone(), journal, next_segment)));
        Ok(Self { shared, writer })
    }

    /// Records that the store belongs to `cluster`, and fails if it has data of another one. No later
    /// load discards the data that it has now.
    ///
    /// Releases up to 0.3 recorded no cluster, and a restored cluster reuses sequence numbers. So a
    /// version that they wrote supersedes none until it is written or confirmed again.
    pub fn bind_cluster(&self, cluster: ClusterId) -> Result<()> {
        let (directory, mut index) = (&self.shared.directory, self.shared.index.write());
        directory.upgrade_format()?;
        if directory.has_unbound_data()? {
            let Sequence(newest) = index.find_newest_sequence();
            if !directory.try_write_marker(ADOPTED_FILE_NAME, &newest.to_string())? {
                // The store stays unbound, so the next start adopts all of its versions.
                index.set_adopted_sequence(Sequence(newest));
                return directory.remove_load_marker();
            }
        }
        if let Some(text) = directory.read_marker(ADOPTED_FILE_NAME)? {
            index.set_adopted_sequence(Sequence(text.parse().unwrap_or(u64::MAX)));
        }
        directory.bind_cluster(cluster)?;
        directory.remove_load_marker()
    }

    /// Records that `entries` are versions of this cluster. See [`Self::bind_cluster`].
    pub fn confirm_versions(&self, entries: &[ObjectEntry]) {
        let index = self.shared.index.read();
        let is_superseding = |entry: &&ObjectEntry| {
            let mut newer = index.get_versions(entry.object).iter().skip(1);
            newer.any(|stored| {
                (stored.sequence, stored.digest) == (entry.key().version, entry.digest)
            })
        };
        let unconfirmed = entries.iter().filter(|entry| !index.is_confirmed(entry.key()));
        let keys = Vec::from_iter(unconfirmed.filter(is_superseding).map(ObjectEntry::key));
        drop(index);
        keys.into_iter().for_each(|key| self.shared.index.write().confirm_version(key));
    }

    /// Returns the newest stored version of the object that is not newer than `at_most`.
    pub fn load_version(&self, at_most: ObjectVersion) -> Result<Loaded> {
        self.read_version(at_most, false)
    }

    /// Returns what [`Self::load_version`] would, or `None` if the version has more than `max_bytes`,
    /// is damaged, or cannot be read without waiting for the device or for a change.
    /// A version before `oldest` counts as absent.
    pub fn try_load_version(
        &self,
        at_most: ObjectVersion,
        oldest: Sequence,
        max_bytes: usize,
    ) -> Option<Loaded> {
        let stored = self.shared.index.try_read()?.find_version(at_most).cloned();
        let Some(stored) = stored.filter(|stored| stored.sequence >= oldest) else {
            return Some(Loaded::Absent);
        };
        if stored.pages.len() * PAGE_BYTES > max_bytes {
            return None;
        }
        verify_contents(&stored, self.shared.reader.read_cached_pages(&stored.list_extents())?).ok()
    }

    /// Returns the digest of each of these exact versions that is stored, without I/O. A version
    /// that was written since the last sync is present but not yet durable.
    pub fn get_digests(&self, keys: &[ObjectVersion]) -> Vec<Option<Digest>> {
        let index = self.shared.index.read();
        let get_digest = |&key: &ObjectVersion| {
            let stored = index.find_version(key)?;
            (stored.sequence == key.version && !index.unreadable_pages.affects_version(stored))
                .then_some(stored.digest)
        };
        keys.iter().map(get_digest).collect()
    }

    /// Returns the page digests of the newest stored version that is older than `key`, without I/O.
    pub fn find_base_digests(&self, key: ObjectVersion) -> Option<Vec<Digest>> {
        let index = self.shared.index.read();
        let base = index.get_versions(key.object).iter().rfind(|stored| {
            stored.sequence < key.version && !index.unreadable_pages.affects_version(stored)
        })?;
        Some(base.pages.iter().map(|page| page.digest).collect())
    }

    /// Stores `object` as `key`, writing only the pages that no stored version of it has. It does
    /// nothing if the version is stored, and replaces one that is stored with another digest.
    /// It sleeps to spread a burst of writes over time.
    pub fn write_version(&self, key: ObjectVersion, object: &Object) -> Result<()> {
        self.write_versions([(key, object, false)])
    }

    /// Calls [`Self::write_version`] for each of `versions`, in less time. For one whose flag is set, it
    /// reads each stored page that the version uses, and writes a damaged one again.
    pub fn write_versions<'a>(
        &self,
        versions: impl IntoIterator<Item = (ObjectVersion, &'a Object, bool)>,
    ) -> Result<()> {
        let versions = versions.into_iter().map(|(key, object, verifies_stored_pages)| {
            NewVersion { verifies_stored_pages, ..describe_version(key, object) }
        });
        self.apply_change(|writer| writer.write_versions(versions)).map(drop)
    }

    /// Like [`Self::write_versions`], without the bytes of the unchanged pages. Returns false for a
    /// patch, and does not store it, if no stored version has one of those.
    pub fn write_patches(&self, patches: &[(ObjectVersion, ObjectPatch)]) -> Result<Vec<bool>> {
        let versions = patches.iter().map(|(key, patch)| {
            let pages = patch.pages().iter().map(|page| (page.digest(), page.as_changed()));
            NewVersion { key: *key, digest: patch.digest(), pages, verifies_stored_pages: false }
        });
        self.apply_change(|writer| writer.write_versions(versions))
    }

    /// Makes all changes so far durable, and returns unused segments to the file system.
    pub fn sync(&self) -> Result<()> {
        self.apply_change(Writer::sync)
    }

    /// Deletes every version that is older than its object's version in `keys`.
    pub fn prune_older_versions(&self, keys: &[ObjectVersion]) -> Result<()> {
        self.apply_change(|writer| {
            let freed_bytes = keys.iter().map(|&key| writer.prune_versions(key)).sum();
            // Pruning is periodic, so it also frees the space that released buckets left.
            let is_critical = self.get_disk_space()? >= DiskSpace::Critical;
            self.compact_segments(writer, if is_critical { MAX_STEP_BYTES } else { freed_bytes })
        })
    }

    /// Of each object's versions up to `sequence`, deletes all but the newest.
    pub fn prune_superseded_versions(&self, sequence: Sequence) -> Result<()> {
        let keys = self.shared.index.read().list_superseding_versions(sequence);
        self.prune_older_versions(&keys)
    }

    /// Deletes every version up to `sequence` of every object in `bucket`.
    pub fn release_bucket(&self, bucket: BucketId, sequence: Sequence) -> Result<()> {
        self.apply_change(|writer| {
            let freed_bytes = writer.remove_bucket(bucket, sequence);
            // Further releases follow then, and would delete much of what compaction has moved.
            let is_critical = self.get_disk_space()? >= DiskSpace::Critical;
            self.compact_segments(writer, if is_critical { 0 } else { freed_bytes })
        })
    }

    /// Compares the file system's free space with the store's reserve.
    pub fn get_disk_space(&self) -> Result<DiskSpace> {
        let StoreStatistics { live_bytes, disk_bytes, .. } = self.get_statistics();
        let reserve_bytes = MIN_RESERVE_BYTES + live_bytes / RESERVE_DIVISOR;
        let free_bytes = self.shared.directory.get_free_bytes()?;
        Ok(match free_bytes / reserve_bytes {
            0 if free_bytes < MIN_WRITE_SPACE_BYTES.min(disk_bytes / 8) => DiskSpace::Exhausted,
            0 if free_bytes < WORKING_SPACE_BYTES => DiskSpace::Full,
            0 => DiskSpace::Critical,
            1 => DiskSpace::Low,
            _ => DiskSpace::Sufficient,
        })
    }

    pub fn get_statistics(&self) -> StoreStatistics {
        let index = self.shared.index.read();
        let usage = index.sum_usage();
        StoreStatistics {
            object_count: index.object_count() as u64,
            live_bytes: usage.live_bytes,
            disk_bytes: usage.file_bytes,
            written_bytes: self.shared.directory.get_written_bytes(),
        }
    }

    fn apply_change<R>(&self, change: impl FnOnce(&mut Writer) -> Result<R>) -> Result<R> {
        self.writer.lock().apply_change(change)
    }

    fn compact_segments(&self, writer: &mut Writer, freed_bytes: u64) -> Result<()> {
        let space = self.get_disk_space()?;
        if space >= DiskSpace::Critical {
            writer.seal_sparse_segment(space)?;
            writer.remove_deleted_segments()?;
        }
        // Moved pages take their space twice until a sync.
        let max_bytes = self.shared.directory.get_free_bytes()? / 2;
        let budget = Compaction::compute_budget(freed_bytes, space).min(max_bytes);
        if writer.compact_segments(budget, space)? > 0 && space != DiskSpace::Sufficient {
            writer.sync()?;
        }
        Ok(())
    }
}

/// Returns `stored` if its extents have `contents`, and otherwise the indexes of the pages that differ.
fn verify_contents(
    stored: &StoredVersion,
    contents: Vec<Vec<u8>>,
) -> std::result::Result<Loaded, Vec<usize>> {
    let contents = &mut contents.into_iter();
    let pages = stored.pages.iter().map(|page| page.assemble_bytes(contents).into());
    let pages = Page::hash_all(pages.collect());
    let is_damaged = |&index: &usize| pages[index].digest() != stored.pages[index].digest;
    let damaged_indexes = Vec::from_iter((0..pages.len()).filter(is_damaged));
    match Object::from_pages(pages) {
        Ok(object) if damaged_indexes.is_empty() && object.digest() == stored.digest => {
            Ok(Loaded::Found { version: stored.sequence, object })
        }
        _ => Err(damaged_indexes),
    }
}

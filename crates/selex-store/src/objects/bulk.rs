//! Writes initial state at the speed of the disk.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use selex_types::{BucketId, ClusterId, DiskSpace, Object, ObjectVersion, Sequence, get_bucket};

use super::ObjectStore;
use super::compaction::MAX_STEP_BYTES;
use super::writer::{Writer, describe_version};
use crate::directory::{Directory, LoadMarker, WriteMode};
use crate::error::{Result, StoreError};

/// Fills an empty object store with large sequential writes. Its memory grows only by the index.
/// If it is dropped before [`Self::finish`], the store has no versions.
pub struct BulkLoader {
    store: ObjectStore,
    bucket_count: u16,
    optional_buckets: BTreeSet<BucketId>,
    omits_optional_buckets: AtomicBool,
}

impl BulkLoader {
    /// Discards what an unfinished load has written. Fails if the store has other versions.
    pub fn create(directory: &Path, bucket_count: u16) -> Result<Self> {
        let locked = Directory::open(directory, super::FORMAT)?;
        locked.discard_unfinished_load()?;
        let store = ObjectStore::from_directory(locked, bucket_count)?;
        if store.get_statistics().object_count > 0 {
            return Err(StoreError::NotEmpty { path: directory.into() });
        }
        store.apply_change(|writer| {
            writer.set_write_mode(WriteMode::Buffered);
            Ok(())
        })?;
        let (optional_buckets, omits_optional_buckets) = Default::default();
        Ok(Self { store, bucket_count, optional_buckets, omits_optional_buckets })
    }

    /// Marks the store as being loaded for `cluster`. Call it before adding versions.
    pub fn begin_load(&self, cluster: ClusterId) -> Result<LoadMarker> {
        self.store.bind_cluster(cluster)?;
        LoadMarker::create(&self.store.shared.directory)
    }

    /// Sets the buckets whose versions are all left out if the disk space becomes critical.
    pub fn with_optional_buckets(self, buckets: impl IntoIterator<Item = BucketId>) -> Self {
        Self { optional_buckets: buckets.into_iter().collect(), ..self }
    }

    /// Drops written pages from the kernel's cache, which then reuses the same memory instead of
    /// growing by the whole state. That speeds up a large load (journal/csv-import-export.md). It is
    /// off by default, since the first reads then come from the disk.
    pub fn bypass_page_cache(&self) -> Result<()> {
        self.store.apply_change(|writer| {
            writer.bypass_page_cache();
            Ok(())
        })
    }

    pub fn add_version(&self, key: ObjectVersion, object: &Object) -> Result<()> {
        let is_optional =
            self.optional_buckets.contains(&get_bucket(key.object, self.bucket_count));
        self.store.apply_change(|writer| {
            if is_optional && self.omits_optional_buckets.load(Ordering::Relaxed) {
                return Ok(());
            }
            let segment = writer.active_segment();
            // Nothing reads the store, so its pages may stay in the write buffer.
            let version = writer.append_pages(describe_version(key, object))?;
            writer.insert_version(key.object, version.expect("the object has all its pages"));
            if writer.active_segment() != segment
                && !self.optional_buckets.is_empty()
                && self.store.get_disk_space()? >= DiskSpace::Critical
                && !self.omits_optional_buckets.swap(true, Ordering::Relaxed)
            {
                self.remove_optional_buckets(writer)?;
            }
            Ok(())
        })
    }

    fn remove_optional_buckets(&self, writer: &mut Writer) -> Result<()> {
        let path = self.store.shared.directory.path().display();
        tracing::warn!("the disk of {path} is nearly full; loading it without outdated copies");
        for &bucket in &self.optional_buckets {
            writer.remove_bucket(bucket, Sequence(u64::MAX));
        }
        // The journal has no records yet, so segments can be removed without a sync.
        writer.remove_unused_segments()?;
        while writer.compact_segments(MAX_STEP_BYTES, DiskSpace::Critical)? > 0 {
            writer.remove_unused_segments()?;
        }
        Ok(())
    }

    /// Makes every added version durable, and unlocks the directory.
    pub fn finish(self) -> Result<()> {
        self.store.sync()
    }
}

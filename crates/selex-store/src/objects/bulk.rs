//! Writes initial state at the speed of the disk.

use std::path::Path;

use selex_types::{Object, ObjectVersion};

use super::ObjectStore;
use crate::error::{Result, StoreError};

/// Fills an empty object store with large sequential writes. Its memory grows only by the index.
/// If it is dropped before [`Self::finish`], the store has no versions.
pub struct BulkLoader {
    store: ObjectStore,
}

impl BulkLoader {
    pub fn create(directory: &Path, bucket_count: u16) -> Result<Self> {
        let store = ObjectStore::open(directory, bucket_count)?;
        if store.get_statistics().object_count > 0 {
            return Err(StoreError::NotEmpty { path: directory.into() });
        }
        Ok(Self { store })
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
        // Nothing reads the store, so its pages may stay in the write buffer.
        self.store.apply_change(|writer| {
            if let Some(version) = writer.append_pages(key, object)? {
                writer.insert_version(key.object, version);
            }
            Ok(())
        })
    }

    /// Makes every added version durable, and unlocks the directory.
    pub fn finish(self) -> Result<()> {
        self.store.sync()
    }
}

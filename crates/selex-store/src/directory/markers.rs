//! The small files that describe a directory: its format, its cluster, and an unfinished load.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;

use selex_filesystem::{DIRECT_ALIGNMENT, DeviceReader, replace_durable_file, verify_file_path};
use selex_types::ClusterId;

use super::Directory;
use crate::error::{IoContext, Result, StoreError};

const FORMAT_FILE_NAME: &str = "FORMAT";
const CLUSTER_FILE_NAME: &str = "CLUSTER";
const LOADING_FILE_NAME: &str = "LOADING";

/// The texts that a store's `FORMAT` file may have. They differ in one byte.
#[derive(Clone, Copy)]
pub(crate) struct Format {
    pub current: &'static str,
    /// The texts of earlier releases, which refuse `current`.
    pub earlier: &'static [&'static str],
}

impl Directory {
    pub(super) fn check_format(&self) -> Result<()> {
        let expected = self.format.current;
        match self.read_marker(FORMAT_FILE_NAME)? {
            Some(actual) if actual == expected || self.format.earlier.contains(&&*actual) => Ok(()),
            Some(actual) => {
                Err(StoreError::UnsupportedFormat { path: self.path.clone(), expected, actual })
            }
            None => self.write_marker(FORMAT_FILE_NAME, expected),
        }
    }

    /// Makes earlier releases refuse the directory, since they would drop what they cannot decode.
    /// It changes one byte in place, which is atomic and works on a full disk.
    pub fn upgrade_format(&self) -> Result<()> {
        let Format { current, earlier } = self.format;
        if self
            .markers
            .lock()
            .get(FORMAT_FILE_NAME)
            .is_none_or(|actual| !earlier.contains(&&**actual))
        {
            return Ok(());
        }
        let path = self.path.join(FORMAT_FILE_NAME);
        let result = overwrite_text(&path, current).add_context("write", &path);
        // A copy-on-write file system needs space even for that.
        if tolerate_full_disk(result)? {
            self.markers.lock().insert(FORMAT_FILE_NAME, current.into());
        }
        Ok(())
    }

    pub fn has_data(&self) -> Result<bool> {
        Ok(!self.list_numbered_paths()?.is_empty())
    }

    /// Returns whether it has data of an unknown cluster, as releases up to 0.3 wrote it.
    pub fn has_unbound_data(&self) -> Result<bool> {
        Ok(self.read_marker(CLUSTER_FILE_NAME)?.is_none() && self.has_data()?)
    }

    /// Records that the data is that of `expected`. Fails if there is data of another cluster.
    /// On a full disk, unbound data stays unbound until a later call.
    pub fn bind_cluster(&self, expected: ClusterId) -> Result<()> {
        self.upgrade_format()?;
        match self.read_marker(CLUSTER_FILE_NAME)? {
            Some(actual) if actual == expected.to_string() => Ok(()),
            Some(actual) if self.has_data()? => {
                Err(StoreError::ForeignCluster { path: self.path.clone(), expected, actual })
            }
            None if self.has_data()? => {
                self.try_write_marker(CLUSTER_FILE_NAME, &expected.to_string()).map(drop)
            }
            _ => self.write_marker(CLUSTER_FILE_NAME, &expected.to_string()),
        }
    }

    /// Removes the data of a load whose [`LoadMarker`] still exists.
    pub fn discard_unfinished_load(&self) -> Result<()> {
        let marker_path = self.path.join(LOADING_FILE_NAME);
        if !marker_path.try_exists().add_context("inspect", &marker_path)? {
            return Ok(());
        }
        for (_, path) in self.list_numbered_paths()? {
            fs::remove_file(&path).add_context("remove", &path)?;
        }
        self.sync()
    }

    /// Keeps the data from now on, even if its load did not finish.
    pub fn remove_load_marker(&self) -> Result<()> {
        let path = self.path.join(LOADING_FILE_NAME);
        match fs::remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.add_context("remove", &path).and_then(|()| self.sync()),
        }
    }

    /// Fails if the directory was emptied, removed or replaced since it was opened.
    pub fn verify_path(&self) -> Result<()> {
        verify_file_path(&self.handle, &self.path).add_context("use", &self.path)?;
        let path = self.path.join(FORMAT_FILE_NAME);
        path.metadata().map(drop).add_context("find", &path)
    }

    /// Writes each marker again that is damaged on the device. Returns whether there was one.
    pub fn scrub_markers(&self) -> Result<bool> {
        self.verify_path()?;
        let mut is_damaged = false;
        for (name, expected) in self.markers.lock().iter() {
            let path = self.path.join(name);
            if !read_text(&path).is_ok_and(|actual| actual == *expected) {
                tracing::warn!("{} is damaged; writing it again", path.display());
                self.write_text(&path, expected)?;
                is_damaged = true;
            }
        }
        Ok(is_damaged)
    }

    /// Returns the text of the marker `name`, which scrubs verify from now on.
    pub fn read_marker(&self, name: &'static str) -> Result<Option<String>> {
        let path = self.path.join(name);
        let text = match read_text(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.add_context("read", &path)?,
        };
        self.markers.lock().insert(name, text.clone());
        Ok(Some(text))
    }

    /// Replaces the marker `name`, atomically and durably.
    pub fn write_marker(&self, name: &'static str, text: &str) -> Result<()> {
        self.write_text(&self.path.join(name), text)?;
        self.markers.lock().insert(name, text.into());
        Ok(())
    }

    /// Like [`Self::write_marker`], but returns false if the disk is full. A store must open then,
    /// since only a running process frees its space.
    pub fn try_write_marker(&self, name: &'static str, text: &str) -> Result<bool> {
        tolerate_full_disk(self.write_marker(name, text))
    }

    fn write_text(&self, path: &Path, text: &str) -> Result<()> {
        let line = format!("{text}\n");
        #[cfg(test)]
        crate::tests::disk::consume_space(io::sink(), line.as_bytes())
            .add_context("write", path)?;
        replace_durable_file(path, line.as_bytes()).add_context("write", path)
    }
}

/// Marks a store whose load has not finished, so that the next load discards its data.
#[must_use]
pub struct LoadMarker(Arc<Directory>);

impl LoadMarker {
    pub(crate) fn create(directory: &Arc<Directory>) -> Result<Self> {
        directory.write_text(&directory.path.join(LOADING_FILE_NAME), "")?;
        Ok(Self(directory.clone()))
    }

    /// Call it once all stores of the load are durable.
    pub fn commit_load(self) -> Result<()> {
        self.0.remove_load_marker()
    }
}

/// Fails unless the device serves a read of another file in the directory of `path`.
pub(super) fn probe_device(path: &Path) -> io::Result<()> {
    read_text(&path.with_file_name(FORMAT_FILE_NAME)).map(drop)
}

/// Returns up to 64 characters of the file's first block on the device.
fn read_text(path: &Path) -> io::Result<String> {
    #[cfg(test)]
    crate::tests::disk::inject_read_error(path)?;
    let mut bytes = [0; DIRECT_ALIGNMENT];
    let length = DeviceReader::open(path, 0)?.read(&mut bytes)?;
    Ok(String::from_utf8_lossy(bytes[..length].trim_ascii()).chars().take(64).collect())
}

/// Returns whether a marker's write has succeeded, and fails unless it has or the disk is full.
fn tolerate_full_disk(result: Result<()>) -> Result<bool> {
    match result {
        Err(StoreError::DiskFull { path }) => {
            tracing::warn!("no space is left for {}; the next start writes it", path.display());
            Ok(false)
        }
        result => result.map(|()| true),
    }
}

fn overwrite_text(path: &Path, text: &str) -> io::Result<()> {
    let mut file = File::options().write(true).open(path)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()
}

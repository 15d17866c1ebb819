//! Finds the files of a backup that another program has deleted or changed, without reading them.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// A file's length and modification time.
type Stamp = (u64, SystemTime);

/// The files that are taken to be intact, each as it was when it was last written or verified.
#[derive(Default)]
pub(super) struct FileStamps(HashMap<PathBuf, Stamp>);

impl FileStamps {
    /// Accepts those of `files` that have their expected length, and were last modified before the
    /// file `checkpoint` that lists them.
    pub fn from_commit(checkpoint: &Path, files: impl Iterator<Item = (PathBuf, u64)>) -> Self {
        let committed_at = read_stamp(checkpoint).map(|(_, time)| time);
        let stamps = files.filter_map(|(path, expected_length)| {
            let (length, time) = read_stamp(&path)?;
            (length == expected_length && Some(time) <= committed_at)
                .then_some((path, (length, time)))
        });
        Self(stamps.collect())
    }

    pub fn is_intact(&self, path: &Path) -> bool {
        self.0.get(path).is_some_and(|&stamp| read_stamp(path) == Some(stamp))
    }

    /// Records that `path` has just been written or verified.
    pub fn record_file(&mut self, path: PathBuf) {
        self.0.extend(read_stamp(&path).map(|stamp| (path, stamp)));
    }

    pub fn retain_files(&mut self, is_used: impl Fn(&Path) -> bool) {
        self.0.retain(|path, _| is_used(path));
    }
}

fn read_stamp(path: &Path) -> Option<Stamp> {
    let metadata = path.metadata().ok()?;
    Some((metadata.len(), metadata.modified().ok()?))
}

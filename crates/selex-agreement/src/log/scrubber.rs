//! Verifies that the device still has what the log has replayed or written.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use commonware_utils::sync::Mutex;
use selex_filesystem::read_durable_file;

use super::Write;
use super::format::{SegmentId, get_segment_id, measure_segment};

/// Scrubs the files of a log that is in use.
#[derive(Clone, Default)]
pub struct LogScrubber {
    /// Each file that the next start reads, with its segment and durable length. It has no segment
    /// while it is empty or being reused.
    files: Arc<Mutex<BTreeMap<PathBuf, Option<DurableSegment>>>>,
    unreadable_paths: Arc<Mutex<BTreeSet<PathBuf>>>,
}

type DurableSegment = (SegmentId, usize);

impl LogScrubber {
    pub fn list_files(&self) -> Vec<PathBuf> {
        self.files.lock().keys().cloned().collect()
    }

    /// Reads the file at `path` from the device, and returns whether it is damaged or unreadable.
    /// The log then needs [`Handle::start_log_segment`](crate::Handle::start_log_segment), and lacks
    /// blocks until a later checkpoint covers them.
    pub fn scrub_file(&self, path: &Path) -> bool {
        let Some(expected) = self.files.lock().get(path).copied() else { return false };
        let Ok(bytes) = read_durable_file(path) else {
            self.unreadable_paths.lock().insert(path.into());
            return true;
        };
        let Some((segment, length)) = expected else { return false };
        if measure_segment(&bytes).is_some_and(|actual| actual.0 == segment && actual.1 >= length) {
            return false;
        }
        // The file may have been reused during the read.
        let mut files = self.files.lock();
        files.get_mut(path).and_then(|file| file.take_if(|current| current.0 == segment)).is_some()
    }

    /// Returns whether the next start could fail on a file. An unreadable file may be intact, so the
    /// log replaces it only once it holds nothing of use.
    pub fn has_unreadable_files(&self) -> bool {
        !self.unreadable_paths.lock().is_empty()
    }

    pub(super) fn is_unreadable(&self, path: &Path) -> bool {
        self.unreadable_paths.lock().contains(path)
    }

    pub(super) fn record_replacement(&self, path: &Path) {
        self.unreadable_paths.lock().remove(path);
    }

    pub(super) fn record_replay(&self, path: &Path, bytes: &[u8]) {
        self.files.lock().insert(path.into(), measure_segment(bytes));
    }

    pub(super) fn record_write(&self, path: &Path, write: &Write) {
        let mut files = self.files.lock();
        if write.offset == 0 {
            files.insert(path.into(), Some((get_segment_id(&write.bytes), 0)));
        }
        if let Some(Some((_, length))) = files.get_mut(path) {
            *length = write.offset + write.bytes.len();
        }
    }

    pub(super) fn record_empty_file(&self, path: &Path) {
        self.files.lock().insert(path.into(), None);
    }
}

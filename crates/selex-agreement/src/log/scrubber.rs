//! Verifies that the device still has what the log has replayed or written.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use commonware_utils::sync::Mutex;
use selex_filesystem::read_durable_file;

use super::Write;
use super::format::{SegmentId, get_segment_id, measure_segment};

/// Scrubs the files of a log that is in use.
#[derive(Clone, Default)]
pub struct LogScrubber {
    /// The segment and its durable length, for each file that is not being reused right now.
    files: Arc<Mutex<BTreeMap<PathBuf, (SegmentId, usize)>>>,
}

impl LogScrubber {
    pub fn list_files(&self) -> Vec<PathBuf> {
        self.files.lock().keys().cloned().collect()
    }

    /// Reads the file at `path` from the device, and returns whether it is damaged or unreadable.
    /// The log then needs [`Handle::start_log_segment`](crate::Handle::start_log_segment), and lacks
    /// blocks until a later checkpoint covers them.
    pub fn scrub_file(&self, path: &Path) -> bool {
        let Some((segment, length)) = self.files.lock().get(path).copied() else { return false };
        let actual = read_durable_file(path).ok().and_then(|bytes| measure_segment(&bytes));
        if actual.is_some_and(|actual| actual.0 == segment && actual.1 >= length) {
            return false;
        }
        // The file may have been reused during the read.
        let mut files = self.files.lock();
        files.get(path).is_some_and(|current| current.0 == segment) && files.remove(path).is_some()
    }

    pub(super) fn record_replay(&self, path: &Path, bytes: &[u8]) {
        self.files.lock().extend(measure_segment(bytes).map(|segment| (path.into(), segment)));
    }

    pub(super) fn record_write(&self, path: &Path, write: &Write) {
        let mut files = self.files.lock();
        if write.offset == 0 {
            files.insert(path.into(), (get_segment_id(&write.bytes), 0));
        }
        if let Some((_, length)) = files.get_mut(path) {
            *length = write.offset + write.bytes.len();
        }
    }

    pub(super) fn remove_file(&self, path: &Path) {
        self.files.lock().remove(path);
    }
}

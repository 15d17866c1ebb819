//! The file of the tasks that a worker is executing again, which the next process reads.
//!
//! A process that the kernel kills records nothing. If that happens twice within the same task, the
//! task may be the cause. The file is never synced, and no outcome depends on it.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use selex_types::AttemptRecord;

use super::crash_log::{create_entry, split_entry};

/// Has one entry of the crash log's format for each execution thread, which is 0 while it is idle.
pub struct RunningTasks(File);

pub struct RunningTask {
    pub fingerprint: u64,
    pub is_exclusive: bool,
}

impl RunningTasks {
    /// Empties the file, and returns the tasks in which the previous process ended.
    pub fn open(path: &Path) -> io::Result<(Self, Vec<RunningTask>)> {
        let mut options = File::options();
        let mut file = options.read(true).write(true).create(true).mode(0o600).open(path)?;
        selex_filesystem::inherit_owner(&file, path)?;
        let mut bytes = Vec::new();
        // An unreadable file has no entries.
        _ = file.read_to_end(&mut bytes);
        file.set_len(0)?;
        let entries = bytes.as_chunks().0.iter().map(|&entry| u64::from_le_bytes(entry));
        let tasks = entries.filter(|&entry| entry != 0).map(|entry| {
            let (fingerprint, record) = split_entry(entry);
            RunningTask { fingerprint, is_exclusive: record == AttemptRecord::Ended }
        });
        Ok((Self(file), tasks.collect()))
    }

    /// A failed write only delays the detection of a task that ends the process.
    pub fn set_task(&self, thread_index: usize, task: Option<RunningTask>) {
        let entry = task.map_or(0, |task| match task.is_exclusive {
            true => create_entry(task.fingerprint, AttemptRecord::Ended),
            false => task.fingerprint,
        });
        _ = self.0.write_at(&entry.to_le_bytes(), (thread_index * size_of_val(&entry)) as u64);
    }
}

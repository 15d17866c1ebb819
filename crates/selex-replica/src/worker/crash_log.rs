//! The file of a worker's [`AttemptRecord`]s.
//!
//! An entry has 8 bytes: a task's fingerprint, with the record in its lowest bits. Earlier releases
//! wrote a fingerprint of a part of the task, which stands for a crash.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use selex_types::{Attempt, AttemptHistory, AttemptRecord, Digest, Task, TaskInput, TaskMode};

const RECORD_MASK: u64 = 7;

pub struct CrashLog {
    file: Arc<File>,
    /// By fingerprint.
    histories: HashMap<u64, AttemptHistory>,
}

impl CrashLog {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut options = File::options();
        options.read(true).append(true).create(true).mode(0o600).custom_flags(libc::O_DSYNC);
        let (mut file, mut bytes) = (options.open(path)?, Vec::new());
        file.read_to_end(&mut bytes)?;
        let (entries, torn_entry) = bytes.as_chunks();
        if !torn_entry.is_empty() {
            file.set_len(size_of_val(entries) as u64)?;
        }
        let mut log = Self { file: Arc::new(file), histories: HashMap::new() };
        entries.iter().for_each(|&entry| log.add_entry(u64::from_le_bytes(entry)));
        Ok(log)
    }

    pub fn get_file(&self) -> Arc<File> {
        self.file.clone()
    }

    /// Returns whether no task has ended an earlier process.
    pub fn is_empty(&self) -> bool {
        self.histories.is_empty()
    }

    /// Returns the durable record because of which `task` must not be executed, if there is one.
    pub fn find_refusal(&mut self, task: &Task) -> anyhow::Result<Option<AttemptRecord>> {
        if task.mode == TaskMode::Abandon {
            self.append_record(task, AttemptRecord::Abandoned)?;
        }
        Ok(self.get_history(task).find_refusal(&task.mode))
    }

    /// Returns the limits for an execution of `task` that starts now.
    pub fn begin_attempt(&mut self, task: &Task) -> anyhow::Result<Attempt> {
        let attempt = self.get_history(task).plan_attempt(&task.mode);
        if task.mode == TaskMode::Retry {
            self.append_record(task, AttemptRecord::Retried)?;
        }
        Ok(attempt)
    }

    fn get_history(&self, task: &Task) -> AttemptHistory {
        if self.is_empty() {
            return AttemptHistory::default();
        }
        let mut history =
            self.histories.get(&compute_fingerprint(task)).copied().unwrap_or_default();
        if self.histories.contains_key(&compute_legacy_fingerprint(task)) {
            history.add_record(AttemptRecord::Crashed);
        }
        history
    }

    fn append_record(&mut self, task: &Task, record: AttemptRecord) -> anyhow::Result<()> {
        let entry = create_entry(compute_fingerprint(task), record);
        self.file.write_all(&entry.to_le_bytes()).context("cannot append to the crash log")?;
        self.add_entry(entry);
        Ok(())
    }

    fn add_entry(&mut self, entry: u64) {
        let history = self.histories.entry(entry & !RECORD_MASK).or_default();
        if let Some(&record) = AttemptRecord::ALL.get((entry & RECORD_MASK) as usize) {
            history.add_record(record);
        }
    }
}

/// Returns the entry with `record` for the task of `fingerprint`, which may be another entry.
pub fn create_entry(fingerprint: u64, record: AttemptRecord) -> u64 {
    fingerprint & !RECORD_MASK | record as u64
}

/// It covers all that the service sees, because a speculative task can differ from the final one in
/// its caller or its inputs alone.
pub fn compute_fingerprint(task: &Task) -> u64 {
    let Task {
        sequence,
        time,
        caller,
        logic_version,
        idempotency_key,
        payload,
        inputs,
        running_time,
        revision,
        ..
    } = task;
    let get_version = |input: &TaskInput| match *input {
        TaskInput::Version { version, .. } => Some(version),
        TaskInput::Absent => None,
    };
    let versions: Vec<_> = inputs.iter().map(get_version).collect();
    let fields = (
        sequence,
        time,
        running_time,
        revision,
        caller,
        logic_version,
        idempotency_key,
        payload,
        versions,
    );
    truncate_digest(Digest::of_value("selex whole task", &fields))
}

fn compute_legacy_fingerprint(task: &Task) -> u64 {
    truncate_digest(Digest::of_value("selex task", &(task.sequence, task.time, &task.payload)))
}

fn truncate_digest(digest: Digest) -> u64 {
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes")) & !RECORD_MASK
}

#[cfg(test)]
mod tests {
    use selex_types::Sequence;

    use super::*;
    use crate::worker::tests::create_task;

    fn open_log(entry: u64) -> CrashLog {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        file.write_all(&entry.to_le_bytes()).unwrap();
        CrashLog::open(file.path()).unwrap()
    }

    #[test]
    fn crash_is_not_blamed_on_a_task_with_another_input_or_caller() {
        let task = create_task(1);
        let mut log = open_log(create_entry(compute_fingerprint(&task), AttemptRecord::Crashed));
        assert_eq!(log.find_refusal(&task).unwrap(), Some(AttemptRecord::Crashed));
        let mut others = [task.clone(), task];
        others[0].inputs[0] = TaskInput::Version { version: Sequence(0), location: None };
        others[1].caller.roles += 1;
        others.iter().for_each(|other| assert_eq!(log.find_refusal(other).unwrap(), None));
    }

    #[test]
    fn entry_of_an_earlier_release_is_a_crash() {
        for task in (1..40).map(create_task) {
            let digest = Digest::of_value("selex task", &(task.sequence, task.time, &task.payload));
            let mut log = open_log(u64::from_le_bytes(*digest.0.first_chunk().unwrap()));
            assert_eq!(log.find_refusal(&task).unwrap(), Some(AttemptRecord::Crashed));
        }
    }
}

//! The file of a worker's [`AttemptRecord`]s.
//!
//! An entry has 8 bytes: a task's fingerprint, with the record in its lowest bits. Release 0.2
//! wrote a digest of a part of the task, which stands for a crash.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::{Arc, Once};
use std::time::Duration;

use selex_filesystem::{read_durable_file, replace_durable_file};
use selex_types::{Attempt, AttemptHistory, AttemptRecord, Digest, Task, TaskInput, TaskMode};

use super::running_tasks::RunningTasks;
use crate::layout::RUNNING_TASKS_FILE;

const RECORD_MASK: u64 = 7;
/// The upper half of the fingerprint of every tentative job.
const TENTATIVE_PREFIX: u64 = u32::from_be_bytes(*b"tent") as u64;
/// A process must survive this long without any execution before its end is attributed to a task.
const IDLE_DURATION: Duration = Duration::from_secs(2);

pub struct CrashLog {
    files: Arc<CrashFiles>,
    /// By fingerprint.
    histories: HashMap<u64, AttemptHistory>,
    /// The fingerprints of the tasks in which the previous process ended.
    suspects: HashSet<u64>,
    /// The previous process ended in a tentative job.
    pub follows_tentative_job: bool,
}

/// What the execution threads and the signal handlers write.
pub struct CrashFiles {
    log: File,
    pub running_tasks: RunningTasks,
    idle_period: Once,
}

impl CrashFiles {
    /// Precedes the exclusive execution of a task in which an earlier process has ended, while no other
    /// task can run. A cause outside the task, such as a supervisor that kills each process soon after
    /// its start, then ends this one before the task is noted.
    pub fn wait_for_idle_period(&self) {
        self.idle_period.call_once(|| std::thread::sleep(IDLE_DURATION));
    }

    /// Appends an entry durably. It is async-signal-safe.
    pub fn append_entry(&self, entry: u64) -> io::Result<()> {
        (&self.log).write_all(&entry.to_le_bytes())
    }
}

impl CrashLog {
    pub fn open(path: &Path) -> io::Result<Self> {
        let bytes = match read_durable_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => Some(result?),
        };
        let (entries, torn_entry) = bytes.as_deref().unwrap_or_default().as_chunks();
        if bytes.is_none() || !torn_entry.is_empty() {
            replace_durable_file(path, entries.as_flattened())?;
        }
        let log = File::options().append(true).custom_flags(libc::O_DSYNC).open(path)?;
        let (running_tasks, ended) = RunningTasks::open(&path.with_file_name(RUNNING_TASKS_FILE))?;
        let mut log = Self {
            files: Arc::new(CrashFiles { log, running_tasks, idle_period: Once::new() }),
            histories: HashMap::new(),
            suspects: ended.iter().map(|task| task.fingerprint).collect(),
            follows_tentative_job: false,
        };
        entries.iter().for_each(|&entry| log.add_entry(u64::from_le_bytes(entry)));
        for task in ended.iter().filter(|task| task.is_exclusive) {
            // One record each for the exclusive execution and the one before it, unless they exist.
            while !log.histories.get(&task.fingerprint).is_some_and(|history| history.is_attributed)
            {
                log.append_record(task.fingerprint, AttemptRecord::Ended)?;
            }
        }
        // The record of a retry lets the next process, which may be a corrected build, predict again.
        let mut records = entries.iter().map(|&entry| split_entry(u64::from_le_bytes(entry)));
        let latest = records.rfind(|(fingerprint, _)| fingerprint >> 32 == TENTATIVE_PREFIX);
        if let Some((fingerprint, _)) = latest.filter(|it| it.1 != AttemptRecord::Retried) {
            log.follows_tentative_job = true;
            log.append_record(fingerprint, AttemptRecord::Retried)?;
        }
        Ok(log)
    }

    pub fn get_files(&self) -> Arc<CrashFiles> {
        self.files.clone()
    }

    /// Returns whether no task has ended an earlier process.
    pub fn is_empty(&self) -> bool {
        self.histories.is_empty()
    }

    /// Returns the limits for an execution of `task` that is queued now. This process counts a retry
    /// at once, but the execution thread appends its entry, because the process may end before it starts.
    pub fn begin_attempt(&mut self, task: &Task) -> Attempt {
        let mut attempt = self.get_history(task).plan_attempt(&task.mode);
        if task.mode == TaskMode::Retry {
            self.add_entry(create_entry(compute_fingerprint(task), AttemptRecord::Retried));
        } else if task.mode == TaskMode::Repeat && !self.suspects.is_empty() {
            attempt.is_exclusive |= self.suspects.remove(&compute_fingerprint(task));
        }
        attempt
    }

    pub fn get_history(&self, task: &Task) -> AttemptHistory {
        if self.is_empty() {
            return AttemptHistory::default();
        }
        self.histories.get(&compute_fingerprint(task)).copied().unwrap_or_default()
    }

    fn append_record(&mut self, fingerprint: u64, record: AttemptRecord) -> io::Result<()> {
        let entry = create_entry(fingerprint, record);
        self.files.append_entry(entry)?;
        self.add_entry(entry);
        Ok(())
    }

    fn add_entry(&mut self, entry: u64) {
        let (fingerprint, record) = split_entry(entry);
        self.histories.entry(fingerprint).or_default().add_record(record);
    }
}

/// Returns the fingerprint and the record of `entry`.
pub fn split_entry(entry: u64) -> (u64, AttemptRecord) {
    (entry & !RECORD_MASK, AttemptRecord::ALL[(entry & RECORD_MASK) as usize])
}

/// Returns the entry with `record` for the task of `fingerprint`, which may be another entry.
pub fn create_entry(fingerprint: u64, record: AttemptRecord) -> u64 {
    fingerprint & !RECORD_MASK | record as u64
}

/// Returns the fingerprint of the tentative job of `number`, which blames no task.
pub fn compute_tentative_fingerprint(number: u64) -> u64 {
    TENTATIVE_PREFIX << 32 | u64::from((number as u32).wrapping_mul(RECORD_MASK as u32 + 1))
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

/// Returns the entries of the crash log at `path`, which may be absent, without changing it.
pub fn read_crash_entries(path: &Path) -> io::Result<Vec<u64>> {
    match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        bytes => Ok(bytes?.as_chunks().0.iter().map(|&entry| u64::from_le_bytes(entry)).collect()),
    }
}

/// Returns whether one of `entries` has made release 0.2 or 0.3 count this replica for an abort of `task`.
pub fn is_aborted_by_earlier_release(entries: &HashSet<u64>, task: &Task) -> bool {
    let has_record = |fingerprint, record| entries.contains(&create_entry(fingerprint, record));
    let partial_fingerprint =
        truncate_digest(Digest::of_value("selex task", &(task.sequence, task.time, &task.payload)));
    let fingerprint = compute_fingerprint(task);
    AttemptRecord::ALL.into_iter().any(|record| has_record(partial_fingerprint, record))
        || has_record(fingerprint, AttemptRecord::LegacyCrash)
        || has_record(fingerprint, AttemptRecord::Abandoned)
}

fn truncate_digest(digest: Digest) -> u64 {
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes")) & !RECORD_MASK
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use selex_types::Sequence;

    use super::*;
    use crate::layout::CRASH_LOG_FILE;
    use crate::worker::running_tasks::RunningTask;
    use crate::worker::tests::create_task;
    use crate::worker::watchdog::ExecutionGuard;

    fn open_log(entry: u64) -> CrashLog {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(CRASH_LOG_FILE);
        std::fs::write(&path, entry.to_le_bytes()).unwrap();
        CrashLog::open(&path).unwrap()
    }

    #[test]
    fn crash_is_not_blamed_on_a_task_with_another_input_or_caller() {
        let task = create_task(1);
        let log = open_log(create_entry(compute_fingerprint(&task), AttemptRecord::Crashed));
        assert_eq!(log.get_history(&task).latest_record, Some(AttemptRecord::Crashed));
        let mut others = [task.clone(), task];
        others[0].inputs[0] = TaskInput::Version { version: Sequence(0), location: None };
        others[1].caller.roles += 1;
        others.iter().for_each(|other| assert_eq!(log.get_history(other).latest_record, None));
    }

    #[test]
    fn tentative_job_that_ends_a_process_turns_predictions_off_only_for_the_next_one() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(CRASH_LOG_FILE);
        for _ in 0..2 {
            let mut log = CrashLog::open(&path).unwrap();
            assert!(!log.follows_tentative_job);
            log.append_record(compute_tentative_fingerprint(7), AttemptRecord::Hung).unwrap();
            assert!(CrashLog::open(&path).unwrap().follows_tentative_job);
        }
    }

    #[test]
    fn entry_of_release_0_2_may_have_aborted_only_its_task() {
        for task in (1..40).map(create_task) {
            let digest = Digest::of_value("selex task", &(task.sequence, task.time, &task.payload));
            let entries = [u64::from_le_bytes(*digest.0.first_chunk().unwrap())].into();
            assert!(is_aborted_by_earlier_release(&entries, &task));
            assert!(!is_aborted_by_earlier_release(&entries, &create_task(40)));
        }
    }

    #[test]
    fn only_final_records_of_release_0_3_may_have_aborted_a_task() {
        let task = create_task(1);
        for stored_record in 0..6 {
            let entries = [compute_fingerprint(&task) | stored_record].into();
            assert_eq!(
                is_aborted_by_earlier_release(&entries, &task),
                [0, 4].contains(&stored_record)
            );
        }
    }

    #[test]
    fn task_is_refused_after_an_unattributed_crash_only_if_its_exclusive_execution_ends_too() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(CRASH_LOG_FILE);
        let task = Task { mode: TaskMode::Repeat, ..create_task(1) };
        let fingerprint = compute_fingerprint(&task);
        CrashLog::open(&path).unwrap().append_record(fingerprint, AttemptRecord::Ended).unwrap();
        for is_killed in [false, false, true] {
            let mut log = CrashLog::open(&path).unwrap();
            assert!(!log.get_history(&task).is_refused(&task.mode));
            assert!(log.begin_attempt(&task).is_exclusive);
            let running = is_killed.then_some(RunningTask { fingerprint, is_exclusive: true });
            log.files.running_tasks.set_task(0, running);
        }
        assert!(CrashLog::open(&path).unwrap().get_history(&task).is_refused(&task.mode));
    }

    #[test]
    fn task_is_not_blamed_for_kills_that_follow_each_start() {
        const PROCESS_LIFETIME: Duration = Duration::from_secs(1);
        let directory = tempfile::tempdir().unwrap();
        let (path, task) = (directory.path().join(CRASH_LOG_FILE), create_task(1));
        let task = Task { mode: TaskMode::Repeat, ..task };
        let mut log = CrashLog::open(&path).unwrap();
        for _ in 0..2 {
            let (attempt, started_at) = (log.begin_attempt(&task), Instant::now());
            let guard = ExecutionGuard::new(log.get_files(), 0, false);
            // Opening the log during the execution reads what a kill at that time would leave.
            let open_if_alive = || {
                let is_alive = !attempt.is_exclusive || started_at.elapsed() < PROCESS_LIFETIME;
                is_alive.then(|| CrashLog::open(&path).unwrap())
            };
            let next_log = guard.run_task(&task, attempt, open_if_alive);
            log = next_log.unwrap_or_else(|| CrashLog::open(&path).unwrap());
        }
        assert!(log.is_empty());
    }

    #[test]
    fn retry_is_recorded_only_when_its_execution_starts() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(CRASH_LOG_FILE);
        let task = Task { mode: TaskMode::Retry, ..create_task(1) };
        let read_counts = || {
            let history = CrashLog::open(&path).unwrap().get_history(&task);
            (history.retry_count, history.get_failure_count())
        };
        let mut log = CrashLog::open(&path).unwrap();
        log.append_record(compute_fingerprint(&task), AttemptRecord::Crashed).unwrap();
        let attempt = log.begin_attempt(&task);
        assert_eq!(log.get_history(&task).get_failure_count(), 0);
        assert_eq!(read_counts(), (0, 1));
        let guard = ExecutionGuard::new(log.get_files(), 0, false);
        assert_eq!(guard.run_task(&task, attempt, read_counts), (1, 0));
    }

    #[test]
    fn task_is_recorded_once_two_processes_have_ended_in_it_but_is_not_blamed() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(CRASH_LOG_FILE);
        let task = Task { mode: TaskMode::Repeat, ..create_task(1) };
        for is_exclusive in [false, true] {
            let mut log = CrashLog::open(&path).unwrap();
            assert!(log.is_empty());
            assert_eq!(log.begin_attempt(&task).is_exclusive, is_exclusive);
            let running = RunningTask { fingerprint: compute_fingerprint(&task), is_exclusive };
            log.files.running_tasks.set_task(3, Some(running));
        }
        let history = CrashLog::open(&path).unwrap().get_history(&task);
        assert!(history.is_refused(&task.mode));
        assert_eq!(history.get_failure_count(), 0);
    }
}

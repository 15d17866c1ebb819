//! Knows what each execution thread is running, and ends the process when one hangs.
//!
//! A hung thread cannot be stopped. It also outlives its link to the coordinator, so one thread
//! watches all execution threads of the process until they end.

use std::io;
use std::os::unix::thread::JoinHandleExt;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex, Once, RwLock};
use std::thread::JoinHandle;
use std::time::Duration;

use selex_types::timing::POLL_INTERVAL;
use selex_types::{
    Attempt, AttemptProgress, AttemptRecord, Sequence, Task, TaskMode, list_timeouts,
};

use super::crash_handlers::{self, run_with_crash_record};
use super::crash_log::{
    CrashFiles, compute_fingerprint, compute_tentative_fingerprint, create_entry,
};
use super::running_tasks::RunningTask;

/// The fingerprint of no task.
const IDLE: u64 = 0;

static WATCHDOGS: RwLock<Vec<Watchdog>> = RwLock::new(Vec::new());

/// What one execution thread is running.
pub struct ExecutionGuard {
    files: Arc<CrashFiles>,
    thread_index: usize,
    /// The coordinator is in this process.
    is_embedded: bool,
    /// It is stored after the other fields.
    fingerprint: AtomicU64,
    sequence: AtomicU64,
    retry_count: AtomicU32,
}

impl ExecutionGuard {
    pub fn new(files: Arc<CrashFiles>, thread_index: usize, is_embedded: bool) -> Self {
        static INSTALLATION: Once = Once::new();
        INSTALLATION.call_once(|| {
            crash_handlers::install_handlers();
            let builder = std::thread::Builder::new().name("watchdog".into());
            builder.spawn(run_watchdogs).expect("cannot start the watchdog's thread");
        });
        let (fingerprint, sequence, retry_count) = (IDLE.into(), 0.into(), 0.into());
        Self { files, thread_index, is_embedded, fingerprint, sequence, retry_count }
    }

    /// Calls `run`, and records `task` if the service ends the process.
    pub fn run_task<T>(&self, task: &Task, attempt: Attempt, run: impl FnOnce() -> T) -> T {
        if task.mode.is_imposed() {
            return run();
        }
        let is_first = task.mode == TaskMode::Execute;
        let fingerprint = compute_fingerprint(task);
        if task.mode == TaskMode::Retry
            && let Err(error) =
                self.files.append_entry(create_entry(fingerprint, AttemptRecord::Retried))
        {
            crash_handlers::abort_with_message(&format!("cannot append to the crash log: {error}"));
        }
        if attempt.is_exclusive && task.mode != TaskMode::Retry {
            self.files.wait_for_idle_period();
        }
        let set_running_task = |task| {
            if !is_first {
                self.files.running_tasks.set_task(self.thread_index, task);
            }
        };
        set_running_task(Some(RunningTask { fingerprint, is_exclusive: attempt.is_exclusive }));
        let record = match is_first && self.is_embedded {
            true => AttemptRecord::CrashedFirst,
            false => AttemptRecord::Crashed,
        };
        let output = self.run_watched(fingerprint, task.sequence, attempt, record, run);
        set_running_task(None);
        output
    }

    /// Calls `run`, and records the tentative job of `number` if the service ends the process.
    pub fn run_tentative_job<T>(&self, number: u64, run: impl FnOnce() -> T) -> T {
        let fingerprint = compute_tentative_fingerprint(number);
        self.run_watched(fingerprint, Sequence(0), Attempt::default(), AttemptRecord::Ended, run)
    }

    fn run_watched<T>(
        &self,
        fingerprint: u64,
        sequence: Sequence,
        attempt: Attempt,
        crash_record: AttemptRecord,
        run: impl FnOnce() -> T,
    ) -> T {
        self.sequence.store(sequence.0, Relaxed);
        self.retry_count.store(attempt.retry_count, Relaxed);
        self.fingerprint.store(fingerprint, Release);
        let output = run_with_crash_record(self, crash_record, run);
        self.fingerprint.store(IDLE, Release);
        output
    }

    /// Appends `record` for the running task, at most once. It is async-signal-safe.
    pub fn record_task(&self, record: AttemptRecord) {
        self.append_record(self.fingerprint.load(Acquire), record);
    }

    /// Returns false, and appends nothing, unless the task of `fingerprint` is still running.
    fn append_record(&self, fingerprint: u64, record: AttemptRecord) -> bool {
        let is_running = fingerprint != IDLE
            && self.fingerprint.compare_exchange(fingerprint, IDLE, Relaxed, Relaxed).is_ok();
        if is_running {
            _ = self.files.append_entry(create_entry(fingerprint, record));
        }
        is_running
    }
}

/// Appends each record whose task, given by its guard and fingerprint, is still running. Ends the
/// process if there is one.
fn end_process<'a>(records: impl IntoIterator<Item = ((&'a ExecutionGuard, u64), AttemptRecord)>) {
    let append_record = |((guard, fingerprint), record): ((&ExecutionGuard, _), _)| {
        let sequence = guard.sequence.load(Relaxed);
        guard.append_record(fingerprint, record).then_some(sequence)
    };
    let sequences = Vec::from_iter(records.into_iter().filter_map(append_record));
    for sequence in &sequences {
        tracing::error!(sequence, "the service has not returned; aborting");
    }
    if !sequences.is_empty() {
        crash_handlers::abort_without_record();
    }
}

struct Watchdog {
    guard: Arc<ExecutionGuard>,
    thread: JoinHandle<()>,
    cpu_clock: libc::clockid_t,
    progress: Mutex<TaskProgress>,
}

#[derive(Default)]
struct TaskProgress {
    fingerprint: u64,
    elapsed_time: Duration,
    initial_cpu_time: Duration,
}

impl Watchdog {
    /// Returns the guard and the fingerprint of a task that was also running at the previous call.
    fn poll_progress(&self) -> Option<((&ExecutionGuard, u64), AttemptProgress)> {
        let fingerprint = self.guard.fingerprint.load(Acquire);
        let cpu_time = read_clock(self.cpu_clock);
        let mut progress = self.progress.lock().expect("no check panics");
        if progress.fingerprint != fingerprint || fingerprint == IDLE {
            let elapsed_time = Duration::ZERO;
            *progress = TaskProgress { fingerprint, elapsed_time, initial_cpu_time: cpu_time };
            return None;
        }
        // A pause of the whole process thus counts as one interval.
        progress.elapsed_time += POLL_INTERVAL;
        let retry_count = self.guard.retry_count.load(Relaxed);
        let attempt = Attempt { retry_count, ..Attempt::default() };
        let cpu_time = cpu_time.saturating_sub(progress.initial_cpu_time);
        let progress = AttemptProgress { attempt, cpu_time, elapsed_time: progress.elapsed_time };
        Some(((&self.guard, fingerprint), progress))
    }
}

/// Watches the tasks of `guard` until `thread` ends.
pub fn watch_thread(guard: Arc<ExecutionGuard>, thread: JoinHandle<()>) -> io::Result<()> {
    let cpu_clock = get_cpu_clock(&thread)?;
    let mut watchdogs = WATCHDOGS.write().expect("no check panics");
    watchdogs.retain(|watchdog| !watchdog.thread.is_finished());
    watchdogs.push(Watchdog { guard, thread, cpu_clock, progress: Mutex::default() });
    Ok(())
}

/// Ends the process if a thread is executing the request at `sequence`.
pub fn interrupt_task(sequence: Sequence) {
    for Watchdog { guard, .. } in WATCHDOGS.read().expect("no check panics").iter() {
        let fingerprint = guard.fingerprint.load(Acquire);
        if guard.sequence.load(Relaxed) == sequence.0 {
            end_process([((&**guard, fingerprint), AttemptRecord::Hung)]);
        }
    }
}

/// Records a crash on a thread without a task, which the service may have started. Returns whether a
/// task was running. It is async-signal-safe, because it does not wait for the lock.
pub fn record_running_tasks(is_machine_failure: bool) -> bool {
    let Ok(watchdogs) = WATCHDOGS.try_read() else { return false };
    let guards = watchdogs.iter().map(|watchdog| &watchdog.guard);
    let running = guards.filter(|guard| guard.fingerprint.load(Acquire) != IDLE);
    let running_count = running.clone().count();
    let is_cause = running_count == 1 && !is_machine_failure;
    let record = if is_cause { AttemptRecord::Crashed } else { AttemptRecord::Ended };
    running.for_each(|guard| guard.record_task(record));
    running_count > 0
}

fn run_watchdogs() {
    loop {
        std::thread::sleep(POLL_INTERVAL);
        let watchdogs = WATCHDOGS.read().expect("no check panics");
        end_process(list_timeouts(watchdogs.iter().filter_map(Watchdog::poll_progress)));
    }
}

#[allow(unsafe_code)]
fn get_cpu_clock(thread: &JoinHandle<()>) -> io::Result<libc::clockid_t> {
    let mut clock = 0;
    // SAFETY: the handle keeps the thread's identifier valid, and `clock` is writable.
    match unsafe { libc::pthread_getcpuclockid(thread.as_pthread_t(), &mut clock) } {
        0 => Ok(clock),
        code => Err(io::Error::from_raw_os_error(code)),
    }
}

/// Returns zero for the clock of a thread that has ended.
#[allow(unsafe_code)]
fn read_clock(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is writable, and an invalid clock leaves it unchanged.
    unsafe { libc::clock_gettime(clock, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(test)]
mod tests {
    use selex_types::AttemptRecord::{ExceededCpuLimit, Hung};

    use super::*;

    /// Returns the records of four attempts of an endless loop that gets `core_share` of a core.
    fn list_records(core_share: f64) -> [AttemptRecord; 4] {
        [0, 1, 2, 3].map(|retry_count| {
            let attempt = Attempt { retry_count, ..Attempt::default() };
            let mut times = (1..).map(|check_count| POLL_INTERVAL * check_count);
            let classify_timeout = |elapsed_time: Duration| {
                let cpu_time = elapsed_time.mul_f64(core_share);
                AttemptProgress { attempt, cpu_time, elapsed_time }.classify_timeout()
            };
            times.find_map(classify_timeout).unwrap()
        })
    }

    #[test]
    fn endless_loop_is_a_failure_of_the_service_also_on_a_shared_core() {
        assert_eq!(list_records(1.0), [ExceededCpuLimit; 4]);
        assert_eq!(list_records(0.2), [Hung, Hung, ExceededCpuLimit, ExceededCpuLimit]);
        assert_eq!(list_records(0.01), [Hung; 4]);
    }
}

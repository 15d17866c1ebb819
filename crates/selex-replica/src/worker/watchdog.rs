//! Ends the process when the service crashes or hangs, after an entry in the crash log.
//!
//! After a crash in native code the process's memory cannot be trusted, and a hung thread cannot be
//! stopped. A kill or a power loss records nothing, because the running tasks did not cause it.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::thread::JoinHandleExt;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, Once};
use std::thread::JoinHandle;
use std::time::Duration;

use selex_types::{Attempt, AttemptRecord, Sequence, Task, TaskMode};

use super::crash_log::{compute_fingerprint, create_entry};

/// 100 times the highest cost that a request may declare. Each retry doubles both limits.
const CPU_TIME_LIMIT: Duration = Duration::from_secs(10);
/// For an execution that is blocked, which only its duration distinguishes from a stalled one.
const ELAPSED_TIME_LIMIT: Duration = Duration::from_secs(20);
/// The signals with which a crash or a hang ends the process.
pub(crate) const FATAL_SIGNALS: [libc::c_int; 6] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGTRAP, libc::SIGABRT];
/// The entry of no timeout.
const IDLE: u64 = 0;

thread_local! {
    /// The log's file and the entry that a fatal signal on this thread appends. Without a destructor
    /// or a lazy initializer, it is safe to read in a signal handler.
    static RUNNING_TASK: Cell<Option<(RawFd, u64)>> = const { Cell::new(None) };
}

/// What one execution thread is running.
pub struct ExecutionGuard {
    file: Arc<File>,
    /// The entry for [`Attempt::timeout_record`]. It is stored after the other fields.
    timeout_entry: AtomicU64,
    sequence: AtomicU64,
    retry_count: AtomicU32,
}

impl ExecutionGuard {
    pub fn new(file: Arc<File>) -> Self {
        static INSTALLATION: Once = Once::new();
        INSTALLATION.call_once(install_handlers);
        Self { file, timeout_entry: IDLE.into(), sequence: 0.into(), retry_count: 0.into() }
    }

    /// Calls `run`, and records `task` if the service ends the process.
    pub fn run_task<T>(&self, task: &Task, attempt: Attempt, run: impl FnOnce() -> T) -> T {
        if let TaskMode::Fail(_) = task.mode {
            return run();
        }
        let fingerprint = compute_fingerprint(task);
        let crash_entry = create_entry(fingerprint, AttemptRecord::Crashed);
        RUNNING_TASK.set(Some((self.file.as_raw_fd(), crash_entry)));
        self.sequence.store(task.sequence.0, Relaxed);
        self.retry_count.store(attempt.retry_count, Relaxed);
        self.timeout_entry.store(create_entry(fingerprint, attempt.timeout_record), Release);
        let output = run();
        self.timeout_entry.store(IDLE, Release);
        RUNNING_TASK.set(None);
        output
    }
}

/// Watches one execution thread from another thread.
pub struct Watchdog {
    guard: Arc<ExecutionGuard>,
    cpu_clock: libc::clockid_t,
    /// The guard's entry at the previous check.
    timeout_entry: u64,
    elapsed_time: Duration,
    initial_cpu_time: Duration,
}

impl Watchdog {
    pub fn new(guard: Arc<ExecutionGuard>, thread: &JoinHandle<()>) -> io::Result<Self> {
        Ok(Self {
            guard,
            cpu_clock: get_cpu_clock(thread)?,
            timeout_entry: IDLE,
            elapsed_time: Duration::ZERO,
            initial_cpu_time: Duration::ZERO,
        })
    }

    /// Ends the process if its thread's task has exceeded a limit. It sums the nominal `interval` of
    /// the calls, so a pause of the whole process counts as one interval.
    pub fn check_timeout(&mut self, interval: Duration) {
        let entry = self.guard.timeout_entry.load(Acquire);
        let cpu_time = read_clock(self.cpu_clock);
        if std::mem::replace(&mut self.timeout_entry, entry) != entry || entry == IDLE {
            self.elapsed_time = Duration::ZERO;
            self.initial_cpu_time = cpu_time;
            return;
        }
        self.elapsed_time += interval;
        let factor = 2u32.saturating_pow(self.guard.retry_count.load(Relaxed));
        if cpu_time.saturating_sub(self.initial_cpu_time) >= CPU_TIME_LIMIT * factor {
            self.end_process(create_entry(entry, AttemptRecord::ExceededCpuLimit));
        } else if self.elapsed_time >= ELAPSED_TIME_LIMIT * factor {
            self.end_process(entry);
        }
    }

    /// Ends the process if its thread is executing the request at `sequence`.
    pub fn interrupt_task(&self, sequence: Sequence) {
        let entry = self.guard.timeout_entry.load(Acquire);
        if entry != IDLE && self.guard.sequence.load(Relaxed) == sequence.0 {
            self.end_process(entry);
        }
    }

    fn end_process(&self, entry: u64) {
        tracing::error!("the service has not returned for {:?}; aborting", self.elapsed_time);
        RUNNING_TASK.set(Some((self.guard.file.as_raw_fd(), entry)));
        std::process::abort();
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

#[allow(unsafe_code)]
fn install_handlers() {
    // SAFETY: a zeroed `sigaction` has an empty mask and no flags, and both handlers make only
    // async-signal-safe calls.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = handle_fatal_signal as extern "C" fn(libc::c_int) as usize;
        // Rust gives each thread an alternate stack, so a stack overflow is recorded too.
        action.sa_flags = libc::SA_ONSTACK | libc::SA_RESETHAND;
        for signal in FATAL_SIGNALS {
            libc::sigaction(signal, &action, std::ptr::null_mut());
        }
        libc::atexit(handle_exit);
    }
}

#[allow(unsafe_code)]
extern "C" fn handle_fatal_signal(signal: libc::c_int) {
    if let Some((file, entry)) = RUNNING_TASK.get() {
        let bytes = entry.to_le_bytes();
        // SAFETY: the guard that set the descriptor keeps it open, and `bytes` has that length.
        unsafe { libc::write(file, bytes.as_ptr().cast(), bytes.len()) };
    }
    // SAFETY: it has no preconditions. The default action is restored, and ends the process.
    unsafe { libc::raise(signal) };
}

/// Turns a call of `exit` within the service into a crash.
extern "C" fn handle_exit() {
    if RUNNING_TASK.get().is_some() {
        std::process::abort();
    }
}

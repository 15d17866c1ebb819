//! Records the tasks during which the service crashed or hung, so that none ends a process twice.
//!
//! After a crash in native code the process's memory cannot be trusted, and a hung thread cannot be
//! stopped, so the process still ends. It first appends the task's fingerprint to a file. A kill or
//! a power loss records nothing, because the running tasks did not cause it.

use std::cell::Cell;
use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Once};
use std::time::Duration;

use selex_types::{Digest, Task};

/// 100 times the highest cost that a request may declare.
const EXECUTION_TIMEOUT: Duration = Duration::from_secs(10);
/// The signals with which a crash or a hang ends the process.
pub(crate) const FATAL_SIGNALS: [libc::c_int; 6] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGTRAP, libc::SIGABRT];
/// The fingerprint of no task.
const IDLE: u64 = 0;

thread_local! {
    /// The log's file and the fingerprint of this thread's task. Without a destructor or a lazy
    /// initializer, it is safe to read in a signal handler.
    static RUNNING_TASK: Cell<Option<(RawFd, u64)>> = const { Cell::new(None) };
}

/// A file of 8-byte fingerprints.
pub struct CrashLog {
    file: Arc<File>,
    fingerprints: HashSet<u64>,
}

impl CrashLog {
    pub fn open(path: &Path) -> io::Result<Self> {
        static INSTALLATION: Once = Once::new();
        INSTALLATION.call_once(install_handlers);
        let mut options = File::options();
        options.read(true).append(true).create(true).mode(0o600).custom_flags(libc::O_DSYNC);
        let (mut file, mut bytes) = (options.open(path)?, Vec::new());
        file.read_to_end(&mut bytes)?;
        let fingerprints = bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
        Ok(Self { file: Arc::new(file), fingerprints })
    }

    /// Returns whether no task has ended an earlier process.
    pub fn is_empty(&self) -> bool {
        self.fingerprints.is_empty()
    }

    /// Returns whether `task` ended an earlier process.
    pub fn contains(&self, task: &Task) -> bool {
        !self.fingerprints.is_empty() && self.fingerprints.contains(&compute_fingerprint(task))
    }

    /// Returns the guard of one execution thread, and its watchdog for another thread.
    pub fn create_guard(&self) -> (ExecutionGuard, Watchdog) {
        let guard = ExecutionGuard { file: self.file.clone(), fingerprint: Arc::default() };
        (guard.clone(), Watchdog { guard, fingerprint: IDLE, running_time: Duration::ZERO })
    }
}

#[derive(Clone)]
pub struct ExecutionGuard {
    file: Arc<File>,
    fingerprint: Arc<AtomicU64>,
}

impl ExecutionGuard {
    /// Calls `run`, and records `task` if that ends the process.
    pub fn run_task<T>(&self, task: &Task, run: impl FnOnce() -> T) -> T {
        let fingerprint = compute_fingerprint(task);
        RUNNING_TASK.set(Some((self.file.as_raw_fd(), fingerprint)));
        self.fingerprint.store(fingerprint, Relaxed);
        let output = run();
        self.fingerprint.store(IDLE, Relaxed);
        RUNNING_TASK.set(None);
        output
    }
}

pub struct Watchdog {
    guard: ExecutionGuard,
    fingerprint: u64,
    running_time: Duration,
}

impl Watchdog {
    /// Ends the process if its thread's task has hung. It sums the nominal `interval` of the calls,
    /// so a pause of the whole process counts as one interval.
    pub fn check_timeout(&mut self, interval: Duration) {
        let fingerprint = self.guard.fingerprint.load(Relaxed);
        let is_same = std::mem::replace(&mut self.fingerprint, fingerprint) == fingerprint;
        self.running_time = if is_same { self.running_time + interval } else { Duration::ZERO };
        if fingerprint != IDLE && self.running_time >= EXECUTION_TIMEOUT {
            tracing::error!("the service has not returned for {EXECUTION_TIMEOUT:?}; aborting");
            RUNNING_TASK.set(Some((self.guard.file.as_raw_fd(), fingerprint)));
            std::process::abort();
        }
    }
}

/// It covers more than the sequence, which a request that never became final shares with another.
fn compute_fingerprint(task: &Task) -> u64 {
    let digest = Digest::of_value("selex task", &(task.sequence, task.time, &task.payload));
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes")).max(IDLE + 1)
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
    if let Some((file, fingerprint)) = RUNNING_TASK.get() {
        let bytes = fingerprint.to_le_bytes();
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

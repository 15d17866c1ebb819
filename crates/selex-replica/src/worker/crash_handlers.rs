//! Appends an entry to the crash log when the service raises a fatal signal or exits.
//!
//! After a crash in native code the process's memory cannot be trusted, so it ends. A signal from
//! another process records nothing, because the running tasks did not cause it. A failure of the
//! machine, which can affect all replicas alike, is recorded as no evidence against the task.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use selex_types::AttemptRecord;
use selex_types::timing::{GRACE_PERIOD, POLL_INTERVAL};

use super::watchdog::{ExecutionGuard, record_running_tasks};
use crate::exit_delay::announce_exit;

/// The signals with which a crash or a hang ends the process.
pub(crate) const FATAL_SIGNALS: [c_int; 6] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGTRAP, libc::SIGABRT];

/// A machine that can still allocate this much is not out of memory.
const MEMORY_PROBE_BYTES: usize = 1 << 30;

/// The identifier of the process whose crashes are recorded, or 0. A forked child records none.
static RECORDING_PROCESS_ID: AtomicU32 = AtomicU32::new(0);
/// A thread is recording a crash, and will end the process.
static IS_CRASHING: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// This thread's guard, and what a crash records. Without a destructor or a lazy initializer, it
    /// is safe to read in a signal handler.
    static RUNNING_TASK: Cell<Option<(*const ExecutionGuard, AttemptRecord)>> =
        const { Cell::new(None) };
}

/// Calls `run`, and appends `record` for the task of `guard` if this thread crashes meanwhile.
pub fn run_with_crash_record<T>(
    guard: &ExecutionGuard,
    record: AttemptRecord,
    run: impl FnOnce() -> T,
) -> T {
    struct Reset;
    impl Drop for Reset {
        fn drop(&mut self) {
            RUNNING_TASK.set(None);
        }
    }
    let _reset = Reset;
    RUNNING_TASK.set(Some((guard, record)));
    run()
}

/// Ends the process, once its coordinator has saved which requests are unanswered.
pub fn abort_without_record() -> ! {
    IS_CRASHING.store(true, Relaxed);
    announce_exit();
    abort_immediately()
}

fn abort_immediately() -> ! {
    RECORDING_PROCESS_ID.store(0, Relaxed);
    std::process::abort()
}

/// Logs `message`, and ends the process as a crash does, so that every supervisor restarts it.
pub fn abort_with_message(message: &str) -> ! {
    tracing::error!("{message}");
    std::thread::sleep(POLL_INTERVAL);
    abort_immediately()
}

pub fn install_handlers() {
    RECORDING_PROCESS_ID.store(std::process::id(), Relaxed);
    let handler: extern "C" fn(c_int, &libc::siginfo_t, *mut c_void) = handle_fatal_signal;
    // SAFETY: a zeroed `sigaction` has an empty mask and no flags, and both handlers make only
    // async-signal-safe calls.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = handler as usize;
        // Rust gives each thread an alternate stack, so a stack overflow is recorded too.
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        for signal in FATAL_SIGNALS {
            libc::sigaction(signal, &action, std::ptr::null_mut());
        }
        libc::atexit(handle_exit);
    }
}

/// Returns whether the device or a lack of memory has caused the signal of `info` on this thread.
fn is_machine_failure(info: &libc::siginfo_t) -> bool {
    if info.si_signo == libc::SIGBUS {
        return info.si_code != libc::BUS_ADRALN;
    }
    let protection = libc::PROT_READ | libc::PROT_WRITE;
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
    // SAFETY: a new anonymous mapping changes no memory. The process ends without using it.
    let map_memory =
        || unsafe { libc::mmap(null_mut(), MEMORY_PROBE_BYTES, protection, flags, -1, 0) };
    std::io::Error::last_os_error().raw_os_error() == Some(libc::ENOMEM)
        && map_memory() == libc::MAP_FAILED
}

/// Returns whether a task was running.
fn record_crash(is_machine_failure: bool) -> bool {
    // The main thread never executes a task, and it exits after an error.
    let is_main_thread = rustix::thread::gettid() == rustix::process::getpid();
    if RECORDING_PROCESS_ID.load(Relaxed) != std::process::id()
        || is_main_thread && RUNNING_TASK.get().is_none()
    {
        return false;
    }
    if IS_CRASHING.swap(true, Relaxed) {
        // The first crash may have caused this one, which must not cut its handling short.
        std::thread::sleep(2 * GRACE_PERIOD);
        return false;
    }
    if let Some((guard, record)) = RUNNING_TASK.get() {
        let record = if is_machine_failure { AttemptRecord::Ended } else { record };
        // SAFETY: the pointer is set only while `run_with_crash_record` borrows the guard.
        unsafe { &*guard }.record_task(record);
        return true;
    }
    let has_task = record_running_tasks(is_machine_failure);
    IS_CRASHING.store(has_task, Relaxed);
    has_task
}

extern "C" fn handle_fatal_signal(signal: c_int, info: &libc::siginfo_t, _: *mut c_void) {
    // SAFETY: a code that is not positive belongs to a signal that a process sent, with its identifier.
    let is_external = info.si_code <= 0 && unsafe { info.si_pid() } as u32 != std::process::id();
    if !is_external && record_crash(is_machine_failure(info)) {
        announce_exit();
    }
    // SAFETY: they have no preconditions. The default action ends the process.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}

/// Turns an exit of the service into a crash.
extern "C" fn handle_exit() {
    if record_crash(false) {
        abort_without_record();
    }
}

/// Replaces the C library's function, which runs no handler.
#[unsafe(no_mangle)]
extern "C" fn _exit(status: c_int) -> ! {
    handle_exit();
    loop {
        // SAFETY: it has no preconditions.
        unsafe { libc::syscall(libc::SYS_exit_group, status) };
    }
}

#[unsafe(no_mangle)]
extern "C" fn _Exit(status: c_int) -> ! {
    _exit(status)
}

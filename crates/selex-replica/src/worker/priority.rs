//! The scheduling priority and the cores of execution threads and protocol threads.
//!
//! Protocol threads must preempt them, and other programs must not starve them, as they would under
//! `SCHED_IDLE`. See `journal/replica-threads.md`.

use std::io;
use std::time::Duration;

use crate::threads::list_allowed_cores;

/// Gives a thread a third of the weight of one at the process's own priority.
const NICE_INCREMENT: i32 = 5;
const MAX_NICE: i32 = 19;
/// From Linux 6.12, a waking thread preempts one with a longer slice. The default is at most 3 ms.
const TIME_SLICE: Duration = Duration::from_millis(4);

/// Lowers the priority of the calling thread, which needs no privilege.
pub fn lower_thread_priority() -> io::Result<()> {
    set_scheduling(Some(libc::SCHED_BATCH), NICE_INCREMENT, TIME_SLICE)
}

/// Makes the calling thread, and those that it then starts, wait less for a core when they wake.
/// Their share of the CPU time stays the same (journal/short-requests.md).
pub fn shorten_time_slice() -> io::Result<()> {
    set_scheduling(None, 0, Duration::from_micros(300))
}

/// Without a `policy`, the calling thread keeps its own.
#[allow(unsafe_code)]
fn set_scheduling(policy: Option<i32>, nice_increment: i32, slice: Duration) -> io::Result<()> {
    let nice = rustix::process::getpriority_process(None)?;
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy.unwrap_or_default() as u32,
        sched_flags: if policy.is_none() { libc::SCHED_FLAG_KEEP_POLICY as u64 } else { 0 },
        sched_nice: (nice + nice_increment).min(MAX_NICE),
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call reads `size` bytes of `attributes`, and affects only the calling thread.
    let code = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    if code == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Returns a core for each of `thread_count` threads if the process is restricted to that many of the
/// machine's cores, and so presumably has them to itself. Otherwise it returns none.
///
/// The kernel wakes unpinned threads on one core while others are idle (journal/one-machine-profile.md).
#[allow(unsafe_code)]
pub fn list_execution_cores(thread_count: usize) -> io::Result<Vec<usize>> {
    let cores = list_allowed_cores()?;
    // SAFETY: the call has no preconditions.
    let online_count = unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) };
    let is_exclusive = cores.len() == thread_count && (thread_count as libc::c_long) < online_count;
    Ok(if is_exclusive { cores } else { Vec::new() })
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use rustix::thread::sched_getcpu;
    use rustix::time::{ClockId, clock_gettime};

    use super::*;
    use crate::threads::pin_thread_to_core;

    #[test]
    fn threads_are_pinned_only_if_each_has_one_of_the_restricted_cores() {
        let (allowed_count, core) = (list_allowed_cores().unwrap().len(), sched_getcpu());
        pin_thread_to_core(core);
        assert!(list_execution_cores(2).unwrap().is_empty());
        if allowed_count > 1 {
            assert_eq!(list_execution_cores(1).unwrap(), [core]);
        }
    }

    /// Compares CPU times on one core, so the load of other processes does not matter.
    #[test]
    fn execution_thread_gets_a_share_of_a_busy_core() {
        let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        pin_thread_to_core(sched_getcpu());
        let (busy_time, is_stopped) = (Duration::from_millis(300), AtomicBool::new(false));
        let execution_time = std::thread::scope(|scope| {
            let execution = scope.spawn(|| {
                lower_thread_priority().unwrap();
                while !is_stopped.load(Relaxed) {
                    std::hint::spin_loop();
                }
                get_cpu_time()
            });
            while get_cpu_time() < busy_time {}
            is_stopped.store(true, Relaxed);
            execution.join().unwrap()
        });
        let ratio = execution_time.div_duration_f32(busy_time);
        assert!((0.15..0.6).contains(&ratio), "execution got {ratio} of the busy thread's time");
    }
}

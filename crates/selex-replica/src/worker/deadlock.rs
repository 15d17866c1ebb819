//! Distinguishes a deadlock of the service from a stall of the machine, by the kernel's thread states.
//!
//! Neither uses CPU time. But a thread that lacks a core is runnable, and one that waits for a disk or
//! for swapped memory is in an uninterruptible sleep. So is the thread that it waits for, if any.

use std::time::Duration;

use procfs::process::{Process, Task};

/// The worker's own threads are runnable at times, so the states are read up to this often.
const MAX_SCAN_COUNT: usize = 100;
const SCAN_INTERVAL: Duration = Duration::from_millis(10);

/// Returns whether the thread `thread_id` waits for another thread without a timeout, while no thread
/// but the caller can run or waits for the machine. It returns false if `/proc` is unreadable.
pub fn is_deadlocked(thread_id: i32) -> bool {
    let is_waiting = || is_waiting_without_timeout(thread_id);
    for _ in 0..MAX_SCAN_COUNT {
        if !is_waiting() {
            return false;
        }
        if are_other_threads_asleep() == Some(true) {
            return is_waiting();
        }
        std::thread::sleep(SCAN_INTERVAL);
    }
    false
}

/// Locks, condition variables, channels and joins all wait in `futex`, whose fourth argument is the timeout.
fn is_waiting_without_timeout(thread_id: i32) -> bool {
    let call = std::fs::read_to_string(format!("/proc/self/task/{thread_id}/syscall"));
    let call = call.unwrap_or_default();
    matches!(Vec::from_iter(call.split(' '))[..], [number, _, _, _, "0x0", ..] if number.parse() == Ok(libc::SYS_futex))
}

fn are_other_threads_asleep() -> Option<bool> {
    let caller_id = rustix::thread::gettid().as_raw_pid();
    let is_asleep = |thread: Task| {
        thread.tid == caller_id || thread.stat().is_ok_and(|status| status.state == 'S')
    };
    Some(Process::myself().ok()?.tasks().ok()?.all(|thread| thread.is_ok_and(is_asleep)))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::sync::mpsc::channel;

    use super::*;

    /// Asserts that a thread in `wait` is not deadlocked, once it is asleep. `wait` must return once its
    /// argument is set and its thread is unparked.
    fn assert_not_deadlocked(wait: fn(&AtomicBool), expected_is_waiting: bool) {
        let (is_finished, (sender, receiver)) = (AtomicBool::new(false), channel());
        let actual = std::thread::scope(|scope| {
            let thread = scope.spawn(|| {
                sender.send(rustix::thread::gettid().as_raw_pid()).unwrap();
                wait(&is_finished)
            });
            let thread_id = receiver.recv().unwrap();
            let task = Process::myself().unwrap().task_from_tid(thread_id).unwrap();
            while task.stat().unwrap().state != 'S'
                || expected_is_waiting && !is_waiting_without_timeout(thread_id)
            {
                std::thread::sleep(SCAN_INTERVAL);
            }
            let actual = is_deadlocked(thread_id);
            is_finished.store(true, Relaxed);
            thread.thread().unpark();
            actual
        });
        assert!(!actual);
    }

    #[test]
    fn thread_that_waits_for_a_runnable_thread_is_not_deadlocked() {
        let join_busy_thread = |is_finished: &AtomicBool| {
            std::thread::scope(|scope| _ = scope.spawn(|| while !is_finished.load(Relaxed) {}))
        };
        assert_not_deadlocked(join_busy_thread, true);
    }

    #[test]
    fn thread_that_waits_with_a_timeout_is_not_deadlocked() {
        assert_not_deadlocked(|_| std::thread::park_timeout(Duration::from_secs(3600)), false);
    }
}

//! The threads of a coordinator that has several, and their cores.
//!
//! A virtual machine's scheduler often wakes a thread on a busy core beside idle ones. A coordinator
//! that has its cores to itself therefore pins its serial threads and those of its connections
//! (journal/two-halves.md). Signature checks and jobs come in bursts, so they share all cores but the serial ones.

use std::sync::OnceLock;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

pub(crate) const TRACKING: &str = "tracking";
pub(crate) const ORDERING: &str = "ordering";
pub(crate) const AGREEMENT: &str = "agreement";
/// The thread for clients' handshakes. In a process with one protocol thread, it also serves feeds.
pub(crate) const ACCEPTOR: &str = "acceptor";
pub(crate) const VERIFIER_PREFIX: &str = "verify-";
/// The name of the threads for blocking work.
pub(crate) const JOB: &str = "job";
/// Each has a core to itself.
const SERIAL_THREADS: [&str; 3] = [TRACKING, ORDERING, AGREEMENT];
/// With fewer cores, no thread is pinned.
const MIN_PINNED_CORE_COUNT: u16 = 6;

static CORES: OnceLock<Vec<usize>> = OnceLock::new();

/// Returns how many of `thread_count` cores remain beside the serial threads', and at least 1.
pub(crate) fn count_shared_cores(thread_count: u16) -> usize {
    usize::from(thread_count).saturating_sub(SERIAL_THREADS.len()).max(1)
}

pub(crate) fn count_connection_threads(thread_count: u16) -> usize {
    (count_shared_cores(thread_count) / 2).max(1)
}

pub(crate) fn name_connection_thread(index: usize) -> String {
    format!("connection-{index}")
}

/// The thread of a shard of client connections shares the core of a connection thread.
pub(crate) fn name_shard_thread(index: usize) -> String {
    format!("clients-{index}")
}

/// Makes [`pin_thread`] effective if the process may run on exactly `thread_count` cores.
pub(crate) fn assign_cores(thread_count: u16) -> std::io::Result<()> {
    let cores = list_allowed_cores()?;
    if thread_count >= MIN_PINNED_CORE_COUNT && cores.len() == usize::from(thread_count) {
        CORES.get_or_init(|| cores);
    }
    Ok(())
}

/// Returns those of `cores` on which the thread `name` may run.
fn select_cores<'a>(cores: &'a [usize], name: &str) -> &'a [usize] {
    let connection_names =
        (0..count_connection_threads(cores.len() as u16)).map(name_connection_thread);
    match SERIAL_THREADS
        .map(String::from)
        .into_iter()
        .chain(connection_names)
        .position(|pinned| pinned == name)
    {
        Some(index) => &cores[index..=index],
        None => &cores[SERIAL_THREADS.len()..],
    }
}

/// Moves the calling thread, and those that it then starts, to the cores for its name.
pub(crate) fn pin_thread() {
    pin_thread_as(std::thread::current().name().unwrap_or(JOB));
}

/// Does the same for a thread with `name`.
pub(crate) fn pin_thread_as(name: &str) {
    if let Some(cores) = CORES.get() {
        pin_thread_to_cores(select_cores(cores, name));
    }
}

pub(crate) fn pin_thread_to_core(core: usize) {
    pin_thread_to_cores(&[core]);
}

pub(crate) fn pin_thread_to_cores(cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    if let Err(error) = sched_setaffinity(None, &set) {
        tracing::warn!(%error, ?cores, "cannot pin a thread");
    }
}

/// Lists the cores on which the calling thread may run.
pub(crate) fn list_allowed_cores() -> std::io::Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signature_checks_and_jobs_share_all_cores_but_the_serial_ones() {
        let cores = Vec::from_iter(10..18);
        let names = [TRACKING, ORDERING, AGREEMENT, "connection-0", "connection-1"];
        assert_eq!(names.map(|name| select_cores(&cores, name)).concat(), [10, 11, 12, 13, 14]);
        for name in ["verify-0", "verify-4", JOB] {
            assert_eq!(select_cores(&cores, name), [13, 14, 15, 16, 17]);
        }
    }
}

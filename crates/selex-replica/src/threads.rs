//! The threads of a coordinator that has several, and their cores.
//!
//! A virtual machine's scheduler often wakes a thread on a busy core beside idle ones. A coordinator
//! that has its cores to itself therefore pins each thread (journal/two-halves.md).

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
/// [`TRACKING`], [`ORDERING`], [`AGREEMENT`] and [`JOB`] have a core each.
const FIXED_CORE_COUNT: u16 = 4;

/// The core of each thread name.
static CORES: OnceLock<Vec<(String, usize)>> = OnceLock::new();

/// Returns how many of `thread_count` threads serve connections, and how many check signatures.
pub(crate) fn divide_threads(thread_count: u16) -> (usize, usize) {
    let count = usize::from(thread_count.saturating_sub(FIXED_CORE_COUNT)).max(2);
    (count.div_ceil(2), count / 2)
}

pub(crate) fn name_connection_thread(index: usize) -> String {
    format!("connection-{index}")
}

/// The thread of a shard of client connections shares the core of a connection thread.
pub(crate) fn name_shard_thread(index: usize) -> String {
    format!("clients-{index}")
}

/// Makes [`pin_thread`] effective if the process may run on exactly `thread_count` cores, and those
/// give each kind of thread at least one.
pub(crate) fn assign_cores(thread_count: u16) -> std::io::Result<()> {
    let cores = list_allowed_cores()?;
    let names = list_thread_names(thread_count);
    if names.len() == usize::from(thread_count) && cores.len() == names.len() {
        CORES.get_or_init(|| names.into_iter().zip(cores).collect());
    }
    Ok(())
}

fn list_thread_names(thread_count: u16) -> Vec<String> {
    let (connection_count, verifier_count) = divide_threads(thread_count);
    ([TRACKING, ORDERING, AGREEMENT].into_iter().map(String::from))
        .chain((0..connection_count).map(name_connection_thread))
        .chain((0..verifier_count).map(|index| format!("{VERIFIER_PREFIX}{index}")))
        .chain([JOB.into()])
        .collect()
}

/// Moves the calling thread, and those that it then starts, to the core for its name.
pub(crate) fn pin_thread() {
    pin_thread_as(std::thread::current().name().unwrap_or(JOB));
}

/// Does the same for a thread with `name`. A name without a core of its own gets that of [`JOB`].
pub(crate) fn pin_thread_as(name: &str) {
    let Some(cores) = CORES.get() else { return };
    if let Some(&(_, core)) = cores.iter().find(|(known, _)| known == name || known == JOB) {
        pin_thread_to_core(core);
    }
}

pub(crate) fn pin_thread_to_core(core: usize) {
    let mut set = CpuSet::new();
    set.set(core);
    if let Err(error) = sched_setaffinity(None, &set) {
        tracing::warn!(%error, core, "cannot pin a thread");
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
    fn each_core_has_one_thread_from_six_cores_on() {
        for thread_count in 2..40 {
            assert_eq!(list_thread_names(thread_count).len(), usize::from(thread_count.max(6)));
        }
    }
}

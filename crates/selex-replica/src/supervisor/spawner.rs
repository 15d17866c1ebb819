//! Spawns processes from one long-lived thread.
//!
//! Linux sends the parent-death signal when the *thread* that spawned a process ends, and a process
//! inherits that thread's CPU affinity.

use std::io;
use std::process::{Child, Command};
use std::sync::mpsc;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

struct SpawnRequest {
    command: Command,
    cores: Vec<usize>,
    result_sender: mpsc::Sender<io::Result<Child>>,
}

pub(super) struct Spawner {
    requests: mpsc::Sender<SpawnRequest>,
    core_count: usize,
}

impl Spawner {
    pub fn start() -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel::<SpawnRequest>();
        let default_cores = sched_getaffinity(None)?;
        std::thread::Builder::new().name("spawner".into()).spawn(move || {
            for SpawnRequest { mut command, cores, result_sender } in receiver {
                let result = set_affinity(&cores, default_cores).and_then(|()| command.spawn());
                drop(result_sender.send(result));
            }
        })?;
        Ok(Self { requests: sender, core_count: std::thread::available_parallelism()?.get() })
    }

    /// Returns how many cores an unpinned process may use.
    pub fn get_core_count(&self) -> usize {
        self.core_count
    }

    /// Spawns `command` on `cores`, or unpinned if `cores` is empty.
    pub fn spawn_process(&self, command: Command, cores: Vec<usize>) -> io::Result<Child> {
        let (result_sender, result_receiver) = mpsc::channel();
        drop(self.requests.send(SpawnRequest { command, cores, result_sender }));
        result_receiver.recv().map_err(io::Error::other)?
    }
}

fn set_affinity(cores: &[usize], default_cores: CpuSet) -> io::Result<()> {
    let mut set = if cores.is_empty() { default_cores } else { CpuSet::new() };
    cores.iter().filter(|&&core| core < CpuSet::MAX_CPU).for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}

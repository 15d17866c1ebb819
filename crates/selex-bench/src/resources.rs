//! Memory, disk and CPU use of local replicas, as the operating system reports them.

use std::collections::{BTreeMap, HashMap};
use std::os::unix::fs::MetadataExt;

use procfs::process::Process;
use selex_replica::LocalCluster;
use selex_types::ReplicaId;
use walkdir::WalkDir;

use crate::recording::{MICROSECONDS_PER_S, ResourceSample};

const DISK_BLOCK_BYTES: u64 = 512;

#[derive(Default)]
pub struct ResourceMonitor {
    /// The CPU ticks of each thread at the previous sample. `None` before the first.
    previous_ticks: Option<HashMap<i32, u64>>,
}

impl ResourceMonitor {
    /// Returns one sample for each replica that runs. The first call reports no CPU time.
    pub fn sample_replicas(&mut self, cluster: &LocalCluster, time_us: u64) -> Vec<ResourceSample> {
        let mut samples = BTreeMap::new();
        let mut ticks = HashMap::new();
        for process in cluster.list_running_processes() {
            let replica = process.replica;
            let sample = samples.entry(replica).or_insert_with(|| ResourceSample {
                time_us,
                replica,
                disk_bytes: measure_disk_bytes(cluster, replica),
                ..ResourceSample::default()
            });
            // A process that has just exited has nothing to add.
            if let Some(process_id) = cluster.get_process_id(process) {
                self.add_process(process_id, sample, &mut ticks).ok();
            }
        }
        self.previous_ticks = Some(ticks);
        samples.into_values().collect()
    }

    fn add_process(
        &self,
        process_id: u32,
        sample: &mut ResourceSample,
        ticks: &mut HashMap<i32, u64>,
    ) -> procfs::ProcResult<()> {
        let process = Process::new(process_id as i32)?;
        sample.rss_bytes += process.statm()?.resident * procfs::page_size();
        for thread in process.tasks()?.flatten().flat_map(|task| task.stat()) {
            let tick_count = thread.utime + thread.stime;
            ticks.insert(thread.pid, tick_count);
            let Some(previous_ticks) = &self.previous_ticks else { continue };
            let growth = tick_count.saturating_sub(*previous_ticks.get(&thread.pid).unwrap_or(&0));
            let name = thread.comm.trim_end_matches(|c: char| c.is_ascii_digit() || c == '-');
            *sample.cpu_us_by_thread.entry(name.into()).or_default() +=
                growth * MICROSECONDS_PER_S / procfs::ticks_per_second();
        }
        Ok(())
    }
}

fn measure_disk_bytes(cluster: &LocalCluster, replica: ReplicaId) -> u64 {
    let directories = cluster.list_data_directories(replica).unwrap_or_default();
    let entries = directories.into_iter().flat_map(WalkDir::new).flatten();
    entries.flat_map(|entry| entry.metadata()).map(|file| file.blocks() * DISK_BLOCK_BYTES).sum()
}

/// Returns the CPU time of this process.
pub fn get_own_cpu_us() -> u64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as u64 * MICROSECONDS_PER_S + time.tv_nsec as u64 / 1000
}

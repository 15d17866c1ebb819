//! Memory, disk and CPU use of local replicas and of the load generator, as the operating system reports them.

use std::collections::{BTreeMap, HashMap};
use std::os::unix::fs::MetadataExt;

use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};
use selex_config::ProcessId;
use selex_replica::LocalCluster;
use selex_types::ReplicaId;
use walkdir::WalkDir;

use crate::recording::{GeneratorSample, MICROSECONDS_PER_S, ResourceSample};

const DISK_BLOCK_BYTES: u64 = 512;

#[derive(Default)]
pub struct ResourceMonitor {
    /// The CPU ticks of each thread at the previous sample. `None` before the first.
    previous_ticks: Option<HashMap<i32, u64>>,
    /// The totals at the previous sample.
    previous_totals: Option<GeneratorSample>,
}

impl ResourceMonitor {
    /// The first call reports no CPU time.
    pub fn sample_generator(&mut self, time_us: u64) -> GeneratorSample {
        let stolen_ticks = KernelStats::current().ok().and_then(|kernel| kernel.total.steal);
        let (cpu_us, stolen_us) =
            (get_own_cpu_us(), convert_ticks_to_us(stolen_ticks.unwrap_or(0)));
        let totals = GeneratorSample { time_us, period_us: 0, cpu_us, stolen_us };
        let previous = self.previous_totals.replace(totals).unwrap_or(totals);
        GeneratorSample {
            time_us,
            period_us: time_us.saturating_sub(previous.time_us),
            cpu_us: cpu_us - previous.cpu_us,
            stolen_us: stolen_us.saturating_sub(previous.stolen_us),
        }
    }

    /// Returns one sample for each replica that runs. The first call reports no CPU time.
    pub fn sample_replicas(
        &mut self,
        cluster: &LocalCluster,
        time_us: u64,
        period_us: u64,
    ) -> Vec<ResourceSample> {
        let mut samples = BTreeMap::new();
        let mut ticks = HashMap::new();
        for process in cluster.list_running_processes() {
            let replica = process.replica;
            let sample = samples.entry(replica).or_insert_with(|| ResourceSample {
                time_us,
                period_us,
                replica,
                disk_bytes: measure_disk_bytes(cluster, replica),
                ..ResourceSample::default()
            });
            // A process that has just exited has nothing to add.
            if let Some(process_id) = cluster.get_process_id(process) {
                self.add_process(process, process_id, sample, &mut ticks).ok();
            }
        }
        self.previous_ticks = Some(ticks);
        samples.into_values().collect()
    }

    fn add_process(
        &self,
        id: ProcessId,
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
            sample.add_cpu_time(id, name, convert_ticks_to_us(growth));
        }
        Ok(())
    }
}

fn convert_ticks_to_us(tick_count: u64) -> u64 {
    tick_count * MICROSECONDS_PER_S / procfs::ticks_per_second()
}

fn measure_disk_bytes(cluster: &LocalCluster, replica: ReplicaId) -> u64 {
    let directories = cluster.list_data_directories(replica).unwrap_or_default();
    let entries = directories.into_iter().flat_map(WalkDir::new).flatten();
    entries.flat_map(|entry| entry.metadata()).map(|file| file.blocks() * DISK_BLOCK_BYTES).sum()
}

/// Returns the CPU time of this process.
fn get_own_cpu_us() -> u64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as u64 * MICROSECONDS_PER_S + time.tv_nsec as u64 / 1000
}

//! Memory and CPU use of replicas that something else runs, from their processes' `/metrics`.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use selex_config::{ClusterDirectory, ProcessId};
use selex_replica::get_metrics;
use selex_types::{ReplicaId, ReplicaSet};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::clock::RunClock;
use crate::recording::{ResourceSample, convert_to_us};

const SCRAPE_INTERVAL: Duration = Duration::from_millis(900);

/// One thread per replica, so that an unreachable one delays no other. They end once it is dropped.
pub struct MetricsScraper {
    samples: Receiver<ResourceSample>,
    _stop: DropGuard,
}

struct Target {
    process: ProcessId,
    address: String,
    previous_cpu_s: Option<f64>,
}

impl MetricsScraper {
    pub fn start(directory: &ClusterDirectory, replicas: ReplicaSet, clock: RunClock) -> Self {
        let ((sender, samples), stop) = (channel(), CancellationToken::new());
        for replica in replicas.iter() {
            let (targets, sender, stop) =
                (list_targets(directory, replica), sender.clone(), stop.clone());
            std::thread::spawn(move || scrape_replica(replica, targets, clock, &sender, &stop));
        }
        Self { samples, _stop: stop.drop_guard() }
    }

    pub fn drain_samples(&self) -> impl Iterator<Item = ResourceSample> {
        self.samples.try_iter()
    }
}

/// Leaves out the processes whose settings this machine does not have.
fn list_targets(directory: &ClusterDirectory, replica: ReplicaId) -> Vec<Target> {
    let processes = directory.list_processes(replica).unwrap_or_default().into_iter();
    Vec::from_iter(processes.filter_map(|process| {
        let address = directory.load_metrics_address(process).ok()??;
        Some(Target { process, address, previous_cpu_s: None })
    }))
}

fn scrape_replica(
    replica: ReplicaId,
    mut targets: Vec<Target>,
    clock: RunClock,
    samples: &Sender<ResourceSample>,
    stop: &CancellationToken,
) {
    std::thread::sleep(clock.get_duration_until(0));
    let mut previous_us = 0;
    while !stop.is_cancelled() {
        let time_us = clock.get_time_us();
        let period_us = time_us - std::mem::replace(&mut previous_us, time_us);
        let mut sample = ResourceSample { time_us, period_us, replica, ..Default::default() };
        for target in &mut targets {
            let Ok(text) = get_metrics(&target.address) else { continue };
            sample.rss_bytes += find_metric(&text, "process_resident_memory_bytes") as u64;
            let cpu_s = find_metric(&text, "process_cpu_seconds_total");
            let previous_cpu_s = target.previous_cpu_s.replace(cpu_s).unwrap_or(cpu_s);
            // A lower value means that the process has restarted.
            let growth_s = if cpu_s < previous_cpu_s { cpu_s } else { cpu_s - previous_cpu_s };
            let role = if target.process.worker.is_some() { "workers" } else { "coordinator" };
            sample.add_cpu_time(target.process, role, convert_to_us(growth_s));
        }
        samples.send(sample).ok();
        std::thread::sleep(SCRAPE_INTERVAL);
    }
}

fn find_metric(text: &str, name: &str) -> f64 {
    let mut values = text.lines().filter_map(|line| line.strip_prefix(name)?.trim().parse().ok());
    values.next().unwrap_or(0.0)
}

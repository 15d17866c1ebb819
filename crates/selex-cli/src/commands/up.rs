//! `selex up`: runs all of a cluster's processes on this machine.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::ensure;
use selex_bench::interrupt::{InterruptGuard, check_interrupt};
use selex_replica::{
    LocalCluster, LocalClusterOptions, check_stopped_processes, list_local_processes,
};
use selex_types::timing::POLL_INTERVAL;

use crate::Application;
use crate::connection::ClusterArgument;
use crate::connection::DEFAULT_TIMEOUT;
use crate::logging::queue_warning;

/// The limit on consecutive crashes that leave the crash log unchanged. The other crashes are caused
/// by requests from before the start, and end when those are aborted.
const MAX_EARLY_CRASH_COUNT: u32 = 20;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// Let `selex bench` make the processes faulty. For tests only
    #[arg(long)]
    enable_fault_injection: bool,
}

/// A process that crashes is restarted. One that ends otherwise fails the command during the start.
/// Later that is a fault that the cluster may tolerate, so it is only reported.
pub fn run_command<A: Application>(
    Arguments { cluster, enable_fault_injection }: Arguments,
) -> anyhow::Result<()> {
    let _guard = InterruptGuard::acquire();
    let options = LocalClusterOptions { enable_fault_injection, ..LocalClusterOptions::default() };
    let directory = cluster.get_directory();
    // Otherwise some processes would upgrade their stores while others refuse to start.
    check_stopped_processes(&directory, &list_local_processes(&directory)?, None, A::SERVICE)?;
    let mut cluster = LocalCluster::start(directory, options)?;
    let path = cluster.directory().path().display().to_string();
    println!(
        "Started {} processes, which log to {path}/replica-*/process.log.",
        cluster.list_running_processes().len()
    );
    let (mut is_ready, mut warned_at) = (false, Instant::now());
    let mut early_crash_counts = BTreeMap::new();
    while check_interrupt().is_ok() {
        for process in cluster.restart_crashed_processes()? {
            let (crash_count, previous_bytes) = early_crash_counts.entry(process).or_insert((0, 0));
            let log_bytes = cluster.count_crash_log_bytes(process)?;
            if std::mem::replace(previous_bytes, log_bytes) != log_bytes {
                *crash_count = 0;
            }
            *crash_count += u32::from(!is_ready);
            ensure!(
                *crash_count <= MAX_EARLY_CRASH_COUNT,
                "{process} crashed {crash_count} times before the cluster was ready; see {}",
                cluster.get_log_path(process).display()
            );
            queue_warning(format_args!(
                "{process} crashed and was restarted; its log names the request"
            ));
        }
        if let Err(error) = cluster.check_uncrashed_processes() {
            ensure!(is_ready && !cluster.list_running_processes().is_empty(), error);
            queue_warning(format_args!("{error:#}"));
        }
        match (!is_ready).then(|| cluster.check_readiness()) {
            Some(Ok(())) => {
                is_ready = true;
                println!("The cluster is ready. Ctrl-C stops it. Try:");
                println!("  {} status --cluster {path}", A::NAME);
                println!("  {} call --cluster {path} {}", A::NAME, A::SAMPLE_CALL);
            }
            Some(Err(reason)) if warned_at.elapsed() > DEFAULT_TIMEOUT => {
                warned_at = Instant::now();
                queue_warning(format_args!("{reason:#}"));
            }
            _ => {}
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    drop(cluster);
    println!("Stopped.");
    Ok(())
}

//! `selex up`: runs all of a cluster's processes on this machine.

use std::time::{Duration, Instant};

use anyhow::ensure;
use selex_bench::interrupt::{InterruptGuard, check_interrupt};
use selex_replica::{LocalCluster, LocalClusterOptions};

use crate::Application;
use crate::connection::ClusterArgument;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const READINESS_WARNING_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// Let `selex bench` make the processes faulty. For tests only
    #[arg(long)]
    enable_fault_injection: bool,
}

/// A process that ends during the start fails the command. One that ends later is a fault that the
/// cluster may tolerate, so it is only reported.
pub fn run_command<A: Application>(
    Arguments { cluster, enable_fault_injection }: Arguments,
) -> anyhow::Result<()> {
    let _guard = InterruptGuard::acquire();
    let options = LocalClusterOptions { enable_fault_injection, ..LocalClusterOptions::default() };
    let mut cluster = LocalCluster::start(cluster.get_directory(), options)?;
    let path = cluster.directory().path().display().to_string();
    println!(
        "Started {} processes, which log to {path}/replica-*/process.log.",
        cluster.list_running_processes().len()
    );
    let (mut is_ready, mut warned_at) = (false, Instant::now());
    while check_interrupt().is_ok() {
        if is_ready {
            for process in cluster.restart_crashed_processes()? {
                eprintln!(
                    "warning: {process} crashed and was restarted; its log names the request"
                );
            }
        }
        if let Err(error) = cluster.check_processes() {
            ensure!(is_ready && !cluster.list_running_processes().is_empty(), error);
            eprintln!("warning: {error:#}");
        }
        match (!is_ready).then(|| cluster.check_readiness()) {
            Some(Ok(())) => {
                is_ready = true;
                println!("The cluster is ready. Ctrl-C stops it. Try:");
                println!("  {} status --cluster {path}", A::NAME);
                println!("  {} call --cluster {path} {}", A::NAME, A::SAMPLE_CALL);
            }
            Some(Err(reason)) if warned_at.elapsed() > READINESS_WARNING_INTERVAL => {
                warned_at = Instant::now();
                eprintln!("warning: {reason:#}");
            }
            _ => {}
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    drop(cluster);
    println!("Stopped.");
    Ok(())
}

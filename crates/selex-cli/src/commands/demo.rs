//! `selex demo`: a short benchmark in which one replica goes silent and another lies.

use std::net::Ipv4Addr;
use std::path::Path;

use selex_bench::interrupt::check_interrupt;
use selex_bench::{
    Bench, BenchOptions, Cluster, ClusterSource, Connection, Load, Progress, TemporaryCluster,
    Workload,
};
use selex_checker::CheckOptions;
use selex_gateway::Dashboard;
use selex_types::ExecutionMode;
use selex_types::timing::{OPERATION_TIMEOUT, POLL_INTERVAL};

use super::bench::check_and_print;
use crate::Application;

const REPLICA_COUNT: usize = 10;
const CACHE_BYTES: u64 = 128 << 20;
/// With fewer cores than replicas, agreement takes most of them, so requests are fewer and cheaper.
const SMALL_MACHINE_RATE_PER_CORE: usize = 20;

#[derive(clap::Args)]
pub struct Arguments {
    /// Leave the cluster running until Ctrl-C, and print how to call it
    #[arg(long)]
    keep_running: bool,
}

pub fn run_command<A: Application>(arguments: Arguments) -> anyhow::Result<()> {
    let report_directory = tempfile::tempdir()?;
    let options = create_options::<A>(report_directory.path())?;
    let print_progress = |progress: Progress| println!("{progress}");
    println!(
        "{} demo: {REPLICA_COUNT} replicas order every request and 4 execute it. \
         One will go silent, and another will lie.",
        A::NAME
    );
    let mut bench = Bench::prepare(&options, true, &print_progress)?;
    serve_dashboard(bench.connection())?;
    let unchecked = bench.run_load(Load::Phases)?;
    // The check takes seconds. Holding the cluster through it defers Ctrl-C until all is deleted.
    check_and_print(unchecked, &options)?;
    println!("Every request was answered, and every answer equals that of a serial execution.");
    if arguments.keep_running {
        supervise_cluster::<A>(bench.cluster())?;
    }
    Ok(())
}

fn create_options<A: Application>(report_directory: &Path) -> anyhow::Result<BenchOptions> {
    let mut workload = Workload::parse(A::DEMO_WORKLOAD, &[], A::GENERATOR)?;
    let core_count = std::thread::available_parallelism()?.get();
    if core_count <= REPLICA_COUNT {
        (workload.cost.min_ms, workload.cost.max_ms) = (0.2, 0.6);
        let phase = &mut workload.phases[0];
        (phase.load, phase.rate) = (None, Some((SMALL_MACHINE_RATE_PER_CORE * core_count) as f64));
    }
    Ok(BenchOptions {
        workload,
        create_generator: A::GENERATOR,
        cluster: ClusterSource::Temporary(TemporaryCluster {
            replica_count: REPLICA_COUNT,
            worker_count: 0,
            coordinator_thread_count: None,
            execution_thread_count: None,
            execution: ExecutionMode::Selective,
            cache_bytes: Some(CACHE_BYTES),
            work_directory: None,
            is_kept: false,
        }),
        report_path: report_directory.join("demo.json"),
        // The demo shares the machine with other programs, and adapts to their load.
        pins_cores: false,
        shares_connections: true,
        stall_timeout: OPERATION_TIMEOUT,
        max_waiting_count: None,
        earlier_histories: Vec::new(),
        check: CheckOptions::default(),
    })
}

/// Serves the status page for as long as `connection` exists.
fn serve_dashboard(connection: &Connection) -> anyhow::Result<()> {
    let binding = Dashboard::bind(connection.client.clone(), (Ipv4Addr::LOCALHOST, 0).into(), None);
    let server = connection.runtime.block_on(binding)?;
    println!("status page: http://{}/", server.local_address());
    connection.runtime.spawn(server.serve_until(std::future::pending()));
    Ok(())
}

/// Prints how to use the cluster, and returns after Ctrl-C.
fn supervise_cluster<A: Application>(cluster: &mut Cluster) -> anyhow::Result<()> {
    let program = std::env::current_exe()?;
    let (program, directory) = (program.display(), cluster.directory.path().display());
    println!("\nThe cluster runs until Ctrl-C, and is then deleted. In another terminal:\n");
    let clients = cluster.generator.list_clients();
    let name = clients
        .iter()
        .min_by_key(|client| (client.is_administrator, client.weight))
        .map_or("", |client| &client.name);
    let key_argument = format!(" --key-file {directory}/clients/{name}.key");
    let call = format!(" {}", A::SAMPLE_CALL);
    let commands = [("status", ""), ("call", &call), ("dashboard", ""), ("gateway", &key_argument)];
    for (command, arguments) in commands {
        println!("  {program} {command} --cluster {directory}{arguments}");
    }
    while check_interrupt().is_ok() {
        // Users may kill replicas to see what happens, and the cluster goes on.
        if let Err(error) = cluster.check_processes() {
            eprintln!("{error:#}");
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

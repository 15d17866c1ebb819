//! Measures a client's CPU time per call, and how soon many clients connect, on a running cluster.
//!
//! Each caller reads a random portfolio, and then waits for a random pause. Each second prints a line.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use selex_client::{Client, ClientOptions, Identity};
use selex_margin::Operation;

#[derive(Parser)]
struct Arguments {
    cluster: PathBuf,
    /// Each has its own connections
    #[arg(long, default_value_t = 1)]
    client_count: usize,
    #[arg(long, default_value_t = 1)]
    callers_per_client: usize,
    /// The mean pause of a caller between its calls
    #[arg(long, default_value_t = 0)]
    pause_ms: u64,
    #[arg(long, default_value_t = 100)]
    portfolio_count: u64,
    #[arg(long, default_value_t = 1)]
    thread_count: usize,
    #[arg(long, default_value_t = 10)]
    duration_s: u64,
}

#[derive(Default)]
struct Outcomes {
    latencies: Vec<Duration>,
    failed_count: usize,
}

async fn repeat_calls(
    client: Client,
    identity: Identity,
    arguments: Arc<Arguments>,
    outcomes: Arc<Mutex<Outcomes>>,
) {
    loop {
        if arguments.pause_ms > 0 {
            let pause_ms = rand::random_range(0..=2 * arguments.pause_ms);
            tokio::time::sleep(Duration::from_millis(pause_ms)).await;
        }
        let portfolio = rand::random_range(0..arguments.portfolio_count).into();
        let started_at = Instant::now();
        match client.call(&identity, Operation::GetMargin { portfolio }.encode()).await {
            Ok(_) => outcomes.lock().unwrap().latencies.push(started_at.elapsed()),
            Err(_) => outcomes.lock().unwrap().failed_count += 1,
        }
    }
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is positive")
}

async fn run_clients(arguments: Arc<Arguments>) -> anyhow::Result<()> {
    let open_client = |_| Client::open(&arguments.cluster, ClientOptions::default());
    let clients = (0..arguments.client_count).map(open_client).collect::<Result<Vec<_>, _>>()?;
    let key_path = arguments.cluster.join("clients/clearing-house-1.key");
    let (identity, outcomes) = (clients[0].load_identity(&key_path)?, Arc::default());
    for client in
        clients.iter().flat_map(|it| std::iter::repeat_n(it, arguments.callers_per_client))
    {
        let (client, identity) = (client.clone(), identity.clone());
        tokio::spawn(repeat_calls(client, identity, arguments.clone(), Arc::clone(&outcomes)));
    }
    let mut timer = tokio::time::interval(Duration::from_secs(1));
    timer.tick().await;
    for second in 1..=arguments.duration_s {
        let previous_cpu_time = read_cpu_time();
        timer.tick().await;
        let cpu_time = read_cpu_time() - previous_cpu_time;
        let Outcomes { mut latencies, failed_count } =
            std::mem::take(&mut *outcomes.lock().unwrap());
        latencies.sort_unstable();
        let call_count = latencies.len();
        let [p50, p99] = [50, 99]
            .map(|rank| latencies.get(call_count * rank / 100).copied().unwrap_or_default());
        let connected_count = clients.iter().filter_map(Client::get_cluster_time).count();
        println!(
            "{second} s: {connected_count} clients connected, {call_count} calls, {failed_count} failed, \
             p50 {p50:.0?}, p99 {p99:.0?}, CPU {cpu_time:.0?}, {:.1?} per call",
            cpu_time / call_count.max(1) as u32
        );
    }
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let arguments = Arc::new(Arguments::parse());
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder
        .worker_threads(arguments.thread_count)
        .enable_all()
        .build()?
        .block_on(run_clients(arguments))
}

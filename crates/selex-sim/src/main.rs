//! Runs many seeds of the simulation in parallel.

use std::num::NonZeroUsize;
use std::panic::catch_unwind;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use clap::Parser;
use selex_sim::{AgreementKind, RunSummary, run_abort_seed, run_seed_with_agreement};
use tracing_subscriber::EnvFilter;

/// Simulates clusters under random faults, and checks safety and liveness. A seed determines its
/// whole run, with f = 1 + seed % 3. Set RUST_LOG=debug or RUST_LOG=trace to follow a run.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many consecutive seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// How many seeds run at once [default: the number of cores].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// What orders the blocks.
    #[arg(long, value_enum, default_value_t = AgreementKind::Model)]
    agreement: AgreementKind,
    /// Stall executions and abort requests, among crashes, changes of workers and false votes.
    #[arg(long)]
    aborts: bool,
    /// Start no further seed after this many seconds.
    #[arg(long)]
    time_limit_s: Option<u64>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let subscriber = tracing_subscriber::fmt().with_env_filter(EnvFilter::from_default_env());
    subscriber.without_time().with_target(false).with_ansi(false).init();

    let results = run_seeds(&arguments);
    let summaries = results.iter().filter_map(|(_, summary)| summary.as_ref());
    let request_count: usize = summaries.clone().map(|summary| summary.request_count).sum();
    let duration: Duration = summaries.map(|summary| summary.duration).sum();
    let mut failed: Vec<u64> =
        results.iter().filter(|result| result.1.is_none()).map(|result| result.0).collect();
    failed.sort_unstable();
    println!(
        "ran {} seeds from {}: {request_count} requests in {} simulated s; failed: {failed:?}",
        results.len(),
        arguments.seed,
        duration.as_secs(),
    );
    if failed.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Returns each seed that ran, with its summary unless it failed.
fn run_seeds(arguments: &Arguments) -> Vec<(u64, Option<RunSummary>)> {
    let thread_count = arguments.threads.or(std::thread::available_parallelism().ok());
    let time_limit = arguments.time_limit_s.map_or(Duration::MAX, Duration::from_secs);
    let (start, started_count, results) =
        (Instant::now(), AtomicU64::new(0), Mutex::new(Vec::new()));
    let run_seed = if arguments.aborts { run_abort_seed } else { run_seed_with_agreement };
    let run_thread = || {
        while start.elapsed() < time_limit
            && let offset = started_count.fetch_add(1, Ordering::Relaxed)
            && offset < arguments.count
        {
            let seed = arguments.seed.wrapping_add(offset);
            let summary =
                catch_unwind(|| run_seed(seed, arguments.agreement)).inspect_err(|panic| {
                    let message =
                        panic.downcast_ref::<String>().and_then(|text| text.lines().next());
                    println!("seed {seed} failed: {}", message.unwrap_or("see the panic above"));
                });
            let summary = summary.ok();
            results.lock().expect("no thread panics with the lock").push((seed, summary));
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..thread_count.map_or(1, NonZeroUsize::get) {
            scope.spawn(run_thread);
        }
    });
    results.into_inner().expect("no thread panics with the lock")
}

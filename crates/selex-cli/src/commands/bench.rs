//! `selex bench`: runs a workload, checks its history and writes a report.

use std::num::NonZeroU16;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use selex_bench::workload::Override;
use selex_bench::{
    Bench, BenchOptions, ClusterSource, Load, Progress, Share, TemporaryCluster, UncheckedReport,
    Workload, merge_measurements,
};
use selex_config::ClusterDirectory;
use selex_types::{ExecutionMode, WallTime};

use super::check::{CheckArguments, with_progress_bar};
use crate::Application;
use crate::output::print_message;

const PROGRESS_INTERVAL_S: u64 = 5;

#[derive(clap::Args)]
pub struct Arguments {
    /// The workload file
    #[arg(long, value_name = "FILE")]
    workload: PathBuf,
    /// The JSON report to write. The history and the plots are written beside it
    #[arg(long, value_name = "FILE")]
    report: PathBuf,
    /// Override a workload key, such as phase.load=0.3 or fault.0.kind=slow
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<Override>,
    /// Override the workload's seed
    #[arg(long)]
    seed: Option<u64>,
    /// selective (the default), or a reference mode: full or replay
    #[arg(long, value_name = "MODE")]
    execution: Option<ExecutionMode>,
    /// Search for the highest rate that holds a p99 of 50 ms for 20 s, then measure the saturated rate
    #[arg(long)]
    find_capacity: bool,
    /// Pin nothing, although there are enough cores
    #[arg(long)]
    no_pin: bool,
    /// Send the requests of all clients over one connection per replica, with the administrator's key
    #[arg(long)]
    shared_connections: bool,
    /// Give up once no request is accepted for this long while no fault is active, or five times
    /// as long after the last phase
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    stall_timeout_s: u64,
    /// Stop sending once more than this many requests are waiting, and finish those
    #[arg(long, value_name = "COUNT", conflicts_with = "find_capacity")]
    max_waiting_count: Option<u64>,
    #[command(flatten, next_help_heading = "Temporary cluster")]
    temporary: TemporaryArguments,
    #[command(flatten, next_help_heading = "Existing cluster")]
    existing: ExistingArguments,
    #[command(flatten, next_help_heading = "Checker")]
    check: CheckArguments,
}

#[derive(clap::Args)]
#[group(conflicts_with = "cluster")]
struct TemporaryArguments {
    /// The number of replicas, 3f + 1
    #[arg(long, value_name = "N", default_value_t = 10)]
    replicas: usize,
    /// Separate worker processes per replica. With 0, each replica is one process
    #[arg(long, value_name = "N", default_value_t = 0)]
    workers: usize,
    /// The threads of each coordinator [default: 1, or by its cores if it is pinned and embeds its worker]
    #[arg(long, value_name = "N")]
    coordinator_threads: Option<NonZeroU16>,
    /// The execution threads of each worker [default: its share of the cores]
    #[arg(long, value_name = "N")]
    execution_threads: Option<NonZeroU16>,
    /// The object cache of each replica
    #[arg(long, value_name = "MIB")]
    cache_mib: Option<u32>,
    /// Where to create the cluster [default: a directory for temporary files that is on a disk]
    #[arg(long, value_name = "DIR")]
    work_directory: Option<PathBuf>,
    /// Leave the cluster's directory, with its logs and data
    #[arg(long)]
    keep: bool,
}

#[derive(clap::Args)]
struct ExistingArguments {
    /// Use this cluster from `selex init --workload`, and start it unless it is running
    #[arg(long, value_name = "DIR")]
    cluster: Option<PathBuf>,
    /// The histories of all earlier runs on the cluster, instead of a copy of the changed objects
    #[arg(long, value_name = "FILE", num_args = 1.., requires = "cluster")]
    earlier_history: Vec<PathBuf>,
    /// Send only share I of N of the traffic, and leave the report and the check to --merge
    #[arg(long, value_name = "I/N", requires_all = ["cluster", "start_at"])]
    #[arg(conflicts_with_all = ["find_capacity", "merge"])]
    generator: Option<Share>,
    /// When all generators start, in seconds since the Unix epoch
    #[arg(long, value_name = "SECONDS", requires = "generator")]
    start_at: Option<u32>,
    /// Combine the histories of all generators of one run, with the .samples files beside them
    #[arg(long, value_name = "HISTORY", num_args = 1.., requires = "cluster")]
    #[arg(conflicts_with = "find_capacity")]
    merge: Vec<PathBuf>,
    /// Merge only the measurements, and check no reply
    #[arg(long, requires = "merge")]
    skip_check: bool,
}

pub fn run_command<A: Application>(arguments: Arguments) -> anyhow::Result<()> {
    let options = arguments.create_options::<A>()?;
    let print_progress = |progress: Progress| match &progress {
        Progress::Second(second)
            if arguments.find_capacity || !second.elapsed_s.is_multiple_of(PROGRESS_INTERVAL_S) => {
        }
        _ => eprintln!("{progress}"),
    };
    let ExistingArguments { generator, start_at, merge, .. } = &arguments.existing;
    if arguments.existing.skip_check {
        let report = merge_measurements(&options, merge)?;
        print_message(&report);
        return report.ensure_success();
    }
    let is_first_generator = generator.is_none_or(|share| share.index == 0);
    let injects_faults = is_first_generator && !arguments.find_capacity && merge.is_empty();
    let mut bench = Bench::prepare(&options, injects_faults, &print_progress)?;
    if let Some((share, start_at)) = generator.zip(*start_at) {
        let report = bench.run_share(share, WallTime(0) + Duration::from_secs(start_at.into()))?;
        report
            .phases
            .iter()
            .for_each(|phase| print_message(format_args!("share {share}: {phase}")));
        return report.ensure_success();
    }
    let unchecked = match (arguments.find_capacity, merge.is_empty()) {
        (true, _) => bench.run_load(Load::CapacitySearch)?,
        (false, true) => bench.run_load(Load::Phases)?,
        (false, false) => bench.merge_histories(merge)?,
    };
    drop(bench);
    check_and_print(unchecked, &options)
}

/// Checks the history, saves the report and prints its summary. Fails unless the run succeeded.
pub fn check_and_print(unchecked: UncheckedReport, options: &BenchOptions) -> anyhow::Result<()> {
    eprintln!("checking the history");
    let report =
        with_progress_bar(|report_progress| unchecked.check_history(options, report_progress))?;
    print_message(&report);
    report.ensure_success()
}

impl Arguments {
    fn create_options<A: Application>(&self) -> anyhow::Result<BenchOptions> {
        let mut workload = Workload::load(&self.workload, &self.overrides, A::GENERATOR)?;
        workload.seed = self.seed.unwrap_or(workload.seed);
        Ok(BenchOptions {
            workload,
            create_generator: A::GENERATOR,
            cluster: self.select_cluster()?,
            report_path: self.report.clone(),
            pins_cores: !self.no_pin,
            shares_connections: self.shared_connections,
            stall_timeout: Duration::from_secs(self.stall_timeout_s),
            max_waiting_count: self.max_waiting_count,
            earlier_histories: self.existing.earlier_history.clone(),
            check: self.check.to_options(),
        })
    }

    fn select_cluster(&self) -> anyhow::Result<ClusterSource> {
        let Some(path) = &self.existing.cluster else {
            return Ok(ClusterSource::Temporary(TemporaryCluster {
                replica_count: self.temporary.replicas,
                worker_count: self.temporary.workers,
                coordinator_thread_count: self.temporary.coordinator_threads,
                execution_thread_count: self.temporary.execution_threads,
                execution: self.execution.unwrap_or_default(),
                cache_bytes: self.temporary.cache_mib.map(|mib| u64::from(mib) << 20),
                work_directory: self.temporary.work_directory.clone(),
                is_kept: self.temporary.keep,
            }));
        };
        let actual = ClusterDirectory::new(path).load_cluster()?.parameters.execution;
        ensure!(
            self.execution.is_none_or(|expected| expected == actual),
            "the cluster has {actual:?} execution, which only `selex init --execution` can set"
        );
        Ok(ClusterSource::Existing(path.clone()))
    }
}

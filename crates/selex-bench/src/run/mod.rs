//! A whole benchmark: prepares a cluster, measures it, checks the history and writes the report.

mod check;
mod distributed;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use selex_checker::{CheckOptions, Header, HistoryWriter};
use selex_types::{Digest, ExecutionMode, LogicVersion, Sequence, WallTime};
use tokio::runtime::Runtime;

pub use self::check::{UncheckedReport, check_histories};
pub use self::distributed::merge_measurements;
use crate::client_pool::ClientPool;
use crate::clock::RunClock;
use crate::cluster::{Cluster, ClusterSource};
use crate::connection::Connection;
use crate::cores::pin_thread;
use crate::injector::Injector;
use crate::interrupt::check_interrupt;
use crate::measurement::{Measurement, MeasurementSetup};
use crate::progress::{Progress, ProgressHandler};
use crate::recording::Recording;
use crate::report::{Report, RunDescription, get_sibling_path};
use crate::sender::RequestSender;
use crate::share::Share;
use crate::state::{record_final_state, record_initial_state, record_order};
use crate::{GeneratorFactory, Workload};

/// Time to load the clients' keys and to read the replicas' counters before the traffic starts.
const START_DELAY: Duration = Duration::from_millis(500);
const HISTORY_EXTENSION: &str = "history";

#[derive(Clone, Debug)]
pub struct BenchOptions {
    pub workload: Workload,
    pub create_generator: GeneratorFactory,
    pub cluster: ClusterSource,
    /// The history and the plots are written beside it.
    pub report_path: PathBuf,
    /// Whether to pin replicas and the load generator, if there are enough cores.
    pub pins_cores: bool,
    /// Whether all clients send over one connection per replica, instead of their own.
    pub shares_connections: bool,
    /// The requests are abandoned once none is accepted for this long while no fault is active.
    pub stall_timeout: Duration,
    /// No further request is sent once more than this many are waiting. Those are still checked.
    pub max_waiting_count: Option<u64>,
    /// The histories of all of the cluster's earlier traffic. Without them, the objects that this
    /// traffic changed are copied into the new history.
    pub earlier_histories: Vec<PathBuf>,
    pub check: CheckOptions,
}

/// A cluster that is ready for traffic.
pub struct Bench<'a> {
    options: &'a BenchOptions,
    report_progress: ProgressHandler<'a>,
    // Dropped before the cluster, whose directory holds the injector's copies.
    injector: Injector,
    connection: Connection,
    cluster: Cluster,
    start_sequence: Sequence,
    logic_version: LogicVersion,
    roofline_per_s: f64,
}

/// What a measurement sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Load {
    /// The workload's phases and faults.
    Phases,
    /// The first phase's traffic at the rates of a capacity search, without faults.
    CapacitySearch,
}

impl<'a> Bench<'a> {
    /// Creates or opens the cluster, starts it unless it is running, and waits until it is ready.
    /// `injects_faults` is false for a capacity search, a merge, and all generators but the first.
    pub fn prepare(
        options: &'a BenchOptions,
        injects_faults: bool,
        report_progress: ProgressHandler<'a>,
    ) -> anyhow::Result<Self> {
        let workload = &options.workload;
        let parent = options.report_path.parent().unwrap_or(".".as_ref());
        selex_filesystem::create_directories(&parent.join("."))
            .with_context(|| format!("cannot create {}", parent.display()))?;
        if let ClusterSource::Temporary(_) = options.cluster {
            let state = (options.create_generator)(&workload.describe_state())?.describe_state();
            report_progress(Progress::Stage(format!("generating {state}")));
        }
        let mut cluster = Cluster::open(
            &options.cluster,
            workload,
            options.create_generator,
            options.pins_cores,
        )?;
        let replica_count = cluster.quorums().replica_count;
        let faults = if injects_faults { workload.list_faults(replica_count)? } else { Vec::new() };
        let site_delays = workload.list_site_delays(replica_count)?;
        let mut injector =
            Injector::new(cluster.directory.clone(), site_delays, faults, workload.seed)?;
        let is_on_loopback = cluster.is_on_loopback();
        let starts_processes = is_on_loopback && !cluster.is_running();
        let verb = if starts_processes { "starting" } else { "connecting to" };
        let path = cluster.directory.path().display();
        report_progress(Progress::Stage(format!("{verb} {replica_count} replicas of {path}")));
        if starts_processes {
            injector.prepare_rollbacks()?;
            cluster.start_processes(workload.cost)?;
        } else {
            cluster.cores = cluster.cores.into_unpinned();
        }
        let connection = Connection::open(&cluster)?;
        let status = connection.wait_until_ready(&mut cluster)?;
        let datasets = selex_checker::GeneratedDatasets::generate(&*cluster.generator);
        let upload_sequence = connection.upload_datasets(&cluster, &status, &datasets)?;
        drop(datasets);
        let reports = status.replicas.iter().filter_map(|report| report.status.as_ref());
        let logic_version =
            reports.map(|status| status.logic_version).fold(LogicVersion::INITIAL, Ord::max);
        injector.check_switches()?;
        let core_count = match is_on_loopback {
            true => cluster.cores.replica_core_count,
            false => connection.count_execution_threads(&cluster)?,
        };
        // A cost of 0 has no roofline, and its workload has only absolute rates.
        let request_cost_s = cluster.quorums().weak() as f64 * workload.cost.get_mean_ms() / 1e3;
        let roofline_per_s =
            if request_cost_s > 0.0 { core_count as f64 / request_cost_s } else { 0.0 };
        Ok(Self {
            options,
            report_progress,
            injector,
            connection,
            cluster,
            start_sequence: status
                .applied_sequence
                .expect("most replicas are ready")
                .max(upload_sequence),
            logic_version,
            roofline_per_s,
        })
    }

    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    pub fn cluster(&mut self) -> &mut Cluster {
        &mut self.cluster
    }

    /// Sends all traffic from this process.
    pub fn run_load(&mut self, load: Load) -> anyhow::Result<UncheckedReport> {
        let mut history = self.create_history()?;
        if self.start_sequence != Sequence(0) && self.options.earlier_histories.is_empty() {
            self.report_stage("recording the objects that earlier requests changed");
            let recording = record_initial_state(&self.cluster, self.start_sequence, &mut history);
            self.connection.block_on(recording)?;
        }
        let (pool, _runtimes) = self.connect_clients(Share::WHOLE)?;
        let clock = RunClock::new(WallTime::now() + START_DELAY);
        let sender = Arc::new(RequestSender::new(&self.cluster, pool, clock)?);
        let recording = self.measure_load(load, Share::WHOLE, clock, &sender, &mut history)?;
        self.complete_history(recording, &sender, history, Vec::new())
    }

    fn report_stage(&self, text: &str) {
        (self.report_progress)(Progress::Stage(text.into()));
    }

    fn get_history_path(&self) -> PathBuf {
        get_sibling_path(&self.options.report_path, HISTORY_EXTENSION)
    }

    fn create_history(&self) -> anyhow::Result<HistoryWriter> {
        let path = self.get_history_path();
        let is_new = !self.options.earlier_histories.contains(&path);
        ensure!(is_new, "{} is an earlier history; choose another report path", path.display());
        let header = Header::new(
            self.cluster.config.parameters.service.clone(),
            serde_json::to_string(&self.cluster.state)?,
        );
        Ok(HistoryWriter::create(
            &path,
            &Header {
                start_sequence: self.start_sequence,
                logic_version: self.logic_version,
                ..header
            },
        )?)
    }

    fn connect_clients(&self, share: Share) -> anyhow::Result<(ClientPool, Vec<Runtime>)> {
        if self.options.shares_connections {
            return Ok((ClientPool::share_connection(&self.connection), Vec::new()));
        }
        self.report_stage("connecting the clients");
        ClientPool::connect_separately(&self.cluster, &self.connection, share)
    }

    fn estimate_saturated_rate(&self) -> f64 {
        let quorums = self.cluster.quorums();
        let executor_count = match self.cluster.config.parameters.execution {
            ExecutionMode::Full => quorums.replica_count,
            ExecutionMode::Selective | ExecutionMode::Replay => quorums.weak(),
        };
        let limit = self.roofline_per_s * quorums.weak() as f64 / executor_count as f64;
        // With a small cost the protocol is the limit, and the workload's own rate is a better guess.
        let guess = 4.0 * self.options.workload.phases[0].rate.unwrap_or(f64::INFINITY);
        if limit > 0.0 { limit.min(guess) } else { guess }.max(10.0)
    }

    /// Measures on a thread of its own, so that the caller's thread stays unpinned.
    fn measure_load(
        &mut self,
        load: Load,
        share: Share,
        clock: RunClock,
        sender: &Arc<RequestSender>,
        history: &mut HistoryWriter,
    ) -> anyhow::Result<Recording> {
        let (phases, expected_limit) =
            (&self.options.workload.phases, self.estimate_saturated_rate());
        let setup = MeasurementSetup {
            connection: &self.connection,
            sender,
            history,
            injector: &mut self.injector,
            clock,
            share,
            // Identifiers in payloads must not repeat in a second run on the same cluster.
            seed: Digest::of_value("traffic", &(self.options.workload.seed, self.start_sequence)),
            stall_timeout: self.options.stall_timeout,
            max_waiting_count: self.options.max_waiting_count,
            report_progress: self.report_progress,
        };
        let (cluster, roofline_per_s) = (&mut self.cluster, self.roofline_per_s);
        let run_measurement = move || {
            pin_thread(&cluster.cores.generator);
            let mut measurement = Measurement::start(cluster, setup);
            match load {
                Load::Phases => measurement.run_phases(phases, roofline_per_s)?,
                Load::CapacitySearch => {
                    measurement.run_capacity_search(&phases[0], expected_limit)?
                }
            }
            measurement.finish()
        };
        let result = std::thread::scope(|scope| scope.spawn(run_measurement).join());
        result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    /// A failure to read the final state is reported, and the rest is still checked.
    fn complete_history(
        &self,
        recording: Recording,
        sender: &RequestSender,
        mut history: HistoryWriter,
        mut histories: Vec<PathBuf>,
    ) -> anyhow::Result<UncheckedReport> {
        let mut report =
            compute_report(self.options, &self.cluster, self.roofline_per_s, &recording);
        let mut has_final_state = false;
        if !sender.abandonment.is_cancelled() {
            self.report_stage("reading the final state");
            let reading = async {
                let (end, read_backs) = record_final_state(
                    &self.cluster,
                    recording.last_sequence,
                    sender,
                    &mut history,
                )
                .await?;
                record_order(
                    &self.cluster,
                    (self.start_sequence, end),
                    &read_backs,
                    &recording,
                    &mut history,
                )
                .await
            };
            match self.connection.block_on(reading) {
                Ok(()) => has_final_state = true,
                Err(error) => report.errors.push(format!("cannot read the final state: {error:#}")),
            }
        }
        check_interrupt()?;
        history.finish()?;
        histories.push(self.get_history_path());
        histories.extend(self.options.earlier_histories.iter().cloned());
        Ok(UncheckedReport { report, histories, has_final_state })
    }
}

fn compute_report(
    options: &BenchOptions,
    cluster: &Cluster,
    roofline_per_s: f64,
    recording: &Recording,
) -> Report {
    let run = RunDescription {
        workload: options.workload.clone(),
        execution: cluster.config.parameters.execution,
        replica_count: cluster.quorums().replica_count,
        is_pinned: cluster.cores.is_pinned(),
        roofline_per_s,
    };
    Report::compute(&run, recording)
}

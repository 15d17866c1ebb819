//! The report of a run: its JSON fields, its summary and its plots.
//!
//! Throughput counts the operations of the mix by the time of their acceptance. Waits cover those
//! and shared updates, by their scheduled send time.
//!
//! Rates count the operations of the mix. Waits cover price updates too, but not duplicates or
//! failed requests.
//!
//! | Field | Meaning |
//! |---|---|
//! | `sent_count`, `accepted_count`, `failed_count`, `unanswered_count` | All requests, with price updates and duplicates. A failed one was refused, expired or timed out |
//! | `stage_ms` | The p50 and the p99 of each stage of a request, estimated from the replicas' histograms. Each phase has it too |
//! | `activity_ms` | The p50, the p99 and the maximum of agreement's log syncs and of each thread's steps. The maximum is rounded up by as much as half. Each phase has it too |
//! | `sleeping_executions` | `true` if executions slept for their cost |
//! | `check`, `errors` | The checker's counts and first violations; other failures. `check.late_count` failed requests took effect |
//! | `check.checked_count`, `final_object_count` | Checked replies and objects, which with `--shard` are that shard's. An object and its companions count as one |
//! | `measured_cost_ms` | The mean CPU time of one execution |
//! | `executions_per_request` | Executions on all replicas, with replays and without price updates |
//! | `cross_object_share` | Requests whose objects have different maintainers |
//! | `network_bytes_per_request`, `disk_bytes_per_request` | Sent and written by all replicas |
//! | `fetched_bytes_per_request` | Object bytes that all workers fetched |
//! | `capacity_per_s`, `saturated_per_s` | With `--find-capacity`, which lists each probe in `phases` |
//! | `send_delay_p99_ms`, `generator_cpu_s` | If these are high, the load generator was the limit |
//! | `phases` | `offered_per_s`, `accepted_per_s`, `mean_ms`, `p50_ms` to `max_ms`; `refused_share`, refused by f + 1 replicas at first; `cold_p99_ms`, of requests without a hot portfolio; `failed_share`; `failure_p99_ms`, until the caller knows of the failure |
//! | `phases[i].send_delay_ms` | The p50 and the p99 of how late the load generator sent requests, which is part of their waits |
//! | `phases[i].first_reply_ms`, `last_reply_ms` | The p50 and the p99 from the actual send time until the first reply, and until the last of f + 1 matching ones |
//! | `phases[i].*_per_request` | Executions and bytes, per request that was accepted during the phase |
//! | `phases[i].cpu_us_per_request` | CPU time of the mean replica's `coordinator` (with an embedded worker) and `workers`, the same `by_thread`, and that of all load generators |
//! | `phases[i].checkpoint_age_ms_max` | The greatest age of the stable checkpoint, on the median replica |
//! | `minutes` | Each whole minute has the fields of a phase; `cpu_s` of all replicas; the largest memory, disk use and history of a replica; and `state_growth_bytes`, by which the objects have grown in the checker's execution |
//! | `seconds` | Acceptances; waits by send time; the stable checkpoint's age; the largest stored request count, memory and disk use of a replica; the longest sync of an agreement log; `stolen_ms`, which the hypervisor withheld from the generator's machine, summed over its cores |
//! | `faults[i].max_ms` | The longest wait that overlaps the fault or the 5 s after it |
//! | `faults[i].steady_p99_ms`, `steady` | From 2 s after the onset until the end. `steady` has all fields of a phase |
//! | `faults[i].replayed_request_count`, `fetched_bytes`, `disk_written_bytes` | On all replicas, from the onset until 5 s after the end |
//! | `faults[i].rejoin_s` | From the end until its replicas vote, answer and are within 0.5 s of the others |
//! | `faults[i].repair_s` | Until they are also not demoted and hold all their objects. Either is `null` if it is not seen by 20 s after the traffic |
//! | `counters`, `replicas` | The replicas' counters, summed across restarts; each replica's CPU time by thread |
//!
//! Replicas are polled five times a second, which is the resolution of `rejoin_s` and `repair_s`.

mod counters;
mod cpu;
mod histograms;
mod minutes;
mod plots;
mod recovery;
mod replicas;
mod summary;
mod timeline;
mod waits;

use std::path::{Path, PathBuf};

use anyhow::Context;
use selex_filesystem::{WriteOptions, write_file};
use selex_types::ExecutionMode;
use serde::Serialize;

use crate::capacity::Capacity;
use crate::recording::{Interval, Recording, RequestKind, RequestState, convert_to_s};
use crate::workload::Workload;
use counters::CounterTotals;
pub use cpu::CpuReport;
pub use histograms::{ActivityReport, QuantileReport, StageReport};
pub use minutes::MinuteReport;
pub(crate) use recovery::Recovery;
pub use replicas::ReplicaReport;
pub use timeline::{FaultReport, PhaseReport, SecondReport};
pub(crate) use waits::Waits;

/// What was run, and on which cluster.
#[derive(Clone, Debug)]
pub struct RunDescription {
    pub workload: Workload,
    pub execution: ExecutionMode,
    pub replica_count: usize,
    pub is_pinned: bool,
    pub roofline_per_s: f64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct CheckReport {
    /// Accepted replies of the workload that were checked.
    pub checked_count: u64,
    pub violation_count: u64,
    /// Failed requests that took effect by their deadline. Their results were checked too.
    pub late_count: u64,
    /// Replies and objects that depend on a request whose outcome is unknown.
    pub unverified_count: u64,
    /// Further checked replies, which read a sample of the final objects in full.
    pub read_back_count: u64,
    /// Objects whose digest in a stable checkpoint was compared with the serial execution.
    /// Their companions are compared too, and not counted.
    pub final_object_count: u64,
    /// An inversion of the real-time order between two machines may go unseen if it is this short.
    pub clock_uncertainty_ms: f64,
    /// The first violations.
    pub violations: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub workload: String,
    pub seed: u64,
    pub execution: ExecutionMode,
    pub pinned: bool,
    /// The clients with their own connection to each replica. It is 1 if all share them.
    pub connected_client_count: u64,
    /// Executions slept for their cost, so the figures leave out their CPU time.
    pub sleeping_executions: bool,
    pub roofline_per_s: f64,
    pub measured_cost_ms: f64,
    pub sent_count: u64,
    pub accepted_count: u64,
    pub unanswered_count: u64,
    /// Requests with a timeout that were refused, expired or timed out.
    pub failed_count: u64,
    /// The failed requests that got a reply after their timeout. The checker compares those replies too.
    pub late_reply_count: u64,
    pub stage_ms: StageReport,
    pub activity_ms: ActivityReport,
    pub check: CheckReport,
    /// Failures that are not wrong answers, such as a process that exited by itself.
    pub errors: Vec<String>,
    pub executions_per_request: f64,
    pub cross_object_share: f64,
    pub network_bytes_per_request: u64,
    pub disk_bytes_per_request: u64,
    /// Object bytes that all workers fetched.
    pub fetched_bytes_per_request: u64,
    #[serde(flatten)]
    pub capacity: Option<Capacity>,
    /// The share of requests whose reply the client had to poll for.
    pub polled_share: f64,
    /// Replies of single replicas that the client saw contradicted, and did not accept.
    pub wrong_answer_count: u64,
    /// How late the load generator sent requests.
    pub send_delay_p99_ms: f64,
    pub generator_cpu_s: f64,
    pub phases: Vec<PhaseReport>,
    pub faults: Vec<FaultReport>,
    pub counters: CounterTotals,
    pub replicas: Vec<ReplicaReport>,
    pub minutes: Vec<MinuteReport>,
    pub seconds: Vec<SecondReport>,
}

const WHOLE_RUN: Interval = Interval { start_us: 0, end_us: u64::MAX };

/// Returns 0 instead of a value that JSON cannot represent.
fn compute_ratio(numerator: u64, denominator: u64) -> f64 {
    if denominator == 0 { 0.0 } else { numerator as f64 / denominator as f64 }
}

impl Report {
    /// Computes every field except `check`.
    pub fn compute(run: &RunDescription, recording: &Recording) -> Self {
        let requests = &recording.requests;
        let accepted = requests.iter().filter(|sample| sample.is_accepted());
        let accepted_count = accepted.clone().count() as u64;
        let failed_count =
            requests.iter().filter(|sample| sample.state == RequestState::Failed).count() as u64;
        let mix_count = accepted.filter(|sample| sample.kind == RequestKind::Mix).count() as u64;
        let counters = CounterTotals::compute(&recording.statuses, WHOLE_RUN, None);
        let execution_count = counters.get_total("execution_count");
        let ordered_count = counters
            .get_total("ordered_request_count")
            .saturating_sub(counters.get_total("shared_write_count"));
        let get_per_request =
            |name| compute_ratio(counters.get_combined_total(name), mix_count) as u64;
        let send_delays = Waits::from_durations(requests.iter().map(|sample| sample.send_delay_us));
        let mut report = Self {
            workload: run.workload.name.clone(),
            seed: run.workload.seed,
            execution: run.execution,
            pinned: run.is_pinned,
            connected_client_count: recording.connected_client_count,
            sleeping_executions: counters.get_total("worker_sleeping_execution_count") > 0,
            roofline_per_s: run.roofline_per_s,
            measured_cost_ms: compute_ratio(
                counters.get_total("execution_cpu_us"),
                execution_count,
            ) / 1e3,
            sent_count: requests.len() as u64,
            accepted_count,
            unanswered_count: requests.len() as u64 - accepted_count - failed_count,
            failed_count,
            late_reply_count: requests.iter().filter(|sample| sample.has_late_reply).count() as u64,
            activity_ms: ActivityReport::compute(&recording.statuses, WHOLE_RUN),
            stage_ms: StageReport::compute(&recording.statuses, WHOLE_RUN),
            check: CheckReport::default(),
            errors: recording.errors.clone(),
            executions_per_request: compute_ratio(execution_count, mix_count),
            cross_object_share: compute_ratio(
                counters.get_total("cross_object_request_count"),
                ordered_count,
            ),
            network_bytes_per_request: get_per_request("network_sent_bytes"),
            disk_bytes_per_request: get_per_request("disk_written_bytes"),
            fetched_bytes_per_request: compute_ratio(
                counters.get_total("worker_fetched_bytes"),
                mix_count,
            ) as u64,
            capacity: recording.capacity,
            polled_share: compute_ratio(recording.polled_count, accepted_count),
            wrong_answer_count: recording.wrong_answer_count,
            send_delay_p99_ms: send_delays.get_quantile_ms(0.99),
            generator_cpu_s: convert_to_s(
                recording.generator_samples.iter().map(|sample| sample.cpu_us).sum(),
            ),
            phases: Vec::from_iter(
                recording.phases.iter().map(|&phase| PhaseReport::compute(recording, phase)),
            ),
            faults: Vec::from_iter(
                recording.faults.iter().map(|(fault, is_injected)| {
                    FaultReport::compute(recording, fault, *is_injected)
                }),
            ),
            counters,
            replicas: ReplicaReport::compute_all(recording, run.replica_count),
            minutes: MinuteReport::compute_all(recording),
            seconds: SecondReport::compute_all(recording),
        };
        if run.workload.cost.sleep && execution_count > 0 && !report.sleeping_executions {
            report.errors.push("cost.sleep is set, but no worker has --sleeping-executions".into());
        }
        report
    }

    /// Writes the report to `path`, and its plots beside it.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        selex_config::check_output_path(path)?;
        let json = serde_json::to_string_pretty(self)? + "\n";
        let mut files = vec![(path.to_path_buf(), json)];
        files.push((get_sibling_path(path, "timeline.svg"), plots::plot_timeline(self)?));
        if self.capacity.is_some() {
            files.push((get_sibling_path(path, "load.svg"), plots::plot_latency_by_load(self)?));
        }
        files.into_iter().try_for_each(|(path, text)| {
            write_file(&path, text.as_bytes(), WriteOptions::OUTPUT)
                .with_context(|| format!("cannot write {}", path.display()))
        })
    }

    /// Returns an error if the run had a violation, an unanswered request or another failure.
    pub fn ensure_success(&self) -> anyhow::Result<()> {
        let (violation_count, error_count) = (self.check.violation_count, self.errors.len());
        anyhow::ensure!(
            violation_count == 0 && self.unanswered_count == 0 && error_count == 0,
            "the run failed: {violation_count} violations, {} unanswered requests and \
             {error_count} other errors",
            self.unanswered_count
        );
        let unverified_count = self.check.unverified_count;
        anyhow::ensure!(unverified_count == 0, "the run has {unverified_count} unverified results");
        Ok(())
    }
}

/// Returns the path of a file beside a report: `peak.json` and `history` give `peak.history`.
pub fn get_sibling_path(report_path: &Path, extension: &str) -> PathBuf {
    report_path.with_extension(extension)
}

#[cfg(test)]
mod tests;

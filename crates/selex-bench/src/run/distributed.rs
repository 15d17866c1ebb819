//! A run with several load generators: each sends a share, and a merge combines their histories.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::ensure;
use selex_checker::HistoryWriter;
use selex_types::{Digest, Sequence, WallTime};

use super::{Bench, BenchOptions, Load, UncheckedReport, compute_report};
use crate::client_pool::ClientPool;
use crate::clock::RunClock;
use crate::clock_sampling::record_clock_samples;
use crate::cluster::Cluster;
use crate::part::{Part, RunIdentity};
use crate::report::{Report, get_sibling_path};
use crate::sender::RequestSender;
use crate::share::Share;

const SAMPLES_EXTENSION: &str = "samples";

impl Bench<'_> {
    /// Sends one share of the traffic from `start_time` on, and saves the measurements beside the
    /// history for [`Self::merge_histories`]. Returns the report of this share alone.
    pub fn run_share(&mut self, share: Share, start_time: WallTime) -> anyhow::Result<Report> {
        let mut history = self.create_history()?;
        let clock = RunClock::new(start_time);
        let (pool, _runtimes) = self.connect_clients(share)?;
        let sender = Arc::new(RequestSender::new(&self.cluster, pool, clock)?);
        self.record_clocks(clock, &mut history)?;
        let late_by = WallTime::now().duration_since(start_time);
        ensure!(late_by.is_zero(), "the generator was ready {late_by:?} after its start time");
        let recording = self.measure_load(Load::Phases, share, clock, &sender, &mut history)?;
        self.record_clocks(clock, &mut history)?;
        history.finish()?;
        let run = RunIdentity {
            workload_digest: compute_workload_digest(self.options)?,
            start_time,
            start_sequence: self.start_sequence,
            roofline_per_s: self.roofline_per_s,
        };
        let part = Part { run, share, recording };
        part.save(&get_sibling_path(&self.options.report_path, SAMPLES_EXTENSION))?;
        Ok(compute_report(self.options, &self.cluster, self.roofline_per_s, &part.recording))
    }

    /// Combines the `histories` of all generators of one run with the cluster's final state.
    pub fn merge_histories(&mut self, histories: &[PathBuf]) -> anyhow::Result<UncheckedReport> {
        ensure!(
            !histories.contains(&self.get_history_path()),
            "the merge needs its own report path"
        );
        let Part { run, recording, .. } = merge_parts(self.options, histories)?;
        ensure!(
            run.start_sequence == Sequence(0) || !self.options.earlier_histories.is_empty(),
            "the cluster had ordered {} requests before the run; pass the histories of all \
             earlier runs with --earlier-history",
            run.start_sequence
        );
        (self.roofline_per_s, self.start_sequence) = (run.roofline_per_s, run.start_sequence);
        let (clock, mut history) = (RunClock::new(run.start_time), self.create_history()?);
        self.record_clocks(clock, &mut history)?;
        let pool = ClientPool::share_connection(&self.connection);
        let sender = RequestSender::new(&self.cluster, pool, clock)?;
        self.complete_history(recording, &sender, history, histories.to_vec())
    }

    fn record_clocks(&self, clock: RunClock, history: &mut HistoryWriter) -> anyhow::Result<()> {
        record_clock_samples(&self.connection, self.cluster.quorums().all(), clock, history)
    }
}

/// Combines the measurements of all generators of one run into a report, and saves it. It checks
/// no reply, and contacts no replica.
pub fn merge_measurements(options: &BenchOptions, histories: &[PathBuf]) -> anyhow::Result<Report> {
    let Part { run, recording, .. } = merge_parts(options, histories)?;
    let cluster =
        Cluster::open(&options.cluster, &options.workload, options.create_generator, false)?;
    let report = compute_report(options, &cluster, run.roofline_per_s, &recording);
    report.save(&options.report_path)?;
    Ok(report)
}

fn merge_parts(options: &BenchOptions, histories: &[PathBuf]) -> anyhow::Result<Part> {
    let parts = histories.iter().map(|path| Part::load(&path.with_extension(SAMPLES_EXTENSION)));
    let merged = Part::merge(parts.collect::<anyhow::Result<_>>()?)?;
    ensure!(
        merged.run.workload_digest == compute_workload_digest(options)?,
        "the generators ran another workload, seed or override than the merge was given"
    );
    Ok(merged)
}

fn compute_workload_digest(options: &BenchOptions) -> anyhow::Result<Digest> {
    Ok(Digest::of_bytes(&serde_json::to_vec(&options.workload)?))
}
